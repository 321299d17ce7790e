//! Where a driver keeps the handovers that its client has learnt.

use crate::{Config, Platform};
#[cfg(not(target_family = "wasm"))]
use harbourline_link::roster_file;
use harbourline_types::{Genesis, KeptRoster, Millis, Roster};
use std::{io, sync::Arc};

pub enum RosterStore {
    #[cfg(not(target_family = "wasm"))]
    File(std::path::PathBuf),
    Platform(Arc<dyn Platform>),
}

/// It is under `~/.local/state/harbourline`. A test network has none.
#[cfg(not(target_family = "wasm"))]
pub fn usual_roster_file(genesis: &Genesis) -> Option<std::path::PathBuf> {
    roster_file::of_user(genesis.id()).filter(|_| !genesis.test_network)
}

impl RosterStore {
    pub fn of(genesis: &Genesis, config: &Config) -> Option<RosterStore> {
        let by_url = config.by_url.as_ref().filter(|_| config.roster_file.is_none());
        let platform = by_url.map(|it| RosterStore::Platform(it.platform.clone()));
        platform.or_else(|| RosterStore::file(genesis, config))
    }

    #[cfg(not(target_family = "wasm"))]
    fn file(genesis: &Genesis, config: &Config) -> Option<RosterStore> {
        let usual = || usual_roster_file(genesis).filter(|_| config.local.is_none());
        config.roster_file.clone().or_else(usual).map(RosterStore::File)
    }

    #[cfg(target_family = "wasm")]
    fn file(_: &Genesis, _: &Config) -> Option<RosterStore> {
        None
    }

    pub fn load(&self, genesis: &Arc<Genesis>) -> io::Result<(Roster, Option<Millis>)> {
        match self {
            #[cfg(not(target_family = "wasm"))]
            RosterStore::File(path) => roster_file::load_dated(path, genesis),
            RosterStore::Platform(platform) => match platform.kept_roster() {
                Some(text) => KeptRoster::read(text.as_bytes(), genesis),
                None => Ok(Default::default()),
            },
        }
    }

    pub fn save(&self, genesis: &Arc<Genesis>, news: (&Roster, Option<Millis>)) -> io::Result<()> {
        match self {
            #[cfg(not(target_family = "wasm"))]
            RosterStore::File(path) => roster_file::save_dated(path, genesis, news),
            RosterStore::Platform(platform) => {
                let mut kept = KeptRoster::of(genesis, news.0);
                kept.confirmed_at = news.1;
                platform.keep_roster(kept.to_json());
                Ok(())
            }
        }
    }
}
