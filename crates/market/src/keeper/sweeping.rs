//! Has each book pick for a sweep's legs in it, and passes the picks to the group whose offers they are (D15).
//!
//! A book is told of the end of every sweep that waits in it or has picked. A sweep that fails puts no
//! market down, but owes for the time in which it kept others waiting (C6).

use super::BookId;
use crate::exchange::Exchange;
use harbourline_book::Swept as Outcome;
use harbourline_types::book::{Entry, Move, Reply, Sweeping, SweepingLeg, Swept, Ticket};
use harbourline_types::{
    Account, ActionId, FillId, GroupId, KeyMark, MarketId, Millis, Note, Open, Output, Reason, Side,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// The least time past a sweep's deadline that orders leave for its abort to reach the book (D15).
const ABORT_MS: Millis = 250;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Parts {
    /// By the numbers of their entries.
    open: BTreeMap<u64, Part>,
    by_fill: BTreeSet<(FillId, GroupId, u64)>,
    /// Those that their books have yet to be told of, and whether each has settled.
    ended: VecDeque<(BookId, u64, bool)>,
}

/// An attempt's legs on one side of one market.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Part {
    fill: FillId,
    owner: Account,
    book: BookId,
    side: Side,
    /// Whether its trader had done too much harm here when it came.
    is_debtors: bool,
    is_in_book: bool,
    picked: Vec<ActionId>,
    hinders_since: Option<Millis>,
}

fn ticket(number: u64) -> Ticket {
    Ticket { side: Side::Sell, number }
}

impl Parts {
    pub fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    /// Whether a sweep that has reached the front of its queue is still wanted.
    pub fn enter(&mut self, ticket: Ticket) -> bool {
        self.open.get_mut(&ticket.number).map(|part| part.is_in_book = true).is_some()
    }
}

impl Exchange {
    /// Queues the legs on one side of the markets that this group keeps.
    pub(crate) fn pick_for_sweep(&mut self, fill: FillId, open: &Arc<Open>, side: Side) {
        let mut by_market = BTreeMap::<MarketId, Vec<SweepingLeg>>::new();
        for (position, leg) in (0..).zip(&open.legs) {
            let (limit, named) = (leg.limit, leg.offers.clone());
            if limit.side == side && self.cx.market(limit.market).base == self.cx.group {
                let leg = SweepingLeg { position, price: limit.price, lots: limit.lots, named };
                by_market.entry(limit.market).or_default().push(leg);
            }
        }
        let (party, escrowed_at) = (open.legs[0].claimant, open.legs[0].escrowed_at);
        let signer = KeyMark::of_signer(
            &party.owner,
            open.kind.sweep().and_then(|signed| signed.request.signer),
        );
        for (market, legs) in by_market {
            let is_alone = legs.len() == open.legs.len();
            let is_debtors =
                !is_alone && self.sweeps.rivals.is_in_debt(&self.cx, fill.home, party.owner);
            let timings = &self.cx.genesis.timings;
            let waits_ms = if is_debtors { 0 } else { timings.claim_wait_ms };
            let awaited_ms =
                timings.longest_star_ms().max(timings.fill_deadline_ms.saturating_add(ABORT_MS));
            let sweep = Sweeping {
                fill,
                market,
                side,
                party,
                signer,
                escrowed_at,
                legs,
                is_alone,
                waits_ms,
                awaited_ms,
            };
            let number = self.keep_entry(Entry::Sweep(Box::new(sweep)));
            let book = BookId { sender: self.cx.half(market).1, market };
            let (owner, is_in_book, picked, hinders_since) = (party.owner, false, Vec::new(), None);
            let parts = &mut self.keeper.sweeps;
            parts.open.insert(
                number,
                Part { fill, owner, book, side, is_debtors, is_in_book, picked, hinders_since },
            );
            parts.by_fill.insert((fill, book.sender, number));
        }
    }

