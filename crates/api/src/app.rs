//! What the calls of one lane share.

use crate::error::{Code, Result};
use crate::{
    AskStatus, Host, Limits, Setup, chain, gateway::Gateway, limits, render::Render, stream,
};
use bytes::Bytes;
use futures_util::future::select_all;
use harbourline_types::{Genesis, GroupId, Millis, Pass, PeerId};
use serde_json::Value;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, OnceCell, OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

/// However many callers want the peer's status, its event loop is asked no more often than this.
const STATUS_KEPT: Duration = Duration::from_millis(200);
/// The limits on connections already bound the memory of answers up to this size.
const SMALL_ANSWER: usize = 32 << 10;

/// When the peer was last asked for its status and when that ended, and its answer if it gave one.
type KeptStatus = (Range<Instant>, Option<Value>);

/// A clone shares everything but its caller's pass.
#[derive(Clone)]
pub struct App {
    pub genesis: Arc<Genesis>,
    pub opening_file: Arc<std::path::Path>,
    pub peer: PeerId,
    pub limits: Limits,
    pub gateway: Gateway,
    /// Only to see who answers.
    pub every_peer: Gateway,
    pub render: Arc<Render>,
    pub deltas: Arc<chain::DeltaCache>,
    pub directory: Arc<crate::directory::Directory>,
    pub topics: Arc<stream::Topics>,
    pub sockets: Arc<stream::Sockets>,
    pub demo_traders: Arc<OnceCell<Vec<u64>>>,
    pub subscriptions: Arc<Semaphore>,
    /// The thread for work that would hold other callers up.
    pub slow_lane: Handle,
    pub room: Arc<crate::room::Room>,
    pub upstreams: Arc<crate::upstream::Upstreams>,
    history_calls: Arc<Semaphore>,
    /// One more turn for each group, which callers who wait for another group cannot use up.
    own_turns: Arc<[Semaphore]>,
    unsent_kib: Arc<Semaphore>,
    ask_status: AskStatus,
    status: Arc<Mutex<Option<KeptStatus>>>,
}

