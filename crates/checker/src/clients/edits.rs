//! Market makers move their quotes by edits, some of which take.

use super::pen::Form;
use super::scene::{Offer, Scene, order};
use crate::request::Extra;
use crate::signing::Signer;
use crate::wire::{Action, Limit, Order, Record, Tif};
use rand::Rng;

const MOVES: usize = 3;

impl<'a> Scene<'a> {
    /// A quote near the middle moves a few times, and at times across it.
    pub fn requote(mut self) {
        let (maker, first) = (self.trader(), self.limit(0..5));
        let quote =
            self.sign_as(maker, Action::Place(order(first, Tif::Gtc)), Form::with(Extra::Quote));
        let Some(Record::Escrowed { mut id, .. } | Record::Completed { mut id, resting: 1.., .. }) =
            self.brokers.post(&quote)
        else {
            return;
        };
        for _ in 0..MOVES {
            let limit = self.limit_in(first.market, first.side, -3..5);
            let tif = if self.rng.random_bool(0.2) { Tif::PostOnly } else { Tif::Gtc };
            let Some(moved) = self.place(maker, Order { replaces: Some(id), ..order(limit, tif) })
            else {
                break;
            };
            id = moved.id;
        }
        self.act(maker, Action::Cancel { order: id });
    }

    /// An edit crosses to the only offer of its side. While it waits, an ioc and a cancel go for that offer too.
    pub fn chase(&mut self, limit: Limit) {
        let traders: Vec<&'a Signer> = self.cast.traders.iter().cycle().take(3).collect();
        let (maker, editor, rival) = (traders[0], traders[1], traders[2]);
        let Some(offer) = self.place(maker, order(Limit { lots: 4, ..limit }, Tif::Gtc)) else {
            return;
        };
        let far =
            if limit.side == crate::wire::Side::Sell { limit.price / 2 } else { limit.price * 2 };
        let old: Option<Offer> =
            self.place(editor, order(Limit { price: far, ..offer.against(3) }, Tif::Gtc));
        let cancel = |owner, order| self.sign(owner, Action::Cancel { order });
        let edit = Order { replaces: old.map(|it| it.id), ..order(offer.against(3), Tif::Gtc) };
        let edit = self.sign(editor, Action::Place(edit));
        let rivals = [
            self.sign(rival, Action::Place(order(offer.against(2), Tif::Ioc))),
            cancel(maker, offer.id),
        ];
        let ends = Vec::from_iter([Some(edit.id), old.map(|it| it.id)].into_iter().flatten());
        std::thread::scope(|threads| {
            let brokers = self.brokers;
            threads.spawn(move || brokers.post(&edit));
            self.nap(20);
            self.post_all(&rivals);
        });
        ends.into_iter().for_each(|order| drop(self.act(editor, Action::Cancel { order })));
    }
}
