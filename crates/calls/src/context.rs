//! What a call runs with: who asks, what has been signed for it, and what the session remembers.

use crate::failure::{Code, Failure, Result, bad};
use crate::units::Units;
use harbourline_client::{Client, Error, Options, PerGroup, Reply, SavedCertificate, Trader, rt};
use harbourline_types::{
    Account, ActionId, Fetch, Genesis, GroupId, Height, MarketId, MarketState, Millis, Order,
    Reason, Select, Side,
};
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::sync::OnceCell;

/// Orders whose markets and terms are remembered, so that a cancel's sizes and an edit need no read.
const ORDERS_KEPT: usize = 65_536;
const TIMES_KEPT: usize = 256;

type Times = BTreeMap<(Height, GroupId), Arc<OnceCell<Millis>>>;

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn parse<T: std::str::FromStr<Err: std::fmt::Display>>(text: &str) -> Result<T> {
    let start = || String::from_iter(text.chars().take(80));
    text.parse().map_err(|error| bad(format!("{:?}: {error}", start())))
}

pub fn parse_some<T: std::str::FromStr<Err: std::fmt::Display>>(
    text: &Option<String>,
) -> Result<Option<T>> {
    text.as_deref().map(parse).transpose()
}

#[derive(Debug)]
pub struct Shared {
    pub genesis: Arc<Genesis>,
    units: Mutex<HashMap<MarketId, Arc<Units>>>,
    /// The markets that their groups have named in this session.
    confirmed: Mutex<Vec<MarketId>>,
    markets_of_orders: Mutex<BTreeMap<ActionId, MarketId>>,
    /// Each with whether an edit has read its size, which a repeat of that edit must sign again.
    terms: Mutex<BTreeMap<ActionId, (Order, bool)>>,
    /// The accounts for which this session has signed its last actions.
    owners: Mutex<BTreeMap<ActionId, Account>>,
    /// Of the commits that were last asked about, so that calls share a read.
    times: Mutex<Times>,
    /// Whether the assets or markets may have changed since the host was last told.
    has_news: AtomicBool,
}

impl Shared {
    pub fn new(genesis: Arc<Genesis>) -> Shared {
        let (units, confirmed, markets_of_orders, terms, owners, times, has_news) =
            Default::default();
        Shared { genesis, units, confirmed, markets_of_orders, terms, owners, times, has_news }
    }

    pub fn units(&self, market: MarketId) -> Result<Arc<Units>> {
        let mut known = lock(&self.units);
        if let Some(units) = known.get(&market) {
            return Ok(units.clone());
        }
        let units = Units::of(&self.genesis, market).ok_or(Error::AssetsUnknown)?;
        self.note_news();
        Ok(known.entry(market).or_insert(units.into()).clone())
    }

    pub fn note_order(&self, order: ActionId, market: MarketId) {
        let mut known = lock(&self.markets_of_orders);
        known.insert(order, market);
        if known.len() > ORDERS_KEPT {
            known.pop_first();
        }
    }

    pub fn market_of(&self, order: ActionId) -> Option<MarketId> {
        lock(&self.markets_of_orders).get(&order).copied()
    }

    pub fn note_terms(&self, id: ActionId, terms: &Order, has_size: bool) {
        self.note_order(id, terms.limit.market);
        let mut known = lock(&self.terms);
        if has_size || !known.contains_key(&id) {
            known.insert(id, (terms.clone(), has_size));
        }
        if known.len() > ORDERS_KEPT {
            known.pop_first();
        }
    }

    pub fn terms_of(&self, order: ActionId) -> Option<(Order, bool)> {
        lock(&self.terms).get(&order).cloned()
    }

    fn note_owner(&self, id: ActionId, owner: Account) {
        let mut known = lock(&self.owners);
        known.insert(id, owner);
        if known.len() > ORDERS_KEPT {
            known.pop_first();
        }
    }

    pub fn owner_of(&self, id: ActionId) -> Option<Account> {
        lock(&self.owners).get(&id).copied()
    }

    pub fn note_news(&self) {
        self.has_news.store(true, Relaxed);
    }

    pub fn take_news(&self) -> bool {
        self.has_news.swap(false, Relaxed)
    }

    /// A market's predecessors have its name too.
    pub fn is_named(&self, market: MarketId, name: &str) -> bool {
        self.units(market).is_ok_and(|it| it.name == name)
    }

