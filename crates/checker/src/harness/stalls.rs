//! Notes when the machine itself is slow, so that the peers' slowness is never its own excuse.

use crate::log::{Event, Log, now_ms};
use anyhow::Result;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::{
    fs::File,
    path::Path,
    thread,
    time::{Duration, Instant},
};

const GAP: Duration = Duration::from_millis(200);
const SPIN: Duration = Duration::from_millis(15);
const STALL_MS: u64 = 315;

/// Whether a busy thread gets under a third of a core. One that mostly sleeps is served at once even then.
fn is_starved() -> bool {
    let (start, mut last, mut ran) = (Instant::now(), Duration::ZERO, Duration::ZERO);
    while last < SPIN {
        let step = start.elapsed() - last;
        ran += step.min(Duration::from_micros(50));
        last += step;
    }
    3 * ran < last
}

/// Runs `work`, and meanwhile keeps asking for a core and syncing a file in `dir`.
pub fn watch<T>(dir: &Path, log: &Log, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let (file, (running, end)) = (File::create(dir.join("probe"))?, channel::<()>());
    thread::scope(|threads| {
        threads.spawn(move || {
            let mut from_ms = now_ms();
            while end.recv_timeout(GAP) == Err(RecvTimeoutError::Timeout) {
                let (starved, written) =
                    (is_starved(), file.write_all_at(&from_ms.to_le_bytes(), 0));
                let (synced, to_ms) = (written.and_then(|()| file.sync_data()), now_ms());
                if starved || synced.is_ok() && to_ms - from_ms > STALL_MS {
                    log.write(&Event::Stall { from_ms, to_ms });
                }
                from_ms = to_ms;
            }
        });
        let _running = running;
        work()
    })
}
