//! `Gone` records are true, so a claim that is refused early has filled nothing (M5).

use super::view::{Act, View};
use super::{Tally, require};
use crate::evidence::Certified;
use crate::wire::{Id, Record, Ref};
use std::collections::{BTreeMap, BTreeSet};

/// Each entry that its offer's own group signed: the offer, `named_until`, and the record's place.
fn entries<'a>(
    records: impl IntoIterator<Item = &'a Certified>,
) -> impl Iterator<Item = (Id, u64, Ref)> {
    records.into_iter().flat_map(|found| {
        let listed = if let Record::Gone(listed) = &found.record { &listed[..] } else { &[] };
        let own = listed.iter().filter(|(offer, _)| offer.group == found.at.group);
        own.map(|&(offer, until)| (offer, until, found.at))
    })
}

/// Whether the records exclude the action from every offer that one of its legs names.
pub fn excludes(records: &[Certified], act: &Act) -> bool {
    let excluded = |offer: &Id| {
        entries(records).any(|(gone, until, _)| gone == *offer && until < act.request.admit_by)
    };
    act.legs().iter().any(|(_, offers)| !offers.is_empty() && offers.iter().all(excluded))
}

/// Whether some call for the action came back with such records.
pub fn refused_early(act: &Act) -> bool {
    act.calls.iter().any(|call| excludes(call.records(), act))
}

/// An offer is listed once, after its end, with a bound that covers each named claim that had some of it.
pub fn truly_gone(view: &View, tally: &mut Tally) {
    for (id, act) in &view.acts {
        if refused_early(act) {
            require!(tally, act.filled() == 0, "{id:?} was refused early, and filled");
        }
    }
    let mut listings = BTreeMap::<_, BTreeSet<_>>::new();
    for (offer, until, at) in entries(view.calls().flat_map(|call| call.records())) {
        listings.entry(offer).or_default().insert((at, until));
    }
    for (id, listings) in listings {
        require!(tally, listings.len() == 1, "{id:?} is listed as gone in {listings:?}");
        let (Some(offer), Some(&(at, until))) = (view.acts.get(&id), listings.first()) else {
            continue;
        };
        let ended = offer.close().is_some_and(|it| it.at.height <= at.height)
            || offer.resting().is_some_and(|order| offer.filled() == order.limit.lots);
        let traded_later = offer.trades.iter().any(|paid| paid.at.height > at.height);
        require!(tally, ended && !traded_later, "{at:?} lists {id:?}, which was still open");
        for claimant in offer.trades.iter().map(|paid| paid.trade.claimant.order) {
            let legs = view.acts.get(&claimant).map(Act::legs).unwrap_or_default();
            if legs.iter().any(|(_, offers)| offers.contains(&id)) {
                require!(
                    tally,
                    claimant.admit_by <= until,
                    "{at:?} excludes {claimant:?} from {id:?}, which it filled"
                );
            }
        }
    }
}
