//! Acts on what the commit engine reports (F).

mod dating;

use crate::exchange::Exchange;
use harbourline_commit::Event;
use harbourline_types::{Output, Reason};

impl Exchange {
    pub(crate) fn take_event(&mut self, event: Event, out: &mut Output) {
        if self.cx.is_of_no_market(&event) {
            if let Event::GrantWanted { fill, .. } = event {
                self.cx.engine.refuse(fill, Reason::UnknownMarket, out);
            }
            return;
        }
        match event {
            Event::Newcomer { from, newcomer } => self.hear_of_newcomer(from, &newcomer, out),
            Event::Fired { from, fired } => self.hear_of_firing(from, fired, out),
            Event::Upgraded(group) => self.resume_admissions(group, out),
            Event::Listing { market, decision } => self.hear_decision(market, decision, out),
            _ => self.take_fill_event(event, out),
        }
    }
}
