//! What only whole commits show, and excuses that the record does not bear out.

use crate::forgery::{Forgery, change};
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::{Call, Event, Outage, Reply};
use harbourline_checker::wire::*;

fn without_steps(gone: impl Fn(&Record) -> bool) -> Forgery {
    let mut forgery = Forgery::new();
    forgery.steps().for_each(|all| all.retain(|it| !gone(&it.record)));
    forgery
}

#[test]
fn a_list_that_leaves_out_a_resting_order_is_caught() {
    let mut forgery = Forgery::new();
    let ends = Vec::from_iter(forgery.lists().flatten().filter_map(|it| match it.record {
        Record::Closed { owner, filled: 0, cause: Cause::Cancel(_), .. } => Some((owner, it.at)),
        _ => None,
    }));
    let is_reading = |it: &&mut Certified| matches!(it.record, Record::Reading { .. });
    for (found, (owner, at)) in forgery.answers().filter(is_reading).zip(ends) {
        let Record::Reading { query, reading, .. } = &mut found.record else { continue };
        *query = Query::OpenOrders { owner, after: None, limit: 100 };
        (*reading, found.at) =
            (Reading::OpenOrders(Vec::new()), Ref { height: at.height - 1, ..at });
    }
    assert!(forgery.breaks("lists are whole"));
}

#[test]
fn a_false_reason_or_a_wrong_escrow_is_caught() {
    for false_cause in [Cause::SelfTrade, Cause::WouldTake, Cause::Delisted] {
        let close = change!(Record::Closed { cause: cause @ Cause::DeadMansSwitch, .. } => *cause = false_cause);
        let mut forgery = Forgery::new();
        forgery.edit_all(|it| _ = close(&mut it.record));
        assert!(forgery.breaks("reasons are true"), "{false_cause:?}");
    }
    let mut forgery = Forgery::new();
    forgery.edit_all(|it| {
        _ = change!(Record::Refused { reason, .. } => *reason = Reason::Expired)(&mut it.record)
    });
    assert!(forgery.breaks("reasons are true"));
    let more = change!(Record::Escrowed { amount, offer: Some(_), .. } => *amount += 1);
    assert!(Forgery::new().edit(more).breaks("escrow is exact"));
}

#[test]
fn a_fill_or_a_refused_action_that_never_ends_is_caught() {
    assert!(without_steps(|it| matches!(it, Record::Aborted { .. })).breaks("every fill ends"));
    assert!(without_steps(|it| matches!(it, Record::Refused { .. })).breaks("every action ends"));
}

#[test]
fn an_end_by_a_switch_that_was_not_due_is_a_lost_receipt() {
    let of_session = change!(Action::CancelSessionAt { at } => *at += 60_000);
    let of_account = change!(Action::CancelAllAfter { after_ms } => *after_ms = None);
    assert!(Forgery::new().resign(|it| _ = of_session(it)).says("no receipt lost", "Switch"));
    assert!(Forgery::new().resign(|it| _ = of_account(it)).says("no receipt lost", "Switch"));
}

#[test]
fn an_order_that_runs_after_a_bar_that_called_it_live_is_caught() {
    let mut forgery = Forgery::new();
    forgery.edit_all(|it| {
        if let Record::NothingToCancel { fate: Fate::Answered { open: Some(_), .. }, .. } =
            it.record
        {
            it.at.height = 0;
        }
    });
    assert!(forgery.breaks("nothing after a cancel"));
}

#[test]
fn a_switch_whose_stop_is_late_is_caught_however_soon_its_offers_close() {
    let sooner = change!(Action::CancelAllAfter { after_ms: Some(ms) } => *ms = 1);
    let mut forgery = Forgery::calm().resign(|it| _ = sooner(it));
    // A reading in the commit before each firing shows that the group's time had come.
    let fired = |it: &&mut Certified| matches!(it.record, Record::Stopped { by: None, .. });
    let firings =
        Vec::from_iter(forgery.steps().flatten().filter(fired).map(|it| (it.at, it.time)));
    let reads = forgery.0.iter_mut().filter_map(|event| match event {
        Event::Read { call: Call { reply: Reply::Answer(all), .. }, .. } => all.last_mut(),
        _ => None,
    });
    for (found, (at, time)) in reads.zip(firings) {
        (found.at, found.time) = (Ref { height: at.height - 1, ..at }, time - 1);
    }
    assert!(forgery.breaks("the switch fires"));
}

#[test]
fn only_a_fault_of_its_groups_or_a_stall_of_the_machine_excuses_an_aborted_fill() {
    let mut forgery = Forgery::calm();
    let id = forgery
        .answers()
        .find_map(|it| if let Record::Completed { id, .. } = it.record { Some(id) } else { None });
    let (id, from_ms) = (id.unwrap(), 0);
    forgery.refuse(id, Reason::FillAborted);
    let is_caught = |more: Vec<Event>| {
        Forgery([forgery.0.clone(), more].concat()).says("groups are in reach", &format!("{id:?}"))
    };
    let (to_ms, first) = (id.admit_by + 60_000, 4 * usize::from(id.group));
    let fault = |peers| Event::Fault { kind: "Kill".into(), peers, from_ms, to_ms, problem: None };
    let call =
        Call { broker: 0, sent_us: 0, back_us: to_ms * 1000, reply: Reply::Unknown("slow".into()) };
    let slow = Event::Read { group: id.group, nonce: Bytes([0; 16]), query: Query::Health, call };
    assert!(is_caught(vec![fault(vec![first]), slow.clone()]));
    assert!(is_caught(vec![Event::Outage(Outage { from_ms, to_ms, groups: vec![99] })]));
    assert!(!is_caught(vec![fault(vec![first, first + 1])]));
    assert!(!is_caught(vec![slow, Event::Stall { from_ms, to_ms }]));
}
