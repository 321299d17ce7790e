//! What the peers' frames, syncs and commits were for.

use std::collections::BTreeMap;
use std::fmt;

use harbourline_types::PeerId;
use serde::Serialize;
use serde_json::Value;

/// Totals by kind and cause, from the peers' counters that are named `KIND_for_CAUSE`.
#[derive(Default, Serialize)]
pub struct Causes(BTreeMap<String, BTreeMap<String, u64>>);

impl Causes {
    /// Each member counts its group's commits, so only the first one's count is taken.
    pub fn add(&mut self, peer: PeerId, status: &Value) {
        for (name, count) in status["peer"]["counters"].as_object().into_iter().flatten() {
            if let Some(((kind, cause), count)) = name.split_once("_for_").zip(count.as_u64())
                && (kind != "commits" || peer.seat().index() == 0)
            {
                *self.0.entry(kind.into()).or_default().entry(cause.into()).or_default() += count;
            }
        }
    }
}

impl fmt::Display for Causes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(kind, causes)| {
            let counts = causes.iter().map(|(cause, count)| format!("{count} for {cause}"));
            writeln!(f, "{kind}: {}", counts.collect::<Vec<_>>().join(", "))
        })
    }
}
