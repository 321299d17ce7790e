//! Runs real peers for the clients to trade with: all on this machine with faults, or one host's share.

mod disputes;
mod faults;
mod handovers;
mod layout;
mod options;
mod peers;
mod stalls;
mod wiring;

pub use faults::Severity;
pub use layout::Plan;

use crate::clients::{self, Load};
use crate::log::{Event, Log, now_ms};
use anyhow::{Context, Result, ensure};
use layout::Layout;
use std::os::unix::process::CommandExt;
use std::{fs, path::Path, process::Command, thread::sleep, time::Duration};

/// Replaces this process with the same command and `--wired`, in namespaces of its own.
/// It returns only if this user may not make them.
pub fn enter_namespaces() -> Result<()> {
    if let Err(error) = layout::run(Command::new("unshare").args(wiring::UNSHARE).arg("true")) {
        eprintln!("SKIPPING PARTITIONS: they need root's right to make namespaces ({error:#})");
        return Ok(());
    }
    let mut again = Command::new("unshare");
    again
        .args(wiring::UNSHARE)
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .arg("--wired");
    Err(again.exec().into())
}

/// Founds a network, trades on it, and writes the record.
pub fn run(
    plan: Plan,
    mut load: Load,
    record: &Path,
    severity: Severity,
    wired: bool,
) -> Result<()> {
    ensure!(
        !plan.dir.join("genesis.json").exists(),
        "{} holds a network already",
        plan.dir.display()
    );
    severity.prepare(&mut load, wired, &plan)?;
    let count = plan.peers();
    let hosts = if wired {
        ensure!(std::process::id() == 1, "--wired is only for the checker's own namespaces");
        wiring::build(count).context("partitions need the `ip` program of iproute2")?;
        (0..count).map(wiring::address).collect()
    } else {
        vec!["127.0.0.1".to_owned()]
    };
    let peers = &peers::Peers::launch(Layout::new(plan, hosts), wired, severity.delay_ms)?;
    load.newcomer = peers.layout.newcomer()?;
    let log = &Log::create(record)?;
    let harry = |busy_account| {
        if !severity.calm {
            faults::Trouble {
                peers,
                log,
                severity,
                busy_account,
                seed: load.seed,
                until_ms: now_ms() + load.seconds * 1000,
            }
            .make();
        }
    };
    let trade = || clients::record(&peers.layout.url(0), &load, log, harry);
    let owners = stalls::watch(&peers.layout.plan.dir, log, trade)?;
    disputes::prove(&peers.layout, &owners, &crate::log::read(record)?, log)?;
    let audit = peers.layout.audit().err();
    for error in audit.into_iter().chain((0..count).filter_map(|peer| peers.kill(peer).err())) {
        log.write(&Event::Problem(error.to_string()));
    }
    Ok(())
}

/// Starts this host's peers on their disks, and leaves them running.
pub fn host(plan: Plan, hosts: Vec<String>, index: usize) -> Result<()> {
    ensure!(
        hosts.len() >= 4 && index < hosts.len(),
        "give 4 hosts or more, and an index among them"
    );
    ensure!(!plan.joining, "only `run` has an asset join");
    let own: Vec<_> = (index..plan.peers()).step_by(hosts.len()).collect();
    let layout = Layout::new(plan, hosts);
    layout.found(&own)?;
    // A power cut must not take the folders that hold the peers' data.
    rustix::fs::syncfs(fs::File::open(&layout.plan.dir)?)?;
    let start = |peer: &usize| Ok(layout.node(layout.holder(*peer), &[])?.spawn()?);
    let children = own.iter().map(start).collect::<Result<Vec<_>>>()?;
    // Time for a peer to find that its port or its disk is taken.
    sleep(Duration::from_millis(500));
    let mut stopped = Vec::new();
    for (peer, mut child) in own.into_iter().zip(children) {
        match child.try_wait()? {
            None => println!("peer {peer} is process {}, at {}", child.id(), layout.url(peer)),
            Some(_) => stopped.push(layout.folder(peer).join("node.log")),
        }
    }
    ensure!(stopped.is_empty(), "some peers were running already, or failed: see {stopped:?}");
    Ok(())
}
