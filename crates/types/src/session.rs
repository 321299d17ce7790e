//! What a client and its broker say to each other. A frame holds a list of these messages.

use crate::{
    Account, ActionId, Extract, GroupId, Handover, Height, MarketId, Match, Millis, NetworkId,
    PeerId, Read, Reason, RecordRef, SignedConsent, SignedRequest,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientMessage {
    /// The broker sends the answer to each action, with what it [`crate::Record::references`],
    /// and for a few seconds any later fill in which a resting order proves to be the taker.
    Submit(Arc<SignedRequest>),
    Read(Read),
    Match(Match),
    Approve(SignedConsent),
    /// Answered by [`BrokerMessage::Fetched`] or [`BrokerMessage::Busy`] with the same token.
    Fetch {
        token: u64,
        fetch: Fetch,
    },
    Subscribe(Topic),
    Unsubscribe(Topic),
    /// Answered at once by [`BrokerMessage::Welcome`].
    Ping,
    /// Answered within a second by [`BrokerMessage::Status`], even while the peer catches up.
    Status,
    /// As `Submit`, but if no action of the request can fill because its offers are gone, the
    /// answer may be `Rejected` with `OfferGone`, and the `Gone` records in the same frame (M5).
    Claim(Arc<SignedRequest>),
    /// As `Submit`, for a request that the client has sealed (J8).
    Sealed(Arc<crate::SignedSeal>),
    /// As `Read`, of accounts that may be private. If it `follows` its one account, that account's
    /// records then reach this session's subscription for a few seconds (A3).
    ReadAs {
        read: Read,
        pass: Option<Box<crate::Pass>>,
        follows: bool,
    },
    /// As `Fetch`, of records that may be private. The answer may be [`BrokerMessage::Denied`].
    FetchAs {
        token: u64,
        fetch: Fetch,
        credentials: Box<crate::Credentials>,
    },
    /// Answered at once by [`BrokerMessage::Locks`].
    Locks,
    /// As `Sealed`, from a client that cannot read the seal. From now on the session also gets
    /// [`BrokerMessage::Opened`] for its seals.
    Relay(Arc<crate::SignedSeal>),
    Motion(Box<crate::SignedMotion>),
    /// Asks for room for so many actions, before they are signed. Answered by [`BrokerMessage::Room`].
    WantRoom {
        token: u64,
        group: GroupId,
        actions: u16,
    },
    /// The seal that comes next, whose first action has this id, holds only cancels and their like.
    Cancels(ActionId),
}

impl ClientMessage {
    /// Set in the token of a `WantRoom` whose request will be sealed. A broker of format 6 only echoes it.
    pub const TO_TAKE: u64 = 1 << 63;
}

/// A request for certified history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    pub group: GroupId,
    pub height: Height,
    pub select: Select,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Select {
    /// These records of the commit, ascending.
    Records(Vec<u32>),
    /// Whole commits from the height upward: as many as fit one answer, up to this number. Of a
    /// commit that no frame could hold, the first part.
    Commits(u32),
    /// The records that concern the account, from the height back along its chain of
    /// [`crate::AccountChange`]s: as many commits as fit one answer, up to `commits`.
    Account { account: Account, commits: u32 },
    /// The market's [`crate::Depth`] records, from the one at the index `newest` back along their
    /// chain: as many commits as fit one answer, up to `commits`.
    Deltas { market: MarketId, newest: u32, commits: u32 },
    /// The records with this mention, from the height upward: as many commits as fit one answer.
    /// Nothing shows that none is left out, so the asker may say which member is to be asked first.
    Mentions { mention: crate::Mention, seat: Option<crate::Seat> },
    /// The next [part](crate::limits::is_full_part) of the commit, from the record at `first`.
    Part { first: u32 },
    /// As `Records`, less those that the asker may not see.
    Among(Vec<u32>),
    /// The commit's [`crate::Claimed`] records on an offer, or if it has none its last public record.
    Public { claims_on: Option<ActionId> },
}

impl Fetch {
    /// The deltas of `market` from the one at `newest` back.
    pub fn deltas(market: MarketId, newest: RecordRef, commits: u32) -> Fetch {
        let RecordRef { group, height, index } = newest;
        Fetch { group, height, select: Select::Deltas { market, newest: index, commits } }
    }
}

/// A stream of certified records from one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Topic {
    pub group: GroupId,
    pub feed: Feed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Feed {
    /// The market's [`crate::Depth`] records.
    Market(MarketId),
    /// The records that concern the account.
    Account(Account),
    /// The group's [`crate::Record::Gone`] records.
    Gone,
    /// The same for all the groups that this one relays for. Only peers can follow it.
    GoneInRun,
}

/// Only extracts prove anything. The rest are the broker's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BrokerMessage {
    /// The first message of a session, and the answer to a ping.
    Welcome { network: NetworkId, peer: PeerId, time: Millis, ready: bool },
    /// Records that this session waits for or subscribes to, with those that they reference. A
    /// reference that is missing here must be fetched.
    Extracts(Vec<Extract>),
    /// These actions or reads were not passed on. Another copy of them may still run.
    Rejected { ids: Vec<ActionId>, reason: Reason },
    /// Empty if a quorum of members say that they do not have it.
    Fetched { token: u64, extracts: Vec<Extract> },
    /// A group's handovers so far, sent to each session for every group past its first epoch.
    Lineage(Vec<Handover>),
    /// The broker is closing the session.
    Goodbye(Reason),
    /// The peer's own account of its health, as JSON.
    Status(String),
    /// The fetch was not served: the broker or the members are busy or out of reach. That history
    /// may well exist.
    Busy { token: u64 },
    /// Two members will not serve the fetch to this asker.
    Denied { token: u64, reason: Reason },
    /// The locks of each group for which the broker has them (J2).
    Locks(Vec<crate::SignedLocks>),
    /// The seal of this [name](crate::Seal::name) has its place, and held `request`. This comes
    /// before the answers (A7).
    Opened { name: crate::Digest, request: Arc<SignedRequest> },
    /// Three members lack that history. The fourth may keep it, but is down or cannot give it now.
    /// A session of an older wire gets [`BrokerMessage::Busy`].
    Away { token: u64 },
    /// This granted key may see no commit of the account's stream from the time `ends` on. It comes
    /// before any such commit, for a session that passes one stream on to several keys (A3).
    Expiry { topic: Topic, key: crate::PublicKey, ends: Millis },
    /// This group has joined, so the founding groups are worth asking about it (L7).
    Newcomer(GroupId),
    /// From now on, orders wait for room at this broker for these groups and no others.
    Crowded(Vec<GroupId>),
    /// Unless it is refused, the actions will not wait if they come within half a second.
    Room { token: u64, refusal: Option<Reason> },
}
