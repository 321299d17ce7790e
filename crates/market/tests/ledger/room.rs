//! O13: a stranger who fills a group's free room cannot keep a trader out.

use crate::client_ids::{dated, duplicate, named, wait};
use crate::harness::Conditions;
use crate::script::*;
use harbourline_market::bounds::Room;
use harbourline_types::*;

const ROOM: Room = Room {
    free_orders: 8,
    most_orders: 16,
    free_accounts: 6,
    free_settings: 8,
    unbacked_settings: 4,
    free_order_ids: 2,
    free_transfer_ids: 2,
    listed_dust: 3,
    ..Room::STANDARD
};
/// The two traders have the whole supply.
const BOND: Atoms = limits::bond_for(2 * FUNDS);
/// A key with no opening balance.
const STRANGER: u64 = 9;

fn small_group(gift: Atoms) -> Script {
    let mut s = Script::with(2, 2, Conditions { restores: 0.3, ..Conditions::CALM }, 1);
    s.set_room(ROOM);
    assert_eq!(run(&mut s, 0, Action::Transfer { to: account(STRANGER), amount: gift }), Ok(0));
    s
}

fn run(s: &mut Script, trader: u64, action: Action) -> Result<Lots, Reason> {
    let id = s.act(trader, QUOTE, action);
    s.outcome(id)
}

fn escrowed(s: &Script, trader: u64) -> Atoms {
    s.holds(trader, QUOTE).1
}

#[test]
fn one_hundredth_of_an_asset_pays_for_half_of_the_paid_orders_at_most() {
    for supply in [1, 1_000, 200_000_001, 2_100_000_000_000_000, Atoms::MAX] {
        let paid = Room::STANDARD.most_orders - Room::STANDARD.free_orders;
        assert!(supply / 100 / limits::bond_for(supply) <= u64::from(paid / 2));
    }
}

#[test]
fn dust_fills_only_the_free_orders_and_a_bond_comes_back_however_its_order_ends() {
    let mut s = small_group(11 + 3 * BOND);
    let dust = || Action::Place(Order::new(buy(1, 1), Gtc));
    let outcomes: Vec<_> = (0..12).map(|_| run(&mut s, STRANGER, dust())).collect();
    assert_eq!(outcomes[..11], [Ok(0); 11]);
    assert_eq!(outcomes[11], Err(Reason::InsufficientFunds));
    run(&mut s, 0, Action::Transfer { to: account(STRANGER), amount: BOND }).unwrap();
    assert_eq!(run(&mut s, STRANGER, dust()), Err(Reason::BondNeeded));

    let [filled, cancelled, replaced] = [100, 50, 40].map(|price| s.rest(1, buy(price, 1)));
    assert_eq!(escrowed(&s, 1), 190 + 3 * BOND);
    let new = s.order(1, Order { replaces: Some(replaced), ..Order::new(buy(30, 1), Gtc) });
    s.take(0, sell(100, 1), filled);
    s.cancel(1, cancelled);
    s.run_for(50);
    assert_eq!(escrowed(&s, 1), 30 + BOND);
    s.cancel(1, new);
    s.finish();
    assert_eq!(s.holds(1, QUOTE), (-100, 0));
}

#[test]
fn dust_fills_only_the_free_accounts_and_a_senders_bond_comes_back_in_thirty_days() {
    let mut s = small_group(7 + 2 * BOND);
    let pay = |to| Action::Transfer { to: account(to), amount: 1 };
    let outcomes: Vec<_> = (20..27).map(|to| run(&mut s, STRANGER, pay(to))).collect();
    assert_eq!((&outcomes[..6], outcomes[6]), (&[Ok(0); 6][..], Err(Reason::BondNeeded)));

    assert_eq!(
        (run(&mut s, 0, pay(1)), run(&mut s, 0, pay(20)), escrowed(&s, 0)),
        (Ok(0), Ok(0), 0)
    );
    assert_eq!((run(&mut s, 0, pay(30)), escrowed(&s, 0)), (Ok(0), BOND));
    s.now += limits::BOND_MS - 1_000;
    s.read(QUOTE, Query::Health);
    assert_eq!(escrowed(&s, 0), BOND);
    s.run_for(70_000);
    assert_eq!([0, STRANGER].map(|trader| escrowed(&s, trader)), [0, 0]);
}

