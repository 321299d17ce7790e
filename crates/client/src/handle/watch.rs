//! Subscriptions with no gap and no repeat (M4).
//!
//! A feed's items are numbered, and each points to the one before. A gap is filled by fetching
//! back along those pointers. A broker that falls silent or behind is found out by a certified
//! read of the latest number, and is then replaced.

use super::{Book, Client, Error};
use crate::chain::{Cursor, Delta, End, Gap, Link, end_of, end_query};
use crate::{AccountCommit, Proven};
use harbourline_types::{
    Account, Depth, Feed, GroupId, Level, Lots, MarketId, Print, Side, Ticks, Topic,
};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

/// How often the feed is compared with the group's own latest number.
const CHECK_GAP: Duration = Duration::from_secs(2);
/// A feed that was moving and then stops for this long is compared at once.
const PAUSE: Duration = Duration::from_millis(400);
/// How long the feed may take to reach that number.
const GRACE: Duration = Duration::from_millis(500);
const RETRY_GAP: Duration = Duration::from_millis(250);
/// Failed attempts to fetch one gap before it counts as lost.
const REPAIR_ATTEMPTS: u32 = 8;
/// Extracts that may wait for one watch. It repairs the gap that any more leave.
const FEED_BACKLOG: usize = 1024;
const UNREAD_UPDATES: usize = 256;

/// The widest gaps to repair, in deltas and in an account's changes.
const WIDEST_IN_BOOK: u64 = 600;
const WIDEST_IN_ACCOUNT: u64 = 100_000;

struct Follower {
    client: Client,
    topic: Topic,
    feed: mpsc::Receiver<Arc<Proven>>,
    /// The number of the last item in `ready`, or else of the last one given out.
    reached: u64,
    ready: VecDeque<Link>,
    /// A head that the feed should reach by `check_at`.
    expected: Option<End>,
    check_at: Instant,
    /// When the head was last asked for. A change just after that is the one seen latest.
    checked_at: Instant,
}

impl Follower {
    async fn new(client: Client, topic: Topic) -> Result<Follower, Error> {
        let feed = client.feed(topic, FEED_BACKLOG).await?;
        let checked_at = Instant::now();
        let check_at = checked_at + CHECK_GAP;
        Ok(Follower {
            client,
            topic,
            feed,
            reached: 0,
            ready: VecDeque::new(),
            expected: None,
            check_at,
            checked_at,
        })
    }

    async fn next(&mut self) -> Result<Link, Error> {
        loop {
            if let Some(item) = self.ready.pop_front() {
                if self.expected.is_none() {
                    self.check_at = (self.checked_at + CHECK_GAP).min(Instant::now() + PAUSE);
                }
                return Ok(item);
            }
            // What has already come is read first, but a flood of old items cannot put off a check.
            let is_due = Instant::now() >= self.check_at;
            for _ in 0..self.feed.len().max(1) {
                let Ok(records) = timeout_at(self.check_at, self.feed.recv()).await else { break };
                self.take(records.ok_or(Error::Closed)?).await?;
                if !self.ready.is_empty() && !is_due {
                    break;
                }
            }
            if is_due {
                self.check().await?;
            }
        }
    }

    async fn take(&mut self, records: Arc<Proven>) -> Result<(), Error> {
        let Some(item) = Link::find(self.topic, records) else { return Ok(()) };
        let number = item.sequence();
        if number > self.reached {
            self.catch_up(item.before()).await?;
            self.ready.push_back(item);
            self.reached = number;
        }
        Ok(())
    }

    async fn check(&mut self) -> Result<(), Error> {
        if let Some((number, place)) = self.expected.take() {
            if number > self.reached {
                self.client.tell(|hub| {
                    let (now, core) = (hub.driver.now(), hub.driver.core());
                    core.feed_source().into_iter().for_each(|peer| core.report_stale(now, peer));
                });
                self.catch_up((number, place)).await?;
            }
            self.check_at = self.checked_at + CHECK_GAP;
        } else {
            self.checked_at = Instant::now();
            // A group that is out of reach has nothing new for us either.
            self.expected = self.head().await.ok();
            self.check_at = Instant::now() + GRACE;
        }
        Ok(())
    }

