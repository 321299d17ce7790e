//! An entry's way out to its keeper, with a claim or without (D2, D6).

use crate::actions::Verdict;
use crate::bounds::ENTRY_WINDOW;
use crate::exchange::Exchange;
use crate::sender::link::{Awaited, Effect};
use crate::trading::Role;
use harbourline_types::book::{Entry, Placing};
use harbourline_types::{FillKind, GroupId, Limit, Open, Output, Pair, Reason, Side, TimeInForce};
use std::sync::Arc;

impl Exchange {
    /// F6. A group always reaches its own books.
    pub(crate) fn reaches(&self, keeper: GroupId) -> bool {
        keeper == self.cx.group
            || self.cx.engine.admits(keeper, self.cx.now) != Err(Reason::GroupUnreachable)
    }

    /// Whether a bid's keeper has room for it (D24).
    pub(crate) fn sender_admits(&self, limit: &Limit) -> Verdict {
        let link = self.sender.links.get(&self.cx.half(limit.market).1);
        let is_full = link.is_some_and(|link| link.in_window() >= ENTRY_WINDOW);
        if is_full { Err(Reason::Overloaded) } else { Ok(()) }
    }

    /// Queues an entry for its keeper, opens its claim if it should have one, and gives its number.
    pub(crate) fn send_entry(&mut self, mut entry: Entry, out: &mut Output) -> u64 {
        let may_claim = entry
            .placing()
            .is_some_and(|new| self.warn_ahead_of(new.party.owner, new.limit.market, out));
        let since = self.cx.engine.running_time(self.cx.now);
        let awaited = Awaited { since, market: entry.market(), effect: Effect::of(&entry) };
        if let Entry::Place { order, claim } = &mut entry
            && may_claim
        {
            *claim = self.open_claim(order, out);
        }
        let link = self.sender.link(self.cx.half(awaited.market).1);
        if entry.placing().is_some() {
            link.last_order_at = since;
        }
        link.push(entry, Some(awaited))
    }

    /// Opens a fill for an order that is likely to take, and gives its number (D6).
    ///
    /// This group cannot refuse a grant that keeps to its Open. So an offer that could expire before the
    /// fill's deadline gets no claim.
    fn open_claim(&mut self, order: &Placing, out: &mut Output) -> Option<u64> {
        let deadline = self.cx.now.saturating_add(self.cx.genesis.timings.fill_deadline_ms);
        let lasts = order.expires_at.is_none_or(|expiry| expiry > deadline);
        let kind = match order.tif {
            TimeInForce::Fok => FillKind::Whole,
            TimeInForce::Ioc => FillKind::Partial,
            TimeInForce::Gtc if lasts && self.sender.seems_to_cross(&order.limit) => {
                FillKind::Partial
            }
            TimeInForce::Gtc | TimeInForce::PostOnly => return None,
        };
        let leg = self.cx.leg(order.party, order.limit, order.named.into_iter().collect());
        let open = Arc::new(Open::new(kind, vec![leg]));
        let fill = self.cx.engine.open(open.clone(), out).ok()?;
        self.reserve_order((fill, &open), (&order.party.order, Role::Taker), order.limit.lots, out);
        Some(fill.sequence)
    }

    /// At a commit's end: the messages for each keeper.
    ///
    /// An answer tells the keeper that its books are true, so it waits for what is unsent. It also waits
    /// for a keeper that is out of reach, whose questions would otherwise pile up answers.
    pub(crate) fn send_entries(&mut self, out: &mut Output) {
        let can_send = self.sender.unsent.halves().any(|half| self.next_unsent(half).is_some());
        let mut next_timer = can_send.then_some(self.cx.now);
        for keeper in self.keepers() {
            let may_answer = !self.holds_back((Side::Buy, keeper));
            for message in self.sender.link(keeper).take_messages(may_answer) {
                self.cx.engine.send_entries(keeper, message, out);
            }
            next_timer = next_timer.into_iter().chain(self.next_look_at(keeper)).min();
        }
        self.sender.next_timer = next_timer;
    }

    /// Sends the entries so far to the keepers of a sweep that is about to be opened or funded. Its pledge
    /// goes at once, and would pass them.
    pub(crate) fn send_entries_ahead_of(&mut self, sweep: &Open, out: &mut Output) {
        for leg in sweep.legs.iter().filter(|leg| leg.limit.side == Side::Buy) {
            let Pair { base, quote, .. } = self.cx.market(leg.limit.market);
            let link = self.sender.links.get_mut(&base).filter(|_| quote == self.cx.group);
            for message in link.into_iter().flat_map(|link| link.take_messages(false)) {
                self.cx.engine.send_entries(base, message, out);
            }
        }
    }

    pub(super) fn keepers(&self) -> Vec<GroupId> {
        self.sender.links.keys().copied().collect()
    }
}
