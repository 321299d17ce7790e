//! What an owner has set for its account.

use harbourline_types::{Millis, PublicKey, Stamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub keys: Vec<PublicKey>,
    /// Revocations with their admit-by times, oldest first.
    pub revoked: Vec<(Millis, PublicKey)>,
    /// No grant with this admit-by time or an earlier one takes effect.
    pub no_grants_until: Millis,
    /// When the switch fires.
    pub switch: Option<Millis>,
    /// The admit-by time of the request that last set the switch.
    pub switch_as_of: Millis,
    /// When the switch's setting was signed (O5).
    pub switch_signed: Option<Stamp>,
    /// When each session's latest grant or revocation of each key was signed, in the order in which
    /// they ran. One session's are ordered exactly, so another's must not stand in for them.
    pub keys_signed: Vec<(PublicKey, Stamp)>,
    /// No grant that was signed before this takes effect. It stands for entries that were dropped.
    pub no_grants_before: Millis,
    /// The latest that the switch's setting can have been signed.
    pub switch_signed_by: Millis,
}

/// How far a signer's idea of the group's time may trail, since it comes from headers in transit.
const STAMP_LAG_MS: Millis = 500;

/// Changes of keys remembered one by one, and the same for an account that holds less than a bond.
/// Past this, the oldest bars all grants as old as it.
const MAX_REMEMBERED: usize = 64;
const MAX_REMEMBERED_UNBACKED: usize = 2;

/// When a setting was signed and until when it could be admitted. Requests in the first form say
/// only the second, so they are ordered by that, and otherwise taken as signed on arrival.
#[derive(Clone, Copy)]
pub struct Signed {
    pub stamp: Option<Stamp>,
    pub admit_by: Millis,
    pub now: Millis,
    pub is_backed: bool,
}

impl Signed {
    fn most_remembered(self) -> usize {
        if self.is_backed { MAX_REMEMBERED } else { MAX_REMEMBERED_UNBACKED }
    }

    fn as_kept(self) -> Stamp {
        let stamp = self.stamp.unwrap_or(Stamp { time: self.now, session: 0, sequence: 0 });
        Stamp { time: stamp.time_seen_at(self.now), ..stamp }
    }

    /// The same, as late as it can have been signed.
    pub fn at_the_latest(self) -> Signed {
        let latest = |time: Millis| time.saturating_add(STAMP_LAG_MS).min(self.now).max(time);
        Signed { stamp: self.stamp.map(|it| Stamp { time: latest(it.time), ..it }), ..self }
    }
}

impl Settings {
    /// Notes a setting of the switch, unless one that was signed later has run. One that would
    /// turn the switch on or off must be later for certain.
    pub fn order_switch(&mut self, arms: bool, signed: Signed) -> bool {
        let reverses = arms != self.switch.is_some();
        let last = self.switch_signed.map(|last| match reverses {
            true => Stamp { time: self.switch_signed_by, ..last },
            false => last,
        });
        let is_superseded = match signed.stamp {
            Some(stamp) => last.is_some_and(|last| stamp.precedes(&last)),
            None => signed.admit_by < self.switch_as_of,
        };
        if !is_superseded {
            (self.switch_as_of, self.switch_signed) = (signed.admit_by, Some(signed.as_kept()));
            self.switch_signed_by = signed.at_the_latest().as_kept().time;
        }
        !is_superseded
    }

    /// Whether a change of `key` that was signed later has run.
    pub fn has_later_change(&self, key: &PublicKey, signed: Signed) -> bool {
        let mut changes = self.keys_signed.iter().filter(|(changed, _)| changed == key);
        signed.stamp.is_some_and(|stamp| changes.any(|(_, last)| stamp.precedes(last)))
    }

    /// Whether a revocation of `key` may have been signed after this grant.
    pub fn bars_grant(&self, key: &PublicKey, signed: Signed) -> bool {
        let overtook =
            |(time, revoked): &(Millis, PublicKey)| revoked == key && *time >= signed.admit_by;
        match signed.stamp {
            Some(stamp) => stamp.time < self.no_grants_before || self.has_later_change(key, signed),
            None => signed.admit_by <= self.no_grants_until || self.revoked.iter().any(overtook),
        }
    }

    pub fn note_change(&mut self, key: PublicKey, signed: Signed) {
        let new = signed.as_kept();
        let is_its =
            |(changed, old): &mut (PublicKey, Stamp)| (*changed, old.session) == (key, new.session);
        let old =
            self.keys_signed.extract_if(.., is_its).next().filter(|(_, old)| new.precedes(old));
        self.keys_signed.push(old.unwrap_or((key, new)));
        while self.keys_signed.len() > signed.most_remembered() {
            self.no_grants_before = self.no_grants_before.max(self.keys_signed.remove(0).1.time);
        }
    }

    /// Whether it remembers changes of keys, and no request from before any of them can still run.
    pub fn has_stale_changes(&self, now: Millis, validity: Millis) -> bool {
        let signed = self.keys_signed.iter().map(|(_, stamp)| stamp.time.saturating_add(validity));
        signed
            .chain(self.revoked.iter().map(|(time, _)| *time))
            .max()
            .is_some_and(|last| last < now)
    }

    pub fn forget_changes(&mut self) {
        (self.keys_signed, self.revoked) = Default::default();
    }

    pub fn revoke(&mut self, key: PublicKey, signed: Signed) {
        self.keys.retain(|granted| *granted != key);
        self.note_change(key, signed);
        self.revoked.retain(|(time, _)| *time >= signed.now);
        self.revoked.push((signed.admit_by, key));
        self.revoked.sort_unstable();
        while self.revoked.len() > signed.most_remembered() {
            self.no_grants_until = self.no_grants_until.max(self.revoked.remove(0).0);
        }
    }
}
