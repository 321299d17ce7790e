//! Plays a generated trace into a [`Net`].

use super::{Conditions, Net, START};
use foldhash::{HashMap, HashSet};
use harbourline_trace::{self as trace, Op, Setup, Tif, Timed};
use harbourline_types::*;
use std::collections::hash_map::Entry;
use std::sync::Arc;

/// How long after it is sent an action may be admitted.
const VALID_FOR_MS: Millis = 10_000;
/// Traders past this many have made-up keys, since real ones take long to derive.
const REAL_KEYS: u32 = 20_000;

pub struct Player {
    pub net: Net,
    /// Each offer of the trace, with its trader.
    offers: HashMap<u64, (ActionId, u32, Limit)>,
    sent: u64,
    /// One cancel in so many is held back, and its half's next gtc then replaces that offer. 0 is none.
    pub replaces_every: u64,
    pub replacements: HashSet<ActionId>,
    to_replace: HashMap<(MarketId, GroupId), (ActionId, u32)>,
}

fn limit(market: u32, side: trace::Side, price: u64, lots: u64) -> Limit {
    let side = if side == trace::Side::Buy { Side::Buy } else { Side::Sell };
    Limit { market: MarketId(market as u64), side, price, lots }
}

fn network(setup: &Setup) -> (Arc<Genesis>, Arc<Opening>) {
    let account = |trader: u32| match trader {
        ..REAL_KEYS => fixture::trader_key(trader.into()).public(),
        _ => PublicKey(Digest::of(&trader.to_le_bytes()).0),
    };
    let fund = |f: &trace::Fund| Fund {
        asset: GroupId(f.asset),
        from: f.from,
        to: f.to,
        amount: f.amount,
    };
    let market = |m: &trace::Market| {
        let (name, base, quote) = (m.name.clone(), GroupId(m.base), GroupId(m.quote));
        Market { name, base, quote, lot: m.lot, tick: m.tick }
    };
    let accounts = (0..setup.traders).map(account).collect();
    let opening = Opening { accounts, funds: setup.funds.iter().map(fund).collect() };
    let assets: Vec<_> = setup.assets.iter().map(|a| (a.symbol.clone(), a.decimals)).collect();
    let markets = setup.markets.iter().map(market).collect();
    let genesis = fixture::network(&setup.name, &assets, markets, &opening, |_| String::new());
    let file = GenesisFile::clone(&genesis.expect("a generated network is valid"));
    let delays = setup.markets.iter().filter_map(|it| Some((it.name.clone(), it.cancel_delay_ms?)));
    let genesis = Genesis::new(GenesisFile { cancel_delays: delays.collect(), ..file });
    (Arc::new(genesis.expect("its delays are valid")), Arc::new(opening))
}

impl Player {
    pub fn new(setup: &Setup, conditions: Conditions, seed: u64) -> Player {
        Player {
            net: Net::new(network(setup), conditions, seed),
            offers: HashMap::default(),
            sent: 0,
            replaces_every: 0,
            replacements: HashSet::default(),
            to_replace: HashMap::default(),
        }
    }

    /// Runs the network up to the line's time, and sends it unless it is held back.
    pub fn play(&mut self, line: &Timed) -> Option<ActionId> {
        self.net.run_until(START + line.at_us / 1000);
        let (trader, group, action) = self.translate(&line.op);
        let (trader, action) = self.with_replacements(&line.op, group, (trader, action))?;
        self.sent += 1;
        let request = fixture::stamped(Request::new(
            self.net.opening.accounts[trader as usize],
            group,
            self.net.now + VALID_FOR_MS,
            vec![(self.sent, action)],
        ));
        let payers = request.payers(&self.net.genesis);
        let seen = payers.map(|it| (it, self.net.groups[it.index()].citation)).collect();
        let request = Request { seen, ..request };
        let id = request.id_at(0);
        if let (Op::Offer(offer), Action::Place(order)) = (&line.op, &request.actions[0].1) {
            self.offers.insert(offer.id, (id, trader, order.limit));
            self.replacements.extend(order.replaces.map(|_| id));
        }
        // A ledger checks no signature but a sweep's.
        let request = if self.net.conditions.history || matches!(line.op, Op::Sweep { .. }) {
            request.sign(self.net.genesis.id(), &fixture::trader_key(trader.into()))
        } else {
            SignedRequest::new(request, Signature([0; 64]))
        };
        let broker = PeerId((trader as usize % self.net.genesis.peers().count()) as u16);
        self.net.send(group, Input::Request { request: Arc::new(request), broker });
        Some(id)
    }

    fn with_replacements(
        &mut self,
        op: &Op,
        group: GroupId,
        (mut trader, mut action): (u32, Action),
    ) -> Option<(u32, Action)> {
        match (op, &mut action) {
            (Op::Cancel { id }, _) if self.sent.is_multiple_of(self.replaces_every) => {
                let (old, owner, limit) = self.offers[id];
                if let Entry::Vacant(next) = self.to_replace.entry((limit.market, group)) {
                    next.insert((old, owner));
                    return None;
                }
            }
            (_, Action::Place(order)) if order.tif == TimeInForce::Gtc => {
                if let Some((old, owner)) = self.to_replace.remove(&(order.limit.market, group)) {
                    (order.replaces, trader) = (Some(old), owner);
                }
            }
            _ => {}
        }
        Some((trader, action))
    }

    fn translate(&self, op: &Op) -> (u32, GroupId, Action) {
        let payer = |limit: &Limit| self.net.genesis.pair(limit.market).paying_group(limit.side);
        match *op {
            Op::Offer(offer) => {
                let tif = match offer.tif {
                    Tif::Gtc => TimeInForce::Gtc,
                    Tif::Ioc => TimeInForce::Ioc,
                    Tif::Fok => TimeInForce::Fok,
                };
                let mut order =
                    Order::new(limit(offer.market, offer.side, offer.price, offer.size), tif);
                order.expires_at = offer.ttl_ms.map(|ttl| self.net.now + ttl);
                order.replaces = offer.replaces.map(|old| self.offers[&old].0);
                (offer.trader, payer(&order.limit), Action::Place(order))
            }
            Op::Cancel { id } => {
                let (order, trader, _) = self.offers[&id];
                (trader, order.group, Action::Cancel { order })
            }
            Op::Take { trader, offer, size, .. } => {
                let (offer, _, theirs) = self.offers[&offer];
                let limit = Limit { side: theirs.side.opposite(), lots: size, ..theirs };
                (trader, payer(&limit), Action::Take { limit, offer, fee: None })
            }
            Op::Sweep { trader, ref legs, .. } => {
                let leg = |leg: &trace::Leg| SweepLeg {
                    limit: limit(leg.market, leg.side, leg.price, leg.size),
                    offers: leg.offers.iter().flatten().map(|id| self.offers[id].0).collect(),
                };
                let legs: Vec<_> = legs.iter().map(leg).collect();
                // The first asset shares every leg of a generated sweep, so clients would pick it.
                let home = legs.iter().map(|leg| payer(&leg.limit)).min().unwrap();
                (trader, home, Action::Sweep { legs, fee: None })
            }
            Op::Transfer { trader, to, asset, amount, .. } => {
                let to = self.net.opening.accounts[to as usize];
                (trader, GroupId(asset), Action::Transfer { to, amount })
            }
            Op::Fault(_) => unimplemented!("a group is one ledger here, with no peers to fail"),
        }
    }
}
