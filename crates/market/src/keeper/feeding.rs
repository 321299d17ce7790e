//! Gives the books both groups' entries in their order of arrival, with what each end must wait for
//! (D10), and tells them when their markets are down or halted (D17).

use super::BookId;
use super::partner::{Partner, Queued};
use crate::actions::Verdict;
use crate::bounds::{CLOSES_PER_COMMIT, MAX_QUEUED_ORDERS};
use crate::context::Context;
use crate::exchange::Exchange;
use crate::sender::Unsent;
use harbourline_book::Wait;
use harbourline_types::book::{Ending, Entries, Entry, Move, Placing, Reply, Ruling, Ticket};
use harbourline_types::{ActionId, GroupId, Limit, MarketId, Output, Reason, Side};

impl Context {
    /// Whether `entry` is for a book of `sender`'s, and concerns only orders that it could hold (D20).
    fn may_enter(&self, sender: GroupId, entry: &Entry) -> bool {
        let is_bid = |Placing { party, limit, .. }: &Placing| {
            let cost = self.market(limit.market).cost(Side::Buy, limit.price, limit.lots);
            party.order.group == sender && limit.side == Side::Buy && cost.is_some_and(|c| c > 0)
        };
        self.serves(entry.market())
            && self.half(entry.market()) == (Side::Sell, sender)
            && match entry {
                Entry::Place { order, .. } => is_bid(order),
                Entry::End { order, .. }
                | Entry::Reduce { order, .. }
                | Entry::Veto { order, .. } => order.group == sender,
                Entry::Replace(edit) => edit.old.group == sender && is_bid(&edit.order),
                Entry::Stop(_) | Entry::Warning { .. } => true,
                _ => false,
            }
    }
}

impl Partner {
    /// Puts its books down if no fill can open, and says why they are down. They stay so until the sender
    /// has answered, but not for a lapsed lease, which is no sign that they have missed anything.
    fn why_down(&mut self, cx: &Context, sender: GroupId, unsent: &Unsent) -> Option<Reason> {
        let reach = cx.engine.admits(sender, cx.now).err();
        let lasting = reach.filter(|_| !cx.engine.only_doubts(sender, cx.now));
        let lacks_asks = unsent.has_any((Side::Sell, sender)).then_some(Reason::GroupUnreachable);
        if let Some(reason) = lasting.or(lacks_asks) {
            self.questions.go_down(reason);
        }
        self.questions.why_down().or(reach)
    }
}

impl Exchange {
    /// Whether a new order of this group's own has room in its book's queue (D24).
    pub(crate) fn keeper_admits(&self, limit: &Limit) -> Verdict {
        let partner = self.keeper.partners.get(&self.cx.half(limit.market).1);
        let is_full = partner.is_some_and(|partner| partner.own_orders() >= MAX_QUEUED_ORDERS);
        if is_full { Err(Reason::Overloaded) } else { Ok(()) }
    }

    /// Queues an entry of this group's own, and gives its number. Nothing runs before
    /// [`Exchange::follow_books`].
    pub(crate) fn keep_entry(&mut self, entry: Entry) -> u64 {
        let sender = self.cx.half(entry.market()).1;
        self.keeper.entered += 1;
        let ticket = Ticket { side: Side::Sell, number: self.keeper.entered };
        let far_side = match &entry {
            Entry::Sweep(it) if self.keeper.is_gathering && it.fill.home != sender => Some(it.side),
            _ => None,
        };
        if let Some(expiry) = entry.placing().and_then(|ask| ask.expires_at) {
            self.keeper.partner(sender).expiries.note_ask(expiry, self.cx.now);
        }
        let (partner, queued) = (self.keeper.with_turn(sender), Queued::Entry(ticket, entry));
        match far_side {
            Some(side) => partner.push_ahead_of_ends(queued, side),
            None => partner.push(queued),
        }
        ticket.number
    }

    /// Vetoes a replacement that a book of this group's has, or that is queued for it. No queue holds that up.
    pub(crate) fn veto_ask(&mut self, market: MarketId, order: ActionId, reason: Reason) {
        let book = BookId { sender: self.cx.half(market).1, market };
        self.keeper.kept(book).book.veto(Side::Sell, order, reason);
    }

