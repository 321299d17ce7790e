//! Leaves a certificate out of this member's blocks if words or another route bring the same records (R7).
//!
//! Copies come by every route just when a group is late, and to order them all would make it later. So a
//! certificate waits while an undecided block holds its like. It is dropped only once that has been
//! ordered, since a liar's block may never count. While a group's words have lately been joined, its
//! certificates wait unchecked until they should have been.

use std::collections::{HashMap, HashSet, VecDeque};

use harbourline_types::{Bytes, Digest, Extract, GroupId, Input, Micros, PeerId, QUORUM, Seat};

use super::queue::{InputQueue, stream_share};
use super::spare::SPARE;
use super::{Order, Round, Seats};
use crate::Urgency;
use crate::block::EpochRound;
use crate::context::Context;

/// The extracts of each group that are remembered. They outlast the 4 s for which a backup sender keeps one.
const REMEMBERED: usize = 256;
/// Past so many certificates, or so many bytes of them, the next is queued at once.
const MAX_WAITING: (usize, usize) = (32_768, 128 << 20);
/// What each earlier route is left in a busy group. Its copy may just have missed a block.
const TURN_WAVES: u64 = 2;
/// While a mate's blocks are full, copies by later routes get one part in so many of the room for streams.
const BACKUPS_PART: usize = 8;
/// A certificate waits unchecked for no more than so many round trips, even if no round ends.
const LONGEST_WAIT: u64 = 4;
/// Words that come too late cost a certificate that waits two rounds. So none waits until its group's words
/// have all been in time for this long.
const DOUBT: Micros = 10_000_000;
/// For this long after a member of this group has lost its slot, words may still go to it.
const UNSETTLED: Micros = 1_500_000;

#[derive(Default)]
struct Partner {
    /// The names of its extracts that have lately been ordered or joined, newest first.
    ordered: VecDeque<Digest>,
    /// `None` until words of it have been joined.
    doubted_until: Option<Micros>,
    /// How many open routes from it come before this member's.
    turn: u8,
}

struct Checked {
    extract: Extract,
    name: Digest,
    urgency: Urgency,
    /// The count of this member's waves when it came.
    wave: u64,
    /// The round of the first block that was seen to hold its like.
    like_in: Option<EpochRound>,
}

struct Unchecked {
    extract: Extract,
    from: PeerId,
    /// The round that should join its words, and when to give up on that.
    round: EpochRound,
    until: Micros,
}

#[derive(Default)]
pub struct Standby {
    partners: HashMap<GroupId, Partner>,
    checked: Vec<Checked>,
    /// Oldest first, like the next.
    unchecked: VecDeque<Unchecked>,
    /// All that have had words, waiting or not, each with the last round that may join those in time.
    expected: VecDeque<(EpochRound, GroupId, Digest)>,
    bytes: usize,
    /// How many of this member's blocks could carry inputs.
    pub waves: u64,
    /// The bytes that it has queued in place of an earlier route, and for which of those.
    backed_up: Option<(u64, usize)>,
    /// Who sent those that proved to be forged.
    forgers: Vec<PeerId>,
    /// The member without a slot, and until when a failure is put down to that change and not to a partner.
    demoted: (Option<usize>, Micros),
}

fn indices(records: &[(u32, Bytes)]) -> impl Iterator<Item = &u32> + Clone {
    records.iter().map(|(index, _)| index)
}

/// Two valid extracts with one name have the same effect.
fn name(Extract { header: signed, records, .. }: &Extract) -> Digest {
    Digest::of_value(&(signed.header, &signed.lineage, Vec::from_iter(indices(records))))
}

/// About its encoding's.
fn size(extract: &Extract) -> usize {
    const HEADER: usize = 280;
    let records = extract.records.iter().map(|(_, record)| record.len());
    HEADER + size_of_val(&extract.proof[..]) + records.sum::<usize>()
}

