//! One row's races on one seed. In each, an offer of one lot rests and the victim tries to take it.

use super::scenes::{Scene, THIRD};
use super::{Place, Reach, Row, Score};
use crate::plan::{Act, Call, Conditions, Fault, Plan, order, pick};
use crate::{MILLISECOND as MS, Rng, SECOND, check, world::World};
use anyhow::{Context, Result, ensure};
use harbourline_client::Outcome;
use harbourline_types::{
    Action, ActionId, Genesis, GenesisFile, GroupId, Limit, Market, MarketId, Micros, Order,
    PeerId, Reason, Seat, Side, SweepLeg, Ticks, TimeInForce, fixture::trader_key, io::Lie,
    remembering_signatures,
};
use rand::{Rng as _, SeedableRng};

/// The victim sells the first asset for the second. A broker of group `g` reaches the paying group
/// by seat `g % 3`, and so do the offer's group's streams.
pub const PAYING: GroupId = GroupId(0);
pub const OFFERING: GroupId = GroupId(1);
const GROUPS: u16 = 4;

/// Traders. The first is the liar's own.
pub const INSIDER: u64 = 0;
pub const VICTIM: u64 = 1;
pub const RIVAL: u64 = 2;
pub const MAKER: u64 = 3;

/// The first race comes while brokers may still lack the locks.
const FIRST_OFFER: Micros = 50 * MS;
const OFFER_TO_ORDER: Micros = 350 * MS;
/// Other traders' transfers, in both groups, around each order.
const OTHERS: usize = 12;

pub struct Races {
    pub plan: Plan,
    pub rng: Rng,
    /// How many times longer than in one room everything is given.
    pub pace: u64,
    /// Whether the market is turned round, so that the victim buys. Its order must then travel to the
    /// book, where a sale is there already (D1).
    is_mirrored: bool,
    liar: Option<PeerId>,
    victims: Vec<ActionId>,
}

/// One lot in the market of the races.
pub fn limit(side: Side, price: Ticks) -> Limit {
    Limit { market: MarketId(0), side, price, lots: 1 }
}

fn turn_market_round(plan: &mut Plan) {
    let mut file = GenesisFile::clone(&plan.network.genesis);
    let name = Vec::from_iter(file.markets[0].name.rsplit('/')).join("/");
    file.markets[0] = Market { name, base: OFFERING, quote: PAYING, ..file.markets[0] };
    plan.network.genesis = Genesis::new(file).expect("it has the same groups").into();
}

/// Has `action` mean in a market that is turned round what it meant before.
fn mirror(action: &mut Action) {
    let limits = match action {
        Action::Place(Order { limit, .. }) | Action::Take { limit, .. } => vec![limit],
        Action::Sweep { legs, .. } => legs.iter_mut().map(|leg| &mut leg.limit).collect(),
        _ => Vec::new(),
    };
    for limit in limits.into_iter().filter(|limit| limit.market == MarketId(0)) {
        (limit.side, limit.price) = (limit.side.opposite(), 201 - limit.price);
    }
}

