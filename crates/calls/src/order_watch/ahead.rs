//! Reads at once what all the commits that wait will need. One round trip for each would leave the watch
//! of a distant maker ever further behind.

use super::Following;
use crate::account::Commit;
use crate::failure::{Code, Result};
use crate::lives::{self, Life};
use crate::table::Stream;
use futures_util::{FutureExt, StreamExt, stream};
use harbourline_client::{AccountCommit, Error, Signed, rt};
use harbourline_types::{ActionId, Height, Millis, Record, RecordRef};
use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::time::Duration;

/// A page of history has this many commits.
const COMMITS: usize = 64;
const READS_AT_ONCE: usize = 32;

pub struct Ahead {
    commits: Stream<Commit>,
    waiting: VecDeque<Result<Commit>>,
    /// For each order that was open at the start, its life up to the first commit that touches it.
    pub older: HashMap<(ActionId, Height), Result<Option<Life>, Error>>,
    /// The terms of the orders that were admitted before their first commit, as edits are.
    pub signed: HashMap<ActionId, Signed>,
    /// For each edit, the last record that its answer in that commit lists.
    pub records: HashMap<(ActionId, Height), (RecordRef, Record)>,
    pub lag: Lag,
}

/// By how much the watch has taken longer over its commits than the group did.
pub struct Lag {
    behind: Duration,
    most: Duration,
    step_began: rt::Instant,
    /// The group time of the first commit that was last read ahead.
    time: Millis,
}

impl Lag {
    pub fn end_step(&mut self) {
        // One long step may only mean that the program has stopped reading for a while.
        self.behind += self.step_began.elapsed().min(self.most / 2);
        self.step_began = rt::Instant::now();
    }

    /// It is asked only once all that was read ahead has been told, so a watch that is resumed gets on.
    fn check(&mut self, time: Millis) -> Result<()> {
        let passed = time.saturating_sub(std::mem::replace(&mut self.time, time));
        self.behind = self.behind.saturating_sub(Duration::from_millis(passed));
        match self.behind > self.most {
            true => {
                Err(Code::Unavailable
                    .because("the brokers are too slow to keep up with these orders"))
            }
            false => Ok(()),
        }
    }
}

impl Ahead {
    pub fn new(commits: Stream<Commit>, timeout: Duration) -> Ahead {
        let (waiting, older, signed, records, behind) = Default::default();
        let lag = Lag { behind, most: timeout, step_began: rt::Instant::now(), time: 0 };
        Ahead { commits: commits.fuse().boxed(), waiting, older, signed, records, lag }
    }
}

impl Following {
    pub(super) async fn next_commit(&mut self) -> Result<Commit> {
        let Ahead { commits, waiting, lag, .. } = &mut self.ahead;
        if waiting.is_empty() {
            let first = commits.next().await.ok_or(Error::Closed)??;
            let time = first.0.proven.header().time;
            let more = std::iter::from_fn(|| commits.next().now_or_never()?);
            waiting.extend([Ok(first)].into_iter().chain(more).take(COMMITS));
            lag.step_began = rt::Instant::now();
            lag.check(time)?;
            self.read_requests().await?;
            self.read_admissions().await;
            self.read_the_rest().await;
            self.ahead.lag.end_step();
        }
        self.ahead.lag.step_began = rt::Instant::now();
        self.ahead.waiting.pop_front().ok_or(Error::Closed)?
    }

    /// A stream's commit has no requests, and only they show a new order's terms.
    async fn read_requests(&mut self) -> Result<()> {
        let Following { cx, lives, ahead, .. } = self;
        let lacks = |it: &AccountCommit| {
            !it.has_requests()
                && lives::touched(&cx.genesis, it).iter().any(|id| !lives.all.contains_key(id))
        };
        let mut commits = Vec::from_iter(ahead.waiting.iter_mut().flatten().map(|it| &mut it.0));
        let mut left = &mut commits[..];
        while let Some(oldest) = left.iter().position(|it| lacks(it))
            && let Some(newest) = left.iter().rposition(|it| lacks(it))
        {
            let (from, count) = (left[newest].proven.header().height, newest + 1 - oldest);
            let page =
                cx.client.history(lives.asset(), cx.account()?, Some(from), count as u32).await?;
            let end = (newest + 1).saturating_sub(page.commits.len().max(1));
            for (commit, whole) in left[..=newest].iter_mut().rev().zip(page.commits) {
                if commit.change.sequence != whole.change.sequence {
                    return Err(Error::Nonsense.into());
                }
                **commit = whole;
            }
            left = &mut left[..end];
            ahead.lag.end_step();
        }
        Ok(())
    }

    async fn read_admissions(&mut self) {
        let Following { cx, lives, ahead, .. } = self;
        let mut unsigned = HashSet::new();
        for (commit, _) in ahead.waiting.iter().flatten() {
            unsigned.extend(commit.records().filter_map(|(_, record)| match record {
                Record::Escrowed(it) if it.id.group == lives.asset() => Some(it.id),
                _ => None,
            }));
            commit.named_actions().for_each(|it| _ = unsigned.remove(&it.id));
        }
        unsigned.retain(|id| !lives.all.contains_key(id));
        let cx = &*cx;
        ahead.signed =
            read_all(
                unsigned,
                |id| async move { Some((id, lives::admitted(cx, id).await.ok()??)) },
            )
            .await;
    }

    async fn read_the_rest(&mut self) {
        let Following { cx, lives, ahead, read_at, .. } = self;
        let (mut edits, mut seen, mut older, mut places) =
            (HashSet::new(), HashSet::new(), Vec::new(), Vec::new());
        edits.extend(ahead.signed.values().filter(|it| lives::is_an_edit(it)).map(|it| it.id));
        for (commit, _) in ahead.waiting.iter().flatten() {
            let height = commit.proven.header().height;
            edits.extend(commit.named_actions().filter(lives::is_an_edit).map(|it| it.id));
            for (_, record) in commit.records() {
                if let Record::Completed(it) = record
                    && (edits.contains(&it.id)
                        || lives.all.get(&it.id).is_some_and(Life::is_an_edit))
                {
                    places.extend(it.fills.last().map(|at| ((it.id, height), *at)));
                }
            }
            let is_older = |id: &ActionId| {
                let read = read_at.get(id).zip(lives.all.get(id));
                read.is_some_and(|(at, life)| {
                    !life.is_older_than_history && (height <= *at || life.lacks_trades())
                }) && seen.insert(*id)
            };
            let touched = lives::touched(&cx.genesis, commit).into_iter();
            older.extend(touched.filter(is_older).map(|id| (id, height)));
        }
        let (cx, asset) = (&*cx, lives.asset());
        ahead.older = read_all(older, |(id, height)| async move {
            Some(((id, height), lives::find_from(cx, (asset, Some(height)), id).await))
        })
        .await;
        ahead.records = read_all(places, |(key, at)| async move {
            Some((key, (at, cx.client.record(at).await.ok()?.value)))
        })
        .await;
    }
}

/// What cannot be read now is asked for again in its turn.
async fn read_all<T, K: Eq + Hash, V, F: Future<Output = Option<(K, V)>>>(
    wanted: impl IntoIterator<Item = T>,
    read: impl Fn(T) -> F,
) -> HashMap<K, V> {
    let reads = stream::iter(wanted).map(read).buffer_unordered(READS_AT_ONCE);
    reads.filter_map(std::future::ready).collect().await
}
