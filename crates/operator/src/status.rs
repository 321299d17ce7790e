//! `harbourline status`: asks every peer, and sums their word up by group.

use crate::{files, network::Network};
use anyhow::{Context, Result, ensure};
use harbourline_node::{Config, admin, seat_name};
use harbourline_peer::Status;
use harbourline_types::{GroupId, Member, PeerId, QUORUM, SEATS};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

/// Peers that are asked at once.
const AT_ONCE: usize = 256;
/// Lines for one peer, which may be lying.
const MAX_PROBLEMS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// The network's genesis file
    #[arg(long, value_name = "FILE", env = "HARBOURLINE_GENESIS", default_value = "genesis.json")]
    genesis: PathBuf,
    /// A peer's config file, to use its genesis file and addresses
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Any running peer, to learn from it where the members are now
    #[arg(long, value_name = "HOST:PORT", env = "HARBOURLINE_PEER", value_delimiter = ',')]
    peer: Vec<String>,
    /// Show all that the config's own peer knows, as JSON, from its admin socket
    #[arg(long, requires = "config")]
    local: bool,
    /// Print JSON, with each peer's whole report
    #[arg(long)]
    json: bool,
    /// How long to wait for a peer
    #[arg(long, value_name = "MS", default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_ms: u32,
}

/// One peer's answer.
#[derive(Serialize)]
struct Row {
    seat: String,
    #[serde(flatten)]
    member: Member,
    status: Option<Status>,
    error: Option<String>,
}

/// What a group's members say together. Seats are numbered 0 to 3.
#[derive(Serialize)]
struct Group {
    asset: String,
    epoch: u32,
    rules: u64,
    ready: usize,
    /// Members that count toward the quorum, ready or not.
    working: usize,
    height: u64,
    /// The most that a member says it is behind.
    lag: u64,
    /// Seats that did not answer, or that a member finds late.
    silent: BTreeSet<u8>,
    open_fills: u64,
    in_doubt: u64,
    /// Seats against which a member says that it holds signed evidence.
    liars: BTreeSet<u8>,
    /// The most commits that a member lacks of the history that it should keep.
    missing_commits: u64,
    /// The least that a member has.
    disk_free_bytes: Option<u64>,
    disk_seconds_left: Option<u64>,
    peers: Vec<Row>,
}

pub fn run(args: Args) -> Result<()> {
    let config = match &args.config {
        Some(path) => Config::load(path)?,
        None => Config::new(args.genesis, "", ""),
    };
    if args.local {
        return files::print(&serde_json::to_string_pretty(&admin::status(&config.data_dir)?)?);
    }
    let (mut network, timeout) =
        (Network::load(&config)?, Duration::from_millis(args.timeout_ms.into()));
    for address in &args.peer {
        let report = network.ask(address, timeout).with_context(|| format!("asking {address}"))?;
        network.learn(&report);
    }
    let groups = survey(&mut network, timeout);
    network.remember();
    files::print(&if args.json { serde_json::to_string_pretty(&groups)? } else { table(&groups) })?;
    let stopped: Vec<_> = groups.iter().filter(|g| g.working < QUORUM).map(|g| &*g.asset).collect();
    ensure!(
        stopped.is_empty(),
        "fewer than {QUORUM} members are working in {}",
        stopped.join(", ")
    );
    Ok(())
}

/// Asks the known members, and then any that a verified handover puts in their place.
fn survey(network: &mut Network, timeout: Duration) -> Vec<Group> {
    let (genesis, mut rows) = (network.genesis.clone(), BTreeMap::<PeerId, Row>::new());
    loop {
        let is_unasked = |p: &PeerId| rows.get(p).is_none_or(|r| r.member != *network.member(*p));
        let unasked = genesis.peers().filter(is_unasked).take(AT_ONCE);
        let unasked: Vec<_> = unasked.map(|peer| (peer, network.member(peer).clone())).collect();
        if unasked.is_empty() {
            break;
        }
        let ask = |member: &Member| network.ask(&member.address, timeout);
        let reports: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> = unasked.iter().map(|(_, m)| scope.spawn(|| ask(m))).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("asking does not panic"))
                .collect()
        });
        for ((peer, member), report) in unasked.into_iter().zip(reports) {
            report.iter().for_each(|report| network.learn(report));
            let status = report.and_then(|report| Network::status_of(&member, report));
            let error = status.as_ref().err().map(|error| format!("{error:#}"));
            let seat = seat_name(&genesis, peer);
            rows.insert(peer, Row { seat, member, status: status.ok(), error });
        }
    }
    let mut rows = rows.into_values();
    let group = |group| Group::new(network, group, rows.by_ref().take(SEATS).collect());
    genesis.groups().map(group).collect()
}

impl Group {
    fn new(network: &Network, group: GroupId, peers: Vec<Row>) -> Group {
        let reports = || peers.iter().filter_map(|row| row.status.as_ref());
        let most = |field: fn(&Status) -> u64| reports().map(field).max().unwrap_or(0);
        let unheard = (0..).zip(&peers).filter(|(_, row)| row.status.is_none()).map(|row| row.0);
        Group {
            asset: network.genesis.assets[group.index()].symbol.clone(),
            epoch: network.roster.epoch(group),
            ready: reports().filter(|status| status.ready).count(),
            working: reports().filter(|status| status.working).count(),
            rules: most(|status| status.versions.rules_in_force.into()),
            missing_commits: most(|status| status.history.missing_commits),
            disk_free_bytes: reports().filter_map(|status| Some(status.disk?.free_bytes)).min(),
            disk_seconds_left: reports().filter_map(|status| status.disk?.seconds_left).min(),
            height: most(|status| status.height),
            lag: most(|status| status.lag),
            silent: reports().flat_map(|status| status.silent.clone()).chain(unheard).collect(),
            open_fills: most(|status| status.open_fills),
            in_doubt: most(|status| status.in_doubt),
            liars: reports().flat_map(|status| status.liars.clone()).collect(),
            peers,
        }
    }
}

const COLUMNS: [&str; 12] = [
    "asset",
    "epoch",
    "rules",
    "ready",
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

fn table(groups: &[Group]) -> String {
    let rows: Vec<_> =
        [COLUMNS.map(String::from)].into_iter().chain(groups.iter().map(Group::cells)).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let line = |row: &[String; COLUMNS.len()]| {
        let rest = (1..row.len()).map(|column| format!("  {:>1$}", row[column], width(column)));
        format!("{:1$}{2}", row[0], width(0), String::from_iter(rest))
    };
    let mut lines: Vec<_> = rows.iter().map(line).collect();
    lines.extend(programs(groups));
    for Row { seat, member, status, error } in groups.iter().flat_map(|group| &group.peers) {
        let problems = error.iter().chain(status.iter().flat_map(|status| &status.problems));
        let who = format!("{seat} ({}, {})", member.firm, member.address);
        lines.extend(problems.take(MAX_PROBLEMS).map(|problem| format!("{who}: {problem}")));
    }
    files::plain_text(&lines)
}
