//! After a run, a stranger has the command line prove some of its orders, and verifies those proofs and a statement.

use super::layout::{Layout, output};
use crate::log::{Event, Log};
use crate::wire::{Cause, Id, Record};
use anyhow::{Result, ensure};
use serde_json::Value;
use std::{path::Path, process::Command};

/// Orders of each kind that are proved. They are spread over the run.
const SAMPLE: usize = 6;

/// Logs how each went.
pub fn prove(layout: &Layout, events: &[Event], log: &Log) -> Result<()> {
    let stranger = Stranger { layout, folder: &layout.plan.dir.join("stranger") };
    layout.hand_out_genesis(stranger.folder)?;
    let note = |what: String, result: Result<()>| {
        log.write(&Event::Proved { what, problem: result.err().map(|error| format!("{error:#}")) });
    };
    let takers = sample(events, |record| match *record {
        Record::Completed { id, filled: 1.., .. } => Some(id),
        _ => None,
    });
    let cancelled = sample(events, |record| match *record {
        Record::Closed { order, cause: Cause::Cancel(_), filled: 1.., .. } => Some(order),
        _ => None,
    });
    for (kind, orders) in [("limit", &takers), ("claims", &cancelled), ("cancel", &cancelled)] {
        for order in orders {
            note(format!("{kind} {order:?}"), stranger.prove(kind, *order));
        }
    }
    if let Some(Event::Start { accounts, .. }) = events.first() {
        let account = format!("{:?}", accounts[accounts.len() - 1]);
        note(format!("statement {account}"), stranger.state(&account));
    }
    Ok(())
}

fn sample(events: &[Event], pick: fn(&Record) -> Option<Id>) -> Vec<Id> {
    let histories = events.iter().filter_map(|event| match event {
        Event::History { records, .. } => Some(records),
        _ => None,
    });
    let mut orders: Vec<_> = histories.flatten().filter_map(|found| pick(&found.record)).collect();
    orders.sort_unstable();
    orders.iter().copied().step_by(orders.len() / SAMPLE + 1).collect()
}

/// Someone who starts with the genesis file and the address of one running peer.
struct Stranger<'a> {
    layout: &'a Layout,
    folder: &'a Path,
}

impl Stranger<'_> {
    fn run(&self, words: &[&str]) -> Result<Vec<u8>> {
        let mut command = Command::new(std::path::absolute(&self.layout.plan.binary)?);
        let peer = self.layout.member(self.layout.holder(0))?.address;
        output(command.current_dir(self.folder).args(words).args(["--json", "--peer", &peer]))
    }

    fn prove(&self, kind: &str, order: Id) -> Result<()> {
        let file = format!("{kind}-{order:?}.json");
        self.run(&["prove", kind, &format!("{order:?}"), "--save", &file])?;
        let verdict: Value = serde_json::from_slice(&self.run(&["verify", &file])?)?;
        ensure!(verdict["holds"] == true, "verify said {verdict}");
        Ok(())
    }

    fn state(&self, account: &str) -> Result<()> {
        self.run(&["statement", "statement.csv", "--account", account])?;
        self.run(&["verify", "statement.csv"]).map(drop)
    }
}
