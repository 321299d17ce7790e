//! Keeps new orders back while a ledger that has been down asks for its lease (T8).
//!
//! The ledger opens no fill until it has one, which takes a round trip. This only spares takers a
//! refusal meanwhile, so nothing is lost if it ends too soon.

use crate::outbox::Asker;
use harbourline_types::{Input, Micros, Millis, Verified};

const LONGEST_WAIT: Micros = 2_000_000;
/// With this many the wait ends.
const MOST_INPUTS: usize = 4_096;

#[derive(Default)]
pub struct LeaseWait {
    /// The group time from which the ledger awaits its answers.
    from: Option<Millis>,
    /// When this wait ends, once it has begun.
    ends_at: Option<Micros>,
    inputs: Vec<(Asker, Verified<Input>)>,
}

impl LeaseWait {
    /// Takes what the ledger says now.
    pub fn begins_at(&mut self, from: Option<Millis>) {
        if std::mem::replace(&mut self.from, from) != from {
            self.ends_at = None;
        }
    }

    /// Whether an order must wait, at the group time that `time` gives. None passes those that do.
    pub fn applies(&self, now: Micros, time: impl FnOnce() -> Millis) -> bool {
        self.has_any()
            || self.from.is_some_and(|from| from <= time())
                && self.ends_at.is_none_or(|at| now < at)
    }

    pub fn has_any(&self) -> bool {
        !self.inputs.is_empty()
    }

    pub fn push(&mut self, now: Micros, from: Asker, input: Verified<Input>) {
        if self.inputs.is_empty() {
            self.ends_at.get_or_insert(now + LONGEST_WAIT);
        }
        self.inputs.push((from, input));
        if self.inputs.len() >= MOST_INPUTS {
            self.ends_at = self.ends_at.min(Some(now));
        }
    }

    /// The inputs that have waited, once the wait is over.
    pub fn take_due(&mut self, now: Micros) -> Vec<(Asker, Verified<Input>)> {
        match self.next_wake() {
            Some(at) if at <= now => std::mem::take(&mut self.inputs),
            _ => Vec::new(),
        }
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.has_any().then(|| self.ends_at.unwrap_or(0))
    }
}
