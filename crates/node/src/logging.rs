//! Log output that cannot hold a peer up. Lines go to standard error from a thread of their own, and
//! are dropped and counted while that is full, closed or stuck.

use anyhow::{Context, Result};
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;
use tracing::level_filters::LevelFilter;

/// Lines that may wait.
const QUEUE: usize = 4096;
/// How long a peer that is ending waits for its last lines to be written.
const LAST_WORDS: Duration = Duration::from_secs(1);

static OUTPUT: OnceLock<SyncSender<Item>> = OnceLock::new();
static DROPPED: AtomicU64 = AtomicU64::new(0);

enum Item {
    Line(Vec<u8>),
    /// Dropped once all before it has been written.
    Mark(#[expect(dead_code, reason = "its end is the signal")] mpsc::Sender<()>),
}

/// Takes a whole line in each write, as the formatter gives it.
struct Queue;

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if OUTPUT.get().is_none_or(|output| output.try_send(Item::Line(line.into())).is_err()) {
            DROPPED.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends logs and panics to standard error, unless the program has already chosen a place for logs.
pub fn start(level: &str) -> Result<()> {
    let level: LevelFilter = level.parse().with_context(|| format!("log_level {level:?}"))?;
    let format = tracing_subscriber::fmt().json().flatten_event(true).with_target(false);
    if format.with_max_level(level).with_writer(|| Queue).try_init().is_err() {
        return Ok(());
    }
    let (output, items) = mpsc::sync_channel(QUEUE);
    std::thread::Builder::new().name("log-output".into()).spawn(|| write_all(items))?;
    OUTPUT.get_or_init(|| output);
    crate::process::abort_after(|panic| {
        let text = format!("{panic}\n{}\n", std::backtrace::Backtrace::capture());
        match harbourline_api::contains_panics() {
            true => drop(Queue.write(text.as_bytes())),
            false => say_last(&text),
        }
    });
    Ok(())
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

/// Lines that were not written.
pub fn dropped() -> u64 {
    DROPPED.load(Ordering::Relaxed)
}

/// Writes `text` after all lines so far, and waits a short time for that.
pub fn say_last(text: &str) {
    let Some(output) = OUTPUT.get() else { return drop(io::stderr().write_all(text.as_bytes())) };
    let (mark, written) = mpsc::channel();
    drop(Queue.write(text.as_bytes()));
    drop(output.try_send(Item::Mark(mark)));
    written.recv_timeout(LAST_WORDS).ok();
}
