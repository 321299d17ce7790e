//! Follows each topic once, for all its subscribers. A further subscriber costs its group no read.

use super::{notice::Notice, request::Wish, snapshot::Snapshot};
use crate::error::{Error, Result};
use crate::{app::App, chain::Head, gateway::Read, lanes::unless_it_panics};
use harbourline_client::chain::{End, Link, Width, end_query};
use harbourline_client::{Certified, Progress, Reply, Vigilance};
use harbourline_types::{Feed, Pass, Topic};
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::sync::{Semaphore, broadcast};
use tokio::time::Instant;

const HEARTBEAT: Duration = Duration::from_secs(5);
pub const WIDEST_GAP: Width = Width { links: 10_000, bytes: 16 << 20 };
/// A subscriber that falls further behind than this fetches what it missed.
const BACKLOG: usize = 64;
const VIGILANCE: Vigilance =
    Vigilance { check_gap: HEARTBEAT, pause: HEARTBEAT, backlog: BACKLOG, widest: WIDEST_GAP };
/// A snapshot under a subscriber's own nonce cannot be shared. So many books are read at a time.
const OWN_BOOKS_AT_ONCE: usize = 8;

#[derive(Clone)]
pub enum Event {
    /// The updates that follow come after this end.
    Started(End),
    Update(Arc<Notice<Link>>),
    Heartbeat(Arc<Notice<Head>>),
    /// The last event.
    Failed(Error),
}

/// Only those who show the same pass share an account's stream (A3).
type Key = (Topic, Option<Arc<Pass>>);

fn key(app: &App, topic: Topic) -> Key {
    (topic, app.gateway.pass.clone().filter(|_| matches!(topic.feed, Feed::Account(_))))
}

pub struct Topics {
    followed: Mutex<HashMap<Key, Arc<Followed>>>,
    own_books: Semaphore,
}

/// When a snapshot was asked for, and the result.
type Taken = Option<(Instant, Result<Arc<Notice<Snapshot>>>)>;

pub struct Followed {
    events: broadcast::Sender<Event>,
    /// The latest snapshots without and with levels. The lock is held while one is read.
    snapshots: [tokio::sync::Mutex<Taken>; 2],
}

impl Default for Topics {
    fn default() -> Topics {
        Topics { followed: Mutex::default(), own_books: Semaphore::new(OWN_BOOKS_AT_ONCE) }
    }
}

impl Topics {
    fn followed(&self) -> MutexGuard<'_, HashMap<Key, Arc<Followed>>> {
        self.followed.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The events of `topic` from now on. It is followed for as long as anyone holds a receiver.
pub fn join(app: &Arc<App>, topic: Topic) -> (Arc<Followed>, broadcast::Receiver<Event>) {
    let mut all = app.topics.followed();
    if let Some(followed) =
        all.get(&key(app, topic)).filter(|known| known.events.receiver_count() > 0)
    {
        return (followed.clone(), followed.events.subscribe());
    }
    let (events, receiver) = broadcast::channel(BACKLOG);
    let followed = Arc::new(Followed { events, snapshots: Default::default() });
    all.insert(key(app, topic), followed.clone());
    tokio::spawn(followed.clone().serve(app.clone(), topic));
    (followed, receiver)
}

impl Followed {
    async fn serve(self: Arc<Self>, app: Arc<App>, topic: Topic) {
        let failure = tokio::select! {
            Err(error) = unless_it_panics(self.follow(&app, topic)) => Some(error),
            () = self.events.closed() => None,
        };
        let mut all = app.topics.followed();
        if all.get(&key(&app, topic)).is_some_and(|known| Arc::ptr_eq(known, &self)) {
            all.remove(&key(&app, topic));
        }
        failure.into_iter().for_each(|error| self.tell(Event::Failed(error)));
    }

    async fn follow(&self, app: &App, topic: Topic) -> Result<Infallible> {
        let (mut feed, query) = (app.gateway.follow(topic, VIGILANCE).await?, end_query(topic, 0)?);
        self.tell(Event::Started(feed.start(topic).await?));
        loop {
            self.tell(match feed.follower.next().await? {
                Progress::Link(link) => Event::Update(Notice::new(link)),
                Progress::Current(Certified { value, proof }) => {
                    self.drop_snapshots();
                    let read =
                        Read::find(&app.genesis, Reply::Reading(value, proof), |_, asked| {
                            *asked == query
                        });
                    Event::Heartbeat(Notice::new(Head::new(read?)?))
                }
            });
            // A repaired gap comes all at once, and would overrun the subscribers.
            tokio::task::yield_now().await;
        }
    }

    /// If nobody listens, this task is about to end.
    fn tell(&self, event: Event) {
        let _ = self.events.send(event);
    }

    fn drop_snapshots(&self) {
        self.snapshots.iter().flat_map(|kept| kept.try_lock()).for_each(|mut kept| *kept = None);
    }

    /// A snapshot that is newer than this call. All who ask while one is being read share the next.
    pub async fn snapshot(&self, app: &App, wish: &Wish) -> Result<Arc<Notice<Snapshot>>> {
        let read = async || Snapshot::read(app, wish).await.map(Notice::new);
        if wish.nonce.is_some() {
            let _turn =
                if wish.has_levels { app.topics.own_books.acquire().await.ok() } else { None };
            return read().await;
        }
        let wanted_at = Instant::now();
        let mut kept = self.snapshots[usize::from(wish.has_levels)].lock().await;
        match &*kept {
            Some((asked_at, snapshot)) if *asked_at > wanted_at => snapshot.clone(),
            _ => kept.insert((Instant::now(), read().await)).1.clone(),
        }
    }
}
