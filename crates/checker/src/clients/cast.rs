//! The accounts of a run, its markets, and the money that the accounts start with.

use super::{Brokers, Load, together};
use crate::http::persist;
use crate::log::now_us;
use crate::signing::Signer;
use crate::wire::{Action, Record};
use anyhow::{Context, Result, bail, ensure};
use std::sync::Mutex;

/// Atoms of each asset that each trader gets.
const STAKE: u64 = 100_000_000_000;

/// Who trades, and where.
pub struct Cast {
    pub traders: Vec<Signer>,
    /// Accounts that hold only what a scene gives them.
    pub paupers: Vec<Signer>,
    /// Accounts whose sweeps are meant to fail.
    pub raiders: Vec<Signer>,
    /// Accounts that spend at once what they buy, and have nothing else.
    pub flippers: Vec<Signer>,
    /// Accounts that cancel all.
    pub bots: Vec<Signer>,
    /// The account that arms a dead man's switch.
    pub sentry: Signer,
    /// Its sessions have switches of their own.
    pub desk: Signer,
    /// The market that is kept for sieges. A replay's network has none.
    pub quiet: Option<u64>,
    /// The same for ladders.
    pub ladder: Option<u64>,
    pub groups: Vec<u16>,
    /// The group that joins meanwhile, which is not among those.
    pub joining: Option<u16>,
    /// Each market, with its middle price.
    pub markets: Vec<(u64, u64)>,
}

impl Cast {
    /// The accounts are new in each run, so that their histories hold nothing else.
    pub fn new(brokers: &Brokers, load: &Load) -> Result<Self> {
        let run = now_us();
        let signers =
            |kind, count| (0..count).map(|n| Signer::named(&format!("{run} {kind} {n}"))).collect();
        let groups = load.groups.min(brokers.genesis().assets.len() as u16);
        let mut markets = Vec::new();
        for (number, market) in (0..).zip(&brokers.genesis().markets) {
            if market.base.max(market.quote) < groups {
                markets.push((number, persist(180, || brokers.middle(number))?.unwrap_or(1000)));
            }
        }
        let last = brokers.genesis().markets.len() as u64 - 1;
        let mut keep =
            |number| markets.pop_if(|it| !load.beside_replay && it.0 == number).map(|it| it.0);
        let (quiet, ladder) = (keep(last), keep(last.wrapping_sub(1)));
        let raiders = signers("raider", if quiet.is_some() { 16 } else { 0 });
        ensure!(!markets.is_empty(), "the first {groups} assets have no market between them");
        let (traders, paupers) = (signers("trader", load.traders), signers("pauper", 8));
        let (sentry, groups) = (Signer::named(&format!("{run} sentry")), (0..groups).collect());
        let (flippers, bots) = (signers("flipper", 3), signers("bot", 2));
        Ok(Self {
            traders,
            paupers,
            raiders,
            flippers,
            bots,
            sentry,
            desk: Signer::named(&format!("{run} desk")),
            quiet,
            ladder,
            groups,
            joining: brokers
                .genesis()
                .joining
                .as_ref()
                .map(|_| brokers.genesis().assets.len() as u16),
            markets,
        })
    }

    pub fn groups_at_the_end(&self) -> Vec<u16> {
        self.groups.iter().copied().chain(self.joining).collect()
    }

    pub fn everyone(&self) -> impl Iterator<Item = &Signer> {
        self.funded().chain(&self.paupers).chain(&self.flippers)
    }

    fn funded(&self) -> impl Iterator<Item = &Signer> {
        self.traders.iter().chain(&self.raiders).chain(&self.bots).chain([&self.sentry, &self.desk])
    }
}

/// The first of a test network's funded keys.
pub fn demo_trader(brokers: &Brokers, url: &str) -> Result<Signer> {
    let text = persist(60, || brokers.http.text(&format!("{url}/v1/demo-traders"), None, 5))?;
    let mut json: serde_json::Value = serde_json::from_str(&text)?;
    let seed = json.pointer_mut("/traders/0/seed").context("the network has no demo trader")?;
    Ok(Signer::from_seed(serde_json::from_value(seed.take())?))
}

/// Gives a stake in each group to all but the paupers and flippers.
pub fn fund(brokers: &Brokers, cast: &Cast, funder: &Signer, groups: &[u16]) -> Result<()> {
    let gifts: Vec<_> =
        cast.funded().flat_map(|one| groups.iter().map(|group| (one.key, *group))).collect();
    let failure = Mutex::new(Ok(()));
    together(&gifts, 64, |&(to, group)| {
        let give = || {
            brokers.post(&brokers.sign(
                funder.key,
                funder,
                group,
                Action::Transfer { to, amount: STAKE },
            ))
        };
        let given = persist(30, || match give() {
            Some(Record::Transferred { .. }) => Ok(()),
            other => bail!("funding in group {group} got {other:?}"),
        });
        if given.is_err() {
            *failure.lock().unwrap() = given;
        }
    });
    failure.into_inner().unwrap()
}
