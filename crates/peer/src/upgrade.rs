//! A member's part in its group's upgrade: it exports the ledger that has ended, and gathers three
//! signatures on that (V3).

use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::wire::PeerMessage;
use harbourline_market::{Upgrade, UpgradePhase};
use harbourline_replica::Phase;
use harbourline_types::io::{DiskOp, Effect};
use harbourline_types::{
    AT_ONCE, Bytes, Digest, Export, Micros, Millis, QUORUM, Rules, SEATS, Seat, Signature,
    SignedExport, StoredCommit,
};
use serde::{Deserialize, Serialize};

/// How often a member sends its signature.
const AGAIN: Micros = 100_000;
/// How long it stays for the fourth member, which would otherwise have to fetch all the rows.
const LINGER: Micros = 500_000;

/// The result of the job that encodes the rows.
pub struct Exported(Export, Vec<Bytes>);

#[derive(Default)]
enum Progress {
    #[default]
    Idle,
    Encoding,
    Saving(Box<Export>),
    Signing(Box<Signing>),
}

struct Signing {
    export: Export,
    valid: [Option<Signature>; SEATS],
    says_at: Micros,
    /// Set once there are three signatures.
    leaves_at: Option<Micros>,
}

#[derive(Default)]
pub struct Upgrader {
    /// The time that its operator has staged.
    staged: Option<Millis>,
    /// The format that goes on from its export.
    next: Rules,
    progress: Progress,
    /// Each mate's latest signature, until it is checked.
    heard: [Option<Signature>; SEATS],
    /// The encoded [`SignedExport`] with which the group began this format, if the member has it.
    began_with: Option<Bytes>,
}

/// What an operator sees of an upgrade.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UpgradeStatus {
    /// The time that each seat has staged, as far as the group has ordered that. Zero is at once.
    pub staged: [Option<Millis>; SEATS],
    /// The time on which three agree.
    pub agreed: Option<Millis>,
    /// `trading`, `draining`, `closing` or `ended`.
    pub phase: String,
    /// The encoded [`SignedExport`] with which the group began this format, for a member that missed it.
    pub began_with: Vec<u8>,
}

impl Upgrader {
    pub fn new(began_with: Option<Bytes>) -> Upgrader {
        Upgrader { began_with, ..Upgrader::default() }
    }

    pub fn hear(&mut self, from: Seat, signature: Signature) {
        self.heard[from.index()] = Some(signature);
    }

    pub fn next_wake(&self) -> Option<Micros> {
        let Progress::Signing(signing) = &self.progress else { return None };
        Some(signing.says_at)
    }

    pub fn status(&self, upgrade: &Upgrade) -> UpgradeStatus {
        let phase = match upgrade.phase {
            UpgradePhase::Trading => "trading",
            UpgradePhase::Draining { .. } => "draining",
            UpgradePhase::Closing => "closing",
            UpgradePhase::Ended => "ended",
        };
        UpgradeStatus {
            staged: upgrade.staged,
            agreed: upgrade.agreed(),
            phase: phase.into(),
            began_with: self.began_with.as_deref().unwrap_or_default().to_vec(),
        }
    }
}

impl Peer {
    /// Has its export name a later format than the next (V3).
    pub fn export_for(&mut self, format: Rules) {
        self.upgrader.next = format;
    }

    /// Gives it the last `commits` before the upgrade that it has just had, newest first (D25).
    pub fn recall_ending(&mut self, commits: impl Iterator<Item = StoredCommit>) {
        self.duties.passed = harbourline_market::passed_bids(commits);
    }

    /// Sets the time at which this member's operator wants the next format, or withdraws it (V1).
    pub fn stage_upgrade(&mut self, time: Option<Millis>) {
        self.upgrader.staged = time;
        self.duties.look_again();
        self.news = crate::poll::News::Other;
    }

    /// The time that it gives the group. One that is held back might never reach the staged time (V6).
    pub(crate) fn time_to_upgrade(&self) -> Option<Millis> {
        let is_held_back = self.member.replica.is_time_held_back();
        self.upgrader.staged.map(|time| if is_held_back { AT_ONCE } else { time })
    }

    /// Whether it is writing rows, which would spare it fetching them.
    pub fn is_exporting(&self) -> bool {
        matches!(self.upgrader.progress, Progress::Encoding | Progress::Saving(_))
    }

