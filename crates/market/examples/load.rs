//! Times the ledger alone on a generated trace, with each group run as one process.
//!
//!     cargo run --release -p harbourline-market --example load -- assets=60,rate=40000,seconds=20
//!
//! Groups commit every 20 ms, and every input travels for 5 to 25 ms of made-up time. A second
//! argument multiplies those times, and a third adds so many milliseconds to each trip. With a fourth, one
//! cancel in so many becomes a replacement. A fifth is a delay for cancels, in place of the fence.
//! To count instructions, run it under callgrind with
//! `--toggle-collect='*Group::apply'`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/harness/mod.rs"]
mod harness;

use harbourline_market::Exchange;
use harbourline_trace::{WARMUP, generate::Generator};
use harbourline_types::{ActionId, FENCED, Machine, Millis, Record};
use harness::{Conditions, Group, Net, Player};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Snapshots are taken this often, and held until the next, as the worst case for copy-on-write.
const SNAPSHOT_EVERY_MS: Millis = 5_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let spec = std::env::args().nth(1).unwrap_or_default().parse()?;
    let mut generator = Generator::new(&spec)?;
    let slow: Millis = std::env::args().nth(2).map_or(Ok(1), |factor| factor.parse())?;
    let lag: Millis = std::env::args().nth(3).map_or(Ok(0), |lag| lag.parse())?;
    let (commit_ms, delay_ms) = (20 * slow, (5 * slow + lag, 25 * slow + lag));
    let conditions =
        Conditions { commit_ms, delay_ms, seats: 4, history: false, ..Conditions::CALM };
    let mut setup = generator.setup().clone();
    let delay = std::env::args().nth(5).map_or(Ok(FENCED), |delay| delay.parse())?;
    setup.markets.iter_mut().for_each(|it| it.cancel_delay_ms = (delay > 0).then_some(delay));
    let mut player = Player::new(&setup, conditions, 1);
    player.replaces_every = std::env::args().nth(4).map_or(Ok(0), |every| every.parse())?;
    let mut sent = BTreeMap::<_, Vec<_>>::new();
    let (mut began, mut frozen) = (None, (0, Vec::new()));
    let mut all = 0;
    for line in &mut generator {
        all += 1;
        let (Some(id), net) = (player.play(&line), &mut player.net) else { continue };
        let Some(tag) = line.tag.filter(|tag| **tag != *WARMUP) else { continue };
        let kind = if player.replacements.contains(&id) { ", replacing" } else { "" };
        sent.entry((tag, kind)).or_default().push((id, net.now));
        began.get_or_insert_with(|| {
            net.groups
                .iter_mut()
                .for_each(|group| (group.applied, group.actions) = (Vec::new(), 0));
            (net.messages, net.extracts, net.claims) = (0, 0, 0);
            net.now
        });
        if net.now >= frozen.0 {
            let snapshots = net.groups.iter().map(|group| group.exchange.snapshot());
            frozen = (net.now + SNAPSHOT_EVERY_MS, snapshots.collect());
        }
    }
    let net = &mut player.net;
    let seconds = (net.now - began.ok_or("the trace has no tagged load")?) as f64 / 1000.0;
    net.run_for(5_000);
    println!("fills: {} of the instant exchange's {}", net.trades, generator.instant_fills());
    println!("messages between groups: {}", net.messages);
    println!("actions in all, the warm-up's included: {all}");
    println!("extracts that carried them: {}", net.extracts);
    println!("fills opened: {}", net.claims);
    sent.iter().for_each(|((tag, kind), sent)| report_waits(net, &format!("{tag}{kind}"), sent));
    let busiest = net.groups.iter_mut().max_by_key(|group| group.actions).ok_or("no groups")?;
    report_speed(busiest, seconds);
    report_size(busiest)
}

fn report_waits(net: &Net, tag: &str, sent: &[(ActionId, Millis)]) {
    let answers: Vec<_> =
        sent.iter().filter_map(|(id, at)| Some((net.answers.get(id)?, at))).collect();
    if answers.len() < sent.len() {
        println!("{tag}: {} actions were dropped from a full backlog", sent.len() - answers.len());
    }
    let mut waits = Vec::from_iter(answers.iter().map(|((answered, _), at)| answered - *at));
    waits.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| waits.get(waits.len() * percent / 100).unwrap_or(&0));
    println!("{tag}: {} actions, answered in {p50} ms at p50 and {p99} ms at p99", waits.len());
    let mut refusals = BTreeMap::<_, u64>::new();
    for ((_, answer), _) in answers {
        if let Record::Refused { reason, .. } = answer {
            *refusals.entry(format!("{reason:?}")).or_default() += 1;
        }
    }
    refusals.iter().for_each(|(reason, count)| println!("  {count} refused as {reason}"));
}

fn report_speed(group: &mut Group, seconds: f64) {
    group.applied.sort_unstable();
    let (commits, busy) = (&group.applied, group.applied.iter().sum::<Duration>().as_secs_f64());
    let [p50, p99, most] =
        [50, 99, 100].map(|percent| commits[(commits.len() - 1) * percent / 100]);
    let actions = group.actions as f64;
    println!(
        "busiest group: {:.0} actions/s on {:.1}% of a core",
        actions / seconds,
        busy / seconds * 100.0
    );
    println!("  {:.2} us an action, its fills included", busy / actions * 1e6);
    println!("  a commit takes {p50:.2?} at p50, {p99:.2?} at p99 and {most:.2?} at most");
}

/// Resident memory in megabytes, where the system says.
fn resident() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? / 1000)
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, before) = (Instant::now(), resident());
    let result = work();
    let grown = resident().zip(before).map_or(0, |(after, before)| after.saturating_sub(before));
    println!("  {what}: {:.2?}, {grown} MB", began.elapsed());
    result
}

fn report_size(group: &Group) -> Result<(), Box<dyn std::error::Error>> {
    println!("  {:?}", group.exchange.counts());
    let _fresh = timed("start at genesis", || Exchange::new(&group.origin));
    let frozen = timed("freeze", || group.exchange.snapshot());
    let chunks: Vec<_> = timed("encode", || frozen.collect());
    println!(
        "  snapshot: {} MB",
        chunks.iter().map(|chunk| chunk.len()).sum::<usize>() / 1_000_000
    );
    timed("restore", || Exchange::restore(&group.origin, &chunks))?;
    Ok(())
}
