//! What every scene has at hand.

use super::pen::Form;
use super::{Brokers, Cast, Signed, together};
use crate::signing::Signer;
use crate::wire::{Action, Id, Limit, Order, Query, Record, Side, Tif};
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{ops::Range, sync::Mutex, thread::sleep, time::Duration};

/// Ticks behind the middle, further than any book claim reaches.
pub const OUT_OF_REACH: Range<i64> = 400..500;

/// An offer whose receipt came back.
#[derive(Clone, Copy)]
pub struct Offer {
    pub id: Id,
    pub limit: Limit,
}

/// One scene's view of the run.
pub struct Scene<'a> {
    pub brokers: &'a Brokers<'a>,
    pub cast: &'a Cast,
    /// Offers that were left resting, for stale claims and the last takes.
    pub left: &'a Mutex<Vec<Offer>>,
    pub rng: ChaCha8Rng,
}

pub fn order(limit: Limit, tif: Tif) -> Order {
    Order { limit, tif, expires_at: None, replaces: None, fee: None }
}

impl Offer {
    pub fn against(self, lots: u64) -> Limit {
        Limit { side: self.limit.side.opposite(), lots, ..self.limit }
    }

    pub fn take(self, lots: u64) -> Action {
        Action::Take { limit: self.against(lots), offer: self.id, fee: None }
    }
}

impl<'a> Scene<'a> {
    pub fn trader(&mut self) -> &'a Signer {
        self.cast.traders.choose(&mut self.rng).expect("there are traders")
    }

    /// A random limit this many ticks behind the middle; a negative distance crosses.
    pub fn limit(&mut self, behind: Range<i64>) -> Limit {
        let &(market, middle) = self.cast.markets.choose(&mut self.rng).expect("there are markets");
        let behind = self.rng.random_range(behind);
        let (side, step) =
            if self.rng.random() { (Side::Buy, -behind) } else { (Side::Sell, behind) };
        let price = middle.checked_add_signed(step).unwrap_or(1).max(1);
        Limit { market, side, price, lots: self.rng.random_range(1..12) }
    }

    /// The same in a given market and side.
    pub fn limit_in(&mut self, market: u64, side: Side, behind: Range<i64>) -> Limit {
        let mut limits = std::iter::repeat_with(|| self.limit(behind.clone()));
        limits.find(|it| (it.market, it.side) == (market, side)).expect("it is endless")
    }

    pub fn nap(&mut self, up_to_ms: u64) {
        sleep(Duration::from_millis(self.rng.random_range(0..up_to_ms)));
    }

    pub fn look(&self, trader: &Signer, group: u16) {
        let _ = self.brokers.read(group, Query::Balances(vec![trader.key]));
    }

    pub fn payer(&self, limit: Limit) -> u16 {
        self.brokers.genesis().payer(limit.market, limit.side)
    }

    /// Signs an action that implies its group.
    pub fn sign(&self, trader: &Signer, action: Action) -> Signed {
        self.sign_as(trader, action, Form::fresh())
    }

    pub fn sign_as(&self, trader: &Signer, action: Action, form: Form) -> Signed {
        let group = match &action {
            Action::Place(Order { limit, .. }) | Action::Take { limit, .. } => self.payer(*limit),
            Action::Sweep { legs, .. } => self.payer(legs[0].0),
            Action::Cancel { order } | Action::Reduce { order, .. } => order.group,
            other => unreachable!("{other:?} implies no group"),
        };
        self.brokers.sign_as(trader.key, trader, group, action, form)
    }

    pub fn act(&self, trader: &Signer, action: Action) -> Option<Record> {
        self.brokers.post(&self.sign(trader, action))
    }

    pub fn place(&self, trader: &Signer, order: Order) -> Option<Offer> {
        match self.act(trader, Action::Place(order))? {
            Record::Escrowed { id, .. } | Record::Completed { id, resting: 1.., .. } => {
                Some(Offer { id, limit: order.limit })
            }
            _ => None,
        }
    }

    pub fn post_all(&self, actions: &[Signed]) {
        together(actions, actions.len(), |signed| drop(self.brokers.post(signed)));
    }
}
