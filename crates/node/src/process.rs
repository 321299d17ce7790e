//! Settings of the process and its threads.

use anyhow::{Result, ensure};
use rustix::process::{self, Resource, Rlimit, Signal};
use std::sync::{Arc, atomic::AtomicBool};

/// Against one busy thread, a background thread gets a quarter of a core. With much less, a
/// checkpoint on a busy machine would hold its copy of the ledger for a long time.
const BACKGROUND_NICE: i32 = 5;

/// SIGKILL, because a paused process would not act on anything else.
pub fn die_with_parent() -> Result<()> {
    let parent = process::getppid();
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::getppid() == parent, "the parent process has already ended");
    Ok(())
}

/// A hang-up, or the signals that log rotators send, mean nothing to a peer. And once SIGXFSZ is
/// caught, a write past a size limit fails as on a full disk.
pub fn outlive_stray_signals() -> Result<()> {
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2, Signal::XFSZ] {
        signal_hook::flag::register(signal.as_raw(), Arc::new(AtomicBool::new(false)))?;
    }
    Ok(())
}

/// Raises the limit on open files as far as is allowed, and returns it.
pub fn raise_file_limit() -> usize {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    if let Err(error) = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
    process::getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// On Linux a priority belongs to one thread.
pub fn lower_thread_priority() {
    let thread = Some(rustix::thread::gettid());
    let lowered = process::getpriority_process(thread)
        .and_then(|nice| process::setpriority_process(thread, nice + BACKGROUND_NICE));
    if let Err(error) = lowered {
        tracing::warn!(%error, "could not lower a background thread's priority");
    }
}
