//! How long a peer may take over a ping.

use crate::routing::scale::Scale;
use harbourline_flow::Peak;
use harbourline_types::Micros;

/// The longest wait that a peer's own slow answers can earn it.
const MOST_SLACK: Micros = 360_000;

/// What goes into the wait for any peer's answer.
pub struct PingTimeout {
    /// The least wait on a network that is not quick.
    pub setting: Micros,
    pub scale: Scale,
    /// The measured time on the wire and in queues.
    pub hops: Micros,
    /// The slowest recent answer of any peer. It takes back what the scale cuts, since quick
    /// machines may still stall now and then.
    pub stall: Peak,
}

impl PingTimeout {
    pub fn new(setting: Micros) -> PingTimeout {
        PingTimeout { setting, scale: Scale::FULL, hops: 0, stall: Peak::default() }
    }

    pub fn least(&self, now: Micros) -> Micros {
        (self.scale.of(self.setting) + self.stall.get(now)).min(self.setting) + self.hops
    }

    /// The wait for one peer, whose own slow answers have earned it `slack`. A new connection takes
    /// three round trips.
    pub fn with(&self, now: Micros, slack: Peak, connected: bool) -> Micros {
        let least = self.least(now);
        let wait = least.max((least - self.hops + slack.get(now)).min(MOST_SLACK));
        wait + if connected { 0 } else { self.scale.of(2 * wait) }
    }
}
