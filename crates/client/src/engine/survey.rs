//! Asks other groups who a group's members are, before believing that group (T3).
//!
//! Keys that were retired while this client was away can still sign, and would not mention it. So
//! answers are read only under a lease, which over half of the groups give by certifying the handovers
//! that they have pinned. A client at work renews it long before it ends, and so never waits for it.

use super::Core;
use super::jobs::{Purpose, Work};
use super::pace::{MS, SECOND};
use crate::Proven;
use harbourline_types::io::Now;
use harbourline_types::{
    ActionId, BrokerMessage, Digest, GroupId, Handover, Kinship, Micros, Millis, PeerId, Query,
    Reading, Reason, Record, Roster, Seat, SignedHeader, Warrant, codec, lineage_digest,
};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A few more groups are asked than must answer: this many, and one for each so many that must.
const SPARES: usize = 2;
const SPARE_FOR_EACH: usize = 8;
/// While answers are lacking, the client asks every silent group after each gap, and dials a member of
/// one, since its brokers may be the retired keys themselves. After the first few the gaps are longer.
const VISITS: usize = 10;
const VISIT_GAP: Micros = 200 * MS;
const GAP_WHILE_WAITING: Micros = SECOND;
const GAP_UNDER_LEASE: Micros = 10 * SECOND;
/// Messages that may wait for the survey, and their encoded bytes. Others are dropped, and their jobs
/// are sent again.
const MOST_HELD: usize = 4096;
const MOST_HELD_BYTES: usize = 64 << 20;
const MOST_RUMOURS: usize = 256;

#[derive(Default)]
pub struct Survey {
    round: Option<Round>,
    /// What no witness can overrule: the roster on disk, or as the last round left it.
    pub settled: Roster,
    /// When the round began that last confirmed the roster, by the wall clock.
    pub confirmed_at: Option<Millis>,
    /// The same by the monotonic clock, if that was in this run. Only the wall clock runs during a
    /// suspend, and only this one is never set back.
    pub confirmed_since: Option<Micros>,
    /// The groups that answered in that round, unless a caller has asked for a new one.
    witnesses: Option<Vec<GroupId>>,
    is_wanted: bool,
    held: Vec<(PeerId, BrokerMessage)>,
    held_bytes: usize,
    /// See [`Core::rumour`]. The newest is first.
    rumours: VecDeque<((GroupId, Query), Reading)>,
}

struct Round {
    began: Now,
    /// The job that asks each group that has yet to answer, and the lineages that it has shown.
    asking: BTreeMap<GroupId, (u64, Vec<Digest>)>,
    /// The header under which each of the others has answered.
    heard: BTreeMap<GroupId, Arc<SignedHeader>>,
    visits: usize,
    /// Set while some broker is ready.
    visit_at: Option<Micros>,
}

impl Survey {
    pub fn next_wake(&self) -> Option<Micros> {
        self.round.as_ref()?.visit_at
    }

    fn age(&self, now: Now) -> Millis {
        let by_wall = self.confirmed_at.and_then(|at| now.wall.checked_sub(at));
        match self.confirmed_since {
            Some(since) => by_wall.unwrap_or(0).max(now.monotonic.saturating_sub(since) / MS),
            None => by_wall.unwrap_or(Millis::MAX),
        }
    }
}

impl Core {
    /// The groups that have last confirmed this client's roster; `None` until some have in this run.
    pub fn witnesses(&self) -> Option<&[GroupId]> {
        self.survey.witnesses.as_deref().filter(|_| !self.is_surveying())
    }

    /// Asks the groups now, however young the lease is.
    pub fn survey_afresh(&mut self) {
        (self.survey.witnesses, self.survey.is_wanted) = (None, true);
    }

    /// Whether `group` may be in reach, and seem silent only because there is no lease to read its
    /// answers under. A survey shows that of a founder. It does not ask a newcomer.
    pub fn is_unconfirmed(&self, group: GroupId) -> bool {
        let is_heard = |round: &Round| round.heard.contains_key(&group);
        let is_unasked = !self.genesis.is_founder(group) && self.has_broker();
        self.is_surveying() && (is_unasked || self.survey.round.as_ref().is_some_and(is_heard))
    }

