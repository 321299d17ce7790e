//! A real run's books, which disagree with what its traders signed and saw.

use crate::forgery::{Forgery, change};
use harbourline_checker::entries::{Entry, Move};
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::Event;
use harbourline_checker::signing::action_id;
use harbourline_checker::wire::*;
use std::collections::HashSet;

fn with_entries(edit: impl Fn(&mut Entry) -> bool) -> Forgery {
    let mut forgery = Forgery::calm();
    let edit =
        |made: &mut Move| if let Move::Entered(_, entry) = made { edit(entry) } else { false };
    assert!(forgery.moves().map(edit).filter(|fits| *fits).count() > 0, "none fits");
    forgery
}

#[test]
fn an_entry_that_differs_from_its_request_is_caught() {
    let edits: [fn(&mut Entry) -> bool; 6] = [
        change!(Entry::Place { order, .. } => order.limit.price += 1),
        change!(Entry::Place { order, .. } => order.limit.lots += 1),
        change!(Entry::Place { order, .. } => order.serial.place += 1),
        change!(Entry::Replace { counts_picks, .. } => *counts_picks = true),
        change!(Entry::Sweep(sweep) => sweep.is_alone = true),
        change!(Entry::Sweep(sweep) => sweep.legs[0].named.clear()),
    ];
    for (number, edit) in edits.into_iter().enumerate() {
        assert!(with_entries(edit).breaks("entered as signed"), "edit {number}");
    }
}

/// No later claim proves that these offers were free.
#[test]
fn offers_at_the_best_price_that_never_trade_are_caught() {
    let untouched =
        HashSet::<Id>::from_iter(Forgery::new().lists().flatten().filter_map(
            |it| match it.record {
                Record::Closed { order, filled: 0, .. } => Some(order),
                _ => None,
            },
        ));
    let forgery = with_entries(|entry| match entry {
        Entry::Place { order, .. } if untouched.contains(&order.party.order) => {
            order.limit.price = if order.limit.side == Side::Sell { 1 } else { 1 << 30 };
            true
        }
        _ => false,
    });
    assert!(forgery.says("no offer is passed", "and passed"));
    assert!(forgery.says("no needless shortfall", "came up short at"));
}

#[test]
fn a_take_that_is_turned_away_from_a_free_offer_outside_the_book_is_caught() {
    let mut forgery = Forgery::calm();
    let lasting =
        HashSet::<Id>::from_iter(forgery.lists().flatten().filter_map(|it| match it.record {
            Record::Closed { order, cause: Cause::CancelAll, released: 2.., .. } => Some(order),
            _ => None,
        }));
    let is_take = |it: &&mut Request| matches!(it.actions[0].1, Action::Take { offer, .. } if lasting.contains(&offer));
    let takes = Vec::from_iter(forgery.requests().filter(is_take).map(|it| action_id(it)));
    takes.into_iter().for_each(|id| forgery.refuse(id, Reason::NotEnoughOffered));
    assert!(forgery.says("no needless shortfall", "though enough was free"));
}

#[test]
fn an_answer_that_comes_before_its_order_is_in_the_book_is_caught() {
    let mut early = Forgery::calm();
    early.calls().for_each(|call| call.back_us = call.sent_us);
    assert!(early.says("books keep real time", "ran behind the later"));
    let mut lost = Forgery::calm();
    for made in lost.moves().filter(|it| matches!(it, Move::Released(it) if it.side == Side::Buy)) {
        *made = Move::Up;
    }
    assert!(lost.says("books keep real time", "never reached its book"));
}

#[test]
fn an_offer_that_stays_open_after_its_book_has_ended_it_is_caught() {
    for side in [Side::Buy, Side::Sell] {
        let mut forgery = Forgery::new();
        let offers =
            HashSet::<Id>::from_iter(forgery.lists().flatten().filter_map(|it| match it.record {
                Record::Escrowed { id, offer: Some(limit), .. } if limit.side == side => Some(id),
                _ => None,
            }));
        let is_close = |it: &&mut Certified| matches!(it.record, Record::Closed { order, .. } if offers.contains(&order));
        forgery.lists().flatten().filter(is_close).for_each(|it| it.at.height += 100);
        assert!(forgery.breaks("ends close offers"), "{side:?}");
    }
}

