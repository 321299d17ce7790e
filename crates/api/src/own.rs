//! The API, served by the trader's own program. It believes only what it has verified, so here a
//! caller gets true locks and true answers whatever the brokers say.

use crate::addresses::Addresses;
use crate::{Host, Limits, Setup, lanes::Lanes, open_door, routes};
use harbourline_client::Config;
use harbourline_types::{Genesis, OPENING_FILE, SEATLESS};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::{io, path::Path, sync::Arc};

/// Serves it and `page` on loopback until the process ends, and gives the address. Port 0 takes any
/// that is free.
pub fn spawn_own(
    (genesis, genesis_file): (Arc<Genesis>, &Path),
    client: Config,
    port: u16,
    page: axum::Router,
) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    let address = listener.local_addr()?;
    let setup = Setup {
        listener: None,
        admin_listener: None,
        proxies: Vec::new(),
        genesis,
        opening_file: genesis_file.with_file_name(OPENING_FILE),
        roster_file: client.roster_file,
        peer: SEATLESS,
        host: Host::Seatless { brokers: client.brokers, seeds: client.seeds },
        status: Arc::new(|| None),
        limits: Limits::default(),
    };
    let lanes = Lanes::start(&setup)?;
    open_door(
        &lanes,
        listener,
        Addresses::new(setup.limits, &[]),
        routes::own_router(&lanes, page),
    )?;
    Ok(address)
}
