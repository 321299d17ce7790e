//! Seeded faults. Each group has one faulty member at a time, and on top of that whole groups fail.

mod clocks;
mod groups;
mod listings;
mod members;
mod operators;

use super::{Plan, peers::Peers, wiring::Cut};
use crate::clients::Load;
use crate::log::{Event, Log, now_ms};
use crate::wire::Key;
use anyhow::{Result, ensure};
use groups::OfGroup;
use members::OfMember;
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::{sync::Mutex, thread, time::Duration};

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
    /// Mix in what operators do: new keys and members, each disk emptied in turn, and one group replaced whole
    #[arg(long, conflicts_with = "calm")]
    pub operators: bool,
    /// Open, halt, resume, succeed and delist a market meanwhile
    #[arg(long, conflicts_with = "calm")]
    pub listings: bool,
    /// Hold each frame between peers this long
    #[arg(long, default_value_t = 0)]
    pub delay_ms: u64,
    /// Fail whole groups in this way only. A step of the clocks comes with no other fault
    #[arg(long, conflicts_with = "calm")]
    pub group_fault: Option<OfGroup>,
}

impl Severity {
    /// Fails if these faults cannot be applied or judged, and adds to the load what they need.
    pub fn prepare(self, load: &mut Load, wired: bool, plan: &Plan) -> Result<()> {
        let is_quiet = self.calm || self.group_fault.and_then(OfGroup::step).is_some();
        ensure!(
            !(plan.joining && is_quiet),
            "no asset joins in a calm, or at a step of the clocks"
        );
        load.in_listed = self.listings;
        let is_injected = self.delay_ms > 0 || self.group_fault.is_some_and(OfGroup::is_injected);
        ensure!(
            !(plan.private && is_injected),
            "only a test network's peers take that fault or delay"
        );
        let Some(kind) = self.group_fault else { return Ok(()) };
        ensure!(wired || !kind.cuts_routes(), "that fault needs root's right to make namespaces");
        if kind.step().is_some() {
            let least = clocks::LEAST_SECONDS;
            ensure!(
                load.seconds >= least,
                "that fault and the calm after it need --seconds {least}"
            );
            load.nibblers = load.nibblers.max(clocks::NIBBLERS);
        }
        Ok(())
    }
}

/// Applies faults until a set time.
pub struct Trouble<'a> {
    pub peers: &'a Peers,
    pub log: &'a Log,
    pub seed: u64,
    pub until_ms: u64,
    pub severity: Severity,
    /// An account whose balances keep changing.
    pub busy_account: Key,
}

impl Trouble<'_> {
    /// Returns once the last fault is undone.
    pub fn make(&self) {
        if let Some(kind) = self.severity.group_fault
            && let Some(step) = kind.step()
        {
            return self.harry_clocks(kind, step);
        }
        let mut kinds = OfMember::deck(self.peers.wired, self.severity.operators);
        kinds.retain(|kind| !(self.peers.layout.plan.private && kind.is_injected()));
        let deck = &Mutex::new(deal(kinds, self.rng(0)));
        thread::scope(|threads| {
            for group in 0..self.groups() {
                threads.spawn(move || {
                    if group == usize::from(self.peers.layout.plan.assets)
                        && let Err(error) = self.join_asset()
                    {
                        return self.log.write(&Event::Problem(format!("joining: {error:#}")));
                    }
                    self.harry_members(group, || {
                        deck.lock().unwrap().next().expect("it is endless")
                    })
                });
            }
            if self.severity.listings {
                threads.spawn(|| self.list_markets());
            }
            self.harry_groups();
        });
    }

    fn groups(&self) -> usize {
        self.peers.layout.plan.peers() / 4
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
}
