//! Own blocks from the disk that no other member is known to have had (K2).
//!
//! The disk may be a copy, and a run from another copy may have signed the same rounds since. So
//! sending such a block for the first time needs the same care as signing one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::order::dag::{BlockRef, Role, Round, Vertex};

/// A block, with its epoch.
type Name = (u32, BlockRef);

fn above(epoch: u32, round: Round) -> Range<Name> {
    (epoch, BlockRef::first(round + 1, 0))..(epoch, BlockRef::first(Round::MAX, 0))
}

/// The member neither sends these blocks nor builds on them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Unacknowledged {
    me: usize,
    /// Each with the own block that it builds on.
    blocks: BTreeMap<Name, Option<BlockRef>>,
    /// Those that may yet be sent. The rest are *supplanted*: they, or a block under them, are no
    /// higher than an own block that does not build on them. No proposal is here: it shares the lot of the vote under it.
    standing: BTreeSet<Name>,
}

impl Unacknowledged {
    pub fn new(me: usize) -> Unacknowledged {
        Unacknowledged { me, blocks: BTreeMap::new(), standing: BTreeSet::new() }
    }

    pub fn contains(&self, epoch: u32, id: &BlockRef) -> bool {
        self.synced(epoch, *id).is_some_and(|id| self.blocks.contains_key(&(epoch, id)))
    }

    /// The block itself, or for a proposal that was hidden the vote under it.
    fn synced(&self, epoch: u32, id: BlockRef) -> Option<BlockRef> {
        if id.role() == Role::Proposal { *self.blocks.get(&(epoch, id))? } else { Some(id) }
    }

    /// The round of the highest block that may yet be sent, or 0.
    pub fn highest_standing(&self, epoch: u32) -> Round {
        self.standing.range(above(epoch, 0)).next_back().map_or(0, |(_, id)| id.round)
    }

    /// Takes note of any member's block in the log.
    pub fn replayed(&mut self, epoch: u32, block: &Vertex) {
        if block.id.author == self.me {
            self.supplant(epoch, block);
            self.blocks.insert((epoch, block.id), block.links[self.me]);
            self.standing.extend((block.id.role() != Role::Proposal).then_some((epoch, block.id)));
        } else {
            self.reveal(epoch, block.links[self.me]);
        }
    }

    /// Another member has this own block, or is being sent it, so what it builds on is no secret.
    /// Returns whether it has supplanted any.
    pub fn shared(&mut self, epoch: u32, own: &Vertex) -> bool {
        self.reveal(epoch, Some(own.id));
        self.reveal(epoch, own.links[self.me]);
        self.supplant(epoch, own)
    }

    /// Stops hiding a block and the own blocks under it, without which it is of no use.
    pub fn reveal(&mut self, epoch: u32, mut next: Option<BlockRef>) {
        while let Some(id) = next {
            self.standing.remove(&(epoch, id));
            next = self.blocks.remove(&(epoch, id)).flatten();
        }
    }

    /// An epoch's standing blocks form a chain, so all go from the place where `own` branches off.
    fn supplant(&mut self, epoch: u32, own: &Vertex) -> bool {
        let stem = own.links[self.me].and_then(|id| self.synced(epoch, id));
        let stem = stem.filter(|id| self.standing.contains(&(epoch, *id)));
        let branch = above(epoch, stem.map_or(0, |id| id.round));
        let lowest = self.standing.range(branch.clone()).next();
        let clashes =
            lowest.is_some_and(|(_, id)| id.round <= super::synced(&own.id) && *id != own.id);
        if clashes {
            self.standing.extract_if(branch, |_| true).for_each(drop);
        }
        clashes
    }

    /// Another run has signed in a later epoch, where no link shows whether it built on these.
    pub fn supplant_all(&mut self) {
        self.standing.clear();
    }