#[test]
fn a_grant_that_lacks_its_bond_is_told_so_while_others_trade() {
    let mut s = small_group(1);
    let grant = Action::GrantKey { key: account(99) };
    assert_eq!([40, 41].map(|owner| run(&mut s, owner, grant.clone())), [Ok(0); 2]);
    s.rest(0, sell(1_000, 10_000));
    s.conditions.delay_ms = (100, 100);
    let mut grants = Vec::new();
    for owner in 42..62 {
        s.place(1, buy(1_000, 100), Ioc);
        s.run_for(50);
        grants.push(s.act(owner, QUOTE, grant.clone()));
    }
    for id in grants {
        assert_eq!(s.outcome(id), Err(Reason::BondNeeded));
    }
}

/// Why the stranger's `action` is refused, in a quiet group and then again and again while others trade.
fn refusals(room: Room, gift: Atoms, action: &Action, extras: &[Extra]) -> Vec<Reason> {
    let mut s = small_group(gift);
    s.rest(0, sell(1_000, 10_000));
    s.set_room(room);
    s.conditions.delay_ms = (100, 100);
    let mut tries = Vec::new();
    for turn in 0..12 {
        let mut request = s.request(STRANGER, QUOTE, Vec::new());
        request.push(1_000 + turn, action.clone(), extras.iter().cloned());
        tries.push(s.submit(STRANGER, &request));
        for _ in 0..10 {
            s.run_for(50);
            s.place(1, buy(1_000, 10), Ioc);
        }
    }
    s.finish();
    let mut reasons: Vec<_> = tries.into_iter().map(|id| s.outcome(id).unwrap_err()).collect();
    reasons.dedup();
    reasons
}

#[test]
fn an_order_or_transfer_is_told_whether_it_lacks_its_funds_or_only_its_bond() {
    let order = Action::Place(Order::new(buy(100, 1), Gtc));
    let pay = |to| Action::Transfer { to: account(to), amount: 100 };
    let id = [Extra::ClientId(7.into())];
    let cases = [
        (Room { free_orders: 0, ..ROOM }, order.clone(), &[][..]),
        (Room { free_accounts: 0, ..ROOM }, pay(50), &[]),
        (Room { free_transfer_ids: 0, ..ROOM }, pay(1), &id),
        (Room { free_order_ids: 0, ..ROOM }, order, &id),
    ];
    let told = cases.map(|(room, action, extras)| {
        [99, 100, 99 + BOND].map(|gift| refusals(room, gift, &action, extras))
    });
    let due =
        [Reason::InsufficientFunds, Reason::BondNeeded, Reason::BondNeeded].map(|it| vec![it]);
    assert_eq!(told, [(); 4].map(|()| due.clone()));
}

#[test]
fn keys_with_no_funds_get_little_room_for_settings_and_leave_nothing_past_it() {
    let mut s = small_group(1);
    let grant = |key| Action::GrantKey { key: account(key) };
    assert_eq!([40, 41].map(|owner| run(&mut s, owner, grant(99))), [Ok(0); 2]);
    let accounts = s.groups[1].exchange.counts().accounts;
    let revoke = Action::RevokeKey { key: account(99) };
    for action in [grant(99), Action::CancelAllAfter { after_ms: Some(1 << 40) }] {
        assert_eq!(run(&mut s, 42, action), Err(Reason::BondNeeded));
    }
    assert_eq!(run(&mut s, 42, revoke.clone()), Ok(0));
    assert_eq!(run(&mut s, 40, grant(98)), Err(Reason::BondNeeded));
    assert_eq!(s.groups[1].exchange.counts().accounts, accounts);

    assert_eq!([90, 91, 92].map(|key| run(&mut s, 1, grant(key))), [Ok(0); 3]);
    assert_eq!(escrowed(&s, 1), 0);
    assert_eq!((run(&mut s, 1, grant(93)), escrowed(&s, 1)), (Ok(0), BOND));
    assert_eq!(run(&mut s, 40, revoke), Ok(0));
    s.finish();
}

