//! Early refusals that are unproven or untrue.

use crate::forgery::{Forgery, change};
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::{Event, Reply};
use harbourline_checker::signing::action_id;
use harbourline_checker::wire::{Action, Record, Stage};

#[test]
fn an_early_refusal_without_proof_or_consent_is_caught() {
    let mut forgery = Forgery::new();
    for event in &mut forgery.0 {
        if let Event::Posted { early, .. } = event {
            *early = false;
        }
    }
    assert!(forgery.breaks("answers are proven"));
    let unbounded = change!(Certified { record: Record::Gone(listed), .. } => listed.iter_mut().for_each(|it| it.1 = u64::MAX));
    let mut forgery = Forgery::new();
    assert!(forgery.answers().map(unbounded).filter(|fits| *fits).count() > 0);
    assert!(forgery.breaks("answers are proven"));
}

#[test]
fn a_false_listing_as_gone_is_caught() {
    let report = |edit: fn(&mut Certified)| {
        let mut forgery = Forgery::new();
        forgery.answers().filter(|it| matches!(it.record, Record::Gone(_))).for_each(edit);
        forgery.report()
    };
    assert!(report(|it| it.at.height -= 1).contains("which was still open"));
    let forgetful = report(|it| {
        let Record::Gone(listed) = &mut it.record else { unreachable!() };
        listed.iter_mut().for_each(|entry| entry.1 = 0);
    });
    assert!(forgetful.contains("which it filled"), "{forgetful}");
}

#[test]
fn a_take_that_filled_and_was_refused_early_is_caught() {
    let mut forgery = Forgery::new();
    let trades: Vec<_> = (forgery.lists().flatten())
        .filter_map(|it| match &it.record {
            Record::Filled { terms, stage: Stage::Settled, .. } => Some(terms.trades[0].clone()),
            _ => None,
        })
        .collect();
    let takes: Vec<_> = (forgery.requests())
        .filter(|request| matches!(request.actions[0].1, Action::Take { .. }))
        .map(|request| action_id(request))
        .collect();
    let trade = trades.iter().find(|trade| takes.contains(&trade.claimant.order)).unwrap();
    let mut call = forgery.calls().find(|call| !call.records().is_empty()).unwrap().clone();
    let mut lie = call.records()[0].clone();
    (lie.at.group, lie.record) =
        (trade.offer.order.group, Record::Gone(vec![(trade.offer.order, 0)]));
    call.reply = Reply::Answer(vec![lie]);
    let forgery = forgery.with(Event::Posted { id: trade.claimant.order, early: true, call });
    assert!(forgery.report().contains("was refused early, and filled"));
}

#[test]
fn a_lock_that_outlasts_an_early_refusal_is_caught() {
    let released_after = |release: Option<(u64, u64)>| {
        let mut forgery = Forgery::new();
        let refused = forgery.0.iter().find_map(|event| match event {
            Event::Posted { id, call, .. } => {
                let only_proof =
                    call.records().iter().all(|it| matches!(it.record, Record::Gone(_)));
                call.records().first().filter(|_| only_proof).map(|proof| (*id, proof.clone()))
            }
            _ => None,
        });
        let (id, mut found) = refused.unwrap();
        let owner = forgery.requests().find(|it| action_id(it) == id).unwrap().owner;
        forgery.0.retain(|event| {
            !matches!(event, Event::Posted { id: of, call, .. }
                if *of == id && call.records().iter().any(|it| it.record.answers() == Some(id)))
        });
        (found.at.group, found.at.height) = (id.group, u64::MAX);
        found.record = Record::Escrowed { id, owner, amount: 2, offer: None, claiming: true };
        let mut lock = vec![found.clone()];
        if let Some((ms, amount)) = release {
            (found.at.index, found.time) = (found.at.index + 1, found.time + ms);
            lock.push(Certified { record: Record::Released { order: id, owner, amount }, ..found });
        }
        for event in &mut forgery.0 {
            if let Event::History { account, group, records } = event
                && (*account, *group) == (owner, id.group)
            {
                records.retain(|it| !matches!(it.record,
                    Record::Escrowed { id: of, .. } | Record::Released { order: of, .. } if of == id));
                records.append(&mut lock);
            }
        }
        forgery.breaks("pending at most 10 s")
    };
    let releases = [Some((50, 2)), Some((50, 1)), Some((10_001, 2)), None];
    assert_eq!(releases.map(released_after), [false, true, true, true]);
}
