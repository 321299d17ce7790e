//! A second process, which outlives a gateway that crashes or is killed, and cancels its leftovers.

use crate::config::Config;
use crate::leftovers;
use anyhow::{Context, Result};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// It holds the warden's standard input, which the system closes however the gateway ends.
pub struct Warden(Child);

impl Warden {
    pub fn start(config_file: &Path) -> Result<Warden> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["fix", "--warden", "--config"]).arg(config_file);
        // A group of its own keeps a terminal's hang-up from it.
        command.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        Ok(Warden(command.spawn().context("starting the warden")?))
    }

    /// For a gateway that has dealt with its leftovers itself.
    pub fn dismiss(mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// The warden's whole life.
pub fn watch(config: &Config) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // A service manager signals every process that a dead service has left.
    let _ignored = runtime.block_on(async { crate::server::stop_signal() })?;
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    let found = leftovers::find(config);
    // A gateway that has started since cancels those itself, and may already have placed others.
    if config.lock().is_err() {
        return Ok(());
    }
    runtime.block_on(leftovers::cancel(config, found))
}
