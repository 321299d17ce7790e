//! J7: in a market that has chosen a delay, nothing takes an offer back from a claim on its way.

use crate::script::*;
use harbourline_types::*;

const DELAY: Millis = 200;

/// Market 0 delays cancels. Market 1, which has the same base, does not.
fn script() -> Script {
    Script::delaying((3, 3), DELAY)
}

fn ways_back(order: ActionId) -> [Action; 5] {
    [
        Action::Cancel { order },
        Action::Place(Order { replaces: Some(order), ..Order::new(sell(900, 2), Gtc) }),
        Action::CancelAll { market: None },
        Action::CancelAll { market: Some(MarketId(0)) },
        Action::CancelAllAfter { after_ms: Some(1) },
    ]
}

#[test]
fn every_way_to_take_an_offer_back_waits_out_the_delay_and_no_longer() {
    for way in 0..5 {
        let mut s = script();
        let offer = s.rest(0, sell(100, 2));
        s.act(0, BASE, ways_back(offer)[way].clone());
        s.run_for(DELAY / 2);
        let early = s.place(1, buy(100, 1), Ioc);
        s.run_for(DELAY / 2 + 40);
        let late = s.place(1, buy(100, 1), Ioc);
        assert_eq!(s.outcome(early), Ok(1), "{way}");
        assert_eq!(s.outcome(late).unwrap_or(0), 0, "{way}");
        assert_eq!(s.closed(offer).map(|(_, filled, released)| (filled, released)), Some((1, 1)));
        s.finish();
    }
}

#[test]
fn a_cancel_in_another_market_passes_a_full_request_of_delayed_ones() {
    let mut s = script();
    let offers = vec![Action::Place(Order::new(sell(100, 1), Gtc)); limits::MAX_ACTIONS];
    let offers = s.request(0, BASE, offers);
    s.submit(0, &offers);
    let elsewhere = s.rest(0, on(1, sell(100, 1)));
    let cancels = offers.identified().map(|(order, _)| Action::Cancel { order }).collect();
    let cancels = s.request(0, BASE, cancels);
    let (began, first) = (s.now, s.submit(0, &cancels));
    let prompt = s.cancel(0, elsewhere);
    assert!(matches!(s.answer(prompt), Record::Closed(_)) && !s.answers.contains_key(&first));
    assert!(cancels.identified().all(|(id, _)| matches!(s.answer(id), Record::Closed(_))));
    assert!((DELAY..DELAY + 40).contains(&(s.now - began)));
    s.finish();
}

/// Sends a cancel or a cancel-all, which has had its delay and waits for a fill when this returns.
fn held_cancel(s: &mut Script, way: usize) -> (Request, ActionId) {
    let offer = s.rest(0, sell(100, 2));
    let cancel = s.request(0, BASE, vec![ways_back(offer)[way].clone()]);
    let id = s.submit(0, &cancel);
    s.place(1, buy(100, 1), Ioc);
    while !s.records(BASE).any(|record| matches!(record, Record::Claimed(_))) {
        s.run_for(1);
    }
    s.cut.insert(QUOTE);
    s.run_for(2 * DELAY);
    (cancel, id)
}

fn admissions(s: &Script, request: &Request) -> usize {
    s.records(BASE)
        .filter(|it| matches!(it, Record::Admitted(it) if it.request == *request))
        .count()
}

#[test]
fn a_cancel_that_is_resent_after_its_delay_while_a_fill_holds_the_offer_runs_once() {
    for way in [0, 2] {
        let mut s = script();
        let (cancel, id) = held_cancel(&mut s, way);
        assert!(matches!(s.groups[0].exchange.fate(&id), Fate::Pending { .. }), "{way}");
        s.submit(0, &cancel);
        s.finish();
        assert_eq!(admissions(&s, &cancel), 1, "{way}");
    }
}

#[test]
fn a_delay_names_a_market_has_a_limit_and_is_part_of_the_networks_id() {
    let plain = fixture::small_network(2, 1, FUNDS).0;
    let with = |name: &str, delay| {
        let cancel_delays = [(name.to_owned(), delay)].into();
        Genesis::new(GenesisFile { cancel_delays, ..GenesisFile::clone(&plain) })
    };
    assert!([with("A0/A9", 1), with("A0/A1", 0), with("A0/A1", 1_002)].iter().all(Result::is_err));
    let delayed = Genesis::from_json(&with("A0/A1", 50).unwrap().to_json()).unwrap();
    assert!(delayed.cancel_delay(MarketId(0)) == 50 && delayed.id() != plain.id());
    assert!(!plain.to_json().contains("cancel_delays"));
}

