//! What the undecided fills may change, by subject. It is worked out when wanted, and never stored.

use crate::tables::HashMap;
use harbourline_types::{Account, ActionId, Atoms, FillId, Height, MarketId};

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
#[derive(Clone, Copy, Debug, Default)]
pub struct Exposure {
    /// Of those that are not yet in doubt, the one that this group pledged for first.
    pub oldest: Option<(Height, FillId)>,
    pub is_in_doubt: bool,
    /// No less than they could add to a free balance.
    pub most: Atoms,
}

impl Exposure {
    pub fn add(&mut self, other: &Exposure) {
        self.oldest = self.oldest.into_iter().chain(other.oldest).min();
        self.most = self.most.saturating_add(other.most);
        self.is_in_doubt |= other.is_in_doubt;
    }

    /// A fill that may have had its certificate before the commit at `height`, and may soon end.
    pub fn awaited_by(&self, height: Height) -> Option<FillId> {
        self.oldest.filter(|(pledged_at, _)| *pledged_at < height).map(|(_, fill)| fill)
    }
}

pub type Exposures = HashMap<Subject, Exposure>;

/// The undecided fills that may change each subject, each with the commit in which it was pledged,
/// or 0 if it is in doubt.
pub type Undecideds = HashMap<Subject, Vec<(Height, FillId)>>;
