//! The course of one commit.

use crate::bounds::CLOSES_PER_COMMIT;
use crate::orders::prefetch::Ahead;
use crate::state::snapshot::{self, Parts};
use crate::state::{Exchange, Origin, Timer};
use harbourline_seal::Sealing;
use harbourline_types::{
    Bytes, Input, Machine, Millis, Output, Reason, Record, Seat, codec::DecodeError,
};
use std::borrow::Cow;

/// Room made for a commit's records. Guesses: a request and its account's change, with a share
/// of the fills; and an action's answer.
const RECORDS_PER_INPUT: usize = 4;
const RECORDS_PER_ACTION: usize = 1;

impl Exchange {
    fn take_input(&mut self, seat: Seat, input: &Input, ahead: &mut Ahead, out: &mut Output) {
        match input {
            Input::Request { request, .. } => self.admit(request, ahead, out),
            Input::Stream(extract)
                if !self.core.members.believes(&self.genesis, &extract.header) => {}
            Input::Stream(extract) => self.engine.receive(extract, out),
            Input::Read(read) => self.hold_read(seat, read, out),
            Input::Match(hint) => self.take_hint(hint, out),
            Input::Approval(approval) => {
                self.core.members.approve((&self.genesis, self.group), (seat, approval));
            }
            Input::Membership(input) => {
                self.core.members.take((&self.genesis, self.group), (seat, input), out);
            }
            Input::Revise | Input::Sealed { .. } | Input::Unsealing(_) | Input::Signer(_) => {}
        }
    }

    /// The seals that wait to be opened, and the locks.
    pub fn sealing(&self) -> &Sealing {
        &self.core.sealing
    }

    /// The inputs that run in this commit, in their order (J4).
    fn sequence<'a>(&mut self, inputs: Vec<(Seat, &'a Input)>) -> Vec<(Seat, Cow<'a, Input>)> {
        let committee = self.core.members.succession.committee(&self.genesis, self.group);
        self.core.sealing.sequence(self.engine.verifier(), committee, &inputs)
    }

    /// Marks in the history where newer rules start (V1).
    fn adopt_rules(&mut self, out: &mut Output) {
        if std::mem::replace(&mut self.core.rules, out.rules()) != out.rules() {
            out.push(Record::Rules(out.rules()));
        }
    }

    /// Follows the last step through: fills first, then the offers that they freed or used up,
    /// and only then the claims that wait on those offers.
    pub(crate) fn follow_through(&mut self, out: &mut Output) {
        loop {
            if let Some(event) = self.engine.poll() {
                self.take_event(event, out);
            } else if let Some(slot) = self.scratch.stirred.pop_front() {
                self.revisit(slot, out);
            } else if let Some(fill) = self.scratch.woken.pop_front() {
                self.serve(fill, out);
            } else {
                return;
            }
        }
    }

    fn fire_timers(&mut self, out: &mut Output) {
        while let Some(&(due, timer)) = self.core.timers.first()
            && due <= self.core.now
        {
            self.core.timers.pop_first();
            match timer {
                Timer::Market(market) => _ = self.offers.touched.insert(market),
                Timer::WaitOver(fill) => self.turn_down(fill, Reason::Contended, out),
                Timer::Retry(order) => self.attempt(order, out),
                Timer::Stop => self.give_up_expired_claims(out),
            }
            self.follow_through(out);
        }
    }

    /// Matches, tops and deltas go last, so that each covers the whole commit.
    fn tend_markets(&mut self, out: &mut Output) {
        for market in self.offers.touched.clone() {
            self.match_if_due(market, out);
            self.follow_through(out);
        }
        for market in std::mem::take(&mut self.offers.touched) {
            self.tell_top(market, out);
            self.publish_if_due(market, out);
        }
        self.scratch.claimed.clear();
    }
}

impl Machine for Exchange {
    type Origin = Origin;

    fn new(origin: &Origin) -> Exchange {
        Parts::new(origin).assemble(origin)
    }

    fn apply<'a>(&mut self, inputs: impl Iterator<Item = (Seat, &'a Input)>, out: &mut Output) {
        self.core.now = out.time();
        self.adopt_rules(out);
        self.core.horizon.note_commit(out.time(), self.genesis.timings.fate_retention_ms);
        let sequenced = self.sequence(inputs.collect());
        let mut fresh: Vec<_> = sequenced.iter().map(|(seat, input)| (*seat, &**input)).collect();
        let due = self.take_turns(&mut fresh);
        let inputs: Vec<_> = due.iter().map(|(seat, input)| (*seat, input)).chain(fresh).collect();
        let mut ahead = Ahead::new(self.group, inputs.iter().map(|(_, input)| *input));
        out.reserve(RECORDS_PER_INPUT * inputs.len() + RECORDS_PER_ACTION * ahead.actions());
        self.scratch.claim_work = Default::default();
        self.scratch.closes_left = CLOSES_PER_COMMIT;
        // These come before the inputs, since no input may use an order whose time has passed.
        if self.switches.first().is_some_and(|due| due.0 <= out.time()) {
            self.fire_switches(out);
            self.give_up_stopped_fills(out);
        }
        self.expire(out);
        self.serve_deferred(out);
        for (seat, input) in inputs {
            self.take_input(seat, input, &mut ahead, out);
            self.follow_through(out);
        }
        self.engine.on_time(out);
        self.follow_through(out);
        self.wake_ended_sweeps();
        self.fire_timers(out);
        self.fire_switches(out);
        self.continue_purges(out);
        self.tend_room(out);
        self.serve_waiters(out);
        self.resume_actions(out);
        self.tend_markets(out);
        self.publish_gone(out);
        self.scratch.tape.publish(out);
        self.engine.end_commit(out);
        self.show_pools(out);
        self.accounts.chain(out);
        self.resume_reads(out);
        out.name_passing();
        self.core.members.conclude(out);
        self.memory.forget(self.core.now, self.remembers_from(), self.longest_validity());
    }

    fn next_timer(&self) -> Option<Millis> {
        let behind = !self.core.deferred.is_empty() || self.is_purging() || self.has_backlog();
        let due = [
            behind.then_some(self.core.now),
            self.engine.next_timer(),
            self.core.members.next_timer(),
            self.core.waits.wake_at,
            self.memory.bonds.next_end(),
            self.offers.next_expiry().map(|(time, _)| time),
            self.core.timers.first().map(|(time, _)| *time),
            self.switches.first().map(|(time, _)| *time),
        ];
        due.into_iter().flatten().min()
    }

    fn snapshot(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        snapshot::freeze(self)
    }

    fn restore(origin: &Origin, chunks: &[Bytes]) -> Result<Exchange, DecodeError> {
        Ok(Parts::decode(origin, chunks)?.assemble(origin))
    }
}