    /// The latest item's number and place, from a certified read.
    async fn head(&self) -> Result<End, Error> {
        end_of(&self.client.read(self.topic.group, end_query(self.topic, 0)?).await?.value)
    }

    /// From 1 to `most` items back from `cursor`, newest first.
    async fn back(&self, cursor: Cursor, most: u64) -> Result<Vec<Link>, Error> {
        match (cursor, self.topic.feed) {
            (Cursor::Delta(at), Feed::Market(market)) => {
                let delta = Delta::new(market, at, &self.client.record(at).await?.proof);
                Ok(vec![Link::Delta(delta.ok_or(Error::Nonsense)?)])
            }
            (Cursor::Change(height), Feed::Account(account)) => {
                let most = most.try_into().unwrap_or(u32::MAX);
                let page = self.client.history(self.topic.group, account, Some(height), most);
                Ok(page.await?.commits.into_iter().map(Link::Change).collect())
            }
            _ => Err(Error::Nonsense),
        }
    }

    /// Fetches the items up to `last`.
    async fn catch_up(&mut self, last: End) -> Result<(), Error> {
        let is_book = matches!(self.topic.feed, Feed::Market(_));
        let widest = if is_book { WIDEST_IN_BOOK } else { WIDEST_IN_ACCOUNT };
        let (mut gap, mut missed, mut failures) =
            (Gap::new(self.reached, last, widest)?, Vec::new(), 0);
        while let Some((cursor, left)) = gap.rest()? {
            match self.back(cursor, left).await {
                Ok(items) => {
                    items.iter().try_for_each(|item| gap.fill(item))?;
                    missed.extend(items);
                }
                Err(Error::Timeout | Error::Unserved(_)) if failures < REPAIR_ATTEMPTS => {
                    failures += 1;
                    sleep(RETRY_GAP).await;
                }
                Err(error) => return Err(error),
            }
        }
        self.ready.extend(missed.into_iter().rev());
        self.reached = self.reached.max(last.0);
        Ok(())
    }
}

/// An account's commits in one asset, in order. Dropping it ends the subscription.
pub struct AccountWatch {
    commits: mpsc::Receiver<Result<AccountCommit, Error>>,
    _task: JoinSet<()>,
}

impl AccountWatch {
    /// The next commit. An error ends the watch; start another after the last sequence number.
    /// It may be cancelled with no loss.
    pub async fn next(&mut self) -> Result<AccountCommit, Error> {
        self.commits.recv().await.ok_or(Error::Closed)?
    }
}

/// A change to one side of a book.
#[derive(Clone, Debug)]
pub struct BookUpdate {
    pub side: Side,
    pub sequence: u64,
    /// Set if `levels` is the whole side. After the first of each side, it means that the watch
    /// was out of touch for too long, and trades were missed.
    pub is_snapshot: bool,
    /// The new size at each price; 0 where none is left.
    pub levels: Vec<Level>,
    pub trades: Vec<Print>,
    pub proof: Arc<Proven>,
}

/// A market's book, kept current. Dropping it ends the subscription.
pub struct BookWatch {
    updates: mpsc::Receiver<BookUpdate>,
    bids: BTreeMap<Ticks, Lots>,
    asks: BTreeMap<Ticks, Lots>,
    _tasks: JoinSet<()>,
}

impl BookWatch {
    /// Applies the next change and returns it. The first of each side is a snapshot. It may be
    /// cancelled with no loss.
    pub async fn next(&mut self) -> Result<BookUpdate, Error> {
        let update = self.updates.recv().await.ok_or(Error::Closed)?;
        let half = if update.side == Side::Buy { &mut self.bids } else { &mut self.asks };
        if update.is_snapshot {
            half.clear();
        }
        for &Level { price, lots } in &update.levels {
            if lots == 0 {
                half.remove(&price)
            } else {
                half.insert(price, lots)
            };
        }
        Ok(update)
    }

