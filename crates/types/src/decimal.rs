//! Amounts, sizes and prices as people write them. Conversion is exact, or it is an error.

use crate::{Asset, Genesis, GroupId, Limit, MarketId, MarketState, Pair, Side};
use num_bigint::BigUint;
use num_integer::Integer;

/// The longest number accepted. The largest value at the finest step is shorter.
const MAX_TEXT: usize = 200;

/// Why text does not name a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecimalError {
    #[error(
        "the {what} {text:?} is not a plain decimal such as 1250.5 \
         (no sign, exponent, comma or space)"
    )]
    Malformed { what: &'static str, text: String },
    #[error("the {what} {text} is not a multiple of {step} {unit}")]
    OffStep { what: &'static str, text: String, step: String, unit: String },
    #[error("the {what} {text} is above the largest, {largest} {unit}")]
    TooLarge { what: &'static str, text: String, largest: String, unit: String },
    #[error(transparent)]
    Unknown(#[from] UnknownName),
}

/// A name that the network does not have.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this network has no {what} {name:?}; it has {known}")]
pub struct UnknownName {
    pub what: &'static str,
    pub name: String,
    known: String,
}

/// Converts between text and a whole number of steps: atoms, lots or ticks.
#[derive(Clone, Debug)]
pub struct Scale {
    what: &'static str,
    unit: String,
    /// One step is `numerator / denominator` units, in lowest terms.
    numerator: BigUint,
    denominator: BigUint,
    /// The decimal places of one step; `None` if it has no finite decimal form.
    places: Option<u32>,
}

fn power_of_ten(exponent: u32) -> BigUint {
    BigUint::from(10u8).pow(exponent)
}

fn digits(text: &str) -> Option<BigUint> {
    text.bytes().all(|byte| byte.is_ascii_digit()).then(|| text.parse().ok())?
}

/// Reads `12.5` or `25/2` as a numerator and a denominator.
fn ratio(text: &str) -> Option<(BigUint, BigUint)> {
    if text.len() > MAX_TEXT {
        return None;
    }
    if let Some((above, below)) = text.split_once('/') {
        return Some((digits(above)?, digits(below).filter(|below| *below != BigUint::ZERO)?));
    }
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    Some((digits(&[whole, fraction].concat())?, power_of_ten(fraction.len() as u32)))
}

impl Scale {
    fn new(what: &'static str, unit: String, numerator: BigUint, denominator: BigUint) -> Scale {
        let common = numerator.gcd(&denominator);
        let (numerator, denominator) = (numerator / &common, denominator / common);
        let places = (0..=denominator.bits() as u32)
            .find(|&places| power_of_ten(places).is_multiple_of(&denominator));
        Scale { what, unit, numerator, denominator, places }
    }

    /// The number of steps that `text` stands for.
    pub fn parse(&self, text: &str) -> Result<u64, DecimalError> {
        let (what, text) = (self.what, text.trim());
        let Some((above, below)) = ratio(text) else {
            return Err(DecimalError::Malformed { what, text: text.chars().take(40).collect() });
        };
        let (steps, rest) = (above * &self.denominator).div_rem(&(below * &self.numerator));
        if rest != BigUint::ZERO {
            let (text, unit) = (text.to_owned(), self.unit.clone());
            return Err(DecimalError::OffStep { what, text, step: self.format(1), unit });
        }
        steps.try_into().map_err(|_| DecimalError::TooLarge {
            what,
            text: text.to_owned(),
            largest: self.format(u64::MAX),
            unit: self.unit.clone(),
        })
    }

    /// The text for `steps`, with as many places as one step has. Where a step has no finite
    /// decimal form, as in a market whose lot is 3 atoms, the text is a fraction such as `10/3`.
    pub fn format(&self, steps: u64) -> String {
        self.format_wide(steps.into())
    }

    /// As [`Scale::format`], for a sum that may pass 64 bits.
    pub fn format_wide(&self, steps: u128) -> String {
        let value = &self.numerator * steps;
        let Some(places) = self.places else { return format!("{value}/{}", self.denominator) };
        let scaled = value * power_of_ten(places) / &self.denominator;
        let mut text = format!("{scaled:0>width$}", width = places as usize + 1);
        if places > 0 {
            text.insert(text.len() - places as usize, '.');
        }
        text
    }
}

impl Asset {
    /// Amounts of this asset, in atoms.
    pub fn scale(&self) -> Scale {
        Scale::new("amount", self.symbol.clone(), 1u8.into(), power_of_ten(self.decimals.into()))
    }
}

/// A market's two scales.
#[derive(Clone, Debug)]
pub struct MarketScales {
    /// An amount of the base asset, in lots.
    pub size: Scale,
    /// Quote units for one base unit, in ticks.
    pub price: Scale,
}

impl UnknownName {
    fn new(what: &'static str, name: &str, names: impl Iterator<Item = String>) -> UnknownName {
        const LISTED: usize = 12;
        let mut known: Vec<_> = names.take(LISTED + 1).collect();
        if let Some(last) = known.get_mut(LISTED) {
            *last = "...".to_owned();
        }
        let known = if known.is_empty() { "none".to_owned() } else { known.join(", ") };
        UnknownName { what, name: name.chars().take(40).collect(), known }
    }
}

impl Genesis {
    /// The asset with this symbol, in any letter case.
    pub fn find_asset(&self, symbol: &str) -> Result<(GroupId, &Asset), UnknownName> {
        let (wanted, all) =
            (symbol.trim().to_uppercase(), || self.groups().map(|it| (it, &self[it])));
        let unknown = || UnknownName::new("asset", symbol, all().map(|(_, it)| it.symbol.clone()));
        all().find(|(_, asset)| asset.symbol.to_uppercase() == wanted).ok_or_else(unknown)
    }

    /// The market with this name, in any letter case, among those that have been learnt.
    pub fn find_market(&self, name: &str) -> Result<(MarketId, Pair), UnknownName> {
        let by_id = || MarketId::named(name).filter(|id| self.market(*id).is_some());
        let market = self.market_named(name).or_else(by_id).ok_or_else(|| {
            let live = self.listings().into_iter().filter(|it| it.state() != MarketState::Delisted);
            UnknownName::new("market", name, live.filter_map(|it| self.market_name(it.market)))
        })?;
        Ok((market, self.pair(market)))
    }

    /// The limit for `size` of the base asset at `price`, both as decimals.
    pub fn parse_limit(
        &self,
        market: &str,
        side: Side,
        size: &str,
        price: &str,
    ) -> Result<Limit, DecimalError> {
        let (market, pair) = self.find_market(market)?;
        let scales = self.scales(pair);
        Ok(Limit {
            market,
            side,
            lots: scales.size.parse(size)?,
            price: scales.price.parse(price)?,
        })
    }

    /// The scales of `market`, which must be one of this network's.
    pub fn scales(&self, market: Pair) -> MarketScales {
        let [base, quote] = [market.base, market.quote].map(|group| &self[group]);
        let [per_base, per_quote] = [base, quote].map(|asset| power_of_ten(asset.decimals.into()));
        let unit = format!("{} per {}", quote.symbol, base.symbol);
        MarketScales {
            price: Scale::new("price", unit, &per_base * market.tick, per_quote * market.lot),
            size: Scale::new("size", base.symbol.clone(), market.lot.into(), per_base),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Market, Opening, fixture};
    use proptest::{prelude::*, test_runner::RngSeed};

    fn network(decimals: [u8; 2], lot: u64, tick: u64) -> Genesis {
        let assets = [("BTC".to_owned(), decimals[0]), ("EUR".to_owned(), decimals[1])];
        let name = "BTC/EUR".to_owned();
        let market = Market { name, base: GroupId(0), quote: GroupId(1), lot, tick };
        fixture::network("t", &assets, vec![market], &Opening::default(), |_| String::new())
            .unwrap()
    }

    #[test]
    fn reads_what_people_type() {
        let genesis = network([8, 2], 100_000, 1);
        let scales = genesis.scales(genesis.find_market("btc/eur").unwrap().1);
        assert_eq!(scales.price.parse("60000"), Ok(6000));
        assert_eq!(scales.price.format(6010), "60100");
        assert_eq!(scales.size.parse(" .00400 "), Ok(4));
        assert_eq!(scales.size.format(4), "0.004");
        assert_eq!(genesis.find_asset("eur").unwrap().1.scale().format(24_000), "240.00");
    }

    #[test]
    fn errors_name_the_cause() {
        let genesis = network([8, 2], 100_000, 1);
        let price = genesis.scales(genesis.markets[0].pair()).price;
        let error = |text| price.parse(text).unwrap_err().to_string();
        assert_eq!(error("60005"), "the price 60005 is not a multiple of 10 EUR per BTC");
        assert!(error("184467440737095516160").contains("largest, 184467440737095516150"));
        for text in ["", ".", "-10", "+10", "1e3", "1,000", "1_0", "1.0.0", "1/0", "NaN", "١٠"] {
            assert!(error(text).contains("not a plain decimal"), "{text}");
        }
        let unknown = genesis.find_asset("USD").unwrap_err().to_string();
        assert_eq!(unknown, "this network has no asset \"USD\"; it has BTC, EUR");
    }

    #[test]
    fn a_step_with_no_decimal_form_is_a_fraction() {
        let genesis = network([0, 0], 3, 10);
        let price = genesis.scales(genesis.markets[0].pair()).price;
        assert_eq!(price.format(2), "20/3");
        assert_eq!(price.parse("10"), Ok(3));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn text_reads_back_exactly(
            decimals in [0..20u8, 0..20u8],
            lot in prop_oneof![1..20u64, 1..u64::MAX, (0..64u32).prop_map(|n| 1 << n)],
            tick in 1..u64::MAX,
            steps: u64,
        ) {
            let genesis = network(decimals, lot, tick);
            let MarketScales { size, price } = genesis.scales(genesis.markets[0].pair());
            for scale in [size, price, genesis.assets[0].scale()] {
                prop_assert_eq!(scale.parse(&scale.format(steps)), Ok(steps));
            }
        }
    }
}
