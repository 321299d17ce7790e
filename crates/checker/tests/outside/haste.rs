//! What a hasty trader would find wrong: proceeds that are not there, stops that leak, retries that run, and refusals that act.

use crate::forgery::{Forgery, change};
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::{Event, Reply};
use harbourline_checker::request::Extra;
use harbourline_checker::signing::action_id;
use harbourline_checker::wire::{Action, Id, Key, Order, Reason, Record, Request};

/// Makes every answer to these actions a refusal.
fn refuse_all(forgery: &mut Forgery, ids: &[Id], reason: Reason) {
    let owner = forgery.requests().next().unwrap().owner;
    for found in forgery.answers() {
        if let Some(id) = found.record.answers().filter(|id| ids.contains(id)) {
            found.record = Record::Refused { id, owner, reason };
        }
    }
}

/// Puts in history that an action ran, in the place of its refusal.
fn admit(
    mut forgery: Forgery,
    refusal: impl Fn(&Record) -> bool,
    ran: fn(Id, Key) -> Record,
) -> Forgery {
    let mut found = forgery.answers().find(|it| refusal(&it.record)).unwrap().clone();
    let Record::Refused { id, owner, .. } = found.record else { unreachable!() };
    found.record = ran(id, owner);
    forgery.with(Event::History { account: owner, group: id.group, records: vec![found] })
}

fn ids(forgery: &mut Forgery, wanted: impl Fn(&Request) -> bool) -> Vec<Id> {
    forgery.requests().filter(|it| wanted(it)).map(|it| action_id(it)).collect()
}

#[test]
fn proceeds_that_cannot_be_spent_are_caught() {
    for reason in [Reason::InsufficientFunds, Reason::InDoubt] {
        let mut forgery = Forgery::calm();
        let covered = |event: &Event| if let Event::Covered(id) = event { Some(*id) } else { None };
        let spends: Vec<_> = forgery.0.iter().filter_map(covered).collect();
        refuse_all(&mut forgery, &spends, reason);
        assert!(forgery.breaks("true at once"), "{reason:?}");
    }
}

#[test]
fn a_read_that_leaves_out_a_certified_fill_is_caught() {
    let mut forgery = Forgery::new();
    let readings = forgery.answers().filter(|it| matches!(it.record, Record::Reading { .. }));
    readings.for_each(|it| it.at.height = 1);
    assert!(forgery.breaks("true at once"));
}

#[test]
fn whole_balances_that_show_half_a_fill_are_caught() {
    let mut forgery = Forgery::new();
    for event in &mut forgery.0 {
        if let Event::Whole { call, .. } = event
            && let Reply::Answer(readings) = &mut call.reply
        {
            readings.iter_mut().filter(|it| it.at.group == 0).for_each(|it| it.at.height = 1);
        }
    }
    assert!(forgery.breaks("whole means whole"));
}

#[test]
fn an_order_that_outlives_a_stop_is_caught() {
    let mut forgery = Forgery::new();
    let stops = forgery
        .answers()
        .filter(|it| matches!(it.record, Record::Acknowledged { .. } | Record::StopDone { .. }));
    stops.for_each(|it| it.at.height = 1);
    assert!(forgery.breaches("stop means stop").concat().contains("traded or rested"));
}

#[test]
fn an_order_that_outlives_the_switch_is_caught() {
    let mut forgery = Forgery::new();
    let arms = |it: &&mut Request| matches!(it.actions[0].1, Action::CancelAllAfter { .. });
    let sentry = forgery.requests().find(arms).unwrap().owner;
    let refusal = |record: &Record| matches!(record, Record::Refused { owner, reason: Reason::Stopped, .. } if *owner == sentry);
    let forgery = admit(forgery, refusal, |id, owner| Record::Escrowed {
        id,
        owner,
        amount: 1,
        offer: None,
        claiming: false,
    });
    assert!(forgery.breaches("stop means stop").concat().contains("had fired"));
}

#[test]
fn an_order_that_is_stopped_though_signed_later_is_caught() {
    let mut forgery = Forgery::new();
    let orders = ids(&mut forgery, |it| matches!(it.actions[0].1, Action::Place(_)));
    refuse_all(&mut forgery, &orders, Reason::Stopped);
    assert!(forgery.breaches("stop means stop").concat().contains("signed after every stop"));
}

#[test]
fn a_request_that_is_taken_with_no_stamp_is_caught() {
    let refusal = |it: &Record| matches!(it, Record::Refused { reason: Reason::Unstamped, .. });
    let forgery = admit(Forgery::new(), refusal, |id, owner| Record::Escrowed {
        id,
        owner,
        amount: 1,
        offer: None,
        claiming: false,
    });
    assert!(
        forgery.breaches("stop means stop").concat().contains("has an old form, and was taken")
    );
}

#[test]
fn a_retry_that_runs_again_or_is_misinformed_is_caught() {
    let forgery = Forgery::new().edit_requests(|request| {
        if request.extras.is_empty() {
            request.extras.push((0, Extra::ClientId("one".into())));
        }
    });
    assert!(forgery.breaks("a retry runs once"));
    let unlike =
        change!(Certified { record: Record::Duplicate { same, .. }, .. } => *same = !*same);
    assert!(Forgery::new().edit_answer(unlike).breaks("a retry runs once"));
}

#[test]
fn a_refusal_that_keeps_escrow_or_ends_the_old_order_is_caught() {
    let forgery = Forgery::new().without(|it| matches!(it.record, Record::Released { .. }));
    assert!(forgery.breaks("refusals change nothing"));
    let mut forgery = Forgery::new();
    let replaces =
        |it: &Request| matches!(it.actions[0].1, Action::Place(Order { replaces: Some(_), .. }));
    let edits = ids(&mut forgery, replaces);
    refuse_all(&mut forgery, &edits, Reason::WouldTake);
    assert!(forgery.breaches("refusals change nothing").concat().contains("and replaced"));
}

#[test]
fn a_replacement_that_hides_or_ignores_a_fill_or_ends_another_offer_is_caught() {
    let doctored = |edit: fn(&mut Record) -> bool| {
        let mut forgery = Forgery::new();
        forgery.edit_all(|found| _ = edit(&mut found.record));
        forgery.breaks("answers tell all")
    };
    assert!(doctored(change!(Record::Effects { replaced: Some(it), .. } => it.filled += 1)));
    assert!(doctored(change!(Record::Effects { replaced: Some(it), .. } => it.counted = 0)));
    assert!(doctored(change!(Record::Effects { replaced: Some(it), .. } => it.reserved += 1)));
    assert!(doctored(change!(Record::Effects { id, own_offers, .. } => own_offers.push(*id))));
}

#[test]
fn a_payment_to_nobody_is_caught() {
    let refusal =
        |record: &Record| matches!(record, Record::Refused { reason: Reason::UnusableAccount, .. });
    let paid = |id, from| Record::Transferred { id, from, to: from, amount: 9 };
    assert!(admit(Forgery::new(), refusal, paid).breaks("nobody pays nobody"));
}
