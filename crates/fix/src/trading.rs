//! A session's side of the network: it signs, sends, and follows the account's history.

use crate::session::{Event, Wire};
use crate::state::{Call, Change, Purpose, State};
use anyhow::{Context, anyhow};
use harbourline_client::{Answer, Client, Error};
use harbourline_types::{
    Account, Action, ActionId, Genesis, GroupId, Request, SecretKey, SignedRequest,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// A read holds up its whole session, so a group that fails one is not asked again for a while.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const SHUNNED_FOR: Duration = Duration::from_secs(10);
const RETRY_GAP: Duration = Duration::from_millis(500);
/// A watch ends if its history cannot be had. That many in a row mean that it is pruned.
const MOST_DENIALS: u32 = 20;

pub struct Trading {
    pub genesis: Arc<Genesis>,
    pub events: mpsc::Sender<Event>,
    /// A drop copy has none.
    key: Option<SecretKey>,
    account: Account,
    client_config: harbourline_client::Config,
    /// A session that has never been used keeps no connections.
    client: Option<Client>,
    unsent: Vec<Arc<SignedRequest>>,
    /// By group, when a read last failed.
    failed: Vec<Option<Instant>>,
}

impl Trading {
    pub fn new(
        (genesis, client_config): (Arc<Genesis>, harbourline_client::Config),
        (key, account): (Option<SecretKey>, Account),
        events: mpsc::Sender<Event>,
    ) -> Trading {
        let (client, unsent, failed) = (None, Vec::new(), vec![None; genesis.assets.len()]);
        Trading { genesis, events, key, account, client_config, client, unsent, failed }
    }

    pub fn is_drop_copy(&self) -> bool {
        self.key.is_none()
    }

    pub fn client(&mut self) -> anyhow::Result<Client> {
        let connect = || Client::connect(self.genesis.clone(), self.client_config.clone());
        let client = self.client.clone().map_or_else(connect, Ok)?;
        Ok(self.client.insert(client).clone())
    }

    /// Takes up what the last run left.
    pub fn resume(&mut self, state: &State) -> anyhow::Result<()> {
        for (&asset, &after) in &state.cursors {
            self.follow(asset, after)?;
        }
        self.unsent.extend(state.calls.values().map(|call| call.request.clone()));
        Ok(())
    }

    /// A drop copy follows every asset, from when it first reaches its group.
    pub async fn begin_copies(&mut self, wire: &mut Wire) {
        for asset in self.genesis.groups().filter(|_| self.key.is_none()).collect::<Vec<_>>() {
            _ = self.begin_following(wire, asset).await;
        }
    }

    async fn begin_following(&mut self, wire: &mut Wire, asset: GroupId) -> anyhow::Result<()> {
        if !wire.state.cursors.contains_key(&asset) {
            let account = self.account;
            let balance = self.read(asset, async |client| client.balance(asset, account).await);
            let after = balance.await?.value.sequence;
            wire.change(Change::Cursor(asset, after));
            self.follow(asset, after)?;
        }
        Ok(())
    }

    async fn read<T>(
        &mut self,
        group: GroupId,
        read: impl AsyncFnOnce(Client) -> Result<T, Error>,
    ) -> anyhow::Result<T> {
        let client = self.client()?.with_timeout(READ_TIMEOUT);
        let failed = &mut self.failed[group.index()];
        let mut result = None;
        if failed.is_none_or(|at| at.elapsed() > SHUNNED_FOR) {
            result = read(client).await.ok();
            *failed = result.is_none().then(Instant::now);
        }
        result.with_context(|| {
            format!("{} is out of reach", self.genesis.assets[group.index()].symbol)
        })
    }

    fn follow(&mut self, asset: GroupId, after: u64) -> anyhow::Result<()> {
        let (client, events, account) = (self.client()?, self.events.clone(), self.account);
        tokio::spawn(async move {
            let error = follow(&client, (asset, account), after, &events).await;
            _ = events.send(Event::Failed(error)).await;
        });
        Ok(())
    }

    /// Signs `action`. It goes out with the next [`Trading::dispatch`], once the journal has it.
    pub async fn sign(
        &mut self,
        wire: &mut Wire,
        (group, action): (GroupId, Action),
        purpose: impl FnOnce(ActionId) -> Purpose,
    ) -> anyhow::Result<ActionId> {
        if matches!(action, Action::Place(_)) {
            self.begin_following(wire, group).await?;
        }
        let stamp = self.read(group, async |client| client.stamp(group).await).await?;
        let key = self.key.as_ref().context("a drop copy cannot trade")?;
        let admit_by = stamp.time + self.client_config.valid_for_ms;
        let number = u64::from(stamp.session) << 32 ^ wire.state.serial;
        let signer = Some(key.public()).filter(|signer| *signer != self.account);
        let plain = Request::new(self.account, group, admit_by, vec![(number, action)]);
        let request = Request { signer, stamp: Some(stamp), ..plain };
        let (id, request) =
            (request.action_id(number), Arc::new(request.sign(self.genesis.id(), key)));
        self.unsent.push(request.clone());
        wire.change(Change::Call(id, Some(Call { request, purpose: purpose(id) })));
        Ok(id)
    }

    pub fn dispatch(&mut self) {
        if self.unsent.is_empty() {
            return;
        }
        let Ok(client) = self.client() else { return };
        for request in self.unsent.drain(..) {
            let (client, events) = (client.clone(), self.events.clone());
            let id = request.request.action_id(request.request.actions[0].0);
            tokio::spawn(async move {
                let outcome = Box::new(outcome(&client, request).await);
                _ = events.send(Event::Outcome(id, outcome)).await;
            });
        }
    }
}

/// Sends the same bytes until it is certain whether they ran.
async fn outcome(client: &Client, request: Arc<SignedRequest>) -> Result<Answer, Error> {
    use harbourline_client::SubmitError::{Duplicate, TooManyPending};
    loop {
        let sent = async { client.send_signed(request.clone()).await?.pop().ok_or(Error::Closed) };
        match async { sent.await?.answer().await }.await {
            Err(Error::Invalid(Duplicate | TooManyPending)) => {}
            certain @ (Ok(_)
            | Err(
                Error::Invalid(_)
                | Error::Refused { .. }
                | Error::NeverRan { .. }
                | Error::Forgotten(_),
            )) => return certain,
            Err(_) => {}
        }
        tokio::time::sleep(RETRY_GAP).await;
    }
}

/// Passes on each of the account's changes once and in order. It returns only if it cannot.
async fn follow(
    client: &Client,
    (asset, account): (GroupId, Account),
    mut after: u64,
    events: &mpsc::Sender<Event>,
) -> anyhow::Error {
    let mut denials = 0;
    while denials < MOST_DENIALS {
        let watching = async {
            let mut watch = client.watch_account(asset, account, Some(after)).await?;
            loop {
                let commit = watch.next().await?;
                (after, denials) = (commit.change.sequence, 0);
                events.send(Event::Commit(asset, commit)).await.map_err(|_| Error::Closed)?;
            }
        };
        let Err::<std::convert::Infallible, Error>(error) = watching.await;
        denials += u32::from(matches!(error, Error::TooFarBehind | Error::PastTheEnd { .. }));
        tokio::time::sleep(RETRY_GAP).await;
    }
    let symbol = &client.genesis().assets[asset.index()].symbol;
    anyhow!(
        "the account's {symbol} history after change {after} cannot be had, so fills would be lost"
    )
}
