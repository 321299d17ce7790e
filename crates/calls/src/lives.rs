//! Works out what has become of orders, from their owner's history in the asset that they give.

mod finding;

pub use finding::{find, find_from};

use crate::answers::Status;
use crate::context::Context;
use crate::failure::Result;
use crate::order_watch::BareOrder;
use crate::orders::Order;
use crate::placing::{TimeInForce, options_of};
use crate::shapes::{texts, word};
use crate::units::value_of;
use harbourline_client::{AccountCommit, Error, SettledTrade, Signed, Unserved};
use harbourline_types::{
    self as types, Action, ActionId, CloseCause, Escrowed, Genesis, GroupId, Height, Limit, Lots,
    Millis, OrderDetail, Reason, Record, RecordRef, Replaced,
};
use std::collections::{HashMap, VecDeque};

/// What history has shown of one order so far.
#[derive(Default)]
pub struct Life {
    receipt: Option<(Escrowed, Millis)>,
    /// How it stood at a read, for an order whose earlier history is not at hand.
    known: Option<OrderDetail>,
    signed: Option<Signed>,
    /// In the order of settling.
    trades: VecDeque<SettledTrade>,
    changed_at: Millis,
    is_answered: bool,
    has_ended: bool,
    was_released: bool,
    reduced_to: Option<Lots>,
    reason: Option<Reason>,
    was_replaced: bool,
    /// The last record that its answer lists, which may say what a replaced order had filled.
    last_listed: Option<RecordRef>,
    /// That record, if it has been read ahead.
    last_record: Option<(RecordRef, Record)>,
    counted: Option<Lots>,
    /// What it gave back as it ended, while fills held the rest.
    given_back: Lots,
    /// What its close said that it had filled, and had released.
    close: Option<(Lots, Lots)>,
    /// What its answer said that it had filled, if that left none of it in the book.
    filled_at_once: Option<Lots>,
    /// Its size after reductions, less what the orders that it replaced had filled.
    own_size: Option<Lots>,
    pub is_older_than_history: bool,
    /// The undecided fills of the last read that its history rests on.
    pub in_doubt: Vec<types::FillId>,
    /// Those that may yet add to `counted`.
    count_in_doubt: Vec<types::FillId>,
}

fn order_of(record: &Record) -> Option<ActionId> {
    match record {
        Record::Escrowed(it) => Some(it.id),
        Record::Completed(it) => Some(it.id),
        Record::Closed(it) => Some(it.order),
        Record::Reduced(it) => Some(it.order),
        Record::Released { order, .. } => Some(*order),
        _ => None,
    }
}

/// The action `id`, from the commit that admitted it.
pub async fn admitted(cx: &Context, id: ActionId) -> Result<Option<Signed>, Error> {
    let found = cx.client.admission(id).await?;
    let mut all = found.iter().filter_map(|(at, proven)| proven.get(*at)).flat_map(Signed::all_in);
    Ok(all.find(|it| it.id == id))
}

pub fn is_an_edit(signed: &Signed) -> bool {
    matches!(&signed.action, Action::Place(it) if it.replaces.is_some())
}

/// Whether each trade has one of `limits`, and none of those is passed in price or size.
fn keep_within(trades: &[Limit], limits: &[Limit]) -> bool {
    let mut left = limits.to_vec();
    trades.iter().all(|trade| {
        let limit = left.iter_mut().find(|it| (it.market, it.side) == (trade.market, trade.side));
        limit.is_some_and(|limit| {
            let fits = trade.lots <= limit.lots && limit.side.accepts(limit.price, trade.price);
            limit.lots = limit.lots.saturating_sub(trade.lots);
            fits
        })
    })
}

/// The orders that `commit` placed, filled, reduced or ended, each once.
pub fn touched(genesis: &Genesis, commit: &AccountCommit) -> Vec<ActionId> {
    let traded = commit.trades(genesis).into_iter().map(|it| it.1.order);
    let mut seen = std::collections::HashSet::new();
    commit
        .records()
        .filter_map(|it| order_of(&it.1))
        .chain(traded)
        .filter(|id| seen.insert(*id))
        .collect()
}

