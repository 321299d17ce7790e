//! Dates the commit at which a walk back through history was cut short.
//!
//! That commit cannot be had, but any kept commit above it bounds its time. So this looks for the
//! oldest that is kept.

use harbourline_types::{Fetch, GroupId, Height, Select};

/// A denial takes several brokers, so each try goes only this part of the way down.
const STEP: Height = 8;

/// The oldest kept commit is above `lacking`, and at or below `kept`.
#[derive(Clone, Copy)]
pub(crate) struct Descent {
    lacking: Height,
    kept: Height,
}

impl Descent {
    pub fn new(cut: Height, present: Height) -> Descent {
        Descent { lacking: cut, kept: present.saturating_add(1) }
    }

    fn next_height(&self) -> Option<Height> {
        let span = self.kept.saturating_sub(self.lacking);
        (span > 1).then(|| self.kept - (span / STEP).max(1))
    }

    /// What to ask for next; `None` once the oldest has been found.
    pub fn fetch(&self, group: GroupId) -> Option<Fetch> {
        let select = Select::Public { claims_on: None };
        self.next_height().map(|height| Fetch { group, height, select })
    }

    /// Takes the result of the last fetch.
    pub fn found(&mut self, is_kept: bool) {
        let Some(height) = self.next_height() else { return };
        *if is_kept { &mut self.kept } else { &mut self.lacking } = height;
    }
}
