//! What the clients verified must be what the final history says.

use super::{
    bounds::STALL_MS,
    liveness::{groups_of, is_sound},
    variant,
};
use crate::{
    MILLISECOND, SECOND,
    plan::Conditions,
    world::{Sent, World},
};
use anyhow::{Result, bail, ensure};
use harbourline_audit::Witness;
use harbourline_client::{Answer, Evidence, Outcome};
use harbourline_types::{Action, ActionId, Micros, Millis, Reason, Record, RecordRef};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// How long after an outage its groups may still refuse orders.
const RECOVERY: Micros = 5 * SECOND;

/// Whether an order was not sent only since its own client cancelled it, in less time than a stall takes.
fn was_taken_back_at_once(world: &World, order: &Sent) -> bool {
    let Some((ended, Outcome::NotSent(_))) = order.ended else { return false };
    ended < order.at + STALL_MS * MILLISECOND
        && world.sent.iter().any(|it| {
            it.act.action == Action::Cancel { order: order.id }
                && it.act.client == order.act.client
                && it.at <= ended
        })
}

/// An outcome's kind, in a few words.
pub fn describe(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Answered(answer) => match answer.refusal() {
            Some(reason) => format!("Refused {reason:?}"),
            None if answer.fills.is_empty() => variant(&answer.record),
            None => "Filled".to_owned(),
        },
        Outcome::NeverRan { .. } => "NeverRan".to_owned(),
        Outcome::OfferGone(_) => "OfferGone".to_owned(),
        other => variant(other),
    }
}

pub(super) fn answer(sent: &Sent) -> Option<&Answer> {
    if let Some((_, Outcome::Answered(answer))) = &sent.ended { Some(answer) } else { None }
}

pub fn witnesses(world: &World) -> Vec<Witness> {
    let evidence = world.sent.iter().filter_map(|sent| match &sent.ended.as_ref()?.1 {
        Outcome::Answered(answer) => Some(&answer.evidence),
        Outcome::OfferGone(proof) => Some(&proof.evidence),
        _ => None,
    });
    let headers = evidence.flat_map(Evidence::witnesses);
    headers.map(|(group, height, digest)| Witness { group, height, digest }).collect()
}

pub fn check(world: &World, records: &[(RecordRef, Millis, Record)]) -> Result<()> {
    let mut answers = BTreeMap::<ActionId, (RecordRef, &Record)>::new();
    for (at, _, record) in records.iter().filter(|(at, ..)| is_sound(world, &[at.group])) {
        let decides = record.is_answer()
            && !matches!(record, Record::Skipped { .. })
            && record.reading().is_none();
        if let Some(id) = record.subject().filter(|id| decides && id.group == at.group) {
            ensure!(answers.insert(id, (*at, record)).is_none(), "{id} is answered twice");
        }
    }
    let sound = |sent: &&Sent| is_sound(world, &groups_of(world, &sent.act.action, sent.id.group));
    for sent in world.sent.iter().filter(sound) {
        let (id, recorded) = (sent.id, answers.get(&sent.id));
        let is_true = match sent.ended.as_ref().map(|(_, outcome)| outcome) {
            Some(Outcome::Answered(answer)) => recorded == Some(&(answer.at, &answer.record)),
            // An order that a cancel has barred may still arrive (O5).
            Some(Outcome::NeverRan { proof, .. }) if proof.header().time <= id.admit_by => recorded
                .is_none_or(|(at, record)| {
                    at.height >= proof.header().height
                        && matches!(record, Record::Refused { .. } | Record::Duplicate(_))
                }),
            Some(Outcome::NeverRan { .. } | Outcome::MayHaveRun(_)) => recorded.is_none(),
            // That speaks only of its own try, and a plan may call for one id twice.
            Some(Outcome::NotSent(_)) => {
                let was_sent = |it: &Sent| !matches!(it.ended, Some((_, Outcome::NotSent(_))));
                recorded.is_none() || world.sent.iter().any(|it| it.id == id && was_sent(it))
            }
            Some(Outcome::OfferGone(_)) => {
                recorded.is_none_or(|(_, record)| matches!(record, Record::Refused { .. }))
            }
            Some(Outcome::Forgotten) => recorded.is_none_or(|(_, record)| leaves_no_trace(record)),
            _ => false,
        };
        let reach = || world.plan.during(exposure(world, sent));
        ensure!(
            !sent.was_turned_away()
                || was_taken_back_at_once(world, sent)
                || reach().is_disturbed(id.group),
            "{id} met overload: its group stalled with at most one faulty member"
        );
        let lost_a_group = answer(sent).and_then(Answer::refusal).filter(|reason| {
            matches!(reason, Reason::FillAborted | Reason::GroupUnreachable | Reason::Overloaded)
        });
        let groups = groups_of(world, &sent.act.action, id.group);
        if let Some(reason) = lost_a_group.filter(|_| !reach().may_part(&groups)) {
            bail!("{id} is refused as {reason:?}, with at most one faulty member in its groups");
        }
        if let (false, Some((_, outcome))) = (is_true, &sent.ended) {
            bail!("{id} ended as {}, but history has {recorded:?}", describe(outcome));
        }
    }
    races(world)
}

