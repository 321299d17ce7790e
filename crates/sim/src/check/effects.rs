//! A refusal changes nothing, an answer tells all that its action did, and a retry runs once
//! (O3, O9, O10).

use super::{
    Records,
    answers::answer,
    liveness::{groups_of, is_sound},
};
use crate::world::{Sent, World};
use anyhow::{Result, ensure};
use harbourline_client::{Answer, Outcome};
use harbourline_types::{
    Action, ActionId, CloseCause, Effects, FillStage, GroupId, Limit, Lots, Order, Reason, Record,
    RecordRef, TimeInForce,
};
use std::collections::BTreeMap;

pub fn check(world: &World, records: &Records) -> Result<()> {
    let is_trusted = |sent: &&Sent| is_sound(world, &groups(world, sent));
    let trusted: Vec<_> = world.sent.iter().filter(is_trusted).collect();
    let is_of_trusted = |(at, _, record): &&(RecordRef, _, Record)| match record {
        Record::Closed(closed) => trusted.iter().any(|sent| sent.id == closed.order),
        _ => is_sound(world, &[at.group]),
    };
    let records: &Vec<_> = &records.iter().filter(is_of_trusted).cloned().collect();
    let answered = trusted.iter().copied().filter_map(|sent| match &sent.ended.as_ref()?.1 {
        Outcome::Answered(answer) => Some((sent, &**answer)),
        _ => None,
    });
    let answered: Vec<_> = answered.collect();
    check_replacements(world, &answered, records)?;
    check_own_offers(world, &answered, records)?;
    check_retries(&answered)
}

fn effects(answer: &Answer) -> Option<&Effects> {
    match answer.evidence.get(*answer.record.references().last()?)? {
        Record::Effects(effects) => Some(effects),
        _ => None,
    }
}

fn groups(world: &World, sent: &Sent) -> Vec<GroupId> {
    groups_of(world, &sent.act.action, sent.id.group)
}

fn placed(sent: &Sent) -> Option<&Order> {
    if let Action::Place(order) = &sent.act.action { Some(order) } else { None }
}

fn closed_by(cause: CloseCause, records: &Records) -> impl Iterator<Item = (RecordRef, ActionId)> {
    records.iter().filter_map(move |(at, _, record)| match record {
        Record::Closed(closed) if closed.cause == cause => Some((*at, closed.order)),
        _ => None,
    })
}

/// What each order has filled, as its own group settled it.
fn filled(records: &Records) -> BTreeMap<ActionId, Lots> {
    let mut filled = BTreeMap::new();
    for (at, _, record) in records {
        let Record::Filled(fill) = record else { continue };
        for trade in fill.terms.trades.iter().filter(|_| fill.stage != FillStage::Certified) {
            let ours = [trade.claimant.order, trade.offer.order]
                .into_iter()
                .filter(|id| id.group == at.group);
            ours.for_each(|order| *filled.entry(order).or_default() += trade.lots);
        }
    }
    filled
}

fn check_replacements(
    world: &World,
    answered: &[(&Sent, &Answer)],
    records: &Records,
) -> Result<()> {
    let filled = filled(records);
    let filled = |order: &ActionId| filled.get(order).copied().unwrap_or(0);
    let replaced_by =
        |new: &ActionId| placed(world.sent.iter().find(|sent| sent.id == *new)?)?.replaces;
    for (_, old) in closed_by(CloseCause::Replaced, records) {
        let tries: Vec<_> =
            world.sent.iter().filter(|it| replaced_by(&it.id) == Some(old)).collect();
        let is_refused = |sent: &&Sent| {
            answered.iter().any(|(it, answer)| it.id == sent.id && answer.refusal().is_some())
        };
        ensure!(!tries.iter().all(is_refused), "{old} is closed by an order that was refused");
    }
    for (sent, answer) in answered.iter().filter(|(_, answer)| answer.refusal().is_none()) {
        let Some(&Order { limit, replaces: Some(old), .. }) = placed(sent) else { continue };
        let told =
            effects(answer).and_then(|it| it.replaced).map_or(0, |it| it.filled + it.reserved);
        ensure!(filled(&old) <= told, "{}'s answer leaves out fills of {old}", sent.id);
        let counted = if world.plan.options.full_size { 1 } else { usize::MAX };
        let chain = std::iter::successors(Some(sent.id), replaced_by).take(counted);
        let earlier: Lots = chain.skip(1).map(|id| filled(&id)).sum();
        let (own, left) = (filled(&sent.id), limit.lots.saturating_sub(earlier));
        ensure!(own <= left, "{} fills {own}, and those that it replaced {earlier}", sent.id);
        let counted = effects(answer).and_then(|it| it.replaced).map_or(0, |it| it.counted);
        ensure!(counted <= earlier, "{} counts {counted}, and {earlier} have traded", sent.id);
    }
    Ok(())
}

