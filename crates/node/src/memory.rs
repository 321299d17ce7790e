//! Keeps page faults off a busy peer's path.
//!
//! The heap reaches a new high in a burst, which is just when traders wait, and on a virtual machine
//! the first touch of a huge page can take 10 ms. So a background thread touches the memory that the
//! allocator will hand out next, by allocating a reserve and freeing it again.

use harbourline_store::Background;
use std::hint::black_box;
use std::io;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

/// How long freed memory is kept for reuse. The allocator multiplies it by four. A virtual machine
/// may hand freed pages to its host, and then pays dearly to fault each in again.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;
const PAGE: usize = 4096;

const RENEW_EVERY: Duration = Duration::from_millis(250);
/// A peer that reads this many bytes a second is busy.
const BUSY: u64 = 1 << 20;
/// Each kind of block has a reserve of a second's reading, within these bounds.
const RESERVE: std::ops::RangeInclusive<u64> = 4 << 20..=16 << 20;
/// The allocator keeps small, medium and large blocks in different regions.
const BLOCKS: [usize; 3] = [2 * PAGE, 16 * PAGE, 256 * PAGE];

/// Huge pages save a busy peer most of its page faults, but would add half to a quiet one's
/// memory. A kernel that refuses the setting costs only that.
pub fn allow_huge_pages(allow: bool) {
    rustix::thread::disable_transparent_huge_pages(!allow).ok();
}

/// Gives back what start-up used, and from now on keeps freed memory for a while.
pub fn settle() {
    mimalloc::collect(true);
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
}

/// Has the reserve renewed for as long as the peer is busy.
pub struct Reserve {
    orders: SyncSender<usize>,
    /// When the peer's traffic was last looked at, and the bytes that it had read by then.
    looked: (Instant, u64),
}

impl Reserve {
    pub fn new() -> io::Result<Reserve> {
        let (orders, queue) = mpsc::sync_channel(1);
        std::thread::Builder::new().name("reserve".into()).spawn(move || {
            Background::Soon.enter();
            queue.into_iter().for_each(touch);
        })?;
        Ok(Reserve { orders, looked: (Instant::now(), 0) })
    }

    pub fn tend(&mut self, now: Instant, bytes_read: u64) {
        let elapsed = now.saturating_duration_since(self.looked.0);
        if elapsed >= RENEW_EVERY {
            let rate = (bytes_read - self.looked.1) * 1000 / elapsed.as_millis() as u64;
            self.looked = (now, bytes_read);
            if rate >= BUSY {
                self.orders.try_send(rate.clamp(*RESERVE.start(), *RESERVE.end()) as usize).ok();
            }
        }
    }
}

fn touch(bytes: usize) {
    allow_huge_pages(true);
    for size in BLOCKS {
        let block = |_| {
            let mut block = Vec::<u8>::with_capacity(size);
            block.spare_capacity_mut().iter_mut().step_by(PAGE).for_each(|byte| _ = byte.write(0));
            block
        };
        black_box((0..bytes / size).map(block).collect::<Vec<_>>());
    }
    mimalloc::collect(false);
}
