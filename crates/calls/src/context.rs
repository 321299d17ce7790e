//! What a call runs with: who asks, what has been signed for it, and what the session remembers.

use crate::failure::{Code, Failure, Result, bad};
use crate::units::Units;
use harbourline_client::{Book, Client, Error, PerGroup, SavedCertificate, Trader};
use harbourline_types::{Account, ActionId, Genesis, GroupId, MarketId, MarketState, Reason, Side};
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use tokio::sync::watch;

/// Orders whose markets are remembered, so that a cancel's sizes need no read.
const ORDERS_KEPT: usize = 65_536;

/// A book that a stream keeps current. It is `None` until the first snapshot.
pub type LiveBook = watch::Receiver<Option<Result<Book>>>;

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
    pub books: Mutex<HashMap<MarketId, Weak<LiveBook>>>,
}

impl Shared {
    pub fn new(genesis: Arc<Genesis>) -> Shared {
        let (units, confirmed, markets_of_orders, books) = Default::default();
        Shared { genesis, units, confirmed, markets_of_orders, books }
    }

    pub fn units(&self, market: MarketId) -> Result<Arc<Units>> {
        let mut known = lock(&self.units);
        if let Some(units) = known.get(&market) {
            return Ok(units.clone());
        }
        let units = Units::of(&self.genesis, market).ok_or(Error::AssetsUnknown)?;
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

    /// Has the next order in each market look its name up again.
    pub fn doubt_markets(&self) {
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
    ) -> Context {
        let signed = Arc::<Mutex<Vec<_>>>::default();
        let client = trader.as_ref().map_or(client.clone(), |it| client.reading_as(it));
        let noted = signed.clone();
        let client = client.with_observer(move |id| lock(&noted).push((id, false)));
        Context { client, shared, trader, account, signed }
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
        lock(&self.signed).iter().filter(|it| !it.1).map(|it| it.0.to_string()).collect()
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
            failure.message = format!("{id} may have run, or may yet: {}", failure.message);
            *failure = Failure { code: Code::Unresolved, ..failure.clone() }.about(id, true);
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
            None => self.look_up(name, side).await,
        }
    }

    /// The same, on its groups' present word.
    pub async fn look_up(&self, name: &str, side: Option<Side>) -> Result<Arc<Units>> {
        let market = match side {
            Some(side) => self.client.find_market_for(name, side).await?,
            None => self.client.find_market(name).await?,
        };
        let mut confirmed = lock(&self.confirmed);
        if !confirmed.contains(&market) {
            confirmed.push(market);
        }
        self.units(market)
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

    pub async fn assets(&self, symbols: &[String]) -> Result<Vec<GroupId>> {
        if symbols.is_empty() {
            return Err(bad("name at least one asset, or leave `assets` out for all"));
        }
        let mut groups = Vec::new();
        for symbol in symbols {
            groups.push(self.client.find_asset(symbol).await?);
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
