//! Members of a test network that misbehave, and where they hook into a replica.
//!
//! Only [`crate::Replica::set_lie`] leads to the types behind these traits, so the linker leaves them
//! out of a program that never calls it.

mod insider;
mod messages;

use harbourline_types::io::Lie;
use harbourline_types::{Input, Machine, Micros, PeerId, SEATS};

use crate::context::Context;
use crate::execute::Executor;
use crate::message::Body;
use crate::order::{BlockRef, Demand, Draft, Order, Round, Seats};
use crate::unseal::Unsealer;

/// Changes what a member sends.
pub trait Distortion: Send {
    /// What goes to `to` now in place of `body`.
    fn distort(&mut self, to: usize, body: Body, now: Micros) -> Vec<Body>;
    /// From now on nothing goes to `seats`.
    fn hide_from(&mut self, seats: Seats);
    fn falsify(&self, word: &mut harbourline_types::Word);
    fn next_release(&self) -> Option<Micros>;
    /// A message that was held back until `now`, and whom it is for.
    fn release(&mut self, now: Micros) -> Option<(usize, Body)>;
    /// Removes links from the member's block of `round`.
    fn censor(&self, me: usize, round: Round, links: &mut [Option<BlockRef>; SEATS]);
}

/// The honest parts that run under a scheme.
pub struct Inside<'a, M: Machine> {
    pub cx: &'a mut Context,
    pub order: &'a mut Order,
    pub unsealer: &'a mut Unsealer<M>,
    pub executor: &'a Executor<M>,
}

/// Changes what a member orders, and when.
pub trait Scheme<M: Machine>: Send {
    /// Changes the inputs of its next block.
    fn tamper(&mut self, draft: &mut Draft, now: Micros);
    fn take_tips(&mut self) -> Vec<(PeerId, Input)>;
    /// Gives back an input that it has been asked to order, unless it drops or holds it.
    fn intercept(&mut self, cx: &Context, input: Input) -> Option<Input>;
    /// Looks at all that has come since the last tick, and answers it.
    fn spy(&mut self, inside: &mut Inside<M>);
    /// Hurries its next block, or says until when it puts that off.
    fn time_block(&self, cx: &mut Context, order: &Order, demand: &mut Demand) -> Option<Micros>;
}

pub fn distortion(lie: Lie, cx: &Context) -> Box<dyn Distortion> {
    Box::new(messages::Liar::new(lie, cx.network, cx.key.clone()))
}

pub fn scheme<M: Machine>(lie: Lie) -> Option<Box<dyn Scheme<M>>> {
    lie.is_insider().then(|| Box::new(insider::Insider::new(lie)) as _)
}
