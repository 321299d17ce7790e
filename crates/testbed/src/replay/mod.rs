//! `harbourline replay`: runs a trace on real peers, on one machine or many.

mod as_founded;
mod auditing;
mod balances;
mod causes;
mod faults;
mod fragile;
mod hosts;
mod load;
mod plan;
mod profile;
mod report;
mod sealers;
mod signing;
mod stages;
mod tally;
mod views;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use harbourline_audit::{self as audit, Scope};
use harbourline_console::{eprintln, println};
use harbourline_trace::{Setup, Source};
use harbourline_types::{Opening, PeerId};
use serde::Serialize;

use crate::network::{self, Network, Settings, Sites, Usage, ports};
use crate::visitor::Visitor;
use hosts::{Hosts, Start};
use load::{Load, Results, Share};
use plan::Plan;
use profile::Profile;
use report::{HostReport, Report};
use signing::Translator;

const READY_TIMEOUT: Duration = Duration::from_secs(300);
/// The time that clients get to connect before the trace starts.
const CONNECT_TIME: Duration = Duration::from_millis(500);
/// The network has settled when two polls this far apart find no open fill.
const SETTLE_GAP: Duration = Duration::from_millis(200);

/// Starts the network that a trace describes, replays the trace through real clients, applies its
/// faults, audits the network and stops it.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A trace file, or `gen:` and options of the `trace` command, as in `gen:seed=7,rate=4000`.
    pub trace: Source,
    /// The folder for the network's data. An earlier test network there is deleted.
    #[arg(long)]
    pub dir: PathBuf,
    /// Where the first host writes the report, as JSON.
    #[arg(long, value_name = "FILE")]
    pub report: PathBuf,
    /// Where the first host writes each trader's final balances, as JSON.
    #[arg(long, value_name = "FILE")]
    pub balances: Option<PathBuf>,
    /// The names or addresses of all the machines that run this command.
    #[arg(long, value_delimiter = ',', value_name = "A,B,...", requires = "host_index")]
    pub hosts: Vec<String>,
    /// This machine's position in --hosts, from 0.
    #[arg(long, value_name = "I", requires = "hosts")]
    pub host_index: Option<usize>,
    /// The positions of machines that may lose power meanwhile. Others send for their traders.
    #[arg(long, value_delimiter = ',', value_name = "I,J,...", requires = "hosts")]
    pub fragile: Vec<usize>,
    /// On a fragile machine that has lost power: start its peers again, and join in the audit.
    #[arg(long, requires = "fragile")]
    pub rejoin: bool,
    /// Spread every group over this many sites. --hosts must name one machine of each in turn.
    #[arg(long, default_value = "1", value_name = "N")]
    pub sites: std::num::NonZeroUsize,
    /// Hold each frame between two of the --sites for this long, so that one machine can stand in
    /// for them all. A list gives each pair its own time, in the order 0-1, 0-2, 1-2, 0-3 and so on.
    #[arg(long, value_name = "MS", value_delimiter = ',', requires = "sites")]
    pub site_delay_ms: Vec<u16>,
    /// Start each group one site further on. With five sites or more, no two neighbours use the same ones.
    #[arg(long, requires = "site_delay_ms")]
    pub staggered: bool,
    /// The TCP port on the first host at which the hosts meet.
    #[arg(long, default_value_t = 9797, value_name = "PORT")]
    pub meeting_port: u16,
    /// Actions that fall due within this long of a send go together with the next one. By
    /// default it is a sixteenth of the recent mean wait, from 1 to 8 ms.
    #[arg(long, value_name = "MS")]
    pub batch_ms: Option<u16>,
    /// Send a cancel even if its order still waits for room. By default both are then left unsent.
    #[arg(long)]
    pub send_early_cancels: bool,
    /// How long to wait after the trace for the last answers, and then for the network to settle.
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    pub patience: u16,
    /// Every peer also serves the HTTP API, on the port below its own. DIR/http.txt lists them.
    #[arg(long)]
    pub http: bool,
    /// Keep the peers running this long after the trace, for other clients, before the audit.
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub linger: u16,
    /// Let the peers accept faults through their admin sockets, even if the trace has none.
    #[arg(long)]
    pub allow_faults: bool,
    /// Run this `harbourline-node` program for every peer that the trace does not tell to lie.
    #[arg(long, value_name = "FILE")]
    pub node_program: Option<PathBuf>,
    /// Have each client follow the books of the first N markets, and report how stale they get.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub follow: u16,
    /// Run as a real network does: accounts are private.
    #[arg(long)]
    pub as_founded: bool,
    /// Give each order and transfer a client id, and the time of its first try.
    #[arg(long)]
    pub client_ids: bool,
    /// Have each trader seal as a client of its own would, so that members meet as many sealers as
    /// traders. The sealers are made before the trace starts.
    #[arg(long)]
    pub own_sealers: bool,
    /// For experiments: a line of TOML for the `tuning` table of every peer's config.
    #[arg(long, value_name = "KEY=VALUE")]
    pub tuning: Vec<String>,
}

