//! Learns each group's locks, and seals the requests that can only take (J1, J2).

use super::requests::Outgoing;
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::routing::pairing::{ROUTES, next_hop, route_after, usual_seat};
use crate::wire::PeerMessage;
use harbourline_seal::Sealer;
use harbourline_types::{Committee, GroupId, Input, Micros, SignedLocks};
use std::collections::{BTreeMap, VecDeque};

/// The gap between requests for missing locks. It grows by this much each time, up to the longest.
const ASK_GAP: Micros = 50_000;
const LONGEST_GAP: Micros = 2_000_000;
/// A group deals its locks just after it starts, so a route gets this many tries before the next.
const TRIES_PER_ROUTE: usize = 4;
/// Requests that wait for one group's locks. Older ones are left to their clients.
const MAX_KEPT: usize = 16_384;

pub struct Seals {
    seed: [u8; 32],
    /// By group.
    known: Vec<Option<(SignedLocks, Sealer)>>,
    /// The requests that wait for locks.
    kept: BTreeMap<GroupId, VecDeque<Outgoing>>,
    tries: usize,
    ask_at: Option<Micros>,
}

impl Seals {
    pub fn new(groups: usize, seed: [u8; 32]) -> Seals {
        let known = std::iter::repeat_with(|| None).take(groups).collect();
        Seals { seed, known, kept: BTreeMap::new(), tries: 0, ask_at: Some(0) }
    }

    pub fn grow(&mut self, groups: usize) {
        self.known.resize_with(groups, || None);
        self.ask_at = Some(0);
    }

    pub fn locks(&self, group: GroupId) -> Option<&SignedLocks> {
        self.known.get(group.index())?.as_ref().map(|(signed, _)| signed)
    }

    pub fn lacks(&self, group: GroupId) -> bool {
        self.known.get(group.index()).is_some_and(Option::is_none)
    }

    /// Keeps `signed` if the group's present `committee` vouches for it.
    pub fn learn(&mut self, cx: &Context, committee: &Committee, signed: SignedLocks) {
        let (network, group) = (*cx.genesis.id(), committee.group());
        if self.lacks(group) && signed.verify(&network, committee) {
            let sealer = Sealer::new(network, signed.locks.clone(), &self.seed);
            self.known[group.index()] = sealer.map(|sealer| (signed, sealer));
        }
    }

    /// A handover has ended the group's locks.
    pub fn forget(&mut self, group: GroupId) {
        self.known.get_mut(group.index()).map(Option::take);
        (self.tries, self.ask_at) = (0, Some(0));
    }

    /// Asks the next hop toward each group whose locks are missing, by every route if requests wait.
    pub fn ask(&mut self, cx: &mut Context) {
        let (now, ours, genesis) = (cx.now.monotonic, cx.group(), cx.genesis.clone());
        if self.ask_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for group in genesis.groups().filter(|group| self.known[group.index()].is_none()) {
            let routes = if self.kept.contains_key(&group) { ROUTES } else { 1 };
            for step in (self.tries / TRIES_PER_ROUTE..).take(routes) {
                let seat = route_after((ours, group), usual_seat(ours, group), step);
                let next = next_hop(cx.id, group, seat);
                cx.send(next, Priority::Now, &PeerMessage::WantLocks(group));
            }
            self.ask_at = Some(now + (ASK_GAP * (1 + self.tries as u64)).min(LONGEST_GAP));
        }
        self.tries += 1;
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.ask_at
    }

    /// Seals a request with an action that can only take. While the locks are unknown it is kept
    /// instead, or a member could have it sent plain by withholding them.
    pub fn seal(&mut self, outgoing: &Outgoing) -> Option<Input> {
        let (signed, broker) = match &outgoing.0 {
            Input::Request { request, broker }
                if request.request.actions.iter().any(|(_, action)| action.only_takes()) =>
            {
                (request, *broker)
            }
            other => return Some(other.clone()),
        };
        let group = signed.request.group;
        if let Some((_, sealer)) = &self.known[group.index()] {
            let sealed =
                sealer.seal(signed).map(|seal| Input::Sealed { seal: seal.into(), broker });
            return sealed.or_else(|| Some(outgoing.0.clone()));
        }
        let kept = self.kept.entry(group).or_default();
        if kept.is_empty() {
            (self.tries, self.ask_at) = (0, Some(0));
        } else if kept.len() == MAX_KEPT {
            kept.pop_front();
        }
        kept.push_back(outgoing.clone());
        None
    }

    /// The requests that were kept for `group`, if its locks have come.
    pub fn release(&mut self, group: GroupId) -> impl Iterator<Item = Outgoing> + use<> {
        if self.lacks(group) { None } else { self.kept.remove(&group) }.into_iter().flatten()
    }
}
