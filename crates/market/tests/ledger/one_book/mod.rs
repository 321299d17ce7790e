//! The rules of the one book (D), on networks that have it whatever the environment says.

mod alone;
mod answers;
mod client;
mod counts;
mod doctored;
mod edits;
mod expiry;
mod false_keeper;
mod false_sender;
mod instant;
mod interplay;
mod keeping;
mod lapses;
mod late_trades;
mod line;
mod own_offers;
mod races;
mod stops;
mod sweeping;
mod upgrades;

use crate::harness::Conditions;
use crate::script::{FUNDS, Script};
use harbourline_types::fixture;

/// As [`Script::with`].
pub fn script_with(groups: u16, traders: u32, conditions: Conditions, seed: u64) -> Script {
    Script::on(fixture::small_network(groups, traders, FUNDS), conditions, seed)
}

/// As [`Script::new`]: every input arrives twice, and every ledger has a restored twin.
pub fn script(groups: u16, traders: u32) -> Script {
    script_with(groups, traders, Conditions { repeats: 1.0, restores: 0.2, ..Conditions::CALM }, 1)
}
