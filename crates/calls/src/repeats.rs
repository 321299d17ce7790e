//! That a call was not sent says nothing of an earlier try, which then answers for it. An earlier try
//! is an action of this client that has no outcome, and has the call's client id and the terms it states.

use crate::context::{Context, parse, parse_some};
use crate::edits::OrderEdit;
use crate::failure::{Code, Failure, Result};
use crate::placing::{NewOrder, fee_of};
use crate::trading::{Payment, Sweep, Take, payee};
use crate::units::Units;
use harbourline_client::pricing;
use harbourline_types::{Action, ActionId, GroupId, Limit};

given! {
    pub struct OfTry {
        pub client_id: String,
        pub market: String,
        pub is_edit: bool,
    }
}

/// A call that may have a client id.
pub trait Named: Sync {
    fn client_id(&self) -> &Option<String>;

    /// Whether it may have signed `first` in `group`, as far as that is known with no read.
    fn may_have_signed(&self, cx: &Context, group: GroupId, first: &Action) -> bool;

    fn memo(&self) -> &Option<String> {
        &None
    }
}

/// Runs the `work` of a `call`.
pub async fn as_repeat<T>(
    cx: &Context,
    call: &dyn Named,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    parse_some::<harbourline_types::ClientId>(call.client_id())?;
    match work.await {
        Err(failure) => Err(unless_under_way(cx, call, failure).await),
        done => done,
    }
}

pub async fn unless_under_way(cx: &Context, call: &dyn Named, failure: Failure) -> Failure {
    if matches!(failure.code, Code::Unavailable | Code::NotSent)
        && let (Ok(trader), Ok(Some(client_id))) = (cx.trader(), parse_some(call.client_id()))
        && let tries = cx.client.tries_under_way(trader, client_id).await
        && let Some((first, ..)) = tries.iter().find(|(id, action, memo)| {
            call.may_have_signed(cx, id.group, action) && parse_some(call.memo()) == Ok(*memo)
        })
    {
        return failure.leaving_open(*first, "has this client id and ");
    }
    failure
}

/// For a host's call that has yet to learn its terms, such as which order it replaces.
pub async fn fetch_try_under_way(cx: &Context, call: OfTry) -> Result<Option<String>> {
    let tries = cx.client.tries_under_way(cx.trader()?, parse(&call.client_id)?).await;
    let is_it = |(_, first, _): &(ActionId, Action, _)| {
        matches!(first, Action::Place(it) if it.replaces.is_some() == call.is_edit
            && is_in(cx, &it.limit, &call.market))
    };
    Ok(tries.into_iter().find(is_it).map(|it| it.0.to_string()))
}

/// A first try may have been in an earlier market of that name.
fn is_in(cx: &Context, limit: &Limit, market: &str) -> bool {
    let units = cx.genesis.find_market(market).ok().and_then(|it| cx.units(it.0).ok());
    units.is_some_and(|it| cx.is_named(limit.market, &it.name))
}

/// An amount and a price, where they are stated.
type Stated<'a> = (Option<&'a String>, Option<&'a String>);

fn has_size_and_price(cx: &Context, limit: &Limit, (amount, price): Stated) -> bool {
    cx.units(limit.market).is_ok_and(|units| {
        amount.is_none_or(|it| units.size.parse(it).is_ok_and(|it| it == limit.lots))
            && price.is_none_or(|it| units.price.parse(it).is_ok_and(|it| it == limit.price))
    })
}

impl Named for NewOrder {
    fn client_id(&self) -> &Option<String> {
        &self.client_id
    }

    fn may_have_signed(&self, cx: &Context, _: GroupId, first: &Action) -> bool {
        let Action::Place(first) = first else { return false };
        let is_same = |units: &Units| {
            let again = self.order(units, None).ok()?;
            let cost = self.cost.as_ref().map(|it| units.quote.parse(it)).transpose().ok()?;
            Some(match self.price {
                Some(_) => again == *first,
                None => pricing::is_same_market_order(first, &again, units.pair, cost),
            })
        };
        is_in(cx, &first.limit, &self.market)
            && cx.units(first.limit.market).is_ok_and(|units| is_same(&units) == Some(true))
    }
}

impl Named for OrderEdit {
    fn client_id(&self) -> &Option<String> {
        &self.client_id
    }

    fn may_have_signed(&self, cx: &Context, group: GroupId, first: &Action) -> bool {
        let (Action::Place(first), Ok(old)) = (first, parse::<ActionId>(&self.id)) else {
            return false;
        };
        // An id that is not known to be an order's may be a retry's, and stand for another.
        let may_stand_for = |id| id == old || cx.terms_of(old).is_none() && group == old.group;
        first.replaces.is_some_and(may_stand_for)
            && self.with_options(first.clone()).is_ok_and(|again| again == *first)
            && has_size_and_price(cx, &first.limit, (self.amount.as_ref(), self.price.as_ref()))
    }
}

impl Named for Take {
    fn client_id(&self) -> &Option<String> {
        &self.client_id
    }

    fn may_have_signed(&self, cx: &Context, _: GroupId, first: &Action) -> bool {
        matches!(first, Action::Take { limit, offer, fee } if parse(&self.offer) == Ok(*offer)
            && fee_of(&self.fee) == Ok(*fee)
            && has_size_and_price(cx, limit, (Some(&self.amount), Some(&self.price))))
    }
}

impl Named for Sweep {
    fn client_id(&self) -> &Option<String> {
        &self.client_id
    }

    fn may_have_signed(&self, cx: &Context, _: GroupId, first: &Action) -> bool {
        matches!(first, Action::Sweep { legs, fee } if legs.len() == self.legs.len()
        && fee_of(&self.fee) == Ok(*fee)
        && legs.iter().zip(&self.legs).all(|(leg, it)| {
            leg.limit.side == it.side.into()
                && is_in(cx, &leg.limit, &it.market)
                && has_size_and_price(cx, &leg.limit, (Some(&it.amount), Some(&it.price)))
                && it.offers.iter().flatten().map(|it| parse(it).ok()).eq(leg.offers.iter().copied().map(Some))
        }))
    }
}

impl Named for Payment {
    fn client_id(&self) -> &Option<String> {
        &self.client_id
    }

    fn memo(&self) -> &Option<String> {
        &self.memo
    }

    fn may_have_signed(&self, cx: &Context, group: GroupId, first: &Action) -> bool {
        matches!(*first, Action::Transfer { to, amount } if payee(&self.to) == Ok(to)
            && cx.genesis.find_asset(&self.asset).is_ok_and(|it| it.0 == group)
            && cx.genesis[group].scale().parse(&self.amount) == Ok(amount))
    }
}