/// The lives of one account's orders in one asset.
pub struct Lives {
    asset: GroupId,
    pub all: HashMap<ActionId, Life>,
}

impl Lives {
    pub fn new(asset: GroupId) -> Lives {
        Lives { asset, all: HashMap::new() }
    }

    /// Takes in a commit from either end of what is known, but not for orders that it `skips`.
    pub fn note(
        &mut self,
        genesis: &Genesis,
        commit: &AccountCommit,
        is_later: bool,
        skips: impl Fn(ActionId) -> bool,
    ) {
        let time = commit.proven.header().time;
        for (_, record) in commit.records() {
            if let Record::Closing { order, released, .. } = record
                && !skips(*order)
            {
                self.all.entry(*order).or_default().given_back += released;
            }
            let Some(id) = order_of(record).filter(|id| !skips(*id)) else { continue };
            let life = self.all.entry(id).or_default();
            life.changed_at = life.changed_at.max(time);
            match record {
                Record::Escrowed(receipt) => {
                    // A group that pays for another's sweep escrows anew for each attempt.
                    life.was_released &= !is_later;
                    life.is_answered |= !receipt.claiming;
                    life.receipt = Some((receipt.clone(), time));
                }
                Record::Completed(it) => {
                    (life.is_answered, life.last_listed) = (true, it.fills.last().copied());
                    life.filled_at_once = (it.resting == 0).then_some(it.filled);
                    (life.has_ended, life.reason) =
                        (life.has_ended || it.resting == 0, life.reason.or(it.reason));
                }
                Record::Closed(it) => {
                    (life.has_ended, life.reason) = (true, Some(it.cause.reason()));
                    life.close = Some((it.filled, it.released));
                    life.was_replaced = it.cause == CloseCause::Replaced;
                }
                Record::Reduced(it) if it.released > 0 => {
                    life.reduced_to =
                        Some(life.reduced_to.map_or(it.size, |size| size.min(it.size)));
                    life.own_size = life.reduced_to.map(|size| size.saturating_sub(it.counted));
                }
                Record::Released { .. } => life.was_released = true,
                _ => {}
            }
        }
        for signed in commit.named_actions() {
            self.all.entry(signed.id).and_modify(|life| life.signed = Some(signed));
        }
        let mut trades = commit.settled_trades(genesis);
        if !is_later {
            trades.reverse();
        }
        for it in trades.into_iter().filter(|it| !skips(it.trade.order)) {
            let life = self.all.entry(it.trade.order).or_default();
            life.changed_at = life.changed_at.max(time);
            if is_later { life.trades.push_back(it) } else { life.trades.push_front(it) }
        }
    }

    pub fn asset(&self) -> GroupId {
        self.asset
    }
}

/// Gives an account's orders in one asset, newest first, each once its whole life is known.
pub struct Walk {
    lives: Lives,
    /// The height of the next page. `None` before the first, and 0 after the last.
    next: Option<Height>,
    commits: VecDeque<AccountCommit>,
    placed: VecDeque<ActionId>,
    /// The time of the oldest commit so far.
    pub reached: Millis,
    pub in_doubt: Vec<types::FillId>,
    /// Once it has read so many more, it gives no further order.
    pages_left: usize,
}

impl Walk {
    /// It starts at the account's commit at `from`, or else at the present.
    pub fn new(asset: GroupId, from: Option<Height>) -> Walk {
        let (commits, placed, in_doubt) = Default::default();
        Walk {
            lives: Lives::new(asset),
            next: from,
            commits,
            placed,
            reached: Millis::MAX,
            in_doubt,
            pages_left: usize::MAX,
        }
    }

    /// The height of the account's next commit back, or 0 if that is not known.
    pub fn next_height(&self) -> Height {
        self.next.unwrap_or(0)
    }

