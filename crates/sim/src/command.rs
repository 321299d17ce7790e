//! `harbourline sim`.

use crate::{Fairness, Kind, simulate, simulate_plain, simulate_private, simulate_sites};
use anyhow::{bail, ensure};
use harbourline_console::println;
use std::{
    cell::Cell,
    collections::BTreeMap,
    num::NonZero,
    ops::Range,
    panic,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Instant,
};

/// Run the deterministic simulation for each seed.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A..B runs seeds A to B-1; A..=B includes B; a single number runs that seed.
    #[arg(long)]
    pub seeds: Seeds,
    /// Draw only these kinds of fault, to search one mix of them harder.
    #[arg(long, value_delimiter = ',', value_name = "KIND,..")]
    pub only: Vec<Kind>,
    /// Leave every option of the network, its markets and its clients at its default.
    #[arg(long)]
    pub plain: bool,
    /// Keep accounts private in every seed, also in those with members that lie.
    #[arg(long, conflicts_with = "plain")]
    pub private: bool,
    /// Spread each group over three sites, 40 ms apart.
    #[arg(long, conflicts_with_all = ["plain", "private"])]
    pub sites: bool,
    /// Race a trader against members that also trade, and print its fills against each.
    #[arg(long, conflicts_with_all = ["only", "counts", "plain", "private", "sites"])]
    pub fairness: bool,
    /// Seeds to run at once. The default is one for each core.
    #[arg(long)]
    pub jobs: Option<NonZero<usize>>,
    /// Go on after a seed fails.
    #[arg(long)]
    pub keep_going: bool,
    /// Print each seed's plan, answers and history.
    #[arg(long)]
    pub verbose: bool,
    /// Print how often each fault, answer and rare path came up.
    #[arg(long)]
    pub counts: bool,
}

/// One or more seeds.
#[derive(Clone, Debug)]
pub struct Seeds(pub Range<u64>);

impl std::str::FromStr for Seeds {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Seeds, Self::Err> {
        let number = |text: &str| text.trim().parse::<u64>().ok();
        let (first, end) = match text.split_once("..") {
            Some((first, end)) => match end.strip_prefix('=') {
                Some(last) => (first, number(last).and_then(|last| last.checked_add(1))),
                None => (first, number(end)),
            },
            None => (text, number(text).and_then(|only| only.checked_add(1))),
        };
        let range = number(first).zip(end).map(|(first, end)| first..end);
        range.filter(|range| !range.is_empty()).map(Seeds).ok_or("expected A..B with A below B")
    }
}

thread_local! {
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Default)]
struct Totals {
    passed: u64,
    failed: Vec<u64>,
    counts: BTreeMap<String, u64>,
    fairness: Fairness,
}

/// Runs the seeds, and fails if one does.
pub fn run(args: Args) -> anyhow::Result<()> {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if let Some(seed) = RUNNING.get() {
            println!("seed {seed} failed: {info}");
        }
        report_panic(info);
        std::process::exit(1);
    }));
    let (started, taken, totals) = (Instant::now(), AtomicU64::new(0), Mutex::default());
    let jobs = args.jobs.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    // A pool of one thread keeps each seed's audit on the thread that ran it.
    let pools = (0..jobs).map(|_| rayon::ThreadPoolBuilder::new().num_threads(1).build());
    let pools = pools.collect::<Result<Vec<_>, _>>()?;
    thread::scope(|scope| {
        for pool in &pools {
            scope.spawn(|| pool.install(|| work(&args, &taken, &totals)));
        }
    });
    let totals = totals.into_inner().expect("a panic exits");
    let Totals { passed, mut failed, counts, fairness } = totals;
    if args.fairness {
        println!("{fairness}");
    }
    for (name, count) in counts.iter().filter(|_| args.counts) {
        println!("{count:>12} {name}");
    }
    println!("{passed} seeds passed in {:.1} s", started.elapsed().as_secs_f64());
    failed.sort_unstable();
    if let Some(first) = failed.first() {
        let same = if args.only.is_empty() { "" } else { " and the same --only" };
        let same =
            if args.plain || args.private || args.sites { " and the same flags" } else { same };
        let same = if args.fairness { " --fairness" } else { same };
        bail!(
            "{} failed; see the first with: harbourline sim --seeds {first} --verbose{same}",
            failed.len()
        );
    }
    let unfair = fairness.unfair();
    ensure!(
        unfair.is_empty(),
        "the victim did worse than the manual allows: {}",
        unfair.join("; ")
    );
    Ok(())
}

fn work(args: &Args, taken: &AtomicU64, totals: &Mutex<Totals>) {
    while let Some(seed) = args.seeds.0.clone().nth(taken.fetch_add(1, Relaxed) as usize) {
        RUNNING.set(Some(seed));
        let result = if args.fairness {
            Fairness::of(seed, args.verbose).map(|scores| (BTreeMap::new(), scores))
        } else {
            let simulate = match (args.plain, args.private) {
                (true, _) => simulate_plain,
                (_, true) => simulate_private,
                _ if args.sites => simulate_sites,
                _ => simulate,
            };
            simulate(seed, &args.only, args.verbose).map(|run| (run.counts, Fairness::default()))
        };
        let mut totals = totals.lock().expect("a panic exits");
        match result {
            Ok((counts, scores)) => {
                scores.unfair().iter().for_each(|row| println!("seed {seed}: {row}"));
                totals.fairness.add(&scores);
                totals.passed += 1;
                for (name, count) in counts {
                    *totals.counts.entry(name).or_default() += count;
                }
            }
            Err(error) => {
                println!("seed {seed} failed: {error:#}");
                totals.failed.push(seed);
            }
        }
        if !args.keep_going && !totals.failed.is_empty() {
            return;
        }
    }
}
