//! Reads and streams of an account's orders.

use crate::account::{commits, readable};
use crate::answers::{Answer, Status};
use crate::context::{Context, parse};
use crate::failure::{Code, Result};
use crate::lives::{self, Life, Lives, Walk};
use crate::markets::page_size;
use crate::placing::TimeInForce;
use crate::shapes::{ById, Side, texts};
use crate::table::Stream;
use crate::trading::{ByClientId, ByIds};
use crate::units::{Money, Units};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use harbourline_client::{AccountCommit, Certified, Error, PerGroup};
use harbourline_types::{
    self as types, ActionId, Escrowed, GroupId, Height, Millis, OrderDetail, Query, Reading, Which,
    limits,
};
use std::collections::{BTreeSet, HashMap};

given! {
    pub struct OpenQuery {
        /// By default, all.
        pub market: Option<String>,
        /// Only the orders that give these assets. The others' groups are then not needed.
        pub assets: Option<Vec<String>>,
    }

    pub struct OrderQuery {
        pub market: String,
        /// The first that were placed from then on. With none, the last.
        pub since: Option<Millis>,
        pub limit: Option<u32>,
        /// Only those that have ended.
        pub ended: Option<bool>,
    }

    pub struct OrderWatch {
        /// By default, all.
        pub market: Option<String>,
    }
}

shown! {
    /// An order as it now stands. A sweep has one for each side of a market.
    pub struct Order {
        pub id: String,
        pub client_id: Option<String>,
        pub market: String,
        pub side: Side,
        pub status: Status,
        pub price: String,
        /// After an edit, this and `filled` include `counted`, which the earlier orders traded.
        pub amount: String,
        pub filled: String,
        pub counted: String,
        /// What may still trade.
        pub remaining: String,
        /// Of its own trades. These three are `null` if not all of those were read.
        pub cost: Option<String>,
        pub average: Option<f64>,
        pub fee: Option<Money>,
        pub time_in_force: Option<TimeInForce>,
        pub expires_at: Option<Millis>,
        pub replaces: Option<String>,
        /// Why it ended short, such as `cancelled_first`, `replaced` or `expired`.
        pub reason: Option<String>,
        pub placed_at: Millis,
        pub changed_at: Millis,
    }

    pub struct Orders {
        /// Oldest first.
        pub orders: Vec<Order>,
        /// Whether some of the history that was asked for is not served.
        pub is_pruned: bool,
        /// Undecided fills that may have filled some of them.
        pub in_doubt: Vec<String>,
    }

    /// An order's own group has escrowed its funds.
    pub struct Receipt {
        pub id: String,
        pub escrow: Money,
        pub time: Millis,
    }

    #[serde(tag = "fate", rename_all_fields = "camelCase")]
    pub enum Fate {
        /// It has not been admitted, and may be until `admitBy`.
        NotYet { admit_by: Millis },
        Never,
        /// It is too old for its group to know. `resolve` searches the account's history.
        Forgotten,
        Pending { is_in_doubt: bool },
        /// `answer` is `null` if that is private, a refusal, or cannot be had.
        Answered { is_open: bool, answer: Option<Box<Answer>>, refusal: Option<String> },
    }
}

impl Context {
    pub fn receipt(&self, receipt: &Certified<Escrowed>) -> Result<Receipt> {
        let (id, time) = (receipt.value.id, receipt.proof.header().time);
        let asset = self.genesis.asset(id.group).ok_or(Error::AssetsUnknown)?;
        Ok(Receipt {
            id: id.to_string(),
            escrow: self.money(id.group, asset.scale().format(receipt.value.amount)),
            time,
        })
    }
}

pub async fn fetch_receipt(cx: &Context, ById { id }: ById) -> Result<Option<Receipt>> {
    cx.client.catch_up().await;
    cx.client.receipt(parse(&id)?).await?.map(|it| cx.receipt(&it)).transpose()
}

