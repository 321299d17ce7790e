//! New orders: from their terms to an action, what they would cost, and their answers.

mod preview;

pub use preview::*;

use crate::answers::{Answer, Placed};
use crate::context::{Context, parse_some};
use crate::failure::{Code, Failure, Result, bad};
use crate::orders::Receipt;
use crate::repeats::as_repeat;
use crate::shapes::Side;
use crate::table::Stream;
use crate::units::Units;
use futures_util::{StreamExt, stream};
use harbourline_client::pricing::{self, Quantity, Unpriced};
use harbourline_client::{Error, Options};
use harbourline_types::{self as types, Action, Level, Millis, Order, Reason, limits};

/// The expiry of an order that only asks what holds its client id. Its refusal leaves that free.
const LONG_EXPIRED: Option<Millis> = Some(1);

const SLOW: std::time::Duration = std::time::Duration::from_secs(2);

words! {
    pub enum TimeInForce { Gtc, Ioc, Fok, PostOnly }
}

given! {
    /// A broker's fee, on top of what each trade costs.
    #[derive(Debug, PartialEq, serde::Serialize)]
    pub struct Fee {
        pub to: String,
        /// In millionths.
        pub ppm: u32,
    }

    /// With no `price` it is a market order: an ioc whose limit is `slippage` past the best price.
    pub struct NewOrder {
        pub market: String,
        pub side: Side,
        /// In the base asset, such as `"0.25"`. It is never rounded.
        pub amount: Option<String>,
        /// For a market buy, in place of `amount`: the most to spend, fee included.
        pub cost: Option<String>,
        /// The worst price to accept.
        pub price: Option<String>,
        /// A fraction of the best price; by default, 0.01.
        pub slippage: Option<f64>,
        /// The price that `slippage` counts from, in place of the best.
        pub near: Option<String>,
        /// By default `gtc`, or for a market order `ioc`.
        pub time_in_force: Option<TimeInForce>,
        /// When what remains is released, in milliseconds since 1970.
        pub expires_at: Option<Millis>,
        /// Your own name for it, which makes the call safe to repeat.
        pub client_id: Option<String>,
        /// When you first tried this `clientId`.
        pub first_tried: Option<Millis>,
        pub fee: Option<Fee>,
        /// Sends a gtc or post-only order unsealed, as a maker's quote. If it crosses, a custodian could buy first.
        pub quote: Option<bool>,
        /// Also hides your key from brokers.
        pub seal: Option<bool>,
        /// An order to cancel in the same step. Unlike `editOrder`, this keeps none of its terms.
        pub replaces: Option<String>,
        /// With that, as in `editOrder`.
        pub full_size: Option<bool>,
        pub inherits: Option<String>,
        /// Has a market order that meets an empty book refused, which leaves its client id free.
        pub needs_offers: Option<bool>,
    }
}

shown! {
    #[serde(tag = "step")]
    pub enum Progress {
        /// It has its id, and is on its way.
        Sent { id: String },
        /// Its own group has escrowed it. It may not be in the book yet, and may still be refused.
        Saved { receipt: Receipt },
        Answered { order: Box<Placed> },
    }
}

impl From<TimeInForce> for types::TimeInForce {
    fn from(tif: TimeInForce) -> Self {
        match tif {
            TimeInForce::Gtc => Self::Gtc,
            TimeInForce::Ioc => Self::Ioc,
            TimeInForce::Fok => Self::Fok,
            TimeInForce::PostOnly => Self::PostOnly,
        }
    }
}

impl From<types::Fee> for Fee {
    fn from(fee: types::Fee) -> Fee {
        Fee { to: fee.to.to_string(), ppm: fee.ppm }
    }
}

/// An order's time in force, expiry and fee.
pub fn options_of(action: &Action) -> (Option<TimeInForce>, Option<Millis>, Option<Fee>) {
    use TimeInForce::*;
    match action {
        Action::Place(order) => {
            let tif = [Gtc, Ioc, Fok, PostOnly].into_iter().find(|it| order.tif == (*it).into());
            (tif, order.expires_at, order.fee.map(Fee::from))
        }
        Action::Take { fee, .. } => (Some(Ioc), None, fee.map(Fee::from)),
        Action::Sweep { fee, .. } => (Some(Fok), None, fee.map(Fee::from)),
        _ => (None, None, None),
    }
}

