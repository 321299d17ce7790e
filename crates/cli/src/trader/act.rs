//! The commands that place, cancel and transfer.

use super::files::{NewFile, Save};
use super::options::{Online, duration, granted};
use super::prices;
use super::repeat::{Rebuild, Try};
use super::report::Report;
use super::show;
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, ValueEnum};
use harbourline_client::pricing::{self, MarketOrder, Quantity, Unpriced};
use harbourline_client::{Answer, Client, Delay, Edit, Effect, Error, Options, admitting_group};
use harbourline_console::eprintln;
use harbourline_types::{
    Account, Action, ActionId, ClientId, Fee, GroupId, Limit, MarketId, Memo, Millis, NamedOrder,
    Order, Reason, Side, SweepLeg, TimeInForce, limits,
};
use serde_json::json;
use std::collections::BTreeSet;
use std::time::Duration;

/// What every single action needs.
#[derive(Args)]
struct Acting {
    /// Your own name for this action, which makes it safe to run the command again: it then gives
    /// the first answer. It holds while an order is open and for a day after; for a transfer, for good
    #[arg(long, value_name = "TEXT")]
    client_id: Option<ClientId>,
    /// When you first ran this with its --client-id, such as 2027-01-31T09:30:15. A try that is too
    /// late to be recognised is then refused
    #[arg(long, value_name = "TIME", value_parser = super::options::time, requires = "client_id")]
    first_tried: Option<u64>,
    /// Seal any action, and hide your key too. An order that can take is sealed without this
    #[arg(long)]
    seal: bool,
    /// Send a gtc or post-only order as a maker's quote: unsealed, and answered by its receipt. If it crosses, a custodian could buy first
    #[arg(long, conflicts_with = "seal")]
    quote: bool,
    #[command(flatten)]
    save: Save,
    #[command(flatten)]
    online: Online,
}

/// What a command asks of the ledger.
enum Intent<'a> {
    /// With the way to a first try's action, unless that was certainly this one.
    Sign(Action, Option<Rebuild<'a>>),
    /// It names an order that is no longer open. That is the `error`, unless a first try in one of
    /// `groups` ended it.
    Recall { groups: BTreeSet<GroupId>, rebuild: Rebuild<'a>, error: anyhow::Error },
}

impl Intent<'_> {
    /// Whether it can run nothing new under its client id.
    async fn can_only_repeat(&self, this: &Try<'_>) -> Result<bool> {
        let Intent::Sign(action, _) = self else { return Ok(true) };
        if action.named_order().is_some() {
            return Ok(false);
        }
        let group = admitting_group(this.client.genesis(), action, this.options.group)?;
        this.is_held(group, action).await.context("an earlier try may have run")
    }
}

/// An outcome that has yet to be shown.
struct Attempt {
    result: Result<Answer, Error>,
    signed: Option<Action>,
    file: Option<NewFile>,
}

impl Attempt {
    /// For a replacement that has taken what was not typed from the holder of its client id, since the
    /// old order is pruned. It would fit even if that one had changed those terms.
    fn doubt_repeat(&mut self) {
        let Ok(answer) = &self.result else { return };
        let id = match answer.facts.effect {
            Effect::Duplicate { first, .. } => first,
            _ => answer.id,
        };
        self.result = Err(Error::Delayed { id, delay: Delay::Pruned });
    }

    fn is_repeat(&self) -> bool {
        let is_repeat =
            |it: &Answer| it.is_repeat || matches!(it.facts.effect, Effect::Duplicate { .. });
        self.result.as_ref().is_ok_and(is_repeat)
    }
}

impl Acting {
    /// An order that is no longer open, if it may be this command's first try that ended it, and
    /// history shows it to this key. The repeat then signs what that did.
    async fn ended_order(&self, client: &Client, id: ActionId) -> Option<Order> {
        self.client_id?;
        client.order_as_signed(id).await.ok()?
    }

