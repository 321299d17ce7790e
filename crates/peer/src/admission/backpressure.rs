//! Turns an overload away where it enters, which costs least.
//!
//! A member sees only a gateway's traffic as a whole, and a gateway a broker's. So while a group
//! turns inputs away, each peer on the way holds all its own senders to one rate toward it. That
//! slows the heaviest and spares the rest. The rate follows what the group serves, and not the lack
//! of refusals, which come a second or two late.

use super::quota::{is_protective, weight};
use crate::Map;
use crate::outbox::Asker;
use harbourline_flow::RateLimiter;
use harbourline_types::{GroupId, Input, Micros};

const SECOND: Micros = 1_000_000;
/// The rate is set anew this often, and a sender may use this much time's worth of it at once.
const PERIOD: Micros = 200_000;
/// There is a limit once more than one input in this many is refused. Fewer cost the group little.
const TOLERATED: u64 = 8;
/// What is passed on, as a percentage of what the group has lately served.
const MARGIN: u64 = 150;
/// In actions a second. A client keeps this much, so that it learns when the group has room again.
const LEAST_CLIENT_RATE: u64 = 20;
/// A broker speaks for many clients, and keeps one part in this many of what a link may carry.
const LEAST_BROKER_SHARE: u64 = 100;
/// After this long with no refusal the rate only rises, and it ends once it holds nothing back
/// either. A slow member may refuse only once a second.
const CALM: Micros = 1_800_000;

/// A member refuses each kind of input at another pressure, so each has its own rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Questions,
    Orders,
    Cancels,
    /// All that a gateway passes on. It keeps no copies, so it cannot tell what was refused. It has
    /// one way to a group and must take that member's word, while a broker takes the word of two.
    Relayed,
}

impl Lane {
    /// The lane of a client's `input`.
    pub fn of(input: &Input) -> Lane {
        match input {
            Input::Read(_) | Input::Match(_) => Lane::Questions,
            _ if is_protective(input) => Lane::Cancels,
            _ => Lane::Orders,
        }
    }
}

/// What has lately happened, in hundredths. Refusals come in runs, a turn of the member at a time,
/// so a count is kept past its period, less a quarter for each.
#[derive(Clone, Copy, Default)]
struct Count(u64);

impl Count {
    fn add(&mut self, more: u64) {
        self.0 += 100 * more;
    }

    fn fade(&mut self) {
        self.0 = self.0 * 3 / 4;
    }
}

#[derive(Default)]
struct Sender {
    bucket: RateLimiter,
    /// Actions passed on.
    used: Count,
}

impl Sender {
    /// An input that is larger than a period's worth still passes, and is paid off afterwards.
    fn has_room(&self, now: Micros) -> bool {
        self.bucket.paid_off_at() < now + PERIOD
    }
}

#[derive(Default)]
struct Throttle {
    /// `None` until too many have been refused.
    rate: Option<u64>,
    started: Micros,
    /// The time that the counts cover.
    span: Count,
    /// Inputs.
    passed: Count,
    refused: Count,
    answered: Count,
    /// When the next hop last refused one, and when this limit last did.
    refused_at: Micros,
    held_at: Micros,
    /// By sender, and by whether it is for their cancels.
    senders: Map<(Asker, bool), Sender>,
}

impl Throttle {
    /// Sets the rate anew, if a period has ended.
    fn adjust(&mut self, now: Micros, lane: Lane, least_rate: u64) {
        if now < self.started + PERIOD {
            return;
        }
        self.span.add(now - std::mem::replace(&mut self.started, now));
        let (passed, refused) = (self.passed.0, self.refused.0);
        if self.rate.is_some() || refused * TOLERATED > passed && passed > 0 {
            let served = match lane {
                Lane::Relayed => passed.saturating_sub(refused),
                _ => self.answered.0,
            };
            let heaviest = self.senders.values().map(|sender| sender.used.0).max().unwrap_or(0);
            let rate = heaviest * SECOND / self.span.0 * MARGIN / 100 * served / passed.max(1);
            // Some inputs get no answer for other reasons, such as a partition.
            let rising = self.rate.filter(|_| now >= self.refused_at + CALM).map(|it| it + it / 4);
            self.rate = Some(rate.max(rising.unwrap_or(0)).clamp(least_rate, u32::MAX.into()));
        }
        let Throttle { span, passed, refused, answered, senders, .. } = self;
        let used = senders.values_mut().map(|sender| &mut sender.used);
        used.chain([span, passed, refused, answered]).for_each(Count::fade);
        senders.retain(|_, sender| sender.used.0 > 0 || sender.bucket.paid_off_at() > now);
    }
}

pub struct Backpressure {
    on: Map<(GroupId, Lane), Throttle>,
    least_broker_rate: u64,
}

impl Backpressure {
    /// `link_rate` is what one peer may send another, in actions a second.
    pub fn new(link_rate: u64) -> Backpressure {
        let least_broker_rate = (link_rate.min(u32::MAX.into()) / LEAST_BROKER_SHARE).max(4);
        Backpressure { on: Map::default(), least_broker_rate }
    }

    /// Notes that an input for `group` has been refused for load.
    pub fn refused(&mut self, now: Micros, group: GroupId, lane: Lane) {
        let first = || Throttle { started: now, ..Throttle::default() };
        let throttle = self.on.entry((group, lane)).or_insert_with(first);
        throttle.refused.add(1);
        throttle.refused_at = now;
    }

    /// Notes that `group` has answered a client's `input`.
    pub fn answered(&mut self, group: GroupId, input: &Input) {
        if !self.on.is_empty() {
            self.on.entry((group, Lane::of(input))).and_modify(|it| it.answered.add(1));
        }
    }

