//! From operators' consents to the one replacement that ends an epoch (T5).
//!
//! Three signatures on a replacement are a handover that anyone can show, so they cannot be taken
//! back. Operators therefore sign consents, which can, and peers sign only what is chosen here.

use crate::rows::ElectionRow;
use harbourline_types::{
    Candidate, Candidates, Committee, Consent, Member, Millis, QUORUM, Replacement, SEATS, Seat,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How long an answer to the roll call counts, and an operator's sight of a candidate running.
const PRESENT_FOR: Millis = 3_000;
const RUNNING_FOR: Millis = 30_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Standing {
    candidate: Member,
    running_at: Option<Millis>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Election {
    sequences: [u64; SEATS],
    /// By the seat to be filled, and then the seat that consents.
    standing: BTreeMap<(Seat, Seat), Standing>,
    present_at: [Option<Millis>; SEATS],
    /// Whom each member called a liar in that answer.
    accused: [Option<Seat>; SEATS],
    chosen: Option<Replacement>,
}

fn replacement(committee: &Committee, seat: Seat, member: &Member) -> Replacement {
    let (group, epoch) = (committee.group(), committee.epoch() + 1);
    Replacement { group, epoch, seat, member: member.clone() }
}

impl Election {
    /// Nobody has been seen running since the upgrade.
    pub fn of(ElectionRow { sequences, consents, chosen }: ElectionRow) -> Election {
        let stands = |(seat, by, candidate)| ((seat, by), Standing { candidate, running_at: None });
        let standing = consents.into_iter().map(stands).collect();
        Election { sequences, standing, chosen, ..Election::default() }
    }

    pub fn chosen(&self) -> Option<&Replacement> {
        self.chosen.as_ref()
    }

    pub fn candidates(&self) -> Candidates {
        let mut all = Vec::<Candidate>::new();
        for (&(seat, by), Standing { candidate, .. }) in &self.standing {
            let is_chosen = self.chosen().is_some_and(|c| (c.seat, &c.member) == (seat, candidate));
            match all.iter_mut().find(|known| (known.seat, &known.member) == (seat, candidate)) {
                Some(known) => known.approved_by.push(by),
                None => all.push(Candidate {
                    seat,
                    member: candidate.clone(),
                    approved_by: vec![by],
                    is_chosen,
                }),
            }
        }
        Candidates { sequences: self.sequences, all }
    }

    fn approved(&self) -> impl Iterator<Item = Candidate> + use<> {
        self.candidates().all.into_iter().filter(|each| each.approved_by.len() >= QUORUM)
    }

    pub fn calls_roll(&self) -> bool {
        self.chosen.is_none() && self.standing.len() >= QUORUM && self.approved().next().is_some()
    }

    /// Whether `consent` is worth the check of its signature. None changes a choice that is made.
    pub fn is_next(&self, consent: &Consent) -> bool {
        self.sequences.get(consent.by.index()).is_some_and(|last| consent.sequence == last + 1)
            && self.chosen().is_none_or(|chosen| chosen.seat != consent.seat)
    }

    pub fn consent(&mut self, committee: &Committee, consent: &Consent, now: Millis) {
        let Consent { by, seat, candidate, is_running, sequence, .. } = consent.clone();
        self.sequences[by.index()] = sequence;
        self.standing.remove(&(seat, by));
        let fits = |member: &Member| committee.admits(&replacement(committee, seat, member));
        if let Some(candidate) = candidate.filter(fits) {
            // The latest look counts, since the candidate may have stopped after the others.
            let others = self.standing.iter_mut().filter(|((of, _), _)| *of == seat);
            let alike = others.filter(|(_, other)| other.candidate == candidate);
            alike.for_each(|(_, other)| other.running_at = None);
            let running_at = is_running.then_some(now);
            self.standing.insert((seat, by), Standing { candidate, running_at });
        }
        // Only answers that come after the last consent count.
        self.present_at = Default::default();
    }

    /// Notes an answer to the roll call. Returns whether that has led to a choice, among those
    /// that are due.
    pub fn attend(
        &mut self,
        committee: &Committee,
        (seat, accused): (Seat, Option<Seat>),
        now: Millis,
        is_due: impl Fn(&Replacement) -> bool,
    ) -> bool {
        self.accused[seat.index()] = accused;
        if self.present_at[seat.index()].replace(now) == Some(now) || self.chosen.is_some() {
            return false;
        }
        let workable = self.approved().filter(|each| self.working_after(each, now) >= QUORUM);
        let mut next = workable.map(|each| replacement(committee, each.seat, &each.member));
        self.chosen = next.find(|replacement| committee.admits(replacement) && is_due(replacement));
        self.chosen.is_some()
    }

    /// How many members are known to be running, of those that `candidate` would sit with. If one
    /// of them accuses another, then either is a liar. That does no more than its silence would.
    fn working_after(&self, candidate: &Candidate, now: Millis) -> usize {
        let within = |at: Option<Millis>, span| at.is_some_and(|at| now.abs_diff(at) <= span);
        let stays = |seat: &Seat| {
            *seat != candidate.seat && within(self.present_at[seat.index()], PRESENT_FOR)
        };
        let saw_it =
            |by: &Seat| within(self.standing[&(candidate.seat, *by)].running_at, RUNNING_FOR);
        let staying = || Seat::ALL.into_iter().filter(stays);
        let has_liar = staying()
            .filter_map(|by| self.accused[by.index()])
            .any(|liar| staying().any(|it| it == liar));
        staying().count() - usize::from(has_liar)
            + usize::from(candidate.approved_by.iter().any(saw_it))
    }

    /// Other consents stand, but for those of a key that has left. A member that has only moved keeps its own.
    pub fn begin_epoch(&mut self, done: &Replacement, is_move: bool) {
        self.standing.retain(|(seat, by), standing| {
            *seat != done.seat
                && (is_move || *by != done.seat)
                && standing.candidate.key != done.member.key
        });
        (self.chosen, self.present_at) = Default::default();
    }
}
