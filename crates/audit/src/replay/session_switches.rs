//! A session's switch ends only that session's orders, and none before it is due (O18).

use super::{Replay, orders::Order};
use crate::Map;
use harbourline_types::{Account, Height, Millis, PublicKey, Rules, Serial, Stamp};

#[derive(Clone, Copy, Default)]
struct Switch {
    due: Millis,
    /// The granted key that set it last, and where. Its revocation makes the switch due.
    set_by: Option<(PublicKey, Height)>,
    /// The highest sequence number that has set it, and the same when it was last due.
    through: Option<u64>,
    lapsed_through: Option<u64>,
    /// When a setting last moved its time.
    set_at: Millis,
    /// That time and `due`, when it first lapsed.
    first_lapse: Option<(Millis, Millis)>,
}

#[derive(Default)]
pub(super) struct SessionSwitches(Map<(Account, u32), Switch>);

impl Switch {
    fn ends_through(&self, now: Millis) -> Option<u64> {
        if self.due <= now { self.through } else { self.lapsed_through }
    }

    fn first_lapse(&self, now: Millis) -> Option<(Millis, Millis)> {
        let has_lapsed = self.through.is_some() && self.due <= now;
        self.first_lapse.or(has_lapsed.then_some((self.set_at, self.due)))
    }
}

impl Replay {
    fn session_switch(&self, owner: Account, session: u32) -> Option<Switch> {
        let switch = *self.session_switches.0.get(&(owner, session))?;
        let is_revoked = |(key, height)| self.actions.keys.revoked_at(owner, key) >= height;
        let has_lapsed = self.rules >= Rules(8) && switch.set_by.is_some_and(is_revoked);
        Some(if has_lapsed { Switch { due: 0, ..switch } } else { switch })
    }

    pub(super) fn session_switch_set(
        &mut self,
        owner: Account,
        (by, delegate): (Stamp, Option<PublicKey>),
        at: Millis,
    ) {
        let old = self.session_switch(owner, by.session).unwrap_or_default();
        let switch = Switch {
            set_at: if old.due < at { self.time } else { old.set_at },
            first_lapse: old.first_lapse(self.time),
            due: old.due.max(at),
            set_by: delegate.map(|key| (key, self.at.height)),
            through: old.through.max(Some(by.sequence)),
            lapsed_through: old.ends_through(self.time),
        };
        self.session_switches.0.insert((owner, by.session), switch);
    }

    /// Whether a session's switch has been due since it guarded the order with this serial.
    pub(super) fn has_lapsed(&self, owner: Account, last: Serial) -> bool {
        let (session, place) = last.into();
        let switch = self.session_switch(owner, session);
        switch.is_some_and(|it| place.checked_sub(1) <= it.ends_through(self.time))
    }

    /// As [`Replay::first_firing`].
    pub(super) fn first_lapse(&self, owner: Account, last: Serial) -> Option<(Millis, Millis)> {
        self.session_switch(owner, last.session())?.first_lapse(self.time)
    }

    /// Whether the switch of the order's session has been due since it guarded that.
    pub(super) fn session_has_lapsed(&self, order: &Order) -> bool {
        order.origin.stamp.is_some_and(|stamp| {
            let switch = self.session_switch(order.owner, stamp.session);
            switch.is_some_and(|it| Some(stamp.sequence) <= it.ends_through(self.time))
        })
    }
}
