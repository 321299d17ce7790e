//! From the first certified word on an action to its outcome.

use super::barring::Unbarred;
use super::jobs::{Purpose, Subject, Work};
use super::receive::AtHand;
use super::{Access, Core, Reader};
use crate::{Answer, Event, Evidence, Options, Outcome, Proven, Signed, fetches};
use harbourline_types::{
    ActionId, Fate, Micros, PeerId, Reason, Record, RecordRef, SignedRequest, countersigned_fill,
};
use std::sync::Arc;

/// Appeals start on whole half seconds (P1).
const APPEAL_STEP: Micros = 500_000;

/// A record whose references are being fetched.
pub struct Gathering {
    pub root: RecordRef,
    pub evidence: Evidence,
    pub fetching: usize,
}

impl Gathering {
    pub fn new(root: RecordRef) -> Gathering {
        Gathering { root, evidence: Evidence::default(), fetching: 0 }
    }

    /// Takes the result of one of its fetches.
    pub fn fetched(&mut self, found: impl IntoIterator<Item = Arc<Proven>>) {
        found.into_iter().for_each(|proven| self.evidence.add(proven));
        self.fetching -= 1;
    }
}

enum Stage {
    Unsigned,
    /// This job is after its answer.
    Asking(u64),
    Gathering(Box<Gathering>),
    /// The ledger has forgotten it, so the owner's history is being searched. The number tells this
    /// wait from an earlier one for the same id.
    Searching(u64),
    /// On its way to another stage, or to its outcome. No action stays here.
    Between,
}

/// An action that awaits its outcome.
pub struct Pending {
    pub tag: u64,
    /// Its id was drawn here, so nobody has sent it before.
    pub is_new: bool,
    /// Its group has said that its fill is in doubt.
    pub is_in_doubt: bool,
    /// It is this client's own bar on that order, so it has no event.
    pub bars: Option<ActionId>,
    /// Why this client's bar on it has not ended it.
    pub unbarred: Option<Unbarred>,
    request: Option<(Arc<SignedRequest>, usize)>,
    pub reader: Option<Reader>,
    /// The token under which it waits for room, or once did.
    pub wish: Option<u64>,
    stage: Stage,
    /// Fills of the order that came before its answer.
    pub early_fills: Vec<(RecordRef, Arc<Proven>)>,
}

impl Pending {
    pub fn new(options: Options, is_new: bool) -> Pending {
        Pending {
            tag: options.tag,
            is_new,
            is_in_doubt: false,
            bars: None,
            unbarred: None,
            request: None,
            reader: None,
            wish: None,
            stage: Stage::Unsigned,
            early_fills: Vec::new(),
        }
    }

    pub fn sent_in(&mut self, job: u64, signed: Arc<SignedRequest>, position: usize) {
        (self.stage, self.request) = (Stage::Asking(job), Some((signed, position)));
    }

    /// What was signed for it, once that is so.
    pub fn signed(&self) -> Option<Signed> {
        self.request.as_ref().map(|(signed, at)| Signed::at(&signed.request, *at))
    }

    pub fn search(&self) -> Option<u64> {
        if let Stage::Searching(wait) = self.stage { Some(wait) } else { None }
    }

    pub fn job(&self) -> Option<u64> {
        if let Stage::Asking(job) = self.stage { Some(job) } else { None }
    }
}

impl Core {
    pub(super) fn finish(&mut self, id: ActionId, outcome: Outcome) {
        let Some(pending) = self.actions.remove(&id) else { return };
        match pending.bars {
            Some(order) => self.bar_ended(order, outcome),
            None => {
                let (tag, outcome) = (pending.tag, pending.in_view_of_bar(outcome));
                self.events.push(Event::Outcome { id, tag, outcome });
            }
        }
    }

    pub(super) fn tell_overloaded(&mut self, id: ActionId, reason: Reason) {
        let tag = self.actions.get(&id).filter(|it| it.bars.is_none()).map(|pending| pending.tag);
        self.events.extend(tag.map(|tag| Event::Overloaded { id, tag, reason }));
    }

    /// Gives up on an action. No event follows, though it may still run.
    pub fn abandon(&mut self, id: ActionId) {
        let is_unsigned =
            self.actions.get(&id).is_some_and(|it| matches!(it.stage, Stage::Unsigned));
        self.sign(if is_unsigned { Micros::MAX } else { self.now.monotonic });
        self.withdraw(id);
        let Some(pending) = self.actions.remove(&id) else { return };
        match pending.stage {
            Stage::Asking(number) if self.close_in_job(number, id, false) => {
                self.jobs.remove(number);
            }
            Stage::Gathering(_) => self.jobs.remove_fetches(Purpose::Answer(id)),
            Stage::Searching(_) => self.end_idle_searches(),
            _ => {}
        }
    }

