//! Runs whichever program the data directory needs, and watches for a staged upgrade (V5, V6).
//!
//! A program hands over by `exec`, so a service manager sees one process throughout.

mod ask;
mod first_start;

pub use ask::{ask_mates, roster_by};

use crate::admin::Status;
use crate::handle::{Handle, Message};
use crate::{Args, Config, logging};
use anyhow::{Context, Result, anyhow, bail, ensure};
use harbourline_store::{Upgrade, format_of, unlabel};
use harbourline_types::{AT_ONCE, Millis, Rules};
use rustix::process::Signal;
use signal_hook::flag;
use std::convert::Infallible;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

/// How often the staged time is read.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The gaps between a member's questions whether it has been left behind.
const FIRST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(4);

/// The way to the next format.
#[derive(Clone)]
pub struct Onward {
    files: Upgrade,
    args: Args,
    /// Set if a later program has started this one, which then agrees to any time, unless its operator has spoken.
    caller: Option<PathBuf>,
    /// Whether a signal has asked this process to stop, and whether the next one ends it at once.
    is_stopped: Arc<AtomicBool>,
    is_leaving: Arc<AtomicBool>,
    /// The format of its group, once that has turned out to be older than its own empty directory's.
    older: Arc<OnceLock<Rules>>,
}

impl Onward {
    /// Returns only if the data directory is for this program.
    pub fn start(args: &Args, config: &Config) -> Result<Onward> {
        let mut args = args.clone();
        let (caller, files) =
            (args.upgrade_to.pop(), Upgrade::after(&config.data_dir, Rules::NEWEST));
        let (is_stopped, is_leaving, older) = Default::default();
        let onward = Onward { files, args, caller, is_stopped, is_leaving, older };
        let found = format_of(&config.data_dir);
        let is_newer = found.is_some_and(|found| found > Rules::NEWEST);
        if onward.files.is_signed() || is_newer && onward.program().exists() {
            onward.go()?;
        }
        let is_ours = Upgrade::to_this(&config.data_dir).is_signed();
        let found = if found.is_some() { found } else { format_for_empty_disk(config)? };
        if let Some(found) = found.filter(|found| *found < Rules::NEWEST && !is_ours) {
            run_previous(onward.all_args(), config, found)?;
        }
        Ok(onward)
    }

    fn all_args(&self) -> Args {
        let mut args = self.args.clone();
        args.upgrade_to.extend(self.caller.clone());
        args
    }

    fn program(&self) -> PathBuf {
        self.caller.clone().unwrap_or_else(|| self.files.program())
    }

    /// Gives the directory to the next program, and runs that unless this one has been told to stop.
    /// The store must have been closed.
    pub fn leave(&self, export: &[u8]) -> Result<()> {
        self.files.sign_over(export)?;
        // `exec` would forget a signal that a handler had only noted.
        self.is_leaving.store(true, SeqCst);
        if self.is_stopped.load(SeqCst) { Ok(()) } else { match self.go()? {} }
    }

    fn go(&self) -> Result<Infallible> {
        let (program, format) = (self.program(), self.files.format());
        if !program.exists() {
            bail!(
                "this peer's group has upgraded to format {format}, and no program is staged here; \
                 start a program of format {format} with the same config"
            );
        }
        run(&program, &self.args)
    }

    fn staged(&self) -> Option<Millis> {
        let agrees_to_any = || self.caller.is_some() && !self.files.has_word();
        self.files.time().or_else(|| agrees_to_any().then_some(AT_ONCE))
    }

    /// Tells the peer of each change in what is staged. If its group may have gone on without it, it has
    /// the next program ask the mates now and then, since they would no longer link with this one.
    pub fn watch(&self, handle: Handle) -> Result<()> {
        for signal in [Signal::TERM, Signal::INT].map(Signal::as_raw) {
            flag::register(signal, self.is_stopped.clone())?;
            flag::register_conditional_shutdown(signal, 0, self.is_leaving.clone())?;
        }
        if self.caller.is_some() && self.staged().is_none() {
            tracing::warn!(
                "no upgrade is staged here, so it waits for `harbourline member upgrade`"
            );
        }
        let onward = self.clone();
        let (mut told, mut gap, mut asked_at) = (None, FIRST_GAP, Instant::now());
        let mut look = move || {
            let time = onward.staged();
            if std::mem::replace(&mut told, time) != time {
                handle.send(Message::Stage(time));
            }
            if asked_at.elapsed() < gap {
                return;
            }
            let is_idle = || handle.status().is_ok_and(|status| !status.peer.working);
            if time.is_some_and(|time| time <= wall_clock())
                || onward.program().exists() && is_idle()
            {
                onward.ask_mates().into_iter().for_each(|it| handle.send(Message::LeftBehind(it)));
                gap = (2 * gap).min(LONGEST_GAP);
            } else {
                gap = FIRST_GAP;
            }
            asked_at = Instant::now();
        };
        look();
        std::thread::Builder::new().name("upgrade".into()).spawn(move || {
            loop {
                std::thread::sleep(LOOK_EVERY);
                look();
            }
        })?;
        Ok(())
    }

