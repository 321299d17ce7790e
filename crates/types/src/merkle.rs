//! Merkle trees over a commit's records, with one proof for any set of leaves.
//!
//! Neighbours are paired level by level, and the odd node at a level's end moves up unchanged.
//! A proof is the hashes that the verifier lacks, from the lowest level up and left to right.

use crate::Digest;
use crate::crypto::keyed_hashes;
use smallvec::SmallVec;

const LEAF_KEY: &[u8; 32] = b"harbourline/1 merkle leaf.......";
const NODE_KEY: &[u8; 32] = b"harbourline/1 merkle node.......";

/// The hash of each encoded record.
pub fn leaves<'a>(records: impl ExactSizeIterator<Item = &'a [u8]>) -> Vec<Digest> {
    let mut hashes = Vec::new();
    keyed_hashes(LEAF_KEY, records, &mut hashes);
    hashes
}

/// One item for each leaf of a proof. Most proofs have few leaves, and so need no allocation.
type Few<T> = SmallVec<[T; 16]>;

/// Two siblings, left then right.
type Pair = [u8; 64];

fn pair(left: &Digest, right: &Digest) -> Pair {
    *[left.0, right.0].as_flattened().as_array().expect("two digests are 64 bytes")
}

/// Adds each pair's parent to `parents`.
fn join_all(pairs: &[Pair], parents: &mut Vec<Digest>) {
    keyed_hashes(NODE_KEY, pairs.iter().map(Pair::as_slice), parents);
}

/// Every node of a tree, so that proofs cost no hashing.
#[derive(Clone, Debug)]
pub struct Tree {
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    /// Builds the tree over encoded records.
    pub fn new<R: AsRef<[u8]>>(records: &[R]) -> Tree {
        Tree::above(leaves(records.iter().map(R::as_ref)))
    }

    pub fn above(leaves: Vec<Digest>) -> Tree {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let ((siblings, odd), mut parents) =
                (level.as_chunks(), Vec::with_capacity(level.len().div_ceil(2)));
            for run in siblings.chunks(16) {
                let mut pairs = [[0; 64]; 16];
                pairs.iter_mut().zip(run).for_each(|(to, [left, right])| *to = pair(left, right));
                join_all(&pairs[..run.len()], &mut parents);
            }
            parents.extend_from_slice(odd);
            levels.push(parents);
        }
        Tree { levels }
    }

    /// The root; [`Digest::ZERO`] for no records.
    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Digest::ZERO)
    }

    /// The proof for `indices`, which must be ascending and in range.
    pub fn prove(&self, indices: &[u32]) -> Vec<Digest> {
        let node = |level: usize, index: u32| self.levels[level].get(index as usize).copied();
        prove(self.levels[0].len() as u32, indices, node).expect("indices are in range")
    }
}

/// Walks from the leaves at `known` to the root. For each level, `visit` gets the siblings on the
/// way, ascending: the left one's index, and whether each is known. A last, odd node is left out.
fn climb(
    mut width: u32,
    mut known: Few<u32>,
    mut visit: impl FnMut(usize, &[(u32, [bool; 2])]) -> Option<()>,
) -> Option<()> {
    if *known.last()? >= width || !known.is_sorted_by(|a, b| a < b) {
        return None;
    }
    let (mut level, mut siblings) = (0, Few::with_capacity(known.len()));
    while width > 1 {
        let family =
            |run: &[u32]| (run[0] & !1, [run[0].is_multiple_of(2), run[run.len() - 1] % 2 == 1]);
        siblings.clear();
        siblings.extend(known.chunk_by(|a, b| a / 2 == b / 2).map(family));
        known.clear();
        known.extend(siblings.iter().map(|(left, _)| left / 2));
        if siblings.last().is_some_and(|(left, _)| *left + 1 == width) {
            siblings.pop();
        }
        visit(level, &siblings)?;
        (width, level) = (width.div_ceil(2), level + 1);
    }
    Some(())
}

