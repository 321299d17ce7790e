//! What each kind of answer looks like.

use super::report::Report;
use harbourline_client::statement::Statement;
use harbourline_client::{
    Answer, Delay, Effect, Error, Facts, OrderFacts, OwnTrade, Proved, Signed, Standing, Status,
    time_text,
};
use harbourline_types::{
    Account, Action, ActionId, Atoms, Fate, FillId, Finished, Genesis, GroupId, Limit, Lots,
    MarketId, MarketScales, Party, Side, Totals,
};
use serde_json::{Value, json};
use std::collections::{BTreeSet, HashMap};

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

    /// The same, which it also puts in `json`. If the market is not known, `name` is null there, and
    /// `name_lots` has the number.
    fn put_size(
        &mut self,
        json: &mut Value,
        market: Option<MarketId>,
        (name, lots): (&str, Lots),
    ) -> String {
        let (size, is_decimal) =
            (self.size(market, lots), market.and_then(|it| self.scales(it)).is_some());
        json[name] = is_decimal.then_some(&*size).into();
        if !is_decimal {
            json[format!("{name}_lots")] = lots.into();
        }
        size
    }

    /// The market, side, size and price.
    pub fn limit(&mut self, limit: &Limit) -> [String; 4] {
        let name = self.genesis.market_name(limit.market);
        let price = self.scales(limit.market).map(|scales| scales.price.format(limit.price));
        let size = self.size(Some(limit.market), limit.lots);
        [name.unwrap_or_default(), limit.side.to_string(), size, price.unwrap_or_default()]
    }

    /// An amount of an asset, and its symbol.
    pub fn amount(&self, group: GroupId, atoms: Atoms) -> (String, &'a str) {
        let asset = &self.genesis[group];
        (asset.scale().format(atoms), &asset.symbol)
    }

    /// A trade as `owner` sees it.
    pub fn trade(&mut self, owner: Account, trade: &OwnTrade) -> Report {
        let OwnTrade { id, side, price, lots, .. } = *trade;
        let [market, _, size, price] = self.limit(&Limit { market: id.market, side, price, lots });
        let own = Party { order: trade.order, owner };
        let [buyer, seller] = match side {
            Side::Buy => [own, trade.counterparty],
            Side::Sell => [trade.counterparty, own],
        };
        let taker = if trade.is_taker == (side == Side::Buy) { "buyer" } else { "seller" };
        let mut text = format!(
            "trade {id}: {size} {market} at {price}, certificate verified\n  buyer  {}\n  seller {}",
            buyer.owner, seller.owner
        );
        let mut json = json!({
            "id": id.to_string(), "fill": id.fill.to_string(), "market": market, "size": size,
            "price": price, "taker": taker,
            "buyer": buyer.owner, "buy_order": buyer.order.to_string(),
            "seller": seller.owner, "sell_order": seller.order.to_string(),
        });
        if let Some(time) = trade.time.map(time_text) {
            text += &format!("\n  time   {time}");
            json["time"] = time.into();
        }
        if let Some(atoms) = trade.fee {
            let paying = self.genesis.pair(id.market).paying_group(side);
            let (fee, symbol) = self.amount(paying, atoms);
            if atoms > 0 {
                text += &format!("\n  fee    {fee} {symbol}");
            }
            (json["fee"], json["fee_asset"]) = (fee.into(), symbol.into());
        }
        Report::new(text, json)
    }

    fn order(&mut self, order: &OrderFacts) -> (String, Value) {
        // The legs of a sweep over several markets have no common unit.
        if order.market.is_none() && order.filled > 0 && order.resting == 0 {
            let whole = order.status == Status::Filled;
            return (if whole { "every leg" } else { "in several markets" }.to_owned(), json!({}));
        }
        let mut json = json!({});
        let [filled, resting] = [("filled", order.filled), ("resting", order.resting)]
            .map(|it| self.put_size(&mut json, order.market, it));
        let mut detail = format!("{filled} traded, {resting} left in the book");
        if let Some(lots) = order.released {
            let released = self.put_size(&mut json, order.market, ("released", lots));
            if lots > 0 {
                detail += &format!(", {released} released");
            }
        }
        if let Some(reason) = order.reason {
            detail += &format!(", since {}", harbourline_types::Completed::explain(reason));
            json["reason"] = json!(reason);
        }
        if let Some(limit) = &order.limit {
            let [market, side, size, price] = self.limit(limit);
            let asked = format!("{side} {size} {market} at {price}");
            let is_untouched = order.resting == limit.lots;
            detail = if is_untouched { asked } else { format!("{detail}\n  order {asked}") };
            (json["market"], json["side"]) = (market.into(), side.into());
            (json["size"], json["price"]) = (size.into(), price.into());
        }
        (detail, json)
    }

    /// `market` gives a cancel's sizes their unit.
    fn effect(&mut self, facts: &Facts, market: Option<MarketId>) -> (String, Value) {
        match facts.effect {
            Effect::Order(order) => {
                self.order(&OrderFacts { market: order.market.or(market), ..order })
            }
            Effect::Refused(reason) => (reason.to_string(), json!({ "reason": reason })),
            Effect::Cancelled { order, filled, released } => {
                let mut json = json!({ "order": order.to_string() });
                let [filled, released] = [("filled", filled), ("released", released)]
                    .map(|it| self.put_size(&mut json, market, it));
                (format!("order {order} had {filled} filled, and {released} released"), json)
            }
            Effect::Reduced { order, size, filled, released } => {
                let mut json = json!({ "order": order.to_string() });
                let [size, filled, released] =
                    [("size", size), ("filled", filled), ("released", released)]
                        .map(|it| self.put_size(&mut json, market, it));
                (
                    format!(
                        "order {order} is for {size}, with {filled} filled; {released} released"
                    ),
                    json,
                )
            }
            Effect::NothingToCancel { order } => {
                (not_open(order), json!({ "order": order.to_string() }))
            }
            Effect::Transferred { to, amount } => {
                let (from, (amount, symbol)) = (facts.owner, self.amount(facts.id.group, amount));
                let memo = facts.signed.as_ref().and_then(|it| it.memo.as_ref());
                let last = memo.map(|memo| format!("\n  memo {memo}")).unwrap_or_default();
                (
                    format!("{amount} {symbol}\n  from {}\n  to   {}{last}", from, to),
                    json!({ "asset": symbol, "amount": amount, "from": from, "to": to, "memo": memo }),
                )
            }
            Effect::Acknowledged { closed } => {
                (format!("{closed} orders closed"), json!({ "closed": closed }))
            }
            Effect::Duplicate { first, is_retry } => {
                let kind = if is_retry { "the same" } else { "a different" };
                (
                    format!("it did not run, since {kind} action, {first}, has its client id"),
                    json!({ "first": first.to_string(), "same": is_retry }),
                )
            }
        }
    }

    /// What an action did, less its trades.
    fn head(&mut self, facts: &Facts, market: Option<MarketId>) -> Report {
        let (detail, mut json) = self.effect(facts, market);
        let (id, status) = (facts.id.to_string(), facts.status());
        let text = format!("{}: {detail}\n  id {id}", status.replace('_', " "));
        (json["id"], json["status"]) = (id.into(), status.into());
        let head = self.side_effects(Report::new(text, json), facts);
        let legs = match (&facts.signed, &facts.effect) {
            (Some(Signed { action: Action::Sweep { legs, .. }, .. }), _) => legs,
            (Some(signed), Effect::Refused(_) | Effect::Acknowledged { .. }) => {
                let asked = self.asked(signed);
                return head
                    .with("asked", Report::new(format!("  asked to {asked}"), asked.into()));
            }
            _ => return head,
        };
        let legs = legs.iter().map(|leg| {
            let [market, side, size, price] = self.limit(&leg.limit);
            let text = format!("  leg {side} {size} {market} at {price}");
            Report::new(
                text,
                json!({ "market": market, "side": side, "size": size, "price": price }),
            )
        });
        head.with("legs", Report::list(legs))
    }

    /// An action in words, for an answer that does not repeat it.
    fn asked(&mut self, signed: &Signed) -> String {
        match signed.action {
            Action::Place(_) | Action::Take { .. } | Action::Sweep { .. } => {
                let words = |[market, side, size, price]: [String; 4]| {
                    format!("{side} {size} {market} at {price}")
                };
                signed.limits().map(|limit| words(self.limit(limit))).collect::<Vec<_>>().join(", ")
            }
            Action::Cancel { order } => format!("cancel {order}"),
            Action::Reduce { order, lots, .. } => format!("reduce {order} to {lots} lots"),
            Action::CancelNamed { ref order } => format!("cancel {:?}", order.client_id.as_str()),
            Action::ReduceNamed { ref order, lots } => {
                format!("reduce {:?} to {lots} lots", order.client_id.as_str())
            }
            Action::Transfer { to, amount } => {
                let (amount, symbol) = self.amount(signed.id.group, amount);
                format!("transfer {amount} {symbol} to {to}")
            }
            Action::CancelAll { market } => {
                match market.and_then(|id| self.genesis.market_name(id)) {
                    Some(name) => format!("cancel all in {name}"),
                    None => "cancel all".to_owned(),
                }
            }
            Action::CancelAllAfter { after_ms: Some(ms) } => format!("cancel all after {ms} ms"),
            Action::CancelSessionAt { at } => format!("cancel its session's orders at {at}"),
            Action::CancelAllAfter { after_ms: None } => "disarm the switch".to_owned(),
            Action::GrantKey { key } => format!("grant the key {key}"),
            Action::GrantRights { key, ref rights } => {
                let words = rights.in_words(&self.genesis[signed.id.group].scale());
                let until = rights
                    .expires_at
                    .map(|end| format!(" until {}", harbourline_client::time_text(end)));
                format!("let the key {} {words}{}", key, until.unwrap_or_default())
            }
            Action::GrantViewingKey { key } => {
                format!("grant the viewing key {key}")
            }
            Action::RevokeKey { key } => format!("revoke the key {key}"),
        }
    }

    /// Adds what the action did to the owner's other orders.
    fn side_effects(&mut self, mut head: Report, facts: &Facts) -> Report {
        if let (Some(old), Effect::Order(new)) = (facts.replaced, &facts.effect) {
            let order = old.order.to_string();
            let mut json = json!({ "order": order });
            let [filled, reserved, counted] =
                [("filled", old.filled), ("reserved", old.reserved), ("counted", old.counted)]
                    .map(|it| self.put_size(&mut json, new.market, it));
            let text = format!(
                "  replaced {order}, which had {filled} filled and {reserved} in fills under way; {counted} counts toward this order"
            );
            head = head.with("replaced", Report::new(text, json));
        }
        if let (Some(totals), Effect::Order(order)) = (facts.totals, &facts.effect) {
            head = head.with("totals", self.totals(totals, facts.id.group, order.market));
        }
        if !facts.own_offers.is_empty() {
            let line = |id| Report::new(format!("  cancelled your own offer {id}"), json!(id));
            let offers = facts.own_offers.iter().map(ActionId::to_string).map(line);
            head = head.with("own_offers_cancelled", Report::list(offers));
        }
        if !facts.own_offers_ending.is_empty() {
            let text =
                |id: &str| format!("  your own offer {id} gave way; it is open until it closes");
            let offers = facts.own_offers_ending.iter().map(ActionId::to_string);
            let offers = offers.map(|id| Report::new(text(&id), json!(id)));
            head = head.with("own_offers_ending", Report::list(offers));
        }
        head
    }

    /// The cost has no unit unless the market is known.
    fn totals(&self, totals: Totals, paying: GroupId, market: Option<MarketId>) -> Report {
        let quote = market.and_then(|id| self.genesis.market(id)).map(|market| market.quote);
        let cost = quote.map(|quote| self.amount(quote, totals.cost));
        let ((fee, fee_asset), trades) = (self.amount(paying, totals.fee), totals.trades);
        let priced =
            cost.as_ref().map_or(String::new(), |(cost, asset)| format!(" for {cost} {asset}"));
        Report::new(
            format!(
                "  {trades} trades{priced}, fee {fee} {fee_asset}; `harbourline trades` lists them"
            ),
            json!({ "trades": trades, "cost": cost.map(|cost| cost.0), "fee": fee, "fee_asset": fee_asset }),
        )
    }

    fn trades(&mut self, facts: &Facts) -> Report {
        Report::list(facts.trades.iter().map(|trade| self.trade(facts.owner, trade)))
    }
}

