//! O17: a bar that gives its order's client id succeeds only if that order is no repeat.

use crate::client_ids::{dated, duplicate, named, wait};
use crate::script::*;
use harbourline_market::bounds::Room;
use harbourline_types::*;

fn ask(tif: TimeInForce) -> Action {
    Action::Place(Order::new(sell(9, 10), tif))
}

fn signed_try(s: &mut Script, name: &str, action: Action) -> Request {
    let extras = vec![(0, Extra::ClientId(name.parse().unwrap()))];
    Request { extras, ..s.request(0, BASE, vec![action]) }
}

pub fn bar_on(s: &mut Script, order: ActionId, (name, date): (&str, Option<Millis>)) -> Request {
    let extras = date.map(Extra::FirstTried).into_iter();
    let extras = extras.chain([Extra::TryUnder(name.parse().unwrap())]).map(|it| (0, it)).collect();
    Request { extras, ..s.request(0, BASE, vec![Action::bar(order)]) }
}

fn bar(s: &mut Script, order: ActionId, name: (&str, Option<Millis>)) -> Result<Fate, Reason> {
    let request = bar_on(s, order, name);
    let id = s.submit(0, &request);
    match s.answer(id) {
        Record::NothingToCancel { fate, .. } => Ok(fate),
        Record::Refused { reason, .. } => Err(reason),
        other => panic!("{other:?}"),
    }
}

#[test]
fn it_bars_its_own_try_and_leaves_another_programs() {
    let mut s = Script::new(2, 2);
    named(&mut s, 1, "a", &ask(Gtc));
    let [own, others] = [(); 2].map(|()| signed_try(&mut s, "a", ask(Gtc)));
    assert_eq!(bar(&mut s, own.id_at(0), ("a", None)), Ok(Fate::NotYet));
    let others = s.submit(0, &others);
    assert_eq!(s.outcome(others), Ok(0));
    assert!(matches!(bar(&mut s, others, ("a", None)), Ok(Fate::Answered { .. })));

    let late = signed_try(&mut s, "b", ask(Gtc));
    assert_eq!(bar(&mut s, late.id_at(0), ("b", None)), Ok(Fate::NotYet));
    let late = s.submit(0, &late);
    assert_eq!(s.outcome(late), Err(Reason::CancelledFirst));
    s.finish();
}

#[test]
fn the_repeat_of_a_half_filled_order_is_not_barred_and_finds_that_order() {
    for tif in [Gtc, Ioc] {
        let mut s = Script::new(2, 2);
        s.rest(1, buy(9, 5));
        let first = named(&mut s, 0, "a b", &ask(tif));
        assert_eq!(s.outcome(first), Ok(5));
        let repeat = signed_try(&mut s, "a b", ask(tif));
        for name in ["a b", "a  b"] {
            assert_eq!(bar(&mut s, repeat.id_at(0), (name, None)), Err(Reason::RetryTooOld));
        }
        let repeat = s.submit(0, &repeat);
        assert!(duplicate(&mut s, repeat).is_some_and(|it| it.first == first && it.same));
        s.finish();
        assert_eq!(s.trades, 1);
    }
}

/// In a group that keeps answers, one that keeps hashes, and one that keeps ranges.
#[test]
fn it_is_refused_exactly_if_its_try_would_not_run_for_its_client_id() {
    let hashes = Room { order_answers: 2, ..Room::STANDARD };
    for room in [Room::STANDARD, hashes, Room { free_order_ids: 2, ..hashes }] {
        for pause in [3 * limits::OTHER_ID_MS, 2 * limits::ORDER_ID_MS + 3_600_000] {
            let mut s = Script::new(2, 2);
            s.set_room(room);
            s.rest(1, buy(9, 1_000));
            let began = Some(s.now);
            for name in ["n1", "n3", "n5", "n7", "n9"] {
                dated(&mut s, 0, (name, began), &ask(Ioc));
            }
            wait(&mut s, pause);
            s.read(BASE, Query::Health);
            let now = Some(s.now);
            for name in [("n1", began), ("n9", began), ("n8", began), ("n6", now), ("x", None)] {
                let unsent = signed_try(&mut s, name.0, ask(Ioc)).id_at(0);
                let is_barred = bar(&mut s, unsent, name).is_ok();
                let id = dated(&mut s, 0, name, &ask(Ioc));
                let is_in_doubt = matches!(
                    s.answer(id),
                    Record::Duplicate(_) | Record::Refused { reason: Reason::RetryTooOld, .. }
                );
                assert_ne!(is_barred, is_in_doubt, "{name:?} after {pause} ms");
            }
            s.finish();
        }
    }
}