    /// Whether answers wait because some groups answer, but too few to confirm who the members are.
    pub fn lacks_witnesses(&self) -> bool {
        self.is_surveying() && self.survey.round.as_ref().is_some_and(|it| !it.heard.is_empty())
    }

    pub(super) fn is_survey_stuck(&self) -> bool {
        self.is_surveying() && self.survey.round.as_ref().is_some_and(|it| it.visits > 0)
    }

    /// What a group has said of its listings or of a fate since the lease ran out. Its signers may be
    /// retired, so this is only for aiming a cancel, which a wrong market cannot turn to harm.
    pub(crate) fn rumour(&self, asked: &(GroupId, Query)) -> Option<&Reading> {
        self.survey.rumours.iter().find(|it| it.0 == *asked).map(|it| &it.1)
    }

    fn note_rumour(&mut self, group: GroupId, record: &Record) {
        if let Record::Reading { query, reading, .. } | Record::Provisional { query, reading, .. } =
            record
            && matches!(**query, Query::Listings | Query::Fate(_))
        {
            let (asked, rumours) = ((group, Query::clone(query)), &mut self.survey.rumours);
            rumours.retain(|it| it.0 != asked);
            rumours.push_front((asked, reading.clone()));
            rumours.truncate(MOST_RUMOURS);
        }
    }

    /// Whether it has no lease, so that nothing but the survey's own answers may be believed.
    pub(super) fn is_surveying(&self) -> bool {
        self.survey.age(self.now) >= self.genesis.roster_lease()
    }

    /// Runs before the inbox is read, and keeps from it all that must wait.
    pub(super) fn tend_survey(&mut self) {
        self.begin_survey();
        if self.is_surveying() {
            std::mem::take(&mut self.inbox)
                .into_iter()
                .for_each(|(peer, message)| self.hold(peer, message));
        }
        self.begin_survey();
        self.press_silent_groups();
        if !self.is_surveying() && !self.survey.held.is_empty() {
            self.inbox.splice(..0, self.survey.held.drain(..));
            self.survey.held_bytes = 0;
        }
    }

    fn press_silent_groups(&mut self) {
        let has_broker = self.pool.iter().any(|(_, broker)| broker.is_ready());
        let (now, is_waiting) = (self.now.monotonic, self.is_surveying());
        let Some(round) = &mut self.survey.round else { return };
        let gap = match is_waiting {
            _ if round.visits < VISITS => VISIT_GAP,
            true => GAP_WHILE_WAITING,
            false => GAP_UNDER_LEASE.min(self.genesis.roster_renewal() * MS),
        };
        round.visit_at = has_broker.then(|| round.visit_at.unwrap_or(Micros::MAX).min(now + gap));
        if round.visit_at.is_none_or(|at| at > now) {
            return;
        }
        if is_waiting && round.visits == VISITS && !round.heard.is_empty() {
            tracing::warn!("members unconfirmed: no more than half of the groups answer");
        }
        let silent = round.asking.len().max(1);
        if let Some(group) = round.asking.keys().nth(round.visits % silent) {
            self.pool.visit(PeerId::new(*group, Seat::wrapping(round.visits / silent)), now);
        }
        (round.visits, round.visit_at) = (round.visits + 1, Some(now + gap));
        self.ask_witnesses(self.genesis.founders());
    }

