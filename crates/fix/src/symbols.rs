//! Learns of the markets that a session names, if they are new or have successors (L5), and the
//! prices for its market orders.

use harbourline_client::{Client, Error};
use harbourline_types::{Genesis, MarketId, MarketState, Side, Ticks};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio::{runtime::Handle, task::JoinHandle, task::block_in_place};

/// For how long a symbol is taken to mean what its group last said.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// A burst of market orders shares one read, so that it holds up no cancel for long.
const PRICE_FRESH_FOR: Duration = Duration::from_millis(250);
/// The longest that look-ups hold up the session's later requests in one `SPAN`.
const WAIT: Duration = Duration::from_secs(1);
const SPAN: Duration = Duration::from_secs(2);
/// A price that was fresh when a batch began lasts while the batch waits, but not through a pause.
const PRICE_KEPT_FOR: Duration = PRICE_FRESH_FOR.saturating_add(WAIT);

pub type Half = (MarketId, Side);
/// Ends with the time and the best price, unless the read fails.
type Reading = JoinHandle<Option<(Instant, Option<Ticks>)>>;

#[derive(Default)]
pub struct Symbols {
    /// When each was last looked up, and whether the session waited for that.
    fresh: HashMap<String, (Instant, bool)>,
    /// The best price in each half of a book, and when it was read.
    prices: HashMap<Half, (Instant, Ticks)>,
    /// What has been begun for the present batch's market orders.
    reads: HashMap<Half, Reading>,
    looks: HashMap<String, JoinHandle<Result<MarketId, Error>>>,
    /// When the present span began, and how long the session has waited in it.
    span: Option<(Instant, Duration)>,
}

/// Holds up the session until `future` is done.
pub fn wait_for<T>(future: impl Future<Output = T>) -> T {
    block_in_place(|| Handle::current().block_on(future))
}

fn is_live(genesis: &Genesis, symbol: &str) -> bool {
    genesis.find_market(symbol).is_ok_and(|it| genesis.market_state(it.0) <= MarketState::Halted)
}

fn look(client: &Client, symbol: &str) -> impl Future<Output = Result<MarketId, Error>> + use<> {
    let (client, symbol) = (client.clone(), symbol.to_owned());
    async move { client.find_market(&symbol).await }
}

fn read(client: &Client, (market, side): Half) -> Reading {
    let client = client.clone();
    tokio::spawn(async move {
        let pages = client.half_book(market, side, 1).await.ok()?;
        let best = pages.first().and_then(|it| it.value.levels.first());
        Some((Instant::now(), best.map(|it| it.price)))
    })
}

impl Symbols {
    fn time_left(&mut self) -> Duration {
        self.span.take_if(|(start, _)| start.elapsed() >= SPAN);
        WAIT.saturating_sub(self.span.get_or_insert((Instant::now(), Duration::ZERO)).1)
    }

    fn wait<T>(&mut self, future: impl Future<Output = T>) -> Option<T> {
        let (left, began) = (self.time_left(), Instant::now());
        let result = wait_for(tokio::time::timeout(left, future)).ok();
        self.span.iter_mut().for_each(|(_, waited)| *waited += began.elapsed());
        result
    }

    /// Drops what was read ahead for the last batch, and prices that are too old for the next.
    pub fn begin_batch(&mut self) {
        self.looks.drain().for_each(|(_, it)| it.abort());
        self.reads.drain().for_each(|(_, it)| it.abort());
        self.prices.retain(|_, (at, _)| at.elapsed() < PRICE_FRESH_FOR);
    }

    /// Begins what market orders will wait for, so that they wait side by side. Returns whether it
    /// has begun to read a book.
    pub fn read_ahead(&mut self, client: &Client, orders: &[(&str, Half)]) -> bool {
        for (symbol, _) in orders {
            if self.is_due(symbol, true) && !self.looks.contains_key(*symbol) {
                self.looks.insert((*symbol).to_owned(), tokio::spawn(look(client, symbol)));
            }
        }
        let begun = self.reads.len();
        self.begin_reads(orders.iter().map(|(_, half)| *half), |half| read(client, half));
        self.reads.len() > begun
    }

