//! Proof that a claim's offers are gone, and that it had none of them (M5).

use crate::{Evidence, Proven};
use harbourline_flow::Generations;
use harbourline_types::{Action, ActionId, GoneOffer, Micros, Millis, RecordRef};
use hashbrown::HashMap;
use std::sync::Arc;

/// The verified `Gone` records for a take's offer, or for all the offers of one leg of a sweep.
#[derive(Clone, Debug)]
pub struct GoneProof {
    /// Ascending.
    pub records: Vec<RecordRef>,
    pub evidence: Evidence,
}

/// An entry is kept for between one and two of these, unless this many more offers or bytes of
/// records come.
const GENERATION: Micros = 4_000_000;
const MAX_OFFERS: usize = 16_384;
const MAX_BYTES: usize = 4 << 20;

/// An offer, with its record and the extract that holds it.
type Entry = (GoneOffer, RecordRef, Arc<Proven>);

#[derive(Default)]
struct Known {
    offers: HashMap<ActionId, Entry>,
    bytes: usize,
}

/// The offers that recent proofs show to be gone, in two generations. A proof lists other offers
/// beside the one that was claimed, and a later claim on any of them need not even be signed.
#[derive(Default)]
pub struct GoneOffers {
    generations: Generations<Known>,
}

impl GoneOffers {
    pub fn learn(&mut self, now: Micros, proven: &Arc<Proven>) {
        let records = proven.records().iter();
        let mut listed = records
            .flat_map(|(at, record)| record.gone_offers(at.group).map(|gone| (*gone, *at)))
            .peekable();
        if listed.peek().is_none() {
            return;
        }
        let is_full = |known: &Known| known.offers.len() >= MAX_OFFERS || known.bytes >= MAX_BYTES;
        let known = self.generations.at(now, GENERATION, is_full);
        known.bytes += proven.extract().records.iter().map(|(_, bytes)| bytes.len()).sum::<usize>();
        known.offers.extend(listed.map(|(gone, at)| (gone.offer, (gone, at, proven.clone()))));
    }

    /// The proof that `action`, signed with this admit-by time, has not filled and cannot.
    pub fn doom(&self, action: &Action, admit_by: Millis) -> Option<GoneProof> {
        let prove = |offer: &_| {
            self.generations
                .iter()
                .find_map(|known| known.offers.get(offer))
                .filter(|(gone, ..)| gone.excludes(admit_by))
        };
        let mut proof = GoneProof { records: Vec::new(), evidence: Evidence::default() };
        for (_, at, proven) in action.doomed_by(prove)? {
            proof.records.push(*at);
            proof.evidence.add(proven.clone());
        }
        proof.records.sort_unstable();
        proof.records.dedup();
        Some(proof)
    }
}
