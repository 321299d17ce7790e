//! What each kind of answer looks like.

use super::report::Report;
use harbourline_client::statement::Statement;
use harbourline_client::{Answer, Error, Proved, Standing, time_text};
use harbourline_types::{
    ActionId, Fate, FillId, Genesis, GroupId, Limit, Lots, MarketId, MarketScales, Record, Trade,
};
use serde_json::{Value, json};
use std::collections::HashMap;

/// Turns markets, lots and ticks into what people read.
pub struct Names<'a> {
    genesis: &'a Genesis,
    scales: HashMap<MarketId, MarketScales>,
}

impl<'a> Names<'a> {
    pub fn new(genesis: &'a Genesis) -> Names<'a> {
        Names { genesis, scales: HashMap::new() }
    }

    fn scales(&mut self, id: MarketId) -> Option<&MarketScales> {
        let market = self.genesis.market(id)?;
        Some(self.scales.entry(id).or_insert_with(|| self.genesis.scales(market)))
    }

    /// A size in the base asset, or in lots if its market is not known.
    pub fn size(&mut self, market: Option<MarketId>, lots: Lots) -> String {
        let scales = market.and_then(|market| self.scales(market));
        scales.map_or_else(|| format!("{lots} lots"), |scales| scales.size.format(lots))
    }

    /// The market, side, size and price.
    pub fn limit(&mut self, limit: &Limit) -> [String; 4] {
        let name = self.genesis.market(limit.market).map(|market| market.name.clone());
        let price = self.scales(limit.market).map(|scales| scales.price.format(limit.price));
        let size = self.size(Some(limit.market), limit.lots);
        [name.unwrap_or_default(), limit.side.to_string(), size, price.unwrap_or_default()]
    }

    fn trade(&mut self, fill: FillId, trade: &Trade) -> Report {
        let Trade { market, side, price, lots, .. } = *trade;
        let [market, _, size, price] = self.limit(&Limit { market, side, price, lots });
        let mut parties = [trade.claimant, trade.offer];
        if side == harbourline_types::Side::Sell {
            parties.reverse();
        }
        let [buyer, seller] = parties;
        let taker = if *trade.taker() == buyer { "buyer" } else { "seller" };
        let text = format!(
            "fill {fill}: {size} {market} at {price}, certificate verified\n  buyer  {}\n  seller {}",
            buyer.owner, seller.owner
        );
        let json = json!({
            "fill": fill.to_string(), "market": market, "size": size, "price": price, "taker": taker,
            "buyer": buyer.owner, "buy_order": buyer.order.to_string(),
            "seller": seller.owner, "sell_order": seller.order.to_string(),
        });
        Report::new(text, json)
    }

    /// An answer's record. `market` gives its sizes their unit.
    fn record(&mut self, group: GroupId, record: &Record, market: Option<MarketId>) -> Report {
        let (status, detail, mut json) = match record {
            Record::Escrowed(receipt) => {
                let [market, side, size, price] =
                    receipt.offer.map(|o| self.limit(&o)).unwrap_or_default();
                let detail = format!("{side} {size} {market} at {price}");
                (
                    "resting",
                    detail,
                    json!({ "market": market, "side": side, "resting": size, "price": price }),
                )
            }
            // The legs of a sweep over several markets have no common unit.
            Record::Completed(done) if market.is_none() && done.filled > 0 && done.resting == 0 => {
                ("filled", "every leg".to_owned(), json!({}))
            }
            Record::Completed(done) => {
                let status = match (done.filled, done.resting) {
                    (_, 1..) => "resting",
                    (0, 0) => "unfilled",
                    (1.., 0) => "filled",
                };
                let [filled, resting] =
                    [done.filled, done.resting].map(|lots| self.size(market, lots));
                let detail = format!("{filled} traded, {resting} left in the book");
                (status, detail, json!({ "filled": filled, "resting": resting }))
            }
            Record::Refused { reason, .. } => {
                ("refused", reason.to_string(), json!({ "reason": reason }))
            }
            Record::Closed(closed) => {
                let [filled, released] =
                    [closed.filled, closed.released].map(|lots| self.size(market, lots));
                let order = closed.order.to_string();
                let detail = format!("order {order} had {filled} filled, and {released} released");
                (
                    "cancelled",
                    detail,
                    json!({ "order": order, "filled": filled, "released": released }),
                )
            }
            Record::NothingToCancel { order, .. } => (
                "nothing_to_cancel",
                format!("order {order} is not open"),
                json!({ "order": order.to_string() }),
            ),
            Record::Transferred { from, to, amount, .. } => {
                let asset = &self.genesis.assets[group.index()];
                let (symbol, amount) = (&asset.symbol, asset.scale().format(*amount));
                let detail = format!("{amount} {symbol}\n  from {from}\n  to   {to}");
                (
                    "transferred",
                    detail,
                    json!({ "asset": symbol, "amount": amount, "from": from, "to": to }),
                )
            }
            Record::Acknowledged { closed, .. } => {
                ("acknowledged", format!("{closed} orders closed"), json!({ "closed": closed }))
            }
            other => {
                return Report::new(
                    format!("{other:?}"),
                    json!({ "record": format!("{other:?}") }),
                );
            }
        };
        let id = record.subject().map(|id| id.to_string()).unwrap_or_default();
        let text = format!("{}: {detail}\n  id {id}", status.replace('_', " "));
        (json["id"], json["status"]) = (id.into(), status.into());
        Report::new(text, json)
    }
}

/// The market of `trades`, if they have just one.
fn only_market<'a>(mut trades: impl Iterator<Item = &'a Trade>) -> Option<MarketId> {
    trades.next().map(|first| first.market).filter(|market| trades.all(|t| t.market == *market))
}

