//! Counts the members' signatures on a replacement. The third ends the epoch.

use harbourline_types::{
    Approval, Committee, Genesis, GroupId, Handover, Output, Record, Replacement, Seat, Signatures,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Succession {
    lineage: Vec<Handover>,
    /// For the next epoch, oldest first.
    approvals: Vec<Approval>,
    /// What this commit will end with.
    decided: Option<Handover>,
    /// Follows from the lineage.
    #[serde(skip)]
    committee: Option<Committee>,
}

impl Succession {
    pub fn after(lineage: Vec<Handover>) -> Succession {
        Succession { lineage, ..Succession::default() }
    }

    pub fn committee(&mut self, genesis: &Genesis, group: GroupId) -> &Committee {
        self.committee.get_or_insert_with(|| {
            let after = |committee: Committee, next| committee.after(genesis.id(), next);
            let founding = genesis.committee(group);
            let present = founding.and_then(|first| self.lineage.iter().try_fold(first, after));
            present.expect("the ledger's own handovers verify")
        })
    }

    pub fn lineage(&self) -> &[Handover] {
        &self.lineage
    }

    pub fn has(&self, by: Seat, replacement: &Replacement) -> bool {
        self.approvals.iter().any(|a| a.by == by && a.replacement == *replacement)
    }

    pub fn approve(&mut self, genesis: &Genesis, group: GroupId, approval: &Approval) {
        let Approval { replacement, by, signature } = approval;
        if self.has(*by, replacement) || self.decided.is_some() {
            return;
        }
        let committee = self.committee(genesis, group);
        let key = committee.key(*by).filter(|_| committee.admits(replacement));
        if !key.is_some_and(|key| key.verify(&replacement.message(genesis.id()), signature)) {
            return;
        }
        self.approvals.push(approval.clone());
        let agreeing = self.approvals.iter().filter(|a| a.replacement == *replacement);
        let mut signatures: Vec<_> = agreeing.map(|a| (a.by, a.signature)).collect();
        signatures.sort_unstable();
        if let Ok(approvals) = Signatures::try_from(signatures) {
            self.decided = Some(Handover { replacement: replacement.clone(), approvals });
        }
    }

    /// Whether this commit's handover leaves its seat with the same key.
    pub fn has_decided_a_move(&mut self, genesis: &Genesis, group: GroupId) -> bool {
        let next = self.decided.as_ref().map(|done| &done.replacement);
        let next = next.map(|replacement| (replacement.seat, replacement.member.key));
        next.is_some_and(|(seat, key)| self.committee(genesis, group).key(seat) == Some(key))
    }

    /// Ends the commit with the handover that it decided, if any.
    pub fn conclude(&mut self, out: &mut Output) -> Option<&Replacement> {
        let handover = self.decided.take()?;
        out.push(Record::Handover(Box::new(handover.clone())));
        self.lineage.push(handover);
        self.approvals.clear();
        self.committee = None;
        self.lineage.last().map(|last| &last.replacement)
    }
}
