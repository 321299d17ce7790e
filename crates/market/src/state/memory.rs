//! What the ledger remembers of actions that are over, so that each runs once (O1, O5).

use crate::accounts::AccountNo;
use crate::state::names::Names;
use crate::state::stops::Stops;
use crate::tables::{Expiring, Keyed};
use crate::tables::{Key, Mark};
use harbourline_types::{Atoms, Lots, Millis, Party};
use serde::{Deserialize, Serialize};

/// An action that is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ended {
    pub key: Key,
    pub answer: Mark,
    pub filled: Lots,
}

impl Keyed for Ended {
    type Key = Key;

    fn key(&self) -> &Key {
        &self.key
    }
}

/// Escrow that an action posted for room that never ends (O13).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bond {
    pub key: Key,
    pub owner: AccountNo,
    pub amount: Atoms,
}

impl Keyed for Bond {
    type Key = Key;

    fn key(&self) -> &Key {
        &self.key
    }
}

impl Keyed for Party {
    type Key = Party;

    fn key(&self) -> &Party {
        self
    }
}

#[derive(Debug, Default)]
pub struct Memory {
    /// Actions that ended by their admit-by time, filed by that time.
    pub prompt: Expiring<Ended, 512>,
    /// Actions that ended after it, filed by their end. A lookup tries every bucket.
    pub late: Expiring<Ended, 4096>,
    /// Orders that must not be funded: one whose cancel came first, or another group's sweep that
    /// has filled. The owner is part of the key, so nobody can bar another's order. Each is filed
    /// by the last time at which it could arrive.
    pub barred: Expiring<Party, 1024>,
    pub names: Names,
    pub dust: crate::state::dust::Dust,
    pub stops: Stops,
    /// Filed by when they come back.
    pub bonds: Expiring<Bond, 65_536>,
}

impl Memory {
    pub fn remember(&mut self, now: Millis, ended: Ended) {
        self.names.end(now, &ended);
        if now <= ended.key.admit_by {
            self.prompt.insert(ended.key.admit_by, ended);
        } else {
            self.late.insert(now, ended);
        }
    }

    pub fn recall(&self, now: Millis, key: &Key) -> Option<&Ended> {
        let late = || (now > key.admit_by).then(|| self.late.search(key))?;
        self.prompt.get(key.admit_by, key).or_else(late)
    }

    pub fn bar(&mut self, until: Millis, order: Party) {
        if !self.is_barred(until, &order) {
            self.barred.insert(until, order);
        }
    }

    pub fn is_barred(&self, until: Millis, order: &Party) -> bool {
        self.barred.get(until, order).is_some()
    }

    /// Forgets some of what has been over, and past its admit-by time, since before `horizon`. No
    /// request is admitted later than `validity` after it was signed.
    pub fn forget(&mut self, now: Millis, horizon: Millis, validity: Millis) {
        self.names.forget(now);
        self.stops.0.forget_before(now.saturating_sub(validity));
        self.prompt.forget_before(horizon);
        self.late.forget_before(horizon);
        self.barred.forget_before(now);
    }
}
