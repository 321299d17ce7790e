//! Learns of the markets that a session names, if they are new or have successors (L5).

use harbourline_client::Client;
use harbourline_types::{Genesis, MarketId, MarketState};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio::{runtime::Handle, task::block_in_place};

/// For how long a symbol is taken to mean what its group last said.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// The longest that a look-up holds up the session's later requests.
const WAIT: Duration = Duration::from_secs(1);

/// When each market was last looked up, and under `None` when a symbol was last looked up in vain.
#[derive(Default)]
pub struct Symbols(HashMap<Option<MarketId>, Instant>);

fn live(genesis: &Genesis, symbol: &str) -> Option<MarketId> {
    let market = genesis.find_market(symbol).ok()?.0;
    (genesis.market_state(market) <= MarketState::Halted).then_some(market)
}

impl Symbols {
    pub fn is_due(&self, genesis: &Genesis, symbol: &str) -> bool {
        self.0.get(&live(genesis, symbol)).is_none_or(|at| at.elapsed() >= FRESH_FOR)
    }

    /// An order in a known market does not wait, since a ledger refuses it if that has a successor.
    pub fn look_up(&mut self, client: Client, symbol: &str, must_wait: bool) {
        let (genesis, owned) = (client.genesis().clone(), symbol.to_owned());
        let look = tokio::spawn(async move { client.find_market(&owned).await });
        if must_wait || live(&genesis, symbol).is_none() {
            _ = block_in_place(|| Handle::current().block_on(tokio::time::timeout(WAIT, look)));
        }
        self.0.insert(live(&genesis, symbol), Instant::now());
    }
}
