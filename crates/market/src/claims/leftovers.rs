//! Follows each fill that may give offers back to the other half, or leave an order with more to
//! claim (M6, C11).

use crate::book::offer::rank;
use crate::bounds::MAX_KEYS;
use crate::claims::Desk;
use crate::claims::line::{CutShort, Holder};
use crate::feeds::tops::{GIVING_WAY, NEXT_PLACE};
use crate::feeds::unheard::{ANY_PRICE, Rest};
use harbourline_types::{
    ClaimNews, FillId, FillKind, Height, Lots, MarketId, Millis, Outlook, Output, Reason, Ticks,
    Trade, limits,
};

impl Desk<'_> {
    /// Notes what `trades` leave of a claim's offers: the best, and each that is older than all better ones.
    pub(super) fn note_rests(&mut self, fill: FillId, trades: &[Trade]) {
        let hold = &self.claims.holds[&fill];
        let (mut trades, mut least) = (trades.iter().peekable(), (u64::MAX, Millis::MAX));
        for (at, leg) in (0..).zip(&hold.open.legs).filter(|_| hold.is_of_offers) {
            let own = std::iter::from_fn(|| trades.next_if(|trade| trade.leg == at));
            let lots = leg.limit.lots - own.map(|trade| trade.lots).sum::<Lots>();
            if lots == 0 || hold.received_at(at) >= least.1 {
                continue;
            }
            let after = match hold.open.kind {
                FillKind::Match => self.last_turn_before(leg.limit.market, hold.received_at(at)),
                _ => hold.came.number,
            };
            if after < std::mem::replace(&mut least, (after, hold.received_at(at))).0 {
                let rank = rank(leg.limit.side, leg.limit.price);
                self.tops.unheard(leg.limit.market).add(Rest { fill: fill.sequence, rank, after });
            }
        }
    }

    /// This group gives up its own claim, and cannot know what the other has reserved for it.
    pub(super) fn note_doomed(&mut self, fill: FillId) {
        let hold = &self.claims.holds[&fill];
        if hold.open.kind.sweep().is_none() {
            self.tops.unheard(hold.first_leg().limit.market).doom(fill);
        }
    }

    /// Older orders only leave, so a price that gets better is none of theirs.
    pub fn take_top(&mut self, market: MarketId, price: Option<Ticks>) {
        let before = self.tops.their_rank(self.cx, market);
        self.tops.take_top(market, price);
        self.cede(market, self.tops.their_rank(self.cx, market));
        if self.claims.lines.get(market).is_none() {
            self.tops.cross_mut(market).elders = Default::default();
        } else if self.tops.their_rank(self.cx, market) < before {
            self.tops.cross_mut(market).elders.raise(self.claims.lines.last_number(), before);
        }
        self.offers.touch(market);
        self.claims.lines.stir(market);
    }

    pub fn take_outlook(&mut self, Outlook { market, news, .. }: Outlook) {
        news.into_iter().for_each(|(fill, news)| self.take_news(market, fill, news));
    }

    fn take_news(&mut self, market: MarketId, fill: u64, news: ClaimNews) {
        let (side, home) = self.cx.half(market);
        let rank = |price| rank(side.opposite(), price);
        match (news, self.claims.holds.get_mut(&FillId { home, sequence: fill })) {
            // The claim takes this back as it comes. One that is given up on its way never does.
            (ClaimNews::OfOffers { price, mut ahead_ms, weight }, _) => {
                ahead_ms.truncate(limits::MAX_TRADES);
                self.tops.cross_mut(market).announced = (ahead_ms, weight);
                self.tops.unheard(market).add(Rest { fill, rank: rank(price), after: 0 });
            }
            (ClaimNews::Signers(mut signers), _) => {
                signers.truncate(limits::MAX_TRADES);
                signers.iter_mut().for_each(|it| it.may_cancel.truncate(MAX_KEYS));
                self.tops.cross_mut(market).signers = Some((fill, signers));
            }
            (ClaimNews::OthersCross, _) => {
                let own =
                    self.claims.holds.get_mut(&FillId { home: self.cx.group, sequence: fill });
                own.into_iter()
                    .for_each(|it| it.others_cross |= it.first_leg().limit.market == market);
            }
            (ClaimNews::BehindTies, _) => self.note_behind_ties(market, fill),
            (ClaimNews::Ended, hold) => {
                hold.into_iter().for_each(|hold| hold.is_of_offers = false);
                self.tops.cross_mut(market).overfull.take_if(|it| *it == fill);
                for rest in self.tops.unheard(market).take(fill) {
                    self.tops.cross_mut(market).elders.lower(rest.after, rest.rank);
                }
            }
            (ClaimNews::Awaited { goes_first }, Some(hold))
                if hold.first_leg().limit.market == market =>
            {
                hold.awaited = Some(goes_first);
                self.claims.awaited.insert((market, FillId { home, sequence: fill }));
            }
            (ClaimNews::Elders(price), _) if fill == NEXT_PLACE => {
                self.tops.cross_mut(market).next_place = price
            }
            (ClaimNews::Elders(price), _) if fill == GIVING_WAY => {
                self.tops.cross_mut(market).their_giving_way = price
            }
            (ClaimNews::Elders(price), Some(hold)) => {
                let elders = &mut self.tops.cross_mut(market).elders;
                elders.tell(hold.came.arrival, price.map_or(u64::MAX, rank));
            }
            _ => {}
        }
    }

    pub fn take_answer(&mut self, market: MarketId, height: Height) {
        self.tops.question(market).answered = height;
        if self.tops.unheard(market).doomed_at.take_if(|at| *at <= height).is_some() {
            self.tops.cross_mut(market).elders.lower(0, ANY_PRICE);
        }
    }

    /// Keeps the place of a claim that is granted as much as one fill may hold.
    pub(super) fn keep_its_place(&mut self, fill: FillId) {
        let hold = &self.claims.holds[&fill];
        if hold.open.kind == FillKind::Partial && !hold.is_last {
            let leg = hold.first_leg();
            self.claims.lines.keep_first(leg.limit.market, (leg.claimant.order, fill), hold.came);
        }
    }

    /// What a fill has given back is in the other group's next word, once it has ended there too.
    pub fn note_end(
        &mut self,
        fill: FillId,
        (aborted, has_refused): (Option<Reason>, bool),
        out: &Output,
    ) {
        let Some(hold) = self.claims.holds.get(&fill) else { return };
        let (market, is_lost) = (hold.first_leg().limit.market, aborted.is_some() && !has_refused);
        if hold.open.kind.sweep().is_some() {
            return;
        } else if fill.home == self.cx.group {
            self.tops.unheard(market).end_own(fill, is_lost, out.height());
            if hold.is_of_offers {
                self.tops.add_news(market, fill.sequence, ClaimNews::Ended);
            }
            self.offers.touch(market);
        } else if is_lost && hold.is_of_offers {
            self.forget_answer(market, fill);
            self.note_rests(fill, &[]);
        }
        let turns = self.claims.lines.get_mut(market).map(|line| line.turns.iter_mut());
        for turn in turns.into_iter().flatten().take_while(|turn| turn.is_cut_short()) {
            if let Holder::Place(_, Some(stage)) = &mut turn.holder
                && *stage == CutShort::InFill(fill)
            {
                *stage = CutShort::Ended;
            }
        }
        self.claims.lines.stir(market);
    }

    /// Tells the other group what it has yet to hear of this group's claims, and of the offers that give way.
    pub fn tell_news(&mut self, market: MarketId, out: &mut Output) {
        let best = self.offers.book(market).giving_way.but_for(None).next();
        let best = best.map(|(_, slot)| self.offers[slot].price);
        if std::mem::replace(&mut self.tops.cross_mut(market).told_giving_way, best) != best {
            self.tops.add_news(market, GIVING_WAY, ClaimNews::Elders(best));
        }
        if self.tops.cross(market).is_some_and(|cross| !cross.news.is_empty()) {
            self.tell_outlook(market, out);
        }
    }

    /// Asks the other group for its word, if a fill has ended in this commit and that has not come.
    pub fn ask_after_ends(&mut self, market: MarketId, out: &mut Output) {
        let doomed_at = self.tops.unheard(market).doomed_at;
        let mut must_ask = doomed_at.is_some_and(|at| at > self.tops.question(market).asked);
        let turns = self.claims.lines.get_mut(market).map(|line| line.turns.iter_mut());
        for turn in turns.into_iter().flatten().take_while(|turn| turn.is_cut_short()) {
            if let Holder::Place(_, Some(stage @ CutShort::Ended)) = &mut turn.holder {
                (*stage, must_ask) = (CutShort::Asked(out.height()), true);
            }
        }
        if must_ask {
            self.tops.ask(self.cx, market, out);
        }
    }
}
