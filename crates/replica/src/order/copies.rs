//! A claim comes to two members (J6), and one block with it is enough.

use std::collections::{BTreeMap, VecDeque};

use harbourline_types::{Extract, GroupId, Height, Input};

use super::{Batch, Order};

/// Ordered extracts that are remembered of each group. A copy comes within a few commits.
const REMEMBERED: usize = 8;

/// The extracts that were last ordered: their heights, and the indices of their records.
#[derive(Default)]
pub struct Ordered(BTreeMap<GroupId, VecDeque<(Height, Vec<u32>)>>);

fn indices(extract: &Extract) -> impl Iterator<Item = u32> {
    extract.records.iter().map(|(index, _)| *index)
}

impl Ordered {
    pub fn note(&mut self, input: &Input) {
        let Input::Stream(extract) = input else { return };
        let header = &extract.header.header;
        let latest = self.0.entry(header.group).or_default();
        latest.truncate(REMEMBERED - 1);
        latest.push_front((header.height, indices(extract).collect()));
    }

    fn contains(&self, extract: &Extract) -> bool {
        let header = &extract.header.header;
        let mut latest = self.0.get(&header.group).into_iter().flatten();
        latest
            .any(|(height, at)| *height == header.height && indices(extract).eq(at.iter().copied()))
    }
}

impl Order {
    /// Leaves out the extracts that are ordered already, or stand in another member's block. This one
    /// builds on that block, so its author can take them back only in ways that leave proof.
    pub(super) fn without_copies(&self, batch: Batch) -> Option<Batch> {
        let in_blocks = self.recent_blocks().flat_map(|block| &block.inputs);
        let proposed: Vec<_> = in_blocks.filter_map(extract_in).collect();
        let is_same =
            |a: &Extract, b: &Extract| a.header.header == b.header.header && a.records == b.records;
        batch.without(|input| {
            extract_in(input).is_some_and(|copy| {
                self.ordered.contains(copy) || proposed.iter().any(|first| is_same(first, copy))
            })
        })
    }
}

fn extract_in(input: &Input) -> Option<&Extract> {
    if let Input::Stream(extract) = input { Some(extract) } else { None }
}
