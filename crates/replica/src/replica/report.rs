//! Read-only views of a replica.

use std::ops::Deref;
use std::sync::Arc;

use harbourline_types::{Committee, Digest, GroupId, Height, Machine, Micros, Millis, Seat};

use super::Replica;
use crate::context::Unchecked;
use crate::order::FAR_BEHIND;
use crate::{Backlog, Disagreement, Kind, Phase, Stages, Status};

impl<M: Machine> Replica<M> {
    /// The state after the last executed commit, which may not be certified yet. While
    /// [`Self::is_executing`], this waits for the commit under way.
    pub fn machine(&self) -> impl Deref<Target = impl Deref<Target = M>> {
        self.executor.ledger()
    }

    pub fn is_executing(&self) -> bool {
        self.executor.is_busy()
    }

    /// Whether [`Self::machine`] would not wait. If it would, there will soon be a time between a
    /// job's result and the next tick at which it does not, however busy the group is.
    pub fn ask_for_machine(&mut self) -> bool {
        self.executor.want_idle()
    }

    pub fn committee(&self) -> &Arc<Committee> {
        self.order.committee()
    }

    /// The height of the last executed header.
    pub fn height(&self) -> Height {
        self.order.position().height
    }

    pub fn certified_height(&self) -> Height {
        self.certifier.certified()
    }

    /// Whether this member has signed a header at `height`, and has yet to see it certified. Another may have.
    pub fn awaits_certificate(&self, height: Height) -> bool {
        self.certified_height() < height && height <= self.height()
    }

    /// The digest of the last certified header, which the next one points back to.
    pub fn certified_digest(&self) -> Digest {
        self.certifier.next_header().map_or(self.order.position().previous, |next| next.previous)
    }

    /// Group time at the last commit.
    pub fn group_time(&self) -> Millis {
        self.order.position().time.now()
    }

    /// This member's wall clock, less any step that it doubts (G5).
    pub fn wall_time(&self, now: Micros) -> Millis {
        self.order.wall_time(now)
    }

    /// The same, once its clock has been judged.
    pub fn confirmed_time(&self, now: Micros) -> Option<Millis> {
        self.order.confirmed_time(now).map(|_| self.wall_time(now))
    }

    /// Gives it the time that its last run would believe `now` (G5).
    pub fn recall_time(&mut self, time: Millis, now: Micros) {
        self.order.recall_time(time, now);
    }

    /// Says whether it is kept from all peers, and so cannot have its clock judged (G5).
    pub fn keep_apart(&mut self, is_apart: bool) {
        self.order.keep_apart(is_apart);
    }

    /// Lets the member go on from group time if no other group's clock is to be had (V6).
    pub fn let_time_be_held_back(&mut self) {
        self.order.let_time_be_held_back();
    }

    pub fn is_time_held_back(&self) -> bool {
        self.order.is_time_held_back()
    }

    /// How long one more input of this `kind` would wait for a block.
    pub fn wait_of(&self, kind: Kind) -> Micros {
        self.order.wait_of(&self.cx, kind)
    }

    pub fn backlog(&self) -> Backlog {
        self.order.backlog(&self.cx)
    }

    /// Whether the last tick has left a block unmade, for the inputs that [`Self::expect_inputs`] promised.
    pub fn calls_for_inputs(&self) -> bool {
        self.cx.unchecked == Unchecked::CalledFor
    }

    pub fn phase(&self) -> Phase {
        match self.order.phase(&self.cx) {
            Phase::Replaying => Phase::Replaying,
            _ if self.is_replaced() => Phase::Unseated,
            phase => phase,
        }
    }

    /// Whether it has heard of a handover that takes its seat, which its ledger has yet to reach. It
    /// still signs, since a liar can show a handover that the group has not finished.
    pub fn is_replaced(&self) -> bool {
        let Replica { cx, order, .. } = self;
        order.is_seated(cx) && cx.mates.present().key(cx.me) != Some(cx.key.public())
    }

    /// Whether this member only follows, and signs no blocks or headers (G7).
    pub fn is_resting(&self) -> bool {
        self.order.is_resting(&self.cx)
    }

    /// Whether this member may sign blocks and answer clients (K1).
    pub fn is_caught_up(&self) -> bool {
        self.order.is_caught_up(&self.cx)
    }

