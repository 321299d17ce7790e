//! How much of one kind of input a broker may have under way to one group.
//!
//! Answers earn a window that is wide enough for a failover, since a late answer may be due to distance, a
//! disk or a fault. Only the group knows when it is load. Its valve then says so, and the window is narrowed
//! until answers are prompt again. See journal 1251.

use harbourline_types::Micros;
use std::collections::VecDeque;

/// A window is what the group answers in the first of these, by its rate over about the second.
const EARNED_FOR: f64 = 1_000_000.0;
const MEMORY: f64 = 4_000_000.0;
/// A silence counts for no longer than this, so most of a window outlasts a cut.
const LONGEST_GAP: Micros = 1_000_000;
/// While answers are prompt, what is given may go, and half as much again as the last time. A burst thus takes
/// several round trips, so where those take the first of these, the second may go at once, in actions.
const FAR_BURST: (Micros, u64) = (20_000, 64);
/// Answers are prompt within twice the quickest of late, and this long. Before any answer, the second stands for that.
const PROMPT: (Micros, Micros) = (50_000, 400_000);
/// An input that is held back narrows a window by this share of itself, down to the second.
const CUT: f64 = 0.2;
const NARROWEST: f64 = 2.0;
/// An answer moves a narrowed window by up to these shares of itself, as it is late or early.
const STEP: (f64, f64) = (0.5, 0.2);
/// It also gains so many actions in each round trip, so all brokers' windows come to be equal.
const EVENING: f64 = 2.0;
/// An answer may be later by this share of the time since an input was last held back.
const RELENTING: f64 = 0.2;
/// A window is free again once inputs that were sent so long after that have passed, unless orders are refused.
const NARROW_FOR: Micros = 1_500_000;

/// What was sent in one turn.
struct Sent {
    at: Micros,
    weight: u64,
    /// All that was then under way, with this.
    among: u64,
}

/// A spell in which the group has asked for less.
#[derive(Clone, Copy)]
struct Narrowing {
    /// When it first did so, and when last.
    since: Micros,
    last: Micros,
    /// What had been earned before. That comes back unless orders are refused, since it was then only a hitch.
    earned: f64,
}

#[derive(Default)]
pub struct Window {
    /// Whether its line is refusing orders. A lull in an overload must not let bursts in.
    pub is_refusing: bool,
    /// The round trip within the broker's own group, without its queueing.
    pub distance: Micros,
    /// What needs no earning.
    given: u64,
    /// While it is narrowed, answers may take this long beyond twice the quickest.
    slack: Micros,
    earned: f64,
    earned_at: Micros,
    /// Meanwhile only what has been earned may be under way.
    narrowing: Option<Narrowing>,
    /// All that was sent after the last input to be answered. What that one has passed takes no
    /// more room: it waits in the ledger, or was junk, which gets no answer.
    sent: VecDeque<Sent>,
    under_way: u64,
    /// How much was under way with that input.
    carried: u64,
    /// How long that input took, and the quickest of late.
    last_wait: Micros,
    quickest: Option<Micros>,
}

impl Window {
    pub fn new((given, slack): (u64, Micros)) -> Window {
        Window { given, slack, ..Window::default() }
    }

    fn width(&self, now: Micros) -> f64 {
        if self.narrowing.is_some() {
            return self.earned;
        }
        let oldest = self.sent.front().map_or(0, |first| now - first.at);
        let quickest = self.quickest.unwrap_or(PROMPT.1);
        let is_prompt = oldest.max(self.last_wait) < 2 * quickest + PROMPT.0 && !self.is_refusing;
        let first = if self.distance >= FAR_BURST.0 { FAR_BURST.1 } else { self.given };
        let burst = if is_prompt { first + self.carried * 3 / 2 } else { 0 };
        (self.given as f64 + self.earned).max(burst as f64)
    }

    pub fn is_idle(&self) -> bool {
        self.sent.is_empty()
    }

    pub fn has_room(&self, now: Micros) -> bool {
        (self.under_way as f64) < self.width(now)
    }

    fn fade(&mut self, now: Micros, longest_gap: Micros) {
        let gap = (now - std::mem::replace(&mut self.earned_at, now)).min(longest_gap);
        if self.narrowing.is_none() {
            self.earned *= MEMORY / (MEMORY + gap as f64);
        }
    }

    /// Notes that nothing was held back up to `time`.
    fn relent(&mut self, time: Micros) {
        if self.is_refusing {
            self.narrowing.iter_mut().for_each(|it| it.earned = 0.0);
        } else if let Some(over) = self.narrowing.take_if(|it| time > it.last + NARROW_FOR) {
            self.earned = self.earned.max(over.earned);
        }
    }

    pub fn occupy(&mut self, now: Micros, weight: u64) {
        if self.is_idle() {
            self.last_wait = self.last_wait.saturating_sub(now - self.earned_at);
            self.relent(now);
            self.fade(now, Micros::MAX);
        }
        self.under_way += weight;
        let weight =
            weight + self.sent.pop_back_if(|last| last.at == now).map_or(0, |it| it.weight);
        self.sent.extend((weight > 0).then_some(Sent { at: now, weight, among: self.under_way }));
    }

    /// Notes that the group has got past all that was `sent` by then.
    pub fn pass(&mut self, sent: Micros, now: Micros) {
        let before = self.under_way;
        while let Some(passed) = self.sent.pop_front_if(|it| it.at <= sent) {
            (self.under_way, self.carried) = (self.under_way - passed.weight, passed.among);
        }
        let weight = (before - self.under_way) as f64;
        if weight == 0.0 {
            return;
        }
        self.fade(now, LONGEST_GAP);
        self.last_wait = now - sent;
        let may_rise = self.narrowing.is_none() && !self.is_refusing;
        let quickest = match self.quickest.unwrap_or(self.last_wait) {
            // One quick answer proves little, since another broker may have asked for it earlier.
            quickest if self.last_wait < quickest => quickest - (quickest - self.last_wait) / 8,
            quickest if may_rise => self.last_wait.min(quickest + quickest / 64 + 1),
            quickest => quickest,
        };
        self.quickest = Some(quickest);
        let Some(Narrowing { since, last, .. }) = self.narrowing else {
            self.earned += weight * EARNED_FOR / MEMORY;
            return;
        };
        let aim = (2 * quickest + self.slack) as f64 + RELENTING * sent.saturating_sub(last) as f64;
        let (wait, width) = (self.last_wait as f64, self.width(now));
        let step = (STEP.0 * (aim - wait) / aim.max(wait)).min(STEP.1);
        // What was sent before the narrowing says nothing of the room that there is now.
        let step = if sent < since { 0.0 } else { step };
        let unused_from = 2 * self.carried + self.given;
        self.earned = (width + weight * step + EVENING * (weight / width).min(1.0))
            .clamp(NARROWEST, unused_from as f64);
        self.relent(sent);
    }

    /// Notes that the group is holding back so much `weight`.
    pub fn narrow(&mut self, now: Micros, weight: u64) {
        let spell =
            self.narrowing.unwrap_or(Narrowing { since: now, last: now, earned: self.earned });
        // Answers come in clumps, and just after one little is under way.
        let used = self.under_way.max(self.carried) as f64;
        self.earned = (self.width(now).min(used) - weight as f64 * CUT).max(NARROWEST);
        self.narrowing = Some(Narrowing { last: now, ..spell });
    }
}
