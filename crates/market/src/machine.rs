//! The course of one commit, in the phases that `docs/protocol/orders.md` lists.

use crate::admission::prefetch::Ahead;
use crate::checkpoint::Parts;
use crate::citations::Citations;
use crate::exchange::{Exchange, Origin};
use crate::waiting::Timer;
use crate::{checkpoint, rows};
use harbourline_commit::Event;
use harbourline_seal::Sealing;
use harbourline_types::codec::DecodeError;
use harbourline_types::{
    Bytes, Input, Machine, Membership, Millis, Output, Reason, Record, Rules, Seat,
};
use std::borrow::Cow;

/// Room made for a commit's records. Guesses: a request and its account's change, or what a
/// message of another group leads to; and an action's answer.
const RECORDS_PER_INPUT: usize = 4;
const RECORDS_PER_ACTION: usize = 1;

impl Exchange {
    /// When any work is next due, but for the renewal of the lease, which never ends (T8).
    pub fn work_timer(&self) -> Option<Millis> {
        let due = [
            self.upgrade_timer(),
            self.purges.all().any(|purge| purge.has_work(&self.offers)).then_some(self.cx.now),
            self.purges.deferring().next().map(|_| self.cx.now),
            self.cx.listings.is_clearing().then_some(self.cx.now),
            self.cx.engine.next_timer(),
            self.cx.waits.next_timer(self.cx.now),
            self.trading.early.next_lapse(),
            self.trading.races.next_timer(self.cx.genesis.timings.longest_end_ms()),
            self.keeper.next_timer(),
            self.sender.next_timer(),
            self.sweeps.next_timer(),
            self.members.next_timer(),
            self.accounts.next_timer(),
            self.next_warning(),
            self.purges.roll_call.until,
            self.next_expiry(),
        ];
        due.into_iter().flatten().min().filter(|_| !self.upgrade.has_ended())
    }

    fn take_inputs(&mut self, inputs: &[(Seat, &Input)], ahead: &mut Ahead, out: &mut Output) {
        for (seat, input) in inputs {
            self.take_input(*seat, input, ahead, out);
            self.follow_through(out);
        }
    }

    fn take_input(&mut self, seat: Seat, input: &Input, ahead: &mut Ahead, out: &mut Output) {
        match input {
            Input::Request { request, .. } => self.admit(request, ahead, out),
            Input::Stream(extract) => {
                if !self.members.believes(&mut self.cx, (seat, extract), out) {
                    return;
                }
                self.members.follow(&self.cx, &extract.header);
                self.cx.clocks.hear(&extract.header.header, self.cx.now);
                self.hear_calls(extract);
                self.cx.engine.receive(extract, out);
                self.warm_stream();
            }
            Input::Read(read) => self.hold_read(seat, read, out),
            Input::Match(hint) => self.answer_hint(hint, out),
            Input::Approval(approval) => {
                self.members.approve((&self.cx.genesis, self.cx.group), (seat, approval));
            }
            Input::Membership(Membership::Motion(signed)) => self.take_motion(seat, signed, out),
            Input::Membership(Membership::Lineage(lineage)) => {
                self.members.take_lineage(&mut self.cx, seat, lineage)
            }
            Input::Membership(Membership::Passed(bids)) => {
                let agreed =
                    self.members.passed.hear(seat, bids, |bid| self.offers.slot_of(bid).is_some());
                self.end_passed(None, agreed, out)
            }
            Input::Membership(input) => {
                self.members.take(&mut self.cx, (seat, input), out);
            }
            Input::Word(_)
            | Input::Revise
            | Input::Sealed { .. }
            | Input::Unsealing(_)
            | Input::Signer(_) => {}
        }
    }

    /// The seals that wait to be opened, and the locks.
    pub fn sealing(&self) -> &Sealing {
        &self.sealing
    }

