//! Makes entries, and drives a book beside a twin that is restored from its bytes.

use harbourline_book::{Book, Event, Wait};
use harbourline_types::book::{Scope, *};
use harbourline_types::*;

pub const MARKET: MarketId = MarketId(0);

pub fn id(number: u64) -> ActionId {
    ActionId { admit_by: number, group: GroupId(0), tag: Tag([0; 16]) }
}

pub fn account(number: u8) -> Account {
    PublicKey([number; 32])
}

/// A gtc.
pub fn order(number: u64, owner: u8, (side, price, lots): (Side, Ticks, Lots)) -> Placing {
    Placing {
        party: Party { order: id(number), owner: account(owner) },
        signer: KeyMark::OWNER,
        serial: Serial::default(),
        limit: Limit { market: MARKET, side, price, lots },
        counted: 0,
        tif: TimeInForce::Gtc,
        expires_at: None,
        named: None,
        date: Millis::MAX,
    }
}

pub fn place(order: Placing) -> Entry {
    Entry::Place { order, claim: None }
}

pub fn end(order: u64) -> Entry {
    Entry::End { market: MARKET, order: id(order) }
}

pub fn replace(old: u64, order: Placing) -> Entry {
    let replacing = Replacing { old: id(old), order, counts_picks: true, most_picked: Lots::MAX };
    Entry::Replace(Box::new(replacing))
}

pub fn stop(owner: u8, scope: Scope) -> Entry {
    Entry::Stop(Box::new(Stop { market: MARKET, owner: account(owner), scope }))
}

/// One leg of a sweep that has others elsewhere.
pub fn sweeping(order: Placing, escrowed_at: Millis) -> Sweeping {
    let Limit { market, side, price, lots } = order.limit;
    Sweeping {
        fill: FillId { home: GroupId(0), sequence: 1 },
        market,
        side,
        party: order.party,
        signer: KeyMark::OWNER,
        escrowed_at,
        legs: vec![SweepingLeg { position: 0, price, lots, named: Vec::from_iter(order.named) }],
        is_alone: false,
        waits_ms: 1_000,
        awaited_ms: 2_250,
    }
}

pub struct Rig {
    pub book: Book,
    twin: Option<Book>,
    pub now: Millis,
    pub entered: u64,
}

impl Rig {
    pub fn new() -> Rig {
        Rig { book: Book::new(MARKET), twin: None, now: 1, entered: 0 }
    }

    /// The twin that this replaces must have come to the same bytes.
    pub fn restore(&mut self) {
        let bytes = codec::encode(&self.book);
        assert!(self.twin.as_ref().is_none_or(|twin| codec::encode(twin) == bytes));
        let (saved, table) = codec::decode::<Book>(&bytes).unwrap().save();
        self.twin = Some(Book::restore(saved, table));
    }

    /// A call, and then the end of its commit, at which a book that has to makes a new scan.
    pub fn call(&mut self, call: impl Fn(&mut Book, Millis)) -> Vec<Event> {
        let mut events = self.call_alone(call);
        for _ in 0..4 {
            if !self.book.is_busy() && self.book.next_timer().is_some_and(|time| time <= self.now) {
                events.extend(self.call_alone(|book, now| _ = book.close_dead(0, now)));
            }
        }
        events
    }

    pub fn call_alone(&mut self, call: impl Fn(&mut Book, Millis)) -> Vec<Event> {
        let events = |book: &mut Book| {
            call(book, self.now);
            Vec::from_iter(std::iter::from_fn(|| book.poll()))
        };
        let ours = events(&mut self.book);
        if let Some(twin) = &mut self.twin {
            assert_eq!((events(twin), twin.next_timer()), (ours.clone(), self.book.next_timer()));
        }
        ours
    }

    pub fn ticket(&mut self, side: Side) -> Ticket {
        self.entered += 1;
        Ticket { side, number: self.entered }
    }

    pub fn enter(&mut self, side: Side, entry: &Entry, fence: u64) -> Vec<Event> {
        let ticket = self.ticket(side);
        self.call(|book, now| book.enter(ticket, entry, Wait { fence, until: 0 }, now))
    }

    pub fn place(&mut self, order: Placing) -> Vec<Event> {
        self.enter(order.limit.side, &place(order), 0)
    }

    pub fn sweep(&mut self, sweep: Sweeping) -> (Ticket, Vec<Event>) {
        let events = self.enter(Side::Sell, &Entry::Sweep(Box::new(sweep)), 0);
        (Ticket { side: Side::Sell, number: self.entered }, events)
    }

    pub fn pass(&mut self, fence: u64) -> Vec<Event> {
        self.call(|book, now| {
            book.hear(fence);
            book.advance(fence, now)
        })
    }
}

/// Each pick's taker, maker and lots.
pub fn trades(events: &[Event]) -> Vec<(u64, u64, Lots)> {
    let mut trades = Vec::new();
    for event in events {
        if let Event::Picked(Picks { taker, picks, .. }) = event {
            trades
                .extend(picks.iter().map(|pick| (taker.admit_by, pick.maker.admit_by, pick.lots)));
        }
    }
    trades
}

/// The last ruling of an order.
pub fn ruling(events: &[Event], number: u64) -> Option<Ruling> {
    events.iter().rev().find_map(|event| match event {
        Event::Ruled(_, order, ruling) if *order == id(number) => Some(*ruling),
        _ => None,
    })
}

/// Runs `test` on the seeds below `count`, or on the range in `SEEDS`, and names one that fails.
pub fn for_each_seed(count: u64, test: impl Fn(u64)) {
    let range = |text: String| {
        let (first, end) = text.split_once("..")?;
        Some(first.parse().ok()?..end.parse().ok()?)
    };
    for seed in std::env::var("SEEDS").ok().and_then(range).unwrap_or(0..count) {
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| test(seed)));
        assert!(outcome.is_ok(), "SEEDS={seed}..{}", seed + 1);
    }
}
