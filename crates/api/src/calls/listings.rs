//! The markets and assets that have come, changed or gone since the founding (L5, L7).

use crate::bundle::Bundle;
use crate::call::{Call, parse};
use crate::error::Result;
use axum::response::Response;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use harbourline_types::{GroupId, Query, Reading};
use serde_json::json;
use std::time::Duration;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(2);

pub async fn markets(call: Call) -> Result<Response> {
    let (groups, mut bundle, mut silent) = (call.assets()?, Bundle::default(), Vec::new());
    call.app.gateway.client().await?;
    let ask = |group: &_| timeout(PATIENCE, call.read(*group, Query::Listings));
    for (group, read) in groups.iter().zip(join_all(groups.iter().map(ask)).await) {
        match read {
            Ok(Ok(read)) => bundle.add(read.at, &read.proven),
            _ => silent.push(call.app.render.symbol(*group)),
        }
    }
    let answer = json!({ "markets": call.app.render.markets(&groups), "unreachable": silent });
    call.proven(answer, bundle).await
}

pub async fn newcomers(call: Call) -> Result<Response> {
    let known = call.optional::<String>("known")?.unwrap_or_default();
    let known = known.split_terminator(',').map(|text| parse("known", text).map(GroupId));
    let (query, genesis) = (Query::Newcomer(known.collect::<Result<_>>()?), &call.app.genesis);
    call.app.gateway.client().await?;
    let ask = |group| call.read(group, query.clone());
    let mut reads = FuturesUnordered::from_iter(genesis.founders().map(ask));
    let (mut told, mut bundle) = (Vec::new(), Bundle::default());
    while let Some(read) = reads.next().await {
        let Ok(read) = read else { continue };
        let Reading::Newcomer(joined) = &read.reading else { continue };
        let newcomer = joined.as_ref().map(|it| it.newcomer.clone());
        bundle.add(read.at, &read.proven);
        told.push(newcomer.clone());
        if told.iter().filter(|it| **it == newcomer).count() >= genesis.confirming_groups() {
            let next = newcomer.map(|it| json!({ "group": it.group, "symbol": it.asset.symbol }));
            return call.proven(json!({ "next": next }), bundle).await;
        }
    }
    Err(crate::error::Code::Unavailable
        .because("no more than half of the founding groups answer alike"))
}
