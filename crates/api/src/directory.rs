//! Keeps up with the markets and assets that callers name (L5, L7).

use crate::app::App;
use crate::call::Call;
use crate::error::Result;
use axum::response::Response;
use futures_util::future::{BoxFuture, FutureExt, Shared};
use harbourline_types::{MarketId, MarketState};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// For how long a name is taken to mean what its group last said.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// The most that a call waits to hear whether a known market has a successor.
const CONFIRM_WITHIN: Duration = Duration::from_millis(500);
/// A list of all markets that is older than this is not given without that wait.
const LIST_LASTS: Duration = Duration::from_secs(10);

type LookUp = Shared<BoxFuture<'static, ()>>;

#[derive(Default)]
pub struct Directory {
    /// Each market's last look-up, and under `None` that of all of them.
    last: Mutex<HashMap<Option<MarketId>, (Instant, LookUp)>>,
    /// When one of all of them last ended.
    listed_at: Mutex<Option<Instant>>,
}

impl Directory {
    fn listed_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.listed_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts `look`, unless a recent one stands for it. All who ask meanwhile wait for that one.
    fn share(&self, market: Option<MarketId>, look: impl Future + Send + 'static) -> LookUp {
        let mut all = self.last.lock().unwrap_or_else(PoisonError::into_inner);
        if all.get(&market).is_none_or(|(at, _)| at.elapsed() >= FRESH_FOR) {
            let started = tokio::spawn(look.map(drop)).map(drop).boxed().shared();
            all.insert(market, (Instant::now(), started));
        }
        all[&market].1.clone()
    }
}

impl App {
    /// Waits for the market's groups only if no open or halted market is known by that name.
    /// Otherwise it gives a wait for the latest look-up, which it may have started.
    pub async fn look_up(self: &Arc<Self>, name: &str) -> Result<impl Future<Output = ()> + use<>> {
        let (app, owned) = (self.clone(), name.to_owned());
        let look = async move {
            Ok::<_, crate::error::Error>(app.gateway.client().await?.find_market(&owned).await?)
        };
        let is_live = |id| self.genesis.market_state(id) <= MarketState::Halted;
        let started = match self.genesis.find_market(name) {
            Ok(_) if MarketId::named(name).is_some() => None,
            Ok((id, _)) if is_live(id) => Some(self.directory.share(Some(id), look)),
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
            let (app, name) = (self.clone(), name.to_owned());
            let look =
                async move { app.gateway.client().await.ok()?.find_market(&name).await.ok() };
            self.directory.share(Some(market), look).await;
        }
    }

    /// Starts a look-up. It gives a wait for that, which is over at once if another has lately ended.
    pub fn look_up_all_soon(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        let app = self.clone();
        let started = self.directory.share(None, async move {
            app.gateway.client().await.ok()?.learn_markets().await;
            app.directory.listed_at().replace(Instant::now())
        });
        let is_old = self.directory.listed_at().is_none_or(|at| at.elapsed() >= LIST_LASTS);
        async move {
            if is_old {
                _ = tokio::time::timeout(CONFIRM_WITHIN, started).await;
            }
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
