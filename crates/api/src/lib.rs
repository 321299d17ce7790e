//! A broker's HTTP and WebSocket API. `openapi.yaml` describes it.
//!
//! It runs on threads of its own and is an ordinary client of its peer, so it verifies all that
//! it passes on. While nobody calls, it holds no connection and sets no timer.

mod addresses;
mod app;
mod bundle;
mod call;
mod calls;
mod chain;
mod directory;
mod door;
mod draft;
mod error;
mod gateway;
mod lanes;
mod limits;
mod metrics;
mod own;
mod render;
mod room;
mod routes;
mod server;
mod session;
mod stream;
mod upstream;
mod versions;

pub use draft::Draft;
pub use error::Error;
pub use lanes::contains_panics;
pub use limits::Limits;
pub use own::spawn_own;

#[cfg(panic = "abort")]
compile_error!("a panic in the API must unwind, or it would end the member");

use addresses::Addresses;
use harbourline_types::{Genesis, Member, PeerId};
use std::net::{IpAddr, TcpListener};
use std::{io, path::PathBuf, sync::Arc};

/// Asks the peer's event loop for its status. It may block, for a few seconds at most.
pub type AskStatus = Arc<dyn Fn() -> Option<serde_json::Value> + Send + Sync>;

/// What the API needs of its node.
pub struct Setup {
    /// For everyone.
    pub listener: Option<TcpListener>,
    /// For the operator: the peer's status and metrics.
    pub admin_listener: Option<TcpListener>,
    /// Other machines that pass calls on, and name their callers.
    pub proxies: Vec<IpAddr>,
    pub genesis: Arc<Genesis>,
    pub opening_file: PathBuf,
    /// Where its clients of the peer share their lease on the roster (T3).
    pub roster_file: Option<PathBuf>,
    /// [`harbourline_types::SEATLESS`] if there is none.
    pub peer: PeerId,
    pub host: Host,
    pub status: AskStatus,
    pub limits: Limits,
}

/// Who runs the API.
#[derive(Clone)]
pub enum Host {
    /// The peer itself, with its key and an address at which this machine reaches it.
    Peer(Member),
    /// A trader or a firm with no seat, who uses only these peers, or with none any. Both are as in the client's config.
    Seatless { brokers: Vec<PeerId>, seeds: Vec<String> },
}

/// The running API.
pub struct Serving(lanes::Lanes);

/// Serves the API until the process ends.
pub fn spawn(setup: Setup) -> io::Result<Serving> {
    let lanes = lanes::Lanes::start(&setup)?;
    let admin_limits = Limits { connections: limits::ADMIN_CONNECTIONS, ..Limits::default() };
    let doors = [
        (setup.listener, Addresses::new(setup.limits, &setup.proxies), routes::router(&lanes)),
        (setup.admin_listener, Addresses::new(admin_limits, &[]), routes::admin_router(&lanes)),
    ];
    for (listener, addresses, router) in doors {
        listener.map(|listener| open_door(&lanes, listener, addresses, router)).transpose()?;
    }
    Ok(Serving(lanes))
}

fn open_door(
    lanes: &lanes::Lanes,
    listener: TcpListener,
    addresses: Arc<Addresses>,
    router: axum::Router,
) -> io::Result<()> {
    let _inside = lanes.orders.runtime.enter();
    listener.set_nonblocking(true)?;
    tokio::spawn(server::serve(tokio::net::TcpListener::from_std(listener)?, addresses, router));
    Ok(())
}

impl Serving {
    /// Tells each WebSocket that the broker is stopping. It takes half a second at most.
    pub fn say_goodbye(&self) {
        let (orders, reads) = (&self.0.orders.app.sockets, &self.0.reads.app.sockets);
        self.0
            .reads
            .runtime
            .block_on(async { tokio::join!(orders.close_all(), reads.close_all()) });
    }
}
