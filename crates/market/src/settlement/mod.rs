//! Moves this group's asset for the trades of a fill that has its certificate (F5, F7).

mod tally;

use crate::accounts::{AccountNo, Accounts};
use crate::context::Context;
use crate::feeds::tape::Tape;
use crate::money;
use crate::offers::Offers;
use crate::sweeps::Staked;
use harbourline_types::{
    ActionId, Atoms, Fee, FillId, Filled, GroupId, Limit, Open, Party, Record, Trade,
};
use std::collections::BTreeMap;

/// All that a fill's settlement may change: balances, the size of the orders that pay, and the tape.
pub struct Settlement<'a> {
    pub cx: &'a Context,
    pub accounts: &'a mut Accounts,
    pub offers: &'a mut Offers,
    pub sweeps: &'a mut Staked,
    pub tape: &'a mut Tape,
}

impl Settlement<'_> {
    /// Pays for the trades `with` one group, and gives the records of their fees.
    pub fn pay(
        &mut self,
        with: GroupId,
        open: &Open,
        filled: &Filled,
    ) -> impl Iterator<Item = Record> + use<> {
        let (fill, mut fees) = (filled.terms.fill, BTreeMap::new());
        for trade in &filled.terms.trades {
            if let Some((payer, fee, amount)) = self.pay_for(fill, trade) {
                fees.entry(payer.order).or_insert((payer.owner, fee.to, 0)).2 += amount;
            }
        }
        self.tally(with, open, filled);
        fees.into_iter().map(move |(order, (from, to, amount))| Record::FeePaid {
            fill,
            order,
            from,
            to,
            amount,
        })
    }

    /// Moves this group's asset for one trade. Returns the fee that was paid, if any.
    fn pay_for(&mut self, fill: FillId, trade: &Trade) -> Option<(Party, Fee, Atoms)> {
        let (payer, payee, side) = match self.cx.half(trade.market).0 {
            side if side == trade.side => (trade.claimant, trade.offer, side),
            side => (trade.offer, trade.claimant, side),
        };
        let (owner, before, fee) = self.use_up(&payer.order, (fill, trade));
        let escrow =
            |lots| money::escrow(&self.cx.genesis, &Limit { lots, ..before }, fee.as_ref());
        self.accounts.unlock(owner, escrow(before.lots) - escrow(before.lots - trade.lots));
        let paid = self.cx.market(trade.market).cost(side, trade.price, trade.lots);
        let paid = paid.expect("a trade costs no more than its escrow");
        let payee = self.accounts.enter(&payee.owner);
        self.accounts.pay(owner, payee, paid);
        let amount = money::fee_on(paid, fee.as_ref());
        let fee = fee.filter(|_| amount > 0)?;
        let broker = self.accounts.enter(&fee.to);
        self.accounts.pay(owner, broker, amount);
        Some((payer, fee, amount))
    }

    /// Takes a trade's lots off the order that pays. Returns what its escrow stood for before.
    fn use_up(
        &mut self,
        order: &ActionId,
        (fill, trade): (FillId, &Trade),
    ) -> (AccountNo, Limit, Option<Fee>) {
        if let Some(slot) = self.offers.slot_of(order) {
            self.tape.offer_traded(*order, &self.offers[slot], fill, trade);
            return self.offers.update(slot, |offer| {
                assert!(trade.lots <= offer.unreserved(), "fills never exceed an offer's size");
                let before = offer.limit(offer.remaining());
                offer.activity_mut().filled += trade.lots;
                (offer.owner, before, offer.activity().fee)
            });
        }
        self.sweeps.use_up(self.cx, order, trade)
    }
}
