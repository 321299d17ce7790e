//! WebAssembly has no TCP, so a client there needs [`crate::ByUrl`].

use bytes::Bytes;
use harbourline_types::{NetworkId, PublicKey, notice::Mismatch};
use std::io;
use tokio::sync::mpsc;

pub enum Session {}

#[expect(dead_code)]
pub enum Dialled {
    Broker(Session),
    Stranger(Bytes),
    Unfit(Mismatch),
}

pub async fn dial(_: &NetworkId, _: &str, _: Option<PublicKey>) -> io::Result<Dialled> {
    Err(io::ErrorKind::Unsupported.into())
}

impl Session {
    pub async fn converse<F>(self, _: mpsc::Receiver<Bytes>, _: F) -> io::Result<()> {
        match self {}
    }
}
