//! Runs whichever program the data directory needs, and watches for a staged upgrade (V5, V6).
//!
//! A program hands over by `exec`, so a service manager sees one process throughout.

mod ask;
mod first_start;
mod programs;

pub use ask::{ask_mates, roster_by};
pub use programs::format_of_program;

use crate::admin::Status;
use crate::handle::{Handle, Message};
use crate::process::Stop;
use crate::{Args, Config};
use anyhow::{Context, Result, bail};
use harbourline_store::{Upgrade, format_of, unlabel};
use harbourline_types::{AT_ONCE, Height, Millis, Rules};
use programs::{FIRST_TO_EXPORT, exporter_of, own_file, run};
use std::convert::Infallible;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

/// How often the staged time is read.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The gaps between a member's questions whether it has been left behind.
const FIRST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(4);

/// The way to a later format.
#[derive(Clone)]
pub struct Onward {
    files: Upgrade,
    args: Args,
    /// Set if a later program has started this one, which then agrees to any time, unless its operator has spoken.
    caller: Option<PathBuf>,
    stop: Stop,
    /// The format of its group, once that has turned out to be older than its own empty directory's.
    older: Arc<OnceLock<Rules>>,
}

impl Onward {
    /// Returns only if the data directory is for this program.
    pub fn start(args: &Args, config: &Config, stop: Stop) -> Result<Onward> {
        let mut args = args.clone();
        let (caller, files) =
            (args.upgrade_to.take(), Upgrade::after(&config.data_dir, Rules::NEWEST));
        let onward = Onward { files, args, caller, stop, older: Arc::default() };
        let found = format_of(&config.data_dir);
        let is_newer = found.is_some_and(|found| found > Rules::NEWEST);
        if onward.files.is_signed() || is_newer && onward.program().exists() {
            onward.go()?;
        }
        let needed = format_to_run(config)?;
        if needed < Rules::NEWEST {
            run_older(onward.all_args(), config, needed)?;
        }
        Ok(onward)
    }

    fn all_args(&self) -> Args {
        Args { upgrade_to: self.caller.clone(), ..self.args.clone() }
    }

    /// The format that the directory is to go on in.
    pub fn format(&self) -> Rules {
        self.files.format()
    }

    fn program(&self) -> PathBuf {
        self.caller.clone().unwrap_or_else(|| self.files.program())
    }

    /// Gives the directory to the next program, and runs that unless this one has been told to stop.
    /// The store must have been closed.
    pub fn leave(&self, export: &[u8]) -> Result<()> {
        self.files.sign_over(export)?;
        if self.stop.may_go_on() { match self.go()? {} } else { Ok(()) }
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
                {
                    older.get_or_init(|| format);
                    return handle.stop();
                }
            }
        })?;
        Ok(())
    }

    /// Starts afresh in the group's format, if that is why the peer has stopped. The store must have been closed.
    /// One that reached a `height` as it stopped has seen its group upgrade, and starts again as it is.
    pub fn go_back_if_ahead(&self, config: &Config, height: Height) -> Result<()> {
        let Some(format) = self.older.get() else { return Ok(()) };
        if height == 0 {
            withhold_consent(config)?;
            unlabel(&config.data_dir)?;
        }
        match (self.stop.may_go_on(), height) {
            (false, _) => Ok(()),
            (true, 0) => match run_older(self.all_args(), config, *format)? {},
            (true, _) => match run(&own_file()?, &self.all_args())? {},
        }
    }

    fn ask_mates(&self) -> Option<Vec<u8>> {
        let mut command = Command::new(self.program());
        command.args(["node", "--ask-mates", "--config"]).arg(&self.args.config);
        let output = command.stdin(Stdio::null()).output().ok()?;
        output.status.success().then_some(output.stdout)
    }
}

fn format_for_empty_disk(config: &Config) -> Result<Rules> {
    first_start::await_admission(config)?;
    let older = first_start::format_of_mates(config)?.filter(|it| *it < Rules::NEWEST);
    if older.is_some() {
        withhold_consent(config)?;
    }
    Ok(older.unwrap_or(Rules::NEWEST))
}

/// Its operator's word went with the disk, so starting this program is no consent.
fn withhold_consent(config: &Config) -> Result<()> {
    let upgrade = Upgrade::to_this(&config.data_dir);
    if !upgrade.has_word() {
        upgrade.withdraw()?;
    }
    Ok(())
}

/// The format whose program the directory needs. An empty one is for that of its group.
fn format_to_run(config: &Config) -> Result<Rules> {
    let data = &config.data_dir;
    if Upgrade::to_this(data).is_signed() {
        return Ok(Rules::NEWEST);
    }
    let Some(labelled) = format_of(data) else { return format_for_empty_disk(config) };
    let onward = Upgrade::after(data, labelled);
    let own = if onward.is_signed() { onward.format() } else { labelled };
    // It may have missed an upgrade that is not the last (V6).
    if own < Rules::PREVIOUS
        && let Some(theirs) = first_start::format_of_mates(config)?
        && (own.max(FIRST_TO_EXPORT) < theirs && theirs < Rules::NEWEST)
    {
        exporter_of(theirs).with_context(|| format!("this peer's group is of format {theirs}"))?;
        Upgrade::to(data, theirs).sign_over(&[])?;
        return Ok(theirs);
    }
    Ok(own)
}

/// Has the program of the format `found` export the directory in one hop, for this one or its caller.
fn run_older(mut args: Args, config: &Config, found: Rules) -> Result<Infallible> {
    let data = &config.data_dir;
    let older = exporter_of(found).with_context(|| {
        format!("the data directory {}, or its group, is of format {found}", data.display())
    })?;
    // Those before format 6 do not look for a twin.
    let setup = crate::seats::setup(config)?;
    crate::twin::wait_until_alone(
        config,
        &setup.genesis,
        (setup.id, setup.key.public()),
        args.allow_faults,
    )?;
    Upgrade::to_this(data).name()?;
    args.upgrade_to.get_or_insert(own_file()?);
    run(&older, &args)
}

fn wall_clock() -> Millis {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Millis
}

#[test]
fn a_peer_that_commits_as_it_stops_for_an_older_group_keeps_its_directory() {
    for height in [0, 1] {
        let data = tempfile::tempdir().unwrap();
        std::fs::write(data.path().join(format!("format-{}", Rules::NEWEST)), "").unwrap();
        let onward = Onward {
            files: Upgrade::after(data.path(), Rules::NEWEST),
            args: Args::default(),
            caller: None,
            stop: Stop::asked(),
            older: Arc::new(Rules::PREVIOUS.into()),
        };
        let config = Config { data_dir: data.path().into(), ..Config::new("", "", "") };
        onward.go_back_if_ahead(&config, height).unwrap();
        assert_eq!(format_of(data.path()), (height > 0).then_some(Rules::NEWEST));
    }
}