pub async fn fetch_fate(cx: &Context, ById { id }: ById) -> Result<Fate> {
    let id: ActionId = parse(&id)?;
    cx.client.catch_up().await;
    let standing = cx.client.fate(id).await?;
    Ok(match standing.fate.value {
        types::Fate::NotYet => Fate::NotYet { admit_by: id.admit_by },
        types::Fate::Never => Fate::Never,
        types::Fate::Forgotten => Fate::Forgotten,
        types::Fate::Pending { in_doubt } => Fate::Pending { is_in_doubt: in_doubt },
        types::Fate::Answered { open, .. } => {
            let refusal =
                standing.answer.as_ref().and_then(|it| it.refusal()).map(crate::shapes::word);
            let answer = match standing.answer {
                Some(answer) => cx.answer(&answer).await.ok().map(Box::new),
                None => None,
            };
            Fate::Answered { is_open: open.is_some(), answer, refusal }
        }
    })
}

async fn details(
    cx: &Context,
    asset: GroupId,
    which: Which,
) -> Result<Certified<Vec<OrderDetail>>, Error> {
    let owner = cx.account().map_err(|_| Error::Closed)?;
    match cx.client.read(asset, Query::Orders { owner, which }).await? {
        Certified { value: Reading::Orders(value), proof } => Ok(Certified { value, proof }),
        _ => Err(Error::Nonsense),
    }
}

/// Each thousand is a read of its own.
async fn open_in(cx: &Context, asset: GroupId) -> Result<Vec<Certified<Vec<OrderDetail>>>, Error> {
    let (mut pages, mut after) = (Vec::new(), None);
    loop {
        let page = details(cx, asset, Which::Page { after, limit: limits::MAX_PAGE }).await?;
        after = page.value.get(limits::MAX_PAGE as usize - 1).map(|it| it.open.id);
        pages.push(page);
        if after.is_none() {
            return Ok(pages);
        }
    }
}

async fn show_open(cx: &Context, detail: OrderDetail) -> Result<Vec<Order>> {
    let id = detail.open.id;
    Life::from(detail).orders(cx, id.group, id).await
}

pub async fn fetch_open_orders(
    cx: &Context,
    OpenQuery { market, mut assets }: OpenQuery,
) -> Result<Orders> {
    cx.account()?;
    let mut name = None;
    if let Some(market) = market {
        let units = cx.market(&market, None).await?;
        assets.get_or_insert_with(|| {
            [units.pair.base, units.pair.quote].map(|it| cx.symbol(it)).into()
        });
        name = Some(units.name.clone());
    }
    let read = |groups: Vec<GroupId>| async move {
        let each = groups.into_iter().map(|it| async move { (it, open_in(cx, it).await) });
        PerGroup::from_iter(futures_util::future::join_all(each).await)
    };
    let (mut orders, mut in_doubt) = (Vec::new(), BTreeSet::new());
    for page in cx.read_each(&assets, read).await?.0.into_iter().flat_map(|it| it.1) {
        in_doubt.extend(page.in_doubt());
        for detail in page.value {
            orders.extend(show_open(cx, detail).await?);
        }
    }
    orders.retain(|it| name.as_ref().is_none_or(|name| it.market == *name));
    orders.sort_by_key(|it| it.placed_at);
    Ok(Orders { orders, is_pruned: false, in_doubt: texts(in_doubt) })
}

async fn open_by_id(cx: &Context, id: ActionId) -> Result<Option<Order>> {
    match cx.client.order_detail(cx.account()?, id).await? {
        Some(detail) => Ok(show_open(cx, detail).await?.pop()),
        None => Ok(None),
    }
}

pub async fn fetch_open_orders_by_id(
    cx: &Context,
    ByIds { ids }: ByIds,
) -> Result<Vec<Option<Order>>> {
    cx.client.catch_up().await;
    try_join_all(ids.iter().map(|id| async move { open_by_id(cx, parse(id)?).await })).await
}

pub async fn fetch_open_order(
    cx: &Context,
    ByClientId { client_id, market }: ByClientId,
) -> Result<Option<Order>> {
    let (units, trader) = (cx.market(&market, None).await?, cx.trader()?);
    let signer = Some(trader.public_key()).filter(|it| *it != trader.account());
    let which = Which::Named { signer, client_id: Box::new(parse(&client_id)?) };
    let each = [units.pair.base, units.pair.quote].map(|it| details(cx, it, which.clone()));
    let mut found = Vec::new();
    for detail in try_join_all(each).await?.into_iter().flat_map(|it| it.value) {
        found.extend(show_open(cx, detail).await?.into_iter().filter(|it| it.market == units.name));
    }
    match &found[..] {
        [ask, bid] => Err(Error::TwoOrders { ask: parse(&ask.id)?, bid: parse(&bid.id)? }.into()),
        _ => Ok(found.pop()),
    }
}

