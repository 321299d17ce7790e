//! `harbourline audit`.

use crate::{
    DiskHistory, GroupReport, Network, Promise, Report, Scope, Totals, Violation, audit,
    disk::{give_opening, load_genesis},
    remote::{Broker, audit_url},
};
use anyhow::Context;
use harbourline_console::{eprintln, println};
use harbourline_link::{keyfile, roster_file};
use harbourline_types::{Genesis, OPENING_FILE, PeerId, Seat};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Check every promise from a network's genesis file and signed records.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder with genesis.json, opening.bin and each peer's data in peers/NUMBER.
    #[arg(required_unless_present = "from")]
    pub dir: Option<PathBuf>,
    /// Audit a live network through this broker's HTTP API.
    #[arg(long, value_name = "URL", conflicts_with = "dir")]
    pub from: Option<String>,
    /// With --from, your own copy of the network's genesis file.
    #[arg(long, value_name = "FILE", env = "HARBOURLINE_GENESIS", default_value = "genesis.json")]
    pub genesis: PathBuf,
    /// Trust only the certificate authorities in this PEM file [default: the system's].
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    pub ca: Option<PathBuf>,
    /// With --from, a key that the custodians have named as an auditor, or a custodian's own.
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    pub key: Option<PathBuf>,
    /// An asset's opening.bin, from one of its custodians, if the folder or the broker lacks it.
    #[arg(long = "opening", value_name = "FILE")]
    pub openings: Vec<PathBuf>,
    /// Read only these assets' groups, and print their totals. No other group need be running.
    #[arg(long = "asset", value_name = "SYMBOL", value_delimiter = ',')]
    pub assets: Vec<String>,
}

/// Audits the network under `dir`. It fails if a group has no data there and the others are sound.
pub fn audit_dir(dir: &Path) -> anyhow::Result<Report> {
    Ok(audit_assets(dir, &[], &[])?.1)
}

/// Covers the groups of `symbols`, or all if there are none.
fn scope(genesis: &Genesis, symbols: &[String]) -> anyhow::Result<Scope> {
    let named = symbols.iter().map(|symbol| Ok(genesis.find_asset(symbol)?.0));
    let named = named.collect::<anyhow::Result<Vec<_>>>()?;
    let all = (0..genesis.most_groups() as u16).map(harbourline_types::GroupId);
    let others = all.filter(|group| !named.is_empty() && !named.contains(group));
    Ok(Scope { distrusted: others.collect(), live: false })
}

fn audit_assets(
    dir: &Path,
    symbols: &[String],
    openings: &[PathBuf],
) -> anyhow::Result<(Network, Report)> {
    let genesis = Arc::new(load_genesis(&dir.join("genesis.json"))?);
    if symbols.iter().any(|symbol| genesis.find_asset(symbol).is_err()) {
        DiskHistory::new(dir).learn_newcomers(&genesis);
    }
    let (scope, files) =
        (scope(&genesis, symbols)?, [&[dir.join(OPENING_FILE)], openings].concat());
    let lacking = |symbol: &str| {
        anyhow::bail!("{}: {OPENING_FILE} has only another asset's", give_opening(symbol))
    };
    let (network, history) =
        (Network::gather(genesis, (&scope, &files), lacking)?, DiskHistory::new(dir));
    let mut report = audit(&network, &history, &[], &scope);
    history.report_damage(&mut report);
    // A folder that was left out shows no loss, and must not hide what the others show.
    let genesis = &network.genesis;
    let absent = genesis.groups().filter(|it| scope.covers(*it) && !history.has_folder(*it));
    let absent = Vec::from_iter(absent);
    report
        .violations
        .retain(|it| it.promise != Promise::NothingLost || !absent.contains(&it.group));
    let wanted = Vec::from_iter(absent.iter().map(|&group| {
        let [first, .., last] = Seat::ALL.map(|seat| PeerId::new(group, seat));
        format!("{} (peers/{first} to peers/{last})", genesis[group].symbol)
    }));
    if !wanted.is_empty() {
        let lack = format!("there is no data directory of {}", wanted.join(" or of "));
        anyhow::ensure!(
            !report.violations.is_empty(),
            "cannot tell: {lack}. Add one, or name the other assets with --asset"
        );
        report.unchecked.push(lack);
    }
    Ok((network, report))
}

