//! A stop ends what was called for before it and nothing later, and the later setting holds (O5, O8).
//! Calls are ordered by when they really happened, and not by their stamps.

use crate::MILLISECOND;
use crate::plan::{EPOCH, Fault};
use crate::world::{Sent, World};
use anyhow::{Result, ensure};
use harbourline_client::Outcome;
use harbourline_types::{
    Account, Action, ActionId, ClaimResult, FillStage, MarketId, Millis, Reason, Record, RecordRef,
    fixture::trader_key,
};
use std::collections::BTreeSet;

type Records = [(RecordRef, Millis, Record)];

/// Group time is in whole milliseconds, and trails the clocks by the age of a commit's blocks.
const TOO_CLOSE_TO_TELL: u64 = 2 * MILLISECOND;

pub fn check(world: &World, records: &Records) -> Result<()> {
    if world.plan.over_faulted.is_some() {
        return Ok(());
    }
    for (at, time, record) in records {
        let &Record::Stopped { owner, market, by } = record else { continue };
        let stop = world.sent.iter().filter(|sent| Some(sent.id) == by).min_by_key(|it| it.called);
        let is_earlier = |order: &Sent| match stop {
            Some(stop) => is_known_earlier(world, order, stop),
            None => has_true_clocks(world) && EPOCH + order.called.0 / MILLISECOND < *time,
        };
        for order in orders_of(world, owner, market).filter(|order| order.id.group == at.group) {
            if world.sent.iter().filter(|copy| copy.id == order.id).all(is_earlier) {
                check_ended(order.id, (*at, by), records)?;
            }
        }
    }
    world.sent.iter().try_for_each(|sent| check_refusal(world, sent, records))?;
    check_keys(world, records)
}

fn has_true_clocks(world: &World) -> bool {
    !world.plan.faults.iter().any(|it| matches!(it.2, Fault::Clock(..) | Fault::ClientClock(..)))
}

/// One client needs no clock to order its calls.
fn is_known_earlier(world: &World, one: &Sent, other: &Sent) -> bool {
    match one.act.client == other.act.client {
        true => one.called < other.called,
        false => has_true_clocks(world) && one.called.0 + TOO_CLOSE_TO_TELL < other.called.0,
    }
}

fn orders_of<'a>(
    world: &'a World,
    owner: Account,
    market: Option<MarketId>,
) -> impl Iterator<Item = &'a Sent> {
    world.sent.iter().filter(move |sent| {
        sent.act.action.limits().any(|limit| market.is_none_or(|market| market == limit.market))
            && trader_key(sent.act.owner).public() == owner
    })
}

/// The order is neither escrowed nor claimed after the stop, and trades no more once that is answered.
fn check_ended(
    order: ActionId,
    (stop, by): (RecordRef, Option<ActionId>),
    records: &Records,
) -> Result<()> {
    let mut is_answered = false;
    for (at, _, record) in records.iter().filter(|(at, ..)| at.group == stop.group && *at > stop) {
        let goes_on = match record {
            Record::Escrowed(receipt) => receipt.id == order,
            Record::Claimed(claim) => {
                claim.offer == order && matches!(claim.result, ClaimResult::Reserved(_))
            }
            Record::Filled(filled) if is_answered && filled.stage != FillStage::PairSettled => {
                filled
                    .terms
                    .trades
                    .iter()
                    .any(|it| [it.claimant.order, it.offer.order].contains(&order))
            }
            _ => false,
        };
        is_answered |= matches!(record, Record::Acknowledged { id, .. } if Some(*id) == by);
        ensure!(
            !goes_on,
            "{order} goes on at {at}, though it was called for before the stop at {stop}"
        );
    }
    Ok(())
}

/// An order that its client called for after its own cancel-all is not refused on account of that.
fn check_refusal(world: &World, sent: &Sent, records: &Records) -> Result<()> {
    let Some((_, Outcome::Answered(answer))) = &sent.ended else { return Ok(()) };
    if answer.refusal() != Some(Reason::Stopped) {
        return Ok(());
    }
    let owner = trader_key(sent.act.owner).public();
    let is_receipt = |record: &Record| matches!(record, Record::Escrowed(it) if it.id == sent.id);
    if let Some((_, escrowed_at, _)) = records.iter().find(|it| is_receipt(&it.2)) {
        let is_stop = |(at, time, record): &(RecordRef, Millis, Record)| {
            matches!(record, Record::Stopped { owner: stopped, .. } if *stopped == owner)
                && (at.group != sent.id.group || time >= escrowed_at)
        };
        ensure!(records.iter().any(is_stop), "{} is refused, but met no stop", sent.id);
        return Ok(());
    } else if !world.plan.faults.is_empty() {
        return Ok(());
    }
    // A client's idea of the time trails by the way of a header, and an order may wait a little (S1).
    let lag = 50 * MILLISECOND + 8 * (world.plan.conditions.latency + world.plan.conditions.jitter);
    let first = world.sent.iter().filter(|copy| copy.id == sent.id).map(|it| it.called).min();
    let called = first.unwrap_or(sent.called);
    let explains = |(at, time, record): &(RecordRef, Millis, Record)| match record {
        Record::Stopped { owner: stopped, by, .. } if *stopped == owner => {
            let is_own_earlier = |it: &Sent| it.act.client == sent.act.client && it.called < called;
            let mut copies = world.sent.iter().filter(|it| Some(it.id) == *by).peekable();
            let is_followed = copies.peek().is_some() && copies.all(is_own_earlier);
            let ends_a_wait = (at.group, at.height) == (answer.at.group, answer.at.height);
            ends_a_wait || !is_followed && called.0 < (time - EPOCH) * MILLISECOND + lag
        }
        _ => false,
    };
    ensure!(records.iter().any(explains), "{} is refused, but came after every stop", sent.id);
    Ok(())
}

/// No change of a key takes effect after a different one that its client called for later.
fn check_keys(world: &World, records: &Records) -> Result<()> {
    let key_of = |sent: &Sent| match sent.act.action {
        Action::GrantKey { key } | Action::RevokeKey { key } => {
            Some((sent.act.owner, key, sent.id.group))
        }
        _ => None,
    };
    let acknowledged = records.iter().filter_map(|(_, _, record)| match record {
        Record::Acknowledged { id, .. } => {
            let mut copies = world.sent.iter().filter(|sent| sent.id == *id);
            Some((copies.next()?, copies.next().is_none()))
        }
        _ => None,
    });
    let changes: Vec<_> = acknowledged.filter(|(sent, _)| key_of(sent).is_some()).collect();
    for key in changes.iter().map(|(sent, _)| key_of(sent)).collect::<BTreeSet<_>>() {
        let of_key: Vec<_> = changes.iter().filter(|(sent, _)| key_of(sent) == key).collect();
        for pair in of_key.windows(2) {
            let (&(first, first_once), &(then, then_once)) = (pair[0], pair[1]);
            let undoes = first.act.action != then.act.action && first.act.client == then.act.client;
            let is_stale = undoes && first_once && then_once && then.called < first.called;
            ensure!(!is_stale, "{} undoes {}, which was called for later", then.id, first.id);
        }
    }
    Ok(())
}
