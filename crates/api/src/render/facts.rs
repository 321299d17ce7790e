//! What an answer proves, as JSON.

use super::{Render, maybe, merge, text};
use harbourline_client::{Effect, Facts, OrderFacts, OwnTrade};
use harbourline_types::{Account, Atoms, Completed, GroupId, Party, Side, Totals};
use serde_json::{Value, json};

/// In the quote asset.
fn cost(trade: &OwnTrade) -> Atoms {
    if trade.side == Side::Buy { trade.paid } else { trade.received }
}

impl Render {
    /// Unless `has_room`, its trades are left out.
    pub fn facts(&self, facts: &Facts, has_room: bool) -> Value {
        let listed = facts.trades.iter().filter(|_| has_room);
        let common = json!({
            "status": facts.status(), "time": facts.time, "paged": facts.is_paged() || !has_room,
            "client_id": maybe(facts.signed.as_ref().and_then(|signed| signed.client_id)),
            "trades": listed.map(|trade| self.own_trade(facts.owner, trade)).collect::<Value>(),
        });
        let own = match facts.effect {
            Effect::Order(order) => self.order(facts, &order),
            Effect::Refused(reason) => json!({ "reason": reason, "message": text(reason) }),
            Effect::Cancelled { order, filled, released } => json!({
                "order": text(order), "filled_lots": text(filled), "released_lots": text(released),
            }),
            Effect::Reduced { order, size, filled, released } => json!({
                "order": text(order), "size_lots": text(size), "filled_lots": text(filled),
                "released_lots": text(released),
            }),
            Effect::NothingToCancel { order } => json!({ "order": text(order) }),
            Effect::Transferred { to, amount } => json!({
                "to": to, "asset": self.symbol(facts.id.group),
                "amount": self.amount(facts.id.group, amount),
            }),
            Effect::Acknowledged { closed } => json!({ "closed": closed }),
            Effect::Duplicate { first, is_retry } => {
                json!({ "first": text(first), "same": is_retry })
            }
        };
        merge(common, own)
    }

    fn order(&self, facts: &Facts, order: &OrderFacts) -> Value {
        let size = |lots| self.size(order.market?, lots);
        let replaced = facts.replaced.map(|old| {
            json!({
                "order": text(old.order), "filled": size(old.filled),
                "reserved": size(old.reserved), "counted": size(old.counted),
            })
        });
        let why = |reason| json!({ "reason": reason, "message": Completed::explain(reason) });
        let sizes = json!({
            "market": order.market.and_then(|market| self.market(market)),
            "filled": size(order.filled), "resting": size(order.resting),
            "released": order.released.and_then(size), "replaced": replaced,
            "totals": self.totals(facts, order),
            "own_offers_cancelled": facts.own_offers.iter().map(text).collect::<Value>(),
            "own_offers_ending": facts.own_offers_ending.iter().map(text).collect::<Value>(),
        });
        merge(sizes, order.reason.map_or(json!({}), why))
    }

    /// The group's own totals, or else the sums over the trades at hand.
    fn totals(&self, facts: &Facts, order: &OrderFacts) -> Option<Value> {
        let add = |totals: Totals, trade: &OwnTrade| totals.with(cost(trade), trade.fee?);
        let totals =
            facts.totals.or_else(|| facts.trades.iter().try_fold(Totals::default(), add))?;
        let market = self.genesis.market(order.limit?.market)?;
        Some(json!({
            "trades": totals.trades, "cost": self.money(market.quote, totals.cost),
            "fee": self.money(facts.id.group, totals.fee),
        }))
    }

    /// A trade as `owner` sees it.
    pub fn own_trade(&self, owner: Account, trade: &OwnTrade) -> Value {
        let OwnTrade { id, order, side, price, lots, is_taker, counterparty, .. } = *trade;
        let Some(market) = self.genesis.market(id.market) else { return Value::Null };
        let [pays, gets]: [GroupId; 2] =
            [side, side.opposite()].map(|side| market.paying_group(side));
        let own = Party { order, owner };
        let [taker, maker] = if is_taker { [own, counterparty] } else { [counterparty, own] };
        let fields = json!({
            "id": text(id), "fill": text(id.fill), "market": self.market(id.market), "order": text(order),
            "side": side, "role": if is_taker { "taker" } else { "maker" },
            "taker_side": if is_taker { side } else { side.opposite() },
            "taker": super::party(&taker), "maker": super::party(&maker),
            "cost": self.amount(market.quote, cost(trade)),
            "pays": self.money(pays, trade.paid), "gets": self.money(gets, trade.received),
            "fee": trade.fee.map(|fee| self.money(pays, fee)), "time": trade.time,
        });
        merge(fields, self.priced(id.market, price, lots))
    }
}
