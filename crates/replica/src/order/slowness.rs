//! Finds the working member that is much slower than the other two (G9).
//!
//! Three members keep in step however slow one of them is, so lateness shows little of that. Instead each says
//! what it adds to a commit itself. That leaves out its waits for others, so a liar can raise only its own figure.

use std::collections::VecDeque;

use harbourline_types::{Micros, SEATS, Seat};

use super::Order;
use super::spare::SPARE;
use crate::block::EpochRound;
use crate::context::Context;

/// A member must be the slowest for this long, which one stall does not explain. In an overload figures swing
/// slowly, so it must also be so for this many times the next member's figure.
const STEADILY: (Micros, u64) = (500_000, 6);
/// A figure that is older says nothing of the present.
const FRESH: Micros = 1_000_000;
/// After a change the member that has come in has this long to catch up.
const SETTLING: Micros = 2_000_000;
/// With less to do it may only seem quick. So it stays out for the one time, and four times as long at each
/// relapse, up to the other.
const TERMS: (Micros, Micros) = (16_000_000, 256_000_000);

#[derive(Default)]
pub struct Slowness {
    /// Moving means: from an own block to its being sent, and from a commit to its records.
    sending: Micros,
    executing: Micros,
    /// The commits that have gone to the other thread, and when.
    under_way: VecDeque<(EpochRound, Micros)>,
    /// What each mate last said of itself, and when.
    told: [Option<(Micros, Micros)>; SEATS],
    /// The slowest, and since when it has been.
    suspect: Option<(usize, Micros)>,
    out: Option<Out>,
    /// Each member's last term, and when that ended.
    terms: [(Micros, Micros); SEATS],
}

#[derive(Clone, Copy)]
struct Out {
    seat: usize,
    /// Its figure at the time. Only one that is slower than that takes its place.
    delay: Micros,
    since: Micros,
}

fn smooth(mean: &mut Micros, sample: Micros) {
    *mean = (*mean * 7 + sample.min(FRESH)) / 8;
}

impl Slowness {
    pub fn sent(&mut self, took: Micros) {
        smooth(&mut self.sending, took);
    }

    pub fn executes(&mut self, round: EpochRound, now: Micros) {
        self.under_way.push_back((round, now));
    }

    /// A commit on the event loop counts for nothing here, since it shows in the queues.
    pub fn executed(&mut self, round: EpochRound, now: Micros) {
        let begun = std::iter::from_fn(|| self.under_way.pop_front_if(|(it, _)| *it <= round));
        let took = begun.last().filter(|(it, _)| *it == round).map_or(0, |(_, at)| now - at);
        smooth(&mut self.executing, took);
    }

    pub fn hear(&mut self, seat: usize, delay: Micros, now: Micros) {
        self.told[seat] = Some((delay.min(4 * FRESH), now));
    }

    /// The member other than the spare that this one would do without.
    pub fn slowest(&self) -> Option<usize> {
        self.out.map(|out| out.seat).filter(|seat| *seat != SPARE)
    }

    /// `margin` is what a change of members must gain, beyond a half.
    fn judge(&mut self, delays: [Option<Micros>; SEATS], margin: Micros, now: Micros) {
        let exceeds = |delay: Micros, other: Micros, margin| delay > other + other / 2 + margin;
        let idle = self.out.map_or(SPARE, |out| out.seat);
        let mut working: [_; SEATS] = std::array::from_fn(|seat| (delays[seat], seat));
        working.swap(0, idle);
        working[1..].sort_unstable();
        let [_, (quickest, _), (second, _), (slowest, seat)] = working;

        if let Some(out) = self.out.filter(|out| now >= self.terms[out.seat].1) {
            let pair = delays[out.seat].zip(slowest).filter(|_| out.seat != SPARE);
            if pair.is_none_or(|(own, slowest)| !exceeds(own, slowest, margin / 2)) {
                (self.out, self.suspect, self.terms[out.seat].1) = (None, None, now);
                return;
            }
        }
        let other = self.out.map_or(0, |out| out.delay.max(delays[out.seat].unwrap_or(0)));
        let is_settled = self.out.is_none_or(|out| now >= out.since + SETTLING);
        let is_slow =
            |(delay, second): &(Micros, Micros)| exceeds(*delay, other.max(*second), margin);
        let slow = quickest.and(slowest.zip(second)).filter(is_slow).filter(|_| is_settled);
        self.suspect.take_if(|(suspect, _)| slow.is_none() || *suspect != seat);
        let Some((delay, second)) = slow else { return };
        if now >= self.suspect.get_or_insert((seat, now)).1 + STEADILY.0.max(STEADILY.1 * second) {
            let (term, ended) = self.terms[seat];
            let term = if now < ended + TERMS.1 { 4 * term } else { 0 }.clamp(TERMS.0, TERMS.1);
            self.terms[seat] = (term, now + term);
            (self.out, self.suspect) = (Some(Out { seat, delay, since: now }), None);
        }
    }
}