pub fn fee_of(fee: &Option<Fee>) -> Result<Option<types::Fee>> {
    let read = |&Fee { ref to, ppm }| match ppm <= limits::MAX_FEE_PPM {
        true => Ok(types::Fee { to: crate::trading::payee(to)?, ppm }),
        false => Err(bad(format!("a fee is at most {} ppm", limits::MAX_FEE_PPM))),
    };
    fee.as_ref().map(read).transpose()
}

impl Context {
    /// The levels that an order on `side` would meet, best first.
    async fn facing(&self, units: &Units, side: Side, depth: u32) -> Result<Vec<Level>> {
        let pages =
            self.client.half_book(units.id, types::Side::from(side).opposite(), depth).await?;
        Ok(pages.into_iter().flat_map(|page| page.value.levels).collect())
    }
}

type Told = Result<harbourline_client::Answer, Error>;

impl NewOrder {
    fn options(&self) -> Result<Options> {
        let (quote, seal) = (self.quote == Some(true), self.seal == Some(true));
        let (client_id, first_tried) = (parse_some(&self.client_id)?, self.first_tried);
        let (inherits, full_size) = (parse_some(&self.inherits)?, self.full_size == Some(true));
        if first_tried.is_some() && client_id.is_none() {
            return Err(bad("the time of a first try dates a client id, so it needs one"));
        } else if inherits.is_some() && self.replaces.is_none() {
            return Err(bad("only a replacement inherits a client id"));
        }
        Ok(Options {
            client_id,
            first_tried,
            quote,
            seal,
            inherits,
            full_size,
            ..Options::default()
        })
    }

    /// A market order needs the `best` price that faces it.
    pub(crate) fn order(&self, units: &Units, best: Option<Level>) -> Result<Order> {
        let (side, fee) = (self.side.into(), fee_of(&self.fee)?);
        let limit = match (&self.price, &self.amount, &self.cost) {
            (Some(_), ..) if self.slippage.is_some() || self.near.is_some() => {
                return Err(bad("give a price or a slippage, not both"));
            }
            (Some(price), Some(amount), None) => units.limit(self.side, amount, price)?,
            (Some(_), ..) => return Err(bad("an order with a price needs an amount, and no cost")),
            (None, amount, cost) => {
                let quantity = match (amount, cost) {
                    (Some(amount), None) => Quantity::Size(units.size.parse(amount)?),
                    (None, Some(cost)) => Quantity::Cost(units.quote.parse(cost)?),
                    _ => return Err(bad("a market order needs either an amount or a cost")),
                };
                let slippage = self.slippage.unwrap_or(pricing::SLIPPAGE);
                let terms =
                    pricing::MarketOrder { market: units.id, side, quantity, slippage, fee };
                terms.limit(units.pair, best.map(|it| it.price)).map_err(bad)?
            }
        };
        let tif = match (self.time_in_force, self.price.is_some()) {
            (Some(TimeInForce::Ioc), _) | (None, false) => types::TimeInForce::Ioc,
            (Some(TimeInForce::Fok), _) => types::TimeInForce::Fok,
            (Some(TimeInForce::Gtc) | None, true) => types::TimeInForce::Gtc,
            (Some(TimeInForce::PostOnly), true) => types::TimeInForce::PostOnly,
            (Some(_), false) => return Err(bad("a market order is ioc or fok")),
        };
        Ok(Order {
            limit,
            tif,
            expires_at: self.expires_at,
            replaces: parse_some(&self.replaces)?,
            fee,
        })
    }

    pub async fn action(&self, cx: &Context) -> Result<(Action, Options)> {
        let side = Some(self.side.into());
        let units = cx.market(&self.market, side).await?;
        let order = match self.priced(cx, &units).await {
            // It may fit the steps of a successor.
            Err(failure) if failure.code == Code::BadRequest => {
                let priced = match cx.look_up(&self.market, side).await {
                    Ok(present) if present.id != units.id => self.priced(cx, &present).await,
                    _ => Err(failure),
                };
                match (priced, self.order(&units, None)) {
                    // Its cost is too little at this price, but may not have been at a first try's.
                    (Err(failure), Ok(unpriced))
                        if failure.code == Code::BadRequest && self.may_only_ask() =>
                    {
                        Order { expires_at: LONG_EXPIRED, ..unpriced }
                    }
                    // A first try may have fitted the steps of an earlier market of that name.
                    (Err(failure), _) if failure.code == Code::BadRequest => {
                        let has_had_others = cx.known_namesakes(&units.name)?.len() > 1;
                        if let Some(client_id) =
                            self.options()?.client_id.filter(|_| has_had_others)
                        {
                            crate::names::unless_held(cx, client_id, (units.id, self.side.into()))
                                .await?;
                        }
                        return Err(failure);
                    }
                    (priced, _) => priced?,
                }
            }
            order => order?,
        };
        Ok((Action::Place(order), self.options()?))
    }

