//! Signs a taker's answer as soon as the maker group's steps arrive, without waiting for the commit
//! that orders them (N). That commit follows as ever, so a signature that fails to come costs only
//! time.

use super::ballots::{Ballots, Countersigned, Draft};
use crate::context::Context;
use crate::outbox::bundle::Source;
use crate::outbox::links::Priority;
use crate::routing::watches::Watches;
use crate::wire::PeerMessage;
use harbourline_commit::{Countersigner, Remembered};
use harbourline_market::Exchange;
use harbourline_replica::{Phase, Replica, Urgency};
use harbourline_types::{
    COUNTERSIGNERS, Digest, Extract, Input, Micros, PeerId, Seat, SecretKey, Signature, Verified,
    codec,
};
use std::collections::VecDeque;
use std::sync::Arc;

/// Marks the syncs that countersignatures wait for. The replica's own tokens stay far below it.
pub const SYNC_TOKENS: u64 = 1 << 63;
/// How long a report has to be ordered before it is made again.
const REPORT_AGAIN: Micros = 250_000;
/// Extracts that may wait for the ledger, and batches for the disk. Any more are not countersigned.
const MAX_WAITING: usize = 256;
/// How often steps that are of no more use are dropped.
const FORGET_EVERY: Micros = 500_000;

pub struct Countersigning {
    signer: Countersigner,
    key: SecretKey,
    /// A name for its memory that no run has used, until the disk gives cause to take it (N4).
    spare_name: Option<u64>,
    is_willing: bool,
    /// Whether its group guards the fills that open now, as far as it last saw.
    is_on: bool,
    journal: Journal,
    arrived: Vec<Verified<Extract>>,
    /// What it will sign once each sync is done.
    unsynced: VecDeque<(u64, Vec<Draft>)>,
    syncs: u64,
    ballots: Ballots,
    /// When it last saw the ledger, and when it may next report and forget.
    looked_at: Micros,
    next_report: Option<Micros>,
    next_forgetting: Micros,
}

/// How much of the signer's memory the log's newest segment holds. Older ones may be pruned.
#[derive(Clone, Copy, PartialEq)]
enum Journal {
    /// It has never had anything to remember.
    Unused,
    Lacking,
    Whole,
}

impl Countersigning {
    /// `secret` must differ from run to run.
    pub fn new(me: PeerId, key: SecretKey, secret: Digest) -> Countersigning {
        let names = Digest::of(&secret.0).0;
        let name = |at: usize| u64::from_le_bytes(std::array::from_fn(|byte| names[at + byte]));
        Countersigning {
            signer: Countersigner::new(me.group(), me.seat(), name(0)),
            key,
            spare_name: Some(name(8)),
            is_willing: false,
            is_on: false,
            journal: Journal::Unused,
            arrived: Vec::new(),
            unsynced: VecDeque::new(),
            syncs: SYNC_TOKENS,
            ballots: Ballots::default(),
            looked_at: 0,
            next_report: None,
            next_forgetting: 0,
        }
    }

