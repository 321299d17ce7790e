//! When groups may be out of each other's reach, so that the checks excuse nothing at other times.

use super::Plan;
use harbourline_types::{GroupId, Micros, Panel};
use std::ops::Range;

/// A whole run.
pub const ALWAYS: Range<Micros> = 0..Micros::MAX;

#[derive(Clone, Debug)]
pub struct Outage {
    pub span: Range<Micros>,
    group: GroupId,
    /// The one group that it is parted from. Without one, it may have no quorum in reach.
    from: Option<GroupId>,
}

/// What may be out of reach at some time in a span.
pub struct Reach<'a> {
    plan: &'a Plan,
    span: Range<Micros>,
}

impl Plan {
    pub fn disturb(&mut self, group: GroupId, span: Range<Micros>) {
        self.part((group, group), span);
    }

    pub fn disturb_all(&mut self, span: Range<Micros>) {
        for group in self.network.genesis.clone().groups() {
            self.disturb(group, span.clone());
        }
    }

    pub fn part(&mut self, (group, other): (GroupId, GroupId), span: Range<Micros>) {
        self.outages.push(Outage { span, group, from: (other != group).then_some(other) });
    }

    pub fn during(&self, span: Range<Micros>) -> Reach<'_> {
        Reach { plan: self, span }
    }
}

impl Reach<'_> {
    fn outages(&self) -> impl Iterator<Item = &Outage> {
        let meets = |it: &&Outage| it.span.start <= self.span.end && self.span.start < it.span.end;
        self.plan.outages.iter().filter(meets)
    }

    /// Whether `group` may have no quorum of its members in reach.
    pub fn is_disturbed(&self, group: GroupId) -> bool {
        self.may_lose(group, group)
    }

    /// Whether a fault may keep one of `groups` from hearing another in time.
    pub fn may_part(&self, groups: &[GroupId]) -> bool {
        groups.iter().any(|&one| groups.iter().any(|&other| self.may_lose(one, other)))
    }

    /// Whether `group` may reach neither all its `partners` nor a quorum of the panel.
    pub fn is_cut_off(&self, group: GroupId, partners: &[GroupId]) -> bool {
        let genesis = &self.plan.network.genesis;
        let away = genesis.founders().filter(|other| self.may_lose(group, *other)).count();
        away > Panel::full(genesis).may_be_away() && self.may_part(partners)
    }

    /// Whether `group` may reach too few groups for a lease (T3).
    pub fn may_lose_half(&self, group: GroupId) -> bool {
        let founders = || self.plan.network.genesis.founders();
        2 * founders().filter(|other| self.may_lose(group, *other)).count() >= founders().count()
    }

    fn may_lose(&self, one: GroupId, other: GroupId) -> bool {
        let ends = [one, other];
        self.outages()
            .any(|it| ends.contains(&it.group) && it.from.is_none_or(|it| ends.contains(&it)))
    }
}