impl Standby {
    /// Notes the extracts among a commit's `inputs`, of which the last so many were `joined`, and drops their copies.
    pub fn note_ordered(&mut self, cx: &mut Context, inputs: &[(Seat, Input)], joined: usize) {
        let mut names = HashSet::new();
        for (at, (_, input)) in inputs.iter().enumerate() {
            let Input::Stream(extract) = input else { continue };
            let partner = self.partners.entry(extract.header.header.group).or_default();
            partner.ordered.truncate(REMEMBERED - 1);
            partner.ordered.push_front(name(extract));
            names.insert(partner.ordered[0]);
            if at + joined >= inputs.len() {
                partner.doubted_until.get_or_insert(0);
            }
        }
        for copy in self.checked.extract_if(.., |it| names.contains(&it.name)) {
            self.bytes -= size(&copy.extract);
            cx.counters.certificates_spared += 1;
        }
    }

    /// Keeps a certificate, and gives back any other input. An added group's is ordered unchecked (L6), so
    /// a forgery could pass for its like.
    pub fn keep(&mut self, cx: &mut Context, input: Input, urgency: Urgency) -> Option<Input> {
        match input {
            Input::Stream(extract)
                if self.has_room()
                    && cx.verifier.genesis().is_founder(extract.header.header.group) =>
            {
                let (name, wave) = (name(&extract), self.waves);
                if self.is_ordered(extract.header.header.group, &name) {
                    cx.counters.certificates_spared += 1;
                } else {
                    self.bytes += size(&extract);
                    self.checked.push(Checked { extract, name, urgency, wave, like_in: None });
                }
                None
            }
            other => Some(other),
        }
    }

    fn has_room(&self) -> bool {
        self.checked.len() + self.unchecked.len() < MAX_WAITING.0 && self.bytes < MAX_WAITING.1
    }

    fn is_ordered(&self, group: GroupId, name: &Digest) -> bool {
        self.partners.get(&group).is_some_and(|it| it.ordered.contains(name))
    }

    fn doubted_until(&self, group: GroupId) -> Option<Micros> {
        self.partners.get(&group)?.doubted_until
    }
}

/// The last round that is needed, if `inputs` of its header would bring the records of `extract`.
fn would_make(inputs: &[(Round, &Input)], extract: &Extract) -> Option<Round> {
    let (mut signers, mut has_records) = (Seats::NONE, false);
    let completes = |(_, input): &&(Round, &Input)| match input {
        Input::Stream(it) => indices(&it.records).eq(indices(&extract.records)),
        Input::Word(word) => {
            signers = signers.with(Seat::wrapping(word.by.index()).index());
            has_records |=
                word.body.iter().any(|it| indices(&it.records).eq(indices(&extract.records)));
            has_records && signers.count() >= QUORUM
        }
        _ => false,
    };
    inputs.iter().find(completes).map(|(round, _)| *round)
}

impl Order {
    /// Takes an unchecked certificate that has had words, unless they are unlikely to make it needless.
    pub fn stand_by(
        &mut self,
        cx: &mut Context,
        from: PeerId,
        extract: Extract,
    ) -> Option<Extract> {
        let (group, now) = (extract.header.header.group, cx.now.monotonic);
        if !self.standby.has_room() || !self.is_in_step_between_sites(cx) {
            return Some(extract);
        }
        // While the spare has a slot, one word may have to come from another site.
        let rounds = 1 + Round::from(self.position.demoted().is_some_and(|seat| seat != SPARE));
        let round = (self.position.epoch(), self.epoch.attendance.latest(cx.me.index()) + rounds);
        if self.standby.doubted_until(group).is_some()
            && self.standby.expected.len() < MAX_WAITING.0
        {
            self.standby.expected.push_back(((round.0, round.1 + 1), group, name(&extract)));
        }
        if !self.trusts_words(group, now) {
            return Some(extract);
        }
        let until = now + LONGEST_WAIT * self.round_trip(cx);
        cx.wake_at(until);
        self.standby.bytes += size(&extract);
        self.standby.unchecked.push_back(Unchecked { extract, from, round, until });
        None
    }

    /// Notes how many open routes from `group` come before this member's.
    pub fn set_turn(&mut self, group: GroupId, turn: u8) {
        self.standby.partners.entry(group).or_default().turn = turn;
    }

    pub fn take_forgers(&mut self) -> Vec<PeerId> {
        std::mem::take(&mut self.standby.forgers)
    }

    /// Whether the words of `group` have lately all been joined in time.
    pub fn trusts_words(&self, group: GroupId, now: Micros) -> bool {
        self.standby.doubted_until(group).is_some_and(|until| until <= now)
    }

