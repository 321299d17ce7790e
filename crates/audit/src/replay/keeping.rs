//! A keeper's books. At each commit's end, its `Ran` records go through the audit's own books, and all
//! that the commit has granted, picked, ruled or closed is held against those (D23).

use super::Replay;
use super::orders::MOST_SKEW_MS;
use super::rule::{Has, Rule};
use crate::book::{Book, Bound, Untold, Wait};
use crate::sides::{Shortfall, Trace};
use crate::violation::{Check, Violation, fault, require};
use crate::{Map, Set};
use harbourline_types::book::{
    Ending, Entry, Move, Pick, Picks, Ran, Replies, Reply, Ruling, Sweeping, Ticket,
};
use harbourline_types::{
    ActionId, CloseCause, FillId, GroupId, Lots, MarketId, Millis, Reason, RecordRef, Side, Trade,
};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Keeping {
    books: BTreeMap<MarketId, Book>,
    senders: Map<GroupId, Sender>,
    /// The fills that have ended for their legs with a sender, until their books have been told. Each has
    /// the trades that no pick has explained so far.
    ended: BTreeMap<(FillId, GroupId), (RecordRef, Vec<Trade>)>,
    /// Those of them that an earlier commit has left, with their markets.
    left_over: Set<(FillId, MarketId)>,
    commit: Said,
}

#[derive(Default)]
struct Sender {
    /// The last question before this commit.
    asked: u64,
    /// That one's time.
    asked_at: Millis,
    untold: Untold,
}

/// What one commit has said so far.
#[derive(Default)]
struct Said {
    moves: BTreeMap<MarketId, (RecordRef, Vec<Move>)>,
    /// The picks that it has granted or sent.
    picks: BTreeMap<(FillId, MarketId), (RecordRef, Picks)>,
    /// The claims that could not take a grant, since they did not fit it or there was no room.
    ungranted: Set<FillId>,
    replies: Vec<(RecordRef, GroupId, Replies)>,
    /// The sweeps that have left their books.
    swept: Set<(FillId, MarketId)>,
    /// The asks that have left their escrow's book.
    closed: Vec<(RecordRef, MarketId, ActionId)>,
    arrived: Vec<(GroupId, Trace)>,
}

fn pick_of(trade: &Trade) -> Pick {
    Pick { maker: trade.maker().order, price: trade.price, lots: trade.lots }
}

/// What `trades` have settled of each pick, and whether they are nothing but picks, in order.
fn settled_of(picks: &Picks, trades: &[Trade]) -> (Vec<Lots>, bool) {
    let mut left = trades.iter().peekable();
    let is_its =
        |pick: &Pick, trade: &Trade| pick_of(trade) == *pick && trade.taker().order == picks.taker;
    let lots = |pick| left.next_if(|trade| is_its(pick, trade)).map_or(0, |trade| trade.lots);
    (picks.picks.iter().map(lots).collect(), left.next().is_none())
}

/// The same if an over-faulted sender has granted other bids than were picked. The asks' lots are spent
/// all the same, and those that fit no pick count against the first that have room (D20).
fn spent_of(picks: &Picks, trades: &[Trade]) -> Vec<Lots> {
    let mut traded = Map::<ActionId, Lots>::default();
    for trade in trades {
        let maker = if trade.side == picks.side { trade.offer } else { trade.claimant };
        *traded.entry(maker.order).or_default() += trade.lots;
    }
    let take =
        |from: &mut Lots, most: Lots| std::mem::replace(from, from.saturating_sub(most)).min(most);
    let own = |pick: &Pick| take(traded.entry(pick.maker).or_default(), pick.lots);
    let own = Vec::from_iter(picks.picks.iter().map(own));
    let mut stray = traded.values().sum();
    picks.picks.iter().zip(own).map(|(pick, own)| own + take(&mut stray, pick.lots - own)).collect()
}

