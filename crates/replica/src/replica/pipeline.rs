//! A commit's way through the parts: ordered, unsealed, executed and certified.

use harbourline_types::io::DiskOp;
use harbourline_types::{Handover, Machine, Micros, QUORUM, Record, codec};

use super::Replica;
use crate::block::Entry;
use crate::execute::{Applied, Outcome, has_inputs};
use crate::log::Logged;
use crate::order::{Decided, Downstream, Role};
use crate::{Certified, Disagreement, Event};

/// A resting spare that gets large answers ends its turn once it has reported commits of this size. Nobody
/// waits for those, but its own clients wait for each of its turns (journal 1294).
const RESTING_TURN_BYTES: usize = 2 << 10;

impl<M: Machine> Replica<M> {
    /// Moves waiting blocks into the DAG, and executes the rounds that they decide.
    pub(super) fn advance(&mut self) {
        self.commit_decided_rounds();
        while !self.cx.turn_is_over()
            && self.order.accept_next(&mut self.cx, self.certifier.is_full())
        {
            self.commit_decided_rounds();
        }
    }

    pub(super) fn commit_decided_rounds(&mut self) {
        while !self.must_pause() && self.commit_next_round() {}
    }

    /// Whether decided rounds have to wait before they are executed.
    fn must_pause(&self) -> bool {
        self.executor.is_full()
            || self.replay.is_none() && (self.certifier.is_full() || self.cx.turn_is_over())
    }

    /// Returns whether a round was decided or executed.
    fn commit_next_round(&mut self) -> bool {
        if self.unsealer.is_waiting() {
            return self.execute();
        }
        let Some(Decided { commit, sealed, log_bytes }) = self.order.decide(&mut self.cx) else {
            return false;
        };
        self.asker.progressed();
        self.checkpoints.ordered(log_bytes, &commit);
        self.unsealer.push(&self.order, commit, sealed);
        self.execute();
        true
    }

    /// Executes the last decided round, unless it still waits for the keys of its seals (J3).
    fn execute(&mut self) -> bool {
        let Replica { cx, order, executor, unsealer, .. } = self;
        let Some(commit) = unsealer.pop(cx, order, executor) else { return false };
        let round = commit.round;
        match executor.run(cx, commit, order.position().is_checkpoint_due()) {
            Outcome::Applied(applied) => self.take_result(applied, None),
            Outcome::Idle => self.end_round(None),
            Outcome::Away => order.slowness.executes(round, cx.now.monotonic),
        }
        true
    }

    /// Takes the results of a job from the other thread.
    pub(super) fn on_executed(&mut self, results: Vec<Applied>) {
        results.into_iter().for_each(|applied| self.on_applied(applied));
        while let Some(applied) = self.executor.apply_held() {
            self.on_applied(applied);
        }
    }

    fn on_applied(&mut self, applied: Applied) {
        let Some(took) = self.executor.returned(&self.cx, &applied) else { return };
        let took = Some(took).filter(|_| has_inputs(&applied.commit));
        took.into_iter().for_each(|took| self.cx.stages.execute.took(took, self.cx.now.monotonic));
        self.take_result(applied, took);
    }

    fn take_result(&mut self, applied: Applied, took: Option<Micros>) {
        let Replica { cx, order, executor, .. } = self;
        let handover = handover_in(&applied.records).cloned();
        order.executed(applied.encoded.len(), took);
        order.slowness.executed(applied.commit.round, cx.now.monotonic);
        if let Some(&header) = applied.header.as_deref() {
            let next = order.position();
            let follows = (header.epoch, header.previous) == (next.epoch(), next.previous);
            assert!(follows, "the ledger and the ordering are at the same header");
            order.headed(self.certifier.push(cx, (header, order.committee().clone()), applied));
        } else if self.replay.is_none()
            && applied.commit.inputs.iter().any(|(_, it)| it.is_sealed())
        {
            cx.events.push_back(Event::Unrecorded(applied.commit.inputs));
        }
        if executor.is_busy() || self.unsealer.is_waiting() {
            assert!(handover.is_none(), "only a commit with an approval ends an epoch");
        } else {
            self.end_round(handover);
        }
    }

    fn end_round(&mut self, handover: Option<Handover>) {
        let Replica { cx, order, executor, .. } = self;
        if let Some(handover) = handover {
            order.begin_epoch(cx, handover);
            self.asker.forget_answers();
            self.unsealer.forget();
        }
        if order.begin_checkpoint() {
            self.checkpoints.begin(cx, order, || executor.ledger().snapshot());
        }
    }

