//! Fill certificates, as docs/protocol/formats.md defines them.

use super::view::View;
use crate::evidence::Certified;
use crate::signing::{Domain, hash, message};
use crate::wire::{Digest, Message, PanelStep, Record, Ref, Step, Terms};
use std::collections::{BTreeSet, HashMap, HashSet};

/// Every participant is Ready, or one has Decided and a quorum of the panel has Accepted in one ballot.
pub fn is_certified(
    view: &View,
    network: Digest,
    terms: &Terms,
    proof: &[Ref],
    records: &[Certified],
) -> bool {
    let digest = hash(&message(Domain::Terms, network, terms));
    let sides = terms.trades.iter().flat_map(|trade| trade.sides());
    let parties: BTreeSet<_> =
        sides.map(|(_, did)| view.genesis.payer(did.market, did.side)).collect();
    let (mut ready, mut decided, mut ballots) =
        (BTreeSet::new(), false, HashMap::<_, HashSet<_>>::new());
    for Certified { at, record, .. } in records.iter().filter(|it| proof.contains(&it.at)) {
        let Record::Sent { message, .. } = record else { continue };
        match message {
            Message::Fill(fill, Step::Ready(of)) if (*fill, *of) == (terms.fill, digest) => {
                _ = ready.insert(at.group)
            }
            Message::Fill(_, Step::Decided { terms: Some(of) }) if *of == digest => {
                decided |= parties.contains(&at.group)
            }
            Message::Panel { step: PanelStep::Accepted(ballot, Some(of)), .. } if *of == digest => {
                ballots.entry(ballot).or_default().insert(at.group);
            }
            _ => {}
        }
    }
    let mut panel: Vec<_> = (0..view.genesis.assets.len() as u16).collect();
    panel.sort_by_cached_key(|group| {
        let bytes: Vec<_> =
            parties.iter().chain([group]).flat_map(|number| number.to_le_bytes()).collect();
        (parties.contains(group), hash(&bytes))
    });
    panel.truncate(8);
    let quorum = if panel.len() < 4 { panel.len() / 2 + 1 } else { panel.len().div_ceil(2) + 1 };
    let accepted = ballots
        .values()
        .any(|by| panel.iter().filter(|group| by.contains(group)).count() >= quorum);
    !parties.is_empty() && (ready.is_superset(&parties) || decided && accepted)
}