    /// A stream loses nothing, so only an over-faulted sender leaves a gap in its numbers.
    pub(crate) fn take_entries(&mut self, from: GroupId, entries: Entries) {
        let Entries { first, entries, heard } = entries;
        self.notice_outage(from, &entries);
        if !entries.is_empty() && first != self.keeper.partner(from).arrived + 1 {
            return;
        }
        for entry in entries {
            let partner = self.keeper.partner(from);
            partner.arrived += 1;
            let ticket = Ticket { side: Side::Buy, number: partner.arrived };
            if self.cx.may_enter(from, &entry) {
                self.keeper.with_turn(from).push(Queued::Entry(ticket, entry));
            } else {
                partner.reply(Reply::Done(ticket.number));
            }
        }
        let questions = &mut self.keeper.partner(from).questions;
        if heard == Some(Entries::ALONE) {
            questions.heed_outage();
            self.keeper.with_turn(from).push(Queued::Heard(Entries::ALONE));
        } else if let Some(heard) = heard.filter(|number| questions.hear(*number, self.cx.now)) {
            if questions.is_in_touch(self.cx.now) {
                self.cx.clocks.renew_lead(from, self.cx.now);
            }
            self.keeper.with_turn(from).push(Queued::Heard(heard));
        }
    }

    /// Before a commit's inputs: goes on with what the last one had no room for. A sender that is too far
    /// ahead of its books, or takes no replies, is not heard meanwhile, and its stream says it all again. Nor is
    /// any market's other group, until the switches that are due have all fired (D13).
    pub(crate) fn begin_keeping(&mut self, out: &mut Output) {
        let is_ahead = |(sender, partner): &(&GroupId, &Partner)| {
            partner.backlog() >= self.cx.room.kept_entries
                || self.cx.engine.unacknowledged_bytes(**sender) >= self.cx.room.unheard_bytes
        };
        let ahead = self.keeper.partners.iter().filter(is_ahead).map(|(sender, _)| *sender);
        let mut deferred = Vec::from_iter(ahead);
        if self.accounts.has_overdue_switches(&self.cx) {
            deferred.extend(self.cx.markets_served().into_iter().map(|it| self.cx.half(it).1));
        }
        self.cx.engine.defer(deferred);
        let (due, now) = (self.cx.engine.next_timer(), self.cx.now);
        self.keeper.partners.values_mut().for_each(|partner| partner.notice_stall(due, now));
        self.follow_through(out);
    }

    /// After its inputs: the entries whose wait is over, expiry, and markets that have changed.
    pub(crate) fn tend_books(&mut self, out: &mut Output) {
        let (now, mut due) = (self.cx.now, Vec::new());
        for (&sender, partner) in &mut self.keeper.partners {
            let why_down = partner.why_down(&self.cx, sender, &self.sender.unsent);
            due.extend(partner.questions.lapse(now).map(|last| (sender, Queued::Lapsed(last))));
            for (&market, kept) in &partner.books {
                let down = self.cx.check_open(market).err().or(why_down).or(kept.why_failing());
                if down != kept.down || kept.book.next_timer().is_some_and(|time| time <= now) {
                    due.push((sender, Queued::Tend(market)));
                }
            }
        }
        due.into_iter().for_each(|(sender, queued)| self.keeper.with_turn(sender).push(queued));
        self.follow_through(out);
    }

    /// After an upgrade the books are empty, and stay down until both groups have filled them (D25).
    pub(crate) fn begin_books_down(&mut self) {
        for market in self.cx.markets_served() {
            if let (Side::Sell, sender) = self.cx.half(market) {
                self.keeper.kept(BookId { sender, market });
                self.keeper.partner(sender).questions.go_down(Reason::GroupUnreachable);
            }
        }
    }

    /// Comes before each call of `book`. Tells it of a sender's clock that is ahead, and if its market has gone down or
    /// come up. Says whether it had to do the latter.
    pub(super) fn update_down(&mut self, book: BookId) -> bool {
        let (latest, kept) =
            (self.cx.clocks.after(book.sender, self.cx.now), self.keeper.kept(book));
        if self.cx.now < latest && kept.book.hear_time(latest) {
            kept.moves.push(Move::Time(latest));
        }
        let partner = self.keeper.partner(book.sender);
        let why_down = partner.why_down(&self.cx, book.sender, &self.sender.unsent);
        let why_down = why_down.or(partner.kept(book.market).why_failing());
        let down = self.cx.check_open(book.market).err().or(why_down);
        let is_news = std::mem::replace(&mut partner.kept(book.market).down, down) != down;
        if is_news {
            self.keeper.call(book, down.map(Move::Down)).set_down(down, self.cx.now);
        }
        is_news
    }

