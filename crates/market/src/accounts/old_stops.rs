//! A request from a fast clock can outlast the memory of a stop or a revocation. So an account with
//! funds keeps their heights for good, against requests that cite a lower one (O8). One that cites
//! none is let through: it has the same bytes as one that was signed later, offline.

use crate::accounts::stops::Signing;
use crate::context::Context;
use crate::tables::{Expiring, Keyed};
use harbourline_types::{Account, Height, MarketId, Millis};
use serde::{Deserialize, Serialize};

/// The stops of one market, or of all, or the revocations.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Heights {
    market: Option<MarketId>,
    latest: Height,
    at: Millis,
    /// The last that may have been forgotten before the latest came. Each renews the memory of those before it.
    forgotten: Height,
}

impl Heights {
    /// The last that may have been forgotten by now.
    fn least_cited(&self, cx: &Context) -> Height {
        let is_old = self.at.saturating_add(cx.longest_validity()) <= cx.now;
        if is_old { self.latest } else { self.forgotten }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfOwner(Account, Vec<Heights>);

impl Keyed for OfOwner {
    type Key = Account;

    fn key(&self) -> &Account {
        &self.0
    }
}

#[derive(Debug, Default)]
pub struct OldStops(pub Expiring<OfOwner, { Millis::MAX }>);

impl OldStops {
    fn of(&self, owner: &Account) -> &[Heights] {
        self.0.get(0, owner).map_or(&[], |known| &known.1)
    }

    pub fn add(&mut self, cx: &Context, height: Height, owner: Account, market: Option<MarketId>) {
        let mut all = self.of(&owner).to_vec();
        let alike = all.iter().position(|old| old.market == market).map(|at| all.remove(at));
        let forgotten = alike.map_or(0, |old| old.least_cited(cx));
        all.push(Heights { market, latest: height, at: cx.now, forgotten });
        self.0.put(0, OfOwner(owner, all));
    }

    /// Whether a request cites a height from before an old stop of the markets that `is_meant` picks.
    pub fn bars(
        &self,
        cx: &Context,
        owner: &Account,
        signed: Signing,
        is_meant: impl Fn(Option<MarketId>) -> bool,
    ) -> bool {
        let bars =
            |it: &Heights| (1..it.least_cited(cx)).contains(&signed.seen) && is_meant(it.market);
        self.of(owner).iter().any(bars)
    }
}
