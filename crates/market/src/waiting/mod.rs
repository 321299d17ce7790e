//! No answer rests on a stale picture of a fill or of another group (S). A certificate exists only
//! once every participant has pledged, so each group knows which fills its clients may have seen.
//! What those fills would change waits for them, in order of arrival.

mod actions;
pub mod exposure;
mod requests;

pub use actions::Ruling;

use crate::admission::turns::Backlog;
use harbourline_types::{ActionId, Height, MarketId, Millis, Output, Party, Read, SEATS, Seat};
use requests::Requests;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Waits {
    /// The inputs that each seat has ordered beyond its allowance (B1).
    pub backlogs: [Backlog; SEATS],
    /// Those that wait for funds (S1).
    pub requests: Requests,
    /// The cancels that each order's end will leave with nothing to cancel (O4). No list is empty.
    pub cancels: BTreeMap<ActionId, Vec<Party>>,
    /// Until the commit's end, and that of the fills which would change their answers (S2).
    pub reads: Vec<(Seat, Arrival, Box<Read>)>,
    timers: BTreeSet<(Millis, Timer)>,
    /// When a waiting action or read may end with no input.
    wake_at: Option<Millis>,
}

impl Waits {
    pub fn has_backlog(&self) -> bool {
        !self.backlogs.iter().all(Backlog::is_empty)
    }

    pub fn set_timer(&mut self, at: Millis, timer: Timer) {
        self.timers.insert((at, timer));
    }

    pub fn clear_timer(&mut self, at: Millis, timer: Timer) {
        self.timers.remove(&(at, timer));
    }

    pub fn pop_timer(&mut self, now: Millis) -> Option<Timer> {
        self.timers.first().filter(|(due, _)| *due <= now)?;
        self.timers.pop_first().map(|(_, timer)| timer)
    }

    pub fn wake_by(&mut self, time: Millis) {
        self.wake_at = Some(self.wake_at.map_or(time, |at| at.min(time)));
    }

    /// Whatever still waits when it is tried again says anew when to wake.
    pub fn forget_wake(&mut self) {
        self.wake_at = None;
    }

    /// The time at which an empty commit would next end a wait.
    pub fn next_timer(&self, now: Millis) -> Option<Millis> {
        let timer = self.timers.first().map(|(at, _)| *at);
        [self.has_backlog().then_some(now), self.wake_at, timer].into_iter().flatten().min()
    }
}

/// The commit that ordered something. Its sender can have seen no fill that was pledged from then on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub height: Height,
    pub time: Millis,
}

pub fn arrival(out: &Output) -> Arrival {
    Arrival { height: out.height(), time: out.time() }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Timer {
    /// The market's delta was put off (M4).
    Market(MarketId),
    /// A sweep that died tries again (C5), or one that waits may have its turn (C8). It may have
    /// been cancelled since.
    Retry(ActionId),
}
