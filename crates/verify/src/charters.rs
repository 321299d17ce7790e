//! A saved file carries the charter of each newcomer that it rests on, among its vouchers (L7).

use crate::Signed;
use crate::saved::from_text;
use harbourline_types::{Action, Charter, Extract, Genesis, GroupId, MarketId, Record, Verifier};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Teaches `genesis` the newcomers that a file's encoded vouchers show, and returns the charters that
/// were news. Retired keys may have signed those, so their headers must be judged with the file's.
pub(crate) fn learn(genesis: &Arc<Genesis>, vouchers: &[String]) -> Vec<Charter> {
    let extracts: Vec<Extract> = vouchers.iter().filter_map(|it| from_text(it).ok()).collect();
    let mut all = Charter::among(&mut Verifier::new(genesis.clone()), &extracts);
    all.retain(|it| genesis.asset(it.newcomer.group).is_none() && genesis.learn_charter(it));
    all
}

/// The groups that have signed some of `extracts`, and those of the markets that these have accepted.
/// A reader must know them all.
pub(crate) fn needed(genesis: &Genesis, extracts: &[Extract]) -> BTreeSet<GroupId> {
    let mut markets = BTreeSet::new();
    let (mut escrowed, mut signed) = (BTreeSet::new(), Vec::new());
    for (_, record) in extracts.iter().flat_map(Extract::decoded) {
        signed.extend(Signed::all_in(&record));
        match record {
            Record::Escrowed(receipt) => {
                escrowed.insert(receipt.id);
                markets.extend(receipt.offer.map(|it| it.market));
            }
            Record::Completed(done) => drop(escrowed.insert(done.id)),
            Record::Filled(it) => markets.extend(it.terms.trades.iter().map(|it| it.market)),
            Record::Tape(entries) => markets.extend(entries.iter().map(|it| it.limit.market)),
            _ => {}
        }
    }
    let accepted = signed.iter().filter(|it| escrowed.contains(&it.id));
    markets.extend(accepted.flat_map(Signed::limits).map(|it| it.market));
    let signers = extracts.iter().map(|it| it.header.header.group);
    signers.chain(markets.into_iter().flat_map(|it| stated_groups(genesis, it))).collect()
}

/// Those, and the groups of the markets that requests merely name.
pub(crate) fn named(genesis: &Genesis, extracts: &[Extract]) -> BTreeSet<GroupId> {
    let mut groups = needed(genesis, extracts);
    for (_, record) in extracts.iter().flat_map(Extract::decoded) {
        for Signed { action, .. } in Signed::all_in(&record) {
            let other = match action {
                Action::CancelAll { market } => market,
                Action::Reduce { market, .. } => Some(market),
                _ => action.named_order().and_then(|order| order.market),
            };
            let markets = action.limits().map(|it| it.market).chain(other);
            groups.extend(markets.flat_map(|it| stated_groups(genesis, it)));
        }
    }
    groups
}

/// The groups that the number of a listed market states.
fn stated_groups(genesis: &Genesis, market: MarketId) -> impl Iterator<Item = GroupId> + use<> {
    let terms = market.terms().filter(|_| genesis.founding_market(market).is_none());
    terms.into_iter().flat_map(|it| [it.pair.base, it.pair.quote])
}

/// A group that `extracts` rest on, and that may have joined without `genesis` having learnt of it.
pub fn unknown_group(genesis: &Genesis, extracts: &[Extract]) -> Option<GroupId> {
    let may_have_joined = |it: &GroupId| it.index() < genesis.most_groups();
    needed(genesis, extracts)
        .into_iter()
        .filter(may_have_joined)
        .find(|it| genesis.asset(*it).is_none())
}
