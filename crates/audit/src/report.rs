//! The audit's findings.

use crate::Violation;
use harbourline_types::{Account, Atoms, FillId, GroupId, Height, Millis, PeerId};
use serde::{Deserialize, Serialize};

/// The findings for a whole network.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// Whether all of those would be explained by histories that end at different moments.
    pub may_be_unfinished: bool,
    /// What could not be checked, for want of another group's history.
    pub unchecked: Vec<String>,
    /// Trades settled: one for each taker and resting offer.
    pub fills: u64,
    /// Fills for which some group still holds a lock.
    pub open_fills: u64,
    /// Peers whose copies of history could not all be read. Only [`crate::audit_dir`] lists them.
    pub damaged: Vec<PeerId>,
    /// By ascending group.
    pub groups: Vec<GroupReport>,
}

impl Report {
    /// `ok`, or the first broken promise.
    pub fn verdict(&self) -> String {
        match self.violations.as_slice() {
            [] => "ok".to_owned(),
            [only] => only.to_string(),
            [first, rest @ ..] => format!("{first} (and {} more)", rest.len()),
        }
    }
}

/// The figures of one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupReport {
    pub group: GroupId,
    /// The last height replayed.
    pub height: Height,
    pub records: u64,
    /// Trades settled in the markets whose base asset this group holds.
    pub fills: u64,
    /// Fills for which this group still holds a lock.
    pub open_fills: Vec<FillId>,
    pub longest_hold_ms: Millis,
    /// Every lock that was held for a second or more.
    pub long_holds: Vec<Hold>,
    /// Free plus escrowed atoms of each account that has changed since genesis, by account.
    pub balances: Vec<(Account, Atoms)>,
    pub totals: Totals,
}

/// An asset over all accounts, as the audit's own ledger has it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub free: u128,
    pub escrowed: u128,
    /// The accounts that hold any.
    pub holders: u64,
}

/// How long a group held its locks for a fill, in its own time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub fill: FillId,
    pub from: Millis,
    pub until: Millis,
}