#[test]
fn an_order_that_waits_past_its_admit_by_time_is_still_barred_by_its_cancel() {
    let mut s = script();
    let old = s.rest(0, sell(100, 1));
    let requote = vec![Action::Cancel { order: old }, Action::Place(Order::new(sell(99, 1), Gtc))];
    let admit_by = (s.now + 2_000).next_multiple_of(1_024) - 1;
    let held = Request { admit_by, ..s.request(0, BASE, requote) };
    let new = held.id_at(1);
    let cancel = s.cancel(0, new);
    assert!(matches!(s.answer(cancel), Record::NothingToCancel { fate: Fate::NotYet, .. }));
    s.run_until(admit_by - 20);
    s.submit(0, &held);
    s.run_for(50);
    s.read(BASE, Query::Health);
    let outcome = s.outcome(new);
    s.place(1, buy(99, 1), Ioc);

    let outcome = (outcome, s.end_and_audit().violations.len(), s.trades);
    assert_eq!(outcome, (Err(Reason::CancelledFirst), 0, 0));
}

#[test]
fn a_delayed_cancel_all_counts_the_iocs_that_it_ends() {
    let mut s = script();
    s.rest(1, buy(1, 1));
    s.cut.insert(BASE);
    let iocs = [(); 3].map(|()| s.place(1, buy(100, 1), Ioc));
    s.run_for(20);
    let stop = s.act(1, QUOTE, Action::CancelAll { market: None });
    s.answer(stop);
    s.finish();
    assert_eq!(iocs.map(|ioc| s.outcome(ioc)), [Err(Reason::Stopped); 3]);
    let Record::Acknowledged { closed, .. } = s.answer(stop) else { panic!() };
    let counts = closed;
    assert_eq!(counts, 4);
}

#[test]
fn a_delayed_cancel_all_is_answered_in_a_silent_group() {
    let mut s = script();
    s.conditions.repeats = 0.0;
    s.rest(0, on(1, sell(100, 1)));
    s.run_for(2_000);
    let stop = s.act(0, BASE, Action::CancelAll { market: Some(MarketId(0)) });
    s.run_for(DELAY + 10);
    let is_prompt = s.answers.contains_key(&stop);
    assert!(is_prompt);
}

/// Has `sender` cancel more of trader 0's offers within one delay than a group lets wait for funds.
/// Gives how many were refused as overloaded, and what trader 1's cancel and post-only order then get.
fn behind_a_flood(sender: u64) -> (usize, [Result<Lots, Reason>; 2]) {
    let mut s = script();
    (s.conditions.repeats, s.conditions.restores) = (0.0, 0.02);
    s.flood(0, Order::new(sell(100, 1), Gtc), 20_480);
    let cancel = |record: &Record| match record {
        Record::Escrowed(receipt) => Some(Action::Cancel { order: receipt.id }),
        _ => None,
    };
    let cancels: Vec<_> = s.records(BASE).filter_map(cancel).collect();
    let (own, _) = (s.rest(1, sell(100, 1)), s.rest(2, buy(50, 1)));
    for batch in cancels.chunks(limits::MAX_ACTIONS) {
        let request = s.request(sender, BASE, batch.to_vec());
        s.submit(sender, &request);
    }
    s.run_for(20);
    let others = [s.cancel(1, own), s.place(1, sell(50, 1), PostOnly)];
    s.finish();
    let is_overloaded =
        |it: &&Record| matches!(it, Record::Refused { reason: Reason::Overloaded, .. });
    (s.records(BASE).filter(is_overloaded).count(), others.map(|id| s.outcome(id)))
}

#[test]
fn no_flood_of_delayed_cancels_gets_anything_refused() {
    for sender in [0, 99] {
        let now = behind_a_flood(sender);
        assert_eq!(now, (0, [Ok(0), Err(Reason::WouldTake)]));
    }
}

#[test]
fn a_stranger_is_refused_before_it_waits() {
    let mut s = script();
    let order = s.rest(0, sell(100, 1));
    let by_key =
        Request { signer: Some(account(1)), ..s.request(0, BASE, vec![Action::Cancel { order }]) };
    let (began, cancels) = (s.now, [s.cancel(1, order), s.submit(1, &by_key)]);
    assert_eq!(cancels.map(|id| s.outcome(id)), [Err(Reason::NotAuthorised); 2]);
    assert!(s.now - began < 10);
    s.finish();
}

#[test]
fn an_account_that_has_used_up_its_own_room_to_wait_holds_up_nobody() {
    let mut s = script();
    (s.conditions.repeats, s.conditions.restores) = (0.0, 0.02);
    let [_, other] = [0, 1].map(|trader| s.rest(trader, sell(100, 1)));
    let stops: Vec<_> = (0..2)
        .map(|_| {
            let request =
                s.request(0, BASE, vec![Action::CancelAll { market: None }; limits::MAX_ACTIONS]);
            s.submit(0, &request)
        })
        .collect();
    let cancel = s.cancel(1, other);
    assert_eq!(
        [stops[0], stops[1], cancel].map(|id| s.outcome(id)),
        [Ok(0), Err(Reason::Overloaded), Ok(0)]
    );
    s.finish();
}

