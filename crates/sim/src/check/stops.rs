//! A stop ends what was called for before it and nothing that is known to be later, and no earlier
//! change of a key undoes a later one (O5, O8). Calls are ordered by when they really happened.

use super::answers::answer;
use crate::MILLISECOND;
use crate::plan::EPOCH;
use crate::world::{Sent, World};
use anyhow::{Result, ensure};
use harbourline_types::{
    Account, Action, ActionId, ClaimResult, CloseCause, FillStage, MarketId, Micros, Millis,
    Reason, Record, RecordRef, fixture::trader_key,
};
use std::collections::{BTreeMap, BTreeSet};

type Records = [(RecordRef, Millis, Record)];

/// A client signs at its next poll.
const SIGNED_WITHIN: Micros = 100;

/// The calls that may have led to the copy of an action that ran. Both clients may have signed it.
#[derive(Clone, Copy)]
struct Calls<'a> {
    first: &'a Sent,
    last: &'a Sent,
}

struct Stop<'a> {
    at: RecordRef,
    owner: Account,
    market: Option<MarketId>,
    /// The cancel-all; none for the switch.
    by: Option<Calls<'a>>,
    /// It had not run by this true time.
    not_before: Micros,
}

pub fn check(world: &World, records: &Records) -> Result<()> {
    if world.plan.over_faulted.is_some() {
        return Ok(());
    }
    let ran = admitted(world, records);
    let lapsed = super::sessions::check(&world.plan.network.genesis, records)?;
    let stop = |(at, time, record): &(RecordRef, Millis, Record)| {
        let &Record::Stopped { owner, market, by, .. } = record else { return None };
        let by = by.and_then(|id| ran.get(&id).copied());
        let not_before = not_before(world, (*at, *time), by);
        Some(Stop { at: *at, owner, market, by, not_before })
    };
    let stops: Vec<_> = records.iter().filter_map(stop).collect();
    for (id, order) in &ran {
        let met = || stops.iter().filter(|stop| stop.is_for(world, order.first));
        for stop in met().filter(|stop| stop.must_end(*order)) {
            let is_edit =
                matches!(&order.first.act.action, Action::Place(new) if new.replaces.is_some());
            check_ended((*id, is_edit), (stop.at, stop.by.map(|it| it.first.id)), records)?;
        }
        if let Some(at) = stopped_at(*id, records).filter(|_| !lapsed.contains(id)) {
            let comes_first = |stop: &&Stop| stop.at.group != at.group || stop.at < at;
            let is_explained = met().filter(comes_first).any(|stop| stop.may_end(world, *order));
            ensure!(is_explained, "{id} is stopped at {at}, but was known to follow every stop");
        }
    }
    check_keys(world, &ran, records)
}

/// The admitted actions, each with the calls of the client whose session signed it.
fn admitted<'a>(world: &'a World, records: &Records) -> BTreeMap<ActionId, Calls<'a>> {
    let mut ran = BTreeMap::new();
    for (at, _, record) in records {
        let (request, skipped) = match record {
            Record::Admitted(signed) => (&signed.request, &[][..]),
            Record::PartlyAdmitted { request, skipped } => (&request.request, &skipped[..]),
            _ => continue,
        };
        let session = request.stamp.map(|stamp| stamp.session);
        for (position, (id, _)) in (0..=u8::MAX).zip(request.identified()) {
            let is_its = |sent: &&Sent| sent.id == id && Some(sent.session) == session;
            let calls = || world.sent.iter().filter(is_its);
            let both = calls().min_by_key(|it| it.called).zip(calls().max_by_key(|it| it.called));
            if let Some((first, last)) =
                both.filter(|_| at.group == id.group && !skipped.contains(&position))
            {
                ran.insert(id, Calls { first, last });
            }
        }
    }
    ran
}

/// A true time by which the record `at` did not exist. Only fast clocks date a commit too late.
fn not_before(world: &World, (at, time): (RecordRef, Millis), by: Option<Calls>) -> Micros {
    let dated = time.saturating_sub(EPOCH + 1) * MILLISECOND;
    let dated = if world.plan.has_fast_time(at.group) { 0 } else { dated };
    dated.max(by.map_or(0, |by| by.first.at))
}

impl Stop<'_> {
    fn is_for(&self, world: &World, order: &Sent) -> bool {
        let action = &order.act.action;
        trader_key(order.act.owner).public() == self.owner
            && action.limits().any(|limit| self.market.is_none_or(|it| it == limit.market))
            && action.payers(&world.plan.network.genesis).any(|payer| payer == self.at.group)
    }

    fn by_same_client(&self, order: Calls) -> Option<Calls<'_>> {
        self.by.filter(|by| by.first.act.client == order.first.act.client)
    }

    fn must_end(&self, order: Calls) -> bool {
        match self.by_same_client(order) {
            Some(by) => order.last.called < by.first.called,
            None => order.last.called.0 + SIGNED_WITHIN < self.not_before,
        }
    }

    /// Another program's stop may end an order until its client has had an answer from as late.
    fn may_end(&self, world: &World, order: Calls) -> bool {
        let tells = |sent: &Sent| {
            let is_as_late =
                |at: RecordRef| at.group == self.at.group && at.height >= self.at.height;
            sent.act.client == order.first.act.client
                && sent.ended.as_ref().is_some_and(|(ended, _)| *ended < order.first.called.0)
                && answer(sent).is_some_and(|answer| is_as_late(answer.at))
        };
        match self.by_same_client(order) {
            Some(by) => order.first.called < by.last.called,
            None => !world.sent.iter().any(tells),
        }
    }
}

