//! Gathers three members' countersignatures on each answer (N2).

use crate::Map;
use crate::context::Context;
use crate::outbox::bundle::Source;
use crate::routing::watches::Watches;
use harbourline_commit::Foreseen;
use harbourline_flow::Generations;
use harbourline_types::{
    Bytes, COUNTERSIGNERS, CertifiedCommit, Committee, Header, Micros, Record, Seat, Signature,
    SignatureBatch, SignedHeader, StoredCommit, codec, merkle::Tree,
};
use std::sync::Arc;

/// A ballot lasts between one and two of these. By then the commit has long given the answer.
const GENERATION: Micros = 500_000;
/// A generation ends early at this size.
const MAX_BALLOTS: usize = 16_384;

/// An answer that this member is about to sign, or has signed.
pub struct Draft {
    /// The fill's number.
    pub fill: u64,
    pub header: Header,
    answer: Record,
    encoded: Vec<Bytes>,
    tree: Tree,
    steps: Arc<Source>,
}

/// An answer with its three signatures.
pub struct Countersigned {
    pub source: Arc<Source>,
    /// The last of its records.
    pub answer: (u32, Record),
    /// The maker group's records that it rests on.
    pub steps: Arc<Source>,
}

#[derive(Default)]
struct Ballot {
    signatures: [Option<Signature>; COUNTERSIGNERS],
    draft: Option<Draft>,
}

#[derive(Default)]
pub struct Ballots {
    open: Generations<Map<u64, Ballot>>,
    complete: Vec<(Draft, [Signature; COUNTERSIGNERS])>,
}

impl Draft {
    /// `records` end with the answer.
    pub fn new(
        (it, epoch): (&Foreseen, u32),
        mut records: Vec<Record>,
        steps: Arc<Source>,
    ) -> Draft {
        let encoded: Vec<Bytes> = records.iter().map(|it| codec::encode(it).into()).collect();
        let (tree, count) = (Tree::new(&encoded), encoded.len() as u32);
        let header = Header::ahead_of_commit((it.fill, epoch, it.opened_at), count, tree.root());
        let answer = records.pop().expect("a forecast has an answer");
        Draft { fill: it.fill.sequence, header, answer, encoded, tree, steps }
    }

    fn finish(
        self,
        committee: &Committee,
        signatures: [Signature; COUNTERSIGNERS],
    ) -> Countersigned {
        let signatures = std::array::from_fn(|seat| (Seat::wrapping(seat), signatures[seat]));
        let Draft { header, answer, encoded: records, tree, steps, .. } = self;
        let signed = SignedHeader { header, signatures, lineage: committee.lineage().to_vec() };
        let commit =
            CertifiedCommit { stored: StoredCommit { header: signed.into(), records }, tree };
        Countersigned {
            source: Source::whole(commit.into()),
            answer: (header.records - 1, answer),
            steps,
        }
    }
}

impl Ballots {
    /// Takes this member's own draft and signature.
    pub fn open(&mut self, now: Micros, draft: Draft, me: Seat, signature: Signature) {
        let fill = draft.fill;
        self.ballot(now, fill).draft = Some(draft);
        self.add(now, fill, me, signature);
    }

    /// Takes a signature, which may come before the draft. It is checked when the ballot is complete.
    pub fn add(&mut self, now: Micros, fill: u64, seat: Seat, signature: Signature) {
        let ballot = self.ballot(now, fill);
        if let Some(place) = ballot.signatures.get_mut(seat.index()) {
            *place = Some(signature);
        }
        if let [Some(first), Some(second), Some(third)] = ballot.signatures
            && let Some(draft) = ballot.draft.take()
        {
            self.complete.push((draft, [first, second, third]));
        }
    }

    fn ballot(&mut self, now: Micros, fill: u64) -> &mut Ballot {
        let known = self.open.iter_mut().find_map(|ballots| ballots.remove(&fill));
        let newest = self.open.at(now, GENERATION, |ballots| ballots.len() >= MAX_BALLOTS);
        newest.entry(fill).or_insert(known.unwrap_or_default())
    }

    /// The complete answers that someone waits for at this member. One false signature loses the
    /// whole batch, since its signer could as well have withheld all of its own.
    pub fn take_complete(
        &mut self,
        cx: &Context,
        committee: &Committee,
        watches: &Watches,
    ) -> Vec<Countersigned> {
        let mut complete = std::mem::take(&mut self.complete);
        complete.retain(|(draft, _)| {
            let is_awaited = draft.answer.subject().is_some_and(|id| watches.askers(&id).is_some());
            is_awaited && draft.header.epoch == committee.epoch()
        });
        if complete.is_empty() {
            return Vec::new();
        }
        let mut batch = SignatureBatch::default();
        for (draft, signatures) in &complete {
            let message = draft.header.message(cx.genesis.id());
            for (seat, signature) in signatures.iter().enumerate() {
                if seat != cx.id.seat().index() {
                    batch.push(committee.members()[seat].key, &message, *signature);
                }
            }
        }
        if !batch.verify() {
            return Vec::new();
        }
        complete.into_iter().map(|(draft, all)| draft.finish(committee, all)).collect()
    }
}
