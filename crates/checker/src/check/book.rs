//! How much of each offer was free at each place in its group's history.

use super::view::{Act, View};
use crate::wire::{Cause, Claim, FillId, Id, Limit, Reason, Record, Ref, Side};
use std::collections::BTreeMap;
use std::ops::Range;

/// Lots that are not free during `span`, and those of them that never come back.
struct Hold {
    span: Range<Ref>,
    lots: u64,
    spent: u64,
}

pub struct Offer<'a> {
    pub id: Id,
    pub act: &'a Act<'a>,
    pub limit: Limit,
    pub receipt: Ref,
    /// From its answer to the start of the commit that ended it.
    rests: Range<Ref>,
    holds: Vec<Hold>,
    /// While it gave way to an order of its owner's, and so was in no match (O6).
    yields: Vec<Range<Ref>>,
}

/// Lower is better.
pub fn rank(side: Side, price: u64) -> u64 {
    if side == Side::Sell { price } else { u64::MAX - price }
}

pub fn crosses(one: Limit, other: Limit) -> bool {
    (one.market, one.side) == (other.market, other.side.opposite())
        && rank(one.side, one.price) <= rank(one.side, other.price)
}

impl<'a> Offer<'a> {
    fn new(view: &View, id: Id, act: &'a Act<'a>) -> Option<Self> {
        let (limit, receipt) =
            (Limit { lots: act.size()?, ..act.resting()?.limit }, act.receipt()?.at);
        let (answer, never) =
            (view.steps.answers.get(&id)?.at, Ref { height: u64::MAX, ..receipt });
        let close = act.closing().or(act.close());
        let is_stopped = close.is_some_and(|it| {
            let (Record::Closing { cause, .. } | Record::Closed { cause, .. }) = it.record else {
                return false;
            };
            matches!(cause, Cause::CancelAll | Cause::DeadMansSwitch)
        });
        let end = close.map_or(never, |it| it.at);
        let stops = view.steps.stops.get(&(act.request.owner, id.group)).into_iter().flatten();
        let stop = stops.copied().find(|at| is_stopped && (receipt..end).contains(at));
        let rests = answer..Ref { index: 0, ..stop.unwrap_or(end) };
        let mut offer =
            Offer { id, act, limit, receipt, rests, holds: Vec::new(), yields: Vec::new() };
        offer.follow(view, never);
        Some(offer)
    }

    fn follow(&mut self, view: &View, never: Ref) {
        let (id, act) = (self.id, self.act);
        let hold = |fill: FillId, at, lots| {
            let end = view.steps.fills[&fill].ends.get(&id.group).map_or(never, |it| it.at);
            let trades = act.trades.iter().filter(|paid| paid.fill == fill);
            Hold { span: at..end, lots, spent: trades.map(|paid| paid.did.lots).sum() }
        };
        for fill in view.steps.claimed_in.get(&id).into_iter().flatten() {
            let Some((at, open)) = view.steps.fills[fill].open else { continue };
            let own = open.legs.all.iter().filter(|leg| leg.claimant.order == id);
            self.holds.push(hold(*fill, at, own.map(|leg| leg.limit.lots).sum()));
        }
        for found in &act.story {
            if let Record::Reduced { released, .. } = found.record {
                self.holds.push(Hold { span: found.at..found.at, lots: released, spent: released });
            }
        }
        let mut queue = BTreeMap::<_, usize>::new();
        for found in view.steps.on_offer.get(&id).into_iter().flatten() {
            let Record::Claimed { fill, result, .. } = found.record else {
                self.yields.iter_mut().for_each(|span| span.end = span.end.min(found.at));
                continue;
            };
            queue.remove(&fill).into_iter().for_each(|wait| self.holds[wait].span.end = found.at);
            match result {
                Claim::Reserved(lots) => self.holds.push(hold(fill, found.at, lots)),
                Claim::Queued => {
                    queue.insert(fill, self.holds.len());
                    self.holds.push(Hold { span: found.at..never, lots: u64::MAX, spent: 0 });
                }
                Claim::Refused(Reason::SelfTrade) => self.yields.push(found.at..never),
                Claim::Refused(_) => {}
            }
        }
    }

    pub fn priority(&self) -> (u64, Ref) {
        (rank(self.limit.side, self.limit.price), self.receipt)
    }

    /// No more than was free all the way between two places.
    pub fn free(&self, from: Ref, to: Ref) -> u64 {
        if from < self.rests.start || self.rests.end <= to {
            return 0;
        }
        let begun = self.holds.iter().filter(|hold| hold.span.start <= to);
        let taken = begun.map(|hold| if hold.span.end > from { hold.lots } else { hold.spent });
        taken.fold(self.limit.lots, u64::saturating_sub)
    }

    pub fn gives_way(&self, from: Ref, to: Ref) -> bool {
        self.yields.iter().any(|span| span.start <= to && from < span.end)
    }
}

/// Each half of each book, best first.
pub struct Books<'a>(BTreeMap<(u64, Side), Vec<Offer<'a>>>);

impl<'a> Books<'a> {
    pub fn of(view: &'a View) -> Self {
        let mut halves = BTreeMap::<_, Vec<_>>::new();
        for offer in view.acts.iter().filter_map(|(id, act)| Offer::new(view, *id, act)) {
            halves.entry((offer.limit.market, offer.limit.side)).or_default().push(offer);
        }
        halves.values_mut().for_each(|half| half.sort_by_key(Offer::priority));
        Self(halves)
    }

    pub fn all(&self) -> impl Iterator<Item = &Offer<'a>> {
        self.0.values().flatten()
    }

    /// Every offer that `limit` could have taken, at whatever time.
    pub fn within(&self, limit: Limit) -> impl Iterator<Item = &Offer<'a>> {
        let half = self.0.get(&(limit.market, limit.side.opposite())).into_iter().flatten();
        half.take_while(move |offer| crosses(offer.limit, limit))
    }
}
