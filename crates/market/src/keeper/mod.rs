//! The books of the markets whose base is this group's asset. It feeds them both groups' entries,
//! opens fills for their picks, and tells each paying group what they have ruled.
//!
//! A book is called only when all that it has done so far has been acted on. So its calls have one
//! order, which the commit's [`harbourline_types::book::Ran`] states (D23).

mod expiries;
mod feeding;
mod filling;
mod following;
mod partner;
mod questions;
pub mod saving;
mod sweeping;
mod telling;

use crate::bounds::CLAIM_WORK_PER_COMMIT;
use crate::exchange::Exchange;
use filling::Fills;
use harbourline_book::Event;
use harbourline_types::book::{Move, Reply};
use harbourline_types::{
    GroupId, Limit, MarketId, Match, Millis, Output, Query, Reading, Record, Side,
};
use partner::{Kept, Partner};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// What a pick costs besides its visit: its trade is written several times, and settled.
const TRADE_WORK: usize = 3;
/// The work that any sender may have in a commit.
const LEAST_WORK: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Keeper {
    /// The number of this group's last entry.
    entered: u64,
    /// By sender.
    partners: BTreeMap<GroupId, Partner>,
    /// The partners that have anything queued. They take turns (D24).
    turns: VecDeque<GroupId>,
    pub fills: Fills,
    sweeps: sweeping::Parts,
    wake_at: Option<Millis>,
    /// The book that was called last, while it may have more to report.
    #[serde(skip)]
    speaking: Option<BookId>,
    /// Offers that the books have visited in this commit (B2).
    #[serde(skip)]
    work: usize,
    /// While a commit's streams run, no end takes effect, since they may yet bring a sweep (D10).
    #[serde(skip)]
    pub is_gathering: bool,
}

/// A market, with its sender.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct BookId {
    sender: GroupId,
    market: MarketId,
}

impl Keeper {
    pub fn next_timer(&self) -> Option<Millis> {
        if self.turns.is_empty() && !self.fills.has_ended() && !self.sweeps.has_ended() {
            self.wake_at
        } else {
            Some(0)
        }
    }

    /// Whether the commit has room for the next turn. Once its work is done, that must be of a sender that
    /// has had little, so that one busy market holds up no other.
    fn has_room(&mut self) -> bool {
        if self.work >= CLAIM_WORK_PER_COMMIT {
            let is_modest = |sender: &GroupId| self.partners[sender].work < LEAST_WORK;
            let next = self
                .turns
                .iter()
                .position(is_modest)
                .filter(|_| self.work < 2 * CLAIM_WORK_PER_COMMIT);
            return next.map(|at| self.turns.rotate_left(at)).is_some();
        }
        true
    }

    fn spend(&mut self, sender: GroupId, work: usize) {
        self.work += work;
        self.partner(sender).work += work;
    }

    fn partner(&mut self, sender: GroupId) -> &mut Partner {
        self.partners.entry(sender).or_default()
    }

    /// A partner for which something is about to be queued.
    fn with_turn(&mut self, sender: GroupId) -> &mut Partner {
        if !self.partner(sender).has_queue() {
            self.turns.push_back(sender);
        }
        self.partner(sender)
    }

    fn kept(&mut self, book: BookId) -> &mut Kept {
        self.partner(book.sender).kept(book.market)
    }

    /// Notes a call that is about to be made of `book`, so that its events come next.
    fn call(&mut self, book: BookId, what: Option<Move>) -> &mut harbourline_book::Book {
        self.speaking = Some(book);
        let kept = self.kept(book);
        kept.moves.extend(what);
        &mut kept.book
    }

    fn next_event(&mut self) -> Option<(BookId, Event)> {
        let book = self.speaking.take()?;
        let kept = self.kept(book);
        if let Some(event) = kept.book.poll() {
            self.speaking = Some(book);
            return Some((book, event));
        }
        let (visits, is_busy) = (kept.book.take_visits(), kept.book.is_busy());
        self.spend(book.sender, visits);
        if is_busy {
            self.with_turn(book.sender).hurry(book.market, 0);
        }
        None
    }
}

