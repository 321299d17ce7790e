//! `harbourline audit`.

use crate::{DiskHistory, Network, Report, Scope, audit, disk::load_genesis, remote::audit_url};
use anstream::{eprintln, println};
use anyhow::Context;
use std::path::{Path, PathBuf};

/// Check every promise from a network's genesis file and signed records.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder with genesis.json, opening.bin and each peer's data in peers/NUMBER.
    #[arg(required_unless_present = "from")]
    pub dir: Option<PathBuf>,
    /// Audit a live network through this broker's HTTP API.
    #[arg(long, value_name = "URL", conflicts_with = "dir")]
    pub from: Option<String>,
    /// The genesis file that the broker must serve. Without it, check the id that is printed.
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    pub genesis: Option<PathBuf>,
}

/// Audits the network under `dir`.
pub fn audit_dir(dir: &Path) -> anyhow::Result<Report> {
    let (network, history) = (Network::load(dir)?, DiskHistory::new(dir));
    let mut report = audit(&network, &history, &[], &Scope::default());
    history.report_damage(&mut report);
    Ok(report)
}

fn audit_live(url: &str, genesis: Option<&Path>) -> anyhow::Result<Report> {
    let (network, report) = audit_url(url, genesis.map(load_genesis).transpose()?)?;
    println!("network {:?}, id {}", network.genesis.name, network.genesis.id());
    Ok(report)
}

/// Prints the findings, and fails if a promise is broken.
pub fn run(args: Args) -> anyhow::Result<()> {
    let report = match &args.from {
        Some(url) => audit_live(url, args.genesis.as_deref())?,
        None => audit_dir(&args.dir.context("give a folder or --from")?)?,
    };
    let commits: u64 = report.groups.iter().map(|group| group.height).sum();
    let records: u64 = report.groups.iter().map(|group| group.records).sum();
    println!(
        "{} groups, {commits} commits, {records} records, {} fills, {} open fills",
        report.groups.len(),
        report.fills,
        report.open_fills
    );
    for peer in &report.damaged {
        eprintln!("warning: part of peer {peer}'s history is damaged");
    }
    if !report.violations.is_empty() {
        let lines: Vec<_> = report.violations.iter().map(ToString::to_string).collect();
        anyhow::bail!("the audit failed:\n{}", lines.join("\n"));
    }
    println!("audit ok");
    Ok(())
}
