//! Reads and fetches the chains of deltas and of accounts' changes, for pages and streams.

use crate::error::{Code, Error, Result};
use crate::{app::App, bundle::Bundle, gateway::Read, limits};
use harbourline_client::chain::{Cursor, Delta, Link, end_of, end_query};
use harbourline_client::{AccountCommit, Proven};
use harbourline_types::{Feed, MarketId, RecordRef, Tag, Topic};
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

/// The delta of `market` that stands at `at`.
pub async fn fetch_delta(app: &App, market: MarketId, at: RecordRef) -> Result<Delta> {
    let proven = match app.deltas.get(at) {
        Some(proven) => proven,
        None => app.gateway.records(&[at]).await?,
    };
    let absent = || Code::NotFound.because(format!("{at} is no delta of this market"));
    let delta = Delta::new(market, at, &proven).ok_or_else(absent)?;
    app.deltas.put(at, &proven);
    Ok(delta)
}

impl Head {
    /// Reads the end of `topic`'s chain, with this many `levels` if it is a book's.
    pub async fn read(app: &App, topic: Topic, levels: u32, nonce: Option<Tag>) -> Result<Head> {
        let read = app.gateway.read(topic.group, end_query(topic, levels)?, nonce).await?;
        let (sequence, last) = end_of(&read.reading)?;
        Ok(Head { read, sequence, last })
    }
}

/// From 1 to `most` links of `topic`'s chain, from `cursor` back.
pub async fn fetch_links(app: &App, topic: Topic, cursor: Cursor, most: u32) -> Result<Vec<Link>> {
    match (cursor, topic.feed) {
        (Cursor::Delta(at), Feed::Market(market)) => {
            Ok(vec![Link::Delta(fetch_delta(app, market, at).await?)])
        }
        (Cursor::Change(height), Feed::Account(account)) => {
            let page = app.gateway.account((topic.group, account), height, most).await?;
            Ok(page.commits.into_iter().map(Link::Change).collect())
        }
        _ => Err(Error::senseless()),
    }
}

/// Adds an account's change and the records that it counts.
pub fn add_change(commit: &AccountCommit, bundle: &mut Bundle) {
    let records = commit.proven.records().iter();
    for (at, _) in records.filter(|(_, record)| record.concerns(&commit.change.account)) {
        bundle.add(*at, &commit.proven);
    }
}
