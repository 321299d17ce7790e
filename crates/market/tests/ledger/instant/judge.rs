//! Searches for an order of some calls in which an instant exchange gives the same trades and the same
//! book as the groups did. Each call takes effect between its sending and its answer.

use harbourline_types::TimeInForce::{Fok, Gtc, PostOnly};
use harbourline_types::*;
use std::collections::{BTreeMap, BTreeSet};

/// Orders are named by the numbers of their calls.
#[derive(Clone, Copy, Debug)]
pub enum Deed {
    Place {
        limit: Limit,
        tif: TimeInForce,
        old: Option<usize>,
    },
    /// An order's size, with what it has filled, becomes at most this. A cancel makes it 0.
    Cut {
        order: usize,
        size: Lots,
    },
    /// A replacement was refused because its old order was gone, or had filled this much.
    FindSpent {
        order: usize,
        size: Lots,
    },
    /// It was refused, and so must have changed nothing.
    Nothing,
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub deed: Deed,
    pub sent: Millis,
    pub answered: Millis,
    /// The lots that its order has in the book at the end.
    pub rests: Lots,
    /// How often its order may take, with others' calls in between. In an instant exchange it is once.
    pub moments: usize,
    /// Whether others' calls may come between its old order's end and its new one.
    pub has_gap: bool,
    /// Whether its order may rest across the book, until the two best offers there are paired.
    pub may_cross: bool,
}

