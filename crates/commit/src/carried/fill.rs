//! What the parties' words mean for one fill that format 4 or 5 left undecided (V7).

use super::{Agreement, CarriedFill, Word};
use crate::{
    Event,
    pledges::{terms_of, trades_of},
    round::{Outcome, Scope},
    shape,
    world::{Origin, World},
};
use harbourline_types::{
    Decision, Digest, FillId, FillKind, FillStage, Filled, Gathered, Genesis, GroupId, MarketId,
    Message, Reason, RecordRef, Step, Terms, Trade, participants,
};
use std::sync::Arc;

/// Has a partner of the format before abort an agreement that it has yet to end. It decides nothing for
/// its sender, and differs from a true abort by having a proof.
fn urging(from: GroupId) -> Step {
    abort(vec![RecordRef { group: from, height: 0, index: 0 }])
}

fn abort(proof: Vec<RecordRef>) -> Step {
    Step::Decided(Box::new(Decision { terms: None, proof, pledges: Vec::new() }))
}

impl Agreement {
    fn message(&self, fill: FillId, step: Step) -> Message {
        if self.with.is_some() { Message::Pair(fill, step) } else { Message::Fill(fill, step) }
    }

    fn word_of(&self, group: GroupId) -> Option<&Word> {
        self.words.iter().find(|(speaker, _)| *speaker == group).map(|(_, word)| word)
    }

    fn is_opposed(&self) -> bool {
        self.words.iter().any(|(_, word)| matches!(word, Word::No | Word::Aborted))
    }