impl Args {
    fn settings(&self, plan: &Plan) -> anyhow::Result<Settings> {
        let allow_faults = self.allow_faults || !plan.faults.is_empty();
        let (count, peers) = (self.sites.get(), plan.setup.peers());
        let sites = Some(&self.site_delay_ms).filter(|delays| !delays.is_empty());
        let sites = sites.map(|it| Sites::new(count, peers, it, self.staggered)).transpose()?;
        Ok(Settings {
            allow_faults,
            tuning: self.tuning.join("\n"),
            sites,
            node_program: self.node_program.clone(),
            auditor: self.as_founded.then(|| as_founded::auditor().account()),
            liars: faults::liars(&plan.faults),
        })
    }

    /// The network to found for a trace's.
    fn founding(&self, traced: &Setup) -> Setup {
        match self.as_founded {
            true => as_founded::setup(traced),
            false => traced.clone(),
        }
    }
}

/// Fails unless every action was answered and the audit passed.
pub fn run(args: Args) -> anyhow::Result<()> {
    let mut hosts = Hosts::new(&args.hosts, args.host_index.unwrap_or(0))?;
    let may_fail = |host| (1..hosts.count()).contains(host);
    ensure!(args.fragile.iter().all(may_fail), "--fragile takes positions in --hosts, but not 0");
    ensure!(
        !args.rejoin || args.fragile.contains(&hosts.index),
        "only a --fragile host can rejoin"
    );
    let senders = fragile::senders(hosts.count(), &args.fragile);
    let reads_balances = hosts.is_first() && args.balances.is_some();
    let setup = plan::setup(&args.trace)?;
    // A trace is read on one core, so the others derive the traders' keys meanwhile.
    let (plan, opening) = rayon::join(
        || Plan::read(&args.trace, hosts.index, &senders, args.sites.get(), reads_balances),
        || network::opening(&setup),
    );
    let plan = plan?;
    if args.rejoin {
        return Replay::rejoin(&args, &plan, hosts, opening)?.finish(
            None,
            Default::default(),
            None,
        );
    }
    let (dir, _lock) = network::clear_folder(&args.dir)?;
    let report_file = hosts.is_first().then(|| create(&args.report)).transpose()?;
    if let Some(path) = args.balances.as_ref().filter(|_| reads_balances) {
        // A bad path is found now, and not after the whole run.
        create(path)?;
    }
    hosts.meet(args.meeting_port)?;

    let (mut replay, _ports) = Replay::launch(&args, &plan, hosts, &dir, opening)?;
    if args.own_sealers {
        replay.make_sealers()?;
    }
    let lead = CONNECT_TIME.max(faults::lead_time(&plan.faults));
    let start = replay.hosts.agree_on_start(lead)?;
    replay.progress(&format!("replaying for {:.0} s", plan.end_us as f64 / 1e6));
    let played = replay.play(start)?;
    replay.finish(Some(start), played, report_file)
}

/// What the replayer used, and where the time of the machine and its peers went.
type Cost = (Usage, Profile);

/// One host's part in a replay, while its peers run.
struct Replay<'a> {
    args: &'a Args,
    plan: &'a Plan,
    hosts: Hosts,
    founded: audit::Network,
    network: Network,
    shares: Vec<Share<'a>>,
}

