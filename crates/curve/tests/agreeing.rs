//! Every method that this processor has, against two libraries. `ROUNDS` makes the random test longer.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use harbourline_curve::{Bytes, Method, SECRETS, Secrets};
use std::array::from_fn;

fn random(seed: &str, number: usize) -> Bytes {
    *blake3::hash(format!("{seed} {number}").as_bytes()).as_bytes()
}

/// By aws-lc's ladder, which refuses a result of zero.
fn expected(scalar: &Bytes, key: &Bytes) -> Bytes {
    let Some(point) = CompressedEdwardsY(*key).decompress() else { return [0; 32] };
    let private = PrivateKey::from_private_key(&X25519, scalar).unwrap();
    let public = UnparsedPublicKey::new(&X25519, point.to_montgomery().0);
    agree(&private, public, (), |shared| Ok(shared.try_into().unwrap())).unwrap_or_default()
}

/// Gives how many of the keys share anything.
fn check(scalars: [Bytes; SECRETS], keys: &[Bytes]) -> usize {
    let expected = Vec::from_iter(keys.iter().map(|key| scalars.map(|it| expected(&it, key))));
    let secrets = Secrets::new(scalars);
    for method in Method::ALL {
        let Some(agreed) = secrets.agree_by(method, keys) else { continue };
        assert_eq!(agreed.len(), keys.len());
        for ((key, agreed), expected) in keys.iter().zip(agreed).zip(&expected) {
            assert_eq!(agreed, *expected, "{method:?} of {key:?} and {scalars:?}");
        }
    }
    expected.iter().filter(|it| it[0] != [0; 32]).count()
}

/// Long runs of ones and of zeros, which are what finds a lost carry.
fn runs(random: Bytes) -> Bytes {
    let flips = &random[1..2 + usize::from(random[0]) % 8];
    let bit = |at: usize| flips.iter().filter(|flip| usize::from(**flip) <= at).count() as u8 % 2;
    from_fn(|byte| (0..8).map(|at| bit(8 * byte + at) << at).sum::<u8>() ^ (random[31] % 2 * 0xff))
}

#[test]
fn random_keys_and_scalars_agree_in_batches_of_every_size() {
    let rounds: usize = std::env::var("ROUNDS").map_or(1, |it| it.parse().unwrap());
    let mut sound = 0;
    for round in 0..100 * rounds {
        let draw = |seed: &str, at: usize| {
            let bytes = random(seed, 100 * round + at);
            if bytes[30].is_multiple_of(2) { runs(bytes) } else { bytes }
        };
        let keys = Vec::from_iter((0..round % 35).map(|at| draw("key", at)));
        sound += check(from_fn(|at| draw("scalar", at)), &keys);
    }
    assert!(sound > 600 * rounds, "about half of all keys are points");
}

#[test]
fn keys_that_are_small_or_not_reduced_or_of_mixed_order_agree() {
    let scalars = [[0; 32], [0xff; 32], random("scalar", 0)];
    let small = EIGHT_TORSION.map(|it| it.compress().0);
    assert_eq!(check(scalars, &small), 0);
    let point = EdwardsPoint::mul_base_clamped(random("key", 0));
    let mixed = EIGHT_TORSION.map(|it| (point + it).compress().0);
    assert_eq!(
        check(scalars, &Vec::from_iter(mixed.into_iter().zip(small).flat_map(<[_; 2]>::from))),
        8
    );
    for (fill, top) in [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)] {
        let near_zero = |low| from_fn(|at: usize| [low, fill, top][at.div_ceil(30)]);
        assert!(check(scalars, &Vec::from_iter((0..=255).map(near_zero))) > 100);
    }
}
