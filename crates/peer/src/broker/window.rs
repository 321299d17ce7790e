//! How much a broker may have under way to one group. The group grants it by answering promptly.
//!
//! An input waits in many queues, and only the time of its answer shows them all. That needs nobody's
//! word, and after a failover the window is as wide again as soon as answers are prompt.

use harbourline_types::Micros;
use std::collections::VecDeque;

/// In actions. A calm window is no narrower than the first, so that a burst does not wait.
const FIRST: u64 = 128;
/// When answers turn late, a window keeps this much and a quarter beyond what is under way.
const SPARE: u64 = 16;
const WIDEST: u64 = 32_768;
/// Until its group is found to be pressed, a window is no narrower than what it carried in about this long.
const AT_EASE: Micros = 2_000_000;
/// One answer calls for no more than this many times what was under way, or this part of the width.
const STEP: u64 = 4;
/// While orders are refused it goes only this part of the way, since each burst sets the ledger back.
const GENTLY: u64 = 4;
/// The width at which the slack counts in full. A narrow window has more and a wide one less, so
/// brokers that compete come to equal shares.
const USUAL: u64 = 64;
/// No more than this is taken for the wait of a calm group.
const LONGEST_CALM_WAIT: Micros = 400_000;
/// That estimate rises by one part in this many of the time for which nothing waits here.
const CALM_RISES_BY: u64 = 500;
/// The round trips between sites that a route and a commit take.
const TRIPS: u64 = 4;
/// The width is kept in so many parts of an action.
const PARTS: u64 = 1 << 16;

/// What a window goes by, besides the waits that it sees.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    /// For queueing.
    pub slack: Micros,
    /// The round trip within the broker's own group, without its queueing.
    pub distance: Micros,
    /// Whether the group has been found to have too much. Until then no window narrows.
    pub is_pressed: bool,
    /// Whether inputs have lately had to wait for room.
    pub is_crowded: bool,
    /// Whether some have been refused.
    pub is_refusing: bool,
}

/// What was sent in one turn.
struct Sent {
    at: Micros,
    weight: u64,
    /// All that was then under way, with this.
    among: u64,
}

pub struct Window {
    parts: u64,
    narrowest: u64,
    calm_wait: Option<Micros>,
    /// All that was sent after the last input to be answered. What that one has passed takes no
    /// more room: it waits for a fill, or was junk, which gets no answer.
    sent: VecDeque<Sent>,
    under_way: u64,
    /// The parts that it has lately carried, and as of when.
    carried: (u64, Micros),
}

/// Moves `from` toward `to` by a `share` of the way.
fn toward(from: u64, to: u64, share: (u64, u64)) -> u64 {
    let step = from.abs_diff(to) * share.0 / share.1;
    if to > from { from + step } else { from - step }
}

impl Window {
    pub fn new(narrowest: u64) -> Window {
        let (calm_wait, sent, under_way) = Default::default();
        Window {
            parts: FIRST.max(narrowest) * PARTS,
            narrowest,
            calm_wait,
            sent,
            under_way,
            carried: (0, 0),
        }
    }

    fn width(&self) -> u64 {
        self.parts / PARTS
    }

    pub fn has_room(&self, is_pressed: bool) -> bool {
        self.under_way < self.width().max(if is_pressed { 0 } else { self.carried.0 / PARTS })
    }

    pub fn is_idle(&self) -> bool {
        self.sent.is_empty()
    }

    /// What one commit takes when nothing queues.
    pub fn calm_wait(&self) -> Micros {
        self.calm_wait.unwrap_or(0)
    }

    pub fn occupy(&mut self, now: Micros, weight: u64) {
        self.under_way += weight;
        let weight =
            weight + self.sent.pop_back_if(|last| last.at == now).map_or(0, |it| it.weight);
        self.sent.extend((weight > 0).then_some(Sent { at: now, weight, among: self.under_way }));
    }

    /// Notes that the group has ordered what was `sent` then, and that answers now take `wait`.
    /// All the answers of one such wait have one say between them, since it takes that long to show.
    pub fn answered(&mut self, (sent, now): (Micros, Micros), wait: Micros, allowed: Allowance) {
        let (mut freed, mut among) = (0, 0);
        while let Some(passed) = self.sent.pop_front_if(|it| it.at <= sent) {
            (freed, among) = (freed + passed.weight, passed.among);
        }
        if freed == 0 {
            return;
        }
        let is_late = wait > self.aim(allowed);
        if is_late && allowed.is_pressed && !allowed.is_refusing {
            // Room that is not in use would let a surge in for seconds more.
            self.parts = self
                .parts
                .min((SPARE + self.under_way * 5 / 4) * PARTS)
                .max(self.narrowest * PARTS);
        }
        self.under_way -= freed;
        let (carried, then) = self.carried;
        self.carried =
            (carried.saturating_mul(AT_EASE) / (AT_EASE + now - then) + freed * PARTS, now);
        self.learn_calm_wait(wait, (freed, among), allowed);
        if is_late && !allowed.is_pressed {
            return;
        }
        let fitting = self.fitting(among, wait.max(1), allowed);
        let step = toward(self.parts, fitting, (freed, among));
        self.parts = toward(self.parts, step, (wait.min(now - sent) + 1, wait + 1))
            .clamp(self.narrowest * PARTS, WIDEST * PARTS);
    }

