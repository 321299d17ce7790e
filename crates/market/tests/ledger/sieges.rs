//! D15: a trader with many keys and brokers ties a market's offers with claims built to fail.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use std::sync::Arc;

const KEYS: u64 = 400;
const MAKER: u64 = KEYS;
const TAKER: u64 = KEYS + 1;
/// With four groups, the asks of these markets are in groups 0 and 1, and both are paid in 3.
const VICTIM: u16 = 2;
const OTHER: u16 = 4;
const PAYER: GroupId = GroupId(3);
const LOTS: Lots = 200;
const STEP_MS: Millis = 10;

#[derive(Clone, Copy, Debug)]
enum Trick {
    /// Sweeps whose leg in another group finds nothing.
    Spanning,
    /// The same on each of the two offers in turn, so that they are seldom free together.
    Staggered,
    /// Sweeps in one group that queue, because the trader is just taking an offer that they need.
    Queueing,
}

struct Siege {
    s: Script,
    /// The two offers that ordinary takers can afford.
    offers: [ActionId; 2],
    /// A large one beyond them, which makes up the trader's size when takers have had some.
    deep: ActionId,
    /// The trader's own offers, oldest first.
    own: Vec<ActionId>,
    sent: u64,
}

fn leg(market: u16, limit: Limit, offers: &[ActionId]) -> SweepLeg {
    SweepLeg { limit: on(market, limit), offers: offers.to_vec() }
}

impl Siege {
    fn new(delay_ms: (Millis, Millis)) -> Siege {
        let conditions = Conditions { delay_ms, restores: 0.002, ..Conditions::CALM };
        let mut s = Script::with(4, KEYS as u32 + 2, conditions, 1);
        let offers = [100, 101].map(|price| s.rest(MAKER, on(VICTIM, sell(price, LOTS))));
        let deep = s.rest(MAKER, on(VICTIM, sell(200, 1_000_000)));
        s.run_for(1_000);
        Siege { s, offers, deep, own: Vec::new(), sent: 0 }
    }

    /// Each action has the next key and the next broker, so no debt of theirs ever bites (C6).
    fn send(&mut self, action: Action) {
        self.sent += 1;
        let trader = 1 + self.sent % (KEYS - 1);
        let request = self.s.request(trader, PAYER, vec![action]);
        let request = Arc::new(request.sign(self.s.genesis.id(), &fixture::trader_key(trader)));
        self.s.send(PAYER, Input::Request { request, broker: PeerId(self.sent as u16 % 240) });
    }

    fn press(&mut self, trick: Trick) {
        let ([first, second], deep) = (self.offers, self.deep);
        let both = leg(VICTIM, buy(200, 2 * LOTS), &[first, second, deep]);
        let nothing = leg(OTHER, buy(1, 1), &[]);
        let legs = match trick {
            Trick::Spanning => vec![both, nothing],
            Trick::Staggered => {
                let offer = self.offers[self.sent as usize % 2];
                vec![leg(VICTIM, buy(200, LOTS), &[offer, deep]), nothing]
            }
            Trick::Queueing => {
                self.own.push(self.s.place(0, on(VICTIM, sell(150, 1)), Gtc));
                let offer = self.own[self.own.len().saturating_sub(3)];
                self.send(Action::Take { limit: on(VICTIM, buy(150, 1)), offer, fee: None });
                vec![both, leg(VICTIM, buy(150, 1), &[offer])]
            }
        };
        self.send(Action::Sweep { legs, fee: None });
    }

    /// Presses for 3 s, and then for as long as it takes to have `act` send 40 actions. Gives the
    /// wait of each that filled on arrival.
    fn run(mut self, trick: Trick, act: impl Fn(&mut Siege) -> ActionId) -> Vec<Millis> {
        let mut sent = Vec::new();
        for step in 0..300 + 40 * 7 + 200 {
            self.press(trick);
            if step >= 300 && step % 7 == 0 && sent.len() < 40 {
                self.s.run_for(step % STEP_MS);
                sent.push((self.s.now, act(&mut self)));
            }
            self.s.run_for(STEP_MS);
        }
        self.s.finish();
        let wait = |(at, id): (Millis, ActionId)| match &self.s.answers[&id] {
            (answered, Record::Completed(done)) if done.filled > 0 => Some(answered - at),
            _ => None,
        };
        sent.into_iter().filter_map(wait).collect()
    }
}

fn taker(tif: TimeInForce) -> impl Fn(&mut Siege) -> ActionId {
    move |siege| siege.s.place(TAKER, on(VICTIM, buy(101, 2)), tif)
}

const SIEGES: [(Trick, (Millis, Millis)); 4] = [
    (Trick::Spanning, (10, 25)),
    (Trick::Spanning, (100, 150)),
    (Trick::Staggered, (10, 25)),
    (Trick::Queueing, (15, 15)),
];

#[test]
fn every_kind_of_taker_fills_while_a_trader_with_many_keys_ties_the_offers() {
    let take = |siege: &mut Siege| siege.s.take(TAKER, on(VICTIM, buy(100, 2)), siege.offers[0]);
    for (trick, delay_ms) in SIEGES {
        let siege = || Siege::new(delay_ms);
        let orders = [Ioc, Fok, Gtc].map(|tif| siege().run(trick, taker(tif)));
        for (kind, waits) in orders.into_iter().chain([siege().run(trick, take)]).enumerate() {
            let longest = waits.iter().max().copied().unwrap_or(0);
            println!("{trick:?} {delay_ms:?}, kind {kind}: {} of 40, in {longest} ms", waits.len());
            // A fill's own three hops, and the four at most that a tie has left.
            assert!(waits.len() == 40 && longest <= 7 * (delay_ms.1 + 1));
        }
    }
}

