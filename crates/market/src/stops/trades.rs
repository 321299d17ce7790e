//! What stopped orders have still traded. Each trade is kept once, however many stops will list it (O8).

use crate::accounts::AccountNo;
use crate::stops::{Placed, Purge};
use crate::tables::Mark;
use harbourline_types::limits::MAX_FINISHED;
use harbourline_types::{Finished, MarketId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traded {
    pub finished: Finished,
    /// Its fill's record.
    pub at: Mark,
    pub placed: Placed,
    pub markets: Vec<MarketId>,
}

impl Traded {
    pub fn is_for(&self, purge: &Purge) -> bool {
        purge.began <= self.at && purge.covers(self.placed, |market| self.markets.contains(&market))
    }
}

/// Each owner's, oldest first. No list is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trades(BTreeMap<AccountNo, Vec<Traded>>);

impl Trades {
    pub fn push(&mut self, owner: AccountNo, traded: Traded) {
        self.0.entry(owner).or_default().push(traded);
    }

    /// Those that came after `purge` began.
    pub fn since(&self, owner: AccountNo, purge: &Purge) -> &[Traded] {
        let own = self.0.get(&owner).map_or(&[][..], Vec::as_slice);
        &own[own.partition_point(|it| it.at < purge.began)..]
    }

    /// Adds to the list of `purge` what its orders have traded.
    pub fn list(&self, owner: AccountNo, purge: &mut Purge) {
        for traded in self.since(owner, purge) {
            if purge.finished.len() < MAX_FINISHED && traded.is_for(purge) {
                let Finished { fill, order, lots } = traded.finished;
                purge.finished.entry((fill, order)).or_insert(lots);
            }
        }
    }

    /// Drops what `purge` has listed, and none of the owner's `others` will.
    pub fn release(&mut self, owner: AccountNo, purge: &Purge, others: &[Purge]) {
        let later = self.since(owner, purge).len();
        let Entry::Occupied(mut own) = self.0.entry(owner) else { return };
        let is_over =
            |it: &mut Traded| it.is_for(purge) && !others.iter().any(|other| it.is_for(other));
        let first = own.get().len() - later;
        own.get_mut().extract_if(first.., is_over).for_each(drop);
        if own.get().is_empty() {
            own.remove();
        }
    }
}
