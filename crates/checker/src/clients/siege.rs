//! Sweeps that cannot fill tie up the only offer of a quiet market, and an ioc then tries to get it.

use super::scene::{Scene, order};
use super::{Signed, together};
use crate::log::{Event, now_ms};
use crate::wire::{Action, Bytes, Id, Limit, Side, Tif};
use rand::seq::{IndexedRandom, SliceRandom};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

/// Sweeps under way at once.
const WIDTH: usize = 6;
/// How long they go on before the ioc is sent.
const HEAD_START: Duration = Duration::from_millis(900);
/// Lets the raiders' abort budgets drain.
const REST: Duration = Duration::from_secs(5);

impl Scene<'_> {
    /// Lays one siege after another to the quiet market, if there is one.
    pub fn besiege(mut self, until_ms: u64) {
        let Some(market) = self.cast.quiet else { return };
        while now_ms() < until_ms {
            let limit = Limit { market, side: Side::Sell, price: 1000, lots: 1 };
            self.siege(limit);
            self.cross_at_rest(limit);
        }
    }

    /// A bid and an ask arrive at once. Nobody else trades here, so if a fault lets both rest, only their book clears them.
    fn cross_at_rest(&self, ask: Limit) {
        let limits = [ask, Limit { side: Side::Buy, ..ask }];
        let pair = self.cast.traders.iter().zip(limits);
        let (traders, orders): (Vec<_>, Vec<_>) = pair
            .map(|(trader, limit)| {
                (trader, self.sign(trader, Action::Place(order(limit, Tif::Gtc))))
            })
            .unzip();
        self.post_all(&orders);
        sleep(REST);
        if matches!(self.brokers.middle(ask.market), Ok(Some(_))) {
            sleep(Duration::from_secs(6));
        }
        for (trader, order) in traders.into_iter().zip(orders) {
            self.act(trader, Action::Cancel { order: order.id });
        }
    }

    fn siege(&mut self, limit: Limit) {
        let (maker, taker) = (&self.cast.traders[0], &self.cast.traders[1]);
        let Some(offer) = self.place(maker, order(limit, Tif::Gtc)) else { return };
        let (over, scene) = (&AtomicBool::new(false), &*self);
        let raid = || -> Signed {
            let raider = scene.cast.raiders.choose(&mut rand::rng()).expect("there are raiders");
            let mut legs = vec![(offer.against(1), vec![offer.id]), scene.hopeless_leg(offer.id)];
            // Sweeps of one home wait in line there (C8), so these have two.
            legs.shuffle(&mut rand::rng());
            scene.sign(raider, Action::Sweep { legs, fee: None })
        };
        scope(|threads| {
            threads.spawn(|| {
                together(&[(); WIDTH], WIDTH, |()| {
                    while !over.load(Relaxed) {
                        scene.brokers.post(&raid());
                    }
                })
            });
            sleep(HEAD_START);
            let ioc = scene.sign(taker, Action::Place(order(offer.against(1), Tif::Ioc)));
            scene.brokers.log.write(&Event::Siege { offer: offer.id, ioc: ioc.id });
            scene.brokers.post(&ioc);
            over.store(true, Relaxed);
        });
        // Claims are fetched for offers that traded, and the next siege needs an empty book.
        self.act(taker, offer.take(1));
        self.act(maker, Action::Cancel { order: offer.id });
    }

    /// A leg between two other groups, for an offer that never existed. Each is new, so that no home knows it.
    fn hopeless_leg(&self, like: Id) -> (Limit, Vec<Id>) {
        let market = 1;
        let group = self.brokers.genesis().payer(market, Side::Sell);
        (
            Limit { market, side: Side::Buy, price: 1, lots: 1 },
            vec![Id { group, tag: Bytes(rand::random()), ..like }],
        )
    }
}
