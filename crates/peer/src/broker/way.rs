//! A broker's way to one group: what is under way within the window, and what waits for room.

use super::requests::Answer;
use super::window::Window;
use crate::admission::quota::is_protective;
use harbourline_flow::Line;
use harbourline_types::io::SessionId;
use harbourline_types::{Input, Micros, Reason};

/// The longest wait for room. It outlasts a failover, and leaves time to be told within 2 s.
const LONGEST_WAIT: Micros = 1_800_000;
/// The same for a signed order while others are refused. It leaves time for a cancel to make a refusal certain.
const SIGNED_WAIT: Micros = 1_000_000;
/// What was signed before clients were told of a crowd may wait this long, since its refusal is dear.
const UNWARNED_WAIT: Micros = 3_000_000;
/// A line that stands gains nothing by being long, so while orders are refused theirs falls to this.
/// Room comes in clumps, and an order must last from one to the next to have its turn.
const STANDING_WAIT: Micros = 500_000;
/// An answer may take longer by this share of its line's wait, up to the second, so the longest lines
/// move first.
const LINE_SHARE: f64 = 0.15;
const LONG_LINE: Micros = 1_000_000;
/// That holds for a window of this width. A narrow one gets more and a wide one less, so none starves.
const USUAL_WIDTH: f64 = 32.0;
/// Refusals with no longer gap than this are of one overload.
const OVERLOAD_LASTS: Micros = 2_000_000;
/// A group is crowded from when an order has waited the first of these, until none waits for the second.
const CROWDED_AFTER: Micros = 60_000;
const CROWDED_FOR: Micros = 500_000;
/// A group that has answered nothing for this long is out of reach, and not overloaded.
const SILENCE: Micros = 1_500_000;
/// For this long after such a silence, a line is still put down to it.
const AFTERMATH: Micros = 2_500_000;
/// The bounds of the gap between probes.
const PROBE_GAPS: (Micros, Micros) = (250_000, 500_000);
const COMMITS_IN_A_FILL: u64 = 3;
/// No more than this is taken for the wait of a calm group, unless pings show that it is farther.
pub const LONGEST_CALM_WAIT: Micros = 400_000;
/// That estimate rises by one part in this many of the time for which nothing waits here.
const CALM_RISES_BY: u64 = 500;
/// The round trips between sites that a route and a commit take.
const TRIPS: u64 = 4;

