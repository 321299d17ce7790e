//! Groups go on working with one faulty member, and the network comes out of every fault.

use super::outages::Outages;
use super::view::View;
use super::{Tally, require};
use crate::log::Event;
use crate::wire::Query;
use std::collections::BTreeMap;

/// Each call goes to a random broker, so a few actions may meet only faulty ones. So many do not.
const MANY_ACTIONS: usize = 20;

/// A group goes on answering reads, and running actions.
pub fn groups_work(view: &View, tally: &mut Tally) {
    let outages = Outages::of(view.events);
    answers_reads(view, &outages, tally);
    runs_actions(view, &outages, tally);
}

/// Each group is asked for its health twice a second.
fn answers_reads(view: &View, outages: &Outages, tally: &mut Tally) {
    let mut answered = BTreeMap::<u16, Vec<(u64, bool)>>::new();
    for event in view.events {
        if let Event::Read { group, query: Query::Health, call, .. } = event {
            let read = (call.back_us / 1000, !call.records().is_empty());
            answered.entry(*group).or_default().push(read);
        }
    }
    for (group, mut calls) in answered {
        calls.sort_unstable();
        let ends = [calls[0].0, calls[calls.len() - 1].0];
        let answers = calls.iter().filter(|call| call.1).map(|call| call.0);
        let times: Vec<_> = [ends[0]].into_iter().chain(answers).chain([ends[1]]).collect();
        for gap in times.windows(2) {
            let over = outages.overrun(group, gap[0], gap[1]);
            require!(
                tally,
                over.is_none(),
                "group {group} was silent during {gap:?}, {over:?} ms with no outage"
            );
        }
    }
}

/// New actions are not sent to a group for 10 s in which none gets its first answer.
fn runs_actions(view: &View, outages: &Outages, tally: &mut Tally) {
    let mut groups = BTreeMap::<u16, Vec<(u64, bool)>>::new();
    for (id, act) in view.acts.iter().filter(|(_, act)| !act.calls.is_empty()) {
        let steps = groups.entry(id.group).or_default();
        match act.answers(*id).map(|(call, _)| call.back_us).min() {
            Some(back_us) => steps.extend([(act.sent_us() / 1000, false), (back_us / 1000, true)]),
            None if super::gone::refused_early(act) => {}
            None => steps.push((act.sent_us() / 1000, false)),
        }
    }
    for (group, mut steps) in groups {
        steps.sort_unstable();
        for sent in steps.split(|(_, answered)| *answered).filter(|sent| !sent.is_empty()) {
            let (from, to) = (sent[0].0, sent[sent.len() - 1].0);
            let over = outages.overrun(group, from, to).filter(|_| sent.len() >= MANY_ACTIONS);
            require!(
                tally,
                over.is_none(),
                "group {group} ran none of {} actions from {from} to {to}, {over:?} ms with no outage",
                sent.len()
            );
        }
    }
}

/// Every peer comes back from its fault, none stops by itself, all escrow is released, and all history is served.
pub fn recovers(view: &View, tally: &mut Tally) {
    for event in view.events {
        match event {
            Event::Fault { kind, peers, problem, .. } => {
                require!(tally, problem.is_none(), "{kind} of {peers:?}: {problem:?}")
            }
            Event::Problem(problem) => require!(tally, false, "{problem}"),
            Event::History { .. } => tally.checked += 1,
            _ => {}
        }
    }
    require!(
        tally,
        view.events.iter().any(|event| matches!(event, Event::End)),
        "the record is cut short"
    );
}