    /// Queues the certificates that this member's next block is to hold.
    pub fn review_standby(&mut self, cx: &mut Context) {
        self.review_unchecked(cx);
        self.review_checked(cx);
    }

    fn review_unchecked(&mut self, cx: &mut Context) {
        let (at, now) = (self.position.at(), cx.now.monotonic);
        if self.position.demoted() != self.standby.demoted.0 {
            self.standby.demoted = (self.position.demoted(), now + UNSETTLED);
            self.standby
                .partners
                .values_mut()
                .flat_map(|it| &mut it.doubted_until)
                .for_each(|it| *it = 0);
        }
        while let Some(Unchecked { extract, from, .. }) =
            self.standby.unchecked.pop_front_if(|it| it.round <= at || cx.is_due(it.until))
        {
            self.standby.bytes -= size(&extract);
            if self.standby.is_ordered(extract.header.header.group, &name(&extract)) {
                cx.counters.certificates_spared += 1;
                continue;
            }
            let input = Input::Stream(extract);
            if cx.verifier.all_valid([&input]) {
                _ = self.submit(cx, input, Urgency::Urgent);
            } else {
                self.standby.forgers.push(from);
            }
        }
        let standby = &mut self.standby;
        while let Some((_, group, name)) = standby.expected.pop_front_if(|(by, ..)| *by <= at) {
            if !standby.is_ordered(group, &name) {
                cx.counters.words_failed += 1;
                if now >= standby.demoted.1 {
                    standby.partners.entry(group).or_default().doubted_until = Some(now + DOUBT);
                }
            }
        }
    }

    /// They wait until this member could make a block that has room for them, since nothing leaves the queue.
    fn review_checked(&mut self, cx: &mut Context) {
        let (share, at) = (stream_share(cx.settings.block_bytes), self.position.at());
        let has_room = |queue: &InputQueue| queue.stream_bytes() < share;
        if self.standby.checked.is_empty() || !has_room(&self.queue) || self.next_round().is_none()
        {
            return;
        }
        // Only while rounds go on, or are about to, does a wait for one end.
        let is_running = self.has_unordered_work() || !self.queue.is_empty();
        let is_busy = self.has_large_commits() || !self.queue.is_quick();
        let (mut undecided, mut has_backlog) = (HashMap::<_, Vec<_>>::new(), false);
        for block in self.epoch.dag.since(at.1) {
            has_backlog |= block.id().author != cx.me.index() && block.payload.len() >= share;
            for input in &block.inputs {
                let header = match input {
                    Input::Word(word) => word.header,
                    Input::Stream(extract) => extract.header.header,
                    _ => continue,
                };
                undecided.entry(header).or_default().push((block.id().round, input));
            }
        }
        let Standby { checked, partners, bytes, waves, backed_up, .. } = &mut self.standby;
        backed_up.take_if(|(wave, _)| wave != waves);
        let (_, backed_up) = backed_up.get_or_insert((*waves, 0));
        checked.retain_mut(|it| {
            if !has_room(&self.queue) {
                return true;
            }
            let header = it.extract.header.header;
            let turn = partners.get(&header.group).map_or(0, |partner| partner.turn);
            // A mate whose blocks are full most likely has the same in its queue, but may be feigning.
            let yields = is_busy && *waves < it.wave + TURN_WAVES * u64::from(turn)
                || has_backlog && turn > 0 && *backed_up >= share / BACKUPS_PART;
            if is_running && yields {
                return true;
            }
            let like = || Some((at.0, would_make(undecided.get(&header)?, &it.extract)?));
            it.like_in = it.like_in.or_else(like);
            if is_running && it.like_in.is_some_and(|round| at < round) {
                return true;
            }
            *bytes -= size(&it.extract);
            *backed_up += if turn > 0 { size(&it.extract) } else { 0 };
            cx.counters.certificates_needed += u64::from(it.urgency != Urgency::Lazy);
            // One that a full queue drops is sent again (R2).
            let input = Input::Stream(it.extract.clone());
            _ = self.queue.push(input, it.urgency, &cx.settings, cx.now.monotonic);
            false
        });
    }
}