    /// One quick answer proves little, since another broker may have asked for it earlier.
    fn learn_calm_wait(&mut self, wait: Micros, (freed, among): (u64, u64), allowed: Allowance) {
        let wait = wait.min(LONGEST_CALM_WAIT);
        self.calm_wait = Some(match self.calm_wait {
            None => wait,
            Some(calm) if wait < calm => toward(calm, wait, (freed, 8 * among)),
            Some(calm) if allowed.is_crowded => calm,
            Some(calm) => wait.min(calm + wait * freed / among / CALM_RISES_BY),
        });
    }

    /// The calm wait, but no less than distance explains.
    pub fn least_wait(&self, allowed: Allowance) -> Micros {
        self.calm_wait().max(TRIPS * allowed.distance)
    }

    fn aim(&self, allowed: Allowance) -> Micros {
        // The fourth root of `USUAL / width`, in 256ths.
        let share = ((USUAL << 32) / self.width()).isqrt().isqrt();
        self.least_wait(allowed) * 3 / 2 + allowed.slack.saturating_mul(share) / 256
    }

    /// The parts at which the `wait` would have been the aim, had all of it been in queues.
    fn fitting(&self, among: u64, wait: Micros, allowed: Allowance) -> u64 {
        let aim = self.aim(allowed).min(STEP * wait);
        if allowed.is_refusing {
            let fitting = toward(self.parts, self.parts * aim.min(2 * wait) / wait, (1, GENTLY));
            return fitting.min(self.parts.max(2 * among * PARTS));
        }
        let least = match wait <= aim {
            false => self.parts / STEP,
            true if allowed.is_crowded => self.parts,
            true => (FIRST * PARTS).clamp(self.parts - self.parts / 64, STEP * self.parts),
        };
        (among * PARTS * aim / wait).max(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Micros = 1_000;
    const ALLOWED: Allowance = Allowance {
        slack: 300 * MS,
        distance: 0,
        is_pressed: true,
        is_crowded: false,
        is_refusing: false,
    };

    /// Brokers before a group that serves in order, and whose answers then take `trip`.
    struct Model {
        now: Micros,
        trip: Micros,
        /// Each broker's window, and what waits there.
        brokers: Vec<(Window, u64)>,
        queue: VecDeque<(usize, Micros)>,
        answers: VecDeque<(Micros, usize, Micros)>,
    }

    impl Model {
        fn calm(brokers: usize, trip: Micros) -> Model {
            let brokers = (0..brokers).map(|_| (Window::new(4), 0)).collect();
            let (queue, answers) = Default::default();
            let mut model = Model { now: 0, trip, brokers, queue, answers };
            model.run(3_000, 7, 10);
            model
        }

        /// Rates are for a millisecond. Gives the answers, and the longest wait past a broker.
        fn run(&mut self, ms: u64, offered: usize, capacity: usize) -> (u64, Micros) {
            let (mut count, mut longest) = (0, 0);
            for _ in 0..ms {
                self.now += MS;
                let (now, brokers) = (self.now, self.brokers.len());
                let first = (now / MS) as usize * offered;
                (first..first + offered).for_each(|n| self.brokers[n % brokers].1 += 1);
                for (at, (window, waiting)) in self.brokers.iter_mut().enumerate() {
                    let sent = window.width().saturating_sub(window.under_way).min(*waiting);
                    *waiting -= sent;
                    window.occupy(now, sent);
                    self.queue.extend((0..sent).map(|_| (at, now)));
                }
                let served = self.queue.drain(..capacity.min(self.queue.len()));
                self.answers.extend(served.map(|(at, sent)| (now + self.trip, at, sent)));
                while let Some((_, at, sent)) = self.answers.pop_front_if(|it| it.0 <= now) {
                    let (window, waiting) = &mut self.brokers[at];
                    window.answered(
                        (sent, now),
                        now - sent,
                        Allowance { is_crowded: *waiting > 0, ..ALLOWED },
                    );
                    (count, longest) = (count + 1, longest.max(now - sent));
                }
            }
            (count, longest)
        }
    }

    #[test]
    fn at_four_times_its_capacity_a_group_stays_busy_and_quick_behind_few_brokers_or_many() {
        for (brokers, trip) in [(1, 20), (12, 20), (240, 20), (12, 300), (240, 300)] {
            let mut model = Model::calm(brokers, trip * MS);
            model.run(30_000, 40, 10);
            let (answers, longest) = model.run(60_000, 40, 10);
            assert!(answers > 590_000, "{answers} answers behind {brokers}");
            assert!(longest < (3 * trip / 2 + 550) * MS, "{longest} behind {brokers}");
        }
    }

    #[test]
    fn a_failover_near_capacity_is_made_up_for_nearly_as_fast_as_the_group_can() {
        for trip in [20, 300] {
            let mut model = Model::calm(12, trip * MS);
            model.run(3_000, 9, 10);
            model.run(1_000, 9, 0);
            model.run(9_500, 9, 10);
            let waiting = model.brokers.iter().map(|it| it.1).sum::<u64>();
            assert_eq!((waiting, model.queue.len()), (0, 0), "at {trip} ms");
        }
    }
}
