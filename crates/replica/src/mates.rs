//! Who holds the group's seats, as against who held them where this member's ledger stands (T7).

use std::sync::Arc;

use harbourline_types::{Committee, Kinship, kinship};

use crate::order::Seats;

pub struct Mates {
    /// The latest members that this one has heard of, from its ledger or from anywhere else.
    present: Arc<Committee>,
    /// Those at the other ends of its links.
    linked: Arc<Committee>,
}

impl Mates {
    pub fn new(founders: Arc<Committee>) -> Mates {
        Mates { present: founders.clone(), linked: founders }
    }

    pub fn present(&self) -> &Arc<Committee> {
        &self.present
    }

    pub fn linked(&self) -> &Arc<Committee> {
        &self.linked
    }

    pub fn kinship(&self, committee: &Committee) -> Kinship {
        kinship(self.present.lineage(), committee.lineage())
    }

    pub fn set_present(&mut self, committee: Arc<Committee>) {
        self.present = committee;
    }

    /// The seats that have changed hands since `epoch`.
    pub fn changed_since(&self, epoch: u32) -> Seats {
        let later = self.present.lineage().iter().skip(epoch as usize);
        later.map(|handover| handover.replacement.seat.index()).collect()
    }

    /// Whether a liar and the keys retired since `epoch` are a quorum of it, and so could make up its blocks.
    pub fn could_be_forged(&self, epoch: u32) -> bool {
        self.changed_since(epoch).count() >= 2
    }

    /// Chooses whom to link with, if `unfinished` is the first committee whose commits this member
    /// has not all seen certified. The last of them may need the outgoing member's signature.
    /// Returns the seats whose links now lead to another key.
    pub fn relink(&mut self, unfinished: &Arc<Committee>, needs_newcomer: bool) -> Option<Seats> {
        let is_last = unfinished.epoch() + 1 == self.present.epoch();
        let wanted = if is_last && !needs_newcomer { unfinished } else { &self.present };
        if Arc::ptr_eq(wanted, &self.linked) {
            return None;
        }
        let before = std::mem::replace(&mut self.linked, wanted.clone());
        (before.lineage() != wanted.lineage()).then(|| other_keys(&before, wanted))
    }

    /// Whether the link for `seat` leads to its holder in `own`, and to no earlier or later one.
    pub fn leads_to_holder(&self, seat: usize, own: &Committee) -> bool {
        !other_keys(&self.linked, own).contains(seat)
    }

    /// Whether the link for `seat` leads to a member that had left it by the epoch of `own`.
    pub fn has_left(&self, seat: usize, own: &Committee) -> bool {
        self.linked.epoch() < own.epoch() && !self.leads_to_holder(seat, own)
    }
}

/// The seats that have one key in `one`, and another in `other`.
pub fn other_keys(one: &Committee, other: &Committee) -> Seats {
    let differs = |seat: &usize| one.members()[*seat].key != other.members()[*seat].key;
    Seats::ALL.iter().filter(differs).collect()
}