#[test]
fn revocations_are_forgotten_once_no_grant_can_overtake_them() {
    let mut s = small_group(1);
    let size = |s: &mut Script| {
        for _ in 0..40 {
            s.read(QUOTE, Query::Health);
            s.run_for(8_000);
        }
        s.groups[1].exchange.snapshot().map(|chunk| chunk.len()).sum::<usize>()
    };
    run(&mut s, 1, Action::RevokeKey { key: account(99) }).unwrap();
    // The commits that can be cited take room too, until the oldest begin to lapse.
    (0..10).for_each(|_| _ = size(&mut s));
    let before = size(&mut s);
    let height = s.groups[1].height;
    (100..164).for_each(|key| _ = run(&mut s, 1, Action::RevokeKey { key: account(key) }));
    let marks = size_of::<HeaderMark>() * (s.groups[1].height - height) as usize;
    assert!(size(&mut s) < before + marks + 32);
}

#[test]
fn client_ids_past_the_free_room_take_a_bond_for_as_long_as_they_are_kept() {
    let mut s = small_group(1);
    let order = |tif| Action::Place(Order::new(sell(9, 1), tif));
    let bonds = |s: &Script| s.holds(0, BASE).1 / BOND;
    let held: Vec<_> =
        ["a", "b", "c"].map(|id| (named(&mut s, 0, id, &order(Ioc)), bonds(&s)).1).into();
    assert_eq!(held, [0, 0, 1]);
    let refused = named(&mut s, 0, "d", &order(Fok));
    assert_eq!((s.outcome(refused), bonds(&s)), (Err(Reason::NotEnoughOffered), 1));
    let unpaid = named(&mut s, STRANGER, "a", &order(Ioc));
    assert_eq!(s.outcome(unpaid), Err(Reason::BondNeeded));

    let began = Some(s.now);
    dated(&mut s, 0, ("e", began), &order(Ioc));
    wait(&mut s, 70_000);
    let [late, again] = [("e", began), ("c", None)].map(|id| dated(&mut s, 0, id, &order(Ioc)));
    assert_eq!((s.outcome(late), bonds(&s)), (Err(Reason::RetryTooOld), 1));
    assert!(duplicate(&mut s, again).is_some());

    wait(&mut s, 2 * limits::ORDER_ID_MS);
    s.read(BASE, Query::Health);
    named(&mut s, 0, "f", &order(Ioc));
    assert_eq!(bonds(&s), 0);
    let pay = Action::Transfer { to: account(1), amount: 1 };
    assert_eq!(["x", "y", "z"].map(|id| (named(&mut s, 0, id, &pay), bonds(&s)).1), [0, 0, 1]);
    s.finish();
}

#[test]
fn dust_is_in_the_payees_balance_at_once_and_in_its_history_as_one_sum() {
    let mut s = small_group(100 + BOND);
    let pay =
        |s: &mut Script, amount| run(s, STRANGER, Action::Transfer { to: account(1), amount });
    let history = |s: &Script| -> Vec<_> {
        let amount = |record: &Record| match *record {
            Record::Transferred { amount, .. } | Record::Pooled { amount, .. } => Some(amount),
            _ => None,
        };
        s.records(QUOTE).filter(|record| record.concerns(&account(1))).filter_map(amount).collect()
    };
    (0..50).for_each(|_| assert_eq!(pay(&mut s, 1), Ok(0)));
    assert_eq!((history(&s), s.holds(1, QUOTE)), (vec![1, 1, 1], (50, 0)));
    let Reading::Balances(read) = s.read(QUOTE, Query::Balances(vec![account(1)])) else {
        panic!()
    };
    assert_eq!((history(&s), read[0].sequence), (vec![1, 1, 1, 47], 4));

    [1, 1, BOND, 1].into_iter().for_each(|amount| assert_eq!(pay(&mut s, amount), Ok(0)));
    assert_eq!(history(&s)[4..], [BOND, 2]);
    wait(&mut s, limits::ORDER_ID_MS);
    s.read(QUOTE, Query::Health);
    assert_eq!((pay(&mut s, 1), &history(&s)[6..]), (Ok(0), &[1, 1][..]));
    s.finish();
}

