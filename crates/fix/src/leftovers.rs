//! Cancels what `cancel_on_disconnect` sessions leave open when the gateway stops, sooner than their
//! switches would.
//!
//! It only reads their journals, so it also works on a full disk. The next run
//! finds the closes in the account's history, and reports them.

use crate::calls::RETRY_GAP;
use crate::config::Config;
use crate::journal::Journal;
use anyhow::{Context, Result, ensure};
use harbourline_client::{Client, Options, Trader};
use harbourline_link::keyfile;
use harbourline_types::{Action, ActionId, GroupId};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// How long the groups have to confirm the cancels.
pub const CONFIRM_WITHIN: Duration = Duration::from_secs(10);
/// Orders that an error names, of one session and asset.
const MOST_NAMED: usize = 10;

/// The open orders of one session in one group.
pub struct Leftovers {
    session: String,
    trader: Trader,
    /// With their ClOrdIDs. One that is being replaced comes twice.
    orders: BTreeMap<ActionId, String>,
    trouble: String,
}

/// A session whose journal or key cannot be read gives an error, and holds up no other.
pub fn find(config: &Config) -> Vec<Result<Leftovers>> {
    let mut found = Vec::new();
    for (name, key) in config.guarded_sessions() {
        match of_session(config, name, key).with_context(|| name.to_owned()) {
            Ok(groups) => found.extend(groups.into_iter().map(Ok)),
            Err(error) => found.push(Err(error)),
        }
    }
    found
}

fn of_session(config: &Config, name: &str, key: &std::path::Path) -> Result<Vec<Leftovers>> {
    let state = Journal::read(&config.journal(name))?.context("its journal is gone")?;
    let mut groups = BTreeMap::<GroupId, BTreeMap<_, _>>::new();
    for order in state.orders.values() {
        for id in order.actions() {
            groups.entry(id.group).or_default().insert(id, order.terms.name.clone());
        }
    }
    if groups.is_empty() {
        return Ok(Vec::new());
    }
    let trader = match keyfile::load(key)? {
        key if key.public() == state.account => Trader::new(key),
        key => Trader::delegated(key, state.account),
    };
    let of_group = |orders| Leftovers {
        session: name.into(),
        trader: trader.clone(),
        orders,
        trouble: "no answer came".into(),
    };
    Ok(groups.into_values().map(of_group).collect())
}

/// Its error names the orders that may still be open.
pub async fn cancel(config: &Config, found: Vec<Result<Leftovers>>) -> Result<()> {
    if found.is_empty() {
        return Ok(());
    }
    let genesis = config.read_genesis()?;
    let client = Client::connect(genesis.clone(), config.client(&genesis)?)?;
    let cancel = |found: Result<Leftovers>| {
        let client = client.clone();
        async move { found?.cancel(client).await }
    };
    let ends = JoinSet::from_iter(found.into_iter().map(cancel)).join_all().await;
    let troubles = ends.into_iter().filter_map(|end| Some(format!("{:#}", end.err()?)));
    let troubles = Vec::from_iter(troubles).join("; ");
    ensure!(
        troubles.is_empty(),
        "orders may stay open until their groups can fire the sessions' switches. {troubles}"
    );
    Ok(())
}

impl Leftovers {
    async fn cancel(mut self, client: Client) -> Result<()> {
        let tries = async {
            while let Err(error) = self.try_once(&client).await {
                self.trouble = error.to_string();
                sleep(RETRY_GAP).await;
            }
        };
        let is_done = timeout(CONFIRM_WITHIN, tries).await.is_ok();
        let named = Vec::from_iter(self.orders.values().take(MOST_NAMED).cloned()).join(", ");
        let Leftovers { session, orders, trouble, .. } = self;
        ensure!(is_done, "{session} has {} left, such as {named}: {trouble}", orders.len());
        Ok(())
    }

    /// A cancel that overtakes its order bars it (O5).
    async fn try_once(&mut self, client: &Client) -> Result<()> {
        let ids = Vec::from_iter(self.orders.keys().copied());
        let cancels = ids.iter().map(|&order| (Action::Cancel { order }, Options::default()));
        let mut result = Ok(());
        for (id, sent) in ids.iter().zip(client.send(&self.trader, cancels.collect()).await?) {
            match sent?.answer().await {
                Ok(_) => _ = self.orders.remove(id),
                Err(error) => result = Err(error.into()),
            }
        }
        result
    }
}
