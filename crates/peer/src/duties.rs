//! What a member orders unasked, because its ledger waits for it: handovers of other groups to pin,
//! its answer to a roll call, its signature on a chosen replacement, and old headers (T1, T4, T5).
//! It also says to whom it would show the accounts, if the ledger has that otherwise (A4).

use crate::history::repair::Found;
use crate::peer::Peer;
use harbourline_replica::Urgency;
use harbourline_types::{
    ActionId, Approval, Disclosure, Height, Input, Kinship, Membership, Micros, Query, Read,
    SecretKey, Shortage, group_of,
};
use std::collections::BTreeMap;

/// How soon a member says again what its ledger still waits for. A ledger that has been at
/// work for as long is asked to pause between two commits.
const AGAIN: Micros = 1_000_000;
/// History keeps a request that passes for about so long, so there is nothing to gain sooner (K9).
const MAKE_ROOM_EVERY: Micros = 30_000_000;
/// A ledger that remembers more may hold a flood, so its checkpoint might not fit. Either it soon
/// forgets them, or its log grows and brings a checkpoint in the usual way.
const FEW_ACTIONS: u64 = 10_000;

pub struct Duties {
    pub key: SecretKey,
    pub disclosure: Disclosure,
    /// As [`Membership::Passed`].
    pub passed: Vec<ActionId>,
    /// The ledger's revision, this member's readiness and its group's lack of space when it last looked, and
    /// when that was.
    seen: Option<(u64, bool, Shortage)>,
    looked_at: Micros,
    /// While its group is short of space, when it next tries to make room.
    makes_room_at: Option<Micros>,
    again_at: Option<Micros>,
    pub awaits_ledger: bool,
    /// When it last looked up each height that the ledger asks about.
    searched: BTreeMap<Height, Micros>,
}

impl Duties {
    pub fn new(key: SecretKey, disclosure: Disclosure) -> Duties {
        Duties {
            key,
            disclosure,
            passed: Vec::new(),
            seen: None,
            looked_at: 0,
            makes_room_at: None,
            again_at: None,
            awaits_ledger: false,
            searched: BTreeMap::new(),
        }
    }

    /// The next turn looks at the ledger, whether or not that has changed.
    pub fn look_again(&mut self) {
        self.seen = None;
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.again_at.into_iter().chain(self.makes_room_at).min().filter(|_| !self.awaits_ledger)
    }
}

impl Peer {
    pub(crate) fn do_duties(&mut self) {
        let now = self.cx.now.monotonic;
        let shortage = self.shortage();
        self.make_room(shortage);
        let is_due = self.duties.again_at.is_some_and(|at| at <= now);
        let can_wait = !is_due && !self.shared.admission.lease_wait.has_any();
        if self.member.replica.is_executing() && can_wait && now < self.duties.looked_at + AGAIN {
            return;
        }
        self.duties.awaits_ledger = !self.member.replica.ask_for_machine();
        if self.duties.awaits_ledger {
            return;
        }
        self.duties.looked_at = now;
        let (replica, wait) = (&self.member.replica, &mut self.shared.admission.lease_wait);
        let (ledger, is_active) = (replica.machine(), replica.is_caught_up());
        wait.begins_at(ledger.members().unsure_from(&self.cx.genesis, replica.group_time()));
        let seen = Some((ledger.members().revision(), is_active, shortage));
        self.member.disk.note_shortage(ledger.members().shortage());
        drop(ledger);
        if std::mem::replace(&mut self.duties.seen, seen) == seen && !is_due {
            return;
        }
        self.learn_newcomers();
        self.learn_disclosure();
        let pinned = self.member.replica.machine().members().pinned().clone();
        for lineage in pinned.lineages() {
            if self.roster.kinship(lineage) != Kinship::Known {
                self.obey_lineage(lineage);
            }
        }
        let has_more = is_active && (self.order_duties() | self.search_headers());
        self.duties.again_at = has_more.then_some(now + AGAIN);
    }

    /// For tests of leaks. `None` while a large commit runs.
    pub fn ledger_bytes_but_candles(&self) -> Option<usize> {
        let replica = &self.member.replica;
        (!replica.is_executing()).then(|| replica.machine().bytes_but_candles())
    }

    fn shortage(&self) -> Shortage {
        self.member.disk.word(self.member.must_save_space(self.cx.now.monotonic))
    }

