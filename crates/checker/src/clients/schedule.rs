//! When each scene is played.

use super::scene::Scene;
use super::{Brokers, Cast, Load, together};
use crate::log::now_ms;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

/// Scenes that may wait at once. Past this, new ones are left out.
const MOST_SCENES: usize = 600;
/// The time between contests, and between payments that are then repeated, whatever the rate of other scenes.
const BEAT: Duration = Duration::from_millis(300);
/// How many of the offers left resting are taken at the end, to show that they still fill.
const LAST_TAKES: usize = 200;
/// How many pry at once, in a private network.
const PRIERS: usize = 6;
/// How many trade at once in the markets that come and go.
const IN_LISTED: usize = 4;

/// Plays flips, stops and slips.
fn play_hasty_scenes<'a>(cast: &Cast, mut scene: impl FnMut() -> Scene<'a>, until_ms: u64) {
    scope(|threads| {
        for flipper in &cast.flippers {
            let scene = scene();
            threads.spawn(move || scene.keep_flipping(flipper, until_ms));
        }
        for bot in &cast.bots {
            let scene = scene();
            threads.spawn(move || scene.keep_stopping(bot, until_ms));
        }
        while now_ms() < until_ms {
            let mut retrier = scene();
            threads.spawn(move || retrier.retry(until_ms));
            for play in [Scene::edit, Scene::pay_nobody] {
                let mut scene = scene();
                threads.spawn(move || play(&mut scene));
            }
            sleep(BEAT);
        }
    });
}

/// Plays ladders, safeguards, contests and repeats.
fn play_steady_scenes<'a>(mut scene: impl FnMut() -> Scene<'a>, until_ms: u64) {
    scope(|threads| {
        let (climber, sentry, desk) = (scene(), scene(), scene());
        threads.spawn(move || climber.climb(until_ms));
        threads.spawn(move || sentry.try_guards(until_ms));
        threads.spawn(move || desk.lose_sessions(until_ms));
        while now_ms() < until_ms {
            let (rivals, nagger) = (scene(), scene());
            threads.spawn(|| rivals.contest());
            threads.spawn(move || nagger.nag(until_ms));
            sleep(BEAT);
        }
    });
}

/// Starts scenes on time, whatever became of earlier ones. Then takes some of the offers that they left.
pub fn trade(brokers: &Brokers, cast: &Cast, load: &Load, trouble: impl FnOnce() + Send) {
    let (left, playing) = (&Mutex::new(Vec::new()), &AtomicUsize::new(0));
    let scenes = |stream| {
        let mut seeds = ChaCha8Rng::seed_from_u64(load.seed);
        seeds.set_stream(stream);
        move || Scene { brokers, cast, left, rng: ChaCha8Rng::seed_from_u64(seeds.random()) }
    };
    // The steady and hasty scenes and the nibblers draw from their own streams, and change no other scene's choices.
    let (mut scene, steady) = (scenes(0), scenes(u64::MAX));
    let until_ms = now_ms() + load.seconds * 1000;
    scope(|threads| {
        threads.spawn(trouble);
        let besieger = scene();
        threads.spawn(move || besieger.besiege(until_ms));
        threads.spawn(move || play_steady_scenes(steady, until_ms));
        let mut heat = scenes(u64::MAX - 3);
        threads.spawn(move || {
            while now_ms() < until_ms {
                heat().dead_heat();
                sleep(BEAT / 3);
            }
        });
        let mut lapse = scenes(u64::MAX - 6);
        threads.spawn(move || {
            while now_ms() < until_ms {
                lapse().let_lapse();
                sleep(2 * BEAT);
            }
        });
        let mut maker = scenes(u64::MAX - 7);
        threads.spawn(move || {
            while now_ms() < until_ms {
                let maker = maker();
                threads.spawn(move || maker.requote());
                sleep(BEAT);
            }
        });
        threads.spawn(move || play_hasty_scenes(cast, scenes(u64::MAX - 2), until_ms));
        for nibbler in std::iter::repeat_with(scenes(u64::MAX - 1)).take(load.nibblers.into()) {
            threads.spawn(move || nibbler.nibble(until_ms));
        }
        if load.in_listed {
            for scene in std::iter::repeat_with(scenes(u64::MAX - 5)).take(IN_LISTED) {
                threads.spawn(move || scene.trade_listed(until_ms));
            }
        }
        if !brokers.genesis().test_network {
            for (prier, host) in
                std::iter::repeat_with(scenes(u64::MAX - 4)).zip(&cast.traders).take(PRIERS)
            {
                threads.spawn(move || prier.keep_prying(host, until_ms));
            }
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
