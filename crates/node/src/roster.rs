//! Keeps the handovers that a peer hears of in its roster file (T1).

use crate::Config;
use anyhow::Result;
use harbourline_client::Client;
use harbourline_link::roster_file;
use harbourline_types::{Committee, Genesis, Kinship, Member, PeerId, Roster, group_of};
use rustix::fs::{Access, access};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

/// The wait after a failure doubles between these.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(600);

impl Config {
    fn roster_files(&self) -> [PathBuf; 2] {
        [roster_file::beside(&self.genesis), self.data_dir.join("genesis.roster.json")]
    }

    pub(crate) fn has_roster_file(&self) -> bool {
        self.roster_files().iter().any(|path| path.exists())
    }

    /// Beside the genesis file, or in the data directory if the peer cannot write there.
    pub(crate) fn roster_file(&self) -> PathBuf {
        let [beside, own] = self.roster_files();
        if access(self.genesis.with_file_name("."), Access::WRITE_OK).is_ok() {
            beside
        } else {
            own
        }
    }
}

/// What both places hold. A peer learns of newcomers from its own ledger alone, so `genesis` stays as it is.
pub fn load(config: &Config, genesis: &Genesis) -> Result<Roster> {
    let (mut all, copy) = (Roster::default(), Arc::new(genesis.clone()));
    for path in config.roster_files() {
        let (roster, fault) = roster_file::load_or_set_aside(&path, &copy)?;
        if let Some(error) = fault {
            tracing::warn!(%error, "the roster file is set aside, and will be learnt again");
        }
        for lineage in roster.lineages() {
            if all.kinship(lineage) == Kinship::Later {
                all.set(lineage);
            }
        }
    }
    Ok(all)
}

/// Makes the roster file, so that a later loss of the disk needs no other group. Gives the `confirmed`
/// roster, and what the files hold.
pub fn begin(config: &Config, genesis: &Arc<Genesis>, confirmed: Roster) -> Vec<Roster> {
    let path = config.roster_file();
    let saved = roster_file::save(&path, genesis, &confirmed);
    if let Err(error) = saved.and_then(|()| roster_file::create(&path, *genesis.id())) {
        tracing::warn!(%error, "the roster file is not up to date yet");
    }
    vec![confirmed, load(config, genesis).unwrap_or_default()]
}

pub struct Keeper {
    pub path: PathBuf,
    pub genesis: Arc<Genesis>,
    /// The peer, at an address at which this machine reaches it.
    pub own: (PeerId, Member),
}

impl Keeper {
    /// Saves the lineage of each committee that comes, on a thread of its own.
    pub fn spawn(self, news: Receiver<Arc<Committee>>) -> Result<()> {
        let (mut roster, mut retry) = (Roster::default(), None);
        std::thread::Builder::new().name("roster".into()).spawn(move || {
            loop {
                let wait = match news.recv_timeout(retry.unwrap_or(Duration::MAX)) {
                    Ok(it) if roster.kinship(it.lineage()) == Kinship::Later => {
                        roster.set(it.lineage());
                        FIRST_WAIT
                    }
                    Ok(_) => continue,
                    Err(RecvTimeoutError::Timeout) => {
                        LONGEST_WAIT.min(2 * retry.unwrap_or_default())
                    }
                    Err(RecvTimeoutError::Disconnected) => return,
                };
                retry = self.save(&roster).err().map(|error| {
                    tracing::warn!(%error, "the roster file is not up to date yet");
                    wait
                });
            }
        })?;
        Ok(())
    }

    /// A later group's handovers prove nothing without its charter, which the founders give (L7).
    fn save(&self, roster: &Roster) -> Result<()> {
        let known = Arc::new(Genesis::clone(&self.genesis));
        roster_file::load_or_set_aside(&self.path, &known)?;
        roster_file::save(&self.path, &known, roster)?;
        let lacks_charter = || {
            roster
                .lineages()
                .filter_map(group_of)
                .any(|it| !known.is_founder(it) && known.charter(it).is_none())
        };
        if lacks_charter() {
            let (brokers, local) = (vec![self.own.0], Some(self.own.clone()));
            let config = harbourline_client::Config { brokers, local, ..Default::default() };
            let learn =
                async { anyhow::Ok(Client::connect(known.clone(), config)?.learn_assets().await?) };
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(learn)?;
            roster_file::save(&self.path, &known, roster)?;
            anyhow::ensure!(!lacks_charter(), "too few founding groups know of a later one");
        }
        Ok(())
    }
}

#[test]
fn a_peer_that_cannot_write_beside_its_genesis_file_keeps_its_roster_with_its_data() {
    use harbourline_types::{GroupId, Seat, fixture};
    let (data, genesis) = (tempfile::tempdir().unwrap(), fixture::small_network(2, 1, 1).0);
    // Root could write to any folder that exists.
    let config = Config::new(data.path().join("absent/genesis.json"), "", data.path());
    let (mut group, mut roster) =
        (fixture::Succession::new(&genesis, GroupId(1)), Roster::default());
    group.replace(Seat(0), 1);
    roster.set(group.lineage());
    roster_file::save(&config.roster_file(), &genesis, &roster).unwrap();
    assert!(!data.path().join("absent").exists() && load(&config, &genesis).unwrap() == roster);
}