    /// The markets that are known to have had this name, oldest first, or the one with this id.
    pub fn known_namesakes(&self, name: &str) -> Result<Vec<Arc<Units>>> {
        let last = self.units(self.genesis.find_market(name)?.0)?;
        let mut earlier = self.genesis.listings();
        earlier.retain(|it| {
            it.market != last.id && name != last.key() && self.is_named(it.market, &last.name)
        });
        earlier.sort_by_key(|it| it.since);
        earlier.into_iter().map(|it| self.units(it.market)).chain([Ok(last)]).collect()
    }

    /// Has the next order in each market look its name up again.
    pub fn doubt_markets(&self) {
        self.note_news();
        lock(&self.confirmed).clear();
    }

    pub fn symbol(&self, group: GroupId) -> String {
        self.genesis.asset(group).map_or_else(|| group.to_string(), |it| it.symbol.clone())
    }
}

#[derive(Clone)]
pub struct Context {
    pub client: Client,
    shared: Arc<Shared>,
    trader: Option<Trader>,
    account: Option<Account>,
    /// The actions that have been signed for this call, each with whether its outcome is still open.
    signed: Arc<Mutex<Vec<(ActionId, bool)>>>,
    /// Those that only asked something, or whose refusal the call has gone past.
    asked: Arc<Mutex<Vec<ActionId>>>,
    pub manner: Manner,
}

/// What a host may choose for any call.
#[derive(Clone, Default)]
pub struct Manner {
    pub has_turn: bool,
    pub dates_orders: bool,
    pub seals: bool,
    /// How long before the call a stream is to begin.
    pub ago: Duration,
    /// What the client had seen by then.
    pub heights: Vec<(GroupId, Height)>,
}

/// When a stream was asked for, and what the client had seen by then.
pub struct Moment {
    at: rt::Instant,
    ago: Duration,
    heights: Vec<(GroupId, Height)>,
}

impl Moment {
    /// A later commit has a greater height than this, and at least this time. `now` was just read.
    pub fn in_group(&self, group: GroupId, now: Millis) -> (Height, Millis) {
        let height = self.heights.iter().find(|it| it.0 == group).map_or(0, |it| it.1);
        (height, now.saturating_sub((self.at.elapsed() + self.ago).as_millis() as Millis))
    }
}

impl std::ops::Deref for Context {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

impl Context {
    pub fn new(
        client: Client,
        shared: Arc<Shared>,
        trader: Option<Trader>,
        account: Option<Account>,
        manner: Manner,
    ) -> Context {
        let signed = Arc::<Mutex<Vec<_>>>::default();
        let client = trader.as_ref().map_or(client.clone(), |it| client.reading_as(it));
        let (noted, session) = (signed.clone(), shared.clone());
        let client = client.with_observer(move |id| {
            lock(&noted).push((id, false));
            account.into_iter().for_each(|owner| session.note_owner(id, owner));
        });
        Context { client, shared, trader, account, signed, asked: Arc::default(), manner }
    }

    /// For an order, whose place among stops is that of its call, whatever it then waits for (O8).
    pub async fn in_turn(&self) -> Result<Context> {
        if self.manner.has_turn {
            return Ok(self.clone());
        }
        let client = self.client.at_turn(self.client.take_turn(false).await?);
        let manner = Manner { has_turn: true, ..self.manner.clone() };
        Ok(Context { client, manner, ..self.clone() })
    }

    /// The same, for a call whose orders must outlast its own cancels by client id.
    pub async fn in_own_turn(&self) -> Result<Context> {
        if self.manner.has_turn {
            return Ok(self.clone());
        }
        let manner = Manner { has_turn: true, ..self.manner.clone() };
        Ok(Context { client: self.client.at_own_turn().await?, manner, ..self.clone() })
    }

    /// A client for actions that only ask, and so say nothing of what the call has done.
    pub fn asking(&self) -> Client {
        let asked = self.asked.clone();
        self.client.with_observer(move |id| lock(&asked).push(id))
    }

    /// Says that all which has been signed so far is known not to have run.
    pub fn is_settled(&self) {
        lock(&self.asked).extend(lock(&self.signed).drain(..).map(|it| it.0));
    }