    pub(super) fn take_sweep_outcome(&mut self, number: u64, outcome: Outcome, out: &mut Output) {
        let Some(part) = self.keeper.sweeps.open.get_mut(&number) else { return };
        let (fill, market) = (part.fill, part.book.market);
        let Some(open) = self.sweeps.attempts.get(&fill).map(|it| it.open.clone()) else { return };
        let wanted = match &outcome {
            Outcome::Picked(picks) => picks.iter().map(|(_, pick)| pick.maker).collect(),
            Outcome::Waits(wanted) | Outcome::Dies(wanted) => wanted.clone(),
            Outcome::Refused(reason) => return self.fail_part(number, *reason, out),
        };
        let has_rival = |offer| self.sweeps.rivals.has_hindered(&self.cx, offer);
        let dies = matches!(outcome, Outcome::Dies(_));
        if part.is_debtors && (dies || wanted.iter().any(has_rival)) {
            return self.fail_part(number, Reason::AbortBudget, out);
        }
        let cedes = self.sweeps.rivals.precedence.cedes(&self.cx, (&open, market), &wanted);
        match outcome {
            Outcome::Picked(picks) if !cedes => {
                part.picked = wanted;
                let (book @ BookId { sender, .. }, side) = (part.book, part.side);
                for earlier in self.keeper.kept(book).last_fills.ahead_of_sweep() {
                    self.cx.engine.follow(market, earlier, fill);
                }
                let swept =
                    Swept { fill, party: open.legs[0].claimant, picks, own_offers: Vec::new() };
                match side {
                    Side::Buy => self.take_swept((Side::Sell, sender), swept, out),
                    Side::Sell => self.keeper.partner(sender).reply(Reply::Swept(Box::new(swept))),
                }
            }
            // It is the one to try again, rather than keep its other picks for longer (C5).
            Outcome::Waits(_) if !cedes && self.cx.is_spanning(&open) => {
                self.send_sweep_note(fill, Note { more: true, ..Note::default() }, out);
            }
            Outcome::Waits(_) if !cedes => self.cx.engine.allow_for_wait(fill, out),
            _ => self.fail_part(number, Reason::Contended, out),
        }
    }

    /// The group that makes these legs refuses the attempt.
    fn fail_part(&mut self, number: u64, reason: Reason, out: &mut Output) {
        if let Some(Part { fill, book, side: Side::Buy, .. }) = self.end_part(number, Err(reason)) {
            self.take_unswept(book.sender, fill, reason, out);
        }
    }

    pub(super) fn note_hindrance(&mut self, number: u64) {
        let Some(part) = self.keeper.sweeps.open.get_mut(&number) else { return };
        part.hinders_since = Some(self.cx.now);
        self.sweeps.rivals.note_hindrance(&self.cx, &part.picked);
    }

    /// A sweep's legs `with` one group have settled, or have been released.
    pub(crate) fn end_sweeping(
        &mut self,
        fill: FillId,
        with: GroupId,
        outcome: Result<(), Reason>,
    ) {
        let parts = self.keeper.sweeps.by_fill.range((fill, with, 0)..=(fill, with, u64::MAX));
        for number in Vec::from_iter(parts.map(|(.., number)| *number)) {
            self.end_part(number, outcome);
        }
    }

    /// A sender hears of lots that come back before it hears of their next pick.
    fn end_part(&mut self, number: u64, outcome: Result<(), Reason>) -> Option<Part> {
        let parts = &mut self.keeper.sweeps;
        let part = parts.open.remove(&number)?;
        parts.by_fill.remove(&(part.fill, part.book.sender, number));
        parts.ended.extend(part.is_in_book.then_some((part.book, number, outcome.is_ok())));
        if let Err(reason) = outcome {
            let debtor = (part.fill.home, part.owner);
            let kept = part.hinders_since.map_or(0, |since| self.cx.now - since);
            self.sweeps.rivals.charge_harm(&self.cx, debtor, kept, reason);
            if part.side == Side::Sell {
                self.keeper.partner(part.book.sender).reply(Reply::Unswept(part.fill, reason));
            }
        }
        Some(part)
    }

    /// Tells a book of one sweep that has ended, and says whether there was any.
    pub(super) fn return_swept(&mut self) -> bool {
        let Some(&(book, number, has_settled)) = self.keeper.sweeps.ended.front() else {
            return false;
        };
        if !self.update_down(book) {
            self.keeper.sweeps.ended.pop_front();
            let what = Move::SweepEnded { ticket: ticket(number), has_settled };
            self.keeper.call(book, Some(what)).sweep_ended(
                ticket(number),
                has_settled,
                self.cx.now,
            );
        }
        true
    }
}
