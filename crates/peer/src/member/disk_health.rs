//! How this member's disk is doing, and which members are short of space (K6).

use harbourline_types::io::Space;
use harbourline_types::{Action, Input, Micros, SEATS, Seat};
use std::collections::VecDeque;

/// A sync that takes this long is more than a group waits for a slot holder.
const SLOW: Micros = 30_000;
/// A disk that has not ended a sync in this time cannot work.
const STUCK: Micros = 5_000_000;

#[derive(Default)]
pub struct DiskHealth {
    /// When each unanswered sync was asked for.
    asked: VecDeque<Micros>,
    /// A moving mean.
    sync_time: Micros,
    pub space: Option<Space>,
    short: [bool; SEATS],
}

impl DiskHealth {
    pub fn sync_asked(&mut self, now: Micros) {
        self.asked.push_back(now);
    }

    pub fn synced(&mut self, now: Micros) {
        if let Some(asked) = self.asked.pop_front() {
            self.sync_time = (3 * self.sync_time + (now - asked).min(8 * SLOW)) / 4;
        }
    }

    fn waited(&self, now: Micros) -> Micros {
        self.asked.front().map_or(0, |asked| now - asked)
    }

    pub fn is_slow(&self, now: Micros) -> bool {
        self.sync_time.max(self.waited(now)) >= SLOW
    }

    pub fn is_stuck(&self, now: Micros) -> bool {
        self.waited(now) >= STUCK
    }

    pub fn next_wake(&self, now: Micros) -> Option<Micros> {
        self.asked.front().map(|asked| asked + STUCK).filter(|at| *at > now)
    }

    pub fn is_short(&self, seat: Seat) -> bool {
        self.short[seat.index()]
    }

    /// Returns whether that is news.
    pub fn set_short(&mut self, seat: Seat, is_short: bool) -> bool {
        std::mem::replace(&mut self.short[seat.index()], is_short) != is_short
    }

    /// Whether the group would stop if its members that are short filled up. One member's word is
    /// not enough, or a liar could stop all trading.
    pub fn must_save_space(&self, is_down: impl Fn(Seat) -> bool) -> bool {
        let at_risk = |seat: &Seat| self.is_short(*seat) || is_down(*seat);
        self.short.contains(&true) && Seat::ALL.into_iter().filter(at_risk).count() >= 2
    }
}

/// Whether `input` starts something new. What ends an order, a key or a fill does not.
pub fn starts_business(input: &Input) -> bool {
    let starts = |action: &Action| {
        use Action::*;
        matches!(action, Place(_) | Take { .. } | Sweep { .. } | Transfer { .. } | GrantKey { .. })
    };
    matches!(input, Input::Request { request, .. }
        if request.request.actions.iter().any(|(_, action)| starts(action)))
}