    /// Runs the first in the queue whose turn it is, and says whether there was any.
    pub(super) fn run_next(&mut self) -> bool {
        let Some(&sender) = self.keeper.turns.front() else { return false };
        let is_gathering = self.keeper.is_gathering;
        let market = match self.keeper.partner(sender).first() {
            Some(next) if is_gathering && next.lets_end() => return false,
            Some(Queued::Entry(_, entry)) => Some(entry.market()),
            Some(Queued::Advance(market, _) | Queued::Tend(market)) => Some(*market),
            _ => None,
        };
        if market.is_some_and(|market| self.update_down(BookId { sender, market })) {
            return true;
        }
        let queued = self.keeper.partner(sender).pop().expect("only a queue has a turn");
        self.run_queued(sender, queued);
        self.keeper.turns.pop_front();
        if self.keeper.partner(sender).has_queue() {
            self.keeper.turns.push_back(sender);
        }
        true
    }

    fn run_queued(&mut self, sender: GroupId, queued: Queued) {
        let (partner, now) = (self.keeper.partner(sender), self.cx.now);
        match queued {
            Queued::Entry(Ticket { side: Side::Buy, number }, Entry::Place { order, .. })
                if partner.has_too_many_bids(self.cx.room.most_orders) =>
            {
                let refusal = Ruling::Ended(Ending::Refused(Reason::TooManyOpen));
                partner.reply(Reply::Ruled(order.party.order, refusal));
                partner.reply(Reply::Done(number));
            }
            Queued::Entry(ticket, entry) => {
                if matches!(entry, Entry::Sweep(_)) && !self.keeper.sweeps.enter(ticket) {
                    return;
                }
                let (book, wait) =
                    (BookId { sender, market: entry.market() }, self.wait_of(ticket, &entry));
                self.keeper.fills.begin_arrival((sender, ticket), &entry);
                self.keeper.call(book, None).enter(ticket, &entry, wait, now);
                self.keeper.kept(book).moves.push(Move::Entered(ticket, entry));
            }
            Queued::Heard(question) => {
                partner.questions.come_up(question);
                for kept in partner.books.values_mut() {
                    kept.moves.push(Move::Heard(question));
                    kept.book.hear(question);
                    (question == Entries::ALONE).then(|| kept.book.skip_delays());
                }
                partner.pass_fence(question);
            }
            Queued::Lapsed(question) => partner.pass_fence(question),
            Queued::Advance(market, fence) => {
                self.keeper.call(BookId { sender, market }, None).advance(fence, now);
            }
            // This comes twice in a commit. A busy one closes more, or expiry could fall behind for good.
            Queued::Tend(market) => {
                let most = CLOSES_PER_COMMIT / 2 + partner.kept(market).moves.len();
                self.keeper.call(BookId { sender, market }, None).close_dead(most, now);
            }
        }
    }

    /// What an entry must wait for, if it is an end (D10). A delay of 1 ms adds nothing.
    ///
    /// No market can turn the fence off. A member here reads a bid before it is ordered here, and would
    /// cancel first.
    ///
    /// A sender that was cut off has closed its bids already. So their ends wait for nothing while the book
    /// is down for that, and it is true when it comes up (D17).
    fn wait_of(&mut self, ticket: Ticket, entry: &Entry) -> Wait {
        if let Entry::Warning { due: Some(due), .. } = entry {
            return Wait {
                fence: 0,
                until: due.saturating_add(self.cx.genesis.timings.longest_fence_ms()),
            };
        }
        let delay = self.cx.genesis.cancel_wait(entry.market()).delay;
        let partner = self.keeper.partner(self.cx.half(entry.market()).1);
        let is_cut_off =
            partner.kept(entry.market()).book.why_down() == Some(Reason::GroupUnreachable);
        let is_delayed = delay > 1 && !(is_cut_off && ticket.side == Side::Buy);
        let questions = &mut partner.questions;
        if !entry.is_end() {
            let is_unsure = ticket.side == Side::Sell && !questions.is_in_touch(self.cx.now);
            return Wait { fence: if is_unsure { questions.next() } else { 0 }, until: 0 };
        }
        Wait {
            fence: if ticket.side == Side::Sell { questions.want() } else { 0 },
            until: if is_delayed { entry.delayed_until(self.cx.now + delay) } else { 0 },
        }
    }
}
