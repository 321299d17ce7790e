//! Places a group's time among its commits and on the clients' clock, from the reads that it answered.

use crate::log::Event;
use crate::wire::Record;
use std::collections::HashMap;

/// When something happened: by its group's time, and no sooner and no later than two times on the clients' clock.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub dated: u64,
    pub earliest: u64,
    pub latest: u64,
}

impl Moment {
    /// Whichever of the two came last.
    pub fn max(self, other: Self) -> Self {
        self.pick(other, u64::max)
    }

    /// Whichever of the two came first.
    pub fn min(self, other: Self) -> Self {
        self.pick(other, u64::min)
    }

    fn pick(self, other: Self, pick: fn(u64, u64) -> u64) -> Self {
        Self {
            dated: pick(self.dated, other.dated),
            earliest: pick(self.earliest, other.earliest),
            latest: pick(self.latest, other.latest),
        }
    }
}

/// One reading. `sent_ms` is the greatest of those up to it; `back_ms` and `height` are the least of those from it on.
struct Mark {
    time: u64,
    sent_ms: u64,
    back_ms: u64,
    height: u64,
}

/// Each group's readings, by their date.
pub struct Timeline(HashMap<u16, Vec<Mark>>);

impl Timeline {
    pub fn of(events: &[Event]) -> Self {
        let mut groups = HashMap::<_, Vec<_>>::new();
        for event in events {
            let Event::Read { nonce, call, .. } = event else { continue };
            for found in call.records() {
                let (Record::Reading { id, .. } | Record::Provisional { id, .. }) = found.record
                else {
                    continue;
                };
                // A broker may add old readings to its answer, so only the one with the call's nonce was made during it.
                let (sent_ms, back_ms) = match id.tag == *nonce {
                    true => (call.sent_us / 1000, call.back_us.div_ceil(1000)),
                    false => (0, u64::MAX),
                };
                let mark = Mark { time: found.time, sent_ms, back_ms, height: found.at.height };
                groups.entry(found.at.group).or_default().push(mark);
            }
        }
        for marks in groups.values_mut() {
            marks.sort_unstable_by_key(|mark| mark.time);
            for i in 1..marks.len() {
                marks[i].sent_ms = marks[i].sent_ms.max(marks[i - 1].sent_ms);
            }
            for i in (1..marks.len()).rev() {
                marks[i - 1].back_ms = marks[i - 1].back_ms.min(marks[i].back_ms);
                marks[i - 1].height = marks[i - 1].height.min(marks[i].height);
            }
        }
        Self(groups)
    }

    fn marks(&self, group: u16) -> &[Mark] {
        self.0.get(&group).map_or(&[], Vec::as_slice)
    }

    fn after(&self, group: u16, time: u64) -> Option<&Mark> {
        let marks = self.marks(group);
        marks.get(marks.partition_point(|mark| mark.time <= time))
    }

    /// The lowest commit that is known to be dated after `time`. A timer that was due by then has fired in it at the latest.
    pub fn height_after(&self, group: u16, time: u64) -> u64 {
        self.after(group, time).map_or(u64::MAX, |mark| mark.height)
    }

    /// A commit follows the sending of each read that an earlier one answered, and precedes the return of each later one.
    pub fn moment(&self, group: u16, dated: u64) -> Moment {
        let marks = self.marks(group);
        let before = marks[..marks.partition_point(|mark| mark.time < dated)].last();
        let latest = self.after(group, dated).map_or(u64::MAX, |mark| mark.back_ms);
        Moment { dated, earliest: before.map_or(0, |mark| mark.sent_ms), latest }
    }
}