    /// The next order that was placed at `since` or later.
    pub async fn next(
        &mut self,
        cx: &Context,
        since: Millis,
    ) -> Result<Option<(ActionId, Life)>, Error> {
        let (asset, account) = (self.lives.asset, cx.account().map_err(|_| Error::Closed)?);
        loop {
            if let Some(id) = self.placed.pop_front() {
                match self.lives.all.remove_entry(&id) {
                    Some((id, life)) => {
                        return Ok(Some((id, Life { in_doubt: self.in_doubt.clone(), ..life })));
                    }
                    None => continue,
                }
            }
            if let Some(commit) = self.commits.pop_front() {
                self.reached = commit.proven.header().time;
                if self.reached < since {
                    (self.next, self.commits) = (Some(0), VecDeque::new());
                    continue;
                }
                self.lives.note(&cx.genesis, &commit, false, |_| false);
                for (_, record) in commit.records() {
                    if let Record::Escrowed(receipt) = record {
                        self.placed.push_front(receipt.id);
                    }
                }
                continue;
            }
            if self.next.is_none() && since > 0 {
                let head = cx.client.balance(asset, account).await?;
                (self.next, self.in_doubt) = (Some(head.value.height), head.in_doubt());
            }
            if self.next == Some(0) || self.pages_left == 0 {
                return Ok(None);
            }
            self.pages_left -= 1;
            let page =
                match (cx.client.history(asset, account, self.next, u32::MAX).await, self.next) {
                    (Err(Error::Unserved(why)), Some(height))
                        if why.ends_history()
                            && cx.client.is_before(asset, height, since).await? =>
                    {
                        return Ok(None);
                    }
                    (page, _) => page?,
                };
            self.in_doubt.extend(page.in_doubt);
            (self.next, self.commits) = (Some(page.next.unwrap_or(0)), page.commits.into());
        }
    }
}

/// What a replaced order and those before it have traded, and the fills in doubt that this leaves out. What its
/// edit was told is only the least that it can be.
async fn count_of(cx: &Context, old: Replaced) -> Result<(Lots, Vec<types::FillId>)> {
    let (id, asset) = (old.order, old.order.group);
    let (head, mut lives) = (cx.client.balance(asset, cx.account()?).await?, Lives::new(asset));
    let note = |commit: &AccountCommit| {
        lives.note(&cx.genesis, commit, false, |other| other != id);
        Ok(lives.all.get(&id).is_none_or(|it| it.close.is_none() && !it.has_start()))
    };
    let cut = crate::base_start::walk(cx, (asset, head.value.height), note).await?;
    let mut life = lives.all.remove(&id).unwrap_or_default();
    if let Some(cut) = cut.filter(|_| head.in_doubt().is_empty()) {
        return Err(Error::from(cut).into());
    }
    // If its own count was in doubt, it was answered as it closed.
    if life.last_listed.is_some() {
        Box::pin(life.complete(cx, id)).await?;
    }
    let earlier = life.counted.unwrap_or(old.counted.saturating_sub(old.filled));
    Ok(match life.close {
        Some((filled, _)) => (earlier + filled, life.count_in_doubt),
        None => {
            let traded: Lots = life.trades.iter().map(|it| it.trade.lots).sum();
            (earlier + traded.max(old.filled), head.in_doubt())
        }
    })
}

impl From<OrderDetail> for Life {
    fn from(known: OrderDetail) -> Life {
        let (changed_at, counted) = (known.placed_at, Some(known.counted));
        Life { known: Some(known), is_answered: true, changed_at, counted, ..Life::default() }
    }
}

impl Life {
    pub fn trades(&self) -> impl Iterator<Item = &SettledTrade> {
        self.trades.iter()
    }

    pub fn signed(&self) -> Option<&Signed> {
        self.signed.as_ref()
    }

    /// Whether it had traded before the read that it is known by.
    pub fn lacks_trades(&self) -> bool {
        self.known.as_ref().is_some_and(|it| it.open.filled > 0)
    }

    pub fn older_than_history(self) -> Life {
        Life { is_older_than_history: true, ..self }
    }

