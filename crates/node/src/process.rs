//! Settings of the process.

use anyhow::{Result, ensure};
use rustix::process::{self, Resource, Rlimit, Signal};
use std::sync::{Arc, atomic::AtomicBool};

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
