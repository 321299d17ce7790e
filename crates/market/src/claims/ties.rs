//! One market's ties (C7), indexed by their offers so that no claim looks at them all.

use crate::steps::step;
use crate::tables::Key;
use harbourline_types::{FillId, Millis};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// An offer, with the rank of its price.
pub type Ranked = (u64, Key);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tie {
    pub turn: u64,
    pub since: Millis,
    /// With none, all its offers have ended and it is in nobody's way.
    pub offers: BTreeSet<Ranked>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ties {
    each: BTreeMap<FillId, Tie>,
    by_offer: BTreeSet<(Ranked, FillId)>,
    /// Those whose fills may yet be found in another claim's way (C6).
    harmless: BTreeSet<(Ranked, FillId)>,
}

impl Ties {
    pub fn add(&mut self, fill: FillId, offer: Ranked, (turn, since): (u64, Millis)) {
        let tie = Tie { turn, since, offers: BTreeSet::new() };
        self.each.entry(fill).or_insert(tie).offers.insert(offer);
        self.by_offer.insert((offer, fill));
        self.harmless.insert((offer, fill));
    }

    pub fn remove(&mut self, fill: FillId) -> Option<Tie> {
        let tie = self.each.remove(&fill)?;
        tie.offers.iter().for_each(|offer| self.let_go(*offer, fill));
        Some(tie)
    }

    /// Takes an offer out of one tie.
    pub fn let_go(&mut self, offer: Ranked, fill: FillId) {
        self.each.entry(fill).and_modify(|tie| _ = tie.offers.remove(&offer));
        self.by_offer.remove(&(offer, fill));
        self.harmless.remove(&(offer, fill));
    }

    /// The best offer that a fill other than `own` ties, and that fill.
    pub fn best(&self, own: Option<FillId>) -> Option<(Ranked, FillId)> {
        self.by_offer.iter().inspect(|_| step()).copied().find(|(_, fill)| Some(*fill) != own)
    }

    /// Since when that offer has been tied.
    pub fn best_since(&self, own: FillId) -> Option<Millis> {
        Some(self.each[&self.best(Some(own))?.1].since)
    }

    /// Best price first.
    pub fn best_offers(&self) -> impl Iterator<Item = Key> {
        self.by_offer.iter().map(|((_, key), _)| *key)
    }

    /// The turn of the oldest that has an offer.
    pub fn first_turn(&self) -> Option<u64> {
        self.each.values().filter(|tie| !tie.offers.is_empty()).map(|tie| tie.turn).min()
    }

    /// Makes each tie's best offer one that `is_live`.
    pub fn loosen(&mut self, is_live: impl Fn(Key) -> bool) {
        for fill in Vec::from_iter(self.each.keys().copied()) {
            while let Some(&best) = self.each[&fill].offers.first().filter(|it| !is_live(it.1)) {
                self.let_go(best, fill);
            }
        }
    }

    /// Those from the offer `first` on, best first.
    pub fn harmless_from(&self, first: Ranked) -> impl Iterator<Item = (Ranked, FillId)> {
        self.harmless.range((first, FillId::FIRST)..).inspect(|_| step()).copied()
    }

    pub fn set_harmless(&mut self, fill: FillId, is_harmless: bool) {
        for offer in self.each.get(&fill).into_iter().flat_map(|tie| &tie.offers) {
            match is_harmless {
                true => self.harmless.insert((*offer, fill)),
                false => self.harmless.remove(&(*offer, fill)),
            };
        }
    }
}
