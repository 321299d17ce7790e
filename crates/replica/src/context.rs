//! What every part of a replica works with: who it is, the time, and the ways out.

use std::collections::VecDeque;

use bytes::Bytes;
use harbourline_types::io::{DiskOp, Now};
use harbourline_types::{Micros, NetworkId, SEATS, Seat, SecretKey, Verifier};

use crate::fetch::Fetcher;
use crate::liars::Distortion;
use crate::log::{Log, Logged};
use crate::mates::Mates;
use crate::message::Body;
use crate::order::Seats;
use crate::work_budget::WorkBudget;
use crate::{Counters, Event, Message, Settings, Stages};

pub struct Context {
    pub me: Seat,
    pub key: SecretKey,
    pub network: NetworkId,
    pub settings: Settings,
    pub verifier: Verifier,
    pub now: Now,
    pub log: Log,
    pub fetcher: Fetcher,
    pub mates: Mates,
    pub events: VecDeque<Event>,
    pub counters: Counters,
    pub stages: Stages,
    pub liar: Option<Box<dyn Distortion>>,
    pub unchecked: Unchecked,
    wake: Option<Micros>,
    /// Bytes of blocks that this tick may still check or execute, unless it is over.
    turn_bytes: Option<usize>,
    budgets: [WorkBudget; SEATS],
    halted: bool,
}

/// Inputs that the peer holds back for the next block, so as to check their signatures together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unchecked {
    None,
    Held,
    /// That block is due, and waits for them.
    CalledFor,
}

impl Context {
    pub fn new(
        (me, key): (Seat, SecretKey),
        settings: Settings,
        verifier: Verifier,
        (log, mates): (Log, Mates),
        now: Now,
    ) -> Context {
        let (fetcher, events, counters, stages, budgets) = Default::default();
        Context {
            network: *verifier.genesis().id(),
            liar: None,
            unchecked: Unchecked::None,
            wake: Some(now.monotonic),
            turn_bytes: Some(settings.block_bytes),
            halted: false,
            me,
            key,
            settings,
            verifier,
            now,
            log,
            fetcher,
            mates,
            events,
            counters,
            stages,
            budgets,
        }
    }

    pub fn others(&self) -> Seats {
        Seats::ALL.without(self.me.index())
    }

    /// Something has happened, so a tick is due.
    pub fn touch(&mut self, now: Now) {
        self.now = now;
        self.wake_now();
    }

    pub fn begin_turn(&mut self, now: Now) {
        (self.now, self.wake, self.turn_bytes) = (now, None, Some(self.settings.block_bytes));
    }

    pub fn lengthen_turn(&mut self, times: usize) {
        self.turn_bytes = self.turn_bytes.map(|left| left.saturating_mul(times));
    }

    pub fn spend_turn(&mut self, bytes: usize) {
        self.turn_bytes = self.turn_bytes.and_then(|left| left.checked_sub(bytes));
    }

    /// A long backlog is worked through over several ticks, about a full block in each, so that the
    /// peer stays responsive.
    pub fn turn_is_over(&self) -> bool {
        self.turn_bytes.is_none()
    }

    pub fn end_turn(&mut self) {
        self.turn_bytes = None;
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.wake
    }

    pub fn wake_at(&mut self, at: Micros) {
        self.wake = Some(self.wake.map_or(at, |earlier| earlier.min(at)));
    }

    pub fn wake_now(&mut self) {
        self.wake_at(self.now.monotonic);
    }

    /// Whether `at` has come. If not, the replica wakes then.
    pub fn is_due(&mut self, at: Micros) -> bool {
        let due = at <= self.now.monotonic;
        if !due {
            self.wake_at(at);
        }
        due
    }

    /// Counts something from `seat` that cost a signature check and was of no use.
    pub fn refuse(&mut self, seat: usize) {
        self.counters.entries_refused += 1;
        self.budgets[seat].charge(self.now.monotonic);
    }

    /// The seat has a new holder, who owes nothing.
    pub fn forgive(&mut self, seat: usize) {
        self.budgets[seat] = WorkBudget::default();
    }

    pub fn is_ignored(&self, seat: usize) -> bool {
        self.budgets[seat].is_exhausted(self.now.monotonic)
    }

    pub fn fetch_from_all(&mut self, at: Micros) {
        self.others().iter().for_each(|seat| self.fetcher.want(seat, at));
    }

    pub fn send(&mut self, to: usize, body: Body) {
        let Some(liar) = &mut self.liar else { return self.emit(to, body) };
        liar.distort(to, body, self.now.monotonic).into_iter().for_each(|body| self.emit(to, body));
    }

    fn emit(&mut self, to: usize, body: Body) {
        self.counters.messages_sent += 1;
        self.events.push_back(Event::Send { to: Seat::wrapping(to), message: Message(body) });
    }

    /// Sends what a lying member has held back.
    pub fn tell_lies(&mut self) {
        let now = self.now.monotonic;
        while let Some((to, body)) = self.liar.as_mut().and_then(|liar| liar.release(now)) {
            self.emit(to, body);
        }
        if let Some(at) = self.liar.as_ref().and_then(|liar| liar.next_release()) {
            self.wake_at(at);
        }
    }

    pub fn disk(&mut self, op: DiskOp) {
        self.events.push_back(Event::Disk(op));
    }

    pub fn append(&mut self, logged: Logged, bytes: Bytes) {
        self.events.extend(self.log.append(logged, bytes).map(Event::Disk));
    }

    /// Runs `job` in the background. Its result goes to [`crate::Replica::handle_job`].
    pub fn run_job<T: Send + 'static>(&mut self, job: impl FnOnce() -> T + Send + 'static) {
        self.events.push_back(Event::Job(Box::new(move || Box::new(job()))));
    }

    /// The same for a job that traders wait for. These run in the order given.
    pub fn execute<T: Send + 'static>(&mut self, job: impl FnOnce() -> T + Send + 'static) {
        self.events.push_back(Event::Execute(Box::new(move || Box::new(job()))));
    }

    pub fn halt(&mut self, reason: String) {
        self.halted = true;
        self.events.push_back(Event::Halt(reason));
    }

    pub fn is_halted(&self) -> bool {
        self.halted
    }
}
