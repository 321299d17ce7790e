//! Learns each group's locks, and seals the requests that can only take (J1, J2).

use crate::context::Context;
use crate::outbox::links::Priority;
use crate::priority::takes;
use crate::routing::pairing::{next_hop, route_after, usual_seat};
use crate::wire::PeerMessage;
use harbourline_seal::Sealer;
use harbourline_types::{Committee, GroupId, Input, Micros, SignedLocks};

/// The gap between requests for missing locks. It grows by this much each time, up to the longest.
const ASK_GAP: Micros = 50_000;
const LONGEST_GAP: Micros = 2_000_000;
/// A group deals its locks just after it starts, so a route gets this many tries before the next.
const TRIES_PER_ROUTE: usize = 4;

pub struct Seals {
    seed: [u8; 32],
    /// By group.
    known: Vec<Option<(SignedLocks, Sealer)>>,
    tries: usize,
    ask_at: Option<Micros>,
}

impl Seals {
    pub fn new(groups: usize, seed: [u8; 32]) -> Seals {
        let known = std::iter::repeat_with(|| None).take(groups).collect();
        Seals { seed, known, tries: 0, ask_at: Some(0) }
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

    /// Asks the next hop toward each group whose locks are missing.
    pub fn ask(&mut self, cx: &mut Context) {
        let (now, ours, genesis) = (cx.now.monotonic, cx.group(), cx.genesis.clone());
        if self.ask_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for group in genesis.groups().filter(|group| self.known[group.index()].is_none()) {
            let seat =
                route_after((ours, group), usual_seat(ours, group), self.tries / TRIES_PER_ROUTE);
            cx.send(next_hop(cx.id, group, seat), Priority::Now, &PeerMessage::WantLocks(group));
            self.ask_at = Some(now + (ASK_GAP * (1 + self.tries as u64)).min(LONGEST_GAP));
        }
        self.tries += 1;
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.ask_at
    }

    /// Seals a request with an action that can only take. It stays plain while the locks are unknown.
    pub fn seal(&self, input: Input) -> Input {
        let Input::Request { request: signed, broker } = &input else { return input };
        let can_only_take = signed.request.actions.iter().any(|(_, action)| takes(action));
        let known = self.known.get(signed.request.group.index()).filter(|_| can_only_take);
        match known.and_then(|known| known.as_ref()?.1.seal(signed)) {
            Some(seal) => Input::Sealed { seal: seal.into(), broker: *broker },
            None => input,
        }
    }
}
