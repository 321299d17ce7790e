//! Chooses the thread for each sync of the log, and times them.
//!
//! A peer with a quick disk that is quiet, or in a spread group, waits for its own syncs. Any other leaves them to the log's thread.

use crate::admin::Counters;
use harbourline_peer::DiskTuning;
use harbourline_store::{Store, StoreError};
use harbourline_types::io::{DiskOp, DiskReply};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

pub struct Syncs {
    tuning: DiskTuning,
    /// When each unanswered sync was asked for.
    asked: VecDeque<Instant>,
    /// One that waits for the end of the turn, so that the turn's frames leave first.
    held: Option<u64>,
    quiet: bool,
}

impl Syncs {
    pub fn new(tuning: DiskTuning) -> Syncs {
        Syncs { tuning, asked: VecDeque::new(), held: None, quiet: false }
    }

    /// The event loop has lately worked this many `percent` of the time.
    pub fn note_load(&mut self, percent: u64) {
        self.quiet = percent < self.tuning.inline_busy_percent;
    }

    /// A core that `is_waiting` does nothing else until the sync has ended.
    pub fn ask(&mut self, token: u64, is_waiting: bool, store: &mut Store) {
        if (self.quiet || is_waiting) && self.asked.is_empty() {
            self.held = Some(token);
        } else {
            let tokens = self.held.take().into_iter().chain([token]);
            tokens.for_each(|token| store.submit(DiskOp::Sync(token)));
        }
        self.asked.push_back(Instant::now());
    }

    /// Starts the sync that waited for this, and returns its reply if it ran on this thread.
    pub fn end_turn(&mut self, store: &mut Store) -> Result<Option<DiskReply>, StoreError> {
        let limit = Duration::from_micros(self.tuning.inline_sync_us);
        self.held.take().map_or(Ok(None), |token| store.sync_here(token, limit))
    }

    pub fn answered(&mut self, counters: &mut Counters) {
        if let Some(asked) = self.asked.pop_front() {
            let took = asked.elapsed().as_micros() as u64;
            counters.syncs += 1;
            counters.sync_us += took;
            counters.longest_sync_us = counters.longest_sync_us.max(took);
        }
    }
}
