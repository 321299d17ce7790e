//! Certified records' way out, to whoever waits for them or subscribes to them.

use crate::broker::routes::Answer;
use crate::history::record_cache::{Keep, RecordCache, Source};
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::routing::watches::Askers;
use harbourline_replica::Certified;
use harbourline_types::{Extract, Feed, GroupId, Input, Micros, PeerId, Record, Topic, codec};
use std::sync::Arc;

/// How long a member may be behind and still pass on its commits.
const STALL: Micros = 1_000_000;

/// Whether a watch must outlast `answer`: a resting order may yet prove to be a taker, and anyone
/// can give a read the id of an action.
fn more_may_follow(answer: &Record) -> bool {
    match answer {
        Record::Escrowed(receipt) => receipt.offer.is_some(),
        Record::Completed(completed) => completed.resting > 0,
        Record::Skipped { .. } | Record::Reading { .. } | Record::Provisional { .. } => true,
        _ => false,
    }
}

fn lists_gone_offers(extract: &Extract) -> bool {
    extract.decoded().all(|(_, record)| matches!(record, Record::Gone(_)))
}

/// How much of `group`'s stream the signer of `extract` has applied.
fn acknowledged(extract: &Extract, group: GroupId) -> u64 {
    match extract.records.last().and_then(|(_, bytes)| codec::decode(bytes).ok()) {
        Some(Record::Sent(envelope)) if envelope.to == group => envelope.ack,
        _ => 0,
    }
}

impl Peer {
    /// Whether others may be waiting for this member's commits. After a stall they are: its routes
    /// are still open, and a commit passed over would leave a hole in each stream that it carries.
    fn has_news(&self) -> bool {
        self.replica.is_caught_up()
            || self.caught_up_at.is_some_and(|at| self.now.monotonic < at + STALL)
    }

    /// Handles a commit of this peer's own group.
    pub(crate) fn certified(&mut self, Certified { commit, records, inputs }: Certified) {
        let now = self.now.monotonic;
        self.learn_lineage(&commit.stored.header.lineage);
        if !self.has_news() {
            return;
        }
        let time = commit.stored.header.header.time;
        for (author, input) in inputs {
            if let Input::Stream(extract) = input {
                let from = extract.header.header.group;
                self.batching.count_extract();
                let acked = acknowledged(&extract, self.id.group());
                self.repeats.saw(&extract.header.header);
                self.streams.ordered(now, from, author, acked);
                if self.streams.was_passed_over(now, from, author, &self.health) {
                    self.detector.suspect(now, PeerId::new(from, self.id.seat()));
                }
                self.learn_lineage(&extract.header.lineage);
                self.cache.insert(time, Source::part(extract), Keep::ForAppeals);
            }
        }
        let source = Source::whole(commit);
        self.cache.insert(time, source.clone(), Keep::Briefly);
        self.tombstones.keep(now, None, &source, (0..).zip(&records));
        let envelopes = (0..).zip(&records).filter_map(|(index, record)| match record {
            Record::Sent(envelope) if envelope.to != self.id.group() => Some((index, envelope)),
            _ => None,
        });
        self.streams.certified(now, &source, envelopes, &self.health, &mut self.outbox.links);
        let cache = std::mem::take(&mut self.cache);
        for (index, record) in (0..).zip(&records) {
            self.deliver(&cache, (&source, index, record), self.id);
        }
        self.cache = cache;
    }

