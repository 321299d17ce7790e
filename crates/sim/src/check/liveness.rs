//! After healing, everything must come to rest.

use crate::{
    MILLISECOND, SECOND,
    plan::Fault,
    world::{Process, World},
};
use anyhow::{Result, bail, ensure};
use harbourline_client::admitting_group;
use harbourline_types::{
    Action, GroupId, Height, MarketId, Micros, PeerId, Query, Reading, SEATS, StoredCommit, codec,
    io::Lie, participants,
};
use std::collections::{BTreeMap, BTreeSet};

/// How long after healing the network has to come to rest, besides what wrong clocks cost.
const PATIENCE: Micros = 60 * SECOND;

/// Runs until every action is answered, every fill has ended, no book is crossed, and every honest
/// member has caught up.
pub fn settle(world: &mut World) -> Result<()> {
    let clock_error = |(_, _, fault): &(_, _, Fault)| match fault {
        Fault::Clock(peers, error) if peers.len() == SEATS => error.unsigned_abs() * MILLISECOND,
        Fault::ClientClock(_, error) => error.unsigned_abs() * MILLISECOND,
        _ => 0,
    };
    let deadline = world.now + PATIENCE + world.plan.faults.iter().map(clock_error).sum::<Micros>();
    wait(world, deadline, |world| Ok(unanswered(world)))?;
    wait(world, deadline, |world| {
        Ok(world.agenda.first().map(|it| format!("{it:?} is not carried")))
    })?;
    let mut heights = BTreeMap::new();
    wait(world, deadline, |world| unrest(world, deadline, &mut heights))?;
    wait(world, deadline, |world| Ok(laggard(world, &heights)))?;
    wait(world, deadline, |world| Ok(history_gap(world)))?;
    copies_agree(world)?;
    let left = deadline.saturating_sub(world.now);
    rebuild_groups(world)?;
    // Lets the last commits reach every disk.
    wait(world, world.now + left, |world| {
        let before = disk_heights(world);
        world.run_until(world.now + 100 * MILLISECOND)?;
        let busy = before != disk_heights(world) && world.plan.over_faulted.is_none();
        Ok(busy.then(|| "the groups never stop committing".to_owned()))
    })
}

/// Members that are up and have never lied.
fn honest<'a>(world: &'a World, group: GroupId) -> impl Iterator<Item = &'a Process> {
    let members = world.processes.iter().filter(move |process| process.id.group() == group);
    members.filter(|process| process.peer.is_some() && !has_lied(world, process.id))
}

/// K5: an honest member that lacks a commit which another has, below its own last.
fn history_gap(world: &World) -> Option<String> {
    let mut groups = world.plan.network.genesis.groups().filter(|g| is_sound(world, &[*g]));
    groups.find_map(|group| {
        let held: BTreeSet<_> = honest(world, group).flat_map(|p| p.disk.history.keys()).collect();
        honest(world, group).find_map(|Process { id, disk, .. }| {
            let gap = held
                .range::<Height, _>(disk.trimmed_below..disk.height())
                .find(|at| !disk.history.contains_key(at));
            gap.map(|height| format!("peer {id} lacks commit {height} of its history"))
        })
    })
}

/// K5: the audit needs only one good copy of each commit, but a member must keep no other.
fn copies_agree(world: &World) -> Result<()> {
    for group in world.plan.network.genesis.groups().filter(|group| is_sound(world, &[*group])) {
        let mut first_seen = BTreeMap::new();
        for (height, bytes) in honest(world, group).flat_map(|member| &member.disk.history) {
            let commit: StoredCommit = codec::decode(bytes)?;
            let copy = (commit.header.header, commit.records);
            let first = first_seen.entry(height).or_insert_with(|| copy.clone());
            ensure!(*first == copy, "members of group {group} keep two commits at height {height}");
        }
    }
    Ok(())
}

/// An operator would not start on a group that has a fault. The audit then shows whether all is kept.
fn rebuild_groups(world: &mut World) -> Result<()> {
    for (_, _, fault) in &world.plan.faults {
        let Fault::Rebuild(group) = *fault else { continue };
        let members: Vec<_> = honest(world, group).map(|process| process.id).collect();
        if members.len() < SEATS || !is_sound(world, &[group]) {
            continue;
        }
        for id in members {
            let held = |world: &World| world.processes[id.index()].disk.history.len();
            let before = held(world);
            world.wipe(id)?;
            let deadline = world.now + PATIENCE;
            while !world.processes[id.index()].peer.as_ref().is_some_and(|p| p.status().ready) {
                ensure!(world.now < deadline, "peer {id} is not ready after a wipe");
                world.run_until(world.now + 2 * MILLISECOND)?;
            }
            ensure!(held(world) >= before, "peer {id} is ready, but has less history than it had");
        }
    }
    Ok(())
}

fn disk_heights(world: &World) -> Vec<Height> {
    world.processes.iter().map(|process| process.disk.height()).collect()
}

