//! The batch interval that paces a peer's rounds and frames.
//!
//! Short gaps give short waits until packets queue, and then each hop costs more than the gap
//! saved. So the interval follows the queueing that the peer measures within its own group. A group
//! that is not a hub also waits as long as its partners take to answer, since more commits would
//! only load them. Its own waits are left out of that, so the interval never feeds on itself.

use crate::tuning::BatchTuning;
use harbourline_replica::{Pacing, Stages, Timer};
use harbourline_types::{FillStage, GroupId, Micros, Record};

const ADJUST_EVERY: Micros = 100_000;
/// Adjustments in a row that tell a rise in load.
const LASTING: u64 = 3;
/// Queueing beyond this means that a machine is near its limit.
const CONGESTED: Micros = 5_000;
/// A partner's answer crosses between sites this many times and back. No interval would save that.
const ROUND_TRIPS_IN_AN_ANSWER: u64 = 2;
/// Replies say nothing of the present once none has come for this long.
const STALE: Micros = 1_000_000;

/// Between sites the hops are long anyway, so busy machines save packets and commits at little cost. From the
/// first of these queueing delays to the second, their waits grow by the percentages below (journal 1411).
const STRAIN: (Micros, Micros) = (5_000, 12_000);
const BUSY_BEAT_GROWS: u64 = 67;
const MOST_BEAT_GROWS: u64 = 50;
const HUB_WAVE_GROWS: u64 = 100;
const LAZY_GAP_GROWS: u64 = 100;
/// From this round trip on, the longest beat and the lazy gap are always grown. It is the frames of quiet groups
/// that load a hub.
const FAR: Micros = 20_000;

/// A sweep brings each of its groups about this many times the extracts of another fill.
const SWEEP_WEIGHT: u64 = 3;

/// What a peer has measured.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// The part of the round trip within the group that is spent in queues, and the rest.
    pub queueing: Micros,
    pub distance: Micros,
    /// Whether the group's members are at different sites.
    pub is_spread: bool,
    /// How many claims and grants have had a reply, and the median time until that was certified here.
    pub replies: (u64, Micros),
}

/// The smoothed mean of what a timer has recorded lately.
#[derive(Default)]
struct Recent {
    count: u64,
    total: Micros,
    mean: Micros,
}

impl Recent {
    fn follow(&mut self, Timer { all: timer, .. }: &Timer) -> Micros {
        let latest = (timer.total_micros - self.total).checked_div(timer.count - self.count);
        (self.count, self.total) = (timer.count, timer.total_micros);
        self.mean = (self.mean * 3 + latest.unwrap_or(self.mean)) / 4;
        self.mean
    }
}

pub struct Batching {
    given: BatchTuning,
    /// The smoothed strain in percent, and what that makes of the given tuning.
    strain: u64,
    tuning: BatchTuning,
    interval: Micros,
    /// How many adjustments in a row have found it far too short, and when the last was.
    too_short: u64,
    adjusted: Micros,
    /// Stream extracts ordered since then, and their smoothed rate a second.
    extracts: u64,
    extract_rate: u64,
    /// The fills that have ended since then: other homes' sweeps, and all the rest.
    sweeps: u64,
    fills: u64,
    /// The stages of an input's way through this group.
    own_stages: [Recent; 3],
    /// How many replies there had been, and when that last rose.
    replies: (u64, Micros),
}

impl Batching {
    pub fn new(tuning: BatchTuning) -> Batching {
        Batching {
            interval: tuning.least_beat_us,
            given: tuning,
            strain: 0,
            tuning,
            too_short: 0,
            adjusted: 0,
            extracts: 0,
            extract_rate: 0,
            sweeps: 0,
            fills: 0,
            own_stages: Default::default(),
            replies: (0, 0),
        }
    }

    pub fn interval(&self) -> Micros {
        self.interval
    }

    pub fn count_extract(&mut self) {
        self.extracts += 1;
    }

    /// Counts the fill that a record of `group` ends, if it ends one.
    pub fn count_fill(&mut self, group: GroupId, record: &Record) {
        let (fill, is_sweep) = match record {
            Record::Filled(filled)
                if filled.stage == FillStage::Certified || filled.share.is_some() =>
            {
                return;
            }
            Record::Filled(filled) => (filled.terms.fill, filled.stage == FillStage::PairSettled),
            Record::PairAborted { fill, .. } => (*fill, true),
            _ => return,
        };
        *(if is_sweep && fill.home != group { &mut self.sweeps } else { &mut self.fills }) += 1;
    }

