//! A broker of the format before cannot serve history that it cannot decode, and may deny that (V7).
//!
//! Locks are signed for one format, so those that brokers offer show each group's, and a broker has its
//! own group's. A wrong guess costs a refusal or a wait, and never a right answer.

use super::Core;
use super::jobs::{Excuse, Work};
use harbourline_types::{GroupId, PeerId, Reason, Rules, Seat, SignedLocks};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Formats {
    /// The groups that have signed locks in this program's format. There is no way back.
    upgraded: BTreeSet<GroupId>,
    /// Those whose last offers were of the format before, which may be out of date.
    behind: BTreeSet<GroupId>,
    unchecked: BTreeMap<GroupId, Vec<SignedLocks>>,
    /// The brokers that have yet to answer.
    awaited: BTreeSet<PeerId>,
}

impl Formats {
    pub fn note_asked(&mut self, broker: PeerId) {
        self.awaited.insert(broker);
    }

    /// `all` must be of known groups.
    pub fn take_offer(&mut self, broker: PeerId, all: &[SignedLocks]) {
        if self.awaited.remove(&broker) {
            let offered = BTreeMap::from_iter(all.iter().map(|it| (it.locks.group, it)));
            for (group, locks) in offered.into_iter().filter(|it| !self.upgraded.contains(&it.0)) {
                let kept = self.unchecked.entry(group).or_default();
                kept.retain(|other| other != locks);
                kept.push(locks.clone());
                kept.drain(..kept.len().saturating_sub(super::sealing::BROKERS_ASKED));
            }
        }
    }
}

impl Core {
    /// Whether `group` seems to run the format before.
    fn is_behind(&mut self, group: GroupId) -> bool {
        let offers = self.formats.unchecked.remove(&group).unwrap_or_default();
        for signed in offers {
            let committee = self.verifier.committee(group, self.roster.lineage(group));
            let is_under = |rules| {
                committee
                    .as_ref()
                    .is_some_and(|it| signed.verify_under((self.genesis.id(), rules), it))
            };
            if is_under(Rules::NEWEST) {
                self.formats.upgraded.insert(group);
                self.formats.behind.remove(&group);
                break;
            }
            self.formats.behind.extend(is_under(Rules::PREVIOUS).then_some(group));
        }
        self.formats.behind.contains(&group)
    }

    fn is_any_behind(&mut self) -> bool {
        while let Some((&group, _)) = self.formats.unchecked.first_key_value() {
            self.is_behind(group);
        }
        !self.formats.behind.is_empty()
    }

    /// Whether a broker that is behind may have given `excuse` for history that it cannot decode. It then
    /// counts for nothing, and a member is asked. Such a broker also shows an upgraded group as behind.
    pub(super) fn doubts_older_broker(
        &mut self,
        number: u64,
        broker: PeerId,
        excuse: Excuse,
    ) -> bool {
        let Some(job) = self.jobs.table.get(&number) else { return false };
        let (group, own) = (job.group, self.pool.seat_of(broker).group());
        let may_be_blind = matches!(job.work, Work::Fetch(..))
            && matches!(excuse, Excuse::NoSuchHistory | Excuse::Rejected(Reason::Overloaded))
            && own != group
            && job.attempts.last().is_some_and(|last| last.peer == broker && last.excuse.is_none());
        if !may_be_blind || !self.is_any_behind() || !self.is_behind(own) {
            return false;
        }
        let member = self.untried_member(number);
        if member.is_none() && !self.formats.upgraded.contains(&group) {
            return false;
        }
        let last = self.jobs.table.get_mut(&number).and_then(|job| job.attempts.last_mut());
        last.into_iter().for_each(|last| last.excuse = Some(Excuse::Misfit));
        member.into_iter().for_each(|member| self.resend_to(number, member));
        true
    }

    /// A member of the job's own group, to stand in for a broker that is behind.
    fn untried_member(&self, number: u64) -> Option<PeerId> {
        let job = &self.jobs.table[&number];
        Seat::ALL.into_iter().map(|seat| PeerId::new(job.group, seat)).find(|peer| {
            self.pool.may_reach(*peer, self.now.monotonic)
                && job.attempts.iter().all(|attempt| attempt.peer != *peer)
        })
    }
}
