//! Shorthand for scripted tests, and the checks that must hold at the end of each.

use crate::harness::{Conditions, Net};
use harbourline_audit::{Commits, History, Network, Report, Scope, audit};
use harbourline_types::*;
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

pub use harbourline_types::TimeInForce::{Fok, Gtc, Ioc, PostOnly};

/// What each trader opens with, in every asset.
pub const FUNDS: Atoms = 1_000_000_000;
/// The base and the quote group of market 0. A lot is 10 base atoms, and a tick 1 quote atom.
pub const BASE: GroupId = GroupId(0);
pub const QUOTE: GroupId = GroupId(1);

pub fn buy(price: Ticks, lots: Lots) -> Limit {
    Limit { market: MarketId(0), side: Side::Buy, price, lots }
}

pub fn sell(price: Ticks, lots: Lots) -> Limit {
    Limit { side: Side::Sell, ..buy(price, lots) }
}

pub fn on(market: u16, limit: Limit) -> Limit {
    Limit { market: MarketId(market.into()), ..limit }
}

pub fn account(trader: u64) -> Account {
    fixture::trader_key(trader).public()
}

/// Runs the `usual` seeds, or those of `SEEDS=A..B`, and names the first that fails.
pub fn for_each_seed(usual: &str, run: impl Fn(u64) + std::panic::RefUnwindSafe) {
    let seeds = std::env::var("SEEDS").unwrap_or(usual.into());
    let (from, to) = seeds.split_once("..").expect("SEEDS=A..B");
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed} failed");
    }
}

/// A small network with a delay for cancels in market 0, unless that is 0.
pub fn with_delay((groups, traders): (u16, u32), delay: Millis) -> (Arc<Genesis>, Arc<Opening>) {
    let (genesis, opening) = fixture::small_network(groups, traders, FUNDS);
    let cancel_delays = (delay > 0).then(|| ("A0/A1".to_owned(), delay)).into_iter().collect();
    let genesis = Genesis::new(GenesisFile { cancel_delays, ..GenesisFile::clone(&genesis) });
    (genesis.unwrap().into(), opening)
}

/// A small network in which every input arrives twice and every ledger has a restored twin.
pub struct Script {
    net: Net,
    sent: u64,
    /// The session that stamps requests; none for the first form.
    pub session: Option<u32>,
}

impl Deref for Script {
    type Target = Net;
    fn deref(&self) -> &Net {
        &self.net
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut Net {
        &mut self.net
    }
}

impl Script {
    pub fn new(groups: u16, traders: u32) -> Script {
        let conditions = Conditions { repeats: 1.0, restores: 0.2, ..Conditions::CALM };
        Script::with(groups, traders, conditions, 1)
    }

    /// As [`Script::new`], with a delay for cancels in market 0 unless that is 0.
    pub fn delaying(size: (u16, u32), delay: Millis) -> Script {
        let conditions = Conditions { repeats: 1.0, restores: 0.2, ..Conditions::CALM };
        Script::on(with_delay(size, delay), conditions, 1)
    }

    pub fn with(groups: u16, traders: u32, conditions: Conditions, seed: u64) -> Script {
        Script::on(fixture::small_network(groups, traders, FUNDS), conditions, seed)
    }

    pub fn on(network: (Arc<Genesis>, Arc<Opening>), conditions: Conditions, seed: u64) -> Script {
        Script { net: Net::new(network, conditions, seed), sent: 0, session: Some(1) }
    }