/// The lots that two calls trade at a price. The buyer is first.
pub type Trades = BTreeMap<(usize, usize, Ticks), Lots>;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Progress {
    has_begun: bool,
    moments: usize,
    left: Lots,
    /// With what the orders that it replaced had filled.
    filled: Lots,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Instant {
    each: Vec<Progress>,
    to_explain: Trades,
}

impl Instant {
    /// The offers that an order could take, with their prices, best first. Receipts order those at one price.
    fn offers_for(&self, calls: &[Call], Limit { side, price, .. }: Limit) -> Vec<(usize, Ticks)> {
        let offer = |(at, call): (usize, &Call)| {
            let Deed::Place { limit, .. } = call.deed else { return None };
            let rests = self.each[at].moments == 0 && self.each[at].left > 0;
            (rests && limit.side != side && side.accepts(price, limit.price))
                .then_some((at, limit.price))
        };
        let mut offers: Vec<_> = calls.iter().enumerate().filter_map(offer).collect();
        offers.sort_by_key(|it| std::cmp::Reverse(it.1.abs_diff(price)));
        offers
    }

    /// Does all of a call but its taking. `None` if its answer would be another.
    fn begin(&self, calls: &[Call], call: usize) -> Option<Instant> {
        let mut next = self.clone();
        match calls[call].deed {
            _ if std::mem::replace(&mut next.each[call].has_begun, true) => {}
            Deed::Place { limit, old, .. } => {
                let counted = old.map_or(0, |old| self.each[old].filled);
                old.into_iter().for_each(|old| next.each[old].left = 0);
                next.each[call].left = limit.lots.saturating_sub(counted);
                next.each[call].filled = counted;
            }
            Deed::Cut { order, size } => {
                let Progress { left, filled, .. } = &mut next.each[order];
                *left = size.saturating_sub(*filled).min(*left);
            }
            Deed::FindSpent { order, size } => {
                let Progress { left, filled, .. } = self.each[order];
                return (left == 0 || filled >= size).then_some(next);
            }
            Deed::Nothing => {}
        }
        Some(next)
    }

    /// `None` if the call would make a trade that the groups did not.
    fn take(mut self, calls: &[Call], taker: usize) -> Option<Instant> {
        let Deed::Place { limit, tif, .. } = calls[taker].deed else { return Some(self) };
        let offers = self.offers_for(calls, limit);
        let there: Lots = offers.iter().map(|it| self.each[it.0].left).sum();
        if tif == Fok && there < limit.lots || tif == PostOnly && there > 0 {
            self.each[taker].left = 0;
        }
        for (offer, price) in offers {
            if self.each[taker].left == 0 {
                break;
            }
            let (buyer, seller) =
                if limit.side == Side::Buy { (taker, offer) } else { (offer, taker) };
            self.trade((buyer, seller, price))?;
        }
        if !matches!(tif, Gtc | PostOnly) {
            self.each[taker].left = 0;
        }
        Some(self)
    }

    /// The states that can follow if `call` is the next to act.
    fn after(&self, calls: &[Call], call: usize) -> Vec<Instant> {
        let Some(begun) = self.begin(calls, call) else { return Vec::new() };
        let taken = begun.clone().take(calls, call);
        let with_moments = |moments| {
            let mut next = taken.clone()?;
            next.each[call].moments = moments;
            Some(next)
        };
        let whole = [0, self.each[call].moments - 1].into_iter().filter_map(with_moments);
        let mut all: Vec<_> = whole.collect();
        if calls[call].may_cross {
            all.push(begun.clone());
            all.last_mut().unwrap().each[call].moments = 0;
        }
        all.extend(calls[call].has_gap.then_some(begun));
        all
    }

    /// The best bid and ask, if they cross.
    fn cross(&self, calls: &[Call]) -> Option<[(usize, Ticks); 2]> {
        let any = |side, price| Limit { market: MarketId(0), side, price, lots: 0 };
        let best = [any(Side::Sell, 0), any(Side::Buy, Ticks::MAX)]
            .map(|it| self.offers_for(calls, it).first().copied());
        let [Some(bid), Some(ask)] = best else { return None };
        (bid.1 >= ask.1).then_some([bid, ask])
    }

    /// The states that can follow if the best bid and ask cross. Either may count as the later.
    fn after_match(&self, calls: &[Call]) -> Vec<Instant> {
        let Some([bid, ask]) = self.cross(calls) else { return Vec::new() };
        let with_taker = |(taker, price): (usize, Ticks)| {
            let mut next = self.clone();
            match calls[taker].deed {
                Deed::Place { tif: PostOnly, .. } => next.each[taker].left = 0,
                _ => next.trade((bid.0, ask.0, price))?,
            }
            Some(next)
        };
        [(bid.0, ask.1), (ask.0, bid.1)].into_iter().filter_map(with_taker).collect()
    }

    /// `None` if the groups made no such trade.
    fn trade(&mut self, pair @ (buyer, seller, _): (usize, usize, Ticks)) -> Option<()> {
        let lots = self.each[buyer].left.min(self.each[seller].left);
        let made = self.to_explain.get_mut(&pair)?;
        *made = made.checked_sub(lots)?;
        for party in [buyer, seller] {
            self.each[party].left -= lots;
            self.each[party].filled += lots;
        }
        Some(())
    }

    /// Whether some order can no longer make the trades and leave the rest that it did.
    fn is_hopeless(&self, calls: &[Call]) -> bool {
        let mut needs = Vec::from_iter(calls.iter().map(|call| call.rests));
        for (&(buyer, seller, _), lots) in self.to_explain.iter().filter(|it| *it.1 > 0) {
            if self.each[buyer].moments + self.each[seller].moments == 0
                && !calls[buyer].may_cross
                && !calls[seller].may_cross
            {
                return true;
            }
            needs[buyer] += lots;
            needs[seller] += lots;
        }
        self.each.iter().zip(needs).any(|(it, needs)| it.has_begun && it.left < needs)
    }

    fn explains(self, calls: &[Call], tried: &mut BTreeSet<Instant>) -> bool {
        let open = || (0..calls.len()).filter(|it| self.each[*it].moments > 0);
        let due = open().map(|it| calls[it].answered).min();
        let is_done = due.is_none()
            && self.to_explain.values().all(|lots| *lots == 0)
            && calls.iter().zip(&self.each).all(|(call, it)| call.rests == it.left);
        if is_done || self.is_hopeless(calls) || !tried.insert(self.clone()) {
            return is_done && self.cross(calls).is_none();
        }
        let next =
            open().filter(|it| Some(calls[*it].sent) <= due).flat_map(|it| self.after(calls, it));
        self.after_match(calls).into_iter().chain(next).any(|it| it.explains(calls, tried))
    }
}

/// Each half's orders must be in the order of their receipts.
pub fn is_explained(calls: &[Call], trades: &Trades) -> bool {
    let each = calls.iter().map(|it| Progress { moments: it.moments, ..Progress::default() });
    Instant { each: each.collect(), to_explain: trades.clone() }
        .explains(calls, &mut BTreeSet::new())
}