/// `market` gives sizes their unit, if the facts do not.
pub fn answer(genesis: &Genesis, facts: &Facts, market: Option<MarketId>) -> Report {
    let mut names = Names::new(genesis);
    names.head(facts, market).with("trades", names.trades(facts))
}

/// The text form is empty, since the error itself is printed. `is_traced` if the owner's history would show
/// that the action had run.
pub fn unanswered(error: &Error, is_traced: bool) -> Report {
    let (status, id, might_run) = match error {
        Error::NeverRan { id, .. } => ("never_ran", Some(id), false),
        Error::Forgotten(id) => ("forgotten", Some(id), !is_traced),
        Error::MayHaveRun(_) | Error::Delayed { delay: Delay::MayBeRepeat, .. } => {
            ("retry_too_old", None, true)
        }
        Error::Delayed { id, delay: Delay::Pruned } => ("pruned", Some(id), true),
        Error::Delayed { id, delay: Delay::Private } => ("private", Some(id), true),
        // The id was drawn at random, so the answer that does not fit is this action's.
        Error::Conflict(id) | Error::TookBackTwo(id, _) => ("conflict", Some(id), true),
        Error::MayBeTwoOrders { id, .. } | Error::MayBeRetry(id) => ("unresolved", Some(id), true),
        Error::ClientIdUsed { first, .. } => ("client_id_used", Some(first), false),
        Error::Unresolved(id) | Error::Overloaded { id, .. } => ("unresolved", Some(id), true),
        Error::Delayed { id, delay: Delay::InDoubt } => ("in_doubt", Some(id), true),
        Error::Delayed { id, .. } => ("unreachable", Some(id), true),
        _ => ("not_sent", None, false),
    };
    Report::new(
        "",
        json!({ "status": status, "id": id.map(ActionId::to_string), "might_run": might_run }),
    )
}

