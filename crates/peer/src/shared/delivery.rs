//! Certified records' way out, to whoever waits for them or subscribes to them.

use super::Shared;
use crate::context::Context;
use crate::history::record_cache::RecordCache;
use crate::outbox::Asker;
use crate::outbox::bundle::Source;
use crate::outbox::links::Priority;
use crate::routing::pairing::serves_from_commits;
use crate::routing::watches::{Askers, of_read};
use harbourline_types::{Account, Feed, GroupId, Header, PeerId, Query, Record, Topic};
use std::sync::Arc;

/// Whether a watch must outlast `answer`: a resting order may yet prove to be a taker, and two
/// askers can give different reads one id.
fn more_may_follow(answer: &Record) -> bool {
    match answer {
        Record::Escrowed(receipt) => receipt.offer.is_some(),
        Record::Completed(completed) => completed.resting > 0,
        Record::Skipped { .. } | Record::Reading { .. } | Record::Provisional { .. } => true,
        _ => false,
    }
}

impl Shared {
    /// Sends one record, which came from the peer `from`, to all who want it.
    pub fn deliver(
        &mut self,
        cx: &mut Context,
        cache: &RecordCache,
        found: (&Arc<Source>, u32, &Record),
        from: PeerId,
    ) {
        let (source, index, record) = found;
        // What comes from another member of our group has reached its last hop.
        let onward = from == cx.id || from.group() != cx.group();
        let group = source.header().group;
        if let Record::Gone(_) = record {
            for asker in self.feeds.followers_of_gone(group, from) {
                let bundle = cx.outbox.bundle(cx.now.monotonic, asker, Priority::Idle);
                bundle.into_iter().for_each(|bundle| bundle.add(source, index));
            }
            return;
        }
        let waiting = self.waiting_for(cx, (group, record), from, onward);
        let priority = match record {
            Record::Escrowed(_) | Record::Closed(_) | Record::NothingToCancel { .. } => {
                Priority::Lazy
            }
            _ => Priority::Pressing,
        };
        let following = self.following(cx, source, record, (from, &waiting));
        let waiting = waiting.into_iter().map(|asker| (asker, priority));
        for (asker, priority) in waiting.chain(following.into_iter().map(|a| (a, Priority::Lazy))) {
            if (onward || matches!(asker, Asker::Client(_)))
                && let Some(bundle) = cx.outbox.bundle(cx.now.monotonic, asker, priority)
            {
                cache.gather(source, index, record, bundle);
            }
        }
    }

    /// Those whose action `record` answers, or whose order is a taker in it.
    fn waiting_for(
        &mut self,
        cx: &Context,
        (group, record): (GroupId, &Record),
        from: PeerId,
        may_be_last: bool,
    ) -> Askers {
        if let Record::Filled(filled) = record {
            let takers = filled.terms.trades.iter().map(|trade| &trade.taker().order);
            let watches = takers
                .filter(|id| id.group == group)
                .filter_map(|id| self.routing.watches.askers(id));
            let mut askers: Askers = watches.flatten().copied().collect();
            askers.dedup();
            return askers;
        }
        let Some(id) = record.subject().filter(|id| id.group == group && record.is_answer()) else {
            return Askers::new();
        };
        let id = if record.reading().is_some() { of_read(&id) } else { id };
        let askers = if more_may_follow(record) || !may_be_last || from.seat() != cx.id.seat() {
            self.routing.watches.askers(&id).cloned()
        } else {
            self.routing.watches.remove(&id)
        };
        askers.unwrap_or_default()
    }

    /// Those who subscribe to a topic that `record` belongs to. It came from `from`, and
    /// answers those `waiting`.
    fn following(
        &mut self,
        cx: &Context,
        source: &Source,
        record: &Record,
        (from, waiting): (PeerId, &Askers),
    ) -> Askers {
        let (mut askers, group) = (Askers::new(), source.header().group);
        if from == cx.id && !serves_from_commits(from, group) {
            return askers;
        }
        let mut add = |feed| askers.extend(self.feeds.topics.subscribers(&Topic { group, feed }));
        if let Record::Depth(depth) = record {
            add(Feed::Market(depth.market));
        } else if cx.genesis.guards_accounts() {
            // A gateway gets only spot checks, so it could make up a reading.
            if from.group() == group {
                return self.viewing(cx, source.header(), record, waiting);
            }
        } else if self.feeds.topics.has_accounts() {
            record.for_each_account(|account| add(Feed::Account(*account)));
        }
        askers
    }

    /// The same for accounts that may be private. A client's stream opens when its group answers its
    /// read of that account (A3).
    fn viewing(
        &mut self,
        cx: &Context,
        header @ &Header { group, height, .. }: &Header,
        record: &Record,
        waiting: &Askers,
    ) -> Askers {
        let (now, topics, viewers) =
            (cx.now.monotonic, &self.feeds.topics, &mut self.feeds.viewers);
        let subscribers = |account: &Account| {
            Vec::from_iter(topics.subscribers(&Topic { group, feed: Feed::Account(*account) }))
        };
        let mut askers = Askers::new();
        viewers.note(now, header, record);
        if let Some(Query::Balances(accounts)) = record.reading().map(|it| it.query)
            && let [account] = &accounts[..]
        {
            // An answer can come late, by another route than a revocation that followed it.
            let is_current = viewers.revoked_at(&(group, *account)).is_none_or(|at| at < height);
            for client in
                subscribers(account).into_iter().filter(|it| is_current && waiting.contains(it))
            {
                viewers.open(now, (group, *account), client);
            }
        } else if viewers.are_any(now) {
            record.for_each_account(|account| {
                let wants =
                    |it: &Asker| matches!(it, Asker::Peer(_)) || subscribers(account).contains(it);
                askers.extend(viewers.of(now, &(group, *account), height).filter(wants));
            });
        }
        askers
    }
}
