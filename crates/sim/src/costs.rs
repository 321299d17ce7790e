//! What an action costs the peers, in counts that do not depend on the machine.

use crate::{
    MILLISECOND, Rng, SECOND,
    plan::{Act, CLIENTS, Call, Conditions, Plan, order},
    world::World,
};
use anyhow::{Result, ensure};
use harbourline_client::Outcome;
use harbourline_types::{
    Action, ActionId, GroupId, Limit, MarketId, Micros, PeerId, Side, TimeInForce,
    io::{DiskOp, Effect, Event},
    remembering_signatures, seed_tables, signatures_so_far,
};
use rand::{Rng as _, SeedableRng};
use std::collections::BTreeMap;
use std::hint::black_box;

const GROUPS: u16 = 4;
/// By then the peers are linked and have dealt their locks.
const START: Micros = 2 * SECOND;
/// For the last fills to settle.
const TAIL: Micros = 500 * MILLISECOND;

/// Reads how many allocations the process has made so far, and their bytes.
pub type Heap = fn() -> (usize, usize);

/// What has set off a turn.
#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    /// Only frames of requests, answers, streams or pings.
    Routing,
    /// Anything else: a mate's block, the disk, a job or a timer.
    Ordering,
}

impl Cause {
    pub fn of<'a>(events: impl ExactSizeIterator<Item = &'a Event>) -> Cause {
        let count = events.len().max(1);
        if events.filter(|it| is_routed(it)).count() == count {
            Cause::Routing
        } else {
            Cause::Ordering
        }
    }
}

/// A replica's message is the first variant.
fn is_routed(event: &Event) -> bool {
    match event {
        Event::Frame { frame, .. } => frame.first() != Some(&0),
        other => matches!(other, Event::SessionFrame { .. }),
    }
}

// `scripts/count-costs` has valgrind count the instructions inside these two.
#[inline(never)]
fn metered_work<T>(work: impl FnOnce() -> T) -> T {
    black_box(work())
}

#[inline(never)]
fn metered_routing<T>(work: impl FnOnce() -> T) -> T {
    black_box(metered_work(work))
}

/// Adds up what the peers do. The clients and the simulator are left out.
pub struct Meter {
    heap: Heap,
    totals: BTreeMap<&'static str, usize>,
}

impl Meter {
    fn add(&mut self, name: &'static str, amount: usize) {
        *self.totals.entry(name).or_default() += amount;
    }

    fn read(&self) -> [(&'static str, usize); 4] {
        let ((allocations, bytes), (made, checked)) = ((self.heap)(), signatures_so_far());
        [
            ("allocations", allocations),
            ("bytes allocated", bytes),
            ("signatures made", made),
            ("signatures checked", checked),
        ]
    }

    /// Runs a peer's `work`.
    pub fn around<T>(meter: &mut Option<Meter>, cause: Cause, work: impl FnOnce() -> T) -> T {
        let Some(meter) = meter else { return work() };
        let (before, is_routing) = (meter.read(), cause == Cause::Routing);
        let result = if is_routing { metered_routing(work) } else { metered_work(work) };
        for ((name, from), (_, to)) in before.into_iter().zip(meter.read()) {
            meter.add(name, to - from);
            if is_routing && name == "allocations" {
                meter.add("allocations in routing", to - from);
            }
        }
        result
    }

    /// Counts a peer's turn, and what came of it.
    pub fn turn(&mut self, cause: Cause, events: usize, effects: &[Effect]) {
        self.add("turns", 1);
        self.add("frames routed", if cause == Cause::Routing { events } else { 0 });
        for effect in effects {
            match effect {
                Effect::Send { frame, .. } | Effect::Reply { frame, .. } => {
                    self.add("frames", 1);
                    self.add("bytes sent", frame.len());
                }
                Effect::Disk(DiskOp::Sync(_)) => self.add("syncs", 1),
                Effect::Disk(DiskOp::Append(entry)) => self.add("bytes logged", entry.len()),
                Effect::Disk(DiskOp::AppendHistory { commit, .. }) => {
                    self.add("commits", 1);
                    self.add("bytes of history", commit.len())
                }
                _ => {}
            }
        }
    }
}

/// Sends `actions` at `rate` a second to four groups in one room, and gives each count for one action.
pub fn costs(actions: u64, rate: u64, heap: Heap) -> Result<BTreeMap<&'static str, f64>> {
    seed_tables(0);
    let conditions =
        Conditions { latency: 400, jitter: 100, sync_time: 500, checkpoint_bytes: 16 << 20 };
    // With this seed, peers that are in one room do not take themselves for spread.
    let mut plan = Plan::idle(4, GROUPS, conditions);
    let (rng, mut offers) = (&mut Rng::seed_from_u64(0), Vec::new());
    for at in (0..actions).map(|number| START + number * SECOND / rate) {
        let act = draw(&plan, rng, at, &mut offers);
        plan.calls.push((at, Call::Act(act)));
    }
    remembering_signatures(|| {
        let mut world = World::new(&plan, false)?;
        world.signatures = None;
        world.run_until(START - 1)?;
        world.meter = Some(Meter { heap, totals: BTreeMap::new() });
        world.run_until(START + actions * SECOND / rate + TAIL)?;
        let ends = world.sent.iter().filter_map(|sent| sent.ended.as_ref());
        let answered = ends.filter(|(_, end)| matches!(end, Outcome::Answered(_))).count();
        ensure!(answered as u64 == actions, "only {answered} of {actions} actions were answered");
        let totals = world.meter.into_iter().flat_map(|meter| meter.totals);
        Ok(totals.map(|(name, total)| (name, total as f64 / actions as f64)).collect())
    })
}

/// Half are offers, a third cancel one, and a sixth take. All markets have group 0 on one side.
fn draw(plan: &Plan, rng: &mut Rng, at: Micros, offers: &mut Vec<(u64, ActionId)>) -> Act {
    let market = MarketId(rng.random_range(0..GROUPS - 1).into());
    let (side, resting, taking) =
        if rng.random() { (Side::Buy, 9, 11) } else { (Side::Sell, 11, 9) };
    let place = |price, tif| order(Limit { market, side, price, lots: 1 }, tif);
    let kind = rng.random_range(0..6);
    let (owner, action) = match kind {
        0 => (rng.random_range(4..8), place(taking, TimeInForce::Ioc)),
        1 | 2 if offers.len() > 20 => {
            let (owner, order) = offers.swap_remove(rng.random_range(0..offers.len()));
            (owner, Action::Cancel { order })
        }
        _ => (rng.random_range(0..4), place(resting, TimeInForce::Gtc)),
    };
    let rests = kind > 0 && matches!(action, Action::Place(_));
    let act = Act::new(plan, at, (owner, None), action, GroupId(0));
    offers.extend(rests.then_some((owner, act.id)));
    Act { client: owner as usize % CLIENTS, broker: PeerId(2 * owner as u16 + 1), ..act }
}
