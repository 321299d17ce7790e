//! Orders requests against the stops and revocations that they may have been signed before, with no
//! clock. Remembers each stop for as long as an order could cite less (O8).

use crate::accounts::Accounts;
use crate::actions::Verdict;
use crate::context::Context;
use crate::tables::{Expiring, keyed};
pub use harbourline_types::Serial;
use harbourline_types::{
    Account, Action, GroupId, Height, KeyMark, MarketId, Millis, PublicKey, Reason, Request,
};
use serde::{Deserialize, Serialize};

/// The sessions whose stops of one market are kept. An older one's height is below all of theirs.
const SESSIONS: usize = 4;

/// No network has this market. Its stops stand for revocations by owners that have no settings.
const KEYS: MarketId = MarketId(u16::MAX as u64);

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
    signer: KeyMark,
    height: Height,
    time: Millis,
}

impl Stop {
    /// A session that numbers its requests from the start again is barred only for a time. A key
    /// can sign in any session, so once it `is_revoked` its numbers bar nothing.
    fn precedes(
        &self,
        cx: &Context,
        signed: Signing,
        is_revoked: impl Fn(KeyMark) -> bool,
    ) -> bool {
        signed.follows(self.by, self.height)
            || signed.seen >= self.height
                && (self.time.saturating_add(cx.citation_life()) <= cx.now
                    || is_revoked(self.signer))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stopped {
    owner: Account,
    /// Oldest first.
    stops: Vec<Stop>,
}

keyed!(Stopped, owner: Account);

/// Filed by the group's uptime at the account's latest stop. An order's lookup tries each of the few buckets.
#[derive(Clone, Debug, Default)]
pub struct Stops(pub Expiring<Stopped, 65_536>);

impl Stops {
    fn add(
        &mut self,
        cx: &Context,
        height: Height,
        owner: Account,
        market: Option<MarketId>,
        (by, signer): (Serial, KeyMark),
    ) {
        let mut stops = self.0.search(&owner).map_or(Vec::new(), |known| known.stops.clone());
        let is_alike = |old: &Stop| old.market == market;
        let is_own = |old: &Stop| {
            is_alike(old) && old.signer == signer && (old.by == by || old.by.follows(by).is_some())
        };
        let is_full = stops.iter().filter(|old| is_alike(old)).count() >= SESSIONS;
        let oldest = stops.iter().position(is_alike).filter(|_| is_full);
        let own = stops.iter().position(is_own);
        let by = own.map_or(by, |at| by.or_later(stops[at].by));
        own.or(oldest).map(|at| stops.remove(at));
        stops.push(Stop { market, by, signer, height, time: cx.now });
        self.0.put(cx.citations.uptime(), Stopped { owner, stops });
    }

    /// Whether a grant may have been signed before a revocation that is remembered here.
    fn bars_grant(&self, cx: &Context, owner: &Account, grant: Signing) -> bool {
        let mut stops = self.0.search(owner).into_iter().flat_map(|known| &known.stops);
        stops.any(|stop| stop.market == Some(KEYS) && !stop.precedes(cx, grant, |_| false))
    }
}

impl Accounts {
    pub fn note_stop(
        &mut self,
        cx: &Context,
        height: Height,
        owner: Account,
        market: Option<MarketId>,
        by: (Serial, KeyMark),
    ) {
        self.stops.add(cx, height, owner, market, by);
    }

    /// Notes a revocation by an owner that has no settings to keep it in.
    pub fn note_revocation(
        &mut self,
        cx: &mut Context,
        height: Height,
        owner: Account,
        by: Serial,
    ) {
        self.note_stop(cx, height, owner, Some(KEYS), (by, KeyMark::OWNER));
        cx.citations.note_unkept_revocation(height);
    }

    /// The height and time of the last revocation by `owner` that may have been of `key`, or zeros.
    pub fn last_revocation(&self, owner: &Account, key: &PublicKey) -> (Height, Millis) {
        let stops = self.stops.0.search(owner).into_iter().flat_map(|known| &known.stops);
        let unkept = stops.filter(|it| it.market == Some(KEYS)).map(|it| (it.height, it.time));
        let kept = self.settings_of(owner).map(|it| it.last_revocation(key));
        unkept.chain(kept).max().unwrap_or_default()
    }

    /// Refuses an order that may have been signed before a stop which is remembered.
    pub fn check_stops(
        &self,
        cx: &Context,
        owner: &Account,
        order: &Action,
        signed: Signing,
    ) -> Verdict {
        let is_in = |market| order.limits().any(|limit| limit.market == market);
        let is_revoked = |key| self.settings_of(owner).is_some_and(|it| it.has_revoked(key));
        let bars =
            |stop: &Stop| stop.market.is_none_or(is_in) && !stop.precedes(cx, signed, is_revoked);
        let is_barred =
            self.stops.0.search(owner).is_some_and(|known| known.stops.iter().any(bars));
        if is_barred { Err(Reason::Stopped) } else { Ok(()) }
    }

    /// Refuses a grant of `key` that may have been signed before its revocation.
    pub fn order_grant(
        &self,
        cx: &Context,
        owner: &Account,
        key: &PublicKey,
        signed: Signing,
    ) -> Verdict {
        let is_barred = self.settings_of(owner).is_some_and(|it| it.bars_grant(key, signed))
            || self.stops.bars_grant(cx, owner, signed);
        if is_barred { Err(Reason::Superseded) } else { cx.citations.check_lasting(signed.seen) }
    }
}