/// The id may be a retry's, whose first try is open.
pub fn not_open(order: ActionId) -> String {
    format!(
        "order {order} is not open; if that id is from a repeated command, go by its client id, with --in"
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
        Fate::Never if harbourline_client::may_be_repeat(id) => (
            "never",
            "never admitted, and now it never can be; an earlier try under its client id may have run, so repeat it under that id".into(),
            json!({}),
        ),
        Fate::Never => ("never", "never admitted, and now it never can be".into(), json!({})),
        Fate::Forgotten => (
            "forgotten",
            "too old for its group to know; see `prove limit` for an order, or the owner's statement".into(),
            json!({}),
        ),
        Fate::Pending { in_doubt: false } => {
            ("pending", "admitted, and waiting on a fill".into(), json!({}))
        }
        Fate::Pending { in_doubt: true } => {
            ("in_doubt", "in doubt: its group cannot learn how its fill ended".into(), json!({}))
        }
        Fate::Answered { filled, open, .. } => {
            let answered = standing.answer.as_ref().and_then(|answer| match answer.facts.effect {
                Effect::Order(order) => order.market,
                _ => None,
            });
            market = open.as_ref().map(|open| open.limit.market).or(answered);
            let mut json = json!({});
            let filled = Names::new(genesis).put_size(&mut json, market, ("filled", *filled));
            let fate = if open.is_some() { "open" } else { "done" };
            let answer = match standing.answer {
                Some(_) => "was",
                None if standing.is_private => "is private to its owner",
                None if standing.is_out_of_reach => "cannot be had just now; ask again later",
                None => "is no longer kept by any member that answers",
            };
            (
                fate,
                format!("{fate}, with {filled} filled; its answer {answer}"),
                json,
            )
        }
    };
    (json["id"], json["fate"]) = (id.to_string().into(), fate.into());
    let first = standing.answer.as_ref().map(|first| answer(genesis, &first.facts, market));
    Report::new(text, json).with("answer", first.unwrap_or(Report::new("", Value::Null)))
}

