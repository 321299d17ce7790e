//! Answers have proof, agree with each other, and follow from what was signed.

use super::view::{Act, View, subject};
use super::{Tally, gone, require};
use crate::certificate::Certificate;
use crate::evidence::Certified;
use crate::log::{Event, Reply};
use crate::wire::{Action, Id, Record, Ref};
use std::collections::{BTreeSet, HashMap, HashSet};

/// All evidence verifies, an answer has its record, and each fill in it has a certificate.
pub fn proven(view: &View, tally: &mut Tally) {
    for call in view.calls() {
        require!(
            tally,
            !matches!(call.reply, Reply::False(_)),
            "broker {} sent {:?}",
            call.broker,
            call.reply
        );
    }
    for event in view.events {
        let Event::Posted { id, early, call } = event else { continue };
        let Reply::Answer(records) = &call.reply else { continue };
        let about = |it: &&Certified| it.record.answers().or(it.record.never_ran()) == Some(*id);
        let answer = records.iter().filter(about).find(|it| it.at.group == id.group);
        let refused_early = || view.acts.get(id).is_some_and(|act| gone::excludes(records, act));
        require!(
            tally,
            answer.is_some() || *early && refused_early(),
            "broker {} answered {id:?} with no record of it",
            call.broker
        );
        let bare = uncertified(view, *id, records);
        require!(
            tally,
            bare.is_empty(),
            "broker {} gave {id:?} no certificate for {bare:?}",
            call.broker
        );
    }
}

/// The fills that an action's answer lists, and that have no certificate among its records.
pub fn uncertified(view: &View, id: Id, records: &[Certified]) -> Vec<Ref> {
    let answer =
        records.iter().find(|it| it.at.group == id.group && it.record.answers() == Some(id));
    let Some(Record::Completed { fills, .. }) = answer.map(|it| &it.record) else {
        return Vec::new();
    };
    let is_certified = |at: &Ref| match records.iter().find(|it| it.at == *at).map(|it| &it.record)
    {
        Some(Record::Filled { terms, proof, .. }) => {
            let evidence = records.iter().filter(|it| proof.contains(&it.at)).collect();
            Certificate { genesis: view.genesis, network: view.network, terms, evidence }.is_valid()
        }
        Some(Record::Effects { id: of, .. }) => *of == id && fills.last() == Some(at),
        _ => false,
    };
    fills.iter().copied().filter(|at| !is_certified(at)).collect()
}

/// No group has signed two headers for one height, whenever and wherever they were seen.
pub fn one_history(view: &View, tally: &mut Tally) {
    let mut headers = HashMap::new();
    for found in view.calls().flat_map(|call| call.records()).chain(view.last.values().copied()) {
        let first = *headers.entry((found.at.group, found.at.height)).or_insert(found.header);
        require!(
            tally,
            first == found.header,
            "the commit of {:?} has two signed headers",
            found.at
        );
    }
}

/// An action runs at most once, has one answer, and does only what a key with the right to do it signed.
pub fn once_as_signed(view: &View, tally: &mut Tally) {
    let grants: HashSet<_> = (view.acts.values())
        .filter_map(|act| match act.action {
            Action::GrantKey { key } => Some((act.request.owner, act.request.group, *key)),
            _ => None,
        })
        .collect();
    for (id, act) in &view.acts {
        let in_history = act.story.iter().copied().filter(|it| it.record.answers() == Some(*id));
        let answers: BTreeSet<_> =
            act.answers(*id).map(|(_, it)| it).chain(in_history).map(|it| it.at).collect();
        let runs = act.story.iter().filter(|it| {
            matches!(
                it.record,
                Record::Escrowed { .. } | Record::Transferred { .. } | Record::Trickled { .. }
            )
        });
        let runs: Vec<_> = runs.collect();
        require!(
            tally,
            answers.len() <= 1 && runs.len() <= 1,
            "{id:?} ran {} times, and has the answers {answers:?}",
            runs.len()
        );
        require!(
            tally,
            !act.never_ran(*id) || runs.is_empty() && answers.is_empty(),
            "{id:?} ran, yet is certified never to have run"
        );
        let allowed = act.request.signer.is_none_or(|key| {
            grants.contains(&(act.request.owner, id.group, key))
                && !matches!(act.action, Action::Transfer { .. })
        });
        for run in runs {
            let sound = allowed && is_as_signed(*id, act, &run.record);
            require!(tally, sound, "{:?} is not what {id:?} was signed or allowed to do", run.at);
            // An action may wait once it is admitted (S1, S3, J7), and so run after its admit-by time.
            let admitted_by = match act.admission {
                Some(admission) if admission.at < run.at => admission.time,
                _ => run.time,
            };
            require!(
                tally,
                admitted_by <= id.admit_by,
                "{id:?} ran at {:?}, and nothing shows that it was admitted in time",
                run.at
            );
        }
    }
    for found in view.last.values() {
        let parties = (found.record.settled_trades().iter())
            .flat_map(|trade| trade.sides())
            .filter(|(party, _)| view.accounts.contains(&party.owner));
        for id in parties.map(|(party, _)| party.order).chain(subject(&found.record)) {
            require!(
                tally,
                view.acts.contains_key(&id),
                "{:?} is about {id:?}, which nobody signed",
                found.at
            );
        }
    }
}

fn is_as_signed(id: Id, act: &Act, record: &Record) -> bool {
    let from = act.request.owner;
    match (act.action, record) {
        (&Action::Transfer { to, amount }, _) => {
            *record == Record::Transferred { id, from, to, amount }
                || *record == Record::Trickled { id, from, to, amount }
        }
        (_, Record::Escrowed { owner, offer, .. }) => {
            *owner == from
                && act.legs().first().is_some_and(|leg| offer.is_none_or(|offer| offer == leg.0))
        }
        _ => false,
    }
}
