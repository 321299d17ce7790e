//! Settings of the process.

use anyhow::{Result, ensure};
use rustix::process::{self, Resource, Rlimit, Signal};
use std::panic::PanicHookInfo;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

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

/// SIGTERM and SIGINT. They are caught from the start, since process 1 gets no signal that it does not
/// catch. One ends the process at once, except while the peer has its disk open.
#[derive(Clone, Default)]
pub struct Stop {
    is_asked: Arc<AtomicBool>,
    is_prompt: Arc<AtomicBool>,
}

impl Stop {
    pub fn catch() -> Result<Stop> {
        let stop = Stop { is_prompt: Arc::new(true.into()), ..Stop::default() };
        for signal in [Signal::TERM, Signal::INT].map(Signal::as_raw) {
            signal_hook::flag::register(signal, stop.is_asked.clone())?;
            signal_hook::flag::register_conditional_shutdown(signal, 0, stop.is_prompt.clone())?;
        }
        Ok(stop)
    }

    /// From now on a signal is only noted.
    pub fn defer(&self) {
        self.is_prompt.store(false, SeqCst);
    }

    pub fn is_asked(&self) -> bool {
        self.is_asked.load(SeqCst)
    }

    /// Ends [`Stop::defer`], and says whether no signal has come. `exec` would forget one.
    pub fn may_go_on(&self) -> bool {
        self.is_prompt.store(true, SeqCst);
        !self.is_asked()
    }

    #[cfg(test)]
    pub fn asked() -> Stop {
        Stop { is_asked: Arc::new(true.into()), ..Stop::default() }
    }
}

/// Lets large batches of signatures and seals use the cores that the loop and the ledger leave.
/// Of two cores the ledger leaves most of one, and the loop fills first (journal 1490).
pub fn use_spare_cores() {
    const MOST: usize = 6;
    let spare = if cores() == 2 { 1 } else { cores().saturating_sub(2) };
    harbourline_flow::crew::hire(spare.min(MOST));
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Raises the limit on open files as far as is allowed, and returns it.
pub fn raise_file_limit() -> usize {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    if let Err(error) = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
    process::getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Has `report` tell of each panic, and then ends the process before anything unwinds, so that no
/// thread goes on with a broken ledger, replica or store. Only the HTTP API outlives one.
pub(crate) fn abort_after(report: impl Fn(&PanicHookInfo) + Send + Sync + 'static) {
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !harbourline_api::contains_panics() {
            std::process::abort();
        }
    }));
}

/// Has a panic end the program at once, unless it is in a broker's HTTP API. Call it first.
pub fn abort_on_panic() {
    abort_after(std::panic::take_hook());
}
