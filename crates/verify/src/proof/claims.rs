//! The order of the claims on an offer (C1), and where one order's claims stand among them.

use super::life::{Life, Records, opened_for, records_of};
use super::{Dated, Detail, ProofError, Question, Verdict};
use crate::facts::Told;
use crate::{Evidence, Signed};
use harbourline_types::{
    Action, ActionId, ClaimResult, Claimed, FillId, Leg, Limit, Lots, Party, Reason, Record,
    RecordRef, Side, Step, Trade,
};
use std::collections::{BTreeMap, BTreeSet};

/// One result of a claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// `None` for a claim that never got a place on this offer.
    pub place: Option<u32>,
    /// `None` for a sale that its book had nothing for.
    pub fill: Option<FillId>,
    /// The claiming orders that traded or are asked about. Only a match has several.
    pub claimants: Vec<ActionId>,
    pub result: Served,
    /// What it has settled of this offer.
    pub traded: Lots,
}

/// What the offer's group did with a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Served {
    Queued,
    Reserved(Lots),
    Refused(Reason),
    /// It was granted this much of the market's other offers, and none of this one.
    Elsewhere(Lots),
}

impl From<&Claimed> for Claim {
    fn from(&Claimed { place, fill, result, .. }: &Claimed) -> Claim {
        let result = match result {
            ClaimResult::Queued => Served::Queued,
            ClaimResult::Reserved(lots) => Served::Reserved(lots),
            ClaimResult::Refused(reason) => Served::Refused(reason),
        };
        Claim { place: Some(place), fill: Some(fill), claimants: Vec::new(), result, traded: 0 }
    }
}

pub(super) fn of(
    life: &Life,
    (question, of_claimant): (Question, &Records),
    places: &mut Vec<RecordRef>,
) -> Verdict {
    let (limit, recorded) = (life.offer.ok_or(ProofError::NoOffer)?, life.claims()?);
    places.extend(life.grants(&recorded)?.iter().map(|grant| grant.at));
    let mut settled = BTreeMap::<_, (Vec<_>, Lots)>::new();
    for Dated { value: trade, .. } in &life.trades {
        let (claimants, lots) = settled.entry(trade.id.fill).or_default();
        claimants.extend(Some(trade.counterparty.order).filter(|it| !claimants.contains(it)));
        *lots += trade.lots;
    }
    for trade in life.tape.iter().filter_map(|entry| entry.value.trade) {
        settled.entry(trade.fill).or_default().1 += trade.lots;
    }
    let mut claims = Vec::new();
    for record in recorded {
        let mut claim = Claim::from(record.value);
        if let Some((claimants, left)) = settled.get_mut(&record.value.fill) {
            claim.claimants.clone_from(claimants);
            if let Served::Reserved(lots) = claim.result {
                claim.traded = lots.min(*left);
                *left -= claim.traded;
            }
        }
        claims.push(record.with(claim));
    }
    let holds = is_in_turn(&claims);
    if let Some(count) = life.claim_count()? {
        // No later claim can undo a jump.
        (!holds || are_all(&claims, count.value))
            .then_some(())
            .ok_or(ProofError::Incomplete("a claim"))?;
        places.push(count.at);
    }
    if let Some(claimant) = question.claimant {
        let offer = (question.order, limit);
        let attempts = attempts_in(of_claimant, claimant, offer);
        for attempt in &attempts {
            places.extend(attempt.place(life, offer, &mut claims)?);
        }
        if attempts.is_empty() && life.owner.is_none() {
            places.extend(mark_from_tape(of_claimant, (claimant, limit), &mut claims));
        }
        claims.sort_by_key(|claim| claim.at);
        let mut is_found = claims.iter().any(|claim| claim.value.claimants.contains(&claimant));
        if !is_found && let Some((sale, used)) = sale_of_nothing(of_claimant, claimant, offer) {
            claims.push(sale);
            places.extend(used);
            is_found = true;
        }
        let is_seen = life.owner.is_some()
            || of_claimant
                .iter()
                .any(|it| !it.value.is_public() && it.value.subject() == Some(claimant));
        let missing = if is_seen { ProofError::NoClaim } else { ProofError::PrivateClaim };
        is_found.then_some(()).ok_or(missing)?;
    }
    places.extend(claims.iter().map(|claim| claim.at));
    Ok((Detail::Claims(claims), holds))
}

