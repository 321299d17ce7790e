//! Notes when the machine itself is slow, so that the peers' slowness is never its own excuse.

use crate::log::{Event, Log, now_ms};
use anyhow::Result;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::{fs::File, path::Path, thread, time::Duration};

const GAP: Duration = Duration::from_millis(50);
const STALL_MS: u64 = 150;

/// Runs `work`, and meanwhile keeps hashing a little and syncing a file in `dir`.
pub fn watch<T>(dir: &Path, log: &Log, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let (file, (running, end)) = (File::create(dir.join("probe"))?, channel::<()>());
    thread::scope(|threads| {
        threads.spawn(move || {
            let (bytes, mut from_ms) = (vec![1; 1 << 20], now_ms());
            while end.recv_timeout(GAP) == Err(RecvTimeoutError::Timeout) {
                let written = file.write_all_at(blake3::hash(&bytes).as_bytes(), 0);
                let (synced, to_ms) = (written.and_then(|()| file.sync_data()), now_ms());
                if synced.is_ok() && to_ms - from_ms > STALL_MS {
                    log.write(&Event::Stall { from_ms, to_ms });
                }
                from_ms = to_ms;
            }
        });
        let _running = running;
        work()
    })
}
