//! Keys.

use crate::bad_request;
use harbourline_types::{self as types, PublicKey};
use pyo3::prelude::*;

#[pyclass(frozen, module = "harbourline._native")]
pub struct SecretKey(pub types::SecretKey);

#[pymethods]
impl SecretKey {
    /// The error never quotes the seed.
    #[new]
    fn new(seed: &[u8]) -> PyResult<SecretKey> {
        let seed = seed.try_into().map_err(|_| bad_request("a secret key has 32 bytes"))?;
        Ok(SecretKey(types::SecretKey::from_seed(seed)))
    }

    fn __getnewargs__(&self) -> (Vec<u8>,) {
        (self.__bytes__(),)
    }

    fn __bytes__(&self) -> Vec<u8> {
        self.0.seed().into()
    }

    fn public(&self) -> Vec<u8> {
        self.0.public().0.into()
    }

    fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.0.sign(message).0.into()
    }
}

/// The seed in the text of a key file. The error never quotes the text.
#[pyfunction]
pub fn seed_in(text: &str, what: &str) -> PyResult<Vec<u8>> {
    let key = text.parse::<types::SecretKey>();
    Ok(key.map_err(|why| bad_request(format!("{what}: {why}")))?.seed().into())
}

/// The account or public key in `text`, with its checksum. The error never quotes the text.
#[pyfunction]
#[pyo3(signature = (text, what = "an account"))]
pub fn checksummed(text: &str, what: &str) -> PyResult<String> {
    let key = text.trim().parse::<PublicKey>();
    Ok(key.map_err(|why| bad_request(format!("{what}: {why}")))?.to_string())
}
