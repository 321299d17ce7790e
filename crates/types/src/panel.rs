//! The panel that decides a late fill, and the messages of an appeal to it (P).

use crate::{
    Commitment, Digest, Extract, FillId, Gathered, Genesis, GroupId, Note, RecordRef, Report, Trade,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Groups on a [`Bench::Drawn`] panel.
pub const DRAWN_GROUPS: usize = 8;
/// Cases in one [`Appeals`]. A longer list is ignored.
pub const MAX_BUNDLED_CASES: usize = 128;
/// Bytes of a record that one [`Appeals`] may show for all its cases.
const MAX_SHARED_BYTES: usize = 32 << 10;

/// Which groups are a fill's panel. Its Open says, so no fill has two (P1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bench {
    /// Some that are drawn for its participants. Only fills opened under the first rules have this.
    Drawn,
    /// Every group.
    Full,
}

/// The groups that decide a late fill (P1).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Panel {
    pub groups: Vec<GroupId>,
}

impl Panel {
    pub fn of(genesis: &Genesis, bench: Bench, parties: &[GroupId]) -> Panel {
        match bench {
            Bench::Drawn => Panel::drawn(genesis, parties),
            Bench::Full => Panel::full(genesis),
        }
    }

    pub fn full(genesis: &Genesis) -> Panel {
        Panel { groups: genesis.founders().collect() }
    }

    /// The first [`DRAWN_GROUPS`] groups, with participants last, in order of the BLAKE3 hash of
    /// `parties` and then the group, all as little-endian 16-bit numbers.
    fn drawn(genesis: &Genesis, parties: &[GroupId]) -> Panel {
        let mut groups: Vec<GroupId> = genesis.founders().collect();
        groups.sort_by_cached_key(|group| {
            let name: Vec<u8> =
                parties.iter().chain([group]).flat_map(|g| g.0.to_le_bytes()).collect();
            (parties.contains(group), Digest::of(&name))
        });
        groups.truncate(DRAWN_GROUPS);
        Panel { groups }
    }

    /// Any two quorums share one group of under four, two of up to eight, and of more at least
    /// three and a tenth.
    pub fn quorum(&self) -> usize {
        match self.groups.len() {
            size @ 0..4 => size / 2 + 1,
            size @ 4..=DRAWN_GROUPS => size.div_ceil(2) + 1,
            size => (size / 2 + 2).max((11 * size).div_ceil(20)),
        }
    }

    /// Whether the groups that `counts` picks are a quorum, or include all of a case's `parties`.
    pub fn is_quorum(&self, parties: &[GroupId], counts: impl Fn(GroupId) -> bool) -> bool {
        parties.iter().all(|group| counts(*group))
            || self.groups.iter().filter(|group| counts(**group)).count() >= self.quorum()
    }

    /// How many groups may be out of reach.
    pub fn may_be_away(&self) -> usize {
        self.groups.len() - self.quorum()
    }

    /// How many groups may be over-faulted without splitting others' fills.
    pub fn may_be_over_faulted(&self) -> usize {
        self.quorum() - self.may_be_away() - 1
    }
}

/// What a panel decides: a fill among all its participants, or among one pair of them (F7).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Case {
    pub fill: FillId,
    /// Ascending.
    pub parties: Vec<GroupId>,
}

/// The number of a [`Mark`], and the participant that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub number: u64,
    pub by: GroupId,
}

/// A message between a participant and a panel group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Appeal {
    pub case: Case,
    pub step: PanelStep,
}

/// The same step in many cases, which means just what an [`Appeal`] for each would (P6).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Appeals {
    pub step: PanelStep,
    pub cases: Vec<Case>,
}

impl Appeals {
    pub fn is_well_formed(&self) -> bool {
        self.step.is_bare() && self.cases.len() <= MAX_BUNDLED_CASES
    }
}

/// The steps of an appeal (P2). Up to format 4 that was Paxos, whose steps are found in history.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PanelStep {
    /// Up to format 4.
    Prepare(Ballot),
    /// Up to format 4.
    Promise(Ballot, Option<Report>),
    /// Up to format 4.
    Propose(Ballot, Option<Arc<Commitment>>),
    /// The sender holds this even mark, and none for the other outcome that is higher or just below it.
    /// It names the terms to commit to, or none to abort.
    Accepted(Ballot, Option<Digest>),
    /// Up to format 4.
    Outbid(Ballot, u64),
    /// Every participant holds the outcome (P5).
    Forget,
    Mark(Mark),
    /// The answer to a mark that is not accepted, or is not the highest.
    Noted {
        number: u64,
        /// Whether the sender holds the mark, and no higher one for the other outcome.
        passes: bool,
        lead: Option<Arc<TopMark>>,
    },
}

