//! A cancel-all or a fired switch ends every order that was signed before it, wherever that order
//! is: on its way here, waiting, in a fill or in the book (O8).

use crate::accounts::AccountNo;
use crate::accounts::stops::{Serial, Signing};
use crate::actions::Verdict;
use crate::book::offer::Offer;
use crate::claims::hold::Hold;
use crate::exchange::Exchange;
use crate::haste::GRACE_MS;
use crate::purges::Purge;
use crate::waits::Timer;
use harbourline_types::{
    Account, Action, ActionId, CloseCause, FillId, Leg, Output, Reason, Record, Request,
    TimeInForce,
};
use std::iter::repeat;

impl Exchange {
    /// Bars the owner's earlier orders that have yet to be escrowed.
    pub(crate) fn stop(&mut self, owner: Account, purge: &Purge, out: &mut Output) {
        let Purge { id: by, market, signed, .. } = *purge;
        out.push(Record::Stopped { owner, market, by });
        self.accounts.note_stop(&self.cx, out.height(), owner, market, signed.serial);
        let is_meant = |id: ActionId, request: &Request, action: &Action| {
            let is_later = Serial::of(request.stamp).follows(signed.serial) == Some(true);
            action.limits().any(|limit| market.is_none_or(|market| market == limit.market))
                && (!is_later || purge.earlier.contains(&(&id).into()))
        };
        self.end_waiting(&owner, is_meant, Reason::Stopped, out);
    }

    /// Refuses an order that a stop has ended, or that its owner's switch is about to.
    pub(super) fn check_stops(
        &mut self,
        owner: &Account,
        order: &Action,
        signed: Signing,
    ) -> Verdict {
        self.accounts.check_stops(&self.cx, owner, order, signed)?;
        if self.accounts.find_overdue(&self.cx, owner).is_some() {
            return Err(Reason::Stopped);
        }

        let claims = match order {
            Action::Place(it) if it.tif == TimeInForce::Gtc => self.tops.crosses(&it.limit),
            _ => order.only_takes(),
        };
        if claims { self.purges.haste.admit(&self.cx, &self.accounts, owner) } else { Ok(()) }
    }

    /// The purges that are to end an order which claims in this fill with funds of this group, each
    /// with its owner.
    fn purges_of_fill<'a>(
        &'a self,
        fill: FillId,
        hold: &'a Hold,
    ) -> impl Iterator<Item = (AccountNo, &'a Purge)> {
        let may_rest = fill.home == self.cx.group && hold.open.kind.sweep().is_none();
        let legs = if may_rest { &hold.open.legs[..] } else { &[] };
        let offer = |leg: &Leg| Some(&self.offers[self.offers.slot_of(&leg.claimant.order)?]);
        let of_offer = |it: &'a Offer| {
            repeat(it.owner).zip(self.purges.purges_of((it.owner, it.placed()), |m| m == it.market))
        };
        let taker = self.takers.get(&hold.first_leg().claimant.order).into_iter();
        let of_taker = taker.flat_map(|it| repeat(it.owner).zip(self.purges.of_taker(Some(it))));
        legs.iter().filter_map(offer).flat_map(of_offer).chain(of_taker)
    }

    /// Gives up the fills in which stopped orders claim, unless this group is already Ready (F4).
    pub(crate) fn give_up_stopped_fills(&mut self, out: &mut Output) {
        if self.purges.is_empty() {
            return;
        }
        let stopped = |fill: &FillId, hold: &Hold| {
            let mut purges = self.purges_of_fill(*fill, hold).peekable();
            purges.peek()?;
            let since = self.cx.engine.undecided_since(*fill);
            let mut switches =
                purges.filter(|(_, it)| it.id.is_none()).map(|(owner, _)| owner).peekable();
            let by_switch = switches.peek().is_some();
            // One that is past its deadline has been given up, but may yet be appealed too late.

            let due = since.map(|since| since + GRACE_MS).or(by_switch.then_some(0))?;
            let hasty = switches.find(|owner| self.purges.haste.allows(&self.cx, Some(*owner)));
            Some((*fill, due, by_switch, hasty))
        };
        let fills = self.claims.holds().iter().filter_map(|(fill, hold)| stopped(fill, hold));
        let (fills, now) = (fills.collect::<Vec<_>>(), self.cx.now);
        let young = fills.iter().filter(|(_, due, ..)| now < *due);
        let mut users: Vec<_> = young.filter_map(|(.., hasty)| *hasty).collect();
        for (fill, due, by_switch, _) in fills {
            if now < due && by_switch {
                self.purges.haste.charge(&self.cx, std::mem::take(&mut users));
            } else if now < due {
                self.cx.waits.set_timer(due, Timer::Stop);
                continue;
            }
            self.cx.engine.give_up(fill, out);
            // A cancel-all's answer waits for the fill. Nothing tells a switch's owner to wait.
            if by_switch {
                self.cx.engine.appeal_soon(fill, out);
            }
            self.follow_through(out);
        }
    }

    /// The same for offers that have expired while they claim, with the same grace (O11).
    pub(crate) fn give_up_expired_claims(&mut self, out: &mut Output) {
        let has_expired = |leg: &Leg| {
            let offer = self.offers.slot_of(&leg.claimant.order).map(|slot| &self.offers[slot]);
            offer.is_some_and(|offer| offer.activity().closing == Some(CloseCause::Expired))
        };
        let own = self.claims.holds().iter().filter(|(fill, hold)| {
            fill.home == self.cx.group && hold.open.legs.iter().any(has_expired)
        });
        let due = own.filter_map(|(fill, _)| Some((*fill, self.cx.engine.undecided_since(*fill)?)));
        let due: Vec<_> = due.collect();
        for (fill, since) in due {
            if self.cx.now < since + GRACE_MS {
                self.cx.waits.set_timer(since + GRACE_MS, Timer::Stop);
            } else {
                self.cx.engine.give_up(fill, out);
                self.follow_through(out);
            }
        }
    }
}
