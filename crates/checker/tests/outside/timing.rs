//! Locks, doubts and crossed books that last, and a group time that is wrong.

use crate::forgery::{Forgery, change};
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::{Call, Event, Outage, Reply};
use harbourline_checker::wire::{Action, Bytes, FillId, Id, Query, Reading, Record};

#[test]
fn a_long_lock_is_caught_unless_its_group_was_cut_off() {
    let mut forgery =
        Forgery::new().edit(change!(Record::Filled { held_ms, .. } => *held_ms = 10_001));
    assert!(forgery.breaks("pending at most 10 s"));
    let (group, time) = forgery.pick(|it| {
        matches!(it.record, Record::Filled { held_ms: 10_001, .. })
            .then_some((it.at.group, it.time))
    });
    let outage = |group| {
        Event::Outage(Outage { from_ms: time - 6000, to_ms: time - 5000, groups: vec![group] })
    };
    let forgery = forgery.with(outage(group + 1));
    assert!(forgery.breaks("pending at most 10 s"));
    assert!(!forgery.with(outage(group)).breaks("pending at most 10 s"));
}

const LEAP_MS: u64 = 30_000;

/// A record in which one group's time leaps under one of its locks, with that group and its time after the leap.
fn leap() -> (Forgery, u16, u64) {
    let mut forgery = Forgery::new();
    let start = forgery.answers().map(|it| it.time).min().unwrap();
    let (at, leap) = forgery.pick(|it| {
        let lock = matches!(it.record, Record::Filled { held_ms: 1..1000, .. });
        (lock && (start + 4000..start + 8000).contains(&it.time)).then_some((it.at, it.time))
    });
    forgery.edit_all(|it| match &mut it.record {
        Record::Filled { held_ms, .. } if it.at == at => *held_ms += LEAP_MS,
        _ if it.at.group == at.group && it.time < leap => it.time -= LEAP_MS,
        _ => {}
    });
    (forgery, at.group, leap)
}

/// Makes each call that got a record from `time` on come back 10 s late.
fn stall(forgery: &mut Forgery, time: u64) {
    for call in forgery.calls().filter(|call| call.records().iter().any(|it| it.time >= time)) {
        call.back_us += 10_001_000;
    }
}

/// Makes the clients' clock run 30 times as fast as group time.
fn crawl(forgery: &mut Forgery) {
    forgery
        .calls()
        .for_each(|call| (call.sent_us, call.back_us) = (30 * call.sent_us, 30 * call.back_us));
}

#[test]
fn a_lock_across_a_leap_of_group_time_is_timed_by_the_clients() {
    let (mut forgery, _, time) = leap();
    assert!(!forgery.breaks("pending at most 10 s"));
    stall(&mut forgery, time);
    assert!(forgery.breaks("pending at most 10 s"));
}

#[test]
fn an_old_reading_in_a_late_answer_does_not_shorten_a_lock() {
    let (mut forgery, group, time) = leap();
    stall(&mut forgery, time);
    let fill = forgery.pick(|it| match &it.record {
        Record::Filled { terms, held_ms: LEAP_MS.., .. } => Some(terms.fill),
        _ => None,
    });
    let is_long = |forgery: &Forgery| {
        let lock = format!("{fill:?} was pending in group {group} ");
        forgery.breaches("pending at most 10 s").iter().any(|it| it.starts_with(&lock))
    };
    let is_reading =
        |it: &&mut Certified| it.at.group == group && matches!(it.record, Record::Reading { .. });
    let old = forgery.answers().find(is_reading).unwrap().clone();
    let Record::Reading { id, .. } = old.record else { unreachable!() };
    let sent_us = (time + 5000) * 1000;
    let call = Call { broker: 0, sent_us, back_us: sent_us + 1, reply: Reply::Answer(vec![old]) };
    let read = |nonce| Event::Read { group, nonce, query: Query::Health, call: call.clone() };
    let forgery = forgery.with(read(Bytes([0; 16])));
    assert!(is_long(&forgery));
    assert!(!is_long(&forgery.with(read(id.tag))), "only the nonce differs");
}

#[test]
fn a_lock_or_a_doubt_that_a_slow_group_time_hides_is_caught() {
    let mut forgery = Forgery::new();
    let start = forgery.answers().map(|it| it.time).min().unwrap();
    forgery.edit_all(|it| match &mut it.record {
        Record::Filled { held_ms, .. } => *held_ms = 5000,
        Record::Reading { reading: Reading::Health { in_doubt, .. }, .. }
            if it.time < start + 8000 =>
        {
            in_doubt.push(FillId { home: 0, sequence: 1 });
        }
        _ => {}
    });
    let checks = ["pending at most 10 s", "no lasting doubt"];
    assert_eq!(checks.map(|check| forgery.breaks(check)), [false; 2]);
    crawl(&mut forgery);
    assert_eq!(checks.map(|check| forgery.breaks(check)), [true; 2]);
}

#[test]
fn a_sweep_whose_funds_stay_locked_outside_its_home_is_caught() {
    let mut forgery = Forgery::new();
    let (sweep, group) = forgery.pick(|it| match it.record {
        Record::Released { order, .. } if order.group != it.at.group => Some((order, it.at.group)),
        _ => None,
    });
    let ends = |it: &Certified| {
        let paid = it.record.settled_trades().iter().any(|trade| trade.claimant.order == sweep);
        it.at.group == group
            && (paid || matches!(it.record, Record::Released { order, .. } if order == sweep))
    };
    assert!(
        forgery.without(ends).report().contains(&format!("{sweep:?} was pending in group {group}"))
    );
}

