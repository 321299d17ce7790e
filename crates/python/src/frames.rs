//! A session's frames and a commit's records as JSON, for logs, and for proxies that test a client.

use crate::bad_request;
use harbourline_types::{BrokerMessage, ClientMessage, Record, codec};
use pyo3::prelude::*;

macro_rules! by_kind {
    ($kind:expr, $convert:ident($input:expr)) => {
        match $kind {
            "client" => $convert::<Vec<ClientMessage>>($input),
            "broker" => $convert::<Vec<BrokerMessage>>($input),
            "record" => $convert::<Record>($input),
            "request" => $convert::<harbourline_types::Request>($input),
            _ => Err(bad_request("the kinds are client, broker, record and request")),
        }
    };
}

#[pyfunction]
pub fn from_bytes(kind: &str, bytes: &[u8]) -> PyResult<String> {
    fn read<T: serde::Serialize + serde::de::DeserializeOwned>(bytes: &[u8]) -> PyResult<String> {
        serde_json::to_string(&codec::decode::<T>(bytes).map_err(bad_request)?).map_err(bad_request)
    }
    by_kind!(kind, read(bytes))
}

#[pyfunction]
pub fn to_bytes(kind: &str, json: &str) -> PyResult<Vec<u8>> {
    fn write<T: serde::Serialize + serde::de::DeserializeOwned>(json: &str) -> PyResult<Vec<u8>> {
        Ok(codec::encode(&serde_json::from_str::<T>(json).map_err(bad_request)?))
    }
    by_kind!(kind, write(json))
}

/// Each message of a client's frame as a frame of its own, since no request is read back from JSON.
/// With it comes the JSON of its actions' ids.
#[pyfunction]
pub fn split(frame: &[u8]) -> PyResult<Vec<(Vec<u8>, String)>> {
    let part = |message: ClientMessage| {
        let ids = match &message {
            ClientMessage::Submit(it) | ClientMessage::Claim(it) => it.ids().to_vec(),
            ClientMessage::Sealed(it) => it.seal.ids.clone(),
            _ => Vec::new(),
        };
        (codec::encode(&vec![message]), serde_json::json!(ids).to_string())
    };
    Ok(codec::decode::<Vec<_>>(frame).map_err(bad_request)?.into_iter().map(part).collect())
}
