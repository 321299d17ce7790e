//! A home that refuses a race's loser by itself says only what the offer's group would (C9).

use super::{Records, liveness::is_sound};
use crate::world::World;
use anyhow::{Result, ensure};
use harbourline_types::{
    ActionId, ClaimResult, Claimed, Envelope, FillKind, Message, Reason, Record, RecordRef, Step,
};
use std::collections::BTreeMap;

/// A take that its home refused as gone, and that the offer's group has ruled on.
struct Loser<'a> {
    take: ActionId,
    refused: RecordRef,
    /// The last word of the offer's group on its last claim.
    ruling: (RecordRef, &'a Claimed),
}

fn claims(records: &Records) -> impl Iterator<Item = (RecordRef, &Claimed)> {
    records.iter().filter_map(|(at, _, record)| match record {
        Record::Claimed(claimed) => Some((*at, claimed)),
        _ => None,
    })
}

fn losers<'a>(world: &World, records: &'a Records) -> Vec<Loser<'a>> {
    let rulings: BTreeMap<_, _> = claims(records).map(|it| (it.1.fill, it)).collect();
    let (mut last_fills, mut losers) = (BTreeMap::new(), Vec::new());
    for (at, _, record) in records {
        match record {
            Record::Sent(Envelope {
                to, message: Message::Fill(fill, Step::Open(open)), ..
            }) if open.kind == FillKind::Partial && is_sound(world, &[at.group, *to]) => {
                last_fills.insert(open.legs[0].claimant.order, *fill);
            }
            Record::Refused { id, reason: Reason::OfferGone, .. } => {
                let ruling = last_fills.get(id).and_then(|fill| rulings.get(fill));
                losers.extend(ruling.map(|&ruling| Loser { take: *id, refused: *at, ruling }));
            }
            _ => {}
        }
    }
    losers
}

/// How many were refused before the offer's group had ruled.
pub fn refused_early(world: &World, records: &Records) -> usize {
    let is_early = |it: &&Loser| world.committed_at(it.refused) < world.committed_at(it.ruling.0);
    losers(world, records).iter().filter(is_early).count()
}

pub fn check(world: &World, records: &Records) -> Result<()> {
    for Loser { take, ruling: (_, own), .. } in losers(world, records) {
        let is_granted_since = |(_, other): (_, &Claimed)| {
            (other.offer == own.offer && other.place >= own.place)
                && matches!(other.result, ClaimResult::Reserved(_))
        };
        ensure!(
            own.result == ClaimResult::Refused(Reason::OfferGone)
                || !claims(records).any(is_granted_since),
            "{take} is told that {} is gone, and it is granted afterwards",
            own.offer
        );
    }
    Ok(())
}
