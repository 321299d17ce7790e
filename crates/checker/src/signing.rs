//! Keys, signed messages and action ids.

use crate::wire::{Bytes, Digest, Id, Key, Request};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use serde::Serialize;
use std::collections::HashMap;

/// What a message is for.
#[derive(Clone, Copy)]
pub enum Domain {
    Request = 1,
    Header = 2,
    Replacement = 5,
    Terms = 6,
    Open = 8,
    Leave = 18,
}

/// A value's postcard bytes.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the formats always encode")
}

/// The BLAKE3 hash.
pub fn hash(bytes: &[u8]) -> Digest {
    Bytes(blake3::hash(bytes).into())
}

/// The bytes that are signed or hashed for a value.
pub fn message(domain: Domain, network: Digest, value: &impl Serialize) -> Vec<u8> {
    [b"\x0dharbourline/1".as_slice(), &[domain as u8], &network.0, &encode(value)].concat()
}

/// The id of a request's first action.
pub fn action_id(request: &Request) -> Id {
    let name =
        request.signer.map_or(request.owner, |signer| hash(&[request.owner.0, signer.0].concat()));
    let (number, action) = &request.actions[0];
    let digest = if request.is_old {
        let input = [name.0.as_slice(), &number.to_le_bytes()].concat();
        blake3::keyed_hash(b"harbourline/1 action id.........", &input)
    } else {
        let mut input = [&name.0[..16], &number.to_le_bytes(), &encode(action)].concat();
        let extras = request.extras.iter().filter(|(at, extra)| {
            *at == 0
                && !matches!(extra, crate::request::Extra::Quote | crate::request::Extra::AllAssets)
        });
        input.extend(extras.flat_map(|(_, extra)| encode(extra)));
        blake3::keyed_hash(b"harbourline/5 action id.........", &input)
    };
    let tag = Bytes(std::array::from_fn(|i| digest.as_bytes()[i]));
    Id { admit_by: request.admit_by, group: request.group, tag }
}

/// Whether the key is in the group of prime order. No seed gives any other.
pub fn is_usable(key: Key) -> bool {
    CompressedEdwardsY(key.0).decompress().is_some_and(|point| point.is_torsion_free())
}

/// The account as text: a letter is a capital if the same hex digit of its hash is 8 or more.
pub fn checksummed(key: Key) -> String {
    let case =
        |(digit, mask): (char, char)| if mask < '8' { digit } else { digit.to_ascii_uppercase() };
    hex::encode(key.0).chars().zip(blake3::hash(&key.0).to_hex().chars()).map(case).collect()
}

/// The key of each account.
pub type Owners = HashMap<Key, Signer>;

/// A test key. Anyone who knows its name can derive it.
#[derive(Clone)]
pub struct Signer {
    pub seed: Bytes<32>,
    pub key: Key,
    secret: SigningKey,
}

impl Signer {
    pub fn from_seed(seed: Bytes<32>) -> Self {
        let secret = SigningKey::from(seed.0);
        Self { seed, key: Bytes(VerificationKeyBytes::from(&secret).into()), secret }
    }

    pub fn named(name: &str) -> Self {
        Self::from_seed(hash(format!("harbourline-check {name}").as_bytes()))
    }

    /// The account that opens with all the money in a network that the harness founds.
    pub fn funder() -> Self {
        Self::named("funder")
    }

    /// The key that may read everything in a private network that the harness founds.
    pub fn auditor() -> Self {
        Self::named("auditor")
    }

    /// A pass with which one broker may read what this key may, until a time.
    pub fn pass(&self, network: Digest, account: Option<Key>, broker: u16, until: u64) -> String {
        const ANY_QUESTION: u8 = 1;
        let secret: Bytes<16> = Bytes(rand::random());
        let leave = (self.key, account, broker, until, ANY_QUESTION, hash(&secret.0));
        let signature = self.sign(&message(Domain::Leave, network, &leave));
        hex::encode(encode(&(leave, signature, Some(secret))))
    }

    pub fn sign(&self, message: &[u8]) -> Bytes<64> {
        Bytes(self.secret.sign(message).to_bytes())
    }
}
