//! Prices that come from the book: a market order's limit, and the check of a typed one.

use anyhow::{Context, Result, bail};
use harbourline_client::pricing::{Prices, Slip};
use harbourline_client::{Client, Error};
use harbourline_types::{Limit, MarketId, Order, Side, Ticks};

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

#[derive(Debug)]
pub struct Unchecked;

impl std::fmt::Display for Unchecked {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("the book could not be read to check the price, so nothing was sent; to send it unchecked, add --force")
    }
}

/// Fails if the order's price is probably mistyped, or if that cannot be known.
pub async fn check(client: &Client, order: &Order, is_meant: bool) -> Result<()> {
    let (Limit { market, side, price, lots }, genesis) = (order.limit, client.genesis());
    // If nobody could pay for it, its group says so.
    if is_meant || genesis.pair(market).cost(Side::Buy, price, lots).is_none() {
        return Ok(());
    }
    // A read that fails names no group, so each is asked for its time as well.
    let [own, other] = [side, side.opposite()].map(|it| genesis.pair(market).paying_group(it));
    let (prices, own, other) =
        tokio::join!(Prices::read(client, market, side), client.stamp(own), client.stamp(other));
    let prices =
        prices.map_err(|error| own.and(other).err().unwrap_or(error)).context(Unchecked)?;
    // A script cannot be asked, so a slight doubt does not stop it.
    let Some(Slip { by, price: other, name, is_slight: false }) =
        prices.slip(side, price, order.tif)
    else {
        return Ok(());
    };
    let [price, other] =
        [price, other].map(|it| genesis.scales(genesis.pair(market)).price.format(it));
    let way = if side == Side::Buy { "above" } else { "below" };
    bail!(
        "{price} is {:.1}% {way} {name}, {other}, so nothing was sent; if you mean it, add --force",
        100.0 * by
    )
}
