//! From a broker's frames to verified records.

use super::Core;
use super::jobs::{Excuse, Purpose, Subject, Work};
use crate::{Event, Proven, Reply, Ticket, Unserved, reply_to};
use harbourline_types::{
    ActionId, BrokerMessage, Extract, Fate, GroupId, PeerId, Query, Reading, Reason, Record,
    RecordRef, Warrant, codec, io::Now,
};
use hashbrown::HashMap;
use std::sync::Arc;

/// The extracts of one frame that are looked at, so that no broker can make a turn long. It is far
/// more than a turn of a peer gives. A page that is cut is only shorter, and other answers are asked again.
const MOST_EXTRACTS: usize = 4096;

/// The records that have come in this turn and that others may reference.
#[derive(Default)]
pub struct AtHand(HashMap<RecordRef, Arc<Proven>>);

impl AtHand {
    pub fn get(&self, at: RecordRef) -> Option<Arc<Proven>> {
        self.0.get(&at).cloned()
    }
}

/// The verified extracts of one message.
pub struct Delivery {
    pub peer: PeerId,
    pub token: Option<u64>,
    pub extracts: Vec<Arc<Proven>>,
}

impl Core {
    /// Takes a frame from a broker. Its signatures are checked at the next poll.
    pub fn handle_frame(&mut self, now: Now, peer: PeerId, frame: &[u8]) {
        self.now = now;
        let Some(broker) = self.pool.get_mut(peer).filter(|b| b.is_connected()) else { return };
        broker.heard(now.monotonic);
        let Ok(messages) = codec::Frame::new(frame).only::<Vec<BrokerMessage>>() else {
            return self.caught_lying(peer);
        };
        let mut room = MOST_EXTRACTS;
        for mut message in messages {
            if let BrokerMessage::Extracts(extracts) | BrokerMessage::Fetched { extracts, .. } =
                &mut message
                && !extracts.is_empty()
            {
                if room == 0 {
                    continue;
                }
                extracts.truncate(room);
                room -= extracts.len();
            }
            if let (BrokerMessage::Extracts(_) | BrokerMessage::Fetched { .. }, Some(broker)) =
                (&message, self.pool.get_mut(peer))
            {
                broker.delivered(now.monotonic);
            }
            if !self.sift_newcomers(&mut message) {
                continue;
            }
            match message {
                BrokerMessage::Welcome { network, .. } if network != *self.genesis.id() => {
                    return self.caught_lying(peer);
                }
                BrokerMessage::Welcome { ready, peer: seat, .. } => {
                    if let Some(broker) = self.pool.get_mut(peer) {
                        broker.claimed_seat = self.config.by_url.is_some().then_some(seat);
                    }
                    self.pool.end_timing(peer, now.monotonic);
                    self.welcomed(peer, ready);
                }
                BrokerMessage::Goodbye(_) => return self.pool.hang_up(peer, now.monotonic),
                BrokerMessage::Crowded(mut groups) => {
                    groups.truncate(self.clocks.len());
                    groups.retain(|group| self.genesis.asset(*group).is_some());
                    if let Some(broker) = self.pool.get_mut(peer) {
                        broker.crowded = groups;
                    }
                }
                message => self.inbox.push((peer, message)),
            }
        }
    }

    fn welcomed(&mut self, peer: PeerId, ready: bool) {
        if let Some(broker) = self.pool.get_mut(peer) {
            let was_ready = broker.is_ready();
            broker.welcomed(ready);
            match (was_ready, ready) {
                (true, false) => self.pool.deserted.push(peer),
                (false, true) => std::mem::take(&mut self.jobs.spurned)
                    .into_iter()
                    .for_each(|job| self.resend(job)),
                _ => {}
            }
        }
    }

    /// Hanging up also keeps a forger from spoiling the next batch of signatures.
    pub(super) fn caught_lying(&mut self, peer: PeerId) {
        tracing::warn!(%peer, "a broker sent something that does not verify");
        self.pool.strike(peer, self.now.monotonic, self.now.monotonic);
        self.pool.hang_up(peer, self.now.monotonic);
    }

