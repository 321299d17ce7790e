//! Claims that contend for the same offers do not all lose, and no seat is favoured (C3 to C5, J4).

use super::calm::Troubles;
use super::view::{Act, View};
use super::{Tally, require};
use crate::log::Event;
use crate::wire::{Id, Reason, Record};
use std::collections::BTreeMap;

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
