//! Seeded runs of every kind of entry, in a narrow market with few owners so that all of them meet.

use crate::naive::Naive;
use crate::rig::*;
use harbourline_book::{Book, Event, Swept, Wait};
use harbourline_types::book::{Scope, *};
use harbourline_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::cell::RefCell;
use std::collections::BTreeMap;

const OWNERS: u8 = 4;

struct Run {
    rng: ChaCha8Rng,
    rig: Rig,
    naive: Naive,
    placed: Vec<Placing>,
    fills: Vec<Picks>,
    sweeps: Vec<Ticket>,
    /// The wait of each side's last end, which no later one's is shorter than.
    waits: [Wait; 2],
    /// Whether a commit may have more calls than one.
    is_hasty: bool,
    /// As the book was last told.
    is_down: bool,
    /// How often an end waits, and how often an order is a sweep.
    odds: (f64, f64),
    /// How many of each kind of event there have been.
    seen: BTreeMap<String, usize>,
}

fn kind(event: &Event) -> String {
    let text = match event {
        Event::Ruled(.., Ruling::Ended(ending @ (Ending::Closed(_) | Ending::Refused(_)))) => {
            return format!("{ending:?}");
        }
        Event::Ruled(.., ruling) => format!("{ruling:?}"),
        Event::Swept(_, swept) => format!("Sweep{swept:?}"),
        other => format!("{other:?}"),
    };
    text.chars().take_while(char::is_ascii_alphabetic).collect()
}

impl Run {
    fn new(seed: u64) -> Run {
        let odds = [(0.0, 0.0), (0.7, 0.0), (0.3, 0.25), (0.0, 0.35)][seed as usize % 4];
        let (naive, placed, fills, sweeps, waits, seen) = Default::default();
        Run {
            rng: ChaCha8Rng::seed_from_u64(seed),
            rig: Rig::new(),
            naive,
            placed,
            fills,
            sweeps,
            waits,
            is_down: false,
            is_hasty: seed % 8 >= 4,
            odds,
            seen,
        }
    }

    fn call(&mut self, call: impl Fn(&mut Book, Millis)) {
        let goes_on = self.is_hasty && self.rng.random_bool(0.7);
        let events = if goes_on { self.rig.call_alone(call) } else { self.rig.call(call) };
        self.naive.follow(&events);
        assert!(!self.rig.book.is_busy());
        if !goes_on {
            self.naive.assert_at_rest();
            for side in [Side::Buy, Side::Sell] {
                assert_eq!(self.rig.book.best(side), self.naive.best(side));
            }
        }
        for event in events {
            *self.seen.entry(kind(&event)).or_default() += 1;
            match event {
                Event::Picked(picks) => self.fills.push(picks),
                Event::Swept(ticket, Swept::Picked(..) | Swept::Waits(_))
                    if !self.sweeps.contains(&ticket) =>
                {
                    self.sweeps.push(ticket);
                }
                _ => {}
            }
        }
    }

    fn serial(&mut self) -> Serial {
        (self.rng.random_range(1..4), self.rng.random_range(0..5)).into()
    }

    /// Mostly one that is still there.
    fn recent(&mut self) -> Option<Placing> {
        if self.rng.random_bool(0.8) {
            return self.naive.orders().choose(&mut self.rng).copied();
        }
        self.placed[self.placed.len().saturating_sub(10)..].choose(&mut self.rng).copied()
    }

    fn order(&mut self, side: Side, owner: Account) -> Placing {
        use TimeInForce::*;
        let (other, serial, rng) = (self.recent(), self.serial(), &mut self.rng);
        let price = rng.random_range(98..104) + if side == Side::Sell { 2 } else { 0 };
        let price = if rng.random_bool(0.1) { price + rng.random_range(0..13) - 6 } else { price };
        let tif = *[Gtc, Gtc, Gtc, Gtc, PostOnly, Ioc, Ioc, Fok].choose(rng).unwrap();
        let names = matches!(tif, Ioc | Fok) && rng.random_bool(0.3);
        let plain = order(self.rig.entered + 1, 0, (side, price, rng.random_range(1..9)));
        let order = Placing {
            party: Party { owner, ..plain.party },
            expires_at: rng
                .random_bool(0.2)
                .then(|| self.rig.now + rng.random_range(0..3_000) * rng.random_range(1..4)),
            named: other.filter(|_| names).map(|other| other.party.order),
            date: self.rig.now.saturating_sub(rng.random_range(0..500)),
            serial,
            tif,
            ..plain
        };
        self.placed.extend(matches!(tif, Gtc | PostOnly).then_some(order));
        order
    }

