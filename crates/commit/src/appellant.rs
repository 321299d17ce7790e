//! A participant's side of an appeal (P1, P2, P4).
//!
//! It goes on from a mark only once a quorum has had that before any higher one for the other outcome.
//! A quorum that accepts the even mark n has had that before n - 1. Two quorums share a sound group,
//! so once n has decided, the other outcome never gets past n - 1.

use crate::{
    groups::Groups,
    leads::Hearsay,
    limits::{FREE_MARKS, LAST_MARK, YIELDING_MARKS},
    pledges::Pledges,
    world::{Origin, World},
};
use harbourline_types::{Case, Digest, Extract, GroupId, Mark, Panel, PanelStep, RecordRef};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The digest of the terms to commit to, or `None` to abort.
pub(crate) type Value = Option<Digest>;

/// What an answer has led to.
pub(crate) enum Progress {
    /// A quorum has answered, and a few of them stand in the way. The rest get a moment more.
    Stalled,
    /// A rival has overtaken it again, and gets the time for one more trip.
    Yields,
    Decided(Value, Vec<RecordRef>),
}

/// Only an over-faulted participant leads to this, so the others need not agree (P4).
const ABANDONED: Option<Progress> = Some(Progress::Decided(None, Vec::new()));

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Acceptance {
    number: u64,
    at: RecordRef,
    witness: Option<Extract>,
}

/// How far the present mark has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Poll {
    asked: Groups,
    answered: Groups,
    passed: Groups,
    /// The highest mark that a participant is known to have made.
    lead: u64,
    hearsay: Hearsay,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Appellant {
    pub case: Case,
    number: u64,
    poll: Poll,
    /// Those that were ever sent anything, and so must be told to forget.
    pub called: Groups,
    /// The terms, once it has made a mark that can commit.
    terms: Value,
    /// By mark and group. Those of the last few marks are kept, since a slow group's still count.
    acceptances: Vec<Acceptance>,
}

impl Appellant {
    /// An abort takes one trip and a commit two, and in a pair it is the other way round. So a sweep
    /// takes three in all.
    pub fn new(case: Case, is_ready: bool, is_pair: bool) -> Appellant {
        let number = match (is_pair, is_ready) {
            (false, true) => 1,
            (false, false) => 2,
            (true, false) => 3,
            (true, true) => 4,
        };
        let (poll, called, terms, acceptances) = Default::default();
        Appellant { case, number, poll, called, terms, acceptances }
    }

    pub fn is_bound(&self) -> bool {
        self.terms.is_some()
    }

    /// Goes on as a group that has given up (F5).
    pub fn concede(&mut self, world: &mut impl World, pledges: &Pledges) {
        if self.number == 1 {
            self.enter(world, pledges, 2);
        }
    }

    /// Goes on with the answers that it has, or else asks those that may now have a better one.
    pub fn press(&mut self, world: &mut impl World, pledges: &Pledges) -> Option<Progress> {
        let (panel, me, Poll { asked, answered, passed, lead, .. }) =
            (world.panel(), world.me(), &self.poll);
        if self.is_quorum(&panel, passed) {
            return self.enter(world, pledges, Mark::after(self.number));
        }
        if self.has_heard_enough(world, &panel) || answered.has(me) && !passed.has(me) {
            if *lead > self.number {
                return self.enter(world, pledges, *lead);
            }
            let asked = asked.iter().filter(|group| !answered.has(*group)).collect();
            self.poll = Poll { asked, hearsay: self.poll.hearsay.clone(), ..Poll::default() };
        }
        self.ask(world, pledges)
    }

    fn enter(
        &mut self,
        world: &mut impl World,
        pledges: &Pledges,
        number: u64,
    ) -> Option<Progress> {
        if number >= LAST_MARK {
            return ABANDONED;
        }
        (self.number, self.poll) = (number, Poll::default());
        self.ask(world, pledges)
    }

    /// It asks the others only once its own docket has passed the mark, so that is in every quorum.
    /// A group that is out of reach is asked later, so that its stream does not grow meanwhile.
    fn ask(&mut self, world: &mut impl World, pledges: &Pledges) -> Option<Progress> {
        let (me, number, poll) = (world.me(), self.number, &mut self.poll);
        let is_due = |group: &GroupId| {
            !poll.asked.has(*group)
                && (*group == me || poll.passed.has(me) && world.reaches(*group))
        };
        let all = world.panel().groups.into_iter().chain(self.case.parties.iter().copied());
        let due: Groups = all.filter(is_due).collect();
        due.iter().next()?;
        let mut mark = Mark { number, grounds: None };
        if Mark::commits(number) {
            let Some(grounds) = pledges.grounds(world, &self.case.parties) else {
                return ABANDONED;
            };
            (self.terms, mark.grounds) = (Some(grounds.terms), Some(Arc::new(grounds)));
        }
        for group in due.iter() {
            poll.asked.add(group);
            self.called.add(group);
            world.appeal(group, &self.case, PanelStep::Mark(mark.clone()));
        }
        None
    }

