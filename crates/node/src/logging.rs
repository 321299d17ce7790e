//! A peer's log, as JSON lines. They go by [`queue`], so they cannot hold the peer up.

use anyhow::{Context, Result};
use harbourline_console::queue;
use std::io::{self, Write};
use tracing::level_filters::LevelFilter;

/// Takes a whole line in each write, as the formatter gives it.
struct Queue;

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        queue::push(line);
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
    crate::process::abort_after(|panic| {
        let text = format!("{panic}\n{}\n", std::backtrace::Backtrace::capture());
        match harbourline_api::contains_panics() {
            true => queue::push(text),
            false => say_last(&text),
        }
    });
    Ok(())
}

/// Writes `text` after all lines so far, and waits a short time for that.
pub fn say_last(text: &str) {
    queue::push(text);
    queue::drain();
}
