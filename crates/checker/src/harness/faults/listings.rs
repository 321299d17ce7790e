//! Operators open, halt, resume and delist markets, and admit an asset, whatever else is failing (L2, L6).

use super::{Trouble, members};
use crate::clients::joined::{JOIN_WITHIN_S, joined_market};
use crate::clients::listed::{LISTED_LOTS, listed_market};
use crate::http::persist;
use crate::log::Change::{self, Delist, Halt, Open, Resume};
use crate::log::{Decision, Event, now_ms, now_us};
use anyhow::{Result, ensure};
use std::{thread, time::Duration};

/// How long each decision stands, at least.
const GAP: Duration = Duration::from_millis(700);

impl Trouble<'_> {
    /// The first market gets a successor while it is halted, and the others are delisted.
    pub(super) fn list_markets(&self) {
        let [a, b, c] = LISTED_LOTS;
        let first = [(a, 0, Open), (a, 1, Open), (b, 0, Open), (a, 0, Halt)];
        let second = [(b, 1, Open), (b, 0, Resume), (b, 1, Delist)];
        let third = [(c, 1, Open), (c, 0, Open), (c, 1, Halt), (c, 1, Resume), (c, 0, Delist)];
        for (lot, group, change) in first.into_iter().chain(second).chain(third) {
            let (market, from_us, mut to_us) = (listed_market(lot), now_us(), u64::MAX);
            while to_us == u64::MAX && now_ms() < self.until_ms {
                if self.move_in(group, lot, change) {
                    to_us = now_us();
                }
                thread::sleep(GAP);
            }
            self.log.write(&Event::Decided(Decision { market, group, change, from_us, to_us }));
        }
    }

    /// The founders approve the new group, and it opens a market with the first.
    pub(super) fn join_asset(&self) -> Result<()> {
        let (new, file) = (self.peers.layout.plan.assets, self.peers.layout.asset_file());
        let approve = ["asset", "approve", &file.to_string_lossy()];
        persist(JOIN_WITHIN_S, || {
            ensure!(
                (0..new).any(|it| self.tell(it, &approve, &["has joined"])),
                "no quorum approved"
            );
            Ok(())
        })?;
        let open =
            format!("market open A{new}/A0 --size-step 1 --price-step 1 --cancel-delay-ms 0");
        let (open, market) = (Vec::from_iter(open.split(' ')), joined_market(new));
        for group in [new, 0] {
            let from_us = now_us();
            persist(JOIN_WITHIN_S, || {
                ensure!(
                    self.tell(group, &open, &["is open", "opens once"]),
                    "A{group} did not list it"
                );
                Ok(())
            })?;
            let (change, to_us) = (Open, now_us());
            self.log.write(&Event::Decided(Decision { market, group, change, from_us, to_us }));
        }
        members(new.into()).into_iter().try_for_each(|peer| self.peers.await_ready(peer))
    }

    /// Each member moves it. Says whether any was told that its group has decided so.
    fn move_in(&self, group: u16, lot: u64, change: Change) -> bool {
        let id = listed_market(lot);
        let (words, done) = match change {
            Open => (
                format!("open A0/A1 --size-step {lot} --price-step 1 --cancel-delay-ms 0"),
                &["is open", "opens once", "is halted"][..],
            ),
            Halt => (format!("halt id:{id}"), &["is halted"][..]),
            Resume => (format!("resume id:{id}"), &["is open"][..]),
            Delist => (format!("delist id:{id}"), &["is delisted"][..]),
        };
        self.tell(group, &Vec::from_iter(["market"].into_iter().chain(words.split(' '))), done)
    }

    /// Each member runs a command. Says whether any was told one of `done`.
    fn tell(&self, group: u16, words: &[&str], done: &[&str]) -> bool {
        let is_told = |peer| {
            let mut command = self.peers.command(peer);
            command.args(words).arg("--config");
            let output = command.arg(self.peers.layout.folder(peer).join("node.toml")).output();
            let text = String::from_utf8(output.map(|it| it.stdout).unwrap_or_default());
            text.is_ok_and(|text| done.iter().any(|it| text.contains(it)))
        };
        thread::scope(|threads| {
            let ask = |peer| threads.spawn(move || is_told(peer));
            let asked = Vec::from_iter(members(group.into()).into_iter().map(ask));
            asked.into_iter().any(|it| it.join().unwrap_or(false))
        })
    }
}
