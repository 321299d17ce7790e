//! How peers and clients connect: TLS 1.3 with raw Ed25519 keys, and frames inside it.
//!
//! Nothing here needs a runtime. A tokio client passes [`tls::client_config`] to `tokio-rustls`.

pub mod address;
pub mod blocking;
pub mod frame;
pub mod keyfile;
pub mod roster_file;
pub mod tls;
pub mod verified_list;
pub mod wire;

pub use rustls;

use harbourline_types::{Genesis, PeerId, Seat};
use std::io;

/// The peer with a name such as `BTC/2`.
pub fn parse_seat(genesis: &Genesis, name: &str) -> io::Result<PeerId> {
    let why = || format!("the seat {name:?} should be an asset and 0 to 3, such as BTC/2");
    let parts = name.rsplit_once('/');
    let parts =
        parts.and_then(|(symbol, n)| Some((symbol, Seat::ALL.get(n.parse::<usize>().ok()?)?)));
    let (symbol, seat) = parts.ok_or_else(|| io::Error::other(why()))?;
    Ok(PeerId::new(genesis.find_asset(symbol).map_err(io::Error::other)?.0, *seat))
}
