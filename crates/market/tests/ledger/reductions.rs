//! O17: an offer gets smaller and keeps its place.

use crate::endings::{DELAY, hold_in_vain, replacing};
use crate::script::*;
use harbourline_types::*;

fn reduce(s: &mut Script, order: ActionId, lots: Lots) -> ActionId {
    s.act(0, order.group, Action::Reduce { order, market: MarketId(0), lots })
}

/// The order's size, and what was taken off it.
fn reduced(s: &mut Script, id: ActionId) -> (Lots, Lots) {
    match s.answer(id) {
        Record::Reduced(it) => (it.size, it.released),
        other => panic!("{other:?}"),
    }
}

#[test]
fn it_keeps_its_place_and_frees_its_escrow_and_nothing_makes_it_larger_or_reduces_twice() {
    let mut s = Script::new(2, 3);
    let order = s.rest(0, sell(100, 10));
    s.rest(1, sell(100, 10));
    for (lots, after) in [(4, (4, 6)), (4, (4, 0)), (7, (4, 0)), (Lots::MAX, (4, 0))] {
        let id = reduce(&mut s, order, lots);
        assert_eq!((reduced(&mut s, id), s.holds(0, BASE).1), (after, 40));
    }
    let strangers = s.act(1, BASE, Action::Reduce { order, market: MarketId(0), lots: 1 });
    assert!(s.outcome(strangers).is_err());
    s.place(2, buy(100, 5), Ioc);
    s.finish();
    let trades: Vec<_> = s.settled(BASE).iter().map(|it| (it.offer.owner, it.lots)).collect();
    assert_eq!(trades, [(account(0), 4), (account(1), 1)]);
    assert_eq!(s.holds(0, BASE), (-40, 0));
}

#[test]
fn one_that_counts_in_the_lots_of_another_market_is_refused() {
    let mut s = Script::new(3, 1);
    let order = s.rest(0, sell(100, 10));
    for (market, lots) in [(MarketId(1), 8), (MarketId(1), 0), (MarketId(999), 8)] {
        let id = s.act(0, BASE, Action::Reduce { order, market, lots });
        s.answer(id);
        assert_eq!(s.holds(0, BASE).1, 100);
        assert_eq!(s.outcome(id), Err(Reason::WrongMarket));
    }
    s.finish();
}

#[test]
fn all_of_it_can_be_taken_until_its_turn_and_its_size_includes_what_was() {
    for (taken, rests) in [(3, true), (5, false), (8, false)] {
        let mut s = Script::delaying((2, 2), DELAY);
        let order = s.rest(0, sell(100, 10));
        let id = reduce(&mut s, order, 4);
        s.run_for(DELAY - 12);
        let ioc = s.place(1, buy(100, taken), Ioc);
        assert_eq!(s.outcome(ioc), Ok(taken));
        assert_eq!(matches!(s.answer(id), Record::Reduced(_)), rests);
        s.finish();
        assert_eq!(
            s.closed(order),
            (!rests).then_some((CloseCause::Cancel(id), taken, 10 - taken))
        );
        assert_eq!(s.holds(0, BASE).1, if rests { 10 } else { 0 });
    }
}

#[test]
fn size_that_a_failed_fill_gives_back_never_rests_above_what_was_asked() {
    for held in [3, 6] {
        let mut s = Script::new(3, 2);
        let order = s.rest(0, sell(100, 10));
        hold_in_vain(&mut s, order, held);
        let id = reduce(&mut s, order, 4);
        s.answer(id);
        s.run_for(5_000);
        s.finish();
        assert_eq!(s.holds(0, BASE), (-40, 40));
    }
}

#[test]
fn its_size_includes_what_the_orders_that_it_replaced_had_filled() {
    let mut s = Script::delaying((2, 2), DELAY);
    let old = s.rest(0, sell(100, 10));
    let ioc = s.place(1, buy(100, 3), Ioc);
    s.answer(ioc);
    let new = s.act(0, BASE, replacing(old, sell(101, 10), Gtc));
    s.run_for(20);
    let id = reduce(&mut s, new, 5);
    assert_eq!((reduced(&mut s, id), s.holds(0, BASE).1), ((5, 5), 20));
    s.finish();
}

