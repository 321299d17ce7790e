//! What a key with no funds sends leaves nothing in history, unless it changes a setting (K9).

use crate::state::Exchange;
use harbourline_types::{Account, Action, Millis, Output, Record, Request};

/// How long after the ledger has forgotten an action its answer may still be on its way.
const FETCHED_WITHIN_MS: Millis = 10_000;

impl Exchange {
    pub(crate) fn has_funds(&self, account: &Account) -> bool {
        let balance = self.balance(account);
        balance.free > 0 || balance.escrowed > 0
    }

    /// Lets history drop the records of `request`, which start at `first`, if they answer all of
    /// it and no audit needs them. One needs the setting of a switch that later closes an order.
    pub(crate) fn pass_if_idle(&self, request: &Request, first: usize, out: &mut Output) {
        let records = &out.records()[first..];
        let changes_nothing = |record: &Record| match record {
            Record::Admitted(_)
            | Record::PartlyAdmitted { .. }
            | Record::Refused { .. }
            | Record::NothingToCancel { .. }
            | Record::Duplicate(_)
            | Record::Skipped { .. }
            | Record::Stopped { .. } => true,
            Record::Acknowledged { .. } => {
                !request.actions.iter().any(|(_, it)| matches!(it, Action::CancelAllAfter { .. }))
            }
            _ => false,
        };
        if records.iter().all(changes_nothing)
            && records.iter().filter_map(Record::subject).count() == request.actions.len()
            && records.iter().any(|record| !matches!(record, Record::Skipped { .. }))
            && !self.has_funds(&request.owner)
        {
            let retention = self.genesis.timings.fate_retention_ms + FETCHED_WITHIN_MS;
            out.pass_from(first, request.admit_by.saturating_add(retention));
        }
    }
}
