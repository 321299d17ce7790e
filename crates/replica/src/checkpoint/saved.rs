//! The newest checkpoint on disk, with every signature on it that has come (K3, T7).

use harbourline_types::{SEATS, Seat, Signature};

use super::{CheckpointVote, Offer};
use crate::context::Context;
use crate::mates::Mates;

pub struct Saved {
    /// As it is on disk.
    pub offer: Offer,
    /// By seat. Those that `offer` lacks are in the log.
    signatures: [Option<Signature>; SEATS],
}

impl Saved {
    /// The signatures of `offer` must have been checked.
    pub fn new(offer: Offer) -> Saved {
        let mut signatures = [None; SEATS];
        offer.signatures.iter().for_each(|(seat, it)| signatures[seat.index()] = Some(*it));
        Saved { offer, signatures }
    }

    pub fn number(&self) -> u64 {
        self.offer.manifest.number()
    }

    /// Keeps `vote` if it is one more signature on this checkpoint, and says whether it is.
    pub fn keep(&mut self, cx: &mut Context, seat: Seat, vote: CheckpointVote) -> bool {
        let lacks = self.signatures.get(seat.index()).is_some_and(Option::is_none);
        if !lacks || vote.checkpoint != self.number() {
            return false;
        }
        let manifest = &self.offer.manifest;
        let committee = cx.verifier.committee(manifest.group, &manifest.position.lineage);
        let key = committee.and_then(|committee| committee.key(seat));
        if !key.is_some_and(|key| key.verify(&manifest.message(&cx.network), &vote.signature)) {
            cx.refuse(seat.index());
            return false;
        }
        self.signatures[seat.index()] = Some(vote.signature);
        true
    }

    /// The offer, signed by members who still hold their seats as far as there are such. This member
    /// may be the only one that has it, and then needs another's signature to be believed.
    pub fn best_offer(&self, mates: &Mates) -> Offer {
        let retired = mates.changed_since(self.offer.manifest.position.epoch());
        let signed = |seat: Seat| Some((seat, self.signatures[seat.index()]?));
        let mut all = Vec::from_iter(Seat::ALL.into_iter().filter_map(signed));
        all.sort_by_key(|(seat, _)| retired.contains(seat.index()));
        Offer { manifest: self.offer.manifest.clone(), signatures: [all[0], all[1]] }
    }
}
