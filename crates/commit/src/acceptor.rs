//! A panel group's side of an appeal: the Paxos acceptor (P2, P4, P5).

use crate::{
    limits::{MESSAGE_BYTES, PANEL_BYTES, PANEL_SHARE_BYTES, weight},
    proposer::send,
    world::{Origin, World},
};
use harbourline_types::{
    Ballot, Case, GroupId, Millis, PanelStep, Report, codec, limits::MAX_LEGS,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The highest ballot number allowed now. It grows with time, so that no proposer can take a number
/// that others cannot top (P4).
pub(crate) fn highest_number(world: &impl World) -> u64 {
    world.now().saturating_mul(2).saturating_add(1 << 32).min(u64::MAX / 2)
}

/// The end of the present turn, if it is `proposer`'s (P4). Each cycle starts at a party that has
/// no period, so that panel groups whose clocks differ do not favour different rivals for ever.
fn own_turn(world: &impl World, case: &Case, proposer: GroupId) -> Option<Millis> {
    let (length, parties) =
        (world.genesis().timings.appeal_after_ms * 4 / 5, case.parties.len() as u64);
    let turn = world.now().checked_div(length)?;
    let place = (turn + u64::from((turn / parties).count_ones())) % parties;
    (case.parties[place as usize] == proposer).then(|| (turn + 1) * length)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Docket {
    promised: Option<Ballot>,
    accepted: Option<Report>,
    /// The end of the last turn whose owner called in it. Until then no rival may raise the ballot.
    reserved_until: Millis,
    /// The participants for which the case is kept, and the bytes charged to each.
    callers: BTreeMap<GroupId, usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Acceptor {
    dockets: BTreeMap<Case, Docket>,
    /// The bytes stored in each share.
    charged: BTreeMap<Share, usize>,
}

/// A proposer, and its partner if the case has only one.
type Share = (GroupId, Option<GroupId>);

fn share(proposer: GroupId, case: &Case) -> Share {
    let partner = case.parties.iter().find(|group| **group != proposer);
    (proposer, partner.copied().filter(|_| case.parties.len() == 2))
}

/// What `report` counts against its proposer's storage, which is the same at any epoch (P7).
fn charge(report: &Report, commits: bool) -> usize {
    let bytes = weight(report);
    match report {
        // No promise could show it, so there is never room for it.
        _ if bytes > MESSAGE_BYTES => PANEL_BYTES,
        Report::Own(..) => bytes,
        Report::Signed(witness) => {
            let bytes = bytes - codec::encode(&witness.header.lineage).len();
            // Many proposals to abort share one record (P6).
            if commits { bytes } else { bytes / 4 }
        }
    }
}

impl Acceptor {
    /// Takes a Prepare, Propose or Forget. A group can speak only in cases that name it.
    pub fn hear(
        &mut self,
        world: &mut impl World,
        origin: Origin<'_>,
        case: Case,
        step: PanelStep,
    ) {
        let from = origin.sender();
        let known = |group: &GroupId| world.genesis().asset(*group).is_some();
        if case.parties.len() > 2 * MAX_LEGS
            || !case.parties.contains(&from)
            || !case.parties.iter().all(known)
        {
            return;
        }
        let answer = match step {
            PanelStep::Prepare(ballot) if ballot.by == from => {
                self.promise(world, &case, ballot, 0).map(|docket| match &docket.accepted {
                    // A report can be far larger than its Prepare, so the proposer must ask again.
                    Some(_) if world.is_crowded(from) => PanelStep::Outbid(ballot, ballot.number),
                    report => PanelStep::Promise(ballot, report.clone()),
                })
            }
            PanelStep::Propose(ballot, commitment) if ballot.by == from => {
                let terms = commitment.as_ref().map(|commitment| commitment.terms);
                let report =
                    origin.witness().map_or(Report::Own(ballot, commitment), Report::Signed);
                let charge = charge(&report, terms.is_some());
                self.promise(world, &case, ballot, charge).map(|docket| {
                    docket.accepted = Some(report);
                    PanelStep::Accepted(ballot, terms)
                })
            }
            PanelStep::Forget => return self.forget(from, &case),
            _ => return,
        };
        send(world, from, &case, answer.unwrap_or_else(|refusal| refusal));
    }

    /// Promises `ballot` and makes room for `extra` bytes, or gives the refusal to send.
    fn promise(
        &mut self,
        world: &impl World,
        case: &Case,
        ballot: Ballot,
        extra: usize,
    ) -> Result<&mut Docket, PanelStep> {
        let turn = own_turn(world, case, ballot.by);
        let (promised, reserved, paid) =
            self.dockets.get_mut(case).map_or((None, false, 0), |docket| {
                docket.reserved_until = turn.unwrap_or(docket.reserved_until);
                let reserved = turn.is_none() && world.now() < docket.reserved_until;
                (docket.promised, reserved, docket.callers.get(&ballot.by).copied().unwrap_or(0))
            });
        let (share, more) =
            (share(ballot.by, case), (2 * weight(case) + extra).saturating_sub(paid));
        if promised > Some(ballot)
            || reserved && promised != Some(ballot)
            || ballot.number > highest_number(world)
            || !self.has_room(share, more)
        {
            return Err(PanelStep::Outbid(ballot, promised.map_or(0, |promised| promised.number)));
        }
        *self.charged.entry(share).or_default() += more;
        let docket = self.dockets.entry(case.clone()).or_default();
        docket.callers.insert(ballot.by, paid + more);
        docket.promised = Some(ballot);
        docket.reserved_until = turn.unwrap_or(docket.reserved_until);
        Ok(docket)
    }

    pub fn has_promised(&self, case: &Case, ballot: Ballot) -> bool {
        self.dockets.get(case).is_some_and(|docket| docket.promised == Some(ballot))
    }

    fn has_room(&self, share: Share, more: usize) -> bool {
        let shares = self.charged.range((share.0, None)..=(share.0, Some(GroupId(u16::MAX))));
        self.charged.get(&share).unwrap_or(&0) + more <= PANEL_SHARE_BYTES
            && shares.map(|(_, bytes)| bytes).sum::<usize>() + more <= PANEL_BYTES
    }

    /// A case is kept until all that called about it have said Forget (P5).
    fn forget(&mut self, from: GroupId, case: &Case) {
        let Some(docket) = self.dockets.get_mut(case) else { return };
        let Some(paid) = docket.callers.remove(&from) else { return };
        if docket.callers.is_empty() {
            self.dockets.remove(case);
        }
        let share = share(from, case);
        match self.charged.remove(&share).map(|charged| charged - paid) {
            None | Some(0) => {}
            Some(left) => drop(self.charged.insert(share, left)),
        }
    }

    pub fn cases(&self) -> usize {
        self.dockets.len()
    }
}