    fn new_order(&mut self) -> Placing {
        let side = *[Side::Buy, Side::Sell].choose(&mut self.rng).unwrap();
        let owner = account(self.rng.random_range(0..OWNERS));
        self.order(side, owner)
    }

    fn sweep(&mut self) -> Entry {
        let mut order = self.new_order();
        order.limit.price = if order.limit.side == Side::Buy { 104 } else { 99 };
        order.limit.lots = self.rng.random_range(1..6);
        let mut sweep = sweeping(order, self.rng.random_range(0..100));
        sweep.is_alone = self.rng.random_bool(0.2);
        if self.rng.random_bool(0.3) {
            let named = (0..self.rng.random_range(0..4))
                .filter_map(|_| Some(self.recent()?.party.order))
                .collect();
            sweep.legs.push(SweepingLeg {
                position: 1,
                price: order.limit.price + 1,
                lots: 2,
                named,
            });
        }
        Entry::Sweep(Box::new(sweep))
    }

    fn entry(&mut self) -> (Side, Entry) {
        let old = self.recent().filter(|_| self.rng.random_bool(0.35));
        let Some(Placing { party: Party { order, owner }, limit: Limit { side, .. }, .. }) = old
        else {
            if self.rng.random_bool(self.odds.1) {
                return (Side::Sell, self.sweep());
            }
            let order = Placing { counted: self.rng.random_range(0..20) / 19, ..self.new_order() };
            return (order.limit.side, place(order));
        };
        let entry = match self.rng.random_range(0..20) {
            0..4 => Entry::End { market: MARKET, order },
            4..8 => Entry::Reduce { market: MARKET, order, lots: self.rng.random_range(0..8) },
            8..16 => Entry::Replace(Box::new(Replacing {
                old: order,
                order: self.order(side, owner),
                counts_picks: self.rng.random_bool(0.8),
                most_picked: self.rng.random_range(0..10),
            })),
            16 => stop(owner.0[0], Scope::AllButFrom(self.serial())),
            18 => {
                let due = Some(self.rig.now.saturating_sub(self.rng.random_range(0..400)));
                let due = due.filter(|_| self.rng.random_bool(0.6));
                return (Side::Buy, Entry::Warning { market: MARKET, owner, due });
            }
            17 => stop(owner.0[0], Scope::SessionThrough(self.serial())),
            _ => {
                let through = Some(self.serial()).filter(|_| self.rng.random_bool(0.7));
                let due = (self.rig.now + self.rng.random_range(0..600)).saturating_sub(400);
                stop(owner.0[0], Scope::Switch { through, due })
            }
        };
        (side, entry)
    }

    fn enter(&mut self, side: Side, entry: Entry) {
        let last = &mut self.waits[side as usize];
        if entry.is_end() && self.rng.random_bool(self.odds.0) {
            let until = self.rig.now + self.rng.random_range(0..3) * 300;
            let fence = self.naive.fence + self.rng.random_range(0..3);
            *last = Wait { fence: fence.max(last.fence), until: until.max(last.until) };
        }
        let (mut wait, ticket) = (*last, self.rig.ticket(side));
        if let Entry::Warning { due: Some(due), .. } = entry {
            wait.until = due + 2_000;
        } else if let (Entry::Stop(stop), Some(_)) = (&entry, entry.due()) {
            wait.until = wait.until.min(entry.delayed_until(Millis::MAX));
            for edit in self.naive.edits_under(side, stop) {
                self.rig.call_alone(|book, _| book.veto(side, edit, Reason::Stopped));
                self.naive.vetoed.push(edit);
            }
        }
        self.naive.arrive(ticket, entry.clone(), wait);
        self.call(|book, now| book.enter(ticket, &entry, wait, now));
    }

