//! What no one peer can tell: whose clock is wrong, and what keeps a whole group from trading well.

use super::Row;
use crate::auditors;
use harbourline_link::wire::Mismatch;
use harbourline_peer::Status;
use harbourline_types::{Disclosure, Genesis, GroupId, PeerId, QUORUM, Seat};
use std::time::Duration;

/// A clock that is out by this much can use up a fill's deadline.
const WRONG_CLOCK_MS: u64 = 1_000;
/// A fill waits for six syncs or more in a row.
const SLOW_SYNC_MS: u64 = 100;
/// A group gets on without any one member, but not without this many.
const TOO_MANY: usize = 2;

/// The median of the peers' offsets, if that is too far from this machine's clock to go by this one.
pub fn common_offset<'a>(rows: impl Iterator<Item = &'a Row>) -> Option<i64> {
    let mut offsets: Vec<_> = rows.filter_map(|row| row.clock.map(|it| it.offset_ms)).collect();
    offsets.push(0);
    offsets.sort_unstable();
    Some(offsets[offsets.len() / 2]).filter(|median| median.unsigned_abs() >= WRONG_CLOCK_MS)
}

pub fn ahead_or_behind(ms: i64) -> String {
    format!("{:.1} s {}", ms.unsigned_abs() as f64 / 1e3, if ms < 0 { "behind" } else { "ahead" })
}

impl Row {
    fn disclosure(&self) -> Option<&Disclosure> {
        self.status.as_ref()?.disclosure.as_ref()
    }

    fn program_that_can_ask(&self) -> Option<&'static str> {
        match self.mismatch.as_ref()? {
            Mismatch::Older(_) => Some("`harbourline-format-4 status`"),
            Mismatch::Newer(_) => Some("the newer program's `status`"),
            _ => None,
        }
    }

    /// By how much its clock is surely wrong, if true time is `reference` ahead of this machine's.
    pub fn clock_error(&self, reference: i64) -> Option<i64> {
        let clock = self.clock?;
        let error = clock.offset_ms.saturating_sub(reference);
        (error.unsigned_abs() >= WRONG_CLOCK_MS + clock.within_ms).then_some(error)
    }
}

/// The newest rules that two of `members` have in force, so that one does not decide.
pub fn rules(members: &[Row]) -> u64 {
    let reports = members.iter().filter_map(|row| row.status.as_ref());
    let mut all = Vec::from_iter(reports.map(|status| u64::from(status.versions.rules_in_force)));
    all.sort_unstable_by(|a, b| b.cmp(a));
    all.get(1).or(all.first()).copied().unwrap_or(0)
}

/// The quickest answer that one of `members` got from `group`.
pub fn quickest(members: &[Row], group: GroupId) -> Option<Duration> {
    members.iter().filter_map(|row| row.answers.get(&group)?.clone().ok()).min()
}

/// Why none of `members` got an answer from `group`, if some were asked and none did.
fn failure(members: &[Row], group: GroupId) -> Option<String> {
    let why = members.iter().find_map(|row| row.answers.get(&group)?.clone().err());
    why.filter(|_| quickest(members, group).is_none())
}

