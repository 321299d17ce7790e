//! R4 on signatures built to sit at the edges of the rules. `ed25519-zebra` is the second opinion.

use super::*;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use sha2::{Digest as _, Sha512};
use std::sync::LazyLock;

type Item = (PublicKey, Vec<u8>, Signature);

static HONEST: LazyLock<Vec<Item>> = LazyLock::new(|| (0..600).map(honest).collect());

fn message(n: usize) -> Vec<u8> {
    Domain::Request.message(&Digest::ZERO, &n)
}

/// A good signature. Keys repeat, as a committee's do.
fn honest(n: usize) -> Item {
    let key = SecretKey::from_seed([(n % 50) as u8; 32]);
    (key.public(), message(n), key.sign(&message(n)))
}

/// One message for each library.
fn messages() -> [Vec<u8>; 2] {
    let messages = [message(0), vec![0xff; 9]];
    assert!(split(&messages[0]).is_some() && split(&messages[1]).is_none());
    messages
}

fn together(items: &[Item]) -> bool {
    let mut batch = SignatureBatch::default();
    for (key, message, signature) in items {
        batch.push(*key, message, *signature);
    }
    // Members on different processors use different libraries.
    let of_each = [batch.verify_by_zebra(), batch.verify_in_lanes()];
    let verdict = batch.verify();
    assert!(!of_each.contains(&Some(!verdict)), "{of_each:?} for {items:?}");
    verdict
}

fn bare_zip215((key, message, signature): &Item) -> bool {
    ed25519_zebra::VerificationKey::try_from(key.0)
        .is_ok_and(|key| key.verify(&signature.0.into(), message).is_ok())
}

/// Asserts the verdict alone, repeated, and among good signatures on both sides of the batch limit.
fn assert_verdict(item: &Item, valid: bool) {
    assert_eq!(item.0.verify(&item.1, &item.2), valid, "alone: {item:?}");
    assert_eq!(together(&vec![item.clone(); 8]), valid, "repeated: {item:?}");
    for others in [0, 1, SMALLEST_BATCH - 2, SMALLEST_BATCH - 1, 17] {
        let mut items = HONEST[..others].to_vec();
        items.insert(others / 2, item.clone());
        assert_eq!(together(&items), valid, "among {others}: {item:?}");
    }
}

/// Signs with the given discrete logarithms and encodings of the key and of the nonce point.
fn craft((a, key): (Scalar, [u8; 32]), (r, nonce): (Scalar, [u8; 32]), message: &[u8]) -> Item {
    let hash = Sha512::new().chain_update(nonce).chain_update(key).chain_update(message);
    let s = r + Scalar::from_bytes_mod_order_wide(&hash.finalize().into()) * a;
    let signature = [nonce, s.to_bytes()].concat().try_into().unwrap();
    (PublicKey(key), message.to_vec(), Signature(signature))
}

/// A multiple of the base point, moved by one of the eight small-order points.
fn point(n: u8, torsion: usize) -> (Scalar, [u8; 32]) {
    let scalar = Scalar::from_bytes_mod_order([n; 32]);
    (scalar, (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion]).compress().0)
}

/// Every encoding of a small-order point: the canonical ones, with either sign, and the 19 values
/// from the field's prime upwards.
fn small_order_encodings() -> Vec<[u8; 32]> {
    let unreduced = (0xed..=0xff).map(|low| {
        let mut y = [0xff; 32];
        y[0] = low;
        y
    });
    let mut found = Vec::new();
    for mut y in EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced) {
        for _ in 0..2 {
            y[31] ^= 0x80;
            let small = CompressedEdwardsY(y).decompress().is_some_and(|p| p.is_small_order());
            assert_eq!(PublicKey(y).has_small_order(), small);
            if small && !found.contains(&y) {
                found.push(y);
            }
        }
    }
    assert_eq!(found.len(), 14);
    found
}

#[test]
fn small_order_keys_are_refused_though_zip215_takes_them() {
    let encodings = small_order_encodings();
    for (key, message) in encodings.iter().flat_map(|key| messages().map(|m| (*key, m))) {
        for nonce in encodings.iter().map(|nonce| (Scalar::ZERO, *nonce)).chain([point(3, 0)]) {
            let item = craft((Scalar::ZERO, key), nonce, &message);
            assert!(bare_zip215(&item));
            assert_verdict(&item, false);
        }
    }
}

