//! What an action asks for, and what its verified answer says.

use crate::context::{Context, Shared};
use crate::failure::{Code, Failure, Result};
use crate::shapes::{Side, texts, word};
use crate::units::{Money, Trade, value_of};
use harbourline_client::{self as client, Effect, Error, OrderFacts, SavedCertificate, Signed};
use harbourline_types::{Action, ActionId, Completed, Lots, Millis, Reason};

words! {
    /// An order is `resting` while some of it is in the book, and `pending` while the book has yet to
    /// answer it. It ends as `filled`, as `cancelled` if only part traded, or as `unfilled`. It is
    /// `traded` if it is over and history no longer says whether all of it filled.
    pub enum Status { Pending, Resting, Filled, Cancelled, Unfilled, Traded }

    pub enum IntentKind { Order, Transfer, Cancel, Setting }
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
        pub side: Option<Side>,
        pub price: Option<String>,
        pub amount: Option<String>,
        pub filled: Option<String>,
        pub resting: Option<String>,
        /// What its trades came to in the quote asset, with no fee.
        pub cost: Option<String>,
        pub average: Option<f64>,
        pub fee: Option<Money>,
        pub trades: Vec<Trade>,
        /// Whether there are too many trades to list here. `fetchOrderTrades` has them.
        pub is_paged: bool,
        /// Why size was released that might have traded, as a code and in words.
        pub reason: Option<String>,
        pub explanation: Option<String>,
        /// After an edit, what the earlier orders had filled of `amount`.
        pub counted: Option<String>,
        /// The account's own offers that it met, and so cancelled.
        pub own_offers_cancelled: Vec<String>,
        /// Others that gave way, whose end is not yet known. Treat them as open.
        pub own_offers_ending: Vec<String>,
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
        /// Orders that still traded, in fills that were under way at a cancel-all.
        pub finished: Vec<String>,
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
        let (id, account) = (signed.id.to_string(), signed.owner.checksummed());
        Intent { id, kind, account, client_id: signed.client_id.map(|it| it.to_string()), text }
    }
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
            client_id: facts.signed.as_ref().and_then(|it| it.client_id).map(|it| it.to_string()),
            is_repeat: answer.is_repeat,
            certificate: SavedCertificate::of(&self.genesis, answer).to_json(),
        };
        Ok(match facts.effect {
            Effect::Order(order) => Answer::Placed(self.placed(answered, answer, &order)?.into()),
            Effect::Cancelled { order, filled, released } => {
                self.taken_back(answered, order, [Some(filled), Some(released), None]).await
            }
            Effect::Reduced { order, size, filled, released } => {
                self.taken_back(answered, order, [filled, released, size].map(Some)).await
            }
            Effect::NothingToCancel { order } => self.taken_back(answered, order, [None; 3]).await,
            Effect::Transferred { to, amount } => {
                let (to, amount) = (to.checksummed(), self.genesis[group].scale().format(amount));
                Answer::Transferred(Transferred { answered, to, amount })
            }
            Effect::Acknowledged { closed } => {
                let finished = texts(answer.record.finished().iter().map(|it| it.order));
                Answer::Acknowledged(Acknowledged { answered, closed, finished })
            }
            Effect::Refused(reason) => {
                return Err(self.failure(Error::Refused { reason, answer: answer.clone().into() }));
            }
            Effect::Duplicate { first, is_retry: true } => {
                let message = format!("it has run as {first}, whose answer is no longer kept");
                return Err(Code::Duplicate.because(message).about(first, true));
            }
            Effect::Duplicate { first, .. } => {
                return Err(Error::ClientIdUsed { first, answer: answer.clone().into() }.into());
            }
        })
    }

    async fn taken_back(
        &self,
        answered: Answered,
        order: ActionId,
        lots: [Option<Lots>; 3],
    ) -> Answer {
        let (was_open, mut market) = (lots[0].is_some(), self.market_of(order));
        if was_open && market.is_none() {
            market = self.client.market_of(order).await.ok().flatten();
        }
        let units = market.and_then(|it| self.units(it).ok());
        let [filled, released, amount] = lots.map(|it| Some(units.as_ref()?.size.format(it?)));
        let order = order.to_string();
        Answer::TakenBack(TakenBack { answered, order, was_open, filled, released, amount })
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
        if order.reason == Some(Reason::MarketDelisted) {
            self.doubt_markets();
        }
        let size = |lots| Some(units?.size.format(lots));
        let value = match (facts.totals, units) {
            (Some(totals), Some(units)) => u128::from(totals.cost / units.pair.tick),
            _ => value_of(&facts.trades),
        };
        let fee =
            facts.totals.map(|it| it.fee).or_else(|| facts.trades.iter().map(|it| it.fee).sum());
        let fee = fee.zip(units.zip(limit)).map(|(fee, (units, limit))| {
            self.money(answer.id.group, units.paid(limit.side).format(fee))
        });
        let trade = |trade: &client::OwnTrade| {
            let fill = answer.fills.iter().find(|it| it.terms.fill == trade.id.fill);
            self.trade(trade, answer.time, fill.map(|it| it.at))
        };
        Ok(Placed {
            answered,
            status: order.status.into(),
            market: units.map(|it| it.name.clone()),
            side: limit.map(|it| it.side.into()),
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
            explanation: order.reason.map(Completed::explain),
            counted: facts.replaced.and_then(|it| size(it.counted)),
            own_offers_cancelled: texts(&facts.own_offers),
            own_offers_ending: texts(&facts.own_offers_ending),
        })
    }
}
