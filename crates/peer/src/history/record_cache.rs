//! Recent certified records, kept at hand so that an answer can carry what it refers to.
//!
//! They age by the time and the commits of this peer's own group, so a member that works off a backlog keeps no
//! more than the others.

use crate::Map;
use crate::outbox::bundle::{Bundle, Source};
use harbourline_types::{
    CertifiedCommit, Envelope, Extract, GroupId, Height, Millis, Record, RecordRef, codec,
};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::sync::Arc;

const BRIEFLY: Millis = 2_000;
const FOR_APPEALS: Millis = 10_000;
/// None ages out within so many commits. A group that is slow or has stalled answers late, and would otherwise have
/// to read each answer's records from disk just then.
const LEAST_COMMITS: u64 = 32;
/// The oldest records of a kind leave early once there are this many.
const MAX_RECORDS: usize = 400_000;
/// Extracts of one commit that can be found. The first, often the whole commit, always stays.
const MAX_PER_COMMIT: usize = 16;
/// The longest chain of references: Skipped, Completed, Filled, Ready.
const MAX_DEPTH: u8 = 3;
/// References followed for one answer. The client fetches any beyond.
const MAX_REFERENCES: usize = 4096;

/// How long records stay. Older ones are fetched from history on disk.
#[derive(Clone, Copy)]
pub enum Keep {
    /// Long enough to answer a request that was sent again.
    Briefly,
    /// Another group's stream: long enough for a panel to decide, since that group may be cut off
    /// and unable to serve its records.
    ForAppeals,
}

#[derive(Default)]
struct Row {
    /// Each with the time and the count of commits at which it came.
    by_age: VecDeque<(Millis, u64, Arc<Source>)>,
    records: usize,
    /// How many of the oldest have been thinned.
    thinned: usize,
}

impl Row {
    /// An extract's inner hashes are larger than its records, and are seldom needed for long.
    fn thin(&mut self, time: Millis) {
        while let Some((added, _, source)) = self.by_age.get(self.thinned)
            && time.saturating_sub(*added) > BRIEFLY
        {
            source.thin();
            self.thinned += 1;
        }
    }
}

#[derive(Default)]
pub struct RecordCache {
    sources: Map<(GroupId, Height), SmallVec<[Arc<Source>; 2]>>,
    rows: [Row; 2],
    /// How long streams stay while no fill is before the panel, and until when one may be.
    usual_keep: Option<Millis>,
    appeals_until: Millis,
    commits: u64,
}

impl RecordCache {
    /// Takes this group's commit at `time`, before its streams are inserted. A fill ends or is appealed
    /// soon after `appeal_after`, so without an appeal nothing refers to much older streams.
    pub fn note_commit(&mut self, time: Millis, records: &[Record], appeal_after: Millis) {
        self.commits += 1;
        let is_appeal = |record: &Record| matches!(record, Record::Sent(envelope) if envelope.message.panel_step().is_some());
        if records.iter().any(is_appeal) {
            self.appeals_until = time + FOR_APPEALS;
        }
        let usual = appeal_after.saturating_add(appeal_after / 2).clamp(BRIEFLY, FOR_APPEALS);
        self.usual_keep = (time > self.appeals_until).then_some(usual);
    }

    /// Adds `source` at the group time `time`, and drops what is too old by then.
    pub fn insert(&mut self, time: Millis, source: Arc<Source>, keep: Keep) {
        let key = |source: &Source| (source.header().group, source.header().height);
        let (row, keep_for) = match keep {
            Keep::Briefly => (&mut self.rows[0], BRIEFLY),
            Keep::ForAppeals => (&mut self.rows[1], self.usual_keep.unwrap_or(FOR_APPEALS)),
        };
        while let Some((.., old)) = row.by_age.pop_front_if(|(added, commits, _)| {
            time.saturating_sub(*added) > keep_for && self.commits >= *commits + LEAST_COMMITS
                || row.records > MAX_RECORDS
        }) {
            row.records -= old.len();
            row.thinned = row.thinned.saturating_sub(1);
            self.sources.entry(key(&old)).and_replace_entry_with(|_, mut held| {
                held.retain(|other| !Arc::ptr_eq(other, &old));
                (!held.is_empty()).then_some(held)
            });
        }
        row.thin(time);
        let held = self.sources.entry(key(&source)).or_default();
        if held.len() == MAX_PER_COMMIT {
            held.remove(1);
        }
        held.push(source.clone());
        row.records += source.len();
        row.by_age.push_back((time, self.commits, source));
    }