/// The amounts that `payee`'s history has with their payer.
fn named_in_history(s: &Script, payee: u64) -> Vec<Atoms> {
    let amount = |record: &Record| match *record {
        Record::Transferred { to, amount, .. } if to == account(payee) => Some(amount),
        _ => None,
    };
    s.records(QUOTE).filter_map(amount).collect()
}

#[test]
fn a_flood_of_dust_does_not_take_the_payer_from_a_small_payment() {
    let mut s = small_group(100);
    let pay = |amount| Action::Transfer { to: account(1), amount };
    (0..50).for_each(|_| assert_eq!(run(&mut s, STRANGER, pay(1)), Ok(0)));
    (0..50).for_each(|_| assert_eq!(run(&mut s, 0, pay(BOND / 2)), Ok(0)));
    assert_eq!(named_in_history(&s, 1), [vec![1; 3], vec![BOND / 2; 50]].concat());
    let mut with_memo = s.request(0, QUOTE, vec![pay(1)]);
    with_memo.extras.push((0, Extra::Memo("RF18".parse().unwrap())));
    let id = s.submit(0, &with_memo);
    assert_eq!(s.outcome(id), Err(Reason::TooSmall));
    s.finish();
}

#[test]
fn a_withdrawal_names_its_payer_or_is_refused_and_a_flood_of_them_is_bounded() {
    let (mut s, issuer) = (crate::rights::with_issuer(2), 3);
    s.set_room(Room { listed_dust: 1, ..Room::STANDARD });
    let (bond, mut paid) = (limits::bond_for(3 * FUNDS), Vec::new());
    for amount in (1..bond).flat_map(|amount| [amount; 20]).chain([bond; 20]) {
        match run(&mut s, 0, Action::Transfer { to: account(issuer), amount }) {
            Ok(_) => paid.push(amount),
            Err(reason) => assert!(reason == Reason::TooSmall && amount < bond, "{reason}"),
        }
    }
    assert_eq!(named_in_history(&s, issuer), paid);
    assert_eq!(s.holds(0, QUOTE).0, -(paid.iter().sum::<Atoms>() as i64));
    let small = paid.iter().filter(|amount| **amount < bond).count();
    assert!((200..=256).contains(&small), "{small}");
    s.finish();
}

#[test]
fn the_supply_of_a_closed_reserve_stays_unissued_in_the_account_that_it_is_moved_to() {
    let (issuer, heir, owner) = (3, 2, 0);
    for (closes_first, upgrades) in [(true, false), (false, false), (true, true)] {
        let mut s = crate::rights::with_issuer(2);
        s.set_room(Room { listed_dust: 1, ..Room::STANDARD });
        let pay = |to, amount| Action::Transfer { to: account(to), amount };
        for (from, amount) in [(0, FUNDS / 2), (1, FUNDS), (2, FUNDS)] {
            run(&mut s, from, pay(issuer, amount)).unwrap();
        }
        let mut steps = [Action::grant(account(issuer), Rights::none()), pay(heir, 7 * FUNDS / 2)];
        steps.rotate_left(usize::from(!closes_first));
        steps.into_iter().for_each(|step| _ = run(&mut s, issuer, step).unwrap());
        if upgrades {
            crate::rights::upgrade(&mut s);
            s.set_room(Room { listed_dust: 1, ..Room::STANDARD });
        }
        let (bond, mut paid) = (limits::bond_for(FUNDS / 2), Vec::new());
        for amount in [1, bond].into_iter().flat_map(|amount| [amount; 100]) {
            match run(&mut s, owner, pay(heir, amount)) {
                Ok(_) => paid.push(amount),
                Err(reason) => assert!(reason == Reason::TooSmall && amount < bond, "{reason}"),
            }
        }
        assert!(paid.len() < 200 && named_in_history(&s, heir).ends_with(&paid), "{paid:?}");
        s.finish();
    }
}

