//! Where a liar hooks into a replica.
//!
//! Only [`Replica::set_lie`] names the types behind these traits, so the linker leaves them out of a
//! program that never calls it.

use harbourline_types::io::Lie;
use harbourline_types::{Input, Machine, Micros, PeerId, SEATS, Seat};

use super::Replica;
use super::insider::Insider;
use crate::lies::Liar;
use crate::message::Body;
use crate::order::{BlockRef, Round};
use crate::pacing::Demand;
use crate::queue::Batch;

/// Changes what a member sends.
pub(crate) trait Distortion: Send {
    /// What goes to `to` now in place of `body`.
    fn distort(&mut self, to: usize, body: Body, now: Micros) -> Vec<Body>;
    fn next_release(&self) -> Option<Micros>;
    /// A message that was held back until `now`, and whom it is for.
    fn release(&mut self, now: Micros) -> Option<(usize, Body)>;
    /// Removes links from the member's block of `round`.
    fn censor(&self, me: usize, round: Round, links: &mut [Option<BlockRef>; SEATS]);
}

/// Changes what a member orders, and when.
pub(super) trait Scheme<M: Machine>: Send {
    fn hides_from(&self, me: Seat, to: usize) -> bool;
    /// The inputs of its next block, in place of `batch`.
    fn tamper(&mut self, batch: Option<Batch>, now: Micros) -> Option<Batch>;
    fn take_tips(&mut self) -> Vec<(PeerId, Input)>;
    /// Gives back an input that it has been asked to order, unless it drops or holds it.
    fn intercept(&mut self, replica: &Replica<M>, input: Input) -> Option<Input>;
    /// Looks at all that has come since the last tick, and answers it.
    fn spy(&mut self, replica: &mut Replica<M>);
    /// Hurries its block of `round`, or says until when it puts that off.
    fn time_block(
        &self,
        replica: &mut Replica<M>,
        round: Round,
        demand: &mut Demand,
    ) -> Option<Micros>;
}

impl<M: Machine> Replica<M> {
    /// Makes this member misbehave, for tests.
    pub fn set_lie(&mut self, lie: Option<Lie>) {
        self.liar = lie.map(|lie| Box::new(Liar::new(lie, self.network, self.key.clone())) as _);
        self.insider =
            lie.filter(|lie| lie.is_insider()).map(|lie| Box::new(Insider::new(lie)) as _);
    }

    /// What a lying member wants other members to order.
    pub fn take_tips(&mut self) -> Vec<(PeerId, Input)> {
        self.insider.as_mut().map_or(Vec::new(), |insider| insider.take_tips())
    }

    pub(super) fn intercept(&mut self, input: Input) -> Option<Input> {
        if self.insider.is_none() {
            return Some(input);
        }
        self.with_insider(|insider, replica| insider.intercept(replica, input))?
    }

    pub(super) fn spy(&mut self) {
        self.with_insider(|insider, replica| insider.spy(replica));
    }

    pub(super) fn scheme(&mut self, round: Round, demand: &mut Demand) -> Option<Micros> {
        self.with_insider(|insider, replica| insider.time_block(replica, round, demand))?
    }

    fn with_insider<T>(
        &mut self,
        act: impl FnOnce(&mut dyn Scheme<M>, &mut Self) -> T,
    ) -> Option<T> {
        let mut insider = self.insider.take()?;
        let result = act(&mut *insider, self);
        self.insider = Some(insider);
        Some(result)
    }
}
