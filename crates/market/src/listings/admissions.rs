//! Lets a new group in, once a quorum of the founding groups has approved it (L6).
//!
//! Each founding group approves one newcomer for each number, symbol and key, and tells the others.
//! Two quorums share a sound group, so no two ledgers admit rivals. A founding group that has admitted
//! one then speaks for it to every group, whatever it approved, so that all come to admit it.
//!
//! A founder that sees that nobody can get a quorum under a number gives the number up, and admits
//! nobody there. Once all have, no sound ledger has admitted anybody, so those approvals bind no longer.

use crate::exchange::Exchange;
use harbourline_types::{Asset, Digest, Genesis, GroupId, Newcomer, Output, Panel, Record};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// In place of the digest that a founder has spoken for. It says so by a newcomer with no symbol.
const GIVEN_UP: Digest = Digest::ZERO;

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

    /// Whether `founder` will admit nobody under `number`.
    pub fn has_given_up(&self, founder: GroupId, number: GroupId) -> bool {
        self.word(founder, number) == Some(&GIVEN_UP)
    }

    fn word(&self, founder: GroupId, number: GroupId) -> Option<&Digest> {
        self.heard.get(&number)?.get(&founder)
    }

    /// Whether nobody can get a quorum under `number`, if those that are `barred` cannot.
    fn is_split(&self, genesis: &Genesis, number: GroupId, barred: &[Digest]) -> bool {
        let words = || self.heard.get(&number).into_iter().flat_map(BTreeMap::values);
        let backing = words().filter(|it| **it != GIVEN_UP && !barred.contains(it));
        let most = backing.map(|one| words().filter(|it| *it == one).count()).max();
        let unheard = genesis.founders().count() - words().count();
        most.unwrap_or(0) + unheard < Panel::full(genesis).quorum()
    }

    fn count_backers(&self, number: GroupId, digest: &Digest) -> usize {
        self.heard.get(&number).map_or(0, |all| all.values().filter(|it| *it == digest).count())
    }

    /// Those of `proposed` that can get no quorum, since too many founders have approved the same symbol
    /// or key under lower numbers, which `own` has not given up.
    fn barred(
        &self,
        (genesis, own): (&Genesis, GroupId),
        proposed: &BTreeMap<Digest, Newcomer>,
    ) -> Vec<Digest> {
        let spare = genesis.founders().count() - Panel::full(genesis).quorum();
        let is_barred = |it: &Newcomer| {
            let lower = proposed.values().filter(|by| {
                by.group < it.group
                    && it.check_beside(by.group, &by.asset).is_err()
                    && !self.has_given_up(own, by.group)
            });
            BTreeSet::from_iter(lower.flat_map(|by| self.backers(by))).len() > spare
        };
        proposed.iter().filter(|(_, it)| is_barred(it)).map(|(digest, _)| *digest).collect()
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
        let number = newcomer.group;
        if self.has_given_up(group, number) {
            return Err(format!("the founders are split over group {number}; propose it anew"));
        }
        let clash =
            self.approved.iter().try_for_each(|it| newcomer.check_beside(it.group, &it.asset));
        clash.map_err(|why| format!("by what this group has approved before, {why}"))?;
        match self.word(group, number) {
            Some(_) => Err(format!("this group has approved another as group {number}")),
            None => Ok(()),
        }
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
        let (own, number, gives_up) = (self.cx.group, newcomer.group, newcomer.is_nobody());
        let is_free = number.index() < genesis.most_groups() && genesis.asset(number).is_none();
        let is_sound = if gives_up { is_free } else { newcomer.check(genesis).is_ok() };
        if !genesis.is_founder(from) || !is_sound || admissions.has_given_up(from, number) {
            return;
        }
        let word = if gives_up { GIVEN_UP } else { newcomer.digest() };
        admissions.heard.entry(number).or_default().insert(from, word);
        let proposed = &mut self.cx.listings.proposed;
        proposed.extend((!gives_up).then(|| (word, newcomer.clone())));
        proposed.retain(|digest, it| admissions.count_backers(it.group, digest) > 0);
        if admissions.has_given_up(own, number) {
            if genesis.founders().all(|it| admissions.has_given_up(it, number)) {
                admissions.approved.retain(|it| it.group != number);
            }
            // It ignored our word, if it had yet to upgrade then.
            self.speak_for(newcomer, gives_up.then_some(from), out);
        } else if admissions.backers(newcomer).len() >= Panel::full(genesis).quorum() {
            self.admit_newcomer(newcomer, out);
        } else {
            self.give_up_split_numbers(out);
        }
    }

    /// Format 5 kept only the digests of what other founders had approved, and passed over their giving up.
    /// So each says both again to a founder that has upgraded.
    pub(crate) fn resume_admissions(&mut self, founder: GroupId, out: &mut Output) {
        let (own, admissions) = (self.cx.group, &self.cx.listings.admissions);
        if !self.cx.genesis.is_founder(founder) {
            return;
        }
        let has_given_up = |number: &GroupId| admissions.has_given_up(own, *number);
        let given_up = Vec::from_iter(admissions.heard.keys().copied().filter(has_given_up));
        let approved = admissions.approved.iter().filter(|own| !has_given_up(&own.group));
        for newcomer in Vec::from_iter(approved.cloned()) {
            self.speak_for(&newcomer, [founder], out);
            self.cx.listings.proposed.insert(newcomer.digest(), newcomer);
        }
        for number in given_up {
            self.speak_for(&self.nobody(number), [founder], out);
        }
        self.give_up_split_numbers(out);
    }

    /// What this group speaks for to give `number` up.
    fn nobody(&self, number: GroupId) -> Newcomer {
        let asset = Asset { symbol: String::new(), ..self.cx.genesis[self.cx.group].clone() };
        Newcomer { group: number, asset }
    }

    fn give_up_split_numbers(&mut self, out: &mut Output) {
        let super::Listings { admissions, proposed, .. } = &self.cx.listings;
        let barred = admissions.barred((&self.cx.genesis, self.cx.group), proposed);
        for number in Vec::from_iter(admissions.heard.keys().copied()) {
            self.give_up_if_split(number, &barred, out);
        }
    }

    fn give_up_if_split(&mut self, number: GroupId, barred: &[Digest], out: &mut Output) {
        let (genesis, admissions, own) =
            (&self.cx.genesis, &self.cx.listings.admissions, self.cx.group);
        if genesis.is_founder(own)
            && !admissions.has_given_up(own, number)
            && admissions.is_split(genesis, number, barred)
        {
            let nobody = self.nobody(number);
            self.speak_for(&nobody, genesis.founders(), out);
            self.hear_of_newcomer(own, &nobody, out);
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
