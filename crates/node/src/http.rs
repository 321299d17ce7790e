//! Starts the HTTP API beside the peer.

use crate::{Node, admin::Status};
use anyhow::{Context, Result};
use harbourline_types::{Member, OPENING_FILE, PublicKey};
use serde_json::{Value, json};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;

/// The peer's status, with the process's own figures among its gauges and counters.
fn flatten(status: Status) -> Value {
    let mut all = json!(status.peer);
    all["network"] = json!(status.network);
    all["uptime_ms"] = json!(status.uptime_ms);
    all["links"] = json!(status.links);
    for (name, value) in json!(status.counters).as_object().into_iter().flatten() {
        let kind = if name.starts_with("longest") { "gauges" } else { "counters" };
        all[kind][format!("node_{name}")] = value.clone();
    }
    all
}

pub fn serve(node: &Node, address: SocketAddr, key: PublicKey) -> Result<()> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot serve HTTP on {address}"))?;
    let mut local = node.listening;
    if local.ip().is_unspecified() {
        local.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let handle = node.handle.clone();
    tracing::info!(http = %listener.local_addr()?, "serving HTTP");
    Ok(harbourline_api::spawn(harbourline_api::Setup {
        listener,
        genesis: node.genesis.clone(),
        opening_file: node.config.genesis.with_file_name(OPENING_FILE),
        peer: node.id,
        member: Member { firm: String::new(), key, address: local.to_string() },
        status: Arc::new(move || handle.status().ok().map(flatten)),
        limits: node.config.http_limits,
    })?)
}