    /// The inputs that run in this commit, in their order (J4).
    fn sequence<'a>(&mut self, inputs: &[(Seat, &'a Input)]) -> Vec<(Seat, Cow<'a, Input>)> {
        let committee = self.members.succession.committee(&self.cx.genesis, self.cx.group);
        self.sealing.sequence(self.cx.engine.verifier(), committee, inputs)
    }

    /// Marks in the history where this program's rules start (V1).
    fn name_rules(&mut self, out: &mut Output) {
        if self.cx.rules.replace(Rules::NEWEST) != Some(Rules::NEWEST) {
            out.push(Record::Rules(Rules::NEWEST));
        }
    }

    /// Follows the last step through: fills first, then the offers that they freed or used up,
    /// and only then the books.
    pub(crate) fn follow_through(&mut self, out: &mut Output) {
        loop {
            if let Some(event) = self.cx.engine.poll() {
                self.take_event(event, out);
            } else if let Some(slot) = self.offers.next_stirred() {
                if let Some(order) = self.offers.get(slot).map(|offer| offer.key) {
                    self.decide_reductions(order, out);
                }
                if self.offers.get(slot).is_some() {
                    self.review_order(slot, out);
                }
            } else if !self.follow_sender(out) && !self.follow_books(out) {
                return;
            }
        }
    }

    /// Acts on what the commit engine reports (F).
    fn take_event(&mut self, event: Event, out: &mut Output) {
        if !self.trading.carried.is_empty() {
            self.follow_carried(&event, out);
        }
        match event {
            Event::Entries { from, entries } => self.take_entries(from, *entries),
            Event::Replies { from, replies } => self.take_replies(from, *replies, out),
            Event::Passed { from, offers } => self.end_passed(Some(from), offers, out),
            Event::FundsWanted { fill, open } => self.fund_or_wait(fill, open, out),
            // Anyone can make up a market's id, so nothing may be kept for one that this group never opened.
            Event::GrantWanted { fill, open }
                if self.cx.made_here(&open).any(|leg| !self.cx.serves(leg.limit.market)) =>
            {
                self.cx.engine.refuse(fill, Reason::UnknownMarket, out)
            }
            Event::GrantWanted { fill, open } if open.kind.sweep().is_some() => {
                self.seek_grant(fill, &open, out)
            }
            Event::GrantWanted { fill, open } => self.expect_claim(fill, open, out),
            Event::Note { from, fill, note } => self.take_sweep_note(from, fill, note),
            Event::Certified(filled) => self.certify_sweep(filled, out),
            Event::Settle { with, filled } if self.sweeps.has(filled.terms.fill) => {
                self.settle_sweep(with, filled, out)
            }
            Event::Settle { with, filled } => self.settle_fill(with, filled, out),
            Event::Release { fill, with, reason } if self.sweeps.has(fill) => {
                self.release_sweep(fill, with, reason, out)
            }
            Event::Release { fill, with, reason } => self.release_fill(fill, with, reason),
            Event::GaveUp(fill) => self.keeper.note_failing(fill),
            Event::Ended { fill, aborted, held_ms, .. } => {
                self.end_hold(fill, (aborted, held_ms), out);
                self.end_attempt(fill, (aborted, held_ms), out);
            }
            Event::Newcomer { from, newcomer } => self.hear_of_newcomer(from, &newcomer, out),
            Event::Fired { from, fired } => self.hear_of_firing(from, fired, out),
            Event::Upgraded(group) => self.resume_admissions(group, out),
            Event::Listing { market, decision } => self.hear_decision(market, decision, out),
        }
    }

    fn fire_timers(&mut self, out: &mut Output) {
        while let Some(timer) = self.cx.waits.pop_timer(self.cx.now) {
            match timer {
                Timer::Market(market) => self.offers.touch(market),
                Timer::Retry(order) if self.sweeps.staked.get(&order).is_none() => {}
                Timer::Retry(order) => self.attempt(order, out),
            }
            self.follow_through(out);
        }
    }

    /// Phase 1.
    fn begin(&mut self, inputs: &[(Seat, &Input)], out: &mut Output) {
        self.cx.now = out.time();
        if self.cx.rules.is_none() {
            // An import carries no stops, refusals or revocations.
            self.cx.citations = Citations::starting_at(out.height() - 1);
        }
        self.cx.citations.begin_commit((out.time(), out.height()), self.cx.citation_life());
        let is_private =
            self.cx.genesis.guards_accounts() && !self.members.disclosures().is_public();
        if is_private {
            out.keep_private(self.salts.next(inputs.iter().map(|(_, input)| *input), out.height()));
        }
        self.name_rules(out);
        self.cx.engine.hail(out);
        self.members.begin_commit(&mut self.cx, out);
        self.actions.begin_commit(&self.cx, out);
        self.purges.begin_commit();
    }

    /// Phase 2. No input may use an order whose time has passed.
    fn clear_overdue(&mut self, actions: usize, out: &mut Output) {
        if self.accounts.has_overdue_switches(&self.cx) {
            self.fire_switches(out);
            self.fire_busy_switches(out);
        }
        let owed = std::mem::take(&mut self.trading.owed_ends);
        self.end_passed(None, owed, out);
        self.begin_keeping(out);
        self.expire_offers(actions, out);
    }

    /// Phase 4. A deadline comes after the inputs, which may bring what it waits for.
    fn pass_deadlines(&mut self, out: &mut Output) {
        self.cx.engine.on_time(out);
        self.follow_through(out);
        self.drop_lapsed_batches(out);
        self.end_idle_sweeps(out);
        self.fire_timers(out);
        self.dismiss_lapsed_reductions(self.cx.now, crate::bounds::CLOSES_PER_COMMIT, out);
        self.call_founders(out);
        self.fire_switches(out);
        self.continue_stops(out);
        self.clear_delisted(out);
        self.accounts.tend_room(&self.cx, out);
    }

    /// Phase 7: the messages to other groups, and each changed account's link in its chain.
    fn close_books(&mut self, out: &mut Output) {
        self.cx.engine.end_commit(out);
        self.accounts.show_pools(&self.cx, out);
        self.accounts.chain((&self.actions, &mut self.unlisted), out);
        self.assert_conserved();
    }

    /// Phase 6. Deltas come after every change, so that each covers the whole commit (D21).
    fn publish_feeds(&mut self, out: &mut Output) {
        for market in self.offers.take_touched() {
            self.feeds.publish_if_due(&mut self.cx, &mut self.offers, market, out);
        }
        self.feeds.publish_gone(out);
        self.feeds.tape.publish(out);
    }
}

