//! Acts on what the commit engine reports (F).

mod dating;

use crate::exchange::Exchange;
use harbourline_commit::Event;
use harbourline_types::{Output, Reason};

impl Exchange {
    pub(crate) fn take_event(&mut self, event: Event, out: &mut Output) {
        match event {
            // Anyone can make up a market's id, so nothing may be kept for one that this group never opened.
            Event::GrantWanted { fill, open }
                if self.cx.made_here(&open).any(|leg| !self.cx.serves(leg.limit.market)) =>
            {
                self.cx.engine.refuse(fill, Reason::UnknownMarket, out)
            }
            Event::Newcomer { from, newcomer } => self.hear_of_newcomer(from, &newcomer, out),
            Event::Fired { from, fired } => self.hear_of_firing(from, fired, out),
            Event::Upgraded(group) => self.resume_admissions(group, out),
            Event::Listing { market, decision } => self.hear_decision(market, decision, out),
            _ => self.take_fill_event(event, out),
        }
    }
}
