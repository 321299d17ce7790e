//! The generated network: its assets and markets, how busy each is, and who trades where.

use std::ops::Range;

use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;

use super::{Random, Spec, Stream};
use crate::{Asset, Fund, Market, Setup, Side};

/// The share of orders on markets of the first asset, and on the first market.
const HOT_ASSET_SHARE: f64 = 0.8;
const HOT_MARKET_SHARE: f64 = 0.25;
const MARKET_MAKERS: usize = 6;
/// The first traders hold every asset. Market makers, racers and sweepers come from them.
const PROFESSIONALS: u32 = 2000;
const RETAIL_ATOMS: u64 = 100_000_000_000;
const PROFESSIONAL_ATOMS: u64 = 100_000_000_000_000;

const NAMED_ASSETS: [(&str, u8); 8] = [
    ("USD", 2),
    ("BTC", 8),
    ("EUR", 2),
    ("ETH", 8),
    ("GOLD", 4),
    ("GRAIN", 3),
    ("OIL", 3),
    ("GBP", 2),
];

/// What the generator knows about one market.
pub(super) struct Venue {
    /// The price around which it trades.
    pub anchor: u64,
    /// The traders who hold both of its assets: a range for each market that a trader uses.
    traders: Vec<Range<u32>>,
}

impl Venue {
    pub fn trader(&self, random: &mut Random) -> u32 {
        let turn = match self.traders.len() {
            1 => 0,
            ranges => random.random_range(0..ranges),
        };
        random.random_range(self.traders[turn].clone())
    }

    /// Ordinary orders stay within this range, so they never reach an offer outside it.
    pub fn clamp(&self, price: u64) -> u64 {
        price.clamp(self.anchor * 2 / 3, self.anchor * 3 / 2)
    }
}

/// `ticks` away from `price`, to where an order on `side` is less likely to fill.
pub(super) fn behind(side: Side, price: u64, ticks: u64) -> u64 {
    match side {
        Side::Buy => price.saturating_sub(ticks),
        Side::Sell => price + ticks,
    }
}

/// Market `i` trades asset `i + 1` against the first asset. Cross markets follow those.
pub(super) struct World {
    pub venues: Vec<Venue>,
    pub market_makers: Vec<u32>,
    pub professionals: u32,
    /// The market kept free of ordinary load when there are races, so that their counts are exact.
    pub race_market: u32,
    popularity: WeightedIndex<f64>,
}

impl World {
    pub fn new(spec: &Spec) -> (World, Setup) {
        let mut random = Stream::World.of(spec);
        let (assets, mut markets) = listings(spec.assets);
        let weights = weights(spec, markets.len());
        split_hot_asset(spec, &assets, &mut markets, &weights);
        let venue = |_| Venue { anchor: random.random_range(10_000..60_000), traders: Vec::new() };
        let mut venues: Vec<_> = weights.iter().map(venue).collect();
        let mut order: Vec<_> = (0..venues.len()).collect();
        let mut dealer = Stream::Retail.of(spec);
        for _ in 0..spec.retail_markets {
            share_out_traders(spec.traders, &order, &weights, &mut venues);
            order.shuffle(&mut dealer);
        }
        let professionals = spec.traders.min(PROFESSIONALS);
        let count = MARKET_MAKERS.min(professionals as usize);
        let makers = rand::seq::index::sample(&mut random, professionals as usize, count);
        let world = World {
            venues,
            market_makers: makers.iter().map(|trader| trader as u32).collect(),
            professionals,
            race_market: u32::from(spec.assets) - 2,
            popularity: WeightedIndex::new(weights).expect("the first market has weight"),
        };
        let funds = world.funds(spec, &markets);
        let name = format!("generated-{}", spec.seed);
        (world, Setup { name, traders: spec.traders, assets, markets, funds })
    }

    /// Picks a market by its popularity, and a side.
    pub fn pick(&self, random: &mut Random) -> (u32, &Venue, Side) {
        let market = self.popularity.sample(random);
        (market as u32, &self.venues[market], if random.random() { Side::Buy } else { Side::Sell })
    }

