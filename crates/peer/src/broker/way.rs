//! A broker's way to one group: what is under way within the windows, and what waits for room.

use super::window::Window;
use harbourline_flow::Line;
use harbourline_types::io::SessionId;
use harbourline_types::{Class, Input, Micros, Reason, SEATS, Seat};

/// The longest wait for room. It outlasts a failover, and leaves time to be told within 2 s.
const LONGEST_WAIT: Micros = 1_800_000;
/// The same for a signed order while others are refused. It leaves time for a cancel to make a refusal certain.
const SIGNED_WAIT: Micros = 1_000_000;
/// What was signed before clients were told of a crowd may wait this long, since its refusal is dear.
const UNWARNED_WAIT: Micros = 3_000_000;
/// A line that stands gains nothing by being long, so while orders are refused theirs falls to this.
/// Room comes in clumps, and an order must last from one to the next to have its turn.
const STANDING_WAIT: Micros = 500_000;
/// Refusals with no longer gap than this are of one overload.
const OVERLOAD_LASTS: Micros = 2_000_000;
/// Inputs keep away for this long from a route that alone holds them back.
const DOUBT_LASTS: Micros = 1_000_000;
/// A group is crowded from when an order has waited the first of these, until none waits for the second.
const CROWDED_AFTER: Micros = 60_000;
const CROWDED_FOR: Micros = 500_000;
/// A group that has answered nothing for this long is out of reach, and not overloaded.
const SILENCE: Micros = 1_500_000;
/// For this long after such a silence, a line is still put down to it.
const AFTERMATH: Micros = 2_500_000;
/// The bounds of the gap between probes.
const PROBE_GAPS: (Micros, Micros) = (250_000, 500_000);
/// A line that no answer has made room for in this long gets a probe, though the group answers other lanes.
const STUCK_AFTER: Micros = 1_000_000;

/// Each kind of input has its own room, so none can shut another out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Cancels,
    /// Seals that their senders call cancels. Nobody can check that, so they take no room of those.
    SealedCancels,
    Questions,
    /// Orders that may take. A member can tell them only by their seals.
    Takers,
    /// Quotes, and all other requests.
    Orders,
}

impl Lane {
    pub const ALL: [Lane; 5] =
        [Lane::Cancels, Lane::SealedCancels, Lane::Questions, Lane::Takers, Lane::Orders];
    /// Those for which clients ask before they sign.
    pub const NEW_WORK: [Lane; 2] = [Lane::Takers, Lane::Orders];

    /// In actions, the part of its window that needs no earning, and how late its answers may be in an overload.
    fn terms(self) -> (u64, Micros) {
        match self {
            Lane::Cancels => (256, 600_000),
            Lane::SealedCancels | Lane::Questions => (16, 300_000),
            Lane::Takers | Lane::Orders => (8, 150_000),
        }
    }

    /// The lanes that a member's valve holds back no longer than this one. Every answer passes questions,
    /// whose small window a few repeats of one read would otherwise keep full.
    fn passes(self) -> &'static [Lane] {
        match self {
            Lane::Cancels => &[Lane::Cancels, Lane::Questions],
            Lane::SealedCancels | Lane::Takers => {
                &[Lane::Cancels, Lane::SealedCancels, Lane::Questions, Lane::Takers]
            }
            Lane::Questions | Lane::Orders => &Lane::ALL,
        }
    }

    pub fn of(input: &Input) -> Lane {
        match input.class() {
            Class::Cancel | Class::Safeguard => Lane::Cancels,
            Class::Taker | Class::Sealed => Lane::Takers,
            Class::Passive | Class::Limit => Lane::Orders,
            Class::Question | Class::Internal => Lane::Questions,
        }
    }
}

pub struct Way<T> {
    lanes: [(Window, Line<SessionId, T>); Lane::ALL.len()],
    /// When the group last answered, or was first asked after answering all.
    heard_at: Micros,
    /// The same for each lane, of the answers that pass it.
    passed_at: [Micros; Lane::ALL.len()],
    /// When an answer last ended a long silence.
    back_at: Option<Micros>,
    probed_at: Micros,
    /// When each route last said that an input was being held back.
    held_at: [Option<Micros>; SEATS],
    /// The first and the last refusal of an order in the present overload.
    refusing: Option<(Micros, Micros)>,
    /// Since when the group is crowded, and until when.
    crowded: Option<(Micros, Micros)>,
}

impl<T> Default for Way<T> {
    fn default() -> Self {
        Way {
            lanes: Lane::ALL.map(|lane| (Window::new(lane.terms()), Line::default())),
            heard_at: 0,
            passed_at: [0; Lane::ALL.len()],
            back_at: None,
            probed_at: 0,
            held_at: [None; SEATS],
            refusing: None,
            crowded: None,
        }
    }
}

