//! Who speaks for this group and for the others.

mod disclosure;
mod election;
mod gap;
mod inquiries;
mod lease;
mod passed;
mod rows;
mod succession;
mod tidings;

pub use passed::{Passed, passed_bids};

use crate::context::Context;
pub use disclosure::Disclosures;
use election::Election;
use gap::Gap;
use harbourline_types::{
    Approval, Candidate, Candidates, Digest, Extract, Genesis, GroupId, Handover, Height, Kinship,
    Membership, Millis, Output, Reading, Replacement, Roster, SEATS, Seat, Shortage, SignedHeader,
    Warrant, codec, group_of, lineage_digest,
};
use inquiries::Inquiries;
use lease::Lease;
use serde::{Deserialize, Serialize};
use succession::Succession;
use tidings::Tidings;

/// Signatures that one member's inputs can make a commit check. Any more have no effect.
const CHECKS_PER_COMMIT: u8 = 8;
/// A reading of handovers ends with the lineage that passes this size.
const READING_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Members {
    pub(crate) succession: Succession,
    election: Election,
    gap: Gap,
    /// The other groups' handovers.
    pinned: Roster,
    lease: Lease,
    pub(crate) inquiries: Inquiries,
    revision: u64,
    disclosures: Disclosures,
    /// Each member's last word on whether the group must. An upgrade carries none, since each gives it again.
    pub must_save_space: [Shortage; SEATS],
    pub passed: Passed,
    /// Of the last handover, once they are sent.
    tidings: Option<Tidings>,
    /// Whether they are unheard, and bar any choice.
    awaits_others: bool,
    #[serde(skip)]
    checks: [u8; SEATS],
    #[serde(skip)]
    forgers: [bool; SEATS],
}

impl Members {
    /// Changes whenever a member may have something new to do.
    pub fn revision(&self) -> u64 {
        self.revision + self.inquiries.opened()
    }

    pub fn pinned(&self) -> &Roster {
        &self.pinned
    }

    pub fn disclosures(&self) -> &Disclosures {
        &self.disclosures
    }

    /// One member's word is not enough, or a liar could stop all bids. Once the group is short, it
    /// cannot do without any more of them, so one full disk is grave.
    pub fn shortage(&self) -> Shortage {
        match self.must_save_space.iter().filter(|word| **word != Shortage::None).count() {
            0 | 1 => Shortage::None,
            _ => self.must_save_space.into_iter().max().unwrap_or_default(),
        }
    }

    pub fn candidates(&self) -> Candidates {
        self.election.candidates()
    }

    /// Whether some candidate cannot be chosen, since too few other groups are known to have pinned
    /// the last handover (T5).
    pub fn awaits_others(&self, genesis: &Genesis, group: GroupId) -> bool {
        let is_second = |candidate: &_| self.gap_ends(genesis, group, candidate) == Millis::MAX;
        self.awaits_others || self.candidates().all.iter().any(is_second)
    }

    /// The group time before which `candidate` is not chosen, once the others have pinned the last
    /// handover (T5).
    pub fn gap_ends(&self, genesis: &Genesis, group: GroupId, candidate: &Candidate) -> Millis {
        let (lineage, Candidate { seat, member, .. }) =
            (self.succession.lineage(), candidate.clone());
        let next = Replacement { group, epoch: lineage.len() as u32 + 1, seat, member };
        self.gap.ends_for(genesis, lineage, &next)
    }

    /// The group time from which new orders should wait for the lease, if the last commit was at `now` (T8).
    pub fn unsure_from(&self, genesis: &Genesis, now: Millis) -> Option<Millis> {
        self.lease.unsure_from(genesis, now)
    }

    /// Whether members should say that they are present.
    pub fn calls_roll(&self) -> bool {
        self.election.calls_roll()
    }

    /// The one replacement that members may sign in this epoch, if `seat` has yet to.
    pub fn to_approve(&self, seat: Seat) -> Option<&Replacement> {
        self.election.chosen().filter(|chosen| !self.succession.has(seat, chosen))
    }

