//! Learns of the groups that have joined since the founding (L7).
//!
//! It believes in one once over half of the founding groups certify the same. Those include one that
//! has pinned its handovers, so the roster's lease covers it from the start.

use super::pace::{MS, SECOND};
use super::{Core, jobs::Purpose};
use crate::Proven;
use harbourline_types::{
    BrokerMessage, Charter, Extract, GroupId, Joined, Micros, Query, Reading, group_of,
};
use std::collections::BTreeMap;

/// How long the founding groups have to answer.
const ANSWERS_WITHIN: Micros = 5 * SECOND;
/// A broker may hear of a group before most founders have admitted it, or may lie. So a hint starts
/// inquiries, ever further apart, until this many have been answered.
const TRIES_FOR_A_HINT: u32 = 6;
const FIRST_PAUSE: Micros = 100 * MS;
const LONGEST_PAUSE: Micros = 10 * SECOND;

#[derive(Default)]
pub struct Newcomers {
    /// Those whose records are read. Other clients may share the genesis, and have learnt of more.
    known: Vec<GroupId>,
    inquiry: Option<Inquiry>,
    /// How many inquiries have ended, and the last that found nothing left to learn.
    ended: u64,
    complete: u64,
    is_wanted: bool,
    tries_left: u32,
    pause: Micros,
    next_try: Micros,
}

struct Inquiry {
    until: Micros,
    jobs: Vec<u64>,
    heard: BTreeMap<GroupId, (Option<Box<Joined>>, Extract)>,
}

impl Newcomers {
    pub fn next_wake(&self) -> Option<Micros> {
        let next = self.is_wanted.then_some(0).or((self.tries_left > 0).then_some(self.next_try));
        self.inquiry.as_ref().map(|it| it.until).or(next)
    }
}

impl Core {
    /// Has the founding groups asked which groups have joined. Gives the inquiry's number.
    pub fn look_for_newcomers(&mut self) -> u64 {
        self.newcomers.is_wanted = true;
        self.newcomers.ended + 1 + u64::from(self.newcomers.inquiry.is_some())
    }

    /// Whether enough groups answered that inquiry; `None` until it has ended.
    pub fn has_found_newcomers(&self, inquiry: u64) -> Option<bool> {
        (self.newcomers.ended >= inquiry).then_some(self.newcomers.complete >= inquiry)
    }

    /// Whether a broker has spoken of a group that this client has yet to confirm.
    pub fn expects_newcomers(&self) -> bool {
        self.newcomers.tries_left > 0
    }

    /// For those that the caller or a stored roster has vouched for.
    pub(super) fn trust_known_newcomers(&mut self) {
        for newcomer in self.genesis.clone().newcomers() {
            self.trust_newcomer(newcomer.group);
        }
    }

    fn trust_newcomer(&mut self, group: GroupId) {
        if !self.newcomers.known.contains(&group) {
            self.newcomers.known.push(group);
            self.pool.add_group(group, &self.genesis[group].members);
        }
    }

    /// Takes what is about an unknown group out of `message`, as a hint. Returns whether to read the
    /// rest. A job whose answer is dropped is sent again.
    pub(super) fn sift_newcomers(&mut self, message: &mut BrokerMessage) -> bool {
        let knows = |group| self.genesis.is_founder(group) || self.newcomers.known.contains(&group);
        let is_known = |extract: &Extract| knows(extract.header.header.group);
        let (is_hint, stays) = match message {
            BrokerMessage::Newcomer(group) => (!self.has_charter(*group), false),
            BrokerMessage::Lineage(it) if group_of(it).is_some_and(|it| !knows(it)) => {
                (true, false)
            }
            BrokerMessage::Fetched { extracts, .. } if !extracts.iter().all(is_known) => {
                (true, false)
            }
            BrokerMessage::Extracts(extracts) if !extracts.iter().all(is_known) => {
                extracts.retain(is_known);
                (true, true)
            }
            _ => (false, true),
        };
        if is_hint {
            self.newcomers.tries_left = TRIES_FOR_A_HINT;
        }
        stays
    }

    fn has_charter(&self, group: GroupId) -> bool {
        self.newcomers.known.contains(&group) && self.genesis.charter(group).is_some()
    }

    pub(super) fn tend_newcomers(&mut self) {
        if self.newcomers.next_wake().is_none_or(|at| self.now.monotonic < at) {
            return;
        }
        if self.newcomers.inquiry.is_some() {
            self.end_inquiry(false);
        } else {
            self.newcomers.is_wanted = false;
            self.ask_for_next_newcomer();
        }
    }

    fn ask_for_next_newcomer(&mut self) {
        self.drop_questions();
        let known = Vec::from_iter(self.genesis.groups().filter(|it| self.has_charter(*it)));
        let founders = self.genesis.founders();
        let ask =
            |group| self.ask(group, Query::Newcomer(known.clone()), Purpose::Newcomer, None).0;
        let (jobs, until) = (founders.map(ask).collect(), self.now.monotonic + ANSWERS_WITHIN);
        self.newcomers.inquiry = Some(Inquiry { until, jobs, heard: BTreeMap::new() });
    }

    fn drop_questions(&mut self) {
        for job in self.newcomers.inquiry.take().into_iter().flat_map(|it| it.jobs) {
            self.jobs.remove(job);
        }
    }

    fn end_inquiry(&mut self, is_complete: bool) {
        self.drop_questions();
        let all = &mut self.newcomers;
        all.ended += 1;
        all.complete = if is_complete { all.ended } else { all.complete };
        all.tries_left = all.tries_left.saturating_sub(is_complete.into());
        all.pause = (all.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        all.next_try = self.now.monotonic + all.pause;
    }

    pub(super) fn hear_of_newcomer(&mut self, group: GroupId, reading: Reading, proof: &Proven) {
        let (Some(inquiry), Reading::Newcomer(told)) = (&mut self.newcomers.inquiry, reading)
        else {
            return;
        };
        let newcomer = told.as_ref().map(|it| it.newcomer.clone());
        inquiry.heard.insert(group, (told, proof.extract().clone()));
        let agrees =
            |told: &Option<Box<Joined>>| told.as_ref().map(|it| &it.newcomer) == newcomer.as_ref();
        let (told, mut readings): (Vec<_>, Vec<_>) =
            inquiry.heard.values().filter(|it| agrees(&it.0)).cloned().unzip();
        if readings.len() < self.genesis.confirming_groups() {
            if inquiry.heard.len() == inquiry.jobs.len() {
                self.end_inquiry(false);
            }
            return;
        }
        let Some(newcomer) = newcomer else { return self.end_inquiry(true) };
        readings.truncate(Charter::readings_needed(&self.genesis));
        let charter = Charter { newcomer, readings };
        if !self.genesis.learn_charter(&charter) {
            tracing::error!(
                symbol = charter.newcomer.asset.symbol,
                "the roster file has a group that never joined; delete it"
            );
            return self.end_inquiry(false);
        }
        self.trust_newcomer(charter.newcomer.group);
        told.iter().flatten().for_each(|it| self.take_pinned(&it.lineage));
        (self.roster_has_news, self.newcomers.pause) = (true, 0);
        self.newcomers.tries_left = self.newcomers.tries_left.min(1);
        self.ask_for_next_newcomer();
    }
}
