//! Asks other groups who a group's members are, before believing that group (T3).
//!
//! Keys that were retired while this client was away can still sign, and would not mention it. So
//! no answer is read until several groups have certified the handovers that they have pinned. If fewer
//! answer, the client goes on only with a roster that two groups have confirmed within a day.

use super::Core;
use super::jobs::{Purpose, Work};
use super::pace::{MS, SECOND};
use harbourline_types::{
    ActionId, BrokerMessage, CONFIRMING_GROUPS, Digest, GroupId, Handover, Kinship, Micros, Millis,
    PeerId, Query, ROSTER_TRUSTED_FOR, Reading, Reason, Record, Roster, Seat, codec,
    lineage_digest,
};
use std::collections::BTreeMap;

/// Groups that are asked, and how many of them must answer.
const ASKED: usize = 5;
const NEEDED: usize = 3;
/// The brokers may be the retired keys themselves. So while answers are lacking, the client dials
/// a member of a silent group after each gap. Groups that are out of reach cost all the gaps.
const VISITS: usize = 10;
const VISIT_GAP: Micros = 200 * MS;
/// A client at work asks again this often. After the longer time it believes nothing until it has.
const REFRESH_AFTER: Micros = 60 * SECOND;
const STALE_AFTER: Micros = 600 * SECOND;
/// A confirmation is stored again once it has moved on by this much.
const STORE_EVERY: Millis = 3_600_000;
/// Messages that may wait for the survey, and their encoded bytes. Others are dropped, and their jobs
/// are sent again.
const MOST_HELD: usize = 4096;
const MOST_HELD_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Survey {
    round: Option<Round>,
    /// When the last round ended, by both clocks, since only the wall clock runs during a suspend.
    ended: Option<(Micros, u64)>,
    /// The groups that have answered in the last round.
    heard: Vec<GroupId>,
    /// What no witness can overrule: the roster on disk, or as the last round left it.
    pub settled: Roster,
    /// When the roster was last confirmed, by the wall clock and to within `STORE_EVERY`.
    pub confirmed_at: Option<Millis>,
    held: Vec<(PeerId, BrokerMessage)>,
    held_bytes: usize,
}

struct Round {
    /// The job that asks each group that has yet to answer, and the lineages that it has shown.
    asking: BTreeMap<GroupId, (u64, Vec<Digest>)>,
    needed: usize,
    visits: usize,
    /// Set while some broker is ready.
    visit_at: Option<Micros>,
    holds_answers: bool,
}

impl Survey {
    pub fn next_wake(&self) -> Option<Micros> {
        self.round.as_ref()?.visit_at
    }
}

impl Core {
    /// The groups that last vouched for this client's roster; `None` until they have been asked.
    pub fn witnesses(&self) -> Option<&[GroupId]> {
        self.survey.ended.filter(|_| !self.is_surveying()).map(|_| &self.survey.heard[..])
    }

    /// Whether `group` has answered in the last survey, or the one under way.
    pub fn has_heard(&self, group: GroupId) -> bool {
        self.survey.heard.contains(&group)
    }

    /// Whether answers wait because no second group has confirmed who the members are.
    pub fn lacks_witnesses(&self) -> bool {
        self.is_surveying()
            && self.survey.heard.len() == 1
            && !self.is_confirmed_within(ROSTER_TRUSTED_FOR)
    }

    fn is_confirmed_within(&self, span: Millis) -> bool {
        self.survey.confirmed_at.is_some_and(|at| self.now.wall.abs_diff(at) < span)
    }

    /// Whether nothing but the survey's own answers may be believed yet.
    pub(super) fn is_surveying(&self) -> bool {
        self.survey.round.as_ref().is_some_and(|round| round.holds_answers)
    }

    /// Runs before the inbox is read, and keeps from it all that must wait.
    pub(super) fn tend_survey(&mut self) {
        if self.survey.round.is_none() {
            self.begin_survey();
        }
        if self.is_surveying() {
            std::mem::take(&mut self.inbox)
                .into_iter()
                .for_each(|(peer, message)| self.hold(peer, message));
        }
        let Some(round) = &mut self.survey.round else { return };
        let (now, has_broker) = (self.now.monotonic, self.pool.iter().any(|(_, b)| b.is_ready()));
        round.visit_at = has_broker.then(|| round.visit_at.unwrap_or(now + VISIT_GAP));
        if round.visit_at.is_some_and(|at| at <= now) {
            let silent = round.asking.len().max(1);
            if let Some(group) = round.asking.keys().nth(round.visits % silent) {
                self.pool.visit(PeerId::new(*group, Seat::wrapping(round.visits / silent)), now);
            }
            (round.visits, round.visit_at) = (round.visits + 1, Some(now + VISIT_GAP));
        }
        if round.needed == 0 || round.visits == VISITS {
            round.asking.values().for_each(|(job, _)| drop(self.jobs.remove(*job)));
            if self.survey.heard.len() < CONFIRMING_GROUPS.min(self.genesis.assets.len()) {
                if !self.is_confirmed_within(ROSTER_TRUSTED_FOR) {
                    return self.ask_witnesses(true);
                }
            } else if !self.is_confirmed_within(STORE_EVERY) {
                (self.survey.confirmed_at, self.roster_has_news) = (Some(self.now.wall), true);
            }
            (self.survey.round, self.survey.ended) = (None, Some((now, self.now.wall)));
            self.survey.settled = self.roster.clone();
            self.inbox.append(&mut self.survey.held);
            self.survey.held_bytes = 0;
            self.resend_those_without_locks();
        }
    }