    /// History, the ledger and the log drop a flood only by later commits and checkpoints, and a group
    /// that refuses orders might make none (K6).
    fn make_room(&mut self, shortage: Shortage) {
        let now = self.cx.now.monotonic;
        if shortage == Shortage::None {
            self.duties.makes_room_at = None;
        } else if *self.duties.makes_room_at.get_or_insert(now + MAKE_ROOM_EVERY) <= now {
            self.duties.makes_room_at = Some(now + MAKE_ROOM_EVERY);
            let (group, time) = (self.cx.id.group(), self.member.replica.group_time());
            let id = ActionId::new(group, time, &self.duties.key.public(), now);
            let replica = &mut self.member.replica;
            if !replica.is_executing()
                && replica.machine().counts().remembered_actions <= FEW_ACTIONS
            {
                replica.ask_for_checkpoint();
            }
            self.order_own(Input::Read(Read { id, query: Query::Health }));
        }
    }

    /// As [`crate::Status::candidates_wait_ms`].
    pub(crate) fn candidates_wait_ms(&self, members: &harbourline_market::Members) -> Vec<u64> {
        let (genesis, now) = (&self.cx.genesis, self.member.replica.group_time());
        let ends = |candidate| members.gap_ends(genesis, self.cx.id.group(), candidate);
        let wait = |candidate| ends(candidate).saturating_sub(now).min(genesis.handover_gap());
        members.candidates().all.iter().map(wait).collect()
    }

    /// Returns whether there were any.
    fn order_duties(&mut self) -> bool {
        let (ledger, by) = (self.member.replica.machine(), self.cx.id.seat());
        let members = ledger.members();
        let unpinned = self.roster.lineages().filter(|lineage| {
            group_of(lineage) != Some(self.cx.id.group())
                && members.pinned().kinship(lineage) == Kinship::Later
        });
        let words = unpinned.map(|lineage| Membership::Lineage(lineage.to_vec()));
        let liar = self.member.replica.proven_liar();
        let present = liar.map_or(Membership::Present, Membership::PresentBesideLiar);
        let words = words.chain(members.calls_roll().then_some(present));
        let own = Some(&self.duties.disclosure).filter(|own| *own != members.disclosures().of(by));
        let words = words.chain(own.cloned().map(Membership::Disclosure));
        let must_save = self.shortage();
        let is_news = members.must_save_space[by.index()] != must_save;
        let words = words.chain(is_news.then_some(Membership::MustSaveSpace(must_save)));
        let (upgrade, staged) = (ledger.upgrade(), self.time_to_upgrade());
        let is_news = upgrade.is_trading() && upgrade.staged[by.index()] != staged;
        let words = words.chain(is_news.then_some(Membership::Upgrade(staged)));
        let passed =
            Some(&self.duties.passed).filter(|it| !it.is_empty() && !members.passed.has_heard(by));
        let words = words.chain(passed.cloned().map(Membership::Passed));
        let approval = members.to_approve(by).map(|replacement| {
            let signature = self.duties.key.sign(&replacement.message(self.cx.genesis.id()));
            Input::Approval(Approval { replacement: replacement.clone(), by, signature })
        });
        let inputs: Vec<_> = words.map(Input::Membership).chain(approval).collect();
        drop(ledger);
        let any = !inputs.is_empty();
        inputs.into_iter().for_each(|input| self.order_own(input));
        any
    }

    /// An input that finds the queue full is ordered again while the ledger waits for it.
    pub(crate) fn order_own(&mut self, input: Input) {
        if let Ok(input) = self.member.replica.verifier().verify(input) {
            _ = self.member.replica.submit(input, Urgency::Urgent, self.cx.now);
        }
    }

    /// Looks up the headers that the ledger asks about. Returns whether there are any.
    fn search_headers(&mut self) -> bool {
        let now = self.cx.now.monotonic;
        let heights: Vec<_> =
            self.member.replica.machine().members().to_vouch(self.cx.id.seat()).collect();
        self.duties.searched.retain(|height, _| heights.contains(height));
        for &height in &heights {
            let last = self.duties.searched.get(&height).copied();
            if !(1..=self.member.replica.certified_height()).contains(&height) {
                self.order_own(Input::Membership(Membership::Vouch { height, header: None }));
            } else if last.is_none_or(|at| at + AGAIN <= now) {
                self.duties.searched.insert(height, now);
                self.member.repair.look_up(height, &mut self.cx);
            }
        }
        !heights.is_empty()
    }

    /// Vouches for what its chronicle has. While that is being mended it denies nothing, since the
    /// group's answer would then be that it cannot tell.
    pub(crate) fn vouch_for_headers(&mut self) {
        for Found { height, header, is_mending } in std::mem::take(&mut self.member.repair.found) {
            if header.is_some() || !is_mending {
                self.order_own(Input::Membership(Membership::Vouch { height, header }));
            }
        }
    }
}
