//! What senders say of their inputs, beside the inputs themselves.
//!
//! A remark names its input by the first action, and holds only for the turn in which it came. An
//! input that waits longer must take its remarks along.

use super::intake::ids;
use harbourline_types::io::SessionId;
use harbourline_types::{ActionId, Input};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Remarks {
    /// Those whose senders will take an early refusal (M5).
    refusable: BTreeSet<ActionId>,
    /// The seals that their senders say hold only cancels.
    called_cancels: BTreeSet<(SessionId, ActionId)>,
}

impl Remarks {
    pub fn allow_refusal(&mut self, first: Option<ActionId>) {
        self.refusable.extend(first);
    }

    pub fn is_refusable(&self, input: &Input) -> bool {
        !self.refusable.is_empty()
            && ids(input).first().is_some_and(|id| self.refusable.contains(id))
    }

    /// The same, but only once, so that a second copy is ordered.
    pub fn take_refusable(&mut self, input: &Input) -> bool {
        !self.refusable.is_empty() && ids(input).first().is_some_and(|id| self.refusable.remove(id))
    }

    pub fn call_cancels(&mut self, sender: SessionId, first: ActionId) {
        self.called_cancels.insert((sender, first));
    }

    pub fn is_called_cancel(&self, sender: SessionId, input: &Input) -> bool {
        let Input::Sealed { seal, .. } = input else { return false };
        seal.seal.ids.first().is_some_and(|id| self.called_cancels.contains(&(sender, *id)))
    }

    pub fn end_turn(&mut self) {
        self.refusable.clear();
        self.called_cancels.clear();
    }
}
