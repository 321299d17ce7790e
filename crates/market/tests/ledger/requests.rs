//! O1: an account's changes name the request of each action that has a record in its history.

use crate::script::*;
use harbourline_market::bounds::Room;
use harbourline_types::*;

/// The actions of the requests that a trader's changes in `BASE` name.
fn named(s: &Script, trader: u64) -> Vec<ActionId> {
    let records = &s.groups[BASE.index()].records;
    let places = records.iter().flat_map(|(at, record)| match record {
        Record::Account(change) if change.account == account(trader) => {
            Vec::from_iter(change.requests.iter().map(|&index| RecordRef { index, ..*at }))
        }
        _ => Vec::new(),
    });
    let request = |at| records.iter().find(|it| it.0 == at).unwrap().1.request().unwrap();
    places.flat_map(|at| request(at).request.identified().map(|it| it.0)).collect()
}

#[test]
fn a_cancel_that_waits_out_a_delay_is_named_as_it_is_admitted() {
    let mut s = Script::delaying((2, 2), 50);
    let offer = s.rest(0, sell(100, 1));
    let cancel = s.cancel(0, offer);
    s.finish();
    assert_eq!(named(&s, 0), [offer, cancel]);
    assert!(!s.records(BASE).any(|it| matches!(it, Record::Restated(_))));
}

#[test]
fn a_request_that_waits_for_its_owners_first_funds_is_restated() {
    let mut s = Script::new(2, 2);
    s.act(0, QUOTE, Action::Transfer { to: account(9), amount: 100 });
    s.rest(0, sell(100, 1));
    s.place(9, buy(100, 1), Ioc);
    s.run_for(7);
    let sale = s.place(9, sell(200, 1), Gtc);
    assert!(matches!(s.answer(sale), Record::Escrowed(_)));
    s.finish();
    assert_eq!(named(&s, 9), [sale]);
    assert!(s.records(BASE).any(|it| matches!(it, Record::Restated(_))));
}

#[test]
fn neither_a_strangers_request_nor_a_refused_one_changes_an_account() {
    let mut s = Script::delaying((2, 2), 50);
    let order = s.rest(0, sell(100, 1));
    let request = s.request(0, BASE, vec![Action::Cancel { order }]);
    let strangers = s.submit(1, &Request { signer: Some(account(1)), ..request });
    let empty = s.place(0, sell(100, 0), Gtc);
    assert_eq!(
        [strangers, empty].map(|id| s.outcome(id)),
        [Err(Reason::NotAuthorised), Err(Reason::ZeroAmount)]
    );
    s.finish();
    assert_eq!(s.groups[0].exchange.balance(&account(0)).sequence, 1);
}

#[test]
fn a_change_for_a_request_that_waits_shows_the_small_payments_in_its_balance() {
    let mut s = Script::delaying((2, 2), 50);
    let room = Room { listed_dust: 1, ..Room::STANDARD };
    s.set_room(room);
    let offer = s.rest(0, sell(100, 1));
    (0..9).for_each(|_| _ = s.act(1, BASE, Action::Transfer { to: account(0), amount: 1 }));
    s.run_for(20);
    s.act(1, BASE, Action::Transfer { to: account(0), amount: 1 });
    s.run_for(20);
    assert!(s.records(BASE).any(|it| matches!(it, Record::Trickled { .. })));
    s.cancel(0, offer);
    s.finish();
}