#[test]
fn what_it_frees_cannot_be_spent_to_make_a_waiting_replacement_fail() {
    let mut s = Script::delaying((2, 2), DELAY);
    let order = s.rest(0, sell(100, FUNDS / 10));
    let id = reduce(&mut s, order, 1);
    s.run_for(DELAY / 2);
    s.act(0, BASE, replacing(order, sell(101, FUNDS / 10), Gtc));
    reduced(&mut s, id);
    let transfer = s.act(0, BASE, Action::Transfer { to: account(1), amount: 1 });
    assert_eq!(s.outcome(transfer), Err(Reason::InsufficientFunds));
    s.finish();
    assert_eq!(s.holds(0, BASE).1, FUNDS);
}

/// Moves an offer to 101, with a size that was read from it.
fn edit(s: &mut Script, old: ActionId, lots: Lots) -> ActionId {
    let mut request = s.request(
        0,
        BASE,
        vec![Action::Place(Order { replaces: Some(old), ..Order::new(sell(101, lots), Gtc) })],
    );
    request.extras.push((0, Extra::KeptSize));
    s.submit(0, &request)
}

#[test]
fn an_edit_that_keeps_its_size_undoes_no_reduction_whenever_that_comes() {
    for (delay, lead) in [0, DELAY]
        .into_iter()
        .flat_map(|it| [-300, -20, -1, 0, 1, 20, 300i64].map(|lead| (it, lead)))
    {
        let mut s = Script::delaying((2, 2), delay);
        let old = s.rest(0, sell(100, 10));
        let early = (lead < 0).then(|| edit(&mut s, old, 10));
        s.run_for((-lead).max(0) as Millis);
        let cut = reduce(&mut s, old, 2);
        s.run_for(lead.max(0) as Millis);
        let new = early.unwrap_or_else(|| edit(&mut s, old, 10));
        let outcomes = [cut, new].map(|id| s.outcome(id));
        if lead < 0 {
            assert_eq!(outcomes, [Err(Reason::NothingToReplace), Ok(0)], "{delay}, {lead}");
        } else {
            assert_eq!(outcomes, [Ok(0), Err(Reason::Superseded)], "{delay}, {lead}");
            let again = edit(&mut s, old, 2);
            assert_eq!((s.outcome(again), s.holds(0, BASE).1), (Ok(0), 20));
        }
        s.finish();
    }
}

#[test]
fn a_kept_size_counts_what_earlier_orders_have_filled() {
    let mut s = Script::new(2, 2);
    let mut order = s.rest(0, sell(100, 10));
    for _ in 0..3 {
        let ioc = s.place(1, buy(101, 2), Ioc);
        assert_eq!(s.outcome(ioc), Ok(2));
        order = edit(&mut s, order, 10);
        assert_eq!(s.outcome(order), Ok(0));
    }
    s.finish();
    assert_eq!(s.holds(0, BASE).1, 40);
}

#[test]
fn a_read_of_an_order_waits_for_its_earlier_reductions_and_for_no_later_one() {
    let mut s = Script::delaying((2, 2), DELAY);
    let order = s.rest(0, sell(100, 10));
    reduce(&mut s, order, 5);
    s.run_for(10);
    let read = s.ask(BASE, Query::Orders { owner: account(0), which: Which::Id(order) });
    // A commit with no record has no height of its own.
    s.rest(1, sell(200, 1));
    reduce(&mut s, order, 2);
    let answer = s.answer(read);
    let Reading::Orders(orders) = answer.reading().unwrap().reading else { panic!() };
    assert_eq!(orders[0].open.limit.lots, 5);
    s.finish();
}