    /// Takes from a message only what the survey needs, and keeps the rest for later.
    fn hold(&mut self, peer: PeerId, message: BrokerMessage) {
        match &message {
            BrokerMessage::Lineage(lineage) if self.learn_lineage(lineage) => return,
            // They are checked, and used, only once the survey has ended.
            BrokerMessage::Locks(all) => return self.offer_locks(all.clone()),
            BrokerMessage::Extracts(extracts) => {
                let mut deliveries = self.verify(vec![(peer, None, extracts.clone())]);
                self.drop_unwarranted(&mut deliveries);
                for proven in deliveries.iter().flat_map(|delivery| &delivery.extracts) {
                    for (at, record) in proven.records() {
                        if let Record::Reading { id, query, reading } = record
                            && matches!(**query, Query::Handovers(_))
                            && id.group == at.group
                            && self.is_survey(id)
                        {
                            self.read_reading(peer, *id, (query, reading), proven);
                        }
                    }
                }
            }
            BrokerMessage::Rejected { ids, reason } if *reason != Reason::OfferGone => {
                return self.rejected(peer, ids, *reason);
            }
            _ => {}
        }
        let bytes = self.survey.held_bytes + codec::size(&message);
        if self.survey.held.len() < MOST_HELD && bytes <= MOST_HELD_BYTES {
            self.survey.held_bytes = bytes;
            self.survey.held.push((peer, message));
        }
    }

    fn is_survey(&self, id: &ActionId) -> bool {
        let job = self.jobs.questions.get(id).and_then(|number| self.jobs.table.get(number));
        job.is_some_and(|job| matches!(job.work, Work::Read(_, Purpose::Survey)))
    }

    /// A client beside its own peer takes that peer's word.
    fn begin_survey(&mut self) {
        let age = self.survey.ended.map_or(Micros::MAX, |(monotonic, wall)| {
            let by_wall = self.now.wall.saturating_sub(wall).saturating_mul(1000);
            by_wall.max(self.now.monotonic - monotonic)
        });
        let is_at_work = self.survey.ended.is_none() || self.jobs.len() + self.actions.len() > 0;
        if age < REFRESH_AFTER || !is_at_work || self.config.local.is_some() {
            return;
        }
        self.survey.heard.clear();
        self.ask_witnesses(age >= STALE_AFTER);
    }

    /// Starts a round with groups that have not been heard. One that follows a round in vain needs
    /// only as many as confirm the roster.
    fn ask_witnesses(&mut self, holds_answers: bool) {
        let (groups, heard) = (self.genesis.assets.len(), self.survey.heard.clone());
        let (first, asked) = (self.random.number() as usize % groups, ASKED.min(groups));
        let needed = match self.survey.round {
            None => NEEDED.min(asked.saturating_sub(1).max(CONFIRMING_GROUPS)).min(asked),
            Some(_) => CONFIRMING_GROUPS.min(groups) - heard.len(),
        };
        let all = (first..first + groups).map(|group| GroupId((group % groups) as u16));
        let witnesses = all.filter(|group| !heard.contains(group)).take(asked);
        let asking = witnesses.map(|group| (group, (self.ask_witness(group, &[]), Vec::new())));
        let asking = asking.collect();
        let visit_at = self.survey.round.as_ref().and_then(|round| round.visit_at);
        self.survey.round = Some(Round { asking, needed, visits: 0, visit_at, holds_answers });
    }

    fn ask_witness(&mut self, group: GroupId, shown: &[Digest]) -> u64 {
        let known = self.roster.lineages().map(lineage_digest).chain(shown.iter().copied());
        self.ask(group, Query::Handovers(known.collect()), Purpose::Survey, None).0
    }

    /// A reading may have been cut short, so a witness that had news is asked again.
    pub(super) fn take_testimony(&mut self, group: GroupId, reading: &Reading) {
        let asked = self.survey.round.as_mut().and_then(|round| round.asking.remove(&group));
        let Some((_, mut shown)) = asked else { return };
        let lineages = if let Reading::Handovers(all) = reading { &all[..] } else { &[] };
        lineages.iter().for_each(|lineage| self.take_pinned(lineage));
        shown.extend(lineages.iter().map(|lineage| lineage_digest(lineage)));
        let has_more = !lineages.is_empty() && shown.len() < self.genesis.assets.len();
        let again = has_more.then(|| self.ask_witness(group, &shown));
        let Some(round) = &mut self.survey.round else { return };
        match again {
            Some(job) => drop(round.asking.insert(group, (job, shown))),
            None => {
                round.needed = round.needed.saturating_sub(1);
                self.survey.heard.push(group);
            }
        }
    }

    /// What another group has pinned overrules what a mere broker has just said.
    fn take_pinned(&mut self, lineage: &[Handover]) {
        let kinship = self.survey.settled.learn(&mut self.verifier, lineage);
        if kinship == Some(Kinship::Later) && self.roster.kinship(lineage) != Kinship::Known {
            self.adopt(lineage);
            self.roster_has_news = true;
        }
    }
}
