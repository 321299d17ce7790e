//! Seals requests for one group (J1).

use crate::cipher::{self, Secret};
use harbourline_types::{
    Locks, NetworkId, PublicKey, SEATS, Seal, SecretKey, SignedRequest, SignedSeal, codec, limits,
};

pub struct Sealer {
    network: NetworkId,
    locks: Locks,
    key: SecretKey,
    public: PublicKey,
    secrets: [Secret; SEATS],
    /// Makes nonces that tell nothing of the request.
    nonces: Secret,
}

impl Sealer {
    /// `seed` must be secret, and `locks` verified. `None` if a lock is no usable key.
    pub fn new(network: NetworkId, locks: Locks, seed: &Secret) -> Option<Sealer> {
        let key = SecretKey::from_seed(cipher::derive(seed, &("sealer", network, &locks)));
        Sealer::with_key(network, locks, key)
    }

    /// The same with a `key` that seals for nothing else.
    pub fn with_key(network: NetworkId, locks: Locks, key: SecretKey) -> Option<Sealer> {
        let [a, b, c, d] = locks.keys.each_ref().map(|lock| cipher::agree(&key, lock));
        let (public, nonces) = (key.public(), cipher::derive(&key.seed(), &"nonces"));
        Some(Sealer { network, locks, key, public, secrets: [a?, b?, c?, d?], nonces })
    }

    /// The epoch of its locks.
    pub fn epoch(&self) -> u32 {
        self.locks.epoch
    }

    /// The same request always gives the same seal. `None` if it is too long for one.
    pub fn seal(&self, request: &SignedRequest) -> Option<SignedSeal> {
        let plain = Some(codec::encode(request)).filter(|p| p.len() <= limits::MAX_SEALED_BYTES)?;
        let nonce = cipher::tag(&self.nonces, &plain);
        let key = cipher::key(&self.secrets.map(|secret| cipher::tag(&secret, &nonce.0)));
        let seal = Seal {
            group: self.locks.group,
            epoch: self.locks.epoch,
            sealer: self.public,
            nonce,
            ids: request.request.identified().map(|(id, _)| id).collect(),
            body: cipher::encrypt(&key, plain).into(),
        };
        Some(SignedSeal { signature: self.key.sign(&seal.message(&self.network)), seal })
    }
}
