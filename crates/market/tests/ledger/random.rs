//! Every kind of action at once on a few tight books, over a network that delays, repeats, loses
//! and cuts. `SEEDS=A..B` runs other seeds.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;

const TRADERS: u64 = 5;

struct Run {
    s: Script,
    /// Every order sent, with its trader and its first limit.
    orders: Vec<(ActionId, u64, Limit)>,
    sent: Vec<ActionId>,
}

impl Run {
    fn limit(&mut self) -> Limit {
        let market = self.s.genesis.markets.len().min(4) as u16;
        let rng = &mut self.s.rng;
        let side = if rng.random() { buy } else { sell };
        on(rng.random_range(0..market), side(rng.random_range(98..103), rng.random_range(1..9)))
    }

    fn recent(&mut self) -> Option<(ActionId, u64, Limit)> {
        self.orders[self.orders.len().saturating_sub(12)..].choose(&mut self.s.rng).copied()
    }

    /// A leg that names a recent order, or else claims from a book.
    fn leg(&mut self, named: bool) -> SweepLeg {
        let lots = self.s.rng.random_range(1..4);
        match self.recent().filter(|_| named) {
            Some((offer, _, theirs)) => {
                let limit = Limit { side: theirs.side.opposite(), lots, ..theirs };
                SweepLeg { limit, offers: vec![offer] }
            }
            None => SweepLeg { limit: Limit { lots, ..self.limit() }, offers: Vec::new() },
        }
    }

    fn step(&mut self) {
        let (trader, limit) = (self.s.rng.random_range(0..TRADERS), self.limit());
        let fee = self.s.rng.random_bool(0.3).then(|| Fee { to: account(0), ppm: 17_000 });
        let expires_at =
            Some(self.s.now + self.s.rng.random_range(0..400)).filter(|time| time % 4 == 0);
        let tif = *[Gtc, Gtc, Gtc, Gtc, PostOnly, Ioc, Fok].choose(&mut self.s.rng).unwrap();
        let order = Order { limit, tif, expires_at, replaces: None, fee };
        let (trader, limit, action) = match (self.s.rng.random_range(0..100), self.recent()) {
            (0..3, Some((order, owner, limit))) => (
                owner,
                limit,
                Action::Reduce { order, market: limit.market, lots: limit.lots * 2 / 3 },
            ),
            (3..12, Some((order, owner, limit))) => (owner, limit, Action::Cancel { order }),
            (12..17, Some((old, owner, limit))) => {
                (owner, limit, Action::Place(Order { limit, replaces: Some(old), ..order }))
            }
            (17..30, Some(_)) => {
                let SweepLeg { limit, offers } = self.leg(true);
                (trader, limit, Action::Take { limit, offer: offers[0], fee })
            }
            (30..45, _) => {
                let legs: Vec<_> =
                    (0..=trader % 3).map(|at| self.leg((at + limit.lots) % 2 == 0)).collect();
                (trader, legs[0].limit, Action::Sweep { legs, fee })
            }
            (45, _) => (trader, limit, Action::CancelAll { market: fee.and(Some(limit.market)) }),
            (46, _) => (trader, limit, Action::CancelAllAfter { after_ms: Some(limit.lots * 20) }),
            (47, _) => (trader, limit, Action::Transfer { to: account(1), amount: limit.price }),
            _ => (trader, limit, Action::Place(order)),
        };
        let is_order = matches!(action, Action::Place(_) | Action::Sweep { .. });
        let id = self.s.act(trader, self.s.payer(&limit), action);
        self.sent.push(id);
        self.orders.extend(is_order.then_some((id, trader, limit)));
    }

    /// Both groups of each market settled the same trades, and its book is not crossed.
    fn check_markets(&mut self) {
        for (market, Market { base, quote, .. }) in
            (0..).map(MarketId).zip(self.s.genesis.markets.clone())
        {
            let [here, there] = [base, quote].map(|group| {
                let trades =
                    self.s.settled(group).into_iter().filter(|trade| trade.market == market);
                let mut trades: Vec<_> = trades.map(|trade| codec::encode(&trade)).collect();
                trades.sort();
                trades
            });
            assert!(here == there, "market {market} settled in part");
            let [ask, bid] = [base, quote].map(|group| {
                match self.s.read(group, Query::Book { market, after: None, levels: 1 }) {
                    Reading::Book { levels, .. } => levels.first().map(|level| level.price),
                    other => panic!("{other:?}"),
                }
            });
            assert!(ask.zip(bid).is_none_or(|(ask, bid)| bid < ask), "market {market} is crossed");
        }
    }

    /// No offer filled beyond its size or its limit.
    fn check_offers(&self) {
        for group in self.s.genesis.groups() {
            let receipt = |record: &Record| match record {
                Record::Escrowed(receipt) => Some((receipt.id, receipt.offer?)),
                _ => None,
            };
            let mut left: BTreeMap<_, _> = self.s.records(group).filter_map(receipt).collect();
            for trade in self.s.settled(group) {
                assert_ne!(trade.claimant.owner, trade.offer.owner);
                for party in [trade.claimant, trade.offer] {
                    let Some(limit) = left.get_mut(&party.order) else { continue };
                    assert!(limit.side.accepts(limit.price, trade.price));
                    limit.lots = limit.lots.checked_sub(trade.lots).expect("overfilled");
                }
            }
        }
    }

