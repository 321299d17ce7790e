//! An over-faulted sender may give a book any entries that decode (D20).

use crate::rig::*;
use harbourline_book::{Event, Wait};
use harbourline_types::book::{Scope, *};
use harbourline_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

const ASKS: u64 = 12;
const LOTS: Lots = 1_000;

fn number(rng: &mut ChaCha8Rng) -> u64 {
    *[0, 1, 2, 3, 100, 101, u64::MAX / 2 + 1, u64::MAX - 1, u64::MAX].choose(rng).unwrap()
}

/// Its ids are few, and are those of the asks too.
fn any_order(rng: &mut ChaCha8Rng) -> Placing {
    use TimeInForce::*;
    let side = if rng.random_bool(0.9) { Side::Buy } else { Side::Sell };
    Placing {
        serial: (rng.random_range(0..2), number(rng)).into(),
        date: number(rng),
        counted: if rng.random_bool(0.2) { number(rng) } else { 0 },
        tif: *[Gtc, Gtc, PostOnly, Ioc, Fok].choose(rng).unwrap(),
        expires_at: rng.random_bool(0.3).then(|| number(rng)),
        named: rng.random_bool(0.2).then(|| id(rng.random_range(0..ASKS))),
        ..order(rng.random_range(0..ASKS), rng.random_range(1..3), (side, number(rng), number(rng)))
    }
}

fn any_entry(rng: &mut ChaCha8Rng) -> Entry {
    let (order, old) = (any_order(rng), id(rng.random_range(0..ASKS)));
    let (market, owner) = (MarketId(rng.random_range(0..20) / 19), rng.random_range(0..3));
    match rng.random_range(0..12) {
        0 => Entry::End { market, order: old },
        1 => Entry::Reduce { market, order: old, lots: number(rng) },
        2..5 => Entry::Replace(Box::new(Replacing {
            old,
            order,
            counts_picks: rng.random(),
            most_picked: number(rng),
        })),
        5 => stop(
            owner,
            *[Scope::AllButFrom(order.serial), Scope::SessionThrough(order.serial)]
                .choose(rng)
                .unwrap(),
        ),
        6 => Entry::Revoked { market, owner: account(owner), key: order.signer },
        7 => Entry::Sweep(Box::new(sweeping(order, 0))),
        8 => Entry::Displace { market, side: order.limit.side, offer: old },
        _ => place(order),
    }
}

#[test]
fn no_entries_of_a_sender_panic_a_book_or_change_its_asks() {
    for_each_seed(500, |seed| {
        let (mut rng, mut rig) = (ChaCha8Rng::seed_from_u64(seed), Rig::new());
        (0..ASKS).for_each(|ask| _ = rig.place(order(ask, 0, (Side::Sell, 100 + ask % 2, LOTS))));
        let (mut fills, mut undone) = (Vec::<Picks>::new(), BTreeSet::new());
        let mut picked = BTreeMap::<ActionId, Lots>::new();
        for step in 0.. {
            let mut events = if !fills.is_empty() && (step >= 200 || rng.random_bool(0.3)) {
                let picks = fills.swap_remove(rng.random_range(0..fills.len()));
                let asks =
                    |pick: &Pick| if picks.side == Side::Buy { pick.maker } else { picks.taker };
                picks
                    .picks
                    .iter()
                    .for_each(|pick| *picked.entry(asks(pick)).or_default() -= pick.lots);
                rig.call(|book, now| book.picks_ended(&picks, &[], now))
            } else if step < 200 {
                let (ticket, entry) = (rig.ticket(Side::Buy), any_entry(&mut rng));
                let wait = Wait { fence: 0, until: rig.now + rng.random_range(0..5) };
                rig.now += 1;
                undone.insert(ticket);
                rig.call(|book, now| book.enter(ticket, &entry, wait, now))
            } else if step == 200 || rig.book.waiters() > 0 {
                rig.now += 10;
                rig.pass(0)
            } else {
                break;
            };
            if step == 199 {
                rig.restore();
                let all = Scope::AllButFrom(Serial::default());
                events.extend(
                    rig.call(|book, now| book.set_down(Some(Reason::GroupUnreachable), now)),
                );
                (1..3).for_each(|owner| events.extend(rig.enter(Side::Buy, &stop(owner, all), 0)));
            }
            for event in events {
                match event {
                    Event::Ruled(side, ..) => assert_eq!(side, Side::Buy),
                    Event::Done(ticket) => assert!(undone.remove(&ticket) || step >= 199),
                    Event::Picked(picks) => {
                        for pick in &picks.picks {
                            let ask =
                                if picks.side == Side::Buy { pick.maker } else { picks.taker };
                            let lots = picked.entry(ask).or_default();
                            *lots += pick.lots;
                            assert!(*lots <= LOTS && pick.lots > 0);
                        }
                        fills.push(picks);
                    }
                    _ => {}
                }
            }
        }
        assert!(undone.is_empty());
        assert_eq!(rig.call(|book, now| book.set_down(None, now)), [Event::Up]);
        let all = trades(&rig.place(order(99, 9, (Side::Buy, 101, Lots::MAX))));
        let ranked = (0..ASKS).step_by(2).chain((1..ASKS).step_by(2));
        assert_eq!(all, Vec::from_iter(ranked.map(|ask| (99, ask, LOTS))));
    });
}
