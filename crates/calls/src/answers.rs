//! What an action asks for, and what its verified answer says.

use crate::context::{Context, Shared};
use crate::failure::{Code, Failure, Result};
use crate::placing::{Fee, TimeInForce};
use crate::shapes::{Side, texts, word};
use crate::units::{Money, Trade, value_of};
use harbourline_client::{self as client, Effect, Error, OrderFacts, SavedCertificate, Signed};
use harbourline_types::{Action, ActionId, Completed, Fate, Lots, Millis, Reason, Record};

words! {
    /// An order is `resting` while some of it is in the book, and `pending` while the book has yet to
    /// answer it. It ends as `filled`, as `cancelled` if only part traded, or as `unfilled`. It is
    /// `traded` if it is over and history no longer says whether all of it filled.
    pub enum Status { Pending, Resting, Filled, Cancelled, Unfilled, Traded }

    pub enum IntentKind { Order, Transfer, Cancel, Setting, Question }
}

shown! {
    /// One action that a signature lets run.
    pub struct Intent {
        pub id: String,
        pub kind: IntentKind,
        pub account: String,
        pub client_id: Option<String>,
        /// In words, such as `buy 0.2 BTC/EUR at 60100`.
        pub text: String,
    }

    /// What every answer has.
    pub struct Answered {
        /// A repeat under a client id has the first try's.
        pub id: String,
        /// The asset whose group answered.
        pub asset: String,
        pub time: Millis,
        pub client_id: Option<String>,
        /// Whether an earlier try under its client id got this answer, so that nothing ran now.
        pub is_repeat: bool,
        /// The signed records, which have been verified. `verifyCertificate` checks them again.
        pub certificate: String,
    }

    /// The answer to an order, a take or a sweep. The sizes of a sweep of several markets are `null`.
    pub struct Placed {
        #[serde(flatten)]
        pub answered: Answered,
        pub status: Status,
        pub market: Option<String>,
        /// Names that market even once it has a successor.
        pub market_key: Option<String>,
        pub side: Option<Side>,
        pub price: Option<String>,
        pub amount: Option<String>,
        pub time_in_force: Option<TimeInForce>,
        pub expires_at: Option<Millis>,
        pub broker_fee: Option<Fee>,
        /// The time of its receipt, if that is at hand.
        pub placed_at: Option<Millis>,
        pub filled: Option<String>,
        pub resting: Option<String>,
        /// What its trades came to in the quote asset, with no fee.
        pub cost: Option<String>,
        pub average: Option<f64>,
        pub fee: Option<Money>,
        pub trades: Vec<Trade>,
        /// Whether there are too many trades to list here. `fetchOrderTrades` has them.
        pub is_paged: bool,
        pub trade_count: u64,
        /// Why size was released that might have traded, as a code and in words.
        pub reason: Option<String>,
        pub explanation: Option<String>,
        /// Says so, and why, if it is an edit that has ended the old order and placed nothing.
        pub unplaced: Option<String>,
        /// The undecided fills that hold `replaced.inFlight`, if they could be read.
        pub in_doubt: Vec<String>,
        /// After an edit, what the earlier orders had filled of `amount`.
        pub counted: Option<String>,
        /// The order that it replaced, if that had traded.
        pub replaced: Option<Replaced>,
        /// The account's own offers that it met, and so cancelled.
        pub own_offers_cancelled: Vec<String>,
        /// Others that gave way, whose end is not yet known. Treat them as open.
        pub own_offers_ending: Vec<String>,
    }

    pub struct Replaced {
        pub id: String,
        pub filled: String,
        /// What fills under way held of it.
        pub in_flight: String,
    }

    /// What an order traded in one fill.
    pub struct Finished {
        pub fill: String,
        pub order: String,
        pub lots: u64,
    }

    /// The answer to a cancel or a reduction. Its sizes are `null` if the market could not be learnt.
    pub struct TakenBack {
        #[serde(flatten)]
        pub answered: Answered,
        pub order: String,
        /// False if nothing was open. The order may have filled, and can no longer be placed.
        pub was_open: bool,
        pub filled: Option<String>,
        pub released: Option<String>,
        /// The same in steps of its market's size, which needs no market. Null if nothing was open.
        pub filled_lots: Option<u64>,
        pub released_lots: Option<u64>,
        /// The order's new size, if it stays open.
        pub amount: Option<String>,
    }

    pub struct Transferred {
        #[serde(flatten)]
        pub answered: Answered,
        pub to: String,
        pub amount: String,
    }

    pub struct Acknowledged {
        #[serde(flatten)]
        pub answered: Answered,
        /// How many orders a cancel-all closed.
        pub closed: u32,
        /// What still traded, in fills that were under way at a cancel-all.
        pub finished: Vec<Finished>,
    }

    #[serde(tag = "kind")]
    pub enum Answer {
        Placed(Box<Placed>),
        TakenBack(TakenBack),
        Transferred(Transferred),
        Acknowledged(Acknowledged),
    }

    /// How one action of several ended.
    pub enum Outcome {
        Answer(Answer),
        Error(Failure),
    }
}

