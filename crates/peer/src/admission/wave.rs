//! Gathers the inputs for this member's next block, so that their signatures are checked together.
//!
//! A check costs a third as much in a full batch. Once one queued input has called for a wave, the
//! rest lose nothing by waiting until the block is about to be made (journal 366).

use crate::outbox::Asker;
use harbourline_flow::Due;
use harbourline_types::{Input, Micros};

/// A larger batch is hardly cheaper, and would hold up the block for longer.
const ENOUGH: usize = 24;
/// A group that has stalled still refuses in good time.
const LONGEST_WAIT: Micros = 50_000;

#[derive(Default)]
pub struct Wave {
    inputs: Vec<(Asker, Input)>,
    due: Due,
}

impl Wave {
    pub fn push(&mut self, now: Micros, from: Asker, input: Input) {
        self.inputs.push((from, input));
        self.due.by(if self.inputs.len() < ENOUGH { now + LONGEST_WAIT } else { now });
    }

    pub fn take_unless(&mut self, now: Micros, can_wait: impl Fn() -> bool) -> Vec<(Asker, Input)> {
        if self.due.at().is_none_or(|due| now < due && can_wait()) {
            return Vec::new();
        }
        std::mem::take(self).inputs
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.due.at()
    }
}