/// The time in which an outage may have `sent` refused. A repeat gets the answer of its first try.
fn exposure(world: &World, sent: &Sent) -> Range<Micros> {
    let first = world.sent.iter().find(|it| it.id == sent.id).unwrap_or(sent);
    first.at.saturating_sub(RECOVERY)..sent.ended.as_ref().map_or(Micros::MAX, |it| it.0)
}

/// Whether each of `racers` had its groups and their clocks in order, and its offers there in time.
/// One member's fault is no excuse.
fn is_fair<'a>(world: &World, mut racers: impl Iterator<Item = &'a Sent>) -> bool {
    let plan = world.plan;
    let is_placed = |offer: &ActionId, by| {
        let placed = world.sent.iter().find(|it| it.id == *offer).and_then(answer);
        placed.and_then(|it| world.committed_at(it.at)).is_some_and(|at| at < by)
    };
    racers.all(|sent| {
        let groups = groups_of(world, &sent.act.action, sent.id.group);
        let prizes = match &sent.act.action {
            Action::Take { offer, .. } => vec![*offer],
            Action::Sweep { legs, .. } => legs.iter().flat_map(|it| it.offers.clone()).collect(),
            _ => Vec::new(),
        };
        !plan.during(exposure(world, sent)).may_part(&groups)
            && groups.iter().all(|group| !plan.has_wrong_time(*group))
            && prizes.iter().all(|offer| is_placed(offer, sent.at))
    })
}

/// Whether an answer is absent from its owner's account history, having moved nothing.
fn leaves_no_trace(record: &Record) -> bool {
    matches!(
        record,
        Record::Refused { .. }
            | Record::Duplicate(_)
            | Record::NothingToCancel { .. }
            | Record::Acknowledged { .. }
            | Record::StopDone { .. }
    )
}

fn races(world: &World) -> Result<()> {
    for race in &world.plan.races {
        let racers = world.sent.iter().filter(|sent| race.racers.contains(&sent.id));
        let is_calm = world.plan.faults.is_empty();
        if !is_calm && !is_fair(world, racers.clone()) {
            continue;
        }
        let answers: BTreeMap<_, _> =
            racers.clone().filter_map(|s| Some((s.id, (&s.act.action, answer(s)?)))).collect();
        // A racer's own switch may fire, and then another racer must have its turn.
        let is_in = |(_, answer): &&(&Action, &Answer)| {
            !matches!(answer.refusal(), Some(Reason::InsufficientFunds | Reason::Stopped))
        };
        let due = race.winners.min(answers.values().filter(is_in).count());
        let won = answers.values().filter(|(_, answer)| !answer.fills.is_empty()).count();
        // A fault may hold a racer back until a latecomer has had the offer.
        let has_won = |it: &&Sent| {
            answer(it).is_some_and(|it| !it.fills.is_empty())
                && answers.values().any(|(action, _)| **action == it.act.action)
        };
        let all = BTreeSet::from_iter(world.sent.iter().filter(has_won).map(|it| it.id)).len();
        let due = if is_calm { due } else { due.min(race.winners.saturating_sub(all - won)) };
        ensure!(won == due, "{won} racers filled, not {due}");
        // On a fast network, only a deadlock makes a racer sit out a claim's whole wait (C5).
        let Conditions { latency, jitter, sync_time, .. } = world.plan.conditions;
        let limit = world.plan.network.genesis.timings.claim_wait_ms * MILLISECOND;
        let slow = racers
            .filter_map(|sent| Some(sent.ended.as_ref()?.0 - sent.at))
            .find(|wait| *wait >= limit);
        if let Some(wait) = slow.filter(|_| {
            is_calm && !world.plan.is_far && latency + jitter + sync_time <= 8 * MILLISECOND
        }) {
            bail!("a racer waited {} ms", wait / MILLISECOND);
        }
    }
    Ok(())
}
