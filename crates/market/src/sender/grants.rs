//! Checks a keeper's picks against this group's own escrow, and grants those that it allows (D7).
//!
//! Nothing here trusts the keeper (D20): a granted trade keeps to its bid's signed limit, size, time in
//! force, named offer and expiry, and the bid is open. With no fault, every pick passes.

use crate::exchange::Exchange;
use crate::trading::holds::{Escrow, Role};
use harbourline_types::book::{Entry, Pick, Picks};
use harbourline_types::limits::MAX_TRADES;
use harbourline_types::{
    ActionId, FillId, FillKind, GroupId, Leg, Lots, Millis, Open, Output, Reason, Side,
    TimeInForce, Trade,
};
use std::collections::BTreeSet;

impl Exchange {
    /// Grants or refuses the fill that `keeper` has opened for `picks`, if that still wants an answer.
    pub(super) fn answer_picks(
        &mut self,
        (keeper, fill): (GroupId, FillId),
        (picks, picked_at): (&Picks, Millis),
        out: &mut Output,
    ) {
        let open = self.cx.engine.wanted_grant(fill).filter(|_| fill.home == keeper);
        let Some(open) = open.filter(|open| open.kind.sweep().is_none()).cloned() else {
            return self.note_failed_picks(keeper);
        };
        let allowed = self.allowed_trades(keeper, &open, (picks, picked_at));
        let allowed = allowed.and_then(|trades| Ok((trades, self.last_date(fill)?)));
        if allowed.as_ref().map_or(0, |(trades, _)| trades.len()) < picks.picks.len() {
            self.note_failed_picks(keeper);
            self.disown_gone(keeper, picks);
        }
        let (trades, last_date) = match allowed {
            Ok(allowed) => allowed,
            Err(reason) => return self.cx.engine.refuse(fill, reason, out),
        };
        if picks.side == Side::Buy {
            self.reserve_order((fill, &open), (&picks.taker, Role::Taker), lots_of(&trades), out);
        } else {
            for trade in &trades {
                let maker = (&trade.offer.order, Role::Maker);
                self.reserve_order((fill, &open), maker, trade.lots, out);
            }
        }
        self.grant_picks((fill, last_date), trades, out);
    }

    /// A bid that has closed here must not stay in its book, or every sale would meet it. Its end is mostly on its way
    /// already, and a second changes nothing.
    fn disown_gone(&mut self, keeper: GroupId, picks: &Picks) {
        let bids = picks.picks.iter().map(|pick| pick.maker).chain([picks.taker]);
        let is_gone = |bid: &ActionId| {
            bid.group == self.cx.group
                && self.offers.slot_of(bid).is_none()
                && self.trading.edits.get(&bid.into()).is_none()
        };
        let gone = bids.take(MAX_TRADES + 1).filter(is_gone);
        for order in Vec::from_iter(gone.filter(|_| self.is_kept_by(picks.market, keeper))) {
            self.sender.link(keeper).push(Entry::End { market: picks.market, order }, None);
        }
    }

    /// At least one trade, and all or none for a fok on either side.
    fn allowed_trades(
        &self,
        keeper: GroupId,
        open: &Open,
        (picks, picked_at): (&Picks, Millis),
    ) -> Result<Vec<Trade>, Reason> {
        if !self.is_kept_by(picks.market, keeper) || !is_fill_of(open, picks) {
            return Err(Reason::Malformed);
        }
        self.cx.check_open(picks.market)?;
        self.cx.check_datable(open)?;
        let mut trades = match picks.side {
            Side::Buy => self.trades_of_taker(open, picks, picked_at),
            Side::Sell if picks.picks.is_empty() => {
                return Err(self.why_nothing(keeper, &open.legs[0]));
            }
            // The ask may have passed a better bid, which has its answer and was not yet in the book.
            Side::Sell if self.sender.is_ahead_of(keeper) => return Err(Reason::GroupUnreachable),
            Side::Sell if picks.picks.iter().any(|pick| self.lacks_lots(pick)) => {
                return Err(Reason::Contended);
            }
            Side::Sell => self.trades_of_makers(open, picks, picked_at),
        };
        let picked = trades.len();
        trades.retain(|it| {
            !self.was_due_by(&it.offer.order, open.legs[usize::from(it.leg)].escrowed_at)
        });
        if !open.covers(&trades) {
            Err(Reason::Malformed)
        } else if trades.is_empty()
            || open.kind == FillKind::Whole && lots_of(&trades) < open.legs[0].limit.lots
        {
            // Other bids may have stood behind one whose switch was due.
            Err(if trades.len() < picked { Reason::Contended } else { Reason::NotEnoughOffered })
        } else {
            Ok(trades)
        }
    }

