//! An end waits for the other group's answer, whatever delay its market was founded with (J7).

use crate::script::*;
use harbourline_types::*;

fn fenced(link_ms: Millis) -> (Script, ActionId) {
    founded_with(FENCED, link_ms)
}

fn founded_with(delay: Millis, link_ms: Millis) -> (Script, ActionId) {
    let mut s = Script::delaying((3, 2), delay);
    let offer = s.rest(0, sell(100, 1));
    s.conditions.delay_ms = (link_ms, link_ms);
    (s, offer)
}

pub fn ways_back(order: ActionId) -> [Action; 5] {
    [
        Action::Cancel { order },
        Action::CancelAll { market: None },
        Action::CancelAll { market: Some(MarketId(0)) },
        Action::CancelAllAfter { after_ms: Some(0) },
        Action::Place(Order { replaces: Some(order), ..Order::new(sell(200, 1), Gtc) }),
    ]
}

fn time_to_close(s: &mut Script, offer: ActionId) -> Millis {
    let began = s.now;
    while s.closed(offer).is_none() && s.now < began + 5_000 {
        s.run_for(1);
    }
    s.now - began
}

#[test]
fn no_way_back_passes_an_order_that_had_opened_however_late_its_claim_is() {
    for (way, delay) in (0..5).flat_map(|way| [(way, FENCED), (way, 50)]) {
        let (mut s, offer) = founded_with(delay, 1);
        let ioc = s.place(1, buy(100, 1), Ioc);
        s.conditions.delay_ms = (400, 400);
        s.run_for(3);
        // The answer overtakes the claim on its way, and must not count before it.
        s.conditions.delay_ms = (1, 1);
        s.act(0, BASE, ways_back(offer)[way].clone());
        assert_eq!(s.outcome(ioc), Ok(1), "way {way}");
        s.finish();
    }
}

#[test]
fn an_end_takes_one_round_trip_between_the_groups() {
    for (way, link_ms) in (0..5).flat_map(|way| [(way, 5), (way, 100)]) {
        let (mut s, offer) = fenced(link_ms);
        s.act(0, BASE, ways_back(offer)[way].clone());
        assert!(
            (3 * link_ms..3 * link_ms + 5).contains(&time_to_close(&mut s, offer)),
            "way {way}"
        );
        s.finish();
    }
}

#[test]
fn a_group_that_does_not_answer_holds_an_end_until_its_claims_are_out_of_time() {
    for (way, cut_for) in (0..5).flat_map(|way| [(way, 0), (way, 5_000)]) {
        let (mut s, offer) = fenced(5);
        s.cut.insert(QUOTE);
        s.rest(1, sell(99, 1));
        s.run_for(cut_for);
        s.act(0, BASE, ways_back(offer)[way].clone());
        assert!((2_000..2_020).contains(&time_to_close(&mut s, offer)), "way {way}");
        s.finish();
    }
}

#[test]
fn a_cancel_all_waits_for_no_market_in_which_its_owner_has_no_offer() {
    let (mut s, _) = fenced(5);
    let elsewhere = s.rest(1, on(1, sell(100, 1)));
    s.cut.insert(QUOTE);
    s.act(1, BASE, Action::CancelAll { market: None });
    assert!(time_to_close(&mut s, elsewhere) < 20);
}

#[test]
fn a_maker_moves_both_its_quotes_past_each_other() {
    let (mut s, ask) = fenced(20);
    let bid = s.rest(0, buy(99, 1));
    let began = s.now;
    let moved = [(ask, sell(110, 1)), (bid, buy(109, 1))].map(|(old, limit)| {
        s.order(0, Order { replaces: Some(old), ..Order::new(limit, PostOnly) })
    });
    assert_eq!(moved.map(|id| s.outcome(id)), [Ok(0); 2]);
    assert!(s.now - began < 200);
    s.finish();
}

