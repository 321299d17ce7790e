//! A broker's way to one group: what is under way within the window, and what waits for room.

use super::requests::Answer;
use super::window::{Allowance, Window};
use crate::admission::quota::is_protective;
use harbourline_flow::Line;
use harbourline_types::io::SessionId;
use harbourline_types::{Input, Micros, Reason};

/// The longest wait for room. It outlasts a failover, and leaves time to be told within 2 s.
const LONGEST_WAIT: Micros = 1_800_000;
/// A line that stands gains nothing by being long, so while orders are refused theirs falls to this.
const STANDING_WAIT: Micros = 200_000;
/// Refusals with no longer gap than this are of one overload.
const OVERLOAD_LASTS: Micros = 2_000_000;
/// A group is pressed once every answer has been far too late for this long, and the last no less
/// than the first. After a failover the waits fall.
const PRESSED_AFTER: Micros = 250_000;
/// It is crowded from when an order has waited the first of these, until none waits for the second.
const CROWDED_AFTER: Micros = 60_000;
const CROWDED_FOR: Micros = 500_000;
/// A group that has answered nothing for this long is out of reach, and not overloaded.
const SILENCE: Micros = 1_500_000;
/// The bounds of the gap between probes.
const PROBE_GAPS: (Micros, Micros) = (250_000, 500_000);
const COMMITS_IN_A_FILL: u64 = 3;
/// The mean wait is of about this long a time, or this many answers if that is more.
const MEAN_OVER: (Micros, f64) = (200_000, 16.0);
/// No answer counts for longer than this, since it may have waited for a group that was cut off.
const LONGEST_COUNTED: Micros = 3_000_000;

/// Each kind of input has its own room, so none can shut another out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Cancels,
    /// Seals that their senders call cancels. Nobody can check that, so they take no room of those.
    SealedCancels,
    Questions,
    Orders,
}

impl Lane {
    const ALL: [Lane; 4] = [Lane::Cancels, Lane::SealedCancels, Lane::Questions, Lane::Orders];

    /// The narrowest that its window gets.
    fn narrowest(self) -> u64 {
        match self {
            Lane::Cancels => 256,
            Lane::SealedCancels | Lane::Questions => 16,
            Lane::Orders => 4,
        }
    }

    pub fn of(input: &Input) -> Lane {
        match input {
            Input::Request { .. } if is_protective(input) => Lane::Cancels,
            Input::Request { .. } | Input::Sealed { .. } => Lane::Orders,
            _ => Lane::Questions,
        }
    }
}

/// The mean of recent waits.
#[derive(Default)]
struct Mean {
    wait: f64,
    answers: f64,
    at: Micros,
}

impl Mean {
    fn with(&mut self, now: Micros, wait: Micros) -> Micros {
        let passed = now - std::mem::replace(&mut self.at, now);
        let faded = self.answers * MEAN_OVER.0 as f64 / (MEAN_OVER.0 + passed) as f64;
        self.answers = faded.max(self.answers.min(MEAN_OVER.1)) + 1.0;
        self.wait += (wait.min(LONGEST_COUNTED) as f64 - self.wait) / self.answers;
        self.wait as Micros
    }
}

pub struct Way<T> {
    /// Of all answers. Claims and cancels also queue inside the ledger, where later inputs pass them.
    mean: Mean,
    lanes: [(Window, Line<SessionId, T>); Lane::ALL.len()],
    /// When the group last answered, or was first asked after answering all.
    heard_at: Micros,
    probed_at: Micros,
    /// When a run of answers that are far too late began, and the wait then.
    late_since: Option<(Micros, Micros)>,
    pressed_until: Option<Micros>,
    /// The first and the last refusal of an order in the present overload.
    refusing: Option<(Micros, Micros)>,
    crowded_until: Option<Micros>,
}

impl<T> Default for Way<T> {
    fn default() -> Self {
        let lanes = Lane::ALL.map(|lane| (Window::new(lane.narrowest()), Line::default()));
        Way {
            mean: Mean::default(),
            lanes,
            heard_at: 0,
            probed_at: 0,
            late_since: None,
            pressed_until: None,
            refusing: None,
            crowded_until: None,
        }
    }
}

impl<T> Way<T> {
    fn has_room(&self, lane: Lane) -> bool {
        self.lanes[lane as usize].0.has_room(self.pressed_until.is_some())
    }

    /// Whether one more input may go at once.
    pub fn is_open(&self, lane: Lane) -> bool {
        self.has_room(lane) && self.lanes[lane as usize].1.is_empty()
    }

