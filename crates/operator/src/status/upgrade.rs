//! Who has staged an upgrade, and what their group is waiting for (V1).

use super::Row;
use harbourline_types::{AT_ONCE, Millis, QUORUM};
use jiff::Timestamp;
use std::collections::BTreeMap;

fn when(time: Millis) -> String {
    let stamp = i64::try_from(time).ok().and_then(|it| Timestamp::from_millisecond(it).ok());
    match stamp {
        _ if time == AT_ONCE => "any time".into(),
        Some(stamp) => stamp.to_string(),
        None => "an impossible time".into(),
    }
}

/// Goes by the member that is second furthest, so that one which lies or lags does not decide.
pub fn summary(members: &[Row]) -> Option<String> {
    let mut reports = Vec::from_iter(members.iter().filter_map(|row| row.status.as_ref()));
    reports.sort_by_key(|status| std::cmp::Reverse(status.height));
    let status = reports.get(1).or(reports.first())?;
    let (upgrade, mut by_time) = (&status.upgrade, BTreeMap::<_, Vec<&str>>::new());
    for (row, time) in members.iter().zip(upgrade.staged) {
        by_time.entry(time).or_default().push(&row.seat);
    }
    let unstaged = by_time.remove(&None).map(|seats| format!("nothing by {}", seats.join(", ")));
    let most = by_time.values().map(Vec::len).max()?;
    let staged = by_time.iter().filter_map(|(time, seats)| {
        Some(format!("for {} by {}", when((*time)?), seats.join(", ")))
    });
    let waits_for = match (upgrade.phase.as_str(), upgrade.agreed) {
        ("draining", _) => format!("{} open fills to end, here and elsewhere", status.open_fills),
        ("closing", _) => "its last requests to finish".into(),
        ("ended", _) => "three members to sign its export".into(),
        (_, Some(time)) => when(time),
        (_, None) => format!("{} more to stage the same time", QUORUM.saturating_sub(most).max(1)),
    };
    let staged = Vec::from_iter(staged.chain(unstaged)).join("; ");
    let format = status.versions.rules.saturating_add(1);
    Some(format!("format {format} is staged {staged}. The group waits for {waits_for}"))
}
