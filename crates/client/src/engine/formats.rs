//! Sends nothing to a group, or through a broker, whose format cannot decode it (V7).
//!
//! Such a broker would hang up, and lose the cancels in the same frame. Locks are signed for one
//! format, so those that brokers offer show each group's, and a broker has its own group's. A wrong
//! guess costs a refusal or a wait, and never a right answer.
//!
//! A request also stays in its account's history, which such a broker then cannot serve. So what is
//! optional is left off while any group is behind, and a fetch that one fails goes to a member.

use super::Core;
use super::jobs::{Body, Excuse, Purpose, Wait, Work};
use super::pace::{MS, SECOND};
use crate::{Outcome, Unserved};
use harbourline_types::{GroupId, Micros, PeerId, Reason, Rules, Seat, SignedLocks, SignedRequest};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// How long the brokers have to offer their locks, and how long their word of an old format is gone by.
const OFFERS_WITHIN: Micros = SECOND;
const OFFERS_LAST: Micros = 2 * SECOND;
const LOOK_EVERY: Micros = 2 * MS;

#[derive(Default)]
pub struct Formats {
    /// The groups that have signed locks in this program's format. There is no way back.
    upgraded: BTreeSet<GroupId>,
    /// Those whose last offers were of the format before, which may be out of date.
    behind: BTreeSet<GroupId>,
    unchecked: BTreeMap<GroupId, Vec<SignedLocks>>,
    /// The brokers that have yet to answer, and when the last was asked.
    awaited: BTreeSet<PeerId>,
    asked_at: Micros,
}

impl Formats {
    pub fn note_asked(&mut self, broker: PeerId, now: Micros) {
        self.awaited.insert(broker);
        self.asked_at = now;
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

    /// Whether brokers may be about to show that `groups` have upgraded. One alone may lie.
    fn awaits_offers(&mut self, groups: [GroupId; 2], is_any_behind: bool) -> bool {
        if is_any_behind && self.formats.asked_at + OFFERS_LAST <= self.now.monotonic {
            self.formats.awaited.clear();
            self.ask_brokers_anew();
        }
        let Formats { upgraded, awaited, asked_at, .. } = &self.formats;
        !groups.iter().all(|group| upgraded.contains(group))
            && !awaited.is_empty()
            && self.now.monotonic < asked_at + OFFERS_WITHIN
    }

    /// Whether the job must not go through `broker` now. It has then been ended, or waits.
    pub(super) fn is_too_new(&mut self, number: u64, broker: PeerId) -> bool {
        let job = &self.jobs.table[&number];
        let (group, is_unsent) = (job.group, job.sends == 0);
        let (rules, admit_by, is_only_marked) = match &job.work {
            Work::Request { body: Body::Plain(it) | Body::ToSeal(it), .. } => {
                (it.request.first_rules(), it.request.admit_by, !it.request.needs_newest_format())
            }
            Work::Read(read, _) => (read.query.first_rules(), u64::MAX, false),
            _ => return false,
        };
        if rules < Rules::NEWEST {
            return false;
        }
        let broker = self.pool.seat_of(broker);
        let (groups, is_any_behind) = ([group, broker.group()], self.is_any_behind());
        let is_barred = self.is_behind(group) || is_only_marked && is_any_behind;
        let are_behind = is_barred || self.is_behind(broker.group());
        let must_wait = self.awaits_offers(groups, is_any_behind);
        if !are_behind && !must_wait || are_behind && self.sign_for_previous_format(number, false) {
            return false;
        }
        if self.group_time(self.now, group) > admit_by {
            // What is left to send is a read of its fate.
            self.jobs.table.entry(number).and_modify(|job| job.sends = job.sends.max(1));
            return false;
        }
        let member = self.untried_member(number).filter(|_| !is_barred && !must_wait);
        if must_wait || member.is_some() {
            self.jobs.table.entry(number).and_modify(|job| job.insists_on = member);
            self.put_off(number, LOOK_EVERY);
        } else if is_unsent {
            return !self.refuse_what_is_too_new(number);
        } else {
            self.put_off(number, OFFERS_WITHIN);
        }
        true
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

    pub(super) fn put_off(&mut self, number: u64, wait: Micros) {
        let due = self.now.monotonic + wait;
        self.jobs.table.entry(number).and_modify(|job| job.wait = Wait::Until(due));
        self.jobs.timers.push(Reverse((due, number)));
    }

    /// Returns whether any of the job is left to send.
    fn refuse_what_is_too_new(&mut self, number: u64) -> bool {
        if self.sign_for_previous_format(number, true) {
            return true;
        }
        match self.jobs.remove(number).map(|job| job.work) {
            Some(Work::Request { open, .. }) => {
                open.into_iter().for_each(|id| self.finish(id, Outcome::NotUpgraded))
            }
            Some(Work::Read(_, Purpose::Caller(tag))) => {
                self.reply(number, tag, Err(Unserved::NotUpgraded))
            }
            _ => {}
        }
        false
    }

    /// Has the job's author sign it again, unless that would lose an action and it `may_refuse` none.
    fn sign_for_previous_format(&mut self, number: u64, may_refuse: bool) -> bool {
        let Some(job) = self.jobs.table.get_mut(&number) else { return false };
        let (
            Work::Request { body: Body::Plain(signed) | Body::ToSeal(signed), open, .. },
            Some(author),
        ) = (&mut job.work, &job.author)
        else {
            return false;
        };
        let older = signed.request.for_previous_format();
        let is_whole = older.actions.len() == signed.request.actions.len();
        let ids = Vec::from_iter(older.identified().map(|(id, _)| id));
        if !(is_whole || may_refuse && open.iter().any(|id| ids.contains(id))) {
            return false;
        }
        let signature = author.trader.key.sign_if_here(&older.message(self.genesis.id()));
        (*signed, job.first_seal) = (Arc::new(SignedRequest::new(older, signature)), None);
        for (position, id) in ids.iter().enumerate().filter(|(_, id)| open.contains(id)) {
            self.actions.entry(*id).and_modify(|it| it.sent_in(number, signed.clone(), position));
        }
        let refused = Vec::from_iter(open.extract_if(.., |id| !ids.contains(id)));
        refused.into_iter().for_each(|id| self.finish(id, Outcome::NotUpgraded));
        self.seek_signature(number);
        true
    }
}
