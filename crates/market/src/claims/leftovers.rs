//! Follows each fill that may give offers back to the other half, or leave an order with more to
//! claim (M6, C11).

use crate::book::offer::rank;
use crate::claims::Desk;
use crate::claims::line::{CutShort, Holder};
use crate::feeds::unheard::{ANY_PRICE, Back};
use harbourline_types::{FillId, FillKind, Lots, MarketId, Millis, Output, Reason, Trade};

impl Desk<'_> {
    /// Notes the best of a claim's offers that `trades` leave with a rest.
    pub(super) fn note_rest(&mut self, fill: FillId, trades: &[Trade]) {
        let hold = &self.claims.holds[&fill];
        let mut trades = trades.iter().peekable();
        let short = (0..).zip(&hold.open.legs).filter(|_| hold.is_of_offers).find(|(at, leg)| {
            let own = std::iter::from_fn(|| trades.next_if(|trade| trade.leg == *at));
            own.map(|trade| trade.lots).sum::<Lots>() < leg.limit.lots
        });
        if let Some((_, leg)) = short {
            self.expect_back(fill, rank(leg.limit.side, leg.limit.price));
        }
    }

    /// This group gives up its own claim, and cannot know what the other has reserved for it.
    pub(super) fn note_doomed(&mut self, fill: FillId) {
        if self.claims.holds[&fill].open.kind.sweep().is_none() {
            self.expect_back(fill, ANY_PRICE);
        }
    }

    fn expect_back(&mut self, fill: FillId, rank: u64) {
        let hold = self.claims.hold_mut(fill);
        if hold.gives_back.is_none() {
            hold.gives_back = Some(rank);
            self.tops.unheard(hold.first_leg().limit.market).hold(fill, rank);
        }
    }

    /// Keeps the place of a claim that is granted as much as one fill may hold.
    pub(super) fn keep_its_place(&mut self, fill: FillId) {
        let hold = &self.claims.holds[&fill];
        if hold.open.kind == FillKind::Partial && !hold.is_last {
            let leg = hold.first_leg();
            self.claims.lines.keep_first(leg.limit.market, (leg.claimant.order, fill), hold.came);
        }
    }

    /// What a fill has given back is in the other group's next word, once it has ended there too.
    pub fn note_end(
        &mut self,
        fill: FillId,
        (aborted, has_refused): (Option<Reason>, bool),
        held_ms: Millis,
    ) {
        let Some(hold) = self.claims.holds.get(&fill) else { return };
        let limit = hold.first_leg().limit;
        let (market, is_own) = (limit.market, fill.home == self.cx.group);
        if hold.open.kind.sweep().is_some() {
            return;
        }
        let lost = match aborted {
            Some(_) if is_own && !has_refused => Some(ANY_PRICE),
            Some(_) if hold.is_of_offers => Some(rank(limit.side, limit.price)),
            _ => None,
        };
        let has_ended_there = aborted.is_none()
            && !is_own
            && !hold.needs_note_heard()
            && held_ms < self.cx.genesis.timings.fill_deadline_ms;
        if let Some(best) = lost.into_iter().chain(hold.gives_back).min() {
            let unheard = self.tops.unheard(market);
            hold.gives_back.into_iter().for_each(|rank| unheard.release(fill, rank));
            let is_arrival = !is_own && hold.open.kind == FillKind::Partial;
            let after = if is_arrival { hold.came.number } else { 0 };
            unheard.give_back(Back { rank: best, after }, has_ended_there);
            self.offers.touch(market);
        }
        let turns = self.claims.lines.get_mut(market).map(|line| line.turns.iter_mut());
        for turn in turns.into_iter().flatten().take_while(|turn| turn.is_cut_short()) {
            if let Holder::Place(_, Some(stage)) = &mut turn.holder
                && *stage == CutShort::InFill(fill)
            {
                *stage = CutShort::Ended;
            }
        }
        self.claims.lines.stir(market);
    }

    /// Asks the other group for its word, if a fill has ended in this commit and that has not come.
    pub fn ask_after_ends(&mut self, market: MarketId, out: &mut Output) {
        let mut must_ask = self.tops.close_ends(self.cx, market, out.height());
        let turns = self.claims.lines.get_mut(market).map(|line| line.turns.iter_mut());
        for turn in turns.into_iter().flatten().take_while(|turn| turn.is_cut_short()) {
            if let Holder::Place(_, Some(stage @ CutShort::Ended)) = &mut turn.holder {
                (*stage, must_ask) = (CutShort::Asked(out.height()), true);
            }
        }
        if must_ask {
            self.tops.ask(self.cx, market, out);
        }
    }
}
