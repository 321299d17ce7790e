//! Learns each group's locks, and seals the requests that can only take (J1, J2).

use super::requests::Outgoing;
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::routing::pairing::{ROUTES, next_hop, route_after, usual_counterparts, usual_seat};
use crate::wire::PeerMessage;
use harbourline_seal::Sealer;
use harbourline_types::{Class, GroupId, Input, Micros, NetworkId, Rules, SignedLocks};
use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};

/// While requests wait for locks, the gap between questions grows by this much each time.
const ASK_GAP: Micros = 50_000;
/// Otherwise it is the longest, since locks come unasked unless something has failed.
const LONGEST_GAP: Micros = 2_000_000;
/// Requests that wait for one group's locks. Older ones are left to their clients.
const MAX_KEPT: usize = 16_384;

/// Most clients seal for themselves, so a sealer is made only when it is needed.
type Known = (SignedLocks, OnceCell<Option<Sealer>>, Rules);

pub struct Seals {
    network: NetworkId,
    seed: [u8; 32],
    /// By group.
    known: Vec<Option<Known>>,
    /// Its own group's, in the form that a broker of the format before can check (V3).
    pub earlier: Option<SignedLocks>,
    /// The requests that wait for locks.
    kept: BTreeMap<GroupId, VecDeque<Outgoing>>,
    tries: usize,
    ask_at: Option<Micros>,
}

impl Seals {
    pub fn new(cx: &Context, seed: [u8; 32]) -> Seals {
        let known = std::iter::repeat_with(|| None).take(cx.genesis.group_span()).collect();
        let (network, ask_at) = (*cx.genesis.id(), Some(cx.now.monotonic + LONGEST_GAP));
        Seals { network, seed, known, earlier: None, kept: BTreeMap::new(), tries: 0, ask_at }
    }

    pub fn grow(&mut self, groups: usize) {
        self.known.resize_with(groups, || None);
        self.ask_at = Some(0);
    }

    pub fn locks(&self, group: GroupId) -> Option<&SignedLocks> {
        self.known.get(group.index())?.as_ref().map(|(signed, ..)| signed)
    }

    pub fn lacks(&self, group: GroupId) -> bool {
        self.known.get(group.index()).is_some_and(Option::is_none)
    }

    /// Whether locks of these `rules` would be news. An upgrade has them signed anew (V3).
    pub fn wants(&self, group: GroupId, rules: Rules) -> bool {
        let known = self.known.get(group.index());
        known.is_some_and(|known| known.as_ref().is_none_or(|(.., its)| *its < rules))
    }

    /// Whether `group` is known to run the format before.
    pub fn is_old(&self, group: GroupId) -> bool {
        matches!(self.known.get(group.index()), Some(Some((.., rules))) if *rules != Rules::NEWEST)
    }

    /// Keeps locks that their group's present members have signed.
    pub fn learn(&mut self, signed: SignedLocks, rules: Rules) {
        let group = signed.locks.group;
        self.known[group.index()] = Some((signed, OnceCell::new(), rules));
    }

    /// A handover has ended the group's locks.
    pub fn forget(&mut self, group: GroupId) {
        self.known.get_mut(group.index()).map(Option::take);
        (self.tries, self.ask_at) = (0, Some(0));
    }

    /// Asks for missing locks: by every route if requests wait, and otherwise only of peers that are
    /// connected anyway. Those are the usual next hop, and each usual counterpart in turn.
    pub fn ask(&mut self, cx: &mut Context) {
        let now = cx.now.monotonic;
        if self.ask_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let (me, ours, genesis) = (cx.id, cx.group(), cx.genesis.clone());
        let counterparts = usual_counterparts(me, &genesis);
        let other = self.tries.checked_rem(counterparts.len()).map(|turn| counterparts[turn]);
        self.tries += 1;
        let gap = if self.kept.is_empty() { LONGEST_GAP } else { ASK_GAP * self.tries as u64 };
        for group in Vec::from_iter(genesis.groups().filter(|it| self.wants(*it, Rules::NEWEST))) {
            let steps = 0..if self.kept.contains_key(&group) { ROUTES } else { 1 };
            let seats = steps.map(|step| route_after((ours, group), usual_seat(ours, group), step));
            for peer in seats.map(|seat| next_hop(me, group, seat)).chain(other) {
                cx.send(peer, Priority::Now, &PeerMessage::WantLocks(group));
            }
            self.ask_at = Some(now + gap.min(LONGEST_GAP));
        }
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.ask_at
    }

    /// Seals a request with an action that can only take. While the locks are unknown it is kept
    /// instead, or a member could have it sent plain by withholding them.
    pub fn seal(&mut self, outgoing: &Outgoing) -> Option<Input> {
        let Input::Request { request: signed, broker } = &outgoing.0 else {
            return Some(outgoing.0.clone());
        };
        let broker = *broker;
        if signed.request.class() != Class::Taker {
            return Some(outgoing.0.clone());
        }
        let group = signed.request.group;
        if let Some((known, sealer, _)) = &self.known[group.index()]
            && let Some(sealer) =
                sealer.get_or_init(|| Sealer::new(self.network, known.locks.clone(), &self.seed))
        {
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
