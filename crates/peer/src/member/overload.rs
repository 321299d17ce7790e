//! The overload rule: a member takes on no more work than it can finish soon (journal 215).
//!
//! Work is under way from its admission until it is executed. A burst drains by itself, so nothing
//! is refused until the oldest of it is late. But a whole turn's inputs are admitted at one instant,
//! and their age shows too late to stop the next. So once the member has had to refuse, it goes by
//! the time that all of the work will take, at the rate at which work has lately been finished.

use crate::admission::quota::{Usage, only_cancels, weight};
use crate::outbox::Asker;
use harbourline_types::{Account, Input, Micros};
use std::collections::VecDeque;

/// The least pressure, in percent, at which anything is turned away.
const FIRST_TO_GIVE_WAY: u64 = 60;
/// Less work than this, in actions, is no overload, however old: the group is waiting out a fault.
const LITTLE_WORK: u64 = 256;
/// What a member that is overloaded may always have under way, so that its rate can rise again.
const LEAST_WORK: u64 = 64;
/// The rate is taken over this long, and an overload lasts this long past its last refusal.
const MEMORY: Micros = 1_000_000;

/// Amounts of work, each with its time, oldest first.
#[derive(Default)]
struct Tally {
    entries: VecDeque<(Micros, u64)>,
    total: u64,
}

impl Tally {
    fn add(&mut self, now: Micros, work: u64) {
        match self.entries.back_mut() {
            Some((at, sum)) if *at == now => *sum += work,
            _ => self.entries.push_back((now, work)),
        }
        self.total += work;
    }

    fn take_before(&mut self, time: Micros) -> u64 {
        let before = self.total;
        while let Some((_, work)) = self.entries.pop_front_if(|(at, _)| *at < time) {
            self.total -= work;
        }
        before - self.total
    }
}

/// A member's admission control.
#[derive(Default)]
pub struct Overload {
    usage: Usage<Asker>,
    under_way: Tally,
    finished: Tally,
    /// Whether the oldest work had used up half of its time, when the pressure was last taken.
    is_slow: bool,
    /// When it last turned an input away with its work at the limit, and slow.
    refused_at: Option<Micros>,
}

impl Overload {
    /// Notes that all which was admitted before `time` is finished.
    pub fn finished_before(&mut self, now: Micros, time: Micros) {
        let work = self.under_way.take_before(time);
        if work > 0 {
            self.finished.add(now, work);
        }
        self.finished.take_before(now.saturating_sub(MEMORY));
    }

    pub fn is_overloaded(&self, now: Micros) -> bool {
        self.ends_at(now).is_some()
    }

    /// When the present overload will be over, if nothing more is refused.
    pub fn ends_at(&self, now: Micros) -> Option<Micros> {
        self.refused_at.map(|at| at + MEMORY).filter(|ends| now < *ends)
    }

    /// How long work takes beyond its time `on_the_wire`, as a percentage of the `limit`.
    /// `queued` inputs wait for a block.
    pub fn pressure(
        &mut self,
        now: Micros,
        queued: u64,
        on_the_wire: Micros,
        limit: Micros,
    ) -> u64 {
        self.finished.take_before(now.saturating_sub(MEMORY));
        // A group that finishes nothing is waiting out a fault, which is over once it makes blocks again.
        let is_stalled = self.finished.total == 0;
        let (work, oldest) = (self.under_way.total, self.under_way.entries.front());
        let age = oldest.map_or(0, |(at, _)| now.saturating_sub(*at));
        let expected = work * MEMORY / self.finished.total.max(1);
        // Once the load has fallen, so has the rate. Only work that is slow shows that it still holds.
        self.is_slow = age >= on_the_wire + limit / 2 && !is_stalled;
        let wait = match work {
            LEAST_WORK.. if self.is_overloaded(now) => expected,
            _ if is_stalled && queued < LITTLE_WORK => 0,
            LITTLE_WORK.. => expected.min(age),
            _ => 0,
        };
        100 * wait.saturating_sub(on_the_wire) / limit.max(1)
    }

    /// Whether to order `input` at a pressure of `percent`.
    /// What anyone can send for nothing gives way first, then new orders, and cancels last,
    /// because an offer binds its owner until it is cancelled. In each class the heaviest senders
    /// give way first, and one that sends most of everything does not outlast a light sender's
    /// orders.
    pub fn admits(
        &mut self,
        now: Micros,
        (from, input): (Asker, &Input),
        percent: u64,
        has_funds: impl Fn(&Account) -> bool,
    ) -> bool {
        let work = weight(input);
        let used = self.usage.add(now, from, work);
        let admits = percent < FIRST_TO_GIVE_WAY || percent < self.limit(input, used, has_funds);
        if admits {
            self.under_way.add(now, work);
        } else if percent >= 100 && self.is_slow {
            self.refused_at = Some(now);
        }
        admits
    }

