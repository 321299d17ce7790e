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

const LIES: [&str; 8] =
    ["equivocate", "censor", "delay", "forge", "replay", "stale-book", "flood", "bloat"];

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
    NewKey,
    NewMember,
    EachDiskLost,
}

impl OfMember {
    /// Whether the peer itself must play along.
    pub fn is_injected(self) -> bool {
        matches!(self, Self::ClockJump | Self::Lie(_))
    }

    /// Every kind that can be applied, with kills twice.
    pub fn deck(wired: bool, operators: bool) -> Vec<Self> {
        use OfMember::*;
        let mut kinds = vec![Kill, Kill, Pause, LostDisk, OldDisk, ClockJump];
        kinds.extend(LIES.map(Lie));
        if wired {
            kinds.extend([Cut, OneWayCut, PartialCut]);
        }
        if operators {
            kinds.extend([NewKey, NewMember, EachDiskLost].repeat(2));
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
        let is_succeeded = self.severity.operators
            && self.seed % u64::from(self.peers.layout.plan.assets) == group as u64;
        if is_succeeded && !self.succession(group, &mut rng) {
            return;
        }
        loop {
            thread::sleep(Duration::from_millis(rng.random_range(1000..3000)));
            if now_ms() >= self.until_ms {
                return;
            }
            let (kind, drawn) = (draw(), rng.random_range(0..4));
            let fixed = self.severity.one_liar
                && matches!(kind, OfMember::Lie(_) | OfMember::LostDisk | OfMember::OldDisk);
            if !self.fail_member(kind, seats[if fixed { 0 } else { drawn }], &mut rng) {
                return;
            }
        }
    }

    /// Applies a fault, logs it, and says whether the peer came out of it.
    pub(super) fn fail_member(&self, kind: OfMember, peer: usize, rng: &mut ChaCha8Rng) -> bool {
        let from_ms = now_ms();
        let result = self.hit_member(kind, peer, rng).and_then(|()| self.peers.await_ready(peer));
        self.note(format!("{kind:?}"), vec![peer], from_ms, result)
    }

    fn hit_member(&self, kind: OfMember, peer: usize, rng: &mut ChaCha8Rng) -> Result<()> {
        let (peers, length) = (self.peers, Duration::from_millis(rng.random_range(500..7000)));
        let mut others = self.all_but(&[peer]);
        match kind {
            OfMember::Kill | OfMember::LostDisk | OfMember::OldDisk => {
                self.restart(kind, peer, length / 2)
            }
            OfMember::EachDiskLost => members(peer / 4).into_iter().try_for_each(|peer| {
                self.restart(OfMember::LostDisk, peer, Duration::ZERO)?;
                peers.await_ready(peer)
            }),
            OfMember::NewKey => self.replace(peer, false, rng),
            OfMember::NewMember => self.replace(peer, true, rng),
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
            self.peers.layout.lose_disk(self.peers.layout.holder(peer))?;
        }
        thread::sleep(down);
        self.peers.start(peer)
    }
}
