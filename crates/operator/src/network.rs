//! A network as this machine knows it: its genesis file, and the roster beside that.

use crate::remote::{self, Report};
use anyhow::{Result, ensure};
use harbourline_console::eprintln;
use harbourline_link::roster_file;
use harbourline_node::{Config, seat_name};
use harbourline_peer::Status;
use harbourline_types::{Genesis, Handover, Member, Newcomer, PeerId, Roster, Verifier};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub struct Network {
    pub genesis: Arc<Genesis>,
    pub roster: Roster,
    verifier: Verifier,
    roster_file: PathBuf,
    addresses: BTreeMap<String, String>,
}

impl Network {
    pub fn load(config: &Config) -> Result<Network> {
        let genesis = Arc::new(config.network()?);
        let roster_file = roster_file::beside(&config.genesis);
        Ok(Network {
            roster: roster_file::load(&roster_file, &genesis)?,
            verifier: Verifier::new(genesis.clone()),
            addresses: config.addresses.clone(),
            roster_file,
            genesis,
        })
    }

    /// The present holder of one of this network's seats.
    pub fn member(&self, peer: PeerId) -> &Member {
        self.roster.member(&self.genesis, peer).expect("the seat is of this network")
    }

    /// Refuses a newcomer with a key that holds a seat, be it by a handover.
    pub fn check_keys_are_free(&self, newcomer: &Newcomer) -> Result<()> {
        for peer in self.genesis.peers().filter(|it| it.group() != newcomer.group) {
            let key = self.member(peer).key;
            let is_free = newcomer.asset.members.iter().all(|it| it.key != key);
            ensure!(is_free, "the key {key} has a seat in {}", seat_name(&self.genesis, peer));
        }
        Ok(())
    }

    /// Asks whoever is at a published address.
    pub fn ask(&self, address: &str, timeout: Duration) -> Result<Report> {
        remote::ask(&self.genesis, self.dialled(address), Vec::new(), timeout)
    }

    /// Where this machine reaches a published address.
    pub fn dialled<'a>(&'a self, address: &'a str) -> &'a str {
        self.addresses.get(address).map_or(address, String::as_str)
    }

    /// Adopts the handovers that verify and extend the known ones.
    pub fn learn(&mut self, lineages: &[Vec<Handover>]) {
        for lineage in lineages {
            self.roster.learn(&mut self.verifier, lineage);
        }
    }

    /// The report's status, if it came from `member`.
    pub fn status_of(member: &Member, report: Report) -> Result<Status> {
        let found = report.key.map(|key| key.to_string()).unwrap_or_default();
        ensure!(report.key == Some(member.key), "the peer has the key {found}, not {}", member.key);
        Ok(report.status)
    }

    /// Stores what has been learned. A failure does not spoil the command's own work.
    pub fn remember(&self) {
        if let Err(error) = roster_file::save(&self.roster_file, &self.genesis, &self.roster) {
            eprintln!("warning: {error}");
        }
    }
}
