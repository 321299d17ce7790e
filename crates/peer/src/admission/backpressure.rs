//! Keeps one sender from using up what all share.

use crate::Map;
use crate::outbox::Asker;
use harbourline_flow::RateLimiter;
use harbourline_types::{GroupId, Header, Height, Micros, Millis, PeerId};

/// Each sender is first held to one part in this many of what a link may carry, and at worst to
/// one in the second.
const FIRST_SHARE: u64 = 12;
const LEAST_SHARE: u64 = 100;
/// The rate halves at most this often. It doubles after each calm spell of the second length, but
/// gains only a quarter if a sender is still pressing against it.
const TIGHTEN_EVERY: Micros = 50_000;
const LOOSEN_EVERY: Micros = 1_000_000;
/// A stream sender sends no extract that is older than this beside its group's newest.
const STREAM_AGE: Millis = 10_000;

/// Whom a peer holds back. A gateway has one way to a group, so it must take that member's word. A
/// broker has three, and holds its clients back only on the word of two.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Senders {
    Clients,
    Brokers,
}

struct Throttle {
    rate: u64,
    changed: Micros,
    is_pressed: bool,
    /// Cancels have a bucket of their own.
    buckets: Map<(Asker, bool), RateLimiter>,
}

/// A member sees only a gateway's traffic as a whole, and a gateway a broker's. So while a group
/// turns inputs away, each peer on the way holds all its own senders to one rate toward it. That
/// slows the heaviest and spares the rest.
pub struct Backpressure {
    on: Map<(GroupId, Senders), Throttle>,
    first_rate: u64,
    least_rate: u64,
}

impl Backpressure {
    /// `link_rate` is what one peer may send another, in actions a second.
    pub fn new(link_rate: u64) -> Backpressure {
        let rate = |share| u64::max(link_rate.min(u32::MAX.into()) / share, 4);
        Backpressure {
            on: Map::default(),
            first_rate: rate(FIRST_SHARE),
            least_rate: rate(LEAST_SHARE),
        }
    }

    /// Notes that the next hop on this `way` has had too much.
    pub fn tighten(&mut self, now: Micros, way: (GroupId, Senders)) {
        let first = || Throttle {
            rate: self.first_rate,
            changed: now,
            is_pressed: false,
            buckets: Map::default(),
        };
        let throttle = self.on.entry(way).or_insert_with(first);
        if now >= throttle.changed + TIGHTEN_EVERY {
            (throttle.rate, throttle.changed) = ((throttle.rate / 2).max(self.least_rate), now);
        }
    }

    /// Whether a sender may pass on `cost` more toward `group`.
    pub fn allow(&mut self, now: Micros, group: GroupId, sender: (Asker, bool), cost: u64) -> bool {
        let is_client = matches!(sender.0, Asker::Client(_));
        let way = (group, if is_client { Senders::Clients } else { Senders::Brokers });
        let Some(throttle) = self.on.get_mut(&way) else { return true };
        let calm_spells = (now - throttle.changed) / LOOSEN_EVERY;
        if calm_spells > 0 {
            let is_pressed = std::mem::take(&mut throttle.is_pressed) && calm_spells == 1;
            let rate = if is_pressed {
                throttle.rate * 5 / 4
            } else {
                throttle.rate << calm_spells.min(8)
            };
            (throttle.rate, throttle.changed) = (rate, now);
            throttle.buckets.retain(|_, bucket| bucket.paid_off_at() > now);
        }
        if throttle.rate > self.first_rate {
            return self.on.remove(&way).is_some();
        }
        let allowed = throttle.buckets.entry(sender).or_default().take(now, cost, throttle.rate);
        throttle.is_pressed |= !allowed;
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
