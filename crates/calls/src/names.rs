//! Finds an order by its client id, or by the id of a retry, and takes it back by its client id (O9).

use crate::answers::TakenBack;
use crate::context::{Context, parse};
use crate::failure::{Code, Failure, Result, bad};
use crate::lives::{self, Walk};
use crate::orders::{Order, closing, details, open_by_id, show_open};
use crate::shapes::{ById, Side};
use crate::units::Units;
use futures_util::{StreamExt, stream::FuturesUnordered};
use harbourline_client::{Answer, Certified, Effect, Error, Options, rt};
use harbourline_types::{
    self as types, Action, ActionId, ClientId, Fate, GroupId, Limit, MarketId, Millis, NamedOrder,
    OrderDetail, Reason, Record, Which, limits,
};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

/// How long other groups have to show an order of the same name, once one has been found.
const NAMESAKES_WITHIN: Duration = Duration::from_secs(2);
const POLL_GAP: Duration = Duration::from_millis(50);
/// A group refuses to judge a first try that is over 23 hours old.
const DATABLE_MS: Millis = (22 * 60 + 50) * 60_000;

given! {
    pub struct OfOrder {
        pub id: String,
        /// Picks a sweep's leg. By default it is the first that the sweep's home paid for.
        pub market: Option<String>,
        /// Gives an open order at once, and so without its trades.
        pub quick: Option<bool>,
    }

    pub struct ByClientId {
        pub client_id: String,
        /// By default, any.
        pub market: Option<String>,
    }

    pub struct HolderQuery {
        pub client_id: String,
        pub market: String,
        pub side: Side,
        /// If there is none, bars every try that is on its way.
        pub bars: Option<bool>,
    }

    pub struct ReductionByClientId {
        pub client_id: String,
        pub market: String,
        pub amount: String,
    }
}

/// Only "none" needs every group's word, so one that is down hides no other's order.
async fn any_found<T>(
    searches: impl IntoIterator<Item = impl Future<Output = Result<Vec<T>>>>,
) -> Result<Vec<T>> {
    let mut searches = FuturesUnordered::from_iter(searches);
    let (mut found, mut failure, mut deadline) = (Vec::new(), None::<Failure>, None);
    loop {
        let next = match deadline {
            Some(at) => rt::timeout_at(at, searches.next()).await.ok().flatten(),
            None => searches.next().await,
        };
        match next {
            Some(Ok(more)) => found.extend(more),
            Some(Err(other)) => failure = failure.filter(|it| it.might_run).or(Some(other)),
            None => return failure.filter(|_| found.is_empty()).map_or(Ok(found), Err),
        }
        if !found.is_empty() {
            deadline.get_or_insert_with(|| rt::Instant::now() + NAMESAKES_WITHIN);
        }
    }
}

/// Searches the assets of `market`, or else the known ones and then any that have joined.
async fn search<T, F: Future<Output = Result<Vec<T>>>>(
    cx: &Context,
    market: Option<&Units>,
    look_in: impl Fn(GroupId) -> F,
) -> Result<Vec<T>> {
    if let Some(units) = market {
        return any_found([units.pair.base, units.pair.quote].map(look_in)).await;
    }
    let unless_ungranted = |group| {
        let found = look_in(group);
        async move {
            match found.await {
                Err(failure) if failure.lacks_grant() && !cx.genesis.expects_grants(group) => {
                    Ok(Vec::new())
                }
                found => found,
            }
        }
    };
    let known = Vec::from_iter(cx.genesis.groups());
    let found = any_found(Vec::from_iter(known.iter().copied().map(unless_ungranted))).await?;
    if !found.is_empty() {
        return Ok(found);
    }
    let mut others = cx.client.all_assets().await?;
    others.retain(|it| !known.contains(it));
    any_found(Vec::from_iter(others.into_iter().map(unless_ungranted))).await
}

fn only<T>(mut found: Vec<T>, client_id: ClientId) -> Result<Option<T>> {
    match found.len() {
        0 | 1 => Ok(found.pop()),
        count => Err(bad(format!(
            "{count} orders have the client id {client_id}; give the id of the one you mean"
        ))),
    }
}

