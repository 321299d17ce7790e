//! The questions to one sender, which are its books' fence (D10) and their way back up (D17).
//!
//! An answer comes behind every entry that the sender had run when it heard the question. So an end
//! that waits for a later question passes no order that anyone could have read, and once a question
//! from after a fault is answered, the books know all that the sender did meanwhile.

use harbourline_types::{Millis, Reason};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The gap between questions while the books are down.
const ASK_EVERY_MS: Millis = 500;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Questions {
    /// The last one's number, and its time.
    last: (u64, Millis),
    /// Those with no answer that have yet to lapse, each with the time at which it will.
    open: VecDeque<(u64, Millis)>,
    /// The last answer that has come, though the books may have yet to get that far.
    heard: u64,
    /// Whether an end waits for the next.
    is_wanted: bool,
    /// Why the books are down, and the last question from before that.
    down: Option<(Reason, u64)>,
    /// Until then the sender cannot have given up on an entry that has yet to come (D18).
    in_touch_until: Millis,
}

impl Questions {
    /// The number of the question that this commit will end with.
    pub fn want(&mut self) -> u64 {
        self.is_wanted = true;
        self.next()
    }

    pub fn next(&self) -> u64 {
        self.last.0 + 1
    }

    /// Numbers this commit's question, if it has one. One that cannot be sent still lapses in its time.
    pub fn ask(&mut self, can_trade: bool, now: Millis, patience: Millis) -> Option<u64> {
        let is_probe = can_trade && self.next_probe().is_some_and(|due| due <= now);
        (std::mem::take(&mut self.is_wanted) || is_probe).then(|| {
            self.last = (self.last.0 + 1, now);
            self.open.push_back((self.last.0, now + patience));
            self.last.0
        })
    }

    fn next_probe(&self) -> Option<Millis> {
        let (number, time) = self.last;
        self.down.map(|(_, before)| if number > before { time + ASK_EVERY_MS } else { 0 })
    }

    /// Whether `number` is that of an open question, or of any that can bring the books up, however late. It
    /// answers all earlier ones too.
    pub fn hear(&mut self, number: u64, now: Millis) -> bool {
        self.heard = number.clamp(self.heard, self.last.0);
        let found = self.open.binary_search_by_key(&number, |(number, _)| *number).ok();
        let Some(position) = found.filter(|position| now < self.open[*position].1) else {
            return self.down.is_some_and(|(_, before)| before < number && number <= self.last.0);
        };
        self.in_touch_until = self.open[position].1.saturating_sub(ASK_EVERY_MS);
        self.open.drain(..=position);
        true
    }

    /// Whether the books have, or have queued, every bid that has been answered, but for quotes.
    pub fn is_in_touch(&self, now: Millis) -> bool {
        now < self.in_touch_until
    }

    /// The last of the questions whose time is now up.
    pub fn lapse(&mut self, now: Millis) -> Option<u64> {
        let lapsed = std::iter::from_fn(|| self.open.pop_front_if(|(_, due)| *due <= now));
        lapsed.last().map(|(number, _)| number)
    }

    pub fn why_down(&self) -> Option<Reason> {
        self.down.map(|(reason, _)| reason)
    }

    pub fn go_down(&mut self, reason: Reason) {
        self.down = Some((reason, self.last.0));
    }

    /// The sender's stream shows that its books are untrue. Any answer that is still to come is behind that, so
    /// books that are down already wait for no later one.
    pub fn heed_outage(&mut self) {
        match &mut self.down {
            Some((_, before)) => *before = self.heard.max(*before),
            None => self.go_down(Reason::GroupUnreachable),
        }
    }

    /// The books have had all the entries that came before this answer.
    pub fn come_up(&mut self, heard: u64) {
        self.down.take_if(|(_, before)| heard > *before);
    }

    /// While no fill could open, nothing is gained by asking, and an input will end that state.
    pub fn next_timer(&self, can_trade: bool) -> Option<Millis> {
        let lapse = self.open.front().map(|(_, due)| *due);
        self.next_probe().filter(|_| can_trade).into_iter().chain(lapse).min()
    }
}