    /// Moves `id` to a search by its present reader, since the last one may have been refused.
    pub(super) fn search_anew(&mut self, id: ActionId) {
        let Some(Pending { stage, request: Some((signed, _)), .. }) = self.actions.get_mut(&id)
        else {
            return;
        };
        let (owner, wait) = (signed.request.owner, self.jobs.take_number());
        *stage = Stage::Searching(wait);
        self.end_idle_searches();
        self.search_for(owner, (id, wait));
    }

    /// Returns whether `id` was the job's last open action.
    pub(super) fn close_in_job(&mut self, number: u64, id: ActionId, was_claim: bool) -> bool {
        let work = self.jobs.table.get_mut(&number).map(|job| &mut job.work);
        let Some(Work::Request { open, claimed, .. }) = work else { return false };
        open.retain(|other| *other != id);
        *claimed |= was_claim;
        open.is_empty()
    }

    /// Moves an action on to `stage`, so that its request need not be sent again for it.
    fn advance(&mut self, peer: PeerId, id: ActionId, stage: Stage, was_claim: bool) {
        let Some(pending) = self.actions.get_mut(&id) else { return };
        if let Stage::Asking(number) = std::mem::replace(&mut pending.stage, stage)
            && self.close_in_job(number, id, was_claim)
        {
            self.answered(number, peer, Subject::Action(id));
        }
    }

    pub(super) fn learn_fate(
        &mut self,
        peer: PeerId,
        id: ActionId,
        (fate, proven): (&Fate, &Arc<Proven>),
        at_hand: &AtHand,
    ) {
        let Some(pending) = self.actions.get(&id) else { return };
        let Some(number) = pending.job() else { return };
        let owner = pending.request.as_ref().map(|(signed, _)| signed.request.owner);
        match fate {
            Fate::Answered { answer, .. } => self.learn_answer(peer, id, *answer, at_hand),
            Fate::Never => {
                let hint = self.jobs.table.get(&number).and_then(|job| {
                    let said = job.attempts.iter().rev().find_map(|it| it.excuse?.reason());
                    job.turned_away.or(said)
                });
                self.advance(peer, id, Stage::Between, false);
                let proof = proven.clone();
                self.finish(id, Outcome::NeverRan { proof, hint, is_only_try: false });
            }
            Fate::Forgotten => {
                let Some(owner) = owner else { return };
                self.advance(peer, id, Stage::Searching(number), false);
                self.search_for(owner, (id, number));
            }
            // We think the group's time is later than it is.
            Fate::NotYet => self.sync_clock(id.group),
            Fate::Pending { in_doubt } => {
                // Its group has just been reached, so its appeal may be about to end.
                if *in_doubt && !pending.is_in_doubt {
                    self.jobs.hasten(number, self.now.monotonic + APPEAL_STEP);
                }
                self.actions.entry(id).and_modify(|pending| pending.is_in_doubt = *in_doubt);
            }
        }
    }

    /// Whether `id` is under way, and may end as [`Outcome::OfferGone`].
    pub(crate) fn is_refusable(&self, id: &ActionId) -> bool {
        let job = self.actions.get(id).and_then(|pending| self.jobs.table.get(&pending.job()?));
        job.is_some_and(|job| matches!(job.work, Work::Request { refusable: true, .. }))
    }

    /// Ends a claim if it is proved that it cannot fill. That took no commit, so it says nothing
    /// of the usual wait or of how well the broker serves.
    pub(super) fn learn_gone(&mut self, peer: PeerId, id: ActionId) -> bool {
        self.jobs.debts.remove(&(peer, Subject::Action(id)));
        let Some(pending) = self.actions.get(&id) else { return false };
        let (Some(number), Some((signed, position))) = (pending.job(), &pending.request) else {
            return false;
        };
        let proof = self.gone.doom(&signed.request.actions[*position].1, id.admit_by);
        let Some(proof) = proof.filter(|_| self.is_refusable(&id)) else { return false };
        if self.close_in_job(number, id, false) {
            self.jobs.remove(number);
        }
        self.finish(id, Outcome::OfferGone(proof));
        true
    }