/// journal/bugs/moved-reserve-makes-withdrawals-dust.md
#[test]
#[should_panic(expected = "withdrawals were pooled")]
fn known_issue_a_moved_reserve_with_under_half_of_the_supply_pools_withdrawals() {
    let (issuer, moved_to, owner) = (3, 2, 0);
    let mut s = crate::rights::with_issuer(2);
    s.set_room(Room { listed_dust: 1, ..Room::STANDARD });
    let pay = |to, amount| Action::Transfer { to: account(to), amount };
    run(&mut s, moved_to, pay(1, FUNDS)).unwrap();
    run(&mut s, issuer, Action::grant(account(issuer), Rights::none())).unwrap();
    run(&mut s, issuer, pay(moved_to, FUNDS)).unwrap();
    let paid = (0..100).filter(|_| run(&mut s, owner, pay(moved_to, 1)).is_ok()).count();
    let named = named_in_history(&s, moved_to).into_iter().filter(|amount| *amount == 1).count();
    s.finish();
    assert_eq!(named, paid, "withdrawals were pooled");
}

#[test]
fn reads_and_what_keys_with_no_funds_send_in_vain_leave_a_history_that_still_audits() {
    let mut s = small_group(1);
    let (grant, pay) =
        (Action::GrantKey { key: account(99) }, Action::Transfer { to: account(1), amount: 2 });
    let order = s.rest(0, buy(5, 1));
    run(&mut s, 40, grant.clone()).unwrap();
    let lasting = s.groups[1].history.len();
    let gone = ActionId { tag: Tag([7; 16]), ..order };
    let idle = [
        grant,
        pay.clone(),
        Action::RevokeKey { key: account(98) },
        Action::Cancel { order: gone },
        Action::Cancel { order },
        Action::CancelAll { market: None },
        Action::Place(Order::new(buy(5, 1), Gtc)),
    ];
    idle.into_iter().for_each(|action| _ = run(&mut s, 40, action));
    s.read(QUOTE, Query::OpenOrders { owner: account(0), after: None, limit: 9 });
    let passing = s.groups[1].history.len();
    assert_eq!(run(&mut s, STRANGER, pay), Err(Reason::InsufficientFunds));

    let thin = |commit: &mut StoredCommit| {
        *commit =
            codec::decode(&Thinned::new(codec::encode(commit).into(), Millis::MAX).commit).unwrap();
        let kept = commit.clone().into_whole();
        kept.decoded().any(|(_, record)| !matches!(record, Record::Passing(_) | Record::Sent(_)))
    };
    let lasts: Vec<_> = s.groups[1].history.iter_mut().map(thin).collect();
    assert!(
        lasts[lasting - 1] && !lasts[lasting..passing].contains(&true) && lasts[passing],
        "{lasts:?}"
    );
    s.finish();
}

#[test]
fn a_key_with_no_funds_cannot_grant_and_revoke_without_end() {
    let mut s = Script::new(2, 2);
    let key = account(99);
    let turn = |s: &mut Script, owner| {
        let granted = run(s, owner, Action::GrantKey { key });
        assert!(run(s, owner, Action::RevokeKey { key }).is_ok());
        granted
    };
    for _ in 0..64 {
        assert_eq!([40, 0].map(|owner| turn(&mut s, owner)), [Ok(0); 2]);
    }
    assert_eq!([40, 0].map(|owner| turn(&mut s, owner)), [Err(Reason::BondNeeded), Ok(0)]);
    wait(&mut s, 6 * 3_600_000);
    assert_eq!([40, 40].map(|owner| turn(&mut s, owner)), [Ok(0), Err(Reason::BondNeeded)]);
    s.finish();
}

