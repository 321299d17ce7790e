//! Claims that are served out of turn.

use crate::forgery::Forgery;
use crate::story::{place, placing};
use harbourline_checker::entries::{Move, Ticket};
use harbourline_checker::evidence::Certified;
use harbourline_checker::wire::{Action, Claim, Record, Side, Tif};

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
fn an_ioc_may_leave_an_offer_only_if_a_waiting_order_holds_it() {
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
    assert_eq!([true, false].map(is_caught), [false, true]);
}
