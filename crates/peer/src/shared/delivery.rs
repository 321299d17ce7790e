//! Certified records' way out, to whoever waits for them or subscribes to them.

use super::Shared;
use crate::context::Context;
use crate::history::record_cache::RecordCache;
use crate::outbox::Asker;
use crate::outbox::bundle::Source;
use crate::outbox::links::Priority;
use crate::routing::watches::Askers;
use harbourline_types::{Feed, GroupId, PeerId, Record, Topic};
use std::sync::Arc;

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
        let following = self.following(group, record);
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
        let askers = if more_may_follow(record) || !may_be_last || from.seat() != cx.id.seat() {
            self.routing.watches.askers(&id).cloned()
        } else {
            self.routing.watches.remove(&id)
        };
        askers.unwrap_or_default()
    }

    /// Those who subscribe to a topic that `record` belongs to.
    fn following(&self, group: GroupId, record: &Record) -> Askers {
        let mut askers = Askers::new();
        let mut add = |feed| askers.extend(self.feeds.topics.subscribers(&Topic { group, feed }));
        if let Record::Depth(depth) = record {
            add(Feed::Market(depth.market));
        } else if self.feeds.topics.has_accounts() {
            record.for_each_account(|account| add(Feed::Account(*account)));
        }
        askers
    }
}
