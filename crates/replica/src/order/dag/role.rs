//! What a block does in the commit rule (G1).

use harbourline_types::Digest;

/// A block may *stand* for its author's slot, and it may *vote* in the slots of the round before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// It does both.
    Full,
    /// It only votes, so the next round has nothing to vote on.
    Vote,
    /// It only stands. Nothing rests on it until it has votes, so it is sent with no sync (G3).
    Proposal,
    /// It does neither, and takes the place of a proposal that a crash may have lost (K2).
    Pass,
}

impl Role {
    /// A role takes the top two bits of a byte.
    const SHIFT: u8 = 6;

    pub fn stands(self) -> bool {
        matches!(self, Role::Full | Role::Proposal)
    }

    pub fn votes(self) -> bool {
        matches!(self, Role::Full | Role::Vote)
    }

    /// Whether such a block is sent only once it is on its author's disk.
    pub fn needs_sync(self) -> bool {
        self != Role::Proposal
    }

    /// Whether only a liar signs two blocks with these roles for one round.
    pub fn excludes(self, other: Role) -> bool {
        self == other || self.votes() || other.votes()
    }

    pub(crate) fn in_byte(byte: u8) -> Role {
        [Role::Full, Role::Vote, Role::Proposal, Role::Pass][usize::from(byte >> Role::SHIFT)]
    }

    pub(crate) fn onto_byte(self, byte: u8) -> u8 {
        byte & ((1 << Role::SHIFT) - 1) | (self as u8) << Role::SHIFT
    }

    /// A block's digest holds its role, so that a link shows whether it is a vote.
    pub(crate) fn onto(self, mut digest: Digest) -> Digest {
        digest.0[0] = self.onto_byte(digest.0[0]);
        digest
    }
}
