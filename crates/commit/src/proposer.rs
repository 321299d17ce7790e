//! A participant's side of an appeal: the Paxos proposer (P1, P2).

use crate::{
    acceptor::highest_number,
    places::{Places, Refusals},
    pledges::Pledges,
    proposed::Proposed,
    reports::{self, Hearsay, Proposal, Shown},
    world::{Origin, World},
};
use harbourline_types::{
    Appeal, Ballot, Case, Digest, Extract, GroupId, Millis, Panel, PanelStep, RecordRef,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The digest of the terms to commit to, or `None` to abort.
pub(crate) type Value = Option<Digest>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Phase {
    /// With the highest accepted proposal shown so far.
    Preparing(Option<Proposal>),
    /// With the acceptances so far.
    Proposing(Value, Vec<RecordRef>),
    /// Preparing, while some promises show proposals that cannot be checked (P7).
    Doubting(Option<Proposal>, Hearsay),
}

/// What a panel group's answer has led to.
pub(crate) enum Progress {
    Outbid,
    Decided(Value, Vec<RecordRef>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Proposer {
    pub case: Case,
    panel: Panel,
    ballot: Ballot,
    phase: Phase,
    /// Those that were ever sent anything, and so must be told to forget.
    called: Places,
    /// Those that were sent this phase's message, and those that agreed to it.
    asked: Places,
    agreed: Places,
    outbid: Refusals,
    pub proposed: Proposed,
    /// The other groups' certified acceptances of this ballot's proposal to commit.
    pub acceptances: Vec<Extract>,
}

impl Proposer {
    pub fn new(world: &impl World, pledges: &Pledges, case: Case) -> Proposer {
        Proposer {
            panel: world.panel(pledges.open.bench, &case.parties),
            case,
            ballot: Ballot { number: 1, by: world.me() },
            phase: Phase::Preparing(None),
            called: Places::default(),
            asked: Places::default(),
            agreed: Places::default(),
            outbid: Default::default(),
            proposed: Proposed::new(!pledges.is_wide()),
            acceptances: Vec::new(),
        }
    }

    /// How long to wait after a refusal. It is short, so that the number that we were shown is still
    /// the one to beat, and uneven, so that rivals fall out of step (P4).
    pub fn backoff(&self, world: &impl World) -> Millis {
        let unit = world.genesis().timings.appeal_after_ms / 25;
        let spread = self.ballot.number.wrapping_mul(u64::from(self.ballot.by.0) + 1) % 5;
        unit + unit * spread / 2
    }

    /// Starts a higher ballot if a quorum has answered but not agreed, and asks those not yet asked.
    pub fn press(&mut self, world: &mut impl World, pledges: &Pledges) {
        let mut promised: Vec<u64> = self.outbid.numbers_outside(&self.agreed).collect();
        promised.sort_unstable();
        // Bid only what wins a quorum, since the highest number may be an over-faulted group's lie.
        let lacking = self.panel.quorum().saturating_sub(self.agreed.count());
        if let Some(rival) = lacking.checked_sub(1).and_then(|last| promised.get(last)) {
            self.ballot.number = self.ballot.number.max(highest_number(world).min(*rival)) + 1;
            self.outbid = Default::default();
            self.enter(Phase::Preparing(self.proposed.last()));
        }
        self.ask(world, pledges);
    }

    /// Ignores the promises that are still to come, which the next press asks for again. Says
    /// whether it can, which is not so once it has proposed in this ballot.
    pub fn stop_listening(&mut self) -> bool {
        let is_preparing = !matches!(self.phase, Phase::Proposing(..));
        if is_preparing {
            self.asked = self.agreed.clone();
        }
        is_preparing
    }

    fn enter(&mut self, phase: Phase) {
        (self.phase, self.asked, self.agreed) = (phase, Places::default(), Places::default());
        self.acceptances.clear();
    }

    /// A group that is out of reach is asked later, so that its stream does not grow meanwhile.
    fn ask(&mut self, world: &mut impl World, pledges: &Pledges) {
        let mut step = None;
        for (place, group) in self.panel.groups.iter().enumerate() {
            if !self.asked.has(place) && world.reaches(*group) {
                self.asked.add(place);
                self.called.add(place);
                let step = step.get_or_insert_with(|| self.request(world, pledges)).clone();
                send(world, *group, &self.case, step);
            }
        }
        if self.partner(world).is_some_and(|partner| world.reaches(partner)) {
            self.tell_partner(world);
        }
    }

    fn partner(&self, world: &impl World) -> Option<GroupId> {
        self.case.parties.iter().copied().find(|group| *group != world.me())
    }

    /// Tells the partner of a proposal that it has not heard of, by accepting that itself (F9).
    pub fn tell_partner(&mut self, world: &mut impl World) {
        if let Some(((ballot, value), to)) = self.proposed.take_news().zip(self.partner(world)) {
            send(world, to, &self.case, PanelStep::Accepted(ballot, value));
        }
    }

    fn request(&self, world: &impl World, pledges: &Pledges) -> PanelStep {
        let Phase::Proposing(value, _) = self.phase else { return PanelStep::Prepare(self.ballot) };
        let commitment = |terms| Arc::new(pledges.commitment(world, &self.case.parties, terms));
        PanelStep::Propose(self.ballot, value.map(commitment))
    }

    /// Takes a panel group's answer. `stance` is ours, to propose if the panel shows no other.
    pub fn hear(
        &mut self,
        world: &mut impl World,
        pledges: &mut Pledges,
        stance: Value,
        origin: Origin<'_>,
        step: PanelStep,
    ) -> Option<Progress> {
        let place = self.panel.groups.iter().position(|group| *group == origin.sender())?;
        if !self.asked.has(place) || self.agreed.has(place) {
            return None;
        }
        match (step, &mut self.phase) {
            (PanelStep::Outbid(ballot, number), _) if ballot == self.ballot => {
                self.outbid.note(place, number);
                return Some(Progress::Outbid);
            }
            (PanelStep::Promise(ballot, report), Phase::Preparing(_) | Phase::Doubting(..))
                if ballot == self.ballot =>
            {
                let is_echoed = |word| match &self.phase {
                    Phase::Doubting(_, hearsay) => hearsay.is_echoed(&self.panel, place, word),
                    _ => Hearsay::default().is_echoed(&self.panel, place, word),
                };
                let from = (origin.sender(), is_echoed);
                let shown =
                    report.and_then(|it| reports::read(world, pledges, &self.case, from, it));
                self.note_promise(place, shown);
            }
            (PanelStep::Accepted(ballot, terms), Phase::Proposing(value, proof))
                if (ballot, terms) == (self.ballot, *value) =>
            {
                proof.insert(proof.partition_point(|other| *other < origin.at), origin.at);
                self.acceptances.extend(terms.and_then(|_| origin.witness()));
                self.acceptances.sort_by_key(|acceptance| acceptance.header.header.group);
                self.agreed.add(place);
            }
            _ => return None,
        }
        let harmless = self.weigh_hearsay(world, pledges, stance);
        if self.agreed.count() + harmless < self.panel.quorum() {
            return None;
        }
        match &self.phase {
            Phase::Proposing(value, proof) => Some(Progress::Decided(*value, proof.clone())),
            Phase::Preparing(best) | Phase::Doubting(best, _) => {
                let value = best.map_or(stance, |(_, value)| value);
                self.proposed.note((self.ballot, value));
                self.enter(Phase::Proposing(value, Vec::new()));
                self.ask(world, pledges);
                None
            }
        }
    }

    /// A promise with an unproven proposal is asked for again, since more may be known by then.
    fn note_promise(&mut self, place: usize, shown: Option<Shown>) {
        let (proven, unproven) = match shown {
            Some(Shown::Proven(proposal)) => (Some(proposal), None),
            Some(Shown::Unproven(proposal, word)) => (None, Some((proposal, word))),
            None => (None, None),
        };
        if let (Phase::Preparing(best), Some(_)) = (&self.phase, unproven) {
            self.phase = Phase::Doubting(*best, Hearsay::default());
        }
        if let Phase::Preparing(best) | Phase::Doubting(best, _) = &mut self.phase {
            *best = (*best).max(proven);
        }
        if let Phase::Doubting(_, hearsay) = &mut self.phase {
            hearsay.note(place, unproven);
        }
        if unproven.is_some() { self.asked.remove(place) } else { self.agreed.add(place) }
    }

    /// Believes what enough groups show, and gives how many unproven promises then count (P7).
    fn weigh_hearsay(&mut self, world: &impl World, pledges: &Pledges, stance: Value) -> usize {
        let Phase::Doubting(best, hearsay) = &mut self.phase else { return 0 };
        for value in [None, reports::terms_of(world, pledges, &self.case)] {
            *best = (*best).max(hearsay.vouched(&self.panel, value));
        }
        hearsay.harmless(*best, stance)
    }

    /// The panel groups that may be keeping this case for us.
    pub fn called(&self) -> Vec<GroupId> {
        let places = self.panel.groups.iter().enumerate();
        places.filter(|(place, _)| self.called.has(*place)).map(|(_, g)| *g).collect()
    }
}

/// Sends one step of an appeal.
pub(crate) fn send(world: &mut impl World, to: GroupId, case: &Case, step: PanelStep) {
    world.appeal(to, Appeal { case: case.clone(), step });
}
