//! Ends the fills that an earlier format left undecided, with no panel (V4).
//!
//! A group's streams go on, so all that it said under that format arrives, and then its
//! [`Upgraded`]. Whoever had an outcome has told it by then. So an agreement commits if some party
//! says that it has, or if all are Ready. Otherwise no certificate exists, and none can be made.

use super::{Agreement, CarriedFill, Word};
use crate::{
    Event,
    pledges::{terms_of, trades_of},
    round::{Outcome, Scope},
    shape,
    world::{Origin, World},
};
use harbourline_types::{
    Digest, FillId, FillKind, FillStage, Filled, Gathered, Genesis, GroupId, Message, Reason,
    RecordRef, Rules, Step, Terms, Trade, Upgraded, participants,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The entries in one part of a notice, which keeps that under 256 KiB.
const NOTICE_FILLS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Crossing {
    fills: BTreeMap<FillId, CarriedFill>,
    /// The groups whose streams still bring what they said under an earlier format.
    awaited: BTreeSet<GroupId>,
    /// The stances that are still to come, by their groups' own word.
    promised: BTreeSet<(FillId, GroupId)>,
    owes_notice: bool,
}

impl Crossing {
    /// For the group `me`, which has just upgraded.
    pub fn begin(&mut self, genesis: &Genesis, me: GroupId) {
        self.awaited = genesis.groups().filter(|group| *group != me).collect();
        self.owes_notice = true;
    }

    pub fn insert(&mut self, fill: CarriedFill) {
        self.fills.insert(fill.fill, fill);
    }

    pub fn fills(&self) -> &BTreeMap<FillId, CarriedFill> {
        &self.fills
    }

    pub fn owes_notice(&self) -> bool {
        self.owes_notice
    }

    /// Tells every group of the upgrade, unless it has. It must come before all else that is sent.
    pub fn give_notice(&mut self, world: &mut impl World) {
        if !std::mem::take(&mut self.owes_notice) {
            return;
        }
        let mut notices =
            BTreeMap::from_iter(self.awaited.iter().map(|to| (*to, Upgraded::empty())));
        for fill in self.fills.values() {
            let (ready, owed) = (fill.ready_in_wide(world), fill.owed_a_stance(world));
            for to in fill.parties(world, None) {
                let Some(notice) = notices.get_mut(&to) else { continue };
                notice.readies.extend(ready);
                notice.stances_to_come.extend(owed.contains(&to).then_some(fill.fill));
                if notice.readies.len() + notice.stances_to_come.len() >= NOTICE_FILLS {
                    let part = std::mem::replace(notice, Upgraded::empty());
                    world.send(to, Message::Upgraded(Upgraded { is_last: false, ..part }.into()));
                }
            }
        }
        notices.into_iter().for_each(|(to, it)| _ = world.send(to, Message::Upgraded(it.into())));
    }

    /// Takes the next message of a stream, and gives it back if it belongs to this format's fills.
    #[inline]
    pub fn hear(
        &mut self,
        world: &mut impl World,
        origin: Origin<'_>,
        message: Message,
    ) -> Option<Message> {
        let from = origin.sender();
        match message {
            Message::Upgraded(notice) => self.hear_notice(world, from, *notice),
            Message::Fill(id, _) | Message::Pair(id, _) if self.fills.contains_key(&id) => {
                let (scope, _, step) = Scope::of(message, from)?;
                self.fills.get_mut(&id)?.hear(world, scope, origin, step);
                self.advance(world, id);
            }
            _ if self.awaited.contains(&from) => {}
            _ => return Some(message),
        }
        None
    }

    /// One from an earlier upgrade may still have been on its way, and its Readys count.
    fn hear_notice(&mut self, world: &mut impl World, from: GroupId, notice: Upgraded) {
        if !self.awaited.contains(&from) {
            return;
        }
        for (id, terms, record) in notice.readies {
            let fill = self.fills.get_mut(&id).filter(|it| it.parties(world, None).contains(&from));
            let first =
                fill.and_then(|it| it.agreements.first_mut()).filter(|it| it.with.is_none());
            first.into_iter().for_each(|it| it.note(from, Word::Ready(terms, record)));
        }
        if notice.rules != Rules::NEWEST {
            return;
        }
        let known = notice.stances_to_come.into_iter().filter(|id| self.fills.contains_key(id));
        self.promised.extend(known.map(|id| (id, from)));
        if notice.is_last {
            self.awaited.remove(&from);
            for id in Vec::from_iter(self.fills.keys().copied()) {
                self.advance(world, id);
            }
        }
    }

    /// Ends each of the fill's agreements that can end. The pairs wait for the first (F7).
    fn advance(&mut self, world: &mut impl World, id: FillId) {
        let Some(fill) = self.fills.get_mut(&id) else { return };
        let mut at = 0;
        while let Some(agreement) = fill.agreements.get(at) {
            let (is_first, parties) =
                (agreement.with.is_none(), fill.parties(world, agreement.with));
            let is_heard_out = !parties.iter().any(|group| self.awaited.contains(group));
            let is_promised = |group| self.promised.contains(&(id, group));
            match is_heard_out.then(|| fill.outcome(world, (at, &parties), is_promised)).flatten() {
                Some(outcome) => fill.conclude(world, (at, &parties), outcome),
                None if is_first => break,
                None => at += 1,
            }
        }
        if fill.agreements.is_empty() {
            let aborted = (!fill.settled).then_some(Reason::FillAborted);
            let held_ms = world.now().saturating_sub(fill.opened_at);
            world.emit(Event::Ended { fill: id, aborted, held_ms, has_refused: false });
            self.fills.remove(&id);
            let its = (id, GroupId(0))..=(id, GroupId(u16::MAX));
            self.promised.extract_if(its, |_| true).for_each(drop);
        }
    }
}

impl Agreement {
    fn word_of(&self, group: GroupId) -> Option<&Word> {
        self.words.iter().find(|(speaker, _)| *speaker == group).map(|(_, word)| word)
    }

    /// Nothing takes back a certificate.
    fn note(&mut self, group: GroupId, word: Word) {
        if !matches!(self.word_of(group), Some(Word::Committed(..))) {
            self.words.retain(|(speaker, _)| *speaker != group);
            self.words.insert(self.words.partition_point(|(it, _)| *it < group), (group, word));
        }
    }
}

impl CarriedFill {
    pub(crate) fn granted_by(&self, maker: GroupId) -> Option<&[Trade]> {
        self.grants.iter().find(|(group, _)| *group == maker).map(|(_, trades)| &trades[..])
    }

    /// Those of the first agreement, or of the pair `with` a group. They are ascending.
    fn parties(&self, world: &impl World, with: Option<GroupId>) -> Vec<GroupId> {
        let markets = self.open.legs.iter().map(|leg| leg.limit.market);
        match with {
            Some(with) => vec![with.min(world.me()), with.max(world.me())],
            None => participants(world.genesis(), markets).unwrap_or_default(),
        }
    }

    fn is_wide(&self, world: &impl World) -> bool {
        self.parties(world, None).len() > 2
    }

    /// In a star only the home has heard it (F8). It is not sent as a step, which a group that has yet
    /// to upgrade could count, and so end the agreement without telling anyone.
    fn ready_in_wide(&self, world: &impl World) -> Option<(FillId, Digest, RecordRef)> {
        let first =
            self.agreements.first().filter(|it| it.with.is_none() && self.is_wide(world))?;
        let &Word::Ready(terms, record) = first.word_of(world.me())? else { return None };
        Some((self.fill, terms, record))
    }

    /// The groups toward which this one has yet to take its stance. A pair's follows the first
    /// agreement. A home of two has none if its members may have answered the taker (N1).
    fn owed_a_stance(&self, world: &impl World) -> Vec<GroupId> {
        let me = world.me();
        let partner = |agreement: &Agreement| {
            let is_home_of_two = self.fill.home == me && !self.is_wide(world);
            let other = self.parties(world, None).into_iter().find(|group| *group != me);
            agreement.with.or(other.filter(|_| is_home_of_two))
        };
        self.agreements.iter().filter(|it| it.word_of(me).is_none()).filter_map(partner).collect()
    }

    fn hear(&mut self, world: &impl World, scope: Scope, origin: Origin<'_>, step: Step) {
        let (from, all) = (origin.sender(), self.parties(world, None));
        let with = if let Scope::Pair(with) = scope { Some(with) } else { None };
        let found = self.agreements.iter().position(|it| it.with == with);
        let own = found.and_then(|at| self.agreements[at].word_of(world.me()));
        let most = 3 * all.len() + world.genesis().assets.len() + 8;
        let word = match (step, own) {
            _ if !all.contains(&from) => return,
            (Step::Granted(trades), _) => return self.note_grant(world, from, trades),
            (Step::Gathered(relayed), _) => return self.note_gathered(world, from, &relayed),
            (Step::Ready(terms), _) => Word::Ready(terms, origin.at),
            (Step::Refused(_) | Step::GiveUp | Step::Concede, _) => Word::No,
            (Step::Decided(decision), _) => decision.terms.map_or(Word::No, |terms| {
                let proof = decision.proof.iter().take(most).copied().chain([origin.at]);
                Word::Committed(terms, proof.collect())
            }),
            (Step::Certified(proof), Some(Word::Ready(terms, _))) if from == self.fill.home => {
                Word::Committed(*terms, proof.iter().take(all.len()).copied().collect())
            }
            _ => return,
        };
        found.into_iter().for_each(|at| self.agreements[at].note(from, word.clone()));
    }

    fn note_grant(&mut self, world: &impl World, maker: GroupId, trades: Arc<[Trade]>) {
        if self.granted_by(maker).is_none() && shape::is_grant(world, &self.open, maker, &trades) {
            let at = self.grants.partition_point(|(group, _)| *group < maker);
            self.grants.insert(at, (maker, trades));
        }
    }

    /// It takes the home's word only for the groups with which it shares no leg (F8).
    fn note_gathered(&mut self, world: &impl World, from: GroupId, all: &Gathered) {
        let is_star = from == self.fill.home && matches!(self.open.kind, FillKind::Star(_));
        for relayed in all.pledges.iter().filter(|_| is_star) {
            let mut legs = shape::ends(world.genesis(), &self.open);
            let is_near = legs.any(|leg| leg.touch(world.me()) && leg.touch(relayed.group));
            drop(legs);
            if let Some(trades) = trades_of(&self.open, relayed).filter(|_| !is_near) {
                self.note_grant(world, relayed.group, trades);
            }
        }
    }

    /// The terms of the legs among `groups`, from grants that were checked against the Open (F4).
    fn terms(&self, genesis: &Genesis, groups: &[GroupId]) -> Option<Terms> {
        let makes =
            |group: &&GroupId| shape::ends(genesis, &self.open).any(|it| it.maker == **group);
        let grants = groups.iter().filter(makes).map(|group| self.granted_by(*group));
        terms_of(genesis, (self.fill, &self.open), groups, &grants.collect::<Option<Vec<_>>>()?)
    }

    /// Takes this group's stance in the agreement `at`, toward its one other party.
    fn stand(&mut self, world: &mut impl World, at: usize, may_commit: bool) {
        let (me, with) = (world.me(), self.agreements[at].with);
        let parties = self.parties(world, with);
        let terms = self.terms(world.genesis(), &parties).filter(|_| may_commit);
        let terms = terms.map(|terms| terms.digest(world.genesis().id()));
        let step = terms.map_or(Step::GiveUp, Step::Ready);
        let message = if with.is_some() { Message::Pair } else { Message::Fill }(self.fill, step);
        let Some(to) = parties.into_iter().find(|group| *group != me) else { return };
        let said = world.send(to, message);
        self.agreements[at].note(me, terms.map_or(Word::No, |terms| Word::Ready(terms, said)));
    }

    /// The outcome of the agreement `at`, whose `parties` have all been heard out.
    fn outcome(
        &mut self,
        world: &mut impl World,
        (at, parties): (usize, &[GroupId]),
        is_promised: impl Fn(GroupId) -> bool,
    ) -> Option<Outcome> {
        let (me, is_of_two) = (world.me(), parties.len() == 2);
        if is_of_two && self.fill.home == me && self.agreements[at].word_of(me).is_none() {
            self.stand(world, at, true);
        }
        let (agreement, terms) = (&self.agreements[at], self.terms(world.genesis(), parties));
        let digest = terms.as_ref().map(|terms| terms.digest(world.genesis().id()));
        let certificate = agreement.words.iter().find_map(|(_, word)| match word {
            Word::Committed(its, proof) if Some(*its) == digest => Some(proof.clone()),
            _ => None,
        });
        let ready = |group: &GroupId| match agreement.word_of(*group) {
            Some(Word::Ready(its, record)) if Some(*its) == digest => Some(*record),
            _ => None,
        };
        let proof = certificate.or_else(|| parties.iter().map(ready).collect());
        let is_to_come =
            |group: &GroupId| agreement.word_of(*group).is_none() && is_promised(*group);
        let waits = proof.is_none() && is_of_two && parties.iter().any(is_to_come);
        (!waits).then(|| terms.zip(proof))
    }

    fn conclude(
        &mut self,
        world: &mut impl World,
        (at, parties): (usize, &[GroupId]),
        outcome: Outcome,
    ) {
        let (is_pair, me) = (self.agreements.remove(at).with.is_some(), world.me());
        let (fill, held_ms) = (self.fill, world.now().saturating_sub(self.opened_at));
        let with = match *parties {
            [low, high] => {
                if low == me {
                    high
                } else {
                    low
                }
            }
            _ => {
                (0..self.agreements.len()).for_each(|at| self.stand(world, at, outcome.is_some()));
                let Some((terms, proof)) = outcome else { return };
                let filled = Filled::new(terms, proof, FillStage::Certified, held_ms);
                return world.emit(Event::Certified(filled));
            }
        };
        let Some((terms, proof)) = outcome else {
            return world.emit(Event::Release { fill, with, reason: Reason::FillAborted });
        };
        let (stage, proof) = match is_pair {
            true => (FillStage::PairSettled, Vec::new()),
            false => (FillStage::Settled, proof),
        };
        self.settled = true;
        world.emit(Event::Settle { with, filled: Filled::new(terms, proof, stage, held_ms) });
    }
}