    async fn priced(&self, cx: &Context, units: &Units) -> Result<Order> {
        let best = match (&self.price, &self.near) {
            (Some(_), _) => None,
            (None, Some(near)) => Some(Level { price: units.price.parse(near)?, lots: 0 }),
            (None, None) => cx.facing(units, self.side, 1).await?.first().copied(),
        };
        let mut order = self.order(units, best)?;
        // Its own first try may have emptied the book, or be on its way. So the group gets an order that
        // it must refuse. One that has expired would not bar that try (O9).
        if self.price.is_none() && best.is_none() && self.needs_offers == Some(true) {
            order.limit.price = 0;
        }
        Ok(order)
    }

    fn may_only_ask(&self) -> bool {
        self.cost.is_some() && self.client_id.is_some() && self.expires_at != LONG_EXPIRED
    }

    /// What the ledger's `result` for one try means for this order.
    pub async fn judge(&self, cx: &Context, signed: &Action, result: Told) -> Result<Told> {
        let Action::Place(signed) = signed else { return Ok(result) };
        let has_only_asked = self.may_only_ask() && signed.expires_at == LONG_EXPIRED;
        match result {
            Err(Error::Refused { reason: Reason::Expired, answer, .. }) if has_only_asked => {
                Err(Code::Refused.because(Unpriced::TooLittle).about(answer.id, false))
            }
            Err(Error::Refused { reason: Reason::ZeroAmount, answer })
                if self.price.is_none() && signed.limit.price == 0 =>
            {
                Ok(Err(Error::Refused { reason: Reason::NotEnoughOffered, answer }))
            }
            Err(error @ Error::ClientIdUsed { .. }) if self.price.is_none() => {
                let units = cx.units(signed.limit.market)?;
                let cost = self.cost.as_ref().map(|it| units.quote.parse(it)).transpose()?;
                // The first try may have been in an earlier market of this name.
                let is_same = |first: &Order| {
                    let its = cx.units(first.limit.market).ok().filter(|it| it.name == units.name);
                    its.is_some_and(|its| {
                        let again = self.order(&its, None);
                        again.is_ok_and(|it| {
                            pricing::is_same_market_order(first, &it, its.pair, cost)
                        })
                    })
                };
                Ok(Self::unless_repeat(cx, error, is_same).await)
            }
            result => Ok(result),
        }
    }

    /// The answer to a try that was sent with others. Where one by itself would go on, so does this.
    pub async fn finish(&self, cx: &Context, signed: &Action, result: Told) -> Result<Answer> {
        let goes_on = match (&result, signed.limits().next()) {
            (Err(Error::Refused { reason: Reason::MarketDelisted, .. }), Some(limit)) => {
                cx.successor(&self.market, &*cx.units(limit.market)?).await.is_some()
            }
            _ => false,
        };
        match goes_on {
            true => Ok(Answer::Placed(Box::pin(place(cx, self)).await?.into())),
            false => cx.show(self.judge(cx, signed, result).await?).await,
        }
    }

    /// A market order is priced anew at each try, so the ledger takes its repeat for another order.
    async fn unless_repeat(cx: &Context, error: Error, is_same: impl Fn(&Order) -> bool) -> Told {
        let Error::ClientIdUsed { answer, .. } = &error else { return Err(error) };
        let first = match &answer.record {
            types::Record::Duplicate(it) => {
                let holder = cx.client.holding_duplicate(answer);
                match holder.first_answer(it.first, it.fate.clone()).await {
                    Ok(first) => first,
                    Err(Error::Refused { answer, .. }) => *answer,
                    Err(_) => return Err(Error::Unresolved(it.first)),
                }
            }
            // This try failed, and the client has itself waited for the earlier one.
            _ => (**answer).clone(),
        };
        match first.facts.signed.as_ref().map(|it| &it.action) {
            Some(Action::Place(order)) if is_same(order) => match first.refusal() {
                Some(reason) => Err(Error::Refused { reason, answer: first.into() }),
                None => Ok(first),
            },
            Some(_) => Err(error),
            None => Err(Error::Delayed { id: first.id, delay: harbourline_client::Delay::Pruned }),
        }
    }
}

