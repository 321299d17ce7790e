//! Rations sweeps that keep others from offers and then fail (C6).
//!
//! A stale sweep and one that is built to fail look alike, so neither pays for failing. A sweep
//! pays for the time in which it stood in another claim's way, in the group where it did.
//! Honest firms run up debts too, so a debt bars a trader only from offers that are contested.

use crate::context::Context;
use crate::sweeps::rivals::Rivals;
use harbourline_types::{Account, ActionId, GroupId, Millis, Reason};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A trader owes this many times what it kept another claim waiting.
const COST: Millis = 10;
/// The debt past which its sweeps are refused, and the most that it can owe.
const LIMIT_MS: Millis = 30_000;
const MOST_DEBT_MS: Millis = 2 * LIMIT_MS;
/// How long an offer stays contested. A debtor can tie it up once in this time.
pub const CONTESTED_FOR_MS: Millis = 30_000;
/// Past this many contested offers, a debtor is kept from no further ones.
const MOST_CONTESTED: usize = 65_536;
const PRUNE_EVERY_MS: Millis = 1_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Debts {
    /// When each trader will have paid for the harm of its sweeps. An over-faulted home can put any
    /// name on a sweep, so each home's word is counted apart.
    paid_at: BTreeMap<(GroupId, Account), Millis>,
    /// The offers in this group's books that a sweep has kept from another order, until each is forgotten.
    contested: BTreeMap<ActionId, Millis>,
    pruned_at: Millis,
}

fn is_network_failure(reason: Reason) -> bool {
    matches!(reason, Reason::GroupUnreachable | Reason::FillAborted | Reason::Overloaded)
}

impl Debts {
    fn prune(&mut self, now: Millis) {
        if now >= self.pruned_at + PRUNE_EVERY_MS {
            self.paid_at.retain(|_, until| *until > now);
            self.contested.retain(|_, until| *until > now);
            self.pruned_at = now;
        }
    }
}

impl Rivals {
    /// Whether the sweeps that `home` opens for `owner` have done too much harm here.
    pub fn is_in_debt(&self, cx: &Context, home: GroupId, owner: Account) -> bool {
        let until = self.debts.paid_at.get(&(home, owner));
        until.is_some_and(|until| *until > cx.now + LIMIT_MS)
    }

    pub fn charge_harm(
        &mut self,
        cx: &Context,
        debtor: (GroupId, Account),
        kept: Millis,
        why: Reason,
    ) {
        if kept == 0 || is_network_failure(why) {
            return;
        }
        // No claim waits for longer, and the rest is the network's doing.
        let kept = kept.min(cx.genesis.timings.claim_wait_ms);
        self.debts.prune(cx.now);
        let until = self.debts.paid_at.entry(debtor).or_default();
        *until = (cx.now.max(*until) + COST * kept).min(cx.now + MOST_DEBT_MS);
    }

    /// A sweep that has picked these offers is in another order's way.
    pub fn note_hindrance(&mut self, cx: &Context, offers: &[ActionId]) {
        self.debts.prune(cx.now);
        let room = MOST_CONTESTED.saturating_sub(self.debts.contested.len());
        self.debts
            .contested
            .extend(offers.iter().take(room).map(|offer| (*offer, cx.now + CONTESTED_FOR_MS)));
    }

    pub fn has_hindered(&self, cx: &Context, offer: &ActionId) -> bool {
        self.debts.contested.get(offer).is_some_and(|until| cx.now < *until)
    }
}