impl<T> Way<T> {
    fn has_room(&self, now: Micros, lane: Lane) -> bool {
        self.lanes[lane as usize].0.has_room(now)
    }

    pub fn set_distance(&mut self, distance: Micros) {
        self.lanes.iter_mut().for_each(|(window, _)| window.distance = distance);
    }

    /// Whether one more input may go at once.
    pub fn is_open(&self, now: Micros, lane: Lane) -> bool {
        self.lanes[lane as usize].1.is_empty() && self.has_room(now, lane)
    }

    pub fn occupy(&mut self, now: Micros, lane: Lane, weight: u64) {
        if self.lanes.iter().all(|(window, _)| window.is_idle()) {
            self.heard_at = now;
        }
        let window = &mut self.lanes[lane as usize].0;
        if window.is_idle() {
            self.passed_at[lane as usize] = now;
        }
        window.occupy(now, weight);
    }

    pub fn line(&mut self, lane: Lane) -> &mut Line<SessionId, T> {
        &mut self.lanes[lane as usize].1
    }

    /// What waits, by the memory that it takes. An entry is as large as four further actions.
    pub fn waiting(&self) -> u64 {
        self.lanes.iter().map(|(_, line)| line.weight() + 4 * line.len() as u64).sum()
    }

    /// Notes the answer to an input of `lane` that was `sent` then.
    pub fn answered(&mut self, (sent, now): (Micros, Micros), lane: Lane) {
        if now >= std::mem::replace(&mut self.heard_at, now) + SILENCE {
            self.back_at = Some(now);
        }
        for &passed in lane.passes() {
            self.lanes[passed as usize].0.pass(sent, now);
            self.passed_at[passed as usize] = now;
        }
    }

    /// Notes the word of the route `by` that an input of `lane` and `weight` is being held back. One member
    /// may lie, or be slow by itself, so that counts only while another says so too.
    pub fn held(&mut self, now: Micros, by: Seat, lane: Lane, weight: u64) {
        self.held_at[by.index()] = Some(now);
        if lane != Lane::Cancels && self.is_confirmed(now, by) {
            self.lanes[lane as usize].0.narrow(now, weight);
        }
    }

    fn is_confirmed(&self, now: Micros, seat: Seat) -> bool {
        let others = self.held_at.iter().zip(Seat::ALL).filter(|(_, other)| *other != seat);
        others.filter_map(|(at, _)| *at).any(|at| now < at + OVERLOAD_LASTS)
    }

    /// Whether only `seat` has lately held inputs back.
    pub fn doubts(&self, now: Micros, seat: Seat) -> bool {
        self.held_at[seat.index()].is_some_and(|at| now < at + DOUBT_LASTS)
            && !self.is_confirmed(now, seat)
    }

    /// The next that waits and has room, which it takes.
    pub fn admit_next(&mut self, now: Micros) -> Option<(SessionId, T)> {
        let may_go =
            |lane: &Lane| self.has_room(now, *lane) && !self.lanes[*lane as usize].1.is_empty();
        let lane = Lane::ALL.into_iter().find(may_go)?;
        // If some must be refused, those that are served should have fresh prices.
        let (session, weight, item) = match Lane::NEW_WORK.contains(&lane) && self.is_refusing() {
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
        let (signed, unsigned) = (now.saturating_sub(signed), now.saturating_sub(unsigned));
        let mut expired = Vec::new();
        for lane in Lane::NEW_WORK {
            expired.extend(self.line(lane).expire(signed, unsigned));
        }
        if !expired.is_empty() {
            self.refusing = Some((since, now)).filter(|_| self.cause(now) == Reason::Overloaded);
        }
        for lane in Lane::NEW_WORK {
            self.lanes[lane as usize].0.is_refusing = self.is_refusing();
        }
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
        let oldest = Lane::NEW_WORK.into_iter().filter_map(|lane| self.line(lane).oldest()).min();
        let was = self.is_crowded();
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
        let gap = self.probed_at.saturating_sub(self.heard_at);
        let due = self.heard_at.max(self.probed_at) + gap.clamp(PROBE_GAPS.0, PROBE_GAPS.1);
        let is_stuck = self.lanes.iter().zip(self.passed_at).any(|((_, line), passed_at)| {
            !line.is_empty() && now >= passed_at.max(self.probed_at) + STUCK_AFTER
        });
        let is_due = self.waiting() > 0 && now >= due || is_stuck;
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
