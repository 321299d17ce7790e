//! What the traders do.

use super::{CLIENTS, EPOCH, Fault, Plan, TRADERS, pick, some_of};
use crate::{MILLISECOND, Rng, SECOND};
use harbourline_client::{Options, admitting_group};
use harbourline_types::{
    Action, ActionId, ClientId, Fee, GroupId, Limit, MarketId, Micros, Order, PeerId, Request,
    SEATS, Side, SignedRequest, SweepLeg, Tag, TimeInForce, fixture::trader_key,
};
use rand::{Rng as _, seq::IndexedRandom, seq::SliceRandom};
use std::{ops::Range, sync::Arc};

/// The trader whose offers are raced for. Nothing else touches its account.
const HOST: u64 = 0;
/// The host's offers, far from every price in the ordinary flow.
const PRIZES: [(Side, u64); 2] = [(Side::Sell, 200), (Side::Buy, 20)];

#[derive(Clone, Debug)]
pub enum Call {
    Act(Act),
    /// An action that has been held up since it was called for and signed.
    Held {
        act: Act,
        called: (Micros, u64),
        signed: Arc<SignedRequest>,
    },
    Match {
        market: MarketId,
        buy: ActionId,
        sell: ActionId,
    },
}

#[derive(Clone, Debug)]
pub struct Act {
    pub id: ActionId,
    pub client: usize,
    pub broker: PeerId,
    pub owner: u64,
    /// A trading key's number.
    pub signer: Option<u64>,
    pub number: u64,
    pub client_id: Option<ClientId>,
    /// How long after its signing it is sent.
    pub held_for: Micros,
    /// Whether the client picks the admit-by time, and so the id, by its own idea of the time.
    pub own_clock: bool,
    /// Whether it is a maker's: an order is marked as a quote, and one that was never sent is not cancelled.
    pub is_makers: bool,
    pub action: Action,
}

/// Without faults, exactly `winners` of `racers` must fill.
#[derive(Debug)]
pub struct Race {
    pub racers: Vec<ActionId>,
    pub winners: usize,
}

#[derive(Clone, Copy)]
enum Kind {
    Rest,
    Cross,
    Immediate,
    PostOnly,
    Cancel,
    Overtake,
    Replace,
    Take,
    Sweep,
    Resend,
    Transfer,
    Housekeeping,
    Match,
    Nonsense,
}

struct Writer<'a> {
    plan: &'a mut Plan,
    rng: &'a mut Rng,
    markets: Vec<MarketId>,
    /// Each order so far that may rest, with its owner.
    offers: Vec<(ActionId, u64, Limit)>,
    now: Micros,
    extras: bool,
}

fn markets_among(plan: &Plan, groups: u16) -> Vec<MarketId> {
    let all = (0..).map(MarketId).zip(&plan.network.genesis.markets);
    all.filter(|(_, market)| market.base.max(market.quote).0 < groups).map(|(id, _)| id).collect()
}

/// Adds calls within `span` on markets among the first `traded` groups.
pub(super) fn draw(plan: &mut Plan, rng: &mut Rng, traded: u16, span: Range<Micros>) {
    use Kind::*;
    let markets = some_of(rng, &markets_among(plan, traded), 0.7);
    let optional = [
        Cross,
        Cross,
        Immediate,
        Immediate,
        PostOnly,
        Cancel,
        Cancel,
        Overtake,
        Replace,
        Take,
        Sweep,
        Sweep,
        Resend,
        Transfer,
        Housekeeping,
        Match,
        Nonsense,
    ];
    let kinds = [some_of(rng, &optional, 0.45), vec![Rest, Cross]].concat();
    let (extras, now) = (rng.random(), SECOND / 4);
    let mut writer = Writer { plan, rng, markets, offers: Vec::new(), now, extras };
    for _ in 0..writer.rng.random_range(2..6) * writer.markets.len() {
        writer.call(Rest);
    }
    let mut bursts: Vec<_> =
        (0..writer.rng.random_range(1..6)).map(|_| writer.rng.random_range(span.clone())).collect();
    bursts.sort_unstable();
    for start in bursts {
        writer.now = start;
        for _ in 0..writer.rng.random_range(1..12) {
            writer.now += pick(writer.rng, &[0, 0, 1, 4, 15]) * MILLISECOND;
            let kind = pick(writer.rng, &kinds);
            writer.call(kind);
        }
    }
    writer.now = 2 * SECOND;
    match writer.rng.random_range(0..8) {
        0 => writer.race(),
        1 => writer.rival_sweeps(),
        2 | 3 => writer.lone_sweeps(),
        _ => {}
    }
    plan.calls.sort_by_key(|(at, _)| *at);
}

