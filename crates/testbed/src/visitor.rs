//! A client that waits for its answers, for the work before and after the load.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use harbourline_audit::Witness;
use harbourline_client::{
    Access, Answer, Config, Driver, Event, Options, Outcome, Reader, Reply, Trader,
};
use harbourline_types::{Action, Genesis, GroupId, PeerId, Query, Reading};
use tokio::runtime::{Builder, Runtime};

const READS_AT_ONCE: usize = 64;

/// A runtime on the calling thread, with a client of `brokers` for it to drive.
pub fn client(genesis: &Arc<Genesis>, brokers: Vec<PeerId>) -> anyhow::Result<(Runtime, Driver)> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    Ok((
        runtime,
        Driver::new(genesis.clone(), Config { brokers, roam: true, ..Config::default() })?,
    ))
}

pub struct Visitor {
    driver: Driver,
    runtime: Runtime,
    /// The longest that it waits for the next answer.
    patience: Duration,
    /// Who asks, where accounts are private.
    pub reader: Option<Trader>,
    /// The headers under which it got its readings.
    pub witnesses: BTreeSet<Witness>,
}

impl Visitor {
    /// Turns to the first few of `brokers`.
    pub fn new(
        genesis: &Arc<Genesis>,
        brokers: &[PeerId],
        patience: Duration,
    ) -> anyhow::Result<Visitor> {
        let (runtime, driver) = client(genesis, brokers.iter().copied().take(4).collect())?;
        Ok(Visitor { driver, runtime, patience, reader: None, witnesses: BTreeSet::new() })
    }

    /// Gets a certified reading for each query, in order.
    pub fn read(&mut self, queries: Vec<(GroupId, Query)>) -> anyhow::Result<Vec<Reading>> {
        let mut readings = vec![None; queries.len()];
        let access = Access { reader: self.reader.clone().map(Reader::Key), ..Access::default() };
        let (mut unsent, mut awaited) = ((0..).zip(queries), 0);
        loop {
            for (tag, (group, query)) in unsent.by_ref().take(READS_AT_ONCE - awaited) {
                let (now, options) = (self.driver.now(), Options { tag, ..Options::default() });
                let ticket = self.driver.core().read(now, group, query, options)?;
                self.driver.core().show(ticket, &access);
                awaited += 1;
            }
            if awaited == 0 {
                return Ok(readings.into_iter().flatten().collect());
            }
            for event in self.events()? {
                let Event::Reply { tag, result, .. } = event else { continue };
                let Reply::Reading(reading, proven) = result? else { continue };
                let header = proven.header();
                self.witnesses.insert(Witness {
                    group: header.group,
                    height: header.height,
                    digest: proven.digest(),
                });
                readings[tag as usize] = Some(reading);
                awaited -= 1;
            }
        }
    }

    /// How many fills are open, summed over all groups.
    pub fn open_fills(&mut self) -> anyhow::Result<u64> {
        let queries = self.driver.core().genesis().groups().map(|group| (group, Query::Health));
        let open = |reading: &Reading| match reading {
            Reading::Health { open_fills, .. } => *open_fills,
            _ => 0,
        };
        Ok(self.read(queries.collect())?.iter().map(open).sum())
    }

    /// Sends an action and returns its answer. A refusal is an error.
    pub fn act(&mut self, trader: &Trader, action: Action) -> anyhow::Result<Answer> {
        let now = self.driver.now();
        let sent = self.driver.core().submit(now, trader, action, Options::default())?;
        loop {
            for event in self.events()? {
                match event {
                    Event::Outcome { id, outcome: Outcome::Answered(answer), .. } if id == sent => {
                        return answer.refusal().map_or(Ok(*answer), |reason| Err(reason.into()));
                    }
                    Event::Outcome { outcome, .. } => bail!("the action did not run: {outcome:?}"),
                    _ => {}
                }
            }
        }
    }

    fn events(&mut self) -> anyhow::Result<Vec<Event>> {
        let mut events = Vec::new();
        let turn =
            async { tokio::time::timeout(self.patience, self.driver.turn(&mut events)).await };
        let turned = self.runtime.block_on(turn).ok();
        turned.with_context(|| format!("the network gave no answer for {:?}", self.patience))?;
        Ok(events)
    }
}
