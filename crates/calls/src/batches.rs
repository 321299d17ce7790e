//! Several actions in one call. Each succeeds or fails by itself, and one group's run in order.
//! Only a cancel may go ahead of a step that has to wait.

use crate::answers::{Answer, Outcome};
use crate::context::{Context, parse};
use crate::edits::{OrderEdit, Reduction};
use crate::failure::{Code, Failure, Result};
use crate::names::ByClientId;
use crate::placing::NewOrder;
use crate::repeats::{Named, unless_under_way};
use crate::shapes::{ById, Side};
use crate::trading::{Payment, Signable, Take, cancel};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all, ready};
use harbourline_client::{Options, Sent, rt};
use harbourline_types::{ActionId, ClientId, GroupId};
use std::time::Duration;
use tokio::sync::oneshot;

/// For this long a batch is kept together, so that bad input in it sends nothing. After that, a look-up
/// holds up only its own group's orders and transfers.
const TOGETHER_FOR: Duration = Duration::from_secs(1);

given! {
    /// One action of a batch.
    pub enum Step {
        CreateOrder(Box<NewOrder>),
        EditOrder(OrderEdit),
        ReduceOrder(Reduction),
        CancelOrder(ById),
        CancelOrderByClientId(ByClientId),
        Take(Take),
        Transfer(Payment),
    }

    pub struct Batch {
        pub actions: Vec<Step>,
    }

    pub struct NewOrders {
        pub orders: Vec<NewOrder>,
    }
}

impl Step {
    fn named(&self) -> Option<&dyn Named> {
        match self {
            Step::CreateOrder(it) => Some(&**it),
            Step::EditOrder(it) => Some(it),
            Step::Take(it) => Some(it),
            Step::Transfer(it) => Some(it),
            _ => None,
        }
    }

    fn client_id(&self) -> Option<&String> {
        self.named()?.client_id().as_ref()
    }

    async fn action(&self, cx: &Context) -> Result<Signable> {
        match self {
            Step::CreateOrder(it) => it.action(cx).await,
            Step::EditOrder(it) => it.action(cx).await,
            Step::ReduceOrder(it) => it.action(cx).await,
            Step::CancelOrder(it) => cancel(cx, &it.id).await,
            Step::CancelOrderByClientId(it) => Ok((it.action(cx).await?, Options::default())),
            Step::Take(it) => it.action(cx).await,
            Step::Transfer(it) => it.action(cx).await,
        }
    }

    /// Where it will go, if that is known with no look-up.
    fn group(&self, cx: &Context) -> Option<GroupId> {
        let paying = |market: &str, side: Side| {
            let market = cx.genesis.find_market(market).ok()?.0;
            Some(cx.genesis.market(market)?.paying_group(side.into()))
        };
        match self {
            Step::CreateOrder(it) => paying(&it.market, it.side),
            Step::Take(it) => paying(&it.market, it.side),
            Step::EditOrder(OrderEdit { id, .. })
            | Step::ReduceOrder(Reduction { id, .. })
            | Step::CancelOrder(ById { id }) => Some(parse::<ActionId>(id).ok()?.group),
            Step::Transfer(it) => {
                cx.genesis.groups().find(|group| cx.symbol(*group).eq_ignore_ascii_case(&it.asset))
            }
            Step::CancelOrderByClientId(_) => None,
        }
    }
}

/// A step on its way to an action.
struct Entry<'a> {
    position: usize,
    step: &'a Step,
    action: Shared<BoxFuture<'a, Result<Signable>>>,
}

pub async fn create_orders(cx: &Context, NewOrders { orders }: NewOrders) -> Result<Vec<Outcome>> {
    let actions = orders.into_iter().map(|it| Step::CreateOrder(it.into())).collect();
    batch(cx, Batch { actions }).await
}

/// Steps that are sent together, once the parts that they come `after` have ended.
struct Part<'a> {
    /// `None` for a batch that goes whole, and where the group is not known.
    group: Option<GroupId>,
    after: Vec<usize>,
    entries: Vec<Entry<'a>>,
}

