//! Readable JSON for what groups certify. A value that names a market or asset which the network
//! lacks is shown as null.

mod facts;
mod record;

pub use record::step;

use harbourline_client::{TradeId, identified_prints};
use harbourline_types::{
    Action, Atoms, Depth, Fate, Fee, Genesis, GroupId, Level, Limit, Lots, MarketId, MarketScales,
    Member, Millis, OpenOrder, Party, Print, Scale, Seat, SignedHeader, Trade,
};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Arc, RwLock};

pub struct Render {
    genesis: Arc<Genesis>,
    markets: Memo<MarketId, MarketScales>,
    assets: Memo<GroupId, Scale>,
}

/// Keeps what is slow to work out. Anyone can make up a market's id, so it starts afresh when full.
struct Memo<K, V>(RwLock<BTreeMap<K, Arc<V>>>);

impl<K: Ord, V> Memo<K, V> {
    const ROOM: usize = 1 << 16;

    fn get(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        if let Some(known) = self.0.read().expect("nothing panics under the lock").get(&key) {
            return known.clone();
        }
        let made = Arc::new(make());
        let mut all = self.0.write().expect("nothing panics under the lock");
        if all.len() == Self::ROOM {
            all.clear();
        }
        all.entry(key).or_insert(made).clone()
    }
}

pub fn text(value: impl Display) -> Value {
    value.to_string().into()
}

pub fn fills(fills: &[harbourline_types::FillId]) -> Value {
    fills.iter().map(text).collect()
}

pub fn maybe(value: Option<impl Display>) -> Value {
    value.map_or(Value::Null, text)
}

/// The fields of both objects.
pub fn merge(mut first: Value, second: Value) -> Value {
    if let (Some(fields), Value::Object(more)) = (first.as_object_mut(), second) {
        fields.extend(more);
    }
    first
}

pub fn party(party: &Party) -> Value {
    json!({ "order": text(party.order), "owner": party.owner })
}

pub fn member(seat: Seat, member: &Member) -> Value {
    json!({ "seat": seat, "firm": member.firm, "key": member.key })
}

impl Render {
    pub fn new(genesis: Arc<Genesis>) -> Render {
        Render { markets: Memo(RwLock::default()), assets: Memo(RwLock::default()), genesis }
    }

    pub fn scales(&self, id: MarketId) -> Option<Arc<MarketScales>> {
        let market = self.genesis.market(id)?;
        Some(self.markets.get(id, || self.genesis.scales(market)))
    }

    pub fn symbol(&self, group: GroupId) -> Option<&str> {
        self.genesis.asset(group).map(|asset| asset.symbol.as_str())
    }

    pub fn market(&self, id: MarketId) -> Option<String> {
        self.genesis.market_name(id)
    }

    /// The markets of `groups` that their names now stand for.
    pub fn markets(&self, groups: &[GroupId]) -> Value {
        let show = |id: MarketId| {
            let pair = Some(self.genesis.pair(id))
                .filter(|it| groups.contains(&it.base) || groups.contains(&it.quote))?;
            // JavaScript would round a listed market's id.
            let number = if id.terms().is_some() { text(id) } else { json!(id) };
            Some(json!({
                "name": self.market(id), "id": number, "state": self.genesis.market_state(id),
                "base": self.symbol(pair.base), "quote": self.symbol(pair.quote),
                "size_step": self.size(id, 1u8), "price_step": self.price(id, 1),
                "cancel_delay_ms": self.genesis.cancel_delay(id),
            }))
        };
        self.genesis.named_markets().into_iter().filter_map(show).collect()
    }

    pub fn amount(&self, group: GroupId, atoms: impl Into<u128>) -> Option<String> {
        let asset = self.genesis.asset(group)?;
        Some(self.assets.get(group, || asset.scale()).format_wide(atoms.into()))
    }

    pub fn size(&self, market: MarketId, lots: impl Into<u128>) -> Option<String> {
        Some(self.scales(market)?.size.format_wide(lots.into()))
    }

    pub fn price(&self, market: MarketId, ticks: u64) -> Option<String> {
        Some(self.scales(market)?.price.format(ticks))
    }

    /// A sum of prices times lots.
    pub fn cost(&self, market: MarketId, value: u128) -> Value {
        let shown = |it: harbourline_types::Pair| {
            self.amount(it.quote, value.saturating_mul(it.tick.into()))
        };
        json!(self.genesis.market(market).map(shown))
    }

    pub fn money(&self, group: GroupId, atoms: impl Into<u128>) -> Value {
        json!({ "asset": self.symbol(group), "amount": self.amount(group, atoms) })
    }

    pub fn holdings(&self, group: GroupId, free: Atoms, escrowed: Atoms) -> Value {
        json!({ "free": self.amount(group, free), "escrowed": self.amount(group, escrowed) })
    }

    fn priced(&self, market: MarketId, price: u64, lots: Lots) -> Value {
        json!({ "price": self.price(market, price), "size": self.size(market, lots) })
    }

    pub fn levels(&self, market: MarketId, levels: &[Level]) -> Value {
        levels.iter().map(|level| self.priced(market, level.price, level.lots)).collect()
    }

    fn limit(&self, &Limit { market, side, price, lots }: &Limit) -> Value {
        let place = json!({ "market": self.market(market), "side": side });
        merge(place, self.priced(market, price, lots))
    }

