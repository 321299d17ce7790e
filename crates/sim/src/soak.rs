//! A long run under steady load, to show that memory and working disk level off.

use crate::{
    MILLISECOND, Rng, SECOND, check,
    plan::{Act, Call, Conditions, Cut, Fault, Plan, order},
    world::{Process, World},
};
use anyhow::Result;
use harbourline_types::{
    Action, GroupId, Limit, MarketId, Micros, PeerId, Seat, Side, TimeInForce,
    remembering_signatures,
};
use rand::{Rng as _, SeedableRng};

const MINUTE: Micros = 60 * SECOND;
/// Commits of history that each disk keeps, as a retention setting would.
const RETAINED: u64 = 300;
/// The `checkpoint_ratio` that the seed 0 gives its peers.
const RATIO: usize = 6;

/// Who is cut off, from the first seconds of the run to its end.
#[derive(Clone, Copy, Debug)]
pub enum Away {
    Member,
    Group,
}

/// The network's size after some minutes.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    pub minute: u64,
    /// The largest ledger of any peer, less its candles, which grow for a day by design (M8).
    pub ledger_bytes: usize,
    /// The longest log, in thousandths of what may follow one of its peer's checkpoints.
    pub log_share: usize,
}

/// Trades on four groups for `minutes` with someone away, and calls `sample` after each minute.
/// Then it heals, and fails unless everyone catches up and every fill ends.
pub fn soak(away: Away, minutes: u64, mut sample: impl FnMut(Footprint)) -> Result<()> {
    let conditions =
        Conditions { latency: 500, jitter: 500, sync_time: 500, checkpoint_bytes: 64 << 10 };
    let mut plan = Plan::idle(0, 4, conditions);
    let seats = &Seat::ALL[..if let Away::Member = away { 1 } else { 4 }];
    let inside = seats.iter().map(|seat| PeerId::new(GroupId(2), *seat)).collect();
    let cut = Cut { inside, outside: None, blocks_in: true, blocks_out: true };
    plan.healed_at = minutes * MINUTE;
    plan.faults.push((5 * SECOND + 8 * MILLISECOND, plan.healed_at, Fault::Cut(cut)));
    let mut world = World::new(&plan, false)?;
    world.signatures = None;
    let mut rng = Rng::seed_from_u64(0);
    for minute in 1..=minutes {
        for second in 0..60 {
            trade(&mut world, &mut rng, away, (minute - 1) * MINUTE + second * SECOND);
        }
        // A disk shrinks at each checkpoint, so one look a minute would miss its peaks by chance.
        let (mut ledger_bytes, mut log_share) = (0, 0);
        remembering_signatures(|| {
            (1..=60).try_for_each(|second| {
                world.run_until((minute - 1) * MINUTE + second * SECOND)?;
                for Process { peer, disk, .. } in &world.processes {
                    let ledger = peer.as_ref().and_then(|it| it.ledger_bytes_but_candles());
                    ledger_bytes = ledger.unwrap_or(0).max(ledger_bytes);
                    let checkpoint = (disk.working_bytes() - disk.log_bytes()) / 2;
                    let limit = (RATIO * checkpoint).max(conditions.checkpoint_bytes as usize);
                    log_share = (1_000 * disk.log_bytes() / limit).max(log_share);
                }
                Result::<()>::Ok(())
            })
        })?;
        world.forget_answers();
        for disk in world.processes.iter_mut().map(|process| &mut process.disk) {
            disk.trim_history(RETAINED);
            // These disks are in the heap that is measured, and a chronicle grows by design (K11).
            disk.chronicle = disk.chronicle.split_off(&disk.trimmed_below);
        }
        sample(Footprint { minute, ledger_bytes, log_share });
    }
    check::settle(&mut world)
}

/// An offer that expires, and an order that takes it. A group that is away is sent no orders, but
/// others go on trying to trade with it.
fn trade(world: &mut World, rng: &mut Rng, away: Away, at: Micros) {
    let market = MarketId(pick_market(rng).into());
    for (owner, side, tif) in [(0, Side::Sell, TimeInForce::Gtc), (1, Side::Buy, TimeInForce::Ioc)]
    {
        let mut action = order(Limit { market, side, price: 10, lots: 1 }, tif);
        if let Action::Place(order) = &mut action {
            order.expires_at = Some(crate::plan::EPOCH + at / MILLISECOND + 5_000);
        }
        let act = Act::new(world.plan, at, (owner, None), action, GroupId(0));
        if act.id.group != GroupId(2) || matches!(away, Away::Member) {
            world.call_at(at + owner * 50 * MILLISECOND, Call::Act(act));
        }
    }
}

/// Group 2 is the quote of market 1 and the base of market 5. Market 0 does not touch it.
fn pick_market(rng: &mut Rng) -> u16 {
    [0, 1, 5][rng.random_range(0..3)]
}
