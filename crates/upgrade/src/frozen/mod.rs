//! The ledger and its engine as they ran rules 1 and 2. Groups have certified what this code made of
//! their logs, so its results must never change, faults included.

pub mod commit;
pub mod market;
mod version;

use harbourline_types::Rules;

/// The newest rules that this code runs.
pub const LAST_RULES: Rules = Rules(2);