#[test]
fn a_trade_that_nobody_picked_is_caught() {
    let mut forgery = Forgery::new();
    forgery.edit_all(|it| {
        _ = change!(Record::Filled { terms, .. } => terms.trades[0].price += 1)(&mut it.record)
    });
    assert!(forgery.says("picks settle", "nobody picked"));
}

#[test]
fn an_ioc_that_failing_sweeps_starve_is_caught() {
    let forgery = Forgery::calm();
    let siege = |it: &Event| if let Event::Siege { ioc, .. } = it { Some(*ioc) } else { None };
    let ioc = forgery.0.iter().find_map(siege).unwrap();
    let is_its_fill =
        |it: &Certified| it.record.settled_trades().iter().any(|it| it.claimant.order == ioc);
    assert!(forgery.without(is_its_fill).says("sweeps hide nothing", "failing sweeps kept"));
}

#[test]
fn a_bids_trade_that_is_dated_at_its_expiry_is_caught() {
    let mut forgery = Forgery::new();
    let (bid, time) = forgery.pick(|it| {
        let sale = it.record.settled_trades().iter().find(|it| it.side == Side::Sell)?;
        Some((sale.offer.order, sale.offer_is_taker.time()?))
    });
    let forgery = forgery.edit_requests(|request| {
        if action_id(request) == bid
            && let Action::Place(order) = &mut request.actions[0].1
        {
            order.expires_at = Some(time);
        }
    });
    assert!(forgery.says("claims in order", "expired at"));
}

#[test]
fn an_order_that_is_called_contended_for_nothing_is_caught() {
    let mut forgery = Forgery::calm();
    let siege = |it: &Event| if let Event::Siege { ioc, .. } = it { Some(*ioc) } else { None };
    let ioc = forgery.0.iter().find_map(siege).unwrap();
    forgery.refuse(ioc, Reason::Contended);
    assert!(forgery.breaks("contended is true"));
    let cut_short =
        change!(Record::Closed { cause: cause @ Cause::Expired, .. } => *cause = Cause::Contended);
    assert!(Forgery::calm().edit(cut_short).breaks("contended is true"));
}

#[test]
fn an_edit_that_stays_though_it_counted_what_never_traded_is_caught() {
    let mut forgery = Forgery::new();
    let is_edit = |it: &&mut Request| {
        matches!(it.actions[0].1, Action::Place(Order { replaces: Some(_), .. }))
    };
    let edits =
        HashSet::<Id>::from_iter(forgery.requests().filter(is_edit).map(|it| action_id(it)));
    forgery.edit_all(|it| match &mut it.record {
        Record::Escrowed { id, offer: Some(limit), .. } if edits.contains(id) => limit.lots -= 1,
        _ => {}
    });
    assert!(forgery.says("answers tell all", "was placed less"));
    // It has not stayed if its answer says that it has ended, for whatever cause.
    for found in forgery.answers() {
        if let Record::Escrowed { id, owner, .. } | Record::Completed { id, owner, .. } =
            found.record
            && edits.contains(&id)
        {
            let (receipt, fills, reason) = (found.at, Vec::new(), Some(Some(Reason::WouldTake)));
            found.record =
                Record::Completed { id, owner, receipt, fills, filled: 0, resting: 0, reason };
        }
    }
    assert!(!forgery.says("answers tell all", "was placed less"));
}

#[test]
fn a_record_made_beside_a_replay_blames_no_book_for_the_commits_that_it_lacks() {
    let mut beside = Forgery::calm();
    beside.0.retain(|event| !matches!(event, Event::Steps(_)));
    assert!(beside.says("books keep real time", "never reached its book"));
    for event in &mut beside.0 {
        if let Event::Start { alone, .. } = event {
            *alone = false;
        }
    }
    assert!(!beside.breaks("books keep real time"));
}
