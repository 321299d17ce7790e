//! How much a broker may have under way to one group. The group grants it by answering.
//!
//! A window is what the group has lately answered in the time that an answer may take. So it follows
//! the group's speed from below, whichever queue is the slow one, and needs nobody's word.

use harbourline_types::Micros;
use std::collections::VecDeque;

/// In actions: what may go at once to a group that shows no queue.
const BURST: u64 = 64;
/// Answers count for about this long. A shorter memory follows each hitch, and lets orders in by bursts.
const MEMORY: f64 = 3_000_000.0;
/// A silence counts for no more than so many allowed waits, so most of a window outlasts a cut.
const LONGEST_GAP: u64 = 3;
/// A group is at ease while its answers take less than this share of what they may.
const AT_EASE: f64 = 0.8;
/// What a group has carried at ease may go on until it takes this much longer than is allowed. So a
/// hitch, a failover or a slow spell makes no order wait here, and a surge gains little by it.
const SLOW_SPELL: f64 = 1_000_000.0;
/// That rate is forgotten in about this time, unless waits are longer still or orders are refused.
const EASE_LASTS: f64 = 30_000_000.0;
/// In actions: what chance may add to a small rate meanwhile.
const CHANCE: f64 = 8.0;
/// No answer counts as later than this, since it may have waited for a group that was cut off.
const MOST_LATE: f64 = 2_000_000.0;

/// What was sent in one turn.
struct Sent {
    at: Micros,
    weight: u64,
    /// All that was then under way, with this.
    among: u64,
}

#[derive(Default)]
pub struct Window {
    /// Whether its line is refusing orders. A lull in an overload must not let bursts in.
    pub is_refusing: bool,
    narrowest: u64,
    earned: f64,
    earned_at: Micros,
    /// The actions a microsecond that the group carried when it was last at ease.
    usual: f64,
    /// The means of recent waits, and of what those were allowed.
    wait: f64,
    allowed: f64,
    /// All that was sent after the last input to be answered. What that one has passed takes no
    /// more room: it waits in the ledger, or was junk, which gets no answer.
    sent: VecDeque<Sent>,
    under_way: u64,
    /// How much was under way with that input.
    carried: u64,
    /// When such inputs were sent, and when they were answered.
    passes: VecDeque<(Micros, Micros)>,
}

impl Window {
    pub fn new(narrowest: u64) -> Window {
        Window { narrowest, ..Window::default() }
    }

    pub fn width(&self) -> f64 {
        self.narrowest as f64 + self.earned
    }

    pub fn is_idle(&self) -> bool {
        self.sent.is_empty()
    }

    /// The width counts `stretch` times. A burst or a rise may go beyond that, unless answers are slow,
    /// or the group has yet to get past what was sent before the time `due`.
    pub fn has_room(&self, stretch: f64, due: Micros) -> bool {
        let chance = if self.is_refusing { 0.0 } else { CHANCE };
        let usual = self.usual * (self.allowed + SLOW_SPELL) + chance;
        let shows_no_queue = self.is_at_ease() && self.sent.front().is_none_or(|it| it.at >= due);
        (self.under_way as f64) < (self.width() * stretch).max(usual)
            || shows_no_queue && self.under_way < BURST + self.carried * 3 / 2
    }

    fn is_at_ease(&self) -> bool {
        self.wait <= if self.is_refusing { AT_EASE / 2.0 } else { AT_EASE } * self.allowed
    }

    /// Ends a gap in which the group has got past so much `weight`.
    fn fade(&mut self, now: Micros, longest_gap: Micros, weight: u64) {
        let gap = (now - std::mem::replace(&mut self.earned_at, now)).min(longest_gap) as f64;
        self.earned *= MEMORY / (MEMORY + gap);
        let (span, weight) = match self.is_refusing {
            _ if self.wait > self.allowed + SLOW_SPELL => (SLOW_SPELL, 0),
            true => (MEMORY, 0),
            false if self.is_at_ease() => (MEMORY, weight),
            false => (EASE_LASTS, 0),
        };
        self.usual = (self.usual * span + weight as f64) / (span + gap);
    }

    pub fn occupy(&mut self, now: Micros, weight: u64) {
        if self.is_idle() {
            // How late the group was says less, the longer it has had nothing to do.
            self.wait *= MEMORY / (MEMORY + (now - self.earned_at) as f64);
            self.fade(now, Micros::MAX, 0);
        }
        self.under_way += weight;
        let weight =
            weight + self.sent.pop_back_if(|last| last.at == now).map_or(0, |it| it.weight);
        self.sent.extend((weight > 0).then_some(Sent { at: now, weight, among: self.under_way }));
    }

    fn earn(&mut self, weight: u64, time: f64) {
        self.earned = (self.earned + weight as f64 * time / MEMORY).max(0.0);
    }

    /// Notes that the group has got past all that was `sent` by then, which was `allowed` so long.
    pub fn pass(&mut self, (sent, now): (Micros, Micros), allowed: Micros) {
        if self.sent.front().is_none_or(|first| sent < first.at) {
            return;
        }
        let before = self.under_way;
        while let Some(passed) = self.sent.pop_front_if(|it| it.at <= sent) {
            (self.under_way, self.carried) = (self.under_way - passed.weight, passed.among);
            self.earn(passed.weight, allowed as f64);
        }
        self.fade(now, LONGEST_GAP.saturating_mul(allowed), before - self.under_way);
        if self.is_at_ease() && now - sent <= allowed {
            self.earned = self.earned.max(self.carried.min(BURST) as f64);
        }
        self.passes.pop_back_if(|(_, at)| *at == now);
        while self.passes.pop_front_if(|(_, at)| (now - *at) as f64 > MEMORY).is_some() {}
        self.passes.push_back((sent, now));
    }

    /// Notes the answer to an input that has been passed, and was `allowed` to take so long. It pays for
    /// its wait since then, beyond the `further` time that its commits may take.
    pub fn answered(
        &mut self,
        (sent, now): (Micros, Micros),
        weight: u64,
        (allowed, further): (Micros, Micros),
    ) {
        let say = (2.0 * weight as f64 / self.carried.max(16) as f64).min(1.0);
        self.wait += (((now - sent) as f64).min(allowed as f64 + MOST_LATE) - self.wait) * say;
        self.allowed += (allowed as f64 - self.allowed) * say;
        let pass = self.passes.get(self.passes.partition_point(|(upto, _)| *upto < sent));
        let in_ledger = pass.map_or(0, |(_, at)| now - at);
        self.earn(weight, (further as f64 - in_ledger as f64).max(-MOST_LATE));
    }
}
