//! An order that can take may have to wait for its owner's offers to close, and every member can read
//! it meanwhile. So it keeps its place in the other group's line from the moment it is opened (J9).

use crate::accounts::AccountNo;
use crate::book::offer::rank;
use crate::claims::border::reach;
use crate::claims::line::{Holder, Kept};
use crate::claims::{Claims, Desk};
use crate::feeds::tops::NEXT_PLACE;
use crate::tables::{ByReach, Mark};
use harbourline_types::{
    ActionId, ClaimNews, FillId, FillKind, Height, Limit, MarketId, Millis, Output, Place,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::collections::BTreeSet;

/// The places that a group keeps in one market, and those of one owner. A further order is refused.
const MAX_PLACES: usize = 1024;
const MAX_OWN_PLACES: usize = MAX_PLACES / 4;
/// So many owners may have places however long those have stood. More would jam the line (journal 602).
const FEW_OWNERS: usize = 2;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwnPlace {
    pub order: ActionId,
    pub owner: AccountNo,
    pub limit: Limit,
    pub height: Height,
    pub time: Millis,
    pub since: Mark,
    /// The number of the last fill that was opened before it.
    last_fill: u64,
}

/// An end for which places may wait: its own `action`'s, and those of its owner's from its `height` on.
#[derive(Clone, Copy)]
pub struct Needed {
    pub owner: AccountNo,
    pub height: Height,
    pub action: Option<ActionId>,
}

/// The places of this group's orders, oldest first. No list is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OwnPlaces {
    busy: BTreeMap<MarketId, Vec<OwnPlace>>,
    /// Those of gtcs that cross nothing so far. They hold up nobody, and count towards no limit.
    idle: BTreeMap<MarketId, ByReach<OwnPlace>>,
}

impl OwnPlaces {
    fn take(&mut self, market: MarketId, order: ActionId) -> Option<OwnPlace> {
        if let Some(place) = self.idle.get_mut(&market).and_then(|it| it.remove(order)) {
            if self.idle[&market].first().is_none() {
                self.idle.remove(&market);
            }
            return Some(place);
        }
        let places = self.busy.get_mut(&market)?;
        let place = places.remove(places.iter().position(|it| it.order == order)?);
        if places.is_empty() {
            self.busy.remove(&market);
        }
        Some(place)
    }
}

impl Claims {
    /// Whether `fill` is a claim of the same group that was opened later, and stands in line.
    pub fn is_behind(&self, fill: FillId, place: &OwnPlace) -> bool {
        (fill.home, fill.sequence > place.last_fill) == (place.order.group, true)
            && self.holds[&fill].open.kind != FillKind::Match
    }

    pub(super) fn first_place(&self, market: MarketId) -> Option<&OwnPlace> {
        self.places.busy.get(&market)?.first()
    }

    pub(super) fn place_of(&self, market: MarketId, order: ActionId) -> Option<&OwnPlace> {
        let idle = self.places.idle.get(&market).and_then(|it| it.get(order));
        idle.or_else(|| self.places_in(market).iter().find(|place| place.order == order))
    }

    pub(super) fn places_in(&self, market: MarketId) -> &[OwnPlace] {
        self.places.busy.get(&market).map_or(&[], Vec::as_slice)
    }

    pub fn own_places(&self) -> impl Iterator<Item = (MarketId, &OwnPlace)> {
        self.places.busy.iter().flat_map(|(market, all)| all.iter().map(|place| (*market, place)))
    }

    fn is_full(&self, market: MarketId, owner: AccountNo) -> bool {
        let places = self.places_in(market);
        places.len() >= MAX_PLACES
            || places.iter().filter(|it| it.owner == owner).count() >= MAX_OWN_PLACES
    }

    /// Whether the market's line waits for a later order than one which needs `end`. The two groups' places
    /// could otherwise hold up each other's ends.
    pub fn waits_for_later(&self, market: MarketId, end: Needed) -> bool {
        let first = self.lines.first(market).map(|it| it.holder);
        matches!(first, Some(Holder::Kept(theirs)) if self.is_later(market, &theirs, end))
    }

    /// The same for one of the other half's places. An idle one here counts if any of those meets it.
    pub fn is_later(&self, market: MarketId, theirs: &Kept, end: Needed) -> bool {
        let idle = end.action.and_then(|it| self.places.idle.get(&market)?.get(it));
        let idle = idle.filter(|ours| self.is_wanted(&ours.limit));
        let busy = self
            .places_in(market)
            .iter()
            .filter(|it| it.owner == end.owner && it.height >= end.height);
        busy.chain(idle)
            .any(|ours| (ours.time, ours.order.group) < (theirs.placed_at, theirs.order.group))
    }

    /// Whether an order of this half would meet one for which a place is kept here.
    pub fn is_wanted(&self, limit: &Limit) -> bool {
        Some(rank(limit.side, limit.price)) <= self.lines.widest_kept(limit.market)
    }
}

