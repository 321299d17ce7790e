//! Gives inputs to this peer's own group to order, as far as it has room.

use crate::member::priority::may_overtake;
use crate::outbox::Asker;
use crate::peer::Peer;
use harbourline_replica::{Phase, Urgency};
use harbourline_types::{Input, Reason, Verified};

/// A queue shorter than this is no overload, however old: the group is waiting out a fault.
const SHORT_QUEUE: usize = 256;

/// The pressure from which cancels pass the orders that wait.
const CANCELS_FIRST: u64 = 60;

impl Peer {
    /// Admission comes before the check of signatures, so that a refusal costs next to nothing.
    /// Streams finish work that is already under way, so load never turns them away.
    pub(crate) fn has_room_for(&mut self, from: Asker, input: &Input) -> bool {
        let pressure = self.pressure();
        // The ledger is not waited for: while it is at work, everyone has the benefit of the doubt.
        let has_funds = |owner: &_| {
            let balance = || self.replica.machine().balance(owner);
            self.replica.is_executing() || balance().free > 0 || balance().escrowed > 0
        };
        matches!(input, Input::Stream(_))
            || self.admission.admits(self.now.monotonic, (from, input), pressure, has_funds)
    }

    fn pressure(&mut self) -> u64 {
        let backlog = self.replica.backlog();
        let wait = if backlog.inputs < SHORT_QUEUE { 0 } else { backlog.age_micros };
        self.admission.pressure(self.now.monotonic, wait, self.tuning.limits.overload_after_ms)
    }

    /// A member that is only behind, or cut off, still queues stream extracts. Their sender hears
    /// of no refusal, and one that is lost holds up all that follow it until a timer runs out.
    fn keeps_streams(&self) -> bool {
        matches!(self.replica.phase(), Phase::Active | Phase::Lagging)
    }

    pub(crate) fn order(&mut self, from: Asker, input: Verified<Input>) {
        if from != Asker::Peer(self.id) {
            self.watch(from, &input);
        }
        let is_stream = matches!(*input, Input::Stream(_));
        if !(self.is_ready() || is_stream && self.keeps_streams()) {
            return self.turn_away(from, &input, Reason::CatchingUp);
        }
        // A fill has waited its turn once, as an order, and holds others' funds until it ends.
        let passes = self.replica.backlog().inputs >= SHORT_QUEUE
            && (is_stream || (may_overtake(&input) && self.pressure() >= CANCELS_FIRST));
        let urgency = match (self.is_urgent(from, &input), passes) {
            (_, true) => Urgency::Foremost,
            (true, false) => Urgency::Urgent,
            (false, false) => Urgency::Lazy,
        };
        if urgency != Urgency::Lazy {
            self.sampler.queued(self.now.monotonic, &input);
        }
        let copy = (!is_stream).then(|| Input::clone(&input));
        if self.replica.submit(input, urgency, self.now).is_err()
            && let Some(input) = copy
        {
            self.turn_away(from, &input, Reason::Overloaded);
        }
    }
}
