//! Reads of an account's orders.

use crate::answers::{Answer, Status};
use crate::context::Context;
use crate::failure::{Code, Result};
use crate::lives::{Life, Walk};
use crate::markets::page_size;
use crate::placing::{Fee, TimeInForce};
use crate::shapes::{ById, Side, texts};
use crate::trading::ByIds;
use crate::units::{Money, Trade, Units};
use futures_util::future::try_join_all;
use harbourline_client::{Certified, Error, PerGroup, Unserved, rt};
use harbourline_types::{
    self as types, ActionId, Escrowed, GroupId, Millis, OrderDetail, Query, Reading, Which, limits,
};
use std::collections::BTreeSet;
use std::time::Duration;

given! {
    pub struct OpenQuery {
        /// By default, all.
        pub market: Option<String>,
        /// Only the orders that give these assets. The others' groups are then not needed.
        pub assets: Option<Vec<String>>,
    }

    pub struct OrderQuery {
        pub market: String,
        /// The first that were placed from then on, to the end of the last one's millisecond. With none, the last.
        pub since: Option<Millis>,
        pub limit: Option<u32>,
        /// Only those that have ended.
        pub ended: Option<bool>,
    }

}

shown! {
    /// An order as it now stands. A sweep has one for each side of a market.
    pub struct Order {
        pub id: String,
        pub client_id: Option<String>,
        pub market: String,
        /// Names that market even once it has a successor.
        pub market_key: String,
        /// For a sweep's leg, the markets of all its legs.
        pub sweep: Vec<String>,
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
        /// Those that were read.
        pub trades: Vec<Trade>,
        pub broker_fee: Option<Fee>,
        pub time_in_force: Option<TimeInForce>,
        pub expires_at: Option<Millis>,
        pub replaces: Option<String>,
        /// Why it ended short, such as `cancelled_first`, `replaced` or `expired`.
        pub reason: Option<String>,
        pub placed_at: Millis,
        pub changed_at: Millis,
        /// Undecided fills that may have filled some of it, or of the order that it replaced.
        pub in_doubt: Vec<String>,
        /// In a watch, the `after` from which another goes on.
        pub cursor: Option<String>,
    }

    #[derive(Default)]
    pub struct Orders {
        /// Oldest first.
        pub orders: Vec<Order>,
        /// Whether some of the history that was asked for is no longer kept. Open orders are listed anyway.
        pub is_pruned: bool,
        /// The same, if a member that is away may keep it.
        pub is_away: bool,
        /// Assets that have joined, in which this key has no grant.
        pub left_out: Vec<String>,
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
        /// `filledLots` leaves out the fills `inDoubt`.
        Answered {
            is_open: bool,
            filled_lots: u64,
            answer: Option<Box<Answer>>,
            refusal: Option<String>,
            in_doubt: Vec<String>,
        },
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
    cx.client.receipt(cx.id(&id).await?).await?.map(|it| cx.receipt(&it)).transpose()
}

pub async fn fetch_fate(cx: &Context, ById { id }: ById) -> Result<Fate> {
    let id = cx.id(&id).await?;
    cx.client.catch_up().await;
    let standing = cx.client.fate(id).await?;
    let in_doubt = texts(standing.fate.in_doubt());
    Ok(match standing.fate.value {
        types::Fate::NotYet => Fate::NotYet { admit_by: id.admit_by },
        types::Fate::Never => Fate::Never,
        types::Fate::Forgotten => Fate::Forgotten,
        types::Fate::Pending { in_doubt } => Fate::Pending { is_in_doubt: in_doubt },
        types::Fate::Answered { open, filled, .. } => {
            let refusal =
                standing.answer.as_ref().and_then(|it| it.refusal()).map(crate::shapes::word);
            let answer = match standing.answer {
                Some(answer) => cx.answer(&answer).await.ok().map(Box::new),
                None => None,
            };
            Fate::Answered {
                is_open: open.is_some(),
                filled_lots: filled,
                answer,
                refusal,
                in_doubt,
            }
        }
    })
}

pub async fn details(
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
pub async fn open_in(
    cx: &Context,
    asset: GroupId,
) -> Result<Vec<Certified<Vec<OrderDetail>>>, Error> {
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

/// `read` is what showed it.
pub async fn show_open(
    cx: &Context,
    detail: OrderDetail,
    read: &Certified<Vec<OrderDetail>>,
) -> Result<Vec<Order>> {
    let id = detail.open.id;
    let mut orders = Life::from(detail).orders(cx, id.group, id).await?;
    for order in &mut orders {
        (order.changed_at, order.in_doubt) = (read.proof.header().time, texts(read.in_doubt()));
    }
    Ok(orders)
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
    let (each, left_out) = cx.read_each(&assets, read).await?;
    for page in each.into_iter().flat_map(|it| it.1) {
        in_doubt.extend(page.in_doubt());
        for detail in page.value.iter().cloned() {
            orders.extend(show_open(cx, detail, &page).await?);
        }
    }
    orders.retain(|it| name.as_ref().is_none_or(|name| it.market == *name));
    orders.sort_by_key(|it| it.placed_at);
    Ok(Orders { orders, left_out, in_doubt: texts(in_doubt), ..Orders::default() })
}

pub async fn open_by_id(cx: &Context, id: ActionId) -> Result<Option<Order>> {
    let mut read = details(cx, id.group, Which::Id(id)).await?;
    match read.value.pop() {
        Some(detail) => Ok(show_open(cx, detail, &read).await?.pop()),
        None if read.in_doubt().is_empty() => Ok(None),
        None => closing(cx, id).await,
    }
}

/// An order that is off the book, and cannot end while its fill is in doubt. Only history shows it.
pub async fn closing(cx: &Context, id: ActionId) -> Result<Option<Order>> {
    let Some(mut life) = crate::lives::find(cx, id).await? else { return Ok(None) };
    let orders = life.orders(cx, id.group, id).await?;
    Ok(orders.into_iter().find(|it| it.status.is_open() && !it.in_doubt.is_empty()))
}

pub async fn fetch_open_orders_by_id(
    cx: &Context,
    ByIds { ids }: ByIds,
) -> Result<Vec<Option<Order>>> {
    try_join_all(ids.iter().map(|id| async move { open_by_id(cx, cx.id(id).await?).await })).await
}

/// One asset's orders in a market, newest first.
struct Half {
    found: Vec<Order>,
    walk: Walk,
    cut: Option<Unserved>,
}

async fn placed_in(
    cx: &Context,
    (asset, units): (GroupId, &Units),
    (since, most): (Millis, usize),
    only_ended: bool,
) -> Result<Half> {
    let (mut walk, mut found, mut cut) = (Walk::new(asset, None), Vec::<Order>::new(), None);
    while found.len() < most && cut.is_none() {
        match walk.next(cx, since).await {
            Ok(Some((_, life)))
                if life.market().is_some_and(|it| !cx.is_named(it, &units.name)) => {}
            Ok(Some((id, mut life))) => match life.orders(cx, asset, id).await {
                Err(failure) if failure.code == Code::NotKept => {
                    cut = Some(Unserved::NoSuchHistory)
                }
                orders => {
                    let is_wanted = |it: &Order| {
                        it.market == units.name && !(only_ended && it.status.is_open())
                    };
                    found.extend(orders?.into_iter().rev().filter(is_wanted));
                }
            },
            Ok(None) => break,
            Err(Error::Unserved(why)) if why.ends_history() => cut = Some(why),
            Err(error) => return Err(error.into()),
        }
    }
    // An order stays open for longer than its receipt is kept.
    if cut.is_some() && !only_ended {
        let listed = BTreeSet::from_iter(found.iter().map(|it| it.id.clone()));
        for page in open_in(cx, asset).await? {
            for detail in page
                .value
                .iter()
                .rev()
                .filter(|it| (since..=walk.reached).contains(&it.placed_at))
                .cloned()
            {
                let orders = show_open(cx, detail, &page).await?.into_iter();
                found.extend(
                    orders.filter(|it| it.market == units.name && !listed.contains(&it.id)),
                );
            }
        }
    }
    Ok(Half { found, walk, cut })
}

/// The last orders go back only as far as both sides are kept, but for those that are still open.
async fn keep_whole_part(
    cx: &Context,
    orders: &mut Vec<Order>,
    asset: GroupId,
    walk: &Walk,
) -> Result<()> {
    let mut times = Vec::from_iter(
        orders
            .iter()
            .filter(|it| !it.status.is_open() && it.placed_at < walk.reached)
            .map(|it| it.placed_at),
    );
    // The first of these that a kept commit of that side precedes.
    let mut whole_from = walk.reached;
    while !times.is_empty() {
        let later = times.split_off(times.len() / 2);
        match cx.client.is_before(asset, walk.next_height(), later[0]).await? {
            true => whole_from = later[0],
            false => times = later[1..].into(),
        }
    }
    orders.retain(|it| it.placed_at >= whole_from || it.status.is_open());
    Ok(())
}

/// The next page may start after this one's last time, so both groups must have passed that. If one has
/// not, this waits for it, since the page must also have every order from before the call.
pub async fn fetch_orders(cx: &Context, query: OrderQuery) -> Result<Orders> {
    let (units, account) = (cx.market(&query.market, None).await?, cx.account()?);
    let (since, limit) = (query.since, page_size(query.limit)? as usize);
    let (assets, deadline) =
        ([units.pair.base, units.pair.quote], rt::Instant::now() + cx.client.read_timeout());
    let (mut began, mut passed) = (None, Millis::MAX);
    let (mut orders, halves) = loop {
        if since.is_some() {
            let reads = cx.client.balances(&assets, account).await.into_iter();
            let times =
                reads.map(|it| Ok(it.1?.proof.header().time)).collect::<Result<Vec<_>>>()?;
            began = began.or(times.iter().max().copied());
            passed = times.into_iter().min().unwrap_or(0).saturating_sub(1);
        }
        let span = since.map_or((0, limit), |since| (since, usize::MAX));
        let each = assets.map(|it| placed_in(cx, (it, &units), span, query.ended == Some(true)));
        let mut halves = try_join_all(each).await?;
        let mut orders = Vec::from_iter(halves.iter_mut().flat_map(|it| it.found.drain(..).rev()));
        orders.sort_by_key(|it| it.placed_at);
        match (since, orders.get(limit - 1).map(|it| it.placed_at)) {
            (Some(_), last) => orders.retain(|it| last.is_none_or(|last| it.placed_at <= last)),
            (None, _) => drop(orders.drain(..orders.len().saturating_sub(limit))),
        }
        let owed = orders.iter().map(|it| it.placed_at).rfind(|it| Some(*it) <= began).unwrap_or(0);
        let behind = Duration::from_millis(owed.saturating_sub(passed));
        if behind.is_zero() {
            break (orders, halves);
        } else if rt::Instant::now() + behind > deadline {
            let why = format!("a group of {} is {behind:?} behind the other's time", units.name);
            return Err(Code::Unavailable.because(why));
        }
        rt::sleep(behind).await;
    };
    orders.retain(|it| it.placed_at <= passed);
    for (asset, half) in assets.into_iter().zip(&halves) {
        if since.is_none() && half.cut == Some(Unserved::NoSuchHistory) {
            keep_whole_part(cx, &mut orders, asset, &half.walk).await?;
        }
    }
    let is_cut = |why| halves.iter().any(|it| it.cut == Some(why));
    Ok(Orders {
        orders,
        is_pruned: is_cut(Unserved::NoSuchHistory),
        is_away: is_cut(Unserved::Away),
        left_out: Vec::new(),
        in_doubt: texts(BTreeSet::from_iter(halves.iter().flat_map(|it| &it.walk.in_doubt))),
    })
}
