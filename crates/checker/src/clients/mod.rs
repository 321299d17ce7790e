//! The clients: they open accounts, trade for a while, and record all of it.

mod brokers;
mod cast;
mod closing;
mod contests;
mod edits;
mod flips;
mod guards;
pub mod joined;
mod ladder;
pub mod listed;
mod nibbles;
mod pen;
mod prying;
mod repeats;
mod scene;
mod schedule;
mod siege;
mod slips;
mod stops;
mod trading;

use crate::http::persist;
use crate::log::{Event, Log, now_ms, now_us};
use crate::signing::{Owners, Signer};
use crate::wire::{Asset, Key, Query};
use anyhow::Result;
use brokers::{Brokers, Signed};
use cast::{Cast, demo_trader, fund};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

/// How the clients trade.
#[derive(clap::Args, Clone)]
pub struct Load {
    /// Seed for the traders' choices, and for the faults of `run`
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long to trade
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Scenes a second. A scene has about 5 actions
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Funded traders
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u16).range(2..))]
    pub traders: u16,
    /// Traders who take without a pause, so that a fault of an instant hits a fill. A step of the clocks brings 12 or more
    #[arg(long, default_value_t = 0)]
    pub nibblers: u16,
    /// Also trade in the markets that `--listings` opens
    #[arg(skip)]
    pub in_listed: bool,
    /// The asset that `--joining` adds
    #[arg(skip)]
    pub newcomer: Option<Asset>,
    /// Trade in the markets between the first so many assets
    #[arg(long, default_value_t = 10)]
    pub groups: u16,
    /// Join a replay's network, with money from its first demo trader
    #[arg(long)]
    pub beside_replay: bool,
    /// Send no request again while it is at work, and have `run` found a network with no options
    #[arg(long)]
    pub plain: bool,
}

/// Runs `work` on every item, on `width` threads.
fn together<T: Sync>(items: &[T], width: usize, work: impl Fn(&T) + Sync) {
    let next = AtomicUsize::new(0);
    scope(|threads| {
        for _ in 0..width.min(items.len()) {
            threads.spawn(|| {
                while let Some(item) = items.get(next.fetch_add(1, Relaxed)) {
                    work(item);
                }
            });
        }
    });
}

/// Records a whole run against the network of the broker at `url`. `trouble` runs beside the trading, and is
/// given an account whose balances keep changing. Gives the accounts' keys.
pub fn record(
    url: &str,
    load: &Load,
    log: &Log,
    trouble: impl FnOnce(Key) + Send,
) -> Result<Owners> {
    let mut brokers = Brokers::discover(url, log)?;
    brokers.echoes = !load.plain;
    brokers.verifier.genesis.joining = load.newcomer.clone().map(Box::new);
    let funder = if load.beside_replay { demo_trader(&brokers, url)? } else { Signer::funder() };
    let cast = &Cast::new(&brokers, load)?;
    brokers.owners = cast.everyone().chain([&funder]).map(|one| (one.key, one.clone())).collect();
    let brokers = &brokers;
    let (genesis, accounts) =
        (brokers.genesis().clone(), cast.everyone().map(|one| one.key).collect());
    log.write(&Event::Start { genesis, accounts, funder: funder.key, alone: !load.beside_replay });
    read_balance(brokers, funder.key, &cast.groups)?;
    fund(brokers, cast, &funder, &cast.groups)?;
    eprintln!(
        "trading from {} for {} s, on network {:?}",
        now_us() / 1_000_000,
        load.seconds,
        brokers.verifier.network
    );
    let over = &AtomicBool::new(false);
    scope(|threads| {
        for &group in &cast.groups {
            threads.spawn(move || watch(brokers, group, over));
        }
        let until_ms = now_ms() + load.seconds * 1000;
        let in_joined = threads.spawn(move || {
            let Some(group) = cast.joining else { return Ok(()) };
            joined::await_group(brokers, group)?;
            threads.spawn(move || watch(brokers, group, over));
            joined::trade(brokers, cast, group, load.seed, until_ms)
        });
        schedule::trade(brokers, cast, load, || trouble(cast.traders[0].key));
        if let Err(error) = in_joined.join().expect("it does not panic") {
            log.write(&Event::Problem(format!("the new asset did not trade: {error:#}")));
        }
        over.store(true, Relaxed);
    });
    eprintln!("fetching the final state from {}", now_us() / 1_000_000);
    closing::close(brokers, cast);
    if !load.beside_replay {
        closing::fetch_chains(brokers, cast);
    }
    let last = read_balance(brokers, funder.key, &cast.groups_at_the_end());
    log.write(&last.map_or_else(|error| Event::Problem(format!("{error:#}")), |()| Event::End));
    Ok(brokers.owners.clone())
}

fn read_balance(brokers: &Brokers, account: Key, groups: &[u16]) -> Result<()> {
    let read = |group| brokers.read(group, Query::Balances(vec![account])).map(drop);
    groups.iter().try_for_each(|group| persist(60, || read(*group)))
}

/// Asks a group twice a second which fills are in doubt. A slow broker does not hold up the next question.
fn watch(brokers: &Brokers, group: u16, over: &AtomicBool) {
    scope(|threads| {
        while !over.load(Relaxed) {
            threads.spawn(|| drop(brokers.read(group, Query::Health)));
            sleep(Duration::from_millis(500));
        }
    });
}
