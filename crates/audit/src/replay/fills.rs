//! A fill as one group sees it: what it reserves, and what it releases (F1-F3, F7).

use super::{Replay, priority::Elder};
use crate::{
    Hold, Map,
    summary::Jump,
    violation::{Check, fault, require},
    votes::Vote,
};
use harbourline_types::{
    Account, ActionId, Envelope, FillId, FillKind, GroupId, Limit, Lots, MarketId, Message, Millis,
    Open, Reason, RecordRef, Step, Terms, TimeInForce,
};
use smallvec::SmallVec;

/// The shortest hold that the report lists.
const LONG_HOLD_MS: Millis = 1_000;

/// Lots of one order that one fill has locked.
pub(super) struct Reservation {
    pub order: ActionId,
    part: usize,
    lots: Lots,
    /// The group that holds the other asset.
    with: GroupId,
    /// From where it is under way. A sweep may reserve in one book and wait in another, so that is its grant.
    pub at: RecordRef,
}

pub(super) struct Fill {
    since: Millis,
    pub reservations: SmallVec<[Reservation; 1]>,
    /// This group's Ready messages, kept in case a certificate cites them.
    pub readies: SmallVec<[(RecordRef, Vote); 1]>,
    /// A sweep's terms, once they are certified.
    pub certified: Option<Terms>,
    opened: bool,
    /// Whether it began under rules by which a book picks its trades.
    pub is_picked: bool,
    /// The offers that it has passed and that give way, each with the one claimant who may do so.
    pub unless_its_own: Vec<(Account, Jump)>,
    /// The markets in which this group pays for it, each with the count of orders by then.
    claimed_in: SmallVec<[(MarketId, u64); 1]>,
    pub elders: SmallVec<[Elder; 1]>,
}

impl Fill {
    /// Whether it holds just `lots` of `order` for one of its legs.
    pub fn has_leg(&self, order: ActionId, lots: Lots) -> bool {
        self.opened && self.reservations.iter().any(|held| (held.order, held.lots) == (order, lots))
    }

    /// Takes `lots` off what the fill holds of one part of an order. False if it holds fewer.
    pub fn use_up(&mut self, order: ActionId, part: usize, mut lots: Lots) -> bool {
        for held in self.reservations.iter_mut().filter(|r| (r.order, r.part) == (order, part)) {
            let taken = lots.min(held.lots);
            (held.lots, lots) = (held.lots - taken, lots - taken);
        }
        lots == 0
    }
}

#[derive(Default)]
pub(super) struct Fills {
    open: Map<FillId, Fill>,
    /// A sweep of another home that has just been escrowed here.
    to_fund: Option<ActionId>,
    /// The last match that was told to end legs, which comes just before its grant (O6).
    pub gave_way: Option<(FillId, Vec<u16>)>,
    /// The places that this group keeps in other groups' lines, each with the count of orders by then (J9).
    places: Map<(MarketId, ActionId), u64>,
}

impl Fills {
    pub fn expect_funded(&mut self, sweep: ActionId) {
        self.to_fund = Some(sweep);
    }

    pub fn get(&self, id: FillId) -> Option<&Fill> {
        self.open.get(&id)
    }

    pub fn get_mut(&mut self, id: FillId) -> Option<&mut Fill> {
        self.open.get_mut(&id)
    }

    /// The count of orders when a place was kept for `order`.
    pub fn place_of(&self, market: MarketId, order: ActionId) -> Option<u64> {
        self.places.get(&(market, order)).copied()
    }

    /// The count of orders when this group sent its oldest open claim in `market`, or kept its oldest place.
    pub fn first_wait_in(&self, market: MarketId) -> u64 {
        let claims = self.open.values().flat_map(|fill| &fill.claimed_in).copied();
        let all = claims.chain(self.places.iter().map(|((market, _), count)| (*market, *count)));
        all.filter(|it| it.0 == market).map(|(_, count)| count).min().unwrap_or(u64::MAX)
    }

    /// No book knows of a fill from before an upgrade.
    pub fn carry(&mut self) {
        self.open.values_mut().for_each(|fill| fill.is_picked = false);
    }

    /// Takes an open fill out, until [`Replay::keep_or_end`].
    pub fn take(&mut self, id: FillId) -> Option<Fill> {
        self.open.remove(&id)
    }
}

