//! Gives the oldest of rival sweeps an attempt to itself on slow links (C5).
//!
//! There an attempt that meets any rival runs out of time. So a group remembers what a late attempt
//! wanted, and younger sweeps stay off it. That binds only those whose usual time to retry is over.

use crate::claims::hold::{Age, Hold};
use crate::claims::plan::{Decision, Plan};
use crate::claims::{Claims, Desk};
use crate::tables::Key;
use harbourline_types::{FillId, Millis, Reason, Timings};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// Only the oldest sweeps are remembered, and their first offers. The rest rely on their pauses.
const MAX_SWEEPS: usize = 64;
const MAX_OFFERS: usize = 32;

/// The sweeps that are expected to try again, and the offers that each wants here.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Precedence(BTreeMap<Age, Vec<Key>>);

/// The times from its escrow at which a sweep cedes. By their end the oldest's third attempt has begun,
/// though its second went to the panel. None is retried later.
pub fn ceding_ages(timings: &Timings) -> Range<Millis> {
    timings.retry_for_ms.max(timings.fill_deadline_ms * 2)..timings.fill_deadline_ms * 17 / 4
}

impl Claims {
    /// Whether younger sweeps may cede to this one.
    pub(super) fn is_expected_back(&self, fill: FillId) -> bool {
        self.rivals.precedence.0.contains_key(&self.holds[&fill].age())
    }

    /// Forgets a sweep whose attempt has ended in a way that is never retried.
    pub fn end_precedence(&mut self, hold: &Hold, aborted: Option<Reason>) {
        if !matches!(aborted, Some(Reason::Contended | Reason::FillAborted)) {
            self.rivals.precedence.0.remove(&hold.age());
        }
    }
}

impl Desk<'_> {
    /// Notes what a sweep's late attempt wants, and says whether it must leave that to an older one.
    pub(super) fn cedes(&mut self, fill: FillId, decision: Decision, plan: &Plan) -> bool {
        let timings = &self.cx.genesis.timings;
        let (hold, now) = (&self.claims.holds[&fill], self.cx.now);
        let (age, lived) = (hold.age(), |age: &Age| now.saturating_sub(age.0));
        if lived(&age) < timings.fill_deadline_ms
            || !matches!(decision, Decision::Grant | Decision::Queue)
            || !self.cx.is_spanning(&hold.open)
        {
            return false;
        }
        let mut wanted: Vec<_> = plan.offers.iter().map(|it| self.offers[it.0].key).collect();
        let Precedence(sweeps) = &mut self.claims.rivals.precedence;
        sweeps.insert(age, wanted.iter().copied().take(MAX_OFFERS).collect());
        let ages = ceding_ages(timings);
        sweeps.retain(|it, _| lived(it) < ages.end);
        if sweeps.len() > MAX_SWEEPS {
            sweeps.pop_last();
        }
        wanted.sort_unstable();
        let mut theirs = sweeps.range(..age).flat_map(|(_, offers)| offers);
        ages.contains(&lived(&age)) && theirs.any(|offer| wanted.binary_search(offer).is_ok())
    }
}
