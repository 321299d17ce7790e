//! What an input is, for all that queues, limits or sheds it.
//!
//! A class follows from the input's own bytes, so every peer on its way gives it the same one. A
//! request has the highest class of its actions, so no order gains by travelling with a cancel.

use crate::{Action, Input, Request, TimeInForce};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Cancels and bars. Only these may pass their owner's earlier orders, since they then bar their
    /// own (O5). A cancel-all would leave those orders to rest.
    Cancel,
    /// Any other action that [is protective](Action::is_protective).
    Safeguard,
    /// It starts something that cannot fill at once: a post-only order, a transfer or a grant.
    Passive,
    /// A gtc order, which fills at once if it crosses.
    Limit,
    /// An order that [can only take](Action::only_takes).
    Taker,
    /// A seal, which hides what it holds.
    Sealed,
    /// A read or a match.
    Question,
    /// The word of members, or of another group.
    Internal,
}

impl Class {
    /// Whether load refuses it last.
    pub fn is_protective(self) -> bool {
        matches!(self, Class::Cancel | Class::Safeguard)
    }

    /// Whether it starts something new. What ends an order, a key or a fill does not.
    pub fn starts_business(self) -> bool {
        matches!(self, Class::Passive | Class::Limit | Class::Taker | Class::Sealed)
    }

    /// Whether it has a seal once it leaves its broker.
    pub fn travels_sealed(self) -> bool {
        matches!(self, Class::Taker | Class::Sealed)
    }
}

impl Action {
    fn class(&self) -> Class {
        match self {
            Action::Cancel { .. } | Action::CancelNamed { .. } => Class::Cancel,
            Action::Place(order) if order.tif == TimeInForce::Gtc => Class::Limit,
            _ if self.only_takes() => Class::Taker,
            _ if self.is_bar() => Class::Cancel,
            _ if self.is_protective() => Class::Safeguard,
            _ => Class::Passive,
        }
    }
}

impl Request {
    pub fn class(&self) -> Class {
        self.actions.iter().map(|(_, action)| action.class()).max().unwrap_or(Class::Cancel)
    }
}

impl Input {
    pub fn class(&self) -> Class {
        match self {
            Input::Request { request, .. } => request.request.class(),
            Input::Sealed { .. } => Class::Sealed,
            Input::Read(_) | Input::Match(_) => Class::Question,
            Input::Stream(_)
            | Input::Word(_)
            | Input::Approval(_)
            | Input::Membership(_)
            | Input::Unsealing(_)
            | Input::Revise
            | Input::Signer(_) => Class::Internal,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ActionId, GroupId, Limit, MarketId, Order, Side, fixture};

    #[test]
    fn a_request_has_the_highest_class_of_its_actions() {
        let (owner, group, market) = (fixture::trader_key(0).public(), GroupId(0), MarketId(0));
        let order = ActionId::new(group, 1, &owner, 9);
        let limit = Limit { market, side: Side::Buy, price: 1, lots: 1 };
        let place = |tif| Action::Place(Order::new(limit, tif));
        let ascending = [
            (Action::Cancel { order }, Class::Cancel),
            (Action::bar(order), Class::Cancel),
            (Action::Reduce { order, market, lots: 1 }, Class::Safeguard),
            (Action::CancelAll { market: None }, Class::Safeguard),
            (Action::Transfer { to: owner, amount: 1 }, Class::Passive),
            (place(TimeInForce::PostOnly), Class::Passive),
            (place(TimeInForce::Gtc), Class::Limit),
            (place(TimeInForce::Ioc), Class::Taker),
            (Action::Take { limit, offer: order, fee: None }, Class::Taker),
        ];
        for (at, (action, class)) in ascending.iter().enumerate() {
            for (lower, _) in &ascending[..=at] {
                let actions = vec![(1, action.clone()), (2, lower.clone())];
                let request = Request::new(owner, group, 1, actions);
                assert_eq!(request.class(), *class, "{action:?} with {lower:?}");
                assert_eq!(class.is_protective(), request.is_protective());
            }
        }
    }
}
