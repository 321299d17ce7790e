//! Keeps a group's auditors from being dropped unnoticed. Each needs the word of three members (A4),
//! and a seat's new holder starts with none.

use crate::network::Network;
use crate::status::at_once;
use anyhow::{Result, ensure};
use harbourline_types::{Disclosure, GroupId, PeerId, QUORUM, SEATS, Seat};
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

/// What is in force in `group`, by the ledgers of two working members. Those still count the word of one that
/// is down. Members of format 7 give only their own words.
pub fn in_force(network: &mut Network, group: GroupId) -> Result<Disclosure> {
    loop {
        let members = Seat::ALL.map(|seat| network.member(PeerId::new(group, seat)).clone());
        let reports = at_once(&members, |member| network.ask(&member.address, TIMEOUT).ok());
        let epoch = network.roster.epoch(group);
        reports.iter().flatten().for_each(|report| network.learn(&report.lineages));
        if network.roster.epoch(group) > epoch {
            continue;
        }
        let status = |(member, report): (_, Option<_>)| Network::status_of(member, report?).ok();
        let all = Vec::from_iter(members.iter().zip(reports).filter_map(status));
        let working = all.iter().filter(|status| status.working);
        let ledgers = Vec::from_iter(working.filter_map(|it| it.disclosure_in_force.as_ref()));
        if ledgers.len() >= QUORUM {
            return Ok(allowed_by(BELIEVED, &ledgers));
        }
        let words = Vec::from_iter(all.iter().filter_map(|status| status.disclosure.as_ref()));
        let (sure, possible) = (allowed_by(QUORUM, &words), allowed_by(BELIEVED, &words));
        ensure!(words.len() >= QUORUM, "fewer than {QUORUM} members say who they are");
        ensure!(
            words.len() == SEATS || sure == possible,
            "they depend on the word of the member that does not answer; ask its operator"
        );
        return Ok(sure);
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
