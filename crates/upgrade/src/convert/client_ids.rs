//! Client ids, which all held for a minute. Those that are still known get their live terms, since
//! an action whose answer the upgrade cut off is the likeliest to be tried again.

use super::tables::{buckets, rows};
use crate::frozen::market::Exchange;
use crate::frozen::market::state::names::{HELD_FOR_MS, Lapsing, Named};
use crate::frozen::market::tables::{Key, Paged};
use harbourline_market::checkpoint::{Section, whole};
use harbourline_types::{Action, Bytes};
use std::collections::BTreeMap;
use std::convert::identity;

const A_MINUTE: u32 = 0;
const A_DAY: u32 = 1;
const FOR_GOOD: u32 = 2;

pub fn all(old: &Exchange) -> impl Iterator<Item = Bytes> + use<> {
    let (names, terms) = (&old.memory.names, terms_of_waiting(old));
    let open = move |named: Named| {
        let term = terms.get(&named.key).copied().unwrap_or(A_DAY);
        fields![named, term, None::<u64>]
    };
    rows(Section::Named, names.freeze(), open)
        .chain(buckets(Section::Lapsing, names.lapsing.freeze(), identity))
        .chain(buckets(Section::InheritedIds, vec![(0, latest(old))], identity))
        .chain(whole(Section::IdsKnownFrom, Some(old.core.now.saturating_sub(HELD_FOR_MS))))
}

/// Each id's last holder that is over.
fn latest(old: &Exchange) -> Paged<Lapsing> {
    let (lapsing, mut latest) = (&old.memory.names.lapsing, Paged::default());
    for over in lapsing.freeze().into_iter().flat_map(|(_, all)| all.into_cells()).flatten() {
        if lapsing.search(&over.name).is_some_and(|last| last.at == over.at) {
            latest.push(Some(over));
        }
    }
    latest
}

/// Any other open action is an order.
fn terms_of_waiting(old: &Exchange) -> BTreeMap<Key, u32> {
    let mut terms: BTreeMap<_, _> =
        old.core.waiting.keys().map(|id| (id.into(), A_MINUTE)).collect();
    for waiting in old.core.waits.requests.values().flatten() {
        for (id, position) in &waiting.actions {
            let term = match &waiting.signed.request.actions[*position].1 {
                Action::Transfer { .. } => FOR_GOOD,
                order if order.limits().next().is_some() => A_DAY,
                _ => A_MINUTE,
            };
            terms.insert(id.into(), term);
        }
    }
    terms
}
