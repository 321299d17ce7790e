//! D8: an order ends at its owner's first offer, and no order ends another.

use crate::one_book::script;
use crate::script::*;
use harbourline_types::*;

const OWNER: u64 = 0;
const KEY: u64 = 1;
const OTHER: u64 = 2;

fn by(s: &mut Script, signer: u64, action: Action) -> ActionId {
    let group = s.payer(action.limits().next().unwrap());
    let key = Some(account(signer)).filter(|_| signer != OWNER);
    let request = Request { signer: key, ..s.request(OWNER, group, vec![action]) };
    let id = s.submit(signer, &request);
    s.run_for(40);
    id
}

fn granted(delay: Millis) -> Script {
    let mut s = Script::delaying((2, 3), delay);
    let rights = Rights { name_offers: true, ..Rights::default() };
    for group in [BASE, QUOTE] {
        s.act(OWNER, group, Action::grant(account(KEY), rights));
    }
    s.run_for(10);
    s
}

/// Not even a key that signed the offer ends it, so a key that has been revoked in the offer's group cannot.
#[test]
fn an_order_of_any_kind_keeps_what_it_has_taken_and_leaves_its_owners_offer() {
    let ways = (0..6).flat_map(|way| [(Side::Buy, way), (Side::Sell, way)]);
    for ((side, way), (signer, delay)) in ways.flat_map(|it| [(it, (OWNER, 0)), (it, (KEY, 30))]) {
        let mut s = granted(delay);
        let [best, middle, worst, far] =
            if side == Side::Buy { [101, 100, 99, 200] } else { [99, 100, 101, 50] };
        let offer = |price| Limit { side, ..buy(price, 1) };
        let limit = Limit { side: side.opposite(), ..buy(worst, 2) };
        [best, worst].into_iter().for_each(|price| _ = s.rest(OTHER, offer(price)));
        let own = by(&mut s, signer, Action::Place(Order::new(offer(middle), Gtc)));
        let replaces = Some(s.rest(OWNER, Limit { price: far, ..limit }));
        let action = match way {
            0..3 => Action::Place(Order::new(limit, [Ioc, Gtc, Fok][way])),
            3 => Action::Place(Order { replaces, ..Order::new(limit, Gtc) }),
            4 => Action::Take { limit, offer: own, fee: None },
            _ => Action::Sweep { legs: vec![SweepLeg { limit, offers: Vec::new() }], fee: None },
        };
        let order = by(&mut s, signer, action);
        let told = match s.answer(order) {
            Record::Completed(done) => (done.filled, done.resting, done.reason),
            Record::Refused { reason, .. } => (0, 0, Some(reason)),
            other => panic!("{other:?}"),
        };
        let filled = [1, 1, 0, 1, 0, 0][way];
        assert_eq!(told, (filled, 0, Some(Reason::SelfTrade)), "{side:?}, way {way}");
        s.run_for(3_000);
        let take = s.take(OTHER, limit, own);
        assert_eq!(s.outcome(take), Ok(1), "{side:?}, way {way}");
        s.finish();
    }
}

#[test]
fn no_cut_lets_an_order_trade_past_its_owners_offer_or_end_it() {
    for (way, cut_after) in (0..4).flat_map(|way| [3, 8, 13, 18].map(|it| (way, it))) {
        let mut s = script(5, 3);
        let own = s.rest(OWNER, sell(100, 1));
        s.rest(OTHER, sell(101, 1));
        match way {
            0..3 => s.place(OWNER, buy(101, 1), [Ioc, Fok, Gtc][way]),
            _ => s.take(OWNER, buy(100, 1), own),
        };
        s.run_for(cut_after);
        s.apart.insert((BASE, QUOTE));
        s.run_for(6_000);
        s.finish();
        let escrowed = s.holds(OWNER, QUOTE).1;
        assert_eq!((s.trades, s.closed(own), escrowed), (0, None, 0), "way {way}, {cut_after} ms");
    }
}

