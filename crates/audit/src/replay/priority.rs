//! What one group's history shows of price and time (C2, M2, M6). The market's other group holds the
//! rest, so each doubt goes into the evidence.

use super::rule::{Has, Rule};
use super::{Replay, orders::Order};
use crate::pairing::{Deal, Entrant, Grant};
use crate::summary::{Jump, Overtaking, spot};
use crate::{Map, violation::fault};
use harbourline_types::{
    ActionId, FillId, Limit, MarketId, Millis, Open, Rules, TimeInForce, Trade,
};

/// The first rules under which a match leaves offers to the claims that wait in a line.
const LINES_SINCE: Rules = Rules(5);
/// An order may pass thousands of its owner's offers, and each of its trades is held against this many.
const MAX_GIVING_WAY: usize = 16;
/// A match is held against this many of the offers that it leaves.
const MAX_LEFT: usize = 256;

/// The best offer of a claim's own side when that was sent.
#[derive(Clone, Copy)]
pub(super) struct Elder {
    offer: ActionId,
    /// How often it had left the book or come back by then.
    moves: u32,
}

impl Replay {
    /// Notes the better offers that `fill` has passed for `offer`. A claim that `waited` chose when it arrived.
    pub(super) fn note_passed(&mut self, fill: FillId, offer: ActionId, waited: bool) {
        if waited || self.orders.get(&offer).is_some_and(|it| it.claims.gives_way) {
            self.evidence.in_no_cross.insert((fill, offer.tag));
        }
        if waited {
            return;
        }
        let (at, has_lines) = (self.at, self.rules >= LINES_SINCE);
        let jump = |passed, passed_from| Jump { at, fill, offer, passed, passed_from, legs: None };
        if let Some(passed) = self.ahead_of(&offer) {
            let from = self.passed_from(&offer).filter(|_| has_lines);
            self.evidence.jumps.push(jump(passed, from));
        }
        let giving_way =
            self.live_ahead_of(&offer, true).take(if has_lines { MAX_GIVING_WAY } else { 0 });
        let jumps = Vec::from_iter(
            giving_way.flatten().map(|it| (it.owner, jump(it.origin.id, Some(Millis::MAX)))),
        );
        self.fill(fill).unless_its_own.extend(jumps);
    }

    /// The latest leg of a match that may take `id`, if each live offer ahead of it came after it. Earlier
    /// rules let any, if those offers also came after an order of their half that still waited.
    fn passed_from(&self, id: &ActionId) -> Option<Millis> {
        let (taken, is_dated) = (self.orders.get(id)?, self.rules.has(Rule::PairingByEscrow));
        let heeded =
            if is_dated { 0 } else { self.fills.first_wait_in(taken.parts[0].limit.market) };
        self.live_ahead_of(id, false).flatten().try_fold(Millis::MAX, |first, it| {
            (it.number > taken.number.max(heeded)).then(|| first.min(it.date))
        })
    }

    /// Notes who has had the offers that `fill` has just reserved.
    pub(super) fn granted(&mut self, fill: FillId, trades: &[Trade]) {
        let passed = self.fills.get_mut(fill).map(|it| it.unless_its_own.drain(..));
        let claimant = trades.first().map(|trade| trade.claimant.owner);
        let others = passed.into_iter().flatten().filter(|it| Some(it.0) != claimant);
        self.evidence.jumps.extend(others.map(|(_, jump)| jump));
        for jump in self.evidence.jumps.iter_mut().rev().take_while(|it| it.fill == fill) {
            let own = trades.iter().filter(|it| it.offer.order == jump.offer);
            jump.legs = Some(own.map(|it| it.leg).collect());
        }
        if let Some(grant) = self.grant_of(fill, trades) {
            self.evidence.grants.push(grant);
        }
    }

