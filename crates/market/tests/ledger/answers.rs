//! O3 and O10: a refusal changes nothing, and an answer tells all that its action did.

use crate::script::*;
use harbourline_types::*;

fn replacing(old: ActionId, limit: Limit, tif: TimeInForce) -> Order {
    Order { replaces: Some(old), ..Order::new(limit, tif) }
}

/// What an order's answer says that it filled, left resting and did besides.
pub fn told(s: &mut Script, order: ActionId) -> (Lots, Lots, Effects) {
    let answer = s.answer(order);
    let Record::Completed(completed) = &answer else { panic!("{answer:?}") };
    let mut records = s.groups[order.group.index()].records.iter();
    match records.find(|(at, _)| Some(at) == completed.fills.last()) {
        Some((_, Record::Effects(effects))) => {
            (completed.filled, completed.resting, *effects.clone())
        }
        other => panic!("{other:?}"),
    }
}

fn fill(s: &mut Script, lots: Lots) {
    let ioc = s.place(1, buy(200, lots), Ioc);
    assert_eq!(s.outcome(ioc), Ok(lots));
    s.run_for(20);
}

#[test]
fn a_refused_replacement_leaves_the_old_order_alone() {
    let mut s = Script::new(2, 2);
    let bid = s.rest(0, buy(100, 10));
    let fok = s.order(0, replacing(bid, buy(102, 10), Fok));
    assert_eq!((s.outcome(fok), s.closed(bid)), (Err(Reason::Malformed), None));

    let held = s.request(0, BASE, vec![Action::Place(Order::new(sell(200, 1), Gtc))]);
    let early = s.order(0, replacing(held.id_at(0), sell(201, 1), Gtc));
    assert_eq!(s.outcome(early), Err(Reason::NothingToReplace));
    let held = s.submit(0, &held);
    assert_eq!(s.outcome(held), Ok(0));
    s.finish();
}

#[test]
fn an_ioc_that_replaced_an_order_is_not_refused_when_its_fill_aborts() {
    let mut s = Script::new(5, 1);
    let bid = s.rest(0, buy(100, 10));
    s.cut.insert(BASE);
    let ioc = s.order(0, replacing(bid, buy(102, 10), Ioc));
    assert_eq!((s.outcome(ioc), s.closed(bid)), (Ok(0), Some((CloseCause::Replaced, 0, 10))));
    s.finish();
}

#[test]
fn replacements_count_every_earlier_fill_and_say_so() {
    let mut s = Script::new(2, 2);
    let first = s.rest(0, sell(100, 10));
    fill(&mut s, 4);
    let second = s.order(0, replacing(first, sell(101, 10), Gtc));
    let (_, resting, effects) = told(&mut s, second);
    let old = Replaced { order: first, filled: 4, reserved: 0, counted: 4 };
    assert_eq!((resting, effects.replaced), (6, Some(old)));

    s.place(1, buy(200, 1), Ioc);
    s.run_for(6);
    let third = s.order(0, replacing(second, sell(102, 10), PostOnly));
    let (_, resting, effects) = told(&mut s, third);
    let old = Replaced { order: second, filled: 1, reserved: 0, counted: 5 };
    assert_eq!((resting, effects.replaced), (5, Some(old)));

    let too_small = s.order(0, replacing(third, sell(103, 5), Gtc));
    assert_eq!((s.outcome(too_small), s.closed(third)), (Err(Reason::AlreadyFilled), None));
    let all = s.place(1, buy(200, 50), Ioc);
    assert_eq!(s.outcome(all), Ok(5));
    s.finish();
    assert_eq!(s.holds(0, BASE), (-100, 0));
}

#[test]
fn a_full_size_replacement_counts_nothing() {
    let mut s = Script::new(2, 2);
    let first = s.rest(0, sell(100, 10));
    fill(&mut s, 4);
    let mut request = s.request(0, BASE, Vec::new());
    request.push(99, Action::Place(replacing(first, sell(101, 10), Gtc)), [Extra::FullSize]);
    let second = s.submit(0, &request);
    let (_, resting, effects) = told(&mut s, second);
    assert_eq!(
        (resting, effects.replaced.map(|old| (old.filled, old.counted))),
        (10, Some((4, 0)))
    );
    s.finish();
}

#[test]
fn a_revocation_says_whether_it_found_the_key_and_the_owners_own_is_refused() {
    let mut s = Script::new(2, 2);
    s.act(0, BASE, Action::GrantKey { key: account(1) });
    for found in [1, 0] {
        let revoke = s.act(0, BASE, Action::RevokeKey { key: account(1) });
        assert!(matches!(s.answer(revoke), Record::Acknowledged { closed, .. } if closed == found));
    }
    let own = s.act(0, BASE, Action::GrantKey { key: account(0) });
    assert_eq!(s.outcome(own), Err(Reason::Malformed));
    s.finish();
}