#[test]
fn a_claim_that_is_silently_lost_is_caught() {
    let mut forgery = Forgery::new();
    let lost: Id = forgery
        .pick(|it| if let Record::Completed { id, .. } = it.record { Some(id) } else { None });
    forgery.0.retain(|event| !matches!(event, Event::Posted { id, .. } if *id == lost));
    assert!(forgery.without(|it| it.record.answers() == Some(lost)).breaks("pending at most 10 s"));
}

#[test]
fn lasting_doubt_is_caught() {
    let mut forgery = Forgery::new();
    for (later, found) in (0..).step_by(100).zip(forgery.answers()) {
        if let Record::Reading { reading: Reading::Health { in_doubt, .. }, .. } = &mut found.record
        {
            in_doubt.push(FillId { home: 0, sequence: 1 });
            found.time += later;
        }
    }
    assert!(forgery.breaks("no lasting doubt"));
}

/// A record in which all orders have one price, and whose times are cut down so that none rests for 10 s.
fn crossed() -> Forgery {
    let mut forgery = Forgery::new().resign(|action| {
        if let Action::Place(order) = action {
            order.limit.price = 1000;
        }
    });
    forgery.edit_all(|it| it.time /= 10);
    forgery
        .calls()
        .for_each(|call| (call.sent_us, call.back_us) = (call.sent_us / 10, call.back_us / 10));
    forgery
}

#[test]
fn a_book_that_stays_crossed_by_either_clock_is_caught() {
    assert!(!crossed().breaks("crossed books clear"));
    let mut forgery = crossed();
    let closes = forgery.lists().flatten().filter(|it| matches!(it.record, Record::Closed { .. }));
    closes.for_each(|it| it.time += 11_000);
    assert!(forgery.breaks("crossed books clear"));
    let mut forgery = crossed();
    crawl(&mut forgery);
    assert!(forgery.breaks("crossed books clear"));
}

#[test]
fn a_cross_is_excused_only_by_an_outage_of_its_own_groups() {
    let is_caught = |groups| {
        let mut forgery = crossed();
        crawl(&mut forgery);
        let outage = Outage { from_ms: 0, to_ms: u64::MAX / 2, groups };
        forgery.with(Event::Outage(outage)).breaks("crossed books clear")
    };
    assert_eq!([Vec::from_iter(0..99), vec![99]].map(is_caught), [false, true]);
}

/// A crossed record in which every group's time leaps, with the time that they leap from.
fn crossed_over_a_leap() -> (Forgery, u64) {
    let mut forgery = crossed();
    let time = forgery.answers().map(|it| it.time).min().unwrap() + 500;
    forgery.edit_all(|it| it.time += if it.time < time { 0 } else { LEAP_MS });
    (forgery, time)
}

#[test]
fn a_cross_over_a_leap_of_group_time_is_timed_by_the_clients() {
    let (mut forgery, time) = crossed_over_a_leap();
    assert!(!forgery.breaks("crossed books clear"));
    stall(&mut forgery, time);
    assert!(forgery.breaks("crossed books clear"));
}

#[test]
fn a_cross_is_excused_only_by_proof_that_it_took_at_most_10_s() {
    let within = |ms: u64| {
        let (mut forgery, time) = crossed_over_a_leap();
        let span = (time * 1000, (time + ms) * 1000);
        forgery.calls().for_each(|call| (call.sent_us, call.back_us) = span);
        forgery
    };
    assert!(!within(10_000).breaks("crossed books clear"));
    assert!(within(10_001).breaks("crossed books clear"));
    let mut forgery = within(22);
    for event in &mut forgery.0 {
        if let Event::Read { nonce, .. } = event {
            nonce.0[0] ^= 1;
        }
    }
    assert!(forgery.breaks("crossed books clear"), "no reading is known to be fresh");
}

#[test]
fn a_reading_that_is_dated_after_later_commits_is_caught() {
    let mut forgery = Forgery::new();
    // Every group lags, so the reading is not ahead of the clients.
    forgery.edit_all(|it| it.time -= 2 * LEAP_MS);
    assert!(!forgery.breaks("time is not ahead"));
    let leap = change!(Certified { time, record: Record::Reading { .. }, .. } => *time += LEAP_MS);
    assert!(forgery.edit_answer(leap).breaks("time is not ahead"));
}

#[test]
fn a_group_whose_time_leaps_ahead_is_caught() {
    let leap = change!(Certified { time, record: Record::Reading { .. }, .. } => *time += 5000);
    assert!(Forgery::new().edit_answer(leap).report().contains(" ms ahead"));
}

#[test]
fn time_may_be_ahead_only_by_a_step_that_all_clocks_took_30_s_before() {
    let ahead = |before_ms: u64, by_ms| {
        let mut forgery = Forgery::new();
        forgery.edit_all(|it| it.time += 9000);
        let answered = forgery.calls().filter(|call| !call.records().is_empty());
        let at_ms = answered.map(|call| call.back_us / 1000).min().unwrap() - before_ms;
        forgery.with(Event::Stepped { at_ms, by_ms }).breaks("time is not ahead")
    };
    let steps = [(30_000, 8000), (30_000, 4000), (20_000, 8000), (0, 8000)];
    assert_eq!(steps.map(|(before_ms, by_ms)| ahead(before_ms, by_ms)), [false, true, true, true]);
}