impl Replay {
    /// The sender of `market`, if this group keeps it.
    pub(super) fn sender_of(&self, market: MarketId) -> Option<GroupId> {
        self.genesis.market(market).filter(|pair| pair.base == self.group).map(|pair| pair.quote)
    }

    pub(super) fn ran(&mut self, Ran { market, moves }: Ran) -> Check {
        let is_kept = self.has_one_book() && self.sender_of(market).is_some();
        require!(is_kept, Certified, "this group keeps no book of market {market}");
        self.keeping.commit.moves.entry(market).or_insert((self.at, Vec::new())).1.extend(moves);
        Ok(())
    }

    /// Notes the picks in a grant, of the markets that this group keeps.
    pub(super) fn note_granted(&mut self, fill: FillId, trades: &[Trade]) {
        for trade in trades {
            if self.sender_of(trade.market).is_some() {
                let (market, taker) = (trade.market, trade.claimant.order);
                let none = Picks { market, taker, side: trade.side, picks: Vec::new() };
                let said = self.keeping.commit.picks.entry((fill, market));
                said.or_insert((self.at, none)).1.picks.push(pick_of(trade));
            }
        }
    }

    pub(super) fn note_ungranted(&mut self, fill: FillId) {
        self.keeping.commit.ungranted.insert(fill);
    }

    pub(super) fn replied(&mut self, to: GroupId, replies: Replies) -> Check {
        for reply in &replies.replies {
            if let Reply::Picked(fill, picks) = reply
                && !picks.picks.is_empty()
            {
                let said = (self.at, picks.clone());
                let earlier = self.keeping.commit.picks.insert((*fill, picks.market), said);
                require!(earlier.is_none(), Priority, "fill {fill} is given picks twice");
            }
        }
        self.keeping.commit.replies.push((self.at, to, replies));
        Ok(())
    }

    pub(super) fn note_ended(&mut self, fill: FillId, with: GroupId, trades: &[Trade]) {
        let kept = trades.iter().filter(|trade| self.sender_of(trade.market).is_some());
        let ended = (self.at, kept.copied().collect());
        self.keeping.ended.insert((fill, with), ended);
    }

    pub(super) fn note_closed_ask(&mut self, market: MarketId, ask: ActionId) {
        self.keeping.commit.closed.push((self.at, market, ask));
    }

    pub(super) fn run_books(&mut self) -> Result<(), Violation> {
        let mut said = std::mem::take(&mut self.keeping.commit);
        let mut books = std::mem::take(&mut self.keeping.books);
        let new = || Book::new(self.rules.has(Rule::OneLine));
        said.moves.keys().for_each(|market| _ = books.entry(*market).or_insert_with(new));
        for (&market, book) in &mut books {
            let sender = self.genesis.pair(market).quote;
            let has_delay = self.genesis.cancel_wait(market).delay > 1;
            book.rules.begin_commit(self.time, has_delay);
            let (at, moves) = said.moves.remove(&market).unwrap_or((self.at, Vec::new()));
            self.at = at;
            let mut moves = moves.into_iter();
            let followed =
                moves.try_for_each(|next| self.follow((market, sender), book, next, &mut said));
            followed.and_then(|()| book.rules.come_to_rest()).map_err(|fault| fault.at(at))?;
            self.take_rulings(sender, book);
        }
        self.keeping.books = books;
        self.check_returns()?;
        self.check_closes(&said)?;
        said.arrived.sort_unstable_by_key(|(_, trace)| trace.number);
        for (sender, trace) in said.arrived {
            self.evidence.kept.entry(sender).or_default().arrived.push(trace);
        }
        let is_sweeps = |key @ (fill, market): &(FillId, MarketId)| {
            said.swept.contains(key)
                || self.keeping.books.get(market).is_some_and(|it| it.awaits(*fill))
        };
        if let Some(((fill, _), (at, _))) = said.picks.iter().find(|(key, _)| !is_sweeps(key)) {
            return Err(fault!(Priority, "no book has picked the trades of fill {fill}").at(*at));
        }
        for (at, to, replies) in said.replies {
            self.check_replies(to, replies).map_err(|fault| fault.at(at))?;
        }
        Ok(())
    }