async fn open_in(
    cx: &Context,
    (group, client_id): (GroupId, ClientId),
    market: Option<&Units>,
) -> Result<Certified<Vec<OrderDetail>>> {
    let trader = cx.trader()?;
    let signer = Some(trader.public_key()).filter(|it| *it != trader.account());
    let mut read = details(cx, group, Which::Named { signer, client_id: client_id.into() }).await?;
    let is_wanted = |id| market.is_none_or(|units| cx.is_named(id, &units.name));
    read.value.retain(|it| is_wanted(it.open.limit.market));
    Ok(read)
}

pub async fn fetch_open_order(cx: &Context, named: ByClientId) -> Result<Option<Order>> {
    let (client_id, market) = (parse(&named.client_id)?, cx.some_market(&named.market).await?);
    let market = market.as_deref();
    let look_in = |group| async move {
        let (read, mut found) = (open_in(cx, (group, client_id), market).await?, Vec::new());
        for detail in read.value.iter().cloned() {
            found.extend(show_open(cx, detail, &read).await?);
        }
        if found.is_empty()
            && !read.in_doubt().is_empty()
            && let Some(half) = half_in(cx, group).await?
            && let Some(id) = holder(cx, client_id, half, false).await?
        {
            let closing = closing(cx, id).await?;
            found.extend(closing.filter(|it| market.is_none_or(|of| of.name == it.market)));
        }
        Ok(found)
    };
    only(search(cx, market, look_in).await?, client_id)
}

/// The action that holds a client id. No read finds one that has ended, but an order that has expired
/// does, and it bars no try that is on its way. An order for nothing is refused as any try may be, and
/// so `bars` those.
pub async fn holder(
    cx: &Context,
    client_id: ClientId,
    (market, side): (MarketId, types::Side),
    bars: bool,
) -> Result<Option<ActionId>> {
    let group = cx.units(market)?.pair.paying_group(side);
    let question = types::Order {
        expires_at: (!bars).then_some(1),
        ..types::Order::new(Limit { market, side, price: 1, lots: 0 }, types::TimeInForce::Ioc)
    };
    let first_tried = match bars {
        true => Some(cx.client.time(group).await?.saturating_sub(DATABLE_MS)),
        false => None,
    };
    let options = Options { client_id: Some(client_id), first_tried, ..Options::default() };
    let (client, trader, question) = (cx.asking(), cx.trader()?, Action::Place(question));
    let told = match bars {
        true => client.act_and_bar_tries(trader, (group, client_id), question, options).await,
        false => client.act(trader, question, options).await,
    };
    match told {
        Err(Error::ClientIdUsed { first, .. }) => Ok(Some(first)),
        Err(error) if error.lacks_grant() => Err(Code::Private.because(error)),
        Err(Error::Refused { .. }) => Ok(None),
        Err(Error::MayHaveRun(refusal)) => {
            holder_in_history(cx, client_id, &refusal).await.map(Some)
        }
        Err(error) => {
            // What may yet become of the question is of no concern to the caller.
            let cause = Some(Failure::from(error)).filter(|it| it.id.is_none());
            let cause = cause.map(|it| format!(": {}", it.message)).unwrap_or_default();
            let why = format!("its group did not say who holds the client id {client_id}{cause}");
            Err(Code::Unavailable.because(why))
        }
        Ok(_) => Err(Error::Nonsense.into()),
    }
}

/// A crowded group knows only that the client id may have been used.
async fn holder_in_history(
    cx: &Context,
    client_id: ClientId,
    refusal: &Answer,
) -> Result<ActionId> {
    let (mut walk, key) = (Walk::new(refusal.id.group, None), cx.trader()?.public_key());
    let since = refusal.time.saturating_sub(limits::ORDER_ID_MS);
    while let Some((id, life)) = walk.next(cx, since).await? {
        if life.signed().is_some_and(|it| (it.key, it.client_id) == (key, Some(client_id))) {
            return Ok(id);
        }
    }
    Err(Code::RetryTooOld.because(Reason::RetryTooOld).about(refusal.id, true))
}

/// The first question lets the tries that are being sent end, before the second bars any.
async fn last_holder(
    cx: &Context,
    client_id: ClientId,
    half: (MarketId, types::Side),
) -> Result<Option<ActionId>> {
    match holder(cx, client_id, half, false).await? {
        None => holder(cx, client_id, half, true).await,
        found => Ok(found),
    }
}