impl Order {
    /// What this member adds to a commit: its queues, its disk and its ledger.
    pub(super) fn own_delay(&self, cx: &Context) -> Micros {
        self.queueing_delay(cx) + self.slowness.sending + self.slowness.executing
    }

    pub(super) fn judge_slowness(&mut self, cx: &Context) {
        let (now, margin) = (cx.now.monotonic, cx.settings.pacing.tolerated_slowness);
        let is_lost = |seat: &Seat| self.slowest() != Some(*seat) && self.is_down(cx, *seat, now);
        let lacks_spare = self.spare_rests(cx) && self.spare_ignores_nudges(cx);
        // A group that has lost a member needs all the others.
        if lacks_spare || Seat::ALL.iter().any(is_lost) || !self.is_at_work(cx) {
            (self.slowness.out, self.slowness.suspect) = (None, None);
            return;
        }
        let is_fresh = |(_, at): &(Micros, Micros)| now < at + FRESH;
        let mut delays = self.slowness.told.map(|it| it.filter(is_fresh).map(|(delay, _)| delay));
        delays[cx.me.index()] = Some(self.own_delay(cx));
        self.slowness.judge(delays, margin, now);
    }

    pub fn slowest(&self) -> Option<Seat> {
        self.slowness.slowest().map(Seat::wrapping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Micros = 1_000;

    /// Each change of the slowest with its time in ms, given each member's figure at a time and with a member out.
    fn changes(
        seconds: u64,
        figures: impl Fn(u64, Option<usize>) -> [u64; SEATS],
    ) -> Vec<(u64, Option<usize>)> {
        let (mut slowness, mut changes) = (Slowness::default(), Vec::new());
        for at in (0..seconds * 1_000).step_by(50) {
            let before = slowness.slowest();
            let mut delays = figures(at, before).map(|it| Some(it * MS));
            delays[SPARE].take_if(|_| before.is_none());
            slowness.judge(delays, 30 * MS, at * MS);
            changes.extend(Some((at, slowness.slowest())).filter(|(_, now)| *now != before));
        }
        changes
    }

    #[test]
    fn g9_even_members_a_stall_and_a_load_on_all_change_nothing() {
        assert_eq!(changes(60, |_, _| [60, 100, 80, 10]), []);
        assert_eq!(changes(60, |at, _| [10, if at % 5_000 < 400 { 900 } else { 10 }, 10, 10]), []);
        assert_eq!(changes(60, |_, _| [400, 500, 420, 10]), []);
    }

    #[test]
    fn g9_a_slow_member_stays_out_for_as_long_as_it_is_slow() {
        let figures = |at, _| [60, if at < 100_000 { 200 } else { 60 }, 60, 60];
        assert_eq!(changes(200, figures), [(500, Some(1)), (100_000, None)]);
    }

    #[test]
    fn g9_one_that_is_quick_only_while_it_is_out_is_tried_ever_more_seldom() {
        let all = changes(700, |_, out| [60, if out == Some(1) { 20 } else { 200 }, 60, 60]);
        let returns = all.iter().filter(|(_, out)| out.is_none()).map(|(at, _)| at / 1_000);
        assert_eq!(Vec::from_iter(returns), [16, 81, 337, 594]);
    }

    #[test]
    fn g9_a_spare_that_is_slower_still_gives_the_slot_back() {
        let all = changes(60, |_, _| [60, 200, 60, 400]);
        assert_eq!(all[..2], [(500, Some(1)), (3_000, None)]);
        assert!(all.len() <= 4, "{all:?}");
    }

    #[test]
    fn g9_a_liar_can_put_out_only_itself() {
        for liar in 0..SEATS {
            for lie in [0, 4_000] {
                let all =
                    changes(60, |_, _| std::array::from_fn(|it| if it == liar { lie } else { 60 }));
                assert!(all.iter().all(|(_, out)| out.is_none_or(|it| it == liar)), "{all:?}");
            }
        }
    }
}
