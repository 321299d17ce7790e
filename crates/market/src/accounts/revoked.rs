//! What must still hold of a revoked key, should it be granted again (O7, A2).

use crate::accounts::rights::TradingKey;
use harbourline_types::{PublicKey, Withdrawal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revoked {
    /// Each key as it last could trade, oldest revocation first. One that never could has the default rights.
    pub keys: Vec<(TradingKey, Withdrawal)>,
    /// The last revocation for which there was no room. It ends the passes of every other key.
    pub dropped: Option<Withdrawal>,
    /// The first bytes of each trading key that was revoked while the account had orders, for good.
    left_orders: BTreeSet<[u8; 4]>,
    /// Whether there was no room for one of those.
    pub any_left_orders: bool,
}

/// The room in `left_orders`, and the same for an account that holds less than a bond.
const MAX_LEFT: usize = 4096;
const MAX_LEFT_UNBACKED: usize = 64;

fn start_of(key: &PublicKey) -> [u8; 4] {
    *key.0.first_chunk().expect("a key is longer")
}

impl Revoked {
    fn find(&self, key: &PublicKey) -> Option<&(TradingKey, Withdrawal)> {
        self.keys.iter().find(|(it, _)| it.key == *key)
    }

    pub fn as_it_was(&self, key: &PublicKey) -> Option<&TradingKey> {
        self.find(key).map(|(it, _)| it)
    }

    /// The last revocation that may have been of `key`.
    pub fn of(&self, key: &PublicKey) -> Option<Withdrawal> {
        self.find(key).map(|(_, at)| *at).or(self.dropped)
    }

    pub fn note_orders_left(&mut self, key: &PublicKey, is_backed: bool) {
        if self.left_orders.len() < if is_backed { MAX_LEFT } else { MAX_LEFT_UNBACKED } {
            self.left_orders.insert(start_of(key));
        }
        self.any_left_orders |= !self.left_orders.contains(&start_of(key));
    }

    /// Whether `key` is known to be revoked, or may have been while orders of its own were open.
    pub fn may_have_left_orders(&self, key: &PublicKey) -> bool {
        self.any_left_orders
            || self.find(key).is_some()
            || self.left_orders.contains(&start_of(key))
    }

    /// Keeps at `most` so many, however old, since a key's orders outlast it.
    pub fn note(&mut self, key: TradingKey, at: Withdrawal, most: usize) {
        self.keys.retain(|(it, _)| it.key != key.key);
        self.keys.push((key, at));
        let dropped = self.keys.drain(..self.keys.len().saturating_sub(most)).next_back();
        self.dropped = dropped.map(|(_, at)| at).or(self.dropped);
    }
}

#[test]
fn no_revocation_is_forgotten_without_a_trace() {
    let (mut revoked, keys) = (Revoked::default(), [1, 2, 3].map(|it| PublicKey([it; 32])));
    for (year, key) in (1..).zip(keys) {
        revoked.note(TradingKey::new(key), Withdrawal { height: year, time: year << 35 }, 2);
    }
    assert!(keys.iter().all(|key| revoked.of(key).is_some()));
}