    /// A request that may be admitted for ten seconds, from a signer who has just read every group.
    pub fn request(&mut self, trader: u64, group: GroupId, actions: Vec<Action>) -> Request {
        let actions: Vec<_> = (self.sent..).zip(actions).collect();
        self.sent += actions.len() as u64;
        let (time, sequence) = (self.now, self.sent);

        let stamp = self.session.map(|session| Stamp { time, session, sequence });
        let cites = stamp.is_some();
        let seen = self.groups.iter().filter(|_| cites).map(|it| (it.origin.group, it.citation));
        let plain = Request::new(account(trader), group, time + 10_000, actions);
        let form = if cites { Form::Fifth } else { Form::Older };
        // An arming's date is so late that it counts from its commit.
        let is_arming = |action: &Action| {
            cites && matches!(action, Action::CancelAllAfter { after_ms: Some(_) })
        };
        let armings =
            (0..=u8::MAX).zip(&plain.actions).filter(|(_, (_, action))| is_arming(action));
        let extras = armings.map(|(at, _)| (at, Extra::FirstTried(plain.admit_by))).collect();
        Request { form, stamp, seen: seen.collect(), extras, ..plain }
    }

    /// Signs with the key of `signer`, sends, and returns the first action's id.
    pub fn submit(&mut self, signer: u64, request: &Request) -> ActionId {
        let signed = request.clone().sign(self.genesis.id(), &fixture::trader_key(signer));
        let broker = PeerId(signer as u16 % 8);
        self.send(request.group, Input::Request { request: Arc::new(signed), broker });
        request.id_at(0)
    }

    pub fn act(&mut self, trader: u64, group: GroupId, action: Action) -> ActionId {
        let request = self.request(trader, group, vec![action]);
        self.submit(trader, &request)
    }

    pub fn payer(&self, limit: &Limit) -> GroupId {
        self.genesis.market(limit.market).map_or(BASE, |market| market.paying_group(limit.side))
    }

    pub fn order(&mut self, trader: u64, order: Order) -> ActionId {
        self.act(trader, self.payer(&order.limit), Action::Place(order))
    }

    pub fn place(&mut self, trader: u64, limit: Limit, tif: TimeInForce) -> ActionId {
        self.order(trader, Order::new(limit, tif))
    }

    /// Places a gtc order, and waits until the other group has heard of it.
    pub fn rest(&mut self, trader: u64, limit: Limit) -> ActionId {
        let id = self.place(trader, limit, Gtc);
        self.run_for(40);
        id
    }

    /// Sends an order so that its book has it before any that is sent next. A bid has one more link to go.
    pub fn enter(&mut self, trader: u64, order: Order) -> ActionId {
        let lead = if order.limit.side == Side::Buy { self.conditions.delay_ms.1 } else { 0 };
        let id = self.order(trader, order);
        self.run_for(lead);
        id
    }

    /// Places `count` equal orders, in full requests.
    pub fn flood(&mut self, trader: u64, order: Order, count: usize) {
        for batch in vec![Action::Place(order.clone()); count].chunks(limits::MAX_ACTIONS) {
            let request = self.request(trader, self.payer(&order.limit), batch.to_vec());
            self.submit(trader, &request);
        }
        self.run_for(40);
    }

    pub fn cancel(&mut self, trader: u64, order: ActionId) -> ActionId {
        self.act(trader, order.group, Action::Cancel { order })
    }

    pub fn take(&mut self, trader: u64, limit: Limit, offer: ActionId) -> ActionId {
        self.act(trader, self.payer(&limit), Action::Take { limit, offer, fee: None })
    }

    pub fn sweep(&mut self, trader: u64, legs: &[(Limit, &[ActionId])]) -> ActionId {
        let group = self.payer(&legs[0].0);
        let legs = legs.iter().map(|(limit, ids)| SweepLeg { limit: *limit, offers: ids.to_vec() });
        self.act(trader, group, Action::Sweep { legs: legs.collect(), fee: None })
    }

    /// Sends a read, and returns the id that its answer will have.
    pub fn ask(&mut self, group: GroupId, query: Query) -> ActionId {
        self.sent += 1;
        let id = ActionId::new(group, 0, &PublicKey([0; 32]), self.sent);
        self.send(group, Input::Read(Read { id, query }));
        id
    }

    pub fn read(&mut self, group: GroupId, query: Query) -> Reading {
        let id = self.ask(group, query);
        self.answer(id).reading().expect("a read is answered by a reading").reading.clone()
    }

