//! Prices that come from the book: a market order's limit, and the check of a typed one.

use anyhow::{Result, anyhow};
use harbourline_client::pricing::{FAR_THROUGH_BOOK, through_book};
use harbourline_client::{Client, Error};
use harbourline_console::eprintln;
use harbourline_types::{Limit, MarketId, Side, Ticks};
use std::time::Duration;

/// How long an order waits for the check of its price.
const CHECK_WITHIN: Duration = Duration::from_secs(1);

/// Reads `1%` or `0.25%` as a fraction.
pub fn percentage(text: &str) -> Result<f64, String> {
    let number = text.trim().strip_suffix('%').and_then(|it| it.parse::<f64>().ok());
    let fraction = number.filter(|it| (0.0..=50.0).contains(it)).map(|it| it / 100.0);
    fraction.ok_or_else(|| "expected a percentage of up to 50%, such as 1% or 0.25%".to_owned())
}

/// The best price that an order on `side` would meet.
pub async fn best(client: &Client, market: MarketId, side: Side) -> Result<Option<Ticks>, Error> {
    let pages = client.half_book(market, side.opposite(), 1).await?;
    Ok(pages.first().and_then(|page| page.value.levels.first()).map(|level| level.price))
}

/// The same for a check. If the other side's group is slow or away, the order goes without that.
pub async fn best_soon(client: &Client, market: MarketId, side: Side) -> Option<Ticks> {
    unless_late(best(client, market, side)).await
}

async fn unless_late(read: impl Future<Output = Result<Option<Ticks>, Error>>) -> Option<Ticks> {
    let Ok(Ok(best)) = tokio::time::timeout(CHECK_WITHIN, read).await else {
        eprintln!("warning: the book could not be read, so the price is not checked");
        return None;
    };
    best
}

/// The market with this name, and [`best_soon`] in it. Both are read at once, unless the market is new.
pub async fn market_and_best(
    client: &Client,
    name: &str,
    side: Side,
) -> Result<(MarketId, Option<Ticks>)> {
    let (reader, guess) = (client.clone(), client.genesis().find_market(name).ok().map(|it| it.0));
    let early = guess.map(|guess| tokio::spawn(async move { best(&reader, guess, side).await }));
    let market = client.find_market_for(name, side).await?;
    Ok(match early.filter(|_| guess == Some(market)) {
        Some(early) => {
            (market, unless_late(async { early.await.unwrap_or(Err(Error::Closed)) }).await)
        }
        None => (market, best_soon(client, market, side).await),
    })
}

/// Fails if `limit` is so far past the `best` price that it is probably mistyped.
pub fn check(client: &Client, limit: Limit, best: Option<Ticks>) -> Result<Limit> {
    let (Limit { market, side, price, lots }, genesis) = (limit, client.genesis());
    let through = best.map_or(0.0, |best| through_book(side, price, best));
    let can_be_paid = genesis.pair(market).cost(Side::Buy, price, lots).is_some();
    let Some(best) = best.filter(|_| through > FAR_THROUGH_BOOK && can_be_paid) else {
        return Ok(limit);
    };
    let [price, best] =
        [price, best].map(|it| genesis.scales(genesis.pair(market)).price.format(it));
    let place = if side == Side::Buy { "above the best ask" } else { "below the best bid" };
    Err(anyhow!(
        "{price} is {:.1}% {place}, {best}, so nothing was sent; if you mean it, add --force",
        100.0 * through
    ))
}
