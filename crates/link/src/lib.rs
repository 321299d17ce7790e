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
