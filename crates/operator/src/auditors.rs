//! Keeps a group's auditors from being dropped unnoticed. Each needs the word of three members (A4),
//! and a seat's new holder starts with none.

use crate::network::Network;
use crate::status::at_once;
use anyhow::{Result, ensure};
use harbourline_types::{Disclosure, GroupId, PeerId, QUORUM, Seat};
use std::collections::BTreeSet;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(3);
/// One member may lie.
const BELIEVED: usize = 2;

/// What `least` of the members' `words` allow.
fn allowed_by(least: usize, words: &[&Disclosure]) -> Disclosure {
    let named = BTreeSet::from_iter(words.iter().flat_map(|word| &word.auditors));
    let is_allowed = |key: &&_| {
        words.iter().filter(|word| word.is_public || word.auditors.contains(key)).count() >= least
    };
    Disclosure {
        is_public: words.iter().filter(|word| word.is_public).count() >= least,
        auditors: named.into_iter().filter(is_allowed).copied().collect(),
    }
}

/// What is in force in `group`, by the word of its running members.
pub fn in_force(network: &mut Network, group: GroupId) -> Result<Disclosure> {
    loop {
        let members = Seat::ALL.map(|seat| network.member(PeerId::new(group, seat)).clone());
        let reports = at_once(&members, |member| network.ask(&member.address, TIMEOUT).ok());
        let epoch = network.roster.epoch(group);
        reports.iter().flatten().for_each(|report| network.learn(&report.lineages));
        if network.roster.epoch(group) > epoch {
            continue;
        }
        let word =
            |(member, report): (_, Option<_>)| Network::status_of(member, report?).ok()?.disclosure;
        let words = Vec::from_iter(members.iter().zip(reports).filter_map(word));
        ensure!(words.len() >= QUORUM, "fewer than {QUORUM} members say who they are");
        return Ok(allowed_by(QUORUM, &Vec::from_iter(&words)));
    }
}

/// What a member with the word `own` withholds, though others among `words` allow it.
pub fn withheld(own: &Disclosure, words: &[&Disclosure]) -> Vec<String> {
    let (wanted, in_force) = (allowed_by(BELIEVED, words), allowed_by(QUORUM, words));
    let advice = |holds: bool, setting: &str| {
        let effect = if holds { "is lost if one more does not" } else { "has no effect" };
        format!("so that {effect}; to agree, set `{setting}` in its node.toml")
    };
    let public = wanted.is_public.then(|| {
        let advice = advice(in_force.is_public, "public_accounts");
        format!("it does not make accounts public as others do, {advice}")
    });
    let keys = wanted.auditors.iter().filter(|key| !own.auditors.contains(key)).map(|key| {
        let advice = advice(in_force.auditors.contains(key), "auditors");
        format!("it does not name the auditor {key} as others do, {advice}")
    });
    public.into_iter().chain(keys).filter(|_| !own.is_public).collect()
}
