//! `harbourline-check`: see docs/checker.md.

use anyhow::{Context, Result};
use clap::Parser;
use harbourline_checker::clients::{self, Load};
use harbourline_checker::harness::{self, Plan, Severity};
use harbourline_checker::log::{self, Event, Log, Outage};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Checks Harbourline's promises from outside. For test networks only: anyone can derive its keys
#[derive(Parser)]
#[command(name = "harbourline-check")]
enum Command {
    /// Found a network on this machine, trade under seeded faults, and check the record
    Run {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        severity: Severity,
        #[arg(long, hide = true)]
        wired: bool,
    },
    /// Start or restart one host's share of a network, and leave it running
    Host {
        #[command(flatten)]
        plan: Plan,
        /// Every host's name or address, in the same order everywhere
        #[arg(long, value_delimiter = ',', required = true)]
        hosts: Vec<String>,
        /// This host's position in --hosts, from 0
        #[arg(long)]
        index: usize,
    },
    /// Trade on a running network, and write the record
    Record {
        /// Any broker's URL. The others are found from the genesis file
        #[arg(long)]
        broker: String,
        /// The file for the record
        #[arg(long)]
        out: PathBuf,
        #[command(flatten)]
        load: Load,
    },
    /// Hold a record against each promise. Exits 1 if one is broken
    Check {
        record: PathBuf,
        /// Unix seconds in which groups were down or cut off; all groups unless listed. Only time limits and calm times depend on it
        #[arg(long, value_name = "FROM..TO[:GROUP,...]", value_parser = outage)]
        outage: Vec<Outage>,
    },
    /// Print a record, one event or history entry a line
    Show { record: PathBuf },
}

fn outage(text: &str) -> Result<Outage> {
    let (times, groups) = text.split_once(':').unwrap_or((text, ""));
    let (from, to) = times.split_once("..").context("expected FROM..TO")?;
    let ms = |seconds: &str| seconds.parse::<f64>().map(|seconds| (seconds * 1000.0) as u64);
    let groups = groups.split_terminator(',').map(str::parse).collect::<Result<_, _>>()?;
    Ok(Outage { from_ms: ms(from)?, to_ms: ms(to)?, groups })
}

fn check(record: &Path, outages: Vec<Outage>) -> Result<bool> {
    let mut events = log::read(record)?;
    events.extend(outages.into_iter().map(Event::Outage));
    let report = harbourline_checker::check::check(&events)?;
    print!("{report}");
    Ok(report.passed())
}

fn show(record: &Path) -> Result<()> {
    let mut out = std::io::BufWriter::new(std::io::stdout().lock());
    for event in log::read(record)? {
        match event {
            Event::History { records, .. } | Event::Claims { records, .. } => {
                records.iter().try_for_each(|it| {
                    writeln!(out, "Final {:?} {} {:?}", it.at, it.time, it.record)
                })?;
            }
            Event::Steps(records) => {
                records.iter().try_for_each(|it| {
                    writeln!(out, "Step {:?} {} {:?}", it.at, it.time, it.record)
                })?;
            }
            Event::Signed(request) => {
                writeln!(
                    out,
                    "Signed {:?} {request:?}",
                    harbourline_checker::signing::action_id(&request)
                )?;
            }
            Event::Chain { group, links, newcomers } => {
                writeln!(out, "Chain {group} to {:?} {newcomers:?}", links.last())?;
            }
            event => writeln!(out, "{event:?}")?,
        }
    }
    Ok(out.flush()?)
}

/// Says whether every promise held.
fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Run { mut plan, load, severity, wired } => {
            plan.options = plan.options.or((!load.plain).then_some(load.seed));
            if !severity.calm && !wired {
                harness::enter_namespaces()?;
            }
            let record = plan.dir.join("record");
            harness::run(plan, load, &record, severity, wired)?;
            check(&record, Vec::new())
        }
        Command::Host { plan, hosts, index } => harness::host(plan, hosts, index).map(|()| true),
        Command::Record { broker, out, load } => {
            clients::record(broker.trim_end_matches('/'), &load, &Log::create(&out)?, |_| {})
                .map(|_| true)
        }
        Command::Check { record, outage } => check(&record, outage),
        Command::Show { record } => show(&record).map(|()| true),
    }
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(true) => return ExitCode::SUCCESS,
        Ok(false) => eprintln!("Error: a promise is broken"),
        Err(error) => eprintln!("Error: {error:#}"),
    }
    ExitCode::FAILURE
}