    /// `None` if an offer is from rules that did not date it.
    fn grant_of(&mut self, fill: FillId, trades: &[Trade]) -> Option<Grant> {
        let gave_way = self.fills.gave_way.take_if(|it| it.0 == fill).map_or(Vec::new(), |it| it.1);
        let entrant = |it: &Order| {
            let stays = it.open && !it.claims.gives_way;
            let (price, lots) =
                (it.parts[0].limit.price, it.parts[0].unreserved() * u64::from(stays));
            let post_only = it.tif == TimeInForce::PostOnly;
            let entrant = Entrant { date: it.date, number: it.number, price, lots, post_only };
            (it.date != Millis::MAX).then_some(entrant)
        };
        let (mut offers, mut deals, mut places) = (Vec::new(), Vec::new(), Map::default());
        for &Trade { leg, offer, price, lots, .. } in trades {
            let order = self.orders.get(&offer.order)?;
            let place = *places.entry(order.number).or_insert(offers.len());
            if place == offers.len() {
                offers.push(entrant(order)?);
            }
            offers[place].lots = offers[place].lots.saturating_add(lots);
            deals.push(Deal { pair: [leg.into(), place], price, lots });
        }
        let &Trade { market, side, .. } = trades.first()?;
        let taken = || trades.iter().filter(|it| it.offer_is_taker);
        let crosses = |it: &Entrant| taken().any(|trade| side.accepts(trade.price, it.price));
        let left = self.free_in(market).take(taken().next().map_or(0, |_| MAX_LEFT)).flatten();
        let left = left.filter(|it| !places.contains_key(&it.number)).filter_map(entrant);
        offers.extend(left.take_while(crosses));
        Some(Grant { at: spot(&self.at), fill, side, offers, deals, gave_way })
    }

    /// Notes the legs of a match that this group opens.
    pub(super) fn note_match(&mut self, fill: FillId, open: &Open) {
        let mut legs = Vec::new();
        for (number, leg) in (0..).zip(&open.legs) {
            let (id, date, Limit { price, lots, .. }) =
                (leg.claimant.order, leg.escrowed_at, leg.limit);
            if self.orders.get(&id).is_some_and(|it| ![date, Millis::MAX].contains(&it.date)) {
                self.irregular(fault!(Priority, "match {fill} misdates {id}"));
            }
            legs.push(Entrant { date, number, price, lots, post_only: leg.post_only });
        }
        self.evidence.matches.insert(fill.sequence, legs);
    }

    /// The offer that a claim of `id` in `market` may not pass. An order counts from its kept place,
    /// and its further claims go on from its first (C11).
    pub(super) fn elder_of(&mut self, id: ActionId, market: MarketId) -> Option<Elder> {
        let elder = self.orders.get(&id)?.elder.unwrap_or_else(|| self.best_older(id, market));
        self.orders.note_elder(&id, elder);
        elder
    }

    fn best_older(&mut self, id: ActionId, market: MarketId) -> Option<Elder> {
        if !self.rules.has(Rule::PairingByEscrow) || self.has_one_book() {
            return None;
        }
        let number = self.orders.get(&id)?.number;
        let last_older = self.fills.place_of(market, id).unwrap_or(number).min(number - 1);
        let offer = self.best_in(market)?;
        let best = self.orders.get(&offer).filter(|it| it.number <= last_older)?;
        Some(Elder { offer, moves: best.moves })
    }

    /// Notes a trade whose price an older offer of its side has crossed all the while.
    pub(super) fn note_overtaking(&mut self, fill: FillId, elder: Elder, trade: &Trade) {
        let Some(order) = self.orders.get(&elder.offer) else { return };
        let Limit { market, side, price, .. } = order.parts[0].limit;
        let crosses =
            (market, side) == (trade.market, trade.side) && side.accepts(price, trade.price);
        if crosses && order.moves == elder.moves && !self.may_be_dead(order) {
            let (at, offer, passed) = (self.at, trade.offer.order, elder.offer);
            self.evidence.overtakings.push(Overtaking { at, fill, offer, passed });
        }
    }
}
