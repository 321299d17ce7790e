//! Claims that contend for the same offers do not all lose, and do not wait for each other in a ring (C3 to C5).

use super::calm::Troubles;
use super::view::{Act, View};
use super::{Tally, require};
use crate::evidence::Certified;
use crate::log::Event;
use crate::wire::{Claim, FillId, Id, Reason, Record};
use std::collections::{BTreeMap, BTreeSet};

/// One contest's claims.
pub struct Contest<'a> {
    offers: &'a [Id],
    claims: Vec<(Id, &'a Act<'a>)>,
}

/// Every contest that no outsider's claim has spoilt.
pub fn all<'a>(view: &'a View) -> impl Iterator<Item = Contest<'a>> {
    view.events.iter().filter_map(|event| {
        let Event::Contest { offers, claims } = event else { return None };
        let mut trades = offers.iter().filter_map(|id| view.acts.get(id)).flat_map(|it| &it.trades);
        let claims = claims.iter().filter_map(|id| Some((*id, view.acts.get(id)?))).collect();
        let is_ours = |order| view.acts.contains_key(order);
        trades
            .all(|paid| is_ours(&paid.trade.claimant.order) && is_ours(&paid.trade.offer.order))
            .then_some(Contest { offers, claims })
    })
}

impl Contest<'_> {
    pub fn is_won(&self) -> bool {
        self.claims.iter().any(|(_, act)| act.filled() > 0)
    }

    fn refusals(&self) -> Vec<Option<Reason>> {
        let refusal = |(id, act): &(Id, &Act)| match act.answers(*id).next()?.1.record {
            Record::Refused { reason, .. } => Some(reason),
            _ => None,
        };
        self.claims.iter().map(refusal).collect()
    }

    /// From its first call to the end of its last, in milliseconds.
    fn span(&self) -> (u64, u64) {
        let calls = || self.claims.iter().flat_map(|(_, act)| &act.calls);
        let from = calls().map(|call| call.sent_us).min().unwrap_or_default();
        (from / 1000, calls().map(|call| call.back_us).max().unwrap_or_default() / 1000)
    }
}

/// In a calm time, some claim of each contest fills. At any time, none is told that the offers are gone unless one has.
pub fn one_wins(view: &View, tally: &mut Tally) {
    let troubles = Troubles::of(view);
    for contest in all(view) {
        let (refusals, (from, to)) = (contest.refusals(), contest.span());
        let calm = troubles.is_calm(from, to);
        let in_debt = refusals.iter().all(|it| *it == Some(Reason::AbortBudget));
        let told_gone = refusals
            .iter()
            .flatten()
            .any(|it| matches!(it, Reason::OfferGone | Reason::NotEnoughOffered));
        require!(
            tally,
            contest.is_won() || !told_gone && (in_debt || !calm),
            "no claim on {:?} filled, from {from} to {to}: {refusals:?}",
            contest.offers
        );
    }
}

/// A sweep that never gets one of its offers is an obstacle until it has failed, and may queue only behind younger ones.
/// So a ring of them breaks wait-die whatever their ages, and whatever the faults. A sweep that some group has already
/// refused waits for no offer, so a wait that begins behind it is in no ring. That excuse compares two groups' clocks, and
/// does not hold for a sweep that itself queued until the timeout.
pub fn no_deadlock(view: &View, tally: &mut Tally) {
    for contest in all(view).filter(|it| it.offers.len() > 1 && it.claims.len() > 1) {
        let chains = contest.offers.iter().filter_map(|offer| view.claims.get(offer));
        let failed_before = |holder: FillId, time: u64| {
            chains.clone().flat_map(|chain| *chain).any(|it| {
                it.time < time
                    && matches!(it.record, Record::Claimed { fill, result: Claim::Refused(_), .. } if fill == holder)
            })
        };
        let limit = view.genesis.timings.claim_wait_ms;
        let timed_out: BTreeSet<_> = chains.clone().flat_map(|it| timeouts(it, limit)).collect();
        let mut waits = BTreeSet::new();
        for chain in chains.clone() {
            // Each claim wants the whole offer, so the last to be served holds it.
            let (mut holder, mut behind) = (None, BTreeMap::new());
            for found in *chain {
                let Record::Claimed { fill, result, .. } = found.record else { continue };
                match result {
                    Claim::Reserved(_) => holder = Some(fill),
                    Claim::Queued => {
                        let live = holder.filter(|holder| {
                            timed_out.contains(holder) || !failed_before(*holder, found.time)
                        });
                        behind.extend(live.map(|holder| (fill, holder)));
                    }
                    Claim::Refused(_) => waits.extend(behind.remove_entry(&fill)),
                }
            }
        }
        let ring = rings(waits);
        require!(
            tally,
            ring.is_empty(),
            "on {:?}, these waited in a ring: {ring:?}",
            contest.offers
        );
    }
}

/// The fills that queued on one offer for the whole `limit`, by that group's clock, and were then refused.
fn timeouts(chain: &[Certified], limit: u64) -> impl Iterator<Item = FillId> {
    let mut queued = BTreeMap::new();
    chain.iter().filter_map(move |found| match found.record {
        Record::Claimed { fill, result: Claim::Queued, .. } => {
            queued.insert(fill, found.time);
            None
        }
        Record::Claimed { fill, result: Claim::Refused(_), .. } => {
            (found.time >= queued.remove(&fill)? + limit).then_some(fill)
        }
        _ => None,
    })
}

/// What is left once every wait for a fill that does not itself wait is dropped.
fn rings(mut waits: BTreeSet<(FillId, FillId)>) -> BTreeSet<(FillId, FillId)> {
    loop {
        let waiting: BTreeSet<_> = waits.iter().map(|wait| wait.0).collect();
        let before = waits.len();
        waits.retain(|(_, holder)| waiting.contains(holder));
        if waits.len() == before {
            return waits;
        }
    }
}
