//! Smooths the forward steps of a member's wall clock (G5).
//!
//! Every timeout runs in group time, so a leap would fire them all at once. It would abort the fills
//! under way, and trip each dead man's switch. And group time never falls, so a leap that proves
//! wrong could not be undone. One is made only if the clocks of other groups bear it out.

use std::collections::BTreeMap;

use harbourline_types::io::Now;
use harbourline_types::{Genesis, GroupId, Micros, Millis, Panel, PeerId, SEATS};

/// A step of more than this is doubted ...
pub const JUMP: Millis = 2_000;
/// ... for this long, since group time never falls.
const DOUBT: Micros = 30_000_000;
/// A gap up to this size is made up at double speed. A longer one is leapt, because the group would
/// otherwise be out of step with the others for as long.
const LONGEST_SLEW: Lead = 600_000;

/// How long a member that has just started waits to be borne out, before it goes by clocks that
/// disagree. And how often it asks: in that time, after it, and about a later step.
const FIRST_WAIT: Micros = 2_000_000;
const ASK_AT_FIRST: Micros = 100_000;
const ASK_AGAIN: Micros = 1_000_000;
const ASK_LATER: Micros = 10_000_000;
/// How long a witness's answer counts. Asking each of 60 groups takes half a minute.
const TIME_COUNTS_FOR: Micros = 120_000_000;

/// How many milliseconds a clock is ahead of the monotonic one.
type Lead = i128;

/// Whose word sets a member's own clock aside at its start.
#[derive(Clone, Copy, Debug)]
pub struct Jury {
    own: GroupId,
    /// Or so many other groups: more than may be over-faulted. In a network that has fewer, it waits.
    others: usize,
    can_be_whole: bool,
}

impl Jury {
    /// `None` if the network has no other group.
    pub fn of(genesis: &Genesis, own: GroupId) -> Option<Jury> {
        let others = (Panel::full(genesis).may_be_over_faulted() + 1).max(2);
        let can_be_whole = genesis.assets.len() > others;
        (genesis.assets.len() > 1).then_some(Jury { own, others, can_be_whole })
    }
}

#[derive(Debug)]
pub struct WallClock {
    believed: Lead,
    /// The most that has been believed. A step back to it only mends a clock that had fallen.
    highest: Lead,
    doubted_since: Option<Micros>,
    /// How far the readings or group time had come, and when.
    reached: (Lead, Micros),
    /// Group time, and its lead when it last moved. It is not behind for standing still in a quiet spell.
    group: (Millis, Lead),
    /// `None` if the member goes by its own clock alone.
    jury: Option<Jury>,
    /// What other peers' clocks show, and when they said so, by group.
    witnesses: BTreeMap<GroupId, [Option<(Lead, Micros)>; SEATS]>,
    ask_at: Micros,
    start: Start,
    /// What its last run believed, if the machine has counted the time since.
    recalled: Option<Lead>,
    /// Whether it is kept from all peers, so that its wait for their clocks has yet to begin.
    is_apart: bool,
    /// Set once the time for an upgrade has passed, so that the other groups may be gone (V6).
    pub may_hold_back: bool,
    /// Whether it goes on from group time, since no clock has borne its own out.
    pub is_held_back: bool,
}

/// Whether the clock that the member started with has been judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Start {
    Unjudged,
    WaitingUntil(Micros),
    Judged,
}

fn lead(wall: Millis, monotonic: Micros) -> Lead {
    Lead::from(wall) - whole_millis(monotonic)
}

fn whole_millis(monotonic: Micros) -> Lead {
    Lead::from(monotonic / 1000)
}

impl WallClock {
    pub fn new(now: Now, jury: Option<Jury>) -> WallClock {
        let lead = lead(now.wall, now.monotonic);
        WallClock {
            believed: lead,
            highest: lead,
            doubted_since: None,
            reached: (lead, now.monotonic),
            group: (0, Lead::MIN),
            jury,
            witnesses: BTreeMap::new(),
            ask_at: 0,
            recalled: None,
            is_apart: false,
            may_hold_back: false,
            is_held_back: false,
            start: if jury.is_some() { Start::Unjudged } else { Start::Judged },
        }
    }

    pub fn recall(&mut self, time: Millis, now: Micros) {
        self.recalled = Some(lead(time, now));
    }

    pub fn keep_apart(&mut self, is_apart: bool) {
        self.is_apart = is_apart;
        if !self.is_judged() {
            self.start = Start::Unjudged;
        }
    }

    pub fn hear(&mut self, witness: PeerId, wall: Millis, now: Micros) {
        self.forget_old_times(now);
        let group = self.witnesses.entry(witness.group()).or_default();
        group[witness.seat().index()] = Some((lead(wall, now), now));
    }

