//! The only way to a [`Verified`] value.

use crate::{
    Committee, Extract, Genesis, GroupId, Handover, Header, Input, Membership, PublicKey,
    Signature, SignatureBatch, SignedHeader, SignedRequest, group_of,
};
use foldhash::fast::RandomState;
use harbourline_flow::Generations;
use hashbrown::{HashMap, HashSet};
use std::sync::Arc;

/// Signed headers remembered in each of the cache's two generations.
const CACHED_HEADERS: usize = 1024;

/// One key's signature on a header.
type Endorsed = (Header, PublicKey, Signature);

/// A value whose signatures and proofs have been checked. It cannot be decoded or changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> std::ops::Deref for Verified<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.0
    }
}

/// Something that carries signatures.
pub trait Verifiable {
    /// Makes the cheap checks and queues the signatures; false if a check has already failed.
    fn queue(&self, checks: &mut Checks<'_>) -> bool;
}

/// Checks signatures in batches, and each signed header only once. Its caches never change a
/// verdict, so a ledger may use it and stay deterministic.
#[derive(Clone)]
pub struct Verifier {
    genesis: Arc<Genesis>,
    latest: HashMap<GroupId, Arc<Committee>, RandomState>,
    headers: Generations<HashSet<Arc<SignedHeader>, RandomState>>,
    /// The signatures of words, which come again in their certificates.
    words: Generations<HashSet<Endorsed, RandomState>>,
}

/// The signatures of one batch.
pub struct Checks<'a> {
    verifier: &'a mut Verifier,
    batch: SignatureBatch,
    headers: HashSet<Arc<SignedHeader>, RandomState>,
    words: Vec<Endorsed>,
}

impl Checks<'_> {
    pub(crate) fn network(&self) -> &crate::NetworkId {
        self.verifier.genesis.id()
    }

    pub(crate) fn push(&mut self, key: PublicKey, message: Vec<u8>, signature: Signature) {
        self.batch.push(key, message, signature);
    }

    pub(crate) fn push_word(&mut self, word @ (header, key, signature): Endorsed) {
        if !self.verifier.has_checked(&word) {
            self.batch.push(key, header.message(self.network()), signature);
            self.words.push(word);
        }
    }

    pub(crate) fn is_founder(&self, group: GroupId) -> bool {
        self.verifier.genesis.is_founder(group)
    }

    /// Who may sign `header`, if `lineage` leads to its epoch.
    pub(crate) fn signers_of(
        &mut self,
        header: &Header,
        lineage: &[Handover],
    ) -> Option<Arc<Committee>> {
        self.verifier.committee(header.group, lineage).filter(|it| it.epoch() == header.epoch)
    }
}

impl Verifier {
    pub fn new(genesis: Arc<Genesis>) -> Verifier {
        let (latest, headers, words) = Default::default();
        Verifier { genesis, latest, headers, words }
    }