#[test]
fn small_order_parts_in_a_real_key_or_a_nonce_are_accepted() {
    let small = small_order_encodings().into_iter().map(|nonce| (Scalar::ZERO, nonce));
    for nonce in small.chain((0..8).map(|torsion| point(3, torsion))) {
        for (torsion, message) in (0..8).flat_map(|t| messages().map(|m| (t, m))) {
            let mut item = craft(point(7, torsion), nonce, &message);
            assert!(bare_zip215(&item));
            assert_verdict(&item, true);
            item.1.push(0);
            assert_verdict(&item, false);
        }
    }
}

#[test]
fn an_unreduced_s_is_refused() {
    for message in messages() {
        let mut item = craft(point(7, 0), point(3, 0), &message);
        assert_verdict(&item, true);
        // Adds the group's order, as (order - 1) with a first carry of 1.
        let mut carry = 1;
        for (byte, add) in item.2.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            carry += u16::from(*byte) + u16::from(add);
            *byte = carry as u8;
            carry >>= 8;
        }
        assert_verdict(&item, false);
    }
}

#[test]
fn a_key_or_nonce_off_the_curve_is_refused() {
    let off = (0..).map(|n| [n; 32]).find(|y| CompressedEdwardsY(*y).decompress().is_none());
    // With logarithm zero these would pass if a failed decoding were taken for the identity.
    let off = (Scalar::ZERO, off.unwrap());
    for message in messages() {
        assert_verdict(&craft(off, point(3, 0), &message), false);
        assert_verdict(&craft(point(7, 0), off, &message), false);
    }
}

#[test]
fn errors_that_cancel_in_a_plain_sum_are_caught() {
    let mut items = HONEST[..64].to_vec();
    for (index, error) in [(0, Scalar::ONE), (50, -Scalar::ONE)] {
        let s = &mut items[index].2.0[32..];
        let changed = Scalar::from_bytes_mod_order(s.try_into().unwrap()) + error;
        s.copy_from_slice(changed.as_bytes());
    }
    assert!(!together(&items));
}

#[test]
fn one_bad_signature_is_found_at_any_place_and_batch_size() {
    assert!(together(&[]));
    for size in (1..=33).chain([64, 129, 600]) {
        assert!(together(&HONEST[..size]));
        for bad in (0..size).rev().step_by(1 + size / 34) {
            let mut items = HONEST[..size].to_vec();
            items[bad].1.push(0);
            assert!(!together(&items), "{bad} of {size}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn any_bytes_get_the_standard_signature(
        seed: [u8; 32],
        message in prop::collection::vec(any::<u8>(), 0..200),
    ) {
        let (ours, theirs) = (SecretKey::from_seed(seed), ed25519_zebra::SigningKey::from(seed));
        let signature = ours.sign(&message);
        prop_assert_eq!(ours.seed(), seed);
        prop_assert_eq!(ours.public(), PublicKey(theirs.verification_key().into()));
        prop_assert_eq!(signature, Signature(theirs.sign(&message).to_bytes()));
        assert_verdict(&(ours.public(), message, signature), true);
    }

    /// Each kind of key, nonce and damage, mixed. The messages are ones that the fast library takes.
    #[test]
    fn the_two_libraries_give_one_verdict(
        (key, key_torsion) in (prop_oneof![Just(0), any::<u8>()], 0..8usize),
        (nonce, nonce_torsion) in (prop_oneof![Just(0), any::<u8>()], 0..8usize),
        n: usize,
        damage in prop::option::of((0..96usize, 1..=255u8)),
    ) {
        let mut item = craft(point(key, key_torsion), point(nonce, nonce_torsion), &message(n));
        prop_assert!(split(&item.1).is_some());
        if let Some((at, flips)) = damage {
            *item.0.0.iter_mut().chain(&mut item.2.0).nth(at).unwrap() ^= flips;
        }
        assert_verdict(&item, bare_zip215(&item) && !item.0.has_small_order());
    }

    #[test]
    fn a_flipped_bit_is_refused(n in 0..600usize, bit in 0..96 * 8usize) {
        let mut item = HONEST[n].clone();
        *item.0.0.iter_mut().chain(&mut item.2.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        prop_assert!(!bare_zip215(&item));
        assert_verdict(&item, false);
    }
}
