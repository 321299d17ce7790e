//! A session's switch ends only that session's orders, and none before it is due (O18).

use super::{Replay, orders::Order};
use crate::Map;
use harbourline_types::{Account, Millis, Serial, Stamp};

#[derive(Default)]
struct Switch {
    due: Millis,
    /// The highest sequence number that has set it, and the same when it was last due.
    through: Option<u64>,
    lapsed_through: Option<u64>,
}

#[derive(Default)]
pub(super) struct SessionSwitches(Map<(Account, u32), Switch>);

impl Switch {
    fn ends_through(&self, now: Millis) -> Option<u64> {
        if self.due <= now { self.through } else { self.lapsed_through }
    }
}

impl Replay {
    pub(super) fn session_switch_set(&mut self, owner: Account, by: Stamp, at: Millis) {
        let switch = self.session_switches.0.entry((owner, by.session)).or_default();
        switch.lapsed_through = switch.ends_through(self.time);
        (switch.due, switch.through) = (switch.due.max(at), switch.through.max(Some(by.sequence)));
    }

    /// Whether a session's switch has been due since it guarded the order with this serial.
    pub(super) fn has_lapsed(&self, owner: Account, last: Serial) -> bool {
        let (session, place) = last.into();
        let switch = self.session_switches.0.get(&(owner, session));
        switch.is_some_and(|it| place.checked_sub(1) <= it.ends_through(self.time))
    }

    /// Whether the switch of the order's session has been due since it guarded that.
    pub(super) fn session_has_lapsed(&self, order: &Order) -> bool {
        order.origin.stamp.is_some_and(|stamp| {
            let switch = self.session_switches.0.get(&(order.owner, stamp.session));
            switch.is_some_and(|it| Some(stamp.sequence) <= it.ends_through(self.time))
        })
    }
}
