//! The other calls that sign: cancels, takes, sweeps, transfers and batches.

use crate::answers::{Acknowledged, Answer, Outcome, Placed, TakenBack, Transferred};
use crate::context::{Context, parse, parse_some};
use crate::failure::{Code, Result, bad};
use crate::placing::{Fee, fee_of, unless_market_order};
use crate::repeats::as_repeat;
use crate::shapes::{ById, Side};
use futures_util::future::{join_all, try_join_all};
use harbourline_client::{self as client, Delay, Error, Options, SubmitError};
use harbourline_types::{Account, Action, ActionId, Fate, Millis, Reason, SweepLeg};

given! {
    pub struct Turn {
        pub is_stop: bool,
    }

    pub struct ByIds {
        pub ids: Vec<String>,
    }

    pub struct OfAction {
        pub id: String,
        /// The account that it was signed for. Without it, another client cannot tell that an old action never ran.
        pub account: Option<String>,
        /// Speaks of this one try, for a program that knows all the tries under its client id.
        pub by_itself: Option<bool>,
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
        /// Covers only this client's orders, so no other program renews it. It needs `assets`, and cannot be turned off.
        pub own_orders: Option<bool>,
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
        /// When you first tried it.
        pub first_tried: Option<Millis>,
    }

    pub struct Withdrawal {
        pub asset: String,
        pub amount: String,
        /// Up to 64 bytes for the issuer, such as a bank's reference.
        pub memo: Option<String>,
        pub client_id: Option<String>,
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

pub type Signable = (Action, Options);

fn named(client_id: &Option<String>) -> Result<Options> {
    Ok(Options { client_id: parse_some(client_id)?, ..Options::default() })
}

async fn act<T: crate::answers::Kind>(cx: &Context, (action, options): Signable) -> Result<T> {
    cx.show(cx.client.act(cx.trader()?, action, options).await).await
}

pub async fn take_turn(cx: &Context, Turn { is_stop }: Turn) -> Result<u64> {
    Ok(cx.client.take_turn(is_stop).await?)
}

pub async fn cancel(cx: &Context, id: &str) -> Result<Signable> {
    Ok((Action::Cancel { order: cx.id(id).await? }, Options::default()))
}

pub async fn cancel_order(cx: &Context, ById { id }: ById) -> Result<TakenBack> {
    act(cx, cancel(cx, &id).await?).await
}

pub async fn cancel_orders(cx: &Context, ByIds { ids }: ByIds) -> Result<Vec<Outcome>> {
    let each = ids.iter().map(|id| async move {
        let result = async { act(cx, cancel(cx, id).await?).await };
        result.await.map_or_else(Outcome::Error, Outcome::Answer)
    });
    cx.trader()?;
    Ok(join_all(each).await)
}

/// Fails with the least certain error if any asset has one, though others may have acted.
pub async fn in_each(cx: &Context, mut all: client::Everywhere) -> Result<InEach> {
    let left_out =
        all.leave_out_ungranted(&cx.genesis).into_iter().map(|it| cx.symbol(it)).collect();
    let (mut answers, count) = (Vec::new(), all.each.len());
    let has_acted = all.each.iter().any(|it| it.1.is_ok());
    let mut failures = Vec::new();
    for (group, result) in all.each {
        match cx.show(result).await {
            Ok(answer) => answers.push(answer),
            Err(failure) => failures.push((cx.symbol(group), failure)),
        }
    }
    let symbols = Vec::from_iter(failures.iter().map(|it| it.0.as_str())).join(", ");
    if let Some((_, mut failure)) = failures.into_iter().min_by_key(|it| !it.1.might_run) {
        failure.might_run |= has_acted && count > 1;
        failure.message = format!("in {symbols}: {}", failure.message);
        return Err(failure);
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
    Switch { after_ms, assets, own_orders }: Switch,
) -> Result<InEach> {
    let all = match assets {
        _ if own_orders == Some(true) => {
            let (assets, after_ms) = assets
                .zip(after_ms)
                .ok_or_else(|| bad("a switch for a client's own orders needs assets and a time"))?;
            let groups = cx.assets(&assets).await?;
            let mut each = cx.client.cancel_own_after(cx.trader()?, &groups, after_ms).await;
            // With no funds it has no orders there, and the first will bring its own setting.
            each.retain(|(_, it)| {
                !matches!(it, Err(Error::Refused { reason: Reason::InsufficientFunds, .. }))
            });
            each.into()
        }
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
    pub async fn action(&self, cx: &Context) -> Result<Signable> {
        let units = cx.market(&self.market, Some(self.side.into())).await?;
        let (limit, offer) =
            (units.limit(self.side, &self.amount, &self.price)?, parse(&self.offer)?);
        Ok((Action::Take { limit, offer, fee: fee_of(&self.fee)? }, named(&self.client_id)?))
    }
}

pub async fn take(cx: &Context, take: Take) -> Result<Placed> {
    let cx = &cx.in_turn().await?;
    as_repeat(cx, &take, async { act(cx, take.action(cx).await?).await }).await
}

pub async fn sweep(cx: &Context, sweep: Sweep) -> Result<Placed> {
    let cx = &cx.in_turn().await?;
    as_repeat(cx, &sweep, fill_all(cx, &sweep)).await
}

async fn fill_all(cx: &Context, sweep: &Sweep) -> Result<Placed> {
    if !(1..=harbourline_types::limits::MAX_LEGS).contains(&sweep.legs.len()) {
        return Err(bad(format!(
            "a sweep has from 1 to {} legs",
            harbourline_types::limits::MAX_LEGS
        )));
    }
    let legs = sweep.legs.iter().map(|leg| async move {
        let units = cx.look_up(&leg.market, Some(leg.side.into())).await?;
        let offers = leg.offers.iter().flatten().map(|it| parse(it)).collect::<Result<_>>()?;
        Result::<_>::Ok(SweepLeg { limit: units.limit(leg.side, &leg.amount, &leg.price)?, offers })
    });
    let action = Action::Sweep { legs: try_join_all(legs).await?, fee: fee_of(&sweep.fee)? };
    act(cx, (action, named(&sweep.client_id)?)).await
}

pub fn payee(text: &str) -> Result<Account> {
    parse(text).map(|harbourline_types::Payee(account)| account)
}

impl Payment {
    pub async fn action(&self, cx: &Context) -> Result<Signable> {
        let (group, to) = (cx.asset(&self.asset).await?, payee(&self.to)?);
        if cx.genesis[group].reserve == Some(to) && to == cx.account()? {
            return Err(bad(format!("{to} is the reserve itself, and no customer's account")));
        }
        let action =
            Action::Transfer { to, amount: cx.genesis[group].scale().parse(&self.amount)? };
        Ok((
            action,
            Options {
                memo: parse_some(&self.memo)?,
                group: Some(group),
                first_tried: self.first_tried,
                ..named(&self.client_id)?
            },
        ))
    }
}

pub async fn transfer(cx: &Context, payment: Payment) -> Result<Transferred> {
    as_repeat(cx, &payment, async { act(cx, payment.action(cx).await?).await }).await
}

pub async fn withdraw(cx: &Context, withdrawal: Withdrawal) -> Result<Transferred> {
    let Withdrawal { asset, amount, memo, client_id } = withdrawal;
    let reserve = cx.genesis[cx.asset(&asset).await?].reserve;
    let to =
        reserve.ok_or_else(|| bad(format!("{asset} has no issuer to withdraw to")))?.to_string();
    transfer(cx, Payment { asset, amount, to, memo, client_id, first_tried: None }).await
}

pub async fn match_offers(cx: &Context, Cross { market, buy, sell }: Cross) -> Result<bool> {
    let market = cx.look_up(&market, None).await?.id;
    Ok(cx.client.match_offers(market, parse(&buy)?, parse(&sell)?).await?)
}

/// Nothing in an id shows whose it is, and one account's history says nothing of another's actions.
pub async fn outcome_of(
    cx: &Context,
    id: ActionId,
    owner: Option<Account>,
) -> Result<Result<client::Answer, Error>> {
    let owner = cx.owner_of(id).or(owner);
    let account = owner.map_or_else(|| cx.account(), Ok)?;
    match cx.client.outcome_of_try(account, id).await {
        Err(Error::Forgotten(_)) if owner.is_none() => {
            let why = format!(
                "{id} is too old for its group to know, and is not in the history of {}; it may be another \
                 account's, so ask again with the `account` that it was signed for, and do not sign anew",
                account
            );
            match cx.client.first_answer(id, Fate::Forgotten).await {
                Ok(answer) => Ok(Ok(client::Answer { is_repeat: false, ..answer })),
                refused @ Err(Error::Refused { .. }) => Ok(refused),
                Err(_) => Err(Code::CannotTell.because(why).about(id, true)),
            }
        }
        Err(error) if error.is_private() => Ok(Err(Error::Delayed { id, delay: Delay::Private })),
        outcome => Ok(outcome),
    }
}

pub async fn resolve(
    cx: &Context,
    OfAction { id, account, by_itself }: OfAction,
) -> Result<Answer> {
    let (id, owner) = (cx.id(&id).await?, parse_some(&account)?);
    cx.answer_for(id);
    let mut outcome = outcome_of(cx, id, owner).await?;
    if by_itself != Some(true) {
        outcome = cx.client.with_earlier_tries(id, outcome).await;
    }
    match outcome {
        // That is about a read, and not about the action.
        Err(Error::Invalid(why)) if why != SubmitError::UnknownGroup => {
            Err(Error::Unresolved(id).into())
        }
        Err(error @ Error::ClientIdUsed { .. }) => Err(unless_market_order(cx, error).await),
        outcome => cx.show(outcome).await,
    }
}
