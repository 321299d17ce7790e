//! Watches the room that is left on the data directory's file system (K6).

use anyhow::{Result, ensure};
use harbourline_store::{Archive, Room};
use harbourline_types::io::Space;
use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// An archive counts as absent while a look at it takes longer than this.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// The rate of filling is measured over the last hour, and not before this many seconds have passed.
const WINDOW: usize = 3600;
const LEAST_WINDOW: usize = 10;
/// The reserve of inodes is a quarter of the file system's, up to this many.
const RESERVE_INODES: u64 = 1024;
/// With less than a day left the log says so, at most once in this many seconds. Checkpoints come and
/// go, so a shorter window proves little.
const WARN_EVERY: usize = 600;
const DAY: u64 = 24 * 3600;

/// One look at the disk.
#[derive(Clone, Copy, Default)]
struct Sample {
    bytes: Room,
    inodes: Room,
    /// The size of the largest checkpoint. The next needs as much, and so may cancelling every order.
    checkpoint: u64,
}

impl Sample {
    fn take(data: &Path) -> io::Result<Sample> {
        let [bytes, inodes] = Room::at(data)?;
        let files = std::fs::read_dir(data.join("checkpoints"))?;
        let sizes = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len()));
        Ok(Sample { bytes, inodes, checkpoint: sizes.max().unwrap_or(0) })
    }
}

/// Follows bytes or inodes.
#[derive(Default)]
struct Level {
    /// What was free at each look, oldest first.
    free: VecDeque<u64>,
    is_short: bool,
}

impl Level {
    /// Returns the seconds until only `reserve` is left, if it has been falling.
    fn read(&mut self, free: u64, reserve: u64) -> Option<u64> {
        self.is_short = free < if self.is_short { reserve + reserve / 8 } else { reserve };
        self.free.drain(..self.free.len().saturating_sub(WINDOW));
        self.free.push_back(free);
        let (seconds, used) = (self.free.len() - 1, self.free[0].saturating_sub(free));
        let left =
            (u128::from(free.saturating_sub(reserve)) * seconds as u128).checked_div(used.into());
        left.filter(|_| seconds >= LEAST_WINDOW)?.try_into().ok()
    }
}

#[derive(Default)]
struct Gauge {
    /// The operator's reserve, in place of the default.
    reserve: Option<u64>,
    bytes: Level,
    inodes: Level,
    is_short: bool,
    since_warning: usize,
}

impl Gauge {
    fn read(&mut self, Sample { bytes, inodes, checkpoint }: Sample) -> Space {
        let reserve = bytes.reserve(self.reserve) + 2 * checkpoint;
        // A file system that gives no size, as ramfs does, gives no free space either.
        let reserve = if bytes.total == 0 { 0 } else { reserve };
        let left = [
            self.bytes.read(bytes.free, reserve),
            self.inodes.read(inodes.free, RESERVE_INODES.min(inodes.total / 4)),
        ];
        let was_short = self.is_short;
        self.is_short = self.bytes.is_short || self.inodes.is_short;
        let space = Space {
            free_bytes: bytes.free,
            reserve_bytes: reserve,
            is_short: self.is_short,
            seconds_left: left.into_iter().flatten().min(),
            free_inodes: inodes.left(),
            lacks_inodes: self.inodes.is_short,
            ..Space::default()
        };
        self.log(space, was_short);
        space
    }

    fn log(
        &mut self,
        Space { free_bytes, reserve_bytes, seconds_left, free_inodes, .. }: Space,
        was_short: bool,
    ) {
        self.since_warning += 1;
        let is_due = self.since_warning >= WARN_EVERY;
        if self.is_short && (is_due || !was_short) {
            tracing::warn!(free_bytes, reserve_bytes, free_inodes, "the disk is short of space");
        } else if was_short && !self.is_short {
            tracing::info!(free_bytes, reserve_bytes, "the disk has space again");
        } else if is_due && seconds_left.is_some_and(|left| left < DAY) {
            tracing::warn!(
                free_bytes,
                free_inodes,
                seconds_left,
                "the disk will be short of space within a day"
            );
        } else {
            return;
        }
        self.since_warning = 0;
    }
}

