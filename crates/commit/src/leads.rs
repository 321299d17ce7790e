//! What a participant makes of the higher marks that it is shown (P2).

use crate::{
    enclosures::Worth,
    limits::LAST_MARK,
    pledges::Pledges,
    world::{World, sole_message},
};
use harbourline_types::{
    Basis, Case, Digest, Extract, GroupId, Mark, Message, PanelStep, TopMark, codec,
};
use serde::{Deserialize, Serialize};

/// The gists of marks that bring nothing but their outcome.
const ABORT: Digest = Digest::ZERO;
const ANY_COMMIT: Digest = Digest([1; 32]);

/// A mark that is said to be a participant's.
struct Shown<'a> {
    author: GroupId,
    mark: Mark,
    witness: Option<&'a Extract>,
}

impl<'a> Shown<'a> {
    fn of(case: &Case, reporter: GroupId, lead: &'a TopMark) -> Option<Shown<'a>> {
        let shown = match lead {
            TopMark::Own(mark) => Shown { author: reporter, mark: mark.clone(), witness: None },
            TopMark::Signed(_, witness) => {
                let (at, message) = sole_message(witness)?;
                let step = match message {
                    Message::Panel(appeal) if appeal.case == *case => appeal.step,
                    Message::Appeals(all) if all.cases.contains(case) => all.step,
                    _ => return None,
                };
                let PanelStep::Mark(mark) = step else { return None };
                Shown { author: at.group, mark, witness: Some(witness) }
            }
        };
        (shown.mark.is_well_formed() && case.parties.contains(&shown.author)).then_some(shown)
    }

    fn homes_word(&self) -> Option<&Extract> {
        match &self.mark.grounds.as_ref()?.basis {
            Basis::Pledge(_) => None,
            Basis::Gathered(_) => self.witness,
            Basis::Relayed(word) => Some(word),
        }
    }

    /// All that this group would take on trust, which is the same in all sound participants' marks
    /// for one outcome. `None` if the home's word in it cannot be told from a forgery yet.
    fn gist(&self, world: &mut impl World, pledges: &Pledges, case: &Case) -> Option<Digest> {
        let Some(grounds) = &self.mark.grounds else { return Some(ABORT) };
        let gist = match self.homes_word() {
            _ if pledges.terms(world.genesis(), &case.parties).is_some() => {
                return Some(ANY_COMMIT);
            }
            Some(word) if world.judge(word) == Worth::Unknown => return None,
            Some(word) => codec::encode(&(true, pledges.gathered_in(word))),
            None => codec::encode(&(false, self.author, &grounds.basis)),
        };
        Some(Digest::of(&gist))
    }

    fn teach(&self, world: &mut impl World, pledges: &mut Pledges, is_believed: bool) {
        if let Some(word) = self.homes_word() {
            pledges.take_relayed(world, word, is_believed);
        } else if let Some(grounds) = self.mark.grounds.as_ref().filter(|_| is_believed)
            && let Basis::Pledge(stated) = &grounds.basis
        {
            pledges.note_stated(world, self.author, stated);
        }
    }
}

/// The last mark that each panel group has shown with no good signatures, highest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Hearsay(Vec<(u64, Digest, GroupId)>);

impl Hearsay {
    /// Gives a number that some participant has reached for its outcome, if `lead` shows one. It then
    /// takes the pledges in it. A participant is believed, and so are more groups than may be over-faulted.
    pub fn weigh(
        &mut self,
        world: &mut impl World,
        pledges: &mut Pledges,
        (case, reporter): (&Case, GroupId),
        lead: &TopMark,
    ) -> Option<u64> {
        let shown = Shown::of(case, reporter, lead)?;
        let is_proven = case.parties.contains(&reporter)
            || shown.witness.is_some_and(|witness| world.judge(witness) == Worth::Genuine);
        let number = match is_proven {
            true => shown.mark.number,
            false => {
                shown.teach(world, pledges, false);
                let gist = shown.gist(world, pledges, case)?;
                let liars = world.panel().may_be_over_faulted();
                self.note((shown.mark.number, gist, reporter));
                let is_void = || gist != ANY_COMMIT && gist != ABORT && self.differ(liars);
                self.vouched(gist, liars).or_else(|| is_void().then_some(LAST_MARK))?
            }
        };
        shown.teach(world, pledges, number < LAST_MARK);
        Some(number)
    }

    fn note(&mut self, heard: (u64, Digest, GroupId)) {
        self.0.retain(|other| other.2 != heard.2);
        self.0.insert(self.0.partition_point(|other| *other > heard), heard);
    }

    fn vouched(&self, gist: Digest, liars: usize) -> Option<u64> {
        self.0.iter().filter(|it| it.1 == gist).nth(liars).map(|it| it.0)
    }

    /// Whether sound groups hold different pledges, as only an over-faulted participant brings about.
    fn differ(&self, liars: usize) -> bool {
        let commits = || self.0.iter().filter(|it| it.1 != ABORT);
        commits().count() > 2 * liars && commits().all(|it| self.vouched(it.1, liars).is_none())
    }
}
