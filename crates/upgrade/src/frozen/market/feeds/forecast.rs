//! The ledger's part in countersigning (N).

use crate::frozen::market::state::Exchange;
use harbourline_types::{Extract, Output, Seat, SignerReport};

impl Exchange {
    /// Whether this ledger would take `steps` if a member showed them (N3, T2).
    pub fn believes(&self, steps: &Extract) -> bool {
        self.core.members.believes(&self.genesis, &steps.header)
    }

    pub fn take_report(&mut self, seat: Seat, report: &SignerReport, out: &mut Output) {
        let shown = report.shown.iter().filter(|steps| self.believes(steps)).cloned().collect();
        let report = SignerReport { shown, renounced: report.renounced.clone(), ..*report };
        self.engine.report(seat, &report, out);
    }
}