    /// The best `depth` levels of each side, as of the last change returned.
    pub fn book(&self, depth: usize) -> Book {
        let level = |(&price, &lots)| Level { price, lots };
        Book {
            bids: self.bids.iter().rev().take(depth).map(level).collect(),
            asks: self.asks.iter().take(depth).map(level).collect(),
        }
    }
}

/// Sends a snapshot of one side and then its deltas, until they cannot be followed.
async fn follow_half(
    client: &Client,
    (market, side, group): (MarketId, Side, GroupId),
    out: &mpsc::Sender<BookUpdate>,
) -> Result<(), Error> {
    let topic = Topic { group, feed: Feed::Market(market) };
    let mut follower = Follower::new(client.clone(), topic).await?;
    let pages = client.half_book(market, side, u32::MAX).await?;
    let first = pages.first().ok_or(Error::Nonsense)?;
    let (sequence, proof) = (first.value.sequence, first.proof.clone());
    follower.reached = sequence;
    let levels = pages.iter().flat_map(|page| page.value.levels.clone()).collect();
    let mut update =
        BookUpdate { side, sequence, is_snapshot: true, levels, trades: Vec::new(), proof };
    // Deep pages were read later than the first, and may already include a delta.
    let read_at = |price: Ticks| {
        let reaches = |last: &Level| side.opposite().accepts(last.price, price);
        let page = pages.iter().find(|page| page.value.levels.last().is_some_and(reaches));
        page.or(pages.last()).map_or(0, |page| page.value.sequence)
    };
    loop {
        out.send(update).await.map_err(|_| Error::Closed)?;
        let Link::Delta(Delta { depth, proven: proof, .. }) = follower.next().await? else {
            return Err(Error::Nonsense);
        };
        let Depth { sequence, mut levels, trades, .. } = depth;
        levels.retain(|level| read_at(level.price) < sequence);
        update = BookUpdate { side, sequence, is_snapshot: false, levels, trades, proof };
    }
}

impl Client {
    /// Follows a market's book and trades.
    pub fn watch_book(&self, market: MarketId) -> Result<BookWatch, Error> {
        let (sender, updates) = mpsc::channel(UNREAD_UPDATES);
        let mut tasks = JoinSet::new();
        for side in [Side::Buy, Side::Sell] {
            let half = (market, side, self.holder(market, side)?);
            let (client, sender) = (self.clone(), sender.clone());
            tasks.spawn(async move {
                while !matches!(follow_half(&client, half, &sender).await, Err(Error::Closed)) {
                    sleep(RETRY_GAP).await;
                }
            });
        }
        Ok(BookWatch { updates, bids: BTreeMap::new(), asks: BTreeMap::new(), _tasks: tasks })
    }

    /// Follows an account in one asset, from the change after the sequence number `after`, or
    /// else from now. Any broker can resume it.
    pub async fn watch_account(
        &self,
        asset: GroupId,
        account: Account,
        after: Option<u64>,
    ) -> Result<AccountWatch, Error> {
        let topic = Topic { group: asset, feed: Feed::Account(account) };
        let mut follower = Follower::new(self.clone(), topic).await?;
        let head = follower.head().await?;
        follower.reached = after.unwrap_or(head.0);
        follower.catch_up(head).await?;
        let ((sender, commits), mut task) = (mpsc::channel(UNREAD_UPDATES), JoinSet::new());
        task.spawn(async move {
            loop {
                let next = follower.next().await.and_then(|link| match link {
                    Link::Change(commit) => Ok(commit),
                    Link::Delta(_) => Err(Error::Nonsense),
                });
                let has_ended = next.is_err();
                if sender.send(next).await.is_err() || has_ended {
                    return;
                }
            }
        });
        Ok(AccountWatch { commits, _task: task })
    }
}
