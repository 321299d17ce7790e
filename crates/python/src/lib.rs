//! `harbourline._native`: all that the Python client knows of bytes, signatures and proofs.
//! `clients/python/src/harbourline/_native.pyi` has its types.

mod codec;
mod deferred;
mod evidence;
mod files;
mod genesis;
mod keys;
mod mirror;
mod mirrors;
mod requests;

pyo3::import_exception!(harbourline.errors, BadRequest);
pyo3::import_exception!(harbourline.errors, Forged);

fn forged(why: impl ToString) -> pyo3::PyErr {
    Forged::new_err(why.to_string())
}

fn bad_request(why: impl ToString) -> pyo3::PyErr {
    BadRequest::new_err(why.to_string())
}

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        codec::{decode, digest, encode, lineage_digest, merkle_root},
        deferred::Deferred,
        evidence::{Evidence, Verifier},
        files::File,
        genesis::Genesis,
        keys::{Sealer, SecretKey, checksummed, is_signed, is_usable, pass_lock},
        requests::{action_ids, old_transfer_tag, subject},
    };
}