#[test]
fn nothing_is_paid_to_an_account_that_nobody_can_sign_for() {
    let mut s = Script::new(2, 2);
    let offer = s.rest(1, sell(100, 10));
    let off_the_curve = (2..).map(|byte| PublicKey([byte; 32])).find(|key| !key.is_on_curve());
    // On the curve, but outside the group of prime order, so that no seed gives it.
    let mixed = (2..).map(|byte| PublicKey([byte; 32])).find(PublicKey::is_on_curve);
    for to in [PublicKey([0; 32]), off_the_curve.unwrap(), mixed.unwrap()] {
        let (limit, fee) = (buy(100, 1), Some(Fee { to, ppm: 10_000 }));
        for action in [
            Action::Transfer { to, amount: 1 },
            Action::Place(Order { fee, ..Order::new(limit, Gtc) }),
            Action::Take { limit, offer, fee },
            Action::Sweep { legs: vec![SweepLeg { limit, offers: Vec::new() }], fee },
            Action::GrantKey { key: to },
        ] {
            let id = s.act(0, QUOTE, action);
            assert_eq!(s.outcome(id), Err(Reason::UnusableAccount));
        }
    }
    s.finish();
    assert_eq!(s.holds(0, QUOTE), (0, 0));
}

#[test]
fn an_ioc_whose_fill_is_aborted_says_so() {
    // The maker group's grant is lost for good, or comes after the deadline.
    for groups in [5, 2] {
        let mut s = Script::new(groups, 2);
        s.rest(1, sell(101, 1));
        let ioc = s.place(0, buy(101, 1), Ioc);
        s.run_for(6);
        s.cut.insert(BASE);
        s.run_for(if groups == 2 { 2_200 } else { 4_000 });
        s.finish();
        assert_eq!(s.outcome(ioc), Err(Reason::FillAborted));
    }
}

#[test]
fn an_ioc_that_replaced_an_order_and_was_cut_off_says_so() {
    let reason = |is_cut| {
        let mut s = Script::new(5, 1);
        let bid = s.rest(0, buy(100, 10));
        s.cut.extend(Some(BASE).filter(|_| is_cut));
        let ioc = s.order(0, replacing(bid, buy(102, 10), Ioc));
        let Record::Completed(completed) = s.answer(ioc) else { panic!("it was refused") };
        completed.reason
    };
    assert_eq!([true, false].map(reason), [Some(Reason::GroupUnreachable), None]);
}

/// An ioc finds more offers than its keeper picks in one commit. That is cut
/// off after the first. Only then has its answer a reason.
#[test]
fn an_ioc_that_had_already_traded_says_that_it_was_cut_off() {
    const OFFERS: usize = harbourline_market::bounds::CLAIM_WORK_PER_COMMIT + 2_048;
    let answer = |is_cut| {
        let mut s = Script::new(5, 2);
        (s.conditions.repeats, s.conditions.restores) = (0.0, 0.02);
        s.flood(1, Order::new(sell(100, 1), Gtc), OFFERS);
        let ioc = s.place(0, buy(100, 30_000), Ioc);
        s.run_for(10);
        s.cut.extend(Some(BASE).filter(|_| is_cut));
        let Record::Completed(completed) = s.answer(ioc) else { panic!("it was refused") };
        s.finish();
        assert_eq!((completed.filled, s.trades < OFFERS as u64), (s.trades, is_cut));
        completed.reason
    };
    assert_eq!([true, false].map(answer), [Some(Reason::GroupUnreachable), None]);
}

/// Puts the word that the claim just opened was given up in a later batch of the stream's repair.
fn bury_give_up(s: &mut Script, limit: Limit) {
    s.flood(1, Order::new(limit, Ioc), 200);
    s.run_for(5_000);
}

#[test]
fn a_refused_ioc_does_not_cancel_a_later_offer_when_a_partition_heals() {
    let mut s = Script::new(5, 2);
    s.apart.insert((BASE, QUOTE));
    let ioc = s.place(0, buy(100, 1), Ioc);
    bury_give_up(&mut s, buy(1, 1));
    assert_eq!(s.outcome(ioc), Err(Reason::FillAborted));
    let ask = s.rest(0, sell(100, 1));
    s.finish();
    let rests = s.closed(ask).is_none();
    assert!(rests);
}

#[test]
fn an_aborted_match_does_not_cancel_a_later_post_only_offer_when_a_partition_heals() {
    let mut s = Script::new(5, 3);
    // The bid's price reaches the home, and nothing comes back.
    s.place(2, buy(100, 1), Gtc);
    s.run_for(2);
    let ask = s.place(0, sell(100, 2), Gtc);
    s.run_for(4);
    s.apart.insert((BASE, QUOTE));
    s.run_for(20);
    s.cancel(0, ask);
    bury_give_up(&mut s, sell(900, 1));
    assert!(s.closed(ask).is_some());
    let later = s.place(2, buy(100, 1), PostOnly);
    assert_eq!(s.outcome(later), Ok(0));
    s.finish();
    let rests = s.closed(later).is_none();
    assert!(rests);
}