    fn follow(
        &mut self,
        (market, sender): (MarketId, GroupId),
        book: &mut Book,
        next: Move,
        said: &mut Said,
    ) -> Check {
        if !matches!(
            next,
            Move::Released(_)
                | Move::Waits { .. }
                | Move::Uncrosses
                | Move::Bound { .. }
                | Move::Swept { .. }
        ) {
            book.rules.come_to_rest()?;
        }
        match next {
            Move::Entered(ticket, entry) => {
                require!(entry.market() == market, Priority, "{entry:?} is in another's book");
                let is_withheld = |(fill, of): &(FillId, _)| *of == market && book.awaits(*fill);
                if let Some((fill, _)) = self.keeping.left_over.iter().find(|it| is_withheld(it)) {
                    return Err(fault!(Priority, "the lots of fill {fill} do not come back"));
                }
                match ticket.side {
                    Side::Sell => self.check_entry(&entry, ticket.number)?,
                    Side::Buy => {
                        self.check_bid(sender, &entry)?;
                        said.arrived
                            .push((sender, Trace::new(ticket.number, &entry, book.rules.heard())));
                        let untold = &mut self.keeping.senders.entry(sender).or_default().untold;
                        entry.placing().inspect(|new| untold.enter(ticket.number, new.party.order));
                    }
                }
                let wait = self.wait_of((sender, book), ticket, &entry);
                book.rules.enter(ticket, entry, wait)?;
            }
            Move::Released(ticket) => book.rules.release(ticket)?,
            Move::Bound { picks, fill: Err(_) } => {
                let bound = book.rules.pick(market, picks)?;
                book.unbound.push_back(bound.picks);
            }
            Move::Bound { picks, fill: Ok(fill) } => {
                let bound = book.rules.pick(market, picks)?;
                let stated = said.picks.remove(&(fill, market)).map(|(_, picks)| picks);
                let due = &bound.picks;
                let is_same =
                    stated.as_ref().map_or(said.ungranted.contains(&fill), |it| it == due);
                require!(is_same, Priority, "fill {fill} should have {due:?}, but has {stated:?}");
                book.open.insert(fill, bound);
            }
            Move::FillEnded(fill) => {
                let found =
                    book.open.remove(&fill).zip(self.take_trades((fill, sender), market, None));
                let (bound, trades) =
                    found.ok_or_else(|| fault!(Priority, "fill {fill} has not just ended"))?;
                let settled = self.check_settled((fill, sender), &bound, &trades);
                book.rules.end_picks(&bound.picks, &settled);
            }
            Move::Unbound => {
                let picks = book.unbound.pop_front();
                book.rules.end_picks(
                    &picks.ok_or_else(|| fault!(Priority, "no picks lack a fill"))?,
                    &[],
                );
            }
            Move::Heard(question) => {
                let is_asked = question <= self.keeping.senders.entry(sender).or_default().asked;
                require!(is_asked, Priority, "question {question} is answered before it is asked");
                let Sender { asked, asked_at, .. } = self.keeping.senders[&sender];
                book.rules.hear(question, if question == asked { asked_at } else { 0 })?;
                let kept = self.evidence.kept.entry(sender).or_default();
                kept.heard = kept.heard.max(question);
            }
            Move::Down(reason) => book.rules.set_down(Some(reason)),
            Move::Uncrosses => book.rules.uncross()?,
            Move::Barred(ticket) => book.rules.bar(ticket)?,
            Move::Vetoed(ticket, reason) => book.rules.veto(ticket, reason)?,
            Move::Up => book.rules.set_down(None),
            Move::Time(time) => {
                let is_near = time <= self.time.saturating_add(MOST_SKEW_MS);
                require!(is_near, StaysFillable, "no clock that it heeds has reached {time}");
                book.rules.hear_time(time)?
            }
            Move::Waits { ticket, holds } => book.rules.note_wait(ticket, holds)?,
            Move::Swept { picks, own_offers } => {
                self.evidence.passed.extend(&own_offers);
                book.rules.sweep(picks, own_offers)?
            }
            Move::SweepEnded { ticket, has_settled } => {
                let (sweep, picks) = book.rules.end_sweep(ticket, has_settled)?;
                said.swept.insert((sweep.fill, market));
                if has_settled {
                    self.check_swept(sender, &sweep, picks)?;
                }
            }
        }
        Ok(())
    }