/// Whether a chain of results, from the first on, is that of all `count` claims on an offer that has
/// ended. No claim is then still queued.
fn are_all(claims: &[Dated<Claim>], count: u32) -> bool {
    let last: BTreeMap<_, _> = claims.iter().map(|it| (it.value.place, it.value.result)).collect();
    (1..=count).all(|place| last.get(&Some(place)).is_some_and(|it| *it != Served::Queued))
}

/// Marks the claims of the fills in which the tape has `claimant` claiming with a limit that reaches
/// the `offer`. One that rests may have shared its fill with others, so that proves nothing of it.
/// Returns the records used.
fn mark_from_tape(
    records: &Records,
    (claimant, offer): (ActionId, Limit),
    claims: &mut [Dated<Claim>],
) -> Vec<RecordRef> {
    let mut fills = BTreeMap::new();
    for record in records {
        let Record::Tape(tape) = record.value else { continue };
        let own = tape
            .iter()
            .filter(|it| it.order == claimant && !it.rests && reaches(&it.limit, &offer));
        fills.extend(own.filter_map(|entry| entry.trade).map(|trade| (trade.fill, record.at)));
    }
    let mark = |claim: &mut Dated<Claim>| {
        let at = *fills.get(&claim.value.fill?)?;
        claim.value.claimants.push(claimant);
        Some(at)
    };
    claims.iter_mut().filter_map(mark).collect()
}

/// A sale opens no fill unless its book picks something (D5). So only its request, its receipt and its answer show
/// that it asked for a bid, and got nothing. Returns the first two as well.
fn sale_of_nothing(
    records: &Records,
    claimant: ActionId,
    (offer, limit): (ActionId, Limit),
) -> Option<(Dated<Claim>, [RecordRef; 2])> {
    let own = || records.iter().filter(|it| it.value.subject() == Some(claimant));
    let receipt = own().find(|it| matches!(it.value, Record::Escrowed(it) if it.amount > 0))?;
    let answer = own().find_map(|it| match it.value {
        Record::Refused { reason, .. } => Some(it.with(Served::Refused(*reason))),
        Record::Completed(done) if done.filled == 0 => Some(it.with(Served::Elsewhere(0))),
        _ => None,
    })?;
    let Dated { at, time, value: record } = *receipt;
    let told = Told { at, record, time, fills: Vec::new(), effects: None };
    let signed =
        records.iter().find_map(|it| Some(it.with(Signed::admitted(it.at, it.value, &told)?)))?;
    let wanted = match signed.value.action {
        Action::Place(order) => order.limit,
        Action::Take { limit, offer: named, .. } if named == offer => limit,
        _ => return None,
    };
    let (claimants, result) = (vec![claimant], answer.value);
    let sale = answer.with(Claim { place: None, fill: None, claimants, result, traded: 0 });
    (wanted.side == Side::Sell && reaches(&wanted, &limit)).then_some((sale, [signed.at, at]))
}

fn reaches(wanted: &Limit, offer: &Limit) -> bool {
    (wanted.market, wanted.side.opposite()) == (offer.market, offer.side)
        && wanted.side.accepts(wanted.price, offer.price)
}

/// C1: places count up from 1, and no claim is served while one ahead of it waits.
fn is_in_turn(claims: &[Dated<Claim>]) -> bool {
    let (mut waiting, mut next) = (BTreeSet::new(), 1);
    claims.iter().all(|Dated { value: Claim { place, result, .. }, .. }| {
        let is_new = *place == Some(next);
        next += u32::from(is_new);
        let is_known = is_new || waiting.remove(place);
        match result {
            Served::Queued => is_known && waiting.insert(*place),
            Served::Reserved(_) => is_known && waiting.first().is_none_or(|first| first > place),
            Served::Refused(_) | Served::Elsewhere(_) => is_known,
        }
    })
}

/// A fill in which an order asked for an offer: by name, or with a limit that reaches it.
pub struct Attempt {
    pub fill: FillId,
    claimant: Party,
    opened_at: RecordRef,
    /// In a match, the place on the offer may be another order's.
    has_other_claimants: bool,
}