    pub async fn moment(&self) -> Result<Moment> {
        let (at, Manner { ago, mut heights, .. }) = (rt::Instant::now(), self.manner.clone());
        if ago.is_zero() && heights.is_empty() {
            heights = self.client.heights().await?;
        }
        Ok(Moment { at, ago, heights })
    }

    /// The time of a record's commit. One that is not `own` may be private.
    pub async fn time_of(
        &self,
        at: harbourline_types::RecordRef,
        own: bool,
    ) -> Result<Millis, Error> {
        let (group, height) = (at.group, at.height);
        let time = {
            let mut times = lock(&self.times);
            if times.len() > TIMES_KEPT {
                times.clear();
            }
            times.entry((height, group)).or_default().clone()
        };
        let read = || async {
            let select = match own {
                true => Select::Records(vec![at.index]),
                false => Select::Public { claims_on: None },
            };
            let fetch = Fetch { group, height, select };
            match self
                .client
                .request(|core, now| core.fetch(now, fetch, Options::default()))
                .await?
            {
                Reply::Records(proven) => Ok(proven.header().time),
                _ => Err(Error::Nonsense),
            }
        };
        time.get_or_try_init(read).await.copied()
    }

    /// An action's id, whose asset may have joined since this client last heard.
    pub async fn id(&self, text: &str) -> Result<ActionId> {
        let id: ActionId = parse(text)?;
        if self.genesis.asset(id.group).is_none()
            && !self.client.all_assets().await?.contains(&id.group)
        {
            return Err(bad(format!("{id} is not an id of this network")));
        }
        Ok(id)
    }

    pub fn trader(&self) -> Result<&Trader> {
        self.trader.as_ref().ok_or_else(|| bad("this call needs a signer"))
    }

    pub fn account(&self) -> Result<Account> {
        self.account.ok_or_else(|| bad("this call needs a signer or an account"))
    }

    /// Has the call's result speak for an action that an earlier call signed.
    pub fn answer_for(&self, id: ActionId) {
        lock(&self.signed).push((id, false));
    }

    pub fn settled(&self) -> Vec<String> {
        let (asked, signed) = (lock(&self.asked).clone(), lock(&self.signed));
        crate::shapes::texts(signed.iter().filter(|it| !it.1).map(|it| it.0).chain(asked))
    }

    /// Once something has been signed, a failure that does not tell its outcome leaves that open.
    pub fn weigh(&self, failure: &mut Failure) {
        let last = lock(&self.signed).last().map(|it| it.0);
        if let Some(last) = last {
            self.weigh_for(last, failure);
        }
        if failure.might_run {
            lock(&self.signed).iter_mut().for_each(|it| it.1 |= !is_final(failure));
        }
    }

    /// The same for one action of several.
    pub fn weigh_for(&self, id: ActionId, failure: &mut Failure) {
        if !failure.might_run && !failure.code.tells_outcome() {
            *failure = failure.leaving_open(id, "");
        }
        let is_open = failure.might_run && !is_final(failure);
        lock(&self.signed).iter_mut().filter(|it| it.0 == id).for_each(|it| it.1 |= is_open);
    }

    /// As `Failure::from`, with a refusal's certificate.
    pub fn failure(&self, error: Error) -> Failure {
        if let Error::Refused { reason: Reason::MarketDelisted, .. } = error {
            self.doubt_markets();
        }
        let certificate = match &error {
            Error::Refused { answer, .. } => {
                Some(SavedCertificate::of(&self.genesis, answer).to_json().into())
            }
            _ => None,
        };
        Failure { certificate, ..error.into() }
    }

    /// The market with this name. Only the first call for it waits for a group, and for an order's
    /// `side` that adds nothing.
    pub async fn market(&self, name: &str, side: Option<Side>) -> Result<Arc<Units>> {
        let is_known = |id: &MarketId| {
            lock(&self.confirmed).contains(id)
                && self.genesis.market_state(*id) <= MarketState::Halted
        };
        match self.genesis.find_market(name).ok().map(|it| it.0).filter(is_known) {
            Some(market) => self.units(market),
            // An id states its market's terms.
            None => match MarketId::named(name).and_then(|id| self.units(id).ok()) {
                Some(units) => Ok(units),
                None => self.look_up(name, side).await,
            },
        }
    }