impl Exchange {
    /// Takes one event of a book, or makes one call of a book, and says whether there was any.
    /// Lots that come back go before any entry (D16). Entries wait once the commit has had its work (D24).
    pub(crate) fn follow_books(&mut self, out: &mut Output) -> bool {
        if let Some((book, event)) = self.keeper.next_event() {
            self.take_book_event(book, event, out);
            return true;
        }
        self.return_picks() || self.return_swept() || self.keeper.has_room() && self.run_next()
    }

    fn take_book_event(&mut self, book: BookId, event: Event, out: &mut Output) {
        match event {
            Event::Released(ticket) => self.keeper.kept(book).moves.push(Move::Released(ticket)),
            Event::Waits { ticket, order, is_new, has_turn: holds } => {
                self.keeper.kept(book).moves.push(Move::Waits { ticket, holds });
                if !holds && ticket.side == Side::Sell {
                    self.keeper.partner(book.sender).questions.want();
                }
                if is_new {
                    self.allow_claim_to_wait(&order, out)
                }
            }
            Event::Swept(ticket, outcome) => {
                if let harbourline_book::Swept::Picked(picks) = outcome.clone() {
                    let own_offers = Vec::new();
                    self.keeper.kept(book).moves.push(Move::Swept { picks, own_offers });
                }
                self.take_sweep_outcome(ticket.number, outcome, out)
            }
            Event::Barred(ticket) => self.keeper.kept(book).moves.push(Move::Barred(ticket)),
            Event::Vetoed(ticket, reason) => {
                self.keeper.kept(book).moves.push(Move::Vetoed(ticket, reason))
            }
            Event::Uncrosses => self.keeper.kept(book).moves.push(Move::Uncrosses),
            Event::Up => self.keeper.kept(book).moves.push(Move::Up),
            Event::Hinders(ticket) => self.note_hindrance(ticket.number),
            Event::Picked(picks) => {
                self.keeper.spend(book.sender, TRADE_WORK * picks.picks.len());
                self.fill_picks(book, picks, out)
            }
            Event::Ruled(side, order, ruling) => {
                let ruling = self.refine_ruling(book, &order, ruling, out);
                self.refuse_unused_claim(&order, ruling, out);
                match side {
                    Side::Sell => self.take_ruling(self.cx.group, order, ruling, out),
                    Side::Buy => {
                        self.keeper.partner(book.sender).reply(Reply::Ruled(order, ruling))
                    }
                }
            }
            Event::Done(ticket) => {
                // One that is done and was never released is nonsense, which the record leaves out (D20).
                let is_its =
                    |last: &mut Move| matches!(last, Move::Entered(its, _) if *its == ticket);
                self.keeper.kept(book).moves.pop_if(is_its);
                self.keeper.fills.forget_arrival(book.sender, ticket);
                match ticket.side {
                    Side::Sell => self.finish_entry(self.cx.group, ticket.number, out),
                    Side::Buy => self.keeper.partner(book.sender).reply(Reply::Done(ticket.number)),
                }
            }
        }
    }

    /// Whether an order of this group's would take if it came now. `limit` may be unchecked.
    pub(crate) fn seems_to_take(&self, limit: &Limit) -> bool {
        let best_bid = || {
            let partner = self.keeper.partners.get(&self.cx.genesis.market(limit.market)?.quote)?;
            partner.books.get(&limit.market)?.book.best(Side::Buy)
        };
        match limit.side {
            Side::Buy => self.sender.seems_to_cross(limit),
            Side::Sell => best_bid().is_some_and(|bid| bid >= limit.price),
        }
    }

    /// A book clears each cross as soon as it can (D16), so a hint never opens a fill.
    pub(crate) fn answer_hint(&self, hint: &Match, out: &mut Output) {
        if hint.id.group == self.cx.group {
            let query = Box::new(Query::Book { market: hint.market, after: None, levels: 0 });
            let reading = Reading::Match { opened: false };
            out.push_passing(Record::Reading { id: hint.id, query, reading });
        }
    }
}
