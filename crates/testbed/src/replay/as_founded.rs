//! Makes a trace's network like one that was founded for real.

use harbourline_client::Trader;
use harbourline_trace::Setup;
use harbourline_types::{Millis, fixture, genesis::fitting_cancel_delay};

/// Accounts are private, and a market that states no delay for cancels has a new market's.
pub fn setup(traced: &Setup, round_trip_ms: Millis) -> Setup {
    let mut setup = traced.clone();
    setup.name += fixture::AS_FOUNDED;
    for market in &mut setup.markets {
        market.cancel_delay_ms.get_or_insert(fitting_cancel_delay(round_trip_ms));
    }
    setup
}

/// Reads the final balances. Every member names it, and no trader has its number.
pub fn auditor() -> Trader {
    Trader::new(fixture::trader_key(u64::MAX))
}
