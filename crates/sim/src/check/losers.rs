//! A take is told that its offer is gone only if nobody can have that offer any more (D4).

use super::Records;
use super::answers::answer;
use super::liveness::{groups_of, is_sound};
use crate::world::World;
use anyhow::{Result, ensure};
use harbourline_types::{Action, ClaimResult, Envelope, Message, Reason, Record, Side, Step};
use std::collections::BTreeMap;

pub fn check(world: &World, records: &Records) -> Result<()> {
    let (mut opened, mut grants, mut refusals) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
    for (at, _, record) in records {
        let time = world.committed_at(*at);
        match record {
            Record::Sent(Envelope { message: Message::Fill(fill, Step::Open(_)), .. }) => {
                opened.entry(*fill).or_insert(time);
            }
            Record::Claimed(it) if matches!(it.result, ClaimResult::Reserved(_)) => {
                grants.push((it.offer, it.fill, time))
            }
            Record::Refused { id, reason: Reason::OfferGone, .. } => {
                refusals.extend(time.map(|time| (*id, time)))
            }
            _ => {}
        }
    }
    // Only its first sending counts.
    for take in &world.sent {
        let (Action::Take { limit, offer, .. }, Some(told_at)) =
            (&take.act.action, refusals.remove(&take.id))
        else {
            continue;
        };
        // A take may also overtake the order that it names.
        let placed = world.sent.iter().filter(|it| it.id == *offer).filter_map(answer);
        let was_there = placed.filter_map(|it| world.committed_at(it.at)).any(|at| at < take.at);
        if !was_there || !is_sound(world, &groups_of(world, &take.act.action, take.id.group)) {
            continue;
        }
        for (_, fill, granted_at) in grants.iter().filter(|it| it.0 == *offer) {
            // A bid is picked a hop before its own group grants it.
            let picked_at = match limit.side {
                Side::Buy => *granted_at,
                Side::Sell => opened.get(fill).copied().flatten(),
            };
            ensure!(
                picked_at <= Some(told_at),
                "{} is told that {offer} is gone, and fill {fill} has some of it afterwards",
                take.id
            );
        }
    }
    Ok(())
}