    fn end_fill(&mut self) {
        let picks = self.fills.swap_remove(self.rng.random_range(0..self.fills.len()));
        let (is_whole, mut settled, mut all) = (self.rng.random_bool(0.6), Vec::new(), (0, 0));
        for pick in &picks.picks {
            let lots = if is_whole { pick.lots } else { self.rng.random_range(0..=pick.lots) };
            settled.extend((lots > 0).then_some(Pick { lots, ..*pick }));
            self.naive.end_pick(pick.maker, pick.lots, pick.lots - lots);
            all = (all.0 + pick.lots, all.1 + pick.lots - lots);
        }
        self.naive.end_pick(picks.taker, all.0, all.1);
        self.call(|book, now| book.picks_ended(&picks, &settled, now));
    }

    fn end_sweep(&mut self) {
        let ticket = self.sweeps.swap_remove(self.rng.random_range(0..self.sweeps.len()));
        let has_settled = self.rng.random_bool(0.4);
        self.naive.end_sweep(ticket, has_settled);
        self.call(|book, now| book.sweep_ended(ticket, has_settled, now));
    }

    fn advance(&mut self, ms: Millis, fences: u64) {
        self.rig.now += ms;
        (self.naive.now, self.naive.fence) = (self.rig.now, self.naive.fence + fences);
        self.naive.place_ends();
        let fence = self.naive.fence;
        // One fence in four lapses.
        let heard = if fence % 4 == 3 { self.naive.heard } else { fence };
        (self.naive.heard, self.naive.is_sender_alone) = (heard, heard == Entries::ALONE);
        self.call(|book, now| {
            book.hear(heard);
            book.advance(fence, now)
        });
    }

    fn close_dead(&mut self, most: usize) {
        self.call(|book, now| _ = book.close_dead(most, now));
    }

    fn set_down(&mut self, down: Option<Reason>) {
        self.naive.down = down.or(self.naive.down);
        self.is_down = down.is_some();
        self.call(|book, now| book.set_down(down, now));
        if self.is_down && self.rig.now.is_multiple_of(2) {
            self.naive.is_sender_alone = true;
            self.call(|book, _| book.hear(Entries::ALONE));
        }
    }

    fn step(&mut self) {
        match self.rng.random_range(0..100) {
            0..12 if !self.fills.is_empty() => self.end_fill(),
            12..17 if !self.sweeps.is_empty() => self.end_sweep(),
            20..32 => {
                let (ms, fences) = (self.rng.random_range(0..400), self.rng.random_range(0..2));
                self.advance(ms, fences);
            }
            32..35 => self.close_dead(1),
            35 => self.set_down(Some(Reason::GroupUnreachable)),
            36..46 if self.is_down => self.set_down(None),
            46..52 => self.rig.restore(),
            _ => {
                let (side, entry) = self.entry();
                self.enter(side, entry);
            }
        }
    }

    /// Time alone ends every wait. Once all is stopped, the book is empty and wants no more calls.
    fn finish(&mut self) {
        self.is_hasty = false;
        (0..3).for_each(|_| self.advance(3_000, 3));
        assert_eq!(self.rig.book.waiters(), 0);
        self.close_dead(usize::MAX);
        assert!(!self.naive.has_expired_offers());
        self.odds.0 = 0.0;
        for (side, owner) in [Side::Buy, Side::Sell]
            .into_iter()
            .flat_map(|side| (0..OWNERS).map(move |owner| (side, owner)))
        {
            self.enter(side, stop(owner, Scope::AllButFrom(Serial::default())));
        }
        self.close_dead(usize::MAX);
        let book = &self.rig.book;
        assert_eq!(
            (book.offers(Side::Buy), book.offers(Side::Sell), book.next_timer()),
            (0, 0, None)
        );
        assert!(self.naive.is_empty());
        self.rig.restore();
    }
}

#[test]
fn it_does_what_a_naive_exchange_does_and_so_does_its_restored_twin() {
    let seen = RefCell::new(BTreeMap::<String, usize>::new());
    for_each_seed(1_000, |seed| {
        let mut run = Run::new(seed);
        run.advance(0, 0);
        (0..300).for_each(|_| run.step());
        run.finish();
        run.seen
            .into_iter()
            .for_each(|(kind, count)| *seen.borrow_mut().entry(kind).or_default() += count);
    });
    let seen = seen.into_inner();
    println!("{seen:#?}");
    assert!(
        seen.values().filter(|count| **count > 100).count() >= 24 || std::env::var("SEEDS").is_ok()
    );
}
