//! Where a liar hooks into a peer.
//!
//! Only [`Peer::set_lie`](crate::Peer::set_lie) names the type behind this trait, so the linker leaves
//! it out of a program that never calls that.

use harbourline_types::io::{Effect, Now};
use harbourline_types::{Input, Micros, Millis, NetworkId, PeerId};

pub trait Misbehaviour: Send {
    /// The deadline that it treats a request as having, when it looks for stale ones.
    fn admit_by(&self, signed: Millis) -> Millis;
    fn next_wake(&self) -> Option<Micros>;
    /// Replaces honest `effects` with what this liar does.
    fn tamper(&mut self, now: Micros, effects: &mut Vec<Effect>);
    /// Junk for its own member to order now.
    fn bloat(&mut self, me: PeerId, network: &NetworkId, now: Now) -> Vec<Input>;
}