/// For a call that cannot sign what a first try did, before it says that nothing ran.
pub async fn unless_held(
    cx: &Context,
    client_id: ClientId,
    half: (MarketId, types::Side),
) -> Result<()> {
    let Some(first) = holder(cx, client_id, half, false).await? else { return Ok(()) };
    let why = format!("{first} holds that client id, and may be this action's first try");
    Err(Code::Pruned.because(why).about(first, true))
}

pub async fn fetch_holder(cx: &Context, query: HolderQuery) -> Result<Option<String>> {
    let client_id = parse(&query.client_id)?;
    let half = (cx.market(&query.market, Some(query.side.into())).await?.id, query.side.into());
    let found = match query.bars {
        Some(true) => last_holder(cx, client_id, half).await?,
        _ => holder(cx, client_id, half, false).await?,
    };
    Ok(found.map(|it| it.to_string()))
}

/// Some half of a book that `group` holds, if it has a market.
pub async fn half_in(cx: &Context, group: GroupId) -> Result<Option<(MarketId, types::Side)>> {
    let known = || {
        let sides = |id| [types::Side::Buy, types::Side::Sell].map(|side| (id, side));
        let mut halves = cx.genesis.named_markets().into_iter().flat_map(sides);
        halves.find(|(id, side)| cx.genesis.pair(*id).paying_group(*side) == group)
    };
    if known().is_none() {
        cx.client.listings(group).await?;
    }
    Ok(known())
}

/// Waits until `id` has been answered, or never can be.
pub async fn until_decided(cx: &Context, id: ActionId) -> Result<harbourline_client::Standing> {
    let deadline = rt::Instant::now() + cx.client.read_timeout();
    loop {
        let standing = cx.client.fate(id).await?;
        if !matches!(standing.fate.value, Fate::NotYet | Fate::Pending { .. }) {
            return Ok(standing);
        } else if rt::Instant::now() > deadline {
            return Err(
                Code::Unavailable.because(format!("{id} has not been placed, and still may be"))
            );
        }
        rt::sleep(POLL_GAP).await;
    }
}

/// The order under this very id. An order stays open for longer than its history is kept.
async fn placed_as(cx: &Context, id: ActionId, query: &OfOrder) -> Result<Option<Order>> {
    let market = cx.some_market(&query.market).await?;
    if query.quick == Some(true)
        && let open @ Some(_) = open_by_id(cx, id).await?
    {
        return Ok(open);
    }
    let mut life = match lives::find(cx, id).await {
        Ok(Some(life)) => life,
        Ok(None) => return Ok(None),
        Err(failure) if matches!(failure.code, Code::NotKept | Code::HistoryAway) => {
            return open_by_id(cx, id).await?.ok_or(failure).map(Some);
        }
        Err(failure) => return Err(failure),
    };
    let orders = life.orders(cx, id.group, id).await?;
    let Some(own) = orders.first() else { return Ok(None) };
    let Some(market) = market.filter(|it| own.sweep.contains(&it.name)) else {
        return Ok(Some(own.clone()));
    };
    match orders.iter().find(|it| it.market == market.name) {
        Some(leg) => Ok(Some(leg.clone())),
        None => life.leg_elsewhere(cx, id, (&market.name, own.status)).await.map(Some),
    }
}

pub async fn order(cx: &Context, id: ActionId, query: &OfOrder) -> Result<Order> {
    if let Some(order) = placed_as(cx, id, query).await? {
        return Ok(order);
    }
    let standing = until_decided(cx, id).await?;
    // It may have run between the two reads.
    if let Some(order) = placed_as(cx, id, query).await? {
        return Ok(order);
    }
    let first = match (standing.answer.map(|it| it.record), standing.fate.value) {
        (Some(Record::Duplicate(it)), _) if it.same && it.owner == cx.account()? => Some(it.first),
        (_, Fate::Answered { .. }) => None,
        (_, fate) => match cx.client.named_try(id).await {
            Some(named) => first_try_by_name(cx, id, named, true).await?,
            None if fate == Fate::Forgotten => {
                let why = format!("{id} is no order, but if it had a client id, ask by that");
                return Err(Code::Forgotten.because(why).about(id, false));
            }
            None => None,
        },
    };
    let none = || Code::NotFound.because(format!("this account has placed no order {id}"));
    placed_as(cx, first.ok_or_else(none)?, query).await?.ok_or_else(none)
}

