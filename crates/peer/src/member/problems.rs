//! Tells an operator what is wrong with a member, and what to do about it.

use super::Member;
use super::disk_health::SLOW;
use crate::context::Context;
use harbourline_replica::{Disagreement, Phase, Status};
use harbourline_types::Seat;

impl Member {
    pub fn problems(&self, cx: &Context, replica: &Status) -> Vec<String> {
        let now = cx.now.monotonic;
        let (space, sync) = (self.disk.space.unwrap_or_default(), self.disk.recent_sync(now));
        let conditions = [
            (self.disk.is_stuck(now), "its disk has stopped finishing writes; check or replace it"),
            (
                self.stands_aside(now),
                "its disk is too slow for it to serve clients; check or replace it",
            ),
            (self.is_cut_off(now), "it cannot reach two other members; check them and its network"),
            (
                self.is_overloaded(now),
                "it is overloaded, and turns orders away; `recent_stages` in `status --local` shows where the time goes",
            ),
            (
                self.disk.is_short(self.me) && !space.lacks_inodes,
                "its disk is short of space; add some, or set history_archive",
            ),
            (space.lacks_inodes, "its disk is short of inodes; delete other files there"),
            (
                self.repair.lacks_archive(),
                "its history_archive is not mounted or does not answer, so older history is not served or moved there; wipe no other member until it is back or, if it is lost, until you have made the directory that history/archive links to",
            ),
            (
                space.archive_is_full,
                "its history_archive is full or read-only, so history stays in the data directory",
            ),
            (
                self.must_save_space(now),
                "the group is short of disk space, so it refuses new orders and transfers",
            ),
        ];
        let present =
            conditions.into_iter().filter(|(holds, _)| *holds).map(|(_, text)| text.into());
        let slow = (sync >= SLOW && !self.disk.is_stuck(now))
            .then(|| format!("its disk takes {} ms to sync", sync / 1000));
        let history = self.history_problem(cx).filter(|_| self.replica.is_caught_up());
        let behind = (self.replica.is_caught_up() && !self.replica.keeps_up(now)).then(|| {
            format!(
                "it is {} s or more behind its group, and could not stand in for another member; if that \
                 lasts, check its processor and its line",
                self.replica.behind(now) / 1_000_000
            )
        });
        let phase = phase_problem(cx, replica).or(behind);
        phase.into_iter().chain(slow).chain(present).chain(history).collect()
    }

    fn history_problem(&self, cx: &Context) -> Option<String> {
        let history = self.repair.status();
        let gaps = history.missing.iter().rev();
        let heights = Vec::from_iter(gaps.map(|(first, last)| format!("{first} to {last}")));
        let awaited = Vec::from_iter(history.awaited.iter().map(|it| member_name(cx, &Seat(*it))));
        let lacks = match (history.missing_commits, history.missing_headers) {
            (0, _) if !history.repairing && awaited.is_empty() => return None,
            (0, 0) => return Some("it is looking for gaps in its history".into()),
            (0, headers) => format!("it lacks {headers} old headers"),
            (count, _) => format!("it lacks {count} commits of history ({})", heights.join(", ")),
        };
        Some(match self.repair.awaited_space() {
            Some(bytes) => format!(
                "{lacks}, and fetches only while over {} MiB are free; add space or lower \
                 disk_reserve_mb, and wipe no other member yet",
                bytes >> 20
            ),
            None if history.repairing => {
                format!("{lacks}, and is fetching them; wipe no other member yet")
            }
            None if awaited.is_empty() => format!(
                "{lacks}, and no other member has any; keep the data of every peer that has left the \
                 group, and copy its history in"
            ),
            None => format!(
                "{lacks}, which {} may have but has not given or proved; wipe no other member yet",
                awaited.join(" or ")
            ),
        })
    }
}

fn member_name(cx: &Context, seat: &Seat) -> String {
    format!("{}/{seat}", cx.genesis.asset(cx.group()).map_or("?", |asset| &asset.symbol))
}

fn phase_problem(cx: &Context, replica: &Status) -> Option<String> {
    let name = |seat: &Seat| member_name(cx, seat);
    if let Some(Disagreement { height, seats }) = &replica.disagreement {
        let others = Vec::from_iter(seats.iter().map(name)).join(" and ");
        return Some(format!(
            "its ledger differs from those of {others} at height {height}; check that all run the \
             same release, keep every member's data, and report it as a bug"
        ));
    }
    let has_all = replica.awaited.is_empty() && replica.lag_rounds == 0;
    if let Some(last) = replica.history_ahead.filter(|_| has_all) {
        return Some(format!(
            "its history reaches height {last}, but its log and the other members' lead only to {}, \
             so it signs no commit; put back the newest copy of each member's data directory",
            replica.height
        ));
    }
    let awaited = Vec::from_iter(replica.awaited.iter().map(name)).join(" and ");
    Some(match replica.phase {
        Phase::Active => return None,
        Phase::Replaying => "it is replaying its log".into(),
        Phase::Transferring => "it is fetching a checkpoint from the others".into(),
        Phase::Joining if replica.awaits_clocks => {
            "its clock is over 10 minutes ahead of its group's last commit, and it waits for another \
             group to bear that out; check the clock and start another group, or, only if all are \
             gone for good, set `trust_clock = true` under `[tuning.ordering]`"
                .into()
        }
        Phase::Joining if awaited.is_empty() => "it is catching up".into(),
        Phase::Joining if replica.has_lost_data && replica.awaited.len() == 1 => format!(
            "it has lost data, and cannot sign until it hears from {awaited}; start that member, \
             or, only if it is gone for good, stop this peer, delete `doubt` in its data directory \
             and start it again"
        ),
        Phase::Joining => format!("it is waiting to hear from {awaited}"),
        Phase::Lagging => format!("it is {} rounds behind, and catching up", replica.lag_rounds),
        Phase::Unseated => "its key does not hold the seat".into(),
    })
}
