//! Counts the ends under way, so that each owner has only its share of them (B4).

use crate::accounts::AccountNo;
use crate::endings::{End, Ending};
use crate::tables::{Key, Lookup};
use harbourline_types::MarketId;

/// What some ends have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Alike {
    Of(AccountNo),
    Cancels(Key),
    Reductions(Key),
    Stops(AccountNo),
    CancelAlls(AccountNo, Option<MarketId>),
}

#[derive(Clone, Debug, Default)]
pub struct Shares {
    all: usize,
    stops: usize,
    counts: Lookup<Alike, usize>,
}

impl Shares {
    /// Counts an end that begins, or one that is over.
    pub fn count(&mut self, Ending { owner, end, .. }: &Ending, begins: bool) {
        let moved = |count: usize| if begins { count + 1 } else { count - 1 };
        let kinds = match end {
            End::Cancel { order, .. } => [Some(Alike::Cancels(*order)), None],
            End::Reduction { order, .. } => [Some(Alike::Reductions(*order)), None],
            End::CancelAll(it) => {
                self.stops = moved(self.stops);
                [Some(Alike::Stops(*owner)), it.id.map(|_| Alike::CancelAlls(*owner, it.market))]
            }
            End::Replacement(_)
            | End::SelfTrade(_)
            | End::Setting(_)
            | End::SessionSetting(_)
            | End::Lapse(..) => [None; 2],
        };
        self.all = moved(self.all);
        for kind in kinds.into_iter().flatten().chain([Alike::Of(*owner)]) {
            let count = self.counts.enter(kind);
            *count = moved(*count);
            if *count == 0 {
                self.counts.remove(&kind);
            }
        }
    }

    pub fn all(&self) -> usize {
        self.all
    }

    pub fn stops(&self) -> usize {
        self.stops
    }

    pub fn of(&self, kind: Alike) -> usize {
        self.counts.get(&kind).copied().unwrap_or(0)
    }
}