    /// This group may still lack the terms.
    fn is_certified(&self) -> bool {
        self.words.iter().any(|(_, word)| matches!(word, Word::Committed(..)))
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
    pub(super) fn parties(&self, world: &impl World, with: Option<GroupId>) -> Vec<GroupId> {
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
    pub(super) fn ready_in_wide(&self, world: &impl World) -> Option<(FillId, Digest, RecordRef)> {
        let first =
            self.agreements.first().filter(|it| it.with.is_none() && self.is_wide(world))?;
        let &Word::Ready(terms, record) = first.word_of(world.me())? else { return None };
        Some((self.fill, terms, record))
    }

    /// The groups toward which this one has yet to take its stance. A pair's follows the first
    /// agreement. A home of two has none if its members may have answered the taker (N1).
    pub(super) fn owed_a_stance(&self, world: &impl World) -> Vec<GroupId> {
        let me = world.me();
        let partner = |agreement: &Agreement| {
            let is_home_of_two = self.fill.home == me && !self.is_wide(world);
            let other = self.parties(world, None).into_iter().find(|group| *group != me);
            agreement.with.or(other.filter(|_| is_home_of_two))
        };
        self.agreements.iter().filter(|it| it.word_of(me).is_none()).filter_map(partner).collect()
    }

    pub(super) fn hear(
        &mut self,
        world: &impl World,
        scope: Scope,
        origin: Origin<'_>,
        step: Step,
    ) {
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
            (Step::GiveUp | Step::Concede, _) => Word::No,
            (Step::Refused(_), _) => {
                // A group that refuses ends its pairs too, and says no more in them (F3).
                let pair = self.agreements.iter_mut().filter(|it| it.with == Some(from));
                pair.for_each(|it| it.note(from, Word::Aborted));
                Word::Aborted
            }
            (step @ Step::Decided(_), _) if step == urging(from) => return,
            (Step::Decided(decision), _) => decision.terms.map_or(Word::Aborted, |terms| {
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

    /// Takes a Ready for the first agreement from its group's notice.
    pub(super) fn note_ready(
        &mut self,
        world: &impl World,
        from: GroupId,
        (terms, at): (Digest, RecordRef),
    ) {
        let is_party = self.parties(world, None).contains(&from);
        let first = self.agreements.first_mut().filter(|it| is_party && it.with.is_none());
        first.into_iter().for_each(|it| it.note(from, Word::Ready(terms, at)));
    }

    /// One of its markets that this group shares with `other`.
    pub(super) fn market_with(&self, world: &impl World, other: GroupId) -> Option<MarketId> {
        let partner = |market| world.genesis().market(market)?.partner_of(world.me());
        self.open.legs.iter().map(|leg| leg.limit.market).find(|it| partner(*it) == Some(other))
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
        let message = self.agreements[at].message(self.fill, step);
        let Some(to) = parties.into_iter().find(|group| *group != me) else { return };
        let said = world.send(to, message);
        self.agreements[at].note(me, terms.map_or(Word::No, |terms| Word::Ready(terms, said)));
    }

    /// The outcome of the agreement `at`, whose `parties` have all been heard out.
    pub(super) fn outcome(
        &mut self,
        world: &mut impl World,
        (at, parties): (usize, &[GroupId]),
        is_promised: impl Fn(GroupId) -> bool,
    ) -> Option<Outcome> {
        let (me, is_of_two) = (world.me(), parties.len() == 2);
        if is_of_two && self.fill.home == me && self.agreements[at].word_of(me).is_none() {
            self.stand(world, at, true);
        }
        let (agreement, committed) = (&self.agreements[at], self.committed(world, (at, parties)));
        let is_to_come =
            |group: &GroupId| agreement.word_of(*group).is_none() && is_promised(*group);
        // A party that has the home's certificate leaves its Ready out of its notice. The home tells all.
        let may_be_certified = self.fill.home != me
            && !agreement.is_opposed()
            && [me, self.fill.home]
                .iter()
                .all(|it| matches!(agreement.word_of(*it), Some(Word::Ready(..))));
        let waits = if is_of_two { parties.iter().any(is_to_come) } else { may_be_certified };
        (committed.is_some() || !waits).then_some(committed)
    }

    /// The terms and their proof, if a party has shown a certificate or all are Ready.
    fn committed(&self, world: &impl World, (at, parties): (usize, &[GroupId])) -> Outcome {
        let (agreement, terms) = (&self.agreements[at], self.terms(world.genesis(), parties)?);
        let digest = terms.digest(world.genesis().id());
        let certificate = agreement.words.iter().find_map(|(_, word)| match word {
            Word::Committed(its, proof) if *its == digest => Some(proof.clone()),
            _ => None,
        });
        let ready = |group: &GroupId| match agreement.word_of(*group) {
            Some(Word::Ready(its, record)) if *its == digest => Some(*record),
            _ => None,
        };
        Some((terms, certificate.or_else(|| parties.iter().map(ready).collect())?))
    }

    /// The outcome that the format before would reach too, while some parties may still run it (F5, P3).
    pub(super) fn early_outcome(
        &self,
        world: &impl World,
        (at, parties): (usize, &[GroupId]),
    ) -> Option<Outcome> {
        let (me, agreement) = (world.me(), &self.agreements[at]);
        let words = || parties.iter().map(|group| agreement.word_of(*group));
        let Some((terms, proof)) = self.committed(world, (at, parties)) else {
            // A partner may be waiting for the stance that this group has promised.
            let has_stood = parties.len() > 2 || agreement.word_of(me).is_some();
            let has_aborted = words().any(|it| it == Some(&Word::Aborted))
                || words().all(|it| it == Some(&Word::No));
            return (has_aborted && has_stood).then_some(None);
        };
        Some(Some((terms, proof)))
    }

    /// What makes `other` end the agreement `at`, if that is safe by now. A pair's partner could say Ready
    /// after it, unless it has taken its stance. And among three, all could be Ready without its knowing.
    pub(super) fn urging(
        &self,
        world: &impl World,
        (at, other): (usize, GroupId),
    ) -> Option<Message> {
        let (me, agreement) = (world.me(), &self.agreements[at]);
        let is_due = agreement.word_of(me).is_some()
            && match agreement.with {
                Some(_) => agreement.word_of(other).is_some(),
                None => !self.is_wide(world) || agreement.is_opposed() && !agreement.is_certified(),
            };
        is_due.then(|| agreement.message(self.fill, urging(me)))
    }

    /// Tells all of a star's first outcome, which some could not learn by themselves.
    fn announce(&self, world: &mut impl World, parties: &[GroupId], outcome: &Outcome) {
        let me = world.me();
        let step = match outcome {
            // A longer proof is the panel's, and the party that gathered it has told all.
            Some((_, proof)) if self.fill.home != me || proof.len() > parties.len() => return,
            Some((_, proof)) => Step::Certified(proof[..].into()),
            None => abort(Vec::new()),
        };
        for to in parties.iter().filter(|to| **to != me) {
            world.send(*to, Message::Fill(self.fill, step.clone()));
        }
    }

    pub(super) fn conclude(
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
                self.announce(world, parties, &outcome);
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
