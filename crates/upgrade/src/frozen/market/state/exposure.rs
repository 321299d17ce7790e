//! What the undecided fills may change, by subject. It is worked out when wanted, and never stored.

use foldhash::HashMap;
use harbourline_types::{Account, ActionId, Atoms, FillId, Height, MAX_IN_DOUBT, MarketId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    Balance(Account),
    /// A fill will pay whoever holds the offers that it gets, and this group has yet to hear who.
    AnyBalance,
    Orders(Account),
    Order(ActionId),
    Book(MarketId),
}

/// The undecided fills that may change some subjects.
#[derive(Clone, Debug, Default)]
pub struct Exposure {
    /// Of those that are not yet in doubt, the one that this group pledged for first.
    pub oldest: Option<(Height, FillId)>,
    pub in_doubt: Vec<FillId>,
    /// No less than they could add to a free balance.
    pub most: Atoms,
}

impl Exposure {
    pub fn add(&mut self, other: &Exposure) {
        self.oldest = self.oldest.into_iter().chain(other.oldest).min();
        self.most = self.most.saturating_add(other.most);
        for fill in &other.in_doubt {
            if self.in_doubt.len() < MAX_IN_DOUBT && !self.in_doubt.contains(fill) {
                self.in_doubt.push(*fill);
            }
        }
    }

    /// A fill that may have had its certificate before the commit at `height`, and may soon end.
    pub fn awaited_by(&self, height: Height) -> Option<FillId> {
        self.oldest.filter(|(pledged_at, _)| *pledged_at < height).map(|(_, fill)| fill)
    }
}

pub type Exposures = HashMap<Subject, Exposure>;
