//! Keeps up with the markets and assets that callers name (L5, L7).

use crate::app::App;
use crate::call::Call;
use crate::error::Result;
use axum::response::Response;
use harbourline_types::{MarketId, MarketState};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// For how long a name is taken to mean what its group last said.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// The most that a call waits to hear whether a known market has a successor.
const CONFIRM_WITHIN: Duration = Duration::from_millis(500);

/// When each market was last looked up, and under `None` all of them.
#[derive(Default)]
pub struct Directory(Mutex<HashMap<Option<MarketId>, Instant>>);

impl Directory {
    fn is_due(&self, market: Option<MarketId>) -> bool {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let is_due = all.get(&market).is_none_or(|at| at.elapsed() >= FRESH_FOR);
        all.extend(is_due.then(|| (market, Instant::now())));
        is_due
    }
}

impl App {
    /// Waits for the market's groups only if no open or halted market is known by that name.
    /// Otherwise it gives the look-up that it may have started.
    pub async fn look_up(self: &Arc<Self>, name: &str) -> Result<impl Future<Output = ()> + use<>> {
        let (app, owned) = (self.clone(), name.to_owned());
        let look = async move {
            Ok::<_, crate::error::Error>(app.gateway.client().await?.find_market(&owned).await?)
        };
        let is_live = |id| self.genesis.market_state(id) <= MarketState::Halted;
        let started = match self.genesis.find_market(name) {
            Ok(_) if MarketId::named(name).is_some() => None,
            Ok((id, _)) if is_live(id) => {
                self.directory.is_due(Some(id)).then(|| tokio::spawn(look))
            }
            _ => look.await.map(|_| None)?,
        };
        Ok(async {
            if let Some(started) = started {
                _ = tokio::time::timeout(CONFIRM_WITHIN, started).await;
            }
        })
    }

    pub async fn look_up_asset(&self, symbol: &str) -> Result<()> {
        if self.genesis.find_asset(symbol).is_err() {
            self.gateway.client().await?.find_asset(symbol).await?;
        }
        Ok(())
    }

    /// Returns once `name` no longer means `market`. All who wait on one name share its look-ups.
    pub async fn await_successor(self: &Arc<Self>, name: &str, market: MarketId) {
        while self.genesis.find_market(name).is_ok_and(|it| it.0 == market) {
            tokio::time::sleep(2 * FRESH_FOR).await;
            if self.directory.is_due(Some(market))
                && let Ok(client) = self.gateway.client().await
            {
                _ = client.find_market(name).await;
            }
        }
    }

    pub fn look_up_all_soon(self: &Arc<Self>) {
        if self.directory.is_due(None) {
            let app = self.clone();
            tokio::spawn(
                async move { Some(app.gateway.client().await.ok()?.learn_markets().await) },
            );
        }
    }
}

/// Serves a call about one market, and again if its name proves to have passed to a successor.
pub async fn by_market<F: Future<Output = Result<Response>>>(
    call: Call,
    serve: fn(Call) -> F,
) -> Result<Response> {
    let confirmed = call.app.look_up(&call.required::<String>("market")?).await?;
    let market = call.market()?.0;
    let (answer, ()) = tokio::join!(serve(call.about(market)), confirmed);
    let present = call.market()?.0;
    if present == market { answer } else { serve(call.about(present)).await }
}
