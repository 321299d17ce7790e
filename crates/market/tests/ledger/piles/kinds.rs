//! The kinds of action that one trader piles up in the base group.

use crate::endings::replacing;
use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;
use rand::Rng;
use std::sync::Arc;

pub const PILER: u64 = 0;
const MAKER: u64 = 1;
pub const BYSTANDER: u64 = 2;
pub const COMMIT_MS: Millis = 40;
/// Between groups. Requests take no time, so that they pile up while fills are under way.
const TRIP_MS: Millis = 150;
const DELAY_MS: Millis = 200;
const LARGE: Lots = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Offers, and then a cancel of each.
    Quotes,
    /// Gtcs that take, and expire while they do.
    Arrivals,
    Iocs,
    Takes,
    /// They all name the same offers, in two other groups.
    Sweeps,
    /// Another home's, which are short of funds here.
    ForeignSweeps,
    /// Another trader's claims, which all hold the large offer.
    Claims,
    /// The same at a price that gets nothing.
    LowClaims,
    /// Post-only orders that wait for a price, each in a request of its own.
    Crossing,
    /// Transfers that wait for funds, each in a request of its own.
    Unfunded,
    /// Each replaces the one before, which waits.
    WaitingChain,
    /// Each replaces the one before, in the other market.
    Chain,
    /// Replacements that keep places in the other group's line.
    Places,
    /// These three all name the last action of the pile before, or else the large offer.
    Cancels,
    Reductions,
    Replacements,
    /// One request of cancels, again and again.
    Repeats,
    CancelAlls,
    OtherCancelAlls,
    Switches,
    Balances,
    Pages,
    Fates,
}

use Kind::*;

#[rustfmt::skip]
pub const KINDS: [Kind; 23] = [
    Quotes, Arrivals, Iocs, Takes, Sweeps, ForeignSweeps, Claims, Crossing, Unfunded, WaitingChain, Chain,
    Places, Cancels, Reductions, Replacements, Repeats, CancelAlls, OtherCancelAlls, Switches, Balances,
    Pages, Fates, LowClaims,
];

impl Kind {
    /// A trader with no offers has its stops run at once, so it gets some only if a pile needs them.
    fn offers(self, size: usize) -> usize {
        match self {
            Places | Pages => size,
            Claims | Unfunded | ForeignSweeps | Chain | Cancels | Reductions | Replacements => 1,
            _ => 0,
        }
    }
}

pub struct Piles {
    pub s: Script,
    size: usize,
    bids: [ActionId; 2],
    /// The first is large.
    offers: Vec<ActionId>,
    named: ActionId,
}

fn place(limit: Limit, tif: TimeInForce) -> Action {
    Action::Place(Order::new(limit, tif))
}

impl Piles {
    pub fn new(kinds: &[Kind], size: usize, seed: u64) -> Piles {
        let founded = Script::delaying((3, 3), DELAY_MS);
        let conditions =
            Conditions { commit_ms: COMMIT_MS, delay_ms: (TRIP_MS, TRIP_MS), ..Conditions::CALM };
        let mut s =
            Script::on((founded.genesis.clone(), founded.opening.clone()), conditions, seed);
        let bids = [0, 1].map(|market| s.place(MAKER, on(market, buy(50, LARGE)), PostOnly));
        s.place(MAKER, on(2, buy(50, LARGE)), PostOnly);
        let mut piles = Piles { s, size, bids, offers: Vec::new(), named: bids[0] };
        let offers = kinds.iter().map(|kind| kind.offers(size)).max().unwrap_or(0);
        let ask = |at| place(if at == 0 { sell(100, LARGE) } else { sell(200, 1) }, PostOnly);
        piles.offers = piles.order(PILER, BASE, (0..offers).map(ask).collect());
        piles.named = piles.offers.first().copied().unwrap_or(ActionId { group: BASE, ..bids[0] });
        piles.s.run_for(4 * TRIP_MS);
        piles
    }

    fn signed(&self, trader: u64, request: Request) -> Arc<SignedRequest> {
        Arc::new(request.sign(self.s.genesis.id(), &fixture::trader_key(trader)))
    }

    fn put(&mut self, request: Arc<SignedRequest>) {
        self.s.order_last(request.request.group, Input::Request { request, broker: PeerId(0) });
    }

    /// Puts `actions` in the group's next commit, in full requests.
    pub fn order(&mut self, trader: u64, group: GroupId, actions: Vec<Action>) -> Vec<ActionId> {
        let mut ids = Vec::new();
        for batch in actions.chunks(limits::MAX_ACTIONS) {
            let request = self.s.request(trader, group, batch.to_vec());
            let signed = self.signed(trader, request);
            ids.extend(signed.ids());
            self.put(signed);
        }
        ids
    }