impl Intent {
    pub fn of(shared: &Shared, signed: &Signed) -> Intent {
        let (action, group) = (&signed.action, signed.id.group);
        let leg = |limit: &harbourline_types::Limit| {
            let units = shared.units(limit.market).ok()?;
            let (size, price) = (units.size.format(limit.lots), units.price.format(limit.price));
            Some(format!("{} {size} {} at {price}", limit.side, units.name))
        };
        let (kind, text) = match action {
            _ if client::only_asks(action) => {
                (IntentKind::Question, "ask who has a client id".into())
            }
            Action::Transfer { to, amount } => {
                let amount = shared.genesis[group].scale().format(*amount);
                (IntentKind::Transfer, format!("send {amount} {} to {to}", shared.symbol(group)))
            }
            _ if action.is_order() => {
                (IntentKind::Order, Vec::from_iter(action.limits().filter_map(leg)).join(", "))
            }
            _ if action.takes_back() => (IntentKind::Cancel, "cancel or reduce an order".into()),
            Action::CancelAll { .. } => (IntentKind::Cancel, "cancel all orders".into()),
            _ => match action.changed_key() {
                Some(key) => (IntentKind::Setting, format!("change the rights of the key {key}")),
                None => (IntentKind::Setting, "set the dead man's switch".into()),
            },
        };
        let (id, account) = (signed.id.to_string(), signed.owner.to_string());
        Intent { id, kind, account, client_id: signed.client_id.map(|it| it.to_string()), text }
    }
}

impl Status {
    pub fn is_open(self) -> bool {
        matches!(self, Status::Resting | Status::Pending)
    }
}

/// An order that has inherited a client id is known by that.
pub fn name_of(signed: &Signed) -> Option<String> {
    signed.inherited.as_deref().or(signed.client_id.as_ref()).map(|it| it.to_string())
}

impl From<client::Status> for Status {
    fn from(status: client::Status) -> Status {
        match status {
            client::Status::Resting => Status::Resting,
            client::Status::Filled => Status::Filled,
            client::Status::Cancelled => Status::Cancelled,
            client::Status::Unfilled => Status::Unfilled,
            client::Status::Traded => Status::Traded,
        }
    }
}

/// A result that one kind of action gives.
pub trait Kind: Sized {
    fn of(answer: Answer) -> Option<Self>;
}

macro_rules! kinds {
    ($($kind:ty: $pattern:pat => $value:expr;)*) => {$(
        impl Kind for $kind {
            #[allow(irrefutable_let_patterns)]
            fn of(answer: Answer) -> Option<$kind> {
                if let $pattern = answer { Some($value) } else { None }
            }
        }
    )*};
}

kinds! {
    Answer: it => it;
    Placed: Answer::Placed(it) => *it;
    TakenBack: Answer::TakenBack(it) => it;
    Transferred: Answer::Transferred(it) => it;
    Acknowledged: Answer::Acknowledged(it) => it;
}

impl Context {
    pub async fn show<T: Kind>(&self, result: Result<client::Answer, Error>) -> Result<T> {
        let answer = result.map_err(|error| self.failure(error))?;
        T::of(self.answer(&answer).await?).ok_or_else(|| Error::Conflict(answer.id).into())
    }