    pub(super) fn read_inbox(&mut self) {
        let (mut parcels, mut rejections, mut unserved) = (Vec::new(), Vec::new(), Vec::new());
        for (peer, message) in std::mem::take(&mut self.inbox) {
            match message {
                BrokerMessage::Extracts(extracts) => parcels.push((peer, None, extracts)),
                BrokerMessage::Fetched { token, extracts } => {
                    parcels.push((peer, Some(token), extracts))
                }
                BrokerMessage::Rejected { ids, reason } => rejections.push((peer, ids, reason)),
                BrokerMessage::Opened { name, request } => self.seal_opened(name, &request),
                BrokerMessage::Locks(all) => self.offer_locks(peer, all),
                BrokerMessage::Room { token, refusal } => self.room_answered(peer, token, refusal),
                BrokerMessage::Busy { token } => {
                    unserved.push((peer, token, Excuse::Rejected(Reason::Overloaded)))
                }
                BrokerMessage::Denied { token, reason } => {
                    unserved.push((peer, token, Excuse::Rejected(reason)))
                }
                BrokerMessage::Away { token } => unserved.push((peer, token, Excuse::Away)),
                BrokerMessage::Expiry { topic, key, ends } => {
                    self.note_expiry(peer, topic, key, ends)
                }
                BrokerMessage::Lineage(lineage) if self.learn_lineage(&lineage) => {}
                BrokerMessage::Lineage(_) => self.caught_lying(peer),
                BrokerMessage::Welcome { .. }
                | BrokerMessage::Goodbye(_)
                | BrokerMessage::Newcomer(_)
                | BrokerMessage::Crowded(_)
                | BrokerMessage::Status(_) => {}
            }
        }
        let mut deliveries = self.verify(parcels);
        self.drop_unwarranted(&mut deliveries);
        self.await_vouching(&mut deliveries);
        let mut at_hand = AtHand::default();
        for proven in deliveries.iter().flat_map(|delivery| &delivery.extracts) {
            let signed = &proven.extract().header;
            self.clocks[signed.header.group.index()]
                .reached(signed.header.time, self.now.monotonic);
            self.note_seen(proven);
            self.gone.learn(self.now.monotonic, proven);
            at_hand.0.extend(proven.records().iter().map(|(at, _)| (*at, proven.clone())));
        }
        let first_new = self.jobs.next_number();
        for delivery in &deliveries {
            delivery
                .extracts
                .iter()
                .for_each(|proven| self.read_records(delivery.peer, proven, &at_hand));
            match delivery.token {
                Some(token) => self.fetched(delivery, token, &at_hand),
                None => delivery
                    .extracts
                    .iter()
                    .for_each(|proven| self.read_news(delivery.peer, proven, &at_hand)),
            }
        }
        self.merge_fetches(first_new);
        for (peer, mut ids, reason) in rejections {
            ids.retain(|id| reason != Reason::OfferGone || !self.learn_gone(peer, *id));
            self.rejected(peer, &ids, reason);
        }
        for (peer, token, excuse) in unserved {
            if self.jobs.table.get(&token).is_some_and(|job| matches!(job.work, Work::Fetch(..))) {
                self.excused(token, peer, excuse);
                self.search_denied(token);
            }
        }
    }

    /// Checks the whole turn in one batch, and message by message only if that fails. A broker's
    /// first forgery ends the checking of what it has sent.
    pub(super) fn verify(
        &mut self,
        parcels: Vec<(PeerId, Option<u64>, Vec<Extract>)>,
    ) -> Vec<Delivery> {
        let shapes: Vec<_> =
            parcels.iter().map(|(peer, token, all)| (*peer, *token, all.len())).collect();
        let extracts = parcels.into_iter().flat_map(|(.., extracts)| extracts).collect();
        let (mut all, network) = (
            self.verifier.verify_all(extracts).map(Vec::into_iter).map_err(Vec::into_iter),
            *self.genesis.id(),
        );
        let (mut deliveries, mut forgers) = (Vec::with_capacity(shapes.len()), Vec::new());
        for (peer, token, count) in shapes {
            let valid = match &mut all {
                Ok(valid) => Some(valid.take(count).collect()),
                Err(unchecked) => Some(unchecked.take(count).collect())
                    .filter(|_| !forgers.contains(&peer))
                    .and_then(|own| self.verifier.verify_all(own).ok()),
            };
            match valid {
                Some(valid) => {
                    let extracts =
                        Vec::into_iter(valid).map(|it| Proven::new(it, &network)).collect();
                    deliveries.push(Delivery { peer, token, extracts });
                }
                None if forgers.contains(&peer) => {}
                None => forgers.push(peer),
            }
        }
        for peer in forgers {
            self.caught_lying(peer);
            self.pool.shun(peer);
        }
        deliveries
    }