    /// Whether `from` may pass on `input` toward `group`.
    pub fn allow(&mut self, now: Micros, group: GroupId, from: Asker, input: &Input) -> bool {
        if self.on.is_empty() {
            return true;
        }
        let (lane, least_rate) = match from {
            Asker::Client(_) => (Lane::of(input), LEAST_CLIENT_RATE),
            Asker::Peer(_) => (Lane::Relayed, self.least_broker_rate),
        };
        // No order passes while its sender's cancels would not.
        let cancels = self.on.get(&(group, Lane::Cancels)).filter(|_| lane == Lane::Orders);
        if cancels.and_then(|it| it.senders.get(&(from, true))).is_some_and(|it| !it.has_room(now))
        {
            return false;
        }
        let Some(throttle) = self.on.get_mut(&(group, lane)) else { return true };
        if now >= throttle.refused_at.max(throttle.held_at) + CALM {
            return self.on.remove(&(group, lane)).is_some();
        }
        throttle.adjust(now, lane, least_rate);
        let sender = throttle.senders.entry((from, is_protective(input))).or_default();
        if !sender.has_room(now) {
            throttle.held_at = now;
            return false;
        }
        // One large input must not shut its sender out for longer than the limit may last.
        let price = |rate: u64| (weight(input) * SECOND / rate).min(CALM);
        sender.bucket.charge(now, throttle.rate.map_or(0, price));
        sender.used.add(weight(input));
        throttle.passed.add(1);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Action, ActionId, Digest, PeerId, Request, fixture};
    use std::collections::VecDeque;

    const GROUP: GroupId = GroupId(0);
    const HEAVY: Asker = Asker::Client(0);
    const LIGHT: Asker = Asker::Client(1);

    fn request(is_cancel: bool) -> Input {
        let key = fixture::trader_key(0);
        let action = match is_cancel {
            true => Action::Cancel { order: ActionId::new(GROUP, 1, &key.public(), 9) },
            false => Action::Transfer { to: fixture::trader_key(1).public(), amount: 1 },
        };
        let request = Request::new(key.public(), GROUP, 1, vec![(1, action)]);
        Input::Request { request: request.sign(&Digest::ZERO, &key).into(), broker: PeerId(0) }
    }

    /// A broker, and a group that says after half a second whether it had room for an input.
    struct Model {
        door: Backpressure,
        now: Micros,
        /// By whether it is a cancel.
        inputs: [Input; 2],
        room: RateLimiter,
        /// When each is settled, whether it is a cancel, and whether it is served.
        under_way: VecDeque<(Micros, bool, bool)>,
        is_cut_off: bool,
    }

    impl Model {
        const HOLDS: u64 = 500;

        fn new() -> Model {
            let (now, room, under_way, is_cut_off) = Default::default();
            let (door, inputs) = (Backpressure::new(400_000), [false, true].map(request));
            Model { door, now, inputs, room, under_way, is_cut_off }
        }

        /// Offers each sender's orders or cancels at its rate, and gives how many were passed on.
        fn second<const N: usize>(&mut self, loads: [(Asker, bool, u64); N]) -> [u64; N] {
            let mut passed = [0; N];
            for tick in 0..10_000 {
                self.now += 100;
                let now = self.now;
                while let Some((_, is_cancel, is_served)) =
                    self.under_way.pop_front_if(|(at, ..)| *at <= now)
                {
                    let input = &self.inputs[usize::from(is_cancel)];
                    match is_served {
                        _ if self.is_cut_off => {}
                        true => self.door.answered(GROUP, input),
                        false => self.door.refused(now, GROUP, Lane::of(input)),
                    }
                }
                for (&(from, is_cancel, rate), passed) in loads.iter().zip(&mut passed) {
                    let input = &self.inputs[usize::from(is_cancel)];
                    if tick % (10_000 / rate) == 0 && self.door.allow(now, GROUP, from, input) {
                        let is_served = self.room.take_within(now, 1, Self::HOLDS, PERIOD);
                        self.under_way.push_back((now + SECOND / 2, is_cancel, is_served));
                        *passed += 1;
                    }
                }
            }
            passed
        }
    }

    #[test]
    fn a_flood_is_held_near_what_the_group_serves_and_a_light_sender_is_spared() {
        let mut model = Model::new();
        let loads = [(HEAVY, false, 5_000), (LIGHT, false, 50)];
        model.second(loads);
        for _ in 0..10 {
            let [heavy, light] = model.second(loads);
            assert!((Model::HOLDS..2 * Model::HOLDS).contains(&heavy) && light == 50, "{heavy}");
        }
        model.second([(HEAVY, false, 250)]);
        (0..2).for_each(|_| assert_eq!(model.second([(HEAVY, false, 250)]), [250]));
        assert!(model.door.on.is_empty());
    }

    #[test]
    fn a_senders_orders_give_way_to_its_cancels() {
        let mut model = Model::new();
        let loads = [(HEAVY, true, 5_000), (HEAVY, false, 100)];
        model.second(loads);
        let [cancels, orders] = model.second(loads);
        assert!(cancels >= Model::HOLDS && orders < 10, "{cancels} {orders}");
    }

    #[test]
    fn a_partition_after_an_overload_is_not_called_one_for_long() {
        let mut model = Model::new();
        let loads = [(HEAVY, false, 1_000)];
        (0..3).for_each(|_| _ = model.second(loads));
        model.is_cut_off = true;
        (0..5).for_each(|_| _ = model.second(loads));
        assert_eq!(model.second(loads), [1_000]);
    }
}