    /// The heights whose headers `seat` has yet to vouch for.
    pub fn to_vouch(&self, seat: Seat) -> impl Iterator<Item = Height> {
        self.inquiries.awaiting(seat)
    }

    /// Whether another group's present members stand behind a stream's `extract` (T2), as far as this
    /// ledger can be sure of those (T8). What it says of pins is heard first.
    pub(crate) fn believes(
        &mut self,
        cx: &mut Context,
        (author, extract): (Seat, &Extract),
        out: &mut Output,
    ) -> bool {
        if !self.is_genuine(cx, author, extract)
            || self.pinned.warrant(&cx.genesis, &extract.header) != Warrant::Present
        {
            return false;
        }
        self.lease.hear((&cx.genesis, cx.group, &self.pinned), extract, &mut cx.engine, out);
        self.lease.holds((&cx.genesis, cx.group), extract.header.header.group, out.time())
    }

    /// A newcomer's signatures come unchecked (L6). A member that has ordered a forgery has no more
    /// checked in this commit.
    fn is_genuine(&mut self, cx: &mut Context, author: Seat, extract: &Extract) -> bool {
        let (group, has_forged) = (extract.header.header.group, &mut self.forgers[author.index()]);
        if cx.genesis.newcomer(group).is_none() {
            return cx.genesis.is_founder(group);
        }
        *has_forged = *has_forged || !cx.engine.verifier().all_valid([&extract.header]);
        !*has_forged
    }

    pub(crate) fn take_lineage(&mut self, cx: &mut Context, author: Seat, lineage: &[Handover]) {
        let Some(group) = group_of(lineage) else { return };
        if cx.genesis.is_founder(group)
            || self.may_check(author) && cx.engine.verifier().committee(group, lineage).is_some()
        {
            self.pin(cx.group, lineage);
        }
    }

    pub(crate) fn note_newcomer(&mut self) {
        self.revision += 1;
        self.lease.hurry();
    }

    /// Pins the handovers of a header that is believed, before anything under it is acknowledged.
    pub(crate) fn follow(&mut self, cx: &Context, header: &SignedHeader) {
        let is_news = header.header.epoch > self.pinned.epoch(header.header.group);
        if is_news {
            self.pin(cx.group, &header.lineage);
        }
    }

    fn pin(&mut self, ours: GroupId, lineage: &[Handover]) {
        if group_of(lineage) != Some(ours) && self.pinned.kinship(lineage) == Kinship::Later {
            self.pinned.set(lineage);
            self.revision += 1;
        }
    }

    /// Starts a commit: gives the engine the pins (P7), and tells the others of a new epoch (T5).
    pub(crate) fn begin_commit(&mut self, cx: &mut Context, out: &mut Output) {
        let own = self.succession.lineage();
        self.pinned.lineages().chain([own]).for_each(|lineage| cx.engine.pin(lineage));
        if !own.is_empty() {
            let send = || Tidings::send(&mut cx.engine, cx.group, out);
            self.tidings.get_or_insert_with(send);
        }
        self.note_pins(cx, out.time());
        self.lease.tend(&cx.genesis, cx.group, &mut cx.engine, out);
    }

    fn note_pins(&mut self, cx: &Context, now: Millis) {
        let Some(tidings) = &self.tidings else { return };
        let are_heard = tidings.are_heard(&cx.genesis, &cx.engine);
        if are_heard {
            self.gap.heard(now);
        }
        self.awaits_others =
            !are_heard && self.calls_roll() && !tidings.may_be_overtaken(&cx.engine, now);
    }

    /// The pinned lineages that are not among those `known`.
    pub(crate) fn read_handovers(&self, known: &[Digest]) -> Reading {
        let mut bytes = 0;
        let fits = |lineage: &&[Handover]| {
            let before = bytes;
            bytes += codec::encode(lineage).len();
            before < READING_BYTES
        };
        let news = self.pinned.lineages().filter(|each| !known.contains(&lineage_digest(each)));
        Reading::Handovers(news.take_while(fits).map(<[_]>::to_vec).collect())
    }

