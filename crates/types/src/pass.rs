//! What a reader shows in order to be served an account (A2).

use crate::question::Question;
use crate::{
    Account, Asked, Digest, Domain, Extract, GroupId, Height, Millis, NetworkId, PeerId, PublicKey,
    SecretKey, Seen, Signature, SignedRequest, Tag, codec,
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

/// All but `One` are for a caller who tells the broker the secret with their hash. Custodians never see
/// the secret, so one cannot take the pass back to the broker and read other assets.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// The one message with this digest, so that a broker learns no more than it carries.
    One(Digest),
    /// Any question, until the key withdraws its passes.
    Any(Digest),
    /// What one call to the broker needs.
    Only(Digest, Question),
    /// As `Any`, and signed after these heights. So a withdrawal that ran by then does not end it.
    AnySince(Digest, Seen),
}

impl Scope {
    pub fn of_secret(secret: &Tag) -> Scope {
        Scope::Any(Digest::of(&secret.0))
    }

    pub fn question(&self) -> Option<&Question> {
        if let Scope::Only(_, question) = self { Some(question) } else { None }
    }

    /// Whether it names no more groups than there are, so that peers can afford to remember it.
    pub fn fits(&self, groups: usize) -> bool {
        match self {
            Scope::Only(_, Question::Read { groups: named, .. }) => named.len() <= groups,
            Scope::AnySince(_, seen) => seen.groups() <= groups,
            _ => true,
        }
    }
}

/// Where and when a key withdrew its passes in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    pub height: Height,
    pub time: Millis,
}

/// A signed [`Leave`]. As text it is its encoding in hex.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pass {
    pub leave: Leave,
    pub signature: Signature,
    /// If its [`Scope`] calls for one. The broker takes it off.
    pub secret: Option<Tag>,
}

impl Leave {
    pub fn sign(self, network: &NetworkId, key: &SecretKey, secret: Option<Tag>) -> Pass {
        Pass { signature: key.sign(&Domain::Pass.message(network, &self)), leave: self, secret }
    }

    pub fn is_current(&self, now: Millis) -> bool {
        self.until.checked_sub(now).is_some_and(|left| left <= LONGEST_PASS_MS)
    }

    pub fn covers(&self, asked: Asked) -> bool {
        match &self.scope {
            Scope::One(digest) => *digest == asked.digest(),
            Scope::Only(_, question) => question.needs(asked),
            Scope::Any(_) | Scope::AnySince(..) => true,
        }
    }

    /// Whether it is for any question, and so can be withdrawn.
    pub fn is_lasting(&self) -> bool {
        matches!(self.scope, Scope::Any(_) | Scope::AnySince(..))
    }

    /// It is not, if it cites the withdrawal or ends later than any pass from before could.
    pub fn is_ended_by(&self, group: GroupId, withdrawal: Withdrawal) -> bool {
        let cites =
            matches!(&self.scope, Scope::AnySince(_, it) if it.of(group) >= withdrawal.height);
        self.is_lasting() && !cites && self.until <= withdrawal.time.saturating_add(LONGEST_PASS_MS)
    }
}

impl Pass {
    pub fn is_signed(&self, network: &NetworkId) -> bool {
        self.leave.key.verify(&Domain::Pass.message(network, &self.leave), &self.signature)
    }

    /// Whether it has the secret, if its scope calls for one.
    pub fn is_whole(&self) -> bool {
        match &self.leave.scope {
            Scope::One(_) => true,
            Scope::Any(hash) | Scope::Only(hash, _) | Scope::AnySince(hash, _) => {
                self.secret.is_some_and(|secret| Digest::of(&secret.0) == *hash)
            }
        }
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
