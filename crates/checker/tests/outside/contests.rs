//! Rivals who all lose or give up, and groups that are out of reach without cause.

use crate::forgery::Forgery;
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::{Event, Outage};
use harbourline_checker::signing::action_id;
use harbourline_checker::wire::{Action, Reason, Record};

#[test]
fn a_contest_without_a_winner_is_caught_unless_a_fault_explains_it() {
    let all_lose = |reason, fault: bool| {
        let mut forgery = Forgery::calm();
        let claims = forgery.0.iter().find_map(|event| match event {
            Event::Contest { claims, .. } => Some(claims.clone()),
            _ => None,
        });
        let claims = claims.unwrap();
        claims.iter().for_each(|id| forgery.refuse(*id, reason));
        let to_ms = claims[0].admit_by;
        forgery
            .0
            .extend(fault.then(|| Event::Outage(Outage { from_ms: 0, to_ms, groups: vec![] })));
        let won = |it: &Certified| matches!(&it.record, Record::Filled { terms, .. } if claims.contains(&terms.trades[0].claimant.order));
        forgery.without(won).breaks("one rival wins")
    };
    assert!(all_lose(Reason::Contended, false));
    assert!(!all_lose(Reason::Contended, true));
    assert!(all_lose(Reason::NotEnoughOffered, true));
}

#[test]
fn a_seat_that_wins_every_dead_heat_is_caught() {
    let mut forgery = Forgery::calm();
    let heat = forgery.0.iter().find(|event| matches!(event, Event::DeadHeat(_))).unwrap().clone();
    forgery.0.extend(vec![heat; 500]);
    assert!(forgery.breaks("dead heats are even"));
}

#[test]
fn a_refusal_as_out_of_reach_is_caught_unless_a_fault_ended_within_10_s() {
    let refused = |fault_ended_ms_before: u64| {
        let mut forgery = Forgery::calm();
        let id = forgery
            .pick(|it| if let Record::Completed { id, .. } = it.record { Some(id) } else { None });
        forgery.refuse(id, Reason::GroupUnreachable);
        let sent = forgery.0.iter().filter_map(|event| match event {
            Event::Posted { id: of, call, .. } if *of == id => Some(call.sent_us / 1000),
            _ => None,
        });
        let to_ms = sent.min().unwrap() - fault_ended_ms_before;
        let outage = Outage { from_ms: to_ms - 25_000, to_ms, groups: Vec::new() };
        // On a slow machine the real run may have such refusals too.
        let breaches = forgery.with(Event::Outage(outage)).breaches("groups are in reach");
        breaches.iter().any(|it| it.contains(&format!("{id:?}")))
    };
    assert_eq!([10_000, 10_001, 30_000].map(refused), [false, true, true]);
}

#[test]
fn a_sweep_that_is_given_up_too_soon_is_caught() {
    let given_up_after = |ms: u64| {
        let mut forgery = Forgery::new();
        for event in &mut forgery.0 {
            if let harbourline_checker::log::Event::Start { genesis, .. } = event {
                genesis.timings.retry_for_ms = 3_000;
            }
        }
        let sweeps =
            forgery.requests().filter(|it| matches!(it.actions[0].1, Action::Sweep { .. }));
        let sweeps: Vec<_> = sweeps.map(|it| action_id(it)).collect();
        let (id, receipt) = forgery.pick(|it| match it.record {
            Record::Completed { id, receipt, .. } if sweeps.contains(&id) => Some((id, receipt)),
            _ => None,
        });
        let start = forgery.pick(|it| (it.at == receipt).then_some(it.time));
        forgery.refuse(id, Reason::Contended);
        forgery
            .answers()
            .filter(|it| it.record.answers() == Some(id))
            .for_each(|it| it.time = start + ms);
        (forgery, receipt)
    };
    let too_soon = |ms| given_up_after(ms).0.breaks("sweeps are retried");
    // The pauses before the 24th attempt take 2,760 ms, and the next would end at 3 s.
    assert_eq!([50, 2749, 2759].map(too_soon), [true; 3]);
    assert_eq!([2760, 2872, 3000].map(too_soon), [false; 3]);
    let (forgery, receipt) = given_up_after(3000);
    assert!(forgery.without(|it| it.at == receipt).breaks("sweeps are retried"), "never tried");
}
