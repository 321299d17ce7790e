//! One function for each call in `openapi.yaml`.

pub mod accounts;
pub mod actions;
pub mod candles;
pub mod claims;
pub mod fills;
pub mod groups;
pub mod listings;
pub mod markets;
pub mod members;
pub mod network;
mod outcomes;
pub mod past;
pub mod peer;

use crate::{gateway::Read, render};
use serde_json::{Value, json};

/// `fields`, with the place and time of the reading that they come from, and what it leaves out.
fn certified(read: &Read, fields: Value) -> Value {
    let in_doubt = render::fills(read.in_doubt());
    let source = json!({
        "at": render::text(read.at), "time": read.time(), "cite": render::text(read.citation),
        "in_doubt": in_doubt,
    });
    render::merge(fields, source)
}
