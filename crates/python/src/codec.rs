//! Bytes and hashes.

use crate::mirror::{Mirror, Mirrored, Object};
use crate::{bad_request, forged};
use harbourline_types::*;
use pyo3::prelude::*;

/// Calls `$work` with the type that is named `$kind`.
macro_rules! with_type {
    ($kind:ident, $work:ident($($argument:expr),*)) => {
        match $kind {
            "Action" => $work::<Action>($($argument),*),
            "Extra" => $work::<Extra>($($argument),*),
            "Extract" => $work::<Extract>($($argument),*),
            "FillCertificate" => $work::<FillCertificate>($($argument),*),
            "Header" => $work::<Header>($($argument),*),
            "Leave" => $work::<Leave>($($argument),*),
            "Pass" => $work::<Pass>($($argument),*),
            "Query" => $work::<Query>($($argument),*),
            "Record" => $work::<Record>($($argument),*),
            "Replacement" => $work::<Replacement>($($argument),*),
            "Request" => $work::<Request>($($argument),*),
            "SignedRequest" => $work::<SignedRequest>($($argument),*),
            "Terms" => $work::<Terms>($($argument),*),
            other => Err(bad_request(format!("{other} has no encoding of its own"))),
        }
    };
}

#[pyfunction]
pub fn encode(kind: &str, value: &Object) -> PyResult<Vec<u8>> {
    fn bytes_of<T: Mirror + serde::Serialize>(value: &Object) -> PyResult<Vec<u8>> {
        Ok(codec::encode(&T::from_py(value)?))
    }
    with_type!(kind, bytes_of(value))
}

#[pyfunction]
pub fn decode<'py>(py: Python<'py>, kind: &str, data: &[u8]) -> PyResult<Object<'py>> {
    fn value_of<'py, T>(py: Python<'py>, data: &[u8]) -> PyResult<Object<'py>>
    where
        T: Mirror + serde::Serialize + serde::de::DeserializeOwned,
    {
        exactly::<T>(data)?.to_py(py)
    }
    with_type!(kind, value_of(py, data))
}

/// The value that has just these bytes, within the bounds of one frame.
pub fn exactly<T: serde::Serialize + serde::de::DeserializeOwned>(data: &[u8]) -> PyResult<T> {
    let value: T = codec::Frame::new(data).only().map_err(forged)?;
    let is_exact = codec::size(&value) == data.len();
    is_exact.then_some(value).ok_or_else(|| forged(codec::DecodeError::Overlong))
}

#[pyfunction]
pub fn digest(data: &[u8]) -> Mirrored<Digest> {
    Mirrored(Digest::of(data))
}

#[pyfunction]
pub fn lineage_digest(lineage: Mirrored<Vec<Handover>>) -> Mirrored<Digest> {
    Mirrored(harbourline_types::lineage_digest(&lineage.0))
}

#[pyfunction]
pub fn merkle_root(
    count: u32,
    records: Mirrored<Vec<(u32, Bytes)>>,
    proof: Mirrored<Vec<Digest>>,
) -> PyResult<Mirrored<Digest>> {
    let hashes = merkle::leaves(records.0.iter().map(|(_, bytes)| &bytes[..]));
    let leaves = records.0.iter().map(|(index, _)| *index).zip(hashes).collect();
    let root = merkle::root(count, leaves, &proof.0);
    root.map(Mirrored).ok_or_else(|| forged("a Merkle proof does not fit its records"))
}
