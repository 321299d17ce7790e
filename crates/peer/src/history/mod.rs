//! Certified records of the past: the recent ones in memory, and searches of the rest.

mod lately_read;
pub mod record_cache;
pub mod repair;
pub mod search;

use harbourline_types::{Extract, Fetch, Micros, Select};

/// How long each member has to answer, before the next is asked too.
pub const WAIT: Micros = 1_000_000;

/// What a fetch costs against a rate, in actions.
pub fn fetch_cost(fetch: &Fetch) -> u64 {
    match &fetch.select {
        Select::Records(indices) | Select::Among(indices) => 40 + indices.len() as u64,
        _ => 40,
    }
}

/// The size of the records in an answer.
pub fn bytes_of(extracts: &[Extract]) -> usize {
    extracts.iter().flat_map(|extract| &extract.records).map(|(_, record)| record.len()).sum()
}
