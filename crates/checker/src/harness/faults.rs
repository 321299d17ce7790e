//! Seeded faults. Each group has one faulty member at a time, and on top of that whole groups fail.

use super::clocks::{self, Step};
use super::{peers::Peers, wiring::Cut};
use crate::log::{Event, Log, Outage, now_ms};
use anyhow::Result;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use serde_json::json;
use std::{sync::Mutex, thread, time::Duration};

/// Longer than the 10 s of the promise, so that a fill which waits for the healing is caught.
const LONG: Duration = Duration::from_secs(13);
/// The time before each fault of whole groups.
const LEAD: Duration = Duration::from_secs(3);
const LIES: [&str; 7] = ["equivocate", "censor", "delay", "forge", "replay", "stale-book", "flood"];

#[derive(Clone, Copy, Debug)]
enum OfMember {
    Kill,
    Pause,
    LostDisk,
    OldDisk,
    ClockJump,
    Lie(&'static str),
    Cut,
    OneWayCut,
    PartialCut,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum OfGroup {
    GroupCut,
    OneWayGroupCut,
    GroupHalved,
    TwoGroupsParted,
    GroupKilled,
    AllKilled,
    GroupFaded,
    GroupClocksBack,
    AllClocksBack,
    GroupClocksAhead,
    AllClocksAhead,
    AllClocksAheadForGood,
}

impl OfGroup {
    pub fn cuts_routes(self) -> bool {
        use OfGroup::*;
        matches!(self, GroupCut | OneWayGroupCut | GroupHalved | TwoGroupsParted)
    }

    fn hits_all(self) -> bool {
        use OfGroup::*;
        matches!(self, AllKilled | AllClocksBack | AllClocksAhead | AllClocksAheadForGood)
    }

    /// What it does to the clocks. Such a fault comes only when asked for, and alone, since it is judged in calm times.
    fn step(self) -> Option<Step> {
        match self {
            Self::GroupClocksBack | Self::AllClocksBack => Some(Step::Back),
            Self::GroupClocksAhead | Self::AllClocksAhead => Some(Step::Ahead),
            Self::AllClocksAheadForGood => Some(Step::AheadForGood),
            _ => None,
        }
    }
}

/// Deals every card once, in a random order, before any comes again.
fn deal<T: Copy>(cards: Vec<T>, mut rng: ChaCha8Rng) -> impl Iterator<Item = T> {
    let shuffled = move || {
        let mut deck = cards.clone();
        deck.shuffle(&mut rng);
        deck
    };
    std::iter::repeat_with(shuffled).flatten()
}

fn members(group: usize) -> Vec<usize> {
    (4 * group..4 * group + 4).collect()
}

/// Which faults a run has.
#[derive(clap::Args, Clone, Copy)]
pub struct Severity {
    /// Apply no faults
    #[arg(long)]
    pub calm: bool,
    /// Only one member of each group ever lies or loses its disk. Without this, members take turns
    #[arg(long, conflicts_with = "calm")]
    pub one_liar: bool,
    /// Fail whole groups in this way only. A step of the clocks comes with no other fault
    #[arg(long, conflicts_with = "calm")]
    pub group_fault: Option<OfGroup>,
}

impl Severity {
    pub fn steps_clocks(self) -> bool {
        self.group_fault.and_then(OfGroup::step).is_some()
    }
}

/// Applies faults until a set time.
pub struct Trouble<'a> {
    pub peers: &'a Peers,
    pub log: &'a Log,
    pub seed: u64,
    pub until_ms: u64,
    pub severity: Severity,
}

impl Trouble<'_> {
    /// Returns once the last fault is undone.
    pub fn make(&self) {
        use OfMember::*;
        if let Some(kind) = self.severity.group_fault
            && let Some(step) = kind.step()
        {
            return self.harry_clocks(kind, step);
        }
        let mut kinds = vec![Kill, Kill, Pause, LostDisk, OldDisk, ClockJump];
        kinds.extend(LIES.map(Lie));
        if self.peers.wired {
            kinds.extend([Cut, OneWayCut, PartialCut]);
        }
        let deck = &Mutex::new(deal(kinds, self.rng(0)));
        thread::scope(|threads| {
            for group in 0..self.groups() {
                threads.spawn(move || {
                    self.harry_members(group, || {
                        deck.lock().unwrap().next().expect("it is endless")
                    })
                });
            }
            self.harry_groups();
        });
    }

