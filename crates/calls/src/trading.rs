//! The other calls that sign: edits, cancels, takes, sweeps, transfers and batches.

use crate::answers::{Acknowledged, Answer, Outcome, Placed, TakenBack, Transferred};
use crate::context::{Context, parse, parse_some};
use crate::failure::{Code, Result, bad};
use crate::placing::{Fee, NewOrder, fee_of, unless_market_order};
use crate::shapes::{ById, Side};
use futures_util::future::{join_all, try_join_all};
use harbourline_client::{self as client, Edit, Error, Options, SubmitError};
use harbourline_types::{Account, Action, ActionId, Millis, NamedOrder, Reason, SweepLeg};

given! {
    /// The order goes to the back of its price, under a new id. What is not given stays.
    pub struct OrderEdit {
        pub id: String,
        pub price: Option<String>,
        /// The total size, which counts what has filled.
        pub amount: Option<String>,
        /// Makes the edit safe to repeat.
        pub client_id: Option<String>,
        /// The old order's client id, which then means the new one.
        pub inherits: Option<String>,
        pub quote: Option<bool>,
    }

    /// The order keeps its id and its place.
    pub struct Reduction {
        pub id: String,
        /// The new size, which includes what has filled.
        pub amount: String,
    }

    pub struct ByClientId {
        pub client_id: String,
        pub market: String,
    }

    pub struct ReductionByClientId {
        pub client_id: String,
        pub market: String,
        pub amount: String,
    }

    pub struct ByIds {
        pub ids: Vec<String>,
    }

    pub struct Stop {
        /// By default, all.
        pub market: Option<String>,
    }

    pub struct Switch {
        /// With none, the switch is turned off.
        pub after_ms: Option<Millis>,
        /// By default all, and any that joins later.
        pub assets: Option<Vec<String>>,
    }

    pub struct Take {
        /// The id of the one offer to trade with.
        pub offer: String,
        pub market: String,
        pub side: Side,
        pub amount: String,
        pub price: String,
        pub client_id: Option<String>,
        pub fee: Option<Fee>,
    }

    pub struct Leg {
        pub market: String,
        pub side: Side,
        pub amount: String,
        pub price: String,
        /// If given, the leg fills from these alone.
        pub offers: Option<Vec<String>>,
    }

    pub struct Sweep {
        pub legs: Vec<Leg>,
        pub client_id: Option<String>,
        pub fee: Option<Fee>,
    }

    pub struct Payment {
        pub asset: String,
        pub amount: String,
        /// An account. A transfer cannot be undone.
        pub to: String,
        /// Up to 64 bytes, for both histories.
        pub memo: Option<String>,
        /// Makes the call safe to repeat, for good.
        pub client_id: Option<String>,
    }

    pub struct Withdrawal {
        pub asset: String,
        pub amount: String,
        /// Up to 64 bytes for the issuer, such as a bank's reference.
        pub memo: Option<String>,
        pub client_id: Option<String>,
    }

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

    pub struct Cross {
        pub market: String,
        /// The ids of two offers that cross.
        pub buy: String,
        pub sell: String,
    }
}

shown! {
    /// The answers to a call that goes to several assets.
    pub struct InEach {
        pub answers: Vec<Acknowledged>,
        /// Assets that have joined, in which this key has no grant.
        pub left_out: Vec<String>,
    }
}

type Signable = (Action, Options);

fn named(client_id: &Option<String>) -> Result<Options> {
    Ok(Options { client_id: parse_some(client_id)?, ..Options::default() })
}

async fn act<T: crate::answers::Kind>(cx: &Context, (action, options): Signable) -> Result<T> {
    cx.show(cx.client.act(cx.trader()?, action, options).await).await
}

impl OrderEdit {
    async fn action(&self, cx: &Context) -> Result<Signable> {
        if self.price.is_none() && self.amount.is_none() {
            return Err(bad("an edit needs a price or an amount"));
        }
        let (id, options) = (parse(&self.id)?, named(&self.client_id)?);
        let same = match cx.client.order_once_placed(cx.account()?, id).await? {
            Some(open) => Edit::default().of(&open),
            None if self.client_id.is_none() => return Err(Error::NotOpen(id).into()),
            // A first try may have ended it, and its repeat must be signed as that was.
            None => {
                let old = cx.client.order_as_signed(id).await?.ok_or_else(|| {
                    let message = "the order is not open, and whether an earlier try changed it is no longer kept";
                    Code::Pruned.because(message).about(id, true)
                })?;
                Edit { price: None, lots: cx.client.reduced_size(id).await? }.to(id, old)
            }
        };
        let units = cx.units(same.limit.market)?;
        let price = self.price.as_ref().map(|it| units.price.parse(it)).transpose()?;
        let lots = self.amount.as_ref().map(|it| units.size.parse(it)).transpose()?;
        let (inherits, quote) = (parse_some(&self.inherits)?, self.quote == Some(true));
        let options = Options { kept_size: lots.is_none(), inherits, quote, ..options };
        Ok((Action::Place(Edit { price, lots }.to(id, same)), options))
    }
}

