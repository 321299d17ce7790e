//! A sender that is late, or a fill that fails, puts no book down (F6, D17).

use crate::script::*;
use harbourline_types::{book::Move, *};

fn downs(s: &Script) -> usize {
    let moves = s.records(BASE).flat_map(|record| match record {
        Record::Ran(ran) => &ran.moves[..],
        _ => &[],
    });
    moves.filter(|it| matches!(it, Move::Down(_))).count()
}

fn market() -> Script {
    let mut s = Script::new(2, 3);
    s.rest(0, sell(101, 1_000));
    s.rest(0, buy(99, 1_000));
    s.run_for(500);
    s
}

/// Both sides take ten times a second, for as many `steps`, while `hop_ms` gives the links' delay.
fn trade(s: &mut Script, steps: u64, hop_ms: impl Fn(u64) -> Millis) -> Vec<ActionId> {
    let step = |step| {
        s.conditions.delay_ms = (hop_ms(step), hop_ms(step));
        let takers = [(1, buy(101, 1)), (2, sell(99, 1))].map(|(by, it)| s.place(by, it, Ioc));
        s.run_for(100);
        takers
    };
    (0..steps).flat_map(step).collect()
}

/// The bid's message is lost, so it is unacknowledged through the stall.
#[test]
fn a_sender_that_has_stalled_does_not_go_alone_or_refuse_takers() {
    let mut s = market();
    s.deaf.insert(BASE);
    let bid = s.place(1, buy(98, 1), Gtc);
    s.run_for(20);
    s.groups[QUOTE.index()].ahead = 5_000;
    let ioc = s.place(2, buy(101, 1), Ioc);
    s.run_for(20);
    assert!(!s.answers.contains_key(&bid) && !s.answers.contains_key(&ioc));
    s.deaf.clear();
    s.finish();
}

#[test]
fn a_queue_has_takers_refused_as_overloaded_and_fails_none_that_are_let_in() {
    for most_ms in [1_100, 1_300, 1_600] {
        let mut s = market();
        let takers = trade(&mut s, 100, |step| most_ms.min(25 * step + 5));
        let later = trade(&mut s, 100, |step| most_ms.saturating_sub(25 * step).max(5));
        let outcomes = Vec::from_iter(takers.iter().map(|id| s.outcome(*id)));
        assert!(
            outcomes.iter().all(|it| matches!(it, Ok(1) | Err(Reason::Overloaded))),
            "{outcomes:?}"
        );
        assert!(outcomes.contains(&Err(Reason::Overloaded)), "{most_ms} ms");
        assert!(later[160..].iter().all(|id| s.outcome(*id) == Ok(1)));
        assert_eq!(downs(&s), 0);
        s.finish();
    }
}

/// The sender has granted the bid to a sweep whose end it has yet to hear of, so it refuses the sale's pick.
#[test]
fn a_short_fill_fails_alone() {
    let (mut s, far, home) = (Script::new(5, 3), GroupId(2), GroupId(3));
    let market = s.genesis.find_market("A2/A3").unwrap().0;
    s.rest(0, buy(100, 1));
    s.rest(0, sell(101, 100));
    s.deaf.insert(far);
    s.sweep(1, &[(Limit { market, ..buy(100, 1) }, &[]), (sell(100, 1), &[])]);
    s.run_for(100);
    let sale = s.place(2, sell(100, 1), Ioc);
    s.deaf.clear();
    s.apart.insert((QUOTE, home));
    s.run_for(1_500);
    s.apart.clear();
    assert_eq!((s.outcome(sale), downs(&s)), (Err(Reason::Contended), 0));
    s.finish();
}

#[test]
fn a_crossed_book_clears_though_round_trips_take_over_two_seconds() {
    for hop_ms in [1_100, 1_300] {
        let mut s = market();
        s.cut.insert(BASE);
        s.rest(1, buy(100, 1));
        s.rest(2, sell(100, 1));
        s.run_for(3_000);
        assert_eq!(downs(&s), 1);
        (s.conditions.delay_ms, s.cut) = ((hop_ms, hop_ms), [].into());
        s.run_for(20_000);
        assert_eq!(s.trades, 1, "at {hop_ms} ms a hop");
        s.conditions.delay_ms = (5, 5);
        s.finish();
    }
}