/// `market` gives sizes their unit, if the answer's trades do not.
pub fn answer(genesis: &Genesis, answer: &Answer, market: Option<MarketId>) -> Report {
    let mut names = Names::new(genesis);
    let market = market.or_else(|| only_market(answer.trades()));
    let head = names.record(answer.at.group, &answer.record, market);
    let trades =
        answer.fills.iter().flat_map(|f| f.trades_of(answer.id).map(|t| (f.terms.fill, t)));
    head.with("trades", Report::list(trades.map(|(fill, trade)| names.trade(fill, trade))))
}

/// The text form is empty, since the error itself is printed.
pub fn unanswered(error: &Error) -> Report {
    let (status, id, might_run) = match error {
        Error::NeverRan { id, .. } => ("never_ran", Some(id), false),
        Error::Forgotten(id) => ("forgotten", Some(id), false),
        Error::Overloaded { id, .. } => ("overloaded", Some(id), true),
        Error::Conflict(id) => ("conflict", Some(id), false),
        Error::Unresolved(id) => ("unresolved", Some(id), true),
        _ => ("not_sent", None, false),
    };
    Report::new(
        "",
        json!({ "status": status, "id": id.map(ActionId::to_string), "might_run": might_run }),
    )
}

pub fn standing(genesis: &Genesis, id: ActionId, standing: &Standing) -> Report {
    let mut market = None;
    let (fate, text, mut json) = match &standing.fate.value {
        Fate::NotYet => (
            "not_yet",
            format!("not admitted; it may be until {}", time_text(id.admit_by)),
            json!({}),
        ),
        Fate::Never => ("never", "never admitted, and now it never can be".into(), json!({})),
        Fate::Forgotten => (
            "forgotten",
            "too old for its group to know; see the owner's statement".into(),
            json!({}),
        ),
        Fate::Pending { in_doubt: false } => {
            ("pending", "admitted, and waiting on a fill".into(), json!({}))
        }
        Fate::Pending { in_doubt: true } => {
            ("in_doubt", "in doubt: its group cannot learn how its fill ended".into(), json!({}))
        }
        Fate::Answered { filled, open, .. } => {
            let receipt = standing.answer.as_ref().and_then(|answer| match &answer.record {
                Record::Escrowed(receipt) => receipt.offer.map(|offer| offer.market),
                _ => only_market(answer.trades()),
            });
            market = open.as_ref().map(|open| open.limit.market).or(receipt);
            let filled = Names::new(genesis).size(market, *filled);
            let fate = if open.is_some() { "open" } else { "done" };
            (
                fate,
                format!("{fate}, with {filled} filled; its answer was"),
                json!({ "filled": filled }),
            )
        }
    };
    (json["id"], json["fate"]) = (id.to_string().into(), fate.into());
    let first = standing.answer.as_ref().map(|first| answer(genesis, first, market));
    Report::new(text, json).with("answer", first.unwrap_or(Report::new("", Value::Null)))
}

pub fn cancelled(answers: Vec<(GroupId, Answer)>) -> Report {
    let closed = answers.iter().map(|(_, answer)| match answer.record {
        Record::Acknowledged { closed, .. } => u64::from(closed),
        _ => 0,
    });
    let closed: u64 = closed.sum();
    Report::new(format!("orders cancelled: {closed}"), json!({ "cancelled": closed }))
}

pub fn done_in(genesis: &Genesis, done: &str, answers: Vec<(GroupId, Answer)>) -> Report {
    let symbols: Vec<_> =
        answers.iter().map(|(g, _)| genesis.assets[g.index()].symbol.as_str()).collect();
    Report::new(
        format!("{done} in {}", symbols.join(", ")),
        json!({ "status": done, "assets": symbols }),
    )
}

fn verified(genesis: &Genesis) -> Report {
    let text = format!("verified against the network {} ({})", genesis.name, genesis.id());
    Report::new(text, json!({ "verified": true, "network": genesis.id() }))
}

pub fn proved(genesis: &Genesis, proved: &Proved) -> Report {
    let mut names = Names::new(genesis);
    let trades =
        || proved.fills.iter().flat_map(|terms| terms.trades.iter().map(|t| (terms.fill, t)));
    let records = proved.records.iter().flat_map(|proven| {
        proven.records().iter().map(|(at, record)| (proven.header().time, at.group, record))
    });
    let records = Report::list(records.map(|(time, group, record)| {
        let is_own = |trade: &&Trade| record.subject() == Some(trade.claimant.order);
        let market = only_market(trades().map(|(_, trade)| trade).filter(is_own));
        let time = Report::new(format!("  at {}", time_text(time)), time_text(time).into());
        names.record(group, record, market).with("time", time)
    }));
    let trades = Report::list(trades().map(|(fill, trade)| names.trade(fill, trade)));
    verified(genesis).with("records", records).with("trades", trades)
}

pub fn statement(genesis: &Genesis, statement: &Statement) -> Report {
    let rows = statement.assets.iter().map(|part| {
        let (asset, closing) = (&genesis.assets[part.asset.index()], &part.closing);
        let [free, escrowed] =
            [closing.value.free, closing.value.escrowed].map(|n| asset.scale().format(n));
        let [changes, omitted] = [part.commits.len() as u64, part.omitted()].map(|n| n.to_string());
        [
            asset.symbol.clone(),
            changes,
            omitted,
            free,
            escrowed,
            time_text(closing.proof.header().time),
        ]
    });
    let account = Report::new(format!("account {}", statement.account), json!(statement.account));
    let columns = ["asset", "changes", "earlier_changes", "free", "escrowed", "as_of"];
    verified(genesis).with("account", account).with("assets", Report::table(columns, rows))
}
