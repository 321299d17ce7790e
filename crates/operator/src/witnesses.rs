//! Whether the other groups know a group's present members. Newcomers learn them there (T3).

use crate::network::Network;
use crate::remote;
use anyhow::{Result, ensure};
use harbourline_types::{GroupId, Handover, PeerId};
use std::collections::BTreeMap;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// Members who speak for their group. One of them is honest.
const ENOUGH: usize = 2;
const GAP: Duration = Duration::from_millis(200);

/// Returns once half of the other groups have shown all of `group`'s handovers.
pub fn await_them(network: &Network, group: GroupId, patience: Duration) -> Result<()> {
    let lineage = network.roster.lineage(group);
    if lineage.is_empty() {
        return Ok(());
    }
    let (deadline, (sender, heard)) = (Instant::now() + patience, mpsc::channel::<PeerId>());
    for peer in network.genesis.peers().filter(|peer| peer.group() != group) {
        let (genesis, member) = (network.genesis.clone(), network.member(peer).clone());
        let address = network.dialled(&member.address).to_owned();
        let (lineage, sender) = (lineage.to_vec(), sender.clone());
        // Nobody waits for the threads, so a peer that is down costs no time.
        thread::spawn(move || {
            while Instant::now() < deadline {
                if let Ok(report) = remote::ask(&genesis, &address, Vec::new(), patience)
                    && report.key == Some(member.key)
                    && report.lineages.iter().any(|shown| extends(shown, &lineage))
                {
                    let _ = sender.send(peer);
                    return;
                }
                thread::sleep(GAP);
            }
        });
    }
    let (needed, mut members) = ((network.genesis.assets.len() - 1).div_ceil(2), BTreeMap::new());
    let mut witnesses = 0;
    while witnesses < needed
        && let Ok(peer) = heard.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        let count = members.entry(peer.group()).or_insert(0);
        *count += 1;
        witnesses += usize::from(*count == ENOUGH);
    }
    ensure!(
        witnesses >= needed,
        "nothing was approved: {needed} of the other groups must show that they know your group's \
         last handover, and {witnesses} did. Another one now could let retired keys deceive a newcomer. \
         Approve again once your group is in touch with them"
    );
    Ok(())
}

/// The same replacement may come with other signers.
fn extends(shown: &[Handover], lineage: &[Handover]) -> bool {
    shown.len() >= lineage.len()
        && shown.iter().zip(lineage).all(|(one, other)| one.replacement == other.replacement)
}
