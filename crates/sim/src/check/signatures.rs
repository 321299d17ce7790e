//! No member ever gets two signatures of an honest one for one round or one height (G3, K1).

use super::witnesses::Witnesses;
use anyhow::{Result, ensure};
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::{Micros, PeerId, SEATS, Seat, Signature};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Slot {
    Block { epoch: u32, round: u64 },
    Header(u64),
}

/// What each member has signed. Ed25519 gives one signature for one message.
#[derive(Default)]
pub struct Signatures {
    heard: BTreeMap<(PeerId, Slot), (Signature, Holders)>,
    pub witnesses: Witnesses,
    /// Second signatures that no rule could have prevented.
    pub unavoidable: Vec<Signature>,
}

/// The seats that have heard a signature since they last started.
type Holders = [bool; SEATS];

impl Signatures {
    /// `holder` has crashed. If `signer` may lose its disk too, then a block of its that nobody else
    /// heard may be gone from the world, and no rule could tell it not to sign that round again.
    pub fn forget(&mut self, signer: PeerId, holder: Seat) {
        self.heard.retain(|(author, slot), (_, holders)| {
            holders[holder.index()] &= *author != signer || matches!(slot, Slot::Header(_));
            holders.contains(&true)
        });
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
            if message.testifies() {
                self.witnesses.testified(sender.seat(), receiver, now);
            }
            let (heads, endorsements) = message.signatures();
            let own = heads.filter(|signed| signed.head.author == sender.seat());
            let blocks = own.map(|signed| {
                (
                    Slot::Block { epoch: signed.head.epoch, round: signed.head.round },
                    signed.signature,
                )
            });
            let headers = endorsements.iter().map(|(height, s)| (Slot::Header(*height), *s));
            for (slot, signature) in blocks.chain(headers) {
                let is_sound = self.hear((sender, slot), signature, receiver.seat());
                ensure!(is_sound, "honest peer {sender} signs twice for {slot:?}");
            }
        }
        Ok(())
    }

    fn hear(&mut self, slot: (PeerId, Slot), signature: Signature, receiver: Seat) -> bool {
        let (first, holders) = self.heard.entry(slot).or_insert((signature, [false; SEATS]));
        if *first == signature {
            holders[receiver.index()] = true;
            return true;
        }
        if self.unavoidable.contains(&signature) {
            return true;
        }
        // Either may be the older, since a paused member hears late.
        let alone = |seat: Seat| *holders == Seat::ALL.map(|other| other == seat);
        let is_unavoidable = self.witnesses.silent_between(first, &signature).is_some_and(alone)
            || self.witnesses.silent_between(&signature, first) == Some(receiver);
        self.unavoidable.extend(is_unavoidable.then_some(signature));
        is_unavoidable
    }
}
