//! Holds a few orders that race against an instant exchange. There must be an order of them that
//! gives the same trades, in which each takes effect between its sending and its answer.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};

const ORDERS: u64 = 12;

struct Call {
    limit: Limit,
    tif: TimeInForce,
    sent: Millis,
    answered: Millis,
    /// A gtc that has missed another takes effect once for each claim, and once more as it rests (M9).
    moments: usize,
}

/// The lots that two calls trade at a price. The buyer is first.
type Trades = BTreeMap<(usize, usize, Ticks), Lots>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Instant {
    /// For each call, its lots and its moments that are left.
    left: Vec<(Lots, usize)>,
    book: BTreeSet<usize>,
    to_explain: Trades,
}

impl Instant {
    /// The offers that a call could take, best first. Receipts order those at one price.
    fn offers_for(&self, calls: &[Call], Limit { side, price, .. }: Limit) -> Vec<usize> {
        let crosses = |it: &usize| {
            calls[*it].limit.side != side && side.accepts(price, calls[*it].limit.price)
        };
        let mut offers: Vec<_> = self.book.iter().copied().filter(crosses).collect();
        offers.sort_by_key(|it| std::cmp::Reverse(calls[*it].limit.price.abs_diff(price)));
        offers
    }

    /// `None` if the call would make a trade that the groups did not.
    fn run(&self, calls: &[Call], taker: usize) -> Option<Instant> {
        let (mut next, Call { limit, tif, .. }) = (self.clone(), &calls[taker]);
        let offers = self.offers_for(calls, *limit);
        let there: Lots = offers.iter().map(|it| self.left[*it].0).sum();
        if *tif == Fok && there < limit.lots || *tif == PostOnly && there > 0 {
            next.left[taker].0 = 0;
        }
        for offer in offers {
            let lots = next.left[taker].0.min(next.left[offer].0);
            if lots == 0 {
                break;
            }
            let (buyer, seller) =
                if limit.side == Side::Buy { (taker, offer) } else { (offer, taker) };
            let made = next.to_explain.get_mut(&(buyer, seller, calls[offer].limit.price))?;
            *made = made.checked_sub(lots)?;
            next.left[taker].0 -= lots;
            next.left[offer].0 -= lots;
        }
        next.book.retain(|it| next.left[*it].0 > 0);
        next.left[taker].1 -= 1;
        Some(next)
    }

    fn explains(self, calls: &[Call], tried: &mut BTreeSet<Instant>) -> bool {
        let open = || (0..calls.len()).filter(|it| self.left[*it].1 > 0);
        let Some(due) = open().map(|it| calls[it].answered).min() else {
            return self.to_explain.values().all(|lots| *lots == 0);
        };
        tried.insert(self.clone())
            && open().filter(|it| calls[*it].sent <= due).any(|call| {
                let Some(next) = self.run(calls, call) else { return false };
                let mut done = next.clone();
                done.left[call].1 = 0;
                let rests = matches!(calls[call].tif, Gtc | PostOnly) && done.left[call].0 > 0;
                done.book.extend(rests.then_some(call));
                done.explains(calls, tried) || next.left[call].1 > 0 && next.explains(calls, tried)
            })
    }
}

fn race(seed: u64) -> (Script, Vec<(ActionId, Call)>) {
    let delay_ms = (2, 4 + seed % 4 * 6);
    let conditions = Conditions { commit_ms: 1 + seed % 3, delay_ms, ..Conditions::CALM };
    let (mut s, mut calls) = (Script::with(2, ORDERS as u32, conditions, seed), Vec::new());
    for trader in 0..ORDERS {
        let side = if s.rng.random() { buy } else { sell };
        let limit = side(s.rng.random_range(98..103) + seed % 2 * 9_900, s.rng.random_range(1..6));
        let tif = *[Gtc, Gtc, Gtc, Gtc, PostOnly, Ioc, Ioc, Fok].choose(&mut s.rng).unwrap();
        let call = Call { limit, tif, sent: s.now, answered: 0, moments: 1 };
        calls.push((s.place(trader, limit, tif), call));
        let pause = s.rng.random_range(0..2 + seed % 5 * 4);
        s.run_for(pause);
    }
    s.run_for(1_000);
    calls.iter_mut().for_each(|(id, call)| call.answered = s.answers[id].0);
    calls.sort_by_key(|(id, _)| {
        s.records(id.group).position(|it| matches!(it, Record::Escrowed(it) if it.id == *id))
    });
    (s, calls)
}

/// Whether an order came to rest unasked, across an offer that no claim had used up by then.
fn has_crossed(s: &Script) -> bool {
    let timed = s.groups.iter().flat_map(|group| {
        let time = |at: &RecordRef| group.history[at.height as usize - 1].header.header.time;
        group.records.iter().map(move |(at, record)| (time(at), record))
    });
    let (mut records, mut book) = (Vec::from_iter(timed), BTreeMap::<ActionId, Limit>::new());
    records.sort_by_key(|(time, _)| *time);
    records.into_iter().any(|(_, record)| match *record {
        Record::Escrowed(Escrowed { id, offer: Some(new), claiming: false, .. }) => {
            book.insert(id, new);
            book.values().any(|it| {
                it.side != new.side && it.lots > 0 && new.side.accepts(new.price, it.price)
            })
        }
        Record::Claimed(Claimed { offer, result: ClaimResult::Reserved(lots), .. }) => {
            book.entry(offer).and_modify(|it| it.lots -= lots);
            false
        }
        _ => false,
    })
}

/// Gives `None` if orders came to rest across each other, since a match pairs them by price (M2).
fn is_explained(seed: u64) -> Option<bool> {
    let (s, calls) = race(seed);
    crate::passing::assert_none_passed(&s);
    let (ids, mut calls): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
    let claims = |id: &ActionId| s.claims_of.get(id).map_or(0, BTreeSet::len);
    if ids.iter().any(|id| claims(id) > 1) {
        let gtcs = ids.iter().zip(&mut calls).filter(|(_, call)| call.tif == Gtc);
        gtcs.for_each(|(id, call)| call.moments += claims(id));
    }
    let mut to_explain = Trades::new();
    for trade in s.settled(BASE) {
        let number = |party: Party| ids.iter().position(|id| *id == party.order).unwrap();
        let (claimant, offer) = (number(trade.claimant), number(trade.offer));
        let (buyer, seller) =
            if trade.side == Side::Buy { (claimant, offer) } else { (offer, claimant) };
        *to_explain.entry((buyer, seller, trade.price)).or_default() += trade.lots;
    }
    let left = calls.iter().map(|call| (call.limit.lots, call.moments)).collect();
    let start = Instant { left, book: BTreeSet::new(), to_explain };
    (s.matches == 0 && !has_crossed(&s)).then(|| start.explains(&calls, &mut BTreeSet::new()))
}

#[test]
fn orders_that_race_trade_as_an_instant_exchange_could_have_had_them() {
    for_each_seed("0..2000", |seed| assert_ne!(is_explained(seed), Some(false)));
    let judged = (0..100).filter_map(is_explained).count();
    assert!(judged > 50, "only {judged} of 100 races had no match");
}
