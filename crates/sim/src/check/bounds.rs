//! The promises that have a time in them.

use super::{Records, answers::answer, liveness::groups_of};
use crate::{
    MILLISECOND,
    plan::{ALWAYS, EPOCH, Plan, Reach},
    world::World,
};
use anyhow::{Context, Result, ensure};
use harbourline_audit::Report;
use harbourline_peer::Peer;
use harbourline_types::{Action, Envelope, Message, Micros, Millis, Record, StoredCommit, codec};
use std::{collections::BTreeMap, ops::Range};

pub const BOUND_MS: Millis = 10_000;
/// The longest that one faulty member may keep the others' inputs waiting for a block, within a site. The drills
/// have the limits between sites.
pub const STALL_MS: Millis = 250;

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
        let excused = world.plan.during(ALWAYS).is_disturbed(group) || world.plan.is_far;
        ensure!(
            excused || longest <= STALL_MS,
            "group {group} stalled for {longest} ms with at most one faulty member"
        );
    }
    Ok(())
}

pub fn check(world: &World, report: &Report, records: &Records) -> Result<()> {
    stalls(world)?;
    holds(world, report, records)?;
    waits(world, true)
}

/// Only a group that reaches neither its partners nor a panel may keep its locks until the healing.
/// They are timed by the true clock, since a group's own may leap or run at half speed (G5).
fn holds(world: &World, report: &Report, records: &Records) -> Result<()> {
    let (mut parties, mut dated) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (at, time, record) in records {
        dated.entry((at.group, *time)).or_insert(*at);
        if let Record::Sent(Envelope { to, message: Message::Fill(fill, _), .. }) = record {
            parties.entry(*fill).or_default().extend([at.group, *to]);
        }
    }
    let plan = world.plan;
    for (group, hold) in
        report.groups.iter().flat_map(|g| g.long_holds.iter().map(|h| (g.group, h)))
    {
        let fill = hold.fill;
        let truly = |time| dated.get(&(group, time)).and_then(|at| world.committed_at(*at));
        let span = truly(hold.from).zip(truly(hold.until));
        let (from, until) = span.with_context(|| format!("no member has all of fill {fill}"))?;
        let partners = parties.get(&fill).cloned().unwrap_or(vec![group]);
        let late = in_reach_for(plan, |it| it.is_cut_off(group, &partners), from..until)
            .max(until.saturating_sub(from.max(plan.healed_at)) / MILLISECOND);
        ensure!(
            late <= BOUND_MS,
            "group {group} held fill {fill} for {late} ms with others in reach"
        );
    }
    Ok(())
}

/// How much of `span` is left once `is_out` no longer holds of the next 10 s.
fn in_reach_for(plan: &Plan, is_out: impl Fn(Reach) -> bool, span: Range<Micros>) -> Millis {
    let healings = plan.outages.iter().map(|it| it.span.end).filter(|at| span.contains(at));
    let is_in_reach = |at: &Micros| !is_out(plan.during(*at..at + BOUND_MS * MILLISECOND));
    let start = healings.chain([span.start]).filter(is_in_reach).min();
    start.map_or(0, |start| span.end.saturating_sub(start) / MILLISECOND)
}

/// A client with no first lease may wait for half of the groups, if that `is_excused`.
pub fn waits(world: &World, is_excused: bool) -> Result<()> {
    let plan = world.plan;
    for sent in &world.sent {
        let Some((ended, _)) = sent.ended else { continue };
        let (home, action) = (sent.id.group, &sent.act.action);
        // These wait for the fills of the orders that they end, which may be with any group.
        let may_wait_for_any = match action {
            Action::Place(order) => order.replaces.is_some(),
            Action::Take { .. } | Action::Sweep { .. } | Action::Transfer { .. } => false,
            _ => true,
        };
        // A client believes nothing until over half of the groups have told it who the members are (T3).
        let lacks_lease = world.clients[sent.act.client].leased_at.is_none_or(|at| sent.at < at);
        let groups = match may_wait_for_any {
            true => plan.network.genesis.groups().collect(),
            false => groups_of(world, action, home),
        };
        // An action that a wrong clock dooms is only known never to have run once it is due.
        let may_be_doomed = sent.act.own_clock || plan.has_wrong_time(home);
        // A certificate has records of each group, which one that is out cannot give.
        let is_out = groups.iter().any(|group| plan.during(sent.at..ended).is_disturbed(*group));
        let certified = answer(sent).filter(|answer| is_out && !answer.fills.is_empty());
        let ended = certified.and_then(|answer| world.committed_at(answer.at)).unwrap_or(ended);
        let must_wait = |it: Reach| {
            it.is_cut_off(home, &groups) || is_excused && lacks_lease && it.may_lose_half(home)
        };
        let waited = in_reach_for(plan, must_wait, sent.at..ended);
        ensure!(
            may_be_doomed || waited <= BOUND_MS,
            "{} waited {waited} ms for sound groups",
            sent.id
        );
    }
    Ok(())
}
