//! Limit orders and takes as they arrive (O2, O3).

use crate::accounts::stops::Serial;
use crate::actions::Verdict;
use crate::exchange::Exchange;
use crate::money;
use harbourline_types::{
    ActionId, Atoms, Fee, Height, Limit, Order, Output, Party, PublicKey, Reason, TimeInForce,
};
use serde::{Deserialize, Serialize};

/// What the request says of how to place an order.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Manner {
    pub serial: Serial,
    /// The trading key that signed it, if any.
    pub signer: Option<PublicKey>,
    /// The height that it cites.
    pub seen: Height,
    /// Whether its size includes what the order that it replaces has filled (O3).
    pub counts_fills: bool,
    /// Whether its size was read from that order, so that it may undo no reduction (O17).
    pub keeps_size: bool,
    /// Whether its receipt may answer it (D9).
    pub is_quote: bool,
}

impl Exchange {
    /// Checks a limit that this group would pay for, and returns its escrow.
    fn escrow_for(&mut self, limit: &Limit, fee: &Option<Fee>) -> Result<Atoms, Reason> {
        money::check(&self.cx.genesis, limit, fee.as_ref())?;
        if self.cx.payer_of(limit) != self.cx.group {
            return Err(Reason::WrongGroup);
        }
        self.cx.check_open(limit.market)?;
        self.check_fee_payee(fee.as_ref())?;
        Ok(money::escrow(&self.cx.genesis, limit, fee.as_ref()))
    }

    pub(super) fn place(
        &mut self,
        party: Party,
        order: &Order,
        manner: Manner,
        out: &mut Output,
    ) -> Verdict {
        let amount = self.escrow_for(&order.limit, &order.fee)?;
        self.check_expiry(order)?;
        self.place_in_book(party, (order, None), (amount, manner), out)
    }

    pub(crate) fn check_expiry(&self, order: &Order) -> Verdict {
        let has_expired = order.expires_at.is_some_and(|time| time <= self.cx.now);
        if has_expired { Err(Reason::Expired) } else { Ok(()) }
    }

    pub(crate) fn take(
        &mut self,
        party: Party,
        (limit, offer, fee): (&Limit, &ActionId, &Option<Fee>),
        (serial, signer): (Serial, Option<PublicKey>),
        out: &mut Output,
    ) -> Verdict {
        let amount = self.escrow_for(limit, fee)?;
        if offer.group != self.cx.half(limit.market).1 {
            return Err(Reason::WrongOffer);
        }
        let order = Order { fee: *fee, ..Order::new(*limit, TimeInForce::Ioc) };
        let manner = Manner { serial, signer, ..Manner::default() };
        self.place_in_book(party, (&order, Some(*offer)), (amount, manner), out)
    }
}
