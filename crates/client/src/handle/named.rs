//! Cancels and reductions by client id, which reach an order whichever try placed it (O9).

use super::{Client, Error};
use crate::rt::timeout;
use crate::{Answer, Effect, Options, SubmitError, Trader};
use futures_util::future::join_all;
use harbourline_types::{
    Action, ActionId, ClientId, Fate, GroupId, Limit, Lots, MarketId, NamedOrder, Query, Reading,
    Reason, Record, Which,
};
use std::{pin::pin, time::Duration};

/// How long a cancel waits for one group, once the other has shown that it has no such order.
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
        if let Err(Error::RanAs { first, .. }) = result {
            let options = Options { client_id: None, first_tried: None, ..options };
            result = self.act_in_time(trader, action.taking_back(first), options).await;
        }
        if action.is_bar() || !has_missed(&result) {
            return result;
        }
        let Some(tried) = self.call(move |hub| hub.tries.named(id)).await? else { return result };
        // One that has arrived is no retry, or the group would have named its first try.
        let fate = match &result {
            Ok(Answer { record: Record::NothingToCancel { fate, .. }, .. }) => Some(fate.clone()),
            _ => self.reading_as(trader).fate_alone(id).await.ok().map(|it| it.value),
        };
        if matches!(fate, Some(Fate::Answered { .. })) {
            return result;
        }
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

    /// With no group in `options`, it goes to its market's in turn, until one finds the order. If either
    /// could not be read, it goes to both at once.
    pub(super) async fn take_back_named(
        &self,
        trader: &Trader,
        action: Action,
        options: Options,
    ) -> Result<Answer, Error> {
        let (groups, unread) = match (options.group, action.named_order()) {
            (Some(group), _) => (vec![group], Vec::new()),
            (None, Some(named)) => self.possible_holders(trader, named).await?,
            (None, None) => return Err(SubmitError::UnknownGroup.into()),
        };
        let send_to = |group| {
            self.take_back_in(trader, action.clone(), Options { group: Some(group), ..options })
        };
        let mut others = Vec::new();
        for round in groups.chunks(if unread.is_empty() { 1 } else { groups.len() }) {
            let results = join_all(Vec::from_iter(round.iter().copied().map(send_to))).await;
            if let Some(told) = self.what_was_found(round, &results, &unread) {
                return told;
            }
            others.extend(results);
        }
        let has_none = |result: &Result<_, _>| has_missed(result) && !names_an_order(result);
        if options.group.is_none() && action.reduction().is_none() && others.iter().all(has_none) {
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

    /// What to tell if any of `groups` has found an order. That is a plain success only if none of the
    /// `unread` ones may have another.
    fn what_was_found(
        &self,
        groups: &[GroupId],
        results: &[Result<Answer, Error>],
        unread: &[GroupId],
    ) -> Option<Result<Answer, Error>> {
        let mut found = results.iter().filter(|it| !has_missed(it)).flatten();
        let answer = found.next()?;
        if let Some(second) = found.next() {
            return Some(Err(Error::TookBackTwo(answer.id, second.id)));
        }
        let is_silent = |(group, result): &(&GroupId, &Result<Answer, Error>)| {
            unread.contains(group)
                && !has_missed(result)
                && result.as_ref().is_err_and(|it| !it.lacks_grant())
        };
        Some(match groups.iter().zip(results).find(is_silent) {
            Some((group, _)) => {
                let asset = self.genesis[*group].symbol.to_string();
                Err(Error::MayBeTwoOrders { id: answer.id, asset })
            }
            None => Ok(answer.clone()),
        })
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

    /// Each asset has its own client ids, so both of a market's groups may have an order under one.
    /// While that may be so, each has as long to say as it takes to be out of reach. Gives both, the
    /// likelier first, and then those that have not said.
    async fn possible_holders(
        &self,
        trader: &Trader,
        named: &NamedOrder,
    ) -> Result<(Vec<GroupId>, Vec<GroupId>), Error> {
        let assets = |market| self.genesis.market(market).map(|pair| (pair.base, pair.quote));
        let (base, quote) = named.market.and_then(assets).ok_or(SubmitError::UnknownGroup)?;
        let own = &self.reading_as(trader).explaining_after(self.explain_after);
        let held_in = |group: GroupId| async move {
            let which = Which::Named { signer: trader.signer, client_id: named.client_id.into() };
            let query = Query::Orders { owner: trader.owner, which };
            let is_meant = |limit: Limit| {
                assets(limit.market) == Some((base, quote))
                    && named.price.is_none_or(|price| price == limit.price)
            };
            let read = own.read_as((group, query), |reading| match reading {
                Reading::Orders(orders) => Some(orders.into_iter().map(|order| order.open)),
                _ => None,
            });
            let mut orders = read.await?.value;
            Ok::<_, Error>(orders.find(|order| is_meant(order.limit)).map(|order| order.id))
        };
        let after = async |has_none: bool, second| match has_none {
            true => timeout(LOOK_WITHIN, second).await.unwrap_or(Err(Error::Timeout)),
            false => second.await,
        };
        let (mut in_base, mut in_quote) = (pin!(held_in(base)), pin!(held_in(quote)));
        let found = tokio::select! {
            ask = &mut in_base => (ask.clone(), after(matches!(ask, Ok(None)), in_quote).await),
            bid = &mut in_quote => (after(matches!(bid, Ok(None)), in_base).await, bid),
        };
        // A key that may not read can still cancel, and brokers shed reads before cancels.
        let is_denied = |error: &Error| matches!(error, Error::Unserved(_) | Error::Unconfirmed);
        let unread = [found.0.is_err().then_some(base), found.1.is_err().then_some(quote)];
        let unread = Vec::from_iter(unread.into_iter().flatten());
        match found {
            (Ok(Some(ask)), Ok(Some(bid))) => Err(Error::TwoOrders { ask, bid }),
            (Err(one), Err(other)) if !is_denied(&one) && !is_denied(&other) => Err(one),
            (_, Ok(Some(_))) => Ok((vec![quote, base], unread)),
            _ => Ok((vec![base, quote], unread)),
        }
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