impl<'a> Replay<'a> {
    /// Agrees on the genesis file with the other hosts, and starts this one's peers.
    fn launch(
        args: &'a Args,
        plan: &'a Plan,
        mut hosts: Hosts,
        dir: &Path,
        opening: Opening,
    ) -> anyhow::Result<(Self, Vec<ports::Port>)> {
        let own = plan.peers_on(hosts.index);
        let (listeners, ports) = ports::listeners(hosts.bind, own.len(), args.http)?;
        let published = |(&peer, at): (&PeerId, &network::Listeners)| {
            let url = at.http.map(|http| format!("http://{}\n", hosts.address(http.port())));
            (peer, (hosts.address(at.link.port()), url.unwrap_or_default()))
        };
        let addresses: Vec<_> = own.iter().zip(&listeners).map(published).collect();
        let all = hosts.share((plan.fingerprint, addresses))?;
        if let Some(other) = all.iter().position(|(trace, _)| *trace != plan.fingerprint) {
            bail!("host {other} has another trace or --sites than host {}", hosts.index);
        }
        let mut addresses: Vec<_> = all.into_iter().flat_map(|(_, addresses)| addresses).collect();
        addresses.sort();
        let (addresses, urls): (Vec<String>, String) =
            addresses.into_iter().map(|(_, at)| at).unzip();
        let genesis = network::found(dir, &args.founding(&plan.setup), &opening, &addresses, None)?;
        let settings = args.settings(plan)?;
        let mut network = Network::start(dir, own.iter().copied().zip(listeners), &settings)?;
        network.wait_until_ready(READY_TIMEOUT)?;
        if args.http {
            network::publish_urls(dir, &urls)?;
        }
        if args.fragile.contains(&hosts.index) {
            fragile::save(dir)?;
        }
        let founded = audit::Network { genesis, opening: Arc::new(opening) };
        Ok((
            Replay {
                args,
                plan,
                hosts,
                founded,
                network,
                shares: load::divide(plan, &plan.brokers),
            },
            ports,
        ))
    }

    /// Starts the peers of a fragile host again.
    fn rejoin(
        args: &'a Args,
        plan: &'a Plan,
        hosts: Hosts,
        opening: Opening,
    ) -> anyhow::Result<Self> {
        let (dir, own) = (std::path::absolute(&args.dir)?, plan.peers_on(hosts.index));
        let (genesis, network) = fragile::restart(&dir, &own, &args.settings(plan)?)?;
        let founded = audit::Network { genesis, opening: Arc::new(opening) };
        Ok(Replay { args, plan, hosts, founded, network, shares: Vec::new() })
    }

    /// Settles, audits and reports. A host that has rejoined has no `start`.
    fn finish(
        mut self,
        start: Option<Start>,
        (mut results, cost): (Results, Cost),
        report_file: Option<File>,
    ) -> anyhow::Result<()> {
        let args = self.args;
        let longest = Duration::from_micros(self.plan.end_us) + self.patience();
        self.hosts.meet_anew(args.meeting_port, &args.fragile, longest)?;
        self.hosts.share(())?;
        if args.linger > 0 {
            self.progress(&format!("lingering for {} s", args.linger));
            thread::sleep(Duration::from_secs(args.linger.into()));
        }
        self.progress("settling");
        let problem = self.settle(&mut results).err().map(|error| format!("{error:#}"));
        self.hosts.share(())?;
        self.progress("auditing");
        if let Some(start) = start {
            self.network
                .sightings(start.instant)
                .into_iter()
                .for_each(|it| results.samples.add_peer(it));
        }
        let (mut hosts, report) = self.conclude(start, results, cost, problem)?;
        if let Some((file, report)) = report_file.zip(report.as_ref()) {
            write_json(file, report)?;
            println!("{report}");
        }
        match hosts.announce(report.and_then(|report| report.failure()))? {
            Some(failure) => bail!("{failure}"),
            None => Ok(()),
        }
    }

    /// Gives this host's traders the sealers that their actions will need.
    fn make_sealers(&mut self) -> anyhow::Result<()> {
        if self.shares.is_empty() {
            return Ok(());
        }
        self.progress("making sealers");
        let locks = sealers::locks(&self.founded.genesis, &self.network.peers(), READY_TIMEOUT)?;
        // Who seals for which group does not depend on the start.
        let translator = Translator::new(self.plan, &self.founded, 0, self.args.client_ids);
        for share in &mut self.shares {
            share.sealers = sealers::make(&translator, &share.actions, &locks)?;
        }
        Ok(())
    }

