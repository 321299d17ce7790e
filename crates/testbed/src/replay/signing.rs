//! Turns a trace's lines into what traders sign.

use foldhash::HashMap;
use harbourline_client::{Options, Trader, VALID_FOR_MS};
use harbourline_trace::{self as trace, Offer, Op, Tif, Timed};
use harbourline_types::{
    Action, ActionId, Genesis, GroupId, Limit, MarketId, Millis, Opening, Order, PeerId, Request,
    Side, SweepLeg, TimeInForce, fixture,
};

use super::plan::{NamedOffer, Plan};

/// Keys are derived on first use, and all forgotten when there are this many.
const KEYS_KEPT: usize = 50_000;

/// An order's id follows from the trace and the start alone. So one host can name an order that
/// another sends, even before it does.
#[derive(Clone, Copy)]
pub struct Translator<'a> {
    pub plan: &'a Plan,
    pub genesis: &'a Genesis,
    pub opening: &'a Opening,
    /// The wall-clock time at which the trace starts.
    pub start: Millis,
    pub client_ids: bool,
}

impl Translator<'_> {
    /// The line's signer, and the action with the choices that fix its id and first broker.
    pub fn translate(&self, line: &Timed) -> Option<(u32, Action, Options)> {
        let mut group = None;
        let (number, action) = match line.op {
            Op::Offer(offer) => (Some(offer.id), Action::Place(self.order(&offer, line.at_us))),
            Op::Cancel { id } => (None, Action::Cancel { order: self.id_of(id) }),
            Op::Take { id, offer, size, .. } => {
                let Offer { market, side, price, .. } = self.plan.offer(offer).offer;
                let limit = limit(market, side.opposite(), price, size);
                (Some(id), Action::Take { limit, offer: self.id_of(offer), fee: None })
            }
            Op::Sweep { id, ref legs, .. } => (
                Some(id),
                Action::Sweep { legs: legs.iter().map(|leg| self.leg(leg)).collect(), fee: None },
            ),
            Op::Transfer { id, to, asset, amount, .. } => {
                group = Some(GroupId(asset));
                (Some(id), Action::Transfer { to: self.opening.accounts[to as usize], amount })
            }
            Op::Fault(_) => return None,
        };
        let trader = self.plan.signer(line)?;
        let broker = Some(PeerId(self.plan.setup.broker_of(trader) as u16));
        let admit_by = Some(self.admit_by(line.at_us));
        let quote = self.plan.makers.contains(trader.into());
        let naming = self.naming(number, line.at_us);
        Some((trader, action, Options { broker, group, admit_by, quote, ..naming }))
    }

    /// The choices that the id of the trace's action `number` covers.
    fn naming(&self, number: Option<u64>, at_us: u64) -> Options {
        let client_id = number.filter(|_| self.client_ids).map(Into::into);
        let first_tried = client_id.map(|_| self.start + at_us / 1000);
        Options { number, client_id, first_tried, ..Options::default() }
    }

    /// The client's usual horizon, rounded up so that actions due together can share a signature.
    fn admit_by(&self, at_us: u64) -> Millis {
        (self.start + at_us / 1000 + VALID_FOR_MS) | 0x7f
    }

    fn id_of(&self, id: u64) -> ActionId {
        let NamedOffer { at_us, offer } = self.plan.offer(id);
        let group =
            self.genesis.markets[offer.market as usize].pair().paying_group(side(offer.side));
        let owner = self.opening.accounts[offer.trader as usize];
        let request = Request::new(owner, group, self.admit_by(at_us), Vec::new());
        let extras: Vec<_> = self.naming(Some(id), at_us).extras().collect();
        request.id_for(id, &Action::Place(self.order(&offer, at_us)), &extras)
    }

    fn order(&self, offer: &Offer, at_us: u64) -> Order {
        Order {
            limit: limit(offer.market, offer.side, offer.price, offer.size),
            tif: match offer.tif {
                Tif::Gtc => TimeInForce::Gtc,
                Tif::Ioc => TimeInForce::Ioc,
                Tif::Fok => TimeInForce::Fok,
            },
            expires_at: offer.ttl_ms.and_then(|ttl| ttl.checked_add(self.start + at_us / 1000)),
            replaces: None,
            fee: None,
        }
    }

    fn leg(&self, leg: &trace::Leg) -> SweepLeg {
        let mut limit = limit(leg.market, leg.side, leg.price, leg.size);
        let offers: Vec<_> = leg.offers.iter().flatten().map(|&id| self.id_of(id)).collect();
        // On the network an empty list means the whole book. In a trace it means that nothing may
        // fill the leg, so it is sent as one that will be refused.
        if leg.offers.is_some() && offers.is_empty() {
            limit.lots = 0;
        }
        SweepLeg { limit, offers }
    }
}

fn side(side: trace::Side) -> Side {
    match side {
        trace::Side::Buy => Side::Buy,
        trace::Side::Sell => Side::Sell,
    }
}

fn limit(market: u32, on: trace::Side, price: u64, lots: u64) -> Limit {
    Limit { market: MarketId(market as u64), side: side(on), price, lots }
}

/// The keys of the traders who acted lately.
#[derive(Default)]
pub struct Keys(HashMap<u32, Trader>);

impl Keys {
    pub fn of(&mut self, trader: u32) -> &Trader {
        if self.0.len() == KEYS_KEPT {
            self.0.clear();
        }
        self.0.entry(trader).or_insert_with(|| Trader::new(fixture::trader_key(trader.into())))
    }
}
