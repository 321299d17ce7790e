//! Each claim gets what the book had for it (C2 to C4, M2, M6), and a list of orders has all that rest.

use super::book::{Books, Offer};
use super::reads::{Heights, readings};
use super::steps::Fill;
use super::view::{Act, View};
use super::{Tally, require};
use crate::log::Event;
use crate::wire::{Id, Limit, Query, Reading, Reason, Record, Ref, Trade};
use std::collections::BTreeSet;

/// No claim passes a better offer that is free, or an older order of its side that crosses.
pub fn none_passed(view: &View, tally: &mut Tally) {
    let books = Books::of(view);
    // One that queued chose its offers then.
    for fill in view.steps.fills.values().filter(|it| !it.has_queued) {
        for &(at, trades) in fill.grants.values() {
            trades.iter().for_each(|trade| _ = judge_trade(view, &books, (fill, at, trade), tally));
        }
    }
}

fn judge_trade(
    view: &View,
    books: &Books,
    served: (&Fill, Ref, &Trade),
    tally: &mut Tally,
) -> Option<()> {
    let (fill, at, trade) = served;
    let (open, id) = (fill.open?.1, trade.claimant.order);
    let (leg, act) = (open.legs.all.get(usize::from(trade.leg))?, view.acts.get(&id)?);
    let taken = books.within(leg.limit).find(|it| it.id == trade.offer.order)?;
    let is_due = |it: &&Offer| {
        let is_later = || it.receipt > taken.receipt && it.act.may_follow(it.id, act);
        it.free(at, at) > 0
            && it.act.request.owner != act.request.owner
            && !(open.kind.is_match() && (it.gives_way(at, at) || is_later()))
    };
    let better = books.within(leg.limit).take_while(|it| it.id != taken.id);
    let passed = better.filter(|_| leg.offers.is_empty()).find(is_due).map(|it| it.id);
    require!(
        tally,
        passed.is_none(),
        "{id:?} took {:?} at {at:?}, and passed {passed:?}",
        taken.id
    );
    if open.kind.is_match() {
        let is_in_order = match trade.offer_is_taker.is_set() {
            true => taken.act.may_follow(taken.id, act),
            false => act.may_follow(id, taken.act),
        };
        require!(tally, is_in_order, "{id:?} was matched at the later order's price, at {at:?}");
    } else if !taken.gives_way(at, at) {
        let payer = view.genesis.payer(trade.market, trade.side);
        let (from, to) = (fill.pledges.get(&payer)?.at, fill.ends.get(&payer)?.at);
        let older = books.within(taken.limit).find(|it| {
            it.free(from, to) > 0
                && !it.gives_way(from, to)
                && it.act.answers(it.id).any(|(call, _)| call.back_us < act.sent_us())
        });
        let older = older.map(|it| it.id);
        require!(tally, older.is_none(), "{id:?} took {:?} ahead of the older {older:?}", taken.id);
    }
    Some(())
}

/// No order is told that too little was offered, if enough was free from before it was sent until it was served.
pub fn gets_what_is_offered(view: &View, tally: &mut Tally) {
    let (books, heights) = (Books::of(view), Heights::of(view));
    for (id, act) in view.acts.iter().filter(|(_, act)| act.resting().is_none()) {
        let (legs, Some((call, answer))) = (act.legs(), act.answers(*id).next()) else { continue };
        let is_short = match answer.record {
            Record::Completed { reason: Some(Some(reason)), .. }
            | Record::Refused { reason, .. } => {
                matches!(reason, Reason::OfferGone | Reason::NotEnoughOffered)
            }
            Record::Completed { filled, .. } => !act.is_all_or_none() && Some(filled) < act.size(),
            _ => false,
        };
        let halves = BTreeSet::from_iter(legs.iter().map(|(it, _)| (it.market, it.side)));
        if !is_short || halves.len() < legs.len().max(1) {
            continue;
        }
        let has_enough = |&(limit, named): &(Limit, &[Id])| {
            let group = view.genesis.payer(limit.market, limit.side.opposite());
            let from = Ref { group, height: heights.before(group, act.sent_us()), index: u32::MAX };
            let Some(to) = served_by(view, *id, group, call.back_us) else { return false };
            let is_for_it = |it: &&Offer| {
                it.act.request.owner != act.request.owner
                    && (named.is_empty() || named.contains(&it.id))
            };
            let free: u64 = books.within(limit).filter(is_for_it).map(|it| it.free(from, to)).sum();
            free >= if act.is_all_or_none() { limit.lots } else { 1 }
        };
        require!(
            tally,
            !legs.iter().all(has_enough),
            "{id:?} came up short, though enough was free"
        );
    }
}

/// Where `group` answered the order's last claim, or else a read that was sent after its answer.
fn served_by(view: &View, order: Id, group: u16, back_us: u64) -> Option<Ref> {
    let last = view.steps.claimed_in.get(&order).and_then(|fills| fills.last());
    let grant = last.and_then(|fill| view.steps.fills[fill].grants.get(&group));
    // The home may refuse a fok or sweep by what it has heard since (C8).
    let grant = grant.filter(|_| !view.acts[&order].is_all_or_none());
    let later = |event: &Event| match event {
        Event::Read { group: of, call, .. } if *of == group && call.sent_us > back_us => {
            call.records().iter().map(|it| it.at).filter(|at| at.group == group).max()
        }
        _ => None,
    };
    grant.map(|it| it.0).or_else(|| view.events.iter().filter_map(later).min())
}

/// A whole list of an owner's orders has each one of which something was free.
pub fn lists_are_whole(view: &View, tally: &mut Tally) {
    let books = Books::of(view);
    for read in readings(view) {
        let (found, Query::OpenOrders { owner, after: None, limit }, Reading::OpenOrders(listed)) =
            read
        else {
            continue;
        };
        let is_own = |act: &Act| (act.request.owner, act.request.group) == (*owner, found.at.group);
        let mut due = books.all().filter(|it| is_own(it.act) && it.free(found.at, found.at) > 0);
        let left_out = due.find(|it| listed.iter().all(|open| open.id != it.id)).map(|it| it.id);
        let is_whole = left_out.is_none() || listed.len() >= *limit as usize;
        require!(tally, is_whole, "{:?} leaves out {left_out:?}", found.at);
    }
}
