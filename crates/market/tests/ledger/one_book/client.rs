//! Reads a network's history as a client does, with the clients' own checks.

use crate::script::*;
use harbourline_types::*;
use harbourline_verify::proof::{Finding, Kind, Question, SavedProof};
use harbourline_verify::{Answer, Evidence, Proven, Signed};

pub struct Client<'a> {
    s: &'a Script,
    evidence: Evidence,
}

impl Client<'_> {
    /// One that holds every commit so far.
    pub fn of(s: &Script) -> Client<'_> {
        let (mut verifier, mut evidence) = (Verifier::new(s.genesis.clone()), Evidence::default());
        for commit in s.groups.iter().flat_map(|group| &group.history) {
            let all = Vec::from_iter(0..commit.records.len() as u32);
            let extract = CertifiedCommit::from(commit.clone()).extract(&all);
            evidence.add(Proven::new(verifier.verify(extract).unwrap(), s.genesis.id()));
        }
        Client { s, evidence }
    }

    /// The answer to `id`, checked against its request and its fills' certificates.
    pub fn answer(&self, id: ActionId) -> Answer {
        let records = &self.s.groups[id.group.index()].records;
        let is_answer = |record: &Record| record.is_answer() && record.subject() == Some(id);
        let (at, _) = records.iter().find(|(_, record)| is_answer(record)).expect("an answer");
        let mut admitted = records.iter().flat_map(|(_, record)| Signed::all_in(record));
        let signed = admitted.find(|signed| signed.id == id);
        Answer::assemble(&self.s.genesis, (id, signed), *at, self.evidence.clone()).unwrap()
    }

    /// What a stranger reads in the owner's saved proof, once that has only the records that `keep` picks.
    pub fn saved(&self, question: Question, keep: impl Fn(RecordRef) -> bool) -> Finding {
        let genesis = &self.s.genesis;
        let (finding, mut places) = Finding::of(genesis, question, &self.evidence).unwrap();
        places.retain(|at| keep(*at));
        SavedProof::keeping(genesis, (finding, places), &self.evidence).verify(genesis).unwrap()
    }

    /// The proof that the order's owner gets, and the one that anyone does.
    pub fn prove(&self, kind: Kind, order: ActionId, claimant: Option<ActionId>) -> [Finding; 2] {
        let (question, evidence) = (Question { kind, order, claimant }, &self.evidence);
        [Finding::of(&self.s.genesis, question, evidence), Finding::nameless(question, evidence)]
            .map(|found| found.unwrap().0)
    }
}
