//! Signs altered messages again with the keys that an attacker could hold, so that they get past
//! the signature checks and reach the code behind.

use crate::Rng;
use crate::mutate::{mutate, well_formed};
use crate::net::{TRADERS, Wire};
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_replica::SignedHead;
use harbourline_types::{
    BrokerMessage, ClientMessage, Digest, Domain, Extract, Input, NetworkId, PeerId, Record, SEATS,
    SignedRequest, codec, fixture, merkle,
};
use rand::{Rng as _, seq::IndexedMutRandom};
use serde_json::Value;
use std::sync::Arc;

/// More groups than any network here has. An altered header may name one that has no peers.
const FORGED_GROUPS: u16 = 9;

/// The keys that the attacker holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Power {
    /// The sending peer's and the traders'.
    Member,
    /// Also a quorum of every group's. No promise holds, but nothing may panic.
    Quorum,
}

/// Alters a frame in flight, and signs it again.
pub fn tamper(
    rng: &mut Rng,
    network: &NetworkId,
    power: Power,
    wire: Wire,
    frame: &[u8],
) -> Vec<u8> {
    let decodes = |bytes: &[u8]| match wire {
        Wire::Peers { .. } => decode_frame(bytes).is_ok(),
        Wire::ToBroker(_) => codec::decode::<Vec<ClientMessage>>(bytes).is_ok(),
        Wire::FromBroker(_) => codec::decode::<Vec<BrokerMessage>>(bytes).is_ok(),
    };
    match rng.random_range(0..10) {
        0 => mutate(rng, frame),
        1..5 => Forger { network, power, rng: Some(rng) }.frame(wire, frame),
        _ => sign_again(network, power, wire, &well_formed(rng, frame, decodes)),
    }
}

pub fn sign_again(network: &NetworkId, power: Power, wire: Wire, frame: &[u8]) -> Vec<u8> {
    Forger { network, power, rng: None }.frame(wire, frame)
}

struct Forger<'a> {
    network: &'a NetworkId,
    power: Power,
    /// If set, blocks and records are altered too. They are nested, so a change of length in the
    /// frame's own bytes would not leave them whole.
    rng: Option<&'a mut Rng>,
}

