//! A market's numbers as exact decimals, and its trades in those.

use crate::context::Shared;
use crate::failure::Result;
use crate::shapes::Side;
use harbourline_client::OwnTrade;
use harbourline_types::{
    self as types, Genesis, GroupId, MarketId, Millis, Pair, RecordRef, Scale,
};

#[derive(Debug)]
pub struct Units {
    pub id: MarketId,
    pub name: String,
    pub pair: Pair,
    pub size: Scale,
    pub price: Scale,
    pub base: Scale,
    pub quote: Scale,
    pub last_trade: tokio::sync::Mutex<crate::tape::Search>,
}

impl Units {
    pub fn of(genesis: &Genesis, id: MarketId) -> Option<Units> {
        let (pair, name) = (genesis.market(id)?, genesis.market_name(id)?);
        let types::MarketScales { size, price } = genesis.scales(pair);
        let [base, quote] = [pair.base, pair.quote].map(|group| genesis[group].scale());
        Some(Units { id, name, pair, size, price, base, quote, last_trade: Default::default() })
    }

    /// Names it even once it has a successor.
    pub fn key(&self) -> String {
        format!("id:{}", self.id)
    }

    pub fn limit(&self, side: Side, amount: &str, price: &str) -> Result<types::Limit> {
        let (lots, price) = (self.size.parse(amount)?, self.price.parse(price)?);
        Ok(types::Limit { market: self.id, side: side.into(), price, lots })
    }

    /// The scale of the asset that `side` gives.
    pub fn paid(&self, side: types::Side) -> &Scale {
        if side == types::Side::Buy { &self.quote } else { &self.base }
    }

    /// A sum of prices times lots, in the quote asset.
    pub fn cost(&self, value: u128) -> String {
        self.quote.format_wide(value.saturating_mul(self.pair.tick.into()))
    }

    /// The mean price of such a sum. It is for showing, so it need not be exact.
    pub fn average(&self, value: u128, lots: u128) -> Option<f64> {
        let step = self.price.format(1);
        let (above, below) = step.split_once('/').unwrap_or((&step, "1"));
        let step = above.parse::<f64>().ok()? / below.parse::<f64>().ok()?;
        (lots > 0).then(|| value as f64 / lots as f64 * step)
    }
}

words! {
    pub enum Role { Taker, Maker }
}

shown! {
    pub struct Money {
        pub asset: String,
        pub amount: String,
    }

    /// One of the account's own trades.
    pub struct Trade {
        /// The same for both parties and the public.
        pub id: String,
        pub fill: String,
        pub order: String,
        pub market: String,
        pub side: Side,
        pub role: Role,
        pub price: String,
        pub amount: String,
        /// In the quote asset, with no fee.
        pub cost: String,
        /// On top of what was paid. `null` if the records at hand cannot show it.
        pub fee: Option<Money>,
        pub time: Millis,
        pub counterparty: String,
        /// Where its certificate is, for `fetchFill`.
        pub place: Option<String>,
        /// In a page or a stream of trades, the `after` for the later ones.
        pub cursor: Option<String>,
    }
}

impl Shared {
    pub fn money(&self, group: GroupId, amount: String) -> Money {
        Money { asset: self.symbol(group), amount }
    }

    /// `time` stands in for a trade that has none of its own.
    pub fn trade(&self, trade: &OwnTrade, time: Millis, place: Option<RecordRef>) -> Result<Trade> {
        let (units, side) = (self.units(trade.id.market)?, trade.side);
        let fee = |fee| self.money(units.pair.paying_group(side), units.paid(side).format(fee));
        Ok(Trade {
            id: trade.id.to_string(),
            fill: trade.id.fill.to_string(),
            cursor: None,
            order: trade.order.to_string(),
            market: units.name.clone(),
            side: side.into(),
            role: if trade.is_taker { Role::Taker } else { Role::Maker },
            price: units.price.format(trade.price),
            amount: units.size.format(trade.lots),
            cost: units.cost(value_of([trade])),
            fee: trade.fee.map(fee),
            time: trade.time.unwrap_or(time),
            counterparty: trade.counterparty.owner.to_string(),
            place: place.map(|it| it.to_string()),
        })
    }
}

/// The sum of their prices times their lots.
pub fn value_of<'a>(trades: impl IntoIterator<Item = &'a OwnTrade>) -> u128 {
    trades.into_iter().map(|it| u128::from(it.price) * u128::from(it.lots)).sum()
}
