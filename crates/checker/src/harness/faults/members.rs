//! The faults of one member of a group.

use super::{Trouble, members};
use crate::harness::wiring::Cut;
use crate::log::now_ms;
use anyhow::Result;
use rand::{Rng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use serde_json::json;
use std::{thread, time::Duration};

const LIES: [&str; 7] = ["equivocate", "censor", "delay", "forge", "replay", "stale-book", "flood"];

#[derive(Clone, Copy, Debug)]
pub enum OfMember {
    Kill,
    Pause,
    LostDisk,
    OldDisk,
    ClockJump,
    Lie(&'static str),
    Cut,
    OneWayCut,
    PartialCut,
}

impl OfMember {
    /// Every kind that can be applied, with kills twice.
    pub fn deck(wired: bool) -> Vec<Self> {
        use OfMember::*;
        let mut kinds = vec![Kill, Kill, Pause, LostDisk, OldDisk, ClockJump];
        kinds.extend(LIES.map(Lie));
        if wired {
            kinds.extend([Cut, OneWayCut, PartialCut]);
        }
        kinds
    }
}

impl Trouble<'_> {
    /// Fails one member of a group after another.
    pub(super) fn harry_members(&self, group: usize, draw: impl Fn() -> OfMember) {
        let mut rng = self.rng(group + 3);
        let mut seats = members(group);
        seats.shuffle(&mut rng);
        loop {
            thread::sleep(Duration::from_millis(rng.random_range(1000..3000)));
            if now_ms() >= self.until_ms {
                return;
            }
            let (kind, from_ms) = (draw(), now_ms());
            // A new disk does not fetch old history. Two seats keep theirs, so every quorum has one that does.
            let choice = if matches!(kind, OfMember::LostDisk | OfMember::OldDisk) { 2 } else { 4 };
            let drawn = rng.random_range(0..choice);
            let fixed = self.severity.one_liar
                && matches!(kind, OfMember::Lie(_) | OfMember::LostDisk | OfMember::OldDisk);
            let peer = seats[if fixed { 0 } else { drawn }];
            let result =
                self.hit_member(kind, peer, &mut rng).and_then(|()| self.peers.await_ready(peer));
            if !self.note(format!("{kind:?}"), vec![peer], from_ms, result) {
                return;
            }
        }
    }

    fn hit_member(&self, kind: OfMember, peer: usize, rng: &mut ChaCha8Rng) -> Result<()> {
        let (peers, length) = (self.peers, Duration::from_millis(rng.random_range(500..7000)));
        let mut others = self.all_but(&[peer]);
        match kind {
            OfMember::Kill | OfMember::LostDisk | OfMember::OldDisk => {
                self.restart(kind, peer, length / 2)
            }
            OfMember::Pause => {
                peers.signal(peer, Signal::STOP)?;
                thread::sleep(length);
                peers.signal(peer, Signal::CONT)
            }
            OfMember::ClockJump => {
                peers.set_clock(peer, rng.random_range(-600_000i32..600_000).into())?;
                thread::sleep(length);
                peers.set_clock(peer, 0)
            }
            OfMember::Lie(how) => {
                peers.inject(peer, &json!({"lie": how}))?;
                thread::sleep(length);
                peers.inject(peer, &json!({"lie": null}))
            }
            OfMember::Cut => self.cut(&Cut::between(vec![peer], others), peer, length),
            OfMember::OneWayCut if rng.random() => {
                self.cut(&Cut(vec![(vec![peer], others)]), peer, length)
            }
            OfMember::OneWayCut => self.cut(&Cut(vec![(others, vec![peer])]), peer, length),
            OfMember::PartialCut => {
                others.retain(|_| rng.random());
                self.cut(&Cut::between(vec![peer], others), peer, length)
            }
        }
    }

    fn restart(&self, kind: OfMember, peer: usize, down: Duration) -> Result<()> {
        if matches!(kind, OfMember::OldDisk) {
            self.peers.back_up(peer)?;
            thread::sleep(Duration::from_secs(5));
        }
        self.peers.kill(peer)?;
        if !matches!(kind, OfMember::Kill) {
            self.peers.lose_disk(peer)?;
        }
        thread::sleep(down);
        self.peers.start(peer)
    }
}