impl Machine for Exchange {
    type Origin = Origin;

    fn new(origin: &Origin) -> Exchange {
        let mut ledger = Parts::new(origin).assemble(origin);
        if !origin.genesis.is_founder(origin.group) {
            ledger.cx.engine.begin_crossing();
        }
        ledger
    }

    fn apply<'a>(&mut self, inputs: impl Iterator<Item = (Seat, &'a Input)>, out: &mut Output) {
        if self.upgrade.has_ended() {
            return;
        }
        let ordered: Vec<_> = inputs.collect();
        self.begin(&ordered, out);
        self.begin_upgrade(&ordered);
        let sequenced = self.sequence(&ordered);
        let mut fresh: Vec<_> = sequenced.iter().map(|(seat, input)| (*seat, &**input)).collect();
        fresh.retain(|(_, input)| self.upgrade.admits(input));
        let due = self.take_turns(&mut fresh);
        let streams = fresh.partition_point(|(_, input)| matches!(input, Input::Stream(_)));
        let mut inputs = fresh;
        inputs.splice(streams..streams, due.iter().map(|(seat, input)| (*seat, &**input)));
        let mut ahead = Ahead::new(self.cx.group, inputs.iter().map(|(_, input)| *input));
        let steps = |(_, input): &(Seat, &Input)| match input {
            Input::Stream(extract) => extract.records.len(),
            _ => 0,
        };
        let events = inputs.len() + inputs.iter().map(steps).sum::<usize>();
        out.reserve(RECORDS_PER_INPUT * events + RECORDS_PER_ACTION * ahead.actions());
        self.clear_overdue(ahead.actions(), out);
        let (streams, requests) = inputs.split_at(streams);
        self.keeper.is_gathering = true;
        self.take_inputs(streams, &mut ahead, out);
        self.keeper.is_gathering = false;
        self.follow_through(out);
        self.tend_books(out);
        self.take_inputs(requests, &mut ahead, out);
        self.pass_deadlines(out);
        self.advance_upgrade(out);
        self.tend_books(out);
        self.tend_entries(out);
        self.free_undecided(out);
        self.give_up_counts(out);
        self.give_up_races(out);
        self.resume_actions(out);
        self.publish_feeds(out);
        self.send_replies(out);
        self.warn_keepers(out);
        self.send_entries(out);
        self.end_if_quiet(out);
        self.close_books(out);
        self.resume_reads(out);
        out.name_passing();
        self.members.conclude(&self.cx, out);
        self.upgrade.forget_retired(out);
        self.forget_retired_motions(out);
        self.actions.end_commit(&self.cx);
    }

    fn note_header(&mut self, digest: harbourline_types::Digest) {
        self.cx.citations.note_header(digest.into());
    }

    fn next_timer(&self) -> Option<Millis> {
        let renewal = self.members.lease_timer().filter(|_| !self.upgrade.has_ended());
        self.work_timer().into_iter().chain(renewal).min()
    }

    fn snapshot(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        checkpoint::freeze(self)
    }

    fn restore(origin: &Origin, chunks: &[Bytes]) -> Result<Exchange, DecodeError> {
        if rows::are_rows(chunks) {
            return rows::import(origin, chunks);
        }
        Ok(Parts::decode(origin, chunks)?.assemble(origin))
    }
}