    /// Waits for an action's first answer.
    pub fn answer(&mut self, id: ActionId) -> Record {
        let deadline = self.now + 15_000;
        while !self.answers.contains_key(&id) {
            assert!(self.now < deadline, "{id} has no answer");
            self.run_for(1);
        }
        self.answers[&id].1.clone()
    }

    /// The lots that an order filled on arrival, or why an action was refused.
    pub fn outcome(&mut self, id: ActionId) -> Result<Lots, Reason> {
        match self.answer(id) {
            Record::Refused { reason, .. } => Err(reason),
            Record::Completed(completed) => Ok(completed.filled),
            _ => Ok(0),
        }
    }

    /// How an order was closed: the cause, the lots filled and the lots released.
    pub fn closed(&self, order: ActionId) -> Option<(CloseCause, Lots, Lots)> {
        self.records(order.group).find_map(|record| match record {
            Record::Closed(c) if c.order == order => Some((c.cause, c.filled, c.released)),
            _ => None,
        })
    }

    pub fn records(&self, group: GroupId) -> impl DoubleEndedIterator<Item = &Record> {
        self.groups[group.index()].records.iter().map(|(_, record)| record)
    }

    /// The trades that `group` has settled.
    pub fn settled(&self, group: GroupId) -> Vec<Trade> {
        let trades = |record: &Record| match record {
            Record::Filled(f) if f.stage != FillStage::Certified => f.terms.trades.clone(),
            _ => Vec::new(),
        };
        self.records(group).flat_map(trades).collect()
    }

    /// How far a trader's free balance is from its opening one, and what it has in escrow.
    pub fn holds(&self, trader: u64, group: GroupId) -> (i64, Atoms) {
        let balance = self.groups[group.index()].exchange.balance(&account(trader));
        (balance.free as i64 - FUNDS as i64, balance.escrowed)
    }

    /// Lets everything end, and checks what must then hold.
    pub fn finish(&mut self) {
        self.net.finish();
    }
}

impl Net {
    /// Heals the network, lets everything end, and checks what must then hold.
    pub fn finish(&mut self) {
        let report = self.end_and_audit();
        assert!(report.violations.is_empty(), "{}", report.verdict());
    }

    /// The same, but for what the audit finds.
    pub fn end_and_audit(&mut self) -> Report {
        self.cut.clear();
        self.apart.clear();
        self.conditions.losses = 0.0;
        self.run_for(12_000);
        for group in &mut self.groups {
            group.renew_twin();
            let (id, counts) = (group.origin.group, group.exchange.counts());
            assert_eq!(counts.open_fills, 0, "group {id}");
            let mut accounts = BTreeSet::from_iter(self.opening.accounts.iter().copied());
            group.records.iter().for_each(|it| it.1.for_each_account(|a| _ = accounts.insert(*a)));
            let balances = accounts.iter().map(|a| group.exchange.balance(a));
            let total: Atoms = balances.map(|balance| balance.free + balance.escrowed).sum();
            assert_eq!(total, self.genesis[id].supply, "group {id}");
        }
        let report = self.audit();
        assert_eq!((report.fills, report.open_fills), (self.trades, 0), "{}", report.verdict());
        report
    }

    pub fn audit(&self) -> Report {
        self.audit_within(&Scope::default())
    }

    pub fn audit_within(&self, scope: &Scope) -> Report {
        let network = Network { genesis: self.genesis.clone(), opening: self.opening.clone() };
        let history = Histories(self.groups.iter().map(|group| &group.history[..]).collect());
        audit(&network, &history, &[], scope)
    }
}

pub fn audit_histories<'a>(
    network: &Network,
    groups: impl Iterator<Item = &'a [StoredCommit]>,
) -> Report {
    audit(network, &Histories(groups.collect()), &[], &Scope::default())
}

struct Histories<'a>(Vec<&'a [StoredCommit]>);

impl History for Histories<'_> {
    fn copies(&self, group: GroupId) -> Vec<Commits<'_>> {
        vec![Box::new(self.0[group.index()].iter().cloned())]
    }
}
