//! How this member's disk is doing, and which members are short of space (K6).

use super::last_room::LastRoom;
use crate::history::repair::Repair;
use crate::wire::DiskReport;
use harbourline_types::io::Space;
use harbourline_types::{Micros, SEATS, Seat, Shortage};
use std::collections::VecDeque;

/// A sync that takes this long is more than a group waits for a slot holder.
pub const SLOW: Micros = 30_000;
/// A disk that has not ended a sync in this time cannot work.
const STUCK: Micros = 5_000_000;
/// A slow disk that has had no sync for this long is given one, to see whether it has recovered.
const PROBE_AFTER: Micros = 500_000;

/// A disk that has had no sync for this long is given two when someone asks how it is.
const FIGURE_LASTS: Micros = 2_000_000;

#[derive(Default)]
pub struct DiskHealth {
    /// When each unanswered sync was asked for.
    asked: VecDeque<Micros>,
    /// A moving mean.
    sync_time: Micros,
    /// What the last three took, newest first.
    latest: [Micros; 3],
    synced_at: Micros,
    probes_owed: u8,
    pub space: Option<Space>,
    /// What the ledger makes of the members' words.
    pub shortage: Shortage,
    pub last_room: LastRoom,
    /// What each member last said of its disk.
    pub reports: [DiskReport; SEATS],
}

impl DiskHealth {
    pub fn sync_asked(&mut self, now: Micros) {
        self.asked.push_back(now);
        self.probes_owed = self.probes_owed.saturating_sub(1);
    }

    /// A spare that rests makes no syncs, so its figure would be of long ago.
    pub fn refresh(&mut self, now: Micros) {
        if self.asked.is_empty() && now >= self.synced_at + FIGURE_LASTS {
            self.probes_owed = 2;
        }
    }

    pub fn owes_a_probe(&self) -> bool {
        self.probes_owed > 0 && self.asked.is_empty()
    }

    pub fn synced(&mut self, now: Micros) {
        if let Some(asked) = self.asked.pop_front() {
            self.synced_at = now;
            self.latest = [now - asked, self.latest[0], self.latest[1]];
            self.sync_time = (3 * self.sync_time + (now - asked).min(8 * SLOW)) / 4;
        }
    }

    fn waited(&self, now: Micros) -> Micros {
        self.asked.front().map_or(0, |asked| now - asked)
    }

    /// What a sync takes now. One odd sync does not count, unless it has yet to end.
    pub fn recent_sync(&self, now: Micros) -> Micros {
        let mut latest = self.latest;
        latest.sort_unstable();
        latest[1].max(self.waited(now))
    }

    /// Whether this member's disk is slow, and most of the others' are not nearly so.
    pub fn is_slow(&self, me: Seat, now: Micros) -> bool {
        let is_alike = |seat: &Seat| *seat != me && self.reports[seat.index()].is_sluggish;
        self.sync_time.max(self.waited(now)) >= SLOW
            && Seat::ALL.into_iter().filter(is_alike).count() < 2
    }

    pub fn is_stuck(&self, now: Micros) -> bool {
        self.waited(now) >= STUCK
    }

    /// When to probe the disk, if it is slow and idle.
    pub fn probe_at(&self) -> Option<Micros> {
        (self.asked.is_empty() && self.sync_time >= SLOW).then_some(self.synced_at + PROBE_AFTER)
    }

    pub fn next_wake(&self, now: Micros) -> Option<Micros> {
        self.asked.front().map(|asked| asked + STUCK).filter(|at| *at > now)
    }

    pub fn is_short(&self, seat: Seat) -> bool {
        self.reports[seat.index()].is_short
    }

    pub fn note_shortage(&mut self, shortage: Shortage) {
        self.shortage = shortage;
        if shortage == Shortage::None {
            self.last_room = LastRoom::default();
        }
    }

    /// This member's word to the ledger, given whether its group `must_save` space.
    pub fn word(&self, must_save: bool) -> Shortage {
        let has_under = |part| self.space.is_some_and(|it| it.free_bytes < it.reserve_bytes / part);
        match must_save {
            false => Shortage::None,
            true if has_under(4) => Shortage::Dire,
            true if has_under(2) => Shortage::Grave,
            true => Shortage::Short,
        }
    }

    /// This member's report, if it is news.
    pub fn news(&mut self, me: Seat, repair: &Repair) -> Option<DiskReport> {
        let last = &mut self.reports[me.index()];
        let is_sluggish = self.sync_time >= if last.is_sluggish { SLOW / 4 } else { SLOW / 2 };
        let report = DiskReport {
            is_short: self.space.is_some_and(|s| s.is_short),
            is_sluggish,
            keeps_from: repair.pass.keeps_from(),
            has_fetched: repair.has_fetched(),
            pruned_below: repair.pass.pruned_below(),
        };
        (std::mem::replace(last, report) != report).then_some(report)
    }

    /// Whether the group would stop if its members that are short filled up. One member's word is
    /// not enough, or a liar could stop all trading.
    pub fn must_save_space(&self, is_down: impl Fn(Seat) -> bool) -> bool {
        let at_risk = |seat: &Seat| self.is_short(*seat) || is_down(*seat);
        self.reports.iter().any(|report| report.is_short)
            && Seat::ALL.into_iter().filter(at_risk).count() >= 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_disk_is_timed_afresh_when_its_status_is_asked_for() {
        let (mut disk, mut now) = (DiskHealth::default(), 10_000_000);
        for _ in 0..2 {
            disk.refresh(now);
            while disk.owes_a_probe() {
                disk.sync_asked(now);
                now += 80_000;
                disk.synced(now);
            }
        }
        assert_eq!((disk.recent_sync(now), now), (80_000, 10_160_000));
    }

    #[test]
    fn a_disk_is_slow_only_beside_quicker_ones() {
        let (mut disk, me) = (DiskHealth::default(), Seat(0));
        disk.sync_asked(0);
        disk.synced(200_000);
        let report = disk.news(me, &Repair::new(Seat(0))).unwrap();
        assert!(report.is_sluggish && disk.news(me, &Repair::new(Seat(0))).is_none());
        let slow_after = [1, 2].map(|other| {
            disk.reports[other] = report;
            disk.is_slow(me, 200_000)
        });
        assert_eq!(slow_after, [true, false]);
    }
}
