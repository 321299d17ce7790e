//! Leaves a certificate out of this member's blocks if words bring the same records (R7).
//!
//! A certificate comes while its words are being voted on. While a group's words have lately been
//! joined, it waits unchecked until they should have been. Otherwise it is checked, and misses one block
//! if they look complete. It is dropped only once they have been joined, since a liar's block may never count.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use harbourline_types::{
    Bytes, Extract, GroupId, Header, Input, Micros, PeerId, QUORUM, Seat, SignedHeader, Word,
};

use super::spare::SPARE;
use super::{Order, Round, Seats};
use crate::Urgency;
use crate::block::EpochRound;
use crate::context::Context;

/// The extracts of each group's words that are remembered.
const REMEMBERED: usize = 16;
/// Past so many certificates, or so many bytes of their records, the next is queued at once.
const MAX_WAITING: (usize, usize) = (512, 4 << 20);
/// A certificate waits unchecked for no more than so many round trips, even if no round ends.
const LONGEST_WAIT: u64 = 4;
/// Words that come too late cost a certificate that waits two rounds. So none waits until its group's words
/// have all been in time for this long.
const DOUBT: Micros = 10_000_000;
/// For this long after a member of this group has lost its slot, words may still go to it.
const UNSETTLED: Micros = 1_500_000;

/// The header and the indices of an extract.
type Outline = (Arc<SignedHeader>, Vec<u32>);

/// Another group whose words have been joined.
#[derive(Default)]
struct Partner {
    joined: VecDeque<Outline>,
    doubted_until: Micros,
}

struct Checked {
    extract: Extract,
    urgency: Urgency,
    /// The round of the block that it misses.
    misses: Option<Round>,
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
    expected: VecDeque<(EpochRound, Outline)>,
    bytes: usize,
    /// Who sent those that proved to be forged.
    forgers: Vec<PeerId>,
    /// The member without a slot, and until when a failure is put down to that change and not to a partner.
    demoted: (Option<usize>, Micros),
}

fn indices(records: &[(u32, Bytes)]) -> impl Iterator<Item = &u32> + Clone {
    records.iter().map(|(index, _)| index)
}

fn outline(extract: &Extract) -> Outline {
    (extract.header.clone(), indices(&extract.records).copied().collect())
}

fn size(extract: &Extract) -> usize {
    extract.records.iter().map(|(_, record)| record.len()).sum()
}

impl Standby {
    pub fn note_joined(&mut self, inputs: &[(Seat, Input)]) {
        for (_, input) in inputs {
            let Input::Stream(extract) = input else { continue };
            let partner = self.partners.entry(extract.header.header.group).or_default();
            partner.joined.truncate(REMEMBERED - 1);
            partner.joined.push_front(outline(extract));
        }
    }

    /// Keeps a certificate of a group that gives words, and gives back any other input.
    pub fn keep(&mut self, input: Input, urgency: Urgency) -> Option<Input> {
        match input {
            Input::Stream(extract)
                if self.has_room() && self.partners.contains_key(&extract.header.header.group) =>
            {
                self.bytes += size(&extract);
                self.checked.push(Checked { extract, urgency, misses: None });
                None
            }
            other => Some(other),
        }
    }

    fn has_room(&self) -> bool {
        self.checked.len() + self.unchecked.len() < MAX_WAITING.0 && self.bytes < MAX_WAITING.1
    }

    fn has_joined<'a>(
        &self,
        signed: &SignedHeader,
        indices: impl Iterator<Item = &'a u32> + Clone,
    ) -> bool {
        let mut joined =
            self.partners.get(&signed.header.group).into_iter().flat_map(|it| &it.joined);
        joined.any(|(its, held)| {
            (its.header, &its.lineage) == (signed.header, &signed.lineage)
                && indices.clone().eq(held)
        })
    }

    fn is_joined(&self, extract: &Extract) -> bool {
        self.has_joined(&extract.header, indices(&extract.records))
    }
}

fn would_make(words: &[&Word], extract: &Extract) -> bool {
    let mut bodies = words.iter().filter_map(|word| word.body.as_ref());
    Seats::from_iter(words.iter().map(|word| Seat::wrapping(word.by.index()).index())).count()
        >= QUORUM
        && bodies.any(|body| indices(&body.records).eq(indices(&extract.records)))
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
        if self.standby.partners.contains_key(&group) && self.standby.expected.len() < MAX_WAITING.0
        {
            self.standby.expected.push_back(((round.0, round.1 + 1), outline(&extract)));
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

    pub fn take_forgers(&mut self) -> Vec<PeerId> {
        std::mem::take(&mut self.standby.forgers)
    }

    /// Whether the words of `group` have lately all been joined in time.
    pub fn trusts_words(&self, group: GroupId, now: Micros) -> bool {
        self.standby.partners.get(&group).is_some_and(|it| it.doubted_until <= now)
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
            self.standby.partners.values_mut().for_each(|it| it.doubted_until = 0);
        }
        while let Some(Unchecked { extract, from, .. }) =
            self.standby.unchecked.pop_front_if(|it| it.round <= at || cx.is_due(it.until))
        {
            self.standby.bytes -= size(&extract);
            if self.standby.is_joined(&extract) {
                cx.counters.certificates_spared += 1;
                continue;
            }
            let input = Input::Stream(extract);
            if cx.verifier.all_valid([&input]) {
                self.queue_certificate(cx, input, Urgency::Urgent);
            } else {
                self.standby.forgers.push(from);
            }
        }
        let standby = &mut self.standby;
        while let Some((_, (signed, held))) = standby.expected.pop_front_if(|(by, _)| *by <= at) {
            if !standby.has_joined(&signed, held.iter()) {
                cx.counters.words_failed += 1;
                if now >= standby.demoted.1 {
                    standby.partners.entry(signed.header.group).or_default().doubted_until =
                        now + DOUBT;
                }
            }
        }
    }

    /// They wait until this member could make its next block.
    fn review_checked(&mut self, cx: &mut Context) {
        let Some(round) = self.standby.checked.first().and_then(|_| self.next_round()) else {
            return;
        };
        let standby = &mut self.standby;
        let due = Vec::from_iter(standby.checked.extract_if(.., |it| it.misses != Some(round)));
        if due.is_empty() {
            return;
        }
        let mut unordered = HashMap::<Header, Vec<&Word>>::new();
        for input in self.epoch.dag.since(self.position.frontier.decided).flat_map(|it| &it.inputs)
        {
            if let Input::Word(word) = input {
                unordered.entry(word.header).or_default().push(word);
            }
        }
        let mut needed = Vec::new();
        for Checked { extract, urgency, misses } in due {
            let words = unordered.get(&extract.header.header);
            if misses.is_none() && words.is_some_and(|words| would_make(words, &extract)) {
                standby.checked.push(Checked { extract, urgency, misses: Some(round) });
                continue;
            }
            standby.bytes -= size(&extract);
            match standby.is_joined(&extract) {
                true => cx.counters.certificates_spared += 1,
                false => needed.push((Input::Stream(extract), urgency)),
            }
        }
        needed.into_iter().for_each(|(input, urgency)| self.queue_certificate(cx, input, urgency));
    }

    fn queue_certificate(&mut self, cx: &mut Context, input: Input, urgency: Urgency) {
        cx.counters.certificates_needed += u64::from(urgency != Urgency::Lazy);
        // One that a full queue drops is sent again (R2).
        _ = self.queue.push(input, urgency, &cx.settings, cx.now.monotonic);
    }
}
