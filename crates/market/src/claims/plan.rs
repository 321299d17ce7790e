//! Works out what a claim could get from this group's offers, and changes nothing (C2-C4, O6).

use crate::book::offer::{Offer, Slot};
use crate::book::offers::Claimant;
use crate::claims::Desk;
use crate::claims::hold::Hold;
use crate::claims::line::Wait;
use crate::claims::own_offers::MAX_ASIDE;
use crate::tables::Lookup;
use crate::waits::ForTies;
use harbourline_types::{
    CloseCause, FillId, FillKind, GiveWay, Leg, Lots, MarketId, Reason, Trade,
};

/// Dead offers that one claim may pass over before it waits for them to be cleared.
pub const MAX_DEAD: usize = 512;

/// What to do with a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Grant,
    /// It is short only by size that other fills hold or queue for.
    Queue,
    /// The commit has no room for it, or too many dead offers lie before the live ones.
    Defer(MarketId),
    Refuse(Reason),
}

/// How many offers a claim may use, and what becomes of one that needs more (B2). One that takes
/// what there is keeps what it has found, unless it waits.
#[derive(Clone, Copy)]
pub struct Reach {
    pub offers: usize,
    pub past_it: Decision,
}

#[derive(Debug, Default)]
pub struct Plan {
    /// Whether it ended for want of reach.
    pub is_cut: bool,
    /// Whether a match has left out offers for the sake of older claims (M2).
    pub leaves_offers: bool,
    /// Whether an order that gives way in it crosses another owner's, which it leaves unfilled.
    pub others_cross: bool,
    /// Whether it has had no room for all its trades.
    pub is_overfull: bool,
    /// Offers that were looked at besides those below.
    pub searched: usize,
    pub trades: Vec<Trade>,
    /// The offers that the claim could use, best first in each leg, with the lots it can have now.
    pub offers: Vec<(Slot, Lots)>,
    /// Offers that may not trade with the claim, and give way to it.
    pub evicted: Vec<(Slot, CloseCause)>,
    /// The legs of a match that must give way themselves.
    pub give_way: GiveWay,
}

impl Plan {
    /// The offers that were visited for it (B2).
    pub fn work(&self) -> usize {
        self.offers.len() + self.evicted.len() + self.searched
    }
}

pub(super) struct Planner<'a> {
    pub desk: &'a Desk<'a>,
    fill: FillId,
    pub hold: &'a Hold,
    pub plan: Plan,
    /// Each offer's position in the plan, where several legs could want it; none once evicted.
    seen: Lookup<Slot, Option<usize>>,
    dead: usize,
    /// Whether a leg has walked on only because other fills hold what would be enough for it.
    has_spares: bool,
    /// Whether the market's line waits for this match, so that no leg is left out for its sake (M2).
    pub is_awaited: bool,
    pub reach: Reach,
}

/// What one leg found: lots to be had now, and lots if all that is held came back.
#[derive(Default)]
struct Found {
    now: Lots,
    at_best: Lots,
}

impl<'a> Planner<'a> {
    pub(super) fn legs(&self) -> impl Iterator<Item = (u16, &'a Leg)> + use<'a> {
        let desk = self.desk;
        (0..).zip(&self.hold.open.legs).filter(move |(_, l)| desk.cx.maker_of(l) == desk.cx.group)
    }

    pub(super) fn claimant(&self) -> Claimant<'a> {
        let owner = &self.hold.first_leg().claimant.owner;
        let takes = self.hold.open.kind != FillKind::Match && !self.hold.first_leg().post_only;
        takes.then_some((self.desk.accounts, owner))
    }

    fn what_there_is(&mut self) -> Decision {
        let mut otherwise = Decision::Refuse(Reason::NotEnoughOffered);
        let market = self.hold.first_leg().limit.market;
        for (position, leg) in self.legs() {
            let is_named = !leg.offers.is_empty();
            let found = match is_named {
                true => self.named(position, leg),
                false => self.walk(position, leg, self.desk.offers.free(market, self.claimant())),
            };
            match found {
                Err(Decision::Defer(market)) => return Decision::Defer(market),
                Err(_) if self.plan.is_cut && !self.plan.trades.is_empty() => {}
                Err(stop) => otherwise = stop,
                Ok(found) if is_named && found.at_best > 0 => otherwise = Decision::Queue,
                Ok(found) if found.now == leg.limit.lots => continue,
                Ok(_) => {}
            }
            break;
        }
        self.grant_or(otherwise)
    }