impl Part<'_> {
    fn by_name(&self) -> Option<&ByClientId> {
        match self.entries.first()?.step {
            Step::CancelOrderByClientId(named) => Some(named),
            _ => None,
        }
    }

    /// Whether it is a cancel by client id whose order may be in `group`.
    fn may_cancel_in(&self, cx: &Context, group: Option<GroupId>) -> bool {
        self.by_name().is_some_and(|named| {
            let market = named.market.as_ref().and_then(|it| cx.genesis.find_market(it).ok());
            let pair = market.and_then(|it| cx.genesis.market(it.0));
            pair.zip(group).is_none_or(|(pair, group)| [pair.base, pair.quote].contains(&group))
        })
    }
}

fn positions<T>(all: &[T], is_wanted: impl Fn(&T) -> bool) -> Vec<usize> {
    (0..all.len()).filter(|at| is_wanted(&all[*at])).collect()
}

/// Fails each market order that still waits for its book, if a later step of its group is ready and has
/// no part in that market. That step may neither pass it, nor wait for another group.
fn drop_unpriced(cx: &Context, entries: &mut [Entry]) {
    for at in 0..entries.len() {
        let (entry, later) = (&entries[at], &entries[at + 1..]);
        let Step::CreateOrder(order) = entry.step else { continue };
        let market = cx.genesis.find_market(&order.market).ok().map(|it| it.0);
        let is_held_up = |it: &Entry| {
            it.step.group(cx) == entry.step.group(cx)
                && matches!(it.action.peek(), Some(Ok((action, _)))
                    if !action.is_protective() && action.limits().all(|it| Some(it.market) != market))
        };
        if order.price.is_none() && entry.action.peek().is_none() && later.iter().any(is_held_up) {
            let why = "its book could not be read within a second, and later actions waited for it";
            entries[at].action = ready(Err(Code::Unavailable.because(why))).boxed().shared();
            _ = entries[at].action.clone().now_or_never();
        }
    }
}

/// A group's first part goes at once. It has the steps before any that must wait, and the ready cancels.
fn divide<'a>(cx: &Context, entries: Vec<Entry<'a>>, is_whole: bool) -> Vec<Part<'a>> {
    let mut parts = Vec::<Part>::new();
    for entry in entries {
        if let Step::CancelOrderByClientId(named) = entry.step {
            let has_id = |it: &Entry| it.step.client_id() == Some(&named.client_id);
            let after = positions(&parts, |it| it.entries.iter().any(has_id));
            parts.push(Part { group: None, after, entries: vec![entry] });
            continue;
        }
        let group = entry.step.group(cx).filter(|_| !is_whole);
        let mut own = positions(&parts, |it| it.group == group && it.by_name().is_none());
        if own.is_empty() {
            own.push(parts.len());
            parts.push(Part { group, after: Vec::new(), entries: Vec::new() });
        }
        let (first, last, ready) = (own[0], own[own.len() - 1], entry.action.peek());
        let mut after = positions(&parts, |it| it.may_cancel_in(cx, group));
        if matches!(ready, Some(Ok((action, _))) if action.is_protective()) {
            parts[first].entries.push(entry);
        } else if (ready.is_some() || last != first)
            && after.iter().all(|it| parts[last].after.contains(it))
        {
            parts[last].entries.push(entry);
        } else {
            after.push(last);
            parts.push(Part { group, after, entries: vec![entry] });
        }
    }
    parts
}

