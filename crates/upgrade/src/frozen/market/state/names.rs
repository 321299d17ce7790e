//! Which action holds each client id (O9).

use crate::frozen::market::state::Ended;
use crate::frozen::market::tables::{Expiring, Index, Key, Keyed, Paged};
use harbourline_types::{Account, Action, ClientId, Digest, Millis, codec};
use serde::{Deserialize, Serialize};

/// How long an action keeps its client id once it is over.
pub const HELD_FOR_MS: Millis = 60_000;

/// A client id together with whose it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name([u8; 16]);

impl Name {
    pub fn new(namer: &Account, id: &ClientId) -> Name {
        Name(shortened(&[&namer.0, id.as_str().as_bytes()].concat()))
    }
}

/// Tells a retry from another action under the same client id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 8]);

impl Fingerprint {
    pub fn of(action: &Action) -> Fingerprint {
        Fingerprint(shortened(&codec::encode(action)))
    }
}

fn shortened<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *Digest::of(bytes).0.first_chunk().expect("a hash is longer")
}

/// An action that has a client id, and is not over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Named {
    pub name: Name,
    pub key: Key,
    pub action: Fingerprint,
    pub text: Box<str>,
}

/// An action that had a client id, and is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lapsing {
    pub name: Name,
    pub action: Fingerprint,
    pub ended: Ended,
    pub at: Millis,
}

impl Keyed for Lapsing {
    type Key = Name;

    fn key(&self) -> &Name {
        &self.name
    }
}

#[derive(Debug, Default)]
pub struct Names {
    /// No cell is empty. The last fills the place of one that ends.
    pub open: Paged<Named>,
    pub by_name: Index<32>,
    pub by_key: Index<32>,
    pub lapsing: Expiring<Lapsing, 8192>,
}

impl Names {
    pub fn freeze(&self) -> Paged<Named> {
        self.open.clone()
    }

    pub fn insert(&mut self, named: Named) {
        self.by_name.insert(&named.name, self.open.len());
        self.by_key.insert(&named.key, self.open.len());
        self.open.push(Some(named));
    }

    pub fn open(&self, name: &Name) -> Option<&Named> {
        let holds = |at| self.open.get(at).is_some_and(|named| named.name == *name);
        self.open.get(self.by_name.find(name, holds)?)
    }

    pub fn lapsing(&self, name: &Name, now: Millis) -> Option<&Lapsing> {
        self.lapsing.search(name).filter(|over| now <= over.at + HELD_FOR_MS)
    }

    fn position(&self, key: &Key) -> Option<u32> {
        let holds = |at| self.open.get(at).is_some_and(|named| named.key == *key);
        (self.open.len() > 0).then(|| self.by_key.find(key, holds))?
    }

    pub fn of(&self, key: &Key) -> Option<&Named> {
        self.open.get(self.position(key)?)
    }

    /// Frees the action's client id at once, if it has one.
    pub fn remove(&mut self, key: &Key) -> Option<Named> {
        let at = self.position(key)?;
        let last = self.open.pop()?;
        self.unfile(&last, self.open.len());
        if at == self.open.len() {
            return Some(last);
        }
        self.by_name.insert(&last.name, at);
        self.by_key.insert(&last.key, at);
        let removed = self.open.cell(at).replace(last)?;
        self.unfile(&removed, at);
        Some(removed)
    }

    fn unfile(&mut self, named: &Named, at: u32) {
        self.by_name.remove(&named.name, at);
        self.by_key.remove(&named.key, at);
    }

    /// Starts the last minute of the action's client id, if it has one.
    pub fn end(&mut self, now: Millis, ended: &Ended) {
        if let Some(Named { name, action, .. }) = self.remove(&ended.key) {
            self.lapsing.put(now, Lapsing { name, action, ended: ended.clone(), at: now });
        }
    }
}
