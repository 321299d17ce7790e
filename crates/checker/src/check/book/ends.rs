//! No end takes effect ahead of its delay or of an order that was placed first, and its offers then close (D10, D13).

use super::state::Offer;
use super::{Book, Happening, Waiter, follow};
use crate::check::view::View;
use crate::check::{Tally, require};
use crate::entries::{Entry, Move};
use crate::wire::{Id, Side};
use std::collections::{BTreeSet, HashMap};

/// An end waits for its market's delay. An ask's also waits until every bid that the sender had placed before it heard
/// of that end is in the book, or for a fill's deadline.
pub fn wait_their_turn(view: &View, tally: &mut Tally) {
    // For each market: its bids that are yet to be entered, by the sender's commit that placed them.
    let mut coming = HashMap::<u64, BTreeSet<(u64, Id)>>::new();
    let mut placed = HashMap::new();
    for (id, (sent, order)) in &view.steps.bids {
        let receipt =
            view.acts.get(id).and_then(|it| it.receipt()).map_or(u64::MAX, |it| it.at.height);
        placed.insert(*id, receipt.min(sent.height));
        coming.entry(order.limit.market).or_default().insert((placed[id], *id));
    }
    follow(view, |book, happening| {
        let coming = coming.entry(book.market).or_default();
        match *happening {
            Happening::Moves(Move::Entered(_, entry)) => {
                let id = entry.placing().map(|it| it.party.order);
                id.and_then(|id| Some(coming.remove(&(*placed.get(&id)?, id))));
            }
            Happening::Runs(end, _) if end.entry.is_end() => {
                judge(book, end, coming.first().copied(), tally);
            }
            _ => {}
        }
    });
}

fn judge(book: &Book, end: &Waiter, next_bid: Option<(u64, Id)>, tally: &mut Tally) {
    let (view, entry, at) = (book.view, end.entry, book.now.at);
    let waited = book.now.time.saturating_sub(end.entered.time);
    let is_ask = end.ticket.side == Side::Sell;
    if !end.skips_delay {
        let is_late = book.now.time >= end.delayed_until(view.genesis.cancel_delay(book.market));
        require!(tally, is_late, "{entry:?} took effect at {at:?}, after only {waited} ms");
    }
    if is_ask && end.ahead_of.is_none() && waited < view.genesis.timings.fill_deadline_ms {
        let fence = view.steps.fence(end.entered.at, book.sender);
        let is_answered = fence.is_some_and(|it| it.question <= book.heard);
        require!(tally, is_answered, "{entry:?} took effect at {at:?}, before its fence");
        let ahead =
            next_bid.filter(|(height, _)| fence.is_some_and(|it| *height <= it.answered_in));
        require!(tally, ahead.is_none(), "{entry:?} took effect at {at:?}, ahead of {ahead:?}");
    }
}

/// An offer that its book has ended is closing by the commit in which its own group hears of that.
pub fn close_offers(view: &View, tally: &mut Tally) {
    follow(view, |book, happening| {
        let Happening::Runs(end, _) = *happening else { return };
        let ends =
            |it: &Offer| !matches!(*end.entry, Entry::Reduce { lots, .. } if !it.is_ended_by(lots));
        for offer in book.covered(end).into_iter().filter(|it| it.free() > 0 && ends(it)) {
            let (id, at) = (offer.id(), book.now.at);
            let Some(act) =
                view.acts.get(&id).filter(|it| it.resting().is_some() && it.receipt().is_some())
            else {
                continue;
            };
            let by = view.steps.heard_by(at, id.group).unwrap_or(u64::MAX);
            let closed = act.closing().or(act.close()).map(|it| it.at);
            let is_prompt = closed.is_some_and(|it| it.height <= by);
            require!(tally, is_prompt, "{id:?} left its book at {at:?}, and closed at {closed:?}");
        }
    });
}