#[test]
fn a_sweep_with_no_rival_fills_at_once_in_a_market_under_siege() {
    let mut siege = Siege::new((10, 25));
    let wanted = [VICTIM, OTHER].map(|market| siege.s.rest(MAKER, on(market, sell(300, 40))));
    let waits = siege.run(Trick::Spanning, |siege| {
        taker(Ioc)(siege);
        let legs =
            [(on(VICTIM, buy(300, 1)), &wanted[..1]), (on(OTHER, buy(300, 1)), &wanted[1..])];
        siege.s.sweep(TAKER, &legs)
    });
    assert_eq!(waits.len(), 40);
    assert!(waits.iter().all(|wait| *wait <= 5 * 25), "{waits:?}");
}

#[test]
fn a_rival_sweep_gets_its_turn_in_a_market_under_siege() {
    let mut siege = Siege::new((10, 25));
    let other = siege.s.rest(MAKER, on(OTHER, sell(300, 40)));
    let waits = siege.run(Trick::Spanning, |siege| {
        taker(Ioc)(siege);
        let legs = [(on(VICTIM, buy(101, 1)), &[][..]), (on(OTHER, buy(300, 1)), &[other][..])];
        siege.s.sweep(TAKER, &legs)
    });
    assert_eq!(waits.len(), 40);
}

/// C10. The tie and the two passes take 2.2 s.
#[test]
fn a_wait_behind_a_tie_does_not_use_up_a_fills_time() {
    for tif in [Some(Ioc), Some(Fok), None] {
        let conditions = Conditions { delay_ms: (550, 550), restores: 0.2, ..Conditions::CALM };
        let mut s = Script::with(4, 3, conditions, 1);
        let offer = s.rest(0, on(2, sell(100, 1)));
        for wait in [2_500, 0] {
            s.sweep(1, &[(on(2, buy(100, 1)), &[offer]), (on(4, buy(1, 1)), &[])]);
            s.run_for(wait);
        }
        let waiter = match tif {
            Some(tif) => s.place(2, on(2, buy(100, 1)), tif),
            None => s.take(2, on(2, buy(100, 1)), offer),
        };
        s.finish();
        let now = s.outcome(waiter);
        assert_eq!(now, Ok(1), "{tif:?}");
    }
}

/// Two sweeps with different homes want the same two offers, one of them in a market under siege,
/// where `waiters` iocs a step wait for other offers. Gives the winners.
fn contest_beside_waiters(waiters: usize) -> usize {
    let mut siege = Siege::new((50, 50));
    let tied = [siege.s.rest(MAKER, on(VICTIM, sell(91, 100_000))), siege.deep];
    // The asks of market 3 are in group 1, and are paid in 2.
    let wanted = [VICTIM, 3].map(|market| [siege.s.rest(MAKER, on(market, sell(300, 1)))]);
    let legs = [(on(VICTIM, buy(300, 1)), &wanted[0][..]), (on(3, buy(300, 1)), &wanted[1][..])];
    let mut rivals = Vec::new();
    for step in 0..300 {
        let doomed = vec![leg(VICTIM, buy(200, 100_000), &tied), leg(OTHER, buy(1, 1), &[])];
        siege.send(Action::Sweep { legs: doomed, fee: None });
        if step >= 100 {
            let ioc = Action::Place(Order::new(on(VICTIM, buy(91, 1)), Ioc));
            (0..waiters).for_each(|_| siege.send(ioc.clone()));
        }
        if step == 130 {
            rivals.push(siege.s.sweep(0, &[legs[1], legs[0]]));
            siege.s.run_for(1);
            rivals.push(siege.s.sweep(TAKER, &legs));
        }
        siege.s.run_for(STEP_MS);
    }
    siege.s.finish();
    rivals.into_iter().filter(|sweep| siege.s.outcome(*sweep).is_ok()).count()
}

#[test]
fn one_of_two_rival_sweeps_wins_in_a_market_under_siege() {
    assert_eq!(contest_beside_waiters(10), 1);
}

#[test]
fn an_offer_that_has_ended_is_in_nobodys_way_though_a_sweep_still_holds_it() {
    // Only an expiry ends an offer that a claim already waits for (J7).
    for (way, is_early) in [(0, false), (0, true), (1, false), (2, false)] {
        let mut s = Script::new(3, 4);
        s.rest(2, sell(120, 1));
        let expires_at = (way == 0).then_some(s.now + 200);
        let order = s.order(0, Order { expires_at, ..Order::new(sell(100, 1), Gtc) });
        s.answer(order);
        crate::endings::hold_in_vain(&mut s, order, 1);
        let early = is_early.then(|| s.place(3, buy(120, 1), Ioc));
        s.run_for(50);
        let ends = [None, Some(Action::Cancel { order }), Some(Action::CancelAll { market: None })];
        ends[way].clone().map(|end| s.act(0, BASE, end));
        s.run_for(400);
        let quote = s.place(3, buy(110, 1), TimeInForce::PostOnly);
        let ioc = early.unwrap_or_else(|| s.place(3, buy(120, 1), Ioc));
        s.run_for(200);
        assert!(s.answers.contains_key(&ioc), "the ioc waits, by way {way}");
        assert_eq!([quote, ioc].map(|id| s.outcome(id)), [Ok(0), Ok(1)], "way {way}");
        s.finish();
    }
}