    /// For an order with no start. It `goes_on` if a later commit touches it.
    pub fn bare(&self, cx: &Context, id: ActionId, goes_on: bool) -> BareOrder {
        let status = match self.close {
            Some((_, 1..)) => Status::Cancelled,
            None if goes_on => Status::Resting,
            _ => Status::Filled,
        };
        let market = self.trades.front().and_then(|it| cx.genesis.market_name(it.trade.id.market));
        let (filled_lots, changed_at) = (self.close.map(|it| it.0), self.changed_at);
        BareOrder { id: id.to_string(), market, status, filled_lots, changed_at, cursor: None }
    }

    /// The leg in `market` that another group pays for, of a sweep whose home's leg has `status`.
    pub async fn leg_elsewhere(
        &self,
        cx: &Context,
        id: ActionId,
        (market, status): (&str, Status),
    ) -> Result<Order> {
        let legs = self.signed.iter().flat_map(|it| it.action.limits());
        let limit = *Vec::from_iter(legs)
            .into_iter()
            .find(|it| cx.is_named(it.market, market))
            .ok_or(Error::Nonsense)?;
        let payer = cx.units(limit.market)?.pair.paying_group(limit.side);
        if status != Status::Filled {
            let limit =
                self.limits(&cx.genesis, payer).into_iter().find(|it| it.market == limit.market);
            return Ok(Order { status, ..self.order(cx, id, limit.ok_or(Error::Nonsense)?)? });
        }
        // It filled, so the payer has it. The home's times say nothing of when that was there.
        let mut walk = Walk::new(payer, None);
        while let Some((found, mut life)) = walk.next(cx, 0).await? {
            if found == id {
                life.signed = self.signed.clone();
                let leg =
                    life.orders(cx, payer, id).await?.into_iter().find(|it| it.market == market);
                return leg.ok_or_else(|| Error::Timeout.into());
            }
        }
        let why = format!("{id} has filled, and has yet to settle in {}", cx.symbol(payer));
        Err(crate::failure::Code::Unavailable.because(why))
    }

    pub fn has_start(&self) -> bool {
        self.receipt.is_some() || self.known.is_some()
    }

    /// Whether it is no more than the return of a bond or of a taker's escrow, which may be its end.
    pub fn is_only_a_release(&self) -> bool {
        !self.has_start()
            && self.trades.is_empty()
            && !self.has_ended
            && !self.is_answered
            && self.reduced_to.is_none()
    }

    /// For an order in the book, a release is only the bond of its client id (O13).
    pub fn is_ended_by_release(&self) -> bool {
        self.was_released && (self.offer().is_none() || !self.is_answered)
    }

    fn offer(&self) -> Option<Limit> {
        self.known.as_ref().map(|it| it.open.limit).or_else(|| self.receipt.as_ref()?.0.offer)
    }

    /// Its market, if that is known without its request.
    pub fn market(&self) -> Option<types::MarketId> {
        self.offer().map(|it| it.market)
    }

    /// Fetches what the account's own records do not say.
    async fn complete(&mut self, cx: &Context, id: ActionId) -> Result<()> {
        if self.known.is_some() {
            return Ok(());
        }
        if self.signed.is_none() {
            self.signed = match admitted(cx, id).await {
                Err(Error::Unserved(why)) if why.ends_history() && self.offer().is_some() => None,
                found => found?,
            };
        }
        if let Some(at) = self.last_listed.filter(|_| self.is_an_edit() && self.counted.is_none())
            && let Record::Effects(effects) = match self.last_record.take() {
                Some((place, record)) if place == at => record,
                _ => cx.client.record(at).await?.value,
            }
        {
            // An edit that undecided fills have kept out of the book is answered before they end.
            let is_kept_out = self
                .reason
                .is_some_and(|reason| reason == Reason::Contended || self.filled_at_once.is_some());
            let counts = self.signed.as_ref().is_some_and(|it| !it.is_full_size);
            match effects.replaced {
                Some(old) if old.reserved > 0 && is_kept_out && counts => {
                    let (counted, in_doubt) = count_of(cx, old).await?;
                    (self.counted, self.count_in_doubt) = (Some(counted), in_doubt);
                }
                old => self.counted = old.map(|it| it.counted),
            }
        }
        Ok(())
    }