    pub async fn answer(&self, answer: &client::Answer) -> Result<Answer> {
        let (facts, group) = (&answer.facts, answer.id.group);
        let answered = Answered {
            id: answer.id.to_string(),
            asset: self.symbol(group),
            time: answer.time,
            client_id: facts.signed.as_ref().and_then(name_of),
            is_repeat: answer.is_repeat,
            certificate: SavedCertificate::of(&self.genesis, answer).to_json(),
        };
        Ok(match facts.effect {
            Effect::Order(order) => {
                let placed_at = self.placed_at(answer).await;
                let in_doubt = self.doubts_of_replaced(answer).await;
                let placed = self.placed(answered, answer, &order)?;
                Answer::Placed(Placed { placed_at, in_doubt, ..placed }.into())
            }
            Effect::Cancelled { order, filled, released } => {
                self.taken_back(answered, order, [Some(filled), Some(released), None]).await
            }
            Effect::Reduced { order, size, filled, released } => {
                self.learn_market(answer, order).await?;
                self.taken_back(answered, order, [filled, released, size].map(Some)).await
            }
            Effect::NothingToCancel { order } => self.taken_back(answered, order, [None; 3]).await,
            Effect::Transferred { to, amount } => {
                let (to, amount) = (to.to_string(), self.genesis[group].scale().format(amount));
                Answer::Transferred(Transferred { answered, to, amount })
            }
            Effect::Acknowledged { closed } => {
                let finished = Vec::from_iter(answer.record.finished().iter().map(|it| Finished {
                    fill: it.fill.to_string(),
                    order: it.order.to_string(),
                    lots: it.lots,
                }));
                Answer::Acknowledged(Acknowledged { answered, closed, finished })
            }
            Effect::Refused(reason) => {
                return Err(self.failure(Error::Refused { reason, answer: answer.clone().into() }));
            }
            Effect::Duplicate { first, is_retry: true } => {
                let message = format!("it has run as {first}, whose answer is no longer kept");
                let filled_lots = match &answer.record {
                    Record::Duplicate(it) => match it.fate {
                        Fate::Answered { filled, .. } => Some(filled),
                        _ => None,
                    },
                    _ => None,
                };
                return Err(Failure {
                    filled_lots,
                    ..Code::Duplicate.because(message).about(first, true)
                });
            }
            Effect::Duplicate { first, .. } => {
                return Err(Error::ClientIdUsed { first, answer: answer.clone().into() }.into());
            }
        })
    }

    /// The edit has run, so no failure may take the place of its answer. A read would show a sealer's key.
    async fn doubts_of_replaced(&self, answer: &client::Answer) -> Vec<String> {
        let Some(old) = answer.facts.replaced.filter(|it| it.reserved > 0 && !self.manner.seals)
        else {
            return Vec::new();
        };
        let read = self.client.read(old.order.group, harbourline_types::Query::Fate(old.order));
        match client::rt::timeout(std::time::Duration::from_secs(3), read).await {
            Ok(Ok(fate)) => texts(fate.in_doubt()),
            _ => Vec::new(),
        }
    }

    async fn placed_at(&self, answer: &client::Answer) -> Option<Millis> {
        let at = if let Record::Completed(it) = &answer.record { it.receipt } else { answer.at };
        if at.height == answer.at.height {
            return Some(answer.time);
        } else if let Some(holder) = answer.evidence.holder(at) {
            return Some(holder.header().time);
        }
        // The order has run, so no failure may take the place of its answer, or hold that up for long.
        let read = self.manner.dates_orders.then(|| self.time_of(at, true))?;
        client::rt::timeout(std::time::Duration::from_secs(3), read).await.ok()?.ok()
    }

    /// A reduction with no `amount` would read as a cancel, so its answer needs its order's market.
    async fn learn_market(&self, reduction: &client::Answer, order: ActionId) -> Result<()> {
        let signed = reduction.facts.signed.as_ref().and_then(|it| it.action.reduction());
        let mut market = self.market_of(order).or(signed.map(|(market, _)| market));
        if market.is_none() {
            market = self.client.market_of(order).await.ok().flatten();
        }
        if market.is_none() {
            let placed = self.client.order_as_signed(order).await.ok().flatten();
            market = placed.map(|it| it.limit.market);
        }
        let why = || format!("{order} was reduced and left open, but its market is not known");
        let market = market.filter(|it| self.units(*it).is_ok());
        self.note_order(
            order,
            market.ok_or_else(|| Code::Pruned.because(why()).about(reduction.id, true))?,
        );
        Ok(())
    }

