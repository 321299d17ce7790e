//! A fill that has its certificate: its trades against what was reserved and signed (F5, F7).

use super::rule::{Has, Rule};
use super::{Replay, fills::Fill, orders::Order};
use crate::{
    summary::{Settlement, shorten, spot},
    violation::{Check, fault, require},
    votes::Vote,
};
use harbourline_types::{
    Digest, FillId, FillStage, Filled, GroupId, Limit, RecordRef, Side, TimeInForce, Trade,
};

impl Replay {
    pub(super) fn filled(&mut self, filled: Filled) -> Check {
        let id = filled.terms.fill;
        self.expect_tape(&filled);
        let fill = self.fills.take(id);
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
            let same =
                whole.trades.iter().filter(|t| self.counterparty(t) == Some(with)).eq(trades);
            require!(same, AllOrNone, "sweep {id} settles other trades than certified");
        } else if filled.stage == FillStage::PairSettled {
            self.irregular(fault!(AllOrNone, "a leg of sweep {id} settles with no certificate"));
        }
        if fill.is_picked {
            self.note_ended(id, with, trades);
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
        fill.elders.iter().for_each(|elder| self.note_overtaking(id, *elder, trade));
        let market = self.genesis.pair(trade.market);
        let (payer, payee, side) = match market.paying_group(trade.side) == self.group {
            true => (trade.claimant, trade.offer, trade.side),
            false => (trade.offer, trade.claimant, trade.side.opposite()),
        };
        self.report.fills += u64::from(market.base == self.group);
        let (Trade { price, lots, .. }, order_id) = (*trade, payer.order);
        let (cost, in_quote) =
            (market.cost(side, price, lots), market.cost(Side::Buy, price, lots));
        let order = self.orders.get(&order_id);
        let index = if order.is_some_and(|order| order.is_sweep) { trade.leg.into() } else { 0 };
        // A sweep's certificate answers it, and may come before the stop that its settling follows.
        let is_over = fill.certified.is_none() && order.is_some_and(|it| self.stops.have_ended(it));
        require!(!is_over, CancelIsFinal, "{order_id} trades after its cancel-all was answered");
        let has_traded = |it: &&Order| it.is_sweep && fill.certified.is_some();
        // Where there is one book, an offer can be picked until the stop has reached that (D13).
        let held =
            fill.reservations.iter().filter(|it| it.order == order_id && self.has_one_book());
        let is_unlisted = order
            .filter(|it| !has_traded(it) && self.stops.cover(it))
            .is_some_and(|it| self.stops.leave_out(it, id, held.map(|it| it.at).min()));
        require!(
            !is_unlisted,
            CancelIsFinal,
            "{order_id} trades after a stop that did not list {id}"
        );
        if let Some(order) = order.filter(|it| !it.is_sweep && self.rules.has(Rule::OneBook)) {
            self.stops.note_trade(order, id);
        }
        let late = order.filter(|it| fill.is_picked && trade.time >= Some(it.expires_at));
        let has_expired = side == Side::Buy && late.is_some_and(Order::may_rest);
        require!(!has_expired, CancelIsFinal, "{order_id} trades after its expiry");
        // The other group may have dated an ask's trade.
        let is_misdated = side == Side::Sell && late.is_some() && self.rules.has(Rule::OneLine);
        let was_held = lots > 0 && fill.use_up(order_id, index, lots);
        require!(was_held, NoOverfill, "fill {id} takes more of {order_id} than it held");
        if order.is_some_and(|order| !order.parts[index].named.is_empty()) {
            self.evidence.named_trades.push((self.at, payee.order, order_id.admit_by));
        }
        let is_made = self.has_one_book()
            && trade.maker().order == order_id
            && (fill.is_picked || !trade.offer_is_taker);
        let (cost, fee, limit) = self.change(order_id, |order| {
            order.made += if is_made { lots } else { 0 };
            let part = &mut order.parts[index];
            let Limit { market, side: signed_side, price: limit, .. } = part.limit;
            let signed = (order.owner, market, signed_side) == (payer.owner, trade.market, side)
                && (part.named.is_empty() || part.named.contains(&payee.order));
            require!(signed, Signed, "{order_id} did not sign for this trade");
            let fair = side.accepts(limit, price);
            require!(fair, LimitPrice, "{order_id} trades at {price}, with a limit of {limit}");
            (part.filled, part.reserved) = (part.filled + lots, part.reserved - lots);
            let cost = cost.ok_or_else(|| fault!(Conserved, "the trade's cost overflows"))?;
            if order.tif == TimeInForce::Ioc {
                let totals = order.totals.take().unwrap_or_default();
                order.totals =
                    in_quote.and_then(|sum| totals.with(sum, order.fee_on(cost))).map(Box::new);
            }
            Ok((cost, order.fee.as_ref().map(|fee| (fee.to, order.fee_on(cost))), limit))
        })?;
        if is_misdated {
            self.irregular(fault!(CancelIsFinal, "{order_id} trades after its expiry"));
        }
        if trade.maker().order == order_id && price != limit {
            self.irregular(fault!(LimitPrice, "the maker {order_id} does not get its own price"));
        }
        self.accounts.pay(&payer.owner, &payee.owner, cost)?;
        fee.map_or(Ok(()), |(to, fee)| self.accounts.pay(&payer.owner, &to, fee))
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
