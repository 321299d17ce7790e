//! Cancels and reductions by client id, which reach an order whichever try placed it (O9).

use super::{Client, Error, tries::name_of_order};
use crate::rt::timeout;
use crate::{Answer, Effect, Options, SubmitError, Trader, may_be_repeat};
use futures_util::FutureExt;
use futures_util::future::{join_all, select_all};
use harbourline_types::{
    Action, ActionId, ClientId, Fate, GroupId, Limit, Lots, MarketId, NamedOrder, OrderDetail,
    Query, Reading, Reason, Record, Which, limits,
};
use std::time::Duration;

/// How long a read has before its group is also asked by an action, and how long a cancel waits for a
/// group in which no second order is to be expected.
const LOOK_WITHIN: Duration = Duration::from_secs(1);

/// Whether a cancel or a reduction has found no open order.
fn has_missed(result: &Result<Answer, Error>) -> bool {
    match result {
        Ok(answer) => matches!(answer.facts.effect, Effect::NothingToCancel { .. }),
        Err(error) => matches!(
            error,
            Error::Refused { reason: Reason::NothingToReplace | Reason::UnknownClientId, .. }
        ),
    }
}

/// Whether a miss says which order had the client id.
fn names_an_order(result: &Result<Answer, Error>) -> bool {
    matches!(result, Ok(Answer { record: Record::NothingToCancel { .. }, .. }))
}

impl Client {
    /// Cancels the order in `market` to which the trader's key has given `client_id`. Use it after a
    /// timeout, since the order may have the id of an earlier try. After a refusal as
    /// [`Reason::UnknownClientId`], no try that is on its way can run.
    pub async fn cancel_by_client_id(
        &self,
        trader: &Trader,
        client_id: ClientId,
        market: MarketId,
    ) -> Result<Answer, Error> {
        let order = NamedOrder::new(client_id, Some(market)).into();
        self.act(trader, Action::CancelNamed { order }, Options::default()).await
    }

    /// The same for [`Client::reduce`]. An order that has yet to arrive is barred, and not reduced.
    pub async fn reduce_by_client_id(
        &self,
        trader: &Trader,
        client_id: ClientId,
        market: MarketId,
        lots: Lots,
    ) -> Result<Answer, Error> {
        let order = NamedOrder::new(client_id, Some(market)).into();
        self.act(trader, Action::ReduceNamed { order, lots }, Options::default()).await
    }

    /// The order's id may be a retry's. A group names the first try of one that it has had. It knows
    /// nothing of any other, so if this client has signed that, a miss goes on by its client id.
    pub(super) async fn unless_retry(
        &self,
        trader: &Trader,
        (action, options): (Action, Options),
        mut result: Result<Answer, Error>,
    ) -> Result<Answer, Error> {
        let Some(id) = action.taken_back() else { return result };
        // That first try may be an edit that has left its old offer in place (D12).
        let mut named = vec![id];
        while let Err(Error::RanAs { first, .. }) = result
            && !named.contains(&first)
        {
            named.push(first);
            let options = Options { client_id: None, first_tried: None, ..options };
            result = self.act_in_time(trader, action.taking_back(first), options).await;
        }
        if action.is_bar() || !has_missed(&result) {
            return result;
        }
        let tried = self.call(move |hub| hub.tries.named(id)).await?;
        if tried.is_none() && !may_be_repeat(id) {
            return result;
        }
        // One that has arrived is no retry, or the group would have named its first try.
        let own = self.reading_as(trader);
        let fate = match &result {
            Ok(Answer { record: Record::NothingToCancel { fate, .. }, .. }) => Some(fate.clone()),
            _ => own.fate_alone(id).await.ok().map(|it| it.value),
        };
        let tried = match (fate, tried) {
            (Some(Fate::Answered { .. }), _) | (Some(Fate::Pending { .. }), None) => return result,
            (_, Some(tried)) => tried,
            (_, None) => {
                return match own.may_have_open_first_try(trader, id).await {
                    // A key that may not read gets only its group's word on this id.
                    Err(error) if error.is_private() => result,
                    Ok(false) => result,
                    _ => Err(Error::MayBeRetry(id)),
                };
            }
        };
        let order = NamedOrder::new(tried.client_id, Some(tried.order.limit.market));
        let named = match action.reduction() {
            Some((market, lots)) => Action::ReduceNamed {
                order: NamedOrder { market: Some(market), ..order }.into(),
                lots,
            },
            None => Action::CancelNamed { order: order.into() },
        };
        let options = Options { same_as: Some(tried.fingerprint), ..Options::in_group(id.group) };
        let second = self.take_back_in(trader, named, options).await;
        if has_missed(&second) { result } else { second }
    }

