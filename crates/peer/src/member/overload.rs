//! Who gives way when a member's queue stands though it has asked for less. That takes a peer that does not
//! listen, or so many brokers that their narrowest windows are too much.

use crate::admission::quota::{Usage, weight};
use crate::outbox::Asker;
use harbourline_replica::Kind;
use harbourline_types::{Class, Input, Micros, Millis, Request};

/// The least pressure, in percent, at which anything is turned away.
const FIRST_TO_GIVE_WAY: u64 = 25;
/// A wait of this many times `overload_after_ms` is a pressure of 100%.
const FULL_AT: u64 = 4;
/// A queue stands once inputs have had to wait for this many, which outlasts a failover.
const STANDS_AFTER: u64 = 8;
/// A member goes on asking for less for this long. If it stopped with each block, the same brokers would be
/// spared each time, and their windows would crowd out the others.
const ASKS_FOR: Micros = 150_000;
/// Brokers' windows open again within about this time, so a shorter lull does not end an overload.
const LONGEST_LULL: Micros = 1_500_000;

/// The most that waiting orders add to the pressure on a cancel, which turns away only a flood of those.
const ORDERS_COUNT_UP_TO: u64 = 250;

/// The kind by whose wait `input` is judged. A stop keeps its place among orders, but is refused as late as a cancel.
pub fn kind_of(input: &Input) -> Kind {
    match input.class() {
        Class::Cancel | Class::Safeguard => Kind::Cancel,
        Class::Sealed => Kind::Sealed,
        _ => Kind::Plain,
    }
}

/// A member's admission control.
#[derive(Default)]
pub struct Overload {
    usage: Usage<Asker>,
    /// Since when each input has found a queue.
    queued_since: Option<Micros>,
    /// By kind, until when senders are asked for less.
    asks_until: [Micros; Kind::ALL.len()],
    /// When the queue began that has led to a spell of that, and when it was last too long.
    asking: Option<(Micros, Micros)>,
}

impl Overload {
    /// Notes the `wait` of the oldest input, and says whether the queue stands, or is only kept short by
    /// asking for less. That is all that shows of the load that brokers shed.
    pub fn is_saturated(&mut self, now: Micros, wait: Micros, limit_ms: Millis) -> bool {
        self.queued_since = (wait / 250 > limit_ms).then(|| self.queued_since.unwrap_or(now));
        let has_long_asked = self.asking.is_some_and(|(first, last)| {
            now < last + ASKS_FOR && (last + ASKS_FOR - first) / 1000 / STANDS_AFTER >= limit_ms
        });
        self.stands(now, limit_ms) || has_long_asked
    }

    /// Notes whether inputs of this `kind` wait too long, and says whether to ask for fewer.
    pub fn asks_for_fewer(&mut self, now: Micros, kind: Kind, is_late: bool) -> bool {
        let until = &mut self.asks_until[kind as usize];
        if is_late {
            *until = now + ASKS_FOR + 1;
            let spell = self.asking.filter(|(_, last)| now < last + LONGEST_LULL);
            let first = spell.map(|(first, _)| first).or(self.queued_since);
            self.asking = Some((first.unwrap_or(now), now));
        }
        now < *until
    }

    fn stands(&self, now: Micros, limit_ms: Millis) -> bool {
        self.queued_since.is_some_and(|since| (now - since) / 1000 / STANDS_AFTER >= limit_ms)
    }

    /// The wait of `input` for a block, as a percentage of the most that it should be, given the `waits` of
    /// each [`Kind`]. What a burst or a failover leaves drains by itself, so only a queue that stands can reach 100.
    pub fn pressure(
        &self,
        now: Micros,
        input: &Input,
        waits: [Micros; 3],
        limit_ms: Millis,
    ) -> u64 {
        let [cancels, sealed, plain] = waits.map(|wait| wait / 10 / FULL_AT / limit_ms.max(1));
        let percent = match kind_of(input) {
            // The orders' wait counts too, or a flood of cancels would shut them out.
            Kind::Cancel => cancels.max(sealed.max(plain).min(ORDERS_COUNT_UP_TO)),
            Kind::Sealed => sealed,
            Kind::Plain => plain,
        };
        if self.stands(now, limit_ms) { percent } else { percent.min(99) }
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
        is_paid_for: impl Fn(&Request) -> bool,
    ) -> bool {
        let used = self.usage.add(now, from, weight(input));
        if percent < FIRST_TO_GIVE_WAY {
            return true;
        }
        let heavy = used > 2 * self.usage.mean();
        let is_paid_for = input.is_sealed()
            || matches!(input, Input::Request { request, .. } if is_paid_for(&request.request));
        let limit = match (is_paid_for, input.class().is_protective(), heavy) {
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
    use harbourline_types::{Action, ActionId, GroupId, PeerId, fixture};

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
        let waits =
            [(10, 0), (11, 1_800), (12, 3_600), (13, 1_800), (14, 1_800), (15, 60), (16, 1_800)];
        let order = request(Action::Transfer { to: fixture::trader_key(1).public(), amount: 1 });
        let pressures = waits.map(|(at, wait)| {
            overload.is_saturated(at * 1_000_000, wait * 1000, 300);
            overload.pressure(at * 1_000_000, &order, [0, 0, wait * 1000], 300)
        });
        assert_eq!(pressures, [0, 99, 99, 99, 150, 5, 99]);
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