/// What a used client id means for an action that is known only by its id. Nothing signed says that it
/// was a market order, so it is another action only if it differs in more than the book could explain.
pub async fn unless_market_order(cx: &Context, error: Error) -> Failure {
    let Error::ClientIdUsed { first, answer } = &error else { return cx.failure(error) };
    let mut again = (**answer).clone();
    _ = cx.client.add_request(&mut again).await;
    let again = match again.facts.signed.map(|it| it.action) {
        Some(Action::Place(order)) => Some(order),
        Some(_) => return cx.failure(error),
        None => None,
    };
    let fits = |it: &Order| pricing::may_be_same_market_order(it, again.as_ref().unwrap_or(it));
    match NewOrder::unless_repeat(cx, error.clone(), fits).await {
        Ok(_) => {
            let why = format!(
                "it did not run, but {first} has its client id and may be its first try at another price; resolve that"
            );
            Code::Duplicate.because(why).about(*first, true)
        }
        Err(error) => cx.failure(error),
    }
}

pub async fn create_order(cx: &Context, new: NewOrder) -> Result<Placed> {
    let cx = &cx.in_turn().await?;
    as_repeat(cx, &new, place(cx, &new)).await
}

async fn place(cx: &Context, new: &NewOrder) -> Result<Placed> {
    loop {
        let began = harbourline_client::rt::Instant::now();
        let (action, options) = new.action(cx).await?;
        let market = action.limits().next().map(|it| it.market);
        // A look-up that has waited for a group in vain counts against the wait for that group.
        let left = cx.client.read_timeout().saturating_sub(began.elapsed());
        let hasty = (began.elapsed() > SLOW).then(|| cx.client.explaining_after(left.max(SLOW)));
        let result =
            hasty.as_ref().unwrap_or(&cx.client).act(cx.trader()?, action.clone(), options).await;
        let result = new.judge(cx, &action, result).await?;
        let may_have_moved = match &result {
            Err(Error::Refused { reason, .. }) => *reason == Reason::MarketDelisted,
            Ok(answer) => {
                new.price.is_none() && !answer.is_repeat && answer.facts.status() == "unfilled"
            }
            _ => false,
        };
        let present = match may_have_moved {
            true => cx.look_up(&new.market, Some(new.side.into())).await.ok().map(|it| it.id),
            false => None,
        };
        if result.is_ok() || present.is_none_or(|it| Some(it) == market) {
            return cx.show(result).await;
        }
    }
}

pub async fn start_order(cx: &Context, new: NewOrder) -> Result<Stream<Progress>> {
    let (cx, trader) = (&cx.in_turn().await?, cx.trader()?.clone());
    let send = async {
        let signed = new.action(cx).await?;
        let sent = cx.client.send(&trader, vec![signed.clone()]).await?.pop();
        Ok((sent.ok_or(Error::Closed)??, signed))
    };
    let (mut sent, signed) = as_repeat(cx, &new, send).await?;
    let (cx, first) = (cx.clone(), Progress::Sent { id: sent.id.to_string() });
    let rest = async move {
        let receipt = sent.receipt(&trader).await.ok().flatten();
        let saved = receipt
            .and_then(|it| cx.receipt(&it).ok())
            .map(|receipt| Ok(Progress::Saved { receipt }));
        let answered = async move {
            let result = cx.client.follow_up(&trader, signed.clone(), sent.answer().await).await;
            match new.finish(&cx, &signed.0, result).await? {
                Answer::Placed(order) => Ok(Progress::Answered { order }),
                _ => Err(Error::Nonsense.into()),
            }
        };
        stream::iter(saved).chain(stream::once(answered))
    };
    Ok(stream::iter([Ok(first)]).chain(stream::once(rest).flatten()).boxed())
}
