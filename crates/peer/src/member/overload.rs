//! Who gives way when a member has more input than it can order. Honest brokers keep to their windows,
//! so this is for a peer that does not.

use crate::admission::quota::{Usage, is_protective, weight};
use crate::outbox::Asker;
use harbourline_types::{Account, Input, Micros, Millis};

/// The least pressure, in percent, at which anything is turned away.
const FIRST_TO_GIVE_WAY: u64 = 25;
/// Windows aim at one `overload_after_ms`, so a wait of this many is a pressure of 100%.
const FULL_AT: u64 = 2;
/// A queue stands once the pressure has not been under [`CALM`] for this many, which outlasts a failover.
const STANDS_AFTER: u64 = 8;
const CALM: u64 = 20;

/// A member's admission control.
#[derive(Default)]
pub struct Overload {
    usage: Usage<Asker>,
    /// When inputs last waited for next to nothing.
    calm_at: Micros,
    /// Since when each input has found a queue.
    queued_since: Option<Micros>,
}

impl Overload {
    /// The `wait` for a block, as a percentage of the most that it should be. What a burst or a
    /// failover leaves drains by itself, so only a queue that stands can reach 100.
    pub fn pressure(&mut self, now: Micros, wait: Micros, limit_ms: Millis) -> u64 {
        let percent = wait / 10 / FULL_AT / limit_ms.max(1);
        if percent < CALM {
            self.calm_at = now;
        }
        let stands = (now - self.calm_at) / 1000 / STANDS_AFTER >= limit_ms;
        if stands { percent } else { percent.min(99) }
    }

    /// Whether inputs have long had to `wait`. Windows keep that short, so this is all that shows of
    /// the load that brokers shed.
    pub fn is_saturated(&mut self, now: Micros, wait: Micros, limit_ms: Millis) -> bool {
        self.queued_since = (wait / 250 > limit_ms).then(|| self.queued_since.unwrap_or(now));
        self.queued_since.is_some_and(|since| (now - since) / 1000 / STANDS_AFTER >= limit_ms)
    }

    /// Whether to order `input` when inputs wait for `percent` of the time that they should at
    /// most. What anyone can send for nothing gives way first, then new orders, and cancels last,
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
        let used = self.usage.add(now, from, weight(input));
        if percent < FIRST_TO_GIVE_WAY {
            return true;
        }
        let heavy = used > 2 * self.usage.mean();
        let is_paid_for = input.is_sealed()
            || matches!(input, Input::Request { request, .. } if has_funds(&request.request.owner));
        let limit = match (is_paid_for, is_protective(input), heavy) {
            (false, ..) if heavy || 2 * used > self.usage.total() => FIRST_TO_GIVE_WAY,
            (false, ..) | (true, false, true) => 100,
            (true, true, true) if 2 * used > self.usage.total() => 140,
            (true, true, true) => 300,
            (true, false, false) => 150,
            (true, true, false) => 400,
        };
        percent < limit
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

    #[test]
    fn a_failovers_queue_refuses_no_order_and_leaves_no_limit_behind() {
        let mut overload = Overload::default();
        let waits = [(10, 0), (11, 900), (12, 1_800), (13, 900), (14, 60), (15, 900)];
        let pressures = waits.map(|(at, wait)| overload.pressure(at * 1_000_000, wait * 1000, 300));
        assert_eq!(pressures, [0, 99, 99, 150, 10, 99]);
    }

    #[test]
    fn a_switchs_renewal_gives_way_no_sooner_than_a_cancel() {
        let renewal = request(Action::CancelAllAfter { after_ms: Some(5_000) });
        let mut overload = Overload::default();
        assert!(overload.admits(0, (Asker::Peer(PeerId(0)), &renewal), 399, |_| true));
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
        assert!(!admits(heavy, &cancel, 40, false) && !admits(light, &cancel, 100, false));
    }
}
