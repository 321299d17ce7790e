//! Verified records, and the sets of them that back an answer.

use harbourline_types::merkle::PartialTree;
use harbourline_types::{
    Account, Digest, Envelope, Extract, FillStage, Filled, Genesis, GroupId, Header, Height,
    Message, NetworkId, Record, RecordRef, Shares, Step, Terms, Verified, Verifier, participants,
};
use smallvec::SmallVec;
use std::borrow::Cow;
use std::collections::{BTreeSet, HashSet};
use std::sync::{Arc, OnceLock};

/// References go from an answer to its fills, and from a fill to its proof.
const REFERENCE_DEPTH: u8 = 2;

/// A verified extract with its records decoded.
#[derive(Debug)]
pub struct Proven {
    extract: Extract,
    digest: Digest,
    records: Vec<(RecordRef, Record)>,
    shares: Shares,
    /// Kept from the first cut, since each answer in a large extract may be cut from it.
    tree: OnceLock<Option<PartialTree>>,
}

impl Proven {
    pub fn new(extract: Verified<Extract>, network: &NetworkId) -> Arc<Proven> {
        let extract = extract.into_inner();
        let records: Vec<_> = extract.decoded().collect();
        let digest = match records.last().filter(|_| !extract.is_committed()) {
            Some((_, answer)) => {
                let terms = records.iter().find_map(|(_, record)| match record {
                    Record::Filled(filled) => Some(filled.terms.digest(network)),
                    _ => None,
                });
                harbourline_types::answer_digest(answer, terms)
            }
            None => extract.header.header.digest(network),
        };
        let shares = Shares::among(records.iter().map(|(_, record)| record));
        Arc::new(Proven { extract, digest, records, shares, tree: OnceLock::new() })
    }

    pub fn extract(&self) -> &Extract {
        &self.extract
    }

    pub fn header(&self) -> &Header {
        &self.extract.header.header
    }

    /// What an auditor looks for in history: the header's digest, or a countersigned answer's.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The records, in their commit's order.
    pub fn records(&self) -> &[(RecordRef, Record)] {
        &self.records
    }

    pub fn get(&self, at: RecordRef) -> Option<&Record> {
        let position = self.records.binary_search_by_key(&at, |record| record.0).ok()?;
        Some(&self.records[position].1)
    }

    /// Whether `record`, which it has at `at`, belongs in `account`'s history.
    pub fn concerns(&self, at: RecordRef, record: &Record, account: &Account) -> bool {
        self.shares.concerns(at.index, record, account)
    }

    /// An extract of only the records that `keep` picks; `None` if it picks none.
    pub fn cut(&self, mut keep: impl FnMut(RecordRef, &Record) -> bool) -> Option<Extract> {
        let kept = self.records.iter().filter(|(at, record)| keep(*at, record));
        self.part(&Vec::from_iter(kept.map(|(at, _)| at.index)))
    }

    /// `indices` must be ascending, and among its records.
    fn part(&self, indices: &[u32]) -> Option<Extract> {
        match indices.len() {
            0 => None,
            all if all == self.extract.records.len() => Some(self.extract.clone()),
            _ => {
                self.extract.part(self.tree.get_or_init(|| self.extract.tree()).as_ref()?, indices)
            }
        }
    }
}

/// A value with the extract that certifies it.
#[derive(Clone, Debug)]
pub struct Certified<T> {
    pub value: T,
    pub proof: Arc<Proven>,
}

impl<T> Certified<T> {
    /// The undecided fills that a reading may leave out, though its group has waited for them (S2).
    pub fn in_doubt(&self) -> Vec<harbourline_types::FillId> {
        let readings = self.proof.records().iter().filter_map(|(_, record)| record.reading());
        let fills = readings.flat_map(|reading| reading.in_doubt).copied();
        std::collections::BTreeSet::from_iter(fills).into_iter().collect()
    }
}

/// The extracts that back an answer. They may hold other traders' records too.
#[derive(Clone, Debug, Default)]
pub struct Evidence(SmallVec<[Arc<Proven>; 3]>);

impl Evidence {
    pub fn extracts(&self) -> &[Arc<Proven>] {
        &self.0
    }

    /// Each header that was verified, for an auditor to look for in the group's history.
    pub fn witnesses(&self) -> impl Iterator<Item = (GroupId, Height, Digest)> {
        self.0.iter().map(|proven| (proven.header().group, proven.header().height, proven.digest))
    }

    pub fn get(&self, at: RecordRef) -> Option<&Record> {
        self.0.iter().find_map(|proven| proven.get(at))
    }

    /// The extract that holds the record `at`.
    pub fn holder(&self, at: RecordRef) -> Option<&Arc<Proven>> {
        self.0.iter().find(|proven| proven.get(at).is_some())
    }