    pub(crate) fn may_check(&mut self, author: Seat) -> bool {
        let checks = &mut self.checks[author.index()];
        *checks = checks.saturating_add(1);
        *checks <= CHECKS_PER_COMMIT
    }

    pub(crate) fn take(
        &mut self,
        cx: &mut Context,
        (author, input): (Seat, &Membership),
        out: &mut Output,
    ) {
        let (genesis, group) = (&*cx.genesis, cx.group);
        match input {
            Membership::Consent(signed) => {
                if self.election.is_next(&signed.consent) && self.may_check(author) {
                    let committee = self.succession.committee(genesis, group);
                    if signed.is_by(genesis.id(), committee) {
                        self.election.consent(committee, &signed.consent, out.time());
                        self.revision += 1;
                    }
                }
            }
            Membership::Present => self.attend(cx, (author, None), out.time()),
            Membership::PresentBesideLiar(liar) => {
                self.attend(cx, (author, Some(*liar)), out.time())
            }
            Membership::Disclosure(word) => {
                self.revision += u64::from(self.disclosures.set(author, word));
            }
            Membership::MustSaveSpace(word) => {
                let last = std::mem::replace(&mut self.must_save_space[author.index()], *word);
                self.revision += u64::from(last != *word);
            }
            Membership::Lineage(_)
            | Membership::Upgrade(_)
            | Membership::Motion(_)
            | Membership::Passed(_) => {}
            Membership::Vouch { height, header } => {
                if let Some(found) = self.inquiries.vouch(*height, (author, *header), out) {
                    cx.citations.recall(*height, found.into());
                }
            }
        }
    }

    /// Takes an answer to the roll call, which may lead to a choice.
    fn attend(&mut self, cx: &mut Context, answer: (Seat, Option<Seat>), now: Millis) {
        let (genesis, gap) = (&*cx.genesis, &self.gap);
        let committee = self.succession.committee(genesis, cx.group);
        let unheard = self.tidings.as_ref().filter(|it| !it.are_heard(genesis, &cx.engine));
        let is_due = |next: &_| {
            let outdates = |time| gap.outdates((genesis, committee.lineage()), next, time);
            gap.ends_for(genesis, committee.lineage(), next) <= now
                && !cx.engine.oldest_witnessed_opening().is_some_and(outdates)
                && unheard.is_none_or(|it| it.may_be_overtaken(&cx.engine, now))
        };
        if self.election.attend(committee, answer, now, is_due) {
            self.revision += 1;
            unheard.inspect(|it| it.overtake(&mut cx.engine));
        }
    }

    pub(crate) fn approve(
        &mut self,
        (genesis, group): (&Genesis, GroupId),
        (author, approval): (Seat, &Approval),
    ) {
        let is_due = self.to_approve(approval.by) == Some(&approval.replacement);
        if is_due && self.may_check(author) {
            self.succession.approve(genesis, group, approval);
        }
    }

    /// Ends the commit, with the handover that it decided if there is one.
    pub(crate) fn conclude(&mut self, cx: &Context, out: &mut Output) {
        self.note_pins(cx, out.time());
        (self.checks, self.forgers) = Default::default();
        self.inquiries.expire(out);
        let is_move = self.succession.has_decided_a_move(&cx.genesis, cx.group);
        if let Some(replacement) = self.succession.conclude(out) {
            self.disclosures.set(replacement.seat, &Default::default());
            self.election.begin_epoch(replacement, is_move);
            self.gap.handed_over(&cx.genesis, self.succession.lineage());
            self.tidings = None;
            self.revision += 1;
        }
    }

    pub(crate) fn next_timer(&self) -> Option<Millis> {
        self.inquiries.next_timer()
    }

    pub(crate) fn lease_timer(&self) -> Option<Millis> {
        self.lease.next_timer()
    }
}
