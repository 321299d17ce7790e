//! What an order would do, before it is signed.

use super::NewOrder;
use crate::context::Context;
use crate::failure::{Result, bad};
use crate::units::Money;
use harbourline_client::pricing::{self, Prices};
use harbourline_types::{self as types, Level, Limit, Order, Ticks, limits};

given! {
    pub struct WhatIf {
        pub order: NewOrder,
        /// The free funds in the asset that the order gives, for `mostAmount` and a last sale's lower fee.
        pub available: Option<String>,
    }
}

shown! {
    /// What an order would do against the verified book as it now stands.
    pub struct Preview {
        /// As they would be signed.
        pub amount: String,
        pub price: String,
        /// The best price on the other side.
        pub best: Option<String>,
        /// How much would trade at once, and for how much of the quote asset.
        pub filled: String,
        pub cost: String,
        pub average: Option<f64>,
        /// What all of it comes to in the quote asset, if the rest of a limit order trades at its price.
        pub total: String,
        /// The fee on that.
        pub fee: Money,
        /// The fee's rate. It is lower for the sale that empties `available`.
        pub fee_ppm: Option<u32>,
        /// What it locks until it ends, fee included.
        pub escrow: Money,
        /// How far its limit is past the best price, as a fraction of that.
        pub through_book: f64,
        /// Whether that is over 5%, or there is another `slip`.
        pub is_far_through_book: bool,
        /// Why its limit is probably mistyped.
        pub slip: Option<Slip>,
        /// The price of the account's own offer at which it may end. `filled` is then the most that can trade.
        pub own_offer: Option<String>,
        /// The largest amount that `available` pays for at this limit.
        pub most_amount: Option<String>,
    }

    /// A limit is worse for its owner than `price`, `by` this fraction of that.
    pub struct Slip {
        pub by: f64,
        pub price: String,
        /// `the best bid`, `the best ask` or `the last price`.
        pub name: String,
    }
}

/// An order ends at the first offer of its owner's that it meets. This takes that offer and all worse
/// ones out of `levels`, and gives its price. Others' offers at that price may be ahead, so they stay.
async fn stop_at_own(
    cx: &Context,
    limit: &Limit,
    levels: &mut Vec<Level>,
) -> Result<Option<Ticks>> {
    if cx.account().is_err() || pricing::would_fill(limit, levels).0 == 0 {
        return Ok(None);
    }
    let side = limit.side.opposite();
    let pages =
        match crate::orders::open_in(cx, cx.units(limit.market)?.pair.paying_group(side)).await {
            // Without them it shows the most that could trade.
            Err(harbourline_client::Error::Unserved(_)) => return Ok(None),
            pages => pages?,
        };
    let open = pages.iter().flat_map(|page| &page.value).map(|it| &it.open);
    let own =
        Vec::from_iter(open.filter(|it| (it.limit.market, it.limit.side) == (limit.market, side)));
    let is_own = |level: &Level| own.iter().any(|it| it.limit.price == level.price);
    let Some(at) = levels.iter().position(is_own) else { return Ok(None) };
    let price = levels[at].price;
    let is_met = limit.side.accepts(limit.price, price)
        && pricing::would_fill(limit, &levels[..at]).0 < limit.lots;
    levels.truncate(at + 1);
    for it in own.iter().filter(|it| it.limit.price == price) {
        levels[at].lots = levels[at].lots.saturating_sub(it.limit.lots.saturating_sub(it.filled));
    }
    Ok(is_met.then_some(price))
}

pub async fn preview_order(
    cx: &Context,
    WhatIf { order: new, available }: WhatIf,
) -> Result<Preview> {
    let units = cx.market(&new.market, None).await?;
    let prices = async { Ok(Prices::read(&cx.client, units.id, new.side.into()).await?) };
    let (mut levels, prices) =
        tokio::try_join!(cx.facing(&units, new.side, limits::MAX_PAGE), prices)?;
    let Order { limit, fee, tif, .. } = new.order(&units, levels.first().copied())?;
    let (Limit { side, price, lots, .. }, best) = (limit, levels.first().map(|it| it.price));
    let slip = Prices { facing: best, ..prices }.slip(side, price, tif);
    let available = available.map(|it| units.paid(side).parse(&it)).transpose()?;
    let most = available.map(|it| pricing::most_lots_at_all(units.pair, limit, fee, it));
    let fee = available.and_then(|it| pricing::lowered_fee(units.pair, &limit, fee, it)).or(fee);
    let own_offer = stop_at_own(cx, &limit, &mut levels).await?;
    let (mut filled, mut value) = pricing::would_fill(&limit, &levels);
    if tif == types::TimeInForce::PostOnly || tif == types::TimeInForce::Fok && filled < lots {
        (filled, value) = (0, 0);
    }
    let rests = matches!(tif, types::TimeInForce::Gtc | types::TimeInForce::PostOnly);
    let rest = if rests && own_offer.is_none() { u128::from(lots - filled) } else { 0 };
    let total = value + rest * u128::from(price);
    let paid = match side {
        types::Side::Buy => total.saturating_mul(units.pair.tick.into()),
        types::Side::Sell => (u128::from(filled) + rest) * u128::from(units.pair.lot),
    };
    let escrow =
        pricing::escrow(units.pair, &limit, fee).ok_or_else(|| bad("no asset has that much"))?;
    let money = |atoms| cx.money(units.pair.paying_group(side), units.paid(side).format(atoms));
    let through_book = best.map_or(0.0, |best| pricing::through_book(side, price, best));
    Ok(Preview {
        amount: units.size.format(lots),
        price: units.price.format(price),
        best: best.map(|it| units.price.format(it)),
        filled: units.size.format(filled),
        cost: units.cost(value),
        average: units.average(value, filled.into()),
        total: units.cost(total),
        fee: money(fee.map_or(0, |it| it.on(paid.min(escrow.into()) as u64))),
        fee_ppm: fee.map(|it| it.ppm),
        escrow: money(escrow),
        through_book,
        is_far_through_book: through_book > pricing::FAR_THROUGH_BOOK || slip.is_some(),
        slip: slip.map(|it| Slip {
            by: it.by,
            price: units.price.format(it.price),
            name: it.name.into(),
        }),
        own_offer: own_offer.map(|it| units.price.format(it)),
        most_amount: most.map(|it| units.size.format(it)),
    })
}
