//! Times one book on one thread: `cargo run --release -p harbourline-book --example pace [OFFERS]`.
//!
//! Orders lie within 1,000 ticks of the middle, most of them near it. A tenth belong to one owner, and a
//! tenth expire together.

use harbourline_book::{Book, Event, Wait};
use harbourline_types::book::{Entry, Placing, Replacing, Scope, Stop, Ticket};
use harbourline_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::{Duration, Instant};

const MARKET: MarketId = MarketId(0);
const MIDDLE: Ticks = 100_000;
const MASS_EXPIRY: Millis = 1_000_000;
const BATCH: usize = 200_000;

struct Trader {
    book: Book,
    rng: ChaCha8Rng,
    entered: u64,
    now: Millis,
    longest: Duration,
}

fn account(number: u64) -> Account {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
    PublicKey(key)
}

impl Trader {
    fn offer(&mut self) -> Placing {
        let rng = &mut self.rng;
        let away = 1 + (rng.random::<f64>().powi(3) * 1_000.0) as Ticks;
        let (side, price) =
            if rng.random() { (Side::Buy, MIDDLE - away) } else { (Side::Sell, MIDDLE + away) };
        let owner = account(if rng.random_bool(0.1) { 0 } else { rng.random_range(1..1_000_000) });
        Placing {
            party: Party {
                order: ActionId { admit_by: 0, group: GroupId(0), tag: Tag(rng.random()) },
                owner,
            },
            signer: KeyMark::OWNER,
            serial: Serial::default(),
            limit: Limit { market: MARKET, side, price, lots: 10 },
            counted: 0,
            tif: TimeInForce::Gtc,
            expires_at: rng.random_bool(0.1).then_some(MASS_EXPIRY),
            named: None,
            date: 0,
        }
    }

    /// Every pick settles at once.
    fn call(&mut self, call: impl FnOnce(&mut Book, Millis)) {
        let began = Instant::now();
        call(&mut self.book, self.now);
        while let Some(event) = self.book.poll() {
            if let Event::Picked(picks) = event {
                self.book.picks_ended(&picks, &picks.picks, self.now);
            }
        }
        self.longest = self.longest.max(began.elapsed());
    }

    fn enter(&mut self, side: Side, entry: Entry, fence: u64) {
        self.entered += 1;
        let ticket = Ticket { side, number: self.entered };
        self.call(|book, now| book.enter(ticket, &entry, Wait { fence, until: 0 }, now));
    }

    /// Enters an end that waits for a fence, as a keeper's does. One passes after every 100 entries.
    fn enter_fenced(&mut self, side: Side, entry: Entry) {
        let fence = self.entered / 100 + 1;
        self.enter(side, entry, fence);
        if self.entered.is_multiple_of(100) {
            self.call(|book, now| book.advance(fence, now));
        }
    }

    fn drain(&mut self) {
        while self.book.next_timer().is_some_and(|time| time <= self.now) {
            self.call(|book, now| _ = book.close_dead(1_024, now));
        }
    }

    /// `work` says how many things it did.
    fn time(&mut self, what: &str, work: impl FnOnce(&mut Trader) -> usize) {
        let began = Instant::now();
        self.longest = Duration::ZERO;
        let count = work(self);
        let each = began.elapsed().as_nanos() / count.max(1) as u128;
        println!(
            "{what:<28}{count:>10} {each:>9} ns each; longest call {:>6} µs",
            self.longest.as_micros()
        );
    }

    fn offers(&self) -> usize {
        self.book.offers(Side::Buy) + self.book.offers(Side::Sell)
    }
}

fn main() {
    let count: usize =
        std::env::args().nth(1).map_or(1_000_000, |text| text.parse().expect("a number of offers"));
    let rng = ChaCha8Rng::seed_from_u64(1);
    let mut trader =
        Trader { book: Book::new(MARKET), rng, entered: 0, now: 1, longest: Duration::ZERO };
    let mut some = Vec::new();
    trader.time("rest", |trader| {
        for number in 0..count {
            let order = trader.offer();
            some.extend((number % count.div_ceil(3 * BATCH) == 0).then_some(order));
            trader.enter(order.limit.side, Entry::Place { order, claim: None }, 0);
        }
        count
    });
    let mut thirds = some.chunks(some.len().div_ceil(3));
    let end = |order: &Placing| Entry::End { market: MARKET, order: order.party.order };
    trader.time("cancel", |trader| {
        thirds
            .next()
            .into_iter()
            .flatten()
            .map(|old| trader.enter(old.limit.side, end(old), 0))
            .count()
    });
    trader.time("cancel behind a fence", |trader| {
        thirds
            .next()
            .into_iter()
            .flatten()
            .map(|old| trader.enter_fenced(old.limit.side, end(old)))
            .count()
    });
    trader.time("replace behind a fence", |trader| {
        let replace = |old: &Placing| {
            let party = Party { order: trader.offer().party.order, ..old.party };
            let (old, order) = (old.party.order, Placing { party, ..*old });
            let replacing = Replacing { old, order, counts_picks: true, most_picked: Lots::MAX };
            trader.enter_fenced(order.limit.side, Entry::Replace(Box::new(replacing)));
        };
        thirds.next().into_iter().flatten().map(replace).count()
    });
    trader.time("take and settle one offer", |trader| {
        let take = |_| {
            let order = trader.offer();
            let price = if order.limit.side == Side::Buy { 2 * MIDDLE } else { 1 };
            let order =
                Placing { tif: TimeInForce::Ioc, limit: Limit { price, ..order.limit }, ..order };
            trader.enter(order.limit.side, Entry::Place { order, claim: None }, 0);
        };
        (0..BATCH.min(count / 10)).map(take).count()
    });
    let mut saved = None;
    trader.time("save", |trader| {
        trader.call(|book, _| saved = Some(book.save()));
        1
    });
    trader.time("restore, for each offer", |trader| {
        let (saved, table) = saved.expect("it was saved");
        trader.book = Book::restore(saved, table);
        trader.offers()
    });
    trader.time("stop, for each offer", |trader| {
        let (before, scope) = (trader.offers(), Scope::AllButFrom(Serial::default()));
        for side in [Side::Buy, Side::Sell] {
            trader.enter(
                side,
                Entry::Stop(Box::new(Stop { market: MARKET, owner: account(0), scope })),
                0,
            );
        }
        trader.call(|book, now| book.advance(u64::MAX, now));
        trader.drain();
        before - trader.offers()
    });
    trader.time("expire", |trader| {
        let before = trader.offers();
        trader.now = MASS_EXPIRY;
        trader.drain();
        before - trader.offers()
    });
}
