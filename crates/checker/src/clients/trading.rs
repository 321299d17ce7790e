//! Ordinary trading. Each scene is a few actions that try to break one promise.

use super::scene::{OUT_OF_REACH, Offer, Scene, order};
use super::{Brokers, together};
use crate::log::now_ms;
use crate::signing::Signer;
use crate::wire::{Action, Fee, Limit, Order, Query, Tif};
use rand::{Rng, seq::IndexedRandom};
use std::{thread::sleep, time::Duration};

impl<'a> Scene<'a> {
    /// Plays a random scene.
    pub fn play(mut self) {
        if self.rng.random_bool(0.06) {
            return self.haunt();
        }
        match self.rng.random_range(0..100) {
            0..25 => self.quote(),
            25..45 => self.cross(),
            45..53 => self.race(),
            53..63 => self.sweep(),
            63..71 => self.spend_twice(),
            71..79 => self.resend(),
            79..84 => self.overtake(),
            84..92 => self.claim_stale(),
            92..96 => self.replace(),
            _ => self.use_trading_key(),
        }
    }

    fn fee(&mut self) -> Option<Fee> {
        self.rng
            .random_bool(0.3)
            .then(|| Fee { to: self.trader().key, ppm: self.rng.random_range(1..50_000) })
    }

    /// An offer too far from the middle for anything but a named claim.
    pub fn distant_offer(&mut self) -> Option<(&'a Signer, Offer)> {
        let (maker, limit) = (self.trader(), self.limit(200..300));
        let offer = self.place(maker, order(limit, Tif::Gtc))?;
        self.left.lock().unwrap().push(offer);
        Some((maker, offer))
    }

    /// Leaves an offer to expire. Most quotes that have an expiry are filled or cancelled before it.
    pub fn let_lapse(mut self) {
        let (maker, limit) = (self.trader(), self.limit(OUT_OF_REACH));
        let expires_at = Some(now_ms() + self.rng.random_range(500..1500));
        self.place(maker, Order { expires_at, ..order(limit, Tif::Gtc) });
    }

    fn quote(&mut self) {
        let (maker, limit) = (self.trader(), self.limit(-1..5));
        let tif = if self.rng.random_bool(0.1) { Tif::PostOnly } else { Tif::Gtc };
        let expires_at =
            self.rng.random_bool(0.2).then(|| now_ms() + self.rng.random_range(100..3000));
        let fee = self.fee();
        let Some(offer) = self.place(maker, Order { expires_at, fee, ..order(limit, tif) }) else {
            return;
        };
        let _ = self.brokers.read(offer.id.group, Query::Fate(offer.id));
        if self.rng.random_bool(0.3) {
            let lots = self.rng.random_range(0..=limit.lots);
            self.act(maker, Action::Reduce { order: offer.id, market: limit.market, lots });
        }
        if self.rng.random_bool(0.7) {
            self.nap(3000);
            self.act(maker, Action::Cancel { order: offer.id });
        }
    }

    fn cross(&mut self) {
        let (taker, limit, fee) = (self.trader(), self.limit(-5..0), self.fee());
        let tif = [Tif::Ioc, Tif::Ioc, Tif::Fok, Tif::Gtc][self.rng.random_range(0..4)];
        self.act(taker, Action::Place(Order { fee, ..order(limit, tif) }));
        let sides = [limit.side, limit.side.opposite()];
        together(&sides, 2, |&side| self.look(taker, self.payer(Limit { side, ..limit })));
    }

    /// Many takers want more than one offer has, and its owner may reduce or cancel it among them.
    fn race(&mut self) {
        let Some((maker, offer)) = self.distant_offer() else { return };
        let takers = if self.rng.random_bool(0.05) { 100 } else { 12 };
        let mut actions = Vec::new();
        for _ in 0..takers {
            let (taker, lots) = (self.trader(), self.rng.random_range(1..3));
            actions.push(self.sign(taker, offer.take(lots)));
        }
        if self.rng.random() {
            actions.push(self.sign(maker, Action::Cancel { order: offer.id }));
        }
        if self.rng.random() {
            let lots = self.rng.random_range(1..=offer.limit.lots);
            actions.push(
                self.sign(
                    maker,
                    Action::Reduce { order: offer.id, market: offer.limit.market, lots },
                ),
            );
        }
        let (brokers, lag) = (self.brokers, Duration::from_millis(self.rng.random_range(0..80)));
        together(&actions, actions.len(), |signed| {
            if signed.id.group == offer.id.group {
                sleep(lag);
            }
            brokers.post(signed);
        });
    }

    /// Two sweeps want the same offers in opposite orders, while takers and a cancel eat at them.
    fn sweep(&mut self) {
        let offers: Vec<_> =
            (0..self.rng.random_range(2..5)).filter_map(|_| self.distant_offer()).collect();
        let Some(&(maker, first)) = offers.first() else { return };
        let mut legs: Vec<_> =
            offers.iter().map(|(_, it)| (it.against(it.limit.lots), vec![it.id])).collect();
        if self.rng.random_bool(0.2) {
            legs.push((Limit { lots: 1, ..self.limit(-5..-4) }, Vec::new()));
        }
        let mut actions = Vec::new();
        for _ in 0..2 {
            let (trader, fee) = (self.trader(), self.fee());
            actions.push(self.sign(trader, Action::Sweep { legs: legs.clone(), fee }));
            legs.reverse();
        }
        match self.rng.random_range(0..4) {
            0 => actions.push(self.sign(maker, Action::Cancel { order: first.id })),
            1 => actions.extend((0..4).map(|_| {
                let taker = self.trader();
                self.sign(taker, first.take(1))
            })),
            _ => {}
        }
        let (brokers, groups) = (self.brokers, &self.cast.groups);
        std::thread::scope(|threads| {
            threads.spawn(|| (0..3).for_each(|_| brokers.read_all(maker.key, groups)));
            self.post_all(&actions);
        });
    }

