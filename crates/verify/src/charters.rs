//! A saved file carries the charter of each newcomer that it rests on, among its vouchers (L7).

use crate::Proven;
use crate::saved::from_text;
use harbourline_types::{Charter, Extract, Genesis, GroupId, Verifier};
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

/// Adds to `vouchers` what they lack of the charters of `groups`.
pub(crate) fn enclose(
    genesis: &Genesis,
    groups: BTreeSet<GroupId>,
    vouchers: &mut Vec<Arc<Proven>>,
) {
    let readings =
        groups.into_iter().filter_map(|it| genesis.charter(it)).flat_map(|it| &it.readings);
    let lacking = readings.filter(|it| vouchers.iter().all(|kept| kept.extract() != *it));
    let lacking = Vec::from_iter(lacking.cloned());
    if !lacking.is_empty() {
        let verified = Verifier::new(genesis.as_founded().into()).verify_each(lacking);
        vouchers.extend(verified.into_iter().flatten().map(|it| Proven::new(it, genesis.id())));
    }
}
