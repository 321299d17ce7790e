//! A certified answer to an action, with its fills.

use crate::{Effect, Evidence, Facts, Misfit, Proven, Signed, Told};
use harbourline_types::{
    ActionId, Effects, FillCertificate, Genesis, Lots, Millis, Reason, Record, RecordRef, Terms,
    Trade, certifies, unsettled_in,
};
use std::collections::BTreeSet;
use std::sync::Arc;

/// A fill whose certificate has been verified (F5), or one account's share of it (A8).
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
        let (terms, mut evidence) = (filled.terms.clone(), Evidence::default());
        let proof = match terms.is_share() {
            true => settlements(genesis, at, &terms, gathered),
            false => filled.proof.clone(),
        };
        for place in proof.iter().chain([&at]) {
            evidence.add(gathered.holder(*place)?.clone());
        }
        let records = proof.iter().filter_map(|at| Some((at.group, gathered.get(*at)?)));
        certifies(genesis, &terms, records).ok()?;
        Some(Fill { terms, at, proof, evidence })
    }

    /// The places of the records that make its certificate.
    pub fn proof(&self) -> &[RecordRef] {
        &self.proof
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

/// The share at `at`, and as few other records as show that its trades have settled. A whole names
/// strangers, so it serves only where the evidence has no share of it.
fn settlements(
    genesis: &Genesis,
    at: RecordRef,
    share: &Terms,
    gathered: &Evidence,
) -> Vec<RecordRef> {
    let is_own = |(_, record): &&(RecordRef, Record)| matches!(record, Record::Filled(it) if it.terms.is_among(share));
    let (own, wider): (Vec<_>, Vec<_>) = gathered.settling(share).partition(is_own);
    let lacking = unsettled_in(genesis, share, own.iter().map(|(at, record)| (at.group, record)));
    let needed =
        wider.into_iter().filter(|(at, _)| lacking.iter().flatten().any(|it| *it == at.group));
    let places = own.into_iter().chain(needed).map(|(at, _)| *at).chain([at]);
    Vec::from_iter(places.collect::<BTreeSet<_>>())
}

/// A group's verified answer to an action.
#[derive(Clone, Debug)]
pub struct Answer {
    pub id: ActionId,
    /// What the action did.
    pub facts: Facts,
    /// The receipt, completion, acknowledgement or refusal.
    pub record: Record,
    pub at: RecordRef,
    /// The group's time when it answered.
    pub time: Millis,
    /// The fills of an order's claims, unless [`Facts::is_paged`].
    pub fills: Vec<Fill>,
    /// The `Admitted` record of its request, if `evidence` holds that.
    pub admitted: Option<RecordRef>,
    /// Whether an earlier try under the same client id got this answer, so that nothing ran now.
    pub is_repeat: bool,
    pub evidence: Evidence,
}

impl Answer {
    /// The answer at `at`, if it is to `id` as `signed`, and `evidence` proves each of its fills.
    pub fn assemble(
        genesis: &Genesis,
        (id, signed): (ActionId, Option<Signed>),
        at: RecordRef,
        evidence: Evidence,
    ) -> Result<Answer, Misfit> {
        let holder = evidence.holder(at).ok_or(Misfit::NoAnswer)?;
        let record = holder.get(at).filter(|record| record.subject() == Some(id));
        let (record, time) = (record.ok_or(Misfit::NoAnswer)?.clone(), holder.header().time);
        let mut listed = evidence.needed_for(&record);
        if effects(&record, &evidence).is_some() {
            listed = &listed[..listed.len() - 1];
        }
        let fills = listed.iter().map(|at| Fill::assemble(genesis, *at, &evidence));
        let fills: Vec<_> = fills.collect::<Option<_>>().ok_or(Misfit::MissingFill)?;
        let facts = Facts::of(genesis, &told((at, &record, time), &fills, &evidence), signed)?;
        Ok(Answer {
            id,
            facts,
            at,
            time,
            fills,
            record,
            admitted: None,
            is_repeat: false,
            evidence,
        })
    }

    fn told(&self) -> Told<'_> {
        told((self.at, &self.record, self.time), &self.fills, &self.evidence)
    }

    /// Where the order's escrow receipt is, if the answer says.
    pub fn receipt(&self) -> Option<RecordRef> {
        self.told().receipt()
    }

    /// The places of the answer, and of what it needs besides its fills.
    pub fn places(&self) -> Vec<RecordRef> {
        let effects = effects(&self.record, &self.evidence).map(|(at, _)| at);
        [Some(self.at), self.admitted, effects].into_iter().flatten().collect()
    }

    /// Takes the request that ran this action from `proven`, if it is there. It must be the one
    /// that the answer was checked against, if any.
    pub fn admit(&mut self, genesis: &Genesis, proven: &Arc<Proven>) -> Result<(), Misfit> {
        let (told, mut records) = (self.told(), proven.records().iter());
        let found = records.find_map(|(at, r)| Some((*at, Signed::admitted(*at, r, &told)?)));
        let Some((at, signed)) = found else { return Ok(()) };
        if self.facts.signed.as_ref().is_some_and(|sent| sent.action != signed.action) {
            return Err(Misfit::OtherRequest);
        }
        let facts = Facts::of(genesis, &told, Some(signed))?;
        let Facts { own_offers, own_offers_ending, .. } = self.facts.clone();
        (self.facts, self.admitted) = (Facts { own_offers, own_offers_ending, ..facts }, Some(at));
        self.evidence.add(proven.clone());
        Ok(())
    }

    /// Where each of the order's fills is, whether or not the answer carries them.
    pub fn fill_places(&self) -> &[RecordRef] {
        let listed = self.record.listed();
        &listed[..listed.len() - usize::from(effects(&self.record, &self.evidence).is_some())]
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
        if let Effect::Order(order) = &self.facts.effect { order.resting } else { 0 }
    }

    /// The order's own trades.
    pub fn trades(&self) -> impl Iterator<Item = &Trade> {
        self.fills.iter().flat_map(|fill| fill.trades_of(self.id))
    }
}

/// The `Effects` record that ends an answer's list, if `evidence` has one there.
pub(crate) fn effects<'a>(
    answer: &Record,
    evidence: &'a Evidence,
) -> Option<(RecordRef, &'a Effects)> {
    let at = *answer.references().last()?;
    let Record::Effects(effects) = evidence.get(at)? else { return None };
    Some((at, effects))
}

fn told<'a>(
    (at, record, time): (RecordRef, &'a Record, Millis),
    fills: &'a [Fill],
    evidence: &'a Evidence,
) -> Told<'a> {
    let fills = fills.iter().map(|fill| &fill.terms).collect();
    Told { at, record, time, fills, effects: effects(record, evidence).map(|(_, effects)| effects) }
}
