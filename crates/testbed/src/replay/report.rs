//! A replay's report, as JSON and in short for people.

use std::collections::BTreeMap;
use std::fmt;

use harbourline_audit::{self as audit, GroupReport, Hold};
use harbourline_types::{Millis, PeerId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::causes::Causes;
use super::faults::outages;
use super::load::Effort;
use super::plan::Plan;
use super::profile::{Profile, Summary};
use super::stages::{Samples, Stages};
use super::tally::{Counts, Row, Tally};
use super::views::{Staleness, Views};
use crate::network::{PeerReport, Usage};

/// What one host has to say beside its clients' results.
#[derive(Serialize, Deserialize)]
pub struct HostReport {
    pub name: String,
    /// What the replayer used from the start of the trace to the last answer.
    pub replayer: Usage,
    pub effort: Effort,
    pub profile: Profile,
    pub peers: Vec<PeerReport>,
    pub problems: Vec<String>,
}

#[derive(Serialize)]
pub struct Report {
    peers: usize,
    machines: usize,
    actions: u64,
    unanswered: u64,
    forgotten: u64,
    unsent: u64,
    left_out: u64,
    fills: u64,
    instant_fills: Option<u64>,
    /// Fills in the history that no row has. Their taker was unanswered, or had been resting for over 5 s.
    unseen_fills: u64,
    audit: String,
    /// What the audit could not check, for want of a group's whole history.
    unaudited: Vec<String>,
    /// What else went wrong, such as a peer that stopped by itself.
    problems: Vec<String>,
    open_fills: u64,
    longest_pending_ms: Millis,
    cpu_seconds: f64,
    max_peer_rss_mb: f64,
    disk_mb: f64,
    ops: BTreeMap<String, Row>,
    tags: BTreeMap<String, Row>,
    views: Option<Staleness>,
    stages: Stages,
    causes: Causes,
    timeline: Vec<Second>,
    hosts: Vec<HostRow>,
}

#[derive(Serialize)]
struct Second {
    second: u64,
    #[serde(flatten)]
    row: Row,
}

#[derive(Serialize)]
struct HostRow {
    name: String,
    peers_cpu_seconds: f64,
    replayer: Usage,
    #[serde(flatten)]
    effort: Effort,
    profile: Profile,
    peers: Vec<PeerRow>,
}

#[derive(Serialize)]
struct PeerRow {
    peer: PeerId,
    #[serde(flatten)]
    usage: Usage,
    disk_mb: f64,
    status: Option<Value>,
}

impl From<HostReport> for HostRow {
    fn from(HostReport { name, replayer, effort, profile, peers, .. }: HostReport) -> HostRow {
        let row = |PeerReport { peer, usage, disk_mb, status, .. }| {
            let status = status.and_then(|json: String| serde_json::from_str(&json).ok());
            PeerRow { peer, usage, disk_mb, status }
        };
        let peers_cpu_seconds = peers.iter().map(|peer| peer.usage.cpu_seconds).sum();
        HostRow {
            name,
            peers_cpu_seconds,
            replayer,
            effort,
            profile,
            peers: peers.into_iter().map(row).collect(),
        }
    }
}

impl Report {
    /// `start` is the wall-clock time at which the trace began.
    pub fn new(
        plan: &Plan,
        start: Millis,
        (tally, views, samples): (&Tally, &Views, &Samples),
        audit: &audit::Report,
        hosts: Vec<HostReport>,
    ) -> Report {
        let rows = |rows: &BTreeMap<String, Counts>| {
            rows.iter().map(|(name, row)| (name.clone(), row.row())).collect()
        };
        let peers = || hosts.iter().flat_map(|host| &host.peers);
        let usage = peers().fold(Usage::default(), |sum, peer| sum.then(peer.usage));
        let mut problems: Vec<String> = peers().filter_map(|peer| peer.crash.clone()).collect();
        for problem in hosts.iter().flat_map(|host| &host.problems) {
            problems.extend((!problems.contains(problem)).then(|| problem.clone()));
        }
        let total = tally.total.row();
        let holds = audit.groups.iter().map(|group| longest_hold(plan, start, group));
        let disk_mb = peers().map(|peer| peer.disk_mb).sum();
        let hosts: Vec<_> = hosts.into_iter().map(HostRow::from).collect();
        let mut causes = Causes::default();
        for PeerRow { peer, status, .. } in hosts.iter().flat_map(|host| &host.peers) {
            status.iter().for_each(|status| causes.add(*peer, status));
        }
        Report {
            peers: plan.setup.peers(),
            machines: hosts.len(),
            actions: total.sent,
            unanswered: total.unanswered,
            forgotten: total.forgotten,
            unsent: total.unsent,
            left_out: total.left_out,
            fills: audit.fills,
            unseen_fills: audit.fills.saturating_sub(total.fills),
            instant_fills: plan.instant_fills,
            audit: audit.verdict(),
            unaudited: audit.unchecked.clone(),
            problems,
            open_fills: audit.open_fills,
            longest_pending_ms: holds.max().unwrap_or(0),
            cpu_seconds: usage.cpu_seconds,
            max_peer_rss_mb: usage.peak_rss_mb,
            disk_mb,
            ops: rows(&tally.ops),
            tags: rows(&tally.tags),
            views: views.staleness(),
            stages: samples.stages(),
            causes,
            timeline: tally
                .seconds
                .iter()
                .map(|(&second, row)| Second { second, row: row.row() })
                .collect(),
            hosts,
        }
    }

    /// Why the replay does not count, if it does not.
    pub fn failure(&self) -> Option<String> {
        let unanswered =
            (self.unanswered > 0).then(|| format!("{} actions got no answer", self.unanswered));
        let broken = (self.audit != "ok").then(|| format!("the audit failed: {}", self.audit));
        let problems = self.problems.iter().take(3).cloned();
        let reasons: Vec<String> = problems.chain(unanswered).chain(broken).collect();
        (!reasons.is_empty()).then(|| reasons.join("\n"))
    }
}

/// The longest that `group` held a lock, leaving out those that it held while it had no quorum.
fn longest_hold(plan: &Plan, start: Millis, group: &GroupReport) -> Millis {
    let outages = outages(&plan.faults, group.group);
    let in_outage = |hold: &&Hold| {
        let at = |at_us: u64| start + at_us / 1000;
        outages.iter().any(|outage| hold.from <= at(outage.end) && at(outage.start) <= hold.until)
    };
    let (excused, counted): (Vec<&Hold>, Vec<&Hold>) = group.long_holds.iter().partition(in_outage);
    if excused.is_empty() {
        return group.longest_hold_ms;
    }
    counted.iter().map(|hold| hold.until - hold.from).max().unwrap_or(0)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heads =
            ["sent", "filled", "refused", "overload", "no answer", "p50 ms", "p99 ms", "max ms"];
        writeln!(f, "{:<19}{}", "", heads.map(|head| format!("{head:>10}")).concat())?;
        for (name, row) in if self.tags.is_empty() { &self.ops } else { &self.tags } {
            let counts = [row.sent, row.filled, row.refused, row.overloaded, row.unanswered];
            let counts = counts.map(|count| format!("{count:>10}")).concat();
            let waits =
                [row.p50_ms, row.p99_ms, row.max_ms].map(|ms| format!("{ms:>10.1}")).concat();
            write!(f, "{name:<19}{counts}{waits}")?;
            if row.overloaded > 0 {
                write!(f, "  (p99 {:.0} if overload is a miss)", row.p99_with_overload_ms)?;
            }
            writeln!(f)?;
        }
        if self.forgotten > 0 {
            writeln!(f, "{} with no answer are proved to have changed nothing", self.forgotten)?;
        }
        if let Report { unsent: unsent @ 1.., left_out, .. } = self {
            writeln!(
                f,
                "{unsent} of the refused were never signed, and {left_out} cancels of those were left out"
            )?;
        }
        let profiles = Summary(self.hosts.iter().map(|host| &host.profile).collect());
        write!(f, "{}{profiles}{}", self.stages, self.causes)?;
        write!(f, "fills: {}", self.fills)?;
        if let Some(instant) = self.instant_fills.filter(|&fills| fills > 0) {
            let percent = 100.0 * self.fills as f64 / instant as f64;
            write!(f, ", {percent:.1}% of an instant exchange's {instant}")?;
        }
        write!(f, "; {} after the replay had stopped waiting", self.unseen_fills)?;
        writeln!(f, "; {} open; longest pending {} ms", self.open_fills, self.longest_pending_ms)?;
        let Report { peers, cpu_seconds, max_peer_rss_mb, disk_mb, .. } = self;
        writeln!(
            f,
            "{peers} peers: {cpu_seconds:.1} s of CPU, {disk_mb:.0} MB of disk, the largest {max_peer_rss_mb:.0} MB of memory"
        )?;
        let cpu: f64 = self.hosts.iter().map(|host| host.replayer.cpu_seconds).sum();
        let resent: u64 = self.hosts.iter().map(|host| host.effort.resent).sum();
        let late_ms =
            self.hosts.iter().map(|host| host.effort.latest_send_us / 1000).max().unwrap_or(0);
        writeln!(
            f,
            "clients: {cpu:.1} s of CPU, {resent} requests resent, sent at most {late_ms} ms late"
        )?;
        if let Some(Staleness { deltas, missed, p50_ms, p99_ms, .. }) = self.views {
            writeln!(
                f,
                "views: {deltas} deltas, {missed} missed; p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms old"
            )?;
        }
        self.unaudited.iter().try_for_each(|what| writeln!(f, "not checked: {what}"))?;
        write!(f, "audit: {}", self.audit)
    }
}