    /// A whole commit of this peer's own group.
    pub fn commit(&self, group: GroupId, height: Height) -> Option<Arc<CertifiedCommit>> {
        self.sources.get(&(group, height))?.iter().find_map(|source| match &**source {
            Source::Whole(commit) => Some(commit.clone()),
            Source::Part(..) => None,
        })
    }

    /// Adds `record` to `bundle`, with all that it refers to and is still here.
    pub fn gather(&self, source: &Arc<Source>, index: u32, record: &Record, bundle: &mut Bundle) {
        bundle.add(source, index);
        self.follow(record.references(), MAX_DEPTH, &mut MAX_REFERENCES.clone(), bundle);
    }

    /// The records of `extract`, which are here, and then what they refer to as far as that is.
    pub fn with_references(&self, extract: &Extract) -> Vec<Extract> {
        let places: Vec<_> =
            extract.records.iter().map(|(index, _)| extract.place(*index)).collect();
        let mut bundle = Bundle::default();
        self.follow(&places, 1, &mut places.len(), &mut bundle);
        self.follow(&places, MAX_DEPTH, &mut MAX_REFERENCES.clone(), &mut bundle);
        bundle.take()
    }

    fn follow(&self, places: &[RecordRef], depth: u8, budget: &mut usize, bundle: &mut Bundle) {
        for place in places {
            let Some(left) = budget.checked_sub(1) else { return };
            *budget = left;
            let held = self.sources.get(&(place.group, place.height)).into_iter().flatten();
            let found = held.rev().find_map(|source| Some((source, source.get(place.index)?)));
            let Some((source, bytes)) = found else { continue };
            bundle.add(source, place.index);
            if depth > 1
                && Envelope::numbers_in(bytes).is_none()
                && let Ok(record) = codec::decode::<Record>(bytes)
            {
                self.follow(record.references(), depth - 1, budget, bundle);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Digest, fixture};

    #[test]
    fn a_stream_stays_for_the_panel_only_after_an_appeal() {
        use harbourline_types::{Appeal, Case, FillId, Message, PanelStep};
        let (genesis, _) = fixture::small_network(2, 1, 1);
        let case = Case { fill: FillId::FIRST, parties: Vec::new() };
        let message = Message::Panel(Appeal { case, step: PanelStep::Forget }.into());
        let appeal = [Record::Sent(Envelope { to: GroupId(1), sequence: 1, ack: 0, message })];
        let stream = |height| {
            let commit = fixture::certify(&genesis, (GroupId(1), height, 0), Digest::ZERO, &appeal);
            Source::part(commit.extract(&[0]))
        };
        for (appealed_in, last_kept) in [(None, 4), (Some(4), 11)] {
            let mut cache = RecordCache::default();
            for second in 1..15 {
                let records = if Some(second) == appealed_in { &appeal[..] } else { &[] };
                (0..20).for_each(|_| cache.note_commit(1000 * second, records, 2_500));
                cache.insert(1000 * second, stream(second), Keep::ForAppeals);
                assert_eq!(cache.sources.contains_key(&(GroupId(1), 1)), second <= last_kept);
            }
        }
    }

    #[test]
    fn a_stall_takes_no_record_out() {
        let (genesis, _) = fixture::small_network(2, 1, 1);
        let mut cache = RecordCache::default();
        for height in 1..=LEAST_COMMITS + 1 {
            let (time, records) = (5_000 * height, [Record::Gone(Vec::new())]);
            let commit =
                fixture::certify(&genesis, (GroupId(0), height, time), Digest::ZERO, &records);
            cache.note_commit(time, &records, 2_500);
            cache.insert(time, Source::whole(commit.into()), Keep::Briefly);
            assert_eq!(cache.commit(GroupId(0), 1).is_some(), height <= LEAST_COMMITS);
        }
    }

    #[test]
    fn an_extract_that_has_been_thinned_gives_the_same_parts() {
        let (genesis, _) = fixture::small_network(2, 1, 1);
        let records = vec![Record::Gone(Vec::new()); 9];
        let commit = fixture::certify(&genesis, (GroupId(1), 1, 0), Digest::ZERO, &records);
        let mut cache = RecordCache::default();
        let mut before = None;
        for time in (0..20).map(|step| step * (BRIEFLY + 1)) {
            let source = Source::part(commit.extract(&[1, 4, 8]));
            assert_eq!(source.cut(&[4]), Some(commit.extract(&[4])));
            cache.insert(time, source.clone(), Keep::ForAppeals);
            if let Some(old) = before.replace(source) {
                assert!(matches!(&*old, Source::Part(_, tree) if tree.lock().unwrap().is_none()));
                assert_eq!(old.cut(&[1, 8]), Some(commit.extract(&[1, 8])));
            }
        }
    }
}
