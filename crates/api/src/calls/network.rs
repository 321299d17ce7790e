//! What the network was founded with.

use crate::app::{App, wall_clock};
use crate::call::{Call, json_response};
use crate::error::{Code, Error, Result};
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::future::try_join_all;
use harbourline_types::{GroupId, Opening, OpeningFile, fixture};
use serde_json::{Value, json};
use std::sync::Arc;

pub const OPENAPI: &str = include_str!("../../openapi.yaml");
const DEMO_TRADERS: u64 = 10;

pub async fn network(call: Call) -> Result<Response> {
    let App { genesis, render, .. } = &*call.app;
    let assets = genesis.groups().map(|group| {
        let asset = &genesis[group];
        json!({
            "symbol": asset.symbol, "group": group, "decimals": asset.decimals,
            "supply": render.amount(group, asset.supply), "reserve": asset.reserve,
        })
    });
    call.app.look_up_all_soon().await;
    call.plain(json!({
        "id": genesis.id(), "name": genesis.name, "test_network": genesis.test_network,
        "broker": call.app.peer, "time": wall_clock(), "limits": call.app.limits,
        "assets": assets.collect::<Value>(), "markets": render.markets(&Vec::from_iter(genesis.groups())),
    }))
}

pub async fn genesis(call: Call) -> Result<Response> {
    Ok(json_response(call.app.count(call.app.genesis.to_json().into_bytes())?))
}

fn no_opening(error: impl std::fmt::Display) -> Error {
    Code::Unavailable.because(format!("cannot read the opening balances: {error}"))
}

/// A group's opening balances are for those to whom it gives whole commits (A5).
async fn may_read_all(app: &App, groups: impl Iterator<Item = GroupId>) -> Result<()> {
    let ask = async |group| match app.gateway.commits(group, 1, 1).await {
        Err(error) if !error.code.ends_history() => Err(error),
        _ => Ok(()),
    };
    try_join_all(groups.filter(|_| app.genesis.guards_accounts()).map(ask)).await.map(drop)
}

/// The file that proves the balances of `asset` alone, if this network has such files.
async fn part_of(app: &Arc<App>, asset: GroupId) -> Result<Option<Vec<u8>>> {
    let (_turn, app) = (app.history_turn(Some(asset)).await?, app.clone());
    let cut = move || {
        let bytes = std::fs::read(&app.opening_file).map_err(no_opening)?;
        match OpeningFile::read(&bytes, &app.genesis).map_err(no_opening)? {
            _ if !app.genesis.is_founder(asset) => Err(Code::NotFound
                .because("that asset joined later, with all of its supply in its reserve")),
            OpeningFile::Whole(_) => Ok(None),
            OpeningFile::Divisible(all) => {
                Ok(Some(all.split(app.genesis.assets.len()).0[asset.index()].to_bytes()))
            }
            OpeningFile::Part(part) if part.asset == asset => Ok(Some(bytes)),
            OpeningFile::Part(_) => {
                Err(Code::NotFound.because("ask one of that asset's custodians"))
            }
        }
    };
    tokio::task::spawn_blocking(cut).await.map_err(no_opening)?
}

/// One asset's part, or else the file that this broker has.
pub async fn opening(call: Call) -> Result<Response> {
    let (app, mut part) = (&call.app, None);
    if call.optional::<String>("asset")?.is_some() {
        may_read_all(app, std::iter::once(call.asset()?)).await?;
        part = part_of(app, call.asset()?).await?;
    }
    let body = match part {
        Some(part) => app.count(part)?.into(),
        None => {
            may_read_all(app, app.genesis.founders()).await?;
            let file = tokio::fs::File::open(&app.opening_file).await.map_err(no_opening)?;
            Body::from_stream(tokio_util::io::ReaderStream::with_capacity(file, 32 << 10))
        }
    };
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

pub async fn openapi(_: Call) -> Response {
    ([(header::CONTENT_TYPE, "application/yaml")], OPENAPI).into_response()
}

/// These keys follow from their numbers, so the broker gives away nothing by listing them.
pub async fn demo_traders(call: Call) -> Result<Response> {
    let app = &call.app;
    if !app.genesis.test_network {
        return Err(Code::NotFound.because("only a test network has demo traders"));
    }
    let funded = app.demo_traders.get_or_try_init(async || {
        let bytes = tokio::fs::read(&app.opening_file).await.map_err(no_opening)?;
        let opening = Opening::from_bytes(&bytes, &app.genesis).map_err(no_opening)?;
        let is_funded = |n: &u64| opening.accounts.contains(&fixture::trader_key(*n).public());
        Ok::<_, Error>((0..DEMO_TRADERS).filter(is_funded).collect())
    });
    let traders = funded.await?.iter().map(|&number| {
        let key = fixture::trader_key(number);
        json!({ "number": number, "account": key.public(), "seed": hex::encode(key.seed()) })
    });
    call.plain(json!({ "traders": traders.collect::<Value>() }))
}
