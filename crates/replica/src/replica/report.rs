//! Read-only views of a replica.

use std::ops::Deref;
use std::sync::Arc;

use harbourline_types::{Committee, Digest, Height, Machine, Micros, Millis, Seat};

use super::Replica;
use super::rest::SPARE;
use crate::{Backlog, Phase, Round, Stages, Status};

/// The spare is always a little behind, and counts as caught up within this many rounds.
const SPARE_LAG: Round = 256;

impl<M: Machine> Replica<M> {
    /// The state after the last executed commit, which may not be certified yet. While
    /// [`Self::is_executing`], this waits for the commit under way.
    pub fn machine(&self) -> impl Deref<Target = impl Deref<Target = M>> {
        self.execution.ledger()
    }

    /// Adds a note of the caller's own to the log. It is on disk no later than this member's next
    /// block. A later run is sure to replay it only while it is in the newest segment.
    pub fn append_note(&mut self, note: &[u8]) {
        let append = self.log.append_note(note);
        self.disk(append);
    }

    /// Makes the notes so far durable. The caller must keep the reply with this `token` to itself.
    pub fn sync_notes(&mut self, token: u64) {
        self.disk(harbourline_types::io::DiskOp::Sync(token));
    }

    /// Whether its disk may lack something that it signed (K2).
    pub fn is_in_doubt(&self) -> bool {
        self.in_doubt
    }

    pub fn is_executing(&self) -> bool {
        self.execution.oldest().is_some()
    }

    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// The height of the last executed header.
    pub fn height(&self) -> Height {
        self.position.height
    }

    pub fn certified_height(&self) -> Height {
        self.certifier.certified()
    }

    /// The digest of the last certified header, which the next one points back to.
    pub fn certified_digest(&self) -> Digest {
        self.certifier.next_header().map_or(self.position.previous, |next| next.previous)
    }

    /// Group time at the last commit.
    pub fn group_time(&self) -> Millis {
        self.position.time.now()
    }

    /// This member's wall clock, less any step that it doubts (G5).
    pub fn wall_time(&self, now: Micros) -> Millis {
        self.clock.wall.believed(now)
    }

    /// The rules of the last commit (V1).
    pub fn rules(&self) -> harbourline_types::Rules {
        self.position.rules()
    }

    pub fn backlog(&self) -> Backlog {
        self.queue.backlog(self.now.monotonic)
    }

    pub fn phase(&self) -> Phase {
        if self.replay.is_some() {
            Phase::Replaying
        } else if self.catchup.is_under_way() {
            Phase::Transferring
        } else if self.is_joining() || !self.clock.wall.is_judged() {
            Phase::Joining
        } else if self.is_lagging() && !(self.is_spare() && self.lag() <= SPARE_LAG) {
            Phase::Lagging
        } else if !self.is_seated() {
            Phase::Unseated
        } else {
            Phase::Active
        }
    }

    pub(super) fn is_seated(&self) -> bool {
        self.committee.key(self.me) == Some(self.key.public())
    }

    /// Whether this member may sign blocks and answer clients (K1).
    pub fn is_caught_up(&self) -> bool {
        self.phase() == Phase::Active
    }

    /// The member without a slot, whose inputs take one or two rounds longer (G2).
    pub fn demoted(&self) -> Option<Seat> {
        self.position.demoted().map(Seat::wrapping)
    }

    /// Whether another member is late or absent in this one's own view.
    pub fn is_silent(&self, seat: Seat) -> bool {
        if seat.index() == SPARE && self.spare_rests() {
            return self.spare_ignores_nudges();
        }
        let attendance = &self.epoch.attendance;
        let is_absent = attendance.absent(self.epoch.quorum + 1).contains(seat.index());
        seat != self.me && (is_absent || self.is_overdue(seat.index()))
    }

    /// The smoothed round trip to the others. No single member can raise it.
    pub fn round_trip(&self) -> Micros {
        self.round_trips.typical(self.others())
    }

    /// This member, or for the spare the nearest of the other three.
    pub fn nearest_regular(&self) -> Option<Seat> {
        let nearest = || self.round_trips.nearest(self.others()).map(Seat::wrapping);
        if self.me.index() == SPARE { nearest() } else { Some(self.me) }
    }

    /// How far the round trip to the working members is above its least in the last 15 to 30 s. No
    /// single member can raise it.
    pub fn queueing_delay(&self) -> Micros {
        self.round_trips.queueing(self.audience())
    }

    /// When the last message from `seat` came. A quiet group sends none.
    pub fn last_heard(&self, seat: Seat) -> Option<Micros> {
        self.members.get(seat.index())?.last_heard
    }

    /// When `seat` was last proved to have broken the rules.
    pub fn last_caught(&self, seat: Seat) -> Option<Micros> {
        self.members.get(seat.index())?.last_caught
    }

    pub fn stages(&self) -> &Stages {
        &self.stages
    }

    pub fn status(&self) -> Status {
        Status {
            phase: self.phase(),
            epoch: self.position.epoch(),
            round: self.epoch.dag.highest_round(),
            decided_round: self.position.frontier.decided,
            lag_rounds: self.lag(),
            height: self.height(),
            certified_height: self.certified_height(),
            group_time: self.group_time(),
            checkpoint: self.checkpoints.saved.as_ref().map_or(0, |offer| offer.manifest.number()),
            backlog: self.backlog(),
            silent: Seat::ALL.into_iter().filter(|&seat| self.is_silent(seat)).collect(),
            demoted: self.demoted(),
            last_heard_micros: Seat::ALL
                .map(|seat| Some(self.now.monotonic - self.last_heard(seat)?)),
            round_trip_micros: self.round_trip(),
            evidence: self.evidence().cloned().collect(),
            awaited: self.unanswered(),
            has_lost_data: self.in_doubt,
            counters: self.counters,
            stages: self.stages,
        }
    }
}