    pub(super) fn grant_or(&self, otherwise: Decision) -> Decision {
        // Offers that give way need a fill to close them, even one with no trade (O6).
        let is_free = |(slot, _): &(Slot, _)| self.desk.offers[*slot].standing().free;
        let closes = !self.hold.own.is_empty() || self.plan.evicted.iter().any(is_free);
        if closes || !self.plan.trades.is_empty() { Decision::Grant } else { otherwise }
    }

    /// It queues on no arriving order, whose claim may be waiting for it in turn. The line has it
    /// wait for those that may leave a rest (M7).
    fn all_or_none(&mut self, with_held: bool) -> Decision {
        let mut decision = Decision::Grant;
        for (position, leg) in self.legs() {
            let (offers, market) = (&self.desk.offers, leg.limit.market);
            let found = match (leg.offers.is_empty(), with_held) {
                (true, true) => {
                    let all = offers.all(market, self.claimant());
                    self.walk(
                        position,
                        leg,
                        all.filter(|it| offers[*it].activity().arriving.is_none()),
                    )
                }
                (true, false) => self.walk(position, leg, offers.free(market, self.claimant())),
                (false, _) => self.named(position, leg),
            };
            match found {
                Err(stop) => return stop,
                Ok(found) if found.now == leg.limit.lots => {}
                Ok(found) if found.at_best >= leg.limit.lots => decision = Decision::Queue,
                Ok(_) => return Decision::Refuse(Reason::NotEnoughOffered),
            }
        }
        decision
    }

    fn named(&mut self, position: u16, leg: &Leg) -> Result<Found, Decision> {
        let slots = self.desk.named(leg);
        if slots.is_empty() {
            let open = leg.offers.iter().filter_map(|id| self.desk.offers.slot_of(id));
            let mut markets = open.map(|slot| self.desk.offers[slot].market);
            let is_astray = markets.any(|market| market != leg.limit.market)
                || leg.offers.iter().any(|id| id.group != self.desk.cx.group);
            return Err(Decision::Refuse(if is_astray {
                Reason::WrongOffer
            } else {
                Reason::OfferGone
            }));
        }
        self.walk(position, leg, slots.into_iter())
    }

    /// Takes from `offers`, which are in order of priority, until the leg has its size.
    fn walk(
        &mut self,
        position: u16,
        leg: &Leg,
        offers: impl Iterator<Item = Slot>,
    ) -> Result<Found, Decision> {
        let (mut found, mut passed) = (Found::default(), 0 as Lots);
        for slot in offers {
            let offer = &self.desk.offers[slot];
            if found.now == leg.limit.lots || !leg.limit.side.accepts(leg.limit.price, offer.price)
            {
                break;
            }
            if self.gives_way(leg, slot, offer)? {
                continue;
            }
            self.has_spares |= passed >= leg.limit.lots;
            if self.plan.offers.len().max(self.plan.trades.len()) >= self.reach.offers {
                self.plan.is_cut = true;
                return Err(self.out_of_reach());
            }
            let entry = self.entry(slot);
            let planned = self.plan.offers[entry].1;
            let (now, at_best) = self.available(slot, offer);
            let lots = (now - planned).min(leg.limit.lots - found.now);
            passed = passed.saturating_add(offer.remaining() - planned);
            found.now += lots;
            found.at_best += at_best - planned;
            if lots > 0 {
                self.plan.offers[entry].1 += lots;
                self.plan.trades.push(self.trade(position, leg, slot, lots));
            }
        }
        Ok(found)
    }

