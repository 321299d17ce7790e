//! Learns of the markets that a session names, if they are new or have successors (L5), and the
//! prices for its market orders.

use harbourline_client::{Client, Error};
use harbourline_types::{Genesis, MarketId, MarketState, Side, Ticks};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio::{runtime::Handle, task::block_in_place};

/// For how long a symbol is taken to mean what its group last said.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// A burst of market orders shares one read, so that it holds up no cancel for long.
const PRICE_FRESH_FOR: Duration = Duration::from_millis(250);
/// The longest that look-ups hold up the session's later requests in one `SPAN`.
const WAIT: Duration = Duration::from_secs(1);
const SPAN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Symbols {
    /// When each was last looked up, and whether the session waited for that.
    fresh: HashMap<String, (Instant, bool)>,
    /// The best price in each half of a book, and when it was read.
    prices: HashMap<(MarketId, Side), (Instant, Ticks)>,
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

    /// The best price in a half of a book, if it has any. `None` if that cannot be read in time.
    pub fn best(&mut self, client: Client, half: (MarketId, Side)) -> Option<Option<Ticks>> {
        self.prices.retain(|_, (at, _)| at.elapsed() < PRICE_FRESH_FOR);
        if !self.prices.contains_key(&half) {
            let pages = self.wait(client.half_book(half.0, half.1, 1))?.ok()?;
            let best = pages.first().and_then(|it| it.value.levels.first());
            self.prices.extend(best.map(|it| (half, (Instant::now(), it.price))));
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
        let (genesis, owned) = (client.genesis().clone(), symbol.to_owned());
        let look = async move { client.find_market(&owned).await };
        let (is_live, mut is_answered) = (is_live(&genesis, symbol), false);
        if (must_wait || !is_live) && !self.time_left().is_zero() {
            is_answered = matches!(self.wait(tokio::spawn(look)), Some(Ok(Err(Error::Unknown(_)))));
        } else if is_live {
            tokio::spawn(look);
        }
        let is_known = is_answered || genesis.find_market(symbol).is_ok();
        self.fresh.retain(|_, (at, _)| at.elapsed() < FRESH_FOR);
        self.fresh.extend(is_known.then(|| (symbol.to_owned(), (Instant::now(), must_wait))));
        is_known
    }
}
