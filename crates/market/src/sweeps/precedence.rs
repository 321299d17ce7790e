//! Gives the oldest of rival sweeps an attempt to itself on slow links (C5).
//!
//! There an attempt that meets any rival runs out of time. So a group remembers what a late attempt
//! wanted, and younger sweeps stay off it. That binds only those whose usual time to retry is over.

use crate::context::Context;
use harbourline_types::book::Age;
use harbourline_types::{ActionId, MarketId, Millis, Open, Reason, Timings};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

/// Only the oldest sweeps are remembered, and their first offers. The rest rely on their pauses.
const MAX_SWEEPS: usize = 64;
const MAX_OFFERS: usize = 32;

/// The sweeps that are expected to try again, and the offers that each wants in each market.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Precedence(BTreeMap<(Age, MarketId), Vec<ActionId>>);

/// The times from its escrow at which a sweep cedes. By their end the oldest's third attempt has begun,
/// though its second went to the panel. None is retried later.
pub fn ceding_ages(timings: &Timings) -> Range<Millis> {
    timings.retry_for_ms.max(timings.fill_deadline_ms * 2)..timings.fill_deadline_ms * 17 / 4
}

fn age_of(open: &Open) -> Age {
    (open.legs[0].escrowed_at, open.legs[0].claimant.order)
}

fn entries_of(open: &Open) -> RangeInclusive<(Age, MarketId)> {
    (age_of(open), MarketId(0))..=(age_of(open), MarketId::LAST)
}

impl Precedence {
    /// Forgets a sweep whose attempt has ended in a way that is never retried.
    pub fn end(&mut self, open: &Open, aborted: Option<Reason>) {
        if !matches!(aborted, Some(Reason::Contended | Reason::FillAborted)) {
            self.0.extract_if(entries_of(open), |_, _| true).for_each(drop);
        }
    }

    /// Notes what a sweep's late attempt wants, and says whether it must leave that to an older one.
    pub fn cedes(
        &mut self,
        cx: &Context,
        (open, market): (&Open, MarketId),
        wanted: &[ActionId],
    ) -> bool {
        let (timings, age) = (&cx.genesis.timings, age_of(open));
        let lived = |age: &Age| cx.now.saturating_sub(age.0);
        if lived(&age) < timings.fill_deadline_ms || !cx.is_spanning(open) {
            return false;
        }
        self.0.insert((age, market), wanted.iter().copied().take(MAX_OFFERS).collect());
        let ages = ceding_ages(timings);
        self.0.retain(|(age, _), _| lived(age) < ages.end);
        if self.0.len() > MAX_SWEEPS {
            self.0.pop_last();
        }
        let wanted = BTreeSet::from_iter(wanted);
        let mut theirs = self.0.range(..(age, MarketId(0))).flat_map(|(_, offers)| offers);
        ages.contains(&lived(&age)) && theirs.any(|offer| wanted.contains(offer))
    }
}