impl Races {
    pub fn draw(seed: u64, row: Row) -> Races {
        let mut rng = Rng::seed_from_u64(seed);
        let mut conditions = Conditions {
            latency: pick(&mut rng, &[100, 500, 2_000]),
            jitter: pick(&mut rng, &[50, 500]),
            sync_time: pick(&mut rng, &[100, 500, 1_000]),
            checkpoint_bytes: 16 << 20,
        };
        let is_far = matches!(row, Row::Far(..) | Row::Trick(.., Reach::Sites | Reach::Fenced));
        if is_far {
            (conditions.latency, conditions.jitter) = (40 * MS, 2 * MS);
        }
        let mut route = rng.random_range(0..3);
        let mut plan = Plan::idle(seed, GROUPS, conditions);
        let is_mirrored = seed % 2 == 1;
        if is_mirrored {
            turn_market_round(&mut plan);
        }
        let pace = if is_far { 6 } else { 1 };
        let mut races = Races { plan, rng, pace, is_mirrored, liar: None, victims: Vec::new() };
        let (mut maker, mut count) = (MAKER, 4);
        if let Row::Liar(lie, place) | Row::Far(lie, place) | Row::Delayed(lie, place, _) = row {
            races.seat_liar(lie, place, route);
            if matches!(lie, Lie::LastLook | Lie::HoldClaims | Lie::TipOff) {
                maker = INSIDER;
            } else if lie == Lie::JumpBurying {
                count = 1;
            }
        }
        if let Row::Delayed(.., delay) = row {
            races.plan.delay_cancels(delay);
        }
        if let Row::Trick(lie, scene, reach) = row {
            races.add_trick(lie, scene, route);
            races.plan.delay_cancels(match reach {
                Reach::Room => 50,
                Reach::Sites => 50 + 4 * 80,
                Reach::Fenced | Reach::FencedRoom => harbourline_types::FENCED,
            });
            return races;
        }
        let mut rival = None;
        if let Row::DeadHeat(one, other) = row {
            (route, rival, count) = (one, Some(other), 8);
        }
        for race in 0..count {
            races.add(races.pace * (FIRST_OFFER + race * SECOND), maker, (route, rival));
        }
        races
    }

    /// One race, since a trick leaves much behind.
    fn add_trick(&mut self, lie: Lie, scene: Scene, route: u8) {
        let place = pick(&mut self.rng, &[Place::OnRoute, Place::OffRoute]);
        self.seat_liar(lie, if scene == Scene::FarSweep { Place::AtHome } else { place }, route);
        let maker = match lie {
            Lie::TipOff | Lie::TipOffReplacing | Lie::TipOffSelfTrading | Lie::TipOffSwitching => {
                INSIDER
            }
            _ => MAKER,
        };
        let (start, broker) = (self.pace * 300 * MS, self.broker(route));
        let bid = order(limit(Side::Buy, 100), TimeInForce::Gtc);
        let offer = self.call(start, (maker, 0), bid, OFFERING, self.broker(2));
        let at = start + self.pace * OFFER_TO_ORDER + self.rng.random_range(0..20 * MS);
        self.ready_liar(lie, offer, (start, at), broker);
        let (at, action) = self.set(scene, offer, (start, at), broker);
        let home = if scene == Scene::FarSweep { THIRD } else { PAYING };
        let victim = self.call(at, (VICTIM, 0), action, home, broker);
        self.victims.push(victim);
        self.add_others(at);
        self.plan.healed_at = at + (self.pace + 2) * SECOND;
    }

    /// One of the ways to sell a lot into `offer`.
    pub fn any_sale(&mut self, offer: ActionId) -> Action {
        let limit = limit(Side::Sell, 100);
        match self.rng.random_range(0..4) {
            0 => order(limit, TimeInForce::Ioc),
            1 => order(limit, TimeInForce::Fok),
            2 => Action::Take { limit, offer, fee: None },
            _ => Action::Sweep { legs: vec![SweepLeg { limit, offers: Vec::new() }], fee: None },
        }
    }

    fn seat_liar(&mut self, lie: Lie, place: Place, route: u8) {
        let (claims_route, aside) = (OFFERING.0 as u8, self.rng.random_range(1..4));
        let (group, seat) = match place {
            Place::OnRoute => (PAYING, route),
            Place::OffRoute => (PAYING, route + aside),
            Place::OnClaims => (OFFERING, claims_route),
            Place::OffClaims => (OFFERING, claims_route + aside),
            Place::AtHome => (THIRD, aside),
        };
        let liar = *self.liar.insert(PeerId::new(group, Seat::wrapping(seat.into())));
        self.plan.faulty.insert(liar);
        self.plan.faults.push((0, Micros::MAX, Fault::Lie(liar, lie)));
    }