    pub fn occupy(&mut self, now: Micros, lane: Lane, weight: u64) {
        if self.lanes.iter().all(|(window, _)| window.is_idle()) {
            self.heard_at = now;
        }
        self.lanes[lane as usize].0.occupy(now, weight);
    }

    pub fn line(&mut self, lane: Lane) -> &mut Line<SessionId, T> {
        &mut self.lanes[lane as usize].1
    }

    /// What waits, by the memory that it takes. An entry is as large as four further actions.
    pub fn waiting(&self) -> u64 {
        self.lanes.iter().map(|(_, line)| line.weight() + 4 * line.len() as u64).sum()
    }

    /// Notes the answer to an input of `lane` that was `sent`. A cancel may have passed orders.
    pub fn answered(
        &mut self,
        now: Micros,
        (lane, sent, answer): (Lane, Micros, Answer),
        allowed: Allowance,
    ) {
        self.heard_at = now;
        let wait = self.wait_for_a_commit(now, (now - sent, answer), allowed);
        let allowed = Allowance { is_pressed: self.judge_pressure(now, wait, allowed), ..allowed };
        let (is_crowded, is_refusing) = (self.is_crowded(), self.is_refusing());
        let passed = if lane == Lane::Cancels { 1 } else { self.lanes.len() };
        for (window, line) in &mut self.lanes[..passed] {
            let is_crowded = is_crowded || !line.is_empty();
            window.answered((sent, now), wait, Allowance { is_crowded, is_refusing, ..allowed });
        }
    }

    /// Whether the group has too much, now that a commit takes `wait`.
    fn judge_pressure(&mut self, now: Micros, wait: Micros, allowed: Allowance) -> bool {
        let least = self.lanes[Lane::Orders as usize].0.least_wait(allowed);
        let is_late = wait.saturating_sub(least * 3 / 2) / 2 > allowed.slack;
        let (since, before) = self.late_since.unwrap_or((now, wait));
        let has_lasted = now >= since + PRESSED_AFTER;
        self.late_since = is_late.then_some(if has_lasted { (now, wait) } else { (since, before) });
        let has_line = self.is_refusing() || self.is_crowded();
        self.pressed_until = match has_line || is_late && has_lasted && wait >= before {
            true => Some(now + OVERLOAD_LASTS),
            false => self.pressed_until.filter(|until| now < *until),
        };
        self.pressed_until.is_some()
    }

    /// What one commit and its queues now take, given that one `answer` `took` that long.
    fn wait_for_a_commit(
        &mut self,
        now: Micros,
        (took, answer): (Micros, Answer),
        allowed: Allowance,
    ) -> Micros {
        let least = self.lanes[Lane::Orders as usize].0.least_wait(allowed);
        let commits = if answer == Answer::Fill { COMMITS_IN_A_FILL } else { 1 };
        let own = took.saturating_sub((commits - 1) * least).max(took / commits);
        // In a busy market any action may wait a commit for another, with no overload.
        self.mean.with(now, own).saturating_sub(least).max(took / commits)
    }

    /// The next that waits and has room, which it takes.
    pub fn admit_next(&mut self, now: Micros) -> Option<(SessionId, T)> {
        let may_go = |lane: &Lane| self.has_room(*lane) && !self.lanes[*lane as usize].1.is_empty();
        let lane = Lane::ALL.into_iter().find(may_go)?;
        // If some must be refused, those that are served should have fresh prices.
        let (session, weight, item) = match lane == Lane::Orders && self.is_refusing() {
            true => self.line(lane).pop_newest()?,
            false => self.line(lane).pop()?,
        };
        self.occupy(now, lane, weight);
        Some((session, item))
    }

    /// Takes out those that have waited too long.
    pub fn expire(&mut self, now: Micros) -> Vec<(SessionId, T)> {
        self.refusing = self.refusing.filter(|(_, last)| now < last + OVERLOAD_LASTS);
        let since = self.refusing.map_or(now, |(first, _)| first);
        let limit = LONGEST_WAIT.saturating_sub(now - since).max(STANDING_WAIT);
        let mut expired = self.line(Lane::Orders).expire(now.saturating_sub(limit));
        if !expired.is_empty() {
            self.refusing = Some((since, now)).filter(|_| self.cause(now) == Reason::Overloaded);
        }
        for (_, line) in &mut self.lanes[..Lane::Orders as usize] {
            expired.extend(line.expire(now.saturating_sub(LONGEST_WAIT)));
        }
        expired
    }

