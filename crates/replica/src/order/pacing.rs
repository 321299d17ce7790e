//! When to make a block. This is policy: any setting is safe, and members need not agree on it.

use serde::{Deserialize, Serialize};

use crate::order::Round;

/// On average a wave may take this many rounds beyond those that carry inputs.
const SPARE_ROUNDS: u64 = 3;
/// A burst may use this many waves' allowance of rounds at once.
const BURST_WAVES: u64 = 4;

/// Trades packets against delay. Times are in microseconds.
///
/// A *wave* is a round that carries inputs, the round that votes on it, and the header signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pacing {
    /// The least time between two of this member's blocks.
    pub round_gap: u64,
    /// The least time between the starts of two waves. With 0, inputs ride in every round.
    /// This and `lazy_wait` are not settings: a peer derives them from its beat.
    #[serde(skip)]
    pub wave_gap: u64,
    /// How many rounds of a wave carry inputs.
    pub wave_rounds: u64,
    /// How long a lazy input or a due timer waits for a ride before it starts a wave.
    #[serde(skip)]
    pub lazy_wait: u64,
    /// How long to wait for the last slot holder after the third block of a round, on top of the
    /// measured round trip and four times the queueing delay.
    pub slot_wait: u64,
    /// A member whose blocks come later than this after the third, on average and on top of the
    /// round trip, loses its slot.
    pub tolerated_lateness: u64,
    /// A member that adds this much more to a commit than the other two, beyond a half, loses its slot.
    pub tolerated_slowness: u64,
    /// The most that the measured round trip adds to `slot_wait`.
    pub max_round_trip: u64,
    /// How often seat 3 fetches the news while it rests. With 0, all four members always work.
    pub rest_flush: u64,
    /// About how late commits may be before new work is held back. A peer takes it from its own limits.
    #[serde(skip)]
    pub patience: u64,
}

impl Default for Pacing {
    fn default() -> Self {
        Self {
            round_gap: 0,
            wave_gap: 10_000,
            wave_rounds: 1,
            lazy_wait: 20_000,
            slot_wait: 25_000,
            rest_flush: 150_000,
            patience: 300_000,
            tolerated_lateness: 4_000,
            tolerated_slowness: 30_000,
            max_round_trip: 300_000,
        }
    }
}

/// Why this member might make its next block.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub round: Round,
    /// When the queued inputs, or a timer, want a wave.
    pub due: Option<u64>,
    /// When a timer alone does.
    pub timer: Option<u64>,
    pub has_inputs: bool,
    /// Others need the block: they have reached its round, or inputs are still unordered.
    pub needed: bool,
    /// Another member's block of this round carries inputs, or every round may (R5).
    pub wave_started: bool,
}

/// Applies a [`Pacing`] to this member's blocks.
#[derive(Debug, Default)]
pub(crate) struct Pacer {
    pub policy: Pacing,
    last_block_at: Option<u64>,
    next_wave_at: u64,
    /// A leaky bucket, so that a liar cannot make the group run rounds at full speed.
    busy_until: u64,
    /// The gap between waves by which that was counted.
    busy_gap: u64,
    /// Rounds before this one belong to the current wave and may carry inputs.
    wave_ends: Round,
}

impl Pacer {
    pub fn new(policy: Pacing) -> Self {
        Self { policy, ..Self::default() }
    }

    /// The earliest time for the block, or `None` if the group should stay silent.
    pub fn block_at(&self, demand: Demand) -> Option<u64> {
        let wanted = match demand.due {
            _ if demand.needed => 0,
            _ if demand.has_inputs && demand.round < self.wave_ends => 0,
            due => due?.max(self.next_wave_at),
        };
        Some(
            wanted
                .max(self.last_block_at.map_or(0, |at| at + self.policy.round_gap))
                .max(self.busy_until().saturating_sub(BURST_WAVES * self.policy.wave_gap)),
        )
    }

    /// The allowance for a burst shrinks with the gap, so the rounds so far must cost less too.
    fn busy_until(&self) -> u64 {
        let (since, gap) = (self.last_block_at(), self.policy.wave_gap);
        match gap < self.busy_gap {
            true => since + (self.busy_until - since).saturating_mul(gap) / self.busy_gap,
            false => self.busy_until,
        }
    }

    /// Notes that the block is being made, and says whether it carries the queued inputs. One with
    /// no `demand` cannot.
    pub fn make_block(&mut self, demand: Option<Demand>, now: u64) -> bool {
        self.busy_until = self.busy_until().max(now)
            + self.policy.wave_gap / (self.policy.wave_rounds + SPARE_ROUNDS);
        (self.last_block_at, self.busy_gap) = (Some(now), self.policy.wave_gap);
        let Some(demand) = demand else { return false };
        if demand.round < self.wave_ends {
            return true;
        }
        let wanted = demand.has_inputs || demand.due.is_some_and(|due| due <= now);
        let opens = demand.wave_started || (wanted && now >= self.next_wave_at);
        if opens {
            self.next_wave_at = now + self.policy.wave_gap;
            self.wave_ends = demand.round + self.policy.wave_rounds;
        }
        opens
    }

    /// Whether a block of `round` or later would carry inputs only to join another member's wave.
    pub fn is_between_waves(&self, round: Round, now: u64) -> bool {
        round >= self.wave_ends && now < self.next_wave_at
    }

    pub fn last_block_at(&self) -> u64 {
        self.last_block_at.unwrap_or(0)
    }

    /// Round numbers start again in a new epoch.
    pub fn restart(&mut self) {
        self.wave_ends = 0;
    }
}

#[test]
fn a_shorter_beat_does_not_put_off_a_block_that_the_group_needs() {
    let mut pacer = Pacer::new(Pacing { wave_gap: 120_000, ..Pacing::default() });
    let (due, timer) = (None, None);
    let vote =
        Demand { round: 1, due, timer, has_inputs: false, needed: true, wave_started: false };
    for _ in 0..100 {
        pacer.make_block(None, pacer.block_at(vote).unwrap());
    }
    let before = pacer.block_at(vote).unwrap();
    pacer.policy.wave_gap = 60_000;
    let after = pacer.block_at(vote).unwrap();
    assert!(pacer.last_block_at() < after && after <= before, "{after}, where it was {before}");
}