#[test]
fn a_bar_stops_an_order_on_its_way_and_leaves_one_that_has_come() {
    let mut s = Script::delaying((2, 2), 200);
    let old = s.rest(0, sell(100, 1));
    let replacement = Action::Place(Order { replaces: Some(old), ..Order::new(sell(101, 1), Gtc) });
    let held = s.request(0, BASE, vec![replacement.clone()]);
    let bar = s.act(0, BASE, Action::bar(held.id_at(0)));
    assert!(matches!(s.answer(bar), Record::NothingToCancel { fate: Fate::NotYet, .. }));
    let held = s.submit(0, &held);
    assert_eq!(s.outcome(held), Err(Reason::CancelledFirst));

    let new = s.act(0, BASE, replacement);
    for wait in [40, 400] {
        s.run_for(wait);
        let bar = s.act(0, BASE, Action::bar(new));
        assert!(
            matches!(s.answer(bar), Record::NothingToCancel { fate, .. } if fate != Fate::NotYet)
        );
    }
    let strangers = s.act(1, BASE, Action::bar(new));
    assert_eq!(s.outcome(strangers), Err(Reason::NotAuthorised));
    s.finish();
    assert_eq!((s.closed(new), s.holds(0, BASE).1), (None, 10));
}

/// Reduces an offer of 10 that needs the funds of one that is ending. Gives what is then in escrow.
fn reduce_before_it_runs(lots: Lots, replaces: bool, has_arrived: bool) -> Atoms {
    let mut s = Script::delaying((2, 2), 200);
    let replaces = replaces.then(|| s.rest(0, sell(99, 5)));
    let ending = s.rest(0, sell(100, FUNDS / 10 - 5));
    s.cancel(0, ending);
    s.run_for(20);
    let order = Order { replaces, ..Order::new(sell(100, 10), Gtc) };
    let request = s.request(0, BASE, vec![Action::Place(order)]);
    has_arrived.then(|| s.submit(0, &request));
    s.run_for(20);
    let id = reduce(&mut s, request.id_at(0), lots);
    s.run_for(20);
    s.submit(0, &request);
    s.answer(id);
    s.finish();
    s.holds(0, BASE).1
}

#[test]
fn a_waiting_order_is_cancelled_by_its_reduction_and_a_waiting_replacement_is_reduced() {
    assert_eq!([false, true].map(|replaces| reduce_before_it_runs(4, replaces, true)), [0, 40]);
    assert_eq!(reduce_before_it_runs(10, false, true), 100, "this one takes nothing off");
}

#[test]
fn a_reduction_that_overtakes_its_order_waits_for_it() {
    assert_eq!([false, true].map(|replaces| reduce_before_it_runs(4, replaces, false)), [40, 40]);
}

fn sold(s: &Script) -> Lots {
    s.settled(BASE).iter().map(|it| it.lots).sum()
}

#[test]
fn an_order_takes_no_more_than_a_reduction_that_came_before_it_was_placed() {
    // The last is what the order sells once it is reduced to 2.
    for (tif, replaces, waits, sells) in [
        (Gtc, false, false, 2),
        (Gtc, true, false, 2),
        (Gtc, true, true, 2),
        (Ioc, false, false, 0),
        (Ioc, true, false, 0),
        (Ioc, true, true, 0),
        (Fok, false, false, 0),
    ] {
        for (lots, sells) in [(0, 0), (2, sells), (10, 10)] {
            let mut s = Script::delaying((2, 2), 200);
            s.rest(1, buy(50, 20));
            let replaces = replaces.then(|| s.rest(0, sell(99, 5)));
            if waits {
                let ending = s.rest(0, sell(100, FUNDS / 10 - 5));
                s.cancel(0, ending);
                s.run_for(20);
            }
            let order = Order { replaces, ..Order::new(sell(50, 10), tif) };
            let request = s.request(0, BASE, vec![Action::Place(order)]);
            waits.then(|| s.submit(0, &request));
            s.run_for(20);
            let id = reduce(&mut s, request.id_at(0), lots);
            s.run_for(3_000);
            s.submit(0, &request);
            s.run_for(1_000);
            assert!(s.answers.contains_key(&id), "{tif:?}, {replaces:?}, {waits}, {lots}");
            s.finish();
            let case = (tif, replaces, waits, lots);
            assert_eq!((sold(&s), s.holds(0, BASE).1), (sells, 0), "{case:?}");
        }
    }
}

