//! A broker's HTTP and WebSocket API, and its web page. `openapi.yaml` describes it.
//!
//! It runs on threads of its own and is an ordinary client of its peer, so it verifies all that
//! it passes on. While nobody calls, it holds no connection and sets no timer.

mod addresses;
mod app;
mod bundle;
mod call;
mod calls;
mod chain;
mod draft;
mod error;
mod gateway;
mod lanes;
mod limits;
mod metrics;
mod page;
mod render;
mod routes;
mod server;
mod stream;
mod versions;

pub use limits::Limits;

use harbourline_types::{Genesis, Member, PeerId};
use std::{io, net::TcpListener, path::PathBuf, sync::Arc};

/// Asks the peer's event loop for its status. It may block, for a few seconds at most.
pub type AskStatus = Arc<dyn Fn() -> Option<serde_json::Value> + Send + Sync>;

/// What the API needs of its node.
pub struct Setup {
    pub listener: TcpListener,
    pub genesis: Arc<Genesis>,
    pub opening_file: PathBuf,
    pub peer: PeerId,
    /// The peer's key, and an address at which this machine reaches it.
    pub member: Member,
    pub status: AskStatus,
    pub limits: Limits,
}

/// Serves the API until the process ends.
pub fn spawn(setup: Setup) -> io::Result<()> {
    let lanes = lanes::Lanes::start(&setup)?;
    let _inside = lanes.orders.runtime.enter();
    setup.listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(setup.listener)?;
    tokio::spawn(server::serve(listener, setup.limits, routes::router(&lanes)));
    Ok(())
}
