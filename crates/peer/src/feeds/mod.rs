//! Subscriptions to certified records, and what a peer does with the lists of gone offers.

mod expiries;
mod following;
mod subscriptions;
pub mod tombstones;
mod topics;
mod viewers;

pub use viewers::REVOKED_FOR;

use following::Interests;
use harbourline_types::{GroupId, Micros, PeerId, Seat};
use std::collections::BTreeMap;
use tombstones::Tombstones;
use topics::Topics;

pub struct Feeds {
    me: PeerId,
    groups: usize,
    pub topics: Topics,
    pub tombstones: Tombstones,
    pub viewers: viewers::Viewers,
    interests: Interests,
    next_renewal: Option<Micros>,
    /// The groups that have not confirmed the last renewal, and the route that it took.
    unconfirmed: BTreeMap<GroupId, Seat>,
}

impl Feeds {
    pub fn new(me: PeerId, groups: usize) -> Feeds {
        let (topics, tombstones, interests, next_renewal, unconfirmed) = Default::default();
        let viewers = Default::default();
        Feeds { me, groups, topics, tombstones, viewers, interests, next_renewal, unconfirmed }
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.next_renewal
    }
}
