//! Starts the HTTP API beside the peer.

use crate::{Node, admin::Status};
use anyhow::{Context, Result};
use harbourline_api::{Host, Serving};
use harbourline_types::{Member, OPENING_FILE};
use serde_json::{Value, json};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

/// The peer's status, with the process's own figures among its gauges and counters.
fn flatten(status: Status) -> Value {
    let mut all = json!(status.peer);
    all["network"] = json!(status.network);
    all["uptime_ms"] = json!(status.uptime_ms);
    all["links"] = json!(status.links);
    all["paths"] = json!(status.paths);
    for (name, value) in json!(status.counters).as_object().into_iter().flatten() {
        let kind = if name.starts_with("longest") { "gauges" } else { "counters" };
        all[kind][format!("node_{name}")] = value.clone();
    }
    all
}

fn bind(setting: &str, address: Option<SocketAddr>) -> Result<Option<TcpListener>> {
    let Some(address) = address else { return Ok(None) };
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot serve HTTP on {address}"))?;
    tracing::info!(setting, http = %listener.local_addr()?, "serving HTTP");
    Ok(Some(listener))
}

/// `None` if the config names no address for it.
pub fn serve(node: &Node, own: Member) -> Result<Option<Serving>> {
    let listener = bind("http", node.config.http)?;
    let admin_listener = bind("http_admin", node.config.http_admin)?;
    if listener.is_none() && admin_listener.is_none() {
        return Ok(None);
    }
    let handle = node.handle.clone();
    Ok(Some(harbourline_api::spawn(harbourline_api::Setup {
        listener,
        admin_listener,
        proxies: node.config.http_proxies.clone(),
        genesis: node.genesis.clone(),
        opening_file: node.config.genesis.with_file_name(OPENING_FILE),
        roster_file: Some(node.config.roster_file()),
        peer: node.id,
        host: Host::Peer(own),
        status: Arc::new(move || handle.status().ok().map(flatten)),
        limits: node.config.http_limits,
    })?))
}
