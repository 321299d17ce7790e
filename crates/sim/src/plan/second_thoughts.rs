//! A trader that stops, retries, replaces and trades with itself, while some of its requests are
//! held up on their way.

use super::{Act, CLIENTS, Call, Plan, TRADERS, order, pick};
use crate::{MILLISECOND, Rng, SECOND};
use harbourline_types::{
    Action, ActionId, GroupId, Limit, MarketId, Micros, Order, PeerId, SEATS, Side, SweepLeg,
    TimeInForce::{self, Fok, Gtc, Ioc},
    fixture::trader_key,
};
use rand::Rng as _;

struct Trader<'a> {
    plan: &'a mut Plan,
    rng: &'a mut Rng,
    now: Micros,
    owner: u64,
    /// Its usual order. The price is inside the ordinary flow's spread.
    limit: Limit,
    group: GroupId,
}

/// Adds one of the stories, in the first market.
pub(super) fn draw(plan: &mut Plan, rng: &mut Rng) {
    let (market, side) = (MarketId(0), pick(rng, &[Side::Buy, Side::Sell]));
    let group = plan.network.genesis.markets[0].pair().paying_group(side);
    let (now, owner) = (rng.random_range(SECOND..2 * SECOND), rng.random_range(1..TRADERS.into()));
    let limit = Limit { market, side, price: 100, lots: 6 };
    let mut trader = Trader { plan, rng, now, owner, limit, group };
    match trader.rng.random_range(0..7) {
        0..3 => trader.stop(),
        3 => trader.change_keys(),
        4 => trader.retry(),
        5 => trader.replace(),
        _ => trader.meet_itself(),
    }
    plan.calls.sort_by_key(|(at, _)| *at);
}

impl Trader<'_> {
    /// Adds a call after a short pause, as `change` alters it.
    fn call(&mut self, action: Action, change: impl FnOnce(&mut Act)) -> ActionId {
        self.now += pick(self.rng, &[0, 1, 5, 30, 200]) * MILLISECOND + 1;
        let mut act = Act::new(self.plan, self.now, (self.owner, None), action, self.group);
        act.broker = PeerId(self.rng.random_range(0..self.plan.groups() * SEATS as u16));
        act.client = self.rng.random_range(0..CLIENTS);
        change(&mut act);
        let act = act.identified(self.plan);
        let id = act.id;
        self.plan.calls.push((self.now, Call::Act(act)));
        id
    }

    fn call_maybe_held(&mut self, action: Action) {
        let held_for = pick(self.rng, &[0, 0, 40, 700, 3_000]) * MILLISECOND;
        self.call(action, |act| act.held_for = held_for);
    }

    fn opposite(&self, lots: u64) -> Limit {
        Limit { side: self.limit.side.opposite(), lots, ..self.limit }
    }

    /// Another trader's order on the other side.
    fn rival(&mut self, lots: u64, tif: TimeInForce) {
        let (action, owner) = (order(self.opposite(lots), tif), self.owner);
        self.owner = owner % u64::from(TRADERS - 1) + 1;
        self.call(action, |_| {});
        self.owner = owner;
    }

    fn any_order(&mut self) -> Action {
        let limit = Limit { lots: 1, ..self.limit };
        match pick(self.rng, &[Some(Gtc), Some(Gtc), Some(Ioc), Some(Fok), None]) {
            Some(tif) => order(limit, tif),
            None => Action::Sweep { legs: vec![SweepLeg { limit, offers: Vec::new() }], fee: None },
        }
    }

    fn stop(&mut self) {
        for turn in 0..self.rng.random_range(3..9) {
            let action = self.any_order();
            self.call_maybe_held(action);
            if turn == 1 {
                self.rival(3, Gtc);
                let (market, after_ms) =
                    (pick(self.rng, &[None, Some(self.limit.market)]), Some(10));
                let stops = [Action::CancelAll { market }, Action::CancelAllAfter { after_ms }];
                let stop = stops[usize::from(self.rng.random_ratio(1, 3))].clone();
                self.call(stop, |_| {});
            }
        }
        self.rival(3, Gtc);
    }

    fn change_keys(&mut self) {
        let key = trader_key(200).public();
        for _ in 0..4 {
            let change = if self.rng.random() {
                Action::GrantKey { key }
            } else {
                Action::RevokeKey { key }
            };
            self.call_maybe_held(change);
        }
    }

    fn retry(&mut self) {
        let transfer = Action::Transfer { to: trader_key(0).public(), amount: 1 };
        let action = if self.rng.random() { transfer } else { self.any_order() };
        for _ in 0..3 {
            self.call(action.clone(), |act| act.client_id = Some(7.into()));
            self.rival(1, Ioc);
        }
    }

    fn replace(&mut self) {
        let mut old = self.call(order(self.limit, Gtc), |_| {});
        for _ in 0..3 {
            self.rival(1, Ioc);
            let tif = pick(self.rng, &[Gtc, Gtc, Gtc, Gtc, Ioc, Fok]);
            let new = Order { replaces: Some(old), ..Order::new(self.limit, tif) };
            old = self.call(Action::Place(new), |_| {});
        }
        self.rival(9, Ioc);
    }

    fn meet_itself(&mut self) {
        self.call(order(self.opposite(1), Gtc), |_| {});
        self.rival(1, Gtc);
        self.now += 300 * MILLISECOND;
        let action = self.any_order();
        self.call(action, |_| {});
    }
}
