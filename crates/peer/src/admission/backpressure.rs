//! Keeps one sender from using up what all share.

use super::quota::only_cancels;
use crate::Map;
use crate::outbox::Asker;
use harbourline_flow::RateLimiter;
use harbourline_types::{GroupId, Header, Height, Input, Micros, Millis, PeerId};

/// The rate is set anew this often, and a sender may use this much time's worth of it at once.
const PERIOD: Micros = 200_000;
/// It is cut once more than one request in this many is refused. Fewer cost the group little.
const TOLERATED: u64 = 8;
/// In actions a second. A client keeps this much, so that it learns when the group has room again.
const LEAST_CLIENT_RATE: u64 = 20;
/// A broker speaks for many clients, and keeps one part in this many of what a link may carry. So do
/// a client's cancels, which are cut no further on a guess.
const LEAST_BROKER_SHARE: u64 = 100;
/// The limit ends once the next hop has refused nothing for this long. A slow member may refuse only
/// once a second, and the network must be back to normal in two.
const CALM: Micros = 1_800_000;
/// A stream sender sends no extract that is older than this beside its group's newest.
const STREAM_AGE: Millis = 10_000;

/// A member refuses each kind of input at another pressure, so each has its own rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Questions,
    Orders,
    Cancels,
    /// All that a gateway passes on. It keeps no copies, so it cannot tell what was refused.
    Relayed,
}

impl Lane {
    /// The lane of a client's `input`.
    pub fn of(input: &Input) -> Lane {
        match input {
            Input::Read(_) | Input::Match(_) => Lane::Questions,
            _ if only_cancels(input) => Lane::Cancels,
            _ => Lane::Orders,
        }
    }
}

/// Refusals come in runs, a turn of the member at a time. So a count is kept past its period, less
/// a quarter for each.
fn fade(count: &mut u64) {
    *count = *count * 3 / 4;
}

#[derive(Default)]
struct Sender {
    bucket: RateLimiter,
    /// The actions lately passed on, in hundredths.
    used: u64,
}

#[derive(Default)]
struct Throttle {
    /// `None` until the next hop has refused too many.
    rate: Option<u64>,
    started: Micros,
    /// The time that the counts cover.
    span: Micros,
    /// The requests that were lately passed on, and that the next hop refused, in hundredths.
    passed: u64,
    refused: u64,
    /// When it last refused one.
    refused_at: Micros,
    senders: Map<Asker, Sender>,
}

impl Throttle {
    /// Sets the rate anew, if a period has ended.
    fn adjust(&mut self, now: Micros, least_rate: u64) {
        if now < self.started + PERIOD {
            return;
        }
        self.span += now - std::mem::replace(&mut self.started, now);
        self.rate = if self.refused * TOLERATED > self.passed && self.passed > 0 {
            let heaviest = self.senders.values().map(|sender| sender.used).max().unwrap_or(0);
            let percent = 100 * self.passed.saturating_sub(self.refused) / self.passed;
            let taken = heaviest * percent * 100 / self.span;
            Some((taken + taken / 32).max(least_rate))
        } else {
            self.rate.map(|rate| (rate + rate / 2).min(1_000_000))
        };
        [&mut self.span, &mut self.passed, &mut self.refused].into_iter().for_each(fade);
        self.senders.values_mut().for_each(|sender| fade(&mut sender.used));
        self.senders.retain(|_, sender| sender.used > 0 || sender.bucket.paid_off_at() > now);
    }
}

/// A refusal costs least where the request enters, and a member sees only a gateway's traffic as a
/// whole. So while a group turns inputs away, each peer on the way holds all its own senders to one
/// rate toward it, at which few more are refused. That slows the heaviest and spares the rest.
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

    /// Notes that the next hop toward `group` has refused a request for its load.
    pub fn refused(&mut self, now: Micros, group: GroupId, lane: Lane) {
        let first = || Throttle { started: now, ..Throttle::default() };
        let throttle = self.on.entry((group, lane)).or_insert_with(first);
        (throttle.refused, throttle.refused_at) = (throttle.refused + 100, now);
    }

    /// Whether `from` may pass on `input`, of this `cost`, toward `group`.
    pub fn allow(
        &mut self,
        now: Micros,
        group: GroupId,
        (from, input): (Asker, &Input),
        cost: u64,
    ) -> bool {
        if self.on.is_empty() {
            return true;
        }
        let (lane, least_rate) = match from {
            Asker::Client(_) if only_cancels(input) => (Lane::Cancels, self.least_broker_rate),
            Asker::Client(_) => (Lane::of(input), LEAST_CLIENT_RATE),
            Asker::Peer(_) => (Lane::Relayed, self.least_broker_rate),
        };
        let Some(throttle) = self.on.get_mut(&(group, lane)) else { return true };
        if now >= throttle.refused_at + CALM {
            return self.on.remove(&(group, lane)).is_some();
        }
        throttle.adjust(now, least_rate);
        let Sender { bucket, used } = throttle.senders.entry(from).or_default();
        // A request that is larger than a period's worth still passes, and is paid off afterwards.
        let allowed = bucket.paid_off_at() < now + PERIOD;
        if allowed {
            bucket.charge(now, throttle.rate.map_or(0, |rate| cost * 1_000_000 / rate));
            (*used, throttle.passed) = (*used + 100 * cost, throttle.passed + 100);
        }
        allowed
    }
}

/// Tells a stream's new extracts from repeats. Load never turns a stream away, and anyone can copy
/// old extracts from history, so repeats get a small rate of their own.
#[derive(Default)]
pub struct Repeats {
    heights: Map<PeerId, Height>,
    newest: Map<GroupId, Millis>,
}

impl Repeats {
    /// Notes a header that has been verified.
    pub fn saw(&mut self, header: &Header) {
        let newest = self.newest.entry(header.group).or_default();
        *newest = header.time.max(*newest);
    }

    /// Whether `sender` has gone on to a later commit, and a recent one.
    pub fn is_new(&mut self, sender: PeerId, header: &Header) -> bool {
        let (last, newest) =
            (self.heights.entry(sender).or_default(), self.newest.get(&header.group));
        let is_later = header.height > *last;
        *last = header.height.max(*last);
        is_later && newest.is_none_or(|newest| newest.saturating_sub(header.time) < STREAM_AGE)
    }
}