/// The group knows nothing of a retry that never arrived, but this client has signed it.
/// If there is none, that may be made final: it `bars` every try.
pub async fn first_try_by_name(
    cx: &Context,
    id: ActionId,
    (client_id, tried): (ClientId, types::Order),
    bars: bool,
) -> Result<Option<ActionId>> {
    let Some(half) = half_in(cx, id.group).await? else { return Ok(None) };
    let found = match bars {
        true => last_holder(cx, client_id, half).await?,
        false => holder(cx, client_id, half, false).await?,
    };
    let Some(first) = found.filter(|it| *it != id) else {
        return Ok(None);
    };
    let is_same = match cx.client.order_as_signed(first).await? {
        Some(signed) => signed == tried,
        None => {
            cx.client.open_order(first).await?.is_some_and(|it| it.limit.price == tried.limit.price)
        }
    };
    Ok(is_same.then_some(first))
}

pub async fn fetch_order(cx: &Context, query: OfOrder) -> Result<Order> {
    order(cx, cx.id(&query.id).await?, &query).await
}

pub async fn fetch_replaced(cx: &Context, ById { id }: ById) -> Result<Option<String>> {
    let (_, proven) = cx.client.admission(cx.id(&id).await?).await?.ok_or_else(|| {
        Code::NotKept.because(format!("history no longer has the request of {id}"))
    })?;
    let id: ActionId = parse(&id)?;
    let mut all = proven.records().iter().flat_map(|it| harbourline_client::Signed::all_in(&it.1));
    Ok(match all.find(|it| it.id == id).ok_or(Error::Nonsense)?.action {
        Action::Place(order) => order.replaces.map(|it| it.to_string()),
        _ => None,
    })
}

pub async fn fetch_order_by_client_id(cx: &Context, named: ByClientId) -> Result<Order> {
    if let Some(open) = fetch_open_order(cx, named.clone()).await? {
        return Ok(open);
    }
    let (client_id, market) = (parse(&named.client_id)?, cx.some_market(&named.market).await?);
    let query = &OfOrder { id: String::new(), market: named.market, quick: Some(true) };
    let market = market.as_deref();
    let is_near = |group| market.is_some_and(|it| [it.pair.base, it.pair.quote].contains(&group));
    let held_in = |group, is_wanted: bool| async move {
        let half = if is_wanted { half_in(cx, group).await? } else { None };
        let Some(half) = half else { return Ok(Vec::new()) };
        let Some(first) = last_holder(cx, client_id, half).await? else { return Ok(Vec::new()) };
        match order(cx, first, query).await {
            Ok(it) => {
                Ok(Vec::from_iter(market.is_none_or(|of| of.name == it.market).then_some(it)))
            }
            // The holder of a client id is no retry, so with no receipt it is no order.
            Err(it) if matches!(it.code, Code::NotFound | Code::Forgotten) => Ok(Vec::new()),
            Err(failure) => Err(failure),
        }
    };
    let mut found = search(cx, market, |it| held_in(it, true)).await?;
    // A sweep's client id is held by its home, which need be no part of the market.
    if found.is_empty() && market.is_some() {
        let unless_ungranted = |group| async move {
            held_in(group, !is_near(group))
                .await
                .or_else(|it| if it.lacks_grant() { Ok(Vec::new()) } else { Err(it) })
        };
        found = search(cx, None, unless_ungranted).await?;
    }
    let why = || format!("no order of the last day has the client id {client_id}");
    only(found, client_id)?.ok_or_else(|| Code::NotFound.because(why()))
}

fn is_unknown(result: &Result<Answer, Error>) -> bool {
    use Reason::*;
    matches!(result, Err(Error::Refused { reason: UnknownClientId | NothingToReplace, .. }))
}

fn none_open(client_id: ClientId) -> Failure {
    Code::NotOpen.because(format!("no open order has the client id {client_id}"))
}

