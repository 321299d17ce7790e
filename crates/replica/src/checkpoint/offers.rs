//! Whether an honest member stands behind a checkpoint that is offered (T7).

use harbourline_types::{Kinship, SEATS, kinship};

use super::Offer;
use super::manifest::Manifest;
use crate::mates::Mates;

/// What each member last offered, with the epoch in which it was known to hold its seat.
#[derive(Default)]
pub struct Offers([Option<(u32, Manifest)>; SEATS]);

impl Offers {
    pub fn hear(&mut self, mates: &Mates, from: usize, offer: &Offer) {
        self.0[from] = Some((mates.linked().epoch(), offer.manifest.clone()));
    }

    /// Whether its lineage is no rival, and two present members have each signed or offered it.
    /// Its signatures are checked elsewhere.
    pub fn is_trusted(&self, mates: &Mates, offer: &Offer) -> bool {
        let signers = offer.present_signers(mates);
        let has_offered = |seat: usize| {
            self.0[seat].as_ref().is_some_and(|(epoch, manifest)| {
                *manifest == offer.manifest && !mates.changed_since(*epoch).contains(seat)
            })
        };
        let backers = (0..SEATS).filter(|seat| signers.contains(*seat) || has_offered(*seat));
        kinship(mates.present().lineage(), &offer.manifest.position.lineage) != Kinship::Rival
            && backers.count() >= 2
    }
}
