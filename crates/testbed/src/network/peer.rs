//! One peer of a test network, across all the processes that it runs as.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Context;
use harbourline_link::keyfile;
use harbourline_node::Config;
use harbourline_node::admin::{self, Fault, Filter};
use harbourline_types::{PeerId, fixture, io::Lie};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::process::{Process, Usage};
use super::{GENESIS_FILE, Listeners, POLL, Settings, data_dir};

/// How long a peer that has just started gets to open its admin socket.
const ADMIN_TIMEOUT: Duration = Duration::from_secs(30);
const SLOW_SYNC_MS: u32 = 200;
const LOG_LINES_SHOWN: usize = 6;

/// What is wrong with a peer. By default nothing is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    pub dead: bool,
    pub paused: bool,
    pub slow_disk: bool,
    pub lie: Option<Lie>,
    /// In a partition, the peers on the other side. All clients are there too.
    pub cut_off_from: Option<BTreeSet<PeerId>>,
}

/// A peer's cost and last state.
#[derive(Debug, Serialize, Deserialize)]
pub struct PeerReport {
    pub peer: PeerId,
    pub usage: Usage,
    pub disk_mb: f64,
    /// Its own status, as JSON.
    pub status: Option<String>,
    /// How it first stopped by itself, if it ever did.
    pub crash: Option<String>,
}

pub struct Peer {
    id: PeerId,
    data: PathBuf,
    config: PathBuf,
    /// A `harbourline-node` to run in place of this program.
    program: Option<PathBuf>,
    allow_faults: bool,
    /// In force from the start of each process.
    delay: Option<Fault>,
    process: Option<Process>,
    /// Waited for only at the restart, so that a fault's peers all die at the same moment.
    killed: Option<Process>,
    /// What the current process has been told.
    imposed: Conditions,
    earlier_runs: Usage,
    crash: Option<String>,
}

impl Peer {
    pub fn start(
        dir: &Path,
        id: PeerId,
        listeners: Listeners,
        settings: &Settings,
    ) -> anyhow::Result<Peer> {
        fs::create_dir_all(dir.join("setup"))?;
        let (data, config) = (data_dir(dir, id), dir.join(format!("setup/{id}.toml")));
        let key = config.with_extension("key");
        keyfile::save(&key, &fixture::peer_key(id))?;
        let mut file = Config::new(dir.join(GENESIS_FILE), key, data.clone());
        (file.listen, file.http) = (Some(listeners.link), listeners.http);
        file.tuning = toml::from_str(&settings.tuning)?;
        file.auditors.extend(settings.auditor);
        file.save(&config)?;
        let delay = settings.sites.as_ref().map(|sites| Fault::Delay(sites.delay_from(id)));
        let allow_faults = settings.allow_faults || delay.is_some();
        let (imposed, earlier_runs) = Default::default();
        let mut peer = Peer {
            id,
            data,
            config,
            program: settings.node_program.clone().filter(|_| !settings.liars.contains(&id)),
            allow_faults,
            delay,
            process: None,
            killed: None,
            imposed,
            earlier_runs,
            crash: None,
        };
        peer.impose(Conditions::default())?;
        Ok(peer)
    }

    pub fn impose(&mut self, wanted: Conditions) -> anyhow::Result<()> {
        self.crash();
        if wanted.dead {
            self.earlier_runs = self.usage();
            self.signal(Signal::KILL);
            self.killed = self.process.take().or(self.killed.take());
            self.imposed = Conditions::default();
            return Ok(());
        }
        if self.process.is_none() {
            self.killed = None;
            let mut command =
                Command::new(self.program.clone().map_or_else(std::env::current_exe, Ok)?);
            command.args(self.program.is_none().then_some("node"));
            command.arg("--config").arg(&self.config);
            command.args(self.allow_faults.then_some("--allow-faults"));
            if let Some(delay) = &self.delay {
                command.args(["--fault", &serde_json::to_string(delay)?]);
            }
            let name = format!("starting {}", command.get_program().display());
            self.process = Some(Process::start(command, &self.log()).context(name)?);
        }
        if wanted.paused != self.imposed.paused {
            self.signal(if wanted.paused { Signal::STOP } else { Signal::CONT });
            self.imposed.paused = wanted.paused;
        }
        // A frozen process cannot be told anything. It hears the rest when it wakes.
        if wanted.paused {
            return Ok(());
        }
        if wanted.lie != self.imposed.lie {
            self.inject(Fault::Lie(wanted.lie))?;
        }
        if wanted.slow_disk != self.imposed.slow_disk {
            self.inject(Fault::SlowSyncs { ms: if wanted.slow_disk { SLOW_SYNC_MS } else { 0 } })?;
        }
        if wanted.cut_off_from != self.imposed.cut_off_from {
            let others = || wanted.cut_off_from.iter().flatten().copied().collect();
            let clients = wanted.cut_off_from.is_some();
            self.inject(Fault::Filter(Filter { deaf_to: others(), mute_to: others(), clients }))?;
        }
        self.imposed = wanted;
        Ok(())
    }

    fn inject(&mut self, fault: Fault) -> anyhow::Result<()> {
        let deadline = Instant::now() + ADMIN_TIMEOUT;
        while self.is_running() {
            match admin::inject(&self.data, fault.clone()) {
                Err(_) if Instant::now() < deadline => sleep(POLL),
                result => return result,
            }
        }
        Ok(())
    }

    pub fn is_ready(&self) -> bool {
        admin::status(&self.data).is_ok_and(|status| status.peer.ready)
    }

    pub fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| process.exit_status().is_none())
    }

    /// How the peer first stopped without being told to, with the end of its output.
    pub fn crash(&mut self) -> Option<String> {
        if self.crash.is_none() {
            let status = self.process.as_mut()?.exit_status()?;
            let output = fs::read_to_string(self.log()).unwrap_or_default();
            let lines: Vec<&str> = output.lines().collect();
            let last = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
            self.crash = Some(format!("peer {} stopped by itself ({status}):\n  {last}", self.id));
        }
        self.crash.clone()
    }

    pub fn report(&mut self) -> PeerReport {
        let status = admin::status(&self.data).ok();
        let status = status.and_then(|status| serde_json::to_string(&status).ok());
        PeerReport { peer: self.id, usage: self.usage(), disk_mb: 0.0, status, crash: self.crash() }
    }

    pub fn terminate(&mut self) {
        self.signal(Signal::TERM);
    }

    fn signal(&mut self, signal: Signal) {
        if let Some(process) = &mut self.process {
            process.signal(signal);
        }
    }

    fn usage(&self) -> Usage {
        self.earlier_runs.then(self.process.as_ref().map(Process::usage).unwrap_or_default())
    }

    fn log(&self) -> PathBuf {
        self.config.with_extension("log")
    }
}