pub async fn batch(cx: &Context, Batch { actions: steps }: Batch) -> Result<Vec<Outcome>> {
    let cancels_by_name = steps.iter().any(|it| matches!(it, Step::CancelOrderByClientId(_)));
    let cx = &if cancels_by_name { cx.in_own_turn().await? } else { cx.in_turn().await? };
    cx.trader()?;
    for client_id in steps.iter().filter_map(Step::client_id) {
        parse::<ClientId>(client_id)?;
    }
    let mut entries = Vec::new();
    for (position, step) in steps.iter().enumerate() {
        entries.push(Entry { position, step, action: step.action(cx).boxed().shared() });
    }
    let is_together = rt::timeout(TOGETHER_FOR, prepare(&entries)).await.is_ok();
    for entry in &entries {
        if let Some(Err(failure @ Failure { code: Code::BadRequest, .. })) = entry.action.peek() {
            return Err(failure.clone());
        }
    }
    drop_unpriced(cx, &mut entries);
    let (mut ends, mut runs) = (Vec::<Shared<oneshot::Receiver<()>>>::new(), Vec::new());
    for part in divide(cx, entries, is_together && !cancels_by_name) {
        let earlier = join_all(Vec::from_iter(part.after.iter().map(|at| ends[*at].clone())));
        let (ended, end) = oneshot::channel();
        ends.push(end.shared());
        runs.push(async move {
            tokio::join!(earlier, prepare(&part.entries));
            let outcomes = match part.by_name() {
                Some(named) => vec![(part.entries[0].position, cancel_by_name(cx, named).await)],
                None if part.entries.is_empty() => Vec::new(),
                None => send(cx, part.entries).await,
            };
            _ = ended.send(());
            outcomes
        });
    }
    let mut all = Vec::from_iter(join_all(runs).await.into_iter().flatten());
    all.sort_by_key(|(position, _)| *position);
    Ok(all.into_iter().map(|(_, outcome)| outcome).collect())
}

async fn prepare(entries: &[Entry<'_>]) -> Vec<Result<Signable>> {
    join_all(Vec::from_iter(entries.iter().map(|it| it.action.clone()))).await
}

/// It must first learn which group has its order, so it shares no request.
async fn cancel_by_name(cx: &Context, named: &ByClientId) -> Outcome {
    let result = Box::pin(crate::names::cancel_by_client_id(cx, named.clone())).await;
    result.map_or_else(Outcome::Error, |it| Outcome::Answer(Answer::TakenBack(it)))
}

async fn send(cx: &Context, lane: Vec<Entry<'_>>) -> Vec<(usize, Outcome)> {
    let prepared = prepare(&lane).await;
    let ready = Vec::from_iter(prepared.iter().flatten().cloned());
    let sent: Result<_> = async { Ok(cx.client.send(cx.trader()?, ready).await?) }.await;
    let mut sent = sent.map(Vec::into_iter);
    let mut outcomes = Vec::new();
    for (entry, prepared) in lane.iter().zip(prepared) {
        let sent = prepared.and_then(|signed| {
            let next = sent.as_mut().map_err(|failure| failure.clone())?.next();
            Ok((next.ok_or(harbourline_client::Error::Closed)??, signed))
        });
        let position = entry.position;
        outcomes.push(outcome(cx, entry.step, sent).map(move |it| (position, it)));
    }
    join_all(outcomes).await
}

async fn outcome(cx: &Context, step: &Step, sent: Result<(Sent, Signable)>) -> Outcome {
    let (sent, signed, trader) = match (sent, cx.trader(), step.named()) {
        (Ok((sent, signed)), Ok(trader), _) => (sent, signed, trader),
        (Err(failure), _, Some(call)) => {
            return Outcome::Error(unless_under_way(cx, call, failure).await);
        }
        (Err(failure), ..) | (_, Err(failure), _) => return Outcome::Error(failure),
    };
    let (id, result) = (sent.id, sent.answer().await);
    let result = Box::pin(cx.client.follow_up(trader, signed.clone(), result)).await;
    let shown = match step {
        Step::CreateOrder(new) => new.finish(cx, &signed.0, result).await,
        _ => cx.show(result).await,
    };
    shown.map(Outcome::Answer).unwrap_or_else(|mut failure| {
        cx.weigh_for(id, &mut failure);
        Outcome::Error(failure)
    })
}