/// Where an order was refused or closed on account of a stop.
fn stopped_at(order: ActionId, records: &Records) -> Option<RecordRef> {
    let is_stop = |cause| matches!(cause, CloseCause::CancelAll | CloseCause::DeadMansSwitch);
    let found = records.iter().find(|(_, _, record)| match record {
        Record::Refused { id, reason: Reason::Stopped, .. } => *id == order,
        Record::Closed(closed) => closed.order == order && is_stop(closed.cause),
        _ => false,
    });
    found.map(|(at, ..)| *at)
}

/// An offer can be picked until the stop has taken effect in its book, and an edit that came before the
/// stop gets its receipt at its ruling (D13). The stop's end lists all that the order has still traded,
/// and after that it is neither escrowed nor claimed, and trades no more.
fn check_ended(
    (order, is_edit): (ActionId, bool),
    (stop, by): (RecordRef, Option<ActionId>),
    records: &Records,
) -> Result<()> {
    let (mut is_answered, mut traded) = (false, BTreeSet::new());
    for (at, _, record) in records.iter().filter(|(at, ..)| at.group == stop.group && *at > stop) {
        let goes_on = match record {
            // A replacement that the stop has kept from being placed has a receipt for nothing.
            Record::Escrowed(_) if is_edit && !is_answered => false,
            Record::Escrowed(it) => it.id == order && (it.amount > 0 || it.offer.is_some()),
            Record::Claimed(_) if !is_answered => false,
            Record::Claimed(claim) => {
                claim.offer == order && matches!(claim.result, ClaimResult::Reserved(_))
            }
            Record::Filled(filled) if filled.stage != FillStage::PairSettled => {
                let mut trades = filled.terms.trades.iter();
                let trades = trades.any(|it| [it.claimant.order, it.offer.order].contains(&order));
                traded.extend(trades.then_some(filled.terms.fill));
                trades && is_answered
            }
            _ => false,
        };
        if matches!(record, Record::Acknowledged { id, .. } | Record::StopDone { id, .. } if Some(*id) == by)
            || matches!(record, Record::SwitchDone { stopped, .. } if *stopped == stop)
        {
            let listed = record.finished().iter().filter(|it| it.order == order);
            let listed: BTreeSet<_> = listed.map(|it| it.fill).collect();
            ensure!(traded.is_subset(&listed), "the answer at {at} leaves out a fill of {order}");
            is_answered = true;
        }
        ensure!(
            !goes_on,
            "{order} goes on at {at}, though it was called for before the stop at {stop}"
        );
    }
    let is_told = is_answered || traded.is_empty();
    ensure!(is_told, "{order} trades after the stop at {stop}, and no answer lists that");
    Ok(())
}

/// No change of a key takes effect after a different one that its client called for later, and no
/// grant after another client's revocation that it cannot have seen. A revocation loses only to its own client.
fn check_keys(world: &World, ran: &BTreeMap<ActionId, Calls>, records: &Records) -> Result<()> {
    let mut last = BTreeMap::<_, (Calls, Micros)>::new();
    for (at, time, record) in records {
        let Some(new) = record.subject().and_then(|id| ran.get(&id).copied()) else { continue };
        let Sent { id, act, .. } = new.first;
        let (Action::GrantKey { key } | Action::RevokeKey { key }) = act.action else { continue };
        let (subject, is_grant) = ((act.owner, key, id.group), act.action.reverses());
        match record {
            Record::Acknowledged { .. } => {
                let before =
                    last.insert(subject, (new, not_before(world, (*at, *time), Some(new))));
                let Some((old, ran_after)) =
                    before.filter(|it| it.0.first.act.action != act.action)
                else {
                    continue;
                };
                let is_stale = match old.first.act.client == act.client {
                    true => new.last.called < old.first.called,
                    false => is_grant && new.last.called.0 + SIGNED_WITHIN < ran_after,
                };
                ensure!(!is_stale, "{id} undoes {}, which it was called for before", old.first.id);
            }
            Record::Refused { reason: Reason::Superseded, .. } if !is_grant => {
                let is_own_later = |it: &Calls| {
                    let other = &it.last.act;
                    (other.owner, other.client) == (act.owner, act.client)
                        && matches!(
                            other.action,
                            Action::GrantKey { .. } | Action::RevokeKey { .. }
                        )
                        && it.last.called > new.first.called
                };
                ensure!(ran.values().any(is_own_later), "the revocation {id} did not run");
            }
            _ => {}
        }
    }
    Ok(())
}
