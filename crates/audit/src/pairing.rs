//! A match's trades are those of an instant exchange that got both halves' offers in order of escrow (M2).
//! The home's history has the legs, and the other group's what it granted them.

use crate::summary::Spot;
use crate::violation::{Check, fault, require};
use harbourline_types::{FillId, Lots, Millis, Side, Ticks};
use serde::{Deserialize, Serialize};

/// A resting order of either half.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Entrant {
    pub date: Millis,
    /// Sorts those of one half and date.
    pub number: u64,
    pub price: Ticks,
    pub lots: Lots,
    pub post_only: bool,
}

/// What a group granted to one fill, which may be a match.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub at: Spot,
    pub fill: FillId,
    /// The legs' side.
    pub side: Side,
    /// Those that it granted, and then some that it left.
    pub offers: Vec<Entrant>,
    pub deals: Vec<Deal>,
    /// The legs that must end instead (O6).
    pub gave_way: Vec<u16>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Deal {
    /// The positions of its leg and its offer.
    pub pair: [usize; 2],
    pub price: Ticks,
    pub lots: Lots,
}

const LEGS: usize = 0;
const OFFERS: usize = 1;

impl Grant {
    pub fn check(&self, legs: &[Entrant]) -> Check {
        let (fill, halves) = (self.fill, [legs, &self.offers]);
        let sides = [self.side, self.side.opposite()];
        let turn = |half: usize, it: &Entrant| (it.date, half, it.number);
        let mut deals = Vec::new();
        for deal in &self.deals {
            let turn_of = |half: usize| halves[half].get(deal.pair[half]).map(|it| turn(half, it));
            let leg = turn_of(LEGS).ok_or_else(|| fault!(Priority, "match {fill} lacks a leg"))?;
            deals.push((turn_of(OFFERS).map_or(leg, |offer| offer.max(leg)), deal));
        }
        deals.sort_by_key(|(turn, _)| *turn);
        let mut left = self.sizes(legs);
        for taken in deals.chunk_by(|one, other| one.0 == other.0) {
            for (_, Deal { pair, lots, .. }) in taken {
                for (left, at) in left.iter_mut().zip(pair) {
                    left[*at] = left[*at].saturating_sub(*lots);
                }
            }
            for &(now @ (_, takers, _), deal) in taken {
                let resting = |half: usize| {
                    let all = halves[half].iter().zip(&left[half]);
                    all.filter(move |it| *it.1 > 0 && turn(half, it.0) < now).map(|it| it.0)
                };
                let makers = 1 - takers;
                let maker = &halves[makers][deal.pair[makers]];
                let is_better = |it: &Entrant| match it.price == maker.price {
                    true => turn(makers, it) < turn(makers, maker),
                    false => sides[makers].accepts(it.price, maker.price),
                };
                let crosses = |it: &Entrant| sides[takers].accepts(it.price, maker.price);
                let leg = deal.pair[LEGS];
                require!(
                    deal.price == maker.price,
                    Priority,
                    "leg {leg} of match {fill} does not trade at the older order's price"
                );
                require!(
                    !resting(makers).any(is_better),
                    Priority,
                    "leg {leg} of match {fill} is paired ahead of a better offer"
                );
                require!(
                    !resting(takers).any(crosses),
                    Priority,
                    "leg {leg} of match {fill} is paired ahead of an earlier order that crosses"
                );
            }
        }
        Ok(())
    }

    /// What each order may expect to trade. One that may have had to end instead has nothing (O6).
    fn sizes(&self, legs: &[Entrant]) -> [Vec<Lots>; 2] {
        let of_leg =
            |(at, it): (u16, &Entrant)| if self.gave_way.contains(&at) { 0 } else { it.lots };
        let of_offer = |it: &Entrant| {
            let meets =
                |leg: &Entrant| leg.date <= it.date && self.side.accepts(leg.price, it.price);
            if it.post_only && legs.iter().any(meets) { 0 } else { it.lots }
        };
        [(0..).zip(legs).map(of_leg).collect(), self.offers.iter().map(of_offer).collect()]
    }
}