#[test]
fn an_early_reduction_closes_an_order_that_then_has_to_wait_for_its_funds() {
    let mut s = Script::delaying((2, 2), 200);
    let ending = s.rest(0, sell(100, FUNDS / 10));
    let request = s.request(0, BASE, vec![Action::Place(Order::new(sell(100, 10), Gtc))]);
    let id = reduce(&mut s, request.id_at(0), 0);
    s.cancel(0, ending);
    s.run_for(20);
    let order = s.submit(0, &request);
    s.finish();
    assert_eq!(s.closed(order), Some((CloseCause::Cancel(id), 0, 10)));
}

#[test]
fn an_early_reduction_ends_when_its_order_cannot_come_and_touches_nobody_elses() {
    let mut s = Script::new(3, 2);
    let [lost, barred, late] =
        [1, 2, 3].map(|it| s.request(0, BASE, vec![Action::Place(Order::new(sell(it, 10), Gtc))]));
    let [of_lost, of_barred] = [&lost, &barred].map(|it| reduce(&mut s, it.id_at(0), 1));
    let cut = |market| Action::Reduce { order: late.id_at(0), market: MarketId(market), lots: 1 };
    let (strangers, astray) = (s.act(1, BASE, cut(0)), s.act(0, BASE, cut(1)));
    s.run_for(100);
    s.cancel(0, barred.id_at(0));
    s.submit(0, &late);
    assert_eq!(s.outcome(of_barred), Err(Reason::NothingToReplace));
    assert_eq!(s.outcome(astray), Err(Reason::WrongMarket));
    assert!(s.now < lost.admit_by - 9_000);
    assert_eq!(s.outcome(of_lost), Err(Reason::NothingToReplace));
    assert!(s.now > lost.admit_by, "until then the order could have come");
    assert_eq!(s.outcome(strangers), Err(Reason::NothingToReplace));
    s.finish();
    assert_eq!(s.holds(0, BASE).1, 100);
}

#[test]
fn an_owner_has_only_a_share_of_the_room_for_early_reductions() {
    let mut s = Script::new(2, 2);
    let admit_by = s.now + 5_000;
    let cut = |number| {
        let order = ActionId::new(BASE, admit_by, &account(0), number);
        Action::Reduce { order, market: MarketId(0), lots: 1 }
    };
    for batch in 0..4 {
        let request = s.request(0, BASE, (0..256).map(|it| cut(256 * batch + it)).collect());
        s.submit(0, &request);
    }
    s.run_for(100);
    let outcomes = [0, 1].map(|trader| s.act(trader, BASE, cut(9_999))).map(|id| s.outcome(id));
    assert_eq!(outcomes, [Err(Reason::Overloaded), Err(Reason::NothingToReplace)]);
    s.finish();
}

