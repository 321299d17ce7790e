//! What stands between an end and its turn: the market's delay, and its other group's answer (J7).
//!
//! The question is one for that group's best price. Streams are in order, so the answer comes behind
//! every claim that the group had opened when it was asked.

use crate::accounts::AccountNo;
use crate::exchange::Exchange;
use crate::feeds::tops::Tops;
use harbourline_types::{FENCED, Height, MarketId, Millis, Output, Reason};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Guard {
    /// Where the offers are, unless that is in every market.
    pub(super) market: Option<MarketId>,
    pub(super) delay: Millis,
    /// The markets whose other groups must answer.
    pub(super) fenced: Vec<MarketId>,
}

impl Guard {
    /// The longest that it holds an end.
    pub fn longest(&self) -> Millis {
        if self.fenced.is_empty() { self.delay } else { FENCED }
    }

    /// Whether each of them has answered a question of `height` or later.
    pub(super) fn is_answered(&self, tops: &Tops, height: Height) -> bool {
        self.fenced.iter().all(|market| tops.answered(*market) >= height)
    }
}

impl Exchange {
    /// For an offer in `market`.
    pub(crate) fn guard(&self, market: MarketId) -> Guard {
        self.guard_of(Some(market), [market])
    }

    /// For a stop of the owner's, in one market or in all; `None` if it may run at once. One for which
    /// this commit has no room waits for the next (B5).
    pub(crate) fn guard_of_stop(
        &self,
        owner: AccountNo,
        market: Option<MarketId>,
    ) -> Option<Guard> {
        if self.cx.genesis.has_one_book() {
            return None;
        }
        let lacks_room = !self.purges.beginning.has_room(owner, 0);
        self.guard_of_all(owner, market).or_else(|| lacks_room.then(|| self.guard_of(market, [])))
    }

    /// For the owner's offers in one market or in all; `None` if it has none.
    fn guard_of_all(&self, owner: AccountNo, market: Option<MarketId>) -> Option<Guard> {
        (self.accounts.get(owner).open_orders > 0).then(|| match market {
            Some(market) => self.guard(market),
            None => {
                let guard = self.guard_of(None, self.offers.markets_of(owner));
                let longest = self.cx.genesis.cancel_wait_in(self.cx.group).delay;
                Guard { delay: guard.delay.max(longest), ..guard }
            }
        })
    }

    fn guard_of(&self, market: Option<MarketId>, all: impl IntoIterator<Item = MarketId>) -> Guard {
        let mut guard = Guard { market, delay: 0, fenced: Vec::new() };
        for market in all {
            let wait = self.cx.genesis.cancel_wait(market);
            guard.delay = guard.delay.max(wait.delay);
            guard.fenced.extend((wait.is_fenced && self.cx.serves(market)).then_some(market));
        }
        guard
    }

    /// Asks the questions that this commit's ends wait for.
    pub(crate) fn send_fences(&mut self, out: &mut Output) {
        for market in std::mem::take(&mut self.endings.to_ask) {
            self.ask_if_in_reach(market, out);
        }
    }

    /// A group that is out of reach is not asked, or the questions would pile up.
    pub(crate) fn ask_if_in_reach(&mut self, market: MarketId, out: &mut Output) {
        if self.cx.engine.admits(self.cx.half(market).1, self.cx.now)
            != Err(Reason::GroupUnreachable)
        {
            self.tops.ask(&mut self.cx, market, out);
        }
    }
}
