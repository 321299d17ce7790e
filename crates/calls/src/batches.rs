//! Several actions in one call. Each succeeds or fails by itself, and one group's run in order.

use crate::answers::{Answer, Outcome};
use crate::context::{Context, parse, parse_some};
use crate::edits::{OrderEdit, Reduction};
use crate::failure::{Code, Failure, Result};
use crate::names::ByClientId;
use crate::placing::NewOrder;
use crate::shapes::{ById, Side};
use crate::trading::{Payment, Signable, Take, cancel};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use harbourline_client::{Options, Sent, rt};
use harbourline_types::{Action, ActionId, GroupId};
use std::collections::BTreeMap;
use std::time::Duration;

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
    fn client_id(&self) -> &Option<String> {
        match self {
            Step::CreateOrder(it) => &it.client_id,
            Step::EditOrder(OrderEdit { client_id, .. })
            | Step::Take(Take { client_id, .. })
            | Step::Transfer(Payment { client_id, .. }) => client_id,
            _ => &None,
        }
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

pub async fn batch(cx: &Context, Batch { actions: steps }: Batch) -> Result<Vec<Outcome>> {
    let cx = &cx.in_turn(&None).await?;
    cx.trader()?;
    steps.iter().try_for_each(|step| cx.note_name(step.client_id()))?;
    let mut entries = Vec::new();
    for (position, step) in steps.iter().enumerate() {
        entries.push(Entry { position, step, action: step.action(cx).boxed().shared() });
    }
    let prepared = Vec::from_iter(entries.iter().map(|it| it.action.clone()));
    let is_together = rt::timeout(TOGETHER_FOR, join_all(prepared)).await.is_ok();
    let mut lanes = BTreeMap::<_, Vec<Entry>>::new();
    let mut by_name = Vec::new();
    for entry in entries {
        let is_ready_cancel = match entry.action.peek() {
            Some(Err(failure)) if failure.code == Code::BadRequest => return Err(failure.clone()),
            Some(Ok((action, _))) => action.is_protective(),
            _ => false,
        };
        if let Step::CancelOrderByClientId(named) = entry.step {
            by_name.push(cancel_by_name(cx, named).map(move |it| (entry.position, it)));
            continue;
        }
        let lane = (!is_together).then(|| (entry.step.group(cx), is_ready_cancel));
        lanes.entry(lane).or_default().push(entry);
    }
    let lanes = Vec::from_iter(lanes.into_values().map(|lane| send(cx, lane)));
    let (lanes, mut all) = tokio::join!(join_all(lanes), join_all(by_name));
    all.extend(lanes.into_iter().flatten());
    all.sort_by_key(|(position, _)| *position);
    Ok(all.into_iter().map(|(_, outcome)| outcome).collect())
}

/// It must first learn which group has its order, so it shares no request.
async fn cancel_by_name(cx: &Context, named: &ByClientId) -> Outcome {
    let result = Box::pin(crate::names::cancel_by_client_id(cx, named.clone())).await;
    result.map_or_else(Outcome::Error, |it| Outcome::Answer(Answer::TakenBack(it)))
}

async fn send(cx: &Context, lane: Vec<Entry<'_>>) -> Vec<(usize, Outcome)> {
    let prepared = join_all(Vec::from_iter(lane.iter().map(|it| it.action.clone()))).await;
    let ready = Vec::from_iter(prepared.iter().flatten().cloned());
    let sent: Result<_> = async { Ok(cx.client.send(cx.trader()?, ready).await?) }.await;
    let mut sent = sent.map(Vec::into_iter);
    let mut outcomes = Vec::new();
    for (entry, prepared) in lane.iter().zip(prepared) {
        let sent = prepared.and_then(|(action, _)| {
            let next = sent.as_mut().map_err(|failure| failure.clone())?.next();
            Ok((next.ok_or(harbourline_client::Error::Closed)??, action))
        });
        let position = entry.position;
        outcomes.push(outcome(cx, entry.step, sent).map(move |it| (position, it)));
    }
    join_all(outcomes).await
}

async fn outcome(cx: &Context, step: &Step, sent: Result<(Sent, Action), Failure>) -> Outcome {
    let (sent, signed) = match sent {
        Ok(sent) => sent,
        Err(mut failure) => {
            if let Ok(Some(client_id)) = parse_some(step.client_id()) {
                cx.weigh_unsent(client_id, &mut failure).await;
            }
            return Outcome::Error(failure);
        }
    };
    let (id, result) = (sent.id, sent.answer().await);
    let shown = match step {
        Step::CreateOrder(new) => new.finish(cx, &signed, result).await,
        _ => cx.show(result).await,
    };
    shown.map(Outcome::Answer).unwrap_or_else(|mut failure| {
        cx.weigh_for(id, &mut failure);
        Outcome::Error(failure)
    })
}
