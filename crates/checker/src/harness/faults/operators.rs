//! What operators do to a running group: they change keys and members, and empty each disk in turn.

use super::members::OfMember;
use super::{Trouble, members};
use crate::http::persist;
use crate::log::{Event, now_ms, now_us};
use anyhow::Result;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use std::{thread::sleep, time::Duration};

/// The time between the questions of a trader who knows only the retired members.
const GLANCE_GAP: Duration = Duration::from_secs(2);

impl Trouble<'_> {
    /// Hands a seat over. A member who leaves while running may be among the three who approve.
    pub(super) fn replace(&self, peer: usize, moves: bool, rng: &mut ChaCha8Rng) -> Result<()> {
        let mut approvers = members(peer / 4);
        approvers.retain(|other| moves || *other != peer);
        approvers.shuffle(rng);
        let member = match moves {
            true => self.peers.change_member(peer, &approvers[..3])?,
            false => self.peers.change_key(peer, &approvers)?,
        };
        self.log.write(&Event::Replaced { group: (peer / 4) as u16, member });
        Ok(())
    }

    /// Replaces all four members, and starts the retired ones again on old disks. Says whether the group came out of it.
    pub(super) fn succession(&self, group: usize, rng: &mut ChaCha8Rng) -> bool {
        let (seats, from_ms) = (members(group), now_ms());
        let retired: Vec<_> = seats.iter().map(|peer| self.peers.layout.holder(*peer)).collect();
        let saved = seats.iter().try_for_each(|peer| self.peers.back_up(*peer));
        if !self.note("BackUp".into(), vec![seats[0]], from_ms, saved)
            || !seats.iter().all(|peer| self.fail_member(OfMember::NewMember, *peer, rng))
        {
            return false;
        }
        let from_ms = now_ms();
        let mut kind = "RetiredSilent";
        let mut haunt = || {
            let revived = retired.iter().map(|holder| self.peers.revive(*holder));
            let _running = revived.collect::<Result<Vec<_>>>()?;
            // A member with an empty disk may dial them, and then tell them what it learns.
            if self.peers.speaks_for_group(retired[0]) {
                kind = "RetiredSpeak";
            }
            seats.iter().try_for_each(|peer| self.glance(*peer))
        };
        let result = haunt();
        self.note(kind.into(), vec![seats[0]], from_ms, result)
    }

    fn glance(&self, peer: usize) -> Result<()> {
        sleep(GLANCE_GAP);
        persist(60, || {
            let (account, group, sent_us) = (self.busy_account, (peer / 4) as u16, now_us());
            let (free, escrowed) = self.peers.glance(account, peer)?;
            self.log.write(&Event::Glance { account, group, sent_us, free, escrowed });
            Ok(())
        })
    }
}