    /// A pauper gets the price of one take, and spends it four ways at once.
    fn spend_twice(&mut self) {
        let Some((patron, offer)) = self.distant_offer() else { return };
        let pauper = self.cast.paupers.choose(&mut self.rng).expect("there are paupers");
        let limit = offer.against(1);
        let (group, amount) = (self.payer(limit), self.brokers.genesis().cost(limit) as u64);
        let give = |from: &Signer, to| {
            self.brokers.sign(from.key, from, group, Action::Transfer { to, amount })
        };
        self.brokers.post(&give(patron, pauper.key));
        let rest = self.sign(pauper, Action::Place(order(limit, Tif::Gtc)));
        let rested = rest.id;
        self.post_all(&[
            self.sign(pauper, offer.take(1)),
            self.sign(pauper, offer.take(1)),
            give(pauper, patron.key),
            rest,
        ]);
        self.look(pauper, group);
        self.act(pauper, Action::Cancel { order: rested });
    }

    /// The same signed bytes go through three brokers at once, and again later.
    fn resend(&mut self) {
        let (trader, to, limit) = (self.trader(), self.trader().key, self.limit(-3..3));
        let signed = match self.rng.random() {
            true => self.sign(trader, Action::Place(order(limit, Tif::Gtc))),
            false => self.brokers.sign(
                trader.key,
                trader,
                self.payer(limit),
                Action::Transfer { to, amount: 7 },
            ),
        };
        let brokers = self.brokers;
        together(&[(); 3], 3, |()| drop(brokers.post(&signed)));
        self.nap(8000);
        brokers.post(&signed);
    }

    /// A cancel is answered before its order is even sent.
    fn overtake(&mut self) {
        let (trader, limit) = (self.trader(), self.limit(-5..-3));
        let late = self.sign(trader, Action::Place(order(limit, Tif::Gtc)));
        self.act(trader, Action::Cancel { order: late.id });
        self.brokers.post(&late);
    }

    fn claim_stale(&mut self) {
        let offer = self.left.lock().unwrap().choose(&mut self.rng).copied();
        let taker = self.trader();
        if let Some(offer) = offer {
            self.act(taker, offer.take(2));
        }
    }

    /// An offer is taken or cancelled. Late claims then chase it, among repeats of the claim that had it.
    fn haunt(&mut self) {
        let Some((maker, offer)) = self.distant_offer() else { return };
        let Some((_, other)) = self.distant_offer() else { return };
        let claim = |scene: &mut Self, lots| {
            let action = match scene.rng.random_range(0..4) {
                0 => {
                    let legs = [(offer, lots), (other, 1)];
                    let legs = legs.map(|(it, lots)| (it.against(lots), vec![it.id])).into();
                    Action::Sweep { legs, fee: None }
                }
                _ => offer.take(lots),
            };
            let taker = scene.trader();
            scene.sign(taker, action)
        };
        // The older claim goes second, so the last to be served does not have the latest admit-by time.
        let older = claim(self, 1);
        sleep(Duration::from_millis(2));
        let lots = self.rng.random_range(1..=offer.limit.lots);
        let winners = [claim(self, lots), older];
        let repeat =
            |brokers: &Brokers| winners.iter().for_each(|it| drop(brokers.post_as(it, true)));
        repeat(self.brokers);
        self.act(maker, Action::Cancel { order: offer.id });
        for _ in 0..3 {
            self.nap(800);
            let late = claim(self, 1);
            self.brokers.post_as(&late, true);
            if self.rng.random_bool(0.3) {
                self.brokers.post(&late);
            }
        }
        repeat(self.brokers);
    }

    /// An offer is replaced while someone takes it.
    fn replace(&mut self) {
        let Some((maker, offer)) = self.distant_offer() else { return };
        let (taker, limit) = (self.trader(), Limit { price: offer.limit.price + 1, ..offer.limit });
        let new = Order { replaces: Some(offer.id), ..order(limit, Tif::Gtc) };
        self.post_all(&[self.sign(taker, offer.take(1)), self.sign(maker, Action::Place(new))]);
    }

    /// A granted key places an order and tries to transfer. A stranger's key tries to place one.
    fn use_trading_key(&mut self) {
        let (owner, limit) = (self.trader(), self.limit(0..5));
        let (group, agent, stranger) =
            (self.payer(limit), &self.cast.paupers[0], &self.cast.paupers[1]);
        let by = |signer, action| self.brokers.sign(owner.key, signer, group, action);
        self.brokers.post(&by(owner, Action::GrantKey { key: agent.key }));
        let place = Action::Place(order(limit, Tif::Gtc));
        let theft = Action::Transfer { to: agent.key, amount: 1 };
        self.post_all(&[by(agent, place.clone()), by(agent, theft), by(stranger, place)]);
    }
}
