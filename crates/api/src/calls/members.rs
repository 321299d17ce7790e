//! Who speaks for a group, on the word of other groups, and who spoke for it in the past.

use crate::bundle::Bundle;
use crate::call::{Call, parse};
use crate::error::{Code, Error, Result};
use crate::gateway::Read;
use axum::response::Response;
use harbourline_types::{Digest, Query, Reading, group_of, lineage_digest};
use serde_json::{Value, json};

async fn answer(call: &Call, read: &Read, answer: Value) -> Result<Response> {
    let mut bundle = Bundle::default();
    bundle.add(read.at, &read.proven);
    call.proven(answer, bundle).await
}

pub async fn handovers(call: Call) -> Result<Response> {
    let known = call.optional::<String>("known")?.unwrap_or_default();
    let known = known.split_terminator(',').map(|text| parse::<Digest>("known", text));
    let read = call.read(call.asset()?, Query::Handovers(known.collect::<Result<_>>()?)).await?;
    let Reading::Handovers(lineages) = &read.reading else { return Err(Error::senseless()) };
    let rows = lineages.iter().filter_map(|lineage| {
        let group = group_of(lineage).filter(|group| call.app.genesis.asset(*group).is_some())?;
        let (asset, digest) = (call.app.render.symbol(group), lineage_digest(lineage));
        Some(json!({ "asset": asset, "epoch": lineage.len(), "digest": digest }))
    });
    answer(&call, &read, json!({ "lineages": rows.collect::<Value>() })).await
}

pub async fn header(call: Call) -> Result<Response> {
    let read = call.read(call.asset()?, Query::Header(call.required("height")?)).await?;
    let Reading::Header(digest) = read.reading else { return Err(Error::senseless()) };
    answer(&call, &read, json!({ "digest": digest })).await
}

pub async fn locks(call: Call) -> Result<Response> {
    let read = call.read(call.asset()?, Query::Locks).await?;
    let Reading::Locks(locks) = &read.reading else { return Err(Error::senseless()) };
    let undealt = || Code::CatchingUp.because("the group is still dealing its locks; ask again");
    let locks = locks.as_ref().ok_or_else(undealt)?;
    answer(&call, &read, json!({ "epoch": locks.epoch, "keys": locks.keys })).await
}
