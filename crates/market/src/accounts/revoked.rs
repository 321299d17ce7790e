//! What must still hold of a revoked key, should it be granted again (O7, A2).

use crate::accounts::rights::TradingKey;
use harbourline_types::{LIMIT_DAY_MS, LONGEST_PASS_MS, PublicKey, Withdrawal};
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

    /// Keeps at `most` so many, and none whose day and passes have run out.
    pub fn note(&mut self, key: TradingKey, at: Withdrawal, most: usize) {
        let since = at.time.saturating_sub(LONGEST_PASS_MS.max(LIMIT_DAY_MS));
        self.keys.retain(|(it, then)| it.key != key.key && then.time >= since);
        self.keys.push((key, at));
        let dropped = self.keys.drain(..self.keys.len().saturating_sub(most)).next_back();
        self.dropped = dropped.map(|(_, at)| at).or(self.dropped);
    }
}
