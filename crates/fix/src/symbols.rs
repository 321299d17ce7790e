//! Learns of the markets that a session names, if they are new or have successors (L5).

use harbourline_client::{Client, Error};
use harbourline_types::{Genesis, MarketState};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio::{runtime::Handle, task::block_in_place};

/// For how long a symbol is taken to mean what its group last said.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// The longest that look-ups hold up the session's later requests in one `SPAN`.
const WAIT: Duration = Duration::from_secs(1);
const SPAN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Symbols {
    /// When each was last looked up, and whether the session waited for that.
    fresh: HashMap<String, (Instant, bool)>,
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
    pub fn is_due(&self, symbol: &str, must_wait: bool) -> bool {
        let last = self.fresh.get(symbol);
        last.is_none_or(|(at, has_waited)| at.elapsed() >= FRESH_FOR || must_wait && !has_waited)
    }

    /// An order in a known market does not wait, since a ledger refuses it if that has a successor.
    /// Returns false if no market has this name as far as is known, and no group has confirmed that.
    pub fn look_up(&mut self, client: Client, symbol: &str, must_wait: bool) -> bool {
        let (genesis, owned, began) = (client.genesis().clone(), symbol.to_owned(), Instant::now());
        let look = async move { client.find_market(&owned).await };
        self.span.take_if(|(start, _)| start.elapsed() >= SPAN);
        let (_, waited) = self.span.get_or_insert((began, Duration::ZERO));
        let (is_live, mut is_answered) = (is_live(&genesis, symbol), false);
        if (must_wait || !is_live) && *waited < WAIT {
            let look = tokio::time::timeout(WAIT - *waited, tokio::spawn(look));
            is_answered = matches!(wait_for(look), Ok(Ok(Err(Error::Unknown(_)))));
            *waited += began.elapsed();
        } else if is_live {
            tokio::spawn(look);
        }
        let is_known = is_answered || genesis.find_market(symbol).is_ok();
        self.fresh.retain(|_, (at, _)| at.elapsed() < FRESH_FOR);
        self.fresh.extend(is_known.then(|| (symbol.to_owned(), (Instant::now(), must_wait))));
        is_known
    }
}
