//! Orders requests against the stops and revocations that they may have been signed before, with no
//! clock. Remembers each stop for as long as such an order could still arrive (O8).

use crate::tables::{Expiring, Keyed};
use harbourline_types::{Account, GroupId, Height, MarketId, Millis, Request, Stamp};
use serde::{Deserialize, Serialize};

/// The sessions whose stops of one market are kept. An older one's height is below all of theirs.
const SESSIONS: usize = 4;

/// No network has this market. Its stops stand for revocations by owners that have no settings.
pub const KEYS: MarketId = MarketId(u16::MAX);

/// A request's place among its session's. Every offer has one, so it is packed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(Rust, packed(4))]
pub struct Serial {
    session: u32,
    /// One more than the stamp's sequence number; zero if there is no session.
    place: u64,
}

impl From<Serial> for crate::rows::Session {
    fn from(Serial { session, place }: Serial) -> Self {
        (session, place)
    }
}

impl From<crate::rows::Session> for Serial {
    fn from((session, place): crate::rows::Session) -> Serial {
        Serial { session, place }
    }
}

impl Serial {
    pub fn of(stamp: Option<Stamp>) -> Serial {
        let of = |it: Stamp| Serial { session: it.session, place: it.sequence.saturating_add(1) };
        stamp.map(of).unwrap_or_default()
    }

    /// Whether it was signed with `other` or later; `None` unless one session signed both.
    pub fn follows(self, other: Serial) -> Option<bool> {
        let (ours, theirs) = (self.place, other.place);
        (self.session == other.session && ours > 0 && theirs > 0).then_some(ours >= theirs)
    }

    /// The later of two of one session.
    pub fn or_later(self, other: Serial) -> Serial {
        if other.follows(self) == Some(true) { other } else { self }
    }
}

/// What a request shows of when it was signed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Signing {
    pub serial: Serial,
    /// The height of this group that its signer had seen.
    pub seen: Height,
}

impl Signing {
    /// As `group` reads it in the commit at `height`, which no honest signer can have seen.
    pub fn of(request: &Request, group: GroupId, height: Height) -> Signing {
        let seen = Some(request.seen.of(group)).filter(|seen| *seen < height);
        Signing { serial: Serial::of(request.stamp), seen: seen.unwrap_or(0) }
    }

    /// Whether it is certain to have been signed after what `by` signed, which ran at `height`.
    pub fn follows(self, by: Serial, height: Height) -> bool {
        self.serial.follows(by).unwrap_or(self.seen >= height)
    }
}

/// One session's latest stop, or the switch's, in one market or in all.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Stop {
    market: Option<MarketId>,
    by: Serial,
    height: Height,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stopped {
    owner: Account,
    /// Oldest first.
    stops: Vec<Stop>,
}

impl Keyed for Stopped {
    type Key = Account;

    fn key(&self) -> &Account {
        &self.owner
    }
}

/// Filed by the time of the account's latest stop. An order's lookup tries each of the few buckets.
#[derive(Debug, Default)]
pub struct Stops(pub Expiring<Stopped, 65_536>);

impl Stops {
    pub fn add(
        &mut self,
        (now, height): (Millis, Height),
        owner: Account,
        market: Option<MarketId>,
        by: Serial,
    ) {
        let mut stops = self.0.search(&owner).map_or(Vec::new(), |known| known.stops.clone());
        let is_alike = |old: &Stop| old.market == market;
        let is_own = |old: &Stop| is_alike(old) && (old.by == by || old.by.follows(by).is_some());
        let is_full = stops.iter().filter(|old| is_alike(old)).count() >= SESSIONS;
        let oldest = stops.iter().position(is_alike).filter(|_| is_full);
        let replaced = stops.iter().position(is_own).or(oldest).map(|at| stops.remove(at).by);
        stops.push(Stop { market, by: by.or_later(replaced.unwrap_or(by)), height });
        self.0.put(now, Stopped { owner, stops });
    }

    /// Whether a grant may have been signed before a revocation that is remembered here.
    pub fn bars_grant(&self, owner: &Account, grant: Signing) -> bool {
        let mut stops = self.0.search(owner).into_iter().flat_map(|known| &known.stops);
        stops.any(|stop| stop.market == Some(KEYS) && !grant.follows(stop.by, stop.height))
    }

    /// Whether an order in the markets that `is_in` picks may have been signed before a stop.
    pub fn bars(&self, owner: &Account, order: Signing, is_in: impl Fn(MarketId) -> bool) -> bool {
        let mut stops = self.0.search(owner).into_iter().flat_map(|known| &known.stops);
        stops.any(|stop| stop.market.is_none_or(&is_in) && !order.follows(stop.by, stop.height))
    }
}
