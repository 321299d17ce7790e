//! Claims that are served out of turn.

use crate::forgery::Forgery;
use crate::story::{place, placing};
use harbourline_checker::entries::{Move, Ticket};
use harbourline_checker::evidence::Certified;
use harbourline_checker::signing::action_id;
use harbourline_checker::wire::{Action, Claim, Reason, Record, Side, Tif};
use std::collections::{BTreeMap, BTreeSet};

#[test]
fn a_queued_or_a_hidden_claim_is_caught() {
    let mut forgery = Forgery::new();
    let served =
        |it: &Certified| matches!(it.record, Record::Claimed { result: Claim::Reserved(_), .. });
    let claims =
        forgery.lists().find(|list| list.len() > 1 && list[..2].iter().all(served)).unwrap();
    let Record::Claimed { result, .. } = &mut claims[0].record else { unreachable!() };
    *result = Claim::Queued;
    let report = forgery.report();
    assert!(report.contains("out of turn"), "{report}");
    let first = |it: &Certified| matches!(it.record, Record::Claimed { place: 1, .. });
    assert!(Forgery::new().without(first).breaks("claims in order"));
}

#[test]
fn a_claim_that_passes_a_better_or_an_older_offer_is_caught() {
    let upside_down = Forgery::new().resign(|action| {
        if let Action::Place(order) = action {
            order.limit.price = 5000 - order.limit.price;
        }
    });
    assert!(upside_down.says("best offer first", "and passed"));
    let mut newest_first = Forgery::new();
    for found in newest_first.lists().flatten() {
        if let Record::Escrowed { .. } = found.record {
            // All receipts move below the first commit, in the opposite order.
            (found.at.height, found.at.index) =
                (0, u32::MAX - (found.at.height as u32 * 1024 + found.at.index));
        }
    }
    assert!(newest_first.says("best offer first", "and passed"));
}

#[test]
fn an_ioc_that_leaves_a_free_offer_is_caught() {
    let forgery = Forgery::new().resign(|action| match action {
        Action::Place(order) if order.tif == Tif::Ioc => order.limit.lots += 1,
        _ => {}
    });
    assert!(forgery.says("best offer first", "came up short"));
}

#[test]
fn an_ioc_that_runs_at_once_may_leave_no_offer_that_a_waiting_order_holds() {
    let is_caught = |holds| {
        let mut forgery = Forgery::new().resign(|action| match action {
            Action::Place(order) if order.tif == Tif::Ioc => order.limit.lots += 1,
            _ => {}
        });
        // On each side of each book, an order that wants everything waits for good.
        for found in forgery.steps().flatten() {
            let Record::Ran { market, moves } = &mut found.record else { continue };
            for (side, price) in [(Side::Buy, u64::MAX), (Side::Sell, 1)] {
                let mut order = placing(1, side, 1 << 40, price, Tif::Ioc);
                order.limit.market = *market;
                let ticket = Ticket { side, number: u64::MAX };
                let waits = [Move::Entered(ticket, place(order)), Move::Waits { ticket, holds }];
                if matches!(moves.first(), Some(Move::Entered(..))) {
                    moves.splice(..0, waits);
                }
            }
        }
        forgery.says("best offer first", "came up short")
    };
    assert_eq!([true, false].map(is_caught), [true, true]);
}

/// Every bid that can rest runs only at the end of its book's moves.
fn hold_up_bids(forgery: &mut Forgery) {
    let (mut bids, mut late) = (BTreeSet::new(), BTreeMap::<u64, Vec<Move>>::new());
    let mut last = BTreeMap::new();
    for found in forgery.steps().flatten() {
        let Record::Ran { market, moves } = &mut found.record else { continue };
        let is_of_bid = |made: &mut Move| match made {
            Move::Entered(ticket, entry) if ticket.side == Side::Buy => {
                let rests = entry.placing().is_some_and(|it| it.tif != Tif::Ioc);
                rests && bids.insert((*market, *ticket))
            }
            Move::Released(ticket) => bids.contains(&(*market, *ticket)),
            _ => false,
        };
        late.entry(*market).or_default().extend(moves.extract_if(.., is_of_bid));
        last.insert(*market, moves);
    }
    last.into_iter().for_each(|(market, moves)| moves.extend(late.remove(&market).unwrap()));
}

#[test]
fn a_sale_may_miss_a_saved_bid_only_if_that_was_on_its_way_and_the_answer_says_so() {
    let is_caught = |(reason, is_on_its_way)| {
        let mut forgery = Forgery::new();
        let sales = BTreeSet::from_iter(forgery.requests().filter_map(|request| {
            let Action::Place(order) = &request.actions[0].1 else { return None };
            (order.tif == Tif::Ioc && order.limit.side == Side::Sell).then(|| action_id(request))
        }));
        // Nothing is picked or held, and each sale is answered with nothing.
        for found in forgery.steps().flatten() {
            let Record::Ran { moves, .. } = &mut found.record else { continue };
            moves.retain(|it| !matches!(it, Move::Bound { .. } | Move::Waits { .. }));
        }
        forgery.edit_all(|found| {
            if let Record::Completed { id, filled, reason: told, .. } = &mut found.record
                && sales.contains(id)
            {
                (*filled, *told) = (0, Some(reason));
            }
        });
        if is_on_its_way {
            hold_up_bids(&mut forgery);
        }
        let breaches = forgery.breaches("best offer first");
        let is_short = |id| breaches.iter().any(|it| it.contains(&format!("{id:?} came up short")));
        sales.iter().any(is_short)
    };
    let unreachable = Some(Reason::GroupUnreachable);
    let cases = [(unreachable, true), (unreachable, false), (None, true)];
    assert_eq!(cases.map(is_caught), [false, true, true]);
}