/// An order stays open for longer than its history is kept.
pub async fn fetch_order(cx: &Context, ById { id }: ById) -> Result<Order> {
    let id = parse(&id)?;
    let found = match lives::find(cx, id).await {
        Ok(Some(mut life)) => life.orders(cx, id.group, id).await?.into_iter().next(),
        Ok(None) => None,
        Err(failure) if matches!(failure.code, Code::NotKept | Code::HistoryAway) => {
            Some(open_by_id(cx, id).await?.ok_or(failure)?)
        }
        Err(failure) => return Err(failure),
    };
    let why = "this account has placed no such order so far; `resolve` says whether it still can";
    found.ok_or_else(|| Code::NotFound.because(why))
}

/// One asset's orders in a market, newest first, and the time before which its history is not served.
async fn placed_in(
    cx: &Context,
    (asset, units): (GroupId, &Units),
    (since, most): (Millis, usize),
    is_wanted: &(impl Fn(&Order) -> bool + Sync),
) -> Result<(Vec<Order>, Walk, bool)> {
    let (mut walk, mut found) = (Walk::new(asset, None), Vec::new());
    while found.len() < most {
        let (id, mut life) = match walk.next(cx, since).await {
            Ok(Some(next)) => next,
            Ok(None) => break,
            Err(Error::Unserved(why)) if why.ends_history() => return Ok((found, walk, true)),
            Err(error) => return Err(error.into()),
        };
        if life.market().is_none_or(|it| cx.genesis.market_name(it).as_ref() == Some(&units.name)) {
            let orders = match life.orders(cx, asset, id).await {
                Err(failure) if failure.code == Code::NotKept => return Ok((found, walk, true)),
                orders => orders?,
            };
            found.extend(
                orders.into_iter().rev().filter(|it| it.market == units.name && is_wanted(it)),
            );
        }
    }
    Ok((found, walk, false))
}

async fn placed(
    cx: &Context,
    market: &str,
    since: Option<Millis>,
    limit: usize,
    is_wanted: impl Fn(&Order) -> bool + Sync,
) -> Result<Orders> {
    let (units, account) = (cx.market(market, None).await?, cx.account()?);
    let (assets, mut passed) = ([units.pair.base, units.pair.quote], Millis::MAX);
    if since.is_some() {
        // The next page may start at this one's last time, so both groups must have passed that.
        for (_, read) in cx.client.balances(&assets, account).await {
            passed = passed.min(read?.proof.header().time);
        }
    }
    let span = since.map_or((0, limit), |since| (since, usize::MAX));
    let sides =
        try_join_all(assets.map(|it| placed_in(cx, (it, &units), span, &is_wanted))).await?;
    let whole_from = sides.iter().filter(|it| it.2).map(|it| it.1.reached).max();
    let in_doubt = BTreeSet::from_iter(sides.iter().flat_map(|it| it.1.in_doubt.clone()));
    let mut orders = Vec::from_iter(sides.into_iter().flat_map(|it| it.0.into_iter().rev()));
    orders.retain(|it| it.placed_at <= passed);
    orders.sort_by_key(|it| it.placed_at);
    match since {
        Some(_) => orders.truncate(limit),
        None => drop(orders.drain(..orders.len().saturating_sub(limit))),
    }
    let is_whole = |from| since.is_none() && orders.len() == limit && orders[0].placed_at > from;
    Ok(Orders {
        is_pruned: whole_from.is_some_and(|from| !is_whole(from)),
        orders,
        in_doubt: texts(in_doubt),
    })
}

