//! Certified reads (R3), and the uncertified hints that a peer may take from its own copy.

use crate::state::Exchange;
use crate::tables::Key;
use harbourline_commit::Engine;
use harbourline_types::{
    Account, Action, ActionId, Balance, FillId, Holding, OpenOrder, Output, Query, Read, Reading,
    Record, Request, TimeInForce, limits::MAX_PAGE,
};
use serde::Serialize;

/// The sizes of a ledger's parts, for status pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    /// Accounts that have acted or been paid.
    pub accounts: u64,
    pub open_orders: u64,
    pub queued_claims: u64,
    /// Actions that are over, and whose fate is still known.
    pub remembered_actions: u64,
    pub open_fills: u64,
}

impl Exchange {
    /// Answers a read now. The answer is provisional if it leaves out fills that are `in_doubt`.
    pub(crate) fn read(&mut self, read: &Read, in_doubt: Vec<FillId>, out: &mut Output) {
        let is_too_long = matches!(&read.query, Query::Balances(all) | Query::Holdings(all) if all.len() > MAX_PAGE as usize);
        if read.id.group != self.group || is_too_long {
            return;
        }
        let reading = match &read.query {
            Query::Health => Reading::Health {
                open_fills: self.engine.open_fills() as u64,
                in_doubt: self.engine.in_doubt().into_iter().take(MAX_PAGE as usize).collect(),
                resting_offers: self.offers.len().into(),
            },
            Query::Balances(all) => {
                Reading::Balances(all.iter().map(|a| self.balance(a)).collect())
            }
            Query::Holdings(all) => {
                Reading::Holdings(all.iter().map(|a| self.holding(a)).collect())
            }
            Query::Fate(id) => Reading::Fate(self.fate(id)),
            Query::OpenOrders { owner, after, limit } => {
                Reading::OpenOrders(self.open_orders(owner, after.as_ref(), *limit))
            }
            Query::Book { market, after, levels } => self.read_book(*market, *after, *levels, out),
        };
        let (id, query) = (read.id, read.query.clone());
        out.push(match in_doubt.is_empty() {
            true => Record::Reading { id, query, reading },
            false => Record::Provisional { id, query, reading, in_doubt },
        });
    }

    fn open_orders(&self, owner: &Account, after: Option<&ActionId>, limit: u32) -> Vec<OpenOrder> {
        let Some(owner) = self.accounts.find(owner) else { return Vec::new() };
        let page =
            self.offers.owned(owner, after.map(Key::from)).take(limit.min(MAX_PAGE) as usize);
        page.map(|(_, slot, _)| self.offers[slot].view(self.group)).collect()
    }

    /// An account's holdings, as of the last commit.
    pub fn balance(&self, account: &Account) -> Balance {
        self.accounts.balance(account)
    }

    /// The same, with the account's tally (S4).
    pub fn holding(&self, account: &Account) -> Holding {
        self.accounts.holding(account)
    }

    /// The streams and fills of this group.
    pub fn engine(&self) -> &Engine {
        &self.engine
    }

    /// Whether `request` would probably go on to wait for another group.
    pub fn would_claim(&self, request: &Request) -> bool {
        request.actions.iter().any(|(_, action)| match action {
            Action::Place(order) => match order.tif {
                TimeInForce::Gtc | TimeInForce::PostOnly => self.crosses(&order.limit),
                TimeInForce::Ioc | TimeInForce::Fok => true,
            },
            other => matches!(other, Action::Take { .. } | Action::Sweep { .. }),
        })
    }

    /// Takes time in proportion to the fills in flight.
    pub fn counts(&self) -> Counts {
        Counts {
            accounts: self.accounts.len().into(),
            open_orders: self.offers.len().into(),
            queued_claims: self.core.holds.values().filter(|hold| hold.owes_grant).count() as u64,
            remembered_actions: self.memory.prompt.len() + self.memory.late.len(),
            open_fills: self.engine.open_fills() as u64,
        }
    }
}
