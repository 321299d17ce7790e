//! Proof that a claim's offers are gone, and that it had none of them (M5).

use crate::{Evidence, Proven};
use harbourline_types::{Action, ActionId, GoneOffer, Millis, RecordRef};
use hashbrown::HashMap;
use std::sync::Arc;

/// The verified `Gone` records for a take's offer, or for all the offers of one leg of a sweep.
#[derive(Clone, Debug)]
pub struct GoneProof {
    /// Ascending.
    pub records: Vec<RecordRef>,
    pub evidence: Evidence,
}

/// The offers that some verified extracts show to be gone.
pub(crate) struct GoneOffers<'a>(HashMap<ActionId, (GoneOffer, RecordRef, &'a Arc<Proven>)>);

impl<'a> GoneOffers<'a> {
    pub fn among(extracts: impl Iterator<Item = &'a Arc<Proven>>) -> GoneOffers<'a> {
        let mut offers = HashMap::new();
        for proven in extracts {
            for (at, record) in proven.records() {
                offers.extend(record.gone_offers(at.group).map(|g| (g.offer, (*g, *at, proven))));
            }
        }
        GoneOffers(offers)
    }

    /// The proof that `action`, signed with this admit-by time, has not filled and cannot.
    pub fn doom(&self, action: &Action, admit_by: Millis) -> Option<GoneProof> {
        let prove = |offer: &_| self.0.get(offer).filter(|(gone, ..)| gone.excludes(admit_by));
        let mut proof = GoneProof { records: Vec::new(), evidence: Evidence::default() };
        for &(_, at, proven) in action.doomed_by(prove)? {
            proof.records.push(at);
            proof.evidence.add(proven.clone());
        }
        proof.records.sort_unstable();
        proof.records.dedup();
        Some(proof)
    }
}
