//! After a run, a stranger has the command line prove some of its orders, and verifies those proofs and a statement.
//! In a private network, the owner proves a cancel and makes the statement.

use super::layout::{Layout, output, write_key};
use crate::log::{Event, Log};
use crate::signing::Owners;
use crate::wire::{Cause, Id, Key, Record};
use anyhow::{Result, ensure};
use serde_json::Value;
use std::{path::Path, process::Command};

/// Orders of each kind that are proved. They are spread over the run.
const SAMPLE: usize = 6;

/// Logs how each went.
pub fn prove(layout: &Layout, owners: &Owners, events: &[Event], log: &Log) -> Result<()> {
    let stranger = Stranger { layout, owners, folder: &layout.plan.dir.join("stranger") };
    layout.hand_out_genesis(stranger.folder)?;
    let note = |what: String, result: Result<()>| {
        log.write(&Event::Proved { what, problem: result.err().map(|error| format!("{error:#}")) });
    };
    let takers = sample(events, |record| match *record {
        Record::Completed { id, owner, filled: 1.., .. } => Some((id, owner)),
        _ => None,
    });
    let cancelled = sample(events, |record| match *record {
        Record::Closed { order, owner, cause: Cause::Cancel(_), filled: 1.., .. } => {
            Some((order, owner))
        }
        _ => None,
    });
    for (kind, orders) in [("limit", &takers), ("claims", &cancelled), ("cancel", &cancelled)] {
        for &(order, owner) in orders {
            note(
                format!("{kind} {order:?}"),
                stranger.prove(kind, order, (kind == "cancel").then_some(owner)),
            );
        }
    }
    if let Some(Event::Start { accounts, .. }) = crate::log::start_of(events) {
        let account = accounts[accounts.len() - 1];
        note(format!("statement {account:?}"), stranger.state(account));
    }
    Ok(())
}

fn sample(events: &[Event], pick: fn(&Record) -> Option<(Id, Key)>) -> Vec<(Id, Key)> {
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
    owners: &'a Owners,
    folder: &'a Path,
}

impl Stranger<'_> {
    fn run(&self, words: &[&str], owner: Option<Key>) -> Result<Vec<u8>> {
        let mut command = Command::new(std::path::absolute(&self.layout.plan.binary)?);
        if let Some(owner) = owner.filter(|_| self.layout.plan.private) {
            write_key(&self.folder.join("owner.key"), &self.owners[&owner])?;
            command.env("HARBOURLINE_KEY", "owner.key");
        }
        let peer = self.layout.member(self.layout.holder(0))?.address;
        output(command.current_dir(self.folder).args(words).args(["--json", "--peer", &peer]))
    }

    fn prove(&self, kind: &str, order: Id, owner: Option<Key>) -> Result<()> {
        let file = format!("{kind}-{order:?}.json");
        self.run(&["prove", kind, &format!("{order:?}"), "--save", &file], owner)?;
        let verdict: Value = serde_json::from_slice(&self.run(&["verify", &file], None)?)?;
        ensure!(verdict["holds"] == true, "verify said {verdict}");
        Ok(())
    }

    fn state(&self, account: Key) -> Result<()> {
        self.run(
            &["statement", "statement.csv", "--account", &format!("{account:?}")],
            Some(account),
        )?;
        self.run(&["verify", "statement.csv"], None).map(drop)
    }
}