    /// Takes a group's answer.
    pub fn hear(
        &mut self,
        world: &mut impl World,
        pledges: &mut Pledges,
        origin: Origin<'_>,
        step: PanelStep,
    ) -> Option<Progress> {
        let (from, panel) =
            (Some(origin.sender()).filter(|it| self.called.has(*it))?, world.panel());
        let (number, passes, lead) = match step {
            PanelStep::Accepted(ballot, value) if ballot.by == world.me() => {
                self.note_acceptance(origin, ballot.number, value);
                let accepted = self.accepted(ballot.number);
                if accepted.has(world.me()) && self.is_quorum(&panel, &accepted) {
                    self.acceptances.retain(|it| it.number == ballot.number);
                    let proof = self.acceptances.iter().map(|it| it.at).collect();
                    return Some(Progress::Decided(value, proof));
                }
                (ballot.number, true, None)
            }
            PanelStep::Noted { number, passes, lead } => (number, passes, lead),
            _ => return None,
        };
        if number != self.number || !self.poll.asked.has(from) || self.poll.answered.has(from) {
            return None;
        }
        let had_passed = self.is_quorum(&panel, &self.poll.passed);
        let (had_quorum, poll) = (self.has_heard_enough(world, &panel), &mut self.poll);
        poll.answered.add(from);
        if passes {
            poll.passed.add(from);
        }
        if let Some(lead) = lead.filter(|it| it.number() > number.max(poll.lead)) {
            let proven = poll.hearsay.weigh(world, pledges, (&self.case, from), &lead);
            poll.lead = poll.lead.max(proven.unwrap_or(0));
        }
        match self.next(&panel, world.me()) {
            Some(_) if YIELDING_MARKS.contains(&number) && self.poll.lead <= number => {
                (!had_passed).then_some(Progress::Yields)
            }
            Some(next) => self.enter(world, pledges, next),
            None if from == world.me() => self.ask(world, pledges),
            None => {
                (!had_quorum && self.has_heard_enough(world, &panel)).then_some(Progress::Stalled)
            }
        }
    }

    /// The mark to go on to at once. Past the first few, liars alone cannot hurry it on (P4).
    fn next(&self, panel: &Panel, me: GroupId) -> Option<u64> {
        let Poll { answered, passed, lead, .. } = &self.poll;
        let cannot_wait_for = |agreed: &Groups| {
            let mut others = answered.iter().filter(|group| !agreed.has(*group));
            self.number <= FREE_MARKS
                || !agreed.has(me)
                || others.nth(panel.may_be_over_faulted()).is_some()
        };
        if *lead > self.number && cannot_wait_for(passed) {
            return Some(*lead);
        }
        (self.is_quorum(panel, passed) && cannot_wait_for(&self.accepted(self.number)))
            .then_some(Mark::after(self.number))
    }

    fn note_acceptance(&mut self, origin: Origin<'_>, number: u64, value: Value) {
        let counted = self.number.saturating_sub(FREE_MARKS)..=self.number;
        self.acceptances.retain(|it| counted.contains(&it.number));
        let key = |it: &Acceptance| (it.number, it.at.group);
        if counted.contains(&number)
            && value == self.terms.filter(|_| Mark::commits(number))
            && let Err(place) =
                self.acceptances.binary_search_by_key(&(number, origin.sender()), key)
        {
            let witness = value.and_then(|_| origin.witness());
            self.acceptances.insert(place, Acceptance { number, at: origin.at, witness });
        }
    }

    fn accepted(&self, number: u64) -> Groups {
        self.acceptances.iter().filter(|it| it.number == number).map(|it| it.at.group).collect()
    }

    /// The participants' answers are enough only if no others are to come.
    fn has_heard_enough(&self, world: &impl World, panel: &Panel) -> bool {
        let Poll { asked, answered, .. } = &self.poll;
        panel.groups.iter().filter(|group| answered.has(**group)).count() >= panel.quorum()
            || self.is_quorum(panel, answered)
                && asked.iter().all(|group| answered.has(group) || !world.reaches(group))
    }

    fn is_quorum(&self, panel: &Panel, groups: &Groups) -> bool {
        panel.is_quorum(&self.case.parties, |group| groups.has(group))
    }

    /// Once it has decided to commit, the other groups' certified acceptances.
    pub fn witnesses(&self) -> impl Iterator<Item = &Extract> {
        self.acceptances.iter().filter_map(|it| it.witness.as_ref())
    }
}
