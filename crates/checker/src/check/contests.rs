//! Claims that contend for the same offers do not all lose, and do not wait for each other in a ring (C3 to C5).

use super::calm::Troubles;
use super::view::{Act, View};
use super::{Tally, claims, require};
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
        let groups = Vec::from_iter(contest.claims.iter().flat_map(|it| view.groups_of(it.1)));
        let calm = troubles.spares(&groups, from, to);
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

/// With no fault each seat wins 45 to 55% of its dead heats with another, or is within four standard
/// deviations of half while they are too few to tell that (J4).
pub fn heats_are_even(view: &View, tally: &mut Tally) {
    let (troubles, mut wins) = (Troubles::of(view), BTreeMap::<_, [u64; 2]>::new());
    for event in view.events {
        let Event::DeadHeat(mut heat) = *event else { continue };
        heat.sort();
        let claims = heat.iter().filter_map(|(_, id)| Some((*id, view.acts.get(id)?))).collect();
        let contest = Contest { offers: &[], claims };
        let (from, to) = contest.span();
        let winner = contest.claims.iter().position(|(_, act)| act.filled() > 0);
        if let Some(winner) = winner.filter(|_| troubles.is_faultless(from, to)) {
            wins.entry(heat.map(|(seat, _)| seat)).or_default()[winner] += 1;
        }
    }
    for ([one, other], [won, lost]) in wins {
        let heats = won + lost;
        tally.checked += heats - 1;
        require!(
            tally,
            won.abs_diff(lost) <= (heats / 10).max(4 * heats.isqrt()),
            "seat {one} won {won} of {heats} dead heats with seat {other}"
        );
    }
}

/// A sweep that never gets one of its offers is an obstacle until it has failed, and may queue only behind younger ones.
/// So a ring of them breaks wait-die whatever their ages, and whatever the faults.
pub fn no_deadlock(view: &View, tally: &mut Tally) {
    let (troubles, limit) = (Troubles::of(view), view.genesis.timings.claim_wait_ms);
    for contest in all(view).filter(|it| it.offers.len() > 1 && it.claims.len() > 1) {
        let chains = contest.offers.iter().filter_map(|offer| view.claims.get(offer).copied());
        let failed_before = |holder: FillId, time: u64| {
            chains.clone().flatten().any(|it| {
                it.time < time
                    && matches!(it.record, Record::Claimed { fill, result: Claim::Refused(_), .. } if fill == holder)
            })
        };
        let waits: Vec<_> = chains.clone().flat_map(claims::waits).collect();
        let timed_out =
            |holder| waits.iter().any(|it| it.fill == holder && !it.served && it.ms() >= limit);
        let (from, to) = contest.span();
        // Each claim wants the whole offer, so the last to be served holds it.
        let blocked = waits.iter().filter_map(|wait| {
            // A wait within one commit outlasts nothing, and its holder may have let go just before.
            let holder = wait.holder.filter(|_| wait.ms() > 0)?;
            let counts = match wait.served {
                // A ring that a timeout breaks leaves one sweep served. With a fault, late news could look the same.
                true => timed_out(holder) && wait.ms() >= limit / 2 && troubles.is_calm(from, to),
                // A sweep that some group has refused waits for no offer. That excuse compares two groups' clocks, so
                // it does not hold for a sweep that itself queued until the timeout.
                false => timed_out(holder) || !failed_before(holder, wait.queued.time),
            };
            counts.then_some((wait.fill, holder))
        });
        let ring = rings(blocked.collect());
        require!(
            tally,
            ring.is_empty(),
            "on {:?}, these waited in a ring: {ring:?}",
            contest.offers
        );
    }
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