    async fn taken_back(
        &self,
        answered: Answered,
        order: ActionId,
        lots: [Option<Lots>; 3],
    ) -> Answer {
        let (was_open, mut market) = (lots[0].is_some(), self.market_of(order));
        if was_open && market.is_none() {
            let read = client::rt::timeout(
                std::time::Duration::from_secs(1),
                self.client.market_of(order),
            );
            market = read.await.ok().and_then(Result::ok).flatten();
        }
        let units = market.and_then(|it| self.units(it).ok());
        let [filled, released, amount] = lots.map(|it| Some(units.as_ref()?.size.format(it?)));
        let (order, [filled_lots, released_lots, _]) = (order.to_string(), lots);
        Answer::TakenBack(TakenBack {
            answered,
            order,
            was_open,
            filled,
            released,
            filled_lots,
            released_lots,
            amount,
        })
    }

    fn placed(
        &self,
        answered: Answered,
        answer: &client::Answer,
        order: &OrderFacts,
    ) -> Result<Placed> {
        let (facts, units) = (&answer.facts, order.market.map(|it| self.units(it)).transpose()?);
        let (units, limit) = (units.as_deref(), order.limit);
        if let Some(units) = units.filter(|_| order.resting > 0) {
            self.note_order(answer.id, units.id);
        }
        let action = facts.signed.as_ref().map(|it| &it.action);
        if let Some(Action::Place(terms)) = action.filter(|_| order.resting > 0) {
            self.note_terms(answer.id, terms, false);
        }
        let (time_in_force, expires_at, broker_fee) =
            action.map(crate::placing::options_of).unwrap_or_default();
        if order.reason == Some(Reason::MarketDelisted) {
            self.doubt_markets();
        }
        let size = |lots| Some(units?.size.format(lots));
        // An edit that was placed too small counts what others took of it, but lists none of that (D12).
        let listed = facts.trades.iter().fold(0, |sum, it| it.lots.saturating_add(sum));
        let made = if facts.is_paged() { 0 } else { order.filled.saturating_sub(listed) };
        let value = match (facts.totals, units) {
            (Some(totals), Some(units)) => u128::from(totals.cost / units.pair.tick),
            _ => {
                value_of(&facts.trades)
                    + u128::from(made) * limit.map_or(0, |it| u128::from(it.price))
            }
        };
        let fee =
            facts.totals.map(|it| it.fee).or_else(|| facts.trades.iter().map(|it| it.fee).sum());
        let fee = fee.filter(|_| made == 0 || broker_fee.is_none());
        let fee = fee.zip(units.zip(limit)).map(|(fee, (units, limit))| {
            self.money(answer.id.group, units.paid(limit.side).format(fee))
        });
        // Its request may be pruned, but an order's own group is the one that it pays from.
        let side = units.map(|it| match it.pair.base == answer.id.group {
            true => harbourline_types::Side::Sell,
            false => harbourline_types::Side::Buy,
        });
        let trade = |trade: &client::OwnTrade| {
            let fill = answer.fills.iter().find(|it| it.terms.fill == trade.id.fill);
            self.trade(trade, answer.time, fill.map(|it| it.at))
        };
        Ok(Placed {
            answered,
            status: order.status.into(),
            market: units.map(|it| it.name.clone()),
            market_key: units.map(|it| it.key()),
            time_in_force,
            expires_at,
            broker_fee,
            placed_at: None,
            trade_count: facts.totals.map_or(facts.trades.len() as u64, |it| it.trades),
            replaced: facts.replaced.and_then(|it| {
                Some(Replaced {
                    id: it.order.to_string(),
                    filled: size(it.filled)?,
                    in_flight: size(it.reserved)?,
                })
            }),
            side: limit.map(|it| it.side).or(side).map(Side::from),
            price: units.zip(limit).map(|(units, limit)| units.price.format(limit.price)),
            amount: limit.and_then(|it| size(it.lots)),
            filled: size(order.filled),
            resting: size(order.resting),
            cost: units.map(|it| it.cost(value)),
            average: units.and_then(|it| it.average(value, order.filled.into())),
            fee,
            trades: facts.trades.iter().map(trade).collect::<Result<_>>()?,
            is_paged: facts.is_paged(),
            reason: order.reason.map(word),
            explanation: facts.unplaced().or(order.reason.map(Completed::explain)),
            unplaced: facts.unplaced(),
            in_doubt: Vec::new(),
            counted: facts.replaced.and_then(|it| size(it.counted)),
            own_offers_cancelled: texts(&facts.own_offers),
            own_offers_ending: texts(&facts.own_offers_ending),
        })
    }
}
