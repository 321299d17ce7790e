//! A trader with nothing to spare spends what it has bought, the moment that it has the answer.

use super::scene::{OUT_OF_REACH, Scene, order};
use crate::log::{Event, now_ms};
use crate::signing::Signer;
use crate::wire::{Action, Limit, Query, Reading, Record, Side, Tif};
use rand::Rng;
use std::{thread::sleep, time::Duration};

const REST: Duration = Duration::from_millis(100);

impl Scene<'_> {
    /// Buys and spends, again and again. Nobody else pays `flipper`.
    pub fn keep_flipping(mut self, flipper: &Signer, until_ms: u64) {
        while now_ms() < until_ms {
            self.flip(flipper);
            sleep(REST);
        }
    }

    fn flip(&mut self, flipper: &Signer) -> Option<()> {
        let (patron, genesis) = (self.trader(), self.brokers.genesis());
        let (wanted, claim) = self.wares(patron)?;
        let got = |lots| Limit { side: wanted.side.opposite(), lots, ..wanted };
        let (pays, gets) = (self.payer(wanted), self.payer(got(1)));
        let pay = |from: &Signer, to: &Signer, group, amount| {
            self.brokers.sign(from.key, from, group, Action::Transfer { to: to.key, amount })
        };
        let Reading::Balances(held) =
            self.brokers.read(gets, Query::Balances(vec![flipper.key])).ok()?
        else {
            return None;
        };
        if held[0].free > 0 {
            self.brokers.post(&pay(flipper, patron, gets, held[0].free))?;
        }
        self.brokers.post(&pay(patron, flipper, pays, genesis.cost(wanted) as u64))?;
        let Record::Completed { filled: filled @ 1.., .. } = self.act(flipper, claim)? else {
            return None;
        };
        // A sweep that fills is whole, though its answer counts every leg.
        let proceeds = got(filled.min(wanted.lots));
        let spend = match rand::random() {
            true => pay(flipper, patron, gets, genesis.cost(proceeds) as u64),
            false => self.sign(flipper, Action::Place(order(proceeds, Tif::Gtc))),
        };
        self.brokers.log.write(&Event::Covered(spend.id));
        std::thread::scope(|threads| {
            threads.spawn(|| self.look(flipper, gets));
            self.brokers.post(&spend);
        });
        self.act(flipper, Action::Cancel { order: spend.id }).map(drop)
    }

    /// Rests an offer, and gives a take, a sweep or an ioc for it. An ioc buys, so its price does not change what it gets.
    fn wares(&mut self, maker: &Signer) -> Option<(Limit, Action)> {
        let by_book = self.rng.random_bool(0.3);
        let behind = if by_book { 0..1 } else { OUT_OF_REACH };
        let limit = self.limit(behind);
        let limit = if by_book { Limit { side: Side::Sell, ..limit } } else { limit };
        let offer = self.place(maker, order(limit, Tif::Gtc))?;
        let wanted = offer.against(limit.lots);
        let claim = match (by_book, self.rng.random()) {
            (true, _) => Action::Place(order(wanted, Tif::Ioc)),
            (false, true) => offer.take(limit.lots),
            (false, false) => Action::Sweep { legs: vec![(wanted, vec![offer.id])], fee: None },
        };
        Some((wanted, claim))
    }
}