    /// An honest broker, one hop from the paying group's seat `route`.
    fn broker(&self, route: u8) -> PeerId {
        let group = GroupId(if route == 0 { 3 } else { route.into() });
        let seat = if self.liar == Some(PeerId::new(group, Seat(route))) { 3 } else { route };
        PeerId::new(group, Seat(seat))
    }

    fn add(&mut self, start: Micros, maker: u64, (route, rival): (u8, Option<u8>)) {
        let mut bid = order(limit(Side::Buy, 100), TimeInForce::Gtc);
        if let Action::Place(order) = &mut bid {
            // What a race leaves must not be there for the next.
            order.expires_at = Some(crate::plan::EPOCH + (start + self.pace * SECOND) / MS);
        }
        if maker == INSIDER && start > SECOND {
            // Its client must have heard of its last cancel-all, or that would end this offer too (O8).
            let transfer = Action::Transfer { to: trader_key(MAKER).public(), amount: 1 };
            self.call(start - self.pace * 200 * MS, (maker, 0), transfer, OFFERING, self.broker(2));
        }
        let offer = self.call(start, (maker, 0), bid, OFFERING, self.broker(2));
        let at = start + self.pace * (OFFER_TO_ORDER + self.rng.random_range(0..20 * MS));
        let sell = self.any_sale(offer);
        let client = self.rng.random_range(0..2);
        let victim = self.call(at, (VICTIM, client), sell.clone(), PAYING, self.broker(route));
        self.victims.push(victim);
        if let Some(route) = rival {
            self.call(at, (RIVAL, 1 - client), sell, PAYING, self.broker(route));
        }
        self.add_others(at);
        self.plan.healed_at = start + self.pace * SECOND;
    }

    fn add_others(&mut self, around: Micros) {
        // The first of these open both clients' sessions with every broker in use.
        let early = (0..6).map(|n| (around - OFFER_TO_ORDER, n % 2, n as u8 / 2));
        let mut draw = |_| {
            let at = around - 30 * MS + self.rng.random_range(0..60 * MS);
            (at, self.rng.random_range(0..2), self.rng.random_range(0..3))
        };
        let others: Vec<_> = (0..OTHERS).map(&mut draw).collect();
        for (at, client, route) in early.filter(|_| around < SECOND).chain(others) {
            let transfer = Action::Transfer { to: trader_key(MAKER).public(), amount: 1 };
            let (trader, group) = (self.rng.random_range(4..8), self.rng.random_range(0..2));
            self.call(at, (trader, client), transfer, GroupId(group), self.broker(route));
        }
    }

    pub fn call(
        &mut self,
        at: Micros,
        (trader, client): (u64, usize),
        mut action: Action,
        group: GroupId,
        broker: PeerId,
    ) -> ActionId {
        if self.is_mirrored {
            mirror(&mut action);
        }
        let act = Act { broker, client, ..Act::new(&self.plan, at, (trader, None), action, group) };
        let id = act.id;
        self.plan.calls.push((at, Call::Act(act)));
        id
    }

    pub fn run(&self, verbose: bool) -> Result<Score> {
        remembering_signatures(|| {
            let mut world = World::new(&self.plan, verbose)?;
            world.run_until(self.plan.healed_at + SECOND)?;
            if verbose {
                check::print_state(&world);
            }
            check::safety(&world, false)?;
            for reason in [Reason::Unstamped, Reason::StaleCitation] {
                ensure!(!check::has_refused(&world, reason), "the liar's requests do not run");
            }
            let mut score = Score::default();
            for sent in world.sent.iter().filter(|sent| self.victims.contains(&sent.id)) {
                let (ended, outcome) = sent.ended.as_ref().context("an order has no answer")?;
                score.races += 1;
                score.fills +=
                    u64::from(matches!(outcome, Outcome::Answered(it) if !it.fills.is_empty()));
                score.waited += ended - sent.at;
                score.longest_wait = score.longest_wait.max(ended - sent.at);
            }
            Ok(score)
        })
    }
}