    fn many(&mut self, action: Action) -> Vec<ActionId> {
        self.order(PILER, BASE, vec![action; self.size])
    }

    fn one(&mut self, group: GroupId, action: Action) -> ActionId {
        self.order(PILER, group, vec![action])[0]
    }

    /// One to a request, each made from the id of the one before.
    fn singly(&mut self, first: ActionId, next: impl Fn(usize, ActionId) -> Action) {
        self.named = (0..self.size).fold(first, |last, at| self.one(BASE, next(at, last)));
    }

    fn sweeps(&mut self, home: GroupId, legs: [(u16, Lots, Vec<ActionId>); 2]) {
        let leg = |(market, lots, offers)| SweepLeg { limit: on(market, sell(50, lots)), offers };
        let sweep = Action::Sweep { legs: legs.map(leg).into(), fee: None };
        (0..self.size).for_each(|_| _ = self.one(home, sweep.clone()));
    }

    fn reads(&mut self, query: Query) {
        for _ in 0..self.size {
            let id = ActionId::new(BASE, 0, &PublicKey([0; 32]), self.s.rng.random());
            self.s.order_last(BASE, Input::Read(Read { id, query: query.clone() }));
        }
    }

    /// Gives what is short of funds something to wait for.
    fn begin_an_end(&mut self) {
        let order = self.one(BASE, place(sell(200, 1), PostOnly));
        self.one(BASE, Action::Cancel { order });
    }

    pub fn pile(&mut self, kind: Kind) {
        let (order, owner, market) = (self.named, account(PILER), MarketId(0));
        let [first, second] = self.bids;
        match kind {
            Quotes => {
                let quotes = self.many(place(sell(200, 1), PostOnly)).into_iter();
                self.order(PILER, BASE, quotes.map(|order| Action::Cancel { order }).collect());
            }
            Arrivals => {
                let expires_at = Some(self.s.now + TRIP_MS);
                self.many(Action::Place(Order { expires_at, ..Order::new(sell(50, 1), Gtc) }));
            }
            Iocs => _ = self.many(place(sell(50, 1), Ioc)),
            Takes => _ = self.many(Action::Take { limit: sell(50, 1), offer: first, fee: None }),
            Sweeps => self.sweeps(BASE, [(0, 1, vec![first]), (1, 1, vec![second])]),
            ForeignSweeps => {
                self.begin_an_end();
                self.sweeps(QUOTE, [(2, 1, Vec::new()), (1, FUNDS / 10, Vec::new())]);
            }
            Claims => _ = self.order(MAKER, QUOTE, vec![place(buy(100, 1), Ioc); self.size]),
            LowClaims => _ = self.order(MAKER, QUOTE, vec![place(buy(1, 1), Ioc); self.size]),
            Crossing => self.singly(order, |_, _| place(sell(50, 1), PostOnly)),
            Unfunded => {
                self.begin_an_end();
                self.singly(order, |_, _| Action::Transfer { to: owner, amount: FUNDS });
            }
            WaitingChain => {
                let waiting = self.one(BASE, place(sell(50, 1), PostOnly));
                self.singly(waiting, |_, last| replacing(last, sell(200, 1), PostOnly));
            }
            Chain => self.singly(self.offers[0], |at, last| {
                replacing(last, on(at as u16 % 2, sell(200, LARGE)), PostOnly)
            }),
            Places => {
                let each = self.offers.iter().map(|old| replacing(*old, sell(50, 1), Gtc));
                self.order(PILER, BASE, each.collect());
            }
            Cancels => _ = self.many(Action::Cancel { order }),
            Reductions => _ = self.many(Action::Reduce { order, market, lots: LARGE / 2 }),
            Replacements => _ = self.many(replacing(order, sell(200, LARGE), PostOnly)),
            Repeats => {
                let request = self.s.request(PILER, BASE, vec![Action::Cancel { order }; 128]);
                let signed = self.signed(PILER, request);
                (0..self.size / 128).for_each(|_| self.put(signed.clone()));
            }
            CancelAlls => _ = self.many(Action::CancelAll { market: None }),
            OtherCancelAlls => _ = self.many(Action::CancelAll { market: Some(MarketId(1)) }),
            Switches => _ = self.many(Action::CancelAllAfter { after_ms: Some(0) }),
            Balances => self.reads(Query::Balances(vec![owner])),
            Pages => self.reads(Query::OpenOrders { owner, after: None, limit: 1_000 }),
            Fates => self.reads(Query::Fate(order)),
        }
    }
}