    /// Sends the load while this thread applies the faults. Also returns what that cost.
    fn play(&mut self, start: Start) -> anyhow::Result<(Results, Cost)> {
        let load = Load {
            translator: Translator::new(self.plan, &self.founded, start.wall, self.args.client_ids),
            genesis: &self.founded.genesis,
            start: start.instant,
            batch: self.args.batch_ms.map(|ms| Duration::from_millis(ms.into())),
            sends_early_cancels: self.args.send_early_cancels,
            patience: self.patience(),
            follow: self.args.follow,
        };
        let before = Usage::of(std::process::id());
        let mut results = Results::default();
        let (dir, peers) = (self.network.dir().to_owned(), self.network.peers());
        let end = start.instant + Duration::from_micros(self.plan.end_us);
        let watcher = thread::spawn(move || Profile::watch(&dir, &peers, start.instant, end));
        thread::scope(|scope| {
            let shares = std::mem::take(&mut self.shares).into_iter();
            let loads = shares.zip(std::iter::repeat(load));
            let senders: Vec<_> =
                loads.map(|(share, load)| scope.spawn(move || load.send(share))).collect();
            faults::apply(self.plan, start.instant, &mut self.network)?;
            for sender in senders {
                results.merge(sender.join().map_err(|_| anyhow!("a sending thread failed"))??);
            }
            anyhow::Ok(())
        })?;
        let after = Usage::of(std::process::id());
        let replayer = Usage { cpu_seconds: after.cpu_seconds - before.cpu_seconds, ..after };
        let profile = watcher.join().map_err(|_| anyhow!("the watching thread failed"))?;
        Ok((results, (replayer, profile)))
    }

    /// Waits until no fill is open and every peer has caught up, and writes the balances.
    fn settle(&mut self, results: &mut Results) -> anyhow::Result<()> {
        let audit::Network { genesis, opening } = &self.founded;
        if self.hosts.is_first() {
            let mut visitor = Visitor::new(genesis, &self.network.peers(), self.patience())?;
            visitor.reader = Some(as_founded::auditor());
            let (deadline, mut quiet_polls) = (Instant::now() + self.patience(), 0);
            while quiet_polls < 2 && Instant::now() < deadline {
                quiet_polls = if visitor.open_fills()? == 0 { quiet_polls + 1 } else { 0 };
                thread::sleep(SETTLE_GAP);
            }
            if let Some((path, holders)) =
                self.args.balances.as_ref().zip(self.plan.holders.as_ref())
            {
                let balances = balances::read(&mut visitor, genesis, opening, holders)?;
                write_json(create(path)?, &balances)?;
            }
            results.witnesses.extend(visitor.witnesses);
        }
        self.network.wait_until_ready(self.patience())
    }

    /// Stops the peers and audits them. The first host gets the report.
    fn conclude(
        self,
        start: Option<Start>,
        results: Results,
        (replayer, profile): Cost,
        problem: Option<String>,
    ) -> anyhow::Result<(Hosts, Option<Report>)> {
        let Replay { plan, mut hosts, founded, mut network, .. } = self;
        let dir = network.dir().to_owned();
        let (name, problems) = (hosts.names[hosts.index].clone(), problem.into_iter().collect());
        let mut peers = network.reports();
        // A peer that is asked after another host has stopped would count that host's peers as down.
        hosts.share(())?;
        network.stop(&mut peers);
        let host = HostReport { name, replayer, effort: results.effort, profile, peers, problems };
        let summaries = auditing::summaries(&mut hosts, &dir, &founded, &plan.machine_of)?;
        let mut all = Results::default();
        hosts.gather(results)?.into_iter().for_each(|results| all.merge(results));
        let reports = hosts.gather(host)?;
        let report = start.filter(|_| hosts.is_first()).map(|start| {
            let witnesses: Vec<_> = all.witnesses.into_iter().collect();
            let audit = audit::combine(&founded.genesis, summaries, &witnesses, &Scope::default());
            Report::new(plan, start.wall, (&all.tally, &all.views, &all.samples), &audit, reports)
        });
        Ok((hosts, report))
    }

    fn patience(&self) -> Duration {
        Duration::from_secs(self.args.patience.into())
    }

    fn progress(&self, step: &str) {
        if self.hosts.is_first() {
            eprintln!("{step}");
        }
    }
}

fn create(path: &Path) -> anyhow::Result<File> {
    File::create(path).with_context(|| format!("cannot write {}", path.display()))
}

fn write_json(file: File, value: &impl Serialize) -> anyhow::Result<()> {
    let mut out = BufWriter::new(file);
    serde_json::to_writer(&mut out, value)?;
    writeln!(out)?;
    Ok(out.flush()?)
}