    /// Whatever a sender says, its entries concern only its own bids (D20).
    fn check_bid(&self, sender: GroupId, entry: &Entry) -> Check {
        let target =
            if let Entry::Veto { order, .. } = entry { Some(*order) } else { entry.target() };
        let is_bid = |new: &harbourline_types::book::Placing| {
            new.party.order.group == sender && new.limit.side == Side::Buy
        };
        let is_own =
            target.is_none_or(|id| id.group == sender) && entry.placing().is_none_or(is_bid);
        require!(is_own, Signed, "{entry:?} is not about a bid of group {sender}");
        Ok(())
    }

    /// D10, D17.
    fn wait_of(&mut self, (sender, book): (GroupId, &Book), ticket: Ticket, entry: &Entry) -> Wait {
        let wait = self.genesis.cancel_wait(entry.market());
        let lapses = self.time.saturating_add(self.genesis.timings.longest_fence_ms());
        let question = self.keeping.senders.entry(sender).or_default().asked + 1;
        let is_cut_off = book.rules.down() == Some(Reason::GroupUnreachable);
        let is_delayed = wait.delay > 1 && !(ticket.side == Side::Buy && is_cut_off);
        Wait {
            delayed_until: if is_delayed {
                entry.delayed_until(self.time.saturating_add(wait.delay))
            } else {
                0
            },
            fence: (ticket.side == Side::Sell && entry.is_end()).then_some((question, lapses)),
        }
    }

    /// What a fill has settled in `market`, for claimants on one side or on any. `None` until it has ended.
    fn take_trades(
        &mut self,
        pair: (FillId, GroupId),
        market: MarketId,
        side: Option<Side>,
    ) -> Option<Vec<Trade>> {
        let is_its =
            |trade: &mut Trade| trade.market == market && side.is_none_or(|it| it == trade.side);
        Some(self.keeping.ended.get_mut(&pair)?.1.extract_if(.., is_its).collect())
    }

    fn check_swept(&mut self, sender: GroupId, sweep: &Sweeping, picks: Vec<(u16, Pick)>) -> Check {
        let &Sweeping { fill, market, side, party, .. } = sweep;
        let trades = self.take_trades((fill, sender), market, Some(side));
        let trades = trades.ok_or_else(|| fault!(Priority, "sweep {fill} has not settled"))?;
        let are_picks = trades.iter().map(|trade| (trade.leg, pick_of(trade))).eq(picks);
        if !are_picks || trades.iter().any(|trade| trade.claimant != party) {
            self.irregular(fault!(
                Priority,
                "sweep {fill} has settled other trades than its picks"
            ));
        }
        Ok(())
    }

    /// Gives what has settled of each pick. Only the sender's history can tell why any has not.
    fn check_settled(
        &mut self,
        (fill, sender): (FillId, GroupId),
        Bound { picks, bids, is_whole }: &Bound,
        trades: &[Trade],
    ) -> Vec<Lots> {
        let (settled, are_picks) = settled_of(picks, trades);
        if !are_picks {
            self.irregular(fault!(Priority, "fill {fill} has settled other trades than its picks"));
            return spent_of(picks, trades);
        }
        let left_out = bids.iter().zip(&settled).filter(|(_, lots)| **lots == 0);
        let left_out = Vec::from_iter(left_out.map(|(bid, _)| *bid));
        if !left_out.is_empty() && fill.home == self.group {
            let short =
                Shortfall { fill, left_out, is_aborted: trades.is_empty(), is_whole: *is_whole };
            self.evidence.kept.entry(sender).or_default().shortfalls.push(short);
        }
        settled
    }