    /// Signs new headers, and reports the commits that have a quorum.
    pub(super) fn certify(&mut self) {
        let is_catching_up = self.cx.fetcher.is_catching_up(self.cx.now.monotonic);
        let more_to_execute = self.must_pause() || is_catching_up && self.executor.is_busy();
        self.certifier.try_offered(&mut self.cx, &self.order, more_to_execute);
        self.certifier.check_history(&mut self.cx);
        if self.cx.is_halted() {
            return;
        }
        let may_sign = self.order.has_heard_the_group() && self.certifier.history_ahead().is_none();
        if may_sign && !self.order.is_resting(&self.cx) {
            self.certifier.endorse(&mut self.cx);
        }
        let was_full = self.certifier.is_full();
        let mut reported = 0;
        while let Some((certified, executed_at)) = self.certifier.pop() {
            let signed = &certified.commit.stored.header;
            let height = signed.header.height;
            let entry = Entry::Certificate(height, signed.signatures.into());
            self.cx.append(Logged::Certificate(height), entry.encode(&[]));
            self.cx.stages.certify.record(executed_at, self.cx.now.monotonic);
            reported += self.report_certified(certified);
            self.notice_withheld_signatures();
            if reported >= RESTING_TURN_BYTES
                && self.cx.fetcher.is_heavy()
                && self.order.is_resting(&self.cx)
            {
                self.cx.end_turn();
                break;
            }
        }
        if was_full && !self.certifier.is_full() {
            self.cx.end_turn();
        }
        if let Some(Disagreement { height, seats }) = self.certifier.disagreement()
            && seats.len() >= QUORUM
        {
            self.cx.halt(format!(
                "this peer's ledger differs from the other three at height {height}"
            ));
        }
    }

    /// A member that sends blocks but no signatures would make the others wake the spare again and
    /// again. A complaint keeps it awake.
    fn notice_withheld_signatures(&mut self) {
        let Replica { cx, order, certifier, .. } = self;
        let is_behind = order.is_lagging() || cx.fetcher.is_catching_up(cx.now.monotonic);
        if cx.is_spare() || is_behind || !order.is_caught_up(cx) {
            return certifier.forgive();
        }
        order.complain_of_regulars(cx, certifier.withholding());
    }

    /// Returns the commit's stored size.
    pub(super) fn report_certified(&mut self, certified: Certified) -> usize {
        self.asker.progressed();
        let stored = &certified.commit.stored;
        let (height, commit) = (stored.header.header.height, codec::encode_exactly(stored));
        let size = commit.len();
        self.cx.disk(DiskOp::AppendHistory { height, commit });
        let replacement = handover_in(&certified.records).map(|it| it.replacement.clone());
        self.cx.events.push_back(Event::Certified(certified));
        let reseat = replacement.map(|new| Event::Reseat { seat: new.seat, member: new.member });
        self.cx.events.extend(reseat);
        size
    }

    /// Does this member's share of the group's work.
    pub(super) fn take_part(&mut self) {
        let downstream = self.prepare_block();
        self.order.tend_spare(&mut self.cx, &downstream);
        self.propose(&downstream);
    }

    /// Between sites, whatever a member does between a round's last block and its own next one adds to
    /// every round. So it makes that block first, and this says whether all else should wait until that
    /// has left. Headers' signatures then share its frames. Between two blocks all else has a turn.
    pub(super) fn vote_first(&mut self) -> bool {
        if !self.has_put_off && self.order.can_vote_first(&self.cx) {
            let downstream = self.prepare_block();
            self.propose(&downstream);
        }
        self.has_put_off = self.order.is_about_to_send(&mut self.cx);
        self.has_put_off || self.calls_for_inputs()
    }

    fn prepare_block(&mut self) -> Downstream {
        self.unsealer.tend(&mut self.cx, &mut self.order, &self.executor);
        self.order.review_standby(&mut self.cx);
        self.downstream()
    }

    fn downstream(&self) -> Downstream {
        let ledger = self.executor.idle_ledger().filter(|_| !self.unsealer.is_waiting());
        Downstream {
            is_full: self.certifier.is_full(),
            executing: self.executor.oldest(),
            unopened: self.unsealer.waiting(),
            owes_parts: self.unsealer.owes_parts(),
            uncertified_since: self.certifier.waiting_since(),
            timer: ledger.and_then(|ledger| ledger.next_timer()),
        }
    }

    fn propose(&mut self, downstream: &Downstream) {
        self.spy();
        let Replica { cx, order, unsealer, executor, insider, .. } = self;
        let now = cx.now.monotonic;
        if order.is_syncing() {
            return;
        }
        let mut demand = match order.demand(cx, downstream) {
            Ok(demand) => demand,
            Err(hold) => return cx.stages.hold(hold, now),
        };
        if insider.as_ref().is_some_and(|it| it.time_block(cx, order, &mut demand).is_some()) {
            return;
        }
        let Some(mut draft) = order.draft(cx, demand) else { return };
        if draft.vertex.id.role() != Role::Pass {
            unsealer.give_parts(cx, order, executor, &mut draft);
            insider.iter_mut().for_each(|insider| insider.tamper(&mut draft, now));
        }
        order.make_block(cx, draft, self.checkpoints.is_wanted(cx, order.position()));
    }

    /// Has this member's blocks ask for a checkpoint, so that the log can be dropped (K6).
    pub fn ask_for_checkpoint(&mut self) {
        self.checkpoints.ask_early(&self.cx, self.order.position());
    }

    /// Sends blocks and header signatures.
    pub(super) fn broadcast(&mut self) {
        self.order.broadcast(&mut self.cx, self.certifier.take_unsent());
    }
}

fn handover_in(records: &[Record]) -> Option<&Handover> {
    records.iter().find_map(|record| {
        if let Record::Handover(handover) = record { Some(&**handover) } else { None }
    })
}