    /// The order that would replace `id` and change nothing.
    async fn replacement(&self, client: &Client, id: ActionId) -> Result<Option<Order>> {
        Ok(match client.order_once_placed(self.online.signer.account()?, id).await? {
            Some(open) => Some(Edit::default().of(&open)),
            None => self.ended_order(client, id).await.map(|old| Edit::default().to(id, old)),
        })
    }

    async fn act(&self, client: &Client, action: Action, options: Options) -> Result<()> {
        self.carry_out(client, Intent::Sign(action, None), options).await
    }

    async fn carry_out(&self, client: &Client, intent: Intent<'_>, options: Options) -> Result<()> {
        self.show(client, self.attempt(client, intent, options).await?).await
    }

    async fn attempt(
        &self,
        client: &Client,
        intent: Intent<'_>,
        options: Options,
    ) -> Result<Attempt> {
        let trader = self.online.signer.trader()?;
        // What is shown and saved should name this action, so a stale claim too goes to its group.
        let Acting { client_id, first_tried, seal, quote, .. } = *self;
        let options =
            Options { client_id, first_tried, seal, quote, always_order: true, ..options };
        let this = Try { client, trader, options };
        let file = match self.save.prepare() {
            // The file may be a first try's, and a repeat must not look as if it had failed.
            Err(error) if client_id.is_some() && intent.can_only_repeat(&this).await? => {
                eprintln!("warning: {error:#}, so nothing is saved now");
                None
            }
            file => file?,
        };
        let signed = match &intent {
            Intent::Sign(action, _) => Some(action.clone()),
            _ => None,
        };
        let result = match intent {
            Intent::Sign(action, rebuild) => this.send(action, rebuild).await,
            Intent::Recall { groups, rebuild, error } => {
                let groups = groups.into_iter().filter(|_| client_id.is_some());
                let Some(result) = this.recall(groups, rebuild).await else {
                    if let (true, Some(why)) =
                        (error.is::<prices::Unchecked>(), error.downcast_ref())
                    {
                        self.online.print(show::unanswered(why, false))?;
                    }
                    return Err(error);
                };
                result
            }
        };
        Ok(Attempt { result, signed, file })
    }

    async fn show(&self, client: &Client, attempt: Attempt) -> Result<()> {
        let Attempt { result, signed, file } = attempt;
        let mut answer = match &result {
            Ok(answer) => answer.clone(),
            Err(Error::Refused { answer, .. }) => (**answer).clone(),
            Err(error) => {
                let is_traced =
                    self.client_id.is_none() && signed.as_ref().is_some_and(Action::is_traced);
                self.online.print(show::unanswered(error, is_traced))?;
                if let (Some(client_id), Some(Action::Place(order))) = (self.client_id, &signed)
                    && let Some(market) = client.genesis().market_name(order.limit.market)
                    && matches!(
                        error,
                        Error::Unresolved(_) | Error::Delayed { .. } | Error::Overloaded { .. }
                    )
                {
                    let client_id = client_id.as_str();
                    eprintln!(
                        "to take it back, run `harbourline cancel --in {market}` with its client id, {client_id:?}"
                    );
                }
                return Err(error.clone().into());
            }
        };
        // The market only gives the sizes their unit, so the cancel has not waited for it.
        let market = match (signed.and_then(|action| action.reduction()), &answer.facts.effect) {
            (Some((market, _)), _) => Some(market),
            (_, &Effect::Cancelled { order, .. }) => client.market_of(order).await.ok().flatten(),
            _ => None,
        };
        let mut report = show::answer(client.genesis(), &answer.facts, market);
        if answer.is_repeat {
            let text = "this is the answer to an earlier try with this client id; nothing ran now";
            report = report.with("repeat", Report::new(text, true.into()));
        }
        if let Effect::Duplicate { first, is_retry: true } = answer.facts.effect {
            let text = format!(
                "that one ran, and its answer is no longer kept; see `harbourline fate {first}`"
            );
            report = report.with("repeat", Report::new(text, true.into()));
        }
        self.online.print(report)?;
        if file.is_some()
            && let Err(error) = client.add_request(&mut answer).await
        {
            eprintln!("warning: the certificate lacks the signed request: {error}");
        }
        // The exit status says what the action did, so that a script does not send it again.
        if let Err(error) = Save::write(file, (&self.online, client), &answer).await {
            eprintln!("warning: {error:#}; try `harbourline fate {} --save FILE`", answer.id);
        }
        result?.facts.unplaced().map_or(Ok(()), |why| Err(anyhow!(why)))
    }
}

