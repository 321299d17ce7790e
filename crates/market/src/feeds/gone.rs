//! Lists the offers that each commit has ended, so that brokers can refuse claims on them (M5).

use crate::context::Context;
use crate::feeds::Feeds;
use crate::offers::Offer;
use crate::tables::Key;
use harbourline_types::limits::MAX_GONE;
use harbourline_types::{GoneOffer, Millis, Open, Output, Record, Trade};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const PRUNE_EVERY_MS: Millis = 1_000;

/// Bounds the admit-by times of the named claims that open offers have been granted to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NamedGrants {
    pub latest: BTreeMap<Key, Millis>,
    /// Stands for the entries that were dropped. It is in the past, so it hides no fresh claim.
    pub floor: Millis,
    pub pruned_at: Millis,
}

impl Feeds {
    /// Notes those of `trades` in which a named claim may take an offer of this group's. A match does not
    /// say whether its taker is a take.
    pub fn note_named(&mut self, cx: &Context, open: &Open, trades: &[Trade]) {
        let NamedGrants { latest, floor, pruned_at } = &mut self.named;
        let now = cx.now;
        if now >= *pruned_at + PRUNE_EVERY_MS {
            let past = latest.extract_if(.., |_, admit_by| *admit_by < now);
            (*floor, *pruned_at) = (past.fold(*floor, |floor, (_, time)| floor.max(time)), now);
        }
        let may_be_named = |trade: &&Trade| {
            !open.legs[usize::from(trade.leg)].offers.is_empty() || trade.offer_is_taker
        };
        let own = trades.iter().filter(|trade| trade.maker().order.group == cx.group);
        for trade in own.filter(may_be_named) {
            let until = latest.entry((&trade.maker().order).into()).or_default();
            *until = trade.taker().order.admit_by.max(*until);
        }
    }

    /// Adds an offer that has just been removed to this commit's list.
    pub fn list_gone(&mut self, cx: &Context, offer: &Offer) {
        let latest = self.named.latest.remove(&offer.key);
        let named_until = if offer.activity().places == 0 {
            latest.unwrap_or(0)
        } else {
            latest.unwrap_or(0).max(self.named.floor)
        };
        self.gone.push(GoneOffer { offer: offer.key.id(cx.group), named_until });
    }

    /// The lists stand side by side, so that one short proof covers them all.
    pub fn publish_gone(&mut self, out: &mut Output) {
        for offers in self.gone.chunks(MAX_GONE) {
            out.push(Record::Gone(offers.to_vec()));
        }
        self.gone.clear();
    }
}
