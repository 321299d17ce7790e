//! Ends a commit: one message for each sender (D3), and the record of what each book ran (D23).

use super::partner::Partner;
use crate::context::Context;
use crate::exchange::Exchange;
use harbourline_types::book::{Ran, Replies, Reply, in_parts};
use harbourline_types::{GroupId, Millis, Output, Reason, Record, Shortage, Side};

impl Partner {
    fn record_moves(&mut self, out: &mut Output) {
        for (&market, kept) in &mut self.books {
            for moves in in_parts(std::mem::take(&mut kept.moves)) {
                out.push(Record::Ran(Box::new(Ran { market, moves })));
            }
        }
    }

    /// In a grave shortage it shows none, so that its senders take no more bids at all (D24).
    fn tell_best_asks(&mut self, shortage: Shortage) {
        for (market, kept) in &mut self.books {
            let best = kept.book.best(Side::Sell).filter(|_| shortage < Shortage::Grave);
            if std::mem::replace(&mut kept.best_ask, best) != best {
                self.replies.push(Reply::BestAsk(*market, best));
            }
        }
    }

    /// A sender that is out of reach gets no price, word of space or question, since those would pile up.
    /// Returns when this partner next needs a commit.
    fn send_replies(
        &mut self,
        cx: &mut Context,
        to: GroupId,
        shortage: Shortage,
        out: &mut Output,
    ) -> Option<Millis> {
        let verdict = cx.engine.admits(to, cx.now);
        let (can_trade, is_in_reach) =
            (verdict.is_ok() && !self.books.is_empty(), verdict != Err(Reason::GroupUnreachable));
        let question = self.questions.ask(can_trade, cx.now, cx.genesis.timings.longest_fence_ms());
        let question = question.filter(|_| is_in_reach);
        if is_in_reach {
            self.tell_best_asks(shortage);
            let is_short = shortage != Shortage::None;
            if std::mem::replace(&mut self.told_short, is_short) != is_short {
                self.replies.push(Reply::ShortOfSpace(is_short));
            }
        }
        let resting = self.books.values().filter_map(|kept| kept.book.first_expiry()).min();
        let expiry = self.expiries.news(resting, cx.clocks.after(to, cx.now), is_in_reach);
        self.replies.extend(expiry.map(Reply::NextExpiry));
        let mut parts = in_parts(std::mem::take(&mut self.replies));
        let blank = Replies { time: cx.now, ..Replies::default() };
        let last = Replies { replies: parts.pop().unwrap_or_default(), question, ..blank };
        let all = parts.into_iter().map(|replies| Replies { replies, ..blank }).chain([last]);
        for replies in all.filter(|replies| *replies != blank) {
            cx.engine.send_replies(to, replies, out);
        }
        let books = self.books.values().filter_map(|kept| kept.book.next_timer());
        let expiry = self.expiries.next_timer().filter(|_| is_in_reach);
        books.chain(self.questions.next_timer(can_trade)).chain(expiry).min()
    }
}

impl Exchange {
    pub(crate) fn send_replies(&mut self, out: &mut Output) {
        let shortage = self.members.shortage();
        let timers = self.keeper.partners.iter_mut().filter_map(|(sender, partner)| {
            partner.work = 0;
            partner.record_moves(out);
            partner.send_replies(&mut self.cx, *sender, shortage, out)
        });
        (self.keeper.wake_at, self.keeper.work) = (timers.min(), 0);
    }
}