    fn has_checked(&self, word: &Endorsed) -> bool {
        self.words.iter().any(|seen| seen.contains(word))
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Whether all of `items` are valid.
    pub fn all_valid<'a, T: Verifiable + 'a>(
        &mut self,
        items: impl IntoIterator<Item = &'a T>,
    ) -> bool {
        let mut checks = Checks {
            verifier: self,
            batch: SignatureBatch::default(),
            headers: HashSet::default(),
            words: Vec::new(),
        };
        if !items.into_iter().all(|item| item.queue(&mut checks)) || !checks.batch.verify() {
            return false;
        }
        let (fresh, words) = (checks.headers, checks.words);
        self.words.with_room(|newer| newer.len() >= CACHED_HEADERS).extend(words);
        self.headers.with_room(|newer| newer.len() >= CACHED_HEADERS).extend(fresh);
        true
    }

    /// Verifies one item, or gives it back.
    pub fn verify<T: Verifiable>(&mut self, item: T) -> Result<Verified<T>, T> {
        if self.all_valid([&item]) { Ok(Verified(item)) } else { Err(item) }
    }

    /// Verifies `items` in one batch, or gives them all back.
    pub fn verify_all<T: Verifiable>(&mut self, items: Vec<T>) -> Result<Vec<Verified<T>>, Vec<T>> {
        if self.all_valid(&items) {
            Ok(items.into_iter().map(Verified).collect())
        } else {
            Err(items)
        }
    }

    /// Verifies `items` in one batch, and one by one only if that fails. Keeps their order.
    pub fn verify_each<T: Verifiable>(&mut self, items: Vec<T>) -> Vec<Result<Verified<T>, T>> {
        if items.len() > 1 && self.all_valid(&items) {
            return items.into_iter().map(|item| Ok(Verified(item))).collect();
        }
        items.into_iter().map(|item| self.verify(item)).collect()
    }

    /// The longest lineage of `group` that it has checked.
    pub fn lineage(&self, group: GroupId) -> &[Handover] {
        self.latest.get(&group).map_or(&[], |committee| committee.lineage())
    }

    /// Another verifier, which knows the same lineages.
    pub fn sibling(&self) -> Verifier {
        Verifier { latest: self.latest.clone(), ..Verifier::new(self.genesis.clone()) }
    }

    /// The committee that `lineage` leads to, if every handover in it was approved.
    pub fn committee(&mut self, group: GroupId, lineage: &[Handover]) -> Option<Arc<Committee>> {
        let known = self.latest.get(&group);
        if let Some(known) = known.filter(|known| known.lineage() == lineage) {
            return Some(known.clone());
        }
        let (founding, network) = (self.genesis.committee(group)?, self.genesis.id());
        let checked = known.into_iter().flat_map(|known| known.lineage());
        let shared = checked.zip(lineage).take_while(|(ours, theirs)| ours == theirs).count();
        let start = lineage[..shared].iter().fold(founding, Committee::after_verified);
        let found = Arc::new(lineage[shared..].iter().try_fold(start, |c, h| c.after(network, h))?);
        if known.is_none_or(|known| known.epoch() <= found.epoch()) {
            self.latest.insert(group, found.clone());
        }
        Some(found)
    }
}

impl Verifiable for Arc<SignedHeader> {
    fn queue(&self, checks: &mut Checks<'_>) -> bool {
        let verifier = &mut *checks.verifier;
        if verifier.headers.iter().any(|seen| seen.contains(self))
            || !checks.headers.insert(self.clone())
        {
            return true;
        }
        let committee = checks.signers_of(&self.header, &self.lineage);
        let Some(signers) = committee.and_then(|it| it.signers(&self.signatures)) else {
            return false;
        };
        let message = self.header.message(checks.network());
        for (key, signature) in signers {
            if !checks.verifier.has_checked(&(self.header, key, signature)) {
                checks.batch.push(key, &message, signature);
            }
        }
        true
    }
}

impl Verifiable for Extract {
    fn queue(&self, checks: &mut Checks<'_>) -> bool {
        self.proof_holds() && self.header.queue(checks)
    }
}

impl Verifiable for SignedRequest {
    fn queue(&self, checks: &mut Checks<'_>) -> bool {
        let message = self.request.message(checks.verifier.genesis.id());
        checks.batch.push(self.request.signing_key(), message, self.signature);
        self.request.within_limits()
    }
}

fn queue_to_order(extract: &Extract, checks: &mut Checks<'_>) -> bool {
    let is_by_founder = checks.verifier.genesis.is_founder(extract.header.header.group);
    extract.is_committed()
        && if is_by_founder { extract.queue(checks) } else { extract.proof_holds() }
}

/// Members learn of a newcomer at different moments, and must agree whether a block is void. So a
/// newcomer's signatures are left to the ledger (L6).
impl Verifiable for Input {
    fn queue(&self, checks: &mut Checks<'_>) -> bool {
        match self {
            Input::Request { request, .. } => request.queue(checks),
            Input::Stream(extract) => queue_to_order(extract, checks),
            Input::Word(word) => word.queue(checks),
            Input::Sealed { seal, .. } => seal.queue(checks),
            Input::Signer(report) => report.shown.iter().all(|steps| queue_to_order(steps, checks)),
            Input::Membership(Membership::Lineage(lineage)) => {
                group_of(lineage).is_some_and(|group| {
                    !checks.verifier.genesis.is_founder(group)
                        || checks.verifier.committee(group, lineage).is_some()
                })
            }
            Input::Unsealing(crate::Unsealing::NextRound | crate::Unsealing::Keys(_)) => false,
            // Reads and matches are unsigned. Who may approve or consent depends on the epoch, so
            // the ledger checks that, a few times at most.
            Input::Read(_)
            | Input::Match(_)
            | Input::Approval(_)
            | Input::Membership(_)
            | Input::Unsealing(_)
            | Input::Revise => true,
        }
    }
}