#[derive(Args)]
struct BrokerFee {
    /// Pay a broker's fee to this account
    #[arg(long, value_name = "ACCOUNT", requires = "fee_ppm", value_parser = Account::payee)]
    fee_to: Option<Account>,
    /// The fee, in millionths of what each trade costs
    #[arg(long, value_name = "PPM", requires = "fee_to", value_parser = clap::value_parser!(u32).range(..=i64::from(limits::MAX_FEE_PPM)))]
    fee_ppm: Option<u32>,
}

impl BrokerFee {
    fn fee(&self) -> Option<Fee> {
        self.fee_to.zip(self.fee_ppm).map(|(to, ppm)| Fee { to, ppm })
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum Tif {
    /// What does not fill at once rests in the book
    Gtc,
    /// What does not fill at once is released
    Ioc,
    /// All fills at once, or none does
    Fok,
    /// It rests, and never takes
    PostOnly,
}

#[derive(Args)]
pub struct Place {
    /// Such as BTC/EUR
    market: String,
    /// How much of the base asset, such as 0.25
    #[arg(required_unless_present = "spend")]
    size: Option<String>,
    /// The worst price to accept, in the quote asset for one of the base
    #[arg(required_unless_present_any = ["spend", "slippage"])]
    price: Option<String>,
    /// In place of PRICE, make it a market order that trades at most this far past the best price, such as 1%
    #[arg(long, value_name = "PERCENT", value_parser = prices::percentage, conflicts_with_all = ["price", "replaces", "expires_in"])]
    slippage: Option<f64>,
    /// In place of SIZE and PRICE, buy at the market for at most this much, fee included [default slippage: 1%]
    #[arg(long, value_name = "AMOUNT", conflicts_with_all = ["size", "replaces", "expires_in"])]
    spend: Option<String>,
    /// Send it even if PRICE is far from the market's, or the book cannot be read
    #[arg(long)]
    force: bool,
    /// Time in force [default: gtc, or for a market order ioc]
    #[arg(long, value_enum, ignore_case = true)]
    tif: Option<Tif>,
    /// Release what remains after this long, such as 90s or 24h
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    expires_in: Option<Duration>,
    /// Cancel this order first, in the same step. What it has filled counts toward SIZE, and its
    /// expiry, fee and post-only carry over unless you give --expires-in, --fee-to or --tif
    #[arg(long, value_name = "ORDER")]
    replaces: Option<ActionId>,
    /// With --replaces, offer all of SIZE, whatever the old order has filled
    #[arg(long, requires = "replaces")]
    full_size: bool,
    #[command(flatten)]
    fee: BrokerFee,
    #[command(flatten)]
    acting: Acting,
}

impl Place {
    /// The market, and the group that pays. Nothing is sent without that group, so it is waited for
    /// here, and not by each later step in turn.
    async fn market(&self, client: &Client, side: Side) -> Result<(MarketId, GroupId)> {
        let known = client.genesis().find_market(&self.market).map(|it| it.1.paying_group(side));
        let early = async { Some(client.time(known.ok()?).await) };
        let (market, early) = tokio::join!(client.find_market_for(&self.market, side), early);
        let market = market?;
        let group = client.genesis().pair(market).paying_group(side);
        let reached = if let Some(reached) = early { reached } else { client.time(group).await };
        if let Err(error) = reached {
            self.acting.online.print(show::unanswered(&error, false))?;
            return Err(error.into());
        }
        Ok((market, group))
    }

    async fn at_market(&self, client: &Client, side: Side) -> Result<()> {
        let tif = match self.tif {
            None | Some(Tif::Ioc) => TimeInForce::Ioc,
            Some(Tif::Fok) => TimeInForce::Fok,
            Some(_) => bail!("a market order is ioc or fok"),
        };
        let ((market, _), genesis) = (self.market(client, side).await?, client.genesis());
        let (pair, fee) = (genesis.pair(market), self.fee.fee());
        let quantity = match (&self.spend, &self.size) {
            (Some(cost), _) => Quantity::Cost(genesis[pair.quote].scale().parse(cost)?),
            (None, size) => Quantity::Size(
                genesis.scales(pair).size.parse(size.as_deref().unwrap_or_default())?,
            ),
        };
        let terms = MarketOrder {
            market,
            side,
            quantity,
            slippage: self.slippage.unwrap_or(pricing::SLIPPAGE),
            fee,
        };
        let order = |limit| Order { fee, ..Order::new(limit, tif) };
        let unpriced = order(terms.limit(pair, None)?);
        let cost = if let Quantity::Cost(cost) = quantity { Some(cost) } else { None };
        // A first try was priced by the book as it then stood.
        let rebuild = |_, first: &Action| {
            let is_same = |it| pricing::is_same_market_order(it, &unpriced, pair, cost);
            matches!(first, Action::Place(it) if is_same(it)).then(|| first.clone())
        };
        let intent = match terms.limit(pair, prices::best(client, market, side).await?) {
            Err(error @ Unpriced::TooLittle) => Intent::Recall {
                groups: [pair.paying_group(side)].into(),
                rebuild: &rebuild,
                error: error.into(),
            },
            limit => Intent::Sign(Action::Place(order(limit?)), Some(&rebuild)),
        };
        self.acting.carry_out(client, intent, Options::default()).await
    }

    pub async fn run(self, side: Side) -> Result<()> {
        let (client, genesis) = self.acting.online.connect().await?;
        let (Some(size), Some(price)) = (&self.size, &self.price) else {
            return self.at_market(&client, side).await;
        };
        let (market, group) = self.market(&client, side).await?;
        let limit_in = |market| genesis.parse_limit(&format!("id:{market}"), side, size, price);
        let tif = self.tif.map(|tif| match tif {
            Tif::Gtc => TimeInForce::Gtc,
            Tif::Ioc => TimeInForce::Ioc,
            Tif::Fok => TimeInForce::Fok,
            Tif::PostOnly => TimeInForce::PostOnly,
        });
        let mut old = None;
        if let Some(id) = self.replaces {
            ensure!(
                tif != Some(TimeInForce::Fok),
                "a fok cannot replace an order, which would be gone even if the fok did not fill"
            );
            old = self.acting.replacement(&client, id).await?;
        }
        let mut expires_at = None;
        if let Some(lifetime) = self.expires_in {
            let now = client.time(group).await?;
            expires_at = Some(now.saturating_add(lifetime.as_millis() as u64));
        }
        let (replaces, fee) = (self.replaces, self.fee.fee());
        let build = |limit, old: Option<&Order>, expires_at: Option<_>| {
            let is_post_only = old.is_some_and(|old| old.tif == TimeInForce::PostOnly);
            let kept = if is_post_only { TimeInForce::PostOnly } else { TimeInForce::Gtc };
            let expires_at = expires_at.or(old.and_then(|old| old.expires_at));
            let fee = fee.or(old.and_then(|old| old.fee));
            Order { limit, tif: tif.unwrap_or(kept), expires_at, replaces, fee }
        };
        // An expiry is typed as a duration, and the old order's terms may be known no longer.
        let lacks_old = replaces.is_some() && old.is_none();
        let rebuild = |id: ActionId, first: &Action| {
            let Action::Place(first) = first else { return None };
            let signed = id.admit_by.saturating_sub(genesis.timings.admit_window_ms)..=id.admit_by;
            let has = |lifetime: Duration, end: &Millis| {
                end.checked_sub(lifetime.as_millis() as Millis)
                    .is_some_and(|it| signed.contains(&it))
            };
            let expires_at = match self.expires_in {
                Some(lifetime) => Some(first.expires_at.filter(|end| has(lifetime, end))?),
                None => None,
            };
            let is_namesake =
                genesis.market_name(first.limit.market) == genesis.market_name(market);
            let limit = limit_in(if is_namesake { first.limit.market } else { market }).ok()?;
            let old = if lacks_old { Some(first) } else { old.as_ref() };
            Some(Action::Place(build(limit, old, expires_at)))
        };
        let intent = match limit_in(market).map(|limit| build(limit, old.as_ref(), expires_at)) {
            Ok(order) => match prices::check(&client, &order, self.force).await {
                Ok(()) => Intent::Sign(
                    Action::Place(order),
                    (lacks_old || expires_at.is_some()).then_some(&rebuild as Rebuild),
                ),
                // The book may have moved since a first try.
                Err(error) => Intent::Recall { groups: [group].into(), rebuild: &rebuild, error },
            },
            // A first try may have fitted the steps of an earlier market of this name.
            Err(error) if market.terms().is_some() => {
                Intent::Recall { groups: [group].into(), rebuild: &rebuild, error: error.into() }
            }
            Err(error) => return Err(error.into()),
        };
        let options = Options { full_size: self.full_size, ..Options::default() };
        let mut attempt = self.acting.attempt(&client, intent, options).await?;
        let keeps_any = tif.is_none() || expires_at.is_none() || fee.is_none();
        if lacks_old && keeps_any && attempt.is_repeat() {
            attempt.doubt_repeat();
        }
        self.acting.show(&client, attempt).await
    }
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct EditOrder {
    /// The open order's id. The changed order gets a new one
    order: ActionId,
    /// The new price
    #[arg(long, group = "change")]
    price: Option<String>,
    /// The new total size, which counts what has filled
    #[arg(long, group = "change")]
    size: Option<String>,
    /// Send it even if the new price is far from the market's, or the book cannot be read
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    acting: Acting,
}

impl EditOrder {
    /// The order as it is, or as a first try found it, which may be after a reduction.
    async fn unchanged(&self, client: &Client) -> Result<Option<Order>> {
        let (id, owner) = (self.order, self.acting.online.signer.account()?);
        if let Some(open) = client.order_once_placed(owner, id).await? {
            return Ok(Some(Edit::default().of(&open)));
        }
        let Some(old) = self.acting.ended_order(client, id).await else { return Ok(None) };
        if self.size.is_some() {
            return Ok(Some(old));
        }
        let lots = client.reduced_size(id).await.ok();
        Ok(lots.map(|lots| Edit { price: None, lots }.to(id, old)))
    }

    pub async fn run(self) -> Result<()> {
        let (client, genesis) = self.acting.online.connect().await?;
        let change = |same: Order| {
            let scales = genesis.scales(genesis.market(same.limit.market).ok_or(Error::Nonsense)?);
            let price = self.price.as_ref().map(|price| scales.price.parse(price)).transpose()?;
            let lots = self.size.as_ref().map(|size| scales.size.parse(size)).transpose()?;
            anyhow::Ok(Edit { price, lots }.to(self.order, same))
        };
        let rebuild = |_, first: &Action| match first {
            Action::Place(first) => change(first.clone()).ok().map(Action::Place),
            _ => None,
        };
        let options = Options { kept_size: self.size.is_none(), ..Options::default() };
        let try_once = async || {
            let unchanged = self.unchanged(&client).await?;
            let is_guess = unchanged.is_none();
            let intent = match unchanged {
                Some(same) => {
                    let order = change(same)?;
                    match prices::check(&client, &order, self.force || self.price.is_none()).await {
                        Ok(()) => Intent::Sign(Action::Place(order), None),
                        Err(error) => Intent::Recall {
                            groups: [self.order.group].into(),
                            rebuild: &rebuild,
                            error,
                        },
                    }
                }
                None => Intent::Recall {
                    groups: [self.order.group].into(),
                    rebuild: &rebuild,
                    error: Error::NotOpen(self.order).into(),
                },
            };
            let mut attempt = self.acting.attempt(&client, intent, options).await?;
            if is_guess {
                attempt.doubt_repeat();
            }
            anyhow::Ok(attempt)
        };
        for _ in 1..Edit::TRIES {
            let attempt = try_once().await?;
            if !matches!(attempt.result, Err(Error::Refused { reason: Reason::Superseded, .. })) {
                return self.acting.show(&client, attempt).await;
            }
        }
        self.acting.show(&client, try_once().await?).await
    }
}

fn gone(offer: ActionId) -> anyhow::Error {
    anyhow!("the offer {offer} is filled, cancelled, expired or unknown")
}

#[derive(Args)]
pub struct Take {
    /// The offer's id
    offer: ActionId,
    /// The most to take, in the base asset
    size: String,
    #[command(flatten)]
    fee: BrokerFee,
    #[command(flatten)]
    acting: Acting,
}

impl Take {
    pub async fn run(self) -> Result<()> {
        let (client, genesis) = self.acting.online.connect().await?;
        let take = |limit: Limit| {
            let market = genesis.market(limit.market).ok_or(Error::Nonsense)?;
            let limit = Limit { lots: genesis.scales(market).size.parse(&self.size)?, ..limit };
            anyhow::Ok(Action::Take { limit, offer: self.offer, fee: self.fee.fee() })
        };
        let rebuild = |_, first: &Action| match *first {
            Action::Take { limit, .. } => take(limit).ok(),
            _ => None,
        };
        let offered = match client.open_order(self.offer).await? {
            Some(open) => Some(open.limit),
            None => self.acting.ended_order(&client, self.offer).await.map(|order| order.limit),
        };
        let intent = match offered {
            Some(limit) => {
                Intent::Sign(take(Limit { side: limit.side.opposite(), ..limit })?, None)
            }
            None => {
                // The offer's market is not known, so any asset that buys the offered one may have paid.
                client.learn_markets().await;
                let pairs = genesis
                    .listings()
                    .into_iter()
                    .map(|it| genesis.pair(it.market))
                    .map(|market| [market.base, market.quote]);
                let payers = pairs.filter(|pair| pair.contains(&self.offer.group)).flatten();
                let groups = payers.filter(|group| *group != self.offer.group).collect();
                Intent::Recall { groups, rebuild: &rebuild, error: gone(self.offer) }
            }
        };
        self.acting.carry_out(&client, intent, Options::default()).await
    }
}

#[derive(Args)]
pub struct Sweep {
    /// Each leg in quotes: "buy|sell MARKET SIZE PRICE [OFFER...]". With offers, the leg fills from those alone
    #[arg(required = true, value_name = "LEG")]
    legs: Vec<String>,
    #[command(flatten)]
    fee: BrokerFee,
    #[command(flatten)]
    acting: Acting,
}

async fn leg(client: &Client, text: &str) -> Result<SweepLeg> {
    let words: Vec<_> = text.split_whitespace().collect();
    let [side, market, size, price, offers @ ..] = words.as_slice() else {
        bail!("expected \"buy|sell MARKET SIZE PRICE [OFFER...]\", in quotes");
    };
    let side =
        [Side::Buy, Side::Sell].into_iter().find(|s| s.to_string().eq_ignore_ascii_case(side));
    let side = side.context("it must start with buy or sell")?;
    client.find_market_for(market, side).await?;
    let limit = client.genesis().parse_limit(market, side, size, price)?;
    let offers = offers.iter().map(|offer| offer.parse().map_err(anyhow::Error::msg));
    Ok(SweepLeg { limit, offers: offers.collect::<Result<_>>()? })
}

impl Sweep {
    pub async fn run(self) -> Result<()> {
        let (client, _) = self.acting.online.connect().await?;
        let mut reading = tokio::task::JoinSet::new();
        for (position, text) in self.legs.into_iter().enumerate() {
            let client = client.clone();
            reading.spawn(async move {
                (position, leg(&client, &text).await.with_context(|| format!("leg {text:?}")))
            });
        }
        let legs = std::collections::BTreeMap::from_iter(reading.join_all().await).into_values();
        let action = Action::Sweep { legs: legs.collect::<Result<_>>()?, fee: self.fee.fee() };
        self.acting.act(&client, action, Options::default()).await
    }
}

#[derive(Args)]
pub struct Match {
    /// The id of the offer to buy
    buy: ActionId,
    /// The id of the offer to sell
    sell: ActionId,
    #[command(flatten)]
    online: Online,
}

impl Match {
    pub async fn run(self) -> Result<()> {
        let (client, _) = self.online.connect().await?;
        let market = client.open_order(self.buy).await?.ok_or_else(|| gone(self.buy))?.limit.market;
        let opened = client.match_offers(market, self.buy, self.sell).await?;
        if !opened {
            let (buy, sell) =
                tokio::try_join!(client.open_order(self.buy), client.open_order(self.sell))
                    .context("no fill was opened, and the offers could not be read again")?;
            let still_cross = buy.zip(sell).is_some_and(|(buy, sell)| {
                let (buy, sell) = (buy.limit, sell.limit);
                (buy.market, buy.side, sell.side) == (sell.market, Side::Buy, Side::Sell)
                    && buy.price >= sell.price
            });
            ensure!(
                !still_cross,
                "these offers cross, but no fill was opened: their groups cannot reach each other, or are matching already"
            );
        }
        let text = if opened { "a fill was opened" } else { "no fill was opened" };
        self.online.print(Report::new(text, json!({ "opened": opened })))
    }
}

#[derive(Args)]
pub struct Cancel {
    /// The order's id, or with --in the client id that you gave it
    order: String,
    #[command(flatten)]
    naming: Naming,
    #[command(flatten)]
    acting: Acting,
}

#[derive(Args)]
struct Naming {
    /// ORDER is the client id of an order in this market. That finds it whichever try placed it, and
    /// bars any try that is still on its way
    #[arg(long = "in", value_name = "MARKET")]
    market: Option<String>,
}

impl Naming {
    /// Whether `order` must be an id depends on `--in`, so clap cannot check it. This exits as clap would.
    fn check(&self, order: &str) {
        if let (None, Err(error)) = (&self.market, order.parse::<ActionId>()) {
            let message = format!("{order:?}: {error}; for a client id, add --in MARKET\n");
            clap::Error::raw(clap::error::ErrorKind::InvalidValue, message).exit();
        }
    }

    async fn named(&self, client: &Client, order: &str) -> Result<Option<NamedOrder>> {
        let Some(name) = &self.market else { return Ok(None) };
        Ok(Some(NamedOrder::new(order.parse()?, Some(client.find_market(name).await?))))
    }
}

impl Cancel {
    pub async fn run(self) -> Result<()> {
        self.naming.check(&self.order);
        let (client, _) = self.acting.online.connect().await?;
        let action = match self.naming.named(&client, &self.order).await? {
            Some(order) => Action::CancelNamed { order: order.into() },
            None => Action::Cancel { order: self.order.parse().map_err(anyhow::Error::msg)? },
        };
        self.acting.act(&client, action, Options::default()).await
    }
}

#[derive(Args)]
pub struct Reduce {
    /// The order's id, or with --in the client id that you gave it
    order: String,
    /// Its new size, which includes what has filled. If fills have used that up, it is cancelled
    size: String,
    #[command(flatten)]
    naming: Naming,
    #[command(flatten)]
    acting: Acting,
}

impl Reduce {
    pub async fn run(self) -> Result<()> {
        self.naming.check(&self.order);
        let (client, genesis) = self.acting.online.connect().await?;
        let lots_in = |market: Option<MarketId>| {
            let pair = market.and_then(|market| genesis.market(market)).ok_or(Error::Nonsense)?;
            anyhow::Ok(genesis.scales(pair).size.parse(&self.size)?)
        };
        let action = match self.naming.named(&client, &self.order).await? {
            Some(order) => {
                Action::ReduceNamed { lots: lots_in(order.market)?, order: order.into() }
            }
            None => {
                let (mut order, signer) =
                    (self.order.parse().map_err(anyhow::Error::msg)?, &self.acting.online.signer);
                let owner = signer.account()?;
                let mut market = client.market_of_own(owner, order).await?;
                if market.is_none()
                    && let Some(first) = client.first_try_of(&signer.trader()?, order).await?
                {
                    (order, market) = (first, client.market_of_own(owner, first).await?);
                }
                let market = market.with_context(|| show::not_open(order))?;
                Action::Reduce { order, market, lots: lots_in(Some(market))? }
            }
        };
        self.acting.act(&client, action, Options::default()).await
    }
}

#[derive(Args)]
pub struct CancelAll {
    /// Only in this market
    #[arg(long, conflicts_with_all = ["after", "disarm"])]
    market: Option<String>,
    /// Not now, but after this long unless you run this again before
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    after: Option<Duration>,
    /// Turn off the switch that --after set
    #[arg(long, conflicts_with = "after")]
    disarm: bool,
    /// Seal it, and hide your key too
    #[arg(long)]
    seal: bool,
    #[command(flatten)]
    online: Online,
}

impl CancelAll {
    pub async fn run(self) -> Result<()> {
        let ((client, genesis), trader) =
            (self.online.connect().await?, self.online.signer.trader()?);
        let client = if self.seal { client.sealing() } else { client };
        let everywhere =
            async |action| granted(&genesis, client.act_everywhere(&trader, action).await);
        if self.after.is_none() && !self.disarm {
            let results = match &self.market {
                Some(name) => client.cancel_all_in(&trader, name).await?.into(),
                None => everywhere(Action::CancelAll { market: None }).await,
            };
            return self.online.print_each(&genesis, results, show::cancelled);
        }
        let after_ms = self.after.map(|after| after.as_millis() as u64);
        let results = everywhere(Action::CancelAllAfter { after_ms }).await;
        let done = if self.disarm { "disarmed" } else { "armed" };
        self.online.print_each(&genesis, results, |answers| show::done_in(&genesis, done, answers))
    }
}

#[derive(Args)]
pub struct Transfer {
    /// Such as EUR
    asset: String,
    /// Such as 1250.50
    amount: String,
    /// The receiving account: 64 hex digits, with their capitals. A transfer cannot be undone
    #[arg(value_parser = Account::payee)]
    to: Account,
    /// Text for the payee's history, such as a bank's reference, of up to 64 bytes
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    memo: Option<Memo>,
    #[command(flatten)]
    acting: Acting,
}

impl Transfer {
    pub async fn run(self, from_reserve: bool) -> Result<()> {
        let (client, genesis) = self.acting.online.connect().await?;
        let group = client.find_asset(&self.asset).await?;
        let asset = &genesis[group];
        let is_issuer = asset.reserve == Some(self.acting.online.signer.account()?);
        ensure!(
            is_issuer || !from_reserve,
            "this is not the key of {}'s reserve account",
            asset.symbol
        );
        ensure!(
            !is_issuer || asset.reserve != Some(self.to),
            "{} is the reserve itself, and no customer's account",
            self.to
        );
        let action = Action::Transfer { to: self.to, amount: asset.scale().parse(&self.amount)? };
        self.acting
            .act(&client, action, Options { memo: self.memo, ..Options::in_group(group) })
            .await
    }
}

#[derive(Args)]
pub struct Withdraw {
    /// Such as EUR
    asset: String,
    /// Such as 1250.50
    amount: String,
    /// Text for the issuer's history, such as a bank's reference, of up to 64 bytes
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    memo: Option<Memo>,
    #[command(flatten)]
    acting: Acting,
}

impl Withdraw {
    pub async fn run(self) -> Result<()> {
        let Withdraw { asset, amount, memo, acting } = self;
        let (client, genesis) = acting.online.connect().await?;
        let reserve = genesis[client.find_asset(&asset).await?].reserve;
        let to = reserve.with_context(|| format!("{asset} has no reserve account"))?;
        Transfer { asset, amount, to, memo, acting }.run(false).await
    }
}
