//! Certified records on their way out, cut into extracts at the last moment.

use harbourline_types::merkle::PartialTree;
use harbourline_types::{Bytes, CertifiedCommit, Extract, Header};
use std::sync::{Arc, Mutex, MutexGuard};

/// Sources of a bundle that are searched for a match. One further back is just listed again.
const MAX_SEARCHED: usize = 256;

/// Certified records from which extracts can be cut.
pub enum Source {
    Whole(Arc<CertifiedCommit>),
    Part(Extract, Mutex<Tree>),
}

/// An extract's inner hashes, if they have been worked out.
type Tree = Option<Option<PartialTree>>;

fn lock(tree: &Mutex<Tree>) -> MutexGuard<'_, Tree> {
    tree.lock().expect("a panic stops the peer")
}

impl Source {
    pub fn whole(commit: Arc<CertifiedCommit>) -> Arc<Source> {
        Arc::new(Source::Whole(commit))
    }

    pub fn part(extract: Extract) -> Arc<Source> {
        Arc::new(Source::Part(extract, Mutex::default()))
    }

    pub fn header(&self) -> &Header {
        match self {
            Source::Whole(commit) => &commit.stored.header.header,
            Source::Part(extract, _) => &extract.header.header,
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Source::Whole(commit) => commit.stored.records.len(),
            Source::Part(extract, _) => extract.records.len(),
        }
    }

    pub fn get(&self, index: u32) -> Option<&Bytes> {
        match self {
            Source::Whole(commit) => commit.stored.records.get(index as usize),
            Source::Part(extract, _) => extract.get(index),
        }
    }

    /// Drops the inner hashes, which are larger than the records. They are worked out again if need
    /// be.
    pub fn thin(&self) {
        if let Source::Part(_, tree) = self {
            *lock(tree) = None;
        }
    }

    /// The extract for `indices`: ascending, and all held by this source.
    pub fn cut(&self, indices: &[u32]) -> Option<Extract> {
        match self {
            Source::Whole(commit) => Some(commit.extract(indices)),
            Source::Part(extract, _) if indices.len() == self.len() => Some(extract.clone()),
            Source::Part(extract, tree) => {
                extract.part(lock(tree).get_or_insert_with(|| extract.tree()).as_ref()?, indices)
            }
        }
    }
}

/// The records that wait to go to one receiver. Those of one source share a header and a proof.
#[derive(Default)]
pub struct Bundle(Vec<(Arc<Source>, Vec<u32>)>);

impl Bundle {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, source: &Arc<Source>, index: u32) {
        match self.0.iter_mut().rev().take(MAX_SEARCHED).find(|(held, _)| Arc::ptr_eq(held, source))
        {
            Some((_, indices)) => indices.push(index),
            None => self.0.push((source.clone(), vec![index])),
        }
    }

    /// Empties the bundle into extracts.
    pub fn take(&mut self) -> Vec<Extract> {
        let cut = |(source, mut indices): (Arc<Source>, Vec<u32>)| {
            indices.sort_unstable();
            indices.dedup();
            source.cut(&indices)
        };
        self.0.drain(..).filter_map(cut).collect()
    }
}
