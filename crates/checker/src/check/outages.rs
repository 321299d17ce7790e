//! Holds a stretch of time against the 10 s of the promises, which start afresh after each outage.

use super::timeline::Moment;
use crate::log::{Event, Outage};

pub const LIMIT_MS: u64 = 10_000;

/// The outages of a run, by their start.
pub struct Outages(Vec<Outage>);

impl Outages {
    /// Those that the record states.
    pub fn of(events: &[Event]) -> Self {
        Self::sorted(events.iter().filter_map(|event| match event {
            Event::Outage(outage) => Some(outage.clone()),
            _ => None,
        }))
    }

    /// Each time in which such a group was cut off or parted from another, as an outage of all.
    pub fn of_any(events: &[Event], is_hit: impl Fn(&u16) -> bool + Copy) -> Self {
        let times = events.iter().filter_map(|event| match event {
            Event::Outage(it) if it.groups.is_empty() || it.groups.iter().any(is_hit) => {
                Some((it.from_ms, it.to_ms))
            }
            // Two groups that are parted still reach all others.
            Event::Fault { kind, peers, .. }
                if kind == "TwoGroupsParted"
                    && !peers.iter().all(|peer| is_hit(&((*peer / 4) as u16))) =>
            {
                None
            }
            Event::Fault { peers, from_ms, to_ms, .. }
                if peers.iter().filter(|peer| is_hit(&((*peer / 4) as u16))).count() > 1 =>
            {
                Some((*from_ms, *to_ms))
            }
            _ => None,
        });
        Self::sorted(times.map(|(from_ms, to_ms)| Outage { from_ms, to_ms, groups: Vec::new() }))
    }

    fn sorted(outages: impl Iterator<Item = Outage>) -> Self {
        let mut outages: Vec<_> = outages.collect();
        outages.sort_by_key(|outage| outage.from_ms);
        Self(outages)
    }

    /// The longest stretch between two times in which the group had no outage, if that is over the limit.
    pub fn overrun(&self, group: u16, mut from: u64, to: u64) -> Option<u64> {
        if to.saturating_sub(from) <= LIMIT_MS {
            return None;
        }
        let mut longest = 0;
        for outage in self.0.iter().filter(|it| it.groups.is_empty() || it.groups.contains(&group))
        {
            longest = longest.max(outage.from_ms.min(to).saturating_sub(from));
            from = from.max(outage.to_ms);
        }
        Some(longest.max(to.saturating_sub(from))).filter(|longest| *longest > LIMIT_MS)
    }

    /// The overrun that the clients' clock proves. Group time may hide it, since that can run at half speed (G5).
    pub fn proven_overrun(&self, group: u16, from: Moment, to: Moment) -> Option<u64> {
        self.overrun(group, from.latest, to.earliest)
    }

    /// The overrun by either clock. Group time may leap (G5), so it yields if the clients' clock proves that there was none.
    pub fn real_overrun(&self, group: u16, from: Moment, to: Moment) -> Option<u64> {
        let disproven = || {
            from.earliest <= to.latest && self.overrun(group, from.earliest, to.latest).is_none()
        };
        let dated = self.overrun(group, from.dated, to.dated).filter(|_| !disproven());
        dated.or_else(|| self.proven_overrun(group, from, to))
    }
}