pub async fn edit_order(cx: &Context, edit: OrderEdit) -> Result<Placed> {
    let mut tries = 0;
    loop {
        let (action, options) = edit.action(cx).await?;
        tries += 1;
        match cx.client.act(cx.trader()?, action, options).await {
            Err(Error::Refused { reason: Reason::Superseded, .. }) if tries < Edit::TRIES => {}
            result => return cx.show(result).await,
        }
    }
}

impl Reduction {
    async fn action(&self, cx: &Context) -> Result<Signable> {
        let (mut order, owner) = (parse(&self.id)?, cx.account()?);
        let mut market = cx.market_of(order);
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
        cx.note_order(order, market);
        Ok((Action::Reduce { order, market, lots }, Options::default()))
    }
}

pub async fn reduce_order(cx: &Context, reduction: Reduction) -> Result<TakenBack> {
    act(cx, reduction.action(cx).await?).await
}

pub async fn reduce_by_client_id(cx: &Context, it: ReductionByClientId) -> Result<TakenBack> {
    let units = cx.market(&it.market, None).await?;
    let (order, lots) =
        (NamedOrder::new(parse(&it.client_id)?, Some(units.id)), units.size.parse(&it.amount)?);
    act(cx, (Action::ReduceNamed { order: order.into(), lots }, Options::default())).await
}

fn cancel(id: &str) -> Result<Signable> {
    Ok((Action::Cancel { order: parse(id)? }, Options::default()))
}

pub async fn cancel_order(cx: &Context, ById { id }: ById) -> Result<TakenBack> {
    act(cx, cancel(&id)?).await
}

impl ByClientId {
    /// Any market of that name will do, so a cancel waits for no look-up.
    async fn action(&self, cx: &Context) -> Result<Signable> {
        let market = match cx.genesis.find_market(&self.market) {
            Ok((market, _)) => market,
            Err(_) => cx.look_up(&self.market, None).await?.id,
        };
        let order = NamedOrder::new(parse(&self.client_id)?, Some(market)).into();
        Ok((Action::CancelNamed { order }, Options::default()))
    }
}

pub async fn cancel_by_client_id(cx: &Context, order: ByClientId) -> Result<TakenBack> {
    act(cx, order.action(cx).await?).await
}

pub async fn cancel_orders(cx: &Context, ByIds { ids }: ByIds) -> Result<Vec<Outcome>> {
    let (cancels, trader) =
        (ids.iter().map(|id| cancel(id)).collect::<Result<Vec<_>>>()?, cx.trader()?);
    let each = cancels.into_iter().map(|(action, options)| async move {
        let result = cx.show(cx.client.act(trader, action, options).await).await;
        result.map_or_else(Outcome::Error, Outcome::Answer)
    });
    Ok(join_all(each).await)
}

/// Fails if any asset has, though others may have acted.
pub async fn in_each(cx: &Context, mut all: client::Everywhere) -> Result<InEach> {
    let left_out =
        all.leave_out_ungranted(&cx.genesis).into_iter().map(|it| cx.symbol(it)).collect();
    let (mut answers, count) = (Vec::new(), all.each.len());
    let has_acted = all.each.iter().any(|it| it.1.is_ok());
    for (group, result) in all.each {
        let answer = cx.show(result).await.map_err(|mut failure| {
            failure.might_run |= has_acted && count > 1;
            cx.in_asset(group, failure)
        });
        answers.push(answer?);
    }
    all.whole?;
    Ok(InEach { answers, left_out })
}

pub async fn cancel_all_orders(cx: &Context, Stop { market }: Stop) -> Result<InEach> {
    let all = match market {
        Some(name) => cx.client.cancel_all_in(cx.trader()?, &name).await?.into(),
        None => cx.client.act_everywhere(cx.trader()?, Action::CancelAll { market: None }).await,
    };
    in_each(cx, all).await
}

pub async fn cancel_all_orders_after(
    cx: &Context,
    Switch { after_ms, assets }: Switch,
) -> Result<InEach> {
    let all = match assets {
        Some(assets) => cx
            .client
            .cancel_all_after(cx.trader()?, &cx.assets(&assets).await?, after_ms)
            .await
            .into(),
        None => cx.client.act_everywhere(cx.trader()?, Action::CancelAllAfter { after_ms }).await,
    };
    in_each(cx, all).await
}

impl Take {
    async fn action(&self, cx: &Context) -> Result<Signable> {
        let units = cx.market(&self.market, Some(self.side.into())).await?;
        let (limit, offer) =
            (units.limit(self.side, &self.amount, &self.price)?, parse(&self.offer)?);
        Ok((Action::Take { limit, offer, fee: fee_of(&self.fee)? }, named(&self.client_id)?))
    }
}

pub async fn take(cx: &Context, take: Take) -> Result<Placed> {
    act(cx, take.action(cx).await?).await
}

