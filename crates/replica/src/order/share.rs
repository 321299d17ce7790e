//! Bounds a commit in time, by the bytes of requests that this member puts in a block.
//!
//! A lock lasts several commits, so they must stay short however little processor time there is.
//! What does not fit waits in the queue, where it holds no lock.

use harbourline_types::Micros;

/// A block should wait no longer than this to be ordered, beyond so many round trips. That is more
/// than a failover takes.
const AIM: Micros = 500_000;
const ROUND_TRIPS: u64 = 4;
/// Smaller blocks would leave nearly all of a starved member's time to the rounds themselves.
const MOST_HALVINGS: u32 = 3;
/// While blocks are ordered this quickly they may be this many times as large, so that their size does
/// not limit a group that has cores to spare.
const QUICK: Micros = 60_000;
const QUICK_FACTOR: usize = 4;

/// How long an own block has waited.
pub struct Fared {
    pub made: Micros,
    pub now: Micros,
    pub is_ordered: bool,
    /// The round trip to the others, without its queueing.
    pub distance: Micros,
}

#[derive(Debug, Default)]
pub struct Share {
    halvings: u32,
    is_quick: bool,
    /// Blocks that were made before this say nothing of the present share.
    changed_at: Micros,
}

impl Share {
    pub fn of(&self, block_bytes: usize) -> usize {
        if self.is_quick { block_bytes * QUICK_FACTOR } else { block_bytes >> self.halvings }
    }

    /// Returns whether the share has changed.
    pub fn judge(&mut self, Fared { made, now, is_ordered, distance }: Fared) -> bool {
        let took = now.saturating_sub(made + ROUND_TRIPS * distance);
        let is_quick = took < QUICK && self.halvings == 0 && (is_ordered || self.is_quick);
        let has_changed = is_quick != std::mem::replace(&mut self.is_quick, is_quick);
        self.halve(made, took, is_ordered, now) || has_changed
    }

    /// Returns whether the halvings have changed.
    fn halve(&mut self, made: Micros, took: Micros, is_ordered: bool, now: Micros) -> bool {
        let halvings = match took {
            _ if made < self.changed_at => return false,
            _ if took > AIM => (self.halvings + 2 + (took / AIM).ilog2()).min(MOST_HALVINGS),
            _ if is_ordered && took < AIM / 2 => self.halvings.saturating_sub(1),
            _ => return false,
        };
        let has_changed = halvings != std::mem::replace(&mut self.halvings, halvings);
        if has_changed {
            self.changed_at = now;
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_falls_with_a_slow_block_and_doubles_with_each_quick_one_that_was_made_since() {
        let mut share = Share::default();
        let mut after = |made: u64, now: u64, distance: u64| {
            let [made, now, distance] = [made, now, distance].map(|ms| ms * 1000);
            share.judge(Fared { made, now, is_ordered: true, distance });
            share.of(128)
        };
        assert_eq!(after(0, 800, 80), 128, "distance is not load");
        assert_eq!([after(1000, 1800, 0), after(1790, 1810, 0)], [32, 32]);
        assert_eq!([after(2000, 4000, 0), after(4000, 4400, 0)], [16, 16]);
        assert_eq!([5000, 6000, 7000, 8000].map(|at| after(at, at + 50, 0)), [32, 64, 128, 512]);
        assert_eq!([after(9000, 9100, 0), after(9100, 9110, 0)], [128, 512]);
        assert_eq!(after(10_000, 10_800, 0), 32, "a slow block cuts it as far as ever");
    }
}
