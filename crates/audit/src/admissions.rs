//! Every group has admitted the same newcomers, and only those that a quorum had approved (L6).
//! A switch that was never set in a newcomer fires there only on the founders' word (L9).

use crate::violation::fault;
use crate::{GroupSummary, Violation};
use harbourline_types::{Genesis, GroupId, Panel};
use std::collections::BTreeMap;

pub(crate) fn check(
    genesis: &Genesis,
    groups: &BTreeMap<GroupId, GroupSummary>,
    is_live: bool,
) -> Vec<Violation> {
    // A running network's histories end at different moments, and a lone founder has nobody to tell.
    let is_whole = |it: &&GroupSummary| !is_live && it.gap.is_none() && it.violation.is_none();
    let founders = genesis.founders().filter_map(|it| groups.get(&it)).filter(is_whole);
    let joined = groups.values().flat_map(|summary| &summary.evidence.joined);
    let wrong = joined.filter(|(_, newcomer)| {
        let silent = founders.clone().filter(|it| !it.evidence.approved.contains(newcomer));
        genesis.newcomer(newcomer.group) != Some(newcomer)
            || genesis.assets.len() > 1 && silent.count() > Panel::full(genesis).may_be_away()
    });
    let heeded = groups.values().flat_map(|summary| &summary.evidence.heeded_firings);
    let untold = heeded.filter(|(at, owner, nth)| {
        let unsaid = |founder: &GroupSummary| {
            let told = founder.evidence.told_firings.get(&(at.group, *owner));
            (*nth as usize).saturating_sub(told.map_or(0, |all| all.len()))
        };
        // Fewer will do, if the newcomer has called all the rest in vain (L9).
        let was_called = |founder: &GroupId| {
            groups[&at.group].evidence.called.contains(founder)
                || groups.get(founder).filter(is_whole).is_none_or(|it| unsaid(it) == 0)
        };
        let all = genesis.founders().count();
        let may_be_silent = match genesis.founders().all(|it| was_called(&it)) {
            true => all - Panel::full(genesis).may_be_over_faulted() - 1,
            false => 0,
        };
        founders.clone().map(unsaid).sum::<usize>()
            > *nth as usize * may_be_silent.max((all - 1) / 2)
    });
    let stopped = untold.map(|(at, owner, _)| {
        fault!(StaysFillable, "{owner}'s orders are stopped without cause").at(*at)
    });
    wrong
        .map(|(at, it)| {
            fault!(Certified, "no quorum has approved {} as group {}", it.asset.symbol, it.group)
                .at(*at)
        })
        .chain(stopped)
        .collect()
}
