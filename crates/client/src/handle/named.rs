//! Cancels and reductions by client id, which reach an order whichever try placed it (O9).

use super::{Client, Error};
use crate::{Answer, Effect, Options, SubmitError, Trader};
use harbourline_types::{
    Action, ClientId, Fate, GroupId, Lots, MarketId, NamedOrder, Reason, Record,
};
use tokio::task::JoinSet;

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

    /// An id that this client has signed under a client id may be a retry's, so a miss goes on by that.
    pub(super) async fn take_back(
        &self,
        trader: &Trader,
        action: Action,
        options: Options,
    ) -> Result<Answer, Error> {
        let Some(id) = action.taken_back() else {
            return self.take_back_named(trader, action, options).await;
        };
        let result = self.act_in_time(trader, action.clone(), options).await;
        if action.is_bar() || !has_missed(&result) {
            return result;
        }
        let Some(order) = self.call(move |hub| hub.tries.named(id)).await? else { return result };
        let named = match action.reduction() {
            Some((market, lots)) => Action::ReduceNamed {
                order: NamedOrder { market: Some(market), ..order }.into(),
                lots,
            },
            None => Action::CancelNamed { order: order.into() },
        };
        let second = self.take_back_in(trader, named, Options::in_group(id.group)).await;
        if has_missed(&second) { result } else { second }
    }

    /// With no group in `options`, it goes to both of its market's, and the first to find the order answers.
    async fn take_back_named(
        &self,
        trader: &Trader,
        action: Action,
        options: Options,
    ) -> Result<Answer, Error> {
        let market = action.named_order().and_then(|order| self.genesis.market(order.market?));
        let groups = match (options.group, market) {
            (Some(group), _) => vec![group],
            (None, Some(market)) => vec![market.base, market.quote],
            (None, None) => return Err(SubmitError::UnknownGroup.into()),
        };
        let mut calls = JoinSet::new();
        for group in groups {
            let (client, trader, action) = (self.clone(), trader.clone(), action.clone());
            let options = Options { group: Some(group), ..options };
            calls.spawn(async move { client.take_back_in(&trader, action, options).await });
        }
        let mut others = Vec::new();
        while let Some(Ok(result)) = calls.join_next().await {
            if result.is_ok() && !has_missed(&result) {
                calls.detach_all();
                return result;
            }
            others.push(result);
        }
        // Only both groups' word says that there is none.
        let telling = |result: &Result<Answer, Error>| match result {
            Err(Error::Refused { reason: Reason::UnknownClientId, .. }) => 0,
            _ if has_missed(result) => 1,
            Err(Error::Refused { .. }) => 2,
            _ => 3,
        };
        others.into_iter().max_by_key(telling).unwrap_or(Err(Error::Closed))
    }

    /// A try that this client has yet to sign would cite the refusal, so each is taken back by its id.
    async fn take_back_in(
        &self,
        trader: &Trader,
        action: Action,
        options: Options,
    ) -> Result<Answer, Error> {
        let (named, group): (&NamedOrder, GroupId) =
            action.named_order().zip(options.group).ok_or(SubmitError::UnknownGroup)?;
        let (own, client_id) = (trader.clone(), named.client_id);
        let tries = self.call(move |hub| hub.tries.under(&own, group, client_id)).await?;
        let result = self.act_in_time(trader, action.clone(), options).await;
        if let Err(Error::Refused { reason: Reason::UnknownClientId, .. }) = result {
            for id in tries {
                let bar = self.act_in_time(trader, Action::bar(id), Options::default()).await?;
                if !matches!(
                    bar.record,
                    Record::NothingToCancel { fate: Fate::NotYet | Fate::Never, .. }
                ) {
                    return self.act_in_time(trader, action, options).await;
                }
            }
        }
        result
    }
}
