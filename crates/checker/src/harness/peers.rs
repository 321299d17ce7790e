//! The peers' processes on this machine.

use super::layout::{Layout, run};
use super::wiring;
use crate::http::{Http, persist};
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::sync::{Mutex, MutexGuard};
use std::{fs, thread::sleep, time::Duration};

/// Every peer of a network. Dropping it kills them.
pub struct Peers {
    pub layout: Layout,
    /// Whether each peer has its own network namespace.
    pub wired: bool,
    running: Vec<Mutex<Option<Child>>>,
}

/// Kills a process. It is an error if it had stopped by itself.
fn stop(peer: usize, slot: &mut Option<Child>) -> Result<()> {
    let Some(mut child) = slot.take() else { return Ok(()) };
    if let Some(status) = child.try_wait()? {
        bail!("peer {peer} stopped by itself: {status}");
    }
    child.kill()?;
    child.wait()?;
    Ok(())
}

impl Peers {
    pub fn launch(layout: Layout, wired: bool) -> Result<Self> {
        let all: Vec<_> = (0..layout.plan.peers()).collect();
        layout.found(&all)?;
        let peers = Self { layout, wired, running: all.iter().map(|_| Mutex::default()).collect() };
        all.iter().try_for_each(|peer| peers.start(*peer))?;
        all.iter().try_for_each(|peer| peers.await_ready(*peer))?;
        Ok(peers)
    }

    fn slot(&self, peer: usize) -> MutexGuard<'_, Option<Child>> {
        self.running[peer].lock().unwrap()
    }

    fn spawn(&self, peer: usize) -> Result<Option<Child>> {
        let prefix = if self.wired { wiring::inside(peer) } else { Vec::new() };
        Ok(Some(self.layout.node(peer, &prefix)?.spawn()?))
    }

    pub fn start(&self, peer: usize) -> Result<()> {
        let mut slot = self.slot(peer);
        *slot = self.spawn(peer)?;
        Ok(())
    }

    pub fn kill(&self, peer: usize) -> Result<()> {
        stop(peer, &mut self.slot(peer))
    }

    pub fn signal(&self, peer: usize, signal: Signal) -> Result<()> {
        self.slot(peer)
            .as_ref()
            .map_or(Ok(()), |child| Ok(kill_process(Pid::from_child(child), signal)?))
    }

    /// Kills those of `peers` that run, all at once, and starts them again once `while_down` returns.
    pub fn black_out(&self, peers: &[usize], while_down: impl FnOnce()) -> Result<()> {
        let mut slots: Vec<_> = peers
            .iter()
            .map(|peer| (*peer, self.slot(*peer)))
            .filter(|it| it.1.is_some())
            .collect();
        for child in slots.iter().filter_map(|(_, slot)| slot.as_ref()) {
            kill_process(Pid::from_child(child), Signal::STOP)?;
        }
        slots.iter_mut().try_for_each(|(peer, slot)| stop(*peer, slot))?;
        while_down();
        for (peer, slot) in &mut slots {
            **slot = self.spawn(*peer)?;
        }
        Ok(())
    }

    /// Copies a peer's disk as it is at one instant.
    pub fn back_up(&self, peer: usize) -> Result<()> {
        let (folder, slot) = (self.layout.folder(peer), self.slot(peer));
        let pid = Pid::from_child(slot.as_ref().context("the peer is not running")?);
        kill_process(pid, Signal::STOP)?;
        sleep(Duration::from_millis(100));
        let copied =
            run(Command::new("cp").arg("-a").arg(folder.join("data")).arg(folder.join("old")));
        kill_process(pid, Signal::CONT)?;
        copied
    }

    /// Throws a stopped peer's disk away. The copy that `back_up` made, if any, takes its place.
    pub fn lose_disk(&self, peer: usize) -> Result<()> {
        let folder = self.layout.folder(peer);
        fs::remove_dir_all(folder.join("data"))?;
        if folder.join("old").exists() {
            fs::rename(folder.join("old"), folder.join("data"))?;
        }
        Ok(())
    }

    /// Tells a peer to misbehave, or to stop. It waits for a peer that is starting.
    pub fn inject(&self, peer: usize, fault: &Value) -> Result<()> {
        persist(60, || {
            let mut socket = UnixStream::connect(self.layout.folder(peer).join("data/admin.sock"))?;
            socket.set_read_timeout(Some(Duration::from_secs(10)))?;
            socket.write_all(format!("{}\n", json!({"inject": fault})).as_bytes())?;
            let mut reply = String::new();
            BufReader::new(socket).read_line(&mut reply)?;
            ensure!(reply.starts_with("{\"Ok\""), "peer {peer} answered {fault} with {reply}");
            Ok(())
        })
    }

    /// Puts a peer's clock this far from the machine's.
    pub fn set_clock(&self, peer: usize, offset_ms: i64) -> Result<()> {
        self.inject(peer, &json!({"clock_offset": {"ms": offset_ms}}))
    }

    pub fn await_ready(&self, peer: usize) -> Result<()> {
        let (http, url) = (Http::default(), format!("{}/ready", self.layout.url(peer)));
        persist(60, || http.text(&url, None, 3).map(drop))
            .with_context(|| format!("peer {peer} is not ready after 60 s"))
    }
}

impl Drop for Peers {
    fn drop(&mut self) {
        for peer in 0..self.running.len() {
            let _ = self.kill(peer);
        }
    }
}