    fn groups(&self) -> usize {
        self.peers.layout.plan.assets.into()
    }

    fn rng(&self, stream: usize) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(stream as u64 + 1);
        rng
    }

    fn all_but(&self, some: &[usize]) -> Vec<usize> {
        (0..4 * self.groups()).filter(|peer| !some.contains(peer)).collect()
    }

    /// Logs a fault, and says whether the network came out of it.
    fn note(&self, kind: String, peers: Vec<usize>, from_ms: u64, result: Result<()>) -> bool {
        let problem = result.as_ref().err().map(|error| format!("{error:#}"));
        self.log.write(&Event::Fault { kind, peers, from_ms, to_ms: now_ms(), problem });
        result.is_ok()
    }

    fn cut(&self, cut: &Cut, layer: usize, length: Duration) -> Result<()> {
        cut.route("add", layer)?;
        thread::sleep(length);
        cut.route("del", layer)
    }

    fn harry_members(&self, group: usize, draw: impl Fn() -> OfMember) {
        let mut rng = self.rng(group + 3);
        let mut seats = members(group);
        seats.shuffle(&mut rng);
        loop {
            thread::sleep(Duration::from_millis(rng.random_range(1000..3000)));
            if now_ms() >= self.until_ms {
                return;
            }
            let (kind, from_ms) = (draw(), now_ms());
            // A new disk does not fetch old history. Two seats keep theirs, so every quorum has one that does.
            let choice = if matches!(kind, OfMember::LostDisk | OfMember::OldDisk) { 2 } else { 4 };
            let drawn = rng.random_range(0..choice);
            let fixed = self.severity.one_liar
                && matches!(kind, OfMember::Lie(_) | OfMember::LostDisk | OfMember::OldDisk);
            let peer = seats[if fixed { 0 } else { drawn }];
            let result =
                self.hit_member(kind, peer, &mut rng).and_then(|()| self.peers.await_ready(peer));
            if !self.note(format!("{kind:?}"), vec![peer], from_ms, result) {
                return;
            }
        }
    }

    fn hit_member(&self, kind: OfMember, peer: usize, rng: &mut ChaCha8Rng) -> Result<()> {
        let (peers, length) = (self.peers, Duration::from_millis(rng.random_range(500..7000)));
        let mut others = self.all_but(&[peer]);
        match kind {
            OfMember::Kill | OfMember::LostDisk | OfMember::OldDisk => {
                self.restart(kind, peer, length / 2)
            }
            OfMember::Pause => {
                peers.signal(peer, Signal::STOP)?;
                thread::sleep(length);
                peers.signal(peer, Signal::CONT)
            }
            OfMember::ClockJump => {
                peers.set_clock(peer, rng.random_range(-600_000i32..600_000).into())?;
                thread::sleep(length);
                peers.set_clock(peer, 0)
            }
            OfMember::Lie(how) => {
                peers.inject(peer, &json!({"lie": how}))?;
                thread::sleep(length);
                peers.inject(peer, &json!({"lie": null}))
            }
            OfMember::Cut => self.cut(&Cut::between(vec![peer], others), peer, length),
            OfMember::OneWayCut if rng.random() => {
                self.cut(&Cut(vec![(vec![peer], others)]), peer, length)
            }
            OfMember::OneWayCut => self.cut(&Cut(vec![(others, vec![peer])]), peer, length),
            OfMember::PartialCut => {
                others.retain(|_| rng.random());
                self.cut(&Cut::between(vec![peer], others), peer, length)
            }
        }
    }

    fn restart(&self, kind: OfMember, peer: usize, down: Duration) -> Result<()> {
        if matches!(kind, OfMember::OldDisk) {
            self.peers.back_up(peer)?;
            thread::sleep(Duration::from_secs(5));
        }
        self.peers.kill(peer)?;
        if !matches!(kind, OfMember::Kill) {
            self.peers.lose_disk(peer)?;
        }
        thread::sleep(down);
        self.peers.start(peer)
    }

    fn harry_groups(&self) {
        let mut kinds = <OfGroup as clap::ValueEnum>::value_variants().to_vec();
        kinds.retain(|kind| kind.step().is_none() && (self.peers.wired || !kind.cuts_routes()));
        let kinds = self.severity.group_fault.map_or(kinds, |kind| vec![kind]);
        let mut rng = self.rng(1);
        for kind in deal(kinds, self.rng(2)) {
            thread::sleep(LEAD);
            if now_ms() >= self.until_ms || !self.fail_group(kind, &mut rng) {
                return;
            }
            // The promise gives the groups 10 s to recover.
            thread::sleep(Duration::from_secs(8));
        }
    }

    /// Steps the clocks for as long as a whole calm fits after each step.
    fn harry_clocks(&self, kind: OfGroup, step: Step) {
        let mut rng = self.rng(1);
        thread::sleep(LEAD);
        while now_ms() + clocks::EPISODE_MS <= self.until_ms
            && self.fail_group(kind, &mut rng)
            && step != Step::AheadForGood
        {
            thread::sleep(clocks::CALM);
        }
    }

    /// Applies a fault to a random group or to all, logs it, and says whether the network came out of it.
    fn fail_group(&self, kind: OfGroup, rng: &mut ChaCha8Rng) -> bool {
        let (group, from_ms) = (rng.random_range(0..self.groups()), now_ms());
        let (hit, groups) = match kind.hits_all() {
            true => (self.all_but(&[]), Vec::new()),
            false => (members(group), vec![group as u16]),
        };
        let result = match kind.step() {
            Some(step) => step.take(self.peers, &hit, self.log, rng),
            None => self.hit_group(kind, group, rng),
        };
        // Two groups that are parted still reach a panel, so they have no excuse.
        if !matches!(kind, OfGroup::TwoGroupsParted) {
            self.log.write(&Event::Outage(Outage { from_ms, to_ms: now_ms(), groups }));
        }
        self.note(format!("{kind:?}"), hit, from_ms, result)
    }

    fn hit_group(&self, kind: OfGroup, group: usize, rng: &mut ChaCha8Rng) -> Result<()> {
        let (own, others) = (members(group), self.all_but(&members(group)));
        let cut = match kind {
            OfGroup::GroupKilled => return self.black_out(&own, LONG),
            OfGroup::AllKilled => {
                return self.black_out(&self.all_but(&[]), Duration::from_secs(2));
            }
            OfGroup::GroupFaded => return (0..2).try_for_each(|_| self.fade(group, rng)),
            OfGroup::GroupCut => Cut::between(own, others),
            OfGroup::OneWayGroupCut => Cut(vec![(own, others)]),
            OfGroup::GroupHalved => Cut::between(own[..2].to_vec(), self.all_but(&own[..2])),
            OfGroup::TwoGroupsParted => Cut::between(members(0), members(group.max(1))),
            _ => unreachable!("{kind:?} is a step of the clocks"),
        };
        self.cut(&cut, 4 * self.groups(), LONG)
    }

    /// Kills whole groups, and notes those that will start from checkpoints.
    fn black_out(&self, peers: &[usize], down: Duration) -> Result<()> {
        self.peers.black_out(peers, || {
            for members in peers.chunks(4) {
                if members.iter().all(|peer| self.peers.layout.has_checkpoint(*peer)) {
                    let group = (members[0] / 4) as u16;
                    self.log.write(&Event::Restored { group, at_ms: now_ms() });
                }
            }
            thread::sleep(down);
        })
    }

    /// A group goes deaf, so its partners are Ready for fills that it will give up. It falls silent before it can tell
    /// them, and comes back at about the time of their appeals, to one partner later than to the panel. The peers' own
    /// filter does this, since TCP that is cut one way soon stops both ways.
    fn fade(&self, group: usize, rng: &mut ChaCha8Rng) -> Result<()> {
        let others = self.all_but(&members(group));
        let partner = members(usize::from(group == 0));
        let steps = [
            (json!({"deaf_to": others}), 1500),
            (json!({"deaf_to": others, "mute_to": others}), rng.random_range(1000..3000)),
            (json!({"deaf_to": partner, "mute_to": partner}), 2000),
            (json!({}), 1000),
        ];
        let fade = |peer| {
            steps.iter().try_for_each(|(filter, ms)| {
                self.peers.inject(peer, &json!({"filter": filter}))?;
                thread::sleep(Duration::from_millis(*ms));
                Ok(())
            })
        };
        thread::scope(|threads| {
            let fading: Vec<_> =
                members(group).into_iter().map(|peer| threads.spawn(move || fade(peer))).collect();
            fading.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    }
}
