//! Serves other groups' claims on this group's offers, in certified order (C1, F2).

use crate::book::offer::Slot;
use crate::bounds::CLAIM_WORK_PER_COMMIT;
use crate::claims::Desk;
use crate::claims::hold::Came;
use crate::claims::line::Wait;
use crate::claims::plan::{Decision, Plan};
use crate::tables::Mark;
use harbourline_types::{
    ClaimNews, ClaimResult, Claimed, FillId, FillKind, GiveWay, MarketId, Note, Open, Output,
    Reason, Record,
};
use std::collections::BTreeSet;
use std::sync::Arc;

pub enum Judged {
    /// It has its answer, or waits outside its line for ties.
    Out,
    Waits(Wait),
    Due(Decision, Plan),
}

impl Desk<'_> {
    /// Notes that `fill` claims this group's offers, and has no answer yet.
    pub fn await_grant(&mut self, fill: FillId, open: Arc<Open>, out: &Output) {
        let market = open.legs[0].limit.market;
        let is_of_offers = open.kind.sweep().is_none()
            && !self.tops.unheard(market).take(fill.sequence).is_empty();
        let (number, time) = (self.claims.lines.next_number(), self.cx.now);
        let came = Came { number, arrival: number, time, mark: Mark::next(out) };
        let signers = self.take_signers(fill, &open).unwrap_or_default();
        let hold = self.claims.hold(fill, open);
        hold.signers = signers;
        (hold.owes_grant, hold.came, hold.is_of_offers) = (true, came, is_of_offers);
        if is_of_offers {
            (hold.ahead_ms, hold.weight) =
                std::mem::take(&mut self.tops.cross_mut(market).announced);
        }
    }

    /// Decides on a claim. One that has had its wait for ties gets no second one.
    pub fn judge(&mut self, fill: FillId, may_wait: bool, out: &mut Output) -> Judged {
        let Some(hold) = self.claims.holds.get(&fill).filter(|hold| hold.owes_grant) else {
            return Judged::Out;
        };
        let is_open = self.cx.check_all_open(&hold.open);
        if let Err(reason) = is_open.and_then(|()| self.cx.check_datable(&hold.open)) {
            self.turn_down(fill, reason, out);
            return Judged::Out;
        }
        let is_queued = hold.wait_until.is_some();
        let may_wait = may_wait && hold.open.kind != FillKind::Match && !hold.goes_on;
        let markets = hold.open.legs.iter().map(|leg| leg.limit.market);
        let tied = BTreeSet::from_iter(markets.filter(|market| self.claims.has_ties(*market)));
        tied.into_iter().for_each(|market| self.loosen_ties_before(market, fill));
        let mut planned = self.plan_past_own_offers(fill, out);
        if let Err((market, Wait::Cross)) = planned {
            self.match_now(market, out);
            planned = self.plan_past_own_offers(fill, out);
        }
        let (mut decision, mut plan) = match planned {
            Ok(planned) => planned,
            Err((_, wait)) => return Judged::Waits(wait),
        };
        if !is_queued && self.is_over_budget(fill, decision, &plan) {
            decision = Decision::Refuse(Reason::AbortBudget);
        } else if !is_queued && self.cedes(fill, decision, &plan) {
            decision = Decision::Refuse(Reason::Contended);
        }
        self.survey_waiters(&plan);
        self.note_harm(fill, decision, &plan);
        if !is_queued && may_wait && self.wait_for_ties(fill, decision, &plan) {
            self.allow_for_wait(fill, out);
            self.tell_rank(fill, out);
            return Judged::Out;
        } else if !is_queued && self.crowds_waiters(fill, decision, &plan) {
            let is_held_up = decision == Decision::Queue
                || self.rivals.precedence.expects(&self.claims.holds[&fill].open);
            if is_held_up && self.may_wait(fill, &plan).is_some() {
                self.tell_rank(fill, out);
            }
            decision = Decision::Refuse(Reason::Contended);
        } else if decision == Decision::Grant && self.passes_far(fill, &plan).is_some() {
            decision = Decision::Refuse(Reason::Contended);
        }
        if plan.others_cross {
            let hold = self.claims.hold_mut(fill);
            hold.others_cross = true;
            let market = hold.first_leg().limit.market;
            self.tops.add_news(market, fill.sequence, ClaimNews::OthersCross);
            self.tell_outlook(market, out);
        }
        self.evict(fill, decision, &mut plan, out);
        Judged::Due(decision, plan)
    }

    /// Sets its owner's offers aside a batch at a time, so that they cost a claim no further fill (O6).
    fn plan_past_own_offers(
        &mut self,
        fill: FillId,
        out: &mut Output,
    ) -> Result<(Decision, Plan), (MarketId, Wait)> {
        loop {
            let (decision, mut plan) = self.plan_in_turn(fill)?;
            if !self.may_go_past(fill, decision, &plan) {
                return Ok((decision, plan));
            }
            self.evict(fill, decision, &mut plan, out);
            if self.claims.work.all >= CLAIM_WORK_PER_COMMIT / 2 {
                return Err((self.claims.holds[&fill].first_leg().limit.market, Wait::Room));
            }
        }
    }

    /// What a claim gets, or what it must wait for in a market's line.
    fn plan_in_turn(&mut self, fill: FillId) -> Result<(Decision, Plan), (MarketId, Wait)> {
        let hold = &self.claims.holds[&fill];
        let chooses = hold.open.kind != FillKind::Match && hold.wait_until.is_none();
        let is_new = chooses && !hold.goes_on;
        if let Some(market) = chooses.then(|| self.cross_before(hold)).flatten() {
            return Err((market, Wait::Cross));
        }
        let (decision, plan) = self.plan(fill, hold);
        let (owner, work) = (hold.first_leg().claimant.owner, plan.work());
        let wait = match decision {
            Decision::Defer(market) => Some((market, Wait::Room)),
            _ => is_new
                .then(|| self.close_before(hold, &plan).or_else(|| self.offer_before(hold, &plan)))
                .flatten(),
        };
        match wait {
            Some((_, Wait::Room)) | None => self.charge_claim(owner, work),
            Some(_) => self.claims.work.all += work,
        }
        wait.map_or(Ok((decision, plan)), Err)
    }

    pub fn carry_out(
        &mut self,
        fill: FillId,
        decision: Decision,
        mut plan: Plan,
        out: &mut Output,
    ) {
        let is_queued = self.claims.holds[&fill].wait_until.is_some();
        if plan.give_way != GiveWay::default() {
            self.cx.engine.send_give_way(fill, std::mem::take(&mut plan.give_way), out);
        }
        if plan.is_overfull {
            let market = self.claims.holds[&fill].first_leg().limit.market;
            self.tops.cross_mut(market).overfull = Some(fill.sequence);
        }
        let left_in = plan.leaves_offers.then(|| self.claims.holds[&fill].first_leg().limit.market);
        match decision {
            Decision::Grant => self.grant(fill, plan, out),
            Decision::Queue if is_queued => {}
            Decision::Queue => self.queue(fill, &plan, out),
            Decision::Defer(_) => unreachable!("such a claim waits in line"),
            Decision::Refuse(reason) => self.turn_down(fill, reason, out),
        }
        left_in.into_iter().for_each(|market| self.tell_elders(market));
    }

    fn grant(&mut self, fill: FillId, plan: Plan, out: &mut Output) {
        self.note_tie(fill, Decision::Grant, &plan);
        let open = self.claims.holds[&fill].open.clone();
        let is_spanning = self.cx.is_spanning(&open);
        self.feeds.note_named(self.cx, &open, &plan.trades);
        let mut places = self.stop_waiting(fill);
        for (slot, lots) in plan.offers.into_iter().filter(|(_, lots)| *lots > 0) {
            let queued = places.binary_search_by_key(&slot, |place| place.0).ok();
            let place = queued.map(|at| places.remove(at).1);
            self.reserve(fill, slot, lots);
            self.record_claim(fill, slot, place, ClaimResult::Reserved(lots), out);
            if is_spanning {
                self.offers.update(slot, |offer| offer.activity_mut().obstacles.push(fill));
            }
        }
        self.give_up_places(fill, places, Reason::NotEnoughOffered, out);
        self.send_note(fill, Note { more: plan.is_cut, ..self.sizes_named(fill) }, out);
        self.note_rests(fill, &plan.trades);
        self.note_answer(fill, &plan.trades, out);
        if plan.is_cut {
            self.keep_its_place(fill);
        }
        self.cx.grant(fill, plan.trades, out);
    }

    /// Refuses a claim for good (F3), with a record on each offer that it named or queued on.
    pub fn turn_down(&mut self, fill: FillId, reason: Reason, out: &mut Output) {
        let hold = &self.claims.holds[&fill];
        if hold.wait_until.is_none() {
            let mut named: Vec<_> = hold.open.legs.iter().flat_map(|leg| self.named(leg)).collect();
            named.sort_unstable();
            named.dedup();
            for slot in named {
                self.record_claim(fill, slot, None, ClaimResult::Refused(reason), out);
            }
        }
        self.withdraw(fill, reason, out);
        if !matches!(reason, Reason::WouldTake | Reason::SelfTrade)
            || self.claims.holds[&fill].open.kind == FillKind::Match
        {
            self.note_rests(fill, &[]);
        }
        if reason == Reason::NotEnoughOffered {
            self.note_answer(fill, &[], out);
        }
        self.claims.hold_mut(fill).is_of_offers = false;
        self.send_note(fill, self.sizes_named(fill), out);
        self.cx.engine.refuse(fill, reason, out);
    }

    /// Drops a claim that will get no grant.
    pub fn withdraw(&mut self, fill: FillId, reason: Reason, out: &mut Output) {
        let places = self.stop_waiting(fill);
        self.give_up_places(fill, places, reason, out);
    }

    fn give_up_places(
        &mut self,
        fill: FillId,
        places: Vec<(Slot, u32)>,
        reason: Reason,
        out: &mut Output,
    ) {
        for (slot, place) in places {
            self.record_claim(fill, slot, Some(place), ClaimResult::Refused(reason), out);
        }
    }

    /// Adds to an offer's chain of results, at a claim's old place or else the next. Returns it.
    pub(super) fn record_claim(
        &mut self,
        fill: FillId,
        slot: Slot,
        place: Option<u32>,
        result: ClaimResult,
        out: &mut Output,
    ) -> u32 {
        let group = self.cx.group;
        self.offers.update(slot, |offer| {
            let (id, activity) = (offer.key.id(group), offer.activity_mut());
            activity.places = activity.places.wrapping_add(place.is_none().into());
            let place = place.unwrap_or(activity.places);
            let previous = activity.last_claim.map(|mark| mark.record(group));
            let claimed = Claimed { offer: id, place, previous, fill, result };
            activity.last_claim = Some(out.push(Record::Claimed(claimed)).into());
            place
        })
    }
}
