//! Lets a new group in, once a quorum of the founding groups has approved it (L6).
//!
//! Each founding group approves one newcomer for each number, symbol and key, and tells the others.
//! Two quorums share a sound group, so no two ledgers admit rivals. A founding group that has admitted
//! one then speaks for it to every group, whatever it approved, so that all come to admit it.

use crate::exchange::Exchange;
use harbourline_types::{Digest, Genesis, GroupId, Newcomer, Output, Panel, Record};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admissions {
    pub joined: Vec<Newcomer>,
    /// Those that this group has approved, and that may yet join.
    pub approved: Vec<Newcomer>,
    /// For each number that is still free, whom each founding group has last spoken for.
    pub heard: BTreeMap<GroupId, BTreeMap<GroupId, Digest>>,
}

impl Admissions {
    /// The network as the ledger of `group` knows it. A newcomer knows itself from its start.
    pub fn network(&self, given: &Genesis, group: GroupId) -> Genesis {
        let genesis = given.as_founded();
        for newcomer in given.newcomer(group).into_iter().chain(&self.joined) {
            genesis.learn_newcomer(newcomer);
        }
        genesis
    }

    /// The founding groups that have spoken for `newcomer`, while its number is free.
    pub fn backers(&self, newcomer: &Newcomer) -> Vec<GroupId> {
        let (heard, digest) = (self.heard.get(&newcomer.group), newcomer.digest());
        heard.into_iter().flatten().filter(|(_, it)| **it == digest).map(|(by, _)| *by).collect()
    }

    /// Says why `group` cannot approve `newcomer`, or cannot again.
    pub fn check_approval(
        &self,
        genesis: &Genesis,
        group: GroupId,
        newcomer: &Newcomer,
    ) -> Result<(), String> {
        if !genesis.is_founder(group) {
            return Err("only the groups of the genesis file approve new ones".to_owned());
        }
        newcomer.check(genesis)?;
        let clash =
            self.approved.iter().try_for_each(|it| newcomer.check_beside(it.group, &it.asset));
        clash.map_err(|why| format!("by what this group has approved before, {why}"))
    }
}

impl Exchange {
    pub(super) fn approve_newcomer(&mut self, newcomer: &Newcomer, out: &mut Output) {
        self.cx.listings.admissions.approved.push(newcomer.clone());
        self.speak_for(newcomer, self.cx.genesis.founders(), out);
        self.hear_of_newcomer(self.cx.group, newcomer, out);
    }

    fn speak_for(
        &mut self,
        newcomer: &Newcomer,
        to: impl IntoIterator<Item = GroupId>,
        out: &mut Output,
    ) {
        for group in to.into_iter().filter(|group| *group != self.cx.group) {
            self.cx.engine.send_newcomer(group, newcomer.clone(), out);
        }
    }

    pub(crate) fn hear_of_newcomer(
        &mut self,
        from: GroupId,
        newcomer: &Newcomer,
        out: &mut Output,
    ) {
        let (genesis, admissions) = (&self.cx.genesis, &mut self.cx.listings.admissions);
        if !genesis.is_founder(from) || newcomer.check(genesis).is_err() {
            return;
        }
        admissions.heard.entry(newcomer.group).or_default().insert(from, newcomer.digest());
        if admissions.backers(newcomer).len() >= Panel::full(genesis).quorum() {
            self.admit_newcomer(newcomer, out);
        }
    }

    fn admit_newcomer(&mut self, newcomer: &Newcomer, out: &mut Output) {
        let (genesis, admissions) = (self.cx.genesis.clone(), &mut self.cx.listings.admissions);
        let (earlier, has_spoken) =
            (admissions.joined.clone(), admissions.approved.contains(newcomer));
        let untold = genesis.groups().filter(|it| !(has_spoken && genesis.is_founder(*it)));
        genesis.learn_newcomer(newcomer);
        admissions.joined.push(newcomer.clone());
        admissions.heard.remove(&newcomer.group);
        admissions.approved.retain(|it| it.check(&genesis).is_ok());
        self.members.note_newcomer();
        self.cx.engine.meet(newcomer.group);
        self.drop_spent_motions();
        out.push(Record::Joined(newcomer.clone().into()));
        if genesis.is_founder(self.cx.group) {
            self.speak_for(newcomer, untold, out);
            earlier.iter().for_each(|it| self.speak_for(it, [newcomer.group], out));
        }
    }
}
