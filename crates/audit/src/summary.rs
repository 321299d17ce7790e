//! What one group's history leaves to be checked against the others'.

use crate::pairing::{Entrant, Grant};
use crate::sides::{Kept, Sent};
use crate::{GroupReport, Violation, votes::Vote};
use harbourline_types::{
    ActionId, Digest, FillId, Filled, GroupId, Header, Height, Millis, NetworkId, Newcomer,
    RecordRef, Tag, codec,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};

/// A header that a client verified, or a countersigned answer. The final history must hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Witness {
    pub group: GroupId,
    pub height: Height,
    pub digest: Digest,
}

impl Witness {
    pub fn of(header: &Header, network: &NetworkId) -> Witness {
        Witness { group: header.group, height: header.height, digest: header.digest(network) }
    }
}

/// The result of [`crate::summarise`], small enough to send to another machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupSummary {
    pub report: GroupReport,
    /// A height that no copy at hand had, where the replay stopped.
    pub gap: Option<Height>,
    /// The first broken promise, where the replay stopped.
    pub violation: Option<Violation>,
    /// Each header's digest, from height 1.
    pub(crate) chain: Vec<Digest>,
    pub(crate) evidence: Evidence,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// By the other group.
    pub settlements: BTreeMap<GroupId, Packed<Settlement>>,
    pub streams: BTreeMap<GroupId, StreamEnd>,
    /// The fills that ended here unsettled: for the legs with one group, or for all.
    pub aborted: Vec<(FillId, Option<GroupId>)>,
    /// Messages that a certificate may cite, but for each [`Settlement::ready`].
    pub votes: Vec<(RecordRef, Vote)>,
    /// Fills certified by a panel or by more than two groups.
    pub certificates: Vec<(RecordRef, Filled)>,
    /// The offers named by the claims of the fills that this group opened.
    pub named: Vec<(u64, Tag)>,
    /// By the number of each of this group's matches, its legs.
    pub matches: BTreeMap<u64, Vec<Entrant>>,
    pub grants: Packed<Grant>,
    /// By the number of a fill that this group opened, part of the digest of the answer it led to.
    pub answers: BTreeMap<u64, u64>,
    /// Above the sequence number of every fill that this group opened.
    pub next_fill: u64,
    /// The first fault that stands only if no other group is over-faulted (F7).
    pub irregular: Option<Violation>,
    /// The first fault that old rules are known to have had, such as a cancel admitted twice.
    pub outdated: Option<Violation>,
    pub jumps: Vec<Jump>,
    pub overtakings: Vec<Overtaking>,
    /// The offers that fills reserved after queueing, or while those gave way. No match could have had them.
    pub in_no_cross: BTreeSet<(FillId, Tag)>,
    /// The offers that this group listed as gone after trades, each with its `named_until` (M5).
    pub gone: Vec<(ShortId, Millis)>,
    /// The trades of the named claims that this group paid for, each with the claim's admit-by time.
    pub named_trades: Vec<(RecordRef, ActionId, Millis)>,
    /// By sender, and by keeper.
    pub kept: BTreeMap<GroupId, Kept>,
    pub sent: BTreeMap<GroupId, Sent>,
    /// What those two are of, and the same for each era before. No book outlives an upgrade (D25).
    pub era: Era,
    pub earlier: BTreeMap<Era, Books>,
    /// The offers that this group has said their owners' orders passed, in any era (D8).
    pub passed: BTreeSet<ActionId>,
    /// The offers from an earlier book that it has ended with no other cause, each with its market's other group.
    pub ended_as_passed: Vec<(RecordRef, ActionId, GroupId)>,
    /// The groups that this one has admitted, and those for which it has spoken before that (L6).
    pub joined: Vec<(RecordRef, Newcomer)>,
    pub approved: Vec<Newcomer>,
    /// The switches that fired here with no setting, and for which time (L9).
    pub heeded_firings: Vec<(RecordRef, harbourline_types::Account, u32)>,
    /// Those that this group told newcomers of, and when each firing had been armed.
    pub told_firings: BTreeMap<(GroupId, harbourline_types::Account), BTreeSet<u64>>,
    /// The groups that this one has had to call twice.
    pub called: BTreeSet<GroupId>,
}