#[test]
fn a_maker_moves_both_quotes_past_its_own_spread_in_either_direction() {
    let moves = [Gtc, PostOnly].into_iter().flat_map(|tif| [(tif, 104), (tif, 94)]);
    for ((tif, bid), delay) in moves.flat_map(|it| [0, 30, 300].map(|delay| (it, delay))) {
        let mut s = Script::delaying((2, 1), delay);
        let old = [s.rest(OWNER, buy(99, 1)), s.rest(OWNER, sell(100, 1))];
        for (old, limit) in old.into_iter().zip([buy(bid, 1), sell(bid + 1, 1)]) {
            s.order(OWNER, Order { replaces: Some(old), ..Order::new(limit, tif) });
        }
        s.finish();
        let escrowed = [BASE, QUOTE].map(|group| s.holds(OWNER, group).1);
        assert_eq!(escrowed, [10, bid], "{tif:?}, a delay of {delay} ms");
    }
}

/// The two edits go through different groups. The one that crosses may be the first to arrive.
#[test]
fn so_it_does_whichever_edit_is_the_later() {
    let moves = [Gtc, PostOnly].into_iter().flat_map(|tif| [(tif, 104), (tif, 94)]);
    let waits = [0, 30, 300].into_iter().flat_map(|delay| [5, 20, 200].map(|lag| (delay, lag)));
    for ((tif, bid), (delay, lag)) in moves.flat_map(|it| waits.clone().map(move |to| (it, to))) {
        let mut s = Script::delaying((2, 1), delay);
        let old = [s.rest(OWNER, buy(99, 1)), s.rest(OWNER, sell(100, 1))];
        let mut edits = Vec::from_iter(old.into_iter().zip([buy(bid, 1), sell(bid + 1, 1)]));
        edits.rotate_left(usize::from(bid < 99));
        let ids = Vec::from_iter(edits.into_iter().map(|(old, limit)| {
            let id = s.order(OWNER, Order { replaces: Some(old), ..Order::new(limit, tif) });
            s.run_for(lag);
            id
        }));
        s.run_for(delay + 30 - lag.min(delay));
        assert!(ids.iter().all(|id| s.answers.contains_key(id)), "one waits for nothing");
        s.finish();
        let escrowed = [BASE, QUOTE].map(|group| s.holds(OWNER, group).1);
        assert_eq!(escrowed, [10, bid], "{tif:?}, a delay of {delay} ms, {lag} ms apart");
    }
}

#[test]
fn a_key_that_is_granted_and_revoked_in_a_cut_leaves_nothing_for_the_keeper() {
    let mut s = script(5, 3);
    s.rest(OWNER, buy(100, 1));
    s.cut.insert(BASE);
    for _ in 0..20 {
        for action in
            [Action::GrantKey { key: account(KEY) }, Action::RevokeKey { key: account(KEY) }]
        {
            let id = s.act(OWNER, QUOTE, action);
            assert_eq!(s.outcome(id), Ok(0));
        }
    }
    s.finish();
    let entries = s.records(QUOTE).map(|record| match record {
        Record::Sent(Envelope { message: Message::Entries(sent), .. }) => sent.entries.len(),
        _ => 0,
    });
    assert_eq!(entries.sum::<usize>(), 1);
}

/// Each edit is hindered by the one before it, and then meets its owner's offer, while new ends keep coming.
#[test]
fn edits_that_meet_their_owners_offers_do_not_wait_one_after_another() {
    const DELAY: Millis = 300;
    let mut s = Script::delaying((2, 2), DELAY);
    s.rest(OTHER, buy(90, 1));
    let pairs = [(); 9].map(|()| [buy(99, 1), sell(101, 1)].map(|limit| s.rest(OWNER, limit)));
    let far = [buy(5, 1), sell(500, 1)].map(|limit| (s.rest(OWNER, limit), limit));
    let idle = |s: &mut Script| {
        for (order, limit) in far {
            let group = s.payer(&limit);
            s.act(OWNER, group, Action::Reduce { order, market: limit.market, lots: 1 });
        }
        s.run_for(40);
    };
    let mut edits = Vec::new();
    for pair in &pairs[..8] {
        for (old, limit) in pair.iter().zip([buy(101, 1), sell(99, 1)]) {
            edits.push(s.order(OWNER, Order { replaces: Some(*old), ..Order::new(limit, Ioc) }));
            idle(&mut s);
        }
    }
    (0..2 * DELAY / 40 + 2).for_each(|_| idle(&mut s));
    let is_open = |s: &Script, id: &ActionId| {
        let mut records = s.records(id.group);
        !records.any(|it| matches!(it, Record::Completed(done) if done.id == *id))
    };
    let waiting = edits.iter().filter(|id| is_open(&s, id)).count();
    assert_eq!(waiting, 0, "edits still wait, two delays after the last arrived");
    s.finish();
}
