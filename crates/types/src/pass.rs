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

/// The `broker` of a pass for one that holds no seat, and so asks through any peer.
pub const SEATLESS: PeerId = PeerId(u16::MAX);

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

/// All but `One` are for a caller who tells the broker the secret with their [`pass_lock`]. Custodians never see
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

/// What a scope says of its secret. For [`SEATLESS`] that is the key which signs each [`Bearer::Relay`].
pub fn pass_lock(broker: PeerId, secret: &Tag) -> Digest {
    if broker == SEATLESS { Digest(relay_key(secret).public().0) } else { Digest::of(&secret.0) }
}

fn relay_key(secret: &Tag) -> SecretKey {
    SecretKey::from_seed(Digest::of(&[b"relay".as_slice(), &secret.0].concat()).0)
}

/// What that key signs, to let `peer` carry one message.
fn relayed(
    network: &NetworkId,
    key: PublicKey,
    (peer, until): (PeerId, Millis),
    asked: Asked,
) -> Vec<u8> {
    let leave =
        Leave { key, account: None, broker: peer, until, scope: Scope::One(asked.digest()) };
    Domain::Pass.message(network, &leave)
}

impl Scope {
    fn lock(&self) -> Option<Digest> {
        match self {
            Scope::One(_) => None,
            Scope::Any(lock) | Scope::Only(lock, _) | Scope::AnySince(lock, _) => Some(*lock),
        }
    }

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
    pub bearer: Bearer,
}

/// What shows that a pass was given to whoever sends it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bearer {
    /// It comes from the peer that it names.
    Named,
    /// The secret that its [`Scope`] calls for. The broker takes it off.
    Secret(Tag),
    /// A seatless broker's leave for one peer to carry one message, until then.
    Relay(Millis, Box<Signature>),
}

impl Leave {
    pub fn sign(self, network: &NetworkId, key: &SecretKey, secret: Option<Tag>) -> Pass {
        let bearer = secret.map_or(Bearer::Named, Bearer::Secret);
        Pass { signature: key.sign(&Domain::Pass.message(network, &self)), leave: self, bearer }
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

    pub fn is_current(&self, now: Millis) -> bool {
        self.leave.is_current(now) && !matches!(self.bearer, Bearer::Relay(until, _) if until < now)
    }

    /// Takes the secret off, and says whether it was what the scope calls for.
    pub fn unlock(&mut self) -> bool {
        let Bearer::Secret(secret) = self.bearer else {
            return self.leave.broker == SEATLESS || self.leave.scope.lock().is_none();
        };
        self.bearer = Bearer::Named;
        self.leave.scope.lock().is_none_or(|it| it == Digest::of(&secret.0))
    }

    /// The pass as it goes `to` a peer, with a message that may be asked until then. One for
    /// [`SEATLESS`] keeps its secret back, so that the peer can ask nothing else.
    pub fn carried(&self, network: &NetworkId, to: (PeerId, Millis), asked: Asked) -> Pass {
        let (SEATLESS, Bearer::Secret(secret)) = (self.leave.broker, &self.bearer) else {
            return self.clone();
        };
        let key = relay_key(secret);
        let signature = key.sign(&relayed(network, key.public(), to, asked));
        Pass { bearer: Bearer::Relay(to.1, signature.into()), ..self.clone() }
    }

    /// Whether `peer` is the one that may bring this message.
    pub fn is_for(&self, network: &NetworkId, peer: PeerId, asked: Asked) -> bool {
        match (self.leave.broker, &self.bearer, self.leave.scope.lock()) {
            (SEATLESS, Bearer::Relay(until, signature), Some(lock)) => {
                let key = PublicKey(lock.0);
                key.verify(&relayed(network, key, (peer, *until), asked), signature)
            }
            (named, ..) => named == peer,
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