impl ByClientId {
    /// Any market of that name will do, so a cancel waits for no look-up.
    async fn known_market(&self, cx: &Context) -> Result<Option<MarketId>> {
        let Some(name) = &self.market else { return Ok(None) };
        match cx.genesis.find_market(name) {
            Ok((market, _)) => Ok(Some(market)),
            Err(_) => Ok(Some(cx.look_up(name, None).await?.id)),
        }
    }

    pub async fn action(&self, cx: &Context) -> Result<Action> {
        let order = NamedOrder::new(parse(&self.client_id)?, self.known_market(cx).await?);
        Ok(Action::CancelNamed { order: order.into() })
    }
}

/// Asks the group that holds the order, or else each that may. No failed read stops a cancel.
async fn cancel_anywhere(cx: &Context, client_id: ClientId, cancel: &Action) -> Result<Answer> {
    let heard = &Mutex::new(Vec::new());
    let heard = || heard.lock().unwrap_or_else(PoisonError::into_inner);
    let noting = |group, told: Result<()>| {
        heard().extend(told.err().is_none_or(|it| it.lacks_grant()).then_some(group));
    };
    let look_in = |group| async move {
        let read = open_in(cx, (group, client_id), None).await;
        noting(group, read.as_ref().map(drop).map_err(Failure::clone));
        Ok(read?.value)
    };
    let found = rt::timeout(NAMESAKES_WITHIN * 3 / 2, search(cx, None, look_in)).await;
    let holder =
        only(found.ok().and_then(Result::ok).unwrap_or_default(), client_id)?.map(|it| it.open);
    let ended = &OnceLock::new();
    let send = |cancel, options| async move {
        match cx.client.act(cx.trader()?, cancel, options).await {
            Ok(answer) if matches!(answer.facts.effect, Effect::NothingToCancel { .. }) => {
                _ = ended.set(answer);
                Ok(Vec::new())
            }
            result if is_unknown(&result) => Ok(Vec::new()),
            result => Ok(vec![result.map_err(|it| cx.failure(it))?]),
        }
    };
    let cancel_in = |group| async move {
        let told = send(cancel.clone(), Options::in_group(group)).await;
        noting(group, told.as_ref().map(drop).map_err(Failure::clone));
        told
    };
    let mut found = match holder {
        // Its market's other group may not have said.
        Some(open) => {
            let pair = cx.units(open.limit.market)?.pair;
            heard().extend([pair.base, pair.quote]);
            let order = NamedOrder::new(client_id, Some(open.limit.market)).into();
            send(Action::CancelNamed { order }, Options::default()).await?
        }
        None => search(cx, None, cancel_in).await?,
    };
    if found.len() > 1 {
        let why = format!("two orders had the client id {client_id}, and each was taken back");
        return Err(Code::Conflict.because(why).about(found[0].id, true));
    }
    let silent = cx.genesis.groups().find(|it| !heard().contains(it));
    if let Some((answer, group)) = found.first().zip(silent) {
        return Err(Error::MayBeTwoOrders { id: answer.id, asset: cx.symbol(group) }.into());
    }
    found.pop().or_else(|| ended.get().cloned()).ok_or_else(|| none_open(client_id))
}

pub async fn cancel_by_client_id(cx: &Context, named: ByClientId) -> Result<TakenBack> {
    let (client_id, cancel) = (parse(&named.client_id)?, named.action(cx).await?);
    let result = match named.market {
        Some(_) => cx.client.act(cx.trader()?, cancel, Options::default()).await,
        None => Ok(cancel_anywhere(cx, client_id, &cancel).await?),
    };
    cx.show(result).await
}

pub async fn reduce_by_client_id(cx: &Context, it: ReductionByClientId) -> Result<TakenBack> {
    let (client_id, mut units) = (parse(&it.client_id)?, cx.market(&it.market, None).await?);
    loop {
        let (market, lots) = (units.id, units.size.parse(&it.amount)?);
        let order = NamedOrder::new(client_id, Some(market)).into();
        let result = cx
            .client
            .act(cx.trader()?, Action::ReduceNamed { order, lots }, Options::default())
            .await;
        match result {
            Err(Error::Refused { reason: Reason::WrongMarket, .. }) => {
                match cx.successor(&it.market, &units).await {
                    Some(next) => units = next,
                    None => return cx.show(result).await,
                }
            }
            result => return cx.show(result).await,
        }
    }
}
