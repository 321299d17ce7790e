//! Dates the trades that a sender grants (F2, D14).
//!
//! A pick from before a bid's expiry may be granted just after it. Such a trade is dated at the bid's last
//! moment, which is no earlier than its pick. So the certificate itself shows that it was picked in time.

use crate::exchange::Exchange;
use harbourline_types::{FillId, MarketId, Millis, Output, Side, Trade};

impl Exchange {
    /// Grants trades whose bids have been reserved for `fill`.
    pub(super) fn grant_picks(&mut self, fill: FillId, mut trades: Vec<Trade>, out: &mut Output) {
        let held = self.trading.holds.get(fill).into_iter().flat_map(|hold| &hold.reserved);
        let last_moments = held.map(|bid| self.offers[bid.slot].expires_at - 1);
        let time = last_moments.fold(self.cx.clocks.after(fill.home, self.cx.now), Millis::min);
        trades.iter_mut().for_each(|trade| trade.time = Some(time));
        self.cx.engine.grant(fill, trades, out);
    }

    /// No trade that has yet to settle here, in one market or in any, is dated before this (S5).
    pub(crate) fn earliest_date(&self, market: Option<MarketId>) -> Millis {
        let opened = self.cx.engine.oldest_opening(market).unwrap_or(self.cx.now);
        let is_sent = |market| self.cx.serves(market) && self.cx.half(market).0 == Side::Buy;
        if !market.is_none_or(is_sent) {
            return opened;
        }
        let held = self.trading.holds.all().flat_map(|hold| &hold.reserved).map(|held| held.slot);
        let expiring = held.chain(self.offers.next_expiry().map(|(_, slot)| slot));
        let earliest =
            expiring.map(|slot| self.offers[slot].expires_at - 1).fold(opened, Millis::min);
        earliest.max(opened.saturating_sub(self.longest_silence()))
    }
}