    /// Extracts of just the records in `wanted`, each once, to save or pass on.
    pub fn cut(&self, wanted: &[RecordRef]) -> Vec<Extract> {
        let mut wanted = BTreeSet::from_iter(wanted.iter().copied());
        // An extract may hold thousands of answers, and each is cut from it.
        let cut = |proven: &Arc<Proven>| {
            let held = wanted.extract_if(.., |at| proven.get(*at).is_some());
            proven.part(&Vec::from_iter(held.map(|at| at.index)))
        };
        self.0.iter().filter_map(cut).collect()
    }

    /// The `Filled` records that a panel decided, and whose proofs have records of the commit that
    /// `fetch` names. Custodians serve the pledges in such a proof only to those who show it (A2).
    pub fn citing(&self, fetch: &harbourline_types::Fetch) -> Vec<Extract> {
        let cites = |filled: &Filled| {
            filled.is_by_panel()
                && filled
                    .proof
                    .iter()
                    .any(|at| (at.group, at.height) == (fetch.group, fetch.height))
        };
        let records = self.0.iter().flat_map(|proven| proven.records());
        let citing =
            records.filter(|(_, record)| matches!(record, Record::Filled(it) if cites(it)));
        self.cut(&citing.map(|(at, _)| *at).collect::<Vec<_>>())
    }

    /// The records with trades of `share` that their groups have settled.
    pub fn settling<'a>(
        &'a self,
        share: &'a Terms,
    ) -> impl Iterator<Item = &'a (RecordRef, Record)> {
        let own: HashSet<_> = share.numbered().collect();
        self.0.iter().flat_map(|proven| proven.records()).filter(move |(_, record)| {
            matches!(record, Record::Filled(Filled { terms, stage, .. })
                if terms.fill == share.fill
                    && *stage != FillStage::Certified
                    && terms.numbered().any(|trade| own.contains(&trade)))
        })
    }

    /// The groups whose settlement of `share` it lacks.
    pub fn unsettled_in(&self, genesis: &Genesis, share: &Terms) -> Vec<GroupId> {
        let records = self.settling(share).map(|(at, record)| (at.group, record));
        harbourline_types::unsettled_in(genesis, share, records).unwrap_or_default()
    }

    pub fn add(&mut self, proven: Arc<Proven>) {
        if !self.0.iter().any(|held| Arc::ptr_eq(held, &proven)) {
            self.0.push(proven);
        }
    }

    /// The records that prove `record`. A long answer with no totals needs all of its fills.
    pub fn needed_for<'a>(&self, record: &'a Record) -> &'a [RecordRef] {
        match record.references().last().and_then(|last| self.get(*last)) {
            Some(Record::Effects(effects)) if effects.totals.is_some() => record.references(),
            Some(_) => record.listed(),
            None => record.references(),
        }
    }

    /// Adds the record `root` and all that it references, as far as `at_hand` has them. Returns
    /// those to fetch next, in order.
    pub fn gather(
        &mut self,
        root: RecordRef,
        verifier: &mut Verifier,
        at_hand: impl Fn(RecordRef) -> Option<Arc<Proven>>,
    ) -> Vec<RecordRef> {
        let mut missing = Vec::new();
        let mut wanted: SmallVec<[_; 8]> = smallvec::smallvec![(root, REFERENCE_DEPTH)];
        while let Some((at, depth)) = wanted.pop() {
            if self.get(at).is_none() {
                self.0.extend(at_hand(at));
            }
            let Some(holder) = self.holder(at).cloned() else {
                missing.push(at);
                continue;
            };
            match holder.get(at).filter(|_| depth > 0) {
                Some(Record::Filled(filled)) => {
                    missing.extend(self.gather_proof((at.group, filled), verifier, &at_hand));
                }
                record => {
                    let last = record.and_then(|record| record.references().last());
                    self.0.extend(
                        last.filter(|at| self.get(**at).is_none()).and_then(|at| at_hand(*at)),
                    );
                    let references = record.map_or(&[][..], |record| self.needed_for(record));
                    wanted.extend(references.iter().map(|at| (*at, depth - 1)));
                }
            }
        }
        missing.sort_unstable();
        missing.dedup();
        missing
    }

    /// The records of `filled`'s own `group` come first, then the last, which is the Decided that the
    /// group went by, and then the other participants'. A Decided encloses pledges and the panel's
    /// votes, so the certificate depends neither on a group that is cut off nor on what an over-
    /// faulted one shows later.
    fn gather_proof(
        &mut self,
        (group, filled): (GroupId, &Filled),
        verifier: &mut Verifier,
        at_hand: &impl Fn(RecordRef) -> Option<Arc<Proven>>,
    ) -> Vec<RecordRef> {
        let markets = filled.terms.trades.iter().map(|trade| trade.market);
        let parties = participants(verifier.genesis(), markets).unwrap_or_default();
        let mut missing = Vec::new();
        let is_by_panel = filled.is_by_panel();
        let turn_of = |at: &RecordRef| match at.group {
            other if !parties.contains(&other) => Turn::Panel,
            own if own == group || !is_by_panel => Turn::Own,
            _ if filled.proof.last() == Some(at) => Turn::Decided,
            _ => Turn::Partners,
        };
        for turn in [Turn::Own, Turn::Decided, Turn::Partners, Turn::Panel] {
            for &at in filled.proof.iter().filter(|at| turn_of(at) == turn) {
                if self.get(at).is_none() {
                    self.0.extend(at_hand(at));
                }
                match self.get(at) {
                    None => missing.push(at),
                    Some(Record::Sent(Envelope {
                        message: Message::Fill(_, Step::Decided(decision)),
                        ..
                    })) if turn != Turn::Panel => self.prefer(decision.pledges.clone(), verifier),
                    Some(_) => {}
                }
            }
            if !missing.is_empty() {
                break;
            }
        }
        missing
    }

    /// Adds the extracts that verify, ahead of any other version of their records.
    fn prefer(&mut self, extracts: Vec<Extract>, verifier: &mut Verifier) {
        // They carry only their last handover (P7). One that cannot be made whole is fetched.
        let whole = |it: &Extract| {
            it.unabridged(verifier.lineage(it.header.header.group)).map(Cow::into_owned)
        };
        let extracts = extracts.iter().filter_map(whole).collect();
        for extract in verifier.verify_each(extracts).into_iter().flatten() {
            self.0.retain(|held| *held.extract() != *extract);
            self.0.insert(0, Proven::new(extract, verifier.genesis().id()));
        }
    }
}

