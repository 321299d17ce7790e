//! Certified records: a whole commit, or some of its records with their proof (R1).

mod passing;

pub use passing::{Passing, Spans, Thinned};

use crate::{Digest, Handover, Record, RecordRef, SignedHeader, codec, merkle};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};
use std::{borrow::Cow, sync::Arc};

/// A whole commit, as history keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCommit {
    pub header: Arc<SignedHeader>,
    /// Each an encoded [`Record`], unless it [`StoredCommit::is_dropped`].
    pub records: Vec<Bytes>,
}

/// A commit from which nothing is dropped, with its tree, ready to give out extracts.
#[derive(Clone, Debug)]
pub struct CertifiedCommit {
    pub stored: StoredCommit,
    pub tree: merkle::Tree,
}

impl From<StoredCommit> for CertifiedCommit {
    fn from(stored: StoredCommit) -> CertifiedCommit {
        CertifiedCommit { tree: merkle::Tree::new(&stored.records), stored }
    }
}

impl CertifiedCommit {
    /// The records at `indices`, which must be ascending, in range and not empty.
    pub fn extract(&self, indices: &[u32]) -> Extract {
        let StoredCommit { header, records } = &self.stored;
        Extract {
            header: header.clone(),
            records: indices.iter().map(|&i| (i, records[i as usize].clone())).collect(),
            proof: self.tree.prove(indices),
        }
    }
}

/// Some records of one commit, with all that is needed to verify them: a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extract {
    pub header: Arc<SignedHeader>,
    /// Encoded records by ascending index.
    #[serde(deserialize_with = "in_one_buffer")]
    pub records: Vec<(u32, Bytes)>,
    pub proof: Vec<Digest>,
}

/// Decodes an extract's records so that they share one allocation.
pub(crate) fn in_one_buffer<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<(u32, Bytes)>, D::Error> {
    if from.is_human_readable() {
        return Vec::deserialize(from);
    }
    let records = Vec::<(u32, &[u8])>::deserialize(from)?;
    let mut buffer = Vec::with_capacity(records.iter().map(|(_, record)| record.len()).sum());
    records.iter().for_each(|(_, record)| buffer.extend_from_slice(record));
    let mut buffer = Bytes::from(buffer);
    Ok(records.iter().map(|(index, record)| (*index, buffer.split_to(record.len()))).collect())
}

impl Extract {
    /// Where the record at `index` of this commit stands.
    pub fn place(&self, index: u32) -> RecordRef {
        let header = &self.header.header;
        RecordRef { group: header.group, height: header.height, index }
    }

    /// The records, decoded. Only an over-faulted group signs one that does not decode; such a
    /// record is left out.
    pub fn decoded(&self) -> impl Iterator<Item = (RecordRef, Record)> {
        let decode = |(i, bytes): &(u32, Bytes)| {
            Some((self.place(*i), codec::decode_canonical(bytes).ok()?))
        };
        self.records.iter().filter_map(decode)
    }

    /// The encoded record at `index`, if this extract has it.
    pub fn get(&self, index: u32) -> Option<&Bytes> {
        let at = self.records.binary_search_by_key(&index, |record| record.0).ok()?;
        Some(&self.records[at].1)
    }

    /// Whether the proof ties the records to the header. It says nothing of the signatures.
    pub fn proof_holds(&self) -> bool {
        let header = &self.header.header;
        merkle::root(header.records, self.leaves(), &self.proof) == Some(header.root)
    }

    /// The inner hashes, which make it cheap to cut parts; `None` if the proof is malformed.
    pub fn tree(&self) -> Option<merkle::PartialTree> {
        merkle::PartialTree::new(self.header.header.records, self.leaves(), &self.proof)
    }

    /// The extract for `indices`, an ascending subset of this one's, whose `tree` is given.
    pub fn part(&self, tree: &merkle::PartialTree, indices: &[u32]) -> Option<Extract> {
        let record = |&index: &u32| Some((index, self.get(index)?.clone()));
        Some(Extract {
            header: self.header.clone(),
            records: indices.iter().map(record).collect::<Option<_>>()?,
            proof: tree.prove(indices)?,
        })
    }

    /// Drops all its handovers but the last. It then verifies only for one who knows the others (P7).
    pub fn abridge(&mut self) {
        if !self.is_abridged() {
            let lineage = self.header.lineage.last().cloned().into_iter().collect();
            self.header = Arc::new(SignedHeader { lineage, ..*self.header });
        }
    }

    pub fn is_abridged(&self) -> bool {
        self.header.lineage.len() <= 1
    }

    /// With the handovers that it lacks taken from `known`; `None` if those do not reach so far.
    pub fn unabridged(&self, known: &[Handover]) -> Option<Cow<'_, Extract>> {
        let SignedHeader { header, lineage, .. } = &*self.header;
        let lacking = (header.epoch as usize).saturating_sub(lineage.len());
        if lacking == 0 {
            return Some(Cow::Borrowed(self));
        }
        let lineage = [known.get(..lacking)?, lineage].concat();
        let header = Arc::new(SignedHeader { lineage, ..*self.header });
        Some(Cow::Owned(Extract { header, ..self.clone() }))
    }

    /// The index and hash of each record.
    pub fn leaves(&self) -> Vec<(u32, Digest)> {
        leaves_of(&self.records)
    }
}

pub(crate) fn leaves_of(records: &[(u32, Bytes)]) -> Vec<(u32, Digest)> {
    let hashes = merkle::leaves(records.iter().map(|(_, bytes)| &bytes[..]));
    records.iter().map(|(index, _)| *index).zip(hashes).collect()
}
