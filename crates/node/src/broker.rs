//! `harbourline broker`: the HTTP API with no peer beside it.

use crate::{Config, load_genesis, logging, parse_seat, process};
use anyhow::{Context, Result};
use harbourline_api::{Host, Setup};
use harbourline_link::roster_file;
use harbourline_types::{OPENING_FILE, SEATLESS};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::{path::PathBuf, sync::Arc};

/// The options of `harbourline broker`.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The network's genesis file. The roster is kept beside it
    #[arg(long, value_name = "FILE", env = "HARBOURLINE_GENESIS")]
    genesis: PathBuf,
    /// Where to serve, such as 127.0.0.1:8400
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
    /// The only peers to use, such as BTC/0,EUR/1; the next takes over if one fails [default: any]
    #[arg(long, value_name = "ASSET/SEAT", value_delimiter = ',')]
    via: Vec<String>,
    /// Any running peer, to learn from it where the members are now
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    peer: Vec<String>,
    /// Another machine that passes calls on, and names their callers
    #[arg(long, value_name = "IP", value_delimiter = ',')]
    proxy: Vec<IpAddr>,
    /// One of a peer's `http_limits`, such as connections=4096; may be repeated
    #[arg(long, value_name = "NAME=NUMBER")]
    limit: Vec<String>,
}

/// Serves until SIGTERM or SIGINT.
pub fn run(args: Args) -> Result<()> {
    let mut stop = signal_hook::iterator::Signals::new([SIGINT, SIGTERM])?;
    process::outlive_stray_signals()?;
    let genesis = Arc::new(load_genesis(&args.genesis)?);
    let brokers = args.via.iter().map(|it| parse_seat(&genesis, it)).collect::<Result<_>>()?;
    let limits = toml::from_str(&args.limit.join("\n")).context("--limit")?;
    crate::settings::check(&Config { http_limits: limits, ..Config::new("", "", "") })?;
    let listener = TcpListener::bind(args.http)
        .with_context(|| format!("cannot serve HTTP on {}", args.http))?;
    logging::start("info")?;
    process::raise_file_limit();
    tracing::info!(http = %listener.local_addr()?, network = %genesis.id(), "serving HTTP");
    let serving = harbourline_api::spawn(Setup {
        listener: Some(listener),
        admin_listener: None,
        proxies: args.proxy,
        genesis,
        opening_file: args.genesis.with_file_name(OPENING_FILE),
        roster_file: Some(roster_file::beside(&args.genesis)),
        peer: SEATLESS,
        host: Host::Seatless { brokers, seeds: args.peer },
        status: Arc::new(|| Some(serde_json::json!({}))),
        limits,
    })?;
    stop.forever().next();
    serving.say_goodbye();
    logging::say_last("");
    Ok(())
}
