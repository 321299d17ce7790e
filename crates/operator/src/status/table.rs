//! The status as text.

use super::{Group, Row};
use crate::files;
use harbourline_peer::Status;
use harbourline_types::SEATS;
use std::collections::{BTreeMap, BTreeSet};

/// Lines for one peer, which may be lying.
const MAX_PROBLEMS: usize = 8;

const COLUMNS: [&str; 13] = [
    "asset",
    "epoch",
    "rules",
    "ready",
    "answers in",
    "height",
    "lag",
    "silent",
    "open fills",
    "in doubt",
    "liars",
    "history lacks",
    "disk left",
];

impl Group {
    fn cells(&self) -> [String; COLUMNS.len()] {
        let seats = |seats: &BTreeSet<u8>| {
            let names = seats.iter().map(|seat| format!("{}/{seat}", self.asset));
            if seats.is_empty() { "-".to_owned() } else { Vec::from_iter(names).join(",") }
        };
        [
            self.asset.clone(),
            self.epoch.to_string(),
            self.rules.to_string(),
            format!("{}/{SEATS}", self.ready),
            self.answers_in_ms.map_or("-".into(), |ms| format!("{ms} ms")),
            self.height.to_string(),
            self.lag.to_string(),
            seats(&self.silent),
            self.open_fills.to_string(),
            self.in_doubt.to_string(),
            seats(&self.liars),
            self.missing_commits.to_string(),
            disk_left(self.disk_free_bytes, self.disk_seconds_left),
        ]
    }
}

fn disk_left(bytes: Option<u64>, seconds: Option<u64>) -> String {
    let time = match seconds.map(|seconds| seconds / 60) {
        None => String::new(),
        Some(minutes @ ..120) => format!(", {minutes} min"),
        Some(minutes @ ..2880) => format!(", {} h", minutes / 60),
        Some(minutes) => format!(", {} days", minutes / 1440),
    };
    bytes.map_or("-".into(), |bytes| format!("{:.1} GB{time}", bytes as f64 / 1e9))
}

/// One line for each kind of program that the peers run.
fn programs(groups: &[Group]) -> impl Iterator<Item = String> {
    let mut seats = BTreeMap::<_, Vec<&str>>::new();
    for row in groups.iter().flat_map(|group| &group.peers) {
        if let Some(Status { versions, .. }) = &row.status {
            seats
                .entry((versions.wire, versions.disk, versions.rules))
                .or_default()
                .push(&row.seat);
        }
    }
    let is_mixed = seats.len() > 1;
    seats.into_iter().map(move |((wire, disk, rules), seats)| {
        let who = if is_mixed { seats.join(", ") } else { "every peer that answered".to_owned() };
        format!("wire {wire}, disk {disk}, rules {rules}: {who}")
    })
}

pub fn text(groups: &[Group]) -> String {
    let rows: Vec<_> =
        [COLUMNS.map(String::from)].into_iter().chain(groups.iter().map(Group::cells)).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let line = |row: &[String; COLUMNS.len()]| {
        let rest = (1..row.len()).map(|column| format!("  {:>1$}", row[column], width(column)));
        format!("{:1$}{2}", row[0], width(0), String::from_iter(rest))
    };
    let mut lines: Vec<_> = rows.iter().map(line).collect();
    lines.extend(programs(groups));
    lines.extend(
        groups.iter().filter_map(|it| Some(format!("{}: {}", it.asset, it.upgrade.as_ref()?))),
    );
    for Row { seat, member, status, error, findings, .. } in
        groups.iter().flat_map(|group| &group.peers)
    {
        let problems =
            error.iter().chain(findings).chain(status.iter().flat_map(|status| &status.problems));
        let who = format!("{seat} ({}, {})", member.firm, member.address);
        lines.extend(problems.take(MAX_PROBLEMS).map(|problem| format!("{who}: {problem}")));
    }
    files::plain_text(&lines)
}
