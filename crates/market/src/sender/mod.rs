//! The markets whose quote is this group's asset. It sends their entries to their keepers, and grants
//! the picks that its own escrow allows.
//!
//! Every entry that it is given is finished exactly once, and within a bounded time, whatever the keeper
//! says or leaves unsaid.

mod alone;
mod dating;
mod entries;
mod grants;
mod link;
mod unsent;

use crate::actions::Verdict;
use crate::exchange::Exchange;
use harbourline_types::book::{Replies, Reply};
use harbourline_types::{
    GroupId, Limit, MarketId, Millis, Output, Reason, Side, Ticks, TimeInForce,
};
use link::Link;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
pub use unsent::{KEPT_BACK, Unsent};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sender {
    links: BTreeMap<GroupId, Link>,
    /// As each market's keeper last told it.
    best_asks: BTreeMap<MarketId, Ticks>,
    /// The keepers whose last word was that they are short of disk space.
    short_of_space: BTreeSet<GroupId>,
    pub unsent: Unsent,
    next_timer: Option<Millis>,
}

impl Sender {
    pub fn next_timer(&self) -> Option<Millis> {
        self.next_timer
    }

    /// Whether a bid reaches the best ask that its keeper last told (D6).
    pub fn seems_to_cross(&self, limit: &Limit) -> bool {
        self.best_asks.get(&limit.market).is_some_and(|ask| *ask <= limit.price)
    }

    /// Whether an offer or a reduction has been answered that `keeper` may have yet to run.
    fn is_ahead_of(&self, keeper: GroupId) -> bool {
        self.unsent.has_any((Side::Buy, keeper))
            || self.links.get(&keeper).is_some_and(|link| link.last_unruled.is_some())
    }

    fn link(&mut self, keeper: GroupId) -> &mut Link {
        self.links.entry(keeper).or_default()
    }
}

impl Exchange {
    /// Whether this group sends the orders of `market` to `keeper`. The id may be made up.
    fn is_kept_by(&self, market: MarketId, keeper: GroupId) -> bool {
        self.cx.serves(market) && self.cx.half(market) == (Side::Buy, keeper)
    }

    /// A keeper stores every bid, so one that is short of space gets only those that may take an ask (D24).
    pub(crate) fn check_keepers_space(&self, limit: &Limit, tif: TimeInForce) -> Verdict {
        let (side, keeper) = self.cx.half(limit.market);
        let is_short = side == Side::Buy && self.sender.short_of_space.contains(&keeper);
        let may_take = tif != TimeInForce::PostOnly && self.sender.seems_to_cross(limit);
        if is_short && !may_take { Err(Reason::DiskFull) } else { Ok(()) }
    }

    pub(crate) fn take_replies(&mut self, keeper: GroupId, replies: Replies, out: &mut Output) {
        // The keeper's time dates a pick (D14), but one that holds its clock back gains only so long.
        let picked_at = replies.time.max(self.cx.now.saturating_sub(self.longest_silence()));
        for reply in replies.replies {
            match reply {
                Reply::Picked(fill, picks) => {
                    self.answer_picks((keeper, fill), (&picks, picked_at), out)
                }
                // It may have passed a better bid, which has its answer and was not yet in the book.
                Reply::Swept(swept) if self.sender.is_ahead_of(keeper) => {
                    self.take_unswept(keeper, swept.fill, Reason::GroupUnreachable, out)
                }
                Reply::Swept(swept) => self.take_swept((Side::Buy, keeper), *swept, out),
                Reply::Unswept(fill, Reason::NotEnoughOffered)
                    if self.sender.is_ahead_of(keeper) =>
                {
                    self.take_unswept(keeper, fill, Reason::GroupUnreachable, out)
                }
                Reply::Unswept(fill, reason) => self.take_unswept(keeper, fill, reason, out),
                Reply::Ruled(order, ruling) => self.take_ruling(keeper, order, ruling, out),
                Reply::Done(number) => {
                    if let Some(awaited) = self.sender.link(keeper).hear_done(number) {
                        self.finish_done((keeper, number), awaited.effect, out);
                    }
                }
                Reply::BestAsk(market, _) if !self.is_kept_by(market, keeper) => {}
                Reply::BestAsk(market, Some(ask)) => _ = self.sender.best_asks.insert(market, ask),
                Reply::BestAsk(market, None) => _ = self.sender.best_asks.remove(&market),
                Reply::NextExpiry(time) => self.sender.link(keeper).dates.next_expiry = Some(time),
                Reply::Expiry(fill, time) => {
                    self.sender.link(keeper).dates.expiry_of = Some((fill, time))
                }
                Reply::ShortOfSpace(true) => _ = self.sender.short_of_space.insert(keeper),
                Reply::ShortOfSpace(false) => _ = self.sender.short_of_space.remove(&keeper),
            }
        }
        let link = self.sender.link(keeper);
        link.question = link.question.max(replies.question);
    }
}
