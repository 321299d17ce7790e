//! Where the machines' and the members' time went while the trace ran.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use harbourline_node::admin::{self, Status};
use harbourline_peer::Stage;
use harbourline_types::PeerId;
use serde::{Deserialize, Serialize};

use crate::network::data_dir;

/// Counts for each second, or times as cores: seconds for each second.
type Rates = BTreeMap<String, f64>;

/// The kinds of time in `/proc/stat`.
const STATES: [&str; 8] = ["user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen"];
/// The stages that are printed. The JSON has all.
const SHOWN: [&str; 13] = [
    "queue",
    "commit",
    "unseal",
    "execute",
    "certify",
    "round",
    "round_disk",
    "round_mates",
    "round_straggler",
    "round_ledger",
    "round_beat",
    "turn",
    "wake",
];

/// One machine and its peers.
#[derive(Default, Serialize, Deserialize)]
pub struct Profile {
    machine: Rates,
    members: Vec<Member>,
}

#[derive(Serialize, Deserialize)]
struct Member {
    peer: PeerId,
    rates: Rates,
    stages: BTreeMap<String, Stage>,
}

/// The kernel's totals so far: seconds in each state, and TCP's segments.
fn machine() -> Rates {
    let read = |file| std::fs::read_to_string(file).unwrap_or_default();
    let (stat, snmp) = (read("/proc/stat"), read("/proc/net/snmp"));
    let ticks = stat.split_whitespace().skip(1).flat_map(str::parse::<f64>);
    let seconds = ticks.map(|ticks| ticks / rustix::param::clock_ticks_per_second() as f64);
    let mut tcp = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let tcp = tcp.next().zip(tcp.next()).into_iter().flat_map(|(names, counts)| names.zip(counts));
    let segments = tcp.filter_map(|(name, count)| match name {
        "OutSegs" => Some(("packets", count.parse().ok()?)),
        "RetransSegs" => Some(("resent", count.parse().ok()?)),
        _ => None,
    });
    let totals = STATES.into_iter().zip(seconds).chain(segments);
    totals.map(|(name, total)| (name.into(), total)).collect()
}

/// A peer's totals so far, with times in seconds.
fn totals(status: &Status) -> Rates {
    let node = serde_json::to_value(&status.counters).and_then(serde_json::from_value);
    let mut totals: BTreeMap<String, u64> = node.unwrap_or_default();
    totals.retain(|name, _| !name.starts_with("longest"));
    totals.extend(status.peer.counters.clone());
    for (name, thread) in &status.threads {
        totals.insert(format!("{name}_ran_us"), thread.ran_us);
        totals.insert(format!("{name}_waited_us"), thread.waited_us);
        *totals.entry("ran_us".into()).or_default() += thread.ran_us;
        *totals.entry("runs".into()).or_default() += thread.runs;
    }
    let in_seconds = |(name, total): (String, u64)| match name.strip_suffix("_us") {
        Some(name) => (name.into(), total as f64 / 1e6),
        None => (name, total as f64),
    };
    totals.into_iter().map(in_seconds).collect()
}

fn rates(before: &Rates, after: Rates, span: Duration) -> Rates {
    let rate = |(name, total): (String, f64)| {
        let rise = total - before.get(&name).unwrap_or(&0.0);
        (rise > 0.0).then(|| (name, (rise * 1e4 / span.as_secs_f64()).round() / 1e4))
    };
    after.into_iter().filter_map(rate).collect()
}

impl Profile {
    /// Watches `peers` until `end`. One that has restarted meanwhile, or does not answer, is left out.
    pub fn watch(dir: &Path, peers: &[PeerId], start: Instant, end: Instant) -> Profile {
        let statuses = || {
            let ask =
                |peer: &PeerId| Some((admin::status(&data_dir(dir, *peer)).ok()?, Instant::now()));
            Vec::from_iter(peers.iter().map(ask))
        };
        std::thread::sleep(start.saturating_duration_since(Instant::now()));
        let (at_start, before) = (machine(), statuses());
        std::thread::sleep(end.saturating_duration_since(Instant::now()));
        let machine = rates(&at_start, machine(), start.elapsed());
        let member = |((&peer, before), after): ((_, Option<_>), Option<_>)| {
            let ((before, from), (after, until)): ((Status, Instant), (Status, Instant)) =
                (before?, after?);
            let span = until - from;
            (u128::from(after.uptime_ms) >= span.as_millis()).then(|| Member {
                peer,
                rates: rates(&totals(&before), totals(&after), span),
                stages: after.peer.stages.into_iter().chain(after.stages).collect(),
            })
        };
        let members = peers.iter().zip(before).zip(statuses()).filter_map(member).collect();
        Profile { machine, members }
    }
}

