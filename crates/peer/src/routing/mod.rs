//! The routes between groups, who is taken to be down, and who waits for which answer.
//!
//! The failure detector, the replica, the peers' scores and other groups' warnings all report to
//! one table of health. Every role chooses its routes by that table alone.

mod failover;
pub mod failure_detector;
pub mod pairing;
mod ping_timeout;
pub mod route_health;
pub mod scale;
pub mod table;
mod warnings;
pub mod watches;

use failure_detector::FailureDetector;
use harbourline_types::{GroupId, Micros, PeerId, SEATS, Seat};
use route_health::RouteHealth;
use scale::Scale;
use table::RouteTable;
use watches::Watches;

/// What the replica knows of another member.
#[derive(Clone, Copy, Default)]
pub struct Attendance {
    /// Whether it is late or absent.
    pub is_silent: bool,
    pub last_heard: Option<Micros>,
    /// When it was last proved to have broken the rules.
    pub last_caught: Option<Micros>,
}

pub struct Routing {
    me: PeerId,
    pub health: RouteHealth,
    pub table: RouteTable,
    pub detector: FailureDetector,
    pub watches: Watches,
    scale: Scale,
    members: [Attendance; SEATS],
    /// The member that other groups were last warned of, and when.
    warned: Option<(Seat, Micros)>,
    /// The groups in which a member has lately failed or come back.
    changed: Vec<GroupId>,
}

impl Routing {
    /// `least_wait` is the least time before another route is tried, on a network that is not
    /// quick.
    pub fn new(me: PeerId, groups: usize, least_wait: Micros) -> Routing {
        Routing {
            me,
            health: RouteHealth::new(me.group(), groups),
            table: RouteTable::new(me, groups, least_wait),
            detector: FailureDetector::new(least_wait),
            watches: Watches::default(),
            scale: Scale::FULL,
            members: Default::default(),
            warned: None,
            changed: Vec::new(),
        }
    }

    /// The route to use for `group`.
    pub fn seat(&mut self, now: Micros, group: GroupId) -> Seat {
        self.table.seat(now, group, &self.health)
    }

    /// The groups whose members' health has changed since this was last asked.
    pub fn take_changes(&mut self) -> Vec<GroupId> {
        std::mem::take(&mut self.changed)
    }
}
