//! The clients: they open accounts, trade for a while, and record all of it.

mod brokers;
mod closing;
mod contests;
mod guards;
mod ladder;
mod nibbles;
mod repeats;
mod scenes;
mod siege;

pub use brokers::{Brokers, Http, Signed, persist};

use crate::log::{Event, Log, now_ms, now_us};
use crate::signing::Signer;
use crate::wire::{Action, Query, Record};
use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scenes::Scene;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

/// Atoms of each asset that each trader gets.
const STAKE: u64 = 100_000_000_000;
/// Scenes that may wait at once. Past this, new ones are left out.
const MOST_SCENES: usize = 600;
/// The time between contests, and between payments that are then repeated, whatever the rate of other scenes.
const BEAT: Duration = Duration::from_millis(300);
/// How many of the offers left resting are taken at the end, to show that they still fill.
const LAST_TAKES: usize = 200;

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
    /// Trade in the markets between the first so many assets
    #[arg(long, default_value_t = 10)]
    pub groups: u16,
    /// Join a replay's network, with money from its first demo trader
    #[arg(long)]
    pub beside_replay: bool,
}

/// Who trades, and where.
struct Cast {
    traders: Vec<Signer>,
    /// Accounts that hold only what a scene gives them.
    paupers: Vec<Signer>,
    /// Accounts whose sweeps are meant to fail.
    raiders: Vec<Signer>,
    /// The account that arms a dead man's switch.
    sentry: Signer,
    /// The market that is kept for sieges. A replay's network has none.
    quiet: Option<u16>,
    /// The same for ladders.
    ladder: Option<u16>,
    groups: Vec<u16>,
    /// Each market, with its middle price.
    markets: Vec<(u16, u64)>,
}

impl Cast {
    /// The accounts are new in each run, so that their histories hold nothing else.
    fn new(brokers: &Brokers, load: &Load) -> Result<Self> {
        let run = now_us();
        let signers =
            |kind, count| (0..count).map(|n| Signer::named(&format!("{run} {kind} {n}"))).collect();
        let groups = load.groups.min(brokers.genesis().assets.len() as u16);
        let mut markets = Vec::new();
        for (number, market) in (0..).zip(&brokers.genesis().markets) {
            if market.base.max(market.quote) < groups {
                markets.push((number, persist(180, || brokers.middle(number))?.unwrap_or(1000)));
            }
        }
        let last = brokers.genesis().markets.len() as u16 - 1;
        let mut keep =
            |number| markets.pop_if(|it| !load.beside_replay && it.0 == number).map(|it| it.0);
        let (quiet, ladder) = (keep(last), keep(last.wrapping_sub(1)));
        let raiders = signers("raider", if quiet.is_some() { 16 } else { 0 });
        ensure!(!markets.is_empty(), "the first {groups} assets have no market between them");
        let (traders, paupers) = (signers("trader", load.traders), signers("pauper", 8));
        let (sentry, groups) = (Signer::named(&format!("{run} sentry")), (0..groups).collect());
        Ok(Self { traders, paupers, raiders, sentry, quiet, ladder, groups, markets })
    }

    fn everyone(&self) -> impl Iterator<Item = &Signer> {
        self.traders.iter().chain(&self.paupers).chain(&self.raiders).chain([&self.sentry])
    }
}

/// Runs `work` on every item, on `width` threads.
pub(crate) fn together<T: Sync>(items: &[T], width: usize, work: impl Fn(&T) + Sync) {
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

/// Records a whole run against the network of the broker at `url`. `trouble` runs beside the trading.
pub fn record(url: &str, load: &Load, log: &Log, trouble: impl FnOnce() + Send) -> Result<()> {
    let brokers = &Brokers::discover(url, log)?;
    let funder = if load.beside_replay { demo_trader(brokers, url)? } else { Signer::funder() };
    let cast = &Cast::new(brokers, load)?;
    let (genesis, accounts) =
        (brokers.genesis().clone(), cast.everyone().map(|one| one.key).collect());
    log.write(&Event::Start { genesis, accounts, funder: funder.key, alone: !load.beside_replay });
    let read_funder = || {
        let read = |group: &u16| {
            persist(60, || brokers.read(*group, Query::Balances(vec![funder.key])).map(drop))
        };
        cast.groups.iter().try_for_each(read)
    };
    read_funder()?;
    fund(brokers, cast, &funder)?;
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
        trade(brokers, cast, load, trouble);
        over.store(true, Relaxed);
    });
    eprintln!("fetching the final state from {}", now_us() / 1_000_000);
    closing::close(brokers, cast);
    log.write(
        &read_funder().map_or_else(|error| Event::Problem(format!("{error:#}")), |()| Event::End),
    );
    Ok(())
}

