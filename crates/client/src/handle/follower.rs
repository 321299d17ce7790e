//! Follows one feed with no gap and no repeat (M4).
//!
//! A feed's items are numbered, and each points to the one before. A gap is filled by fetching
//! back along those pointers. A broker that falls silent or behind is found out by a certified
//! read of the latest number, and is then replaced.

use super::{Client, Error};
use crate::Proven;
use crate::chain::{Cursor, Delta, End, Gap, Link, end_of, end_query};
use harbourline_types::{Feed, Topic};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

/// How often the feed is compared with the group's own latest number.
const CHECK_GAP: Duration = Duration::from_secs(2);
/// A feed that was moving and then stops for this long is compared at once.
const PAUSE: Duration = Duration::from_millis(400);
/// How long the feed may take to reach that number.
const GRACE: Duration = Duration::from_millis(500);
pub const RETRY_GAP: Duration = Duration::from_millis(250);
/// Failed attempts to fetch one gap before it counts as lost.
const REPAIR_ATTEMPTS: u32 = 8;
/// Extracts that may wait for one watch. It repairs the gap that any more leave.
const FEED_BACKLOG: usize = 1024;

/// The widest gaps to repair, in deltas and in an account's changes.
const WIDEST_IN_BOOK: u64 = 600;
const WIDEST_IN_ACCOUNT: u64 = 100_000;

pub struct Follower {
    client: Client,
    topic: Topic,
    feed: mpsc::Receiver<Arc<Proven>>,
    /// The number of the last item in `ready`, or else of the last one given out.
    pub reached: u64,
    ready: VecDeque<Link>,
    /// A head that the feed should reach by `check_at`.
    expected: Option<End>,
    check_at: Instant,
    /// When the head was last asked for. A change just after that is the one seen latest.
    checked_at: Instant,
}

impl Follower {
    pub async fn new(client: Client, topic: Topic) -> Result<Follower, Error> {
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

    pub async fn next(&mut self) -> Result<Link, Error> {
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
    pub async fn head(&self) -> Result<End, Error> {
        Ok(end_of(&self.client.read(self.topic.group, end_query(self.topic, 0)?).await?.value)?)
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
    pub async fn catch_up(&mut self, last: End) -> Result<(), Error> {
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