/// A version of the rules, and how often a test network has upgraded to it again.
pub(crate) type Era = (u8, u32);
pub(crate) type Books = (BTreeMap<GroupId, Kept>, BTreeMap<GroupId, Sent>);

impl Evidence {
    pub fn eras(
        &self,
    ) -> impl Iterator<Item = (Era, &BTreeMap<GroupId, Kept>, &BTreeMap<GroupId, Sent>)> {
        let earlier = self.earlier.iter().map(|(era, (kept, sent))| (*era, kept, sent));
        earlier.chain([(self.era, &self.kept, &self.sent)])
    }
}

/// This group moved its asset for one fill's trades with one other group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Settlement {
    pub fill: FillId,
    /// The start of the digest of the terms that were settled.
    pub terms: u128,
    pub at: Spot,
    /// This group's Ready for the same terms.
    pub ready: Option<Spot>,
    /// The other group's Ready, if the certificate is the two of them.
    pub cites: Option<Spot>,
}

/// A record's height and index, in a group that is known.
pub(crate) type Spot = (Height, u32);

pub(crate) fn spot(record: &RecordRef) -> Spot {
    (record.height, record.index)
}

pub(crate) fn record_at(group: GroupId, (height, index): Spot) -> RecordRef {
    RecordRef { group, height, index }
}

pub(crate) type ShortId = [u8; 16];

pub(crate) fn short_id(id: &ActionId) -> ShortId {
    shorten(&Digest::of(&codec::encode(id))).to_le_bytes()
}

pub(crate) fn shorten(digest: &Digest) -> u128 {
    u128::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

/// A list in encoded blocks, which take a third of the memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Packed<T> {
    blocks: Vec<harbourline_types::Bytes>,
    recent: Vec<T>,
}

impl<T> Default for Packed<T> {
    fn default() -> Self {
        Packed { blocks: Vec::new(), recent: Vec::new() }
    }
}

impl<T: Clone + Serialize + DeserializeOwned> Packed<T> {
    pub fn push(&mut self, item: T) {
        self.recent.push(item);
        if self.recent.len() == 4096 {
            self.blocks.push(codec::encode(&self.recent).into_boxed_slice().into());
            self.recent.clear();
        }
    }

    /// A block is `None` if the summary was damaged on its way.
    pub fn blocks(&self) -> impl Iterator<Item = Option<Vec<T>>> {
        self.blocks.iter().map(|it| codec::decode(it).ok()).chain([Some(self.recent.clone())])
    }
}

impl Packed<Settlement> {
    /// All of them, by fill.
    pub fn sorted(&self) -> Option<Vec<Settlement>> {
        let mut all = Vec::new();
        for block in self.blocks() {
            all.extend(block?);
        }
        all.sort_unstable_by_key(|settlement| settlement.fill);
        Some(all)
    }
}

/// How far a group got in its streams with another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamEnd {
    pub sent: u64,
    pub acknowledged: u64,
    /// Where it first acknowledged that much.
    pub at: Spot,
}

/// An offer was reserved while a better one was free, which only a named claim may do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Jump {
    pub at: RecordRef,
    pub fill: FillId,
    pub offer: ActionId,
    pub passed: ActionId,
    /// The time of the first offer passed, unless one that a match could have had is older than `offer` (M2, O6).
    pub passed_from: Option<Millis>,
    /// The positions of the legs that were granted `offer`.
    pub legs: Option<Vec<u16>>,
}

impl Jump {
    /// M2: in a match with these `legs`, each offer passed must be later than both orders of each trade.
    pub fn is_in_order(&self, legs: &[Entrant]) -> bool {
        let is_earlier = |at: &u16| {
            legs.get(usize::from(*at)).is_some_and(|it| Some(it.date) <= self.passed_from)
        };
        self.legs.as_ref().is_some_and(|legs| legs.iter().all(is_earlier))
    }
}

/// A claim of this group took an offer that an older, free one of its own side crossed (M6).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Overtaking {
    pub at: RecordRef,
    pub fill: FillId,
    pub offer: ActionId,
    pub passed: ActionId,
}
