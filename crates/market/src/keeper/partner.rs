//! All that a keeper has for one sender: their books, and the one queue that feeds those (D24).

use super::expiries::Expiries;
use super::following::LastFills;
use super::questions::Questions;
use super::saving::{with_no_orders, without_orders};
use harbourline_book::Book;
use harbourline_commit::limits::{RESEND_MS, UNREACHABLE_MS};
use harbourline_types::book::{Entry, Move, Picks, Reply, Ticket};
use harbourline_types::{ActionId, FillId, MarketId, Millis, Reason, Side, Ticks};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The short fills that are remembered. Past it all are forgotten, and any that repeat then fail once more.
const MOST_FAILED: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partner {
    pub books: BTreeMap<MarketId, Kept>,
    pub questions: Questions,
    pub expiries: Expiries,
    /// Whether the sender was last told that this group is short of disk space.
    pub told_short: bool,
    /// The number of the sender's last entry.
    pub arrived: u64,
    /// When its last entries came, and whether the orders that its last long silence held up may be yet to come.
    heard_at: Millis,
    pub was_silent: bool,
    /// The taker and first maker of recent fills that came back short.
    failed: BTreeSet<(ActionId, ActionId)>,
    queue: VecDeque<Queued>,
    /// How many of those are this group's own orders.
    own_orders: usize,
    /// This commit's.
    #[serde(skip)]
    pub replies: Vec<Reply>,
    #[serde(skip)]
    pub work: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    #[serde(serialize_with = "without_orders", deserialize_with = "with_no_orders")]
    pub book: Book,
    /// What the book was last told of its market.
    pub down: Option<Reason>,
    /// The fills that have been given up, or have failed with another, until their lots are back (D16).
    pub failing: BTreeSet<FillId>,
    pub last_fills: LastFills,
    /// What the sender was last told.
    pub best_ask: Option<Ticks>,
    /// This commit's.
    #[serde(skip)]
    pub moves: Vec<Move>,
}

/// A fence stands in the queue too, so that no end passes an entry that came before its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all are entries")]
pub enum Queued {
    Entry(Ticket, Entry),
    Heard(u64),
    Lapsed(u64),
    /// Has a book go on with what it has left over, with the fences up to this one passed.
    Advance(MarketId, u64),
    /// Has a book look at the time, and close some of its expired offers.
    Tend(MarketId),
}

impl Kept {
    /// Why it must pick nothing until some lots have come back or settled.
    pub fn why_failing(&self) -> Option<Reason> {
        (!self.failing.is_empty() || self.book.crosses_a_tie()).then_some(Reason::Contended)
    }
}

impl Queued {
    fn is_own_order(&self) -> bool {
        matches!(self, Queued::Entry(Ticket { side: Side::Sell, .. }, Entry::Place { .. }))
    }

    /// Whether it lets an end take effect: it is the sender's end, or its answer to the keeper's fence.
    pub fn lets_end(&self) -> bool {
        match self {
            Queued::Entry(ticket, entry) => ticket.side == Side::Buy && entry.is_end(),
            other => matches!(other, Queued::Heard(_)),
        }
    }
}

impl Partner {
    pub fn kept(&mut self, market: MarketId) -> &mut Kept {
        let new = || {
            let (down, failing, last_fills, best_ask, moves) = Default::default();
            Kept { book: Book::new(market), down, failing, last_fills, best_ask, moves }
        };
        self.books.entry(market).or_insert_with(new)
    }

    pub fn reply(&mut self, reply: Reply) {
        self.replies.push(reply);
    }

    /// Notes that entries have come, and says whether they may have been held up by a silence in which the sender
    /// could have found this group out of reach (F6).
    pub fn follows_silence(&mut self, now: Millis) -> bool {
        let silence = now.saturating_sub(std::mem::replace(&mut self.heard_at, now));
        self.was_silent |= silence >= UNREACHABLE_MS;
        self.was_silent
    }

    /// If this group has stalled while the sender's entries waited, that may have saved a bid which has come already.
    /// Its streams wanted a commit at `streams_due`.
    pub fn notice_stall(&mut self, streams_due: Option<Millis>, now: Millis) {
        let is_late = |kept: &Kept| {
            let mut due = kept.book.next_timer().into_iter().chain(streams_due);
            kept.book.waiters() > 0 && due.any(|time| time.saturating_add(RESEND_MS) <= now)
        };
        if self.heard_at + UNREACHABLE_MS <= now && self.books.values().any(is_late) {
            self.questions.heed_outage();
        }
    }

    /// Notes that `picks` have come back short, and says whether the same had before.
    pub fn has_failed_before(&mut self, picks: &Picks) -> bool {
        if self.failed.len() >= MOST_FAILED {
            self.failed.clear();
        }
        picks.picks.first().is_some_and(|first| !self.failed.insert((picks.taker, first.maker)))
    }

    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The entries that have yet to take effect.
    pub fn backlog(&self) -> usize {
        self.queue.len() + self.books.values().map(|kept| kept.book.waiters()).sum::<usize>()
    }

    /// Whether the sender has more bids here than a sound one could. The books may still hold as many
    /// that have been stopped, and those whose ends wait.
    pub fn has_too_many_bids(&self, most_orders: u32) -> bool {
        let open = |kept: &Kept| kept.book.offers(Side::Buy).saturating_sub(kept.book.waiters());
        self.books.values().map(open).sum::<usize>() >= 2 * most_orders as usize
    }

    pub fn own_orders(&self) -> usize {
        self.own_orders
    }

    pub fn first(&self) -> Option<&Queued> {
        self.queue.front()
    }

    pub fn push(&mut self, queued: Queued) {
        self.own_orders += usize::from(queued.is_own_order());
        self.queue.push_back(queued);
    }

    /// Queues a sweep of a third home ahead of what lets an end take effect, since a member there may have
    /// read it and then sent that end. It passes no entry of the group that pays for it, on `side`.
    pub fn push_ahead_of_ends(&mut self, sweep: Queued, side: Side) {
        let stays_ahead = |it: &Queued| matches!(it, Queued::Entry(ticket, _) if ticket.side == Side::Sell || side == Side::Buy);
        let from = self.queue.iter().rposition(stays_ahead).map_or(0, |last| last + 1);
        let first_end = self.queue.range(from..).position(Queued::lets_end);
        self.queue.insert(first_end.map_or(self.queue.len(), |at| from + at), sweep);
    }

    pub fn pop(&mut self) -> Option<Queued> {
        let queued = self.queue.pop_front()?;
        self.own_orders -= usize::from(queued.is_own_order());
        Some(queued)
    }

    /// Has a book advance before all else that is queued.
    pub fn hurry(&mut self, market: MarketId, fence: u64) {
        self.queue.push_front(Queued::Advance(market, fence));
    }

    pub fn pass_fence(&mut self, question: u64) {
        for market in self.books.keys().rev() {
            self.queue.push_front(Queued::Advance(*market, question));
        }
    }
}