/// Runs until `trouble` finds none.
fn wait(
    world: &mut World,
    deadline: Micros,
    mut trouble: impl FnMut(&mut World) -> Result<Option<String>>,
) -> Result<()> {
    let mut step = 50 * MILLISECOND;
    while let Some(trouble) = trouble(world)? {
        if world.now > deadline {
            bail!("{trouble}, {} s after healing", (world.now - world.plan.healed_at) / SECOND);
        }
        world.run_until(world.now + step)?;
        step = (step * 3 / 2).min(5 * SECOND);
    }
    Ok(())
}

/// The groups whose word an action's answer depends on.
pub(super) fn groups_of(world: &World, action: &Action, home: GroupId) -> Vec<GroupId> {
    let genesis = &world.plan.network.genesis;
    let markets = match action {
        Action::Place(order) => vec![order.limit.market],
        Action::Take { limit, .. } => vec![limit.market],
        Action::Sweep { legs, .. } => legs.iter().map(|leg| leg.limit.market).collect(),
        _ => Vec::new(),
    };
    let mut groups = participants(genesis, markets).unwrap_or_default();
    groups.extend(admitting_group(genesis, action, Some(home)));
    groups
}

pub(super) fn is_sound(world: &World, groups: &[GroupId]) -> bool {
    world.plan.over_faulted.is_none_or(|group| !groups.contains(&group))
}

fn unanswered(world: &World) -> Option<String> {
    let mut waiting =
        world.sent.iter().filter(|sent| sent.ended.is_none() && !world.is_barred(sent));
    let sent =
        waiting.find(|sent| is_sound(world, &groups_of(world, &sent.act.action, sent.id.group)))?;
    Some(format!("{} has no answer", sent.id))
}

/// Asks the groups for their open fills and best prices.
fn unrest(
    world: &mut World,
    deadline: Micros,
    heights: &mut BTreeMap<GroupId, Height>,
) -> Result<Option<String>> {
    let genesis = &world.plan.network.genesis;
    let markets = world.sent.iter().filter_map(|sent| match &sent.act.action {
        Action::Place(order) => Some(order.limit.market),
        _ => None,
    });
    let halves = |id: MarketId| [genesis.pair(id).base, genesis.pair(id).quote];
    let markets: BTreeSet<_> = markets.filter(|id| is_sound(world, &halves(*id))).collect();
    let books = markets.iter().flat_map(|&market| {
        halves(market).map(|group| (group, Query::Book { market, after: None, levels: 1 }))
    });
    let groups = genesis.groups().filter(|group| is_sound(world, &[*group]));
    let questions: Vec<_> = books.chain(groups.map(|group| (group, Query::Health))).collect();
    let ask = |(group, query): &(GroupId, Query)| world.read(*group, query.clone());
    let tickets = questions.iter().map(ask).collect::<Result<Vec<_>>>()?;
    wait(world, deadline.max(world.now + PATIENCE / 6), |world| {
        let lost =
            tickets.iter().position(|ticket| !world.clients[0].readings.contains_key(ticket));
        Ok(lost.map(|index| format!("group {} answers no read", questions[index].0)))
    })?;
    let mut prices = Vec::new();
    for ((group, _), ticket) in questions.iter().zip(&tickets) {
        match world.clients[0].readings.remove(ticket).flatten() {
            Some((_, Reading::Book { levels, .. })) => prices.push(levels.first().map(|l| l.price)),
            Some((height, Reading::Health { open_fills: 0, .. })) => {
                _ = heights.insert(*group, height)
            }
            Some(_) => return Ok(Some(format!("group {group} has open fills"))),
            None => return Ok(Some(format!("group {group} turns reads down"))),
        }
    }
    let crossed = |best: &[Option<u64>]| best[0].zip(best[1]).is_some_and(|(ask, bid)| ask <= bid);
    let market = markets.iter().zip(prices.chunks(2)).find(|(_, best)| crossed(best));
    Ok(market.map(|(market, _)| format!("market {market} is crossed")))
}

fn has_lied(world: &World, peer: PeerId) -> bool {
    world.plan.faults.iter().any(|(_, _, fault)| match fault {
        Fault::Lie(liar, lie) => *liar == peer && *lie != Lie::StaleBook,
        Fault::Twins(peers) => peers.contains(&peer),
        _ => false,
    })
}

fn still_lies(world: &World, peer: PeerId) -> bool {
    world.plan.faults.iter().any(|(_, until, fault)| match fault {
        Fault::Lie(liar, lie) => *liar == peer && *lie != Lie::StaleBook && *until == Micros::MAX,
        Fault::Twins(peers) => peers.contains(&peer) && *until == Micros::MAX,
        _ => false,
    })
}

/// A member that is up and does not lie now, but lacks a height that its group has certified.
fn laggard(world: &World, heights: &BTreeMap<GroupId, Height>) -> Option<String> {
    world.processes.iter().filter(|process| !still_lies(world, process.id)).find_map(|process| {
        let (status, due) = (process.peer.as_ref()?.status(), *heights.get(&process.id.group())?);
        let behind = !status.ready || status.height < due;
        behind.then(|| format!("peer {} is at height {} of {due}", process.id, status.height))
    })
}
