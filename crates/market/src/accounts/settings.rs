//! What an owner has set for its account, and what keeps an earlier request from undoing that (O5).

use crate::accounts::revoked::Revoked;
use crate::accounts::rights::TradingKey;
use crate::accounts::session_switches::SessionSwitch;
use crate::accounts::spending::Spending;
use crate::accounts::stops::{Serial, Signing};
use harbourline_types::{Height, KeyMark, Millis, PublicKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub keys: Vec<TradingKey>,
    /// When the switch fires.
    pub switch: Option<Millis>,
    /// When that was last decided, unless an upgrade has come since.
    pub switch_set_at: Millis,
    switch_set: SwitchSet,
    /// In a founder, while the switch is armed for all assets, and from its firing until it is set again (L9).
    pub for_all_assets: Option<ForAllAssets>,
    /// In a newcomer, each founder's last word of such a firing.
    pub fired_in: Vec<Lapse>,
    /// When their word last fired it here.
    pub heeded_at: Millis,
    /// Where another session set the switch, if the last one has renewed it without having seen that.
    unseen_setting: Height,
    /// Soonest first.
    pub session_switches: Vec<SessionSwitch>,
    /// Each session's latest change of each key, in the order in which they ran. One session's are
    /// ordered exactly, so another's must not stand in for them.
    changes: Vec<Change>,
    /// A grant must cite this height, however long ago it was. It stands for the changes that were dropped.
    dropped_through: Height,
    /// The time of that commit.
    dropped_by: Millis,
    /// When the last change ran.
    changed_at: Millis,
    /// Keys that may only read (A2). None of them is in `keys`.
    pub viewers: Vec<Viewer>,
    /// When it will have earned back the grants that it made with no funds.
    pub grants_owed_until: Millis,
    /// The owner's last withdrawal of the passes that its own key has signed (A2).
    pub passes_withdrawn: Option<harbourline_types::Withdrawal>,
    /// Whether it is a reserve that takes no more transfers (O7).
    pub is_closed: bool,
    /// The account that has then taken its place.
    pub heir: Option<super::AccountNo>,
    pub revoked: Revoked,
    pub spending: Spending,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ForAllAssets {
    /// The granted key of the last arming, if it had one.
    pub signer: Option<PublicKey>,
    pub armed_at: Millis,
    pub fired_at: Option<Millis>,
}

/// The time from a switch's firing in a founder until it was set there again, by that founder's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lapse {
    pub founder: harbourline_types::GroupId,
    pub from: Millis,
    pub until: Option<Millis>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Viewer {
    pub key: PublicKey,
    /// Who signed its last grant, and where that ran. Any rights must be signed later (O5).
    pub granted: (Serial, Height),
}

impl Viewer {
    pub fn new(key: PublicKey) -> Viewer {
        Viewer { key, granted: Default::default() }
    }

    pub fn was_granted_before(&self, signed: Signing) -> bool {
        signed.follows(self.granted.0, self.granted.1)
    }
}

/// The switch's last setting.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SwitchSet {
    pub by: Serial,
    pub signer: KeyMark,
    pub height: Height,
    pub after_ms: Option<Millis>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Change {
    pub key: PublicKey,
    pub by: Serial,
    /// Where this session last revoked the key; zero if it has not.
    pub revoked_at: Height,
    pub revoked_by: Millis,
}

/// Changes of keys remembered one by one, and the same for an account that holds less than a bond.
const MAX_REMEMBERED: usize = 64;
const MAX_REMEMBERED_UNBACKED: usize = 2;
/// History keeps each change of a key. So an account with no funds has this many grants, and earns
/// one back in this time. A revocation needs a grant before it, and is never refused.
const FREE_GRANTS: u64 = 64;
const FREE_GRANT_MS: Millis = 6 * 3_600_000;

impl super::Accounts {
    /// Says whether it was open.
    pub fn close(&mut self, reserve: &PublicKey) -> bool {
        let account = self.enter(reserve);
        !std::mem::replace(&mut self.settings_mut(account).is_closed, true)
    }

    /// Whether the session `by` has already set the owner's switch so, and it has not fired since.
    pub fn only_renews(&self, owner: &PublicKey, by: Serial, after_ms: Option<Millis>) -> bool {
        match self.settings_of(owner).filter(|it| it.switch.is_some()).map(|it| it.switch_set) {
            Some(last) => last.after_ms == after_ms && by.follows(last.by).is_some(),
            None => after_ms.is_none(),
        }
    }

    pub fn is_closed(&self, reserve: &PublicKey) -> bool {
        self.settings_of(reserve).is_some_and(|it| it.is_closed)
    }
}

impl Settings {
    pub fn has_free_grant(&self, now: Millis) -> bool {
        self.grants_owed_until.saturating_sub(now) <= (FREE_GRANTS - 1) * FREE_GRANT_MS
    }

    pub fn use_free_grant(&mut self, now: Millis) {
        self.grants_owed_until = self.grants_owed_until.max(now).saturating_add(FREE_GRANT_MS);
    }

    /// How many keys it has granted, of both kinds.
    pub fn granted(&self) -> usize {
        self.keys.len() + self.viewers.len()
    }

    pub fn has_granted(&self, key: &PublicKey) -> bool {
        self.trading_key(key).is_some() || self.viewer(key).is_some()
    }

    pub fn trading_key(&self, key: &PublicKey) -> Option<&TradingKey> {
        self.keys.iter().find(|it| it.key == *key)
    }

    /// Whether a key that has acted for the account may do so no longer.
    pub fn has_revoked(&self, signer: KeyMark) -> bool {
        signer != KeyMark::OWNER && self.keys.iter().all(|it| KeyMark::of(&it.key) != signer)
    }

    pub fn viewer(&self, key: &PublicKey) -> Option<&Viewer> {
        self.viewers.iter().find(|it| it.key == *key)
    }

    /// Whether `key` has a grant of either kind that has not expired.
    pub fn lets_read(&self, key: &PublicKey, now: Millis) -> bool {
        self.trading_key(key).is_some_and(|it| !it.rights.have_expired(now))
            || self.viewer(key).is_some()
    }

    /// The upgrade from format 2 gave a height to every account with settings, so that shows nothing.
    pub fn has_set_switch(&self) -> bool {
        self.switch_set.by != Serial::default()
    }

    /// Notes a setting of the switch, unless it may have been signed before the last. Two sessions'
    /// armings for the same time need no order, so each may renew the other's.
    pub fn order_switch(&mut self, seen: Height, new: SwitchSet) -> bool {
        let last = self.switch_set;
        let renews = self.switch.is_some() && new.after_ms == last.after_ms;
        // A key can sign in any session, so a revoked one's number says nothing.
        let in_sequence = new.by.follows(last.by).filter(|_| !self.has_revoked(last.signer));
        let to_cite = if in_sequence.is_some() { self.unseen_setting } else { last.height };
        let holds = in_sequence != Some(false) && (seen >= to_cite || renews);
        if holds {
            self.switch_set = new;
            self.unseen_setting = if seen < to_cite { to_cite } else { 0 };
        }
        holds
    }

    fn changes_of(&self, key: &PublicKey) -> impl Iterator<Item = &Change> {
        self.changes.iter().filter(move |change| change.key == *key)
    }

    /// Whether the session of `serial` has since changed `key` again.
    pub fn has_later_change(&self, key: &PublicKey, serial: Serial) -> bool {
        self.changes_of(key).any(|change| serial.follows(change.by) == Some(false))
    }

    /// Whether a revocation of `key` may have been signed after this grant.
    pub fn bars_grant(&self, key: &PublicKey, signed: Signing) -> bool {
        signed.seen < self.dropped_through
            || self.changes_of(key).any(|change| !signed.follows(change.by, change.revoked_at))
    }

    /// The height and time of the last revocation that may have been of `key`, or zeros.
    pub fn last_revocation(&self, key: &PublicKey) -> (Height, Millis) {
        let changes = self.changes_of(key).map(|it| (it.revoked_at, it.revoked_by));
        let all = changes.chain(self.revoked.of(key).map(|it| (it.height, it.time)));
        all.fold((self.dropped_through, self.dropped_by), Ord::max)
    }

    /// Takes a granted key off both lists.
    pub fn revoke(&mut self, key: &PublicKey, at: harbourline_types::Withdrawal, is_backed: bool) {
        let held = self.keys.extract_if(.., |it| it.key == *key).next();
        // A viewing key may have been a trading key earlier in the day.
        let held = held.or_else(|| self.revoked.as_it_was(key).cloned());
        self.viewers.retain(|it| it.key != *key);
        let most = if is_backed { MAX_REMEMBERED } else { MAX_REMEMBERED_UNBACKED };
        self.revoked.note(held.unwrap_or(TradingKey::new(*key)), at, most);
    }

    /// Notes a change that runs now.
    pub fn note_change(&mut self, mut new: Change, now: Millis, is_backed: bool) {
        let is_its = |old: &mut Change| old.key == new.key && old.by.follows(new.by).is_some();
        let old = self.changes.extract_if(.., is_its).next().unwrap_or(new);
        (new.by, new.revoked_at) = (new.by.or_later(old.by), new.revoked_at.max(old.revoked_at));
        new.revoked_by = new.revoked_by.max(old.revoked_by);
        self.changes.push(new);
        self.changed_at = now;
        let most = if is_backed { MAX_REMEMBERED } else { MAX_REMEMBERED_UNBACKED };
        self.drop_changes(self.changes.len().saturating_sub(most));
    }

    fn drop_changes(&mut self, oldest: usize) {
        for dropped in self.changes.drain(..oldest) {
            self.dropped_through = self.dropped_through.max(dropped.revoked_at);
            self.dropped_by = self.dropped_by.max(dropped.revoked_by);
        }
    }

    /// Whether it remembers changes of keys one by one, though all are older than `validity`.
    pub fn has_stale_changes(&self, now: Millis, validity: Millis) -> bool {
        !self.changes.is_empty() && self.changed_at.saturating_add(validity) < now
    }

    pub fn forget_changes(&mut self) {
        self.drop_changes(self.changes.len());
    }
}