    /// Takes from a message only what the survey needs, and keeps the rest for later.
    fn hold(&mut self, peer: PeerId, message: BrokerMessage) {
        match &message {
            BrokerMessage::Lineage(lineage) if self.learn_lineage(lineage) => return,
            // They are checked, and used, only once the survey has ended.
            BrokerMessage::Locks(all) => return self.offer_locks(peer, all.clone()),
            BrokerMessage::Extracts(extracts) => {
                let mut deliveries = self.verify(vec![(peer, None, extracts.clone())]);
                self.drop_unwarranted(&mut deliveries);
                for proven in deliveries.iter().flat_map(|delivery| &delivery.extracts) {
                    for (at, record) in proven.records() {
                        self.note_rumour(at.group, record);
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

    fn begin_survey(&mut self) {
        let Survey { round, confirmed_at, is_wanted, held, .. } = &self.survey;
        let is_at_work = confirmed_at.is_none() || self.jobs.len() + self.actions.len() > 0;
        let has_news = |it: &BrokerMessage| matches!(it, BrokerMessage::Extracts(_));
        let is_needed = || is_at_work || self.inbox.iter().chain(held).any(|(_, it)| has_news(it));
        let is_due = self.survey.age(self.now) >= self.genesis.roster_renewal();
        if round.is_some() || !(*is_wanted || is_due && is_needed()) {
            return;
        }
        let (asking, heard) = Default::default();
        self.survey.round =
            Some(Round { began: self.now, asking, heard, visits: 0, visit_at: None });
        self.survey.is_wanted = false;
        let (groups, needed) = (self.genesis.assets.len(), self.genesis.confirming_groups());
        let first = self.random.number() as usize % groups;
        let all = (first..first + groups).map(|group| GroupId((group % groups) as u16));
        self.ask_witnesses(all.take(needed + SPARES + needed / SPARE_FOR_EACH));
    }

    /// Asks those of `groups` that have not answered, and have no question on its way.
    fn ask_witnesses(&mut self, groups: impl Iterator<Item = GroupId>) {
        let Some(mut round) = self.survey.round.take() else { return };
        for group in groups.filter(|group| !round.heard.contains_key(group)) {
            if round.asking.get(&group).is_none_or(|(job, _)| !self.jobs.table.contains_key(job)) {
                round.asking.insert(group, (self.ask_witness(group, &[]), Vec::new()));
            }
        }
        self.survey.round = Some(round);
    }

    fn ask_witness(&mut self, group: GroupId, shown: &[Digest]) -> u64 {
        let known = self.roster.lineages().map(lineage_digest).chain(shown.iter().copied());
        self.ask(group, Query::Handovers(known.collect()), Purpose::Survey, None).0
    }

    /// A reading may have been cut short, so a witness that had news is asked again.
    pub(super) fn take_testimony(&mut self, group: GroupId, reading: &Reading, proof: &Proven) {
        let asked = self.survey.round.as_mut().and_then(|round| round.asking.remove(&group));
        let Some((_, mut shown)) = asked else { return };
        let lineages = if let Reading::Handovers(all) = reading { &all[..] } else { &[] };
        lineages.iter().for_each(|lineage| self.take_pinned(lineage));
        shown.extend(lineages.iter().map(|lineage| lineage_digest(lineage)));
        let has_more = !lineages.is_empty() && shown.len() < self.genesis.most_groups();
        let again = has_more.then(|| self.ask_witness(group, &shown));
        let Some(round) = &mut self.survey.round else { return };
        match again {
            Some(job) => drop(round.asking.insert(group, (job, shown))),
            None => drop(round.heard.insert(group, proof.extract().header.clone())),
        }
        // What one group has pinned may show that retired keys have answered for another.
        round.heard.retain(|_, it| self.roster.warrant(&self.genesis, it) == Warrant::Present);
        if round.heard.len() >= self.genesis.confirming_groups() {
            self.renew_lease();
        }
    }

    fn renew_lease(&mut self) {
        let Some(Round { began, asking, heard, .. }) = self.survey.round.take() else { return };
        asking.values().for_each(|(job, _)| drop(self.jobs.remove(*job)));
        let survey = &mut self.survey;
        survey.rumours.clear();
        (survey.confirmed_at, survey.confirmed_since) = (Some(began.wall), Some(began.monotonic));
        survey.witnesses = (!survey.is_wanted).then(|| heard.into_keys().collect());
        (survey.settled, self.roster_has_news) = (self.roster.clone(), true);
        // A round that has taken very long gives no lease, and the next must start at once.
        self.survey.is_wanted |= self.is_surveying();
        self.resend_those_without_locks();
    }

    /// What another group has pinned overrules what a mere broker has just said.
    pub(super) fn take_pinned(&mut self, lineage: &[Handover]) {
        let kinship = self.survey.settled.learn(&mut self.verifier, lineage);
        if kinship == Some(Kinship::Later) && self.roster.kinship(lineage) != Kinship::Known {
            self.adopt(lineage);
            self.roster_has_news = true;
        }
    }
}