    /// A claim that rivals have kept short is not too large. It dies, and is retried (C5).
    fn out_of_reach(&self) -> Decision {
        let is_contended = self.has_spares;
        match self.reach.past_it {
            Decision::Refuse(_) if is_contended && self.hold.is_all_or_none() => {
                Decision::Refuse(Reason::Contended)
            }
            other => other,
        }
    }

    /// A take of an offer that is all reserved may have its refusal already (C9), so it must change nothing.
    fn may_be_refused_at_home(&self, leg: &Leg, offer: &Offer) -> bool {
        self.hold.open.kind == FillKind::Partial && leg.offers.len() == 1 && offer.unreserved() == 0
    }

    /// Whether the offer is dead or must be cancelled. In a match it may be the leg that must (O6).
    pub(super) fn gives_way(
        &mut self,
        leg: &Leg,
        slot: Slot,
        offer: &Offer,
    ) -> Result<bool, Decision> {
        let is_own = *self.desk.accounts.key(offer.owner) == leg.claimant.owner;
        let cause = match (self.is_newer(leg, offer), is_own) {
            _ if !self.desk.is_live(offer) => None,
            _ if self.seen.get(&slot) == Some(&None) => return Ok(true),
            (true, _) if offer.flags.is_post_only() => Some(CloseCause::WouldTake),
            (false, _) if leg.post_only => return Err(Decision::Refuse(Reason::WouldTake)),
            (true, true) if self.desk.may_end_leg(offer, self.hold, leg) => {
                return Err(Decision::Refuse(Reason::SelfTrade));
            }
            (false, true) if !self.desk.may_end_offers(self.hold, leg) => {
                // If it has traded, its next claim gets this refusal. So no rest of it crosses the book.
                self.plan.is_cut = self.hold.open.kind == FillKind::Partial;
                return Err(Decision::Refuse(Reason::SelfTrade));
            }
            (false, true) if self.may_be_refused_at_home(leg, offer) => {
                return Err(Decision::Refuse(Reason::SelfTrade));
            }
            (_, true) => Some(CloseCause::SelfTrade),
            (_, false) => return Ok(false),
        };
        // An earlier leg may be trading with it. Its rest can still give way in a match, but cannot be
        // reserved to close. The next match will find that again.
        let is_match = self.hold.open.kind == FillKind::Match;
        if self.seen.get(&slot).is_some() && !(is_match && cause == Some(CloseCause::SelfTrade)) {
            return Err(Decision::Refuse(Reason::NotEnoughOffered));
        }
        if let Some(cause) = cause {
            let may_be_cut = !self.hold.is_all_or_none();
            if may_be_cut && self.plan.evicted.len() >= MAX_ASIDE {
                self.plan.is_cut = true;
                return Err(Decision::Refuse(Reason::TooManyOffers));
            }
            self.seen.insert(slot, None);
            self.plan.evicted.push((slot, cause));
        }
        self.dead += 1;
        if self.hold.is_all_or_none() && self.plan.evicted.len() > MAX_ASIDE {
            // It may evict nothing until it is granted, so waiting would not clear these.
            return Err(Decision::Refuse(Reason::TooManyOffers));
        }
        if self.dead > MAX_DEAD { Err(Decision::Defer(offer.market)) } else { Ok(true) }
    }

    /// M2: only in a match can the offer be newer than the claimant. A tie goes to the home.
    pub(super) fn is_newer(&self, leg: &Leg, offer: &Offer) -> bool {
        self.hold.open.kind == FillKind::Match && offer.escrowed_at >= leg.escrowed_at
    }

    pub(super) fn entry(&mut self, slot: Slot) -> usize {
        if let Some(Some(entry)) = self.seen.get(&slot) {
            return *entry;
        }
        let entry = self.plan.offers.len();
        self.plan.offers.push((slot, 0));
        if self.hold.open.legs.len() > 1 {
            self.seen.insert(slot, Some(entry));
        }
        entry
    }

