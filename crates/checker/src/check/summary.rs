//! What a run held, so that a reader can tell a hard one from an idle one.

use super::{contests, gone, view::View};
use crate::log::Event;
use crate::wire::Record;
use std::collections::{BTreeMap, HashSet};

pub fn of(view: &View) -> String {
    let (mut outcomes, mut faults) =
        (BTreeMap::<String, u64>::new(), BTreeMap::<String, u64>::new());
    let mut waits = Vec::new();
    for (id, act) in &view.acts {
        let first = act.answers(*id).min_by_key(|(call, _)| call.back_us);
        waits.extend(first.map(|(call, _)| (call.back_us - act.sent_us()) / 1000));
        let outcome = match first.map(|(_, found)| &found.record) {
            Some(Record::Refused { reason, .. }) => format!("{reason:?}"),
            Some(Record::Duplicate { .. }) => "duplicate".into(),
            Some(_) => "ran".into(),
            None if gone::refused_early(act) => "refused early".into(),
            None if act.never_ran(*id) => "never ran".into(),
            None => "unknown".into(),
        };
        *outcomes.entry(outcome).or_default() += 1;
    }
    for event in view.events {
        if let Event::Fault { kind, .. } = event {
            *faults.entry(kind.clone()).or_default() += 1;
        }
    }
    waits.sort_unstable();
    let wait = |percent: usize| {
        waits.get(waits.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
    };
    let list = |counts: BTreeMap<_, _>| {
        counts.iter().map(|(it, n)| format!("{it} {n}")).collect::<Vec<_>>().join(", ")
    };
    let fills = view.settled.keys().map(|(_, fill)| fill).collect::<HashSet<_>>().len();
    let (peers, actions, calls) = (
        4 * (0..).map_while(|group| view.genesis.asset(group)).count(),
        view.acts.len(),
        view.calls().count(),
    );
    let won: Vec<_> = contests::all(view).map(|contest| contest.is_won()).collect();
    let (contests, won) = (won.len(), won.iter().filter(|won| **won).count());
    let whole = view.histories.len() >= view.accounts.len()
        && !view.events.iter().any(|event| matches!(event, Event::Problem(_)));
    let warning = if whole {
        ""
    } else {
        "The final state may be incomplete. Read the last two checks first.\n"
    };
    format!(
        "{peers} peers, {actions} actions, {calls} calls, {fills} fills; waits p50 {} ms, p99 {} ms, longest {} ms\n\
         outcomes: {}\ncontests: {won} won of {contests}\nfaults: {}\n{warning}",
        wait(50),
        wait(99),
        wait(100),
        list(outcomes),
        list(faults).replace('"', ""),
    )
}
