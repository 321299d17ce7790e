//! Learns what a request must say of when it was signed: its group's time, and the heights of the
//! groups that pay for it (O8).

use super::{Client, Error};
use crate::engine::HEIGHTS_WITHIN;
use crate::{Options, Trader, admitting_group};
use harbourline_types::{
    Action, GroupId, Millis, Query, Request, Seen, Stamp, limits::CITATION_MS,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Members have 2 s to find a header (T4).
const RECALL_WITHIN: Duration = Duration::from_secs(3);

impl Client {
    /// A group's time, from its certified headers. Use it for an order's `expires_at`.
    pub async fn time(&self, group: GroupId) -> Result<Millis, Error> {
        self.learn_times([group].into()).await?;
        self.call(move |hub| {
            let now = hub.driver.now();
            hub.driver.core().group_time(now, group)
        })
        .await
    }

    /// A time that `group` has yet to pass. A renewal of the switch that is signed elsewhere must have it
    /// as its `FirstTried`. The group is read first, since its time may be running at double speed (G5).
    pub async fn time_at_most(&self, group: GroupId) -> Result<Millis, Error> {
        self.try_to_read([group].into()).await;
        self.call(move |hub| {
            let now = hub.driver.now();
            hub.driver.core().time_at_most(now, group)
        })
        .await
    }

    /// The stamp for a request to `group` that is made now and signed elsewhere. It also needs
    /// [`Client::seen`].
    pub async fn stamp(&self, group: GroupId) -> Result<Stamp, Error> {
        self.learn_times([group].into()).await?;
        self.stamp_so_far(group).await
    }

    /// The same, with no read. Its time may be only this machine's, which will do for a cancel.
    pub async fn stamp_so_far(&self, group: GroupId) -> Result<Stamp, Error> {
        self.call(move |hub| {
            let now = hub.driver.now();
            hub.driver.core().stamp(now, group)
        })
        .await
    }

    /// The heights that `request` should cite. Its groups are read first, so it follows every stop,
    /// setting and refusal that has been answered, whichever program made it.
    pub async fn seen(&self, request: &Request) -> Result<Seen, Error> {
        if request.needs_heights() {
            self.try_to_read(request.payers(&self.genesis).collect()).await;
        }
        self.seen_so_far(request.clone()).await
    }

    /// The same, with no read. A stop that this client has not heard of refuses the request's orders.
    pub async fn seen_so_far(&self, request: Request) -> Result<Seen, Error> {
        self.call(move |hub| hub.driver.core().seen(&request)).await
    }

    /// Has the ledger look up the header that `request` cites, if it may have been signed long ago. It
    /// could not check that citation otherwise, which would then count for nothing (O5).
    pub(super) async fn recall_citation(&self, request: &Request) {
        let signed_at = request.stamp.map_or(request.admit_by, |it| it.time);
        let may_be_old = request.actions.iter().any(|(_, action)| action.reverses())
            || request.admit_by.saturating_sub(signed_at) > CITATION_MS / 2
                && request.needs_heights();
        let height = request.seen.of(request.group);
        if may_be_old && height > 0 {
            let asking = self.with_timeout(RECALL_WITHIN);
            _ = asking.read(request.group, Query::Header(height)).await;
        }
    }

    async fn learn_times(&self, mut groups: BTreeSet<GroupId>) -> Result<(), Error> {
        let unknown = self.call(move |hub| {
            let now = hub.driver.now();
            groups.retain(|group| !hub.driver.core().knows_time(now, *group));
            groups
        });
        self.read_each(unknown.await?).await
    }

    async fn read_each(&self, groups: BTreeSet<GroupId>) -> Result<(), Error> {
        self.failures_to_read(groups, false).await.into_values().next().map_or(Ok(()), Err)
    }

    async fn failures_to_read(
        &self,
        groups: BTreeSet<GroupId>,
        for_cancels: bool,
    ) -> BTreeMap<GroupId, Error> {
        let read = |client: Client, group| async move {
            tokio::select! {
                learnt = client.learn_time(group) => learnt,
                error = client.until_still_unconfirmed(group), if for_cancels => Err(error),
            }
        };
        let reads = self.in_each(&Vec::from_iter(groups), read).await;
        reads.into_iter().filter_map(|(group, read)| Some((group, read.err()?))).collect()
    }

    async fn try_to_read(&self, groups: BTreeSet<GroupId>) {
        _ = self.with_timeout(Duration::from_micros(HEIGHTS_WITHIN)).read_each(groups).await;
    }

    /// Fixes the places of actions that will be lined up apart.
    pub(super) async fn in_sequence(
        &self,
        mut actions: Vec<(Action, Options)>,
    ) -> Result<Vec<(Action, Options)>, Error> {
        let turn = self.turn;
        self.call(move |hub| {
            give_places(hub.driver.core(), turn, &mut actions);
            actions
        })
        .await
    }

    /// Fixes each action's place among this client's calls, and then learns what its stamp needs. So
    /// a cancel-all that is called for later ends it, however long the learning takes.
    ///
    /// If that fails, it gives the cancels that can go all the same, and the positions of the rest.
    pub(super) async fn line_up(
        &self,
        trader: &Trader,
        mut actions: Vec<(Action, Options)>,
    ) -> Result<(Vec<(Action, Options)>, Vec<usize>), Error> {
        // It must cite its last revocation in each payer, and only a sweep's home could say that it lacks
        // nothing else (O5).
        let is_granted = trader.signer.is_some_and(|key| key != trader.owner);
        let turn = self.turn;
        let lined_up = self.call(move |hub| {
            let now = hub.driver.now();
            let (core, mut needed, mut wanted) =
                (hub.driver.core(), BTreeSet::new(), BTreeSet::new());
            give_places(core, turn, &mut actions);
            for (action, options) in &actions {
                let home = admitting_group(core.genesis(), action, options.group).ok();
                needed
                    .extend(home.filter(|home| action.reverses() || !core.knows_time(now, *home)));
                let others = action.payers(core.genesis()).filter(|payer| Some(*payer) != home);
                wanted.extend(others.filter(|payer| is_granted || !core.knows_stops(now, *payer)));
            }
            (actions, needed, wanted)
        });
        let (mut actions, needed, wanted) = lined_up.await?;
        if needed.is_empty() && wanted.is_empty() {
            return Ok((actions, Vec::new()));
        }
        let only_cancels = actions.iter().all(|(it, _)| it.is_protective() && !it.reverses());
        let (failures, ()) =
            tokio::join!(self.failures_to_read(needed, only_cancels), self.try_to_read(wanted));
        let Some(error) = failures.values().next() else { return Ok((actions, Vec::new())) };
        let goes = |(action, options): &(Action, Options)| {
            let home = admitting_group(&self.genesis, action, options.group);
            action.is_protective() && home.is_ok_and(|it| failures.get(&it).is_none_or(lets_cancel))
        };
        let held_back = (0..actions.len()).filter(|at| !goes(&actions[*at])).collect();
        actions.retain(goes);
        if actions.is_empty() { Err(error.clone()) } else { Ok((actions, held_back)) }
    }
}

/// Whether a group that did not tell its time may yet take a cancel, which then goes by this machine's
/// clock. There may be no lease to believe it under (T3), and brokers shed reads before cancels.
fn lets_cancel(failure: &Error) -> bool {
    matches!(failure, Error::Unconfirmed | Error::Unserved(_))
}

fn give_places(core: &mut crate::Core, turn: Option<u64>, actions: &mut [(Action, Options)]) {
    for (action, options) in actions {
        options.sequence.get_or_insert_with(|| turn.unwrap_or_else(|| core.sequence(action)));
    }
}
