//! Every option with which a network or a market can be founded, and those of its clients.

use super::{Fault, Plan, pick};
use crate::Rng;
use harbourline_types::{FENCED, Genesis, GenesisFile, Timings, fixture::trader_key};
use rand::Rng as _;

/// What the clients do differently from the usual.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClientOptions {
    /// How many more copies of each request reach brokers.
    pub echoes: usize,
    /// They seal one action in so many themselves, or none.
    seal_one_in: Option<u64>,
    pub always_order: bool,
    pub full_size: bool,
}

impl ClientOptions {
    pub fn seals(&self, number: u64) -> bool {
        self.seal_one_in.is_some_and(|share| number.is_multiple_of(share))
    }
}

/// This makes another network, so it comes before any call.
pub(super) fn draw(plan: &mut Plan, rng: &mut Rng) {
    let mut file = GenesisFile::clone(&plan.network.genesis);
    let [delays, steps, timers, reserves] = [0.6, 0.4, 0.3, 0.2].map(|it| rng.random_bool(it));
    for market in &mut file.markets {
        if delays && rng.random_bool(0.8) {
            let delay = pick(rng, &[1, 20, 50, 50, 250, 1_000]);
            let is_fenced = plan.seed.is_multiple_of(7) && delay >= 50;
            file.cancel_delays.insert(market.name.clone(), if is_fenced { FENCED } else { delay });
        }
        if steps {
            (market.lot, market.tick) = (pick(rng, &[1, 7, 10]), pick(rng, &[1, 3]));
        }
        if steps && rng.random() {
            std::mem::swap(&mut market.base, &mut market.quote);
        }
    }
    if timers {
        file.timings = timings(rng);
    }
    for asset in file.assets.iter_mut().filter(|_| reserves) {
        asset.reserve = Some(trader_key(rng.random_range(0..3)).public());
    }
    plan.network.genesis = Genesis::new(file).expect("every option is in range").into();
    plan.options = ClientOptions {
        echoes: pick(rng, &[0, 1, 2, 4]),
        seal_one_in: pick(rng, &[None, None, Some(3), Some(1)]),
        always_order: rng.random_bool(0.2),
        full_size: rng.random_bool(0.2),
    };
}

/// Only a test network's real peers can lie, so this comes after the faults.
pub(super) fn draw_privacy(plan: &mut Plan, rng: &mut Rng) {
    let has_liar = plan.faults.iter().any(|(_, _, fault)| matches!(fault, Fault::Lie(..)));
    if !has_liar && rng.random_bool(0.4) {
        plan.make_private();
    }
}

/// Each stays in the range in which a fill ends within 10 s, and one fault aborts none.
fn timings(rng: &mut Rng) -> Timings {
    let fill_deadline_ms = pick(rng, &[1_800, 2_000, 3_000]);
    Timings {
        admit_window_ms: pick(rng, &[60_000, 120_000, 600_000]),
        fate_retention_ms: pick(rng, &[10_000, 20_000, 60_000]),
        fill_deadline_ms,
        appeal_after_ms: fill_deadline_ms + pick(rng, &[0, 500]),
        claim_wait_ms: pick(rng, &[800, 1_000]),
        retry_for_ms: pick(rng, &[2_500, 3_000, 4_000]),
        depth_interval_ms: pick(rng, &[1, 100, 1_000]),
        handover_gap_ms: Some(0),
    }
}
