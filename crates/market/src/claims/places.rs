//! An order that can take may have to wait for its owner's offers to close, and every member can read
//! it meanwhile. So it keeps its place in the other group's line from the moment it is opened (J9).

use crate::accounts::AccountNo;
use crate::book::offer::rank;
use crate::claims::line::{Holder, Kept};
use crate::claims::{Claims, Desk};
use crate::feeds::tops::NEXT_PLACE;
use crate::tables::Mark;
use harbourline_types::{
    ActionId, ClaimNews, FillId, FillKind, Height, Limit, Lots, MarketId, Millis, Open, Output,
    Place,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::collections::BTreeSet;

/// The places that a group keeps in one market, and those of one owner. A further order is refused.
const MAX_PLACES: usize = 1024;
const MAX_OWN_PLACES: usize = MAX_PLACES / 4;
/// So many owners may have places however long those have stood. More would jam the line (journal 602).
const FEW_OWNERS: usize = 2;
/// Behind more places than this, a claim waits even if there is enough for all.
const MAX_PASSED: usize = 64;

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

/// The places of this group's orders, oldest first. No list is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OwnPlaces(BTreeMap<MarketId, Vec<OwnPlace>>);

impl Claims {
    /// Whether `fill` is a claim of the same group that was opened later, and stands in line.
    pub fn is_behind(&self, fill: FillId, place: &OwnPlace) -> bool {
        (fill.home, fill.sequence > place.last_fill) == (place.order.group, true)
            && self.holds[&fill].open.kind != FillKind::Match
    }

    pub(super) fn first_place(&self, market: MarketId) -> Option<&OwnPlace> {
        self.places.0.get(&market)?.first()
    }

    pub(super) fn place_of(&self, market: MarketId, order: ActionId) -> Option<&OwnPlace> {
        self.places.0.get(&market)?.iter().find(|place| place.order == order)
    }

    pub(super) fn places_in(&self, market: MarketId) -> &[OwnPlace] {
        self.places.0.get(&market).map_or(&[], Vec::as_slice)
    }

    pub fn own_places(&self) -> impl Iterator<Item = (MarketId, &OwnPlace)> {
        self.places.0.iter().flat_map(|(market, all)| all.iter().map(|place| (*market, place)))
    }

    /// Whether the market's line waits for a later order than one which needs an end that `owner`
    /// began at `height`. The two groups' places could otherwise hold up each other's ends.
    pub fn waits_for_later(&self, market: MarketId, owner: AccountNo, height: Height) -> bool {
        let Some(Holder::Kept(theirs)) = self.lines.first(market).map(|it| it.holder) else {
            return false;
        };
        self.places.0.get(&market).into_iter().flatten().any(|ours| {
            (ours.owner, ours.height >= height) == (owner, true)
                && (ours.time, ours.order.group) < (theirs.placed_at, theirs.order.group)
        })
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
        let mut own = places.iter().filter(|it| it.owner == owner);
        let is_crowded =
            || BTreeSet::from_iter(places.iter().map(|it| it.owner)).len() >= FEW_OWNERS;
        let has_one = own.next().is_some();
        places.len() >= MAX_PLACES
            || 1 + own.count() >= MAX_OWN_PLACES
            || self.is_backed_up(market) && (has_one || is_crowded())
    }

    /// Keeps a place for an order of this group that will claim within `limit`.
    pub fn keep_place(
        &mut self,
        (order, owner): (ActionId, AccountNo),
        limit: &Limit,
        out: &mut Output,
    ) {
        let Limit { market, lots, .. } = *limit;
        let (places, time) = (&mut self.claims.places.0, self.cx.now);
        let own = places.get(&market).map_or(&[][..], Vec::as_slice);
        let is_new = own.iter().all(|place| place.order != order);
        if is_new && self.cx.can_claim(limit).is_ok() {
            let own = OwnPlace {
                order,
                owner,
                limit: *limit,
                height: out.height(),
                time,
                since: Mark::next(out),
                last_fill: self.cx.engine.last_opened(),
            };
            places.entry(market).or_default().push(own);
            self.tops.add_news(market, NEXT_PLACE, ClaimNews::Elders(Some(limit.price)));
            self.tell_outlook(market, out);
            let place = Place { market, order, lots, placed_at: time };
            self.cx.engine.send_place(self.cx.half(market).1, place, out);
        }
    }

    /// Gives up the place, if any, of an order that waits no more. Its claim, if it has one, has gone ahead.
    pub fn leave_place(&mut self, market: MarketId, order: ActionId, out: &mut Output) {
        let Some(places) = self.claims.places.0.get_mut(&market) else { return };
        let Some(at) = places.iter().position(|place| place.order == order) else { return };
        places.remove(at);
        if places.is_empty() {
            self.claims.places.0.remove(&market);
        }
        let place = Place { market, order, lots: 0, placed_at: self.cx.now };
        self.cx.engine.send_place(self.cx.half(market).1, place, out);
    }

    /// Takes the other group's word. A place lasts no longer than a claim may wait (C10).
    pub fn take_place(&mut self, Place { market, order, lots, placed_at }: Place) {
        let (now, wait) = (self.cx.now, self.cx.genesis.timings.longest_wait_ms());
        let turns = self.claims.lines.get(market).map_or(0, |line| line.turns.len());
        let price = self.tops.cross_mut(market).next_place.take();
        let accepts = price.map_or(u64::MAX, |price| rank(self.cx.half(market).0, price));
        if lots == 0 {
            self.claims.drop_place(market, order);
        } else if turns < 4 * MAX_PLACES {
            self.claims.keep_place(
                market,
                Kept { order, lots, placed_at, accepts },
                (now, now + wait),
            );
        }
    }

    /// Whether a market's line has only kept places, and its best price has enough for them and for `open`.
    pub fn has_enough_for_all(&self, market: MarketId, open: &Open) -> bool {
        let Some(line) = self.claims.lines.get(market) else { return true };
        let Some(rank) = self.on_offer(market).next().map(|it| self.offers[it].priority().0) else {
            return false;
        };
        let hidden = self.offers.book(market).giving_way.but_for(None).next();
        let best = hidden.map_or(rank, |((hidden, _), _)| rank.min(hidden));
        let kept = |holder| match holder {
            Holder::Kept(it) if it.accepts < best => 0,
            Holder::Kept(it) => it.lots,
            _ => Lots::MAX,
        };
        let legs = self.cx.made_here(open).filter(|leg| leg.limit.market == market);
        let ahead = line
            .turns
            .iter()
            .take(MAX_PASSED)
            .map(|turn| kept(turn.holder))
            .fold(0, Lots::saturating_add);
        let wanted = legs.map(|it| it.limit.lots).fold(ahead, Lots::saturating_add);
        let best = self.offers.book(market).open_levels(rank).next();
        line.turns.len() <= MAX_PASSED
            && (ahead == 0 || best.is_some_and(|(_, lots)| wanted <= lots))
    }
}
