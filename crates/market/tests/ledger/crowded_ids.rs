//! O9: a group with more client ids than it can keep asks no bond for ordinary ones, and runs none twice.

use crate::client_ids::{dated, duplicate, named, wait};
use crate::harness::Conditions;
use crate::script::*;
use harbourline_market::bounds::Room;
use harbourline_types::limits::{ORDER_ID_MS, OTHER_ID_MS};
use harbourline_types::*;

/// The first 20 ids are kept one by one.
const ROOM: Room = Room { order_answers: 2, free_order_ids: 50, ..Room::STANDARD };

fn crowded_group() -> Script {
    let mut s = Script::with(2, 2, Conditions { restores: 0.1, ..Conditions::CALM }, 1);
    s.set_room(ROOM);
    s.rest(1, buy(9, 1_000));
    s
}

fn ioc() -> Action {
    Action::Place(Order::new(sell(9, 1), Ioc))
}

fn trade(s: &mut Script, id: &str, date: Option<Millis>) -> Result<Lots, Reason> {
    let order = dated(s, 0, (id, date), &ioc());
    s.outcome(order)
}

fn counted(number: u64) -> String {
    format!("desk-{:05}", 3 * number)
}

fn random(number: u64) -> String {
    format!("{}x", Digest::of(&number.to_le_bytes())).split_off(30)
}

fn bonds(s: &Script) -> usize {
    s.records(BASE).filter(|it| matches!(it, Record::Bonded { .. })).count()
}

#[test]
fn counted_or_dated_ids_take_no_bond_and_no_repeat_runs_for_a_day() {
    for (id, is_dated) in [(counted as fn(u64) -> String, false), (counted, true), (random, true)] {
        let mut s = crowded_group();
        let dates = Vec::from_iter((0..120).map(|number| {
            let date = is_dated.then_some(s.now);
            assert_eq!(trade(&mut s, &id(number), date), Ok(1));
            date
        }));
        for (pause, is_upgraded) in [(2 * OTHER_ID_MS, false), (ORDER_ID_MS - 200_000, true)] {
            wait(&mut s, pause);
            if is_upgraded {
                s.groups.iter_mut().for_each(|group| group.import(|row| row));
                s.set_room(ROOM);
            }
            for (number, date) in (0..).zip(&dates).skip(2) {
                let repeats = [None, *date].map(|date| trade(&mut s, &id(number), date));
                assert_eq!(repeats, [Err(Reason::RetryTooOld); 2], "{}", id(number));
            }
            let date = is_dated.then_some(s.now);
            assert_eq!(trade(&mut s, &id(200 + u64::from(is_upgraded)), date), Ok(1));
        }
        let early = named(&mut s, 0, &id(1), &ioc());
        assert!(duplicate(&mut s, early).is_some());
        assert_eq!((s.trades, bonds(&s)), (122, 0));
    }
}

#[test]
fn an_id_is_held_at_every_moment_at_which_a_range_takes_over() {
    let mut s = crowded_group();
    (0..40).for_each(|number| assert_eq!(trade(&mut s, &counted(number), None), Ok(1)));
    let ended = s.now;
    wait(&mut s, OTHER_ID_MS - 1_000);
    while s.now < ended + OTHER_ID_MS + 1_000 {
        named(&mut s, 0, &counted(39), &ioc());
    }
    s.finish();
    assert_eq!(s.trades, 40);
}

#[test]
fn a_number_that_was_passed_over_runs_within_a_minute_and_later_only_with_a_date() {
    let mut s = crowded_group();
    for number in (0..40).chain([50]) {
        assert_eq!(trade(&mut s, &counted(number), None), Ok(1));
    }
    wait(&mut s, OTHER_ID_MS - 5_000);
    assert_eq!(trade(&mut s, &counted(41), None), Ok(1));
    wait(&mut s, 10_000);
    assert_eq!(trade(&mut s, &counted(42), None), Err(Reason::RetryTooOld));
    let now = Some(s.now);
    assert_eq!(trade(&mut s, &counted(42), now), Ok(1));
    assert_eq!(trade(&mut s, &counted(43).replace("desk", "shop"), None), Ok(1));
    s.finish();
}

#[test]
fn random_ids_with_no_date_take_a_bond_once_the_room_is_full_and_all_lapse() {
    let mut s = crowded_group();
    let ids = Vec::from_iter((0..40).map(counted).chain((0..30).map(random)));
    ids.iter().for_each(|id| assert_eq!(trade(&mut s, id, None), Ok(1)));
    // The counter took the first 20 places, and 7 more until it was seen to count.
    assert_eq!(bonds(&s), 27 + 30 - 50);
    wait(&mut s, 2 * OTHER_ID_MS);
    ids.iter().for_each(|id| _ = named(&mut s, 0, id, &ioc()));
    assert_eq!(s.trades, 70);
    wait(&mut s, 2 * ORDER_ID_MS);
    ids.iter().for_each(|id| assert_eq!(trade(&mut s, id, None), Ok(1), "{id}"));
    s.finish();
}