    /// Only present members can say what is so now (T2). Fetched history may yet be vouched for.
    pub(super) fn drop_unwarranted(&mut self, deliveries: &mut [Delivery]) {
        for proven in deliveries.iter().flat_map(|delivery| &delivery.extracts) {
            self.learn_lineage(&proven.extract().header.lineage);
        }
        for delivery in deliveries.iter_mut().filter(|delivery| delivery.token.is_none()) {
            delivery.extracts.retain(|proven| {
                self.roster.warrant(&self.genesis, &proven.extract().header) == Warrant::Present
            });
        }
    }

    /// Acts on the records that answer something.
    fn read_records(&mut self, peer: PeerId, proven: &Arc<Proven>, at_hand: &AtHand) {
        for (at, record) in proven.records() {
            // Only the group that admits an action can speak of it.
            let Some(id) = record.subject().filter(|id| id.group == at.group) else { continue };
            match record {
                Record::Reading { query, reading, .. }
                | Record::Provisional { query, reading, .. } => {
                    if let (Query::Fate(action), Reading::Fate(fate)) = (&**query, reading)
                        && action.group == at.group
                    {
                        self.learn_fate(peer, *action, (fate, proven), at_hand);
                    }
                    self.read_reading(peer, id, (query, reading), proven);
                }
                Record::Skipped { fate, .. } => self.learn_fate(peer, id, (fate, proven), at_hand),
                Record::NothingToCancel { owner, order, fate, .. } if order.group == at.group => {
                    if *fate == Fate::NotYet {
                        self.learn_barred((id, *order), owner, proven);
                    } else if self.actions.get(&id).is_some_and(|cancel| cancel.bars.is_some()) {
                        self.learn_fate(peer, *order, (fate, proven), at_hand);
                    }
                    self.learn_answer(peer, id, *at, at_hand);
                }
                _ if record.is_answer() => self.learn_answer(peer, id, *at, at_hand),
                _ => continue,
            }
            if !self.jobs.debts.is_empty() && record.is_answer() {
                self.jobs.debts.remove(&(peer, Subject::Action(id)));
            }
        }
    }

    pub(super) fn read_reading(
        &mut self,
        peer: PeerId,
        id: ActionId,
        (query, reading): (&Query, &Reading),
        proven: &Arc<Proven>,
    ) {
        let Some(&number) = self.jobs.questions.get(&id) else { return };
        // Reads are unsigned, so a broker could put our id on another question.
        let purpose = match (&self.jobs.table[&number].work, reading) {
            (Work::Match(hint, purpose), Reading::Match { .. }) if matches!(query, Query::Book { market, .. } if *market == hint.market) => {
                *purpose
            }
            (Work::Read(..), Reading::Match { .. }) => return,
            (Work::Read(read, purpose), _) if read.query == *query => *purpose,
            _ => return,
        };
        if let Some(job) = self.answered(number, peer, Subject::Action(id)) {
            // Its signers may yet prove to be retired.
            if purpose != Purpose::Survey {
                self.clocks[id.group.index()].answered(
                    proven.header().time,
                    job.first_sent,
                    self.now,
                );
            }
            if let Reading::Listings(all) = reading {
                all.iter().for_each(|it| self.genesis.learn_listing(id.group, *it));
            }
            let reply = Reply::Reading(reading.clone(), proven.clone());
            self.deliver((number, id.group), purpose, reply, peer, &AtHand::default());
        }
    }

