//! Makes a trace's network like one that was founded for real.

use harbourline_client::Trader;
use harbourline_trace::Setup;
use harbourline_types::fixture;

/// Accounts are private.
pub fn setup(traced: &Setup) -> Setup {
    Setup { name: traced.name.clone() + fixture::AS_FOUNDED, ..traced.clone() }
}

/// Reads the final balances. Every member names it, and no trader has its number.
pub fn auditor() -> Trader {
    Trader::new(fixture::trader_key(u64::MAX))
}
