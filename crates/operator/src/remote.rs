//! Asks a peer something over a client session.

use anyhow::{Result, bail};
use harbourline_link::blocking::Session;
use harbourline_peer::Status;
use harbourline_types::{BrokerMessage, ClientMessage, Genesis, Handover, PublicKey, codec};
use std::time::Duration;

/// What a peer says. The caller must check that `key` holds the seat that it meant to ask.
pub struct Report {
    pub key: Option<PublicKey>,
    pub status: Status,
    /// The handovers that it knows, not yet verified.
    pub lineages: Vec<Vec<Handover>>,
}

/// Sends `messages` to whichever peer is at `address`, and then asks for its status.
pub fn ask(
    genesis: &Genesis,
    address: &str,
    mut messages: Vec<ClientMessage>,
    timeout: Duration,
) -> Result<Report> {
    let mut session = Session::open(address, genesis.id(), timeout)?;
    messages.push(ClientMessage::Status);
    session.send(&codec::encode(&messages))?;
    let mut lineages = Vec::new();
    loop {
        for message in codec::decode::<Vec<BrokerMessage>>(&session.receive()?)? {
            match message {
                BrokerMessage::Status(json) => {
                    let status = serde_json::from_str(&json)?;
                    return Ok(Report { key: session.key(), status, lineages });
                }
                BrokerMessage::Lineage(lineage) => lineages.push(lineage),
                BrokerMessage::Rejected { reason, .. } | BrokerMessage::Goodbye(reason) => {
                    bail!(reason)
                }
                _ => {}
            }
        }
    }
}