    /// The pressure at which `input` gives way, if its sender has `used` this much of the second.
    fn limit(&self, input: &Input, used: u64, has_funds: impl Fn(&Account) -> bool) -> u64 {
        let heavy = used > 2 * self.usage.mean();
        let is_paid_for = input.is_sealed()
            || matches!(input, Input::Request { request, .. } if has_funds(&request.request.owner));
        match (is_paid_for, only_cancels(input), heavy) {
            (false, ..) if heavy || 2 * used > self.usage.total() => FIRST_TO_GIVE_WAY,
            (false, ..) => 100,
            (true, false, true) => 120,
            (true, true, true) if 5 * used > 4 * self.usage.total() => 140,
            (true, true, true) => 300,
            (true, false, false) => 150,
            (true, true, false) => 400,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Action, ActionId, GroupId, PeerId, Request, fixture};

    fn request(action: Action) -> Input {
        let key = fixture::trader_key(0);
        let (owner, group, actions) = (key.public(), GroupId(0), vec![(1, action)]);
        let request = Request::new(owner, group, 1, actions);
        let request = request.sign(&harbourline_types::Digest::ZERO, &key).into();
        Input::Request { request, broker: PeerId(0) }
    }

    /// A member that reads its inputs only between blocks. A block takes them all, and 100 µs for each.
    #[derive(Default)]
    struct Model {
        overload: Overload,
        now: Micros,
    }

    impl Model {
        /// Gives the actions admitted in about a second, as a percentage of those offered, and the
        /// longest commit.
        fn second(&mut self, offered: u64, stall: Micros) -> (u64, Micros) {
            let input =
                request(Action::Transfer { to: fixture::trader_key(1).public(), amount: 1 });
            let (ends, mut took, mut longest) = (self.now + MEMORY, 5_000 + stall, 0);
            let (mut all, mut admitted) = (0, 0);
            while self.now < ends {
                let arrived = offered * took / MEMORY;
                self.now += took;
                for sender in 0..arrived {
                    let percent = self.overload.pressure(self.now, admitted, 0, 300_000);
                    let from = Asker::Peer(PeerId(sender as u16 % 4));
                    admitted +=
                        u64::from(
                            self.overload.admits(self.now, (from, &input), percent, |_| true),
                        );
                }
                self.overload.finished_before(self.now, self.now);
                took = 5_000 + 100 * self.overload.under_way.total;
                (all, longest) = (all + arrived, longest.max(took));
            }
            (100 * admitted / all, longest)
        }
    }

    #[test]
    fn at_three_times_its_capacity_a_member_stays_quick_and_busy_and_then_takes_all_again() {
        let mut model = Model::default();
        assert_eq!(model.second(9_000, 0).0, 100);
        let seconds: Vec<_> = (0..20).map(|_| model.second(30_000, 0)).collect();
        let (admitted, longest): (Vec<_>, Vec<_>) = seconds[10..].iter().copied().unzip();
        assert!(admitted.iter().sum::<u64>() > 270, "{seconds:?}");
        assert!(longest.iter().all(|took| *took < MEMORY), "{seconds:?}");
        model.second(2_000, 0);
        assert_eq!(model.second(2_000, 0).0, 100);
        assert!(!model.overload.is_overloaded(model.now));
    }

    #[test]
    fn a_group_that_waits_out_a_fault_is_not_throttled() {
        let mut model = Model::default();
        model.second(2_000, 0);
        model.second(2_000, 5 * MEMORY);
        assert!(!model.overload.is_overloaded(model.now));
        assert_eq!(model.second(8_000, 0).0, 100);
    }

    #[test]
    fn heavy_senders_give_way_first_and_cancels_last() {
        let to = fixture::trader_key(1).public();
        let order = ActionId::new(GroupId(0), 1, &to, 1);
        let (spend, cancel) =
            (request(Action::Transfer { to, amount: 1 }), request(Action::Cancel { order }));
        let (heavy, light) = (Asker::Peer(PeerId(0)), Asker::Peer(PeerId(1)));
        let mut overload = Overload::default();
        let mut admits =
            |from, input, percent, funded| overload.admits(0, (from, input), percent, |_| funded);
        for sender in (1..10).chain([0; 100]) {
            assert!(admits(Asker::Peer(PeerId(sender)), &spend, 99, true));
        }
        assert!(!admits(heavy, &spend, 120, true));
        assert!(admits(light, &spend, 120, true));
        assert!(!admits(light, &spend, 200, true));
        assert!(admits(heavy, &cancel, 139, true) && admits(light, &cancel, 399, true));
        assert!(!admits(heavy, &cancel, 149, true), "a flood of cancels would shut out all orders");
        assert!(!admits(heavy, &cancel, 60, false) && !admits(light, &cancel, 100, false));
    }
}
