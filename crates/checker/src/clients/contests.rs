//! Claims that only have each other to fear: a lone sweep, rival sweeps, or takers who race.

use super::scene::{OUT_OF_REACH, Offer, Scene, order};
use super::together;
use crate::log::Event;
use crate::wire::{Action, Tif};
use rand::{Rng, seq::SliceRandom};

const RACERS: usize = 12;
/// Tries at finding a group for each offer. With too few groups, the contest is left out.
const DRAWS: usize = 50;

impl Scene<'_> {
    /// Plays a random contest. Any two of its claims want the whole of some offer, so one can win.
    pub fn contest(mut self) {
        let wants: &[&[usize]] = match self.rng.random_range(0..6) {
            0 => &[[0].as_slice(); RACERS],
            1 => &[&[0, 1, 2]],
            2 | 3 => &[&[0, 1], &[1, 0]],
            4 => &[&[0, 1], &[1, 2], &[2, 0]],
            _ => &[&[0, 1, 2], &[1, 2, 0], &[2, 0, 1]],
        };
        let traders = &self.cast.traders;
        let turn = self.rng.random_range(0..traders.len());
        let maker = &traders[turn];
        let mut others = traders.iter().cycle().skip(turn).filter(|it| it.key != maker.key);
        let count = wants.iter().copied().flatten().max().map_or(0, |last| last + 1);
        let mut offers: Vec<Offer> = Vec::new();
        for _ in 0..DRAWS {
            let limit = self.limit(OUT_OF_REACH);
            if offers.len() < count && offers.iter().all(|it| it.id.group != self.payer(limit)) {
                let Some(offer) = self.place(maker, order(limit, Tif::Gtc)) else { break };
                offers.push(offer);
            }
        }
        if offers.len() == count {
            let claims = wants.iter().zip(&mut others);
            let claims: Vec<_> =
                claims.map(|(wanted, trader)| self.sign(trader, claim(&offers, wanted))).collect();
            self.brokers.log.write(&Event::Contest {
                offers: offers.iter().map(|offer| offer.id).collect(),
                claims: claims.iter().map(|claim| claim.id).collect(),
            });
            self.post_all(&claims);
        }
        // Claims are fetched only for offers that traded.
        for (offer, trader) in offers.iter().zip(others) {
            self.act(trader, offer.take(offer.limit.lots));
        }
    }

    /// Two takes of one offer reach two seats at once. Groups a and b are joined by seat (a + b) mod 3,
    /// so that seat of another group is a broker one hop away.
    pub fn dead_heat(mut self) {
        let (maker, limit) = (self.trader(), self.limit(OUT_OF_REACH));
        let Some(offer) = self.place(maker, order(limit, Tif::Gtc)) else { return };
        let payer = self.payer(offer.against(1));
        let others = (0..self.brokers.genesis().assets.len() as u16).filter(|it| *it != payer);
        let mut routes: Vec<_> = others.map(|group| (group, (group + payer) % 3)).collect();
        routes.shuffle(&mut self.rng);
        let second = routes.iter().find(|(_, seat)| *seat != routes[0].1);
        let takers = self.cast.traders.iter().filter(|it| it.key != maker.key);
        let takes = routes.first().into_iter().chain(second).zip(takers);
        let takes: Vec<_> = takes
            .map(|(route, taker)| (*route, self.sign(taker, offer.take(limit.lots))))
            .collect();
        if let [one, other] = &takes[..] {
            let heat = [one, other].map(|((_, seat), take)| (*seat, take.id));
            self.brokers.log.write(&Event::DeadHeat(heat));
        }
        together(&takes, 2, |((group, seat), take)| {
            self.brokers.post_at(usize::from(4 * group + seat), take);
        });
    }
}

fn claim(offers: &[Offer], wanted: &[usize]) -> Action {
    if let [only] = wanted {
        return offers[*only].take(offers[*only].limit.lots);
    }
    let legs = wanted.iter().map(|at| offers[*at]);
    let legs = legs.map(|offer| (offer.against(offer.limit.lots), vec![offer.id])).collect();
    Action::Sweep { legs, fee: None }
}
