//! Asks a peer something over a client session.

use anyhow::{Result, bail};
use harbourline_link::blocking::Session;
use harbourline_peer::Status;
use harbourline_types::{
    ActionId, BrokerMessage, ClientMessage, Extract, Genesis, GroupId, Handover, PublicKey, Query,
    Read, Reading, Reason, SecretKey, Tag, Verifier, codec,
};
use serde::Serialize;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

/// How far a peer's clock is ahead of this machine's, give or take.
#[derive(Clone, Copy, Serialize)]
pub struct Clock {
    pub offset_ms: i64,
    pub within_ms: u64,
}

impl Clock {
    /// `reading` was made at some time between `asked` and now.
    fn of(reading: u64, asked: Instant) -> Option<Clock> {
        let half = asked.elapsed() / 2;
        let here = SystemTime::UNIX_EPOCH.elapsed().ok()?.saturating_sub(half).as_millis() as u64;
        Some(Clock {
            offset_ms: reading.checked_signed_diff(here)?,
            within_ms: half.as_millis() as u64,
        })
    }
}

/// What a peer says. The caller must check that `key` holds the seat that it meant to ask.
pub struct Report {
    pub key: Option<PublicKey>,
    pub status: Status,
    pub clock: Option<Clock>,
    /// The handovers that it knows, not yet verified.
    pub lineages: Vec<Vec<Handover>>,
}

/// Sends `messages` to whichever peer is at `address`, and then asks for its status.
pub fn ask(
    genesis: &Genesis,
    address: &str,
    messages: Vec<ClientMessage>,
    timeout: Duration,
) -> Result<Report> {
    converse(Session::open(address, genesis.id(), timeout)?, messages)
}

/// The same for the holder of that peer's `key`, who gets in though it has no room for clients.
pub fn ask_own(
    genesis: &Genesis,
    (address, key): (&str, &SecretKey),
    messages: Vec<ClientMessage>,
    timeout: Duration,
) -> Result<Report> {
    // A peer that has yet to be upgraded knows only the clients' way in.
    match ask(genesis, address, messages.clone(), timeout) {
        Err(error) if error.is::<Full>() => {
            let mut session = Session::open_as(address, genesis.id(), key, timeout)?;
            session.send(&harbourline_node::admin::operator_greeting())?;
            converse(session, messages).map_err(|why| why.context(Full))
        }
        report => report,
    }
}

/// Has the peer at `address` bring a certified answer to `query` from `group`.
pub fn read(
    genesis: &Arc<Genesis>,
    address: &str,
    (group, query): (GroupId, Query),
    timeout: Duration,
) -> Result<Reading> {
    let mut session = Session::open(address, genesis.id(), timeout)?;
    let id = ActionId { admit_by: 0, group, tag: Tag(rand::random()) };
    session.send(&codec::encode(&vec![ClientMessage::Read(Read { id, query })]))?;
    let mut verifier = Verifier::new(genesis.clone());
    loop {
        for message in codec::decode::<Vec<BrokerMessage>>(&session.receive()?)? {
            let BrokerMessage::Extracts(extracts) = message else { continue };
            let valid = extracts.iter().filter(|extract| verifier.all_valid([*extract]));
            for (at, record) in valid.flat_map(Extract::decoded) {
                if let Some(answer) = record.reading().filter(|it| it.id == id && at.group == group)
                {
                    return Ok(answer.reading.clone());
                }
            }
        }
    }
}

/// The peer runs, but takes no more clients.
#[derive(Debug)]
pub struct Full;

impl std::fmt::Display for Full {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(
            "overloaded: it has all the clients that `sessions` or `sessions_per_address` allows",
        )
    }
}

fn converse(mut session: Session, mut messages: Vec<ClientMessage>) -> Result<Report> {
    messages.push(ClientMessage::Status);
    let asked = Instant::now();
    session.send(&codec::encode(&messages))?;
    let mut lineages = Vec::new();
    loop {
        for message in codec::decode::<Vec<BrokerMessage>>(&session.receive()?)? {
            match message {
                BrokerMessage::Status(json) => {
                    let status: Status = serde_json::from_str(&json)?;
                    let clock = Clock::of(status.clock_ms, asked);
                    return Ok(Report { key: session.key(), status, clock, lineages });
                }
                BrokerMessage::Lineage(lineage) => lineages.push(lineage),
                BrokerMessage::Goodbye(Reason::Overloaded) => bail!(Full),
                BrokerMessage::Rejected { reason, .. } | BrokerMessage::Goodbye(reason) => {
                    bail!(reason)
                }
                _ => {}
            }
        }
    }
}
