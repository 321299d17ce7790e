//! The bounds on what callers may cost.

use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const BODY_BYTES: usize = 256 << 10;
pub const HEADER_BYTES: usize = 32 << 10;
/// Connections to the operator's own port.
pub const ADMIN_CONNECTIONS: u32 = 16;
/// What a refusal for want of room tells its caller to wait.
pub const RETRY_AFTER_SECONDS: &str = "1";
pub const STREAM_REQUEST_BYTES: usize = 4 << 10;
pub const SUBSCRIPTIONS_PER_SOCKET: usize = 256;
/// How long a caller may take to send its headers or its body, or to take more of an answer.
pub const STALL: Duration = Duration::from_secs(10);
/// How long a call that walks through history goes on before it ends its page.
pub const PAGE_TIME: Duration = Duration::from_secs(2);

/// Trades that the answers of one call list. Further ones are left to be fetched fill by fill.
pub const TRADES_IN_ANSWERS: usize = 8192;
/// A page ends once it shows this many encoded bytes of records. As JSON they are far larger.
pub const PAGE_BYTES: usize = 128 << 10;

/// The limits that an operator can set. Past one, a caller is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub connections: u32,
    pub connections_per_address: u32,
    /// For one address, in bursts of twice as many.
    pub calls_per_second: u32,
    /// Calls that walk through history, beside one for each asset. As many streams again may be catching up.
    pub history_calls_in_flight: u32,
    pub subscriptions: u32,
    pub subscriptions_per_address: u32,
    /// Memory for large answers and stream backlogs that callers have yet to take.
    pub unsent_mib: u16,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 2048,
            connections_per_address: 128,
            calls_per_second: 500,
            history_calls_in_flight: 8,
            subscriptions: 4096,
            subscriptions_per_address: 2048,
            unsent_mib: 256,
        }
    }
}
