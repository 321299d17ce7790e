//! Checks that an answer's evidence verifies, and lacks nothing.

use base64::prelude::*;
use harbourline_types::{Extract, Genesis, Record, RecordRef, Verifier, codec, decides};
use serde_json::Value;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The place of each record that `value` shows. A public trade only points to its fill.
fn shown(value: &Value, places: &mut Vec<RecordRef>) {
    match value {
        Value::Array(items) => items.iter().for_each(|item| shown(item, places)),
        Value::Object(fields) => {
            let is_print = fields.contains_key("taker_side") && !fields.contains_key("taker");
            let at = value["at"].as_str().filter(|_| !is_print);
            places.extend(at.map(|at| at.parse::<RecordRef>().unwrap()));
            fields.values().for_each(|field| shown(field, places));
        }
        _ => {}
    }
}

/// `closed` says whether all that the records reference must be there too.
pub fn check(genesis: &Arc<Genesis>, answer: &Value, nonce: Option<&str>, closed: bool) {
    let is_status = answer.get("uptime_ms").is_some();
    let Some(evidence) = answer["evidence"].as_array().filter(|_| !is_status) else { return };
    let decode = |text: &Value| {
        codec::decode(&BASE64_STANDARD.decode(text.as_str().unwrap()).unwrap()).unwrap()
    };
    let extracts: Vec<Extract> = evidence.iter().map(decode).collect();
    assert!(Verifier::new(genesis.clone()).all_valid(&extracts));
    let records: BTreeMap<_, _> = extracts.iter().flat_map(Extract::decoded).collect();
    let mut places = Vec::new();
    shown(answer, &mut places);
    assert!(places.iter().all(|at| records.contains_key(at)), "{answer}");

    let missing = answer["missing"].as_array().cloned().unwrap_or_default();
    let mut readings = 0;
    for record in records.values().filter(|_| closed) {
        let absent = record.references().iter().filter(|at| !records.contains_key(at));
        let absent: Vec<Value> = absent.map(|at| at.to_string().into()).collect();
        assert!(absent.iter().all(|at| missing.contains(at)), "{record:?}");
        match record {
            Record::Filled(filled) if absent.is_empty() && !filled.proof.is_empty() => {
                let proof = filled.proof.iter().map(|at| (at.group, &records[at]));
                decides(genesis, &filled.terms, proof).unwrap();
            }
            Record::Reading { id, .. } | Record::Provisional { id, .. } => {
                assert!(nonce.is_none_or(|nonce| nonce.starts_with(&id.tag.to_string())));
                readings += 1;
            }
            _ => {}
        }
    }
    assert!(nonce.is_none() || readings > 0, "{answer}");
}