    fn fetched(&mut self, delivery: &Delivery, token: u64, at_hand: &AtHand) {
        let peer = delivery.peer;
        let Some(Work::Fetch(fetch, purpose)) = self.jobs.table.get(&token).map(|job| &job.work)
        else {
            if !delivery.extracts.is_empty() {
                self.jobs.debts.remove(&(peer, Subject::Token(token)));
            }
            return;
        };
        let (group, purpose) = (fetch.group, *purpose);
        // A group that has granted a late fill may have yet to settle it.
        let is_early = |reply: &Reply| match (purpose, reply) {
            (Purpose::LateFill(_), Reply::Commits(found)) => !found
                .iter()
                .flat_map(|it| it.records())
                .any(|(_, it)| matches!(it, Record::Filled(_))),
            _ => false,
        };
        match reply_to(fetch, &delivery.extracts).filter(|reply| !is_early(reply)) {
            Some(reply) => {
                for part in self.jobs.take_merged(token) {
                    self.deliver((token, group), part, reply.clone(), peer, at_hand);
                }
                self.answered(token, peer, Subject::Token(token));
                self.deliver((token, group), purpose, reply, peer, at_hand);
            }
            None if delivery.extracts.is_empty() => {
                self.excused(token, peer, Excuse::NoSuchHistory);
                self.search_denied(token);
            }
            None => self.excused(token, peer, Excuse::Misfit),
        }
    }

    fn deliver(
        &mut self,
        (number, group): (u64, GroupId),
        purpose: Purpose,
        reply: Reply,
        peer: PeerId,
        at_hand: &AtHand,
    ) {
        match (purpose, reply) {
            (Purpose::Caller(tag), reply) => self.reply(number, tag, Ok(reply)),
            (Purpose::Clock, _) => drop(self.jobs.syncing.remove(&group)),
            (Purpose::Answer(id), Reply::Records(proven)) => {
                self.back_answer(peer, id, Some(proven), at_hand)
            }
            (Purpose::LateFill(late), Reply::Records(proven)) => {
                self.back_fill(peer, late, vec![proven], at_hand)
            }
            (Purpose::LateFill(late), Reply::Commits(found)) => {
                self.back_fill(peer, late, found, at_hand)
            }
            (Purpose::Trace(id), Reply::Commits(page)) => {
                let next = page.last().and_then(|last| last.header().height.checked_add(1));
                next.into_iter().for_each(|height| self.trace_from(id, height))
            }
            (Purpose::Search(by), reply) => self.search_on((by, group), reply),
            (Purpose::Locks, Reply::Reading(reading, _)) => self.take_locks(group, reading),
            (Purpose::Survey, Reply::Reading(it, proof)) => self.take_testimony(group, &it, &proof),
            (Purpose::Newcomer, Reply::Reading(it, proof)) => {
                self.hear_of_newcomer(group, it, &proof)
            }
            (Purpose::Vouch(height), Reply::Reading(reading, _)) => {
                self.take_voucher((group, height), &reading);
                self.vouching.has_news = true;
            }
            (
                Purpose::Answer(_)
                | Purpose::LateFill(_)
                | Purpose::Locks
                | Purpose::Merged
                | Purpose::Newcomer
                | Purpose::Trace(_)
                | Purpose::Survey
                | Purpose::Vouch(_),
                _,
            ) => {}
        }
    }

    pub(super) fn reply(&mut self, number: u64, tag: u64, result: Result<Reply, Unserved>) {
        self.events.push(Event::Reply { ticket: Ticket(number), tag, result });
    }

    /// Acts on the records that nobody asked for.
    fn read_news(&mut self, peer: PeerId, proven: &Arc<Proven>, at_hand: &AtHand) {
        for (at, record) in proven.records() {
            match record {
                Record::Filled(filled) => self.note_fill(peer, *at, filled, proven, at_hand),
                _ => self.feed(at.group, record, proven),
            }
        }
    }

    pub(super) fn rejected(&mut self, peer: PeerId, ids: &[ActionId], reason: Reason) {
        if reason == Reason::CatchingUp {
            self.welcomed(peer, false);
        }
        let seals = ids.first().into_iter().flat_map(|first| self.jobs.seals_listing(*first));
        for number in seals.collect::<Vec<_>>() {
            self.excused(number, peer, Excuse::Rejected(reason));
        }
        for id in ids {
            let action = self.actions.get(id).and_then(|action| action.job());
            if let Some(number) = action.or_else(|| self.jobs.questions.get(id).copied()) {
                self.excused(number, peer, Excuse::Rejected(reason));
            }
        }
    }
}