    /// The record `at` is the answer to `id`. It may not be at hand.
    pub(super) fn learn_answer(
        &mut self,
        peer: PeerId,
        id: ActionId,
        at: RecordRef,
        at_hand: &AtHand,
    ) {
        let Some(pending) = self.actions.get(&id) else { return };
        if matches!(pending.stage, Stage::Gathering(_) | Stage::Unsigned) {
            return;
        }
        // A broker may have kept a countersigned answer, which has no place in history.
        if countersigned_fill(at.height).is_some() {
            return;
        }
        let mut was_claim = false;
        if let Some(proven) = at_hand.get(at) {
            was_claim = matches!(proven.get(at), Some(Record::Completed(_)));
            let job =
                pending.job().filter(|_| pending.is_new).and_then(|n| self.jobs.table.get(&n));
            if let Some(job) = job.filter(|_| at.group == id.group) {
                self.clocks[id.group.index()].answered(
                    proven.header().time,
                    job.first_sent,
                    self.now,
                );
            }
        }
        self.advance(peer, id, Stage::Between, was_claim);
        self.gather_answer(peer, id, Gathering::new(at), at_hand);
    }

    /// Returns whether `gathering` is complete. If not, fetches what it lacks.
    pub(super) fn gather(
        &mut self,
        gathering: &mut Gathering,
        (peer, purpose): (PeerId, Purpose),
        at_hand: &AtHand,
    ) -> bool {
        if gathering.fetching == 0 {
            let missing =
                gathering.evidence.gather(gathering.root, &mut self.verifier, |at| at_hand.get(at));
            let via = self.pool.get(peer).filter(|broker| broker.chosen).map(|_| peer);
            for fetch in fetches(&missing) {
                let records = gathering.evidence.citing(&fetch);
                let ticket = self.jobs.add(fetch.group, Work::Fetch(fetch, purpose), via);
                self.show(ticket, &Access { records, ..self.access_for(purpose) });
                gathering.fetching += 1;
            }
        }
        gathering.fetching == 0
    }

    /// A signed request opens its own answer.
    pub(super) fn access_for(&self, purpose: Purpose) -> Access {
        let Purpose::Answer(id) = purpose else { return Access::default() };
        let sent = self.actions.get(&id).and_then(|pending| pending.request.as_ref());
        Access { request: sent.map(|(signed, _)| signed.clone()), ..Access::default() }
    }

    pub(super) fn back_answer(
        &mut self,
        peer: PeerId,
        id: ActionId,
        fetched: Option<Arc<Proven>>,
        at_hand: &AtHand,
    ) {
        let Some(pending) = self.actions.get_mut(&id) else { return };
        match std::mem::replace(&mut pending.stage, Stage::Between) {
            Stage::Gathering(mut gathering) => {
                fetched.into_iter().for_each(|proven| gathering.fetched([proven]));
                self.gather_answer(peer, id, *gathering, at_hand);
            }
            other => pending.stage = other,
        }
    }

    fn gather_answer(
        &mut self,
        peer: PeerId,
        id: ActionId,
        mut gathering: Gathering,
        at_hand: &AtHand,
    ) {
        let is_complete = self.gather(&mut gathering, (peer, Purpose::Answer(id)), at_hand);
        let Some(pending) = self.actions.get_mut(&id) else { return };
        if !is_complete {
            pending.stage = Stage::Gathering(Box::new(gathering));
            return;
        }
        let (tag, early_fills) = (pending.tag, std::mem::take(&mut pending.early_fills));
        let request = pending.request.take();
        let sent = (id, request.as_ref().map(|(signed, at)| Signed::at(&signed.request, *at)));
        let answer = Answer::assemble(&self.genesis, sent, gathering.root, gathering.evidence);
        let Ok(answer) = answer else { return self.finish(id, Outcome::Conflict) };
        if let Some((signed, position)) = &request {
            let (owner, action) = (&signed.request.owner, &signed.request.actions[*position].1);
            self.resting.watch(self.now.monotonic, &answer, (owner, action), tag);
            if answer.refusal() == Some(Reason::OfferGone) {
                self.note_stale(action);
            }
        }
        self.finish(id, Outcome::Answered(Box::new(answer)));
        for (at, proven) in early_fills {
            if let Some(Record::Filled(filled)) = proven.get(at) {
                self.note_fill(peer, at, filled, &proven, at_hand);
            }
        }
    }
}
