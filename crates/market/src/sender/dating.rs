//! Dates the trades that a sender grants (F2, D14).
//!
//! A pick from before an order's expiry may be granted just after it. Such a trade is dated at that order's last
//! moment, which is no earlier than its pick. So the certificate itself shows that it was picked in time. The
//! watermark must not have passed that moment (S5). This group sees its bids' expiries coming, and a keeper tells it of
//! its asks'.

use crate::exchange::Exchange;
use harbourline_types::{FillId, GroupId, MarketId, Millis, Output, Reason, Side, Trade};
use serde::{Deserialize, Serialize};

/// What bounds the dates of one keeper's picks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dates {
    /// As the keeper has last told them.
    pub next_expiry: Option<Millis>,
    pub expiry_of: Option<(FillId, Millis)>,
    /// The latest that has been given for any of its markets.
    watermark: Millis,
}

impl Exchange {
    /// The latest date that the asks of a keeper's `fill` allow. Only a fault can have put that behind the watermark.
    pub(super) fn last_date(&self, fill: FillId) -> Result<Millis, Reason> {
        let dates = self.sender.links.get(&fill.home).map(|link| &link.dates);
        let Some(&Dates { expiry_of: Some((of, expiry)), watermark, .. }) = dates else {
            return Ok(Millis::MAX);
        };
        let earliest = watermark.max(self.cx.now.saturating_sub(self.longest_silence()));
        match of == fill {
            true if expiry <= earliest => Err(Reason::Contended),
            true => Ok(expiry - 1),
            false => Ok(Millis::MAX),
        }
    }

    /// Grants trades whose bids have been reserved for `fill`.
    pub(super) fn grant_picks(
        &mut self,
        (fill, last_date): (FillId, Millis),
        mut trades: Vec<Trade>,
        out: &mut Output,
    ) {
        let held = self.trading.holds.get(fill).into_iter().flat_map(|hold| &hold.reserved);
        let last_moments = held.map(|bid| self.offers[bid.slot].expires_at - 1).chain([last_date]);
        let time = last_moments.fold(self.cx.clocks.after(fill.home, self.cx.now), Millis::min);
        trades.iter_mut().for_each(|trade| trade.time = Some(time));
        self.cx.engine.grant(fill, trades, out);
    }

    /// No trade that has yet to settle here, in one market or in any, is dated before this (S5).
    pub(crate) fn promise_dates(&mut self, market: Option<MarketId>) -> Millis {
        let opened = self.cx.engine.oldest_opening(market).unwrap_or(self.cx.now);
        let half = market.map(|it| self.cx.serves(it).then(|| self.cx.half(it)));
        if half.is_some_and(|half| half.is_none_or(|(side, _)| side == Side::Sell)) {
            return opened;
        }
        let is_asked = |keeper: &GroupId| half.flatten().is_none_or(|(_, its)| its == *keeper);
        let held = self.trading.holds.all().flat_map(|hold| &hold.reserved).map(|held| held.slot);
        let bids = held.chain(self.offers.next_expiry().map(|(_, slot)| slot));
        let bids = bids.map(|slot| self.offers[slot].expires_at - 1);
        let granted =
            self.trading.holds.iter().filter_map(|(fill, _)| {
                self.cx.engine.granted_by(fill, self.cx.group)?.first()?.time
            });
        // A keeper that has not spoken for so long holds it no more, since those picks would be refused.
        let lapsed = self.cx.now.saturating_sub(self.longest_silence());
        let asks = self.sender.links.iter().filter(|(keeper, _)| is_asked(keeper));
        let asks = asks.filter_map(|(_, link)| {
            let Dates { next_expiry, watermark, .. } = link.dates;
            next_expiry.filter(|time| lapsed < *time).map(|time| watermark.max(time - 1))
        });
        let earliest = bids.chain(granted).chain(asks).fold(opened, Millis::min);
        let earliest = earliest.max(opened.saturating_sub(self.longest_silence()));
        for (_, link) in self.sender.links.iter_mut().filter(|(keeper, _)| is_asked(keeper)) {
            link.dates.watermark = earliest.max(link.dates.watermark);
        }
        earliest
    }
}
