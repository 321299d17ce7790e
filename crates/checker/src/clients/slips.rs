//! What traders do by mistake or after a crash: they sign again, and they edit or pay in ways that must be refused.

use super::pen::Form;
use super::scene::{Scene, order};
use crate::log::now_ms;
use crate::request::Extra;
use crate::wire::{Action, Bytes, Fee, Limit, Order, Tif};
use rand::Rng;
use std::{thread::sleep, time::Duration};

impl Scene<'_> {
    /// An action is signed three times under one client id, twice of them at once. Then another action uses that id.
    /// One in eight is signed once more at `until_ms`, after all the faults.
    pub fn retry(&mut self, until_ms: u64) {
        let (trader, to, limit) = (self.trader(), self.trader().key, self.limit(-3..3));
        let pay = |amount| Action::Transfer { to, amount };
        let action = match self.rng.random_range(0..3) {
            0 => pay(5),
            1 => Action::Place(order(limit, Tif::Ioc)),
            _ => Action::Place(order(limit, Tif::Gtc)),
        };
        let (brokers, group) = (self.brokers, self.payer(limit));
        let name = Extra::ClientId(format!("{:x}", self.rng.random::<u128>()));
        let sign =
            |action| brokers.sign_as(trader.key, trader, group, action, Form::with(name.clone()));
        self.post_all(&[sign(action.clone()), sign(action.clone())]);
        self.nap(8000);
        brokers.post(&sign(action.clone()));
        brokers.post(&sign(pay(6)));
        if self.rng.random_ratio(1, 8) {
            sleep(Duration::from_millis(until_ms.saturating_sub(now_ms())));
            brokers.post(&sign(action));
        }
    }

    /// An offer that is partly filled is edited while it is taken. Most of these edits must be refused.
    pub fn edit(&mut self) {
        let Some((maker, offer)) = self.distant_offer() else { return };
        let taker = self.trader();
        self.act(taker, offer.take(1));
        let moved = Limit { price: offer.limit.price + 1, ..offer.limit };
        let crossing = self.limit_in(moved.market, moved.side, -20..-19);
        let new = match self.rng.random_range(0..7) {
            0 => order(moved, Tif::Fok),
            1 => order(Limit { lots: 1 << 40, ..moved }, Tif::Gtc),
            2 => order(Limit { lots: 1, ..moved }, Tif::Gtc),
            3 => order(crossing, Tif::PostOnly),
            4 => order(moved, Tif::Ioc),
            _ => order(moved, Tif::Gtc),
        };
        let form =
            if self.rng.random_bool(0.2) { Form::with(Extra::FullSize) } else { Form::fresh() };
        let new =
            self.sign_as(maker, Action::Place(Order { replaces: Some(offer.id), ..new }), form);
        self.post_all(&[self.sign(taker, offer.take(1)), new]);
    }

    /// A transfer and a fee go to an account that nobody can hold.
    pub fn pay_nobody(&mut self) {
        let (trader, limit) = (self.trader(), self.limit(-5..-4));
        let mut guesses = std::iter::repeat_with(|| Bytes(self.rng.random()));
        let to = guesses.find(|key| !crate::signing::is_usable(*key)).expect("it is endless");
        let transfer = Action::Transfer { to, amount: 9 };
        let fee = Some(Fee { to, ppm: 50_000 });
        self.post_all(&[
            self.brokers.sign(trader.key, trader, self.payer(limit), transfer),
            self.sign(trader, Action::Place(Order { fee, ..order(limit, Tif::Ioc) })),
        ]);
    }
}