    /// A peer whose mates did not answer at its first start took this program's format. So it goes on
    /// asking until it has a commit, and stops if theirs is older (V5).
    pub fn watch_for_older_group(&self, config: Config, handle: Handle) -> Result<()> {
        if Upgrade::to_this(&config.data_dir).is_signed() {
            return Ok(());
        }
        let older = self.older.clone();
        std::thread::Builder::new().name("format".into()).spawn(move || {
            loop {
                std::thread::sleep(LONGEST_GAP);
                let Ok(Status { peer, .. }) = handle.status() else { continue };
                if peer.height > 0 {
                    return;
                } else if peer.phase != "replaying"
                    && let Ok(Some(format)) = first_start::format_of_mates(&config)
                    && format < Rules::NEWEST
                    // A silent mate makes that answer seconds old, and the group may have upgraded since.
                    && handle.status().is_ok_and(|it| it.peer.height == 0)
                {
                    older.get_or_init(|| format);
                    return handle.stop();
                }
            }
        })?;
        Ok(())
    }

    /// Starts afresh in the group's format, if that is why the peer has stopped. The store must have been closed.
    pub fn go_back_if_ahead(&self, config: &Config) -> Result<()> {
        let Some(format) = self.older.get() else { return Ok(()) };
        withhold_consent(config)?;
        unlabel(&config.data_dir)?;
        self.is_leaving.store(true, SeqCst);
        if !self.is_stopped.load(SeqCst) {
            run_previous(self.all_args(), config, *format)?;
        }
        Ok(())
    }

    fn ask_mates(&self) -> Option<Vec<u8>> {
        let mut command = Command::new(self.program());
        command.args(["node", "--ask-mates", "--config"]).arg(&self.args.config);
        let output = command.stdin(Stdio::null()).output().ok()?;
        output.status.success().then_some(output.stdout)
    }
}

fn format_for_empty_disk(config: &Config) -> Result<Option<Rules>> {
    first_start::await_admission(config)?;
    let older = first_start::format_of_mates(config)?.filter(|it| *it < Rules::NEWEST);
    if older.is_some() {
        withhold_consent(config)?;
    }
    Ok(older)
}

/// Its operator's word went with the disk, so starting this program is no consent.
fn withhold_consent(config: &Config) -> Result<()> {
    let upgrade = Upgrade::to_this(&config.data_dir);
    if !upgrade.has_word() {
        upgrade.withdraw()?;
    }
    Ok(())
}

/// Has the program of the format before finish with a directory of the format `found`.
fn run_previous(mut args: Args, config: &Config, found: Rules) -> Result<Infallible> {
    let own = std::env::current_exe().context("finding this program's own file")?;
    let previous = own.with_file_name(format!("harbourline-format-{}", Rules::PREVIOUS));
    ensure!(
        previous.is_file(),
        "the data directory {}, or its group, is of format {found}, and upgrading it takes the program {}. \
         Copy that from the release archive, or build it in a clone of the source with \
         `scripts/build-previous`, and start this again. Nothing has been changed",
        config.data_dir.display(),
        previous.display(),
    );
    // That program does not look for a twin.
    let setup = crate::seats::setup(config)?;
    crate::twin::wait_until_alone(
        config,
        &setup.genesis,
        (setup.id, setup.key.public()),
        args.allow_faults,
    )?;
    args.upgrade_to.push(own);
    run(&previous, &args)
}

fn wall_clock() -> Millis {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Millis
}

/// Replaces this process with a node of `program`.
fn run(program: &Path, args: &Args) -> Result<Infallible> {
    let mut command = Command::new(program);
    command.args(["node", "--config"]).arg(&args.config);
    command.args(args.allow_faults.then_some("--allow-faults"));
    command.args(args.die_with_parent.then_some("--die-with-parent"));
    for fault in &args.fault {
        command.arg("--fault").arg(serde_json::to_string(fault)?);
    }
    for later in &args.upgrade_to {
        command.arg("--upgrade-to").arg(later);
    }
    tracing::info!(program = %program.display(), "handing over to another program");
    logging::say_last("");
    Err(anyhow!(command.exec()).context(format!("running {}", program.display())))
}
