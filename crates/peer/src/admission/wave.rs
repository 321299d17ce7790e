//! Gathers the inputs for this member's next block, so that their signatures are checked together.
//!
//! A check costs a third as much in a full batch. Once one queued input has called for a wave, the
//! rest lose nothing by waiting until the replica calls for them, as it makes that block (journal 366 and 1053).

use crate::outbox::Asker;
use harbourline_flow::Due;
use harbourline_types::{Input, Micros, SignatureBatch};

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
        // A larger batch is hardly cheaper, and would hold up the block for longer.
        let has_room = self.inputs.len() < SignatureBatch::enough();
        self.due.by(if has_room { now + LONGEST_WAIT } else { now });
    }

    pub fn is_empty(&self) -> bool {
        self.inputs.is_empty()
    }

    /// Whether they must be checked now, though the replica has not called for them.
    pub fn is_due(&self, now: Micros, is_block_called: impl Fn() -> bool) -> bool {
        self.due.at().is_some_and(|due| due <= now || !is_block_called())
    }

    pub fn take(&mut self) -> Vec<(Asker, Input)> {
        std::mem::take(self).inputs
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.due.at()
    }
}
