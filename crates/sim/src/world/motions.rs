//! Operators put the plan's measures to their groups, one at a time in each (L3).

use super::{Task, World};
use crate::MILLISECOND;
use crate::plan::Agendum;
use harbourline_peer::Status;
use harbourline_types::{Genesis, GroupId, Listing, MarketState, Measure, Millis, Motion};

/// Whether a member of `group` with this `status` would still move `measure`.
fn is_due(genesis: &Genesis, group: GroupId, measure: &Measure, status: &Status) -> bool {
    match *measure {
        Measure::Admit(ref newcomer) => {
            let admissions = &status.admissions;
            !admissions.joined.contains(newcomer)
                && admissions.check_approval(&genesis.as_founded(), group, newcomer).is_ok()
        }
        Measure::Market(market, change) => {
            let changed = status.listings.iter().find(|it| it.market == market).copied();
            let listing =
                changed.or(genesis.founding_market(market).map(|_| Listing::founding(market)));
            let own =
                |it: Listing| if genesis.pair(market).base == group { it.base } else { it.quote };
            change.applied_to(listing.map_or(MarketState::Unlisted, own)).is_some()
        }
    }
}

impl World<'_> {
    pub(super) fn make_motions(&mut self) {
        let (mut left, mut busy) = (std::mem::take(&mut self.agenda), Vec::new());
        left.retain(|it| {
            let stays = busy.contains(&it.group) || it.at > self.now || self.move_again(it);
            busy.extend(stays.then_some(it.group));
            stays
        });
        let next = left
            .iter()
            .map(|it| if it.at > self.now { it.at } else { self.now + 100 * MILLISECOND });
        next.min().into_iter().for_each(|at| self.schedule(at, Task::MakeMotions));
        self.agenda = left;
    }

    /// The faulty member takes no part. Returns false once the measure has been carried.
    fn move_again(&mut self, Agendum { group, measure, .. }: &Agendum) -> bool {
        let (plan, group) = (self.plan, *group);
        let members = || {
            self.processes
                .iter()
                .filter(|it| it.id.group() == group && !plan.faulty.contains(&it.id))
        };
        let statuses = members().filter_map(|it| Some(it.peer.as_ref()?.status()));
        let Some(status) = statuses.filter(|it| it.ready).max_by_key(|it| it.height) else {
            return true;
        };
        if status.motions.sequences < self.motions_counted.get(&group).copied().unwrap_or_default()
        {
            return true;
        } else if !is_due(&plan.network.genesis, group, measure, &status) {
            self.motions_counted.insert(group, status.motions.sequences);
            return false;
        }
        let missing =
            members().filter(|it| !status.motions.supporters(measure, 0).contains(&it.id.seat()));
        let signed = missing.map(|member| {
            let (by, measure) = (member.id.seat(), measure.clone());
            let sequence = status.motions.sequences[by.index()] + 1;
            Motion { group, by, sequence, until: Millis::MAX, measure }
                .sign(plan.network.genesis.id(), &member.key)
        });
        for motion in signed.collect::<Vec<_>>() {
            self.client(0).0.put_motion(&motion);
        }
        true
    }
}
