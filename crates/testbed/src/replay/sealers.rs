//! A sealer for each trader and group, as if every trader ran a client of its own (J1).
//!
//! A member pays for each sealer that is new to it. So does the trader, but on its own machine, which
//! is why these are made before the trace starts.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use foldhash::HashSet;
use harbourline_client::{Options, Sealer, admitting_group, may_take};
use harbourline_trace::Timed;
use harbourline_types::{Account, Genesis, GroupId, Locks, PeerId, Query, Reading};
use rayon::prelude::*;

use super::signing::Translator;
use crate::visitor::Visitor;

/// How soon groups that have yet to deal their locks are asked again.
const ASK_GAP: Duration = Duration::from_millis(100);

pub type OwnSealer = (Account, Box<Sealer>);

/// Every group's locks, once all have dealt them.
pub fn locks(
    genesis: &Arc<Genesis>,
    brokers: &[PeerId],
    patience: Duration,
) -> anyhow::Result<Vec<Locks>> {
    let mut visitor = Visitor::new(genesis, brokers, patience)?;
    let deadline = Instant::now() + patience;
    loop {
        let queries = (0..genesis.assets.len()).map(|group| (GroupId(group as u16), Query::Locks));
        let dealt = visitor.read(queries.collect())?.into_iter().map(|reading| match reading {
            Reading::Locks(locks) => locks.map(|locks| *locks),
            _ => None,
        });
        if let Some(all) = dealt.collect() {
            return Ok(all);
        }
        ensure!(Instant::now() < deadline, "a group has not dealt its locks in {patience:?}");
        thread::sleep(ASK_GAP);
    }
}

/// The sealers that `actions` need. Their seeds are no secret, but neither are the traders' keys.
pub fn make(
    translator: &Translator,
    actions: &[&Timed],
    locks: &[Locks],
) -> anyhow::Result<Vec<OwnSealer>> {
    let &Translator { genesis, opening, .. } = translator;
    let sealed = |(trader, action, options): (u32, _, Options)| {
        let group = admitting_group(genesis, &action, options.group).ok()?;
        may_take(&action, options.quote).then_some((opening.accounts[trader as usize], group))
    };
    let needed: HashSet<_> =
        actions.iter().filter_map(|line| translator.translate(line).and_then(sealed)).collect();
    let make = |(account, group): (Account, GroupId)| {
        let sealer = Sealer::new(*genesis.id(), locks[group.index()].clone(), &account.0);
        Ok((account, Box::new(sealer.context("a lock is no usable key")?)))
    };
    needed.into_par_iter().map(make).collect()
}
