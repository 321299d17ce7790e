//! A certified answer to an action, and the checks that it fits what was signed.

use crate::Evidence;
use harbourline_types::{
    Account, Action, ActionId, CloseCause, FillCertificate, Genesis, Limit, Lots, Millis, Reason,
    Record, RecordRef, Terms, TimeInForce, Trade, decides,
};

/// A fill whose certificate has been verified (F5).
#[derive(Clone, Debug)]
pub struct Fill {
    pub terms: Terms,
    /// The [`harbourline_types::Filled`] record.
    pub at: RecordRef,
    proof: Vec<RecordRef>,
    pub evidence: Evidence,
}

impl Fill {
    /// The fill of the record `at`, if `gathered` holds a proof that decides its terms.
    pub fn assemble(genesis: &Genesis, at: RecordRef, gathered: &Evidence) -> Option<Fill> {
        let Record::Filled(filled) = gathered.get(at)? else { return None };
        let mut evidence = Evidence::default();
        for place in filled.proof.iter().chain([&at]) {
            evidence.add(gathered.holder(*place)?.clone());
        }
        let proof = filled.proof.iter().filter_map(|at| Some((at.group, gathered.get(*at)?)));
        decides(genesis, &filled.terms, proof).ok()?;
        Some(Fill { terms: filled.terms.clone(), at, proof: filled.proof.clone(), evidence })
    }

    /// The certificate alone, which anyone can check against the genesis file.
    pub fn certificate(&self) -> FillCertificate {
        FillCertificate { terms: self.terms.clone(), evidence: self.evidence.cut(&self.proof) }
    }

    /// The trades in which `order` is either party. A fill that clears a cross may have others.
    pub fn trades_of(&self, order: ActionId) -> impl Iterator<Item = &Trade> {
        let is_party =
            move |trade: &&Trade| [trade.claimant.order, trade.offer.order].contains(&order);
        self.terms.trades.iter().filter(is_party)
    }

    /// The trades in which `order` is the taker.
    pub fn taken_by(&self, order: ActionId) -> impl Iterator<Item = &Trade> {
        self.terms.trades.iter().filter(move |trade| trade.taker().order == order)
    }
}

/// A group's verified answer to an action.
#[derive(Clone, Debug)]
pub struct Answer {
    pub id: ActionId,
    /// The receipt, completion, acknowledgement or refusal.
    pub record: Record,
    pub at: RecordRef,
    /// The group's time when it answered.
    pub time: Millis,
    /// The fills of an order's claims.
    pub fills: Vec<Fill>,
    pub evidence: Evidence,
}

impl Answer {
    /// The answer at `at`, if it is about `id` and `evidence` proves each of its fills.
    pub fn assemble(
        genesis: &Genesis,
        id: ActionId,
        at: RecordRef,
        evidence: Evidence,
    ) -> Option<Answer> {
        let holder = evidence.holder(at)?;
        let (record, time) = (holder.get(at)?.clone(), holder.header().time);
        if record.subject() != Some(id) || at.group != id.group {
            return None;
        }
        let fills = record.references().iter().map(|at| Fill::assemble(genesis, *at, &evidence));
        Some(Answer { id, at, time, fills: fills.collect::<Option<_>>()?, record, evidence })
    }

    /// Why the action was refused, if it was.
    pub fn refusal(&self) -> Option<Reason> {
        match self.record {
            Record::Refused { reason, .. } => Some(reason),
            _ => None,
        }
    }

    /// The size that the order left in the book.
    pub fn resting(&self) -> Lots {
        match &self.record {
            Record::Escrowed(receipt) => receipt.offer.map_or(0, |offer| offer.lots),
            Record::Completed(completed) => completed.resting,
            _ => 0,
        }
    }

    /// The order's own trades.
    pub fn trades(&self) -> impl Iterator<Item = &Trade> {
        self.fills.iter().flat_map(|fill| fill.trades_of(self.id))
    }

    /// Whether this can be the answer to `action` as `signer` signed it.
    pub fn fits(&self, signer: &Account, action: &Action) -> bool {
        match (&self.record, action) {
            (Record::Refused { owner, .. }, _) => owner == signer,
            (Record::Escrowed(receipt), Action::Place(order)) => {
                receipt.owner == *signer && receipt.offer == Some(order.limit)
            }
            (Record::Completed(completed), _) => {
                let size = u128::from(completed.filled) + u128::from(completed.resting);
                completed.owner == *signer && self.traded_as_signed(signer, action, size)
            }
            (Record::Closed(closed), Action::Cancel { order }) => {
                (closed.order, closed.owner, closed.cause)
                    == (*order, *signer, CloseCause::Cancel(self.id))
            }
            (Record::NothingToCancel { owner, order: named, .. }, Action::Cancel { order }) => {
                (owner, named) == (signer, order)
            }
            (
                Record::Transferred { from, to: paid, amount: sum, .. },
                Action::Transfer { to, amount },
            ) => (from, paid, sum) == (signer, to, amount),
            (
                Record::Acknowledged { owner, .. },
                Action::CancelAll { .. }
                | Action::CancelAllAfter { .. }
                | Action::GrantKey { .. }
                | Action::RevokeKey { .. },
            ) => owner == signer,
            _ => false,
        }
    }

    /// `size` is what the answer says was filled or rests.
    fn traded_as_signed(&self, owner: &Account, action: &Action, size: u128) -> bool {
        let leg_fits = |leg: Option<usize>, limit: &Limit, named: &[ActionId], whole: bool| {
            let in_leg = |trade: &&Trade| leg.is_none_or(|leg| usize::from(trade.leg) == leg);
            let allowed = |trade: &Trade| {
                keeps_limit(trade, self.id, owner, limit)
                    && (named.is_empty() || named.contains(&trade.offer.order))
            };
            let lots: u128 = self.trades().filter(in_leg).map(|trade| u128::from(trade.lots)).sum();
            self.trades().filter(in_leg).all(allowed)
                && if whole { lots == limit.lots.into() } else { lots <= limit.lots.into() }
        };
        match action {
            Action::Place(order) => {
                size <= order.limit.lots.into()
                    && leg_fits(None, &order.limit, &[], order.tif == TimeInForce::Fok)
            }
            Action::Take { limit, offer, .. } => {
                size <= limit.lots.into() && leg_fits(None, limit, &[*offer], false)
            }
            Action::Sweep { legs, .. } => {
                self.trades().all(|trade| usize::from(trade.leg) < legs.len())
                    && (legs.iter().enumerate())
                        .all(|(n, leg)| leg_fits(Some(n), &leg.limit, &leg.offers, true))
            }
            _ => false,
        }
    }
}

/// Whether `trade` is one that `owner`'s `order` allows.
pub fn keeps_limit(trade: &Trade, order: ActionId, owner: &Account, limit: &Limit) -> bool {
    let (party, side) = if trade.claimant.order == order {
        (&trade.claimant, trade.side)
    } else {
        (&trade.offer, trade.side.opposite())
    };
    (party.owner, trade.market, side) == (*owner, limit.market, limit.side)
        && side.accepts(limit.price, trade.price)
        && trade.lots <= limit.lots
}