    /// A clock that was once wrong must not count beside one that is wrong now.
    fn forget_old_times(&mut self, now: Micros) {
        for told in self.witnesses.values_mut().flatten() {
            told.take_if(|(_, at)| *at + TIME_COUNTS_FOR <= now);
        }
    }

    /// Each group's clocks, highest first. Only one of a group can be wrong, but one of each may be.
    fn groups(&self) -> impl Iterator<Item = (GroupId, Vec<Lead>)> {
        self.witnesses.iter().map(|(id, group)| {
            let mut leads: Vec<_> = group.iter().flatten().map(|(lead, _)| *lead).collect();
            leads.sort_unstable_by(|a, b| b.cmp(a));
            (*id, leads)
        })
    }

    /// The latest time that a group shows: one that two agree on, or that lies between two others.
    /// It takes the whole jury.
    fn witnessed(&self) -> Option<Lead> {
        let shown = |leads: Vec<Lead>| match leads[..] {
            [first, second] => (first <= second + Lead::from(JUMP)).then_some(second),
            _ => leads.get(1).copied(),
        };
        let times: BTreeMap<_, _> =
            self.groups().filter_map(|(group, leads)| Some((group, shown(leads)?))).collect();
        let Jury { own, others, .. } = self.jury?;
        let are_enough = times.contains_key(&own) || times.len() >= others;
        times.into_values().max().filter(|_| are_enough)
    }

    /// Whether other clocks have been heard, and more may yet make a jury with them.
    fn awaits_jury(&self) -> bool {
        !self.witnesses.is_empty() && self.jury.is_some_and(|jury| jury.can_be_whole)
    }

    fn is_borne_out(&self, lead: Lead) -> bool {
        let reaches = |leads: Vec<Lead>| leads.get(1).is_some_and(|it| lead <= it + LONGEST_SLEW);
        self.jury.is_none() || self.groups().map(|(_, leads)| leads).any(reaches)
    }

    /// A clock that starts far ahead of group time may follow an outage, or be wrong, and only other
    /// clocks can tell. So the member waits until they bear it out, or else goes by them. A group
    /// with no time yet does not wait long, and then goes by its own. Nor does a member that recalls
    /// the time wait: it knows as much as if it had run on.
    pub fn judge_start(&mut self, now: Now, group_time: Millis) {
        let until = match self.start {
            Start::Unjudged => now.monotonic + FIRST_WAIT,
            Start::WaitingUntil(until) => until,
            Start::Judged => return,
        };
        let recalled = self.recalled.filter(|_| group_time > 0);
        let known = lead(group_time, now.monotonic).max(recalled.unwrap_or(Lead::MIN));
        let is_near = self.believed <= known + LONGEST_SLEW;
        self.start = match self.witnessed().or(recalled.and(Some(known))) {
            _ if is_near || self.is_borne_out(self.believed) => Start::Judged,
            _ if self.is_apart => Start::WaitingUntil(now.monotonic + FIRST_WAIT),
            _ if now.monotonic < until => Start::WaitingUntil(until),
            Some(lead) => {
                tracing::warn!(
                    "this machine's clock is far ahead of other peers' or its own last run's, and is ignored"
                );
                (self.believed, self.highest, self.reached) = (lead, lead, (lead, now.monotonic));
                Start::Judged
            }
            None if group_time == 0 && (!self.awaits_jury() || now.monotonic >= until + DOUBT) => {
                Start::Judged
            }
            None if self.may_hold_back => {
                let lead = lead(group_time, now.monotonic);
                (self.believed, self.highest, self.reached) = (lead, lead, (lead, now.monotonic));
                self.is_held_back = true;
                Start::Judged
            }
            None => Start::WaitingUntil(until),
        };
    }

    /// Whether the member has waited in vain for other clocks, and waits on.
    pub fn is_unconfirmed(&self, now: Micros) -> bool {
        matches!(self.start, Start::WaitingUntil(until) if until <= now)
    }

    pub fn is_judged(&self) -> bool {
        self.start == Start::Judged
    }

    /// When to ask the witnesses next, if there is cause.
    pub fn ask_at(&self) -> Option<Micros> {
        let has_cause = !self.is_judged() || self.doubted_since.is_some();
        (has_cause && self.jury.is_some()).then_some(self.ask_at)
    }

    pub fn asked(&mut self, now: Micros) {
        self.ask_at = now
            + match self.start {
                Start::Judged => ASK_LATER,
                _ if self.is_unconfirmed(now) => ASK_AGAIN,
                _ => ASK_AT_FIRST,
            };
    }

