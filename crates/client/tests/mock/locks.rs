//! Real locks for the toy groups, which open a seal as soon as it comes.

use harbourline_seal::{Keyholder, Sealing};
use harbourline_types::*;
use std::sync::Arc;

pub struct Locksmith {
    pub locks: SignedLocks,
    members: [Keyholder; SEATS],
}

impl Locksmith {
    pub fn new(genesis: &Arc<Genesis>, group: GroupId) -> Locksmith {
        let committee = Arc::new(genesis.committee(group).unwrap());
        let mut members = Seat::ALL.map(|seat| {
            let key = fixture::peer_key(PeerId::new(group, seat));
            Keyholder::new(*genesis.id(), committee.clone(), seat, key)
        });
        let (mut ledger, mut verifier) = (Sealing::default(), Verifier::new(genesis.clone()));
        loop {
            if let Some(locks) = ledger.locks(&committee) {
                return Locksmith { locks, members };
            }
            let mut said = Vec::new();
            for (seat, member) in Seat::ALL.into_iter().zip(&mut members) {
                said.extend(
                    member.follow(&ledger).into_iter().map(|it| (seat, Input::Unsealing(it))),
                );
            }
            let said: Vec<_> = said.iter().map(|(seat, input)| (*seat, input)).collect();
            ledger.sequence(&mut verifier, &committee, &said);
        }
    }

    pub fn open(&mut self, signed: &SignedSeal) -> SignedRequest {
        let [one, two] =
            [1, 2].map(|seat| self.members[seat].give(&Digest::ZERO, [&signed.seal]).unwrap());
        self.members[0].peek(signed, &[(Seat(1), &one), (Seat(2), &two)]).unwrap()
    }
}
