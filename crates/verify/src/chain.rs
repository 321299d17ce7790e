//! The two kinds of chain in which each record names the one before: a half-book's deltas (M4),
//! and an account's changes. A gap in either is repaired by fetching back along it.

use crate::{AccountCommit, Proven};
use harbourline_types::{
    Depth, Feed, Height, MarketId, Millis, Query, Reading, Record, RecordRef, Topic,
};
use std::sync::Arc;

/// Why a chain cannot be followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    #[error("the group certified links that make no chain")]
    Nonsense,
    #[error("too many links were missed to catch up with")]
    TooFarBehind,
}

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

#[derive(Clone, Debug)]
pub struct Delta {
    pub depth: Depth,
    pub at: RecordRef,
    pub proven: Arc<Proven>,
}

/// A link's number and place. An empty chain ends at number 0, which has no place.
pub type End = (u64, Option<Cursor>);

/// The read that gives the end of `topic`'s chain, with this many `levels` if it is a book's.
pub fn end_query(topic: Topic, levels: u32) -> Result<Query, ChainError> {
    match topic.feed {
        Feed::Market(market) => Ok(Query::Book { market, after: None, levels }),
        Feed::Account(account) => Ok(Query::Balances(vec![account])),
        Feed::Gone | Feed::GoneInRun => Err(ChainError::Nonsense),
    }
}

/// The end of a chain, from the answer to [`end_query`].
pub fn end_of(reading: &Reading) -> Result<End, ChainError> {
    match reading {
        Reading::Book { sequence, last, .. } => Ok((*sequence, last.map(Cursor::Delta))),
        Reading::Balances(one) if one.len() == 1 => {
            Ok((one[0].sequence, Cursor::change(one[0].height)))
        }
        _ => Err(ChainError::Nonsense),
    }
}

impl Cursor {
    fn change(height: Height) -> Option<Cursor> {
        (height > 0).then_some(Cursor::Change(height))
    }
}

impl Delta {
    /// The record `at` of `proven`, if it is a delta of `market`.
    pub fn new(market: MarketId, at: RecordRef, proven: &Arc<Proven>) -> Option<Delta> {
        match proven.get(at)? {
            Record::Depth(depth) if depth.market == market => {
                Some(Delta { depth: depth.clone(), at, proven: proven.clone() })
            }
            _ => None,
        }
    }

    pub fn time(&self) -> Millis {
        self.proven.header().time
    }
}

impl Link {
    /// The links of `topic` that an extract holds whole, oldest first.
    pub fn all(topic: Topic, proven: Arc<Proven>) -> Vec<Link> {
        match topic.feed {
            Feed::Account(account) => {
                Vec::from_iter(AccountCommit::new(proven, &account).map(Link::Change))
            }
            Feed::Market(market) => {
                let places = proven.records().iter().map(|(at, _)| *at);
                places.filter_map(|at| Delta::new(market, at, &proven)).map(Link::Delta).collect()
            }
            Feed::Gone | Feed::GoneInRun => Vec::new(),
        }
    }

    pub fn sequence(&self) -> u64 {
        match self {
            Link::Delta(delta) => delta.depth.sequence,
            Link::Change(commit) => commit.change.sequence,
        }
    }

    /// The end of the chain without this link.
    pub fn before(&self) -> End {
        let place = match self {
            Link::Delta(delta) => delta.depth.previous.map(Cursor::Delta),
            Link::Change(commit) => Cursor::change(commit.change.previous),
        };
        (self.sequence().saturating_sub(1), place)
    }

    pub fn proven(&self) -> &Arc<Proven> {
        match self {
            Link::Delta(Delta { proven, .. }) | Link::Change(AccountCommit { proven, .. }) => {
                proven
            }
        }
    }
}

/// Roughly the encoded size of an extract.
pub fn weight(proven: &Proven) -> usize {
    let extract = proven.extract();
    let records: usize = extract.records.iter().map(|(_, bytes)| bytes.len()).sum();
    records + 32 * extract.proof.len() + 400 * (1 + extract.header.lineage.len())
}

/// The size of a gap, in links and in their [`weight`].
#[derive(Clone, Copy)]
pub struct Width {
    pub links: u64,
    pub bytes: usize,
}

/// The links that a follower has missed, which are fetched newest first.
pub struct Gap {
    reached: u64,
    wanted: End,
    fetched: Vec<Link>,
    bytes_left: usize,
}

impl Gap {
    /// All after the link numbered `reached` up to `last`, if they are no more than `widest`.
    pub fn new(reached: u64, last: End, widest: Width) -> Result<Gap, ChainError> {
        let gap = Gap { reached, wanted: last, fetched: Vec::new(), bytes_left: widest.bytes };
        let fits = last.0.saturating_sub(reached) <= widest.links;
        fits.then_some(gap).ok_or(ChainError::TooFarBehind)
    }

    /// Where to fetch from next and how many links are left, unless none are.
    pub fn rest(&self) -> Result<Option<(Cursor, u64)>, ChainError> {
        match self.wanted.0.saturating_sub(self.reached) {
            0 => Ok(None),
            left => Ok(Some((self.wanted.1.ok_or(ChainError::Nonsense)?, left))),
        }
    }

    /// Takes the next link that was fetched, which must be the newest of those left.
    pub fn fill(&mut self, link: Link) -> Result<(), ChainError> {
        if link.sequence() != self.wanted.0 || self.wanted.0 <= self.reached {
            return Err(ChainError::Nonsense);
        }
        let bytes_left = self.bytes_left.checked_sub(weight(link.proven()));
        self.bytes_left = bytes_left.ok_or(ChainError::TooFarBehind)?;
        self.wanted = link.before();
        self.fetched.push(link);
        Ok(())
    }

    /// What was fetched, oldest first.
    pub fn into_links(mut self) -> Vec<Link> {
        self.fetched.reverse();
        self.fetched
    }
}