    /// Countersigning pays where a commit is dear: in a group that is spread over distant sites (N1).
    pub fn set_distance(&mut self, cx: &Context, distance: Micros) {
        let far = cx.tuning.links.far_us;
        self.is_willing = distance > if self.is_willing { far / 2 } else { far };
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// Takes a note that the log held when this run started.
    pub fn recall(&mut self, note: &[u8]) {
        if let Ok(remembered) = codec::decode(note) {
            self.signer.recall(remembered);
            self.journal = Journal::Lacking;
        }
    }

    pub fn segment_started(&mut self) {
        if self.journal == Journal::Whole {
            self.journal = Journal::Lacking;
        }
    }

    /// Takes steps that came from this member's counterpart. One of any three signers is honest and
    /// has an honest counterpart, so a note that is left out cannot go unseen (N2).
    pub fn steps_arrived(&mut self, steps: Verified<Extract>) {
        if self.is_on && self.arrived.len() < MAX_WAITING {
            self.arrived.push(steps);
        }
    }

    pub fn signatures_arrived(&mut self, cx: &Context, from: Seat, all: Vec<(u64, Signature)>) {
        for (fill, signature) in all.into_iter().filter(|_| self.is_on) {
            self.ballots.add(cx.now.monotonic, fill, from, signature);
        }
    }

    /// Signs what was waiting for this sync.
    pub fn synced(&mut self, cx: &mut Context, token: u64) {
        let (now, me, mut signatures) = (cx.now.monotonic, cx.id.seat(), Vec::new());
        while let Some((_, drafts)) = self.unsynced.pop_front_if(|(sync, _)| *sync <= token) {
            for draft in drafts {
                let signature = self.key.sign(&draft.header.message(cx.genesis.id()));
                signatures.push((draft.fill, signature));
                self.ballots.open(now, draft, me, signature);
            }
        }
        cx.counters.countersigned += signatures.len() as u64;
        let message = PeerMessage::Countersignatures(signatures);
        for seat in Seat::ALL.into_iter().take(COUNTERSIGNERS).filter(|seat| *seat != me) {
            cx.send(PeerId::new(cx.group(), seat), Priority::Now, &message);
        }
    }

    /// Does what is due, and gives the answers that are complete and that someone waits for here.
    pub fn tend(
        &mut self,
        cx: &Context,
        replica: &mut Replica<Exchange>,
        watches: &Watches,
    ) -> Vec<Countersigned> {
        let now = cx.now.monotonic;
        if cx.id.seat().index() >= COUNTERSIGNERS || replica.phase() == Phase::Replaying {
            return Vec::new();
        }
        if replica.is_in_doubt()
            && let Some(name) = self.spare_name.take()
        {
            self.signer.doubt(name);
            self.segment_started();
        }
        if self.journal == Journal::Lacking {
            self.rewrite(replica);
        }
        // A ledger that is never idle is waited for, or overdue fills would never be given up.
        let is_idle = !replica.is_executing();
        self.next_report.take_if(|at| *at <= now);
        if replica.is_caught_up() && (is_idle || now >= self.looked_at + REPORT_AGAIN) {
            self.looked_at = now;
            if is_idle {
                self.hold_arrivals(replica);
            }
            self.report(cx, replica);
        }
        self.ballots.take_complete(cx, replica.committee(), watches)
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.next_report
    }

    fn rewrite(&mut self, replica: &mut Replica<Exchange>) {
        self.signer.everything().iter().for_each(|note| replica.append_note(&codec::encode(note)));
        self.journal = Journal::Whole;
    }

    /// Anything appended is on disk before this member's next block is.
    fn remember(&mut self, replica: &mut Replica<Exchange>, note: &Remembered) {
        match self.journal {
            Journal::Whole => replica.append_note(&codec::encode(note)),
            Journal::Unused | Journal::Lacking => self.rewrite(replica),
        }
    }

    /// Drafts the answers that the steps lead to, and puts those steps on disk (N2).
    fn hold_arrivals(&mut self, replica: &mut Replica<Exchange>) {
        let mut batch = Vec::new();
        for steps in std::mem::take(&mut self.arrived).into_iter().map(Verified::into_inner) {
            let drafts = self.drafts(replica, &steps);
            if !drafts.is_empty() && self.unsynced.len() < MAX_WAITING {
                let note = self.signer.hold(Arc::new(steps));
                self.remember(replica, &note);
                batch.extend(drafts);
            }
        }
        if !batch.is_empty() {
            self.syncs += 1;
            replica.sync_notes(self.syncs);
            self.unsynced.push_back((self.syncs, batch));
        }
    }

    fn drafts(&self, replica: &Replica<Exchange>, steps: &Extract) -> Vec<Draft> {
        let (ledger, epoch) = (replica.machine(), replica.committee().epoch());
        if !ledger.believes(steps) {
            return Vec::new();
        }
        let (foreseen, source) =
            (self.signer.foresee(ledger.engine().view(), steps), Source::part(steps.clone()));
        let draft = |it| Some(Draft::new((it, epoch), ledger.forecast(it)?, source.clone()));
        foreseen.iter().filter_map(draft).collect()
    }

    /// Says whether it will countersign, and shows or renounces the overdue fills (N1, N3).
    fn report(&mut self, cx: &Context, replica: &mut Replica<Exchange>) {
        let (now, ledger) = (cx.now.monotonic, replica.machine());
        let view = ledger.engine().view();
        self.is_on = view.is_countersigning();
        if now >= self.next_forgetting {
            self.next_forgetting = now + FORGET_EVERY;
            self.signer.forget(view);
        }
        let is_due = self.next_report.is_none();
        let report = is_due.then(|| self.signer.report(view, self.is_willing)).flatten();
        drop(ledger);
        let Some(report) = report else { return };
        self.next_report = Some(now + REPORT_AGAIN);
        self.remember(replica, &self.signer.memory());
        if let Ok(input) = replica.verifier().verify(Input::Signer(report.into())) {
            // One that finds the queue full is made again.
            let _ = replica.submit(input, Urgency::Foremost, cx.now);
        }
    }
}
