//! The auditor's own count of the votes that make a fill certificate (F5, P2).

use harbourline_types::{
    Ballot, Bench, Case, Digest, FillId, Genesis, GroupId, Message, Panel, PanelStep, Step, Terms,
    participants,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A group's word for one fill's terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Vote {
    Ready(FillId, Digest),
    Accepted(Box<Case>, Ballot, Digest),
    /// The home's word that this fill has a drawn panel, and not the full one.
    Drawn(FillId),
}

impl Vote {
    pub fn of(message: &Message) -> Option<Vote> {
        match message {
            Message::Fill(fill, Step::Ready(terms)) => Some(Vote::Ready(*fill, *terms)),
            Message::Fill(fill, Step::Open(open)) if open.bench == Bench::Drawn => {
                Some(Vote::Drawn(*fill))
            }
            Message::Panel(appeal) => match appeal.step {
                PanelStep::Accepted(ballot, terms) => {
                    Some(Vote::Accepted(Box::new(appeal.case.clone()), ballot, terms?))
                }
                _ => None,
            },
            _ => None,
        }
    }
}

/// Whether all participants were ready for `terms`, or they or a quorum of their panel accepted them
/// in one ballot. That the terms were funded and granted is checked where each group settles.
pub(crate) fn certify(genesis: &Genesis, terms: &Terms, votes: &[(GroupId, &Vote)]) -> bool {
    let markets = terms.trades.iter().map(|trade| trade.market);
    let Some(parties) = participants(genesis, markets).filter(|all| !all.is_empty()) else {
        return false;
    };
    let digest = terms.digest(genesis.id());
    if parties.iter().all(|party| votes.contains(&(*party, &Vote::Ready(terms.fill, digest)))) {
        return true;
    }
    let is_drawn = votes.contains(&(terms.fill.home, &Vote::Drawn(terms.fill)));
    let panel = Panel::of(genesis, if is_drawn { Bench::Drawn } else { Bench::Full }, &parties);
    let (ours, mut ballots) =
        (Case { fill: terms.fill, parties }, BTreeMap::<_, BTreeSet<_>>::new());
    for (group, vote) in votes {
        if let Vote::Accepted(case, ballot, accepted) = vote
            && (&**case, *accepted) == (&ours, digest)
        {
            ballots.entry(ballot).or_default().insert(group);
        }
    }
    ballots.values().any(|groups| {
        panel.groups.iter().filter(|group| groups.contains(group)).count() >= panel.quorum()
            || ours.parties.iter().all(|party| groups.contains(party))
    })
}
