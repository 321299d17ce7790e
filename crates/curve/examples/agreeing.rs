//! Prints the µs that a new sealer costs by each method, and by two libraries' plain X25519.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use harbourline_curve::{Bytes, Method, Secrets};
use std::hint::black_box;
use std::time::Instant;

fn main() {
    let random = |number: u32| *blake3::hash(&number.to_le_bytes()).as_bytes();
    let keys =
        Vec::from_iter((3..67).map(|it| EdwardsPoint::mul_base_clamped(random(it)).compress().0));
    let (scalars, point) =
        ([0, 1, 2].map(random), |key: &Bytes| CompressedEdwardsY(*key).decompress());
    let secrets = Secrets::new(scalars);
    let time = |name: &str, work: &dyn Fn(&[Bytes])| {
        let least = [1, 8, 64].map(|count| {
            let once = |_| {
                let start = Instant::now();
                work(black_box(&keys[..count]));
                start.elapsed()
            };
            (0..200).map(once).min().unwrap_or_default().as_secs_f64() * 1e6 / count as f64
        });
        println!("{name:>12}: {least:6.1?} for each of 1, 8 and 64");
    };
    for method in Method::ALL.into_iter().filter(|it| secrets.agree_by(*it, &[]).is_some()) {
        time(&format!("{method:?}"), &|keys| drop(black_box(secrets.agree_by(method, keys))));
        assert!(secrets.agree_by(method, &keys) == secrets.agree_by(Method::Library, &keys));
    }
    time("plain dalek", &|keys| {
        for key in keys {
            black_box(
                scalars.map(|it| point(key).map(|point| point.mul_clamped(it).to_montgomery())),
            );
        }
    });
    let private = scalars.map(|it| PrivateKey::from_private_key(&X25519, &it).expect("32 bytes"));
    time("aws-lc", &|keys| {
        let points = Vec::from_iter(keys.iter().filter_map(point));
        for u in EdwardsPoint::to_montgomery_batch(&points) {
            for private in &private {
                _ = black_box(agree(private, UnparsedPublicKey::new(&X25519, u.0), (), |it| {
                    Ok(it[0])
                }));
            }
        }
    });
}
