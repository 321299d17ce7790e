//! Prints the µs that a new sealer costs by each method, and by two libraries' plain X25519.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use harbourline_curve::{Bytes, Method, Secrets};
use std::hint::black_box;
use std::time::Instant;

type Work<'a> = Box<dyn Fn(&[Bytes]) + 'a>;

const COUNTS: [usize; 3] = [1, 8, 32];
const REPEATS: usize = 200;

fn main() {
    let random = |number: u32| *blake3::hash(&number.to_le_bytes()).as_bytes();
    let key = |number| EdwardsPoint::mul_base_clamped(random(number)).compress().0;
    let (keys, scalars) = (Vec::from_iter((3..35).map(key)), [0, 1, 2].map(random));
    let point = |key: &Bytes| CompressedEdwardsY(*key).decompress();
    let secrets = &Secrets::new(scalars);
    let mut ways: Vec<(String, Work)> = Vec::new();
    for method in Method::ALL.into_iter().filter(|it| secrets.agree_by(*it, &[]).is_some()) {
        let work = move |keys: &[Bytes]| _ = black_box(secrets.agree_by(method, keys));
        ways.push((format!("{method:?}"), Box::new(work)));
    }
    let by_dalek = |keys: &[Bytes]| {
        for key in keys {
            black_box(scalars.map(|it| Some(point(key)?.mul_clamped(it).to_montgomery())));
        }
    };
    let private = scalars.map(|it| PrivateKey::from_private_key(&X25519, &it).expect("32 bytes"));
    let by_aws_lc = move |keys: &[Bytes]| {
        for u in EdwardsPoint::to_montgomery_batch(&Vec::from_iter(keys.iter().filter_map(point))) {
            let public = UnparsedPublicKey::new(&X25519, u.0);
            _ = black_box(private.each_ref().map(|it| agree(it, public, (), |it| Ok(it[0]))));
        }
    };
    ways.push(("plain dalek".into(), Box::new(by_dalek)));
    ways.push(("aws-lc".into(), Box::new(by_aws_lc)));
    // By turns, so that all meet the same noise.
    let mut times = vec![COUNTS.map(|_| Vec::new()); ways.len()];
    for _ in 0..REPEATS {
        for ((_, work), times) in ways.iter().zip(&mut times) {
            for (count, times) in COUNTS.into_iter().zip(times) {
                let start = Instant::now();
                work(black_box(&keys[..count]));
                times.push(start.elapsed().as_secs_f64() * 1e6 / count as f64);
            }
        }
    }
    println!("The least and the median for each key, in batches of {COUNTS:?}:");
    for ((name, _), mut times) in ways.into_iter().zip(times) {
        times.iter_mut().for_each(|it| it.sort_by(f64::total_cmp));
        println!("{name:>12}: {:6.1?}", times.map(|it| (it[0], it[REPEATS / 2])));
    }
}
