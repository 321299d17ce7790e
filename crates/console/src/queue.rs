//! Output that cannot hold a server up. Lines go to standard error from a thread of their own, and
//! are dropped and counted while that is full, closed or stuck.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

/// Lines that may wait.
const QUEUE: usize = 4096;
/// How long a program that is ending waits for its last lines to be written.
const LAST_WORDS: Duration = Duration::from_secs(1);

static DROPPED: AtomicU64 = AtomicU64::new(0);
/// If the thread cannot be started, every line is dropped.
static OUTPUT: LazyLock<SyncSender<Item>> = LazyLock::new(|| {
    let (output, items) = mpsc::sync_channel(QUEUE);
    drop(std::thread::Builder::new().name("log-output".into()).spawn(|| write_all(items)));
    output
});

enum Item {
    Line(Vec<u8>),
    /// Dropped once all before it has been written.
    Mark(#[expect(dead_code, reason = "its end is the signal")] mpsc::Sender<()>),
}

fn write_all(items: Receiver<Item>) {
    for item in items {
        if let Item::Line(line) = item
            && io::stderr().write_all(&line).is_err()
        {
            DROPPED.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// Takes a whole line, with its end.
pub fn push(line: impl Into<Vec<u8>>) {
    if OUTPUT.try_send(Item::Line(line.into())).is_err() {
        DROPPED.fetch_add(1, Ordering::Relaxed);
    }
}

/// Lines that were not written.
pub fn dropped() -> u64 {
    DROPPED.load(Ordering::Relaxed)
}

/// Waits a short time for all lines so far to be written.
pub fn drain() {
    let (mark, written) = mpsc::channel();
    drop(OUTPUT.try_send(Item::Mark(mark)));
    written.recv_timeout(LAST_WORDS).ok();
}

/// As [`crate::eprintln`], but it never waits.
#[macro_export]
macro_rules! remark {
    ($($line:tt)*) => { $crate::queue::push(format!($($line)*) + "\n") };
}