    /// The trades of a delta, oldest first.
    pub fn prints(&self, depth: &Depth, time: Millis) -> Vec<Value> {
        let show = |(id, print): (TradeId, &Print)| {
            let facts = json!({
                "id": text(id), "fill": text(print.fill), "at": text(print.record),
                "time": print.time.unwrap_or(time), "taker_side": print.taker_side,
            });
            merge(facts, self.priced(depth.market, print.price, print.lots))
        };
        identified_prints(depth.market, &depth.trades).map(show).collect()
    }

    pub fn trade(&self, (id, trade): (TradeId, &Trade)) -> Value {
        let cost = self.genesis.market(trade.market).and_then(|market| {
            let cost = market.cost(harbourline_types::Side::Buy, trade.price, trade.lots)?;
            self.amount(market.quote, cost)
        });
        let facts = json!({
            "id": text(id),
            "leg": trade.leg,
            "market": self.market(trade.market),
            "taker_side": if trade.offer_is_taker { trade.side.opposite() } else { trade.side },
            "cost": cost,
            "time": trade.time,
            "taker": party(trade.taker()),
            "maker": party(trade.maker()),
        });
        merge(facts, self.priced(trade.market, trade.price, trade.lots))
    }

    pub fn open_order(&self, order: &OpenOrder) -> Value {
        let state = json!({
            "id": text(order.id),
            "filled": self.size(order.limit.market, order.filled),
            "reserved": self.size(order.limit.market, order.reserved),
            "expires_at": order.expires_at,
            "last_claim": maybe(order.last_claim),
        });
        merge(state, self.limit(&order.limit))
    }

    pub fn fate(&self, fate: &Fate) -> Value {
        match fate {
            Fate::NotYet => json!({ "status": "not_yet" }),
            Fate::Never => json!({ "status": "never" }),
            Fate::Forgotten => json!({ "status": "forgotten" }),
            Fate::Pending { in_doubt } => json!({ "status": "pending", "in_doubt": in_doubt }),
            Fate::Answered { answer, filled, open } => json!({
                "status": "answered",
                "answer": text(answer),
                "filled_lots": text(filled),
                "open": open.as_ref().map(|order| self.open_order(order)),
            }),
        }
    }

    /// An action as `/v1/prepare` takes it.
    fn action(&self, group: GroupId, action: &Action) -> Value {
        let order = |kind: &str, fee: &Option<Fee>| json!({ "type": kind, "fee": fee });
        match action {
            Action::Place(placed) => {
                let (tif, expires_at) = (placed.tif, placed.expires_at);
                let terms = json!({
                    "tif": tif, "expires_at": expires_at, "replaces": maybe(placed.replaces),
                });
                merge(merge(order("place", &placed.fee), terms), self.limit(&placed.limit))
            }
            Action::Take { limit, offer, fee } => {
                merge(merge(order("take", fee), json!({ "offer": text(offer) })), self.limit(limit))
            }
            Action::Sweep { legs, fee } => {
                let legs = legs.iter().map(|leg| {
                    let offers: Value = leg.offers.iter().map(text).collect();
                    merge(self.limit(&leg.limit), json!({ "offers": offers }))
                });
                merge(order("sweep", fee), json!({ "legs": legs.collect::<Value>() }))
            }
            Action::Cancel { order } => json!({ "type": "cancel", "order": text(order) }),
            Action::Reduce { order, market, lots } => {
                let (order, market, lots) = (text(order), self.market(*market), text(lots));
                json!({ "type": "reduce", "order": order, "market": market, "size_lots": lots })
            }
            Action::CancelNamed { order } => {
                let market = order.market.and_then(|id| self.market(id));
                json!({ "type": "cancel", "order_client_id": order.client_id, "market": market })
            }
            Action::ReduceNamed { order, lots } => json!({
                "type": "reduce", "order_client_id": order.client_id,
                "market": order.market.and_then(|id| self.market(id)), "size_lots": text(lots),
            }),
            Action::Transfer { to, amount } => {
                json!({ "type": "transfer", "to": to, "amount": self.amount(group, *amount) })
            }
            Action::CancelAll { market } => {
                json!({ "type": "cancel_all", "market": market.and_then(|id| self.market(id)) })
            }
            Action::CancelAllAfter { after_ms } => {
                json!({ "type": "cancel_all_after", "after_ms": after_ms })
            }
            Action::CancelSessionAt { at } => json!({ "type": "cancel_session_at", "at": at }),
            Action::GrantKey { key } => json!({ "type": "grant_key", "key": key }),
            Action::GrantRights { key, rights } => {
                json!({ "type": "grant_key", "key": key, "rights": self.rights(group, rights) })
            }
            Action::GrantViewingKey { key } => json!({ "type": "grant_viewing_key", "key": key }),
            Action::RevokeKey { key } => json!({ "type": "revoke_key", "key": key }),
        }
    }

    /// A key's rights as `/v1/prepare` takes them.
    pub fn rights(&self, group: GroupId, rights: &harbourline_types::Rights) -> Value {
        merge(json!(rights), json!({ "daily_limit": self.amount(group, rights.daily_limit) }))
    }

    /// The members in the epoch of a verified header, by seat.
    pub fn members(&self, signed: &SignedHeader) -> Vec<Value> {
        let holder = |seat: Seat| {
            let replacements = signed.lineage.iter().map(|handover| &handover.replacement);
            let latest = replacements.rev().find(|replacement| replacement.seat == seat);
            let founder = &self.genesis.asset(signed.header.group)?.members[seat.index()];
            Some(member(seat, latest.map_or(founder, |replacement| &replacement.member)))
        };
        Seat::ALL.into_iter().filter_map(holder).collect()
    }
}
