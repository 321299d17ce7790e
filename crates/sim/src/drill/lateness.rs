//! A hub that stalls or is overloaded is late, and nobody takes that for a partition. See journal 1530.

use super::hub::{HUB, Load, RATE, SPEED, TROUBLE, plan};
use super::*;
use harbourline_types::{Record, StoredCommit, codec};
use std::collections::BTreeMap;

#[derive(Debug, Default)]
struct Figures {
    filled: usize,
    /// The takers that got nothing, by what they were told, and when the last was sent, in ms after the trouble.
    failed: BTreeMap<String, (usize, u64)>,
    /// The longest wait of a taker from 3 s after the trouble on, in ms.
    wait_after: u64,
    longest_lock: u64,
    /// How often any book went down, and the fills that were appealed, each counted in each group.
    downs: usize,
    appeals: usize,
}

impl Figures {
    fn blames_nobody(&self) -> bool {
        let is_blamed = self.failed.contains_key(&Reason::GroupUnreachable.to_string());
        !is_blamed && (self.downs, self.appeals) == (0, 0)
    }

    fn count_takers(&mut self, world: &World) {
        for sent in world.sent.iter().filter(|sent| !sent.act.is_makers) {
            let (ended, outcome) = sent.ended.as_ref().expect("every action has ended");
            let told = match outcome {
                Outcome::Answered(it) if !it.fills.is_empty() => {
                    self.filled += 1;
                    if sent.at >= TROUBLE.end + 3 * SECOND {
                        self.wait_after = self.wait_after.max((ended - sent.at) / MILLISECOND);
                    }
                    continue;
                }
                Outcome::Answered(it) => it.refusal().map_or("nothing".into(), |it| it.to_string()),
                _ => "turned away".into(),
            };
            let (count, last) = self.failed.entry(told).or_default();
            (*count, *last) = (*count + 1, sent.at.saturating_sub(TROUBLE.end) / MILLISECOND);
        }
    }

    fn count_records(&mut self, world: &World, group: GroupId) {
        use harbourline_types::{PanelStep, book::Move};
        let histories =
            members(group).into_iter().map(|it| &world.processes[it.index()].disk.history);
        let commits = BTreeMap::from_iter(histories.flatten()).into_values();
        let commits = commits.filter_map(|bytes| codec::decode::<StoredCommit>(bytes).ok());
        for bytes in commits.flat_map(|commit| commit.records) {
            match codec::decode(&bytes) {
                Ok(Record::Filled(it)) => self.longest_lock = self.longest_lock.max(it.held_ms),
                Ok(Record::Aborted { held_ms, .. }) => {
                    self.longest_lock = self.longest_lock.max(held_ms)
                }
                Ok(Record::Ran(ran)) => {
                    self.downs += ran.moves.iter().filter(|it| matches!(it, Move::Down(_))).count()
                }
                Ok(Record::Sent(it)) if it.to == group => {
                    self.appeals += usize::from(it.message.panel_step() == Some(&PanelStep::Forget))
                }
                _ => {}
            }
        }
    }
}

/// In the trouble the hub has that `speed`. With none it stalls.
fn through(load: Load, speed: u64) -> Figures {
    let mut plan = plan(load);
    plan.faults
        .extend((speed == 0).then(|| (TROUBLE.start, TROUBLE.end, Fault::Pause(members(HUB)))));
    let mut world = World::new(&plan, false).unwrap();
    world.signatures = None;
    world.limit_processors(2 * SPEED);
    remembering_signatures(|| {
        let spans = [(SPEED, TROUBLE.start), (speed, TROUBLE.end), (SPEED, 60 * SECOND)];
        for (speed, until) in spans.into_iter().filter(|(speed, _)| *speed > 0) {
            world.limit_group(HUB, speed);
            world.run_until(until).unwrap();
        }
    });
    let mut figures = Figures::default();
    figures.count_takers(&world);
    (0..GROUPS).for_each(|group| figures.count_records(&world, GroupId(group)));
    figures
}

/// Runs `check` on each scene, as a seed, a rate, a multiple of it, a share of sweeps and the hub's speed.
fn check_each(scenes: &[(u64, u64, u64, f64, u64)], check: fn(&Figures) -> bool) {
    scenes.par_iter().for_each(|&(seed, rate, times, sweeps, speed)| {
        let load = Load { seed, rate, times, sweeps };
        let figures = through(load, speed);
        assert!(check(&figures), "{load:?} at {speed}: {figures:?}");
    });
}

#[test]
fn an_overload_puts_no_book_down_and_starts_no_appeal() {
    let scenes = [(0, RATE, 5, 0.0, SPEED), (0, RATE, 3, 0.2, SPEED)];
    check_each(&scenes, |it| it.blames_nobody() && it.longest_lock < 10_000);
}

/// About half of all seeds show it. See journal/bugs/overload-is-called-unreachable.md.
#[test]
#[should_panic(expected = "it is taken for absent")]
fn known_issue_a_hub_at_a_quarter_of_its_speed_is_taken_for_absent() {
    let run = |seed| through(Load { seed, rate: RATE, times: 1, sweeps: 0.0 }, SPEED / 4);
    let runs: Vec<_> = (0..6).into_par_iter().map(run).collect();
    assert!(runs.iter().all(|it| it.longest_lock < 10_000), "{runs:?}");
    assert!(runs.iter().all(Figures::blames_nobody), "it is taken for absent: {runs:?}");
}

/// Each of its five books goes down once, while it is silent.
#[test]
fn nobody_is_out_of_reach_from_three_seconds_after_a_stall_of_the_hub() {
    check_each(&[(0, RATE, 1, 0.0, 0), (0, RATE, 1, 0.2, 0)], |it| {
        let blamed = it.failed[&Reason::GroupUnreachable.to_string()];
        blamed.1 < 3_000 && it.downs == 5 && it.longest_lock < 10_000
    });
}

/// `SCENE="seed rate times sweeps speed"`, with the last two in percent.
#[test]
#[ignore = "prints a row of the tables in the journal"]
fn figures_of_a_scene() {
    let scene = std::env::var("SCENE").expect("SCENE names one");
    let numbers = Vec::from_iter(scene.split(' ').map(|it| it.parse::<u64>().unwrap()));
    let [seed, rate, times, sweeps, speed] = numbers[..] else { panic!("five numbers") };
    let load = Load { seed, rate, times, sweeps: sweeps as f64 / 100.0 };
    println!("{scene}: {:?}", through(load, SPEED * speed / 100));
}
