//! Steps all four clocks of a group, or of every group, at once.

use crate::harness::peers::Peers;
use crate::log::{Event, Log, now_ms};
use anyhow::Result;
use rand::Rng;
use std::{ops::Range, thread::sleep, time::Duration};

/// The size of a step that is then mended.
const STEP_MS: Range<i64> = 5_000..600_000;
/// How long it lasts. Members ignore a forward step for longer than this (G5), so no group may follow one.
const WRONG_MS: Range<u64> = 5_000..25_000;
/// A step that stays. It is past every deadline of a fill, and leaves the clients' admit-by times in the future.
const FOR_GOOD_MS: u64 = 8_000;
/// The time without faults after each step. A group that leaps late does so in it, when the checks excuse nothing.
pub const CALM: Duration = Duration::from_secs(50);
/// The longest that a step and its calm take.
pub const EPISODE_MS: u64 = WRONG_MS.end + CALM.as_millis() as u64;
/// The shortest run that has room for one.
pub const LEAST_SECONDS: u64 = 80;
/// Enough nibblers that every group has a fill under way when its time leaps.
pub const NIBBLERS: u16 = 12;

/// What happens to the clocks.
#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Back,
    Ahead,
    AheadForGood,
}

impl Step {
    /// Returns once the clocks of `stepped` are as they will stay.
    pub fn take(
        self,
        peers: &Peers,
        stepped: &[usize],
        log: &Log,
        rng: &mut impl Rng,
    ) -> Result<()> {
        let set = |ms| stepped.iter().try_for_each(|peer| peers.set_clock(*peer, ms));
        if self == Self::AheadForGood {
            log.write(&Event::Stepped { at_ms: now_ms(), by_ms: FOR_GOOD_MS });
            return set(FOR_GOOD_MS as i64);
        }
        let ms = rng.random_range(STEP_MS);
        set(if self == Self::Back { -ms } else { ms })?;
        sleep(Duration::from_millis(rng.random_range(WRONG_MS)));
        set(0)
    }
}
