//! A reduction's way through its book (O17, D11). The offer keeps its size here until that has done it.

use crate::actions::{Stage, Verdict};
use crate::bounds::MAX_WAITING;
use crate::exchange::Exchange;
use crate::tables::Key;
use crate::trading::errands::Purpose;
use harbourline_types::book::Entry;
use harbourline_types::{ActionId, Height, Lots, MarketId, Output, Party, Reason};

impl Exchange {
    /// An order's first reduction always has room (B4).
    pub(crate) fn reduce_in_book(
        &mut self,
        party: Party,
        (order, market, lots): (&ActionId, MarketId, Lots),
        out: &mut Output,
    ) -> Verdict {
        let (named, id) = (self.named_by(&party.owner, order)?, Key::from(&party.order));
        let edits = &mut self.trading.edits;
        let earlier = edits.reductions_of(order.into(), Height::MAX);
        if named.limit.market != market {
            return Err(Reason::WrongMarket);
        } else if earlier >= MAX_WAITING || earlier > 0 && edits.has_share(named.owner) {
            return Err(Reason::Overloaded);
        }
        edits.begin_reduction(named.owner, (order.into(), out.height(), id));
        self.actions.go_on(&party.order, Stage::Ending);
        let purpose = Purpose::Reduce { id, order: order.into(), lots };
        self.submit_for(Entry::Reduce { market, order: *order, lots }, (named.owner, purpose), out);
        Ok(())
    }

    /// Answers a reduction that its book has done. It acts as a cancel if that has ended the order, or
    /// if fills hold too much of it here. The book knows nothing of a fill in doubt, so it is told.
    pub(super) fn answer_reduction(
        &mut self,
        party: Party,
        (order, size): (&ActionId, Lots),
        has_ended: bool,
        out: &mut Output,
    ) {
        let open = |ledger: &Exchange| {
            let offer = &ledger.offers[ledger.offers.slot_of(order)?];
            // A row whose last lot has just settled is still there until it is next reviewed.
            (offer.is_closable() && offer.remaining() > 0).then_some(offer.market)
        };
        let Some(market) = open(self) else {
            return self.refuse(party, Reason::NothingToReplace, out);
        };
        if has_ended {
            return self.finish_cancel(party, order, out);
        }
        self.finish_reduction(party, (order, size), out);
        if open(self).is_none() {
            self.submit(Entry::End { market, order: *order }, out);
        }
    }
}
