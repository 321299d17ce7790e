//! The network spec: the assets and markets that the founders agree on, in people's units.

use crate::cancel_delay::CancelDelay;
use crate::descriptor::Descriptor;
use anyhow::{Context, Result, anyhow, ensure};
use harbourline_types::FENCED;
use harbourline_types::{
    Asset, Digest, Genesis, GenesisFile, Market, Member, Payee, SEATS, Timings, codec,
};
use serde::Deserialize;

const LONGEST_MS: i64 = 86_400_000;
/// Clients must confirm their rosters well within it (T3).
const LEAST_HANDOVER_GAP_MS: u64 = 5_000;
const NEVER_ZERO: [&str; 3] = ["admit_window_ms", "fill_deadline_ms", "appeal_after_ms"];

/// The contents of `network.toml`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spec {
    name: String,
    #[serde(default)]
    test_network: bool,
    /// Nothing follows from it, since a fence fits any distance.
    #[serde(default, rename = "round_trip_ms")]
    _round_trip_ms: u64,
    #[serde(rename = "asset")]
    assets: Vec<AssetSpec>,
    #[serde(rename = "market", default)]
    markets: Vec<MarketSpec>,
    /// Those that differ from the defaults.
    #[serde(default)]
    timings: toml::Table,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AssetSpec {
    pub symbol: String,
    pub decimals: u8,
    pub reserve: Option<Payee>,
}

/// Steps are quoted decimals, because TOML's own are inexact.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MarketSpec {
    base: String,
    quote: String,
    size_step: String,
    price_step: String,
    cancel_delay_ms: Option<CancelDelay>,
}

impl Spec {
    /// The network with no balances yet. Seats go by key, so the descriptors' order is no matter.
    pub fn unfunded(&self, descriptors: &[Descriptor]) -> Result<Genesis> {
        let assets = self.assets.iter().map(|asset| asset.seated(descriptors));
        let mut file = GenesisFile {
            version: codec::FORMAT_VERSION,
            name: self.name.clone(),
            test_network: self.test_network,
            assets: assets.collect::<Result<_>>()?,
            markets: Vec::new(),
            timings: self.timings().context("[timings]")?,
            opening: Digest::ZERO,
            cancel_delays: Default::default(),
        };
        let assets = Genesis::new(file.clone())?;
        for Descriptor { firm, asset, .. } in descriptors {
            assets.find_asset(asset).with_context(|| format!("a descriptor of {firm}"))?;
        }
        for market in &self.markets {
            let name = || format!("market {}/{}", market.base, market.quote);
            let in_atoms = market_in_atoms(
                &assets,
                [&market.base, &market.quote],
                [&market.size_step, &market.price_step],
            )
            .with_context(name)?;
            let delay = market.cancel_delay_ms.map_or(FENCED, |it| it.0);
            if delay > 0 {
                file.cancel_delays.insert(in_atoms.name.clone(), delay);
            }
            file.markets.push(in_atoms);
        }
        Ok(Genesis::new(file)?)
    }

    /// They can never be changed, so those that would stop every trade or every peer are refused.
    fn timings(&self) -> Result<Timings> {
        let mut table = toml::Table::try_from(Timings::default())?;
        table.extend(self.timings.clone());
        let timings: Timings = table.try_into()?;
        ensure!(
            timings.handover_gap_ms.is_none_or(|gap| gap == 0 || gap >= LEAST_HANDOVER_GAP_MS),
            "handover_gap_ms must be 0 or at least {LEAST_HANDOVER_GAP_MS}"
        );
        for (name, value) in &self.timings {
            let least = i64::from(NEVER_ZERO.contains(&name.as_str()));
            let fits = value.as_integer().is_some_and(|ms| (least..=LONGEST_MS).contains(&ms));
            ensure!(fits, "{name} must be from {least} to {LONGEST_MS}, which is a day");
        }
        Ok(timings)
    }
}

impl AssetSpec {
    pub fn seated(&self, descriptors: &[Descriptor]) -> Result<Asset> {
        let AssetSpec { symbol, decimals, reserve } = self;
        let plain = symbol.chars().all(|c| c.is_alphanumeric() || "-._".contains(c));
        ensure!(plain, "the symbol {symbol:?} may have only letters, digits, '-', '.' and '_'");
        let joins = |d: &&Descriptor| d.asset.trim().to_uppercase() == symbol.to_uppercase();
        let mut members: Vec<_> =
            descriptors.iter().filter(joins).map(Descriptor::member).collect();
        members.sort_by_key(|member| member.key);
        let members = members.try_into().map_err(|found: Vec<Member>| {
            let firms: Vec<_> = found.iter().map(|member| &member.firm).collect();
            anyhow!("{symbol} needs {SEATS} descriptors, but has {}: {firms:?}", found.len())
        })?;
        Ok(Asset {
            symbol: symbol.clone(),
            decimals: *decimals,
            supply: 0,
            reserve: reserve.map(|it| it.0),
            members,
        })
    }
}

pub fn market_in_atoms(
    assets: &Genesis,
    [base, quote]: [&str; 2],
    [size_step, price_step]: [&str; 2],
) -> Result<Market> {
    let (base, base_asset) = assets.find_asset(base)?;
    let (quote, quote_asset) = assets.find_asset(quote)?;
    let lot = base_asset.scale().parse(size_step).context("size_step")?;
    ensure!(lot > 0, "size_step is zero");
    let name = format!("{}/{}", base_asset.symbol, quote_asset.symbol);
    let finest = Market { name, base, quote, lot, tick: 1 };
    let tick = assets.scales(finest.pair()).price.parse(price_step);
    let tick = tick.context("price_step times size_step must be whole atoms of the quote")?;
    Ok(Market { tick, ..finest })
}
