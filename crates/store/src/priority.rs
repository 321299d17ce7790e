//! Keeps work that no trader waits for out of the way of the rest.

use rustix::process::{getpriority_process, setpriority_process};

/// How far a thread gives way to a peer's event loop and ledger.
#[derive(Clone, Copy)]
pub enum Background {
    /// A quarter of a core against one busy thread. With much less, a checkpoint on a busy machine
    /// would hold its copy of the ledger for a long time.
    Soon = 5,
    /// A tenth, for work that can fall seconds behind.
    Later = 10,
    /// Next to nothing, for work that can wait for hours.
    Idle = 19,
}

impl Background {
    /// Lowers the calling thread's priority, which on Linux is its own.
    pub fn enter(self) {
        let thread = Some(rustix::thread::gettid());
        let lowered = getpriority_process(thread)
            .and_then(|nice| setpriority_process(thread, nice + self as i32));
        if let Err(error) = lowered {
            tracing::warn!(%error, "could not lower a background thread's priority");
        }
    }
}