/// One trader that is short of funds places, retries, edits, reduces and cancels, and its requests
/// arrive in any order.
#[test]
fn requests_that_overtake_each_other_are_all_answered_and_no_reduced_order_rests_larger() {
    use rand::{Rng, SeedableRng, seq::IndexedRandom};
    for_each_seed("0..100", |seed| {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut s = Script::delaying((2, 2), [0, 50, FENCED][seed as usize % 3]);
        s.rest(0, sell(900, FUNDS / 10 - 25));
        let (mut requests, mut orders) = (Vec::<Request>::new(), vec![s.rest(0, sell(101, 10))]);
        for _ in 0..30 {
            let order = *orders[orders.len().saturating_sub(3)..].choose(rng).unwrap();
            let limit = sell(rng.random_range(99..103), rng.random_range(1..15));
            let tif = *[Gtc, Gtc, Gtc, PostOnly, Ioc].choose(rng).unwrap();
            let action = match rng.random_range(0..8) {
                0..2 => Action::Place(Order::new(limit, tif)),
                2..4 => replacing(order, limit, tif),
                4..7 => Action::Reduce { order, market: MarketId(0), lots: limit.lots / 3 },
                _ => Action::Cancel { order },
            };
            let name = Extra::ClientId((requests.len() as u64).into());
            for _ in 0..1 + u8::from(rng.random_ratio(1, 5)) {
                let mut request = s.request(0, BASE, vec![action.clone()]);
                request.extras.push((0, name.clone()));
                orders.extend(action.is_order().then(|| request.id_at(0)));
                requests.insert(requests.len().saturating_sub(rng.random_range(0..5)), request);
            }
        }
        for request in &requests {
            s.submit(0, request);
            match rng.random_range(0..10) {
                0..3 => _ = s.place(1, buy(rng.random_range(99..102), 2), Gtc),
                3 => _ = s.cut.insert(QUOTE),
                4..7 => s.cut.clear(),
                _ => {}
            }
            s.run_for(*[0, 0, 3, 10, 60, 400].choose(rng).unwrap());
        }
        s.finish();
        for request in requests {
            if let Record::Reduced(reduced) = s.answer(request.id_at(0)) {
                let fate = s.groups[BASE.index()].exchange.fate(&reduced.order);
                let Fate::Answered { filled, open, .. } = fate else { continue };
                assert!(open.map_or(filled, |it| it.limit.lots) <= reduced.size);
            }
        }
    });
}

#[test]
fn an_orders_answer_shows_its_early_reduction_unless_that_keys_revocation_barred_it() {
    for (is_revoked, rests) in [(false, 1), (true, 10)] {
        let (mut s, key) = (Script::new(2, 2), account(1));
        s.act(0, BASE, Action::GrantKey { key });
        s.run_for(40);
        let held = s.request(0, BASE, vec![Action::Place(Order::new(sell(100, 10), PostOnly))]);
        let cut = Action::Reduce { order: held.id_at(0), market: MarketId(0), lots: 1 };
        let cut = Request { signer: Some(key), ..s.request(0, BASE, vec![cut]) };
        s.submit(1, &cut);
        s.run_for(40);
        is_revoked.then(|| s.act(0, BASE, Action::RevokeKey { key }));
        s.run_for(40);
        let order = s.submit(0, &held);
        let told = match s.answer(order) {
            Record::Completed(it) => it.resting,
            Record::Escrowed(it) => it.offer.unwrap().lots,
            other => panic!("{other:?}"),
        };
        s.finish();
        assert_eq!((told, s.holds(0, BASE).1), (rests, 10 * rests));
    }
}

#[test]
fn early_reductions_that_lapse_together_are_refused_over_several_commits() {
    const OWNERS: u64 = 8;
    let mut s = Script::with(2, OWNERS as u32, crate::harness::Conditions::CALM, 1);
    let admit_by = s.now + 5_000;
    for (owner, batch) in (0..OWNERS).flat_map(|owner| (0..4u64).map(move |batch| (owner, batch))) {
        let cut = |number| {
            let order = ActionId::new(BASE, admit_by, &account(owner), 256 * batch + number);
            Action::Reduce { order, market: MarketId(0), lots: 1 }
        };
        let request = s.request(owner, BASE, (0..256).map(cut).collect());
        s.submit(owner, &request);
    }
    s.finish();
    let records = s.groups[0].records.iter().filter(|it| matches!(it.1, Record::Refused { .. }));
    let heights = Vec::from_iter(records.map(|it| it.0.height));
    let most = heights.chunk_by(|one, other| one == other).map(<[_]>::len).max();
    assert_eq!((heights.len(), most), (8192, Some(1024)));
}

