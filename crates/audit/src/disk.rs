//! A network's files on disk.

use crate::{Commits, GroupReport, History, Report, Scope, violation::fault};
use anyhow::Context;
use harbourline_store::HistoryReader;
use harbourline_types::{
    Genesis, GroupId, Height, Opening, OpeningFile, PeerId, Record, Seat, StoredCommit, codec,
};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
};

/// What an audit starts from.
#[derive(Clone)]
pub struct Network {
    pub genesis: Arc<Genesis>,
    pub opening: Arc<Opening>,
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

pub(crate) fn load_genesis(path: &Path) -> anyhow::Result<Genesis> {
    Ok(Genesis::from_json(&fs::read_to_string(path).with_context(|| cannot_read(path))?)?)
}

pub(crate) fn give_opening(symbol: &str) -> String {
    format!("give the opening balances of {symbol} with --opening")
}

impl Network {
    /// Takes the opening balances that `scope` needs from `files`, and any others from `fetch`, which
    /// is given an asset's symbol.
    pub(crate) fn gather(
        genesis: Arc<Genesis>,
        (scope, files): (&Scope, &[PathBuf]),
        fetch: impl Fn(&str) -> anyhow::Result<Vec<u8>>,
    ) -> anyhow::Result<Network> {
        let read = |path: &PathBuf| {
            let bytes = fs::read(path).with_context(|| cannot_read(path))?;
            anyhow::Ok(OpeningFile::read(&bytes, &genesis)?)
        };
        let mut files = files.iter().map(read).collect::<anyhow::Result<Vec<_>>>()?;
        let mut opening = Opening::default();
        for group in genesis.founders().filter(|group| scope.covers(*group)) {
            let symbol = &genesis[group].symbol;
            let missing = || give_opening(symbol);
            if files.iter().all(|file| file.balances(group).is_none()) {
                files.push(OpeningFile::read(&fetch(symbol)?, &genesis)?);
            }
            let found = files.iter().position(|file| file.balances(group).is_some());
            match files.swap_remove(found.with_context(missing)?) {
                OpeningFile::Part(part) => opening.join(&part.opening, group),
                OpeningFile::Whole(all) | OpeningFile::Divisible(all) => {
                    return Ok(Network { genesis, opening: Arc::new(all) });
                }
            }
        }
        Ok(Network { genesis, opening: Arc::new(opening) })
    }
}

/// The histories in the data folders `peers/0`, `peers/1` ... of a network's folder.
pub struct DiskHistory {
    peers: PathBuf,
    /// For each copy that was read: the height that its last unreadable part follows, if any.
    read: Mutex<BTreeMap<PeerId, Option<Height>>>,
}

impl DiskHistory {
    pub fn new(dir: &Path) -> DiskHistory {
        DiskHistory { peers: dir.join("peers"), read: Mutex::default() }
    }

    fn read(&self) -> MutexGuard<'_, BTreeMap<PeerId, Option<Height>>> {
        self.read.lock().expect("nothing panics under this lock")
    }

    /// Learns each newcomer that a founding group's history shows, with no replay.
    pub(crate) fn learn_newcomers(&self, genesis: &Arc<Genesis>) {
        for group in genesis.founders() {
            let mut reader = crate::chain::Reader::new(genesis.clone(), group, self.copies(group));
            let batches =
                std::iter::from_fn(|| Some(reader.next_batch()).filter(|it| !it.is_empty()));
            for record in batches.flatten().flat_map(|commit| commit.records) {
                if let Record::Joined(newcomer) = record {
                    genesis.learn_newcomer(&newcomer);
                }
            }
        }
    }

    /// Whether the audit has found a data folder of some member of `group`.
    pub(crate) fn has_folder(&self, group: GroupId) -> bool {
        self.read().keys().any(|peer| peer.group() == group)
    }

    /// Adds the damage that reading met. A group has lost its last commits if every copy is damaged
    /// past the end of what was audited.
    pub(crate) fn report_damage(&self, report: &mut Report) {
        let read = self.read();
        report.damaged = read.iter().filter_map(|(peer, after)| after.map(|_| *peer)).collect();
        for GroupReport { group, height, .. } in &report.groups {
            let mut copies = read.iter().filter(|(peer, _)| peer.group() == *group);
            let named = report.violations.iter().any(|violation| violation.group == *group);
            if !named && copies.all(|(_, after)| *after >= Some(*height)) {
                let fault = fault!(NothingLost, "every member's history is damaged here");
                report.violations.push(fault.in_commit(*group, height + 1));
            }
        }
    }
}

impl History for DiskHistory {
    /// What cannot be read is left out. If no other member has it, the audit reports a gap.
    fn copies(&self, group: GroupId) -> Vec<Commits<'_>> {
        let copy = |seat| {
            let (peer, mut last) = (PeerId::new(group, seat), 0);
            let folder = Some(self.peers.join(peer.to_string())).filter(|path| path.is_dir())?;
            let reader = HistoryReader::open(&folder);
            self.read().insert(peer, reader.is_err().then_some(0));
            let commits = reader.ok()?.filter_map(move |entry| {
                let commit =
                    entry.ok().and_then(|(_, bytes)| codec::decode::<StoredCommit>(&bytes).ok());
                match &commit {
                    Some(commit) => last = commit.header.header.height,
                    None => _ = self.read().insert(peer, Some(last)),
                }
                commit
            });
            Some(Box::new(commits) as Commits)
        };
        Seat::ALL.into_iter().filter_map(copy).collect()
    }
}
