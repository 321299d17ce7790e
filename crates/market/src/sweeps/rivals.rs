//! What a paying group knows of the offers that its traders name, and who is after them (C6, C8).

use crate::sweeps::debts::Debts;
use crate::sweeps::precedence::Precedence;
use harbourline_types::{ActionId, Leg, Lots, Millis, Open, Reason};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A size is kept for between one and two of these, or until a generation is full.
const GENERATION_MS: Millis = 2_000;
const GENERATION_OFFERS: usize = 65_536;
/// Sweeps in line for one offer. A later one does not wait.
const MAX_LINE: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rivals {
    pub sizes: Sizes,
    /// For each named offer, the sweeps that are after it, in order of arrival.
    lines: BTreeMap<ActionId, Vec<Place>>,
    pub turns: BTreeMap<ActionId, Turn>,
    pub debts: Debts,
    pub precedence: Precedence,
}

/// The most that offers can still give, on their own groups' word. The newer generation is first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sizes {
    generations: [BTreeMap<ActionId, Known>; 2],
    started: Millis,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Known {
    lots: Lots,
    /// Whether a sweep has been kept waiting for it (C6).
    is_contested: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Place {
    sweep: ActionId,
    lots: Lots,
    /// Whether this is the offer for which it waits.
    waits: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Turn {
    /// It looks again at this time, for which it has a timer.
    Waits {
        until: Millis,
    },
    Claims {
        since: Millis,
    },
}

impl Sizes {
    fn known(&self, offer: &ActionId) -> Option<&Known> {
        self.generations.iter().find_map(|sizes| sizes.get(offer))
    }

    pub fn of(&self, offer: &ActionId) -> Option<Lots> {
        self.known(offer).map(|known| known.lots)
    }

    pub fn note_contest(&mut self, offer: &ActionId) {
        if let Some(known) = self.generations.iter_mut().find_map(|sizes| sizes.get_mut(offer)) {
            known.is_contested = true;
        }
    }

    /// Gives the least size that the offer is now known to have.
    pub fn learn(&mut self, now: Millis, offer: ActionId, lots: Lots) -> Lots {
        let [newer, older] = &mut self.generations;
        if now >= self.started + GENERATION_MS || newer.len() >= GENERATION_OFFERS {
            (*older, self.started) = (std::mem::take(newer), now);
        }
        let mut known = *self.known(&offer).unwrap_or(&Known { lots, is_contested: false });
        known.lots = known.lots.min(lots);
        self.generations[0].insert(offer, known);
        known.lots
    }
}

fn named(legs: &[Leg]) -> impl Iterator<Item = (&ActionId, Lots)> {
    legs.iter().flat_map(|leg| leg.offers.iter().map(|offer| (offer, leg.limit.lots)))
}

impl Rivals {
    /// Why a leg can never have its lots, if its makers have told as much.
    pub fn doom(&self, open: &Open) -> Option<Reason> {
        open.legs.iter().filter(|leg| !leg.offers.is_empty()).find_map(|leg| {
            let add = |sum: Lots, offer| Some(sum.saturating_add(self.sizes.of(offer)?));
            match leg.offers.iter().try_fold(0, add)? {
                0 => Some(Reason::OfferGone),
                most => (most < leg.limit.lots).then_some(Reason::NotEnoughOffered),
            }
        })
    }

    pub fn is_contested(&self, offer: &ActionId) -> bool {
        self.lines.contains_key(offer) || self.sizes.known(offer).is_some_and(|it| it.is_contested)
    }

    /// Puts a sweep last in line for each offer that it names, where there is room.
    pub fn join(&mut self, sweep: ActionId, legs: &[Leg]) {
        for (offer, lots) in named(legs) {
            let line = self.lines.entry(*offer).or_default();
            if let Some(own) = line.last_mut().filter(|last| last.sweep == sweep) {
                own.lots = own.lots.saturating_add(lots);
            } else if line.len() < MAX_LINE {
                line.push(Place { sweep, lots, waits: false });
            }
        }
    }

    /// Has a sweep wait for the first offer that may not be enough for it and all before it.
    /// Says whether there is one.
    pub fn wait_for_rivals(&mut self, sweep: ActionId, legs: &[Leg]) -> bool {
        named(legs).any(|(offer, _)| {
            let Some(line) = self.lines.get_mut(offer) else { return false };
            let Some(at @ 1..) = line.iter().position(|place| place.sweep == sweep) else {
                return false;
            };
            let wanted = line[..=at].iter().map(|place| place.lots).fold(0, Lots::saturating_add);
            line[at].waits = self.sizes.of(offer).is_none_or(|lots| lots < wanted);
            line[at].waits
        })
    }

    /// The sweeps that found `offer` short when they last looked at it.
    pub fn waiting_for(&self, offer: &ActionId) -> Vec<ActionId> {
        let line = self.lines.get(offer).into_iter().flatten();
        line.filter(|place| place.waits).map(|place| place.sweep).collect()
    }

    /// Takes a sweep out of its lines, and gives those that must look again, each after its offer.
    pub fn leave(&mut self, sweep: &ActionId, legs: &[Leg]) -> Vec<(ActionId, ActionId)> {
        let mut stirred = Vec::new();
        for (offer, _) in named(legs) {
            let Some(line) = self.lines.get_mut(offer) else { continue };
            line.retain(|place| place.sweep != *sweep);
            if line.is_empty() {
                self.lines.remove(offer);
            }
            stirred.extend(self.waiting_for(offer).into_iter().map(|next| (*offer, next)));
        }
        stirred
    }
}
