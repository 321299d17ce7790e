//! A replacement is in no book from its old offer's close until the fills that hold that have ended,
//! and then while it takes on arrival. The claims that came after it wait for it (M7).

use crate::accounts::AccountNo;
use crate::book::offer::{Priority, rank};
use crate::claims::Desk;
use crate::claims::hold::Hold;
use crate::claims::line::Wait;
use crate::tables::{Key, Mark};
use harbourline_types::{FillId, Leg, Limit, MarketId, Order};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Coming {
    pub owner: AccountNo,
    pub old: Key,
    /// When the replacement was admitted.
    pub since: Mark,
    /// If not, only orders that may rest wait for it, since it would take them.
    pub rests: bool,
}

fn place_of(id: Key, Limit { market, side, price, .. }: Limit) -> (MarketId, u64, Key) {
    (market, rank(side, price), id)
}

impl Desk<'_> {
    /// Notes a replacement whose old offer is closing.
    pub fn expect_replacement(&mut self, id: Key, order: &Order, coming: Coming) {
        self.claims.coming.insert(place_of(id, order.limit), coming);
    }

    /// Notes that a replacement, which was admitted at `since`, has been placed or never will be.
    pub fn note_replacement(&mut self, id: Key, limit: Limit, since: Mark) {
        self.claims.coming.remove(&place_of(id, limit));
        self.claims.lines.stir(limit.market);
        let fill = self.offers.find(&id).and_then(|it| self.offers[it].activity().holders.front());
        let at = fill.map(|fill| (limit.market, *fill));
        if let Some(own) = at.and_then(|at| self.claims.own.get_mut(&at)) {
            (own.bearing.wait, own.bearing.replaces_since) = (Some(Wait::Replacement), Some(since));
            self.claims.barriers.extend(at);
        }
    }

    pub(super) fn coming_in(&self, market: MarketId) -> impl Iterator<Item = (u64, &Coming)> {
        let all = self.claims.coming.range((market, 0, Key::FIRST)..);
        all.take_while(move |((it, ..), _)| *it == market).map(|((_, rank, _), it)| (*rank, it))
    }

    /// Whether a leg whose worst offer is `last` would pass a replacement that has yet to be placed.
    /// Nobody waits for one whose old offer a sweep ties, since any stranger could bring that about (C7).
    pub(super) fn passes_replacement(
        &self,
        hold: &Hold,
        leg: &Leg,
        last: Option<Priority>,
    ) -> bool {
        let limit = rank(leg.limit.side.opposite(), leg.limit.price);
        let is_better = |rank: u64| rank <= limit && last.is_none_or(|(last, _)| rank < last);
        let mut better = self.coming_in(leg.limit.market).take_while(|(rank, _)| is_better(*rank));
        better.any(|(_, it)| {
            self.charge_look();
            let old = self.offers.find(&it.old).map(|slot| self.offers[slot].activity());
            it.since < hold.came.mark
                && (it.rests || hold.is_of_offers)
                && *self.accounts.key(it.owner) != leg.claimant.owner
                && old.is_none_or(|old| {
                    let is_stuck = |fill: &FillId| {
                        self.is_stuck_behind_place(leg.limit.market, *fill, Some(it.since))
                    };
                    old.obstacles.is_empty() && !old.holders.iter().any(is_stuck)
                })
        })
    }
}