/// Adds a take that fills an offer, claims on that offer once it is gone, and the first take again
/// (M5). They go through a liar while it lies, if the plan has one.
pub(super) fn draw_stale_claims(plan: &mut Plan, rng: &mut Rng, traded: u16) {
    let liar = plan.faults.iter().find_map(|(from, _, fault)| match fault {
        Fault::Lie(peer, _) => Some((*peer, *from)),
        _ => None,
    });
    let (markets, first) = (markets_among(plan, traded), plan.calls.len());
    let mut writer = Writer { plan, rng, markets, offers: Vec::new(), now: 0, extras: false };
    let (broker, start) = liar.unwrap_or_else(|| (writer.broker(), 2 * SECOND));
    let market = pick(writer.rng, &writer.markets);
    let leg = writer.prize(market, 1);
    let take = Action::Take { limit: leg.limit, offer: leg.offers[0], fee: None };
    let sweep = Action::Sweep { legs: vec![leg], fee: None };
    writer.now = start.saturating_sub(SECOND).max(SECOND / 2);
    for turn in 0..9 {
        let owner = writer.trader();
        writer.act(owner, if turn % 3 == 2 { sweep.clone() } else { take.clone() });
        writer.now += if turn == 0 { SECOND } else { 30 * MILLISECOND };
    }
    let again = (writer.now, plan.calls[first + 1].1.clone());
    plan.calls.push(again);
    for (_, call) in &mut plan.calls[first + 2..] {
        if let Call::Act(act) = call {
            act.broker = broker;
        }
    }
    plan.calls.sort_by_key(|(at, _)| *at);
}

/// Adds pairs of sweeps that want the same two offers, from different homes and through different
/// maker groups. Rivals of one home wait in its line (C8), so only these can deadlock (C5).
pub(super) fn draw_rivals_of_two_homes(plan: &mut Plan, rng: &mut Rng, traded: u16) {
    let markets = markets_among(plan, traded);
    let mut writer = Writer { plan, rng, markets, offers: Vec::new(), now: 0, extras: false };
    for round in 0..6 {
        let markets = [(); 2].map(|()| pick(writer.rng, &writer.markets));
        let legs = markets.map(|market| writer.prize(market, 1));
        let sweep = Action::Sweep { legs: legs.to_vec(), fee: None };
        writer.now = 3 * SECOND + round * 200 * MILLISECOND;
        let racers = legs.map(|SweepLeg { limit, .. }| {
            let home = writer.plan.network.genesis.pair(limit.market).paying_group(limit.side);
            let owner = writer.trader();
            writer.act_in(home, (owner, None), sweep.clone())
        });
        writer.plan.races.push(Race { racers: racers.into(), winners: 1 });
    }
    plan.calls.sort_by_key(|(at, _)| *at);
}

/// Adds takes that go on after a race for one offer. If a fault has made a winner late, the offer can
/// come back.
pub(super) fn draw_latecomers(plan: &mut Plan, rng: &mut Rng) {
    let racer = plan.calls.iter().find_map(|(at, call)| match call {
        Call::Act(act @ Act { action: Action::Take { .. }, .. }) => {
            let is_racer = plan.races.iter().any(|race| race.racers.contains(&act.id));
            is_racer.then(|| (*at, act.action.clone()))
        }
        _ => None,
    });
    let Some((now, take)) = racer else { return };
    let (markets, offers) = Default::default();
    let mut writer = Writer { plan, rng, markets, offers, now, extras: false };
    for _ in 0..16 {
        writer.now += writer.rng.random_range(0..500 * MILLISECOND);
        let owner = writer.trader();
        writer.act_in(GroupId(0), (owner, None), take.clone());
    }
    plan.calls.sort_by_key(|(at, _)| *at);
}

