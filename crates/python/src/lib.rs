//! `harbourline._native`: the client's core for Python, and its keys.
//! `clients/python/src/harbourline/_native.pyi` has its types.

mod core;
mod frames;
mod keys;

pyo3::import_exception!(harbourline.errors, BadRequest);

fn bad_request(why: impl ToString) -> pyo3::PyErr {
    BadRequest::new_err(why.to_string())
}

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        core::Core,
        frames::{from_bytes, split, to_bytes},
        keys::{SecretKey, checksummed, seed_in},
    };

    #[pymodule_export]
    const LARGEST_FRAME: usize = harbourline_types::limits::MAX_PEER_FRAME;
}
