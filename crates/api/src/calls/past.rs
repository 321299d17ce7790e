//! What a record points to but does not say: an order's request and receipt, and a commit's time.

use crate::bundle::Bundle;
use crate::call::{Call, malformed, parse};
use crate::error::{Code, Result};
use axum::response::Response;
use futures_util::{StreamExt, TryStreamExt, stream};
use harbourline_client::Proven;
use harbourline_types::{ActionId, Height, Record, RecordRef};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const MOST_HEIGHTS: usize = 100;
const AT_ONCE: usize = 16;
/// The longest wait for a receipt, and the first pause in it.
const MOST_WAIT_MS: u64 = 5_000;
const FIRST_GAP: Duration = Duration::from_millis(10);

/// An order that waited has its request in an earlier commit than its receipt.
pub async fn request(call: Call) -> Result<Response> {
    let (id, app) = (call.required::<ActionId>("id")?, &*call.app);
    let _turn = app.history_turn(Some(id.group)).await?;
    serve(&call, app.gateway.admission(id).await?, "request").await
}

/// It is there from the order's first commit, so before any answer that needs another group (D9).
pub async fn receipt(call: Call) -> Result<Response> {
    let (id, app) = (call.required::<ActionId>("id")?, &*call.app);
    let wait = call.optional("wait_ms")?.unwrap_or(0).min(MOST_WAIT_MS);
    let (until, mut gap) = (Instant::now() + Duration::from_millis(wait), FIRST_GAP);
    let found = loop {
        let turn = app.history_turn(Some(id.group)).await?;
        let found = app.gateway.receipt(id).await?;
        if found.is_some() || Instant::now() + gap > until {
            break found;
        }
        drop(turn);
        sleep(gap).await;
        gap = gap * 3 / 2;
    };
    let placed = |proven: Arc<Proven>| {
        let is_it = |record: &Record| matches!(record, Record::Escrowed(it) if it.id == id);
        let at = proven.records().iter().find(|(_, record)| is_it(record))?.0;
        Some((at, proven))
    };
    serve(&call, found.and_then(placed), "receipt").await
}

async fn serve(
    call: &Call,
    found: Option<(RecordRef, Arc<Proven>)>,
    what: &str,
) -> Result<Response> {
    let app = &*call.app;
    if let Some((at, proven)) = found {
        let mut bundle = Bundle::default();
        bundle.add(at, &proven);
        return call.proven(json!({ "record": app.render.record(at, &proven) }), bundle).await;
    }
    let unless = if app.genesis.guards_accounts() { ", or it is private to its owner" } else { "" };
    Err(Code::NotFound.because(format!("history shows no {what} with that order{unless}")))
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