pub async fn sweep(cx: &Context, sweep: Sweep) -> Result<Placed> {
    let legs = sweep.legs.iter().map(|leg| async move {
        let units = cx.look_up(&leg.market, Some(leg.side.into())).await?;
        let offers = leg.offers.iter().flatten().map(|it| parse(it)).collect::<Result<_>>()?;
        Result::<_>::Ok(SweepLeg { limit: units.limit(leg.side, &leg.amount, &leg.price)?, offers })
    });
    let action = Action::Sweep { legs: try_join_all(legs).await?, fee: fee_of(&sweep.fee)? };
    act(cx, (action, named(&sweep.client_id)?)).await
}

impl Payment {
    async fn action(&self, cx: &Context) -> Result<Signable> {
        let (group, to) = (cx.client.find_asset(&self.asset).await?, parse::<Account>(&self.to)?);
        if !to.is_usable() {
            return Err(bad(format!("nobody can sign for the account {to}")));
        } else if cx.genesis[group].reserve == Some(to) && to == cx.account()? {
            return Err(bad(format!("{to} is the reserve itself, and no customer's account")));
        }
        let action =
            Action::Transfer { to, amount: cx.genesis[group].scale().parse(&self.amount)? };
        Ok((
            action,
            Options {
                memo: parse_some(&self.memo)?,
                group: Some(group),
                ..named(&self.client_id)?
            },
        ))
    }
}

pub async fn transfer(cx: &Context, payment: Payment) -> Result<Transferred> {
    act(cx, payment.action(cx).await?).await
}

pub async fn withdraw(cx: &Context, withdrawal: Withdrawal) -> Result<Transferred> {
    let Withdrawal { asset, amount, memo, client_id } = withdrawal;
    let reserve = cx.genesis[cx.client.find_asset(&asset).await?].reserve;
    let to =
        reserve.ok_or_else(|| bad(format!("{asset} has no issuer to withdraw to")))?.to_string();
    transfer(cx, Payment { asset, amount, to, memo, client_id }).await
}

pub async fn batch(cx: &Context, Batch { actions }: Batch) -> Result<Vec<Outcome>> {
    let each = actions.iter().map(|step| async move {
        match step {
            Step::CreateOrder(it) => it.action(cx).await,
            Step::EditOrder(it) => it.action(cx).await,
            Step::ReduceOrder(it) => it.action(cx).await,
            Step::CancelOrder(it) => cancel(&it.id),
            Step::CancelOrderByClientId(it) => it.action(cx).await,
            Step::Take(it) => it.action(cx).await,
            Step::Transfer(it) => it.action(cx).await,
        }
    });
    let orders = actions.iter().map(|step| match step {
        Step::CreateOrder(it) => Some(&**it),
        _ => None,
    });
    send_all(cx, try_join_all(each).await?, orders.collect()).await
}

/// `orders` has the terms of each action that is a new order.
pub async fn send_all(
    cx: &Context,
    actions: Vec<Signable>,
    orders: Vec<Option<&NewOrder>>,
) -> Result<Vec<Outcome>> {
    let orders: Vec<_> =
        orders.into_iter().zip(&actions).map(|(new, it)| Some((new?, it.0.clone()))).collect();
    let sent = cx.client.send(cx.trader()?, actions).await?;
    let each = sent.into_iter().zip(orders).map(|(sent, order)| async move {
        let sent = match sent {
            Ok(sent) => sent,
            Err(error) => return Outcome::Error(error.into()),
        };
        let id = sent.id;
        let shown = async {
            let result = sent.answer().await;
            match &order {
                Some((new, signed)) => cx.show(new.judge(cx, signed, result).await?).await,
                None => cx.show(result).await,
            }
        };
        match shown.await {
            Ok(answer) => Outcome::Answer(answer),
            Err(mut failure) => {
                cx.weigh_for(id, &mut failure);
                Outcome::Error(failure)
            }
        }
    });
    Ok(join_all(each).await)
}

pub async fn match_offers(cx: &Context, Cross { market, buy, sell }: Cross) -> Result<bool> {
    let market = cx.look_up(&market, None).await?.id;
    Ok(cx.client.match_offers(market, parse(&buy)?, parse(&sell)?).await?)
}

pub async fn resolve(cx: &Context, ById { id }: ById) -> Result<Answer> {
    let (id, account): (ActionId, _) = (parse(&id)?, cx.account()?);
    cx.answer_for(id);
    if cx.genesis.asset(id.group).is_none() {
        cx.client.all_assets().await?;
    }
    match cx.client.outcome_of(account, id).await {
        // That is about a read, and not about the action.
        Err(Error::Invalid(why)) if why != SubmitError::UnknownGroup => {
            Err(Error::Unresolved(id).into())
        }
        Err(error @ Error::ClientIdUsed { .. }) => Err(unless_market_order(cx, error).await),
        outcome => cx.show(outcome).await,
    }
}
