//! The order that each retry found under its client id (O9). A trader whose retry went unanswered
//! has only the retry's id to take that order back by. A refused replacement likewise leads to its old offer (D12).

use crate::tables::{Expiring, Key, keyed};
use harbourline_types::limits::ORDER_ID_MS;
use harbourline_types::{Account, Millis};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retry {
    pub id: Key,
    pub first: Key,
    pub owner: Account,
}

keyed!(Retry, id: Key);

/// Filed by their admit-by times.
#[derive(Clone, Debug, Default)]
pub struct Retries(pub Expiring<Retry, 65_536>);

impl Retries {
    pub fn note(&mut self, id: Key, first: Key, owner: Account) {
        self.0.put(id.admit_by, Retry { id, first, owner });
    }

    pub fn first_try_of(&self, id: Key, owner: &Account) -> Option<Key> {
        self.0.get(id.admit_by, &id).filter(|it| it.owner == *owner).map(|it| it.first)
    }

    /// Keeps them for a day. Past `room`, the oldest go, up to the time from which fates are known.
    pub fn forget(&mut self, (now, horizon): (Millis, Millis), room: u64) {
        let is_full = self.0.len() > room;
        self.0.forget_before(if is_full { horizon } else { now.saturating_sub(ORDER_ID_MS) });
    }
}
