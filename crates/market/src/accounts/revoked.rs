//! What must still hold of a revoked key, should it be granted again (O7, A2).

use crate::accounts::rights::TradingKey;
use harbourline_types::{PublicKey, Withdrawal};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revoked {
    /// Each key as it last could trade, oldest revocation first. One that never could has the default rights.
    pub keys: Vec<(TradingKey, Withdrawal)>,
    /// The last revocation for which there was no room. It ends the passes of every other key.
    pub dropped: Option<Withdrawal>,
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
