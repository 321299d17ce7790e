//! One member's part in countersigning: what it may sign, and what it must remember (N2-N4).
//!
//! This is not part of the ledger. It reads a ledger that may lag, and says what to put on disk.

use crate::{
    fill::Fill,
    guard::Signer,
    limits::{SHOWN_BYTES, weight},
    protocol::Protocol,
    world::Origin,
};
use harbourline_types::{
    Extract, FillId, Genesis, GroupId, Message, Millis, Note, Reason, Record, RecordRef, Seat,
    SignerReport, Step, Terms,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// A group's fills, as of some commit that is decided.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub(crate) genesis: &'a Genesis,
    pub(crate) me: GroupId,
    pub(crate) protocol: &'a Protocol,
}

impl View<'_> {
    /// Whether members may countersign the fills that open now.
    pub fn is_countersigning(&self) -> bool {
        self.protocol.signers.are_willing()
    }

    fn guarded(&self, sequence: u64) -> Option<&Fill> {
        let fill = self.protocol.fill(FillId { home: self.me, sequence });
        fill.filter(|fill| fill.guard().is_some())
    }
}

/// How a fill is bound to end in its home, once three members hold the steps that show it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Foreseen {
    pub fill: FillId,
    pub opened_at: Millis,
    /// Its terms, and the maker group's Ready for them.
    pub outcome: Result<(Terms, RecordRef), Reason>,
    /// What the maker group has said besides, which is all that it will.
    pub notes: Vec<Note>,
}