    /// The others know of no other past, so the standing blocks may be sent. Returns whether there were any.
    pub fn release(&mut self) -> bool {
        let standing = std::mem::take(&mut self.standing);
        standing.iter().for_each(|&(epoch, id)| self.reveal(epoch, Some(id)));
        !standing.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use harbourline_types::Digest;

    use super::*;

    const ME: usize = 1;

    /// A block that builds on an own one. Those of one round differ by their `copy`.
    fn block(author: usize, round: Round, copy: u8, on: Option<&Vertex>) -> Vertex {
        let id = BlockRef { round, author, digest: Digest([copy; 32]) };
        Vertex { id, links: [None, on.map(|own| own.id), None, None] }
    }

    /// A log with own blocks for rounds 1 to 3.
    fn replayed() -> (Unacknowledged, [Vertex; 3]) {
        let first = block(ME, 1, 0, None);
        let second = block(ME, 2, 0, Some(&first));
        let third = block(ME, 3, 0, Some(&second));
        let (mut unacknowledged, chain) = (Unacknowledged::new(ME), [first, second, third]);
        chain.iter().for_each(|own| unacknowledged.replayed(0, own));
        (unacknowledged, chain)
    }

    fn hidden(unacknowledged: &Unacknowledged, chain: &[Vertex; 3]) -> [bool; 3] {
        chain.each_ref().map(|own| unacknowledged.contains(0, &own.id))
    }

    #[test]
    fn a_link_from_another_member_shows_a_block_and_its_past() {
        let (mut unacknowledged, chain) = replayed();
        assert_eq!(hidden(&unacknowledged, &chain), [true; 3]);
        unacknowledged.replayed(0, &block(0, 3, 0, Some(&chain[1])));
        assert_eq!(hidden(&unacknowledged, &chain), [false, false, true]);
        assert!(unacknowledged.release());
        assert_eq!(hidden(&unacknowledged, &chain), [false; 3]);
    }

    #[test]
    fn a_twin_supplants_its_round_and_all_above_whether_it_is_heard_or_replayed() {
        for is_replayed in [false, true] {
            let (mut unacknowledged, chain) = replayed();
            let twin = block(ME, 2, 1, Some(&chain[0]));
            if is_replayed {
                unacknowledged.replayed(0, &twin)
            } else {
                assert!(unacknowledged.shared(0, &twin))
            }
            unacknowledged.release();
            assert_eq!(hidden(&unacknowledged, &chain), [false, true, true]);
            assert!(!unacknowledged.contains(0, &twin.id));
        }
    }

    #[test]
    fn a_later_block_of_the_same_past_supplants_only_until_the_gap_is_filled() {
        let (mut unacknowledged, chain) = replayed();
        let fourth = block(ME, 4, 0, Some(&chain[2]));
        assert!(unacknowledged.shared(0, &block(ME, 5, 0, Some(&fourth))));
        assert!(!unacknowledged.release());
        unacknowledged.shared(0, &fourth);
        assert_eq!(hidden(&unacknowledged, &chain), [false; 3]);
    }

    /// An earlier run learnt from a recovery response that the first twin was heard, which no log shows.
    #[test]
    fn a_block_is_released_with_all_that_it_builds_on() {
        let (mut unacknowledged, chain) = replayed();
        unacknowledged.replayed(0, &block(ME, 3, 1, Some(&chain[1])));
        unacknowledged.replayed(0, &block(ME, 4, 0, Some(&chain[2])));
        assert!(unacknowledged.release());
        assert_eq!(hidden(&unacknowledged, &chain), [false; 3]);
    }

    #[test]
    fn neither_a_repeat_nor_the_next_epoch_supplants() {
        let (mut unacknowledged, chain) = replayed();
        unacknowledged.replayed(0, &chain[1]);
        assert!(
            !unacknowledged.shared(0, &chain[0])
                && !unacknowledged.shared(1, &block(ME, 9, 1, None))
        );
        unacknowledged.release();
        assert_eq!(hidden(&unacknowledged, &chain), [false; 3]);
    }
}
