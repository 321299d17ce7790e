//! Lists the offers that each commit has ended, so that brokers can refuse claims on them (M5).

use crate::book::offer::Offer;
use crate::state::Exchange;
use crate::state::NamedGrants;
use crate::tables::Key;
use harbourline_types::{
    ActionId, GoneOffer, Millis, Open, Output, Record, Trade, limits::MAX_GONE,
};

const PRUNE_EVERY_MS: Millis = 1_000;

impl Exchange {
    /// Notes the named claims among the `trades` that are being granted.
    pub(crate) fn note_named(&mut self, open: &Open, trades: &[Trade]) {
        let NamedGrants { latest, floor, pruned_at } = &mut self.core.named;
        let now = self.core.now;
        if now >= *pruned_at + PRUNE_EVERY_MS {
            let past = latest.extract_if(.., |_, admit_by| *admit_by < now);
            (*floor, *pruned_at) = (past.fold(*floor, |floor, (_, time)| floor.max(time)), now);
        }
        for trade in trades.iter().filter(|t| !open.legs[usize::from(t.leg)].offers.is_empty()) {
            let until = latest.entry((&trade.offer.order).into()).or_default();
            *until = trade.claimant.order.admit_by.max(*until);
        }
    }

    /// A take that cancels its owner's offer has had an effect, which no early refusal may hide.
    pub(crate) fn note_evicted_by_name(&mut self, offer: Key, take: ActionId) {
        let until = self.core.named.latest.entry(offer).or_default();
        *until = take.admit_by.max(*until);
    }

    /// Adds an offer that has just been removed to this commit's list.
    pub(crate) fn list_gone(&mut self, offer: &Offer) {
        let latest = self.core.named.latest.remove(&offer.key);
        let named_until = if offer.activity().places == 0 {
            latest.unwrap_or(0)
        } else {
            latest.unwrap_or(0).max(self.core.named.floor)
        };
        self.scratch.gone.push(GoneOffer { offer: offer.key.id(self.group), named_until });
    }

    /// The lists stand side by side, so that one short proof covers them all.
    pub(crate) fn publish_gone(&mut self, out: &mut Output) {
        for offers in self.scratch.gone.chunks(MAX_GONE) {
            out.push(Record::Gone(offers.to_vec()));
        }
        self.scratch.gone.clear();
    }
}