/// What a member puts on its disk. It is read back in the order written.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Remembered {
    Steps(Arc<Extract>),
    /// All the steps that it holds under this memory come before.
    Memory {
        name: u64,
        renounced_through: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Countersigner {
    group: GroupId,
    seat: Seat,
    memory: u64,
    /// It signs for no fill up to this one.
    renounced_through: u64,
    /// By fill, the steps on which it may have signed.
    held: BTreeMap<u64, Arc<Extract>>,
}

/// The messages in `extract` to `home` about its fills, each with the fill's number.
pub(crate) fn steps_for(
    home: GroupId,
    extract: &Extract,
) -> impl Iterator<Item = (u64, RecordRef, Message)> {
    extract.decoded().filter_map(move |(at, record)| {
        let Record::Sent(envelope) = record else { return None };
        let (Message::Fill(fill, _) | Message::Note(fill, _)) = envelope.message else {
            return None;
        };
        (envelope.to == home && fill.home == home).then_some((fill.sequence, at, envelope.message))
    })
}

impl Countersigner {
    /// `memory` must be a name that this seat has never had.
    pub fn new(group: GroupId, seat: Seat, memory: u64) -> Countersigner {
        Countersigner { group, seat, memory, renounced_through: 0, held: BTreeMap::new() }
    }

    /// Takes what an earlier run put on the disk.
    pub fn recall(&mut self, remembered: Remembered) {
        match remembered {
            Remembered::Steps(steps) => _ = self.hold(steps),
            Remembered::Memory { name, renounced_through } => {
                self.memory = name;
                self.renounced_through = self.renounced_through.max(renounced_through);
            }
        }
    }

    /// Takes a new name, since the disk may have lost something (N4).
    pub fn doubt(&mut self, memory: u64) {
        self.memory = memory;
    }

    /// This must be on disk no later than any report.
    pub fn memory(&self) -> Remembered {
        Remembered::Memory { name: self.memory, renounced_through: self.renounced_through }
    }

    /// All that a disk needs in place of what was written before.
    pub fn everything(&self) -> Vec<Remembered> {
        let mut all: Vec<_> = self.held.values().cloned().collect();
        all.dedup_by(|a, b| Arc::ptr_eq(a, b));
        all.into_iter().map(Remembered::Steps).chain([self.memory()]).collect()
    }

    /// What the ledger knows of this member, if it knows it by its present memory.
    fn signer(&self, view: View) -> Option<Signer> {
        view.protocol.signers.of(self.seat).filter(|signer| signer.memory == self.memory)
    }

    /// The fills that this member may sign for on these certified `steps` (N2). It must first
    /// [`Countersigner::hold`] them.
    pub fn foresee(&self, view: View, steps: &Extract) -> Vec<Foreseen> {
        let Some(signer) = self.signer(view).filter(|_| weight(steps) <= SHOWN_BYTES) else {
            return Vec::new();
        };
        let mut by_fill = BTreeMap::<_, Vec<_>>::new();
        for (sequence, at, message) in steps_for(self.group, steps) {
            let is_free = sequence > self.renounced_through && !self.held.contains_key(&sequence);
            if sequence >= signer.since && is_free {
                by_fill.entry(sequence).or_default().push((at, message));
            }
        }
        let foresee =
            |(sequence, said): (u64, Vec<_>)| outcome(view, view.guarded(sequence)?, &said);
        by_fill.into_iter().filter_map(foresee).collect()
    }

    /// Binds this member to show `steps` rather than renounce their fills. It may sign once the
    /// result is on its disk.
    pub fn hold(&mut self, steps: Arc<Extract>) -> Remembered {
        for (sequence, _, message) in steps_for(self.group, &steps) {
            if let Message::Fill(_, Step::Granted(_) | Step::Refused(_)) = message {
                self.held.entry(sequence).or_insert_with(|| steps.clone());
            }
        }
        Remembered::Steps(steps)
    }

    /// Drops the steps of fills in which no renunciation can count any more.
    pub fn forget(&mut self, view: View) {
        let opened = view.protocol.last_opened(self.group);
        self.held.retain(|sequence, _| *sequence > opened || view.guarded(*sequence).is_some());
    }

    /// What this member has yet to tell its group (N1, N3).
    pub fn report(&mut self, view: View, willing: bool) -> Option<SignerReport> {
        let (renounced, shown) = Default::default();
        let mut report = SignerReport { memory: self.memory, willing, renounced, shown };
        let Some(signer) = self.signer(view) else {
            let was_willing = view.protocol.signers.of(self.seat).is_some_and(|old| old.willing);
            return (willing || was_willing).then_some(report);
        };
        let mut room = SHOWN_BYTES;
        for &sequence in view.protocol.signers.overdue.range(signer.since..) {
            let guard = view.guarded(sequence).and_then(Fill::guard);
            match self.held.get(&sequence) {
                Some(steps) if weight(steps) > room || report.shown.contains(steps) => {}
                Some(steps) => {
                    room -= weight(steps);
                    report.shown.push(Extract::clone(steps));
                }
                None if guard.is_some_and(|guard| guard.is_renounced_by(self.seat)) => {}
                None => {
                    self.renounced_through = self.renounced_through.max(sequence);
                    report.renounced.push(sequence);
                }
            }
        }
        let has_overdue = !(report.renounced.is_empty() && report.shown.is_empty());
        (has_overdue || signer.willing != willing).then_some(report)
    }
}

/// What follows if the maker group has `said` its notes, and then a grant with its Ready or a refusal.
fn outcome(view: View, fill: &Fill, said: &[(RecordRef, Message)]) -> Option<Foreseen> {
    let (mut pledges, genesis) = (fill.pledges.clone(), view.genesis);
    let note = |(_, message): &(_, Message)| match message {
        Message::Note(_, note) if *note != Note::default() => Some(note.clone()),
        _ => None,
    };
    let notes: Vec<_> = said.iter().map_while(note).collect();
    let [(at, Message::Fill(_, answer)), rest @ ..] = &said[notes.len()..] else { return None };
    pledges.of(at.group)?;
    pledges.note(genesis, Origin::own(*at), answer);
    let outcome = match (answer, rest) {
        (Step::Refused(_), []) => Err(pledges.refusal(pledges.groups())?),
        (Step::Granted(_), [(ready, Message::Fill(_, Step::Ready(digest)))]) => {
            let terms = pledges.terms(genesis, &pledges.groups().collect::<Vec<_>>())?;
            Ok((Some(terms).filter(|terms| terms.digest(genesis.id()) == *digest)?, *ready))
        }
        _ => return None,
    };
    Some(Foreseen { fill: pledges.fill, opened_at: fill.opened_at, outcome, notes })
}
