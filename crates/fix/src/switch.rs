//! The orders of a `cancel_on_disconnect` session last only while the gateway renews that session's
//! switch in the ledger (O18). So they end however the gateway does, and no other orders end with them.

use crate::state::State;
use harbourline_client::{Client, Options, Trader};
use harbourline_types::{Action, GroupId, Millis, Stamp};
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// Orders outlast their gateway by up to this long. The gateway or a group may stall for this less
/// [`RENEW_EVERY`], and lose none (journal/530-a-switch-for-one-session.md).
const LASTS_MS: Millis = 7_000;
const RENEW_EVERY: Duration = Duration::from_secs(2);

/// When the switch was last set in each group. Every request with an order sets it.
#[derive(Default)]
pub struct Switch(HashMap<GroupId, Instant>);

fn setting(stamp: Stamp) -> Action {
    Action::CancelSessionAt { at: stamp.time + LASTS_MS }
}

impl Switch {
    /// The first action for a request with this `stamp`.
    pub fn set(&mut self, group: GroupId, stamp: Stamp) -> Action {
        // Orders may be turned away for load, so they put off no renewal.
        self.0.entry(group).or_insert_with(Instant::now);
        setting(stamp)
    }

    /// The groups in which to renew it now. Where the session has no order, it is left to lapse.
    pub fn start_renewals(&mut self, state: &State) -> Vec<GroupId> {
        let due = self.0.extract_if(|_, at| at.elapsed() >= RENEW_EVERY).map(|it| it.0);
        let due = Vec::from_iter(due.filter(|group| state.has_signed_order_in(*group)));
        self.0.extend(due.iter().map(|group| (*group, Instant::now())));
        due
    }
}

/// If it fails and so do the next, history shows the orders' ends.
pub async fn renew(client: Client, trader: Trader, group: GroupId) {
    if let Ok(stamp) = client.stamp_so_far(group).await {
        _ = client.send(&trader, vec![(setting(stamp), Options::in_group(group))]).await;
    }
}