    /// The wall clock, less any step that is in doubt.
    pub fn believed(&self, now: Micros) -> Millis {
        Millis::try_from((self.believed + whole_millis(now)).max(0)).unwrap_or(Millis::MAX)
    }

    /// The same, less what it has yet to make up of a step.
    pub fn smoothed(&self, now: Micros) -> Millis {
        let lead = self.believed.min(self.reach(now));
        Millis::try_from((lead + whole_millis(now)).max(0)).unwrap_or(Millis::MAX)
    }

    /// How far it may have come by `now`, at double speed.
    fn reach(&self, now: Micros) -> Lead {
        let (reached, since) = self.reached;
        reached + (whole_millis(now) - whole_millis(since)).max(0)
    }

    /// Has a member that starts make up a step from where its mates stand, as if it had run on.
    /// It goes by the second lowest of their times, which a liar cannot pull down.
    pub fn fall_in(&mut self, own: GroupId, now: Micros) {
        let mates = self.groups().find(|(group, _)| *group == own);
        let theirs = mates.and_then(|(_, leads)| leads.into_iter().rev().nth(1));
        if let Some(lead) = theirs.filter(|lead| lead + Lead::from(JUMP) < self.reached.0) {
            self.reached = (lead, now);
        }
    }

    /// The time by this clock, which closes in on the wall clock from `group_time` or its last answer.
    pub fn follow(&mut self, now: Now, group_time: Millis) -> Millis {
        let uptime = whole_millis(now.monotonic);
        let reach = self.reach(now.monotonic);
        let needs_leap = |lead: Lead| lead > reach + LONGEST_SLEW;

        if self.doubted_since.is_some() {
            self.forget_old_times(now.monotonic);
        }
        let shown = lead(now.wall, now.monotonic);
        let expected = if needs_leap(shown) { self.believed } else { self.highest };
        if shown <= expected + Lead::from(JUMP)
            || now.monotonic >= *self.doubted_since.get_or_insert(now.monotonic) + DOUBT
                && (!needs_leap(shown) || self.is_borne_out(shown))
        {
            (self.believed, self.doubted_since) = (shown, None);
            (self.highest, self.is_held_back) = (self.highest.max(shown), false);
        }

        let lead = if needs_leap(self.believed) { self.believed } else { self.believed.min(reach) };
        if group_time != self.group.0 {
            self.group = (group_time, Lead::from(group_time) - uptime);
        }
        self.reached = (lead.max(self.group.1), now.monotonic);
        Millis::try_from((lead + uptime).max(0)).unwrap_or(Millis::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: i64 = 1_000_000;

    fn alone(now: Now) -> WallClock {
        WallClock::new(now, None)
    }

    /// A clock in the last of so many groups.
    fn among(groups: u16, now: Now) -> WallClock {
        let genesis = harbourline_types::fixture::small_network(groups, 1, 1).0;
        WallClock::new(now, Jury::of(&genesis, GroupId(groups - 1)))
    }

    fn at(second: u64, wall: Millis) -> Now {
        Now { monotonic: second * 1_000_000, wall }
    }

    /// The clock's error in each second, if the wall clock's is `error` and group time keeps up with
    /// it, or else runs at half speed. All are in seconds.
    fn errors(error: impl Fn(i64) -> i64) -> Vec<i64> {
        let at = |second: i64| at(second as u64, (START + second + error(second)) as Millis * 1000);
        let (mut clock, mut group) = (alone(at(0)), at(0).wall);
        let each = |second| {
            group = clock.follow(at(second), group).max(group + 500 * u64::from(second > 0));
            // Group time has moved by the next tick.
            clock.follow(at(second), group);
            group as i64 / 1000 - START - second
        };
        (0..700).map(each).collect()
    }

    #[test]
    fn a_leap_forward_is_believed_only_if_it_lasts() {
        let mut clock = alone(at(0, 5_000));
        assert_eq!(clock.follow(at(1, 900_000), 0), 6_000);
        assert_eq!(clock.follow(at(2, 7_000), 0), 7_000);
        assert_eq!(clock.follow(at(3, 902_000), 0), 8_000);
        assert_eq!(clock.follow(at(33, 932_000), 0), 932_000);
    }

    #[test]
    fn a_step_forward_that_does_not_last_is_ignored() {
        for step in [3, 180, 86_400] {
            let errors = errors(|second| if (10..39).contains(&second) { step } else { 0 });
            assert_eq!(errors, [0; 700]);
        }
    }

    #[test]
    fn a_step_that_lasts_is_made_up_at_double_speed() {
        for (step, believed_at) in [(2, 10), (180, 40), (600, 40)] {
            let expected = (0..700).map(|second| (second + 1 - believed_at).clamp(0, step));
            let errors = errors(|second| if second >= 10 { step } else { 0 });
            assert_eq!(errors, expected.collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_step_of_over_ten_minutes_is_leapt_once_it_has_lasted() {
        let errors = errors(|second| if second >= 10 { 602 } else { 0 });
        assert_eq!(errors[38..42], [0, 0, 602, 602]);
    }

    #[test]
    fn a_clock_that_fell_and_is_mended_catches_up_at_once_without_a_leap() {
        for fall in [180, START] {
            let errors = errors(|second| if (11..35).contains(&second) { -fall } else { 0 });
            assert_eq!([10, 34, 35, 40, 46, 699].map(|at| errors[at]), [0, -12, -11, -6, 0, 0]);
        }
    }

    #[test]
    fn a_fall_in_a_quiet_spell_leaves_nothing_to_make_up() {
        let (mut clock, group) = (alone(at(0, 900_000)), 900_000);
        clock.follow(at(0, 900_000), group);
        assert_eq!(clock.follow(at(500, 0), group), 0);
        assert_eq!(clock.follow(at(501, 1_401_000), group), 1_401_000);
    }

    #[test]
    fn a_clock_that_was_once_far_ahead_is_still_doubted_when_it_leaps_again() {
        let mut clock = alone(at(0, 86_400_000));
        assert_eq!(clock.follow(at(1, 1_000), 1_000), 1_000);
        assert_eq!(clock.follow(at(2, 86_402_000), 2_000), 2_000);
    }

    const YEAR: Millis = 31_557_600_000;

    fn hear(clock: &mut WallClock, second: u64, walls: &[Millis]) {
        (0..)
            .zip(walls)
            .for_each(|(peer, wall)| clock.hear(PeerId(peer), *wall, second * 1_000_000));
    }

    #[test]
    fn a_leap_needs_two_witnesses_however_long_it_lasts() {
        let mut clock = among(2, at(0, 5_000));
        clock.judge_start(at(0, 5_000), 4_000);
        assert_eq!((clock.is_judged(), clock.ask_at()), (true, None));
        assert_eq!(clock.follow(at(1, YEAR), 0), 6_000);
        assert_eq!(clock.follow(at(100, YEAR), 0), 105_000);
        assert!(clock.ask_at().is_some());
        hear(&mut clock, 100, &[YEAR, 105_000, 105_000]);
        assert_eq!(clock.follow(at(9_000, YEAR), 0), 9_005_000);
        hear(&mut clock, 9_000, &[YEAR, YEAR]);
        assert_eq!(clock.follow(at(9_000, YEAR), 0), YEAR);
    }

    #[test]
    fn a_start_far_ahead_waits_for_two_clocks_of_one_group() {
        let cases: [&[(u16, Millis)]; 4] =
            [&[], &[(4, YEAR)], &[(4, YEAR), (5, 9_000)], &[(4, YEAR), (8, YEAR), (12, 9_000)]];
        for witnesses in cases {
            let mut clock = among(2, at(0, YEAR));
            witnesses.iter().for_each(|(peer, wall)| clock.hear(PeerId(*peer), *wall, 0));
            [0, 2, 9_000].into_iter().for_each(|second| clock.judge_start(at(second, 0), 5_000));
            assert!(!clock.is_judged() && clock.is_unconfirmed(2_000_000), "{witnesses:?}");
        }
    }

    /// Whether a right clock yields when these peers show the time at which its group stopped, a year ago.
    fn is_held_back(groups: u16, peers: std::ops::Range<u16>) -> bool {
        let mut clock = among(groups, at(0, YEAR));
        peers.for_each(|peer| clock.hear(PeerId(peer), 5_000, 0));
        (0..100).any(|second| {
            let now = at(second, YEAR + 1_000 * second);
            clock.judge_start(now, 5_000);
            clock.is_judged() && clock.follow(now, 5_000) < YEAR
        })
    }

    #[test]
    fn a_clock_yields_only_to_its_own_group_or_to_more_groups_than_may_be_over_faulted() {
        assert!(!is_held_back(3, 0..4) && is_held_back(3, 0..8) && is_held_back(3, 8..10));
        assert!(!is_held_back(60, 0..20) && is_held_back(60, 0..24));
    }

    #[test]
    fn a_new_group_yields_only_to_a_whole_jury() {
        let behind = YEAR - 1_800_000;
        for (groups, peers, expected) in [(2, 0..4, YEAR), (3, 0..4, YEAR), (3, 0..8, behind)] {
            let mut clock = among(groups, at(0, YEAR));
            for second in 0..100 {
                let heard = peers.clone().filter(|peer| *peer < 4 || second >= 10);
                let (wall, now) = (behind + 1_000 * second, second * 1_000_000);
                heard.for_each(|peer| clock.hear(PeerId(peer), wall, now));
                clock.judge_start(at(second, YEAR + 1_000 * second), 0);
            }
            assert!(clock.is_judged());
            assert_eq!(clock.believed(0), expected, "{groups} groups, {peers:?}");
        }
    }

    /// journal/bugs/new-group-takes-one-groups-time.md
    #[test]
    #[should_panic(expected = "it keeps its own time")]
    fn known_issue_a_new_group_of_two_keeps_clocks_that_are_far_ahead() {
        let believed = |groups, witnesses| {
            let mut clock = among(groups, at(0, 2 * YEAR));
            for second in 0..100 {
                let (wall, now) = (YEAR + 1_000 * second, second * 1_000_000);
                (0..witnesses).for_each(|peer| clock.hear(PeerId(peer), wall, now));
                clock.judge_start(at(second, YEAR + wall), 0);
            }
            assert!(clock.is_judged());
            clock.believed(0)
        };
        assert_eq!(believed(3, 8), YEAR);
        assert_eq!(believed(2, 4), YEAR, "it keeps its own time");
    }

    #[test]
    fn a_time_that_was_told_long_ago_does_not_second_a_liars() {
        let mut clock = among(3, at(0, YEAR));
        clock.hear(PeerId(8), 5_000, 0);
        clock.judge_start(at(0, YEAR), 5_000);
        clock.hear(PeerId(9), 205_000, 200_000_000);
        clock.judge_start(at(200, YEAR + 200_000), 5_000);
        assert!(!clock.is_judged());
    }

    #[test]
    fn a_clock_does_not_yield_to_the_only_other_group() {
        assert!(!is_held_back(2, 0..4), "an over-faulted group holds its time back");
    }

    #[test]
    fn a_member_that_recalls_the_time_needs_no_witness_and_makes_no_leap() {
        for (recalled, judged_at) in [(YEAR, 0), (900_000, 2)] {
            let mut clock = among(2, at(0, YEAR));
            clock.recall(recalled, 0);
            // The only other group is over-faulted.
            hear(&mut clock, 0, &[5_000; 4]);
            let now = |second| at(second, YEAR + 1_000 * second);
            (0..=judged_at).for_each(|second| clock.judge_start(now(second), 5_000));
            assert!(clock.is_judged());
            for second in judged_at..100 {
                assert_eq!(clock.follow(now(second), 5_000), recalled + 1_000 * second);
            }
        }
    }

    #[test]
    fn a_wiped_member_waits_for_other_clocks_from_when_it_can_hear_them() {
        let mut clock = among(2, at(0, YEAR));
        let now = |second| at(second, YEAR + 1_000 * second);
        clock.keep_apart(true);
        (0..10).for_each(|second| clock.judge_start(now(second), 0));
        clock.keep_apart(false);
        clock.judge_start(now(20), 0);
        assert!(!clock.is_judged(), "it trusts a clock that nobody could have borne out");
        clock.judge_start(now(22), 0);
        assert!(clock.is_judged());
    }

    #[test]
    fn one_slow_witness_does_not_set_the_time_of_a_new_group() {
        let mut clock = among(2, at(0, YEAR));
        hear(&mut clock, 0, &[YEAR, YEAR - 3_600_000]);
        [0, 2].into_iter().for_each(|second| clock.judge_start(at(second, 0), 0));
        assert!(clock.is_judged());
        assert_eq!(clock.believed(0), YEAR);
    }

    #[test]
    fn a_start_far_ahead_goes_by_the_witnesses() {
        let cases: [(&[Millis], u64, Millis); 4] = [
            (&[0, YEAR, YEAR], 0, YEAR),
            (&[0, 0, 0, 0, YEAR, YEAR], 0, YEAR),
            (&[9_000; 6], 2, 11_000),
            (&[YEAR, 9_000, 9_000, 0, 9_000, 9_000], 2, 11_000),
        ];
        for (witnesses, judged_at, expected) in cases {
            let mut clock = among(3, at(0, YEAR));
            hear(&mut clock, 0, witnesses);
            let now = |second| at(second, YEAR + 1_000 * second);
            for second in 0..=judged_at {
                assert!(!clock.is_judged());
                clock.judge_start(now(second), 5_000);
            }
            assert!(clock.is_judged());
            assert_eq!(clock.follow(now(judged_at), 5_000), expected);
        }
    }
}
