//! Moves each market's line along, and refuses the claims that have waited for too long (C1, C10).

use crate::claims::line::{CutShort, Holder, Turn, Wait};
use crate::exchange::Exchange;
use harbourline_types::{FillId, Height, MarketId, Millis, Output, Reason};

impl Exchange {
    /// Serves the first in a market's line, and says whether a claim has left it.
    pub(crate) fn serve_first(&mut self, market: MarketId, out: &mut Output) -> bool {
        self.desk().line_up_places(market);
        let Some(turn) = self.claims.lines.take_first(market) else { return false };
        let wait = turn.claim().map_or(Some(Wait::Claim), |it| self.serve_in_turn(it, market, out));
        self.offers.touch(market);
        match wait {
            Some(wait) => self.claims.lines.put_back(market, turn, wait),
            None => self.claims.lines.go_on(market),
        }
        wait.is_none() || self.break_ring(market, out)
    }

    /// Serves a claim that has been first in `market`, if it is first in all its other markets too.
    fn serve_in_turn(&mut self, fill: FillId, market: MarketId, out: &mut Output) -> Option<Wait> {
        let mut others = self.markets_claimed(fill);
        others.retain(|other| *other != market);
        others.iter().for_each(|other| self.desk().line_up_places(*other));
        let is_behind =
            |it: &MarketId| self.claims.lines.first(*it).is_some_and(|it| it.claim() != Some(fill));
        if self.claims.holds().get(&fill)?.owes_grant && others.iter().any(is_behind) {
            return Some(Wait::Claim);
        }
        let wait = self.try_serve(fill, true, out);
        for other in others {
            match wait.zip(self.claims.lines.get_mut(other)) {
                Some((wait, line)) => line.wait = wait,
                None => _ = self.claims.lines.take_claim(other, fill),
            }
        }
        wait
    }

    /// M7: if the two groups' lines wait for each other, serves the claim here that the other waits
    /// for. Says whether it did.
    fn break_ring(&mut self, market: MarketId, out: &mut Output) -> bool {
        let Some(fill) = self.desk().claim_in_ring(market) else { return false };
        let is_served = self.try_serve(fill, true, out).is_none();
        if is_served {
            self.claims.lines.take_claim(market, fill);
        }
        is_served
    }

    fn break_rings_of_ties(&mut self, market: MarketId, out: &mut Output) {
        for sweep in self.desk().open_rings_of_ties(market) {
            for market in self.markets_claimed(sweep) {
                self.claims.lines.take_claim(market, sweep);
            }
            self.desk().turn_down(sweep, Reason::Contended, out);
        }
        self.follow_through(out);
    }

    /// Phase 2: serves the claims that the last commit had no room for. Markets take turns to be first.
    pub(crate) fn serve_deferred(&mut self, out: &mut Output) {
        let mut markets = self.claims.lines.markets();
        markets.retain(|market| self.claims.lines.waits_for(*market, Wait::Room));
        let first = out.height() as usize % markets.len().max(1);
        markets.rotate_left(first);
        for market in markets {
            self.claims.lines.go_on(market);
            self.follow_through(out);
        }
    }

    pub(super) fn take_top_answer(&mut self, market: MarketId, height: Height) {
        self.desk().take_answer(market, height);
        let is_over = |turn: &Turn| match turn.holder {
            Holder::Place(_, Some(CutShort::Asked(asked))) => asked <= height,
            _ => false,
        };
        self.claims.lines.take_cut_short(market, is_over);
        self.claims.lines.stir(market);
    }

    /// Each line looks again at what this commit has changed, and is held to its deadlines.
    pub(crate) fn tend_lines(&mut self, out: &mut Output) {
        self.claims.lines.drop_lapsed_places(self.cx.now);
        self.ask_after_ends(out);
        for market in self.claims.lines.markets() {
            self.claims.lines.stir(market);
            self.follow_through(out);
            self.break_rings_of_ties(market, out);
            self.refuse_if_late(market, out);
        }
        self.ask_after_ends(out);
        self.follow_through(out);
        for market in self.claims.lines.markets() {
            self.desk().tell_awaited(market, out);
            let wake_at = self.allow_for_line(market, out);
            self.claims.lines.get_mut(market).into_iter().for_each(|line| line.wake_at = wake_at);
        }
    }

    fn ask_after_ends(&mut self, out: &mut Output) {
        let touched = self.offers.touched().iter().copied();
        for market in touched.chain(self.claims.lines.markets()).collect::<Vec<_>>() {
            self.desk().ask_after_ends(market, out);
        }
    }

    /// When one claim has waited for older orders for as long as it may, all in its line are refused.
    /// Each gtc among them comes to rest across the book, so those behind it would only wait in vain.
    fn refuse_if_late(&mut self, market: MarketId, out: &mut Output) {
        let line = self.claims.lines.get(market).filter(|line| line.wait != Wait::Room);
        let first = line.and_then(|line| line.turns.iter().find(|turn| turn.claim().is_some()));
        if first.is_none_or(|turn| self.cx.now < turn.until) {
            return;
        }
        let claims: Vec<_> = self.claims.lines.claims(market).collect();
        self.claims.lines.retain(market, |turn| turn.claim().is_none());
        for fill in claims {
            if self.claims.holds().get(&fill).is_some_and(|hold| hold.owes_grant) {
                self.desk().turn_down(fill, Reason::Contended, out);
            }
        }
        self.follow_through(out);
    }

    /// Gives more time to the claims that have stood long in a line (C10), and says when it next
    /// needs a commit.
    fn allow_for_line(&mut self, market: MarketId, out: &mut Output) -> Millis {
        let Some(line) = self.claims.lines.get_mut(market) else { return Millis::MAX };
        let (now, long) = (self.cx.now, self.cx.genesis.timings.claim_wait_ms / 4);
        let mut wake_at = if line.wait == Wait::Room { now } else { Millis::MAX };
        let mut stood = Vec::new();
        for turn in &mut line.turns {
            wake_at = wake_at.min(turn.until);
            let Some(fill) = turn.claim().filter(|_| !turn.has_stood) else { continue };
            match self.cx.engine.undecided_since(fill).map(|since| since + long) {
                Some(due) if now < due => wake_at = wake_at.min(due),
                _ => {
                    turn.has_stood = true;
                    stood.push(fill);
                }
            }
        }
        stood.retain(|fill| self.claims.holds().get(fill).is_some_and(|it| it.owes_grant));
        stood.into_iter().for_each(|fill| self.desk().allow_for_wait(fill, out));
        wake_at
    }
}
