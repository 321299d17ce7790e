//! What a record points to but does not say: the request behind an order, and a commit's time.

use crate::bundle::Bundle;
use crate::call::{Call, malformed, parse};
use crate::error::{Code, Result};
use axum::response::Response;
use futures_util::{StreamExt, TryStreamExt, stream};
use harbourline_types::{ActionId, Height};
use serde_json::{Value, json};
use std::collections::BTreeSet;

const MOST_HEIGHTS: usize = 100;
const AT_ONCE: usize = 16;

/// An order that waited has its request in an earlier commit than its receipt.
pub async fn request(call: Call) -> Result<Response> {
    let (id, app) = (call.required::<ActionId>("id")?, &*call.app);
    let _turn = app.history_turn(Some(id.group)).await?;
    if let Some((at, proven)) = app.gateway.admission(id).await? {
        let mut bundle = Bundle::default();
        bundle.add(at, &proven);
        return call.proven(json!({ "record": app.render.record(at, &proven) }), bundle).await;
    }
    let unless = if app.genesis.guards_accounts() { ", or it is private to its owner" } else { "" };
    Err(Code::NotFound.because(format!("history shows no request with that order{unless}")))
}

/// Each header comes with its commit's last public record.
pub async fn times(call: Call) -> Result<Response> {
    let (group, app, listed) = (call.asset()?, &*call.app, call.required::<String>("heights")?);
    let heights = listed.split(',').map(|text| parse::<Height>("heights", text));
    let heights = heights.collect::<Result<BTreeSet<_>>>()?;
    if heights.len() > MOST_HEIGHTS {
        return Err(malformed(format!("give at most {MOST_HEIGHTS} heights")));
    }
    let _turn = app.history_turn(Some(group)).await?;
    let commits = heights.into_iter().map(|height| app.gateway.public((group, height), None));
    let commits: Vec<_> =
        stream::iter(Vec::from_iter(commits)).buffered(AT_ONCE).try_collect().await?;
    let (mut times, mut bundle) = (Vec::<Value>::new(), Bundle::default());
    for commit in &commits {
        times.push(json!({ "height": commit.header().height, "time": commit.header().time }));
        commit.records().iter().for_each(|(at, _)| bundle.add(*at, commit));
    }
    bundle.is_shallow = true;
    call.proven(json!({ "times": times }), bundle).await
}
