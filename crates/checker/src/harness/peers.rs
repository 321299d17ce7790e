//! The peers' processes on this machine.

use super::layout::{Holder, Layout, run};
use super::wiring;
use crate::http::{Http, persist};
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::sync::{Mutex, MutexGuard};
use std::{path::Path, thread::sleep, time::Duration};

/// Every peer of a network. Dropping it kills them.
pub struct Peers {
    pub layout: Layout,
    /// Whether each peer has its own network namespace.
    pub wired: bool,
    /// How long each peer holds its frames for the others.
    delay_ms: u64,
    running: Vec<Mutex<Option<Process>>>,
}

/// A running member. Dropping it kills it.
pub struct Process {
    peer: usize,
    child: Child,
}

impl Process {
    /// It is an error if it had stopped by itself.
    pub fn stop(mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("peer {} stopped by itself: {status}", self.peer),
            None => Ok(()),
        }
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn await_ready(url: &str) -> Result<()> {
    let http = Http::default();
    persist(60, || http.text(&format!("{url}/ready"), None, 3).map(drop))
        .with_context(|| format!("the peer at {url} is not ready after 60 s"))
}

/// Tells the peer in `folder` to misbehave, or to stop. It waits for a peer that is starting.
fn inject(folder: &Path, fault: &Value) -> Result<()> {
    persist(60, || {
        let mut socket = UnixStream::connect(folder.join("data/admin.sock"))?;
        socket.set_read_timeout(Some(Duration::from_secs(10)))?;
        socket.write_all(format!("{}\n", json!({"inject": fault})).as_bytes())?;
        let mut reply = String::new();
        BufReader::new(socket).read_line(&mut reply)?;
        ensure!(reply.starts_with("{\"Ok\""), "{folder:?} answered {fault} with {reply}");
        Ok(())
    })
}

impl Peers {
    pub fn launch(layout: Layout, wired: bool, delay_ms: u64) -> Result<Self> {
        let all: Vec<_> = (0..layout.plan.peers()).collect();
        layout.found(&all)?;
        let running = all.iter().map(|_| Mutex::default()).collect();
        let peers = Self { layout, wired, delay_ms, running };
        all.iter().try_for_each(|peer| peers.start(*peer))?;
        (0..peers.layout.plan.founders()).try_for_each(|peer| peers.await_ready(peer))?;
        Ok(peers)
    }

    fn slot(&self, peer: usize) -> MutexGuard<'_, Option<Process>> {
        self.running[peer].lock().unwrap()
    }

    /// The words that run a command on a peer's machine.
    fn prefix(&self, peer: usize) -> Vec<String> {
        if self.wired { wiring::inside(peer) } else { Vec::new() }
    }

    /// The `harbourline` program, on a peer's machine.
    pub fn command(&self, peer: usize) -> Command {
        let mut command = Command::new("env");
        command.args(self.prefix(peer)).arg(&self.layout.plan.binary);
        command
    }

    pub fn spawn(&self, holder: Holder) -> Result<Process> {
        let child = self.layout.node(holder, &self.prefix(holder.peer))?.spawn()?;
        if self.delay_ms > 0 {
            let everyone: Vec<_> = (0..self.running.len()).collect();
            let delay = json!({"delay": {"to": everyone, "ms": self.delay_ms}});
            let folder = self.layout.folder_of(holder);
            // This fails only for a member that is stopped for good before it listens.
            std::thread::spawn(move || drop(inject(&folder, &delay)));
        }
        Ok(Process { peer: holder.peer, child })
    }

    pub fn start(&self, peer: usize) -> Result<()> {
        let mut slot = self.slot(peer);
        *slot = Some(self.spawn(self.layout.holder(peer))?);
        Ok(())
    }

    pub fn kill(&self, peer: usize) -> Result<()> {
        self.slot(peer).take().map_or(Ok(()), Process::stop)
    }

    pub fn signal(&self, peer: usize, signal: Signal) -> Result<()> {
        self.slot(peer).as_ref().map_or(Ok(()), |process| process.signal(signal))
    }

    /// Kills those of `peers` that run, all at once, and starts them again once `while_down` returns.
    pub fn black_out(&self, peers: &[usize], while_down: impl FnOnce()) -> Result<()> {
        let mut slots: Vec<_> = peers
            .iter()
            .map(|peer| (*peer, self.slot(*peer)))
            .filter(|it| it.1.is_some())
            .collect();
        slots
            .iter()
            .flat_map(|(_, slot)| slot.as_ref())
            .try_for_each(|it| it.signal(Signal::STOP))?;
        slots.iter_mut().filter_map(|(_, slot)| slot.take()).try_for_each(Process::stop)?;
        while_down();
        for (peer, slot) in &mut slots {
            **slot = Some(self.spawn(self.layout.holder(*peer))?);
        }
        Ok(())
    }

    /// Copies a peer's disk as it is at one instant.
    pub fn back_up(&self, peer: usize) -> Result<()> {
        let (folder, slot) = (self.layout.folder(peer), self.slot(peer));
        let process = slot.as_ref().context("the peer is not running")?;
        process.signal(Signal::STOP)?;
        sleep(Duration::from_millis(100));
        let copied =
            run(Command::new("cp").arg("-a").arg(folder.join("data")).arg(folder.join("old")));
        process.signal(Signal::CONT)?;
        copied
    }

    pub fn inject(&self, peer: usize, fault: &Value) -> Result<()> {
        inject(&self.layout.folder(peer), fault)
    }

    /// Puts a peer's clock this far from the machine's.
    pub fn set_clock(&self, peer: usize, offset_ms: i64) -> Result<()> {
        self.inject(peer, &json!({"clock_offset": {"ms": offset_ms}}))
    }

    pub fn await_ready(&self, peer: usize) -> Result<()> {
        await_ready(&self.layout.url(peer))
    }
}
