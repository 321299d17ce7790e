//! Well-signed requests that no sensible client sends: ids used twice, and cancels, replacements
//! and claims that name any action at all. No ledger may panic, and the audit must pass.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const GROUPS: u16 = 3;
const TRADERS: u64 = 3;
/// So few that a request often names, or repeats, an action that has been sent or soon will be.
const CLIENT_IDS: u64 = 12;

/// Draws the parts of one request.
struct Dice<'a> {
    rng: &'a mut ChaCha8Rng,
    genesis: &'a Genesis,
    group: GroupId,
    now: Millis,
}

impl Dice<'_> {
    fn trader(&mut self) -> Account {
        account(self.rng.random_range(0..TRADERS))
    }

    fn admit_by(&mut self) -> Millis {
        self.now.next_multiple_of(500)
    }

    fn id(&mut self, group: GroupId) -> ActionId {
        let admit_by = self.admit_by() - 500 * u64::from(self.rng.random_bool(0.4));
        ActionId::new(group, admit_by, &self.trader(), self.rng.random_range(0..CLIENT_IDS))
    }

    fn any_limit(&mut self) -> Limit {
        let side = if self.rng.random() { buy } else { sell };
        let limit = side(self.rng.random_range(99..102), self.rng.random_range(1..5));
        on(self.rng.random_range(0..self.genesis.markets.len() as u16), limit)
    }

    fn payer(&self, limit: &Limit, side: Side) -> GroupId {
        self.genesis.pair(limit.market).paying_group(side)
    }

    /// A limit that the request's group pays for.
    fn limit(&mut self) -> Limit {
        loop {
            let limit = self.any_limit();
            if self.payer(&limit, limit.side) == self.group {
                return limit;
            }
        }
    }

    /// Ids in either half of the limit's market.
    fn leg(&mut self, limit: Limit) -> SweepLeg {
        let count = *[0, 0, 1, 20].choose(self.rng).unwrap();
        let halves = [limit.side, limit.side.opposite()].map(|side| self.payer(&limit, side));
        SweepLeg { limit, offers: (0..count).map(|at| self.id(halves[(at + 1) % 2])).collect() }
    }

    fn action(&mut self) -> Action {
        let fee = self.rng.random_bool(0.3).then(|| Fee { to: self.trader(), ppm: 50_000 });
        let limit = self.limit();
        match self.rng.random_range(0..20) {
            0..9 => Action::Place(Order {
                limit,
                tif: *[Gtc, Gtc, Gtc, PostOnly, Ioc, Fok].choose(self.rng).unwrap(),
                expires_at: self.rng.random_bool(0.2).then(|| self.now + 15),
                replaces: self.rng.random_bool(0.3).then(|| self.id(self.group)),
                fee,
            }),
            9 => Action::Reduce {
                order: self.id(self.group),
                market: limit.market,
                lots: limit.lots,
            },
            10..12 => Action::Cancel { order: self.id(self.group) },
            12 => {
                let offer = self.id(self.payer(&limit, limit.side.opposite()));
                Action::Take { limit, offer, fee }
            }
            13..16 => {
                let limits = [limit, self.any_limit(), self.any_limit()];
                let legs = limits[..self.rng.random_range(1..=3)].iter().map(|l| self.leg(*l));
                Action::Sweep { legs: legs.collect(), fee }
            }
            16 => Action::Transfer { to: self.trader(), amount: limit.lots },
            17 if self.rng.random() => Action::CancelAll { market: fee.and(Some(limit.market)) },
            17 => Action::CancelAllAfter { after_ms: fee.and(Some(limit.lots * 10 - 10)) },
            _ if self.rng.random_bool(0.7) => Action::GrantKey { key: self.trader() },
            _ => Action::RevokeKey { key: self.trader() },
        }
    }

    /// Grants get all sorts of rights, and half of the requests are signed for another trader.
    fn with_rights(&mut self, (signer, mut request): (u64, Request)) -> (u64, Request) {
        let is_grant = |(_, action): &(_, Action)| matches!(action, Action::GrantKey { .. });
        for (_, action) in request.actions.iter_mut().filter(|it| is_grant(it)) {
            let [trade, name_offers, pays, lasts] = [0.8; 4].map(|odds| self.rng.random_bool(odds));
            let rights = Rights {
                trade,
                name_offers,
                fee: pays.then(|| Fee { to: self.trader(), ppm: 50_000 }),
                withdraw: false,
                daily_limit: self.rng.random_range(0..6),
                expires_at: (!lasts).then(|| self.now + self.rng.random_range(0..300)),
            };
            *action = Action::grant(self.trader(), rights);
        }
        if self.rng.random() {
            (request.owner, request.signer) = (self.trader(), Some(account(signer)));
        }
        (signer, request)
    }

    /// The request, and the trader who signs it.
    fn request(&mut self) -> (u64, Request) {
        let signer = self.rng.random_range(0..TRADERS);
        let mut actions: Vec<_> = (0..self.rng.random_range(1..4))
            .map(|_| (self.rng.random_range(0..CLIENT_IDS), self.action()))
            .collect();
        if let Some(at) = actions.iter().position(|(_, a)| matches!(a, Action::Sweep { .. })) {
            actions = vec![actions.swap_remove(at)];
        }
        let is_agent = self.rng.random_bool(0.2);
        let request = Request {
            signer: is_agent.then(|| account(signer)),
            ..fixture::stamped(Request::new(
                if is_agent { self.trader() } else { account(signer) },
                self.group,
                self.admit_by(),
                actions,
            ))
        };
        (signer, request)
    }
}

fn run(seed: u64) {
    play(seed, false);
}

#[test]
fn the_ledger_and_the_audit_agree_on_what_keys_with_any_rights_may_do() {
    for_each_seed("0..6", |seed| play(seed, true));
}

fn play(seed: u64, has_rights: bool) {
    let conditions = Conditions {
        commit_ms: 1 + seed % 2 * 9,
        delay_ms: (1, 30),
        repeats: 0.2,
        restores: 0.02,
        ..Conditions::CALM
    };
    let mut s = Script::with(GROUPS, TRADERS as u32, conditions, seed);
    let (genesis, rng) = (s.genesis.clone(), &mut ChaCha8Rng::seed_from_u64(seed));
    for _ in 0..600 {
        let group = GroupId(rng.random_range(0..GROUPS));
        let mut dice = Dice { rng, genesis: &genesis, group, now: s.now };
        let plain = dice.request();
        let (signer, request) = if has_rights { dice.with_rights(plain) } else { plain };
        s.submit(signer, &request);
        s.run_for(rng.random_range(0..20));
    }
    s.finish();
    assert!(s.trades > 0);
}

#[test]
fn odd_requests_break_no_ledger_and_no_audit() {
    for_each_seed("0..6", run);
}