/// The parts of a fill's proof, in the order in which they are fetched.
#[derive(Clone, Copy, PartialEq)]
enum Turn {
    Own,
    Decided,
    Partners,
    Panel,
}

/// The fetches for `places`, which must be in order: one for each commit.
pub fn fetches(places: &[RecordRef]) -> impl Iterator<Item = harbourline_types::Fetch> {
    places.chunk_by(|a, b| (a.group, a.height) == (b.group, b.height)).map(|same| {
        let select = harbourline_types::Select::Records(same.iter().map(|at| at.index).collect());
        harbourline_types::Fetch { group: same[0].group, height: same[0].height, select }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::fixture::{self, Succession};
    use harbourline_types::{ActionId, Decision, FillId, MarketId, Party, Seat, Side, Tag, Trade};

    #[test]
    fn an_abridged_vote_is_made_whole_from_the_known_handovers_or_else_fetched() {
        let (genesis, home) = (fixture::small_network(3, 1, 1).0, GroupId(0));
        let sent = |message| Record::Sent(Envelope { to: home, sequence: 1, ack: 0, message });
        let mut panel = Succession::new(&genesis, GroupId(2));
        (0..3).for_each(|seat| panel.replace(Seat(seat), 1));
        let mut vote = panel.certify((1, 1), Digest::ZERO, &[sent(Message::Ack)]).extract(&[0]);
        vote.abridge();

        let order = ActionId { admit_by: 0, group: home, tag: Tag([0; 16]) };
        let party = Party { order, owner: fixture::trader_key(0).public() };
        let (market, side, claimant, offer) = (MarketId(0), Side::Sell, party, party);
        let trade = Trade {
            leg: 0,
            market,
            side,
            price: 1,
            lots: 1,
            claimant,
            offer,
            offer_is_taker: false,
            time: None,
        };
        let (fill, vote_at) = (FillId { home, sequence: 1 }, vote.place(0));
        let decision = Decision { terms: None, proof: Vec::new(), pledges: vec![vote] };
        let proof = vec![vote_at, RecordRef { group: home, height: 1, index: 0 }];
        let (terms, stage) = (Terms::new(fill, vec![trade]), FillStage::Settled);
        let records = [
            sent(Message::Fill(fill, Step::Decided(decision.into()))),
            Record::Filled(Filled::new(terms, proof, stage, 0)),
        ];
        let own = fixture::certify(&genesis, (home, 1, 1), Digest::ZERO, &records).extract(&[0, 1]);

        let mut verifier = Verifier::new(genesis.clone());
        let (root, mut evidence) = (own.place(1), Evidence::default());
        evidence.add(Proven::new(verifier.verify(own).unwrap(), genesis.id()));
        assert_eq!(evidence.gather(root, &mut verifier, |_| None), [vote_at]);
        verifier.committee(GroupId(2), panel.lineage());
        assert_eq!(evidence.gather(root, &mut verifier.sibling(), |_| None), []);
    }
}