impl Forger<'_> {
    fn frame(&mut self, wire: Wire, frame: &[u8]) -> Vec<u8> {
        let signed = match wire {
            Wire::Peers { from, .. } => decode_frame(frame).map(|mut messages| {
                messages.iter_mut().for_each(|message| self.peer_message(from, message));
                messages.iter().flat_map(codec::encode).collect()
            }),
            Wire::ToBroker(_) => codec::decode(frame).map(|mut messages: Vec<ClientMessage>| {
                for message in &mut messages {
                    if let ClientMessage::Submit(request) | ClientMessage::Claim(request) = message
                    {
                        self.request(request);
                    }
                }
                codec::encode(&messages)
            }),
            Wire::FromBroker(_) => codec::decode(frame).map(|mut messages: Vec<BrokerMessage>| {
                for message in &mut messages {
                    if let BrokerMessage::Extracts(extracts)
                    | BrokerMessage::Fetched { extracts, .. } = message
                    {
                        extracts.iter_mut().for_each(|extract| self.extract(extract));
                    }
                }
                codec::encode(&messages)
            }),
        };
        signed.unwrap_or_else(|_| frame.to_vec())
    }

    fn peer_message(&mut self, from: PeerId, message: &mut PeerMessage) {
        match message {
            PeerMessage::Input(input) | PeerMessage::Claim(input) => self.input(input),
            PeerMessage::Extracts(extracts)
            | PeerMessage::Fetched { extracts, .. }
            | PeerMessage::Stale { proofs: extracts, .. } => {
                extracts.iter_mut().for_each(|extract| self.extract(extract));
            }
            // A replica's messages are private to it, so they are opened as JSON.
            PeerMessage::Replica(message) => {
                let mut json = serde_json::to_value(&*message).expect("it has no map");
                let body = json.as_object_mut().and_then(|variant| variant.values_mut().next());
                let entries = body.and_then(|body| body.get_mut("entries")?.as_array_mut());
                entries.into_iter().flatten().for_each(|entry| _ = self.block(from, entry));
                *message = serde_json::from_value(json).expect("only bytes have changed");
            }
            _ => {}
        }
    }

    fn input(&mut self, input: &mut Input) {
        match input {
            Input::Request { request, .. } => self.request(request),
            Input::Stream(extract) => self.extract(extract),
            _ => {}
        }
    }

    fn request(&self, signed: &mut Arc<SignedRequest>) {
        let mut keys = (0..TRADERS.into()).map(fixture::trader_key);
        if let Some(key) = keys.find(|key| key.public() == signed.request.signing_key()) {
            *signed = Arc::new(signed.request.clone().sign(self.network, &key));
        }
    }

    fn block(&mut self, from: PeerId, entry: &mut Value) -> Option<()> {
        let split = |bytes: &[u8]| {
            let (head, mut rest): ((u8, SignedHead), _) = postcard::take_from_bytes(bytes).ok()?;
            let mut inputs = Vec::<Input>::new();
            while !rest.is_empty() {
                let input;
                (input, rest) = postcard::take_from_bytes(rest).ok()?;
                inputs.push(input);
            }
            (head.0 == 0).then_some((head.1, inputs))
        };
        let mut bytes: Vec<u8> = serde_json::from_value(entry.clone()).ok()?;
        if let Some(rng) = &mut self.rng {
            bytes = well_formed(rng, &bytes, |bytes| split(bytes).is_some());
        }
        let (mut signed, mut inputs) = split(&bytes)?;
        inputs.iter_mut().for_each(|input| self.input(input));
        let payload: Vec<u8> = inputs.iter().flat_map(codec::encode).collect();
        signed.head.payload = Digest::of(&payload);
        let message = Domain::Block.message(self.network, &signed.head);
        signed.signature = fixture::peer_key(from).sign(&message);
        *entry = [codec::encode(&(0u8, signed)), payload].concat().into();
        Some(())
    }

    fn extract(&mut self, extract: &mut Extract) {
        if let Some(rng) = &mut self.rng
            && let Some((_, record)) = extract.records.choose_mut(rng)
        {
            *record = well_formed(rng, record, |b| codec::decode::<Record>(b).is_ok()).into();
        }
        let leaves = extract.leaves();
        let signed = Arc::make_mut(&mut extract.header);
        let root = merkle::root(signed.header.records, leaves, &extract.proof);
        let has_keys = self.power == Power::Quorum && signed.header.group.0 < FORGED_GROUPS;
        if let Some(root) = root.filter(|_| has_keys) {
            signed.header.root = root;
            let message = signed.header.message(self.network);
            for (seat, signature) in signed.signatures.iter_mut().filter(|s| s.0.index() < SEATS) {
                let member = PeerId::new(signed.header.group, *seat);
                *signature = fixture::peer_key(member).sign(&message);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Rig, Target};

    /// Blocks are found by a field's name, so a change in the replica could hide them unnoticed.
    #[test]
    fn blocks_are_found_and_signed_as_their_author_signs() {
        let rig = Rig::default();
        let frames = rig.samples.iter().filter(|(target, _)| *target == Target::PeerFrame(0));
        // For each frame, whether it stays the same when each member of its group signs it again.
        let mut unchanged = frames.map(|(_, frame)| {
            [0, 1, 2, 3].map(PeerId).map(|from| {
                let wire = Wire::Peers { from, to: from };
                sign_again(rig.net.genesis.id(), Power::Member, wire, frame) == *frame
            })
        });
        assert!(unchanged.any(|members| members.iter().filter(|same| **same).count() == 1));
    }
}
