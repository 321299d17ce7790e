//! The actions and reads whose answers wait for another group (S).

use harbourline_types::{
    Account, ActionId, FillId, Height, MarketId, Millis, Open, Read, Seat, SignedRequest,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    /// Each owner's in order of arrival.
    pub requests: BTreeMap<Account, Vec<WaitingRequest>>,
    pub reads: Vec<(Seat, Arrival, Read)>,
    pub sweeps: Vec<UnfundedSweep>,
    /// The size of the requests, in actions.
    pub held: usize,
    pub tops: BTreeMap<MarketId, TopQuestion>,
    /// When one of the waits may end with no input.
    pub wake_at: Option<Millis>,
}

impl Waits {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.reads.is_empty() && self.sweeps.is_empty()
    }

    pub fn wake_by(&mut self, time: Millis) {
        self.wake_at = Some(self.wake_at.map_or(time, |at| at.min(time)));
    }
}

/// The commit that ordered something. Its sender can have seen no fill that was pledged from then on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub height: Height,
    pub time: Millis,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitingRequest {
    pub signed: Arc<SignedRequest>,
    pub arrival: Arrival,
    /// The action that waits, and those that keep their turn behind it, each with its position.
    pub actions: VecDeque<(ActionId, usize)>,
}

/// Another home's sweep, for which this group has yet to find the funds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnfundedSweep {
    pub fill: FillId,
    pub open: Arc<Open>,
    pub arrival: Arrival,
}

/// The last height at which the other group was asked for its best price, and the last that it has
/// answered.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TopQuestion {
    pub asked: Height,
    pub answered: Height,
}