    /// Why there is no room.
    pub fn cause(&self, now: Micros) -> Reason {
        if now < self.heard_at + SILENCE { Reason::Overloaded } else { Reason::GroupUnreachable }
    }

    /// Whether orders are being refused for load.
    pub fn is_refusing(&self) -> bool {
        self.refusing.is_some()
    }

    /// Whether clients should ask for room before they sign.
    pub fn is_crowded(&self) -> bool {
        self.crowded_until.is_some()
    }

    /// Returns whether that has changed.
    pub fn judge_crowding(&mut self, now: Micros) -> bool {
        let (was, oldest) = (self.is_crowded(), self.line(Lane::Orders).oldest());
        self.crowded_until = match oldest {
            Some(came) if was || now >= came + CROWDED_AFTER => Some(now + CROWDED_FOR),
            _ => self.crowded_until.filter(|until| now < *until || self.is_refusing()),
        };
        was != self.is_crowded()
    }

    /// Whether the broker should now put a question of its own. Only an answer makes room, and all
    /// that is under way may be lost, refused or junk.
    pub fn takes_probe(&mut self, now: Micros) -> bool {
        let calm = self.lanes.iter().map(|(window, _)| window.calm_wait()).max().unwrap_or(0);
        let gap = (2 * calm).max(self.probed_at.saturating_sub(self.heard_at));
        let due = self.heard_at.max(self.probed_at) + gap.clamp(PROBE_GAPS.0, PROBE_GAPS.1);
        let is_due = self.waiting() > 0 && now >= due;
        if is_due {
            self.probed_at = now;
        }
        is_due
    }

    /// Whether time alone can change nothing here.
    pub fn is_at_rest(&self) -> bool {
        self.waiting() == 0 && !self.is_crowded() && !self.is_refusing()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Micros = 1_000;
    const ALLOWED: Allowance = Allowance {
        slack: 300 * MS,
        distance: 0,
        is_pressed: false,
        is_crowded: false,
        is_refusing: false,
    };

    fn full() -> Way<Micros> {
        let mut way = Way::default();
        way.occupy(0, Lane::Orders, 1024);
        way
    }

    #[test]
    fn a_later_answer_frees_the_room_of_junk_but_a_cancels_does_not() {
        let mut way = full();
        way.line(Lane::Orders).push(MS, 1, 1, 7);
        assert!(way.is_open(Lane::Cancels) && way.is_open(Lane::Questions));
        way.answered(20 * MS, (Lane::Cancels, 2 * MS, Answer::Receipt), ALLOWED);
        assert_eq!(way.admit_next(20 * MS), None);
        assert!(!way.takes_probe(269 * MS) && way.takes_probe(270 * MS));
        way.answered(290 * MS, (Lane::Questions, 270 * MS, Answer::Reading), ALLOWED);
        assert_eq!(way.admit_next(290 * MS), Some((1, 7)));
    }

    #[test]
    fn waits_that_rise_are_pressure_and_those_of_a_failover_are_not() {
        let is_pressed_by = |wait: fn(Micros) -> Micros| {
            let mut way = Way::<()>::default();
            (0..1_000).any(|ms| way.judge_pressure(ms * MS, wait(ms) * MS, ALLOWED))
        };
        assert!(is_pressed_by(|ms| 500 + ms / 3));
        assert!(!is_pressed_by(|ms| 1_500 - ms / 10) && !is_pressed_by(|ms| ms / 2));
    }

    /// How long the order that is refused last has waited, after 6 s with no room, and the cause.
    fn last_refusal(is_answering: bool) -> (Micros, Reason) {
        let (mut way, mut waited) = (full(), 0);
        for now in (1..=600).map(|tick| tick * 10 * MS) {
            way.line(Lane::Orders).push(now, 1, 1, now);
            if is_answering {
                way.answered(now, (Lane::Cancels, now - MS, Answer::Receipt), ALLOWED);
            }
            let expired = way.expire(now);
            assert!(expired.is_empty() || now > LONGEST_WAIT);
            waited = expired.last().map_or(waited, |(_, came)| now - came);
        }
        (waited, way.cause(6_000 * MS))
    }

    #[test]
    fn only_an_overload_shortens_the_line_and_a_silent_group_is_not_called_overloaded() {
        assert_eq!(last_refusal(true), (210 * MS, Reason::Overloaded));
        assert_eq!(last_refusal(false), (1_810 * MS, Reason::GroupUnreachable));
    }
}
