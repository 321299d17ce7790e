//! The promises that have a time in them.

use super::liveness::groups_of;
use crate::{MILLISECOND, plan::EPOCH, world::World};
use anyhow::{Result, ensure};
use harbourline_audit::Report;
use harbourline_peer::Peer;
use harbourline_types::{GroupId, Millis, Panel, StoredCommit, codec};

const BOUND_MS: Millis = 10_000;
/// The longest that one faulty member may keep the others' inputs waiting for a block.
const STALL_MS: Millis = 250;

/// G5: with no more than one fast clock, a group's time is never ahead of the true time.
pub fn group_time(world: &World, commit: &[u8]) -> Result<()> {
    let header = codec::decode::<StoredCommit>(commit)?.header.header;
    let ahead = header.time.saturating_sub(EPOCH + world.now / MILLISECOND);
    let excused =
        world.plan.has_fast_time(header.group) || world.plan.over_faulted == Some(header.group);
    ensure!(
        excused || ahead <= 1,
        "group {}'s time is {ahead} ms ahead of every sound clock",
        header.group
    );
    Ok(())
}

fn stalls(world: &World) -> Result<()> {
    for group in world.plan.network.genesis.groups() {
        let members = world.processes.iter().filter(|process| process.id.group() == group);
        let wait = |peer: &Peer| Some(peer.status().stages.get("queue")?.max_us / MILLISECOND);
        let mut waits: Vec<_> = members.filter_map(|member| wait(member.peer.as_ref()?)).collect();
        // The longest wait may be the faulty member's own.
        waits.sort_unstable();
        let longest = waits.iter().rev().nth(1).copied().unwrap_or(0);
        let excused = world.plan.disturbed.contains(&group);
        ensure!(
            excused || longest <= STALL_MS,
            "group {group} stalled for {longest} ms with at most one faulty member"
        );
    }
    Ok(())
}

pub fn check(world: &World, report: &Report) -> Result<()> {
    let plan = world.plan;
    stalls(world)?;
    if plan.network.genesis.groups().any(|group| plan.has_wrong_time(group)) {
        return Ok(());
    }
    let panel_answers = plan.disturbed.len() <= Panel::full(&plan.network.genesis).may_be_away();
    let is_in_reach = |group: &GroupId| panel_answers && !plan.disturbed.contains(group);
    let healed = plan.healed_at / MILLISECOND;
    for (group, hold) in
        report.groups.iter().flat_map(|g| g.long_holds.iter().map(|h| (g.group, h)))
    {
        let start = if is_in_reach(&group) { hold.from } else { hold.from.max(EPOCH + healed) };
        let (fill, late) = (hold.fill, hold.until.saturating_sub(start));
        ensure!(
            late <= BOUND_MS,
            "group {group} held fill {fill} for {late} ms with others in reach"
        );
    }
    for sent in &world.sent {
        let Some((ended, _)) = sent.ended else { continue };
        let undisturbed = groups_of(world, &sent.act.action, sent.id.group).iter().all(is_in_reach);
        let waited = (ended - sent.at) / MILLISECOND;
        // An action that its client's clock dooms is only known never to have run once it is due.
        let bounded = undisturbed && !sent.act.own_clock;
        ensure!(!bounded || waited <= BOUND_MS, "{} waited {waited} ms for sound groups", sent.id);
    }
    Ok(())
}
