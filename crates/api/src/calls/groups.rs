//! Groups' health and their certified history.

use crate::error::{Code, Result};
use crate::render::{merge, text};
use crate::{bundle::Bundle, call::Call, chain, gateway::Read};
use axum::response::Response;
use futures_util::future::join_all;
use harbourline_types::{PeerId, Query, Reading, RecordRef, Seat};
use serde_json::{Value, json};
use std::time::Duration;

pub const HEALTH_PATIENCE: Duration = Duration::from_secs(3);

fn vitals(call: &Call, read: &Read) -> Option<Value> {
    let Reading::Health { open_fills, in_doubt, resting_offers } = &read.reading else {
        return None;
    };
    let signed = &read.proven.extract().header;
    Some(json!({
        "reachable": true, "height": read.at.height, "time": read.time(),
        "epoch": signed.header.epoch, "open_fills": open_fills, "resting_offers": resting_offers,
        "in_doubt": in_doubt.iter().map(text).collect::<Value>(),
        "members": call.app.render.members(signed),
        "signers": signed.signatures.map(|(seat, _)| seat),
    }))
}

/// The peers that answer, if the caller wants to know. Three members sign for a group, so a
/// certified read cannot show whether the fourth is alive.
async fn roll_call(call: &Call) -> Result<Option<Vec<PeerId>>> {
    if call.optional("roll_call")? != Some(true) {
        return Ok(None);
    }
    call.app.every_peer.answering().await.map(Some)
}

pub async fn health(call: Call) -> Result<Response> {
    let groups = call.assets()?;
    let ask = |group: &_| tokio::time::timeout(HEALTH_PATIENCE, call.read(*group, Query::Health));
    let (reads, answering) = tokio::join!(join_all(groups.iter().map(ask)), roll_call(&call));
    // With no lease no answer is read, so silence says nothing about a group.
    if !reads.iter().all(|read| matches!(read, Ok(Ok(_)))) {
        call.app.gateway.unless_unconfirmed().await?;
    }
    let (answering, mut rows, mut bundle) = (answering?, Vec::new(), Bundle::default());
    for (group, read) in groups.iter().zip(reads) {
        let asset = call.app.render.symbol(*group);
        let mut row = json!({ "asset": asset, "group": group, "reachable": false });
        if let Some(answering) = &answering {
            let answers = |seat: &Seat| answering.contains(&PeerId::new(*group, *seat));
            row["answering"] = Seat::ALL.into_iter().filter(answers).map(|seat| seat.0).collect();
        }
        match read {
            Ok(Ok(read)) => {
                row = merge(row, vitals(&call, &read).unwrap_or_default());
                bundle.add(read.at, &read.proven);
            }
            // This says nothing about the group.
            Ok(Err(error)) if error.code == Code::CatchingUp => return Err(error),
            _ => {}
        }
        rows.push(row);
    }
    call.proven(json!({ "groups": rows }), bundle).await
}

pub async fn record(call: Call) -> Result<Response> {
    let (at, mut bundle) = (call.required::<RecordRef>("at")?, Bundle::default());
    let _turn = call.app.history_turn(Some(at.group)).await?;
    bundle.fetch(&call.app.gateway, &[at]).await?;
    call.proven(json!({ "record": call.app.render.record(at, bundle.get(at)?.1) }), bundle).await
}

/// A whole commit holds a fill and its shares. A reader that adds up `filled` must count it once (A8).
fn beside_its_whole(mut record: Value) -> Value {
    if record["type"] == "filled" && !record["share_of"].is_null() {
        record["type"] = "share".into();
    }
    record
}

pub async fn commits(call: Call) -> Result<Response> {
    let (group, height, limit) = (call.asset()?, call.height()?.unwrap_or(1), call.limit()?);
    let readable = call.optional("records")?.unwrap_or(true);
    let _turn = call.app.history_turn(Some(group)).await?;
    let mut commits = match call.app.gateway.commits(group, height, limit).await {
        Err(error) if error.code == Code::NotFound => Vec::new(),
        result => result?,
    };
    if readable {
        commits.truncate(chain::page_length(commits.iter()));
    }
    let rows = commits.iter().map(|commit| {
        let records = commit.records().iter().filter(|_| readable);
        let records = records.map(|(at, _)| call.app.render.record(*at, commit));
        let records: Value = records.map(beside_its_whole).collect();
        let header = commit.header();
        json!({
            "height": header.height, "time": header.time, "epoch": header.epoch,
            "digest": commit.digest(), "previous": header.previous, "records": records,
        })
    });
    let page = json!({ "commits": rows.collect::<Value>(), "next": height + commits.len() as u64 });
    call.proven(page, Bundle::of_commits(commits)).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_commit_lists_a_fill_once_and_its_shares_under_another_type() {
        let filled = |share_of: Option<&str>| json!({ "type": "filled", "share_of": share_of });
        let step = json!({ "type": "shared_step", "share_of": "a" });
        let listed = [filled(None), filled(Some("a")), step].map(beside_its_whole);
        assert_eq!(listed.map(|it| it["type"].clone()), ["filled", "share", "shared_step"]);
    }
}