fn audit_live(url: &str, args: &Args) -> anyhow::Result<(Network, Report)> {
    let genesis = load_genesis(&args.genesis).context(
        "a broker could serve any network, so give --genesis or set HARBOURLINE_GENESIS",
    )?;
    let read = |path| std::fs::read(path).with_context(|| format!("cannot read {path:?}"));
    let ca = args.ca.as_ref().map(read).transpose()?;
    let (genesis, roster_path) = (Arc::new(genesis), roster_file::beside(&args.genesis));
    let (mut roster, confirmed_at) = roster_file::load_dated(&roster_path, &genesis)?;
    let now = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let is_confirmed = confirmed_at
        .and_then(|at| now.checked_sub(at))
        .is_some_and(|age| age < genesis.roster_lease());
    let key = args.key.as_deref().map(keyfile::load).transpose()?;
    let broker = Broker::new(url, ca.as_deref())?.serving(&genesis, key.as_ref(), now)?;
    let grounds = match args.assets.is_empty() || scope(&genesis, &args.assets).is_err() {
        true => broker.learn_newcomers(&genesis, &mut roster)?,
        false => Vec::new(),
    };
    let scope = scope(&genesis, &args.assets)?;
    let network =
        Network::gather(genesis, (&scope, &args.openings), |asset| broker.opening(asset))?;
    let (report, is_confirmed_now) =
        audit_url(&broker, &network, (&mut roster, is_confirmed), (scope, &grounds))?;
    if let Err(error) = roster_file::save_dated(
        &roster_path,
        &network.genesis,
        (&roster, is_confirmed_now.then_some(now)),
    ) {
        eprintln!("warning: {error}");
    }
    println!("network {:?}, id {}", network.genesis.name, network.genesis.id());
    Ok((network, report))
}

fn print_totals(genesis: &Genesis, group: &GroupReport) {
    let (asset, Totals { free, escrowed, holders }) = (&genesis[group.group], group.totals);
    let [supply, total, free, escrowed] = [asset.supply.into(), free + escrowed, free, escrowed]
        .map(|atoms| asset.scale().format_wide(atoms));
    println!(
        "{}: {free} free + {escrowed} in escrow = {total} in {holders} accounts at commit {}; the supply is {supply}",
        asset.symbol, group.height
    );
}

const UNFINISHED: &str = "cannot tell: all is sound as far as it goes, but one group's history ends \
    before what another's refers to. A peer that was killed, or still runs, has yet to write its last \
    commits. Start the peers and stop them cleanly, or audit with --from. If this then stays, it is a fault";

/// Prints the findings, and fails if a promise is broken.
pub fn run(args: Args) -> anyhow::Result<()> {
    let (network, report) = match &args.from {
        Some(url) => audit_live(url, &args)?,
        None => audit_assets(
            args.dir.as_ref().context("give a folder or --from")?,
            &args.assets,
            &args.openings,
        )?,
    };
    let commits: u64 = report.groups.iter().map(|group| group.height).sum();
    let records: u64 = report.groups.iter().map(|group| group.records).sum();
    println!(
        "{} groups, {commits} commits, {records} records, {} fills, {} open fills",
        report.groups.len(),
        report.fills,
        report.open_fills
    );
    if !args.assets.is_empty() {
        report.groups.iter().for_each(|group| print_totals(&network.genesis, group));
    }
    for peer in &report.damaged {
        eprintln!(
            "warning: part of peer {peer}'s history is damaged, or in an archive that is not there"
        );
    }
    report.unchecked.iter().for_each(|what| println!("not checked: {what}"));
    let lines = |line: fn(&Violation) -> String| {
        Vec::from_iter(report.violations.iter().map(line)).join("\n")
    };
    if report.may_be_unfinished {
        anyhow::bail!("{UNFINISHED}:\n{}", lines(Violation::finding));
    } else if !report.violations.is_empty() {
        anyhow::bail!("the audit failed:\n{}", lines(Violation::to_string));
    }
    println!("audit ok");
    Ok(())
}
