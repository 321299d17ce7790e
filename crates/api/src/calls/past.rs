//! What a record points to but does not say: the request behind an order, and a commit's time.

use crate::bundle::Bundle;
use crate::call::{Call, malformed, parse};
use crate::error::Result;
use axum::response::Response;
use harbourline_types::{Height, RecordRef};
use serde_json::{Value, json};
use std::collections::BTreeSet;

const MOST_HEIGHTS: usize = 100;

/// Each header comes with its commit's last record, which names the round and no account.
pub async fn times(call: Call) -> Result<Response> {
    let (group, app, listed) = (call.asset()?, &*call.app, call.required::<String>("heights")?);
    let heights = listed.split(',').map(|text| parse::<Height>("heights", text));
    let heights = heights.collect::<Result<BTreeSet<_>>>()?;
    if heights.len() > MOST_HEIGHTS {
        return Err(malformed(format!("give at most {MOST_HEIGHTS} heights")));
    }
    let _turn = app.history_turn().await?;
    let (mut firsts, mut bundle) = (Bundle::default(), Bundle::default());
    let mut places: Vec<_> =
        heights.into_iter().map(|height| RecordRef { group, height, index: 0 }).collect();
    firsts.fetch(&app.gateway, &places).await?;
    let mut times = Vec::<Value>::new();
    for at in &mut places {
        let header = firsts.get(*at)?.1.header();
        times.push(json!({ "height": header.height, "time": header.time }));
        at.index = header.records - 1;
    }
    bundle.fetch(&app.gateway, &places).await?;
    bundle.is_shallow = true;
    call.proven(json!({ "times": times }), bundle).await
}
