//! The final balances, from certified reads.

use anyhow::{bail, ensure};
use foldhash::HashMap;
use harbourline_trace::{Balances, IdSet, Offer, Op, Setup};
use harbourline_types::{Genesis, Opening, Query, Reading, limits::MAX_PAGE};

use crate::visitor::Visitor;

/// Reads the accounts of each asset's possible `holders`. They must sum to its supply, which
/// proves that every other account is empty.
pub fn read(
    visitor: &mut Visitor,
    genesis: &Genesis,
    opening: &Opening,
    holders: &[IdSet],
) -> anyhow::Result<Balances> {
    let mut balances = Balances::new();
    for ((group, asset), holders) in genesis.groups().zip(&genesis.assets).zip(holders) {
        let everyone = 0..opening.accounts.len() as u32;
        let traders: Vec<u32> =
            everyone.filter(|&trader| holders.contains(trader.into())).collect();
        let pages = traders.chunks(MAX_PAGE as usize);
        let accounts =
            |page: &[u32]| page.iter().map(|&trader| opening.accounts[trader as usize]).collect();
        let queries = pages.clone().map(|page| (group, Query::Balances(accounts(page))));
        let mut sum = 0;
        for (page, reading) in pages.zip(visitor.read(queries.collect())?) {
            let Reading::Balances(read) = reading else { bail!("group {group} gave no balances") };
            for (&trader, balance) in page.iter().zip(read) {
                let atoms = u128::from(balance.free) + u128::from(balance.escrowed);
                if atoms > 0 {
                    balances.entry(trader).or_default().insert(asset.symbol.clone(), atoms);
                    sum += atoms;
                }
            }
        }
        let (symbol, supply) = (&asset.symbol, asset.supply);
        ensure!(sum == supply.into(), "the balances of {symbol} sum to {sum}, not to {supply}");
    }
    Ok(balances)
}

/// Works out who could hold each asset: those funded with it, paid it, or trading in it.
pub struct Holders<'a> {
    setup: &'a Setup,
    by_asset: Vec<IdSet>,
    markets_of_offers: HashMap<u64, u32>,
    takes: Vec<(u32, u64)>,
}

impl<'a> Holders<'a> {
    pub fn new(setup: &'a Setup) -> Self {
        let mut by_asset = vec![IdSet::default(); setup.assets.len()];
        for fund in &setup.funds {
            for trader in fund.from..=fund.to {
                by_asset[usize::from(fund.asset)].insert(trader.into());
            }
        }
        Holders { setup, by_asset, markets_of_offers: HashMap::default(), takes: Vec::new() }
    }

    pub fn note(&mut self, op: &Op) {
        match *op {
            Op::Offer(Offer { id, trader, market, .. }) => {
                self.markets_of_offers.insert(id, market);
                self.trades_in(trader, market);
            }
            Op::Take { trader, offer, .. } => self.takes.push((trader, offer)),
            Op::Sweep { trader, ref legs, .. } => {
                legs.iter().for_each(|leg| self.trades_in(trader, leg.market));
            }
            Op::Transfer { to, asset, .. } => {
                self.by_asset[usize::from(asset)].insert(to.into());
            }
            Op::Cancel { .. } | Op::Fault(_) => {}
        }
    }

    fn trades_in(&mut self, trader: u32, market: u32) {
        let market = &self.setup.markets[market as usize];
        for asset in [market.base, market.quote] {
            self.by_asset[usize::from(asset)].insert(trader.into());
        }
    }

    pub fn finish(mut self) -> Vec<IdSet> {
        for (trader, offer) in std::mem::take(&mut self.takes) {
            self.trades_in(trader, self.markets_of_offers[&offer]);
        }
        self.by_asset
    }
}
