//! What one group's history shows of price and time (C2, M2, M6). The market's other group holds the
//! rest, so each doubt goes into the evidence.

use super::Replay;
use super::rule::{Has, Rule};
use crate::summary::{Jump, Overtaking};
use harbourline_types::{ActionId, FillId, Limit, Millis, Open, Rules, Trade};

/// The first rules under which a match leaves offers to the claims that wait in a line.
const LINES_SINCE: Rules = Rules(5);
/// An order may pass thousands of its owner's offers, and each of its trades is held against this many.
const MAX_GIVING_WAY: usize = 16;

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
    }

    /// The offer that the leg at `position` may not pass. An order counts from its kept place, and its
    /// further fills go on from its first (C11).
    pub(super) fn elder_of(&mut self, open: &Open, position: usize) -> Option<Elder> {
        let (id, market) = (open.legs[position].claimant.order, open.legs[position].limit.market);
        let has_claimed = self.orders.get(&id)?.has_claimed;
        if has_claimed || !self.rules.has(Rule::PairingByEscrow) {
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