    /// The share of the latest extracts that this group's own fills account for. Other homes' sweeps
    /// reach every group, and would make hubs of them all just when commits are dearest.
    fn extracts_of_fills(&self) -> u64 {
        match self.sweeps {
            0 => self.extracts,
            sweeps => self.extracts * self.fills / (self.fills + SWEEP_WEIGHT * sweeps),
        }
    }

    /// How long partners take to answer, beyond what distance explains.
    fn partners_time(&mut self, now: Micros, load: Load, stages: &Stages) -> Micros {
        let timers = [&stages.queue, &stages.commit, &stages.certify];
        let own: Micros =
            self.own_stages.iter_mut().zip(timers).map(|(s, timer)| s.follow(timer)).sum();
        let (count, reply_time) = load.replies;
        if count != self.replies.0 {
            self.replies = (count, now);
        }
        if self.is_hub() || now > self.replies.1 + STALE {
            return 0;
        }
        reply_time.saturating_sub(own + ROUND_TRIPS_IN_AN_ANSWER * load.distance)
    }

    fn follow_strain(&mut self, Load { queueing, distance, is_spread, .. }: Load) {
        let (from, to) = STRAIN;
        let strain =
            if is_spread { (queueing.clamp(from, to) - from) * 100 / (to - from) } else { 0 };
        // It is rounded toward that, so it gets there.
        self.strain = (self.strain * 3 + strain + if strain > self.strain { 3 } else { 0 }) / 4;
        let grown = |value: u64, most: u64, percent: u64| value + value * most * percent / 10_000;
        let for_others = if is_spread && distance >= FAR { 100 } else { self.strain };
        self.tuning = BatchTuning {
            busy_beat_us: grown(self.given.busy_beat_us, BUSY_BEAT_GROWS, self.strain),
            most_beat_us: grown(self.given.most_beat_us, MOST_BEAT_GROWS, for_others),
            hub_wave_percent: grown(self.given.hub_wave_percent, HUB_WAVE_GROWS, self.strain),
            lazy_gap_percent: grown(self.given.lazy_gap_percent, LAZY_GAP_GROWS, for_others),
            ..self.given
        };
    }

    /// Moves the interval toward what the load calls for; false if it is too soon.
    pub fn adjust(&mut self, now: Micros, load: Load, stages: &Stages) -> bool {
        let elapsed = now - self.adjusted;
        if elapsed < ADJUST_EVERY {
            return false;
        }
        self.follow_strain(load);
        let BatchTuning { least_beat_us, busy_beat_us, most_beat_us, gain, .. } = self.tuning;
        let congestion = load.queueing.saturating_sub(CONGESTED) * self.tuning.congestion_gain;
        let partners = self.partners_time(now, load, stages);
        let busy = (least_beat_us + gain * load.queueing)
            .max(partners)
            .min(busy_beat_us.max(least_beat_us));
        let target = (busy + congestion).max(partners * 2 / 3).min(most_beat_us);
        // A burst or a stall is soon over. A rise in load is not, and the packets of an interval
        // that is far too short build a backlog that takes seconds to clear.
        self.too_short = if target > self.interval * 3 / 2 { self.too_short + 1 } else { 0 };
        self.interval =
            if self.too_short >= LASTING { target } else { (self.interval * 3 + target) / 4 };
        let rate = self.extracts_of_fills() * 1_000_000 / elapsed;
        self.extract_rate = (self.extract_rate * 3 + rate) / 4;
        (self.adjusted, self.extracts, self.sweeps, self.fills) = (now, 0, 0, 0);
        true
    }

    fn share(&self, percent: u64) -> Micros {
        self.interval * percent / 100
    }

    fn is_hub(&self) -> bool {
        self.extract_rate >= self.tuning.hub_extracts_per_second
    }

    /// A group that trades with many others is on most fills' paths, so it runs faster.
    pub fn pacing(&self, base: Pacing) -> Pacing {
        // A congested hub is short of CPU, not of packets, and its own work then paces its payload
        // rounds.
        let busy = self.interval.min(self.tuning.busy_beat_us.max(self.tuning.least_beat_us));
        let wave_gap =
            if self.is_hub() { busy * self.tuning.hub_wave_percent / 100 } else { self.interval };
        Pacing { wave_gap, lazy_wait: wave_gap * self.tuning.lazy_input_percent / 100, ..base }
    }