impl Member {
    fn rate(&self, name: &str) -> f64 {
        self.rates.get(name).copied().unwrap_or(0.0)
    }

    /// Of the stages whose names start so, the one that took longest in all.
    fn worst(&self, prefix: &str) -> Option<&Stage> {
        let named = self.stages.iter().filter(|(name, _)| name.starts_with(prefix));
        named.map(|(_, stage)| stage).max_by_key(|stage| stage.mean_us * stage.count)
    }
}

/// The value below which half, nine tenths and all of `values` lie.
fn spread(values: impl Iterator<Item = f64>) -> [f64; 3] {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let at = |percent: usize| values.get(values.len().saturating_sub(1) * percent / 100);
    [50, 90, 100].map(|percent| at(percent).copied().unwrap_or(0.0))
}

/// All machines' profiles, in short.
pub struct Summary<'a>(pub Vec<&'a Profile>);

impl Summary<'_> {
    fn machines(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<19}{:>10}{:>10}{:>10}", "a machine's cores", "half", "90%", "most")?;
        let kinds: [(_, &[_]); 7] = [
            ("programs", &["user", "nice"]),
            ("kernel", &["system", "irq", "softirq"]),
            ("stolen", &["stolen"]),
            ("idle for the disk", &["disk"]),
            ("idle", &["idle"]),
            ("packets a second", &["packets"]),
            ("resent", &["resent"]),
        ];
        kinds.into_iter().try_for_each(|(name, parts)| {
            let sum = |it: &&Profile| parts.iter().filter_map(|part| it.machine.get(*part)).sum();
            let row = spread(self.0.iter().map(sum)).map(|it| format!("{it:>10.2}")).concat();
            writeln!(f, "{name:<19}{row}")
        })
    }

    /// The busiest group's members, and the median of the working ones in all groups.
    fn members(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = Vec::from_iter(self.0.iter().flat_map(|host| &host.members));
        let load = |member: &&&Member| member.rate("inputs_ordered") as u64;
        let Some(busiest) = all.iter().max_by_key(load).map(|it| it.peer.group()) else {
            return Ok(());
        };
        let mut shown = Vec::from_iter(all.iter().filter(|it| it.peer.group() == busiest));
        shown.sort_by_key(|it| it.peer);
        let heads = shown.iter().map(|it| format!("{:>14}", format!("peer {}", it.peer)));
        writeln!(f, "{:<19}{}{:>14}", "mean/p99 ms", String::from_iter(heads), "median peer")?;
        let working = || all.iter().filter(|it| it.peer.seat().index() < 3);
        let mut row = |name: &str, digits: usize, of: &dyn Fn(&Member) -> [f64; 2]| {
            let median = [0, 1].map(|at| spread(working().map(|it| of(it)[at]))[0]);
            let cells = shown.iter().map(|it| of(it)).chain([median]);
            let cells = cells.map(|[a, b]| format!("{:>14}", format!("{a:.digits$}/{b:.digits$}")));
            writeln!(f, "{name:<19}{}", String::from_iter(cells))
        };
        let ms = |stage: Option<&Stage>| {
            stage.map_or([0; 2], |it| [it.mean_us, it.p99_us]).map(|us| us as f64 / 1e3)
        };
        SHOWN.iter().try_for_each(|name| row(name, 1, &|it| ms(it.stages.get(*name))))?;
        for name in ["reply", "transit"] {
            row(&format!("worst {name}"), 1, &|it| ms(it.worst(name)))?;
        }
        for (name, digits, rates) in [
            ("loop ran/waited", 3, ["loop_ran", "loop_waited"]),
            ("ledger ran/waited", 3, ["executor_ran", "executor_waited"]),
            ("loop read/wrote", 3, ["reading", "writing"]),
            ("turns/writes", 0, ["turns", "writes"]),
        ] {
            row(name, digits, &|it| rates.map(|name| it.rate(name)))?;
        }
        writeln!(
            f,
            "all peers ran on {:.2} cores",
            all.iter().map(|it| it.rate("ran")).sum::<f64>()
        )
    }
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.machines(f)?;
        self.members(f)
    }
}