/// By its genesis file this group has room for a million ids, so the auditor allows it no range.
#[test]
fn the_auditor_finds_an_id_that_is_used_again_with_a_new_date_in_a_group_with_room() {
    let mut s = crowded_group();
    (0..40).for_each(|number| assert_eq!(trade(&mut s, &counted(number), None), Ok(1)));
    wait(&mut s, 2 * OTHER_ID_MS);
    let now = Some(s.now);
    assert_eq!(trade(&mut s, &counted(39), now), Ok(1));
    let verdict = s.audit().verdict();
    assert!(verdict.contains("runs under the client id"), "{verdict}");
}

fn others() -> [Action; 2] {
    [Action::Transfer { to: account(1), amount: 1 }, Action::CancelAll { market: None }]
}

/// The first three ids keep their answers, the next a hash each, and the last a range.
#[test]
fn an_orders_id_is_its_own_however_the_group_keeps_it() {
    for action in others() {
        let mut s = crowded_group();
        (0..40).for_each(|number| assert_eq!(trade(&mut s, &counted(number), None), Ok(1)));
        wait(&mut s, 2 * OTHER_ID_MS);
        for number in [0, 9, 39] {
            let [other, repeat] = [(); 2].map(|()| named(&mut s, 0, &counted(number), &action));
            assert_eq!(s.outcome(other), Ok(0), "{number}");
            assert!(duplicate(&mut s, repeat).is_some_and(|it| it.same && it.first == other));
            let retry = named(&mut s, 0, &counted(number), &ioc());
            match number {
                0 => assert!(duplicate(&mut s, retry).is_some_and(|it| it.same)),
                _ => assert_eq!(s.outcome(retry), Err(Reason::RetryTooOld)),
            }
        }
        assert_eq!(s.trades, 40);
    }
}

#[test]
fn a_retry_in_a_range_is_not_told_to_take_another_id_because_another_order_has_its_own() {
    let mut s = crowded_group();
    (0..40).for_each(|number| assert_eq!(trade(&mut s, &counted(number), None), Ok(1)));
    wait(&mut s, 2 * OTHER_ID_MS);
    let (now, larger) = (Some(s.now), Action::Place(Order::new(sell(9, 2), Ioc)));
    let other = dated(&mut s, 0, (&counted(39), now), &larger);
    assert_eq!(s.outcome(other), Ok(2));
    assert_eq!(trade(&mut s, &counted(39), None), Err(Reason::RetryTooOld));
}

/// Format 6 gave an order the name that any action had, and wrote no row to say otherwise.
#[test]
fn ids_hold_across_an_upgrade_from_when_all_actions_shared_them() {
    use harbourline_market::rows::Row;
    let mut s = crowded_group();
    let quote = Action::Place(Order::new(sell(99, 1), Gtc));
    let [pay, stop] = others();
    let mut tries = vec![("stop".into(), stop), ("pay".into(), pay), ("quote".to_owned(), quote)];
    tries.extend((0..40).map(|number| (counted(number), ioc())));
    let firsts = Vec::from_iter(tries.iter().map(|(id, action)| named(&mut s, 0, id, action)));
    let plain = Vec::from_iter(tries.iter().map(|(id, _)| {
        *Digest::of(&[&account(0).0, id.as_bytes()].concat()).0.first_chunk::<16>().unwrap()
    }));
    let name_of = |id| plain[firsts.iter().position(|first| *first == id).unwrap()];
    s.groups[BASE.index()].import(|row| match row {
        Row::OrdersApart => Row::IdLimits { known_from: None, cut_short_at: None },
        Row::OpenId(mut open) => {
            open.name = name_of(open.id);
            Row::OpenId(open)
        }
        Row::EndedId { action, term, answer, at, .. } => {
            Row::EndedId { name: name_of(answer.id), action, term, answer, at }
        }
        other => other,
    });
    for ((id, action), first) in tries.iter().zip(firsts) {
        let retry = named(&mut s, 0, id, action);
        assert!(duplicate(&mut s, retry).is_some_and(|it| it.same && it.first == first), "{id}");
    }
}

#[test]
fn an_open_order_to_which_format_4_gave_the_short_term_keeps_its_id() {
    use harbourline_market::rows::{Row, Term};
    let mut s = crowded_group();
    let quote = Action::Place(Order::new(sell(99, 1), Gtc));
    let first = named(&mut s, 0, "quote", &quote);
    s.groups[BASE.index()].import(|row| match row {
        Row::OrdersApart => Row::IdLimits { known_from: None, cut_short_at: None },
        Row::OpenId(mut open) => {
            let plain = Digest::of(&[&account(0).0, &b"quote"[..]].concat());
            (open.name, open.term) = (*plain.0.first_chunk().unwrap(), Term::Minute);
            Row::OpenId(open)
        }
        other => other,
    });
    for _ in ["from format 4", "from this format"] {
        let retry = named(&mut s, 0, "quote", &quote);
        assert!(duplicate(&mut s, retry).is_some_and(|it| it.same && it.first == first));
        s.groups[BASE.index()].import(|row| row);
    }
}