#[test]
fn an_order_waits_for_the_proceeds_that_pay_its_client_ids_bond() {
    let mut s = Script::new(2, 2);
    s.set_room(Room { free_order_ids: 0, ..Room::STANDARD });
    s.act(1, BASE, Action::Transfer { to: account(0), amount: FUNDS });
    s.rest(0, sell(100, 50));
    s.place(1, buy(100, 50), Ioc);
    s.run_for(8);
    let order =
        crate::client_ids::named(&mut s, 1, "a", &Action::Place(Order::new(sell(200, 1), Gtc)));
    s.finish();
    let outcome = (
        s.outcome(order),
        s.records(BASE).filter(|it| matches!(it, Record::Bonded { .. })).count(),
    );
    assert_eq!(outcome, (Ok(0), 1));
}

#[test]
fn a_fee_adds_no_account_past_the_free_room_until_a_transfer_has_paid_for_it() {
    let mut s = Script::new(2, 2);
    s.set_room(Room { free_accounts: 0, ..Room::STANDARD });
    s.rest(0, sell(100, 9));
    let fee = Some(Fee { to: account(STRANGER), ppm: 10_000 });
    let ioc = Action::Place(Order { fee, ..Order::new(buy(100, 1), Ioc) });
    let first = run(&mut s, 1, ioc.clone());
    run(&mut s, 1, Action::Transfer { to: account(STRANGER), amount: 1 }).unwrap();
    let second = run(&mut s, 1, ioc);
    s.finish();
    let outcome = [first, second];
    assert_eq!(outcome, [Err(Reason::BondNeeded), Ok(1)]);
}

#[test]
#[should_panic(expected = "tiny fees lengthen")]
fn known_issue_a_strangers_tiny_fees_lengthen_their_payees_history() {
    let mut s = small_group(1);
    s.rest(0, sell(100, 20));
    let fee = Some(Fee { to: account(STRANGER), ppm: 10_000 });
    let ioc = Action::Place(Order { fee, ..Order::new(buy(100, 1), Ioc) });
    (0..20).for_each(|_| assert_eq!(run(&mut s, 1, ioc.clone()), Ok(1)));
    let changes = s.groups[1].exchange.balance(&account(STRANGER)).sequence;
    assert!(changes <= 1 + u64::from(ROOM.listed_dust), "tiny fees lengthen it to {changes}");
}

#[test]
fn a_fok_that_ends_as_its_client_ids_bond_falls_due_audits() {
    for (late_ms, is_heard) in [(0, true), (0, false), (3_600_000, true), (3_600_000, false)] {
        let mut s = Script::new(2, 2);
        s.set_room(Room { free_order_ids: 0, ..Room::STANDARD });
        s.rest(0, sell(100, 1));
        let mut request = s.request(1, QUOTE, Vec::new());
        request.push(99, Action::Place(Order::new(buy(110, 1), Fok)), [Extra::ClientId(7.into())]);
        let (fok, due) = (s.submit(1, &request), s.now + 5 + limits::ORDER_ID_MS);
        s.run_for(12);
        // Both groups are down for a day, and the grant may be the first thing that the home hears.
        s.now = due + late_ms - 1;
        let grant = s.groups[0].history.last().unwrap().clone().into_whole();
        s.order_block(QUOTE, Seat(0), Vec::from_iter(is_heard.then_some(Input::Stream(grant))));
        assert_eq!(s.outcome(fok).is_ok(), is_heard);
        let is_bond = |it: &Record| matches!(it, Record::Bonded { until, .. } if *until == due);
        assert!(s.records(QUOTE).any(is_bond));
        s.finish();
    }
}