/// Bytes that count against [`Limits::unsent_mib`] until they are dropped.
struct Counted(Vec<u8>, #[expect(dead_code)] OwnedSemaphorePermit);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

pub fn wall_clock() -> Millis {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Millis
}

impl App {
    pub fn new(setup: &Setup, unsent_kib: Arc<Semaphore>, slow_lane: Handle) -> Arc<App> {
        let Setup { genesis, opening_file, roster_file, peer, host, status, limits, .. } = setup;
        let gateway = |brokers| {
            Gateway::new(genesis.clone(), brokers, (*peer, host.clone()), roster_file.clone())
        };
        let first = match host {
            Host::Peer(_) => vec![*peer],
            Host::Seatless { brokers, .. } => brokers.clone(),
        };
        Arc::new(App {
            gateway: gateway(first),
            every_peer: gateway(genesis.peers().collect()),
            render: Render::new(genesis.clone()).into(),
            deltas: Default::default(),
            directory: Arc::default(),
            topics: Default::default(),
            sockets: Default::default(),
            demo_traders: Arc::default(),
            subscriptions: Arc::new(Semaphore::new(limits.subscriptions as usize)),
            history_calls: Semaphore::new(limits.history_calls_in_flight as usize).into(),
            own_turns: genesis.groups().map(|_| Semaphore::new(1)).collect(),
            room: Arc::default(),
            upstreams: Arc::default(),
            unsent_kib,
            slow_lane,
            ask_status: status.clone(),
            status: Arc::default(),
            genesis: genesis.clone(),
            opening_file: opening_file.as_path().into(),
            peer: *peer,
            limits: *limits,
        })
    }

    /// The same, for a caller who may have shown a pass (A2).
    pub fn showing(self: &Arc<Self>, pass: Option<Pass>) -> Arc<App> {
        match pass.filter(|_| self.genesis.guards_accounts()) {
            Some(pass) => App { gateway: self.gateway.showing(pass), ..App::clone(self) }.into(),
            None => self.clone(),
        }
    }

    /// A turn at work that may hold much memory, such as walking through the history of `group`.
    pub async fn history_turn(&self, group: Option<GroupId>) -> Result<SemaphorePermit<'_>> {
        let own = group.and_then(|group| self.own_turns.get(group.index()));
        let turns = own.into_iter().chain([&*self.history_calls]);
        let first = select_all(turns.map(|turns| Box::pin(turns.acquire())));
        let turn = timeout(limits::PAGE_TIME, first).await.map(|(turn, ..)| turn);
        let refusal = || Code::Overloaded.because("too many calls are reading history");
        turn.ok().and_then(|turn| turn.ok()).ok_or_else(refusal)
    }

    /// Sets aside memory for `bytes` that a caller has yet to take. A commit may be larger than all the
    /// room, so nothing counts for over three quarters of that. Such answers then go one at a time.
    pub fn set_aside(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let most = (u32::from(self.limits.unsent_mib) * 768).max(1);
        let kib = u32::try_from(bytes.div_ceil(1024)).map_or(most, |kib| kib.min(most));
        let room = self.unsent_kib.clone().try_acquire_many_owned(kib);
        room.map_err(|_| Code::Overloaded.because("too many large answers wait to be sent"))
    }

    /// The text of an answer or a stream message.
    pub fn text(&self, value: &Value) -> Result<Bytes> {
        self.count(value.to_string().into_bytes())
    }

    /// Counts `text` as unsent for as long as it lives.
    pub fn count(&self, text: Vec<u8>) -> Result<Bytes> {
        if text.len() <= SMALL_ANSWER {
            return Ok(text.into());
        }
        let room = self.set_aside(text.capacity())?;
        Ok(Bytes::from_owner(Counted(text, room)))
    }

    /// The peer's own status, which may be a moment old.
    pub async fn recent_status(self: &Arc<Self>) -> Result<Value> {
        Ok(self.kept_status().await?.1)
    }

    /// The same, but it says `ready` only if the peer did so after this call. A disk may be wiped on that word.
    pub async fn status(self: &Arc<Self>) -> Result<Value> {
        let called = Instant::now();
        loop {
            let (asking, status) = self.kept_status().await?;
            if called <= asking.start || status["ready"] != true {
                return Ok(status);
            }
            tokio::time::sleep_until(asking.end + STATUS_KEPT).await;
        }
    }

    async fn kept_status(self: &Arc<Self>) -> Result<(Range<Instant>, Value)> {
        let (mut kept, app) = (self.status.clone().lock_owned().await, self.clone());
        // The lock goes with the question, so callers who hang up cannot multiply it.
        let ask = move || {
            if kept.as_ref().is_none_or(|(asking, _)| asking.end.elapsed() >= STATUS_KEPT) {
                let (began, status) = (Instant::now(), (app.ask_status)());
                *kept = Some((began..Instant::now(), status));
            }
            let (asking, status) = kept.clone()?;
            Some((asking, status?))
        };
        let status = tokio::task::spawn_blocking(ask).await.ok().flatten();
        status.ok_or_else(|| Code::Unavailable.because("the peer's event loop does not answer"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use harbourline_types::fixture;

    #[tokio::test]
    async fn callers_who_wait_for_one_group_leave_a_turn_at_anothers_history() {
        let (genesis, _) = fixture::small_network(2, 1, 1);
        let setup = Setup {
            roster_file: None,
            listener: None,
            admin_listener: None,
            proxies: Vec::new(),
            host: Host::Peer(genesis.assets[0].members[0].clone()),
            genesis,
            opening_file: Default::default(),
            peer: PeerId(0),
            status: Arc::new(|| None),
            limits: Limits::default(),
        };
        let app = App::new(&setup, Semaphore::new(0).into(), Handle::current());
        let turn = |group| app.history_turn(Some(GroupId(group))).now_or_never()?.ok();
        let _stuck = Vec::from_iter(std::iter::from_fn(|| turn(0)));
        assert!(turn(1).is_some());
    }
}
