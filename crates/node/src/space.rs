//! Watches the room that is left on the data directory's file system (K6).

use harbourline_types::io::Space;
use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The rate of filling is measured over the last hour, and not before this many seconds have passed.
const WINDOW: usize = 3600;
const LEAST_WINDOW: usize = 10;
/// The default reserve is a quarter of the file system, up to this much.
const RESERVE: u64 = 1 << 30;
/// With less than a day left the log says so, at most once in this many seconds. Checkpoints come and
/// go, so a shorter window proves little.
const WARN_EVERY: usize = 600;
const DAY: u64 = 24 * 3600;

/// One look at the disk, in bytes.
#[derive(Clone, Copy)]
struct Sample {
    total: u64,
    free: u64,
    /// The size of the largest checkpoint. The next needs as much, and so may cancelling every order.
    checkpoint: u64,
}

impl Sample {
    fn take(data: &Path) -> io::Result<Sample> {
        let found = rustix::fs::statvfs(data)?;
        let files = std::fs::read_dir(data.join("checkpoints"))?;
        let sizes = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len()));
        let [total, free] = [found.f_blocks, found.f_bavail].map(|blocks| blocks * found.f_frsize);
        Ok(Sample { total, free, checkpoint: sizes.max().unwrap_or(0) })
    }
}

#[derive(Default)]
struct Gauge {
    /// The operator's reserve, in place of the default.
    reserve: Option<u64>,
    /// The free bytes at each look, oldest first.
    free: VecDeque<u64>,
    is_short: bool,
    since_warning: usize,
}

impl Gauge {
    fn read(&mut self, Sample { total, free, checkpoint }: Sample) -> Space {
        let reserve = self.reserve.unwrap_or(RESERVE.min(total / 4)) + 2 * checkpoint;
        let was_short = self.is_short;
        self.is_short = free < if was_short { reserve + reserve / 8 } else { reserve };
        self.free.drain(..self.free.len().saturating_sub(WINDOW));
        self.free.push_back(free);
        let (seconds, used) = (self.free.len() - 1, self.free[0].saturating_sub(free));
        let left = (u128::from(free.saturating_sub(reserve)) * seconds as u128)
            .checked_div(used.into())
            .filter(|_| seconds >= LEAST_WINDOW);
        let seconds_left = left.and_then(|seconds| seconds.try_into().ok());
        let space = Space {
            free_bytes: free,
            reserve_bytes: reserve,
            is_short: self.is_short,
            seconds_left,
        };
        self.log(space, was_short);
        space
    }

    fn log(
        &mut self,
        Space { free_bytes, reserve_bytes, seconds_left, .. }: Space,
        was_short: bool,
    ) {
        self.since_warning += 1;
        let is_due = self.since_warning >= WARN_EVERY;
        if self.is_short && (is_due || !was_short) {
            tracing::warn!(free_bytes, reserve_bytes, "the disk is short of space");
        } else if was_short && !self.is_short {
            tracing::info!(free_bytes, reserve_bytes, "the disk has space again");
        } else if is_due && seconds_left.is_some_and(|left| left < DAY) {
            tracing::warn!(
                free_bytes,
                seconds_left,
                "the disk will be short of space within a day"
            );
        } else {
            return;
        }
        self.since_warning = 0;
    }
}

/// Starts a thread that gives `report` a reading every second.
pub fn watch(
    data: PathBuf,
    reserve: Option<u64>,
    report: impl Fn(Space) + Send + 'static,
) -> io::Result<()> {
    let mut gauge = Gauge { reserve, ..Gauge::default() };
    let run = move || {
        loop {
            match Sample::take(&data) {
                Ok(sample) => report(gauge.read(sample)),
                Err(error) => tracing::debug!(%error, "could not measure the disk's space"),
            }
            std::thread::sleep(LOOK_EVERY);
        }
    };
    std::thread::Builder::new().name("space".into()).spawn(run).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_runs_down_to_the_reserve_and_a_shortage_does_not_flicker() {
        let mut gauge = Gauge::default();
        let mut read = |free| gauge.read(Sample { total: 4_000, free, checkpoint: 100 });
        let falling: Vec<_> = (0..=20).map(|second| read(5_000 - 10 * second)).collect();
        assert_eq!((falling[9].seconds_left, falling[20].seconds_left), (None, Some(360)));
        assert_eq!(falling[0].reserve_bytes, 1_200);
        let short = [1_300, 1_199, 1_300, 1_350].map(|free| read(free).is_short);
        assert_eq!(short, [false, true, true, false]);
        assert_eq!(read(9_000).seconds_left, None);
    }
}