    /// Takes what has been read ahead for it.
    pub fn learn(&mut self, signed: Option<Signed>, last_record: Option<(RecordRef, Record)>) {
        (self.signed, self.last_record) = (self.signed.take().or(signed), last_record);
    }

    pub fn is_an_edit(&self) -> bool {
        self.signed.as_ref().is_some_and(is_an_edit)
    }

    /// The undecided fills that may add to its own trades.
    pub fn doubts(&self) -> &[types::FillId] {
        if self.has_ended { &[] } else { &self.in_doubt }
    }

    /// Fails if its certified trades go past what was signed, which takes several faulty members.
    pub async fn check_trades(&mut self, cx: &Context, id: ActionId) -> Result<()> {
        self.complete(cx, id).await?;
        let limits = self.limits(&cx.genesis, id.group);
        let traded = self.trades.iter().map(|it| &it.trade);
        let traded = Vec::from_iter(traded.map(|it| Limit {
            market: it.id.market,
            side: it.side,
            price: it.price,
            lots: it.lots,
        }));
        match self.signed.is_none() && limits.is_empty() || keep_within(&traded, &limits) {
            true => Ok(()),
            false => Err(Error::Conflict(id).into()),
        }
    }

    /// One for each side of a market that it pays for in `asset`. Only a sweep has several.
    fn limits(&self, genesis: &Genesis, asset: GroupId) -> Vec<Limit> {
        let Some(signed) = &self.signed else {
            let whole =
                |it: Limit| Limit { lots: it.lots.saturating_add(self.counted.unwrap_or(0)), ..it };
            return Vec::from_iter(self.offer().map(whole));
        };
        let mut merged = Vec::<Limit>::new();
        for limit in signed.action.limits() {
            match merged.iter_mut().find(|it| (it.market, it.side) == (limit.market, limit.side)) {
                Some(same) => {
                    same.price = if same.side.accepts(same.price, limit.price) {
                        same.price
                    } else {
                        limit.price
                    };
                    same.lots = same.lots.saturating_add(limit.lots);
                }
                None => merged.push(*limit),
            }
        }
        merged.retain(|it| {
            genesis.market(it.market).is_some_and(|pair| pair.paying_group(it.side) == asset)
        });
        merged
    }

    pub async fn orders(
        &mut self,
        cx: &Context,
        asset: GroupId,
        id: ActionId,
    ) -> Result<Vec<Order>> {
        self.complete(cx, id).await?;
        if self.signed.is_none() && self.offer().is_none() {
            return Err(Error::from(Unserved::NoSuchHistory).into());
        }
        let all =
            self.limits(&cx.genesis, asset).into_iter().map(|limit| self.order(cx, id, limit));
        let mut all = all.collect::<Result<Vec<_>>>()?;
        // Only a sweep's home can say that it is unfilled.
        all.retain(|it| id.group == asset || it.status == Status::Filled);
        Ok(all)
    }