    /// Once every offer is cancelled, no escrow is left.
    fn check_escrow(&mut self) {
        let groups: Vec<_> = self.s.genesis.groups().collect();
        let everyone = || (0..TRADERS).flat_map(|trader| groups.iter().map(move |g| (trader, *g)));
        for (trader, group) in everyone() {
            self.s.act(trader, group, Action::CancelAll { market: None });
        }
        self.s.finish();
        assert!(everyone().all(|(trader, group)| self.s.holds(trader, group).1 == 0));
        assert!(self.s.groups.iter().all(|group| group.exchange.work_timer().is_none()));
    }
}

fn start(seed: u64) -> (Run, u16) {
    let conditions = Conditions {
        commit_ms: 1 + seed % 3 * 7,
        idle_ms: 1,
        delay_ms: (1, 5 + seed % 5 * 15),
        repeats: 0.2,
        losses: if seed % 4 == 3 { 0.02 } else { 0.0 },
        restores: 0.05,
        seats: 1,
        history: true,
    };
    let groups = [2, 3, 4, 7, 3, 4, 5][seed as usize % 7];
    let s = Script::with(groups, TRADERS as u32, conditions, seed);
    (Run { s, orders: Vec::new(), sent: Vec::new() }, groups)
}

fn run(seed: u64) -> Script {
    let (mut run, groups) = start(seed);
    for step in 0..400 {
        if step == 200 && seed.is_multiple_of(2) {
            let group = GroupId(run.s.rng.random_range(0..groups.min(3)));
            run.s.cut.insert(group);
        } else if step == 300 {
            run.s.cut.clear();
        }
        run.step();
        let longest = if run.s.cut.is_empty() { 8 } else { 120 };
        let pause = run.s.rng.random_range(0..longest);
        run.s.run_for(pause);
    }
    run.s.finish();
    let unanswered = Vec::from_iter(run.sent.iter().filter(|id| !run.s.answers.contains_key(id)));
    assert!(unanswered.is_empty(), "no answers to {unanswered:?}");
    assert!(run.s.trades > 0, "nothing traded");
    run.check_markets();
    run.check_offers();
    run.check_escrow();
    run.s
}

#[test]
fn every_promise_holds_in_random_runs() {
    for_each_seed("0..14", |seed| drop(run(seed)));
}

#[test]
fn the_audit_follows_a_book_that_comes_up_crossed_while_ends_wait() {
    [146, 174, 320].into_iter().for_each(|seed| drop(run(seed)));
}

#[test]
fn a_races_loser_is_answered_beside_an_open_sweep() {
    [15, 19, 55].into_iter().for_each(|seed| drop(run(seed)));
}

#[test]
fn no_book_is_left_crossed_after_a_cut() {
    run(408);
}

/// Each group upgrades at a time of its own, while some are cut off with fills open. Gives how many
/// undecided fills were carried over.
fn run_with_an_upgrade(seed: u64, is_from_format_5: bool) -> u64 {
    let (mut run, groups) = start(seed);
    is_from_format_5.then(|| run.s.export_as_format_5());
    for step in 0..500 {
        if step == 150 {
            let latest = [1, 300, 6_000][run.s.rng.random_range(0..3)];
            for group in (0..groups).map(GroupId) {
                let time = run.s.now + 200 + run.s.rng.random_range(0..latest);
                run.s.stage(group, &[0, 1, 3], Some(time));
            }
        } else if (140..220).contains(&step) && run.s.rng.random_bool(0.04) {
            let [one, other] = [(); 2].map(|()| GroupId(run.s.rng.random_range(0..groups.min(4))));
            _ = if one == other {
                run.s.cut.insert(one)
            } else {
                run.s.apart.insert((one.min(other), one.max(other)))
            };
        } else if step == 250 + seed % 3 * 100 {
            (run.s.cut, run.s.apart) = Default::default();
        }
        run.step();
        let pause = run.s.rng.random_range(0..if step < 220 { 8 } else { 150 });
        run.s.run_for(pause);
    }
    run.s.finish();
    assert!(run.s.groups.iter().all(|group| group.upgraded_at.is_some()));
    for id in run.sent.iter().filter(|id| !run.s.answers.contains_key(id)) {
        let fate = run.s.groups[id.group.index()].exchange.fate(id);
        assert!(matches!(fate, Fate::Never | Fate::NotYet), "{id} has no answer, and is {fate:?}");
    }
    run.check_markets();
    run.check_offers();
    run.check_escrow();
    run.s.groups.iter().map(|group| group.carried).sum()
}

fn run_upgrades(is_from_format_5: bool) {
    let run = |seed| run_with_an_upgrade(seed, is_from_format_5);
    assert!(run(1_000) + run(1_001) > 0, "no fill was carried over");
    for_each_seed("0..14", |seed| _ = run(seed));
}

#[test]
fn every_promise_holds_across_an_upgrade() {
    run_upgrades(false);
}

#[test]
fn every_promise_holds_across_an_upgrade_from_format_5() {
    run_upgrades(true);
}

#[test]
fn no_seed_of_a_table_reaches_a_record_or_a_checkpoint() {
    for seed in 0..3 {
        let [one, other] = [1, 2].map(|tables| {
            seed_tables(tables);
            let groups = std::mem::take(&mut run(seed).groups);
            let results =
                groups.into_iter().map(|it| (it.records, Vec::from_iter(it.exchange.snapshot())));
            results.collect::<Vec<_>>()
        });
        assert!(one == other, "seed {seed}");
    }
}
