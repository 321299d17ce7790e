//! Finds why an action has no outcome yet.

use super::Core;
use super::jobs::{Excuse, Job, Purpose, Work};
use super::pace::MS;
use crate::{Delay, Ticket};
use harbourline_types::{ActionId, GroupId, Micros, Reason, io::Now};

/// A group that has been asked for this long, and has certified nothing, is out of reach. It is
/// longer than any gap between two copies of a job.
pub const OUT_OF_REACH: Micros = 3_500 * MS;

impl Core {
    /// What holds up `id`, if it is more than slowness.
    pub fn delay(&self, now: Now, id: ActionId) -> Option<Delay> {
        let is_silent = |job: &Job| {
            let since = job.first_sent.max(self.clocks[job.group.index()].advanced_at());
            now.monotonic >= since + OUT_OF_REACH
        };
        let is_out_of_reach = |job| {
            let job = self.jobs.table.get(&job)?;
            is_silent(job).then(|| match self.has_broker() {
                true if self.is_unconfirmed(job.group) => Delay::Unconfirmed,
                true => Delay::GroupUnreachable,
                false => Delay::NoBroker,
            })
        };
        let Some(pending) = self.actions.get(&id) else {
            return self.jobs.seals_listing(id).next().and_then(is_out_of_reach);
        };
        let backs_it =
            |job: &&Job| matches!(job.work, Work::Fetch(_, Purpose::Answer(of)) if of == id);
        let fetches = || self.jobs.table.values().filter(backs_it);
        let searches = || self.jobs.table.values().filter(|job| self.searches_for(job, id));
        let is_barred = |job: &Job| {
            let refusal = Some(Excuse::Rejected(Reason::Private));
            job.attempts.iter().any(|attempt| attempt.excuse == refusal)
                && job.attempts.iter().all(|it| it.excuse == refusal || it.excuse.is_none())
        };
        match pending.job() {
            None if fetches().chain(searches()).any(is_barred) => Some(Delay::Private),
            None if fetches().chain(searches()).any(|job| self.is_pruned(job)) => {
                Some(Delay::Pruned)
            }
            None => fetches().any(is_silent).then_some(Delay::Unproven),
            Some(_) if pending.is_in_doubt => Some(Delay::InDoubt),
            Some(job) => is_out_of_reach(job),
        }
    }

    /// The group that `ticket` waits for, and when that was first asked.
    pub(crate) fn awaited_by(&self, ticket: Ticket) -> Option<(GroupId, Micros)> {
        self.jobs.table.get(&ticket.0).map(|job| (job.group, job.first_sent))
    }

    /// Whether brokers answer, but have brought nothing new from `group` after that `time`.
    pub(crate) fn is_silent_since(&self, group: GroupId, time: Micros) -> bool {
        self.has_broker() && self.clocks[group.index()].advanced_at() <= time
    }

    /// Whether any broker is connected and ready.
    pub fn has_broker(&self) -> bool {
        self.pool.iter().any(|(_, broker)| broker.is_ready())
    }
}