pub fn cancelled(answers: Vec<(GroupId, Answer)>) -> Report {
    let closed = answers.iter().map(|(_, answer)| match answer.facts.effect {
        Effect::Acknowledged { closed } => u64::from(closed),
        _ => 0,
    });
    let closed: u64 = closed.sum();
    let (mut text, mut json) =
        (format!("orders cancelled: {closed}"), json!({ "cancelled": closed }));
    let finished: Vec<_> =
        answers.iter().flat_map(|(_, answer)| answer.record.finished()).collect();
    for Finished { fill, order, lots } in &finished {
        text += &format!("\n{order} still traded {lots} lots in fill {fill}, which was under way");
    }
    if !finished.is_empty() {
        let row = |it: &&Finished| json!({ "fill": it.fill.to_string(), "order": it.order.to_string(), "lots": it.lots });
        json["finished"] = finished.iter().map(row).collect();
    }
    Report::new(text, json)
}

/// Says where a revoked key had been granted.
pub fn revoked(genesis: &Genesis, answers: Vec<(GroupId, Answer)>) -> Report {
    let was_granted =
        |(_, answer): &(_, Answer)| answer.facts.effect != Effect::Acknowledged { closed: 0 };
    match answers.into_iter().partition::<Vec<_>, _>(was_granted) {
        (granted, others) if granted.is_empty() => done_in(genesis, "not_granted", others),
        (granted, _) => done_in(genesis, "revoked", granted),
    }
}

