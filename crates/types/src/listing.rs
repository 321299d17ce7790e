//! Which markets are open, and the operators' motions that change that (L2, L3).

use crate::{
    Committee, Domain, GroupId, MarketId, Millis, NetworkId, SEATS, Seat, SecretKey, Signature,
};
use serde::{Deserialize, Serialize};

/// Motions of one member that may stand at once.
pub const MAX_MOTIONS: usize = 256;
/// Markets that one group may list in its life.
pub const MAX_LISTINGS: usize = 4_096;

/// What one group allows in a market, or both together. The later states overrule the earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarketState {
    Open,
    Halted,
    /// Not yet opened.
    Unlisted,
    /// For good.
    Delisted,
}

impl std::fmt::Display for MarketState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            MarketState::Open => "open",
            MarketState::Halted => "halted",
            MarketState::Unlisted => "unlisted",
            MarketState::Delisted => "delisted",
        })
    }
}

/// What a market's base group and quote group have each decided, as far as one of them knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub market: MarketId,
    pub base: MarketState,
    pub quote: MarketState,
    /// The time of its last change.
    pub since: Millis,
}

impl Listing {
    /// That of a market in the genesis file, until it changes.
    pub fn founding(market: MarketId) -> Listing {
        Listing { market, base: MarketState::Open, quote: MarketState::Open, since: 0 }
    }

    pub fn state(&self) -> MarketState {
        self.base.max(self.quote)
    }

    /// Whether both groups have had their say, so that it may have traded.
    pub fn was_agreed(&self) -> bool {
        ![self.base, self.quote].contains(&MarketState::Unlisted)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarketChange {
    Open,
    Halt,
    Resume,
    Delist,
}

impl MarketChange {
    /// A group's decision after this change, unless it changes nothing.
    pub fn applied_to(self, state: MarketState) -> Option<MarketState> {
        use MarketState::{Delisted, Halted, Open, Unlisted};
        match (self, state) {
            (MarketChange::Open, Unlisted) | (MarketChange::Resume, Halted) => Some(Open),
            (MarketChange::Halt, Open) => Some(Halted),
            (MarketChange::Delist, Open | Halted) => Some(Delisted),
            _ => None,
        }
    }
}

/// What three members of a group can decide.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    Market(MarketId, MarketChange),
    Admit(Box<crate::Newcomer>),
}

impl Measure {
    pub fn market(&self) -> Option<MarketId> {
        match self {
            Measure::Market(market, _) => Some(*market),
            Measure::Admit(_) => None,
        }
    }

    /// Whether a member's motion for this takes the place of its motion for `other`.
    pub fn replaces(&self, other: &Measure) -> bool {
        match (self, other) {
            (Measure::Market(this, _), Measure::Market(that, _)) => this == that,
            (Measure::Admit(this), Measure::Admit(that)) => {
                this.check_beside(that.group, &that.asset).is_err()
            }
            _ => false,
        }
    }
}

/// One operator's support for a measure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    pub group: GroupId,
    pub by: Seat,
    /// One more than that of the last motion by this seat, so that none can be played again.
    pub sequence: u64,
    /// The group time at which it lapses.
    pub until: Millis,
    pub measure: Measure,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedMotion {
    pub motion: Motion,
    pub signature: Signature,
}

impl Motion {
    pub fn sign(self, network: &NetworkId, key: &SecretKey) -> SignedMotion {
        SignedMotion { signature: key.sign(&Domain::Motion.message(network, &self)), motion: self }
    }
}

impl SignedMotion {
    /// Whether the holder of its seat in `committee` signed it.
    pub fn is_by(&self, network: &NetworkId, committee: &Committee) -> bool {
        let message = Domain::Motion.message(network, &self.motion);
        let key = committee.key(self.motion.by).filter(|_| self.motion.group == committee.group());
        key.is_some_and(|key| key.verify(&message, &self.signature))
    }
}

/// The motions that stand in a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motions {
    /// The sequence number of each seat's last motion.
    pub sequences: [u64; SEATS],
    pub standing: Vec<Motion>,
}

impl Motions {
    /// The seats that support `measure` at the time `now`.
    pub fn supporters(&self, measure: &Measure, now: Millis) -> Vec<Seat> {
        let all = self.standing.iter().filter(|it| it.measure == *measure && now < it.until);
        all.map(|motion| motion.by).collect()
    }
}