pub async fn fetch_orders(cx: &Context, query: OrderQuery) -> Result<Orders> {
    let is_wanted = |it: &Order| {
        query.ended != Some(true) || !matches!(it.status, Status::Resting | Status::Pending)
    };
    placed(cx, &query.market, query.since, page_size(query.limit)? as usize, is_wanted).await
}

pub async fn fetch_order_by_client_id(cx: &Context, named: ByClientId) -> Result<Order> {
    if let Some(open) = fetch_open_order(cx, named.clone()).await? {
        return Ok(open);
    }
    let name = parse::<types::ClientId>(&named.client_id)?.to_string();
    let mut page =
        placed(cx, &named.market, None, 1, |it| it.client_id.as_ref() == Some(&name)).await?;
    page.orders.pop().ok_or_else(|| match page.is_pruned {
        true => Code::NotKept.because("no order in the history that is kept has this client id"),
        false => Code::NotFound.because(
            "no order has been placed under this client id so far; a try may be on its way",
        ),
    })
}

/// Follows the orders that give one asset.
struct Following {
    cx: Context,
    lives: Lives,
    /// The height up to which a read has shown each order that was open at the start.
    read_at: HashMap<ActionId, Height>,
    commits: Stream<AccountCommit>,
}

impl Following {
    async fn start(cx: &Context, asset: GroupId) -> Result<Following> {
        let commits = commits(cx, asset, None).await?;
        let (mut lives, mut read_at) = (Lives::new(asset), HashMap::new());
        for page in open_in(cx, asset).await? {
            read_at.extend(page.value.iter().map(|it| (it.open.id, page.proof.header().height)));
            lives.all.extend(page.value.into_iter().map(|it| (it.open.id, it.into())));
        }
        Ok(Following { cx: cx.clone(), lives, read_at, commits })
    }

    async fn next(&mut self) -> Result<Vec<Order>> {
        let (cx, asset) = (&self.cx, self.lives.asset());
        let mut commit = self.commits.next().await.ok_or(Error::Closed)??;
        let (height, touched) =
            (commit.proven.header().height, lives::touched(&cx.genesis, &commit));
        // A stream's commit has no requests, and only they show a new order's terms.
        if !commit.has_requests() && touched.iter().any(|id| !self.lives.all.contains_key(id)) {
            let page = cx.client.history(asset, cx.account()?, Some(height), 1).await?;
            commit = page.commits.into_iter().next().ok_or(Error::Nonsense)?;
        }
        self.lives.note(&cx.genesis, &commit, true, |id| {
            self.read_at.get(&id).is_some_and(|it| height <= *it)
        });
        let mut changed = Vec::new();
        for id in touched {
            let Some(mut life) = self.lives.all.remove(&id).filter(|it| !it.is_only_a_release())
            else {
                continue;
            };
            if !life.has_start() {
                let Some(whole) = lives::find_from(cx, (asset, Some(height)), id).await? else {
                    continue;
                };
                life = whole;
            }
            let orders = life.orders(cx, asset, id).await?;
            if orders.is_empty()
                || orders.iter().any(|it| matches!(it.status, Status::Resting | Status::Pending))
            {
                self.lives.all.insert(id, life);
            } else {
                self.read_at.remove(&id);
            }
            changed.extend(orders);
        }
        Ok(changed)
    }
}

pub async fn watch_orders(
    cx: &Context,
    OrderWatch { market }: OrderWatch,
) -> Result<Stream<Order>> {
    let (assets, name) = match market {
        Some(name) => cx
            .market(&name, None)
            .await
            .map(|it| (vec![it.pair.base, it.pair.quote], Some(it.name.clone())))?,
        None => (readable(cx).await?, None),
    };
    let each = try_join_all(assets.into_iter().map(|asset| Following::start(cx, asset))).await?;
    let each = each
        .into_iter()
        .map(|it| stream::unfold(it, |mut it| async { Some((it.next().await, it)) }).boxed());
    let orders = stream::select_all(each).flat_map(move |changed| {
        let is_wanted = |it: &Order| name.as_ref().is_none_or(|name| it.market == *name);
        stream::iter(changed.map_or_else(
            |it| vec![Err(it)],
            |all| all.into_iter().filter(is_wanted).map(Ok).collect(),
        ))
    });
    Ok(orders.boxed())
}
