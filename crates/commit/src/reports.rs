//! What a proposer makes of the proposals that panel groups show it (P2, P7).

use crate::{
    enclosures::Worth,
    pledges::Pledges,
    proposer::Value,
    world::{World, sole_message},
};
use harbourline_types::{Ballot, Case, Digest, GroupId, Message, Panel, PanelStep, Report, codec};
use serde::{Deserialize, Serialize};

pub(crate) type Proposal = (Ballot, Value);

/// A digest of a proposal's author, and of the pledge that it states there.
pub(crate) type Word = Digest;

/// A proposal that a promise shows.
pub(crate) enum Shown {
    Proven(Proposal),
    /// One that this group cannot check. To believe it, or to ignore it, could split the fill.
    Unproven(Proposal, Word),
}

/// The proposal in `report`: proven if a participant signed it and its terms follow from the pledges,
/// and `None` if no sound participant can have made it. `is_echoed` is as in [`Hearsay::is_echoed`].
pub(crate) fn read(
    world: &mut impl World,
    pledges: &mut Pledges,
    case: &Case,
    (reporter, is_echoed): (GroupId, impl Fn(Word) -> bool),
    report: Report,
) -> Option<Shown> {
    let (author, ballot, commitment, worth) = match &report {
        Report::Own(ballot, commitment) => (reporter, *ballot, commitment.clone(), Worth::Genuine),
        Report::Signed(witness) => {
            let (at, message) = sole_message(witness)?;
            let (step, is_of_case) = match message {
                Message::Panel(appeal) => (appeal.step, appeal.case == *case),
                Message::Appeals(all) if all.is_well_formed() => {
                    (all.step, all.cases.contains(case))
                }
                _ => return None,
            };
            let PanelStep::Propose(ballot, commitment) = step else { return None };
            (at.group, ballot, commitment, is_of_case.then(|| world.judge(witness))?)
        }
    };
    if worth == Worth::Forged || ballot.by != author || !case.parties.contains(&author) {
        return None;
    }
    // A participant had it at first hand, and its word is taken in any case (P3).
    let is_vouched = worth == Worth::Genuine || case.parties.contains(&reporter);
    let pledge = commitment.as_ref().map(|it| (it.open, it.funded, &it.granted));
    let word = Digest::of(&codec::encode(&(author, pledge)));
    let shown = |it| if is_vouched { Shown::Proven(it) } else { Shown::Unproven(it, word) };
    let Some(commitment) = commitment else { return Some(shown((ballot, None))) };
    // In a wider fill the witness is passed on, so this copy of it would have to be true as well.
    if let Report::Signed(witness) = &report
        && !pledges.is_wide()
        && (worth == Worth::Genuine || is_echoed(word))
    {
        pledges.note_partners_proposal(world, witness, &commitment);
    }
    let mut is_unsure = pledges.learn(world, &commitment.pledges);
    if let Report::Signed(witness) = report {
        is_unsure |= pledges.learn(world, &[witness]);
    }
    let proposal = (ballot, Some(commitment.terms));
    match terms_of(world, pledges, case) {
        None => is_unsure.then_some(Shown::Unproven(proposal, word)),
        terms => (terms == proposal.1).then(|| shown(proposal)),
    }
}

/// The terms that follow from the pledges, if this group holds them all.
pub(crate) fn terms_of(world: &impl World, pledges: &Pledges, case: &Case) -> Value {
    pledges.terms(world.genesis(), &case.parties).map(|terms| terms.digest(world.genesis().id()))
}

/// The unproven proposals of one ballot's promises, each with its reporter's place on the panel.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Hearsay(Vec<(usize, Proposal, Word)>);

impl Hearsay {
    /// Replaces what was noted of `place`.
    pub fn note(&mut self, place: usize, shown: Option<(Proposal, Word)>) {
        self.0.retain(|(other, ..)| *other != place);
        self.0.extend(shown.map(|(proposal, word)| (place, proposal, word)));
        self.0.sort_unstable_by_key(|(place, proposal, _)| (std::cmp::Reverse(*proposal), *place));
    }

    /// Whether a sound group had `word` from its author, if `place` shows it too.
    pub fn is_echoed(&self, panel: &Panel, place: usize, word: Word) -> bool {
        let others = self.0.iter().filter(|(other, _, theirs)| *other != place && *theirs == word);
        others.count() >= panel.may_be_over_faulted()
    }

    /// The highest ballot at or above which a sound group has accepted `value`, since more groups
    /// say so than may be over-faulted.
    pub fn vouched(&self, panel: &Panel, value: Value) -> Option<Proposal> {
        let proposals = self.0.iter().map(|(_, proposal, _)| *proposal);
        proposals.filter(|proposal| proposal.1 == value).nth(panel.may_be_over_faulted())
    }

    /// How many of these promises lead to the same proposal, whether they are true or not.
    pub fn harmless(&self, best: Option<Proposal>, stance: Value) -> usize {
        let is_harmless = |(_, (ballot, value), _): &&(usize, Proposal, Word)| match best {
            Some((highest, chosen)) => *ballot <= highest || *value == chosen,
            None => *value == stance,
        };
        self.0.iter().filter(is_harmless).count()
    }
}
