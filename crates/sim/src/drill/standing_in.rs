//! One member of the busiest group is slow, stops or lies, between three sites and on processors of limited
//! speed. See journal/1270-the-spare-stands-in.md.

use super::*;

/// In bytes a second. The load keeps the busiest members at work for three quarters of the time.
const SPEED: u64 = 550_000;
const LASTING: Micros = 12 * SECOND;
const VICTIM: PeerId = PeerId(1);

#[derive(Clone, Debug)]
enum Trouble {
    None,
    Halved,
    Other(Fault),
}

struct Run {
    /// Of the takers at other brokers that are sent from 2 s after it begins, and of those before.
    later: [u64; 3],
    onset: [u64; 3],
    unfilled: usize,
    /// How often the group's spare has taken over a route, and all other spares together.
    outs: [u64; 2],
}

fn run(speed: u64, seed: u64, trouble: &Trouble) -> Run {
    let conditions =
        Conditions { latency: 300, jitter: 1_000, sync_time: 1_000, checkpoint_bytes: 16 << 20 };
    let mut plan = Plan { distance: sites::even, ..Plan::idle(seed, GROUPS, conditions) };
    let ends = BEGINS + LASTING;
    plan.healed_at = ends;
    if let Trouble::Other(fault) = trouble {
        plan.faults.push((BEGINS, ends, fault.clone()));
    }
    add_trade(&mut plan, SECOND..ends, ORDER_GAP);
    let mut world = World::new(&plan, false).unwrap();
    world.limit_processors(speed);
    remembering_signatures(|| {
        world.run_until(BEGINS)?;
        world.halve_processor(VICTIM, matches!(trouble, Trouble::Halved));
        world.run_until(ends)?;
        world.halve_processor(VICTIM, false);
        world.run_until(ends + 30 * SECOND)
    })
    .unwrap();
    let mut outs = [0; 2];
    for process in &world.processes {
        let counters = process.peer.as_ref().unwrap().status().counters;
        outs[process.id.group().index().min(1)] += counters["routes_taken_over"];
    }
    let mut takers = takers_of(&world);
    let unfilled = takers.iter().filter(|taker| !taker.filled).count();
    takers.retain(|taker| taker.broker != VICTIM);
    let spans = [BEGINS..BEGINS + 2 * SECOND, BEGINS + 2 * SECOND..ends - SECOND];
    let [onset, later] = spans.map(|span| waits(sent_in(&takers, span)));
    Run { later, onset, unfilled, outs }
}

#[test]
fn g9_the_spare_stands_in_once_for_a_member_that_is_slow_or_paused_and_never_for_a_sound_one() {
    let troubles = [Trouble::None, Trouble::Halved, Trouble::Other(Fault::Pause(vec![VICTIM]))];
    let runs: Vec<_> = troubles.par_iter().map(|trouble| run(SPEED, 4, trouble)).collect();
    let counts = Vec::from_iter(runs.iter().map(|it| (it.unfilled, it.outs)));
    assert_eq!(counts, [(0, [0, 0]), (0, [1, 0]), (0, [1, 0])]);
    let medians = Vec::from_iter(runs.iter().map(|it| it.later[0]));
    assert!(medians.iter().all(|median| *median < 600), "{medians:?} ms");
}

fn troubles() -> Vec<Trouble> {
    use Lie::*;
    let lies = [Equivocate, Censor, Delay, Forge, Replay, Flood, NoParts, FalseParts, DropSeals];
    let faults = [
        Fault::Pause(vec![VICTIM]),
        Fault::Crash(vec![VICTIM], DiskFate::Kept),
        Fault::SlowDisk(VICTIM, 200 * MILLISECOND),
        Fault::SlowDisk(VICTIM, 60 * MILLISECOND),
        Fault::Slow(vec![VICTIM], 100 * MILLISECOND),
    ];
    let faults = faults.into_iter().chain(lies.map(|lie| Fault::Lie(VICTIM, lie)));
    [Trouble::None, Trouble::Halved].into_iter().chain(faults.map(Trouble::Other)).collect()
}

/// `cargo test -p harbourline-sim --lib -- --ignored --nocapture standing_in::figures`
#[test]
#[ignore = "prints the tables in the journal"]
fn figures() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (speed, seed) = (number("SPEED", SPEED), number("SEED", 4));
    let mut troubles = troubles();
    if let Ok(names) = std::env::var("ONLY") {
        troubles.retain(|it| names.split(',').any(|name| format!("{it:?}").contains(name)));
    }
    let runs: Vec<_> = troubles.par_iter().map(|trouble| run(speed, seed, trouble)).collect();
    for (trouble, Run { later, onset, unfilled, outs }) in troubles.iter().zip(runs) {
        println!(
            "{trouble:?}: onset {onset:?}, later {later:?}, {unfilled} unfilled, out {outs:?}"
        );
    }
}