#[test]
fn a_revocation_that_no_account_keeps_is_outlived_by_no_grant() {
    let mut s = Script::new(2, 2);
    s.set_room(ROOM);
    let grant = Action::GrantKey { key: account(1) };
    (20..22).for_each(|stranger| assert_eq!(run(&mut s, stranger, grant.clone()), Ok(0)));
    let held = s.request(STRANGER, QUOTE, vec![grant]);
    s.session = Some(2);
    assert_eq!(run(&mut s, STRANGER, Action::RevokeKey { key: account(1) }), Ok(0));
    assert_eq!(
        run(&mut s, 0, Action::Transfer { to: account(STRANGER), amount: 10 * BOND }),
        Ok(0)
    );
    crate::clocks::outlast_memory(&mut s, QUOTE);
    let held = Request { admit_by: s.now + 10_000, ..held };
    let held = s.submit(STRANGER, &held);
    assert_eq!(s.outcome(held), Err(Reason::StaleCitation));
}

#[test]
fn a_revocation_bars_a_held_up_grant_though_its_owner_cannot_pay_for_room() {
    for is_same_session in [true, false] {
        let mut s = Script::new(2, 2);
        s.set_room(ROOM);
        for stranger in 20..22 {
            assert_eq!(run(&mut s, stranger, Action::GrantKey { key: account(1) }), Ok(0));
        }
        let grant = Action::GrantKey { key: account(1) };
        let held = s.request(STRANGER, QUOTE, vec![grant.clone()]);
        s.session = Some(if is_same_session { 1 } else { 2 });
        let revoked = run(&mut s, STRANGER, Action::RevokeKey { key: account(1) });
        s.session = Some(3);
        let gift = Action::Transfer { to: account(STRANGER), amount: 10 * BOND };
        assert_eq!(run(&mut s, 0, gift), Ok(0));
        let held = s.submit(STRANGER, &held);
        let held = s.outcome(held);
        // It bars no order, and no grant that was signed after it.
        let order = Request {
            seen: Seen::from_iter([(QUOTE, 0)]),
            ..s.request(STRANGER, QUOTE, vec![Action::Place(Order::new(buy(1, 1), Gtc))])
        };
        let order = s.submit(STRANGER, &order);
        assert_eq!([s.outcome(order), run(&mut s, STRANGER, grant)], [Ok(0); 2]);
        s.finish();
        let outcome = (revoked, held);
        assert_eq!(outcome, (Ok(0), Err(Reason::Superseded)));
    }
}

#[test]
fn a_grant_that_waits_for_its_bond_does_not_undo_a_later_revocation_of_its_request() {
    let mut granted = 0;
    for after in (0..400).step_by(20) {
        let mut s = Script::new(2, 2);
        s.set_room(ROOM);
        for stranger in 20..22 {
            assert_eq!(run(&mut s, stranger, Action::GrantKey { key: account(1) }), Ok(0));
        }
        let gift = s.act(0, BASE, Action::Transfer { to: account(STRANGER), amount: FUNDS / 2 });
        assert_eq!(s.outcome(gift), Ok(0));
        s.rest(1, buy(100, 10));
        s.conditions.delay_ms = (100, 100);
        s.run_for(500);
        s.place(STRANGER, sell(100, 10), Ioc);
        s.run_for(after);
        let key = account(99);
        let changes = vec![Action::GrantKey { key }, Action::RevokeKey { key }];
        let changes = s.request(STRANGER, QUOTE, changes);
        let grant = s.submit(STRANGER, &changes);
        granted += usize::from(s.outcome(grant).is_ok());
        s.run_for(1_000);
        let order = s.request(STRANGER, QUOTE, vec![Action::Place(Order::new(buy(1, 1), Gtc))]);
        let order = s.submit(99, &Request { signer: Some(key), ..order });
        assert_eq!(s.outcome(order), Err(Reason::NotAuthorised), "{after} ms into the fill");
    }
    assert!(granted > 0);
}