    /// Handles the extracts that another peer has passed on in one frame.
    pub(crate) fn extracts_arrived(&mut self, from: PeerId, extracts: Vec<Extract>) {
        let (now, sender) = (self.now.monotonic, Asker::Peer(from));
        // Few lists of gone offers are ever used, so they are checked then.
        let answers = || extracts.iter().filter(|extract| !lists_gone_offers(extract));
        if self.spot_checks.must_check(now, sender) && answers().next().is_some() {
            let valid = self.replica.verifier().all_valid(answers());
            self.spot_checks.checked(now, sender, valid);
            if !valid {
                self.counters.forged += 1;
                return self.forged_by(from);
            }
        }
        // All go on a cache first, since a record may refer to one that comes after it.
        let (mut cache, mut news) = (RecordCache::default(), Vec::new());
        for extract in extracts {
            self.learn_lineage(&extract.header.lineage);
            let group = extract.header.header.group;
            let in_its_name = [self.id.group(), group].contains(&from.group());
            let mut records: Vec<_> = extract.decoded().collect();
            let only_lists = records.iter().all(|(_, record)| matches!(record, Record::Gone(_)));
            if !(in_its_name || only_lists && self.relayed(group).group == from.group()) {
                records.clear();
            }
            let source = Source::part(extract);
            if !only_lists {
                cache.insert(self.replica.group_time(), source.clone(), Keep::Briefly);
            }
            news.push((source, records));
        }
        for (source, records) in &news {
            self.heard_of_gone(from, source, records);
            for (place, record) in records {
                self.deliver(&cache, (source, place.index, record), from);
            }
        }
    }

    /// Sends one record, which came from the peer `from`, to all who want it.
    fn deliver(&mut self, cache: &RecordCache, found: (&Arc<Source>, u32, &Record), from: PeerId) {
        let (source, index, record) = found;
        // What comes from another member of our group has reached its last hop.
        let onward = from == self.id || from.group() != self.id.group();
        let group = source.header().group;
        if let Record::Gone(_) = record {
            for asker in self.followers_of_gone(group, from) {
                let bundle = self.outbox.bundle(self.now.monotonic, asker, Priority::Idle);
                bundle.into_iter().for_each(|bundle| bundle.add(source, index));
            }
            return;
        }
        let waiting = self.waiting_for(group, record, from, onward);
        let priority = match record {
            Record::Escrowed(_) | Record::Closed(_) | Record::NothingToCancel { .. } => {
                Priority::Lazy
            }
            _ => Priority::Pressing,
        };
        let following = self.following(group, record);
        let waiting = waiting.into_iter().map(|asker| (asker, priority));
        for (asker, priority) in waiting.chain(following.into_iter().map(|a| (a, Priority::Lazy))) {
            if (onward || matches!(asker, Asker::Client(_)))
                && let Some(bundle) = self.outbox.bundle(self.now.monotonic, asker, priority)
            {
                cache.gather(source, index, record, bundle);
            }
        }
    }

    /// Those whose action `record` answers, or whose order is a taker in it.
    fn waiting_for(
        &mut self,
        group: GroupId,
        record: &Record,
        from: PeerId,
        onward: bool,
    ) -> Askers {
        if let Record::Filled(filled) = record {
            let takers = filled.terms.trades.iter().map(|trade| &trade.taker().order);
            let watches =
                takers.filter(|id| id.group == group).filter_map(|id| self.watches.askers(id));
            let mut askers: Askers = watches.flatten().copied().collect();
            askers.dedup();
            return askers;
        }
        let Some(id) = record.subject().filter(|id| id.group == group && record.is_answer()) else {
            return Askers::new();
        };
        let (answer, timer) = match record {
            Record::Completed(_) => (Answer::Fill, &mut self.stages.fill),
            Record::Reading { .. } | Record::Provisional { .. } => {
                (Answer::Reading, &mut self.stages.receipt)
            }
            _ => (Answer::Receipt, &mut self.stages.receipt),
        };
        if let Some(sent) = self.routes.answered(self.now.monotonic, &id, answer, from.seat()) {
            timer.record(sent, self.now.monotonic);
            if answer == Answer::Fill {
                self.batching.saw_fill(self.now.monotonic, self.now.monotonic - sent);
            }
        }
        let askers = if more_may_follow(record) || !onward || from.seat() != self.id.seat() {
            self.watches.askers(&id).cloned()
        } else {
            self.watches.remove(&id)
        };
        askers.unwrap_or_default()
    }

    /// Those who subscribe to a topic that `record` belongs to.
    fn following(&self, group: GroupId, record: &Record) -> Askers {
        let mut askers = Askers::new();
        let mut add = |feed| askers.extend(self.topics.subscribers(&Topic { group, feed }));
        if let Record::Depth(depth) = record {
            add(Feed::Market(depth.market));
        } else if self.topics.has_accounts() {
            record.for_each_account(|account| add(Feed::Account(*account)));
        }
        askers
    }
}
