//! What peers say to each other. A frame is any number of these messages, back to back.

use harbourline_types::codec::{DecodeError, Frame};
use harbourline_types::{
    ActionId, Bytes, Credentials, Extract, Fetch, GroupId, Handover, Height, Input, Micros, Pass,
    PeerId, Read, Reason, SEATS, Topic,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Ordering, between members of one group.
    Replica(harbourline_replica::Message),
    /// For the receiver to order or, from its own group, to pass on to the input's group.
    Input(Input),
    /// Records that the receiver waits for or subscribes to.
    Extracts(Vec<Extract>),
    /// These inputs were not ordered.
    Rejected {
        ids: Vec<ActionId>,
        reason: Reason,
    },
    /// Starts or renews subscriptions, which lapse unless renewed.
    Subscribe(Vec<Topic>),
    /// The group's records are flowing to the sender, and so to its subscribers.
    Subscribed(GroupId),
    Fetch {
        token: u64,
        fetch: Fetch,
        credentials: Option<Box<Credentials>>,
    },
    Fetched {
        token: u64,
        extracts: Vec<Extract>,
    },
    /// A group's handovers so far.
    Lineage(Vec<Handover>),
    /// The fetch was not served, which says nothing of whether that history exists.
    Busy {
        token: u64,
    },
    /// Carries the sender's clock, and is answered at once.
    Ping(Micros),
    Pong {
        sent: Micros,
        ready: bool,
    },
    /// From a gateway to its own group: its counterpart in `group` has stopped, or is back.
    Counterpart {
        group: GroupId,
        down: bool,
    },
    /// The member's own group does without it, so the spare serves its route, or no longer does (G9).
    Warning {
        member: PeerId,
        holds: bool,
    },
    /// The sender has taken over its group's stream, so the replies may need its route too.
    BackingUp,
    /// As `Input`, but the sender will take `Stale` for an answer.
    Claim(Input),
    /// The request whose first action is `id` was not ordered, because it can never fill (M5).
    Stale {
        id: ActionId,
        proofs: Vec<Extract>,
    },
    /// History that a member of the same group lacks (K5).
    Repair(RepairMessage),
    /// The same for the chronicle, whose commits are bare headers (K11).
    Chronicle(RepairMessage),
    /// To the sender's own group: how its disk is doing (K6).
    Disk(DiskReport),
    /// Answered at once with the receiver's wall clock (G5).
    AskTime,
    Time(harbourline_types::Millis),
    /// Answered with that group's locks, if the receiver has them (J2).
    WantLocks(GroupId),
    Locks(Box<harbourline_types::SignedLocks>),
    /// From a broker straight to a member, so that no gateway sees the pass or the answer (A2).
    ReadAs(Box<PrivateRead>),
    /// The fetch is of records that its credentials do not open.
    Denied {
        token: u64,
        reason: Reason,
    },
    /// The seal of this name, which the receiver passed on, has its place and held `request` (A7).
    Opened {
        name: harbourline_types::Digest,
        request: std::sync::Arc<harbourline_types::SignedRequest>,
    },
    /// From a counterpart that has just started. Answered at once, and again when the answer is yes.
    AskReach,
    /// Whether the sender's group takes fills with the receiver's (F6).
    InReach(bool),
    /// In place of an empty `Fetched`: the sender lacks that height, and these members may keep it.
    Elsewhere {
        token: u64,
        keepers: [bool; SEATS],
    },
    /// The sender has looked and lacks that history, but is too far behind to say what exists.
    Behind {
        token: u64,
    },
    /// To the sender's own group: its signature on the export of the ledger that has ended (V3).
    Export(harbourline_types::Signature),
    /// To a broker, ahead of the answer to a read that a granted key has made of `account` (A3).
    MayRead {
        read: ActionId,
        account: harbourline_types::Account,
        expiry: Box<Expiry>,
    },
    /// The input whose first action this is will be ordered, but its sender should send fewer like it.
    Held(ActionId),
}

/// From which group time on `key` may see no commit, by the ledger at the time `as_of`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Expiry {
    pub key: harbourline_types::PublicKey,
    /// The greatest time there is, if its grant has no expiry.
    pub ends: harbourline_types::Millis,
    pub as_of: harbourline_types::Millis,
}

/// A read of accounts, as [`harbourline_types::ClientMessage::ReadAs`] has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrivateRead {
    pub read: Read,
    pub pass: Option<Pass>,
    pub follows: bool,
}

/// Between members, to fill gaps in history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RepairMessage {
    /// Asks for commits from the top of `heights` down, or for the top one from byte `offset`.
    Want {
        token: u64,
        heights: Range<Height>,
        offset: u32,
        /// The size of a page.
        bytes: u32,
        /// The sender no longer waits for answers with lower tokens than this.
        oldest: u64,
    },
    /// From the top down.
    Commits { token: u64, packs: Vec<harbourline_types::io::Pack> },
    /// A piece of the top commit's encoded pack, which has `total` bytes, and `plain` once unpacked.
    Part { token: u64, total: u32, plain: u32, bytes: Bytes },
    /// The sender lacks the top commit. The highest that it has below that is just under `next_end`.
    Lacks {
        token: u64,
        next_end: Height,
        /// Whether it has the commit, but cannot read it now.
        is_unread: bool,
    },
}

/// What a member tells its group of its disk, whenever that changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    pub is_short: bool,
    /// Whether its syncs take at least half as long as slow ones.
    pub is_sluggish: bool,
    /// It has no history below this height, and is fetching none.
    pub keeps_from: Height,
    /// Whether it has fetched history since it started.
    pub has_fetched: bool,
    pub pruned_below: PrunedBelow,
}

/// The heights below which history is gone on purpose (K5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrunedBelow {
    /// From this member's disk.
    pub own: Height,
    /// From those of all four, as this member has heard.
    pub group: Height,
}

/// The messages of an untrusted frame.
pub fn decode_frame(frame: &[u8]) -> Result<Vec<PeerMessage>, DecodeError> {
    let (mut frame, mut messages) = (Frame::new(frame), Vec::new());
    while !frame.is_empty() {
        messages.push(frame.take()?);
    }
    Ok(messages)
}
