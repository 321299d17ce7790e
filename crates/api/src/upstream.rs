//! Chooses the peer behind a caller's session. A caller who lists only a broker with no seat cannot turn
//! to another peer for itself, so that broker does it when the caller has to go on asking
//! a group that the broker itself can reach.

use futures_util::{StreamExt, stream};
use harbourline_client::{Client, Session};
use harbourline_types::{ActionId, ClientMessage, GroupId, PeerId};
use rand::seq::SliceRandom;
use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{future, io};
use tokio::sync::mpsc;

/// A caller who still repeats a message after this long has had no answer that it could verify.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// How long a peer then comes last, and how long messages are remembered.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
const MOST_WATCHED: usize = 1024;
/// How many groups are asked at once for one session. As many more may wait.
const MOST_ASKED: usize = 16;
const MOST_DIALS: usize = 4;
/// The time for each dial but the last.
const DIAL_WITHIN: Duration = Duration::from_millis(1500);

/// When each peer last left a caller stuck. That only orders the choice, so a false caller costs little.
#[derive(Default)]
pub struct Upstreams(Mutex<HashMap<PeerId, Instant>>);

impl Upstreams {
    pub fn avoid(&self, peer: PeerId) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).insert(peer, Instant::now());
    }

    /// Prefers the peers that the broker itself uses, and keeps to any that its operator has listed.
    pub async fn open(&self, client: &Client) -> io::Result<(PeerId, Session)> {
        let in_use = client.answering_brokers().await;
        let mut peers = client.allowed_brokers();
        peers.shuffle(&mut rand::rng());
        {
            let stuck = self.0.lock().unwrap_or_else(PoisonError::into_inner);
            let lately = |peer| stuck.get(&peer).filter(|at| at.elapsed() < REMEMBERED_FOR);
            peers.sort_by_cached_key(|peer| (lately(*peer).copied(), !in_use.contains(peer)));
        }
        for &peer in peers.iter().take(MOST_DIALS - 1) {
            match tokio::time::timeout(DIAL_WITHIN, client.open_session_at(peer)).await {
                Ok(Ok(session)) => return Ok((peer, session)),
                _ => self.avoid(peer),
            }
        }
        let last = *in_use.first().ok_or(io::ErrorKind::NotConnected)?;
        Ok((last, client.open_session_at(last).await?))
    }
}

/// When a session's requests and reads were first sent. A fetch may be long, so it is left out.
pub struct Repeats {
    first_sent: HashMap<ActionId, Instant>,
    since: Instant,
    /// When each group was last put to the test.
    asked: HashMap<GroupId, Instant>,
    unanswered: mpsc::Sender<GroupId>,
}

impl Repeats {
    /// The future ends once the session's peer is to blame: a group that leaves the caller stuck answers
    /// `client`. No other peer would do better with a group that is down.
    pub fn watched_by(client: &Client) -> (Repeats, impl Future<Output = ()> + use<>) {
        let (client, (unanswered, mut groups)) =
            (client.with_timeout(STUCK_AFTER), mpsc::channel(MOST_ASKED));
        let blame = async move {
            let answers = stream::poll_fn(|cx| groups.poll_recv(cx)).map(|it| client.health(it));
            let is_up = answers.buffer_unordered(MOST_ASKED).any(|it| future::ready(it.is_ok()));
            if !is_up.await {
                future::pending().await
            }
        };
        let (first_sent, asked) = Default::default();
        (Repeats { first_sent, since: Instant::now(), asked, unanswered }, blame)
    }

    pub fn note(&mut self, message: &ClientMessage) {
        let id = match message {
            ClientMessage::Submit(it) | ClientMessage::Claim(it) if it.request.within_limits() => {
                it.ids().first().copied()
            }
            ClientMessage::Sealed(it) | ClientMessage::Relay(it) => it.seal.ids.first().copied(),
            ClientMessage::Read(read) | ClientMessage::ReadAs { read, .. } => Some(read.id),
            _ => None,
        };
        let Some(id) = id else { return };
        let now = Instant::now();
        if let Some(first) = self.first_sent.get(&id) {
            let last = self.asked.get(&id.group).map_or(first, |asked| asked.max(first));
            if now >= *last + STUCK_AFTER && self.unanswered.try_send(id.group).is_ok() {
                self.asked.insert(id.group, now);
            }
            return;
        }
        let is_full = self.first_sent.len() >= MOST_WATCHED;
        if now >= self.since + if is_full { 2 * STUCK_AFTER } else { REMEMBERED_FOR } {
            (self.first_sent, self.since) = (HashMap::from([(id, now)]), now);
            self.asked.clear();
        } else if !is_full {
            self.first_sent.insert(id, now);
        }
    }
}