impl Replay {
    pub(super) fn sent(&mut self, envelope: Envelope) -> Check {
        let is_new = self.streams.push(&envelope, &self.at)?;
        if let Some(vote) = Vote::of(&envelope.message) {
            let open = match &vote {
                Vote::Ready(fill, _) => self.fills.open.get_mut(fill),
                Vote::Accepted(..) | Vote::Drawn(_) => None,
            };
            match open {
                Some(fill) => fill.readies.push((self.at, vote)),
                None => self.evidence.votes.push((self.at, vote)),
            }
        }
        match &envelope.message {
            Message::Fill(fill, Step::Open(open)) if is_new => self.opened(*fill, open),
            Message::Fill(fill, Step::Funded(_)) if is_new => self.funded(*fill),
            Message::Fill(fill, Step::Granted(trades)) if is_new && self.has_one_book() => {
                let held =
                    self.fills.get_mut(*fill).into_iter().flat_map(|it| &mut it.reservations);
                held.for_each(|it| it.at = self.at);
                self.note_granted(*fill, trades);
                self.note_answered(*fill, true);
                Ok(())
            }
            Message::Fill(fill, Step::Refused(Reason::NotEnoughOffered)) if is_new => {
                self.note_answered(*fill, false);
                Ok(())
            }
            Message::Fill(fill, Step::Refused(Reason::Malformed | Reason::Overloaded))
                if is_new && fill.home != self.group =>
            {
                self.note_ungranted(*fill);
                Ok(())
            }
            Message::Entries(entries) if is_new => self.sent_entries(envelope.to, entries),
            Message::Replies(replies) if is_new => self.replied(envelope.to, (**replies).clone()),
            Message::Fill(fill, Step::Granted(trades)) if is_new => {
                self.granted(*fill, trades);
                Ok(())
            }
            Message::GiveWay(fill, legs) if is_new => {
                self.fills.gave_way =
                    Some((*fill, [&legs.self_trades[..], &legs.would_take].concat()));
                Ok(())
            }
            Message::Place(place) if is_new => {
                let key = (place.market, place.order);
                match place.lots {
                    0 => self.fills.places.remove(&key),
                    _ => self.fills.places.insert(key, self.orders.arrivals),
                };
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Locks lots of an order of this group that claims in `fill`.
    fn stake(&mut self, fill: FillId, id: ActionId, part: usize, limit: Limit) -> Check {
        let claimed = (limit.market, self.orders.arrivals);
        self.fill(fill).claimed_in.push(claimed);
        self.reserve(fill, id, part, limit.lots)
    }

    pub(super) fn fill(&mut self, id: FillId) -> &mut Fill {
        let is_picked = self.has_one_book();
        self.fills.open.entry(id).or_insert_with(|| Fill {
            since: self.time,
            reservations: SmallVec::new(),
            readies: SmallVec::new(),
            certified: None,
            opened: false,
            is_picked,
            unless_its_own: Vec::new(),
            claimed_in: SmallVec::new(),
            elders: SmallVec::new(),
        })
    }

    /// The home locks its claimants' size. It sends the same Open to each participant.
    fn opened(&mut self, fill: FillId, open: &Open) -> Check {
        if std::mem::replace(&mut self.fill(fill).opened, true) {
            return Ok(());
        }
        let fresh = fill.home == self.group && fill.sequence >= self.evidence.next_fill;
        require!(fresh, AtMostOnce, "fill {fill} is not this group's next");
        self.evidence.next_fill = fill.sequence.saturating_add(1);
        let pairs_halves = open.kind == FillKind::Match && !self.has_one_book();
        if pairs_halves {
            self.note_match(fill, open);
        }
        for (position, leg) in open.legs.iter().enumerate() {
            let id = leg.claimant.order;
            if pairs_halves && let Some(passed) = self.ahead_of(&id) {
                return Err(fault!(Priority, "fill {fill} matches {id} ahead of {passed}"));
            }
            let order = self.orders.get(&id).filter(|order| order.open);
            let order =
                order.ok_or_else(|| fault!(CancelIsFinal, "{id} claims, but is not open"))?;
            let index = if order.is_sweep { position } else { 0 };
            let part = order.parts.get(index).filter(|part| {
                Limit { lots: leg.limit.lots, ..part.limit } == leg.limit
                    && *part.named == leg.offers
            });
            let part =
                part.ok_or_else(|| fault!(Signed, "{id} did not sign for leg {position}"))?;
            self.evidence.named.extend(leg.offers.iter().map(|offer| (fill.sequence, offer.tag)));
            if part.paid_here {
                let elder =
                    self.elder_of(id, leg.limit.market).filter(|_| open.kind != FillKind::Match);
                self.fill(fill).elders.extend(elder);
                self.stake(fill, id, index, leg.limit)?;
            }
        }
        Ok(())
    }

    /// Another home's sweep holds its funds here for this attempt only (F1).
    fn funded(&mut self, fill: FillId) -> Check {
        let Some(id) = self.fills.to_fund.take() else { return Ok(()) };
        let parts = self.orders.get(&id).into_iter().flat_map(|order| &order.parts).enumerate();
        let ours = parts.filter(|(_, part)| part.paid_here);
        for (index, limit) in ours.map(|(i, part)| (i, part.limit)).collect::<Vec<_>>() {
            let elder = self.elder_of(id, limit.market);
            self.fill(fill).elders.extend(elder);
            self.stake(fill, id, index, limit)?;
        }
        Ok(())
    }

    pub(super) fn reserve(&mut self, fill: FillId, id: ActionId, part: usize, lots: Lots) -> Check {
        self.check_live(&id)?;
        let limit = self.change(id, |order| {
            let part = &mut order.parts[part];
            let left = part.unreserved();
            require!(lots <= left, NoOverfill, "fill {fill} reserves {lots} of {id}'s {left}");
            part.reserved += lots;
            Ok(part.limit)
        })?;
        let with = self.genesis.pair(limit.market).paying_group(limit.side.opposite());
        let reservation = Reservation { order: id, part, lots, with, at: self.at };
        self.fill(fill).reservations.push(reservation);
        Ok(())
    }

    /// Gives back what the fill still holds for its legs with one group, or with all.
    pub(super) fn release(
        &mut self,
        id: FillId,
        fill: &mut Fill,
        with: Option<GroupId>,
        settled: bool,
    ) -> Check {
        let ends = |held: &Reservation| with.is_none_or(|with| with == held.with);
        for held in fill.reservations.iter().filter(|held| ends(held) && held.lots > 0) {
            self.note_withdrawn(&held.order, fill.since, Some(self.time));
            if fill.is_picked && !settled {
                self.note_ended(id, held.with, &[]);
            }
            self.change(held.order, |order| {
                let short = settled && order.tif == TimeInForce::Fok;
                require!(!short, AllOrNone, "fill {id} leaves {} short", held.order);
                order.parts[held.part].reserved -= held.lots;
                Ok(())
            })?;
        }
        fill.reservations.retain(|held| !ends(held));
        Ok(())
    }

    /// The fill ends unsettled, for the legs with one group or with all.
    pub(super) fn aborted(&mut self, id: FillId, with: Option<GroupId>) -> Check {
        self.evidence.aborted.push((id, with));
        let Some(mut fill) = self.fills.take(id) else { return Ok(()) };
        if fill.certified.is_some() {
            self.irregular(fault!(AllOrNone, "a leg of sweep {id} aborts after its certificate"));
        }
        self.release(id, &mut fill, with, false)?;
        self.keep_or_end(id, fill);
        Ok(())
    }

    pub(super) fn keep_or_end(&mut self, id: FillId, fill: Fill) {
        if fill.reservations.is_empty() {
            self.end(id, fill);
        } else {
            self.fills.open.insert(id, fill);
        }
    }

    fn end(&mut self, id: FillId, fill: Fill) {
        let (held, report) = (self.time - fill.since, &mut self.report);
        report.longest_hold_ms = report.longest_hold_ms.max(held);
        if held >= LONG_HOLD_MS {
            report.long_holds.push(Hold { fill: id, from: fill.since, until: self.time });
        }
        self.evidence.votes.extend(fill.readies);
    }

    /// Reports the fills that are open when the history ends.
    pub(super) fn close_fills(&mut self) {
        let mut open: Vec<_> = self.fills.open.drain().collect();
        open.sort_unstable_by_key(|(id, _)| *id);
        for (id, fill) in open {
            self.report.open_fills.push(id);
            fill.reservations
                .iter()
                .for_each(|it| self.note_withdrawn(&it.order, fill.since, None));
            self.end(id, fill);
        }
    }
}