    /// About how long ago its group was where it is. It is 0 for one that keeps up, also if the group stands still.
    pub fn behind(&self, now: Micros) -> Micros {
        let fetching = self.asker.behind_since.filter(|_| self.is_resting());
        let fetching = fetching.map_or(0, |since| now.saturating_sub(since));
        let executing = if self.unsealer.is_waiting() { 0 } else { self.order.commits_behind(now) };
        fetching.max(executing).max(self.order.blocks_behind(now))
    }

    /// Whether it could take another member's place at once.
    pub fn keeps_up(&self, now: Micros) -> bool {
        // A resting spare gets all that it lacks at once, and its clients wait for turns about as long as its lag.
        let limit = if self.is_resting() { FAR_BEHIND / 2 } else { FAR_BEHIND };
        self.is_caught_up() && self.behind(now) < limit
    }

    /// Set while two other members or more contradict this one's ledger (R6).
    pub fn disagreement(&self) -> Option<Disagreement> {
        self.certifier.disagreement()
    }

    /// The member without a slot, whose inputs take one or two rounds longer (G2).
    pub fn demoted(&self) -> Option<Seat> {
        self.order.position().demoted().map(Seat::wrapping)
    }

    /// The member that this one would do without, for being much slower than the others (G9).
    pub fn slowest(&self) -> Option<Seat> {
        self.order.slowest()
    }

    /// Whether another member is late or absent in this one's own view.
    pub fn is_silent(&self, seat: Seat) -> bool {
        self.order.is_silent(&self.cx, seat)
    }

    /// Whether the group has to do without another member. One that is only late still counts.
    pub fn is_down(&self, seat: Seat, now: Micros) -> bool {
        self.order.is_down(&self.cx, seat, now)
    }

    /// A present member against which this one holds evidence.
    pub fn proven_liar(&self) -> Option<Seat> {
        self.order.evidence(&self.cx).map(|evidence| evidence.culprit()).next()
    }

    /// The smoothed round trip to the others. No single member can raise it.
    pub fn round_trip(&self) -> Micros {
        self.order.round_trip(&self.cx)
    }

    /// The same without its queueing.
    pub fn distance(&self) -> Micros {
        self.order.distance(&self.cx)
    }

    /// This member, or for the spare the nearest of the other three.
    pub fn nearest_regular(&self) -> Option<Seat> {
        self.order.nearest_regular(&self.cx)
    }

    /// The round trip to the farthest working member, who can make it seem longer.
    pub fn span(&self) -> Micros {
        self.order.span(&self.cx)
    }

    /// How far the round trip to the working members is above its least in the last 15 to 30 s. No
    /// single member can raise it.
    pub fn queueing_delay(&self) -> Micros {
        self.order.queueing_delay(&self.cx)
    }

    /// When the last message from `seat` came. A quiet group sends none.
    pub fn last_heard(&self, seat: Seat) -> Option<Micros> {
        self.order.last_heard(seat)
    }

    /// When `seat` was last proved to have broken the rules.
    pub fn last_caught(&self, seat: Seat) -> Option<Micros> {
        self.order.last_caught(seat)
    }

    /// Whether the words of `group` have lately all been joined in time (R7).
    pub fn trusts_words(&self, group: GroupId, now: Micros) -> bool {
        self.order.trusts_words(group, now)
    }

    pub fn stages(&self) -> &Stages {
        &self.cx.stages
    }

    pub fn status(&self) -> Status {
        Status {
            phase: self.phase(),
            epoch: self.order.position().epoch(),
            round: self.order.highest_round(),
            decided_round: self.order.position().frontier.decided,
            lag_rounds: self.order.lag(),
            height: self.height(),
            certified_height: self.certified_height(),
            group_time: self.group_time(),
            checkpoint: self.checkpoints.saved().map_or(0, |saved| saved.number()),
            backlog: self.backlog(),
            silent: Seat::ALL.into_iter().filter(|&seat| self.is_silent(seat)).collect(),
            demoted: self.demoted(),
            last_heard_micros: Seat::ALL
                .map(|seat| Some(self.cx.now.monotonic - self.last_heard(seat)?)),
            round_trip_micros: self.round_trip(),
            evidence: self.order.evidence(&self.cx).cloned().collect(),
            awaited: self.order.unanswered(&self.cx),
            has_lost_data: self.order.is_in_doubt(),
            awaits_clocks: self.order.awaits_clocks(self.cx.now.monotonic),
            history_ahead: self.certifier.history_ahead(),
            disagreement: self.disagreement(),
            counters: self.cx.counters,
        }
    }
}
