//! Sets aside the offers that keepers have picked for a sweep, and grants all of them or none (D7, D15).
//!
//! Picks are set aside as they come, since a ruling that ends their offer may follow. They can come from
//! a keeper that is not the home, ahead of the fill's Open, so nothing is believed of that fill until the
//! engine asks. Picks that no grant has used in a fill's time are freed.

use crate::exchange::Exchange;
use crate::offers::Slot;
use crate::trading::holds::Reserved;
use harbourline_types::book::{Pick, Swept};
use harbourline_types::limits::MAX_TRADES;
use harbourline_types::{
    ActionId, ClaimResult, FillId, GroupId, Leg, Lots, Millis, Note, Open, Output, Reason, Record,
    Side, TimeInForce, Trade,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// By fill, and the other group of their markets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batches {
    all: BTreeMap<(FillId, GroupId), Batch>,
    by_lapse: BTreeSet<(Millis, FillId, GroupId)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Batch {
    lapses_at: Millis,
    trades: Vec<Trade>,
    reserved: Vec<Reserved>,
    /// Why those legs will get no grant, if that was known before the Open came.
    failure: Option<Reason>,
}

impl Batches {
    pub fn next_lapse(&self) -> Option<Millis> {
        self.by_lapse.first().map(|(time, ..)| *time)
    }

    pub fn reserved(&self) -> impl Iterator<Item = &Reserved> {
        self.all.values().flat_map(|batch| &batch.reserved)
    }

    fn remove(&mut self, fill: FillId, with: GroupId) -> Option<Batch> {
        let batch = self.all.remove(&(fill, with))?;
        self.by_lapse.remove(&(batch.lapses_at, fill, with));
        Some(batch)
    }
}

impl Exchange {
    fn batch(&mut self, fill: FillId, with: GroupId) -> &mut Batch {
        let lapses_at = self.cx.now.saturating_add(self.cx.genesis.timings.fill_deadline_ms);
        let Batches { all, by_lapse } = &mut self.sweeps.batches;
        all.entry((fill, with)).or_insert_with(|| {
            by_lapse.insert((lapses_at, fill, with));
            Batch { lapses_at, ..Batch::default() }
        })
    }

    /// The groups that pay for the legs which this one makes.
    fn payers(&self, open: &Open) -> BTreeSet<GroupId> {
        self.cx.made_here(open).map(|leg| self.cx.payer_of(&leg.limit)).collect()
    }

    /// The Open of a sweep that waits for this group's grant of legs which `with` pays for.
    fn awaited_sweep(&self, fill: FillId, with: GroupId) -> Option<Arc<Open>> {
        let open = self.cx.engine.wanted_grant(fill).filter(|open| open.kind.sweep().is_some())?;
        self.payers(open).contains(&with).then(|| open.clone())
    }

    /// Whether the Open of `fill` could come after what `with` says of it.
    fn may_yet_open(&self, fill: FillId, with: GroupId) -> bool {
        ![with, self.cx.group].contains(&fill.home) && !self.cx.engine.has_opened(fill)
    }

    /// All the legs that this group makes have their funds. It picks for those that it also keeps.
    pub(crate) fn seek_grant(&mut self, fill: FillId, open: &Arc<Open>, out: &mut Output) {
        self.enter_attempt(fill, open).is_asked = true;
        let failure = |with| self.sweeps.batches.all.get(&(fill, with))?.failure;
        let failure = self.payers(open).into_iter().find_map(failure);
        if let Some(reason) = failure.or(self.check_grantable(open).err()) {
            return self.refuse_sweep(fill, open, reason, out);
        }
        self.pick_for_sweep(fill, open, Side::Buy);
        self.grant_if_whole(fill, out);
    }

    fn check_grantable(&self, open: &Open) -> Result<(), Reason> {
        self.cx.check_all_open(open).and_then(|()| self.cx.check_datable(open))
    }

    /// Takes a book's picks of this group's offers, on one side of a market that it shares `with` that group.
    pub(crate) fn take_swept(
        &mut self,
        (side, with): (Side, GroupId),
        swept: Swept,
        out: &mut Output,
    ) {
        let fill = swept.fill;
        if self.awaited_sweep(fill, with).is_none() && !self.may_yet_open(fill, with) {
            return;
        }
        let is_open = |(_, pick): &(u16, Pick)| {
            let slot = self.offers.slot_of(&pick.maker);
            slot.map_or(Ok(()), |slot| self.cx.check_open(self.offers[slot].market))
        };
        if let Err(reason) = swept.picks.iter().try_for_each(is_open) {
            return self.take_unswept(with, fill, reason, out);
        }
        let room = MAX_TRADES - self.batch(fill, with).trades.len();
        let allowed =
            self.check_swept((side, with), &swept).filter(|(trades, _)| trades.len() <= room);
        let Some((trades, wanted)) = allowed else {
            return self.take_unswept(with, fill, Reason::Contended, out);
        };
        for (slot, lots) in wanted {
            self.offers.update(slot, |offer| offer.activity_mut().reserved += lots);
            self.list_claim(fill, slot, ClaimResult::Reserved(lots), out);
            self.batch(fill, with).reserved.push(Reserved { slot, lots });
        }
        self.batch(fill, with).trades.extend(trades);
        self.grant_if_whole(fill, out);
    }

    /// The picks as trades, and what they want of each offer, if this group's escrow allows them all (D20).
    fn check_swept(
        &self,
        half: (Side, GroupId),
        swept: &Swept,
    ) -> Option<(Vec<Trade>, BTreeMap<Slot, Lots>)> {
        let (mut trades, mut wanted) = (Vec::new(), BTreeMap::<Slot, Lots>::new());
        for (leg, pick) in &swept.picks {
            let offer = self.escrow_of_order(&pick.maker)?;
            let lots = wanted.entry(self.offers.slot_of(&pick.maker)?).or_default();
            *lots = lots.checked_add(pick.lots).filter(|lots| *lots <= offer.limit.lots)?;
            let is_allowed = self.cx.half(offer.limit.market) == half
                && matches!(offer.tif, TimeInForce::Gtc | TimeInForce::PostOnly)
                && pick.price == offer.limit.price
                && pick.lots > 0
                && offer.party.owner != swept.party.owner;
            trades.push(is_allowed.then_some(Trade {
                leg: *leg,
                market: offer.limit.market,
                side: offer.limit.side.opposite(),
                price: pick.price,
                lots: pick.lots,
                claimant: swept.party,
                offer: offer.party,
                offer_is_taker: false,
                time: None,
            })?);
        }
        Some((trades, wanted))
    }

    /// The legs that `with` pays for have no picks, or have lost them. Their lots are free at once, for
    /// the picks that follow.
    pub(crate) fn take_unswept(
        &mut self,
        with: GroupId,
        fill: FillId,
        reason: Reason,
        out: &mut Output,
    ) {
        if self.drop_batch(fill, with) {
            out.push(Record::PairAborted { fill, with });
        }
        if let Some(open) = self.awaited_sweep(fill, with) {
            self.refuse_sweep(fill, &open, reason, out);
        } else if self.may_yet_open(fill, with) {
            self.batch(fill, with).failure = Some(reason);
        }
    }

    /// Says whether it had set any lots aside.
    pub(super) fn drop_batch(&mut self, fill: FillId, with: GroupId) -> bool {
        let reserved = self.sweeps.batches.remove(fill, with).unwrap_or_default().reserved;
        for &Reserved { slot, lots } in &reserved {
            self.offers.update(slot, |offer| offer.activity_mut().reserved -= lots);
            self.offers.stir(slot);
        }
        !reserved.is_empty()
    }

    pub(crate) fn drop_lapsed_batches(&mut self, out: &mut Output) {
        while let Some(&(time, fill, with)) = self.sweeps.batches.by_lapse.first()
            && time <= self.cx.now
        {
            if self.drop_batch(fill, with) {
                out.push(Record::PairAborted { fill, with });
            }
            if let Some(open) = self.awaited_sweep(fill, with) {
                self.refuse_sweep(fill, &open, Reason::FillAborted, out);
            }
            self.follow_through(out);
        }
    }

    fn grant_if_whole(&mut self, fill: FillId, out: &mut Output) {
        let attempt = self.sweeps.attempts.get(&fill).filter(|attempt| attempt.is_asked);
        let Some(open) = attempt.and(self.cx.engine.wanted_grant(fill)).cloned() else { return };
        let payers = self.payers(&open);
        let batches = payers.iter().filter_map(|with| self.sweeps.batches.all.get(&(fill, *with)));
        let mut trades = Vec::from_iter(batches.flat_map(|batch| batch.trades.iter().copied()));
        trades.sort_by_key(|trade| trade.leg);
        let lots = |legs: &mut dyn Iterator<Item = Lots>| legs.map(u128::from).sum::<u128>();
        let wanted = lots(&mut self.cx.made_here(&open).map(|leg| leg.limit.lots));
        if lots(&mut trades.iter().map(|trade| trade.lots)) < wanted {
            return;
        } else if let Err(reason) = self.check_trades(&open, &trades) {
            return self.refuse_sweep(fill, &open, reason, out);
        }
        let note = self.sizes_named(&open);
        for with in payers {
            let batch = self.sweeps.batches.remove(fill, with).unwrap_or_default();
            batch
                .reserved
                .into_iter()
                .for_each(|reserved| self.hold_reserved((fill, &open), reserved));
        }
        self.feeds.note_named(&self.cx, &open, &trades);
        self.send_sweep_note(fill, note, out);
        self.cx.grant(fill, trades, out);
    }

    /// One time dates all of a grant, so none of its offers may have expired by then.
    fn check_trades(&self, open: &Open, trades: &[Trade]) -> Result<(), Reason> {
        self.check_grantable(open)?;
        let date = self.cx.date_of_grant(trades);
        let has_expired = |trade: &Trade| {
            let slot = self.offers.slot_of(&trade.offer.order);
            slot.is_none_or(|slot| Some(self.offers[slot].expires_at) <= date)
                || trade.side == Side::Sell
                    && self.was_due_by(&trade.offer.order, open.legs[0].escrowed_at)
        };
        if trades.len() > MAX_TRADES {
            Err(Reason::TooManyOffers)
        } else if !open.covers(trades) {
            Err(Reason::Malformed)
        } else if trades.iter().any(has_expired) {
            Err(Reason::Contended)
        } else {
            Ok(())
        }
    }

    /// Refuses an attempt (F3), with a record on each offer that it named and has not had.
    fn refuse_sweep(&mut self, fill: FillId, open: &Arc<Open>, reason: Reason, out: &mut Output) {
        self.enter_attempt(fill, open);
        let is_astray = |leg: &Leg, offer: &ActionId| {
            let slot = self.offers.slot_of(offer);
            offer.group != self.cx.group
                || slot.is_some_and(|slot| self.offers[slot].market != leg.limit.market)
        };
        let named = self
            .cx
            .made_here(open)
            .flat_map(|leg| leg.offers.iter().map(move |offer| (leg, offer)));
        let (astray, named): (Vec<_>, Vec<_>) =
            named.partition(|(leg, offer)| is_astray(leg, offer));
        let reason = match reason {
            Reason::OfferGone if !astray.is_empty() => Reason::WrongOffer,
            Reason::OfferGone if !self.lacks_named_offers(open) => Reason::Contended,
            _ => reason,
        };
        for slot in BTreeSet::from_iter(
            named.into_iter().filter_map(|(_, offer)| self.offers.slot_of(offer)),
        ) {
            self.list_claim(fill, slot, ClaimResult::Refused(reason), out);
        }
        self.send_sweep_note(fill, self.sizes_named(open), out);
        self.cx.engine.refuse(fill, reason, out);
    }

    /// Whether all the offers that some leg names have gone. A book says so too of one whose lots are only picked,
    /// or that has yet to reach it. Only the group that escrows them knows.
    fn lacks_named_offers(&self, open: &Open) -> bool {
        let is_open = |offer: &ActionId| {
            let rests = |slot: Slot| {
                let offer = &self.offers[slot];
                offer.is_closable() && offer.is_live(self.cx.now) && offer.remaining() > 0
            };
            self.escrow_of_order(offer).and(self.offers.slot_of(offer)).is_some_and(rests)
        };
        self.cx.made_here(open).any(|leg| !leg.offers.is_empty() && !leg.offers.iter().any(is_open))
    }

    /// What the offers that a sweep names here can still give, so that its home can answer its rivals (C8).
    fn sizes_named(&self, open: &Open) -> Note {
        let most_left = |offer: &ActionId| match self.offers.slot_of(offer) {
            Some(slot) => Some((*offer, self.offers[slot].remaining())),
            None if offer.group != self.cx.group
                || self.actions.may_come(self.cx.now, &offer.into()) =>
            {
                None
            }
            None => Some((*offer, 0)),
        };
        let is_spanning = self.cx.is_spanning(open);
        let named = self.cx.made_here(open).flat_map(|leg| &leg.offers);
        let left = named.filter(|_| is_spanning).filter_map(most_left).collect();
        Note { left, ..Note::default() }
    }
}