#[test]
fn a_reduction_below_what_a_fill_holds_keeps_the_offer_if_that_fails() {
    for (is_lost, size) in [(true, 5), (true, 6), (false, 5), (false, 6)] {
        let mut s = Script::new(3, 2);
        s.conditions.repeats = 0.0;
        let ask = s.rest(0, sell(100, 10));
        s.place(1, buy(100, 6), Ioc);
        // The keeper grants the claim, and is cut off before or after the sender has heard that.
        s.run_for(if is_lost { 9 } else { 14 });
        s.cut.insert(BASE);
        let reduction =
            s.act(0, BASE, Action::Reduce { order: ask, market: MarketId(0), lots: size });
        s.run_for(6_000);
        s.finish();
        match s.answer(reduction) {
            Record::Reduced(reduced) => assert!(is_lost && reduced.size == size),
            Record::Closed(closed) => assert!(!is_lost && closed.filled == 6),
            other => panic!("{other:?}"),
        }
        let ioc = s.place(1, buy(100, 10), Ioc);
        assert_eq!(s.outcome(ioc), Ok(if is_lost { size } else { 0 }));
        s.finish();
    }
}

#[test]
fn a_reduction_between_two_edits_that_lose_their_turns_runs_between_them() {
    let mut s = Script::delaying((2, 3), 500);
    s.rest(2, buy(100, 1));
    let (ask, bid) = (s.rest(0, sell(105, 10)), s.rest(1, buy(90, 1)));
    let edit = |old, limit| crate::endings::replacing(old, limit, Gtc);
    let reduction = Action::Reduce { order: ask, market: MarketId(0), lots: 5 };
    let request =
        s.request(0, BASE, vec![edit(ask, sell(100, 10)), reduction, edit(ask, sell(99, 10))]);
    s.submit(0, &request);
    s.run_for(150);
    s.act(1, QUOTE, edit(bid, buy(105, 1)));
    s.finish();
}

#[test]
fn a_bid_that_is_reduced_below_two_fills_that_fail_in_a_cut_stays_true_in_its_book() {
    let mut s = Script::delaying((5, 3), 500);
    s.conditions.repeats = 0.0;
    let bid = s.rest(0, buy(100, 10));
    // The keeper does the reduction behind two sales, and hears neither grant.
    s.act(0, QUOTE, Action::Reduce { order: bid, market: MarketId(0), lots: 3 });
    s.run_for(20);
    s.deaf.insert(BASE);
    for _ in 0..2 {
        s.place(1, sell(100, 4), Ioc);
        s.run_for(300);
    }
    s.apart.insert((BASE, QUOTE));
    s.deaf.clear();
    // This has the first looked at again in the cut, as the end of one fill alone would.
    s.act(0, QUOTE, Action::Reduce { order: bid, market: MarketId(0), lots: 9 });
    s.run_for(12_000);
    s.apart.clear();
    s.run_for(3_000);
    s.rest(0, buy(99, 10));
    let sale = s.place(2, sell(99, 10), Ioc);
    assert_eq!(s.outcome(sale), Ok(10));
    s.finish();
    assert_eq!(s.settled(BASE)[0].lots, 3);
}

#[test]
fn a_bid_whose_end_has_missed_its_book_costs_one_sale() {
    let mut s = Script::new(2, 3);
    let bid = s.rest(0, buy(100, 1));
    s.rest(1, buy(99, 5));
    s.tamper = |record| {
        if let Record::Sent(Envelope { message: Message::Entries(sent), .. }) = record
            && let [book::Entry::End { order, .. }] = &mut sent.entries[..]
        {
            order.admit_by += 1;
        }
    };
    s.cancel(0, bid);
    s.run_for(1_000);
    s.tamper = |_| ();
    let sales = [(); 2].map(|()| {
        let sale = s.place(2, sell(99, 2), Ioc);
        s.run_for(1_000);
        s.outcome(sale)
    });
    assert_eq!(sales, [Ok(1), Ok(2)]);
}
