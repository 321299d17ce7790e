//! Edits and reductions of an open order.

use crate::answers::{Placed, TakenBack};
use crate::context::{Context, parse_some};
use crate::failure::{Code, Result, bad};
use crate::names::{self, OfOrder};
use crate::placing::{Fee, TimeInForce, fee_of};
use crate::repeats::as_repeat;
use crate::shapes::Side;
use crate::trading::Signable;
use harbourline_client::{Edit, Error, Options};
use harbourline_types::{
    self as types, Action, ActionId, ClientId, Limit, Lots, Millis, Order, Reason,
};

given! {
    /// The order goes to the back of its price, under a new id. What is not given stays.
    pub struct OrderEdit {
        pub id: String,
        /// If these are given, the order must have them.
        pub market: Option<String>,
        pub side: Option<Side>,
        pub price: Option<String>,
        /// The total size, which counts what has filled.
        pub amount: Option<String>,
        /// Offers all of `amount`, whatever has filled.
        pub full_size: Option<bool>,
        pub time_in_force: Option<TimeInForce>,
        pub expires_at: Option<Millis>,
        pub without_expiry: Option<bool>,
        pub fee: Option<Fee>,
        pub without_fee: Option<bool>,
        /// Makes the edit safe to repeat.
        pub client_id: Option<String>,
        pub first_tried: Option<Millis>,
        /// The old order's client id, which then means the new one.
        pub inherits: Option<String>,
        pub quote: Option<bool>,
    }

    /// The order keeps its id and its place.
    pub struct Reduction {
        pub id: String,
        /// If it is given, the order must be in it, and need not be read.
        pub market: Option<String>,
        /// The new size, which includes what has filled.
        pub amount: String,
    }
}

impl OrderEdit {
    fn options(&self) -> Result<Options> {
        Ok(Options {
            client_id: parse_some(&self.client_id)?,
            first_tried: self.first_tried,
            inherits: parse_some(&self.inherits)?,
            full_size: self.full_size == Some(true),
            kept_size: self.amount.is_none(),
            quote: self.quote == Some(true),
            ..Options::default()
        })
    }

    /// Whether it has each of the terms that may stay: the time in force, the expiry and the fee.
    fn options_given(&self) -> [bool; 3] {
        [
            self.time_in_force.is_some(),
            self.expires_at.is_some() || self.without_expiry == Some(true),
            self.fee.is_some() || self.without_fee == Some(true),
        ]
    }

    /// `same`, with the time in force, the expiry and the fee that this states.
    pub(crate) fn with_options(&self, same: Order) -> Result<Order> {
        Ok(Order {
            tif: self.time_in_force.map_or(same.tif, Into::into),
            expires_at: self
                .expires_at
                .or(same.expires_at.filter(|_| self.without_expiry != Some(true))),
            fee: fee_of(&self.fee)?.or(same.fee.filter(|_| self.without_fee != Some(true))),
            ..same
        })
    }

    /// The order that would replace `id` with no change.
    async fn unchanged(&self, cx: &Context, id: ActionId) -> Result<Order> {
        // Another program may have reduced its size, but its other terms never change.
        let known = cx.terms_of(id);
        if let Some((terms, _)) = known.clone().filter(|_| self.amount.is_some()) {
            return Ok(terms);
        } else if let Some(open) = cx.client.order_once_placed(cx.account()?, id).await? {
            let terms = Edit::default().of(&open);
            cx.note_terms(id, &terms, true);
            return Ok(terms);
        }
        // A first try may have ended it, and its repeat must be signed as that was.
        let Some(client_id) = self.options()?.client_id else {
            return Err(Error::NotOpen(id).into());
        };
        if let Some(old) = as_signed(cx, id).await? {
            let lots = match self.amount {
                Some(_) => None,
                None => kept_size(cx, client_id, (id, &old)).await?,
            };
            return Ok(Edit { price: None, lots }.to(id, old));
        } else if let Some((terms, true)) = known {
            return Ok(terms);
        }
        let is_whole =
            self.price.is_some() && self.amount.is_some() && self.options_given() == [true; 3];
        if let (Some(name), Some(side), true) = (&self.market, self.side, is_whole) {
            let (market, side) = (cx.market(name, None).await?.id, side.into());
            return Ok(Order::new(
                Limit { market, side, price: 1, lots: 1 },
                types::TimeInForce::Gtc,
            ));
        }
        if let Some(half) = names::half_in(cx, id.group).await? {
            names::unless_held(cx, client_id, half).await?;
        }
        Err(Error::NotOpen(id).into())
    }

