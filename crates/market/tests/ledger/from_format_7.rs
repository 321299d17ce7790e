//! Goes on from real rows of 0.7.0 (D25). Each file in `rules-7` has the history and the export that its ledger made,
//! in a market with a delay of 1 s.
//!
//! Trader 0 bids 90 and 89, and asks 110 and 111. Its orders pass some of those just before the upgrade. Trader 2's
//! edits of a bid to 51 and an ask to 149 wait in the drain. Traders 1 and 3 each bid 60 and ask 140, in that order.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_market::passed_bids;
use harbourline_types::*;

/// The members in `seats` of the quote's group say what their history shows.
fn upgraded(name: &str, seats: &[u8]) -> Script {
    let path = format!("{}/tests/ledger/rules-7/{name}.bin", env!("CARGO_MANIFEST_DIR"));
    let (genesis, opening, now, groups): (String, Opening, _, _) =
        codec::decode(&std::fs::read(path).unwrap()).unwrap();
    let network = (Genesis::from_json(&genesis).unwrap().into(), opening.into());
    let mut s = Script::on(network, Conditions { restores: 0.2, ..Conditions::CALM }, 1);
    s.resume(now, groups);
    s.session = Some(2);
    let word =
        Membership::Passed(passed_bids(s.groups[QUOTE.index()].history.iter().rev().cloned()));
    seats
        .iter()
        .for_each(|seat| s.order_block(QUOTE, Seat(*seat), vec![Input::Membership(word.clone())]));
    s.run_for(10_000);
    s
}

/// The offers that answers have listed as ending, and that are still open.
fn outliving(s: &Script) -> Vec<ActionId> {
    let listed = s.records(BASE).chain(s.records(QUOTE)).flat_map(|record| match record {
        Record::Effects(effects) => effects.own_offers.clone(),
        _ => Vec::new(),
    });
    let listed = Vec::from_iter(listed);
    assert!(listed.len() >= 2, "no order has passed an offer");
    listed.into_iter().filter(|offer| s.closed(*offer).is_none()).collect()
}

/// The owners and prices of all offers, as a stranger takes them: bids and then asks.
fn book(s: &mut Script) -> Vec<(u64, Ticks)> {
    let (before, stranger) = (s.settled(BASE).len(), 4);
    s.act(0, BASE, Action::Transfer { to: account(stranger), amount: 1_000 });
    s.act(0, QUOTE, Action::Transfer { to: account(stranger), amount: 100_000 });
    s.run_for(40);
    for limit in [sell(1, 20), buy(200, 20)] {
        let ioc = s.place(stranger, limit, Ioc);
        assert!(s.outcome(ioc).is_ok());
    }
    s.finish();
    let owner = |trade: &Trade| (0..4).find(|it| account(*it) == trade.maker().owner).unwrap();
    s.settled(BASE)[before..].iter().map(|trade| (owner(trade), trade.price)).collect()
}

/// The drain kept the bids' fences from being answered. One was passed by an ioc, and the other by a gtc at 89.
#[test]
fn offers_that_were_set_aside_end_and_the_order_that_passed_them_stays() {
    let mut s = upgraded("aside", &[0, 1]);
    assert_eq!(outliving(&s), []);
    assert_eq!(book(&mut s), [(1, 60), (3, 60), (2, 51), (0, 89), (1, 140), (3, 140), (2, 149)]);
}

#[test]
fn one_members_word_ends_no_bid() {
    assert_eq!(outliving(&upgraded("aside", &[0, 0])).len(), 2);
}

/// The groups were cut apart with two fills open, while those offers were aside and the edits waited.
#[test]
fn open_fills_end_and_edits_are_answered_beside_offers_that_were_set_aside() {
    let mut s = upgraded("cut", &[0, 1, 2, 3]);
    assert_eq!(outliving(&s), []);
    let admitted = s.records(BASE).chain(s.records(QUOTE)).flat_map(|record| match record {
        Record::Admitted(signed) => signed.ids().to_vec(),
        _ => Vec::new(),
    });
    assert!(admitted.into_iter().all(|id| s.answers.contains_key(&id)));
    assert_eq!(book(&mut s), [(1, 60), (3, 60), (2, 51), (0, 111), (1, 140), (3, 140), (2, 149)]);
}
