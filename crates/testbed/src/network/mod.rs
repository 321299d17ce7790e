//! The peers of a test network that run on this machine, one process each.
//!
//! A network's folder holds `genesis.json` and the opening balances, and for each peer `N` its
//! data in `peers/N` and its key, configuration and output in `setup/N.*`.

pub mod disk;
mod founding;
mod peer;
pub mod ports;
mod process;
mod sites;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use harbourline_node::admin;
use harbourline_peer::sampling::Sighting;
use harbourline_types::{PeerId, PublicKey};

pub use founding::{
    FIX_FILE, GENESIS_FILE, URLS_FILE, clear_folder, found, opening, publish, publish_urls,
};
use peer::Peer;
pub use peer::{Conditions, PeerReport};
pub use process::Usage;
pub use sites::Sites;

const POLL: Duration = Duration::from_millis(25);
/// How long peers get to write out their history when told to stop.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

/// Where a peer listens.
pub struct Listeners {
    pub link: SocketAddr,
    pub http: Option<SocketAddr>,
}

/// How the peers differ from ordinary ones. By default they do not.
#[derive(Clone, Default)]
pub struct Settings {
    /// Lets [`Network::impose`] cut them off and make them lie.
    pub allow_faults: bool,
    /// The TOML of their config's `tuning` table.
    pub tuning: String,
    pub sites: Option<Sites>,
    /// A `harbourline-node` for all but the `liars` to run, in place of this program.
    pub node_program: Option<PathBuf>,
    pub liars: BTreeSet<PeerId>,
    /// A key that they all let read every account.
    pub auditor: Option<PublicKey>,
}

/// The running peers. They die when this is dropped, or when the thread that started them ends.
pub struct Network {
    dir: PathBuf,
    peers: BTreeMap<PeerId, Peer>,
}

impl Network {
    /// Starts `peers` of the network that was founded in `dir`.
    pub fn start(
        dir: &Path,
        peers: impl IntoIterator<Item = (PeerId, Listeners)>,
        settings: &Settings,
    ) -> anyhow::Result<Network> {
        let start = |(id, listeners)| {
            let peer = Peer::start(dir, id, listeners, settings);
            Ok((id, peer.with_context(|| format!("cannot start peer {id}"))?))
        };
        let peers = peers.into_iter().map(start).collect::<anyhow::Result<_>>()?;
        Ok(Network { dir: dir.to_owned(), peers })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn peers(&self) -> Vec<PeerId> {
        self.peers.keys().copied().collect()
    }

    /// Whether `peer` is on this machine.
    pub fn runs(&self, peer: PeerId) -> bool {
        self.peers.contains_key(&peer)
    }

    /// Waits until every peer has caught up and serves clients.
    pub fn wait_until_ready(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + timeout;
        for id in self.peers() {
            while !self.peers[&id].is_ready() {
                self.check_running()?;
                ensure!(Instant::now() < deadline, "peer {id} is not ready after {timeout:?}");
                sleep(POLL);
            }
        }
        Ok(())
    }

    /// Fails if a peer has stopped by itself.
    pub fn check_running(&mut self) -> anyhow::Result<()> {
        match self.peers.values_mut().find_map(Peer::crash) {
            Some(crash) => bail!("{crash}"),
            None => Ok(()),
        }
    }

    /// Kills, restarts, pauses, wakes, cuts off or corrupts `peer`, as `conditions` require.
    pub fn impose(&mut self, peer: PeerId, conditions: Conditions) -> anyhow::Result<()> {
        self.peers.get_mut(&peer).context("the peer is on another machine")?.impose(conditions)
    }

    /// What each peer saw of sampled orders, timed from `start`.
    pub fn sightings(&self, start: Instant) -> Vec<Vec<Sighting>> {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let start = wall.saturating_sub(start.elapsed()).as_micros() as u64;
        let seen = self.peers.keys().flat_map(|&peer| admin::sightings(&data_dir(&self.dir, peer)));
        let timed = |Sighting(order, point, at)| Sighting(order, point, at.saturating_sub(start));
        seen.map(|of_one| of_one.into_iter().map(timed).collect()).collect()
    }

    /// Each peer's cost and status.
    pub fn reports(&mut self) -> Vec<PeerReport> {
        self.peers.values_mut().map(Peer::report).collect()
    }

    /// Stops every peer in good order, and adds the size of its data to `reports`.
    pub fn stop(self, reports: &mut [PeerReport]) {
        let mut peers: Vec<Peer> = self.peers.into_values().collect();
        peers.iter_mut().for_each(Peer::terminate);
        let deadline = Instant::now() + STOP_TIMEOUT;
        for peer in &mut peers {
            while peer.is_running() && Instant::now() < deadline {
                sleep(POLL);
            }
        }
        for report in reports {
            report.disk_mb = disk::megabytes(&data_dir(&self.dir, report.peer));
        }
    }
}

/// Where `peer` of the network in `dir` keeps its state.
pub fn data_dir(dir: &Path, peer: PeerId) -> PathBuf {
    dir.join("peers").join(peer.to_string())
}
