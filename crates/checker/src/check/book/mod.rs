//! Follows each market's book through its keeper's `Ran` records, so that checks can judge every step.
//!
//! It chooses nothing itself. The keeper says when each entry came and took effect, and the fills say what it picked.
//! [`order`] holds those moments against the traders' own clock, [`picks`], [`line`] and [`ends`] judge what was done in them,
//! and [`waits`] how long they took to come.

pub mod ends;
pub mod line;
pub mod order;
pub mod picks;
mod state;
pub mod waits;

use super::view::View;
use crate::entries::{Entry, Move, Pick, Ticket};
use crate::wire::{FillId, Id, Limit, Ref, Side};
pub use state::{Book, Waiter, Want, lots_of};

/// The least that an order waits for lots that a sweep has picked, beyond a fill's deadline (D15).
const TIE_SLACK_MS: u64 = 250;

/// When something happened to a book. `step` counts its moves.
#[derive(Clone, Copy, Debug)]
pub struct When {
    pub at: Ref,
    pub time: u64,
    pub step: u64,
}

/// What is about to change a book.
pub enum Happening<'a, 'b> {
    /// An entry takes effect, and its order or sweep makes these picks.
    Runs(&'b Waiter<'a>, &'b [Pick]),
    /// A resting order takes what has come to cross it (D16).
    Uncrosses(Id, &'b [Pick]),
    /// Any other move, or an entry that is withdrawn.
    Moves(&'a Move),
    /// The commit is over.
    Pauses,
}

/// Lower is better.
pub fn rank(side: Side, price: u64) -> u64 {
    if side == Side::Sell { price } else { u64::MAX - price }
}

pub fn crosses(one: Limit, other: Limit) -> bool {
    (one.market, one.side) == (other.market, other.side.opposite())
        && rank(one.side, one.price) <= rank(one.side, other.price)
}

/// It outlasts the deadline of a sweep's other groups, which is half way to the appeal (F8).
pub fn longest_tie(view: &View) -> u64 {
    let timings = &view.genesis.timings;
    let half_way = timings.fill_deadline_ms.midpoint(timings.appeal_after_ms);
    half_way.max(timings.fill_deadline_ms + TIE_SLACK_MS)
}

/// Shows `judge` each happening of each book, with the book as it was just before.
pub fn follow<'a>(view: &'a View, mut judge: impl FnMut(&Book<'a>, &Happening<'a, '_>)) {
    for (&market, commits) in &view.steps.books {
        let mut book = Book::new(view, market);
        for commit in commits.chunk_by(|one, next| one.0.at.height == next.0.at.height) {
            let moves = Vec::from_iter(commit.iter().flat_map(|(_, moves)| moves.iter()));
            book.begin(commit[0].0);
            let mut rest = &moves[..];
            while let [next, later @ ..] = rest {
                book.now.step += 1;
                rest = &later[take_move(&mut book, next, later, &mut judge)..];
                book.doubt_crosses();
            }
            judge(&book, &Happening::Pauses);
        }
    }
}

/// Gives how many of the `later` moves belong to this one.
fn take_move<'a>(
    book: &mut Book<'a>,
    next: &'a Move,
    later: &[&'a Move],
    judge: &mut impl FnMut(&Book<'a>, &Happening<'a, '_>),
) -> usize {
    let view = book.view;
    book.note_run(next, later.first().copied());
    if let Move::Released(ticket) = *next
        && let Some(waiter) = book.waiters.remove(&ticket)
    {
        return run(book, ticket, waiter, later, judge);
    }
    if let Some((fill, taker, picks)) = picks_of(view, next) {
        judge(book, &Happening::Uncrosses(taker, picks));
        book.bind(fill, taker, picks);
    } else {
        judge(book, &Happening::Moves(next));
        book.apply(next);
    }
    0
}

fn run<'a>(
    book: &mut Book<'a>,
    ticket: Ticket,
    waiter: Waiter<'a>,
    later: &[&'a Move],
    judge: &mut impl FnMut(&Book<'a>, &Happening<'a, '_>),
) -> usize {
    if let (Entry::Sweep(sweep), Some(Move::Swept { picks, .. })) = (waiter.entry, later.first()) {
        let picks = Vec::from_iter(picks.iter().map(|(_, pick)| *pick));
        judge(book, &Happening::Runs(&waiter, &picks));
        book.tie(ticket, sweep, picks);
        return 1;
    }
    let taker = waiter.entry.placing().map(|order| order.party.order);
    let own = later.iter().map_while(|it| picks_of(book.view, it).filter(|it| Some(it.1) == taker));
    let fills = Vec::from_iter(own);
    let picks = Vec::from_iter(fills.iter().flat_map(|it| it.2).copied());
    // Picks that could make no fill are stated nowhere.
    let is_unbound = matches!(later.get(fills.len()), Some(Move::Bound { fill: Err(_), .. }));
    book.is_blind |= is_unbound;
    judge(book, &Happening::Runs(&waiter, &picks));
    book.run(&waiter, &picks);
    fills.iter().for_each(|&(fill, taker, picks)| book.bind(fill, taker, picks));
    fills.len()
}

/// The fill that this move makes, with its taker and picks.
fn picks_of<'a>(view: &'a View, made: &Move) -> Option<(FillId, Id, &'a [Pick])> {
    let Move::Bound { fill: Ok(fill), .. } = *made else { return None };
    let (taker, picks) = view.steps.fills.get(&fill)?.picks.as_ref()?;
    Some((fill, *taker, picks))
}