    /// Whether `id` never ran, and an open order with a client id is old enough to be its first try.
    async fn may_have_open_first_try(&self, trader: &Trader, id: ActionId) -> Result<bool, Error> {
        let may_be_first = |it: &OrderDetail| it.client_id.is_some() && it.placed_at <= id.admit_by;
        let mut after = None;
        loop {
            let page = self
                .details((id.group, trader), Which::Page { after, limit: limits::MAX_PAGE })
                .await?;
            if page.iter().any(may_be_first) {
                return Ok(self.find_answer(id, None).await?.is_none());
            } else if page.len() < limits::MAX_PAGE as usize {
                return Ok(false);
            }
            after = page.last().map(|it| it.open.id);
        }
    }

    async fn details(
        &self,
        (group, trader): (GroupId, &Trader),
        which: Which,
    ) -> Result<Vec<OrderDetail>, Error> {
        let read =
            self.read_as((group, Query::Orders { owner: trader.owner, which }), |it| match it {
                Reading::Orders(orders) => Some(orders),
                _ => None,
            });
        Ok(read.await?.value)
    }

    /// The order that ran in the place of `id`, if that was a retry under its client id (O9).
    pub async fn first_try_of(
        &self,
        trader: &Trader,
        id: ActionId,
    ) -> Result<Option<ActionId>, Error> {
        // It is in no market, so it changes nothing.
        let question = Action::Reduce { order: id, market: MarketId::LAST, lots: Lots::MAX - 1 };
        match self.act_in_time(trader, question, Options::default()).await {
            Err(Error::RanAs { first, .. }) => Ok(Some(first)),
            Ok(_)
            | Err(Error::Refused {
                reason: Reason::NothingToReplace | Reason::WrongMarket, ..
            }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// With no group in `options`, it goes to its market's in turn, until one finds the order. Each asset has
    /// its own client ids, so both are first asked whether they have an order under this one.
    pub(super) async fn take_back_named(
        &self,
        trader: &Trader,
        action: Action,
        options: Options,
    ) -> Result<Answer, Error> {
        let named = action.named_order().ok_or(SubmitError::UnknownGroup)?;
        let send_to = |group| {
            self.take_back_in(trader, action.clone(), Options { group: Some(group), ..options })
        };
        if let Some(group) = options.group {
            return send_to(group).await;
        }
        let pair = named.market.and_then(|it| self.genesis.market(it));
        let groups = pair.map(|it| [it.base, it.quote]).ok_or(SubmitError::UnknownGroup)?;
        let looks = groups.map(|group| self.look_for(trader, group, named).shared());
        let (first, at, _) = select_all(looks.clone()).await;
        let (found_in, other) = (groups[at], groups[1 - at]);
        let [here, there] =
            [found_in, other].map(|it| name_of_order((trader, it, named.client_id)));
        let expects_none = match first {
            Ok(None) => true,
            Ok(Some(_)) => {
                self.call(move |hub| hub.tries.has_used(&here) && !hub.tries.has_used(&there))
                    .await?
            }
            Err(_) => false,
        };
        match expects_none {
            true => _ = timeout(LOOK_WITHIN, looks[1 - at].clone()).await,
            false => _ = looks[1 - at].clone().await,
        }
        // A key that may not read can still cancel, and brokers shed reads before cancels.
        let is_denied = |error: &Error| matches!(error, Error::Unserved(_) | Error::Unconfirmed);
        let rounds: &[&[usize]] = match [looks[0].peek(), looks[1].peek()] {
            [Some(&Ok(Some(ask))), Some(&Ok(Some(bid)))] => {
                return Err(Error::TwoOrders { ask, bid });
            }
            [Some(Err(one)), Some(Err(other))] if !is_denied(one) && !is_denied(other) => {
                return Err(one.clone());
            }
            [Some(Ok(None)), None | Some(Err(_))] | [None | Some(Err(_)), Some(Ok(None))] => {
                &[&[0, 1]]
            }
            [_, Some(Ok(Some(_)))] => &[&[1], &[0]],
            _ => &[&[0], &[1]],
        };
        let mut results: [Option<Result<Answer, Error>>; 2] = [None, None];
        for round in rounds {
            let send = |at: &usize| send_to(groups[*at]);
            for (at, result) in
                round.iter().zip(join_all(Vec::from_iter(round.iter().map(send))).await)
            {
                results[*at] = Some(result);
            }
            let found = results.each_ref().map(|it| it.as_ref().filter(|it| !has_missed(it)));
            let (answer, other) = match found {
                [Some(Ok(one)), Some(Ok(two))] => return Err(Error::TookBackTwo(one.id, two.id)),
                [Some(Ok(answer)), _] => (answer, 1),
                [_, Some(Ok(answer))] => (answer, 0),
                _ => continue,
            };
            let has_none = results[other].as_ref().is_some_and(has_missed)
                || matches!(looks[other].clone().await, Ok(None));
            let asset = self.genesis[groups[other]].symbol.to_string();
            let unsure = Error::MayBeTwoOrders { id: answer.id, asset };
            return if has_none { Ok(answer.clone()) } else { Err(unsure) };
        }
        let mut others = Vec::from_iter(results.into_iter().flatten());
        let has_none = |result: &Result<_, _>| has_missed(result) && !names_an_order(result);
        if action.reduction().is_none() && others.iter().all(has_none) {
            for result in self.cancel_sweep(trader, (&action, options), &groups).await? {
                if result.is_ok() && !has_missed(&result) {
                    return result;
                }
                others.push(result);
            }
        }
        // Only every group's word says that there is none.
        let telling = |result: &Result<Answer, Error>| match result {
            Err(Error::Refused { reason: Reason::UnknownClientId, .. }) => 0,
            _ if has_missed(result) => 1,
            Err(Error::Refused { .. }) => 2,
            Err(
                Error::Unresolved(_)
                | Error::Delayed { .. }
                | Error::Overloaded { .. }
                | Error::Conflict(_),
            ) => 4,
            _ => 3,
        };
        others.into_iter().max_by_key(telling).unwrap_or(Err(Error::Closed))
    }

    /// A sweep's client id is held by its home, which need be no part of the market that `cancel` names.
    /// Gives what the groups that were not yet `asked` say, unless that is that they have no such order.
    async fn cancel_sweep(
        &self,
        trader: &Trader,
        (cancel, options): (&Action, Options),
        asked: &[GroupId],
    ) -> Result<Vec<Result<Answer, Error>>, Error> {
        let homes = self.all_assets().await?.into_iter().filter(|it| !asked.contains(it));
        let cancel_in = |group| {
            self.take_back_in(trader, cancel.clone(), Options { group: Some(group), ..options })
        };
        let mut results = join_all(Vec::from_iter(homes.map(cancel_in))).await;
        results.retain(|result| match result {
            // One that has ended may have been in any market.
            Ok(Answer { record: Record::NothingToCancel { fate, .. }, .. }) => {
                matches!(fate, Fate::Pending { .. })
            }
            result => !matches!(result, Err(Error::Refused { .. })),
        });
        Ok(results)
    }

    /// The open order that `named` means in `group`. Where a read is denied or slow, a reduction that changes
    /// nothing asks too, since it is served whenever a cancel would be.
    async fn look_for(
        &self,
        trader: &Trader,
        group: GroupId,
        named: &NamedOrder,
    ) -> Result<Option<ActionId>, Error> {
        let own = Client {
            observer: None,
            ..self.reading_as(trader).explaining_after(self.explain_after)
        };
        let assets = |market| self.genesis.market(market).map(|pair| (pair.base, pair.quote));
        let is_meant = |limit: Limit| {
            assets(limit.market) == named.market.and_then(assets)
                && named.price.is_none_or(|price| price == limit.price)
        };
        let which = Which::Named { signer: trader.signer, client_id: named.client_id.into() };
        let read = own.details((group, trader), which).map(|orders| {
            Ok::<_, Error>(
                orders?.into_iter().find(|it| is_meant(it.open.limit)).map(|it| it.open.id),
            )
        });
        let read = read.shared();
        let ask = async {
            let question = Action::ReduceNamed { order: (*named).into(), lots: Lots::MAX - 1 };
            match own.act_in_time(trader, question, Options::in_group(group)).await {
                told if has_missed(&told) || told.as_ref().is_err_and(Error::lacks_grant) => {
                    Some(None)
                }
                told => match told.ok()?.facts.effect {
                    Effect::Reduced { order, .. } | Effect::Cancelled { order, .. } => {
                        Some(Some(order))
                    }
                    _ => None,
                },
            }
        };
        let either = async {
            if let Ok(Ok(found)) = timeout(LOOK_WITHIN, read.clone()).await {
                return Some(found);
            }
            tokio::select! {
                Ok(found) = read.clone() => Some(found),
                Some(found) = Box::pin(ask) => Some(found),
                else => None,
            }
        };
        let found = timeout(own.read_timeout, either).await.ok().flatten();
        found.map_or_else(|| read.now_or_never().unwrap_or(Err(Error::Timeout)), Ok)
    }

    async fn take_back_in(
        &self,
        trader: &Trader,
        action: Action,
        options: Options,
    ) -> Result<Answer, Error> {
        let client_id = action.named_order().map(|it| it.client_id);
        let named = options.group.zip(client_id).ok_or(SubmitError::UnknownGroup)?;
        self.act_and_bar_tries(trader, named, action, options).await
    }
}
