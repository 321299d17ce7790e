//! `harbourline status`: asks every peer, tries each group, and sums it all up by group.

mod findings;
mod probe;
mod table;
mod upgrade;

use crate::remote::{Clock, Full};
use crate::{files, network::Network};
use anyhow::{Context, Result, ensure};
use harbourline_link::wire::Mismatch;
use harbourline_node::{Config, admin, seat_name};
use harbourline_peer::Status;
use harbourline_types::{Genesis, GroupId, Member, PeerId, QUORUM, SEATS, Seat};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

/// Peers that are asked at once.
const AT_ONCE: usize = 256;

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
    clock: Option<Clock>,
    /// It runs, but had no room for this command's session, so it may well be working.
    #[serde(skip)]
    is_full: bool,
    /// It runs, but this program cannot talk to it.
    #[serde(skip)]
    mismatch: Option<Mismatch>,
    #[serde(skip)]
    answers: probe::Answers,
    /// What is wrong with it besides the problems that it states itself.
    findings: Vec<String>,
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
    /// How long the quickest member took to bring a certified read.
    answers_in_ms: Option<u64>,
    /// Why it does not trade, or is slow. Any of these makes the command fail.
    troubles: Vec<String>,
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
    /// Who has staged the next format, and what the group is waiting for.
    upgrade: Option<String>,
    peers: Vec<Row>,
}

pub fn run(args: Args) -> Result<()> {
    let config = match &args.config {
        Some(path) => Config::load(path)?,
        None => Config::new(args.genesis, "", ""),
    };
    if args.local {
        return files::print(&serde_json::to_string_pretty(&admin::status_as_json(
            &config.data_dir,
        )?)?);
    }
    let (mut network, timeout) =
        (Network::load(&config)?, Duration::from_millis(args.timeout_ms.into()));
    for address in &args.peer {
        let report = network.ask(address, timeout).with_context(|| format!("asking {address}"))?;
        network.learn(&report.lineages);
    }
    let mut rows = survey(&mut network, timeout);
    network.remember();
    try_groups(&network, &mut rows, timeout);
    let offset = findings::common_offset(rows.iter());
    if let Some(by) = offset.map(findings::ahead_or_behind) {
        harbourline_console::eprintln!(
            "warning: by this machine's clock, most peers are {by}; their time is taken to be right"
        );
    }
    if let Some(why) = crate::check::splitting(&network.genesis) {
        harbourline_console::eprintln!("warning: {why}");
    }
    let groups = sum_up(&network, rows, offset.unwrap_or(0));
    files::print(&if args.json {
        serde_json::to_string_pretty(&groups)?
    } else {
        table::text(&groups)
    })?;
    let named = |group: &Group| {
        Vec::from_iter(group.troubles.iter().map(|it| format!("{}: {it}", group.asset)))
    };
    let troubles: Vec<_> = groups.iter().flat_map(named).collect();
    ensure!(troubles.is_empty(), files::plain_text(&troubles));
    Ok(())
}

/// `work` for each item, on threads of their own.
pub fn at_once<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let some = |items: &[T]| {
        std::thread::scope(|scope| {
            let threads: Vec<_> = items.iter().map(|item| scope.spawn(|| work(item))).collect();
            Vec::from_iter(threads.into_iter().map(|it| it.join().expect("asking does not panic")))
        })
    };
    items.chunks(AT_ONCE).flat_map(some).collect()
}

/// Asks the known members, and then any that a verified handover puts in their place.
fn survey(network: &mut Network, timeout: Duration) -> Vec<Row> {
    let (genesis, mut rows) = (network.genesis.clone(), BTreeMap::<PeerId, Row>::new());
    let mut lineages = Vec::new();
    loop {
        let is_unasked = |p: &PeerId| rows.get(p).is_none_or(|r| r.member != *network.member(*p));
        let unasked = genesis.peers().filter(is_unasked).take(AT_ONCE);
        let unasked: Vec<_> = unasked.map(|peer| (peer, network.member(peer).clone())).collect();
        if unasked.is_empty() {
            if !learn_newcomers(&genesis, &rows) {
                return rows.into_values().collect();
            }
            // A newcomer's handovers verify only now.
            network.learn(&lineages);
        }
        let reports = at_once(&unasked, |(_, member)| network.ask(&member.address, timeout));
        for ((peer, member), report) in unasked.into_iter().zip(reports) {
            if let Ok(report) = &report {
                network.learn(&report.lineages);
                let new = report.lineages.iter().filter(|it| !lineages.contains(*it));
                lineages.extend(Vec::from_iter(new.cloned()));
            }
            let clock = report.as_ref().ok().and_then(|report| report.clock);
            let status = report.and_then(|report| Network::status_of(&member, report));
            let is_full = status.as_ref().is_err_and(|error| error.is::<Full>());
            let mismatch = status.as_ref().err().and_then(|error| {
                error.downcast_ref::<std::io::Error>()?.get_ref()?.downcast_ref().cloned()
            });
            let error = status.as_ref().err().map(|error| format!("{error:#}"));
            let (seat, status, clock) =
                (seat_name(&genesis, peer), status.ok(), clock.filter(|_| error.is_none()));
            let (answers, findings) = Default::default();
            rows.insert(
                peer,
                Row { seat, member, status, error, clock, is_full, mismatch, answers, findings },
            );
        }
    }
}