    /// What to tell an ask for which its book had nothing. A bid that has its answer and was not in the book
    /// is a quote, or was saved in a cut.
    fn why_nothing(&self, keeper: GroupId, ask: &Leg) -> Reason {
        let Some(named) = ask.offers.first() else {
            let is_ahead = self.sender.is_ahead_of(keeper);
            return if is_ahead { Reason::GroupUnreachable } else { Reason::NotEnoughOffered };
        };
        let is_answered =
            || self.offers.slot_of(named).is_some_and(|it| !self.offers[it].is_arriving());
        match self.escrow_of_order(named).map(|bid| bid.limit) {
            Some(bid) if bid.market != ask.limit.market => Reason::WrongOffer,
            Some(bid) if bid.lots > 0 && is_answered() => Reason::Contended,
            _ => Reason::OfferGone,
        }
    }

    /// Whether a bid stays open with fewer lots than were picked, as when a sweep that has failed still holds some here. To
    /// leave it out would be to go past those.
    fn lacks_lots(&self, pick: &Pick) -> bool {
        self.escrow_of_order(&pick.maker).is_some_and(|bid| bid.limit.lots < pick.lots)
    }

    /// An ask takes bids, each at the bid's own price.
    fn trades_of_makers(&self, open: &Open, picks: &Picks, picked_at: Millis) -> Vec<Trade> {
        let allowed = |pick: &Pick| {
            let bid = self.escrow_of_order(&pick.maker)?;
            let rests = matches!(bid.tif, TimeInForce::Gtc | TimeInForce::PostOnly);
            let trade = trade((open, 0), pick, &bid, picks);
            (rests && pick.price == bid.limit.price && may_trade(&bid, &trade, picked_at))
                .then_some(trade)
        };
        picks.picks.iter().filter_map(allowed).collect()
    }

    /// A bid takes asks.
    fn trades_of_taker(&self, open: &Open, picks: &Picks, picked_at: Millis) -> Vec<Trade> {
        let bid = self.escrow_of_order(&picks.taker).filter(|bid| bid.tif != TimeInForce::PostOnly);
        let Some(mut bid) = bid else { return Vec::new() };
        let mut trades = Vec::with_capacity(picks.picks.len());
        for (leg, pick) in (0..).zip(&picks.picks) {
            let trade = trade((open, leg), pick, &bid, picks);
            if bid.named.is_none_or(|named| named == pick.maker)
                && may_trade(&bid, &trade, picked_at)
            {
                bid.limit.lots -= trade.lots;
                trades.push(trade);
            }
        }
        if bid.tif == TimeInForce::Fok && bid.limit.lots > 0 { Vec::new() } else { trades }
    }
}

fn may_trade(bid: &Escrow, trade: &Trade, picked_at: Millis) -> bool {
    bid.limit.market == trade.market
        && (1..=bid.limit.price).contains(&trade.price)
        && (1..=bid.limit.lots).contains(&trade.lots)
        && bid.expires_at.is_none_or(|expiry| picked_at < expiry)
        && bid.party.owner != trade.claimant.owner
}

/// Whether `open` has the legs that `picks` call for (D5), and they name no offer twice.
fn is_fill_of(open: &Open, picks: &Picks) -> bool {
    let claimants = open.legs.iter().map(|leg| leg.claimant.order);
    let makers = picks.picks.iter().map(|pick| pick.maker);
    let has_legs = match picks.side {
        Side::Buy => open.kind == FillKind::Match && claimants.eq(makers.clone()),
        Side::Sell => claimants.eq([picks.taker]),
    };
    let count = picks.picks.len();
    has_legs && count <= MAX_TRADES && (count == 1 || BTreeSet::from_iter(makers).len() == count)
}

/// A pick as a trade between an ask's leg and a bid.
fn trade((open, leg): (&Open, u16), pick: &Pick, bid: &Escrow, picks: &Picks) -> Trade {
    Trade {
        leg,
        market: picks.market,
        side: Side::Sell,
        price: pick.price,
        lots: pick.lots,
        claimant: open.legs[usize::from(leg)].claimant,
        offer: bid.party,
        offer_is_taker: picks.side == Side::Buy,
        time: None,
    }
}

/// Of trades that one order's size covers.
fn lots_of(trades: &[Trade]) -> Lots {
    trades.iter().map(|trade| trade.lots).sum()
}