/// Sends a replacement by a trading key, and `withdraw`s it just before its delay is over. Says
/// whether the old offer has then closed, and what is left in escrow.
fn withdrawn(withdraw: fn(ActionId) -> Action) -> (bool, Atoms) {
    let mut s = script();
    s.act(0, BASE, Action::GrantKey { key: account(1) });
    let old = s.rest(0, sell(100, 2));
    let request = s.request(0, BASE, vec![ways_back(old)[1].clone()]);
    let new = s.submit(1, &Request { signer: Some(account(1)), ..request });
    s.run_for(DELAY - 20);
    let (began, withdrawal) = (s.now, s.act(0, BASE, withdraw(new)));
    assert_eq!((s.outcome(withdrawal), s.now - began < DELAY + 10), (Ok(0), true));
    s.finish();
    (s.closed(old).is_some(), s.holds(0, BASE).1)
}

#[test]
fn a_cancel_does_not_withdraw_a_replacement_during_its_delay() {
    assert_eq!(withdrawn(|order| Action::Cancel { order }), (true, 0));
}

#[test]
fn nor_does_the_revocation_of_its_key_save_the_old_offer() {
    assert_eq!(withdrawn(|_| Action::RevokeKey { key: account(1) }), (true, 0));
}

#[test]
fn a_setting_of_the_switch_that_waits_does_not_undo_a_later_one_of_its_request() {
    for (first, last) in [(0, 60_000), (20, 60_000), (20, 1_500)] {
        let mut s = script();
        let offer = s.rest(0, sell(100, 2));
        let settings = [first, last].map(|ms| Action::CancelAllAfter { after_ms: Some(ms) });
        let request = s.request(0, BASE, settings.into());
        s.submit(0, &request);
        s.run_for(2 * DELAY);
        assert!(first == 0 || s.closed(offer).is_none(), "it fired at the first setting");
        let quote = s.rest(0, sell(101, 2));
        s.run_for(2_000);
        assert_eq!(s.closed(quote).is_some(), last < 2_000, "the last setting was lost");
    }
}

#[test]
fn a_setting_of_the_switch_waits_for_no_cancel_between_it_and_the_earlier_one() {
    let mut s = script();
    let [kept, order] = [100, 101].map(|price| s.rest(0, sell(price, 2)));
    let [arm, disarm] = [Some(1), None].map(|after_ms| Action::CancelAllAfter { after_ms });
    let request = s.request(0, BASE, vec![arm, Action::Cancel { order }, disarm]);
    s.submit(0, &request);
    s.run_for(4 * DELAY);
    assert!(s.closed(order).is_some());
    assert!(s.closed(kept).is_none(), "it fired though it was disarmed");
}

/// Trader 0 has an ask at 100, and sends `first` with a post-only bid there behind it.
fn post_behind(s: &mut Script, first: Vec<Action>, is_one_request: bool) -> ActionId {
    s.rest(0, sell(100, 1));
    s.run_for(500);
    let mut actions = [first, vec![Action::Place(Order::new(buy(100, 1), PostOnly))]].concat();
    if !is_one_request {
        let request = s.request(0, QUOTE, Vec::from_iter(actions.drain(..actions.len() - 1)));
        s.submit(0, &request);
        s.run_for(30);
    }
    let request = s.request(0, QUOTE, actions);
    s.submit(0, &request);
    request.id_at(request.actions.len() - 1)
}

#[test]
fn a_post_only_order_that_still_crosses_after_its_owners_claim_is_refused() {
    let mut s = script();
    s.rest(1, sell(99, 2));
    let quote = post_behind(&mut s, vec![Action::Place(Order::new(buy(99, 1), Ioc))], true);
    assert_eq!(s.outcome(quote), Err(Reason::WouldTake));
    s.finish();
}

#[test]
fn later_claims_do_not_keep_a_post_only_order_from_its_refusal() {
    let mut s = script();
    s.rest(1, sell(100, 1_000));
    s.run_for(500);
    let quote = s.place(0, buy(100, 1), PostOnly);
    for _ in 0..100 {
        s.run_for(2);
        s.place(0, buy(100, 1), Ioc);
    }
    let is_refused = |it: &Record| matches!(it, Record::Refused { id, .. } if *id == quote);
    assert!(s.records(QUOTE).any(is_refused));
    s.finish();
}

#[test]
fn no_end_passes_a_sweep_that_stands_in_the_line_of_its_other_market() {
    for way in 0..3 {
        let mut s = script();
        s.rest(0, sell(99, 1));
        s.rest(0, sell(100, 1));
        let (order, old) = (s.rest(0, on(1, sell(100, 1))), s.rest(1, buy(50, 1)));
        s.order(1, Order { replaces: Some(old), ..Order::new(buy(100, 1), Gtc) });
        s.run_for(20);
        let sweep = s.sweep(2, &[(buy(100, 1), &[]), (on(1, buy(100, 1)), &[])]);
        s.run_for(40);
        let higher = Order { replaces: Some(order), ..Order::new(on(1, sell(900, 1)), Gtc) };
        let all = Action::CancelAll { market: Some(MarketId(1)) };
        s.act(0, BASE, [Action::Cancel { order }, Action::Place(higher), all][way].clone());
        assert_eq!(s.outcome(sweep), Ok(2), "way {way}");
        s.finish();
    }
}
