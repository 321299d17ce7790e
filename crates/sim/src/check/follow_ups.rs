//! What a certificate says holds for whatever a client does next (S).

use super::{Records, liveness::is_sound};
use crate::world::World;
use anyhow::{Result, ensure};
use harbourline_client::Outcome;
use harbourline_types::{FillStage, Reason, Record};
use std::collections::BTreeMap;

pub fn check(world: &World, records: &Records) -> Result<()> {
    let mut settled_at = BTreeMap::new();
    for (at, _, record) in records.iter().filter(|(at, ..)| is_sound(world, &[at.group])) {
        let Record::Filled(filled) = record else { continue };
        let market = world.plan.network.genesis.pair(filled.terms.trades[0].market);
        let with = if market.base == at.group { market.quote } else { market.base };
        if filled.stage != FillStage::Certified {
            settled_at.insert((filled.terms.fill, at.group, with), at.height);
        }
    }
    for (client, ticket) in &world.follow_ups.pried {
        let is_served = world.clients[*client].proofs.contains_key(ticket);
        ensure!(!is_served, "a stranger has read a private account");
    }
    for read in world.follow_ups.reads.iter().filter(|it| is_sound(world, &it.groups)) {
        let client = &world.clients[read.client];
        let is_barred = client.barred.contains(&read.ticket);
        ensure!(!is_barred, "an owner may not read its account in group {}", read.group);
        let Some(proof) = client.proofs.get(&read.ticket) else { continue };
        let (fill, group) = (read.fill, read.group);
        let settled = settled_at.get(&(fill, group, read.with));
        let is_shown = settled.is_some_and(|height| *height <= proof.header().height);
        let mut lists = proof.records().iter().filter_map(|(_, it)| Some(it.reading()?.in_doubt));
        let is_named = lists.any(|list| list.contains(&fill));
        ensure!(is_shown || is_named, "a read of group {group} leaves out the certified {fill}");
    }
    for (id, groups) in world.follow_ups.spends.iter().filter(|(_, it)| is_sound(world, it)) {
        let Some(sent) = world.sent.iter().find(|sent| sent.id == *id) else { continue };
        let Some((_, Outcome::Answered(answer))) = &sent.ended else { continue };
        let is_in_doubt = answer.refusal() == Some(Reason::InDoubt);
        let is_excused = is_in_doubt && world.plan.during(crate::plan::ALWAYS).may_part(groups);
        let is_paid = answer.refusal().is_none();
        ensure!(is_paid || is_excused, "{} cannot spend what a certificate gave it", sent.id);
    }
    Ok(())
}
