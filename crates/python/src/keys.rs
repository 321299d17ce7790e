//! Keys and seals.

use crate::mirror::Mirrored;
use crate::{bad_request, forged, genesis::Genesis};
use harbourline_types::{
    self as types, Cover, Digest, Locks, PeerId, PublicKey, Request, Signature, SignedRequest, Tag,
    codec,
};
use pyo3::prelude::*;

/// The error never quotes it.
fn seed_in(bytes: &[u8]) -> PyResult<[u8; 32]> {
    bytes.try_into().map_err(|_| bad_request("a secret key has 32 bytes"))
}

#[pyclass(frozen, module = "harbourline._native")]
pub struct SecretKey(types::SecretKey);

#[pymethods]
impl SecretKey {
    #[new]
    fn new(seed: &[u8]) -> PyResult<SecretKey> {
        Ok(SecretKey(types::SecretKey::from_seed(seed_in(seed)?)))
    }

    fn __getnewargs__(&self) -> (Vec<u8>,) {
        (self.__bytes__(),)
    }

    fn __bytes__(&self) -> Vec<u8> {
        self.0.seed().into()
    }

    fn public(&self) -> Mirrored<PublicKey> {
        Mirrored(self.0.public())
    }

    fn sign(&self, message: &[u8]) -> Mirrored<Signature> {
        Mirrored(self.0.sign(message))
    }
}

#[pyfunction]
pub fn checksummed(key: Mirrored<PublicKey>) -> String {
    key.0.checksummed()
}

#[pyfunction]
pub fn is_usable(key: Mirrored<PublicKey>) -> bool {
    key.0.is_usable()
}

#[pyfunction]
pub fn is_signed(key: Mirrored<PublicKey>, message: &[u8], signature: Mirrored<Signature>) -> bool {
    key.0.verify(message, &signature.0)
}

#[pyfunction]
pub fn pass_lock(broker: Mirrored<PeerId>, secret: Mirrored<Tag>) -> Mirrored<Digest> {
    Mirrored(types::pass_lock(broker.0, &secret.0))
}

#[pyclass(frozen, module = "harbourline._native")]
pub struct Sealer(harbourline_seal::Sealer);

fn too_long() -> PyErr {
    bad_request("the request is too long to be sealed")
}

#[pymethods]
impl Sealer {
    #[new]
    fn new(genesis: &Genesis, locks: Mirrored<Locks>, seed: &[u8]) -> PyResult<Sealer> {
        let key = types::SecretKey::from_seed(seed_in(seed)?);
        let sealer = harbourline_seal::Sealer::with_key(*genesis.0.id(), locks.0, key);
        sealer.map(Sealer).ok_or_else(|| forged("a lock is no usable key"))
    }

    /// The one that `key` has in every run.
    #[staticmethod]
    fn lasting(genesis: &Genesis, locks: Mirrored<Locks>, key: &SecretKey) -> PyResult<Sealer> {
        let seed = harbourline_seal::Sealer::lasting_seed(&key.0);
        let sealer = harbourline_seal::Sealer::new(*genesis.0.id(), locks.0, &seed);
        sealer.map(Sealer).ok_or_else(|| forged("a lock is no usable key"))
    }

    fn seal(&self, signed: Mirrored<SignedRequest>) -> PyResult<(Vec<u8>, Mirrored<Signature>)> {
        let sealed = self.0.seal(&signed.0).ok_or_else(too_long)?;
        Ok((codec::encode(&sealed.seal), Mirrored(sealed.signature)))
    }

    fn cover(
        &self,
        request: Mirrored<Request>,
        key: &SecretKey,
    ) -> PyResult<Mirrored<(Option<Cover>, Signature)>> {
        let (signed, _) = self.0.cover(&request.0, &key.0).ok_or_else(too_long)?;
        Ok(Mirrored((signed.request.cover, signed.signature)))
    }
}
