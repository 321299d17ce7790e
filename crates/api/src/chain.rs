//! Reads and fetches the chains of deltas and of accounts' changes, for pages and streams.

use crate::error::{Error, Result};
use crate::{app::App, bundle::Bundle, gateway::Read, limits};
use harbourline_client::chain::{Cursor, Delta, End, end_of, end_query, weight};
use harbourline_client::{AccountCommit, Proven};
use harbourline_flow::Generations;
use harbourline_types::{MarketId, RecordRef, Tag, Topic};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

/// Encoded bytes in each of the cache's two generations.
const CACHED_BYTES: usize = 4 << 20;

/// The certified end of a chain.
pub struct Head {
    pub read: Read,
    pub sequence: u64,
    pub last: Option<Cursor>,
}

/// Everyone wants the same recent deltas.
#[derive(Default)]
pub struct DeltaCache(Mutex<Generations<Deltas>>);

#[derive(Default)]
struct Deltas {
    by_place: HashMap<RecordRef, Arc<Proven>>,
    bytes: usize,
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
        cache.iter().find_map(|deltas| deltas.by_place.get(&at).cloned())
    }

    fn put(&self, at: RecordRef, proven: &Arc<Proven>) {
        let mut cache = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let newer = cache.with_room(|newer| newer.bytes > CACHED_BYTES);
        if newer.by_place.insert(at, proven.clone()).is_none() {
            newer.bytes += weight(proven);
        }
    }
}

/// The delta of `market` that stands at `at`. Up to `ahead` of those before it come with it.
pub async fn fetch_delta(app: &App, market: MarketId, at: RecordRef, ahead: u32) -> Result<Delta> {
    if let Some(delta) = app.deltas.get(at).and_then(|proven| Delta::new(market, at, &proven)) {
        return Ok(delta);
    }
    let run = app.gateway.deltas(market, at, 1 + ahead).await?;
    run.iter().for_each(|delta| app.deltas.put(delta.at, &delta.proven));
    run.into_iter().next().ok_or_else(Error::senseless)
}

impl Head {
    /// Reads the end of `topic`'s chain, with this many `levels` if it is a book's.
    pub async fn read(app: &App, topic: Topic, levels: u32, nonce: Option<Tag>) -> Result<Head> {
        Head::new(app.gateway.read(topic.group, end_query(topic, levels)?, nonce).await?)
    }

    pub fn new(read: Read) -> Result<Head> {
        let (sequence, last) = end_of(&read.reading)?;
        Ok(Head { read, sequence, last })
    }

    pub fn end(&self) -> End {
        (self.sequence, self.last)
    }
}

/// Adds an account's change and the records that it counts.
pub fn add_change(commit: &AccountCommit, bundle: &mut Bundle) {
    let records = commit.proven.records().iter();
    for (at, _) in
        records.filter(|(at, record)| commit.proven.concerns(*at, record, &commit.change.account))
    {
        bundle.add(*at, &commit.proven);
    }
}
