//! Merges the members' copies of a history into one verified chain of commits.

use crate::violation::{Check, Violation, fault, require};
use harbourline_console::eprintln;
use harbourline_types::{
    Genesis, GroupId, Header, Height, Record, RecordRef, StoredCommit, Verifier, codec,
};
use rayon::prelude::*;
use std::{iter::Peekable, sync::Arc};

/// Records read ahead at a time, which bounds the memory that reading takes.
const BATCH_RECORDS: usize = 32_768;
/// Commits whose signatures are checked together.
const COMMITS_PER_CHECK: usize = 16;

/// One copy of a group's history, by ascending height. It may have gaps or end early.
pub type Commits<'a> = Box<dyn Iterator<Item = StoredCommit> + Send + 'a>;

/// Where commits come from. Nothing that it gives is trusted.
pub trait History: Sync {
    /// Every copy of `group`'s history that is at hand.
    fn copies(&self, group: GroupId) -> Vec<Commits<'_>>;
}

/// A commit whose header, tree and traders' signatures have been verified.
pub(crate) struct Commit {
    pub header: Header,
    pub records: Vec<Record>,
}

/// Why a history was not read to its end.
pub(crate) enum Stop {
    /// No copy has this height, though one has a later height.
    Gap(Height),
    Broken(Violation),
}

pub(crate) struct Reader<'a> {
    genesis: Arc<Genesis>,
    group: GroupId,
    copies: Vec<Peekable<Commits<'a>>>,
    next: Height,
    stop: Option<Stop>,
}

impl<'a> Reader<'a> {
    pub fn new(genesis: Arc<Genesis>, group: GroupId, copies: Vec<Commits<'a>>) -> Reader<'a> {
        let stop = copies.is_empty().then_some(Stop::Gap(1));
        let copies = copies.into_iter().map(Iterator::peekable).collect();
        Reader { genesis, group, copies, next: 1, stop }
    }

    pub fn into_stop(self) -> Option<Stop> {
        self.stop
    }

    /// The next verified commits; none at the end.
    pub fn next_batch(&mut self) -> Vec<Commit> {
        let (mut heights, mut records) = (Vec::new(), 0);
        while records < BATCH_RECORDS && self.stop.is_none() {
            let Some(versions) = self.next_height() else { break };
            records += versions[0].records.len() + 1;
            heights.push(versions);
        }
        let (genesis, group) = (&self.genesis, self.group);
        let chunks = heights.par_chunks(COMMITS_PER_CHECK);
        let checked: Vec<_> = chunks.flat_map_iter(|chunk| check(genesis, group, chunk)).collect();
        let keep =
            |result: Result<_, _>| result.map_err(|v| self.stop = Some(Stop::Broken(v))).ok();
        checked.into_iter().map_while(keep).collect()
    }

    /// Where one of several copies goes on alone, only what the group signed counts. The rest is a
    /// stray file or a forgery, which says nothing against the group.
    fn pass_over_a_false_end(&mut self) {
        let (group, has_others) = (self.group, self.copies.len() > 1);
        let mut going_on =
            self.copies.iter_mut().filter_map(|it| it.peek().is_some().then_some(it));
        let (Some(copy), None, true) = (going_on.next(), going_on.next(), has_others) else {
            return;
        };
        let is_false = |StoredCommit { header: signed, .. }: &StoredCommit| {
            signed.header.group != group || !Verifier::new(self.genesis.clone()).all_valid([signed])
        };
        let count = std::iter::from_fn(|| copy.next_if(is_false)).count();
        if count > 0 {
            let symbol = &self.genesis[group].symbol;
            eprintln!(
                "warning: one copy of {symbol}'s history has {count} commits that are not that group's"
            );
        }
    }

    /// The distinct versions of the next height.
    fn next_height(&mut self) -> Option<Vec<StoredCommit>> {
        self.pass_over_a_false_end();
        let (wanted, mut versions) = (self.next, Vec::new());
        for copy in &mut self.copies {
            while let Some(commit) = copy.next_if(|commit| commit.header.header.height <= wanted) {
                if commit.header.header.height == wanted && !versions.contains(&commit) {
                    versions.push(commit);
                }
            }
        }
        if versions.is_empty() {
            let goes_on = self.copies.iter_mut().any(|copy| copy.peek().is_some());
            self.stop = goes_on.then_some(Stop::Gap(wanted));
            return None;
        }
        self.next += 1;
        Some(versions)
    }
}

fn check(
    genesis: &Arc<Genesis>,
    group: GroupId,
    heights: &[Vec<StoredCommit>],
) -> Vec<Result<Commit, Violation>> {
    // One batch fills the verifier's cache. If it fails, each header is checked by itself below.
    let mut verifier = Verifier::new(genesis.clone());
    verifier.all_valid(heights.iter().map(|versions| &versions[0].header));
    let read = |versions: &Vec<StoredCommit>| {
        let height = versions[0].header.header.height;
        decode(choose(&mut verifier, group, versions).map_err(|f| f.in_commit(group, height))?)
    };
    let mut commits: Vec<_> = heights.iter().map(read).collect();
    let requests = commits.iter().flatten().flat_map(|commit| &commit.records).filter_map(request);
    if !verifier.all_valid(requests) {
        for result in &mut commits {
            let Ok(commit) = result else { continue };
            let forged = |record| request(record).is_some_and(|one| !verifier.all_valid([one]));
            if let Some(index) = commit.records.iter().position(forged) {
                let fault = fault!(Signed, "the trader's signature does not verify");
                *result = Err(fault.at(place(&commit.header, index)));
            }
        }
    }
    commits
}

fn request(record: &Record) -> Option<&harbourline_types::SignedRequest> {
    record.request().map(|signed| &**signed)
}

/// The one version of a height that a quorum signed. Damaged copies are passed over.
fn choose<'a>(
    verifier: &mut Verifier,
    group: GroupId,
    versions: &'a [StoredCommit],
) -> Check<&'a StoredCommit> {
    let (mut signed, mut chosen) = (None, None);
    for version in versions {
        let header = &version.header.header;
        let known = chosen.is_some() && signed == Some(header);
        if known || header.group != group || !verifier.all_valid([&version.header]) {
            continue;
        }
        let is_only = *signed.get_or_insert(header) == header;
        require!(is_only, OneHistory, "a quorum signed two headers for this height");
        chosen = version.is_true().then_some(version);
    }
    chosen.ok_or_else(|| fault!(Certified, "no copy has a quorum's signatures on its records"))
}

/// A record that history has dropped stands as an empty list of such records.
fn decode(commit: &StoredCommit) -> Result<Commit, Violation> {
    let header = commit.header.header;
    let records = commit.records.iter().enumerate().map(|(index, bytes)| {
        let unknown = |e| fault!(TrueRecords, "{e}, unless the peers are newer than this auditor");
        if StoredCommit::is_dropped(bytes) {
            return Ok(Record::Passing(Box::default()));
        }
        codec::decode(bytes).map_err(|e| unknown(e).at(place(&header, index)))
    });
    Ok(Commit { header, records: records.collect::<Result<_, _>>()? })
}

pub(crate) fn place(header: &Header, index: usize) -> RecordRef {
    RecordRef { group: header.group, height: header.height, index: index as u32 }
}