pub fn done_in(genesis: &Genesis, done: &str, answers: Vec<(GroupId, Answer)>) -> Report {
    let symbols: Vec<_> = answers.iter().map(|(g, _)| genesis[*g].symbol.as_str()).collect();
    Report::new(
        format!("{} in {}", done.replace('_', " "), symbols.join(", ")),
        json!({ "status": done, "assets": symbols }),
    )
}

pub fn verified(genesis: &Genesis) -> Report {
    let text = format!("verified against the network {} ({})", genesis.name, genesis.id());
    Report::new(text, json!({ "verified": true, "network": genesis.id() }))
}

/// `unchecked` lists what the kind of file leaves open.
pub fn proved(genesis: &Genesis, proved: &Proved, mut unchecked: Vec<&str>) -> Report {
    let mut names = Names::new(genesis);
    let (records, trades) = match &proved.facts {
        Some(facts) => {
            if facts.is_paged() {
                unchecked.push("each trade, since the totals are the paying group's word alone");
            }
            if facts.signed.is_none() {
                unchecked.push("what was asked, since the file lacks the signed request");
            }
            let time = time_text(facts.time);
            let time = Report::new(format!("  at {time}"), time.into());
            let owner = Report::new(format!("  account {}", facts.owner), json!(facts.owner));
            let group = &genesis[facts.id.group].symbol;
            let group = Report::new(format!("  said by the {group} group"), json!(group));
            let head = names
                .head(facts, None)
                .with("account", owner)
                .with("group", group)
                .with("time", time);
            (Some(head), names.trades(facts))
        }
        None => {
            unchecked.push("the orders' limits, fees and other fills");
            if proved.fills.iter().any(|terms| terms.is_share()) {
                unchecked.push("any trades between other accounts in the same fill");
            }
            let trades =
                proved.fills.iter().flat_map(|terms| OwnTrade::of_claimants(genesis, terms));
            (None, Report::list(trades.map(|(owner, trade)| names.trade(owner, &trade))))
        }
    };
    (verified(genesis).with("records", Report::list(records.into_iter())))
        .with("trades", trades)
        .with("not_shown", not_shown(unchecked))
}

/// What a file that verifies leaves open.
pub fn not_shown(gaps: Vec<&str>) -> Report {
    Report::list(gaps.iter().map(|what| Report::new(format!("not shown: {what}"), json!(what))))
}

pub fn statement(genesis: &Genesis, statement: &Statement) -> Report {
    let rows = statement.assets.iter().map(|part| {
        let (asset, closing) = (&genesis[part.asset], &part.closing);
        let [free, escrowed] =
            [closing.value.free, closing.value.escrowed].map(|n| asset.scale().format(n));
        let first = part.commits.first();
        let [changes, omitted] = [part.commits.len() as u64, part.omitted()].map(|n| n.to_string());
        [
            asset.symbol.clone(),
            changes,
            omitted,
            first.map(|first| time_text(first.proven.header().time)).unwrap_or_default(),
            free,
            escrowed,
            time_text(closing.proof.header().time),
        ]
    });
    let account = Report::new(format!("account {}", statement.account), json!(statement.account));
    let columns = ["asset", "changes", "earlier_changes", "starts", "free", "escrowed", "as_of"];
    let fills = statement.assets.iter().flat_map(|part| statement.in_doubt(part)).copied();
    let report = verified(genesis).with("account", account);
    let unsigned: usize = statement.assets.iter().map(|part| part.unsigned()).sum();
    let requests = format!("the signed requests of {unsigned} of the account's actions");
    report
        .with("assets", Report::table(columns, rows))
        .with("in_doubt", in_doubt(fills))
        .with("not_shown", not_shown(Vec::from_iter((unsigned > 0).then_some(&*requests))))
}

/// The undecided fills that a result leaves out.
pub fn in_doubt(fills: impl IntoIterator<Item = FillId>) -> Report {
    let fills: BTreeSet<_> = fills.into_iter().collect();
    let fills: Vec<_> = fills.iter().map(FillId::to_string).collect();
    let text = format!("this leaves out fills that are in doubt: {}", fills.join(", "));
    Report::new(if fills.is_empty() { "" } else { &text }, fills.into())
}