impl Desk<'_> {
    /// Whether an arriving offer's claim may stand behind one of this group's places. No claim here
    /// may wait for it (M7), since that would hold up the end which the place waits for.
    pub(super) fn is_behind_place(&self, market: MarketId, fill: FillId) -> bool {
        self.claims.first_place(market).is_some_and(|place| self.claims.is_behind(fill, place))
    }

    /// Whether it stands behind one whose end is not yet due, and so is held up by no claim.
    pub(super) fn is_behind_delay(&self, market: MarketId, fill: FillId) -> bool {
        let wait = self.cx.genesis.cancel_wait(market);
        self.claims.first_place(market).is_some_and(|place| {
            let is_answered = self.tops.answered(market) >= place.height;
            let due = place.time + if is_answered { wait.delay } else { wait.longest() };
            self.claims.is_behind(fill, place) && self.cx.now < due
        })
    }

    /// Whether a place of this group, or the line here, has stood so long that no place should be added.
    /// Each holds up the other line, and with it the ends for which that half's places wait.
    fn is_backed_up(&self, market: MarketId) -> bool {
        let place = self.claims.first_place(market).map(|it| it.time);
        let turn = self.claims.lines.first(market).map(|it| it.since);
        let delay = self.cx.genesis.cancel_wait(market).delay;
        let long = self.cx.genesis.timings.claim_wait_ms / 2 + delay;
        place.into_iter().chain(turn).any(|since| since + long < self.cx.now)
    }

    /// Whether an order of `owner` that needs a place must be refused. Those who have places are refused
    /// first, so one key can have no other's order refused.
    pub fn lacks_place(&self, market: MarketId, (order, owner): (ActionId, AccountNo)) -> bool {
        let places = self.claims.places_in(market);
        if self.claims.place_of(market, order).is_some() {
            return false;
        }
        let is_crowded =
            || BTreeSet::from_iter(places.iter().map(|it| it.owner)).len() >= FEW_OWNERS;
        let has_one = places.iter().any(|it| it.owner == owner);
        self.claims.is_full(market, owner) || self.is_backed_up(market) && (has_one || is_crowded())
    }

    /// Keeps a place for an order of this group that may claim within `limit`. Unless it `claims` as things
    /// stand, the place is idle.
    pub fn keep_place(
        &mut self,
        (order, owner): (ActionId, AccountNo),
        (limit, claims): (&Limit, bool),
        out: &mut Output,
    ) {
        let (Limit { market, lots, .. }, time) = (*limit, self.cx.now);
        if claims && self.claims.place_of(market, order).is_some()
            || self.cx.can_claim(limit).is_err()
        {
            return;
        }
        let own = OwnPlace {
            order,
            owner,
            limit: *limit,
            height: out.height(),
            time,
            since: Mark::next(out),
            last_fill: self.cx.engine.last_opened(),
        };
        let OwnPlaces { busy, idle } = &mut self.claims.places;
        match claims {
            true => busy.entry(market).or_default().push(own),
            false => idle.entry(market).or_default().push(order, reach(limit), own),
        }
        self.tops.add_news(market, NEXT_PLACE, ClaimNews::Elders(Some(limit.price)));
        self.tell_outlook(market, out);
        let place = Place { market, order, lots, placed_at: time };
        self.cx.engine.send_place(self.cx.half(market).1, place, out);
    }

    /// Gives up the place, if any, of an order that waits no more. Its claim, if it has one, has gone ahead.
    pub fn leave_place(&mut self, market: MarketId, order: ActionId, out: &mut Output) {
        if self.claims.places.take(market, order).is_some() {
            let place = Place { market, order, lots: 0, placed_at: self.cx.now };
            self.cx.engine.send_place(self.cx.half(market).1, place, out);
        }
    }

    /// Counts the idle places that have come to cross among the others. Gives those for which there is no room.
    pub fn wake_places(&mut self) -> Vec<OwnPlace> {
        let mut lacking = Vec::new();
        for market in Vec::from_iter(self.claims.places.idle.keys().copied()) {
            let Some(best) = self.tops.best_known(self.cx, market) else { continue };
            let crossing = self.claims.places.idle[&market].accepting(best).take(MAX_PLACES);
            for place in Vec::from_iter(crossing.copied()) {
                if self.claims.is_full(market, place.owner) {
                    lacking.push(place);
                    continue;
                }
                self.claims.places.take(market, place.order);
                let busy = self.claims.places.busy.entry(market).or_default();
                busy.insert(busy.partition_point(|it| it.since < place.since), place);
            }
        }
        lacking
    }

    /// The places that have held up a later claim for as long as they may. Only a few owners' first places
    /// have the whole time, so that a crowd does not have the line refused (C10).
    pub fn overdue_places(&self) -> Vec<OwnPlace> {
        let (timings, mut overdue) = (&self.cx.genesis.timings, Vec::new());
        let longest = timings.longest_wait_ms();
        for (&market, places) in &self.claims.places.busy {
            let long = longest.min(longest / 2 + self.cx.genesis.cancel_wait(market).delay);
            let Some(best) = self.tops.best_known(self.cx, market) else { continue };
            let (mut claims, mut owners) = (self.claims.own_in(market).peekable(), BTreeSet::new());
            for place in places.iter().take_while(|it| it.time + long <= self.cx.now) {
                let held_since = |fill| {
                    self.cx
                        .engine
                        .undecided_since(fill)
                        .filter(|_| self.claims.is_behind(fill, place))
                };
                while claims.next_if(|(fill, _)| held_since(*fill).is_none()).is_some() {}
                let Some(since) = claims.peek().and_then(|(fill, _)| held_since(*fill)) else {
                    break;
                };
                let is_spared = owners.len() < FEW_OWNERS && owners.insert(place.owner);
                let due = since + if is_spared { longest } else { long };
                overdue
                    .extend((due <= self.cx.now && best <= reach(&place.limit)).then_some(*place));
            }
        }
        overdue
    }
}
