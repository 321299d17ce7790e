//! Encodes and hashes a commit's records. Each piece stays in the cache for both, and the pieces of a
//! large commit go to any cores that are spare.

use std::sync::Arc;

use bytes::Bytes;
use harbourline_flow::crew;
use harbourline_types::merkle::{self, Tree};
use harbourline_types::{Digest, Record, Records, codec};

const PIECE: usize = 128;
/// Fewer records than this are done before another thread has woken.
const WORTH_SHARING: usize = 3 * PIECE;

/// Gives the records back, with their encodings and their tree.
pub fn encode(records: Records) -> (Records, Vec<Bytes>, Tree) {
    let (count, records) = (records.len(), Arc::new(records));
    let pieces = (0..count).step_by(PIECE).map(|start| (records.clone(), start));
    let pieces = match count >= WORTH_SHARING {
        true => crew::map(pieces.collect(), encode_piece),
        false => pieces.map(encode_piece).collect(),
    };
    let count = records.count() as usize;
    let (mut encoded, mut leaves) = (Vec::with_capacity(count), Vec::with_capacity(count));
    for (more_encoded, more_leaves) in pieces {
        encoded.extend(more_encoded);
        leaves.extend(more_leaves);
    }
    (Arc::unwrap_or_clone(records), encoded, Tree::above(leaves))
}

/// The encodings share one allocation of just their size, since they are kept for seconds.
fn encode_piece((all, first): (Arc<Records>, usize)) -> (Vec<Bytes>, Vec<Digest>) {
    let records = &all[first..all.len().min(first + PIECE)];
    Record::warm_requests(records);
    let mut spans = Vec::with_capacity(all.start_of(records.len()) as usize);
    let mut append = |buffer: Vec<u8>, record: &Record| {
        let (start, buffer) = (buffer.len(), codec::encode_onto(record, buffer));
        spans.push(start..buffer.len());
        buffer
    };
    let append_salted = |buffer, (position, record)| {
        let buffer = all.salt_of(position).iter().fold(buffer, &mut append);
        append(buffer, record)
    };
    let write = |buffer| (first..).zip(records).fold(buffer, append_salted);
    let buffer = codec::with_scratch(write, Bytes::copy_from_slice);
    let leaves = merkle::leaves(spans.iter().map(|span| &buffer[span.clone()]));
    (spans.into_iter().map(|span| buffer.slice(span)).collect(), leaves)
}

#[test]
fn pieces_give_the_same_bytes_and_tree_as_the_whole() {
    use harbourline_types::{GroupId, Tag};
    for count in [0, 1, PIECE, PIECE + 1, WORTH_SHARING + 7] {
        for secret in [None, Some(Tag([1; 16]))] {
            let record = |time| Record::Heard { group: GroupId(1), time };
            let unsalted = Vec::from_iter((0..count as u64).map(record));
            let salt = |at: u32| secret.map(|secret| Record::Salt { secret, index: 2 * at });
            let all = (0..).zip(unsalted.clone()).flat_map(|(at, it)| [salt(at), Some(it)]);
            let whole = Vec::from_iter(all.flatten().map(|it| codec::encode(&it)));
            let (records, encoded, tree) = encode(Records::new(unsalted, secret));
            assert!(records.len() == count && encoded == whole);
            assert!(records.indexed().all(|(at, it)| whole[at as usize] == codec::encode(it)));
            assert_eq!(tree.root(), Tree::new(&whole).root());
        }
    }
}
