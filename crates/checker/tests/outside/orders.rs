//! Offers that end too soon or too late, and safeguards that fail.

use crate::forgery::{Forgery, change};
use harbourline_checker::entries::{Ending, Replies, Ruling, Word};
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::Event;
use harbourline_checker::signing::action_id;
use harbourline_checker::wire::{Action, Cause, Key, Message, Reason, Record, Request};
use std::collections::HashMap;

#[test]
fn a_lost_receipt_or_a_dropped_offer_is_caught() {
    let mut forgery = Forgery::new();
    let receipt = forgery
        .pick(|it| matches!(it.record, Record::Escrowed { claiming: false, .. }).then_some(it.at));
    assert!(forgery.without(|it| it.at == receipt).breaks("no receipt lost"));
    let dropped = change!(Record::Closed { cause: cause @ Cause::CancelAll, .. } => *cause = Cause::DeadMansSwitch);
    assert!(Forgery::new().edit(dropped).breaks("no receipt lost"));
}

#[test]
fn an_open_offer_that_cannot_be_taken_is_caught() {
    let mut forgery = Forgery::new();
    for found in forgery.answers() {
        if let Record::Completed { id, owner, .. } = found.record {
            found.record = Record::Refused { id, owner, reason: Reason::OfferGone };
        }
    }
    assert!(forgery.breaks("offers stay fillable"));
}

#[test]
fn a_fill_after_a_cancel_is_caught() {
    let fewer = change!(Record::Closed { filled: filled @ 1.., .. } => *filled -= 1);
    assert!(Forgery::new().edit(fewer).breaks("nothing after a cancel"));
}

#[test]
fn an_order_by_a_revoked_key_is_caught() {
    let mut forgery = Forgery::new();
    let revoked = forgery.requests().find_map(|request| match request.actions[0].1 {
        Action::RevokeKey { key } => Some(key),
        _ => None,
    });
    let request = forgery.requests().find(|it| it.signer == revoked).unwrap();
    let (id, owner) = (action_id(request), request.owner);
    let mut found = forgery.answers().find(|it| it.record.answers() == Some(id)).unwrap().clone();
    found.record = Record::Escrowed { id, owner, amount: 1, offer: None, claiming: false };
    let history = Event::History { account: owner, group: id.group, records: vec![found] };
    assert!(forgery.with(history).breaks("revoked means revoked"));
}

#[test]
fn a_switch_that_fires_early_or_late_is_caught() {
    let due_times = due_times();
    let fired = |edit: &dyn Fn(&mut Certified)| {
        let mut forgery = Forgery::new();
        let by_switch = |it: &&mut Certified| {
            matches!(it.record, Record::Closed { cause: Cause::DeadMansSwitch, .. })
        };
        forgery.lists().flatten().filter(by_switch).for_each(edit);
        forgery.breaks("the switch fires") && forgery.breaks("a session's switch fires")
    };
    assert!(fired(&|it| {
        let Record::Closed { order, owner, .. } = it.record else { unreachable!() };
        let own = due_times.iter().filter(|(whose, _)| *whose == (owner, order.group));
        it.time = own.map(|(_, due)| *due).filter(|due| *due <= it.time).max().unwrap() - 1;
    }));
    assert!(fired(&|it| it.at.height += 1_000_000));
}

/// When each switch that was set was due, with its owner and group.
fn due_times() -> Vec<((Key, u16), u64)> {
    let mut forgery = Forgery::new();
    let set_at = HashMap::<_, _>::from_iter(forgery.answers().filter_map(|it| match it.record {
        Record::Acknowledged { id, .. } => Some((id, it.time)),
        _ => None,
    }));
    let due_time = |request: &mut Request| {
        let id = action_id(request);
        let due = match request.actions[0].1 {
            Action::CancelAllAfter { after_ms } => set_at.get(&id)? + after_ms?,
            Action::CancelSessionAt { at } => at,
            _ => return None,
        };
        Some(((request.owner, id.group), due))
    };
    forgery.requests().filter_map(due_time).collect()
}

#[test]
fn an_offer_that_outlasts_its_expiry_is_caught() {
    let forgery = Forgery::new().resign(|action| {
        if let Action::Place(order) = action {
            order.expires_at = order.expires_at.map(|time| time - 1000);
        }
    });
    assert!(forgery.breaks("offers expire"));
}

#[test]
fn a_cancel_all_that_is_acknowledged_before_its_orders_close_is_caught() {
    let mut forgery = Forgery::new();
    let close = forgery.pick(|it| {
        matches!(it.record, Record::Closed { cause: Cause::CancelAll, .. }).then_some(it.at)
    });
    forgery.lists().flatten().filter(|it| it.at == close).for_each(|it| it.at.height += 1_000_000);
    assert!(forgery.breaks("cancel-all closes all"));
}

#[test]
fn an_offer_that_closes_ahead_of_its_expiry_is_caught_unless_its_keepers_clock_was_there() {
    let is_caught = |keepers_time| {
        let mut forgery = Forgery::new();
        let (order, close) = forgery.pick(|it| match it.record {
            Record::Closed { order, cause: Cause::Expired, .. } => Some((order, it.clone())),
            _ => None,
        });
        forgery.lists().flatten().filter(|it| it.at == close.at).for_each(|it| it.time = 0);
        let replies = vec![Word::Ruled(order, Ruling::Ended(Ending::Closed(Cause::Expired)))];
        let message = Message::Replies(Replies { replies, question: None, time: keepers_time });
        let record = Record::Sent { to: 99, sequence: 1, ack: 0, message };
        let ruling = Certified { record, time: keepers_time, ..close };
        forgery.steps().next().unwrap().insert(0, ruling);
        forgery.says("no receipt lost", "closed by Expired")
    };
    assert_eq!([0, u64::MAX].map(is_caught), [true, false]);
}
