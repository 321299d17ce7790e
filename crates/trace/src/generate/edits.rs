//! Which of the market makers' cancels become edits.
//!
//! An edit is a cancel and a quote in one line, so each leaves out one later quote of its maker.
//! The load then ends and places as many offers as it would with no edits, and by the same traders.

use std::collections::BTreeMap;

use rand::Rng;

use super::{Random, Spec, Stream};

pub(super) struct Edits {
    random: Random,
    share: f64,
    crossing_share: f64,
    /// For each maker, the quotes that its edits have placed ahead of their turn.
    ahead: BTreeMap<u32, u64>,
}

impl Edits {
    pub fn new(spec: &Spec, market_makers: &[u32]) -> Self {
        Edits {
            random: Stream::Edits.of(spec),
            share: spec.edits,
            crossing_share: if spec.fills() > 0.0 { spec.crossing_edits } else { 0.0 },
            ahead: market_makers.iter().map(|&maker| (maker, 0)).collect(),
        }
    }

    /// Decides whether `trader` edits an offer that is due to be cancelled.
    pub fn takes_cancel(&mut self, trader: u32) -> bool {
        let ahead = self.ahead.get_mut(&trader).filter(|_| self.random.random_bool(self.share));
        ahead.map(|ahead| *ahead += 1).is_some()
    }

    /// Whether an edit has already placed the quote that `trader` is due to send.
    pub fn takes_quote(&mut self, trader: u32) -> bool {
        let ahead = self.ahead.get_mut(&trader).filter(|ahead| **ahead > 0);
        ahead.map(|ahead| *ahead -= 1).is_some()
    }

    /// Decides whether an edit is priced to take.
    pub fn crosses(&mut self) -> bool {
        self.random.random_bool(self.crossing_share)
    }
}
