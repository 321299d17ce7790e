//! The record of a run: all that the clients sent and got, the final state, and the faults.

use crate::evidence::Certified;
use crate::wire::{Bytes, Digest, Genesis, Id, Key, Member, Query, Ref, Request};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant, SystemTime};

/// Microseconds since 1970. It never runs backwards.
pub fn now_us() -> u64 {
    static START: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    (START.0 + START.1.elapsed()).as_micros() as u64
}

/// Milliseconds since 1970.
pub fn now_ms() -> u64 {
    now_us() / 1000
}

/// One HTTP call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub broker: usize,
    pub sent_us: u64,
    pub back_us: u64,
    pub reply: Reply,
}

/// What came back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The broker gave an answer, and these records verified.
    Answer(Vec<Certified>),
    /// An error, a lost connection, or the broker's word that it does not know.
    Unknown(String),
    /// The broker gave evidence that does not verify.
    False(String),
}

impl Call {
    /// The verified records.
    pub fn records(&self) -> &[Certified] {
        if let Reply::Answer(records) = &self.reply { records } else { &[] }
    }
}

/// A time in which some groups could reach neither their partners nor a panel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub from_ms: u64,
    pub to_ms: u64,
    /// Empty for all groups.
    pub groups: Vec<u16>,
}

/// One commit of a group's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    pub height: u64,
    pub time: u64,
    pub digest: Digest,
    pub previous: Digest,
}

/// One entry of the record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// `alone` says that nobody else trades, so the clients' and the funder's money must add up.
    Start {
        genesis: Genesis,
        accounts: Vec<Key>,
        funder: Key,
        alone: bool,
    },
    /// A request of one action was signed.
    Signed(Request),
    /// It was posted. `early` says that the client allowed an early refusal.
    Posted {
        id: Id,
        early: bool,
        call: Call,
    },
    Read {
        group: u16,
        nonce: Bytes<16>,
        query: Query,
        call: Call,
    },
    /// An account's whole history in one group, oldest first, fetched at the end.
    History {
        account: Key,
        group: u16,
        records: Vec<Certified>,
    },
    /// The claims on an offer, oldest first, fetched at the end.
    Claims {
        offer: Id,
        records: Vec<Certified>,
    },
    /// A fault that the harness applied and undid. `problem` says if a peer then did not recover.
    Fault {
        kind: String,
        peers: Vec<usize>,
        from_ms: u64,
        to_ms: u64,
        problem: Option<String>,
    },
    Outage(Outage),
    /// Something that should have worked did not.
    Problem(String),
    /// The final state is all there.
    End,
    /// An ioc was sent for the only offer of its market, which failing sweeps were tying up.
    Siege {
        offer: Id,
        ioc: Id,
    },
    /// These claims were sent at once, for offers that nobody else wanted. Each offer is in another group.
    Contest {
        offers: Vec<Id>,
        claims: Vec<Id>,
    },
    /// Two takes of one whole offer were sent at once, each by a route through this seat of the paying group.
    DeadHeat([(u16, Id); 2]),
    /// No member of this group was running, and each then started on a disk that held a checkpoint.
    Restored {
        group: u16,
        at_ms: u64,
    },
    /// Every peer's clock was put forward for good, and the clients' was not.
    Stepped {
        at_ms: u64,
        by_ms: u64,
    },
    /// This action spends no more than a certificate has just given its owner.
    Covered(Id),
    /// Three operators approved this member for a seat.
    Replaced {
        group: u16,
        member: Member,
    },
    /// A group's commits from the first, fetched at the end, and the members that its handovers have seated.
    Chain {
        group: u16,
        links: Vec<Link>,
        newcomers: Vec<Member>,
    },
    /// The command line showed this balance to a trader who knew only members that had been retired, and were running.
    Glance {
        account: Key,
        group: u16,
        sent_us: u64,
        free: u64,
        escrowed: u64,
    },
    /// The command line made a proof or a statement at the end, and verified it.
    Proved {
        what: String,
        problem: Option<String>,
    },
    /// An account's balances were read in all groups at once, and the broker said that they show no fill by halves.
    Whole {
        account: Key,
        call: Call,
    },
    /// Someone other than an owner asked in a private network. `shown` has the accounts that the reply names.
    Pried {
        asker: Asker,
        path: String,
        sent_us: u64,
        shown: Vec<Key>,
        error: Option<String>,
    },
    /// Where a group's commits admit the clients' kind of request, fetched at the end.
    Admissions(Vec<Admission>),
    Decided(Decision),
    /// The messages, books' moves, answers and fills' ends in one group's commits, oldest first, fetched at the end.
    Steps(Vec<Certified>),
    /// The peers' machine held up a small job of the harness's own, which needs no peer.
    Stall {
        from_ms: u64,
        to_ms: u64,
    },
}

/// A group's operators moved a change to a market, until one of them was told that it had been made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Decision {
    pub market: u64,
    pub group: u16,
    pub change: Change,
    pub from_us: u64,
    /// `u64::MAX` if none was told.
    pub to_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Open,
    Halt,
    Resume,
    Delist,
}

/// A request of one action was admitted by its own group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub id: Id,
    pub at: Ref,
    pub time: u64,
}

/// Who asked about an account that is not its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Asker {
    /// It showed no pass, and asked for what is served to anyone.
    Public,
    /// It showed no pass, or that of a key which nobody has granted.
    Stranger,
    /// Its grant had been acknowledged, and its revocation was not yet signed.
    Viewer,
    /// Its revocation had been acknowledged.
    Revoked,
}

/// Appends events to a file, from any thread.
pub struct Log(Mutex<File>);

impl Log {
    pub fn create(path: &Path) -> Result<Self> {
        Ok(Self(Mutex::new(
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?,
        )))
    }

    pub fn write(&self, event: &Event) {
        let frame = postcard::to_stdvec_cobs(event).expect("events always encode");
        self.0.lock().unwrap().write_all(&frame).expect("cannot write the record");
    }
}

/// Reads a record.
pub fn read(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let decode = |frame: std::io::Result<Vec<u8>>| {
        postcard::from_bytes_cobs(&mut frame?)
            .with_context(|| format!("{} is not a whole record", path.display()))
    };
    BufReader::new(file).split(0).map(decode).collect()
}

/// The first event, but for stalls of the machine, which may come before it.
pub fn start_of(events: &[Event]) -> Option<&Event> {
    events.iter().find(|event| !matches!(event, Event::Stall { .. }))
}
