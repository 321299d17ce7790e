//! Open bugs of docs/known-issues.md. Each test first passes without its trigger.

use crate::client_ids::{dated, wait};
use crate::script::*;
use harbourline_market::bounds::Room;
use harbourline_types::*;

const OWNER: u64 = 0;
const KEY: u64 = 1;
const OTHER: u64 = 2;

fn grant(s: &mut Script, group: GroupId) {
    let id = s.act(OWNER, group, Action::grant(account(KEY), Rights::default()));
    assert_eq!(s.outcome(id), Ok(0));
}

fn sell_by_key(s: &mut Script, limit: Limit) -> Result<Lots, Reason> {
    let sale = vec![Action::Place(Order::new(limit, Ioc))];
    let request = Request { signer: Some(account(KEY)), ..s.request(OWNER, BASE, sale) };
    let id = s.submit(KEY, &request);
    s.outcome(id)
}

fn ioc(s: &mut Script, trader: u64, limit: Limit) -> Lots {
    let id = s.place(trader, limit, Ioc);
    s.outcome(id).unwrap_or(0)
}

#[test]
#[should_panic(expected = "the thief has all the funds")]
fn known_issue_a_key_that_cannot_transfer_trades_the_funds_to_its_thief() {
    let loot = |is_granted| {
        let mut s = Script::new(2, 3);
        if is_granted {
            grant(&mut s, BASE);
        }
        s.rest(OTHER, buy(1, FUNDS / 10));
        _ = sell_by_key(&mut s, sell(1, FUNDS / 10));
        s.finish();
        s.holds(OTHER, BASE).0
    };
    assert_eq!(loot(false), 0);
    assert!(loot(true) < FUNDS as i64, "the thief has all the funds");
}

#[test]
#[should_panic(expected = "the revoked key still pays")]
fn known_issue_an_owners_key_cannot_be_revoked() {
    let trades_once_revoked = |key| {
        let mut s = Script::new(2, 3);
        grant(&mut s, BASE);
        s.rest(OTHER, buy(1, 1));
        let revocation = s.act(OWNER, BASE, Action::RevokeKey { key: account(key) });
        assert_eq!(s.outcome(revocation), Ok(0));
        match key {
            OWNER => ioc(&mut s, OWNER, sell(1, 1)) > 0,
            _ => sell_by_key(&mut s, sell(1, 1)).is_ok(),
        }
    };
    assert!(!trades_once_revoked(KEY));
    assert!(!trades_once_revoked(OWNER), "the revoked key still pays");
}

#[test]
#[should_panic(expected = "an id that was never used is said to have perhaps run")]
fn known_issue_a_crowded_group_takes_a_skipped_client_id_for_a_used_one() {
    let skipped = |room| {
        let mut s = Script::new(2, 3);
        s.set_room(room);
        s.rest(OTHER, buy(9, 1_000));
        let trade = |s: &mut Script, number: u64| {
            let sale = Action::Place(Order::new(sell(9, 1), Ioc));
            let order = dated(s, OWNER, (&format!("desk-{number:05}"), None), &sale);
            s.outcome(order)
        };
        (0..120).for_each(|number| assert_eq!(trade(&mut s, 2 * number), Ok(1)));
        wait(&mut s, 3 * limits::OTHER_ID_MS);
        trade(&mut s, 201)
    };
    assert_eq!(skipped(Room::STANDARD), Ok(1));
    assert_ne!(
        skipped(Room { order_answers: 2, free_order_ids: 50, ..Room::STANDARD }),
        Err(Reason::RetryTooOld),
        "an id that was never used is said to have perhaps run"
    );
}

#[test]
#[should_panic(expected = "the other group is told whose it is")]
fn known_issue_a_keeper_sees_the_owner_of_a_bid_that_never_trades() {
    let is_shown = |limit: Limit, tif| {
        let mut s = Script::new(2, 3);
        s.place(OWNER, limit, tif);
        s.finish();
        let names_owner = |bytes: Vec<u8>| bytes.windows(32).any(|it| it == account(OWNER).0);
        let mut sent = s.records(s.payer(&limit)).filter(|it| matches!(it, Record::Sent(_)));
        sent.any(|record| names_owner(codec::encode(record)))
    };
    assert!(!is_shown(sell(1, 1), Gtc));
    let shown = [Gtc, Ioc].map(|tif| is_shown(buy(1, 1), tif));
    assert_eq!(shown, [false; 2], "the other group is told whose it is");
}