fn demo_trader(brokers: &Brokers, url: &str) -> Result<Signer> {
    let text = persist(60, || brokers.http.text(&format!("{url}/v1/demo-traders"), None, 5))?;
    let mut json: serde_json::Value = serde_json::from_str(&text)?;
    let seed = json.pointer_mut("/traders/0/seed").context("the network has no demo trader")?;
    Ok(Signer::from_seed(serde_json::from_value(seed.take())?))
}

fn fund(brokers: &Brokers, cast: &Cast, funder: &Signer) -> Result<()> {
    let gifts: Vec<_> = cast
        .traders
        .iter()
        .chain(&cast.raiders)
        .chain([&cast.sentry])
        .flat_map(|one| cast.groups.iter().map(|group| (one.key, *group)))
        .collect();
    let failure = Mutex::new(Ok(()));
    together(&gifts, 64, |&(to, group)| {
        let give = || {
            brokers.post(&brokers.sign(
                funder.key,
                funder,
                group,
                Action::Transfer { to, amount: STAKE },
            ))
        };
        let given = persist(30, || match give() {
            Some(Record::Transferred { .. }) => Ok(()),
            other => bail!("funding in group {group} got {other:?}"),
        });
        if given.is_err() {
            *failure.lock().unwrap() = given;
        }
    });
    failure.into_inner().unwrap()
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

/// Plays ladders, safeguards, contests and repeats.
fn play_steady_scenes<'a>(mut scene: impl FnMut() -> Scene<'a>, until_ms: u64) {
    scope(|threads| {
        let (climber, sentry) = (scene(), scene());
        threads.spawn(move || climber.climb(until_ms));
        threads.spawn(move || sentry.try_guards(until_ms));
        while now_ms() < until_ms {
            let (rivals, nagger) = (scene(), scene());
            threads.spawn(|| rivals.contest());
            threads.spawn(move || nagger.nag(until_ms));
            sleep(BEAT);
        }
    });
}

/// Starts scenes on time, whatever became of earlier ones. Then takes some of the offers that they left.
fn trade(brokers: &Brokers, cast: &Cast, load: &Load, trouble: impl FnOnce() + Send) {
    let (left, playing) = (&Mutex::new(Vec::new()), &AtomicUsize::new(0));
    let scenes = |stream| {
        let mut seeds = ChaCha8Rng::seed_from_u64(load.seed);
        seeds.set_stream(stream);
        move || Scene { brokers, cast, left, rng: ChaCha8Rng::seed_from_u64(seeds.random()) }
    };
    // The steady scenes and the nibblers draw from their own streams, and change no other scene's choices.
    let (mut scene, steady) = (scenes(0), scenes(u64::MAX));
    let until_ms = now_ms() + load.seconds * 1000;
    scope(|threads| {
        threads.spawn(trouble);
        let besieger = scene();
        threads.spawn(move || besieger.besiege(until_ms));
        threads.spawn(move || play_steady_scenes(steady, until_ms));
        for nibbler in std::iter::repeat_with(scenes(u64::MAX - 1)).take(load.nibblers.into()) {
            threads.spawn(move || nibbler.nibble(until_ms));
        }
        let mut due = Instant::now();
        for _ in 0..load.seconds * u64::from(load.rate) {
            due += Duration::from_secs(1) / load.rate;
            sleep(due.saturating_duration_since(Instant::now()));
            let scene = scene();
            if playing.load(Relaxed) < MOST_SCENES {
                playing.fetch_add(1, Relaxed);
                threads.spawn(move || {
                    scene.play();
                    playing.fetch_sub(1, Relaxed);
                });
            }
        }
    });
    let (mut last, left) = (scene(), left.lock().unwrap().clone());
    let sample = left.iter().step_by(left.len() / LAST_TAKES + 1);
    let takes: Vec<_> = sample.map(|offer| (last.trader(), offer.take(1))).collect();
    together(&takes, LAST_TAKES, |(taker, take)| {
        drop(brokers.post(&last.sign(taker, take.clone())))
    });
}