    fn begin_reads(&mut self, halves: impl Iterator<Item = Half>, read: impl Fn(Half) -> Reading) {
        for half in halves.filter(|it| !self.prices.contains_key(it)) {
            self.reads.entry(half).or_insert_with(|| read(half));
        }
    }

    /// The best price in a half of a book, if it has any. `None` if that cannot be read in time.
    pub fn best(&mut self, client: Client, half: Half) -> Option<Option<Ticks>> {
        self.best_by(|half| read(&client, half), half)
    }

    fn best_by(&mut self, read: impl Fn(Half) -> Reading, half: Half) -> Option<Option<Ticks>> {
        self.prices.retain(|_, (at, _)| at.elapsed() < PRICE_KEPT_FOR);
        if !self.prices.contains_key(&half) {
            let mut reading = self.reads.remove(&half).unwrap_or_else(|| read(half));
            let result = self.wait(&mut reading);
            reading.abort();
            let (at, best) = result?.ok()?.filter(|(at, _)| at.elapsed() < PRICE_KEPT_FOR)?;
            self.prices.extend(best.map(|price| (half, (at, price))));
        }
        Some(self.prices.get(&half).map(|it| it.1))
    }

    pub fn is_due(&self, symbol: &str, must_wait: bool) -> bool {
        let last = self.fresh.get(symbol);
        last.is_none_or(|(at, has_waited)| at.elapsed() >= FRESH_FOR || must_wait && !has_waited)
    }

    /// An order in a known market does not wait, since a ledger refuses it if that has a successor.
    /// Returns false if no market has this name as far as is known, and no group has confirmed that.
    pub fn look_up(&mut self, client: Client, symbol: &str, must_wait: bool) -> bool {
        let (genesis, begun) = (client.genesis().clone(), self.looks.remove(symbol));
        let begin = || begun.unwrap_or_else(|| tokio::spawn(look(&client, symbol)));
        let (is_live, mut is_answered) = (is_live(&genesis, symbol), false);
        if (must_wait || !is_live) && !self.time_left().is_zero() {
            is_answered = matches!(self.wait(begin()), Some(Ok(Err(Error::Unknown(_)))));
        } else if is_live {
            drop(begin());
        }
        let is_known = is_answered || genesis.find_market(symbol).is_ok();
        self.fresh.retain(|_, (at, _)| at.elapsed() < FRESH_FOR);
        self.fresh.extend(is_known.then(|| (symbol.to_owned(), (Instant::now(), must_wait))));
        is_known
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::fixture;
    use std::sync::Arc;
    use tokio::sync::Barrier;

    /// No pause of the test's machine gets past this.
    const LONG: Duration = Duration::from_secs(3600);

    /// Each half's read ends only once all have begun. The session then has no time left to wait.
    async fn basket(read_at: Instant) -> Vec<Option<Option<Ticks>>> {
        let genesis = fixture::small_network(3, 1, 1).0;
        let markets = ["A0/A1", "A0/A2", "A1/A2"].map(|it| genesis.find_market(it).unwrap().0);
        let halves = markets.map(|it| [(it, Side::Buy), (it, Side::Sell)]).concat();
        let all_begun = Arc::new(Barrier::new(halves.len()));
        let read = |half| {
            let (all_begun, price) = (all_begun.clone(), halves.iter().position(|it| *it == half));
            tokio::spawn(async move {
                all_begun.wait().await;
                Some((read_at, price.map(|it| it as Ticks)))
            })
        };
        let mut symbols = Symbols::default();
        symbols.begin_reads(halves.iter().copied(), read);
        while !symbols.reads.values().all(JoinHandle::is_finished) {
            assert_eq!(symbols.reads.len(), halves.len());
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        symbols.span = Some((Instant::now() + LONG, WAIT));
        halves.iter().map(|half| symbols.best_by(read, *half)).collect()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_baskets_prices_are_read_side_by_side() {
        let prices = Vec::from_iter((0..6).map(|price| Some(Some(price))));
        assert_eq!(basket(Instant::now() + LONG).await, prices);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_price_that_was_read_too_far_ahead_is_not_used() {
        assert_eq!(basket(Instant::now() - PRICE_KEPT_FOR).await, [None; 6]);
    }
}
