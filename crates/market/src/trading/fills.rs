//! Settles a fill, or frees what it held (F5). Either way its book hears of every lot that it picked.

use crate::exchange::Exchange;
use crate::tables::Mark;
use crate::trading::races::is_books_refusal;
use harbourline_types::{
    FillId, FillKind, Filled, GroupId, Lots, Millis, Output, Reason, Record, Side, Trade,
};

impl Exchange {
    pub(crate) fn release_fill(&mut self, fill: FillId, with: GroupId, reason: Reason) {
        self.note_shortfall(fill, Err(reason));
        if self.has_lost_asks(fill, with, reason) {
            self.note_failed_picks(with);
        }
        self.unreserve_orders(fill, with);
        self.release_picks(fill, with, reason);
        self.follow_winner(fill, with);
    }

    /// Whether a fill that is released may have had picks in a book that `keeper` keeps.
    fn has_lost_asks(&self, fill: FillId, keeper: GroupId, reason: Reason) -> bool {
        self.trading.holds.get(fill).is_some_and(|hold| {
            self.cx.half(hold.open.legs[0].limit.market).0 == Side::Buy
                && (fill.home == keeper || !is_books_refusal(reason))
        })
    }

    pub(crate) fn end_hold(
        &mut self,
        fill: FillId,
        (aborted, held_ms): (Option<Reason>, Millis),
        out: &mut Output,
    ) {
        let has_held = self.trading.holds.end(fill).is_some();
        if has_held && aborted.is_some() {
            out.push(Record::Aborted { fill, held_ms });
        }
    }

    pub(crate) fn settle_fill(&mut self, with: GroupId, filled: Filled, out: &mut Output) {
        let (fill, trades) = (filled.terms.fill, &filled.terms.trades);
        let hold = self.trading.holds.get(fill).map(|hold| (hold.open.clone(), hold.arrival));
        self.note_shortfall(fill, Ok(trades));
        self.unreserve_orders(fill, with);
        let Some((open, arrival)) = hold.filter(|_| !trades.is_empty()) else {
            // To a reader of history, it has released all that it held.
            out.push(Record::Aborted { fill, held_ms: filled.held_ms });
            self.note_failed_picks(with);
            return self.end_picks(fill, with, &[]);
        };
        let at = Mark::next(out);
        let fees = self.settlement().pay(with, &open, &filled);
        for trade in trades {
            self.feeds.print(&self.cx, &mut self.offers, fill, at.record(self.cx.group), trade);
        }
        self.feeds.note_named(&self.cx, &open, trades);
        self.purges.note_finished(
            &self.cx,
            (&self.offers, &self.sweeps.staked),
            (&filled.terms, at),
        );
        self.credit_arrivals(arrival, at.record(self.cx.group), trades);
        self.end_picks(fill, with, trades);
        self.follow_winner(fill, with);
        // A match has one taker, whose answer needs the whole of it (A8).
        let taker = trades[0].offer;
        let is_its_own = trades.iter().all(|trade| trade.offer_is_taker && trade.offer == taker);
        let sole_party = open.sole_claimant().or(is_its_own.then_some(taker.owner));
        out.push_filled(filled, sole_party);
        fees.for_each(|fee| _ = out.push(fee));
    }

    /// Notes that a fill has not given its taker all that was picked. A sender's claim is for all of
    /// its order, so it falls short whenever too little is offered, and the ruling says the rest (D6).
    fn note_shortfall(&mut self, fill: FillId, outcome: Result<&[Trade], Reason>) {
        let Some(hold) = self.trading.holds.get(fill) else { return };
        let Some(slot) = hold.arrival else { return };
        let is_claim = hold.open.kind != FillKind::Match && self.offers[slot].side == Side::Buy;
        let is_carried = self.trading.carried.contains_key(&fill);
        let held: Lots = hold.reserved.iter().map(|reserved| reserved.lots).sum();
        let (offer, named) = (&self.offers[slot], &hold.open.legs[0].offers);
        let only_asks = offer.side == Side::Sell
            && !self.keeper.fills.has_picks(fill, self.cx.half(offer.market).1);
        let may_get_nothing = hold.open.kind == FillKind::Partial && named.is_empty();
        let reason = match outcome {
            Err(Reason::NotEnoughOffered) if only_asks && may_get_nothing => return,
            Err(reason) if only_asks => reason,
            Ok(trades) if trades.iter().map(|trade| trade.lots).sum::<Lots>() == held => return,
            // No ruling outlives an upgrade (D25).
            Err(reason) if is_claim && is_carried && !may_get_nothing => reason,
            Ok(_) | Err(Reason::NotEnoughOffered) if is_claim => return,
            Ok(_) | Err(Reason::NotEnoughOffered) => Reason::Contended,
            Err(reason) => reason,
        };
        self.note_failure(&self.party(slot).order, reason);
        // The book is down for it, or of another format and will not rule (V4).
        if is_claim && reason == Reason::GroupUnreachable && self.offers[slot].flags.never_rests() {
            self.trading.arrivals.get_mut(slot).into_iter().for_each(|order| order.is_ruled = true);
        }
    }
}