/// Each of `claimant`'s attempts on an offer, whose id and limit are given.
pub fn attempts(evidence: &Evidence, claimant: ActionId, offer: (ActionId, Limit)) -> Vec<Attempt> {
    attempts_in(&records_of(evidence, claimant.group), claimant, offer)
}

fn attempts_in(
    records: &Records,
    claimant: ActionId,
    (offer, limit): (ActionId, Limit),
) -> Vec<Attempt> {
    let asks = |Leg { claimant: party, limit: wanted, offers, .. }: &Leg| {
        let reaches = offers.is_empty() && wanted.side.accepts(wanted.price, limit.price);
        (party.order, wanted.market, wanted.side.opposite()) == (claimant, limit.market, limit.side)
            && (reaches || offers.contains(&offer))
    };
    let mut seen = BTreeSet::new();
    let opens = records.iter().filter_map(|record| {
        let (fill, open) = opened_for(record.value, claimant)?;
        let has_other_claimants = record.value.share().is_some()
            || open.legs.iter().any(|leg| leg.claimant.order != claimant);
        let claimant = open.legs.iter().find(|leg| asks(leg))?.claimant;
        (fill.home == claimant.order.group && seen.insert(fill)).then_some(Attempt {
            fill,
            claimant,
            opened_at: record.at,
            has_other_claimants,
        })
    });
    opens.collect()
}

impl Attempt {
    /// Marks its claims, or adds the answer that it got with no place. Returns the records used.
    fn place(
        &self,
        life: &Life,
        (offer, limit): (ActionId, Limit),
        claims: &mut Vec<Dated<Claim>>,
    ) -> Result<Vec<RecordRef>, ProofError> {
        let &Attempt {
            fill,
            claimant: Party { order: claimant, .. },
            opened_at,
            has_other_claimants,
        } = self;
        let own = || claims.iter().filter(|claim| claim.value.fill == Some(fill));
        let is_reserved = own().any(|claim| matches!(claim.value.result, Served::Reserved(_)));
        let mut used = vec![opened_at];
        if own().next().is_none() || has_other_claimants && is_reserved {
            let Some(answer) = self.answer(life) else { return Ok(Vec::new()) };
            used.push(answer.at);
            let result = match answer.value {
                Err(reason) => Some(Served::Refused(reason)),
                Ok(granted) => {
                    let is_its =
                        |t: &&Trade| (t.claimant.order, t.market) == (claimant, limit.market);
                    let trades = || granted.iter().filter(is_its);
                    let lots = trades().fold(0, |sum: Lots, trade| sum.saturating_add(trade.lots));
                    trades()
                        .all(|trade| trade.offer.order != offer)
                        .then_some(Served::Elsewhere(lots))
                }
            };
            if let Some(result) = result {
                let (fill, claimants) = (Some(fill), vec![claimant]);
                claims.push(answer.with(Claim { place: None, fill, claimants, result, traded: 0 }));
                return Ok(used);
            } else if !is_reserved {
                return Err(ProofError::Incomplete("a claim"));
            }
        }
        let unmarked = |claim: &&mut Dated<Claim>| {
            claim.value.fill == Some(fill) && !claim.value.claimants.contains(&claimant)
        };
        claims.iter_mut().filter(unmarked).for_each(|claim| claim.value.claimants.push(claimant));
        Ok(used)
    }

    /// What the offer's group granted in this fill, or why it would not.
    fn answer<'a>(&self, life: &Life<'a>) -> Option<Dated<Result<&'a [Trade], Reason>>> {
        // Another's share says nothing of what this claimant was granted.
        let is_its =
            |it: &Record| it.share().is_none_or(|share| share.owner == self.claimant.owner);
        life.records.iter().filter(|record| is_its(record.value)).find_map(|record| {
            match record.value.step().filter(|(fill, _)| *fill == self.fill)?.1 {
                Step::Granted(trades) => Some(record.with(Ok(&trades[..]))),
                Step::Refused(reason) => Some(record.with(Err(*reason))),
                _ => None,
            }
        })
    }
}