fn prove(
    width: u32,
    indices: &[u32],
    node: impl Fn(usize, u32) -> Option<Digest>,
) -> Option<Vec<Digest>> {
    let mut proof = Vec::with_capacity(width.max(1).ilog2() as usize + 1);
    climb(width, indices.into(), |level, siblings| {
        for (left, known) in siblings.iter().filter(|(_, known)| *known != [true; 2]) {
            proof.push(node(level, left + u32::from(known[0]))?);
        }
        Some(())
    })?;
    Some(proof)
}

/// The root that `leaves` imply, and what is left of `proof`. `see` gets each pair on the way.
fn hash_up(
    width: u32,
    leaves: Vec<(u32, Digest)>,
    proof: &[Digest],
    mut see: impl FnMut(usize, u32, &Pair),
) -> Option<(Digest, &[Digest])> {
    let (indices, mut nodes): (Few<_>, Vec<_>) = leaves.into_iter().unzip();
    let (mut proof, mut pairs) = (proof.iter(), Few::with_capacity(nodes.len()));
    climb(width, indices, |level, siblings| {
        let mut below = nodes.iter();
        let mut next = |known| if known { below.next() } else { proof.next() };
        pairs.clear();
        for (left, known) in siblings {
            pairs.push(pair(next(known[0])?, next(known[1])?));
            see(level, *left, pairs.last()?);
        }
        let odd = below.next().copied();
        nodes.clear();
        join_all(&pairs, &mut nodes);
        nodes.extend(odd);
        Some(())
    })?;
    Some((nodes[0], proof.as_slice()))
}

/// The root that `leaves` and `proof` imply in a tree of `width` leaves, if they fit together.
pub fn root(width: u32, leaves: Vec<(u32, Digest)>, proof: &[Digest]) -> Option<Digest> {
    let (root, unused) = hash_up(width, leaves, proof, |_, _, _| ())?;
    unused.is_empty().then_some(root)
}

/// The nodes that one proof reveals, from which a proof for any subset of its leaves follows.
#[derive(Debug)]
pub struct PartialTree {
    width: u32,
    /// Sibling pairs by level and left index, ascending.
    pairs: Vec<((usize, u32), Pair)>,
}

impl PartialTree {
    /// Recomputes the nodes above `leaves`; `None` if the proof does not fit.
    pub fn new(width: u32, leaves: Vec<(u32, Digest)>, proof: &[Digest]) -> Option<PartialTree> {
        let mut pairs = Vec::with_capacity(leaves.len() + proof.len());
        hash_up(width, leaves, proof, |level, left, pair| pairs.push(((level, left), *pair)))?;
        Some(PartialTree { width, pairs })
    }

    /// The proof for `indices`, an ascending subset of the leaves.
    pub fn prove(&self, indices: &[u32]) -> Option<Vec<Digest>> {
        prove(self.width, indices, |level, index| {
            let at = self.pairs.binary_search_by_key(&(level, index & !1), |pair| pair.0).ok()?;
            Some(Digest(self.pairs[at].1.as_chunks().0[index as usize % 2]))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    fn leaf(record: &[u8]) -> Digest {
        Digest(blake3::keyed_hash(LEAF_KEY, record).into())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn proofs_hold_for_the_chosen_leaves_only(picks in vec(0..3u8, 1..70)) {
            let width = picks.len() as u32;
            let records: Vec<_> = (0..width).map(u32::to_le_bytes).collect();
            let tree = Tree::new(&records);
            let chosen = |least| -> Vec<u32> {
                (0..width).filter(|&i| i == width / 2 || picks[i as usize] >= least).collect()
            };
            let leaves = |indices: &[u32]| -> Vec<_> {
                indices.iter().map(|&i| (i, leaf(&records[i as usize]))).collect()
            };
            let (many, few) = (chosen(1), chosen(2));
            let proof = tree.prove(&many);
            prop_assert_eq!(root(width, leaves(&many), &proof), Some(tree.root()));

            let partial = PartialTree::new(width, leaves(&many), &proof).unwrap();
            prop_assert_eq!(partial.prove(&few), Some(tree.prove(&few)));

            let mut forged = leaves(&many);
            forged[0].1 = leaf(b"forged");
            prop_assert_ne!(root(width, forged, &proof), Some(tree.root()));
            let padded = [proof.as_slice(), &[Digest::ZERO]].concat();
            prop_assert_eq!(root(width, leaves(&many), &padded), None);
        }
    }
}