impl Writer<'_> {
    fn call(&mut self, kind: Kind) {
        let (owner, known) = (self.trader(), self.offers.choose(self.rng).copied());
        match (kind, known) {
            (Kind::Cross, _) => _ = self.place(owner, TimeInForce::Gtc, 3, None),
            (Kind::PostOnly, _) => _ = self.place(owner, TimeInForce::PostOnly, 1, None),
            (Kind::Immediate, _) => {
                let tif = pick(self.rng, &[TimeInForce::Ioc, TimeInForce::Fok]);
                self.place(owner, tif, 4, None);
            }
            (Kind::Cancel, Some((order, maker, _))) => {
                let owner = if self.rng.random_bool(0.9) { maker } else { owner };
                self.act(owner, Action::Cancel { order });
            }
            (Kind::Overtake, _) => {
                let (now, lead) = (self.now, self.rng.random_range(0..30) * MILLISECOND);
                self.now += lead;
                let order = self.place(owner, TimeInForce::Gtc, 1, None);
                self.now = now;
                self.act(owner, Action::Cancel { order });
            }
            (Kind::Replace, Some((order, maker, limit))) => {
                self.place(maker, TimeInForce::Gtc, 1, Some((order, limit)));
            }
            (Kind::Take, Some((offer, _, limit))) => {
                let action = Action::Take { limit: self.against(limit), offer, fee: self.fee() };
                self.act(owner, action);
            }
            (Kind::Sweep, _) => {
                let legs = (0..self.rng.random_range(1..5)).map(|_| self.sweep_leg()).collect();
                let fee = self.fee();
                self.act(owner, Action::Sweep { legs, fee });
            }
            (Kind::Resend, _) => self.resend(),
            (Kind::Transfer, _) => {
                let to = trader_key(self.trader()).public();
                let amount = pick(self.rng, &[1, 700, 600_000, 999_500]);
                self.act(owner, Action::Transfer { to, amount });
            }
            (Kind::Housekeeping, _) => self.housekeeping(owner),
            (Kind::Match, Some((buy, _, Limit { market, .. }))) => {
                let sell = pick(self.rng, &self.offers).0;
                self.plan.calls.push((self.now, Call::Match { market, buy, sell }));
            }
            (Kind::Nonsense, _) => {
                let (price, lots) =
                    (pick(self.rng, &[0, 100, u64::MAX]), pick(self.rng, &[0, 1 << 62]));
                let limit = Limit { price, lots, ..self.limit(0) };
                self.act(owner, order(limit, TimeInForce::Gtc));
            }
            _ => _ = self.place(owner, TimeInForce::Gtc, -2, None),
        }
    }

    fn trader(&mut self) -> u64 {
        self.rng.random_range(HOST + 1..TRADERS.into())
    }

    /// A limit about `boldness` ticks beyond the middle price.
    fn limit(&mut self, boldness: i64) -> Limit {
        let side = pick(self.rng, &[Side::Buy, Side::Sell]);
        let beyond = boldness + self.rng.random_range(-1..=1);
        let price = (100 + if side == Side::Buy { beyond } else { -beyond }) as u64;
        Limit {
            market: pick(self.rng, &self.markets),
            side,
            price,
            lots: self.rng.random_range(1..8),
        }
    }

    fn against(&mut self, offer: Limit) -> Limit {
        Limit { side: offer.side.opposite(), lots: self.rng.random_range(1..=offer.lots), ..offer }
    }

    fn fee(&mut self) -> Option<Fee> {
        let fee =
            Fee { to: trader_key(self.trader()).public(), ppm: self.rng.random_range(0..50_000) };
        (self.extras && self.rng.random_bool(0.3)).then_some(fee)
    }

    fn place(
        &mut self,
        owner: u64,
        tif: TimeInForce,
        boldness: i64,
        old: Option<(ActionId, Limit)>,
    ) -> ActionId {
        let fresh = self.limit(boldness);
        let limit = old.map_or(fresh, |(_, old)| Limit { lots: fresh.lots, ..old });
        let expiry = EPOCH + self.now / MILLISECOND + pick(self.rng, &[5, 60, 900, 2_000]);
        let expires_at = (self.extras && self.rng.random_bool(0.2)).then_some(expiry);
        let (replaces, fee) = (old.map(|(id, _)| id), self.fee());
        let id = self.act(owner, Action::Place(Order { limit, tif, expires_at, replaces, fee }));
        if matches!(tif, TimeInForce::Gtc | TimeInForce::PostOnly) {
            self.offers.push((id, owner, limit));
        }
        id
    }

    fn sweep_leg(&mut self) -> SweepLeg {
        let (offer, _, limit) = pick(self.rng, &self.offers);
        let offers = if self.rng.random() { vec![offer] } else { Vec::new() };
        SweepLeg { limit: self.against(limit), offers }
    }

    fn housekeeping(&mut self, owner: u64) {
        let key = trader_key(100 + owner).public();
        let action = match self.rng.random_range(0..5) {
            0 => Action::CancelAll { market: self.rng.random_bool(0.5).then_some(self.markets[0]) },
            1 => {
                Action::CancelAllAfter { after_ms: pick(self.rng, &[None, Some(20), Some(1_000)]) }
            }
            2 => Action::RevokeKey { key },
            _ => Action::GrantKey { key },
        };
        self.act(owner, action);
        let transfer = Action::Transfer { to: key, amount: 5 };
        let action = if self.rng.random_bool(0.8) {
            order(self.limit(1), TimeInForce::Gtc)
        } else {
            transfer
        };
        self.now += self.rng.random_range(0..60) * MILLISECOND;
        self.act_by(owner, Some(100 + owner), action);
    }

    /// An earlier action again, from the other client and through another broker.
    fn resend(&mut self) {
        let Some((_, Call::Act(earlier))) = self.plan.calls.choose(self.rng).cloned() else {
            return;
        };
        let (client, broker) = ((earlier.client + 1) % CLIENTS, self.broker());
        let at = self.now + pick(self.rng, &[0, 0, 0, 500, 20_000, 45_000]) * MILLISECOND;
        if !earlier.own_clock {
            self.plan.calls.push((at, Call::Act(Act { client, broker, ..earlier })));
        }
    }

    /// One of the host's offers, posted with the opening book.
    fn prize(&mut self, market: MarketId, lots: u64) -> SweepLeg {
        let (side, price) = pick(self.rng, &PRIZES);
        let limit = Limit { market, side, price, lots };
        let now = std::mem::replace(&mut self.now, SECOND / 4);
        let offer = self.act(HOST, order(limit, TimeInForce::Gtc));
        self.now = now;
        SweepLeg { limit: Limit { side: side.opposite(), lots: 1, ..limit }, offers: vec![offer] }
    }

    fn race(&mut self) {
        let (winners, market) = (self.rng.random_range(1..4), pick(self.rng, &self.markets));
        let SweepLeg { limit, offers } = self.prize(market, winners as u64);
        let take = Action::Take { limit, offer: offers[0], fee: None };
        self.racers(winners, vec![take; 12]);
    }

    /// Sweeps that want the same offers, each in its own order.
    fn rival_sweeps(&mut self) {
        let markets = [(); 3].map(|()| pick(self.rng, &self.markets));
        let mut prizes = markets.map(|market| self.prize(market, 1));
        let ring = self.rng.random();
        let sweeps = (0..3).map(|_| {
            if ring {
                prizes.rotate_left(1)
            } else {
                prizes.shuffle(self.rng)
            }
            Action::Sweep { legs: prizes[..if ring { 2 } else { 3 }].to_vec(), fee: None }
        });
        let sweeps = sweeps.collect();
        self.racers(1, sweeps);
    }

    /// Sweeps over several markets, each of offers that nobody else wants.
    fn lone_sweeps(&mut self) {
        for _ in 0..3 {
            let markets = some_of(self.rng, &self.markets, 0.7);
            let mut legs: Vec<_> =
                markets.into_iter().map(|market| self.prize(market, 1)).collect();
            legs.shuffle(self.rng);
            self.racers(1, vec![Action::Sweep { legs, fee: None }]);
        }
    }

    fn racers(&mut self, winners: usize, actions: Vec<Action>) {
        let enter = |action| {
            self.now += self.rng.random_range(0..3 * MILLISECOND);
            let owner = self.trader();
            self.act(owner, action)
        };
        let racers = actions.into_iter().map(enter).collect();
        self.plan.races.push(Race { racers, winners });
    }

    fn broker(&mut self) -> PeerId {
        PeerId(self.rng.random_range(0..self.plan.groups() * SEATS as u16))
    }

    fn act(&mut self, owner: u64, action: Action) -> ActionId {
        self.act_by(owner, None, action)
    }

    fn act_by(&mut self, owner: u64, signer: Option<u64>, action: Action) -> ActionId {
        let asset = self.plan.network.genesis.pair(self.markets[0]).base;
        self.act_in(asset, (owner, signer), action)
    }

    fn act_in(&mut self, asset: GroupId, by: (u64, Option<u64>), action: Action) -> ActionId {
        let mut act = Act::new(self.plan, self.now, by, action, asset);
        let unnamed = matches!(&act.action, Action::Transfer { .. } | Action::Cancel { .. });
        (act.client, act.broker) = (self.rng.random_range(0..CLIENTS), self.broker());
        act.own_clock = unnamed && self.rng.random();
        let id = act.id;
        self.plan.calls.push((self.now, Call::Act(act)));
        id
    }
}