    /// The rest that a link has before a lazy message.
    pub fn link_rest(&self) -> Micros {
        self.share(self.tuning.lazy_gap_percent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The interval in ms after 10 s of `load`, if inputs wait `own` in this group's queue.
    fn settled(
        tuning: BatchTuning,
        load: impl Fn(u64) -> Load,
        own: Micros,
        extracts: u64,
    ) -> Micros {
        let (mut batching, mut stages) = (Batching::new(tuning), Stages::default());
        for turn in 1..=100 {
            stages.queue.record(0, own);
            (0..extracts).for_each(|_| batching.count_extract());
            assert!(batching.adjust(turn * ADJUST_EVERY, load(turn), &stages));
        }
        (batching.interval() + 500) / 1000
    }

    fn replies_after(time: Micros) -> impl Fn(u64) -> Load {
        move |turn| Load { replies: (turn, time), ..Load::default() }
    }

    #[test]
    fn the_interval_follows_the_partners_time_and_not_the_groups_own_wait() {
        let interval = |own| settled(BatchTuning::default(), replies_after(30_000 + own), own, 1);
        assert_eq!([1_000, 20_000, 90_000].map(interval), [30; 3]);
    }

    #[test]
    fn neither_distance_nor_old_replies_lengthen_it_and_a_hub_follows_nobody() {
        let tuning = BatchTuning::default();
        let far = |turn| Load { distance: 80_000, ..replies_after(300_000)(turn) };
        assert_eq!(settled(tuning, far, 140_000, 1), 6);
        assert_eq!(settled(tuning, |turn| replies_after(90_000)(turn.min(50)), 0, 1), 6);
        assert_eq!(settled(tuning, replies_after(90_000), 0, 100), 6);
    }

    #[test]
    fn only_a_spread_group_that_queues_has_longer_waits_and_they_end_with_the_queues() {
        let waits = |is_spread, delays: &[Micros]| {
            let mut batching = Batching::new(BatchTuning::default());
            let delays = delays.iter().flat_map(|delay| std::iter::repeat_n(*delay, 100));
            for (turn, queueing) in (1..).zip(delays) {
                (0..100).for_each(|_| batching.count_extract());
                let load = Load { queueing, is_spread, ..Load::default() };
                batching.adjust(turn * ADJUST_EVERY, load, &Stages::default());
            }
            let wave_gap = batching.pacing(Pacing::default()).wave_gap;
            [batching.interval(), wave_gap, batching.link_rest()].map(|it| (it + 500) / 1000)
        };
        assert_eq!(waits(false, &[90_000]), [80, 21, 80]);
        assert_eq!(waits(true, &[90_000]), [120, 70, 240]);
        assert_eq!(waits(true, &[90_000, 4_000]), waits(false, &[4_000]));
    }

    #[test]
    fn a_quiet_group_between_sites_rests_its_links_twice_as_long() {
        let mut batching = Batching::new(BatchTuning::default());
        let load = Load { distance: 80_000, is_spread: true, ..Load::default() };
        batching.adjust(ADJUST_EVERY, load, &Stages::default());
        assert_eq!((batching.interval(), batching.link_rest()), (6_000, 12_000));
    }

    #[test]
    fn sweeps_make_a_hub_only_of_their_home() {
        let fill = harbourline_types::FillId { home: GroupId(0), sequence: 1 };
        let is_hub = |group| {
            let mut batching = Batching::new(BatchTuning::default());
            for turn in 1..=20 {
                (0..100).for_each(|_| batching.count_extract());
                batching.count_fill(group, &Record::PairAborted { fill, with: GroupId(2) });
                batching.adjust(turn * ADJUST_EVERY, Load::default(), &Stages::default());
            }
            batching.is_hub()
        };
        assert_eq!([0, 1].map(GroupId).map(is_hub), [true, false]);
    }

    #[test]
    fn a_lasting_rise_moves_the_interval_at_once_and_a_burst_does_not() {
        let interval = |delays: [Micros; 3]| {
            let mut batching = Batching::new(BatchTuning::default());
            for (turn, queueing) in (1..).zip(delays) {
                let load = Load { queueing, ..Load::default() };
                assert!(batching.adjust(turn * ADJUST_EVERY, load, &Stages::default()));
            }
            batching.interval()
        };
        assert_eq!([[4_000; 3], [4_000, 4_000, 0]].map(interval), [38_000, 16_500]);
    }

    #[test]
    fn the_interval_follows_queueing_within_its_bounds() {
        let (least_beat_us, busy_beat_us, most_beat_us) = (4_000, 20_000, 50_000);
        let tuning = BatchTuning {
            least_beat_us,
            busy_beat_us,
            most_beat_us,
            gain: 5,
            congestion_gain: 2,
            ..Default::default()
        };
        let interval = |queueing| settled(tuning, |_| Load { queueing, ..Load::default() }, 0, 0);
        assert_eq!([2_000, 4_500, 10_000, 900_000, 0].map(interval), [14, 20, 30, 50, 4]);
    }
}