/// Learns those that two members of a founding group report. Returns whether there were any.
fn learn_newcomers(genesis: &Genesis, rows: &BTreeMap<PeerId, Row>) -> bool {
    let founders = rows.iter().filter(|(peer, _)| genesis.is_founder(peer.group()));
    let reports = founders
        .filter_map(|(peer, row)| Some((peer.group(), &row.status.as_ref()?.admissions.joined)));
    let before = genesis.groups().count();
    for (group, joined) in reports.clone() {
        for newcomer in joined.iter().filter(|it| genesis.asset(it.group).is_none()) {
            if reports.clone().filter(|it| it.0 == group && it.1.contains(newcomer)).count() > 1 {
                genesis.learn_newcomer(newcomer);
            }
        }
    }
    genesis.groups().count() > before
}

/// Among the known groups, whose numbers may have gaps.
fn position(genesis: &Genesis, group: GroupId) -> usize {
    genesis.groups().take_while(|it| *it < group).count()
}

/// Has each working member read its group and that group's partners, where those may have a quorum.
fn try_groups(network: &Network, rows: &mut [Row], timeout: Duration) {
    let is_working = |row: &Row| row.status.as_ref().is_some_and(|status| status.working);
    let has_quorum = |group: &GroupId| {
        let members = &rows[position(&network.genesis, *group) * SEATS..][..SEATS];
        let may_work = |seat: &Seat| {
            let row = &members[seat.index()];
            is_working(row) || row.is_full || findings::has_moved(members, *seat)
        };
        Seat::ALL.into_iter().filter(may_work).count() >= QUORUM
    };
    let row_of =
        |peer: PeerId| position(&network.genesis, peer.group()) * SEATS + peer.seat().index();
    let peers = network.genesis.peers();
    let tried: Vec<_> =
        peers.filter(|it| is_working(&rows[row_of(*it)]) && has_quorum(&it.group())).collect();
    for peer in &tried {
        let listings = rows[row_of(*peer)].status.iter().flat_map(|status| &status.listings);
        // One peer's word may add a group to try, but not hide one.
        let live = listings.filter(|it| it.state() != harbourline_types::MarketState::Delisted);
        live.for_each(|listing| network.genesis.learn_listing(peer.group(), *listing));
    }
    let results = at_once(&tried, |peer| {
        let groups = network.genesis.with_partners(peer.group()).into_iter().filter(has_quorum);
        let address = network.dialled(&network.member(*peer).address);
        probe::run(&network.genesis, address, &Vec::from_iter(groups), timeout)
    });
    for (peer, (answers, status)) in tried.into_iter().zip(results) {
        let row = &mut rows[row_of(peer)];
        (row.answers, row.status) = (answers, status.or(row.status.take()));
    }
}

fn sum_up(network: &Network, rows: Vec<Row>, reference: i64) -> Vec<Group> {
    let (genesis, all) = (&network.genesis, Vec::from_iter(rows.chunks(SEATS)));
    let troubles =
        genesis.groups().map(|group| findings::troubles(genesis, &all, group, reference));
    let of_peer = |peer: PeerId| {
        findings::of_peer(genesis, all[position(genesis, peer.group())], peer, reference)
    };
    let (troubles, found) =
        (Vec::from_iter(troubles), Vec::from_iter(genesis.peers().map(of_peer)));
    let mut rows = rows.into_iter().zip(found).map(|(row, findings)| Row { findings, ..row });
    let group = |(group, troubles)| {
        Group::new(network, group, rows.by_ref().take(SEATS).collect(), troubles)
    };
    genesis.groups().zip(troubles).map(group).collect()
}

impl Group {
    fn new(network: &Network, group: GroupId, peers: Vec<Row>, troubles: Vec<String>) -> Group {
        let reports = || peers.iter().filter_map(|row| row.status.as_ref());
        let most = |field: fn(&Status) -> u64| reports().map(field).max().unwrap_or(0);
        let unheard = (0..)
            .zip(&peers)
            .filter(|(_, row)| row.status.is_none() && !row.is_full)
            .map(|row| row.0);
        Group {
            asset: network.genesis[group].symbol.clone(),
            epoch: network.roster.epoch(group),
            ready: reports().filter(|status| status.ready).count(),
            working: reports().filter(|status| status.working).count(),
            answers_in_ms: findings::quickest(&peers, group).map(|it| it.as_millis() as u64),
            troubles,
            rules: findings::rules(&peers),
            missing_commits: most(|status| status.history.missing_commits),
            disk_free_bytes: reports().filter_map(|status| status.disk?.bytes_left()).min(),
            disk_seconds_left: reports().filter_map(|status| status.disk?.seconds_left).min(),
            height: most(|status| status.height),
            lag: most(|status| status.lag),
            silent: reports().flat_map(|status| status.silent.clone()).chain(unheard).collect(),
            open_fills: most(|status| status.open_fills),
            in_doubt: most(|status| status.in_doubt),
            liars: reports().flat_map(|status| status.liars.clone()).collect(),
            upgrade: upgrade::summary(&peers),
            peers,
        }
    }
}