    /// The group's signed export, once it is time to run the next program.
    pub fn signed_export(&self) -> Option<SignedExport> {
        let Progress::Signing(signing) = &self.upgrader.progress else { return None };
        signing.leaves_at.filter(|at| *at <= self.cx.now.monotonic)?;
        let signed = |seat: Seat| Some((seat, signing.valid[seat.index()]?));
        let signatures = Vec::from_iter(Seat::ALL.into_iter().filter_map(signed).take(QUORUM));
        Some(SignedExport {
            export: signing.export.clone(),
            signatures: signatures.try_into().ok()?,
        })
    }

    pub(crate) fn tend_upgrade(&mut self) {
        if self.upgrader.staged.is_some_and(|time| time <= self.cx.now.wall) {
            self.member.replica.let_time_be_held_back();
        }
        match self.upgrader.progress {
            Progress::Idle => self.export_if_ended(),
            Progress::Signing(_) => self.gather_signatures(),
            Progress::Encoding | Progress::Saving(_) => {}
        }
    }

    fn export_if_ended(&mut self) {
        let replica = &self.member.replica;
        let is_settled = !replica.is_executing()
            && replica.certified_height() == replica.height()
            && !matches!(replica.phase(), Phase::Replaying | Phase::Transferring);
        let ledger = is_settled.then(|| replica.machine());
        let Some(ledger) = ledger.filter(|it| it.upgrade().has_ended()) else { return };
        let export = Export {
            group: self.cx.group(),
            rules: self.upgrader.next.max(Rules(Rules::NEWEST.0 + 1)),
            lineage: replica.committee().lineage().to_vec(),
            height: replica.height(),
            previous: replica.certified_digest(),
            time: ledger.time(),
            rows: Digest::ZERO,
            mark: Export::WHOLE.into(),
        };
        tracing::info!(height = export.height, "the ledger has ended, and is being exported");
        let chunks = ledger.export();
        self.upgrader.progress = Progress::Encoding;
        self.cx.effects.push(Effect::Execute(Box::new(move || {
            let chunks = Vec::from_iter(chunks);
            let digests = Vec::from_iter(chunks.iter().map(|chunk| Digest::of(chunk)));
            Box::new(Exported(Export { rows: Export::digest_of(&digests), ..export }, chunks))
        })));
    }

    pub(crate) fn on_exported(&mut self, Exported(export, chunks): Exported) {
        self.cx.disk(DiskOp::SaveExport(chunks));
        self.upgrader.progress = Progress::Saving(Box::new(export));
    }

    /// It signs only now, so that two honest members have the rows of any export that three have signed.
    pub(crate) fn on_export_saved(&mut self) {
        let Progress::Saving(export) = std::mem::take(&mut self.upgrader.progress) else { return };
        let signature = self.duties.key.sign(&export.message(self.cx.genesis.id()));
        self.upgrader.hear(self.cx.id.seat(), signature);
        let signing =
            Signing { export: *export, valid: [None; SEATS], says_at: 0, leaves_at: None };
        self.upgrader.progress = Progress::Signing(Box::new(signing));
    }

    fn gather_signatures(&mut self) {
        let Upgrader { progress: Progress::Signing(signing), heard, .. } = &mut self.upgrader
        else {
            return;
        };
        let (now, committee) = (self.cx.now.monotonic, self.member.replica.committee());
        let message = signing.export.message(self.cx.genesis.id());
        for (seat, valid) in Seat::ALL.into_iter().zip(&mut signing.valid) {
            let signs =
                |it: &Signature| committee.key(seat).is_some_and(|k| k.verify(&message, it));
            *valid = valid.or_else(|| heard[seat.index()].take().filter(signs));
        }
        match signing.valid.iter().flatten().count() {
            SEATS => signing.leaves_at = Some(now),
            QUORUM => _ = signing.leaves_at.get_or_insert(now + LINGER),
            _ => {}
        }
        if now >= signing.says_at {
            signing.says_at = now + AGAIN;
            let own = signing.valid[self.cx.id.seat().index()];
            own.into_iter()
                .for_each(|it| self.cx.tell_group(Priority::Now, &PeerMessage::Export(it)));
        }
    }
}
