//! Operators open, halt, resume and delist markets, whatever else is failing (L2).

use super::{Trouble, members};
use crate::clients::listed::{LISTED_LOTS, listed_market};
use crate::log::Change::{self, Delist, Halt, Open, Resume};
use crate::log::{Decision, Event, now_ms, now_us};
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
        let is_told = |peer| {
            let mut command = self.peers.command(peer);
            command.arg("market").args(words.split(' ')).arg("--config");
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
