//! What a reader shows in order to be served an account (A2).

use crate::{
    Account, Digest, Domain, Extract, Fetch, GroupId, Millis, NetworkId, PeerId, PublicKey, Query,
    SecretKey, Signature, SignedRequest, Tag, codec,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The furthest ahead that a pass may end.
pub const LONGEST_PASS_MS: Millis = 24 * 3_600_000;

/// A key's leave for one broker to read on its behalf.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leave {
    pub key: PublicKey,
    /// The one account that it is for. With none, it is for any that `key` may read.
    pub account: Option<Account>,
    pub broker: PeerId,
    pub until: Millis,
    pub scope: Scope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// The one question with this digest, so that a broker learns no more than it carries.
    One(Digest),
    /// Any question, from a caller who tells the broker the secret with this hash. Custodians never
    /// see the secret, so one cannot take the pass back to the broker and read other assets.
    Any(Digest),
}

impl Scope {
    /// A read of `group`, and the stream of its account if the reader `follows` that.
    pub fn of_read(group: GroupId, query: &Query, follows: bool) -> Scope {
        Scope::One(Digest::of(&codec::encode(&(0u8, group, query, follows))))
    }

    pub fn of_fetch(fetch: &Fetch) -> Scope {
        Scope::One(Digest::of(&codec::encode(&(1u8, fetch))))
    }

    pub fn of_secret(secret: &Tag) -> Scope {
        Scope::Any(Digest::of(&secret.0))
    }
}

/// A signed [`Leave`]. As text it is its encoding in hex.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pass {
    pub leave: Leave,
    pub signature: Signature,
    /// For [`Scope::Any`]. The broker takes it off.
    pub secret: Option<Tag>,
}

impl Leave {
    pub fn sign(self, network: &NetworkId, key: &SecretKey, secret: Option<Tag>) -> Pass {
        Pass { signature: key.sign(&Domain::Pass.message(network, &self)), leave: self, secret }
    }

    pub fn is_current(&self, now: Millis) -> bool {
        self.until.checked_sub(now).is_some_and(|left| left <= LONGEST_PASS_MS)
    }

    /// Whether it reaches to the question whose own scope is `asked`.
    pub fn covers(&self, asked: impl FnOnce() -> Scope) -> bool {
        matches!(self.scope, Scope::Any(_)) || self.scope == asked()
    }
}

impl Pass {
    pub fn is_signed(&self, network: &NetworkId) -> bool {
        self.leave.key.verify(&Domain::Pass.message(network, &self.leave), &self.signature)
    }

    /// Whether it has the secret, if its scope calls for one.
    pub fn is_whole(&self) -> bool {
        matches!(self.leave.scope, Scope::One(_))
            || self.secret.is_some_and(|secret| Scope::of_secret(&secret) == self.leave.scope)
    }
}

impl std::fmt::Display for Pass {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&hex::encode(codec::encode(self)))
    }
}

impl std::str::FromStr for Pass {
    type Err = String;
    fn from_str(text: &str) -> Result<Pass, String> {
        let pass = hex::decode(text).ok().and_then(|bytes| codec::decode(&bytes).ok());
        pass.ok_or_else(|| "expected a pass, as `harbourline pass` prints it".to_owned())
    }
}

/// All that comes with a fetch. Each part opens some records, and none is needed for public ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    pub pass: Option<Pass>,
    /// Opens the records of its own actions.
    pub request: Option<Arc<SignedRequest>>,
    /// A `Filled` among them opens its proof, a share its trades in other groups, and a `Duplicate` the
    /// first try's records.
    pub records: Vec<Extract>,
}