    /// What the offer has for this claim now, and at best. A claim queues only once, so it may
    /// then hope for no offer but those.
    pub(super) fn available(&self, slot: Slot, offer: &Offer) -> (Lots, Lots) {
        let is_next = offer.activity().queue.front().is_none_or(|first| *first == self.fill);
        let now = if is_next { offer.unreserved() } else { 0 };
        let Hold { wait_until, places, .. } = self.hold;
        let may_wait = wait_until.is_none() || places.binary_search_by_key(&slot, |p| p.0).is_ok();
        (now, if may_wait { offer.remaining() } else { now })
    }

    pub(super) fn trade(&self, position: u16, leg: &Leg, slot: Slot, lots: Lots) -> Trade {
        let offer = &self.desk.offers[slot];
        let offer_is_taker = self.is_newer(leg, offer);
        Trade {
            leg: position,
            market: offer.market,
            side: leg.limit.side,
            price: if offer_is_taker { leg.limit.price } else { offer.price },
            lots,
            claimant: leg.claimant,
            offer: self.desk.party(slot),
            offer_is_taker,
            time: None,
        }
    }
}

impl Desk<'_> {
    pub(super) fn plan(&self, fill: FillId, hold: &Hold) -> (Decision, Plan) {
        let reach = self.reach(hold);
        let planner = || {
            let (plan, seen) = Default::default();
            Planner {
                desk: self,
                fill,
                hold,
                plan,
                seen,
                dead: 0,
                has_spares: false,
                is_awaited: false,
                reach,
            }
        };
        let attempt = |with_held| {
            let mut planner = planner();
            let decision = if hold.is_all_or_none() {
                planner.all_or_none(with_held)
            } else if hold.open.kind == FillKind::Match {
                planner.pair_off()
            } else {
                planner.what_there_is()
            };
            (decision, planner.plan)
        };
        if reach.offers == 0 {
            return (reach.past_it, Plan::default());
        }
        if hold.open.kind == FillKind::Match {
            let ((decision, plan), market) = (attempt(false), hold.first_leg().limit.market);
            let is_awaited = self.claims.lines.waits_for(market, Wait::Cross)
                && !self.cx.waits.has(ForTies(market));
            if decision == Decision::Grant || !is_awaited {
                return (decision, plan);
            }
            let mut planner = Planner { is_awaited, ..planner() };
            return (planner.pair_off(), planner.plan);
        }
        // Free size is usually enough, and then the claim need not walk past all that is reserved.
        let is_queued = hold.wait_until.is_some();
        let may_queue = self.may_queue(hold);
        let (decision, plan) = match attempt(is_queued) {
            (Decision::Queue, plan) if !may_queue && !is_queued => {
                (Decision::Refuse(Reason::NotEnoughOffered), plan)
            }
            (Decision::Queue | Decision::Refuse(_), _)
                if hold.is_all_or_none() && may_queue && !is_queued =>
            {
                attempt(true)
            }
            answer => answer,
        };
        let is_short =
            matches!(decision, Decision::Queue | Decision::Refuse(Reason::NotEnoughOffered));
        let may_fit = is_short && hold.is_all_or_none();
        if !(may_fit && planner().shares_a_market()) {
            return (decision, plan);
        }
        match planner().share_out() {
            (Some(shared), searched) => (Decision::Grant, Plan { searched, ..shared }),
            (None, searched) => (decision, Plan { searched, ..plan }),
        }
    }

    /// A fok that queues hides the free offers from later claims, so it does that only for the sake of
    /// tied ones, which are likely to come back (C4).
    fn may_queue(&self, hold: &Hold) -> bool {
        hold.open.kind != FillKind::Whole || self.claims.has_ties(hold.first_leg().limit.market)
    }

    /// The live offers that a leg names and could trade with, in order of priority.
    pub(super) fn named(&self, leg: &Leg) -> Vec<Slot> {
        let mut slots: Vec<_> =
            leg.offers.iter().filter_map(|id| self.offers.slot_of(id)).collect();
        slots.retain(|slot| {
            let offer = &self.offers[*slot];
            offer.market == leg.limit.market && self.is_live(offer)
        });
        slots.sort_unstable_by_key(|slot| self.offers[*slot].priority());
        slots.dedup();
        slots
    }
}
