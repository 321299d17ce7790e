//! Key agreement, and the cipher of a seal (J1).

use curve25519_dalek::edwards::CompressedEdwardsY;
use harbourline_types::{PublicKey, SEATS, Seat, SecretKey, SignedRequest, Tag, codec};
use sha2::{Digest, Sha512};

/// A body is a multiple of this long, which hides an order's kind, size and price.
const PADDING: usize = 256;

pub type Secret = [u8; 32];

/// X25519 between two Ed25519 keys. `None` if `theirs` is no point, or one of small order.
pub fn agree(ours: &SecretKey, theirs: &PublicKey) -> Option<Secret> {
    let point =
        CompressedEdwardsY(theirs.0).decompress().filter(|point| !point.is_small_order())?;
    let scalar = *Sha512::digest(ours.seed()).first_chunk()?;
    let shared = point.mul_clamped(scalar).to_montgomery();
    Some(blake3::derive_key("harbourline/1 agreed secret", shared.as_bytes()))
}

/// A value that only the holders of `secret` can work out.
pub fn derive(secret: &Secret, purpose: &impl serde::Serialize) -> Secret {
    *blake3::keyed_hash(secret, &codec::encode(purpose)).as_bytes()
}

pub fn tag(secret: &Secret, input: &[u8]) -> Tag {
    Tag(*blake3::keyed_hash(secret, input).as_bytes().first_chunk().expect("a hash is longer"))
}

/// The locks that `seat` holds, in order.
pub fn held_by(seat: Seat) -> [Seat; SEATS - 1] {
    std::array::from_fn(|place| Seat::wrapping(place + usize::from(place >= seat.index())))
}

/// The key that a seal's four parts make.
pub fn key(parts: &[Tag; SEATS]) -> Secret {
    blake3::derive_key("harbourline/1 seal key", parts.map(|part| part.0).as_flattened())
}

fn mask(key: &Secret, bytes: &mut [u8]) {
    let mut stream = vec![0; bytes.len()];
    blake3::Hasher::new_keyed(key).finalize_xof().fill(&mut stream);
    bytes.iter_mut().zip(stream).for_each(|(byte, mask)| *byte ^= mask);
}

pub fn encrypt(key: &Secret, mut request: Vec<u8>) -> Vec<u8> {
    request.resize(request.len().next_multiple_of(PADDING), 0);
    mask(key, &mut request);
    request
}

/// The request in `body`, unchecked.
pub fn decrypt(key: &Secret, body: &[u8]) -> Option<SignedRequest> {
    let mut plain = body.to_vec();
    mask(key, &mut plain);
    postcard::take_from_bytes(&plain).ok().map(|(request, _)| request)
}