/// What keeps `group` from trading, or makes it slow. `all` has each group's members.
pub fn troubles(genesis: &Genesis, all: &[&[Row]], group: GroupId, reference: i64) -> Vec<String> {
    let members = all[super::position(genesis, group)];
    let those = |holds: &dyn Fn(&Row, &Status) -> bool| {
        let fits = |row: &&Row| row.status.as_ref().is_some_and(|status| holds(row, status));
        Vec::from_iter(members.iter().filter(fits).map(|row| row.seat.as_str()))
    };
    let enough = |holds: &dyn Fn(&Row, &Status) -> bool| {
        Some(those(holds)).filter(|seats| seats.len() >= TOO_MANY).map(|seats| seats.join(", "))
    };
    let mut found = Vec::new();
    let working = those(&|_, status| status.working).len();
    let counted = working + members.iter().filter(|row| row.is_full).count();
    let programs = Vec::from_iter(members.iter().filter_map(Row::program_that_can_ask));
    // Members that have moved cannot be asked, but a certified read shows that enough of them work.
    let counted = if quickest(members, group).is_some() { counted.max(QUORUM) } else { counted };
    if counted + programs.len() < QUORUM {
        found.push(format!("fewer than {QUORUM} members are working"));
        let moved = Seat::ALL.into_iter().filter(|seat| has_moved(members, *seat));
        let moved = Vec::from_iter(moved.map(|seat| members[seat.index()].seat.as_str()));
        found.extend((moved.len() >= TOO_MANY).then(|| {
            format!(
                "{} seem to have moved, and cannot find each other until one's operator runs \
                 `member approve` on the other's new member.json",
                moved.join(" and ")
            )
        }));
    } else if counted < QUORUM {
        found.push(format!(
            "this program cannot ask it, and it may be working; run {}",
            programs[0]
        ));
    } else if working == 0 {
        found.push("no working member has room for another client".into());
    } else if let Some(why) = failure(members, group) {
        found.push(format!("it certifies nothing: a read through each member failed ({why})"));
    }
    let is_alive = |group: GroupId| quickest(all[super::position(genesis, group)], group).is_some();
    for other in genesis.groups().filter(|it| *it != group && is_alive(*it) && is_alive(group)) {
        let symbol = &genesis[other].symbol;
        if let Some(why) = failure(members, other) {
            found.push(format!(
                "it cannot reach {symbol} ({why}), so their fills fail; check the network between them"
            ));
        } else if let theirs = rules(all[super::position(genesis, other)])
            && theirs != rules(members)
        {
            found.push(format!(
                "it does not trade with {symbol} until both have upgraded; that has rules {theirs}"
            ));
        } else if enough(&|_, status| status.out_of_reach.contains(&other.0)).is_some() {
            found.push(format!(
                "it refuses fills with {symbol}, which has yet to acknowledge its messages"
            ));
        }
    }
    let shared = [
        enough(&|_, status| status.sync_ms >= SLOW_SYNC_MS)
            .map(|seats| format!("it is slow, since the disks of {seats} are")),
        enough(&|row, _| row.clock_error(reference).is_some()).map(|seats| {
            format!("its time cannot be trusted, since the clocks of {seats} are wrong")
        }),
        enough(&|_, status| status.saves_space)
            .map(|_| "it is short of disk space, so it refuses new orders and transfers".into()),
        enough(&|_, status| status.is_overloaded)
            .map(|seats| format!("it is overloaded, and {seats} turn orders away")),
    ];
    found.into_iter().chain(shared.into_iter().flatten()).collect()
}

/// What the comparison with the others shows of `peer`, which is one of `members`.
pub fn of_peer(genesis: &Genesis, members: &[Row], peer: PeerId, reference: i64) -> Vec<String> {
    let row = &members[peer.seat().index()];
    let failed =
        row.answers.iter().filter(|(of, it)| it.is_err() && quickest(members, **of).is_some());
    let symbols = Vec::from_iter(failed.map(|(group, _)| &*genesis[*group].symbol));
    let ways = (!symbols.is_empty())
        .then(|| format!("it could not read {}, though other members could", symbols.join(", ")));
    let clock = row.clock_error(reference).map(ahead_or_behind);
    let clock = clock.map(|by| format!("its clock is {by}; check its NTP"));
    let words = Vec::from_iter(members.iter().filter_map(Row::disclosure));
    let withheld = row.disclosure().into_iter().flat_map(|own| auditors::withheld(own, &words));
    let moved = has_moved(members, peer.seat()).then(|| {
        "its mates have a link to it, so it runs at another address, or behind a firewall. If it has \
         moved, they must `member approve` its new member.json"
            .to_owned()
    });
    clock.into_iter().chain(ways).chain(moved).chain(withheld).collect()
}

/// Whether `seat` gives no answer at its address, though two mates do, and each that does has a link to it.
pub fn has_moved(members: &[Row], seat: Seat) -> bool {
    let row = &members[seat.index()];
    let mates = Vec::from_iter(members.iter().filter_map(|row| row.status.as_ref()));
    (row.status.is_none() && !row.is_full && row.mismatch.is_none() && mates.len() >= 2)
        && mates.iter().all(|status| status.linked.contains(&seat.0))
}
