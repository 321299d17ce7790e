//! The two kinds of chain in which each record names the one before: a half-book's deltas (M4),
//! and an account's changes.

use crate::error::{Code, Error, Result};
use crate::{app::App, bundle::Bundle, gateway::Read, limits};
use harbourline_client::{AccountCommit, Proven};
use harbourline_types::{
    Depth, Feed, Height, MarketId, Millis, Query, Reading, Record, RecordRef, Tag, Topic,
};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

/// Encoded bytes in each of the cache's two generations.
const CACHED_BYTES: usize = 4 << 20;

/// Where a link is.
#[derive(Clone, Copy)]
pub enum Cursor {
    Delta(RecordRef),
    Change(Height),
}

pub enum Link {
    Delta(Delta),
    Change(AccountCommit),
}

pub struct Delta {
    pub depth: Depth,
    pub at: RecordRef,
    pub proven: Arc<Proven>,
}

/// The certified end of a chain.
pub struct Head {
    pub read: Read,
    pub sequence: u64,
    pub last: Option<Cursor>,
}

/// Deltas can only be fetched one by one, and everyone wants the same recent ones.
#[derive(Default)]
pub struct DeltaCache(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    maps: [HashMap<RecordRef, Arc<Proven>>; 2],
    newer_bytes: usize,
}

/// Roughly the encoded size of an extract.
pub fn weight(proven: &Proven) -> usize {
    let extract = proven.extract();
    let records: usize = extract.records.iter().map(|(_, bytes)| bytes.len()).sum();
    records + 32 * extract.proof.len() + 400 * (1 + extract.header.lineage.len())
}

/// How many of `extracts` make a page: at least one, if there is one.
pub fn page_length<'a>(extracts: impl Iterator<Item = &'a Arc<Proven>>) -> usize {
    let mut bytes = 0;
    let has_room = |proven: &&Arc<Proven>| {
        let before = bytes;
        bytes += weight(proven);
        before < limits::PAGE_BYTES
    };
    extracts.take_while(has_room).count()
}

impl DeltaCache {
    fn get(&self, at: RecordRef) -> Option<Arc<Proven>> {
        let cache = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        cache.maps.iter().find_map(|map| map.get(&at).cloned())
    }

    fn put(&self, at: RecordRef, proven: &Arc<Proven>) {
        let mut cache = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if cache.newer_bytes > CACHED_BYTES {
            *cache = Generations {
                maps: [HashMap::new(), std::mem::take(&mut cache.maps[0])],
                newer_bytes: 0,
            };
        }
        if cache.maps[0].insert(at, proven.clone()).is_none() {
            cache.newer_bytes += weight(proven);
        }
    }
}

impl Delta {
    pub async fn fetch(app: &App, market: MarketId, at: RecordRef) -> Result<Delta> {
        let proven = match app.deltas.get(at) {
            Some(proven) => proven,
            None => app.gateway.records(&[at]).await?,
        };
        match proven.get(at) {
            Some(Record::Depth(depth)) if depth.market == market => {
                app.deltas.put(at, &proven);
                Ok(Delta { depth: depth.clone(), at, proven })
            }
            _ => Err(Code::NotFound.because(format!("{at} is no delta of this market"))),
        }
    }

    pub fn time(&self) -> Millis {
        self.proven.header().time
    }
}

impl Head {
    /// Reads the end of `topic`'s chain, with this many `levels` if it is a book's.
    pub async fn read(app: &App, topic: Topic, levels: u32, nonce: Option<Tag>) -> Result<Head> {
        let query = match topic.feed {
            Feed::Market(market) => Query::Book { market, after: None, levels },
            Feed::Account(account) => Query::Balances(vec![account]),
            Feed::Gone | Feed::GoneInRun => return Err(Error::senseless()),
        };
        let read = app.gateway.read(topic.group, query, nonce).await?;
        let (sequence, last) = match &read.reading {
            Reading::Book { sequence, last, .. } => (*sequence, last.map(Cursor::Delta)),
            Reading::Balances(balances) if balances.len() == 1 => {
                (balances[0].sequence, Cursor::change(balances[0].height))
            }
            _ => return Err(Error::senseless()),
        };
        Ok(Head { read, sequence, last })
    }
}

impl Cursor {
    fn change(height: Height) -> Option<Cursor> {
        (height > 0).then_some(Cursor::Change(height))
    }

    /// From 1 to `most` links of `topic`'s chain, from this one back.
    pub async fn fetch(self, app: &App, topic: Topic, most: u32) -> Result<Vec<Link>> {
        match (self, topic.feed) {
            (Cursor::Delta(at), Feed::Market(market)) => {
                Ok(vec![Link::Delta(Delta::fetch(app, market, at).await?)])
            }
            (Cursor::Change(height), Feed::Account(account)) => {
                let page = app.gateway.account((topic.group, account), height, most).await?;
                Ok(page.commits.into_iter().map(Link::Change).collect())
            }
            _ => Err(Error::senseless()),
        }
    }
}

impl Link {
    /// The newest link of `topic` in an extract, if it is there whole.
    pub fn find(topic: Topic, proven: Arc<Proven>) -> Option<Link> {
        let market = match topic.feed {
            Feed::Account(account) => {
                return AccountCommit::new(proven, &account).map(Link::Change);
            }
            Feed::Market(market) => market,
            Feed::Gone | Feed::GoneInRun => return None,
        };
        let (at, depth) = proven.records().iter().rev().find_map(|(at, record)| match record {
            Record::Depth(depth) if depth.market == market => Some((*at, depth.clone())),
            _ => None,
        })?;
        Some(Link::Delta(Delta { depth, at, proven }))
    }

    pub fn sequence(&self) -> u64 {
        match self {
            Link::Delta(delta) => delta.depth.sequence,
            Link::Change(commit) => commit.change.sequence,
        }
    }

    pub fn previous(&self) -> Option<Cursor> {
        match self {
            Link::Delta(delta) => delta.depth.previous.map(Cursor::Delta),
            Link::Change(commit) => Cursor::change(commit.change.previous),
        }
    }

    pub fn proven(&self) -> &Arc<Proven> {
        match self {
            Link::Delta(Delta { proven, .. }) | Link::Change(AccountCommit { proven, .. }) => {
                proven
            }
        }
    }

    pub fn add_to(&self, bundle: &mut Bundle) {
        match self {
            Link::Delta(delta) => bundle.add(delta.at, &delta.proven),
            Link::Change(commit) => add_change(commit, bundle),
        }
    }
}

/// Adds an account's change and the records that it counts.
pub fn add_change(commit: &AccountCommit, bundle: &mut Bundle) {
    let records = commit.proven.records().iter();
    for (at, _) in records.filter(|(_, record)| record.concerns(&commit.change.account)) {
        bundle.add(*at, &commit.proven);
    }
}
