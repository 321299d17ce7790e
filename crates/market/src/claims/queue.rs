//! Claims that wait for reserved size (C3), and wait-die among those that could deadlock (C5).

use crate::book::offer::Slot;
use crate::bounds::{MAX_PLACES, MAX_QUEUE};
use crate::claims::Desk;
use crate::claims::plan::{Decision, Plan};
use crate::waits::Timer;
use harbourline_types::{ClaimResult, FillId, Millis, Output, Reason};

impl Desk<'_> {
    /// Puts a claim in the queue of every offer in its plan, unless it must die.
    pub(super) fn queue(&mut self, fill: FillId, plan: &Plan, out: &mut Output) {
        let has_room =
            |(slot, _): &(Slot, _)| self.offers[*slot].activity().queue.len() < MAX_QUEUE;
        let fits = plan.offers.len() <= MAX_PLACES && plan.offers.iter().all(has_room);
        let until = self.end_of_queueing(fill);
        let Some(is_obstacle) = self.may_wait(fill, plan).filter(|_| fits && until > self.cx.now)
        else {
            return self.turn_down(fill, Reason::Contended, out);
        };
        self.note_tie(fill, Decision::Queue, plan);
        let mut places = Vec::with_capacity(plan.offers.len());
        for &(slot, _) in &plan.offers {
            places.push((slot, self.record_claim(fill, slot, None, ClaimResult::Queued, out)));
            self.offers.update(slot, |offer| {
                let activity = offer.activity_mut();
                activity.queue.push_back(fill);
                activity.obstacles.extend(is_obstacle.then_some(fill));
            });
        }
        places.sort_unstable();
        self.cx.waits.set_timer(until, Timer::WaitOver(fill));
        let hold = self.claims.hold_mut(fill);
        (hold.places, hold.wait_until) = (places, Some(until));
        self.tell_rank(fill, out);
        self.allow_for_wait(fill, out);
        if let [(slot, _)] = plan.offers[..] {
            self.tell_if_spoken_for(fill, slot, out);
        }
    }

    /// A wait in a shelter and one in a queue must together fit the time that is allowed for them (C10).
    fn end_of_queueing(&self, fill: FillId) -> Millis {
        let until = self.cx.now.saturating_add(self.cx.genesis.timings.claim_wait_ms);
        let is_bound = !self.cx.is_spanning(&self.claims.holds[&fill].open);
        let since = self.cx.engine.undecided_since(fill).filter(|_| is_bound);
        since.map_or(until, |since| {
            until.min(since.saturating_add(self.cx.genesis.timings.longest_wait_ms()))
        })
    }

    /// C5: `None` if the claim must die. Otherwise, whether it becomes an obstacle itself.
    ///
    /// One group's queues share one order, so a cycle must pass through a sweep that spans groups.
    /// The obstacles are such sweeps, and the claims that tie several offers behind one. A claim
    /// waits only on obstacles younger than itself, and all else ends without its help.
    pub(super) fn may_wait(&self, fill: FillId, plan: &Plan) -> Option<bool> {
        let hold = &self.claims.holds[&fill];
        let mut is_obstacle = self.cx.is_spanning(&hold.open);
        // Whoever queues behind a claim on one offer sees for itself all that this claim waits on.
        if !is_obstacle && plan.offers.len() == 1 {
            return Some(false);
        }
        let ahead =
            plan.offers.iter().flat_map(|(slot, _)| &self.offers[*slot].activity().obstacles);
        for obstacle in ahead.filter(|obstacle| !self.cx.engine.has_all_grants(**obstacle)) {
            if self.claims.holds[obstacle].age() < hold.age() {
                return None;
            }
            is_obstacle = true;
        }
        Some(is_obstacle)
    }

    /// Takes a claim that is being answered out of its queues, and returns its places.
    pub(super) fn stop_waiting(&mut self, fill: FillId) -> Vec<(Slot, u32)> {
        let hold = self.claims.hold_mut(fill);
        hold.owes_grant = false;
        let (open, places) = (hold.open.clone(), std::mem::take(&mut hold.places));
        if let Some(until) = hold.wait_until {
            self.cx.waits.clear_timer(until, Timer::WaitOver(fill));
        }
        self.acquit_if_harmless(fill, &places);
        for &(slot, _) in &places {
            self.offers.update(slot, |offer| {
                let activity = offer.activity_mut();
                if let Some(at) = activity.queue.iter().position(|queued| *queued == fill) {
                    activity.queue.remove(at);
                }
                activity.obstacles.retain(|obstacle| *obstacle != fill);
            });
            self.offers.stir(slot);
        }
        for leg in &open.legs {
            if self.cx.maker_of(leg) == self.cx.group {
                self.tops.note_claim(leg.limit.market);
                self.offers.touch(leg.limit.market);
            }
        }
        places
    }

    /// Refuses together all the claims that queue on an offer that is gone. Each then looks
    /// again, since its other offers may be enough.
    pub fn dismiss_queue(&mut self, slot: Slot, out: &mut Output) {
        if self.offers[slot].activity().queue.is_empty() {
            return;
        }
        for fill in self.offers.update(slot, |o| std::mem::take(&mut o.activity_mut().queue)) {
            let places = &mut self.claims.hold_mut(fill).places;
            let at = places.binary_search_by_key(&slot, |place| place.0);
            let (_, place) = places.remove(at.expect("a queued claim knows its place"));
            self.record_claim(
                fill,
                slot,
                Some(place),
                ClaimResult::Refused(Reason::OfferGone),
                out,
            );
            self.claims.woken.push_back(fill);
        }
        self.offers.update(slot, |offer| offer.activity_mut().obstacles.clear());
    }
}