impl Act {
    /// An action for the time `at`. `asset` is its group, unless it names a market or an order.
    pub fn new(
        plan: &Plan,
        at: Micros,
        (owner, signer): (u64, Option<u64>),
        action: Action,
        asset: GroupId,
    ) -> Act {
        let group = admitting_group(&plan.network.genesis, &action, Some(asset)).unwrap_or(asset);
        let number = at * 1_000 + plan.calls.len() as u64;
        let admit_by = EPOCH + (at / SECOND + 15) * 1_000;
        let (id, broker) = (ActionId { admit_by, group, tag: Tag([0; 16]) }, PeerId(0));
        Act {
            id,
            client: 0,
            broker,
            owner,
            signer,
            number,
            client_id: None,
            held_for: 0,
            own_clock: false,
            is_makers: false,
            action,
        }
        .identified(plan)
    }

    /// The same, with the id that follows from all that it now says.
    pub fn identified(self, plan: &Plan) -> Act {
        Act { id: self.request(plan).id_at(0), ..self }
    }

    /// What its client is told besides the action.
    pub fn options(&self, plan: &Plan) -> Options {
        let replaces = matches!(&self.action, Action::Place(order) if order.replaces.is_some());
        Options {
            broker: Some(self.broker),
            number: Some(self.number),
            client_id: self.client_id,
            seal: plan.options.seals(self.number),
            quote: self.is_makers && self.action.is_order(),
            always_order: plan.options.always_order,
            full_size: plan.options.full_size && replaces,
            admit_by: (!self.own_clock).then_some(self.id.admit_by),
            ..Options::in_group(self.id.group)
        }
    }

    /// Its request, which has yet to be stamped.
    pub fn request(&self, plan: &Plan) -> Request {
        let ActionId { group, admit_by, .. } = self.id;
        let mut request =
            Request::new(trader_key(self.owner).public(), group, admit_by, Vec::new());
        request.signer = self.signer.map(|key| trader_key(key).public());
        request.push(self.number, self.action.clone(), self.options(plan).extras());
        request
    }
}

pub fn order(limit: Limit, tif: TimeInForce) -> Action {
    Action::Place(Order { limit, tif, expires_at: None, replaces: None, fee: None })
}
