//! Runs whichever program the data directory needs, and watches for a staged upgrade (V5, V6).
//!
//! A program hands over by `exec`, so a service manager sees one process throughout.

mod ask;

pub use ask::ask_mates;

use crate::handle::{Handle, Message};
use crate::{Args, Config, logging};
use anyhow::{Context, Result, anyhow, bail, ensure};
use harbourline_store::{Upgrade, format_of};
use harbourline_types::{AT_ONCE, Millis, Rules};
use std::convert::Infallible;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

/// How often the staged time is read.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How long after that time the member first asks whether it has been left behind, and the longest gap.
const FIRST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(4);

/// The way to the next format.
#[derive(Clone)]
pub struct Onward {
    files: Upgrade,
    args: Args,
    /// Set if a later program has started this one, which stages it at once if no time is staged.
    caller: Option<PathBuf>,
}

impl Onward {
    /// Returns only if the data directory is for this program.
    pub fn start(args: &Args, config: &Config) -> Result<Onward> {
        let mut args = args.clone();
        let (caller, files) =
            (args.upgrade_to.pop(), Upgrade::after(&config.data_dir, Rules::NEWEST));
        let onward = Onward { files, args, caller };
        let found = format_of(&config.data_dir);
        let is_newer = found.is_some_and(|found| found > Rules::NEWEST);
        if onward.files.is_signed() || is_newer && onward.program().exists() {
            onward.go()?;
        }
        let is_ours = Upgrade::to_this(&config.data_dir).is_signed();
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

    /// Gives the directory to the next program. The store must have been closed.
    pub fn leave(&self, export: &[u8]) -> Result<Infallible> {
        self.files.sign_over(export)?;
        self.go()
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

    /// Tells the peer of each change in what is staged. Once that time has come, it has the next
    /// program ask the mates now and then, since they may speak only its wire by now.
    pub fn watch(&self, handle: Handle) -> Result<()> {
        let onward = self.clone();
        let (mut told, mut gap, mut asked_at) = (None, FIRST_GAP, Instant::now());
        let mut look = move || {
            let time = onward.files.time().or(onward.caller.as_ref().map(|_| AT_ONCE));
            if std::mem::replace(&mut told, time) != time {
                handle.send(Message::Stage(time));
            }
            if time.is_none_or(|time| time > wall_clock()) {
                (gap, asked_at) = (FIRST_GAP, Instant::now());
            } else if asked_at.elapsed() >= gap {
                onward.ask_mates().into_iter().for_each(|it| handle.send(Message::LeftBehind(it)));
                (gap, asked_at) = ((2 * gap).min(LONGEST_GAP), Instant::now());
            }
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

    fn ask_mates(&self) -> Option<Vec<u8>> {
        let mut command = Command::new(self.program());
        command.args(["node", "--ask-mates", "--config"]).arg(&self.args.config);
        let output = command.stdin(Stdio::null()).output().ok()?;
        output.status.success().then_some(output.stdout)
    }
}

/// Has the program of the format before finish with a directory of the format `found`.
fn run_previous(mut args: Args, config: &Config, found: Rules) -> Result<Infallible> {
    let own = std::env::current_exe().context("finding this program's own file")?;
    let previous = own.with_file_name(format!("harbourline-format-{}", Rules::NEWEST.0 - 1));
    ensure!(
        previous.is_file(),
        "the data directory {} is of format {found}, and upgrading it takes the program {}. \
         Copy that from the release archive, or build it in a clone of the source with \
         `scripts/build-previous`, and start this again. Nothing has been changed",
        config.data_dir.display(),
        previous.display(),
    );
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
