//! The cipher of format 2, whose seals are in stored logs.

use crate::cipher::{self, Secret};
use harbourline_types::{SEATS, Tag};

pub fn part(shared: &Secret, nonce: &Tag) -> Tag {
    cipher::tag(&cipher::mutual(shared), &nonce.0)
}

pub fn key(parts: &[Tag; SEATS]) -> Secret {
    blake3::derive_key("harbourline/1 seal key", parts.map(|part| part.0).as_flattened())
}

pub fn decrypt(key: &Secret, body: &[u8]) -> Vec<u8> {
    let mut plain = vec![0; body.len()];
    blake3::Hasher::new_keyed(key).finalize_xof().fill(&mut plain);
    plain.iter_mut().zip(body).for_each(|(mask, byte)| *mask ^= byte);
    plain
}
