//! Encodes and hashes a commit's records. Each piece stays in the cache for both, and the pieces of a
//! large commit go to any cores that are spare.

use std::sync::Arc;

use bytes::Bytes;
use harbourline_flow::crew;
use harbourline_types::merkle::{self, Tree};
use harbourline_types::{Digest, Record, codec};

const PIECE: usize = 256;
/// Fewer records than this are done before another thread has woken.
const WORTH_SHARING: usize = 3 * PIECE;

/// Gives the records back, with their encodings and their tree.
pub fn encode(records: Vec<Record>) -> (Vec<Record>, Vec<Bytes>, Tree) {
    let (count, records) = (records.len(), Arc::new(records));
    let pieces = (0..count).step_by(PIECE).map(|start| (records.clone(), start));
    let pieces = match count >= WORTH_SHARING {
        true => crew::map(pieces.collect(), encode_piece),
        false => pieces.map(encode_piece).collect(),
    };
    let (mut encoded, mut leaves) = (Vec::with_capacity(count), Vec::with_capacity(count));
    for (more_encoded, more_leaves) in pieces {
        encoded.extend(more_encoded);
        leaves.extend(more_leaves);
    }
    (Arc::unwrap_or_clone(records), encoded, Tree::above(leaves))
}

/// The encodings share one allocation of just their size, since they are kept for seconds.
fn encode_piece((records, start): (Arc<Vec<Record>>, usize)) -> (Vec<Bytes>, Vec<Digest>) {
    let records = &records[start..records.len().min(start + PIECE)];
    Record::warm_requests(records);
    let mut spans = Vec::with_capacity(records.len());
    let append = |buffer: Vec<u8>, record| {
        let (start, buffer) = (buffer.len(), codec::encode_onto(record, buffer));
        spans.push(start..buffer.len());
        buffer
    };
    let buffer = codec::with_scratch(|it| records.iter().fold(it, append), Bytes::copy_from_slice);
    let leaves = merkle::leaves(spans.iter().map(|span| &buffer[span.clone()]));
    (spans.into_iter().map(|span| buffer.slice(span)).collect(), leaves)
}

#[test]
fn pieces_give_the_same_bytes_and_tree_as_the_whole() {
    use harbourline_types::Tag;
    for count in [0, 1, PIECE, PIECE + 1, WORTH_SHARING + 7] {
        let salt = |index| Record::Salt { secret: Tag([1; 16]), index };
        let (records, encoded, tree) = encode((0..count as u32).map(salt).collect());
        let whole: Vec<_> = records.iter().map(codec::encode).collect();
        assert!(records.len() == count && encoded == whole);
        assert_eq!(tree.root(), Tree::new(&whole).root());
    }
}
