//! A fill as one group sees it: what it reserves, and what it then settles or releases (F1-F7).

use super::Replay;
use crate::{
    Hold, Map,
    summary::{Settlement, shorten, spot},
    violation::{Check, fault, require},
    votes::Vote,
};
use harbourline_types::{
    ActionId, Digest, Envelope, FillId, FillKind, FillStage, Filled, GroupId, Limit, Lots, Message,
    Millis, Open, RecordRef, Step, Terms, TimeInForce, Trade,
};
use smallvec::SmallVec;

/// The shortest hold that the report lists.
const LONG_HOLD_MS: Millis = 1_000;

/// Lots of one order that one fill has locked.
struct Reservation {
    order: ActionId,
    part: usize,
    lots: Lots,
    /// The group that holds the other asset.
    with: GroupId,
}

struct Fill {
    since: Millis,
    reservations: SmallVec<[Reservation; 1]>,
    /// This group's Ready messages, kept in case a certificate cites them.
    readies: SmallVec<[(RecordRef, Vote); 1]>,
    /// A sweep's terms, once they are certified.
    certified: Option<Terms>,
    opened: bool,
}

#[derive(Default)]
pub(super) struct Fills {
    open: Map<FillId, Fill>,
    /// A sweep of another home that has just been escrowed here.
    to_fund: Option<ActionId>,
}

impl Fills {
    pub fn expect_funded(&mut self, sweep: ActionId) {
        self.to_fund = Some(sweep);
    }
}

impl Replay {
    pub(super) fn sent(&mut self, envelope: Envelope) -> Check {
        let is_new = self.streams.push(&envelope, &self.at)?;
        if let Some(vote) = Vote::of(&envelope.message) {
            let open = match &vote {
                Vote::Ready(fill, _) => self.fills.open.get_mut(fill),
                Vote::Accepted(..) => None,
            };
            match open {
                Some(fill) => fill.readies.push((self.at, vote)),
                None => self.evidence.votes.push((self.at, vote)),
            }
        }
        match &envelope.message {
            Message::Fill(fill, Step::Open(open)) if is_new => self.opened(*fill, open),
            Message::Fill(fill, Step::Funded(_)) if is_new => self.funded(*fill),
            _ => Ok(()),
        }
    }

