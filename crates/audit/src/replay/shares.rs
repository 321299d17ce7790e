//! Shares against the records that they stand for (A8).

use crate::violation::{Check, fault, require};
use harbourline_types::{Account, Record, Step, Trade};

/// Checks that the share at `index` among a commit's `records` has all that the whole says of its
/// owner, and nothing else.
pub(super) fn check(records: &[Record], index: usize) -> Check {
    let (record, Some(share)) = (&records[index], records[index].share()) else { return Ok(()) };
    let whole = records[..index].get(share.whole as usize).filter(|it| it.share().is_none());
    let whole = whole.ok_or_else(|| fault!(TrueRecords, "the share is of no record"))?;
    let last = records[..index].iter().rposition(|it| !matches!(it, Record::Salt { .. }));
    let before = last.and_then(|last| records[last].share());
    let is_next = last == Some(share.whole as usize)
        || before.is_some_and(|it| it.whole == share.whole && it.owner < share.owner);
    require!(is_next, AtMostOnce, "{}'s share is repeated or out of place", share.owner);
    let is_true = is_part(record, whole, share.owner);
    require!(is_true, TrueRecords, "{}'s share is not its part of the whole", share.owner);
    Ok(())
}

fn is_part(share: &Record, whole: &Record, owner: Account) -> bool {
    if let (Record::Filled(share), Record::Filled(whole)) = (share, whole) {
        let is_own =
            |(_, it): &(u32, &Trade)| it.claimant.owner == owner || it.offer.owner == owner;
        return (share.terms.fill, share.stage, share.held_ms)
            == (whole.terms.fill, whole.stage, whole.held_ms)
            && share.terms.numbered().eq(whole.terms.numbered().filter(is_own));
    }
    match share.step().zip(whole.step()).filter(|(share, whole)| share.0 == whole.0) {
        Some(((_, Step::Open(share)), (_, Step::Open(whole)))) => {
            let own = whole.legs.iter().filter(|leg| leg.claimant.owner == owner);
            share.kind == whole.kind && share.legs.iter().eq(own)
        }
        Some(((_, Step::Granted(share)), (_, Step::Granted(whole)))) => {
            share.iter().eq(whole.iter().filter(|trade| trade.claimant.owner == owner))
        }
        _ => false,
    }
}
