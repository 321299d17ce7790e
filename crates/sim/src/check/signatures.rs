//! No member ever gets two signatures of an honest one for one round or one height (G3, K1).

use super::witnesses::{At, Witnesses};
use anyhow::{Result, ensure};
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_replica::{Role, SignedHead};
use harbourline_types::{Micros, PeerId, SEATS, Seat, Signature};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Slot {
    /// A proposal takes a round's unsynced half, a pass the other, and any other block both.
    Block {
        epoch: u32,
        round: u64,
        is_synced: bool,
    },
    Header(u64),
}

fn blocks_of(signer: PeerId) -> Range<(PeerId, Slot)> {
    (signer, Slot::Block { epoch: 0, round: 0, is_synced: false })..(signer, Slot::Header(0))
}

/// What each member has signed. Ed25519 gives one signature for one message.
#[derive(Default)]
pub struct Signatures {
    heard: BTreeMap<(PeerId, Slot), Vec<(Signature, Holders)>>,
    pub witnesses: Witnesses,
    /// Pairs of signatures for one round that no rule could have prevented.
    pub unavoidable: Vec<[Signature; 2]>,
}

/// The seats that have heard a signature since they last started.
type Holders = [bool; SEATS];

impl Signatures {
    /// `holder` has crashed. If `signer` may lose its disk too, then a block of its that nobody else
    /// heard may be gone from the world, and no rule could tell it not to sign that round again.
    pub fn forget(&mut self, signer: PeerId, holder: Seat) {
        for (_, signatures) in self.heard.range_mut(blocks_of(signer)) {
            signatures.retain_mut(|(_, holders)| {
                holders[holder.index()] = false;
                holders.contains(&true)
            });
        }
    }

    /// Takes note of a frame that a member which may lose its disk sends to another.
    pub fn sending(&mut self, sender: PeerId, frame: &[u8], now: Micros) -> Result<()> {
        for message in decode_frame(frame)? {
            let PeerMessage::Replica(message) = message else { continue };
            let own = message.signatures().0.filter(|signed| signed.head.author == sender.seat());
            own.for_each(|signed| self.witnesses.sent(sender, signed.signature, now));
        }
        Ok(())
    }

    /// Takes note of the sender's own signatures in a frame that another member has been given.
    pub fn observe(
        &mut self,
        sender: PeerId,
        receiver: PeerId,
        frame: &[u8],
        now: Micros,
    ) -> Result<()> {
        for message in decode_frame(frame)? {
            let PeerMessage::Replica(message) = message else { continue };
            self.witnesses.met(receiver, sender.seat(), now);
            if message.is_recovery_response() {
                self.witnesses.responded(sender.seat(), receiver, now);
            }
            if message.recalls_past()
                && let Some(at) = self.last_heard(receiver, sender.seat())
            {
                self.witnesses.reminded(receiver, at);
            }
            for signed in message.signatures().0.filter(|s| s.head.author == receiver.seat()) {
                self.witnesses.reminded(receiver, signed.head.synced());
            }
            let (heads, endorsements) = message.signatures();
            let own = heads.filter(|signed| signed.head.author == sender.seat());
            let blocks = own.flat_map(|SignedHead { head, signature }| {
                let halves: &[bool] = match head.role() {
                    Role::Proposal => &[false],
                    Role::Pass => &[true],
                    Role::Full | Role::Vote => &[false, true],
                };
                let (epoch, round) = (head.epoch, head.round);
                halves
                    .iter()
                    .map(move |&is_synced| (Slot::Block { epoch, round, is_synced }, signature))
            });
            let headers = endorsements.iter().map(|(height, s)| (Slot::Header(*height), *s));
            for (slot, signature) in blocks.chain(headers) {
                let is_sound = self.hear((sender, slot), signature, receiver.seat());
                ensure!(is_sound, "honest peer {sender} signs twice for {slot:?}");
            }
        }
        Ok(())
    }

    /// The highest block of `signer` that `holder` has heard since it started.
    fn last_heard(&self, signer: PeerId, holder: Seat) -> Option<At> {
        self.heard.range(blocks_of(signer)).rev().find_map(|((_, slot), signatures)| {
            let Slot::Block { epoch, round, is_synced } = *slot else { return None };
            let round = round - u64::from(!is_synced);
            signatures.iter().any(|(_, holders)| holders[holder.index()]).then_some((epoch, round))
        })
    }

    /// Returns whether it has an excuse against every other signature for its slot.
    fn hear(&mut self, slot: (PeerId, Slot), signature: Signature, receiver: Seat) -> bool {
        let known = self.heard.entry(slot).or_default();
        if let Some((_, holders)) = known.iter_mut().find(|(other, _)| *other == signature) {
            holders[receiver.index()] = true;
            return true;
        }
        let only = |seat: Seat| Seat::ALL.map(|other| other == seat);
        for (other, holders) in known.iter() {
            let pair = [*other, signature];
            if self.unavoidable.iter().any(|known| pair.iter().all(|one| known.contains(one))) {
                continue;
            }
            // Either may be the older, since a paused member hears late.
            if self.witnesses.silent_between(other, &signature).map(only) != Some(*holders)
                && self.witnesses.silent_between(&signature, other) != Some(receiver)
            {
                return false;
            }
            self.unavoidable.push(pair);
        }
        known.push((signature, only(receiver)));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SECOND, check::Past};

    /// In each run the signer goes on without seat 2, and one seat hears a new block for round 6.
    fn verdicts(hearers: &[u8]) -> Vec<bool> {
        let (mut all, signer) = (Signatures::default(), PeerId(0));
        let run = |(number, hearer): (u8, &u8)| {
            let block = Signature([number; 64]);
            all.witnesses.started(signer, Past::UpTo((0, 5)));
            [1, 3].into_iter().for_each(|seat| all.witnesses.responded(Seat(seat), signer, 0));
            all.witnesses.sent(signer, block, SECOND);
            all.hear(
                (signer, Slot::Block { epoch: 0, round: 6, is_synced: true }),
                block,
                Seat(*hearer),
            )
        };
        (0..).zip(hearers).map(run).collect()
    }

    #[test]
    fn a_signature_is_excused_only_if_the_silent_member_alone_heard_each_before_it() {
        assert_eq!(verdicts(&[1, 2]), [true, false]);
        assert_eq!(verdicts(&[2, 2, 1]), [true, true, true]);
        assert_eq!(verdicts(&[2, 1, 3]), [true, true, false]);
    }
}
