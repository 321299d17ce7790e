//! Turns picks into fills (D5), and gives the lots that a fill did not settle back to their book (D16).
//!
//! Every picked lot is in exactly one open fill, or on its way back.

use super::{BookId, Keeper};
use crate::exchange::Exchange;
use crate::trading::holds::{Escrow, Role};
use harbourline_book::Event::Ruled;
use harbourline_commit::Event;
use harbourline_types::book::{
    Ending, Entry, Move, Pick, Picks, Placing, Reply, Ruling, SAVED_AFTER_MS, Ticket,
};
use harbourline_types::{
    ActionId, FillId, FillKind, GroupId, Leg, Limit, Lots, Open, Output, Reason, Side, Ticks,
    TimeInForce, Trade,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fills {
    /// This group's orders that may take on arrival, and the sender's that have a claim, until they have
    /// their rulings. A claim is taken out when it is granted.
    arrivals: BTreeMap<ActionId, Option<FillId>>,
    /// Those by their entries.
    entries: BTreeMap<(GroupId, Ticket), ActionId>,
    open: BTreeMap<(FillId, GroupId), Picks>,
    ended: VecDeque<Ended>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Ended {
    book: BookId,
    /// None if none could be opened.
    fill: Option<FillId>,
    picks: Picks,
    settled: Vec<Pick>,
}

impl Fills {
    pub fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    pub fn has_picks(&self, fill: FillId, sender: GroupId) -> bool {
        self.open.contains_key(&(fill, sender))
    }

    /// The open fills that have lots of `order`.
    pub fn with_picks_of(&self, order: &ActionId) -> Vec<FillId> {
        let has_it = |picks: &Picks| {
            picks.taker == *order || picks.picks.iter().any(|pick| pick.maker == *order)
        };
        self.open.iter().filter(|(_, picks)| has_it(picks)).map(|((fill, _), _)| *fill).collect()
    }

    pub fn begin_arrival(&mut self, (sender, ticket): (GroupId, Ticket), entry: &Entry) {
        let claim = match entry {
            Entry::Place { claim, .. } => claim.map(|sequence| FillId { home: sender, sequence }),
            _ => None,
        };
        let may_take = entry.placing().filter(|order| order.tif != TimeInForce::PostOnly);
        if let Some(order) = may_take.filter(|_| ticket.side == Side::Sell || claim.is_some()) {
            self.arrivals.insert(order.party.order, claim);
            self.entries.insert((sender, ticket), order.party.order);
        }
    }

    /// An entry that is nonsense is done with no ruling. Its claim lapses by itself (F3).
    pub fn forget_arrival(&mut self, sender: GroupId, ticket: Ticket) {
        self.entries.remove(&(sender, ticket)).map(|order| self.arrivals.remove(&order));
    }
}

impl Keeper {
    /// Its book picks nothing until this fill's lots are back, since those picks would go past them (D16).
    pub fn note_failing(&mut self, fill: FillId) {
        let found = self.fills.open.range((fill, GroupId(0))..).next().filter(|it| it.0.0 == fill);
        if let Some((&(_, sender), &Picks { market, .. })) = found {
            self.kept(BookId { sender, market }).failing.insert(fill);
        }
    }
}

fn lots_of(picks: &Picks) -> Lots {
    picks.picks.iter().map(|pick| pick.lots).sum()
}

/// What `trades` have settled of each pick. An over-faulted sender may have granted other bids than
/// those picked. The taker's lots are spent all the same, so they count against the first picks left.
fn settled_of(picks: &Picks, trades: &[Trade]) -> Vec<Pick> {
    let maker = |trade: &Trade| if trade.side == picks.side { trade.offer } else { trade.claimant };
    let as_pick = |trade: &Trade| (maker(trade).order, trade.lots);
    if trades.iter().map(as_pick).eq(picks.picks.iter().map(|pick| (pick.maker, pick.lots))) {
        return picks.picks.clone();
    }
    let mut traded = BTreeMap::<ActionId, Lots>::new();
    trades.iter().map(as_pick).for_each(|(maker, lots)| *traded.entry(maker).or_default() += lots);
    let mut settled = picks.picks.clone();
    for pick in &mut settled {
        let left = traded.entry(pick.maker).or_default();
        pick.lots = pick.lots.min(*left);
        *left -= pick.lots;
    }
    let mut stray: Lots = traded.values().sum();
    for (part, pick) in settled.iter_mut().zip(&picks.picks) {
        let more = stray.min(pick.lots - part.lots);
        (part.lots, stray) = (part.lots + more, stray - more);
    }
    settled.retain(|part| part.lots > 0);
    settled
}

impl Exchange {
    /// The other group has opened a fill. A claim waits for its order's entry, and a keeper's fill for its picks.
    pub(crate) fn expect_claim(&mut self, fill: FillId, open: Arc<Open>, out: &mut Output) {
        let verdict = match open.kind {
            _ if self.cx.half(open.legs[0].limit.market).0 == Side::Buy => Ok(()),
            FillKind::Match => Err(Reason::Malformed),
            _ => self.cx.check_datable(&open),
        };
        if let Err(reason) = verdict {
            self.cx.engine.refuse(fill, reason, out);
        }
    }

    /// An order that comes after its sender has stopped waiting (D18) shows a cut that this group may not have
    /// noticed. It has been refused or answered as saved, so nothing is picked for it or passes it (D16, D17).
    /// One that is only late is like any other.
    pub(super) fn notice_outage(&mut self, sender: GroupId, entries: &[Entry]) {
        let longest_silence = self.longest_silence();
        let (partner, cx) = (self.keeper.partner(sender), &self.cx);
        let patience =
            if partner.follows_silence(cx.now) { SAVED_AFTER_MS } else { longest_silence };
        let first = entries.iter().find_map(|entry| Some((entry, entry.placing()?)));
        let Some((entry, order)) = first else { return };
        let claim = match *entry {
            Entry::Place { claim: Some(sequence), .. } => {
                cx.engine.wanted_grant(FillId { home: sender, sequence })
            }
            _ => None,
        };
        // An order's date may be by this group's clock, and its claim's is by the sender's.
        let date = claim.map_or(order.date, |open| open.legs[0].escrowed_at);
        let age = cx.clocks.age(sender, date);
        // Clocks drift apart, so a message that only seems old counts only where a saved bid is at stake.
        let seems_old = age.saturating_add(cx.clocks.staleness(sender, cx.now)) >= patience;
        let rests = |bid: &Placing| matches!(bid.tif, TimeInForce::Gtc | TimeInForce::PostOnly);
        if age >= patience || seems_old && entries.iter().filter_map(Entry::placing).any(rests) {
            partner.questions.heed_outage();
        } else if seems_old {
            return;
        }
        partner.was_silent = false;
    }

    /// Grants `picks` to their taker's claim, or else opens a fill for them.
    pub(super) fn fill_picks(&mut self, book: BookId, picks: Picks, out: &mut Output) {
        let made = match self.grant_claim(book, &picks, out) {
            Some(claim) => Ok(claim),
            None => self.open_fill(book, &picks, out),
        };
        self.keeper
            .kept(book)
            .moves
            .push(Move::Bound { picks: picks.picks.len() as u16, fill: made });
        match made {
            Ok(fill) => _ = self.keeper.fills.open.insert((fill, book.sender), picks),
            Err(reason) => self.leave_unfilled(book, picks, reason),
        }
    }

    fn leave_unfilled(&mut self, book: BookId, picks: Picks, reason: Reason) {
        self.keeper.partner(book.sender).questions.go_down(reason);
        self.note_failure(&picks.taker, reason);
        self.note_failed_picks(book.sender);
        self.keeper.fills.ended.push_back(Ended { book, fill: None, picks, settled: Vec::new() });
    }

    /// The escrow behind each of this group's orders in `picks`, with the lots that they want of it.
    fn escrows_of(&self, picks: &Picks) -> Option<Vec<Escrow>> {
        let escrow = |order: &ActionId, lots: Lots| {
            let escrow = self.escrow_of_order(order).filter(|escrow| lots <= escrow.limit.lots);
            debug_assert!(escrow.is_some(), "a book offers only what is in escrow");
            escrow.map(|escrow| Escrow { limit: Limit { lots, ..escrow.limit }, ..escrow })
        };
        match picks.side {
            Side::Buy => picks.picks.iter().map(|pick| escrow(&pick.maker, pick.lots)).collect(),
            Side::Sell if picks.picks.is_empty() => Some(vec![self.escrow_of_order(&picks.taker)?]),
            Side::Sell => Some(vec![escrow(&picks.taker, lots_of(picks))?]),
        }
    }

    fn reserve_all(&mut self, fill: (FillId, &Arc<Open>), picks: &Picks, out: &mut Output) {
        if picks.side == Side::Sell {
            let lots = fill.1.legs[0].limit.lots;
            return self.reserve_order(fill, (&picks.taker, Role::Taker), lots, out);
        }
        for pick in &picks.picks {
            self.reserve_order(fill, (&pick.maker, Role::Maker), pick.lots, out);
        }
    }

    /// The Open of `claim`, if that is for `order` and still waits for its grant.
    fn awaited_claim(&self, claim: FillId, order: &ActionId) -> Option<&Arc<Open>> {
        let open = self.cx.engine.wanted_grant(claim)?;
        (open.kind.sweep().is_none() && open.legs[0].claimant.order == *order).then_some(open)
    }

    /// Gives more time to the claim of an order that waits in its book (C10).
    pub(super) fn allow_claim_to_wait(&mut self, order: &ActionId, out: &mut Output) {
        let claim = self.keeper.fills.arrivals.get(order).copied().flatten();
        if let Some(claim) = claim.filter(|claim| self.awaited_claim(*claim, order).is_some()) {
            self.cx.engine.allow_for_wait(claim, out);
        }
    }

    /// Grants the taker's claim, if it has one. It follows this group's own fills, if it may have passed them (F9).
    fn grant_claim(&mut self, book: BookId, picks: &Picks, out: &mut Output) -> Option<FillId> {
        let claim = self.keeper.fills.arrivals.get_mut(&picks.taker)?.take()?;
        let open = self.awaited_claim(claim, &picks.taker)?.clone();
        let kept = self.keeper.kept(book);
        let has_ended = matches!(kept.book.peek(), Some(Ruled(.., Ruling::Ended(_))));
        let earlier = kept.last_fills.ahead_of_claim(picks.picks[0].price);
        if earlier.is_some() && !has_ended && lots_of(picks) < open.legs[0].limit.lots {
            // A claim holds all of its order until it ends, and the rest may be picked before that.
            self.cx.engine.refuse(claim, Reason::NotEnoughOffered, out);
            return None;
        }
        let trade = |(pick, maker): (&Pick, Escrow)| Trade {
            leg: 0,
            market: picks.market,
            side: Side::Buy,
            price: pick.price,
            lots: pick.lots,
            claimant: open.legs[0].claimant,
            offer: maker.party,
            offer_is_taker: false,
            time: None,
        };
        let trades = picks.picks.iter().zip(self.escrows_of(picks)?).map(trade).collect();
        self.reserve_all((claim, &open), picks, out);
        self.keeper.kept(book).last_fills.note_claim(claim, earlier);
        earlier.inspect(|earlier| self.cx.engine.follow(book.market, *earlier, claim));
        self.cx.grant(claim, trades, out);
        Some(claim)
    }

    /// Opens a fill whose legs are this group's orders, and tells the sender which of its own it wants.
    fn open_fill(
        &mut self,
        book: BookId,
        picks: &Picks,
        out: &mut Output,
    ) -> Result<FillId, Reason> {
        let escrows = self.escrows_of(picks).ok_or(Reason::FillAborted)?;
        let arrives =
            picks.side == Side::Sell && self.keeper.fills.arrivals.contains_key(&picks.taker);
        let kind = match escrows[0].tif {
            _ if !arrives => FillKind::Match,
            TimeInForce::Fok => FillKind::Whole,
            _ => FillKind::Partial,
        };
        let arrival =
            self.offers.slot_of(&picks.taker).and_then(|it| self.trading.arrivals.get(it));
        let date = arrival.filter(|_| arrives).and_then(|it| it.date);
        let leg = |escrow: Escrow| Leg {
            claimant: escrow.party,
            limit: escrow.limit,
            offers: Vec::from_iter(escrow.named),
            escrowed_at: date.unwrap_or(escrow.escrowed_at),
            post_only: escrow.tif == TimeInForce::PostOnly,
        };
        let expiry = escrows.iter().filter_map(|ask| ask.expires_at).min();
        let has_asks = matches!(escrows[0].tif, TimeInForce::Gtc | TimeInForce::PostOnly);
        let open = Arc::new(Open::new(kind, escrows.into_iter().map(leg).collect()));
        let fill = self.cx.engine.open(open.clone(), out)?;
        match picks.picks.first().map(|best| if has_asks { Ticks::MAX } else { best.price }) {
            Some(reach) => self.keeper.kept(book).last_fills.note_own(fill, reach),
            None => self.cx.engine.note_no_picks(fill),
        }
        self.reserve_all((fill, &open), picks, out);
        let replies = &mut self.keeper.partner(book.sender).replies;
        replies.extend(expiry.map(|time| Reply::Expiry(fill, time)));
        replies.push(Reply::Picked(fill, picks.clone()));
        Ok(fill)
    }

    /// A book knows only the offers that it has. The sender may have saved a bid in a cut that this group has
    /// yet to notice (D18), and only it knows what has become of a named bid that is not in the book. So an
    /// ask that has found nothing then opens a fill with no picks, and the sender's refusal says why.
    pub(super) fn refine_ruling(
        &mut self,
        book: BookId,
        order: &ActionId,
        ruling: Ruling,
        out: &mut Output,
    ) -> Ruling {
        let is_astray = || {
            let claim = (*self.keeper.fills.arrivals.get(order)?)?;
            let leg = &self.awaited_claim(claim, order)?.legs[0];
            Some(self.offers[self.offers.slot_of(leg.offers.first()?)?].market != leg.limit.market)
        };
        let refused = |reason| Ruling::Ended(Ending::Refused(reason));
        let lacks_offer = ruling == refused(Reason::WrongOffer);
        let finds_nothing =
            [Ruling::Ended(Ending::Ran), refused(Reason::NotEnoughOffered)].contains(&ruling);
        let may_lack_bids =
            || !self.keeper.partners[&book.sender].questions.is_in_touch(self.cx.now);
        if (lacks_offer || finds_nothing && may_lack_bids() && self.named_by_take(order).is_none())
            && self.is_untouched(order)
        {
            let (market, taker) = (book.market, *order);
            let picks = Picks { market, taker, side: Side::Sell, picks: Vec::new() };
            self.open_fill(book, &picks, out).map_or_else(refused, |_| Ruling::Ended(Ending::Ran))
        } else if ruling == refused(Reason::InDoubt)
            && self.keeper.fills.arrivals.get(order).is_some_and(Option::is_some)
            && self.keeper.fills.ended.iter().any(|ended| ended.fill.is_none())
        {
            // A sender never hears of picks for which no fill could open.
            refused(Reason::Contended)
        } else if lacks_offer && is_astray() != Some(true) {
            refused(Reason::OfferGone)
        } else {
            ruling
        }
    }

    fn named_by_take(&self, order: &ActionId) -> Option<ActionId> {
        self.trading.arrivals.get(self.offers.slot_of(order)?)?.named
    }

    /// Whether `order` is this group's and open, and has had no pick.
    fn is_untouched(&self, order: &ActionId) -> bool {
        let found = self.offers.slot_of(order).zip(self.escrow_of_order(order));
        found.is_some_and(|(slot, escrow)| self.offers[slot].lots == escrow.limit.lots)
    }

    /// If `ruling` ends an order's arrival, refuses a claim that has had no pick.
    pub(super) fn refuse_unused_claim(
        &mut self,
        order: &ActionId,
        ruling: Ruling,
        out: &mut Output,
    ) {
        let reason = match ruling {
            Ruling::Sized { .. } | Ruling::Passed(_) | Ruling::Aside => return,
            Ruling::Ended(Ending::Refused(Reason::InDoubt)) => Reason::Contended,
            Ruling::Ended(Ending::Refused(reason)) => reason,
            Ruling::Ended(Ending::Closed(cause)) => cause.reason(),
            Ruling::Ended(Ending::Entry(_)) => Reason::CancelledFirst,
            Ruling::Rests | Ruling::Ended(Ending::Ran) => Reason::NotEnoughOffered,
        };
        let claim = self.keeper.fills.arrivals.remove(order).flatten();
        if let Some(claim) = claim.filter(|claim| self.awaited_claim(*claim, order).is_some()) {
            self.cx.engine.refuse(claim, reason, out);
        }
    }

    /// A fill that fails puts all its sender's books down only if that has refused its picks because it is alone or
    /// ahead of them (D5, D17).
    pub(crate) fn release_picks(&mut self, fill: FillId, with: GroupId, reason: Reason) {
        if reason == Reason::GroupUnreachable && self.keeper.fills.has_picks(fill, with) {
            self.keeper.partner(with).questions.heed_outage();
        }
        // The engine takes a whole extract first. So the fills that fail with this one come next.
        let next = self.cx.engine.events().find(|event| !matches!(event, Event::Ended { .. }));
        if let Some(&Event::Release { fill: next, .. }) = next
            && self.keeper.fills.has_picks(fill, with)
        {
            self.keeper.note_failing(next);
        }
        self.end_picks(fill, with, &[]);
    }

    /// A fill's legs `with` one group have settled as `trades`, or have been released with none.
    /// This group's escrow has followed that already.
    pub(crate) fn end_picks(&mut self, fill: FillId, with: GroupId, trades: &[Trade]) {
        let Some(picks) = self.keeper.fills.open.remove(&(fill, with)) else { return };
        let (book, settled) =
            (BookId { sender: with, market: picks.market }, settled_of(&picks, trades));
        if !picks.picks.is_empty() {
            self.keeper.kept(book).last_fills.note_end(fill);
        }
        if settled != picks.picks {
            // A false bid that crosses would be picked again at once, and keep that ask in a fill for good.
            let partner = self.keeper.partner(with);
            if partner.has_failed_before(&picks) && self.cx.check_open(picks.market).is_ok() {
                partner.questions.heed_outage();
            }
            self.note_failed_picks(with);
        }
        self.keeper.fills.ended.push_back(Ended { book, fill: Some(fill), picks, settled });
    }

    /// Tells a book of one fill that has ended, once it knows whether that has put it down.
    pub(super) fn return_picks(&mut self) -> bool {
        let Some(book) = self.keeper.fills.ended.front().map(|ended| ended.book) else {
            return false;
        };
        if !self.update_down(book)
            && let Some(Ended { fill, picks, settled, .. }) = self.keeper.fills.ended.pop_front()
        {
            let what = fill.map_or(Move::Unbound, Move::FillEnded);
            fill.inspect(|fill| _ = self.keeper.kept(book).failing.remove(fill));
            self.keeper.call(book, Some(what)).picks_ended(&picks, &settled, self.cx.now);
        }
        true
    }
}