    pub async fn some_market(&self, name: &Option<String>) -> Result<Option<Arc<Units>>> {
        let Some(name) = name else { return Ok(None) };
        self.market(name, None).await.map(Some)
    }

    pub async fn namesakes(&self, name: &str) -> Result<Vec<Arc<Units>>> {
        self.look_up(name, None).await?;
        self.known_namesakes(name)
    }

    /// The market that has taken the place of `units`, unless the caller has named that by its id.
    pub async fn successor(&self, name: &str, units: &Units) -> Option<Arc<Units>> {
        let present = self.look_up(&units.name, None).await.ok()?;
        (present.id != units.id && name != units.key()).then_some(present)
    }

    /// The market with this name, on its groups' present word.
    pub async fn look_up(&self, name: &str, side: Option<Side>) -> Result<Arc<Units>> {
        let find = || async {
            match side {
                Some(side) => self.client.find_market_for(name, side).await,
                None => self.client.find_market(name).await,
            }
        };
        let market = self.until_looked_up(find).await?;
        self.note_news();
        let mut confirmed = lock(&self.confirmed);
        if !confirmed.contains(&market) {
            confirmed.push(market);
        }
        self.units(market)
    }

    /// A look-up is brief, since what was last known can stand in. A new name has the call's whole time.
    async fn until_looked_up<T, F: Future<Output = std::result::Result<T, Error>>>(
        &self,
        find: impl Fn() -> F,
    ) -> Result<T> {
        let deadline = rt::Instant::now() + self.client.read_timeout();
        loop {
            match find().await {
                Err(Error::NotLookedUp { .. }) if rt::Instant::now() < deadline => {
                    rt::sleep(Duration::from_millis(100)).await;
                }
                found => return Ok(found?),
            }
        }
    }

    /// Reads about a market, and again if its name proves to have passed to a successor.
    pub async fn by_market<T, F: Future<Output = Result<T>>>(
        &self,
        name: &str,
        read: impl Fn(Arc<Units>) -> F,
    ) -> Result<T> {
        let Ok((guess, _)) = self.genesis.find_market(name) else {
            return read(self.look_up(name, None).await?).await;
        };
        let (result, present) = tokio::join!(read(self.units(guess)?), self.look_up(name, None));
        let present = present?;
        if present.id == guess { result } else { read(present).await }
    }

    pub async fn asset(&self, symbol: &str) -> Result<GroupId> {
        self.until_looked_up(|| self.client.find_asset(symbol)).await
    }

    pub async fn assets(&self, symbols: &[String]) -> Result<Vec<GroupId>> {
        if symbols.is_empty() {
            return Err(bad("name at least one asset, or leave `assets` out for all"));
        }
        let mut groups = Vec::new();
        for symbol in symbols {
            groups.push(self.asset(symbol).await?);
        }
        groups.sort_unstable();
        groups.dedup();
        Ok(groups)
    }

    /// Reads each of the named assets, or else of all that this key may read. Gives the others too.
    pub async fn read_each<T, F: Future<Output = PerGroup<T>>>(
        &self,
        symbols: &Option<Vec<String>>,
        read: impl Fn(Vec<GroupId>) -> F,
    ) -> Result<(Vec<(GroupId, T)>, Vec<String>)> {
        let (each, left_out) = match symbols {
            Some(symbols) => (read(self.assets(symbols).await?).await, Vec::new()),
            None => {
                let (each, whole) = self.client.read_everywhere(read).await;
                let mut all = harbourline_client::Everywhere { each, whole };
                let left_out = all.leave_out_ungranted(&self.genesis);
                if all.each.iter().all(|it| it.1.is_ok()) {
                    all.whole?;
                }
                (all.each, left_out)
            }
        };
        let each = each
            .into_iter()
            .map(|(group, it)| Ok((group, it.map_err(|it| self.in_asset(group, it.into()))?)));
        Ok((each.collect::<Result<_>>()?, left_out.into_iter().map(|it| self.symbol(it)).collect()))
    }

    pub fn in_asset(&self, group: GroupId, failure: Failure) -> Failure {
        Failure { message: format!("{}: {}", self.symbol(group), failure.message), ..failure }
    }
}

/// Whether asking again would tell no more.
fn is_final(failure: &Failure) -> bool {
    matches!(failure.code, Code::RetryTooOld | Code::Pruned | Code::Duplicate | Code::Conflict)
}