/// An order ends as a self-trade only if an offer of its owner's that it crosses may have been in the book. No order
/// ends another (D8).
fn check_own_offers(world: &World, answered: &[(&Sent, &Answer)], records: &Records) -> Result<()> {
    let time = |at| world.committed_at(at).unwrap_or(world.now);
    let closes = records.iter().filter_map(|(at, _, record)| match record {
        Record::Closed(closed) => Some((closed.order, (time(*at), closed.cause))),
        _ => None,
    });
    let closes = BTreeMap::from_iter(closes);
    for (order, said) in answered {
        let ended = effects(said).map_or(&[][..], |effects| &effects.own_offers);
        ensure!(ended.is_empty(), "{} says that it has ended {ended:?}", order.id);
        let reason = match &said.record {
            Record::Refused { reason, .. } => Some(*reason),
            Record::Completed(completed) => completed.reason,
            _ => None,
        };
        let closed = closes.get(&order.id).filter(|(_, cause)| *cause == CloseCause::SelfTrade);
        let told = (reason == Some(Reason::SelfTrade)).then(|| time(said.at));
        let Some(met_at) = closed.map(|it| it.0).or(told).filter(|_| said.id == order.id) else {
            continue;
        };
        // A repeat gets the first answer.
        let first_sent =
            world.sent.iter().find(|it| it.id == order.id).map_or(order.at, |it| it.at);
        let crosses = |theirs: &Limit| {
            order.act.action.limits().any(|ours| {
                (theirs.market, theirs.side) == (ours.market, ours.side.opposite())
                    && ours.side.accepts(ours.price, theirs.price)
            })
        };
        let may_rest = |other: &&Sent| {
            placed(other).is_some_and(|it| {
                crosses(&it.limit) && matches!(it.tif, TimeInForce::Gtc | TimeInForce::PostOnly)
            })
        };
        let was_in_way = |other: &Sent| {
            let said = answer(other).filter(|said| said.id == other.id);
            let never_rested = said.filter(|said| said.resting() == 0).map(|said| time(said.at));
            let Some(gone_at) = closes.get(&other.id).map(|it| it.0).or(never_rested) else {
                return true;
            };
            // A sender ends a bid alone in a cut, and at its expiry by its own clock (D14, D18).
            first_sent <= gone_at
                || world.plan.during(other.at..met_at).may_part(&groups(world, other))
                || placed(other).is_some_and(|it| it.expires_at.is_some())
                || !is_sound(world, &groups(world, other))
        };
        let own = world
            .sent
            .iter()
            .filter(|other| other.act.owner == order.act.owner && other.at <= met_at);
        ensure!(
            own.filter(may_rest).any(was_in_way),
            "{} has met no offer of its owner's",
            order.id
        );
    }
    Ok(())
}

fn check_retries(answered: &[(&Sent, &Answer)]) -> Result<()> {
    let mut ran = BTreeMap::new();
    for (sent, answer) in answered {
        let did_run = answer.refusal().is_none() && !matches!(answer.record, Record::Duplicate(_));
        if let Some(name) = sent.act.client_id.filter(|_| did_run) {
            let first = *ran.entry((sent.act.owner, name.to_string())).or_insert(sent.id);
            ensure!(first == sent.id, "{first} and {} both ran as {name}", sent.id);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use crate::plan::{Act, Call, Conditions, Plan, order};
    use crate::{MILLISECOND, SECOND, play};
    use harbourline_types::{Action, GroupId, Limit, MarketId, PeerId, Side, TimeInForce, fixture};

    /// The bid takes one lot, so the rest is in its book before its own group can answer it.
    #[test]
    fn a_keys_ask_stops_at_its_owners_bid_that_has_no_answer_yet() {
        let conditions =
            Conditions { latency: 300, jitter: 50, sync_time: 100, checkpoint_bytes: 16 << 20 };
        let distance = |a: PeerId, b: PeerId| u64::from(a.group() != b.group()) * 50 * MILLISECOND;
        let mut plan = Plan { distance, healed_at: 3 * SECOND, ..Plan::idle(1, 2, conditions) };
        let gtc = |side, lots| {
            order(Limit { market: MarketId(0), side, price: 100, lots }, TimeInForce::Gtc)
        };
        for (at, by, action) in [
            (SECOND, (1, None), gtc(Side::Sell, 1)),
            (SECOND, (0, None), Action::GrantKey { key: fixture::trader_key(100).public() }),
            (2 * SECOND, (0, None), gtc(Side::Buy, 2)),
            (2 * SECOND + 80 * MILLISECOND, (0, Some(100)), gtc(Side::Sell, 1)),
        ] {
            let mut act = Act::new(&plan, at, by, action, GroupId(0));
            (act.client, act.broker) = (act.id.group.index(), PeerId(4 * act.id.group.0));
            plan.calls.push((at, Call::Act(act)));
        }
        let counts = play(plan, &[], false).unwrap().counts;
        assert!(counts.keys().any(|it| it.contains("SelfTrade")), "{counts:?}");
    }
}