    fn funds(&self, spec: &Spec, markets: &[Market]) -> Vec<Fund> {
        let fund = |asset, traders: &Range<u32>, amount| Fund {
            asset,
            from: traders.start,
            to: traders.end - 1,
            amount,
        };
        let mut funds = vec![fund(0, &(0..spec.traders), RETAIL_ATOMS)];
        let professionals = 0..self.professionals;
        funds.extend((0..spec.assets).map(|asset| fund(asset, &professionals, PROFESSIONAL_ATOMS)));
        for (market, venue) in markets.iter().zip(&self.venues) {
            let held = [market.base, market.quote].into_iter().filter(|&asset| asset != 0);
            for asset in held {
                funds.extend(venue.traders.iter().map(|all| fund(asset, all, RETAIL_ATOMS)));
            }
        }
        funds
    }
}

/// Gives every trader one more market. The markets take their shares in this `order`.
fn share_out_traders(traders: u32, order: &[usize], weights: &[f64], venues: &mut [Venue]) {
    let at = |share: f64| ((share * f64::from(traders)) as u32).min(traders - 1);
    let mut before = 0.0;
    for &market in order {
        venues[market].traders.push(at(before)..at(before + weights[market]) + 1);
        before += weights[market];
    }
}

/// Every asset trades against the first, and from the third on against the second or third too.
pub(super) fn listings(count: u16) -> (Vec<Asset>, Vec<Market>) {
    let asset = |position: usize| match NAMED_ASSETS.get(position) {
        Some(&(symbol, decimals)) => Asset { symbol: symbol.into(), decimals },
        None => Asset { symbol: format!("A{position:03}"), decimals: 6 },
    };
    let assets: Vec<Asset> = (0..count.into()).map(asset).collect();
    let market = |(base, quote): (u16, u16)| {
        let name = market_name(&assets, base, quote);
        Market {
            name,
            base,
            quote,
            lot: 10u64.pow(5 - u32::from(base - 1) % 4),
            tick: 1,
            cancel_delay_ms: None,
        }
    };
    let direct = (1..count).map(|base| (base, 0));
    let crosses = (2..count).map(|base| (base, 1 + base % 2));
    let markets = direct.chain(crosses).map(market).collect();
    (assets, markets)
}

fn market_name(assets: &[Asset], base: u16, quote: u16) -> String {
    [base, quote].map(|asset| &*assets[usize::from(asset)].symbol).join("/")
}

/// Gives each of the first asset's markets, busiest first, to the least loaded of that asset and
/// the last `hot_split - 1`. Those assets' own markets stay as they are.
fn split_hot_asset(spec: &Spec, assets: &[Asset], markets: &mut [Market], weights: &[f64]) {
    let first_extra = spec.assets - (spec.hot_split - 1);
    let mut hubs: Vec<_> =
        [0].into_iter().chain(first_extra..spec.assets).map(|asset| (asset, 0.0f64)).collect();
    for (market, weight) in markets.iter_mut().zip(weights).take(usize::from(first_extra) - 1) {
        let hub =
            hubs.iter_mut().min_by(|a, b| a.1.total_cmp(&b.1)).expect("there is one at least");
        hub.1 += weight;
        (market.quote, market.name) = (hub.0, market_name(assets, market.base, hub.0));
    }
}

/// Each market's share of the orders. Behind the hottest, shares fall off by Zipf's law.
fn weights(spec: &Spec, markets: usize) -> Vec<f64> {
    let zipf = |count: usize, total: f64| {
        let sum: f64 = (0..count).map(|rank| 1.0 / (rank + 2) as f64).sum();
        (0..count).map(move |rank| total / sum / (rank + 2) as f64)
    };
    let direct = usize::from(spec.assets) - 1;
    let busy = direct - usize::from(!spec.races.is_empty());
    let mut weights = vec![if busy == 1 { HOT_ASSET_SHARE } else { HOT_MARKET_SHARE }];
    weights.extend(zipf(busy - 1, HOT_ASSET_SHARE - HOT_MARKET_SHARE));
    weights.resize(direct, 0.0);
    weights.extend(zipf(markets - direct, 1.0 - HOT_ASSET_SHARE));
    let total: f64 = weights.iter().sum();
    weights.iter().map(|weight| weight / total).collect()
}
