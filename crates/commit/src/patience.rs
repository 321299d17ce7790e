//! For how long a fill waits for groups that are only slow (F4, P1). Giving up would waste their work, and an
//! appeal would add to it. This only ever delays a timer, so no safety rule depends on it.

use crate::{limits::LONGEST_LOCK_MS, round::press_ms, world::World};
use harbourline_types::{GroupId, Message, Millis};
use serde::{Deserialize, Serialize};

/// How a group keeps up that is not silent (F6).
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// When it will be, unless it acknowledges more.
    pub silent_at: Millis,
    /// The running time of the oldest message that it has yet to acknowledge, or whose answer may be on its way.
    pub owes_from: Option<Millis>,
}

/// A fill's times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Patience {
    /// In group time, since funds stay locked through a stall too.
    opened_at: Millis,
    /// The running time at which this group last took or changed a stance, or else opened it.
    pub spoke_at: Millis,
}

impl Patience {
    pub fn new(opened_at: Millis, spoke_at: Millis) -> Patience {
        Patience { opened_at, spoke_at }
    }

    /// If `group` is working its way toward our last word, when to look again. One that has acknowledged that word
    /// would have answered it.
    pub fn for_answer(&self, world: &impl World, group: GroupId) -> Option<Millis> {
        let pace = world.pace(group)?;
        pace.owes_from.filter(|from| *from <= self.spoke_at).map(|_| pace.silent_at)
    }

    /// The same for a `group` of a star that may itself be waiting for a third, and appeals if it must (F8). It is
    /// given something to acknowledge, to show that it is still there.
    pub fn for_waiter(&self, world: &mut impl World, group: GroupId) -> Option<Millis> {
        let pace = world.pace(group)?;
        if pace.owes_from.is_none() {
            world.send(group, Message::Ack);
        }
        Some(pace.silent_at)
    }

    /// For how much longer an appeal may be put off, and still end the fill in time. It takes two round trips. One
    /// that `has_pairs` takes a third with theirs, which wait first. Each trip is given twice its least time.
    pub fn left(&self, world: &impl World, has_pairs: bool) -> Millis {
        let (trips, waits) = if has_pairs { (3, 2) } else { (2, 1) };
        let age = world.now().saturating_sub(self.opened_at);
        LONGEST_LOCK_MS.saturating_sub(age + trips * 2 * world.trip() + waits * press_ms(world))
    }
}