    fn take_rulings(&mut self, sender: GroupId, book: &mut Book) {
        for displaced in book.rules.take_displaced() {
            self.evidence.kept.entry(sender).or_default().displaced.push(displaced);
        }
        let untold = &mut self.keeping.senders.entry(sender).or_default().untold;
        for (bid, ruling) in book.rules.take_rulings() {
            if ruling == Ruling::Ended(Ending::Closed(CloseCause::SelfTrade)) {
                self.evidence.passed.insert(bid.id);
            }
            if bid.id.group != sender {
                continue;
            }
            untold.push(bid.id, ruling);
            // A reduction that its sender has done alone may still end it (D18).
            let is_overpicked = bid.has_picks && matches!(ruling, Ruling::Ended(Ending::Entry(_)));
            if (is_overpicked
                || matches!(ruling, Ruling::Ended(Ending::Closed(_) | Ending::Refused(_))))
                && bid.may_rest
            {
                self.evidence.kept.entry(sender).or_default().ruled_out.push(bid.number);
            }
        }
    }

    /// A fill settles only picks. A busy keeper may tell a book of its end later, but before any entry.
    fn check_returns(&mut self) -> Result<(), Violation> {
        let Keeping { books, ended, left_over, .. } = &mut self.keeping;
        left_over.clear();
        for (pair @ (fill, sender), (at, trades)) in std::mem::take(ended) {
            let is_untold = |(market, book): &(&MarketId, &Book)| {
                self.genesis.pair(**market).quote == sender && book.awaits(fill)
            };
            let untold = Vec::from_iter(books.iter().filter(is_untold).map(|(market, _)| *market));
            if trades.iter().any(|trade| !untold.contains(&trade.market)) {
                return Err(fault!(Priority, "fill {fill} settles what no book has picked").at(at));
            }
            ended.extend((!untold.is_empty()).then_some((pair, (at, trades))));
            left_over.extend(untold.into_iter().map(|market| (fill, market)));
        }
        Ok(())
    }

    /// Each ask that has closed has left its book.
    fn check_closes(&self, said: &Said) -> Result<(), Violation> {
        let books = &self.keeping.books;
        let is_offered =
            |(_, market, ask): &&(_, _, _)| books.get(market).is_some_and(|it| it.rules.has(ask));
        match said.closed.iter().find(is_offered) {
            Some((at, _, ask)) => {
                Err(fault!(StaysFillable, "{ask} is closed, though its book has not ended it")
                    .at(*at))
            }
            None => Ok(()),
        }
    }

    fn check_replies(
        &mut self,
        to: GroupId,
        Replies { replies, question, time }: Replies,
    ) -> Check {
        require!(time == self.time, TrueRecords, "its replies are dated {time}");
        let sender = self.keeping.senders.entry(to).or_default();
        for reply in replies {
            match reply {
                Reply::Ruled(order, ruling) => sender.untold.tell(order, ruling)?,
                Reply::Done(number) => sender.untold.finish(number)?,
                Reply::Picked(..)
                | Reply::BestAsk(..)
                | Reply::Swept(_)
                | Reply::Unswept(..)
                | Reply::ShortOfSpace(_)
                | Reply::NextExpiry(_)
                | Reply::Expiry(..) => {}
            }
        }
        if let Some(question) = question {
            require!(question > sender.asked, Priority, "question {question} is asked again");
            (sender.asked, sender.asked_at) = (question, time);
        }
        Ok(())
    }
}
