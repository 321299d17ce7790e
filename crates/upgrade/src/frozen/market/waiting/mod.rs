//! No answer rests on a stale picture of a fill or of another group (S). A certificate exists only
//! once every participant has pledged, so each group knows which fills its clients may have seen.
//! What those fills would change waits for them.

pub mod actions;
pub mod cancels;
pub mod exposure;
pub mod reads;
pub mod tally;

use crate::frozen::market::state::{Arrival, Exchange};
use harbourline_types::Output;

fn arrival(out: &Output) -> Arrival {
    Arrival { height: out.height(), time: out.time() }
}

impl Exchange {
    /// Tries every waiting action again, now that the commit's inputs and timers have run.
    pub fn resume_actions(&mut self, out: &mut Output) {
        (self.scratch.exposures, self.core.waits.wake_at) = (None, None);
        self.resume_sweeps(out);
        self.resume_requests(out);
    }

    /// Answers the reads that are due, once each account's sequence number covers its amounts.
    pub fn resume_reads(&mut self, out: &mut Output) {
        self.answer_due_reads(out);
        self.scratch.exposures = None;
        if !self.core.waits.is_empty() {
            let times = self.engine.undecided().map(|fill| fill.doubt_at);
            let next = times.filter(|time| *time > self.core.now).min();
            next.into_iter().for_each(|time| self.core.waits.wake_by(time));
        }
    }
}