    fn fill(&mut self, id: FillId) -> &mut Fill {
        self.fills.open.entry(id).or_insert_with(|| Fill {
            since: self.time,
            reservations: SmallVec::new(),
            readies: SmallVec::new(),
            certified: None,
            opened: false,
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
        for (position, leg) in open.legs.iter().enumerate() {
            let id = leg.claimant.order;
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
            if open.kind == FillKind::Match
                && let Some(passed) = self.orders.ahead_of(order, self.time)
            {
                return Err(fault!(Priority, "fill {fill} matches {id} ahead of {passed}"));
            }
            self.evidence.named.extend(leg.offers.iter().map(|offer| (fill.sequence, offer.tag)));
            if part.paid_here {
                self.reserve(fill, id, index, leg.limit.lots)?;
            }
        }
        Ok(())
    }

    /// Another home's sweep holds its funds here for this attempt only (F1).
    fn funded(&mut self, fill: FillId) -> Check {
        let Some(id) = self.fills.to_fund.take() else { return Ok(()) };
        let parts = self.orders.get(&id).into_iter().flat_map(|order| &order.parts).enumerate();
        let ours = parts.filter(|(_, part)| part.paid_here);
        for (index, lots) in ours.map(|(i, part)| (i, part.limit.lots)).collect::<Vec<_>>() {
            self.reserve(fill, id, index, lots)?;
        }
        Ok(())
    }

    pub(super) fn reserve(&mut self, fill: FillId, id: ActionId, part: usize, lots: Lots) -> Check {
        let limit = self.change(id, |order| {
            let part = &mut order.parts[part];
            let left = part.unreserved();
            require!(lots <= left, NoOverfill, "fill {fill} reserves {lots} of {id}'s {left}");
            part.reserved += lots;
            Ok(part.limit)
        })?;
        let with = self.genesis.markets[limit.market.index()].paying_group(limit.side.opposite());
        self.fill(fill).reservations.push(Reservation { order: id, part, lots, with });
        Ok(())
    }

    pub(super) fn filled(&mut self, filled: Filled) -> Check {
        let id = filled.terms.fill;
        let fill = self.fills.open.remove(&id);
        let mut fill = fill.ok_or_else(|| fault!(NoOverfill, "fill {id} holds no size here"))?;
        let result = match filled.stage {
            FillStage::Certified => self.certified(&mut fill, filled),
            _ => self.settle(&mut fill, filled),
        };
        self.keep_or_end(id, fill);
        result
    }

    fn certified(&mut self, fill: &mut Fill, filled: Filled) -> Check {
        let id = filled.terms.fill;
        let first = fill.certified.replace(filled.terms.clone()).is_none();
        require!(first, AtMostOnce, "sweep {id} is certified twice");
        for held in &fill.reservations {
            let Some(order) = self.orders.get(&held.order).filter(|o| o.is_sweep) else { continue };
            for (leg, part) in order.parts.iter().enumerate() {
                let trades = filled.terms.trades.iter().filter(|t| usize::from(t.leg) == leg);
                let whole =
                    trades.map(|t| u128::from(t.lots)).sum::<u128>() == part.limit.lots.into();
                require!(whole, AllOrNone, "sweep {id} leaves leg {leg} short");
            }
        }
        self.evidence.certificates.push((self.at, filled));
        Ok(())
    }

    fn settle(&mut self, fill: &mut Fill, filled: Filled) -> Check {
        let (id, trades) = (filled.terms.fill, &filled.terms.trades);
        let with = trades.first().and_then(|trade| self.counterparty(trade));
        let with = with.filter(|with| trades.iter().all(|t| self.counterparty(t) == Some(*with)));
        let with = with.ok_or_else(|| fault!(AllOrNone, "fill {id} is not between two groups"))?;
        if let Some(whole) = &fill.certified {
            let shared = whole.trades.iter().filter(|t| self.counterparty(t) == Some(with));
            require!(
                shared.eq(trades),
                AllOrNone,
                "sweep {id} settles other trades than certified"
            );
        } else if filled.stage == FillStage::PairSettled {
            self.irregular(fault!(AllOrNone, "a leg of sweep {id} settles with no certificate"));
        }
        trades.iter().try_for_each(|trade| self.trade(id, fill, trade))?;
        self.release(id, fill, Some(with), true)?;
        let terms = filled.terms.digest(self.genesis.id());
        let mut settlement = Settlement {
            fill: id,
            terms: shorten(&terms),
            at: spot(&self.at),
            ready: None,
            cites: None,
        };
        if filled.stage == FillStage::Settled {
            require!(fill.reservations.is_empty(), AllOrNone, "fill {id} settles only some legs");
            match two_readies(fill, &filled, terms, with) {
                Some((ours, theirs)) => {
                    (settlement.ready, settlement.cites) = (Some(spot(&ours)), Some(spot(&theirs)));
                    fill.readies.retain(|(at, _)| *at != ours);
                }
                None => self.evidence.certificates.push((self.at, filled)),
            }
        }
        self.evidence.settlements.entry(with).or_default().push(settlement);
        Ok(())
    }

    /// The other group of a trade in which this group takes part.
    fn counterparty(&self, trade: &Trade) -> Option<GroupId> {
        let market = self.genesis.market(trade.market)?;
        let pairs = [(market.base, market.quote), (market.quote, market.base)];
        pairs.into_iter().find(|(ours, _)| *ours == self.group).map(|(_, theirs)| theirs)
    }

    /// Moves this group's asset for one trade.
    fn trade(&mut self, id: FillId, fill: &mut Fill, trade: &Trade) -> Check {
        let market = &self.genesis.markets[trade.market.index()];
        let (payer, payee, side) = match market.paying_group(trade.side) == self.group {
            true => (trade.claimant, trade.offer, trade.side),
            false => (trade.offer, trade.claimant, trade.side.opposite()),
        };
        self.report.fills += u64::from(market.base == self.group);
        let (Trade { price, lots, .. }, order_id) = (*trade, payer.order);
        let cost = market.cost(side, price, lots);
        let is_sweep = self.orders.get(&order_id).is_some_and(|order| order.is_sweep);
        let index = if is_sweep { trade.leg.into() } else { 0 };
        let mut unmet = lots;
        for held in fill.reservations.iter_mut().filter(|r| (r.order, r.part) == (order_id, index))
        {
            let taken = unmet.min(held.lots);
            (held.lots, unmet) = (held.lots - taken, unmet - taken);
        }
        require!(
            lots > 0 && unmet == 0,
            NoOverfill,
            "fill {id} takes more of {order_id} than it held"
        );
        if self
            .orders
            .get(&order_id)
            .and_then(|o| o.parts.get(index))
            .is_some_and(|p| !p.named.is_empty())
        {
            self.evidence.named_trades.push((self.at, payee.order, order_id.admit_by));
        }
        let (cost, fee, limit) = self.change(order_id, |order| {
            let part = &mut order.parts[index];
            let limit = part.limit;
            let signed = (order.owner, limit.market, limit.side)
                == (payer.owner, trade.market, side)
                && (part.named.is_empty() || part.named.contains(&payee.order));
            require!(signed, Signed, "{order_id} did not sign for this trade");
            let fair = side.accepts(limit.price, price);
            require!(
                fair,
                LimitPrice,
                "{order_id} trades at {price}, with a limit of {}",
                limit.price
            );
            (part.filled, part.reserved) = (part.filled + lots, part.reserved - lots);
            let cost = cost.ok_or_else(|| fault!(Conserved, "the trade's cost overflows"))?;
            Ok((cost, order.fee.as_ref().map(|fee| (fee.to, order.fee_on(cost))), limit))
        })?;
        if trade.maker().order == order_id && price != limit.price {
            self.irregular(fault!(LimitPrice, "the maker {order_id} does not get its own price"));
        }
        self.accounts.pay(&payer.owner, &payee.owner, cost)?;
        fee.map_or(Ok(()), |(to, fee)| self.accounts.pay(&payer.owner, &to, fee))
    }

    /// Gives back what the fill still holds for its legs with one group, or with all.
    fn release(
        &mut self,
        id: FillId,
        fill: &mut Fill,
        with: Option<GroupId>,
        settled: bool,
    ) -> Check {
        let ends = |held: &Reservation| with.is_none_or(|with| with == held.with);
        for held in fill.reservations.iter().filter(|held| ends(held) && held.lots > 0) {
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
        let Some(mut fill) = self.fills.open.remove(&id) else { return Ok(()) };
        if fill.certified.is_some() {
            self.irregular(fault!(AllOrNone, "a leg of sweep {id} aborts after its certificate"));
        }
        self.release(id, &mut fill, with, false)?;
        self.keep_or_end(id, fill);
        Ok(())
    }

    fn keep_or_end(&mut self, id: FillId, fill: Fill) {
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
            self.end(id, fill);
        }
    }
}

/// This group's Ready and the place of the other's, if the proof is just those two.
fn two_readies(
    fill: &Fill,
    filled: &Filled,
    terms: Digest,
    with: GroupId,
) -> Option<(RecordRef, RecordRef)> {
    let &[first, second] = filled.proof.as_slice() else { return None };
    let (ours, theirs) = if first.group == with { (second, first) } else { (first, second) };
    let ready = (ours, Vote::Ready(filled.terms.fill, terms));
    (theirs.group == with && fill.readies.contains(&ready)).then_some((ours, theirs))
}
