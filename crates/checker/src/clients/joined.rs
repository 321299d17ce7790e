//! Trades the asset that joins during the run.

use super::cast::fund;
use super::listed::market_id;
use super::scene::Scene;
use super::{Brokers, Cast, read_balance, together};
use crate::http::persist;
use crate::log::now_ms;
use crate::signing::Signer;
use crate::wire::Record;
use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::sync::Mutex;

/// For each step of the joining, which several faults in a row may hold up.
pub const JOIN_WITHIN_S: u64 = 120;

/// The market of a group that has joined, against the first.
pub fn joined_market(group: u16) -> u64 {
    market_id(group, 0, 1)
}

/// Waits until brokers serve the group. These calls are no part of the record, since nothing is promised of them.
pub fn await_group(brokers: &Brokers, group: u16) -> Result<()> {
    let path = format!("/v1/groups?assets={}", brokers.symbol(group));
    persist(JOIN_WITHIN_S, || brokers.extracts(&path)?.first().map(drop).context("no reading"))
}

/// Funds the cast and trades. It fails unless an order fills, if need be after `until_ms`.
pub fn trade(brokers: &Brokers, cast: &Cast, group: u16, seed: u64, until_ms: u64) -> Result<()> {
    let (funder, market, left) = (Signer::funder(), joined_market(group), &Mutex::default());
    read_balance(brokers, funder.key, &[group])?;
    fund(brokers, cast, &funder, &[group])?;
    let scene =
        |number| Scene { brokers, cast, left, rng: ChaCha8Rng::seed_from_u64(seed ^ number) };
    let mut first = scene(0);
    persist(JOIN_WITHIN_S, || {
        let answer = first.rest_and_take(market);
        ensure!(matches!(answer, Some(Record::Completed { filled: 1.., .. })), "{answer:?}");
        Ok(())
    })?;
    together(&[1, 2, 3, 4], 4, |number| {
        let mut scene = scene(*number);
        while now_ms() < until_ms {
            scene.rest_and_take(market);
        }
    });
    Ok(())
}