/// What was last seen of the archive, and when. It has a thread of its own, since a look at a network's
/// file system may never end.
fn watch_archive(link: PathBuf) -> io::Result<Arc<Mutex<(Space, Instant)>>> {
    let seen = Arc::new(Mutex::new((Space::default(), Instant::now())));
    let shared = seen.clone();
    let run = move || {
        let mut level = Level::default();
        loop {
            let found = Room::at(&link).ok();
            // One that may not be written has no room for this peer, whatever is free.
            let is_barred = rustix::fs::access(&link, rustix::fs::Access::WRITE_OK).is_err();
            let is_full = |[bytes, inodes]: [Room; 2]| {
                is_barred
                    || bytes.free < Archive::ROOM.min(bytes.total / 4)
                    || inodes.free < inodes.total.min(1)
            };
            let mut last = shared.lock().expect("these threads do not panic");
            last.1 = Instant::now();
            let seen = &mut last.0;
            let before = (seen.archive_is_absent, seen.archive_is_full);
            let (is_absent, is_full) = (found.is_none(), found.is_some_and(is_full));
            if (is_absent, is_full) != before {
                tracing::warn!(is_absent, is_full, "the archive's state has changed");
            }
            (seen.archive_is_absent, seen.archive_is_full) = (is_absent, is_full);
            seen.archive_free_bytes = found.and_then(|[bytes, _]| bytes.left());
            seen.seconds_left =
                seen.archive_free_bytes.and_then(|it| level.read(it, Archive::ROOM));
            drop(last);
            std::thread::sleep(LOOK_EVERY);
        }
    };
    std::thread::Builder::new().name("archive-space".into()).spawn(run).map(|_| seen)
}

/// `own`, with what was seen of the archive this long ago.
fn with_archive(own: Space, seen: Space, ago: Duration) -> Space {
    let Space { archive_free_bytes, archive_is_absent, archive_is_full, .. } = seen;
    let archive_is_absent = archive_is_absent || ago > LOOK_EVERY + ANSWER_WITHIN;
    let seconds_left = own.seconds_left.into_iter().chain(seen.seconds_left).min();
    Space { archive_free_bytes, archive_is_absent, archive_is_full, seconds_left, ..own }
}

/// Starts a thread that gives `report` a reading every second.
pub fn watch(
    data: PathBuf,
    reserve: Option<u64>,
    report: impl Fn(Space) + Send + 'static,
) -> Result<()> {
    let [Room { total, .. }, _] = Room::at(&data)?;
    ensure!(
        total == 0 || reserve.is_none_or(|reserve| reserve < total),
        "disk_reserve_mb must be less than the size of the data directory's file system, {} MiB",
        total >> 20
    );
    let archive = Archive::linked_from(&data).map(watch_archive).transpose()?;
    let mut gauge = Gauge { reserve, ..Gauge::default() };
    let run = move || {
        loop {
            let seen = archive.as_ref().map(|it| *it.lock().expect("these threads do not panic"));
            match Sample::take(&data).map(|sample| gauge.read(sample)) {
                Ok(own) => report(seen.map_or(own, |(it, at)| with_archive(own, it, at.elapsed()))),
                Err(error) => tracing::debug!(%error, "could not measure the disk's space"),
            }
            std::thread::sleep(LOOK_EVERY);
        }
    };
    Ok(std::thread::Builder::new().name("space".into()).spawn(run).map(drop)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_runs_down_to_the_reserve_and_a_shortage_does_not_flicker() {
        let mut gauge = Gauge::default();
        let mut read = |free| {
            gauge.read(Sample {
                bytes: Room { total: 4_000, free },
                checkpoint: 100,
                ..Sample::default()
            })
        };
        let falling: Vec<_> = (0..=20).map(|second| read(5_000 - 10 * second)).collect();
        assert_eq!((falling[9].seconds_left, falling[20].seconds_left), (None, Some(360)));
        assert_eq!(falling[0].reserve_bytes, 1_200);
        let short = [1_300, 1_199, 1_300, 1_350].map(|free| read(free).is_short);
        assert_eq!(short, [false, true, true, false]);
        assert_eq!(read(9_000).seconds_left, None);
    }

    #[test]
    fn a_file_system_with_no_size_is_not_short() {
        let mut gauge = Gauge { reserve: Some(100), ..Gauge::default() };
        assert!(!gauge.read(Sample { checkpoint: 100, ..Sample::default() }).is_short);
    }

    #[test]
    fn an_archive_that_does_not_answer_is_absent() {
        let after = |seconds| {
            with_archive(Space::default(), Space::default(), Duration::from_secs(seconds))
        };
        assert_eq!([2, 7].map(|seconds| after(seconds).archive_is_absent), [false, true]);
    }

    #[test]
    fn the_time_left_is_the_archives_if_that_fills_first() {
        let left = |seconds_left| Space { seconds_left, ..Space::default() };
        let shown = |own| with_archive(left(own), left(Some(50)), Duration::ZERO).seconds_left;
        assert_eq!([None, Some(90), Some(9)].map(shown), [50, 50, 9].map(Some));
    }

    #[test]
    fn inodes_run_short_as_bytes_do() {
        let (mut gauge, bytes) = (Gauge::default(), Room { total: 4_000, free: 3_000 });
        let mut read =
            |free| gauge.read(Sample { bytes, inodes: Room { total: 400, free }, checkpoint: 0 });
        let falling: Vec<_> = (0..=20).map(|second| read(300 - 2 * second)).collect();
        assert_eq!((falling[20].seconds_left, falling[20].is_short), (Some(80), false));
        assert!(read(99).is_short && read(99).lacks_inodes && !read(200).is_short);
    }
}
