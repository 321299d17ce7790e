//! What a group orders.

use crate::{
    ActionId, Extract, MarketId, Membership, PeerId, Read, Replacement, Seat, Signature,
    SignedRequest,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// One input to a group's ledger. A repeat has no second effect (G4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// A trader's request, and the broker that the ordering member had it from.
    Request {
        request: Arc<SignedRequest>,
        broker: PeerId,
    },
    /// Another group's [`crate::Record::Sent`] records for this one (R2).
    Stream(Extract),
    Read(Read),
    Match(Match),
    Approval(Approval),
    /// In a log of version 1, the mark from which the ledger follows C7 and M5.
    Revise,
    Membership(Membership),
    /// From the member that orders it, and from nobody else.
    Signer(Arc<crate::SignerReport>),
    /// A request that is opened only once it has its place, and the broker that it came from (J1).
    Sealed {
        seal: Arc<crate::SignedSeal>,
        broker: PeerId,
    },
    Unsealing(crate::Unsealing),
    /// Three of these become a `Stream` (R7).
    Word(Box<crate::Word>),
}

impl Input {
    pub fn is_sealed(&self) -> bool {
        matches!(self, Input::Sealed { .. })
    }

    /// Whether it comes from another group's ledger.
    pub fn is_of_a_stream(&self) -> bool {
        matches!(self, Input::Stream(_) | Input::Word(_))
    }

    /// How many of a block's slots for seals it takes.
    pub fn seal_slots(&self) -> usize {
        if let Input::Sealed { seal, .. } = self { seal.seal.slots().into() } else { 0 }
    }
}

/// Anyone's hint that two resting offers cross (M1). It goes to the market's lower-numbered group,
/// which looks for any cross in the market, whatever offers are named, and answers with
/// [`crate::Reading::Match`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Match {
    /// Chosen at random by the matcher, to find the answer by.
    pub id: ActionId,
    pub market: MarketId,
    pub buy: ActionId,
    pub sell: ActionId,
}

/// One member's signature on the replacement that its group has chosen. The third ends the epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    pub replacement: Replacement,
    pub by: Seat,
    pub signature: Signature,
}