    pub async fn action(&self, cx: &Context) -> Result<Signable> {
        let has_text = [&self.price, &self.amount, &self.client_id].iter().any(|it| it.is_some());
        if !has_text && self.full_size != Some(true) && self.options_given() == [false; 3] {
            return Err(bad("an edit needs something to change, such as a price or an amount"));
        }
        let (mut id, options) = (cx.id(&self.id).await?, self.options()?);
        // This client may have sent it as a retry, whose order has the id of the first try.
        let tried = if cx.terms_of(id).is_none() { cx.client.named_try(id).await } else { None };
        if let Some(tried) = tried.clone()
            && let Some(first) = names::first_try_by_name(cx, id, tried, false).await?
        {
            id = first;
        } else if tried.is_some() {
            let query = OfOrder { id: String::new(), market: None, quick: Some(true) };
            match names::order(cx, id, &query).await {
                Ok(first) => id = cx.id(&first.id).await?,
                Err(it) if it.code == Code::NotFound => return Err(Error::NotOpen(id).into()),
                Err(it) if it.code == Code::Unavailable => return Err(it),
                Err(_) => {}
            }
        }
        let same = self.unchanged(cx, id).await?;
        let (units, side) = (cx.units(same.limit.market)?, same.limit.side);
        let is_elsewhere = |name: &String| match name.starts_with("id:") {
            true => *name != units.key(),
            false => !name.trim().eq_ignore_ascii_case(&units.name),
        };
        if self.market.as_ref().is_some_and(is_elsewhere)
            || self.side.is_some_and(|it| it != side.into())
        {
            return Err(bad(format!("{id} is a {side} in {}, and an edit keeps that", units.name)));
        }
        let price = self.price.as_ref().map(|it| units.price.parse(it)).transpose()?;
        let lots = self.amount.as_ref().map(|it| units.size.parse(it)).transpose()?;
        let order = self.with_options(same)?;
        Ok((Action::Place(Edit { price, lots }.to(id, order)), options))
    }
}

async fn as_signed(cx: &Context, id: ActionId) -> Result<Option<Order>> {
    match cx.client.order_as_signed(id).await {
        Err(Error::Unserved(why)) if why.ends_history() => Ok(None),
        kept => Ok(kept?),
    }
}

/// The size that a first try under `client_id` gave the successor of `id`, which has ended. Its own
/// request shows that. Only every broker's word could show that `id` was never reduced.
async fn kept_size(
    cx: &Context,
    client_id: ClientId,
    (id, old): (ActionId, &Order),
) -> Result<Option<Lots>> {
    let half = (old.limit.market, old.limit.side);
    let Some(first) = names::holder(cx, client_id, half, false).await? else { return Ok(None) };
    match as_signed(cx, first).await? {
        Some(first) => Ok(Some(first.limit.lots).filter(|_| first.replaces == Some(id))),
        None => Ok(cx.client.reduced_size(id).await?),
    }
}

pub async fn edit_order(cx: &Context, edit: OrderEdit) -> Result<Placed> {
    let cx = &cx.in_turn().await?;
    as_repeat(cx, &edit, replace(cx, &edit)).await
}

async fn replace(cx: &Context, edit: &OrderEdit) -> Result<Placed> {
    let mut tries = 0;
    loop {
        let (action, options) = edit.action(cx).await?;
        tries += 1;
        match cx.client.act(cx.trader()?, action, options).await {
            Err(Error::Refused { reason: Reason::Superseded, .. }) if tries < Edit::TRIES => {}
            result @ Err(Error::Refused { reason: Reason::NothingToReplace, .. }) => {
                let not_open = |it| crate::failure::Failure { code: Code::NotOpen, ..it };
                return cx.show(result).await.map_err(not_open);
            }
            result => return cx.show(result).await,
        }
    }
}

impl Reduction {
    pub async fn action(&self, cx: &Context) -> Result<Signable> {
        let (mut order, owner) = (cx.id(&self.id).await?, cx.account()?);
        let mut market =
            cx.some_market(&self.market).await?.map(|it| it.id).or(cx.market_of(order));
        if market.is_none() {
            market = cx.client.market_of_own(owner, order).await?;
        }
        if market.is_none()
            && let Some(first) = cx.client.first_try_of(cx.trader()?, order).await?
        {
            (order, market) = (first, cx.client.market_of_own(owner, first).await?);
        }
        let market = market.ok_or(Error::NotOpen(order))?;
        let lots = cx.units(market)?.size.parse(&self.amount)?;
        Ok((Action::Reduce { order, market, lots }, Options::default()))
    }
}

pub async fn reduce_order(cx: &Context, reduction: Reduction) -> Result<TakenBack> {
    let mut has_waited = false;
    loop {
        let (action, options) = reduction.action(cx).await?;
        let Action::Reduce { order, market, .. } = action else {
            return Err(Error::Nonsense.into());
        };
        let has_rested = cx.market_of(order).is_some();
        let result = cx.client.act(cx.trader()?, action, options).await;
        match (&result, &reduction.market) {
            (Ok(harbourline_client::Answer { facts, .. }), _) => {
                if let harbourline_client::Effect::Reduced { order, .. }
                | harbourline_client::Effect::Cancelled { order, .. } = facts.effect
                {
                    cx.note_order(order, market);
                }
            }
            (Err(Error::Refused { reason: Reason::WrongMarket, .. }), Some(name)) => {
                match cx.successor(name, &*cx.units(market)?).await {
                    Some(_) => continue,
                    None => return Err(bad(format!("{order} is no order in {name}"))),
                }
            }
            // Unlike a cancel, a reduction that overtakes its order does not bar it.
            (Err(Error::Refused { reason: Reason::NothingToReplace, .. }), Some(_))
                if !has_rested && !std::mem::replace(&mut has_waited, true) =>
            {
                cx.is_settled();
                if cx.client.order_once_placed(cx.account()?, order).await?.is_some() {
                    continue;
                }
            }
            _ => {}
        }
        return cx.show(result).await;
    }
}
