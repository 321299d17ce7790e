//! X25519 between a member's three secrets and many public keys at once (J1).
//!
//! No library does that in bulk, and two things make it several times cheaper. The three products of
//! one key share most of their doublings, and a processor's vector lanes take one key each. Every
//! [`Method`] gives the same bytes, and no branch or address depends on a secret (journal 1050).

#[cfg(target_arch = "x86_64")]
mod lanes;

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
#[cfg(target_arch = "x86_64")]
use fearless_simd::Level;

/// A scalar, a compressed Edwards point or a Montgomery `u`, as RFC 7748 and RFC 8032 encode them.
pub type Bytes = [u8; 32];

/// The secrets that one member holds.
pub const SECRETS: usize = 3;

/// So many keys may take no longer than one.
pub const MOST_LANES: usize = 8;

/// A way to do the arithmetic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Eight keys at a time, by AVX-512's 52-bit multiplications.
    Ifma,
    /// Four at a time.
    Avx2,
    /// One at a time, by `curve25519-dalek`.
    Library,
}

impl Method {
    /// The quickest first.
    pub const ALL: [Method; 3] = [Method::Ifma, Method::Avx2, Method::Library];
}

/// Three X25519 secret keys.
#[derive(Clone)]
pub struct Secrets {
    scalars: [Bytes; SECRETS],
    #[cfg(target_arch = "x86_64")]
    combs: [lanes::Comb; SECRETS],
}

impl Secrets {
    /// It clamps the `scalars`, as X25519 does.
    pub fn new(scalars: [Bytes; SECRETS]) -> Secrets {
        Secrets {
            scalars,
            #[cfg(target_arch = "x86_64")]
            combs: scalars.map(lanes::Comb::new),
        }
    }

    /// What each of the Ed25519 `keys` shares with each secret. That is zeros for a key that is no
    /// point, or one of small order.
    pub fn agree(&self, keys: &[Bytes]) -> Vec<[Bytes; SECRETS]> {
        let agreed = Method::ALL.into_iter().find_map(|method| self.agree_by(method, keys));
        agreed.expect("the library runs anywhere")
    }

    /// The same, or `None` if this processor cannot use `method`.
    pub fn agree_by(&self, method: Method, keys: &[Bytes]) -> Option<Vec<[Bytes; SECRETS]>> {
        match method {
            Method::Library => Some(self.agree_by_library(keys)),
            #[cfg(target_arch = "x86_64")]
            Method::Ifma => {
                Some(lanes::agree::<lanes::Ifma>(Level::new().as_avx512()?, &self.combs, keys))
            }
            #[cfg(target_arch = "x86_64")]
            Method::Avx2 => {
                Some(lanes::agree::<lanes::Halves>(Level::new().as_avx2()?, &self.combs, keys))
            }
            #[cfg(not(target_arch = "x86_64"))]
            Method::Ifma | Method::Avx2 => None,
        }
    }

    fn agree_by_library(&self, keys: &[Bytes]) -> Vec<[Bytes; SECRETS]> {
        // A clamped scalar takes a point of small order to the neutral one, whose `u` is zero.
        let points =
            keys.iter().map(|key| CompressedEdwardsY(*key).decompress().unwrap_or_default());
        let products = points.flat_map(|point| self.scalars.map(|it| point.mul_clamped(it)));
        let products = EdwardsPoint::to_montgomery_batch(&Vec::from_iter(products));
        products.as_chunks().0.iter().map(|three| three.map(|it| it.0)).collect()
    }
}