/// How long an answer may take, besides the wait of a calm group.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// For queueing.
    pub slack: Micros,
    /// The round trip within the broker's own group, without its queueing.
    pub distance: Micros,
}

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
            Lane::Orders => 2,
        }
    }

    /// How many times as long as an order's its answers may take. So orders give way first.
    fn patience(self) -> u64 {
        match self {
            Lane::Cancels => 4,
            Lane::SealedCancels | Lane::Questions => 2,
            Lane::Orders => 1,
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

pub struct Way<T> {
    lanes: [(Window, Line<SessionId, T>); Lane::ALL.len()],
    /// What one commit takes when nothing queues.
    calm_wait: Option<Micros>,
    /// The round trip to a group that is farther than any calm wait, or 0.
    far: Micros,
    /// What it may take if the group is to show no queue, and what it may take at all.
    prompt: Micros,
    allowed: Micros,
    /// How long the oldest order has waited here.
    line_wait: Micros,
    /// When the group last answered, or was first asked after answering all.
    heard_at: Micros,
    /// When an answer last ended a long silence.
    back_at: Option<Micros>,
    probed_at: Micros,
    /// The first and the last refusal of an order in the present overload.
    refusing: Option<(Micros, Micros)>,
    /// Since when the group is crowded, and until when.
    crowded: Option<(Micros, Micros)>,
}

impl<T> Default for Way<T> {
    fn default() -> Self {
        Way {
            lanes: Lane::ALL.map(|lane| (Window::new(lane.narrowest()), Line::default())),
            calm_wait: None,
            far: 0,
            prompt: LONGEST_CALM_WAIT,
            allowed: LONGEST_CALM_WAIT,
            line_wait: 0,
            heard_at: 0,
            back_at: None,
            probed_at: 0,
            refusing: None,
            crowded: None,
        }
    }
}

impl<T> Way<T> {
    fn has_room(&self, now: Micros, lane: Lane) -> bool {
        let window = &self.lanes[lane as usize].0;
        // A line that is kept short by refusals must not give way to the others.
        let waited = if self.is_refusing() { LONG_LINE } else { self.line_wait.min(LONG_LINE) };
        let more = waited as f64 * LINE_SHARE * (USUAL_WIDTH / window.width()).sqrt().sqrt();
        window.has_room(1.0 + more / self.allowed.max(1) as f64, now.saturating_sub(self.prompt))
    }

    /// Whether one more input may go at once.
    pub fn is_open(&self, now: Micros, lane: Lane) -> bool {
        self.lanes[lane as usize].1.is_empty() && self.has_room(now, lane)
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

    /// Notes the answer to an input of `lane` and `weight` that was `sent`. A cancel may have passed orders.
    pub fn answered(
        &mut self,
        (sent, now): (Micros, Micros),
        (lane, weight, answer): (Lane, u64, Answer),
        Allowance { slack, distance }: Allowance,
    ) {
        let commits = if answer == Answer::Fill { COMMITS_IN_A_FILL } else { 1 };
        let calm =
            self.learn_calm_wait(now, (now - sent) / commits).max(TRIPS * distance) + self.far;
        if now >= std::mem::replace(&mut self.heard_at, now) + SILENCE {
            self.back_at = Some(now);
        }
        self.prompt = calm * 2 + slack / 5;
        self.allowed = (calm * 3 / 2).saturating_add(slack / 3 * 2);
        let allowed = |lane: Lane| self.allowed.saturating_mul(lane.patience());
        let passed = if lane == Lane::Cancels { 1 } else { self.lanes.len() };
        for passed in &Lane::ALL[..passed] {
            self.lanes[*passed as usize].0.pass((sent, now), allowed(*passed));
        }
        let further = (commits - 1) * calm * 3 / 2;
        let allowed = allowed(lane).saturating_add(further);
        self.lanes[lane as usize].0.answered((sent, now), weight, (allowed, further));
    }

    pub fn is_far(&self) -> bool {
        self.far > 0
    }

    pub fn set_distance(&mut self, round_trip: Micros) {
        self.far = if round_trip > LONGEST_CALM_WAIT { round_trip } else { 0 };
    }

    /// Frees the room of an input whose wait says nothing of the group's speed.
    pub fn passed(&mut self, (sent, now): (Micros, Micros), lane: Lane) {
        let allowed = self.allowed.saturating_mul(lane.patience());
        self.lanes[lane as usize].0.pass((sent, now), allowed);
    }

    /// One quick answer proves little, since another broker may have asked for it earlier.
    fn learn_calm_wait(&mut self, now: Micros, wait: Micros) -> Micros {
        let wait = wait.min(LONGEST_CALM_WAIT);
        let calm = match self.calm_wait {
            None => wait,
            Some(calm) if wait < calm => calm - (calm - wait) / 64,
            Some(calm) if self.is_crowded() => calm,
            Some(calm) => wait.min(calm + (now - self.heard_at) / CALM_RISES_BY),
        };
        *self.calm_wait.insert(calm)
    }

    /// The next that waits and has room, which it takes.
    pub fn admit_next(&mut self, now: Micros) -> Option<(SessionId, T)> {
        let may_go =
            |lane: &Lane| self.has_room(now, *lane) && !self.lanes[*lane as usize].1.is_empty();
        let lane = Lane::ALL.into_iter().find(may_go)?;
        // If some must be refused, those that are served should have fresh prices.
        let (session, weight, item) = match lane == Lane::Orders && self.is_refusing() {
            true => self.line(lane).pop_newest()?,
            false => self.line(lane).pop()?,
        };
        self.occupy(now, lane, weight);
        Some((session, item))
    }

    /// How long a signed order may wait, and how long an unsigned one.
    fn longest_waits(&self, now: Micros) -> (Micros, Micros) {
        if self.cause(now + SILENCE / 2) != Reason::Overloaded {
            // A signed order waits until the silence is certain, or it would be put down to load.
            let is_certain = self.cause(now) != Reason::Overloaded;
            return (if is_certain { LONGEST_WAIT } else { UNWARNED_WAIT }, LONGEST_WAIT);
        }
        let refused_for = self.refusing.map_or(0, |(since, _)| now - since);
        let unsigned = LONGEST_WAIT.saturating_sub(2 * refused_for).max(STANDING_WAIT);
        let is_unwarned = self.crowded.is_some_and(|(since, _)| now < since + UNWARNED_WAIT);
        (if is_unwarned { UNWARNED_WAIT } else { unsigned.max(SIGNED_WAIT) }, unsigned)
    }

    /// Takes out those that have waited too long, and gives those that are to be refused.
    pub fn expire(&mut self, now: Micros) -> Vec<(SessionId, T)> {
        self.refusing = self.refusing.filter(|(_, last)| now < last + OVERLOAD_LASTS);
        let since = self.refusing.map_or(now, |(first, _)| first);
        let (signed, unsigned) = self.longest_waits(now);
        let mut expired = self
            .line(Lane::Orders)
            .expire(now.saturating_sub(signed), now.saturating_sub(unsigned));
        if !expired.is_empty() {
            self.refusing = Some((since, now)).filter(|_| self.cause(now) == Reason::Overloaded);
        }
        self.lanes[Lane::Orders as usize].0.is_refusing = self.is_refusing();
        for lane in [Lane::Cancels, Lane::SealedCancels, Lane::Questions] {
            let old = self.line(lane).expire(now.saturating_sub(LONGEST_WAIT), 0);
            // A refusal ends a read. How long a silence to bear is for its caller to say, who asks again.
            if lane != Lane::Questions || self.cause(now) == Reason::Overloaded {
                expired.extend(old);
            }
        }
        expired
    }

    /// Why there is no room.
    pub fn cause(&self, now: Micros) -> Reason {
        let is_cut =
            now >= self.heard_at + SILENCE || self.back_at.is_some_and(|at| now < at + AFTERMATH);
        if is_cut { Reason::GroupUnreachable } else { Reason::Overloaded }
    }

    /// Whether orders are being refused for load.
    pub fn is_refusing(&self) -> bool {
        self.refusing.is_some()
    }

    /// Whether clients should ask for room before they sign.
    pub fn is_crowded(&self) -> bool {
        self.crowded.is_some()
    }

    /// Returns whether that has changed.
    pub fn judge_crowding(&mut self, now: Micros) -> bool {
        let (was, oldest) = (self.is_crowded(), self.line(Lane::Orders).oldest());
        self.line_wait = oldest.map_or(0, |came| now - came);
        let since = self.crowded.map_or(now, |(since, _)| since);
        self.crowded = match oldest {
            Some(came) if was || now >= came + CROWDED_AFTER => Some((since, now + CROWDED_FOR)),
            _ => self.crowded.filter(|(_, until)| now < *until || self.is_refusing()),
        };
        was != self.is_crowded()
    }

    /// Whether the broker should now put a question of its own. Only an answer makes room, and all
    /// that is under way may be lost, refused or junk.
    pub fn takes_probe(&mut self, now: Micros) -> bool {
        let calm = self.calm_wait.unwrap_or(0);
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
mod tests;