impl PanelStep {
    /// Whether it holds nothing that is particular to its case.
    pub fn is_bare(&self) -> bool {
        use PanelStep::{Accepted, Promise, Propose};
        match self {
            PanelStep::Mark(mark) => mark.grounds.is_none(),
            PanelStep::Noted { lead: Some(lead), .. } => lead.is_bare(),
            _ => !matches!(self, Promise(_, Some(_)) | Propose(_, Some(_)) | Accepted(_, Some(_))),
        }
    }
}

/// A participant's bid for an outcome, which its number alone gives: 1 is for commit, 2 and 3 are for
/// abort, 4 and 5 for commit, and so on. Only an even mark can decide.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub number: u64,
    /// Present just if [`Mark::commits`].
    pub grounds: Option<Arc<Grounds>>,
}

impl Mark {
    pub fn aborts(number: u64) -> bool {
        number % 4 >= 2
    }

    /// The next number for the same outcome.
    pub fn after(number: u64) -> u64 {
        number + 1 + 2 * (number % 2)
    }

    /// Whether a mark of this number can lead others to commit. Nobody is behind mark 1.
    pub fn commits(number: u64) -> bool {
        number > 1 && !Mark::aborts(number)
    }

    pub fn is_well_formed(&self) -> bool {
        self.number > 0 && self.grounds.is_some() == Mark::commits(self.number)
    }
}

/// All that a participant needs in order to check a commit, and to settle it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grounds {
    pub terms: Digest,
    pub basis: Basis,
}

/// The pledges that the reader of a mark may lack.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Basis {
    /// Between two groups, the author's own.
    Pledge(OwnPledge),
    /// Among more, the home states all of them (F8).
    Gathered(Arc<Gathered>),
    /// Any other participant shows a record in which the home has.
    Relayed(Extract),
}

/// What the author of a mark has locked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnPledge {
    /// The digest of the Open under which it pledged.
    pub open: Digest,
    /// Its Open or Funded record, if it pays.
    pub funded: Option<RecordRef>,
    /// Its Granted record and the trades, if it makes.
    pub granted: Option<(RecordRef, Arc<[Trade]>)>,
    /// What it told the home of the claimant's own offers, which the taker's answer must list (O10).
    pub note: Option<Box<Note>>,
}

/// A group's highest mark, as it shows that to a participant that is behind.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TopMark {
    /// Its number, and its author's record.
    Signed(u64, Extract),
    /// The group's own, as a participant.
    Own(Mark),
}

impl TopMark {
    pub fn number(&self) -> u64 {
        let (TopMark::Signed(number, _) | TopMark::Own(Mark { number, .. })) = self;
        *number
    }

    /// One record may hold the marks to abort many cases, and is then shown once for them all.
    fn is_bare(&self) -> bool {
        match self {
            TopMark::Own(mark) => mark.grounds.is_none(),
            TopMark::Signed(number, witness) => {
                let bytes: usize = witness.records.iter().map(|(_, record)| record.len()).sum();
                !Mark::commits(*number) && bytes <= MAX_SHARED_BYTES
            }
        }
    }
}

/// The outcome of a case that was appealed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision {
    /// `None` for an abort.
    pub terms: Option<Digest>,
    /// The records that certify a commit.
    pub proof: Vec<RecordRef>,
    /// The records in which the others pledged, and then the acceptances that the sender gathered.
    pub pledges: Vec<Extract>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn panel(size: u16) -> Panel {
        Panel { groups: (0..size).map(GroupId).collect() }
    }

    #[test]
    fn quorums_allow_for_groups_that_are_away_or_over_faulted() {
        let allows = |size| (panel(size).may_be_away(), panel(size).may_be_over_faulted());
        assert_eq!(
            [2, 3, 4, 8, 9, 60].map(allows),
            [(0, 1), (1, 0), (1, 1), (3, 1), (3, 2), (27, 5)]
        );
        for size in 9..=crate::limits::MAX_GROUPS as u16 {
            let (away, over_faulted) = allows(size);
            assert!(away >= usize::from(size) / 3 && over_faulted >= 2, "{size}");
        }
    }
}
