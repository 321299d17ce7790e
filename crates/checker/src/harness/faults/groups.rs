//! The faults of whole groups.

use super::clocks::{self, Step};
use super::{Trouble, deal, members};
use crate::harness::wiring::Cut;
use crate::log::{Event, Outage, now_ms};
use anyhow::Result;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use std::{thread, time::Duration};

/// Longer than the 10 s of the promise, so that a fill which waits for the healing is caught.
const LONG: Duration = Duration::from_secs(13);
/// The time before each fault of whole groups.
const LEAD: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum OfGroup {
    GroupCut,
    OneWayGroupCut,
    GroupHalved,
    TwoGroupsParted,
    GroupKilled,
    AllKilled,
    GroupFaded,
    GroupClocksBack,
    AllClocksBack,
    GroupClocksAhead,
    AllClocksAhead,
    AllClocksAheadForGood,
}

impl OfGroup {
    pub fn cuts_routes(self) -> bool {
        use OfGroup::*;
        matches!(self, GroupCut | OneWayGroupCut | GroupHalved | TwoGroupsParted)
    }

    /// Whether the peers themselves must play along.
    pub fn is_injected(self) -> bool {
        matches!(self, Self::GroupFaded) || self.step().is_some()
    }

    fn hits_all(self) -> bool {
        use OfGroup::*;
        matches!(self, AllKilled | AllClocksBack | AllClocksAhead | AllClocksAheadForGood)
    }

    /// What it does to the clocks. Such a fault comes only when asked for, and alone, since it is judged in calm times.
    pub fn step(self) -> Option<Step> {
        match self {
            Self::GroupClocksBack | Self::AllClocksBack => Some(Step::Back),
            Self::GroupClocksAhead | Self::AllClocksAhead => Some(Step::Ahead),
            Self::AllClocksAheadForGood => Some(Step::AheadForGood),
            _ => None,
        }
    }
}

impl Trouble<'_> {
    /// Fails one group after another.
    pub(super) fn harry_groups(&self) {
        let mut kinds = <OfGroup as clap::ValueEnum>::value_variants().to_vec();
        kinds.retain(|kind| kind.step().is_none() && (self.peers.wired || !kind.cuts_routes()));
        kinds.retain(|kind| !(self.peers.layout.plan.private && kind.is_injected()));
        let kinds = self.severity.group_fault.map_or(kinds, |kind| vec![kind]);
        let mut rng = self.rng(1);
        for kind in deal(kinds, self.rng(2)) {
            thread::sleep(LEAD);
            if now_ms() >= self.until_ms || !self.fail_group(kind, &mut rng) {
                return;
            }
            // The promise gives the groups 10 s to recover.
            thread::sleep(Duration::from_secs(8));
        }
    }

    /// Steps the clocks for as long as a whole calm fits after each step.
    pub(super) fn harry_clocks(&self, kind: OfGroup, step: Step) {
        let mut rng = self.rng(1);
        thread::sleep(LEAD);
        while now_ms() + clocks::EPISODE_MS <= self.until_ms
            && self.fail_group(kind, &mut rng)
            && step != Step::AheadForGood
        {
            thread::sleep(clocks::CALM);
        }
    }

    /// Applies a fault to a random group or to all, logs it, and says whether the network came out of it.
    fn fail_group(&self, kind: OfGroup, rng: &mut ChaCha8Rng) -> bool {
        let (group, from_ms) = (rng.random_range(0..self.groups()), now_ms());
        let (hit, groups) = match kind.hits_all() {
            true => (self.all_but(&[]), Vec::new()),
            false if matches!(kind, OfGroup::TwoGroupsParted) => {
                ([members(0), members(group.max(1))].concat(), Vec::new())
            }
            false => (members(group), vec![group as u16]),
        };
        let result = match kind.step() {
            Some(step) => step.take(self.peers, &hit, self.log, rng),
            None => self.hit_group(kind, group, rng),
        };
        // Two groups that are parted still reach a panel, so they have no excuse.
        if !matches!(kind, OfGroup::TwoGroupsParted) {
            self.log.write(&Event::Outage(Outage { from_ms, to_ms: now_ms(), groups }));
        }
        self.note(format!("{kind:?}"), hit, from_ms, result)
    }

    fn hit_group(&self, kind: OfGroup, group: usize, rng: &mut ChaCha8Rng) -> Result<()> {
        let (own, others) = (members(group), self.all_but(&members(group)));
        let cut = match kind {
            OfGroup::GroupKilled => return self.black_out(&own, LONG),
            OfGroup::AllKilled => {
                return self.black_out(&self.all_but(&[]), Duration::from_secs(2));
            }
            OfGroup::GroupFaded => return (0..2).try_for_each(|_| self.fade(group, rng)),
            OfGroup::GroupCut => Cut::between(own, others),
            OfGroup::OneWayGroupCut => Cut(vec![(own, others)]),
            OfGroup::GroupHalved => Cut::between(own[..2].to_vec(), self.all_but(&own[..2])),
            OfGroup::TwoGroupsParted => Cut::between(members(0), members(group.max(1))),
            _ => unreachable!("{kind:?} is a step of the clocks"),
        };
        self.cut(&cut, 4 * self.groups(), LONG)
    }

    /// Kills whole groups, and notes those that will start from checkpoints.
    fn black_out(&self, peers: &[usize], down: Duration) -> Result<()> {
        self.peers.black_out(peers, || {
            for members in peers.chunks(4) {
                if members.iter().all(|peer| self.peers.layout.has_checkpoint(*peer)) {
                    let group = (members[0] / 4) as u16;
                    self.log.write(&Event::Restored { group, at_ms: now_ms() });
                }
            }
            thread::sleep(down);
        })
    }

    /// A group goes deaf, so its partners are Ready for fills that it will give up. It falls silent before it can tell
    /// them, and comes back at about the time of their appeals, to one partner later than to the panel. The peers' own
    /// filter does this, since TCP that is cut one way soon stops both ways.
    fn fade(&self, group: usize, rng: &mut ChaCha8Rng) -> Result<()> {
        let others = self.all_but(&members(group));
        let partner = members(usize::from(group == 0));
        let steps = [
            (json!({"deaf_to": others}), 1500),
            (json!({"deaf_to": others, "mute_to": others}), rng.random_range(1000..3000)),
            (json!({"deaf_to": partner, "mute_to": partner}), 2000),
            (json!({}), 1000),
        ];
        let fade = |peer| {
            steps.iter().try_for_each(|(filter, ms)| {
                self.peers.inject(peer, &json!({"filter": filter}))?;
                thread::sleep(Duration::from_millis(*ms));
                Ok(())
            })
        };
        thread::scope(|threads| {
            let fading: Vec<_> =
                members(group).into_iter().map(|peer| threads.spawn(move || fade(peer))).collect();
            fading.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    }
}
