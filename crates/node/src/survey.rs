//! Learns its group's members from the other groups, for a peer with no disk and no roster file (T7).
//!
//! Two retired keys and a liar can sign any handover, so no word of its own group will do. But a second
//! key retires only once over half of the others have pinned the first.

use crate::Config;
use crate::handle::{Handle, Message};
use crate::twin::at_once;
use crate::upgrade::roster_by;
use harbourline_types::{Genesis, GroupId, Handover, Kinship, PeerId, QUORUM, Roster, kinship};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// The gap between rounds of questions doubles between these.
const FIRST_GAP: Duration = Duration::from_millis(25);
const LONGEST_GAP: Duration = Duration::from_millis(400);
const PEERS_AT_ONCE: usize = 16;

struct Survey<'a> {
    genesis: &'a Genesis,
    own: GroupId,
    /// What each member that has answered knows of the handovers of `own`.
    told: BTreeMap<PeerId, Vec<Handover>>,
    /// The other groups' handovers.
    others: Roster,
}

/// Tells the peer its roster once that is confirmed, or a file with one has appeared.
pub fn spawn(
    config: Config,
    genesis: Arc<Genesis>,
    own: GroupId,
    handle: Handle,
) -> std::io::Result<()> {
    let run = move || {
        let roster = Survey::new(&genesis, own).run(&config);
        let message = crate::roster::begin(&config, &genesis, roster);
        handle.send(Message::Members(message));
    };
    std::thread::Builder::new().name("survey".into()).spawn(run).map(drop)
}

impl Survey<'_> {
    fn new(genesis: &Genesis, own: GroupId) -> Survey<'_> {
        Survey { genesis, own, told: BTreeMap::new(), others: Roster::default() }
    }

    fn run(mut self, config: &Config) -> Roster {
        let (genesis, own, mut gap) = (self.genesis, self.own, FIRST_GAP);
        // Its mates count for nothing, but may know where the others have moved.
        let mut silent = Vec::from_iter(genesis.peers());
        silent.sort_by_key(|peer| peer.group() < own);
        loop {
            for peers in silent.chunks(PEERS_AT_ONCE) {
                if config.has_roster_file() {
                    return Roster::default();
                }
                self.ask(config, peers);
                if let Some(lineage) = self.confirmed().cloned() {
                    self.others.set(&lineage);
                    return self.others;
                }
            }
            silent.retain(|peer| !self.told.contains_key(peer));
            if silent.is_empty() {
                silent.extend(self.told.keys());
            }
            std::thread::sleep(gap);
            gap = LONGEST_GAP.min(2 * gap);
        }
    }

    fn ask(&mut self, config: &Config, peers: &[PeerId]) {
        let answers = at_once(peers, |&peer| {
            let address = &self.others.member(self.genesis, peer)?.address;
            let (roster, answer) = roster_by(config, self.genesis, self.others.clone(), address);
            let is_holder = answer?.0? == roster.member(self.genesis, peer)?.key;
            Some((is_holder.then_some(peer), roster))
        });
        for (holder, roster) in answers.into_iter().flatten() {
            self.told.extend(holder.map(|peer| (peer, roster.lineage(self.own).to_vec())));
            for group in self.genesis.founders().filter(|group| *group != self.own) {
                if self.others.kinship(roster.lineage(group)) == Kinship::Later {
                    self.others.set(roster.lineage(group));
                }
            }
        }
    }

    /// The lineage beyond which three members of each of enough groups know nothing. Any three include
    /// an honest one that knows what its group has pinned.
    fn confirmed(&self) -> Option<&Vec<Handover>> {
        self.told.values().find(|lineage| {
            let agrees = |group: &GroupId| {
                let told = self.told.iter().filter(|(peer, _)| peer.group() == *group);
                told.filter(|(_, it)| kinship(lineage, it) == Kinship::Known).count() >= QUORUM
            };
            self.genesis.founders().filter(|it| *it != self.own).filter(agrees).count()
                >= needed(self.genesis, self.own)
        })
    }
}

/// How many other groups must confirm the members of `own`.
pub fn needed(genesis: &Genesis, own: GroupId) -> usize {
    genesis.confirming_groups() - usize::from(genesis.is_founder(own))
}

#[test]
fn forged_handovers_are_not_confirmed_though_they_come_first_from_a_liar_in_each_group() {
    use harbourline_types::{Seat, fixture};
    let (genesis, own) = (fixture::small_network(5, 1, 1).0, GroupId(0));
    let mut real = fixture::Succession::new(&genesis, own);
    let mut forged = real.clone();
    forged.replace(Seat(3), 9);
    (1..3).for_each(|seat| real.replace(Seat(seat), 1));
    let (real, forged, mut survey) = (real.lineage(), forged.lineage(), Survey::new(&genesis, own));
    // Group 1 has missed both handovers, and so has one member of group 2.
    for (peer, told) in (4..).zip([forged, &[], &[], &[], forged, &[], real, real]) {
        assert_eq!(survey.confirmed(), None, "before peer {peer}");
        survey.told.insert(PeerId(peer), told.to_vec());
    }
    assert_eq!(survey.confirmed().unwrap(), real);
}