    fn order(&self, cx: &Context, id: ActionId, limit: Limit) -> Result<Order> {
        let (units, known) = (cx.units(limit.market)?, self.known.as_ref());
        let is_its =
            |it: &&SettledTrade| (it.trade.id.market, it.trade.side) == (limit.market, limit.side);
        let trades = Vec::from_iter(self.trades.iter().filter(is_its));
        let traded: Lots = trades.iter().map(|it| it.trade.lots).sum();
        let earlier = known.map_or(0, |it| it.open.filled);
        let action = self.signed.as_ref().map(|it| &it.action);
        let placed = if let Some(Action::Place(order)) = action { Some(order) } else { None };
        let counted =
            self.counted.or(self.offer().map(|it| limit.lots.saturating_sub(it.lots))).unwrap_or(0);
        let (size, filled) = (
            self.reduced_to.map_or(limit.lots, |it| it.min(limit.lots)),
            counted + earlier + traded,
        );
        // A sweep is answered when it is certified, and its legs may settle later (F7).
        let is_sweep = matches!(action, Some(Action::Sweep { .. }));
        let is_over = self.has_ended && !is_sweep || self.is_ended_by_release();
        let status = match (is_over, self.is_answered && !is_sweep) {
            _ if filled >= size => Status::Filled,
            (true, _) if filled > 0 => Status::Cancelled,
            (true, _) => Status::Unfilled,
            (false, true) => Status::Resting,
            (false, false) => Status::Pending,
        };
        let (value, is_whole) = (value_of(trades.iter().map(|it| &it.trade)), earlier == 0);
        let is_open = status.is_open();
        if is_open {
            cx.note_order(id, limit.market);
        }
        let fee = trades.iter().map(|it| it.trade.fee).sum::<Option<u64>>().filter(|_| is_whole);
        let (time_in_force, expires_at, broker_fee) = match (action, known) {
            (None, Some(it)) => {
                let tif = if it.post_only { TimeInForce::PostOnly } else { TimeInForce::Gtc };
                (Some(tif), it.open.expires_at, it.fee.map(Into::into))
            }
            _ => action.map(options_of).unwrap_or_default(),
        };
        let mut sweep = Vec::new();
        for name in action
            .filter(|_| is_sweep)
            .into_iter()
            .flat_map(Action::limits)
            .filter_map(|it| cx.genesis.market_name(it.market))
        {
            if !sweep.contains(&name) {
                sweep.push(name);
            }
        }
        Ok(Order {
            cursor: None,
            id: id.to_string(),
            client_id: match &self.signed {
                Some(signed) => crate::answers::name_of(signed),
                None => known.and_then(|it| it.client_id).map(|it| it.to_string()),
            },
            market_key: units.key(),
            sweep,
            broker_fee,
            trades: trades
                .iter()
                .map(|it| cx.trade(&it.trade, it.time, Some(it.at)))
                .collect::<Result<_>>()?,
            in_doubt: texts(if is_open { &self.in_doubt } else { &self.count_in_doubt }),
            market: units.name.clone(),
            side: limit.side.into(),
            status,
            price: units.price.format(limit.price),
            amount: units.size.format(size),
            filled: units.size.format(filled),
            remaining: units.size.format(if is_open {
                (size - filled).saturating_sub(self.given_back)
            } else {
                0
            }),
            counted: units.size.format(counted),
            cost: is_whole.then(|| units.cost(value)),
            average: units.average(value, traded.into()).filter(|_| is_whole),
            fee: fee.map(|it| {
                cx.money(units.pair.paying_group(limit.side), units.paid(limit.side).format(it))
            }),
            time_in_force,
            expires_at,
            replaces: placed.and_then(|it| it.replaces).map(|it| it.to_string()),
            reason: self
                .reason
                .filter(|_| !is_open && status != Status::Filled)
                .map(|it| if self.was_replaced { "replaced".into() } else { word(it) }),
            placed_at: self
                .receipt
                .as_ref()
                .map(|it| it.1)
                .or(known.map(|it| it.placed_at))
                .unwrap_or(0),
            changed_at: self.changed_at,
        })
    }
}

#[test]
fn trades_must_keep_to_their_orders_side_price_and_size() {
    let bid =
        |price, lots| Limit { market: types::MarketId(0), side: types::Side::Buy, price, lots };
    let keeps = |trades: &[Limit]| keep_within(trades, &[bid(100, 5)]);
    assert!(keeps(&[bid(99, 2), bid(100, 3)]));
    assert!(!keeps(&[bid(99, 2), bid(101, 3)]) && !keeps(&[bid(99, 3), bid(100, 3)]));
    assert!(!keeps(&[Limit { side: types::Side::Sell, ..bid(100, 1) }]));
}