#[test]
fn a_group_that_does_not_answer_holds_up_a_switch_in_no_other_market() {
    for is_of_session in [false, true] {
        let (mut s, held_up) = fenced(5);
        let sound = s.rest(0, on(1, sell(100, 1)));
        let late = s.request(0, BASE, vec![Action::Place(Order::new(on(1, sell(101, 1)), Gtc))]);
        s.cut.insert(QUOTE);
        let setting = match is_of_session {
            true => Action::CancelSessionAt { at: s.now + 200 },
            false => Action::CancelAllAfter { after_ms: Some(200) },
        };
        s.act(0, BASE, setting);
        assert!((200..220).contains(&time_to_close(&mut s, sound)));
        let late = s.submit(0, &late);
        s.run_for(100);
        assert_eq!(s.closed(held_up), None, "an earlier order may be on its way");
        assert!(time_to_close(&mut s, held_up) < 2_000 - 80);
        assert_eq!(s.outcome(late), Err(Reason::Stopped));
        s.finish();
    }
}

#[test]
fn a_late_renewal_calls_off_no_firing_that_a_silent_group_holds_up() {
    for after_ms in [Some(60_000), None] {
        let (mut s, offer) = fenced(5);
        s.cut.insert(QUOTE);
        s.act(0, BASE, Action::CancelAllAfter { after_ms: Some(200) });
        s.run_for(500);
        let late = s.act(0, BASE, Action::CancelAllAfter { after_ms });
        assert_eq!(s.outcome(late), Ok(0));
        let next = s.rest(0, sell(101, 1));
        s.finish();
        assert_eq!([offer, next].map(|it| s.closed(it).is_some()), [true, false]);
    }
}

#[test]
fn nor_does_a_late_renewal_of_a_sessions_switch() {
    let (mut s, held_up) = fenced(5);
    let sound = s.rest(0, on(1, sell(100, 1)));
    s.cut.insert(QUOTE);
    s.act(0, BASE, Action::CancelSessionAt { at: s.now + 200 });
    s.run_for(500);
    let renewal = Action::CancelSessionAt { at: s.now + 60_000 };
    let late = s.request(0, BASE, vec![renewal, Action::Place(Order::new(sell(101, 1), Gtc))]);
    s.submit(0, &late);
    s.finish();
    assert_eq!([0, 1].map(|at| s.outcome(late.id_at(at))), [Ok(0); 2]);
    let closed = [sound, held_up, late.id_at(1)].map(|it| s.closed(it).is_some());
    assert_eq!(closed, [true, true, false]);
}

#[test]
fn a_switch_of_just_4500_ms_fires_before_the_inputs_of_its_commit() {
    for (span, is_late) in [(4_501, true), (4_500, true), (4_501, false), (4_500, false)] {
        let (mut s, offer) = fenced(5);
        s.act(0, BASE, Action::CancelAllAfter { after_ms: Some(span) });
        let ioc = s.place(1, buy(100, 1), Ioc);
        // It is escrowed just as the switch is due, or 1 ms before.
        s.groups[QUOTE.index()].ahead = span - Millis::from(!is_late);
        // The claim comes in the setting's next commit, which is just that much later.
        s.run_for(9);
        s.groups[BASE.index()].ahead = span - 5;
        s.finish();
        let is_telling = |it: &&Record| matches!(it, Record::Stopped { .. }) || it.step().is_some();
        let first = s.records(BASE).find(is_telling);
        assert!(matches!(first, Some(Record::Stopped { .. })), "{span}: {first:?}");
        let closed = is_late.then_some((CloseCause::DeadMansSwitch, 0, 1));
        assert_eq!((s.outcome(ioc), s.closed(offer)), (Ok(Lots::from(!is_late)), closed));
    }
}

#[test]
fn an_order_whose_group_is_silent_has_its_offer_or_fails_and_is_never_passed() {
    for (way, silence) in (0..5).flat_map(|way| [1_200, 1_900, 2_100].map(|it| (way, it))) {
        let (mut s, offer) = fenced(1);
        s.rest(0, sell(101, 1));
        let ioc = s.place(1, buy(101, 1), Ioc);
        s.act(0, BASE, ways_back(offer)[way].clone());
        s.conditions.delay_ms = (silence, silence);
        s.run_for(silence - 5);
        s.conditions.delay_ms = (1, 1);
        let outcome = s.outcome(ioc).map(|_| crate::priority::prices_paid(&s, ioc));
        assert_eq!(
            outcome,
            if silence < 2_000 { Ok(vec![100]) } else { Err(Reason::GroupUnreachable) },
            "way {way}"
        );
        s.finish();
    }
}
