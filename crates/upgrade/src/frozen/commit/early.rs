//! Steps that arrive before their fill's Open, which happens only among three or more groups (P5).

use crate::frozen::commit::limits::{EARLY_BYTES, weight};
use harbourline_types::{Extract, FillId, GroupId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Queue {
    /// Each with its fill's sequence number, in the order of the stream.
    pub steps: VecDeque<(u64, Extract)>,
    pub bytes: usize,
    /// The last fill of which a step was dropped.
    pub dropped: u64,
}

/// A queue for each home and sender, so that neither can crowd out fills that it has no part in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Early(BTreeMap<(GroupId, GroupId), Queue>);

impl Early {
    pub fn keep(&mut self, fill: FillId, witness: Extract) {
        let queue = self.0.entry((fill.home, witness.header.header.group)).or_default();
        queue.bytes += weight(&witness);
        queue.steps.push_back((fill.sequence, witness));
        while queue.bytes > EARLY_BYTES
            && let Some((sequence, witness)) = queue.steps.pop_front()
        {
            queue.bytes -= weight(&witness);
            queue.dropped = queue.dropped.max(sequence);
        }
    }

    /// Takes what `sender` said of `fill`; `None` if some of it may have been dropped. Opens come in
    /// order, so what it said of the home's earlier fills is of no more use.
    pub fn take(&mut self, fill: FillId, sender: GroupId) -> Option<Vec<Extract>> {
        let Some(queue) = self.0.get_mut(&(fill.home, sender)) else { return Some(Vec::new()) };
        let mut taken = Vec::new();
        queue.steps.retain(|(sequence, witness)| {
            if *sequence <= fill.sequence {
                queue.bytes -= weight(witness);
                taken.extend((*sequence == fill.sequence).then(|| witness.clone()));
            }
            *sequence > fill.sequence
        });
        let whole = queue.dropped < fill.sequence;
        if whole && queue.steps.is_empty() {
            self.0.remove(&(fill.home, sender));
        }
        whole.then_some(taken)
    }
}
