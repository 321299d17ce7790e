//! The members of the home in the model: the real [`Countersigner`]s, each with a disk.

use super::node::{Stage, certificate};
use crate::{Countersigner, Remembered, View, protocol::Protocol};
use harbourline_types::{
    COUNTERSIGNERS, Digest, GroupId, Message, QUORUM, Reason, Seat, SignerReport,
};
use std::sync::Arc;

/// What may go wrong among them.
#[derive(Clone, Copy)]
pub struct Faults {
    /// These seats sign anything, and renounce anything.
    pub liars: &'static [u8],
    /// How often in all they restart from their disks, and how often one loses its disk or its seat.
    pub restarts: u8,
    pub losses: u8,
}

impl Faults {
    pub fn honest_signers(self) -> impl Iterator<Item = Seat> {
        Seat::ALL.into_iter().take(COUNTERSIGNERS).filter(move |seat| !self.liars.contains(&seat.0))
    }
}

/// Whether a member sees the ledger as it was when the fill had just opened, rather than as it is.
/// It may see either at any time, as after a restart.
pub type Lag = bool;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MemberMove {
    Report(Seat),
    /// Its group orders its report.
    Order(Seat),
    Restart(Seat),
    /// It starts again from an empty disk.
    Wipe(Seat),
    /// A handover gives the seat to a newcomer that lies. The old member may still sign.
    Replace(Seat),
    /// A liar renounces, under the name that its seat has had so far.
    Lie(Seat),
}

/// The terms, or the reason, that an answer states.
pub type Said = Result<Digest, Reason>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Member {
    running: Countersigner,
    disk: Vec<Remembered>,
    /// In a block that is on its disk, and so may be ordered whatever becomes of the member.
    report: Option<SignerReport>,
    signed: Option<Said>,
    is_retired: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Members {
    all: Vec<Member>,
    at_open: Arc<Protocol>,
    restarts: u8,
    losses: u8,
}

/// What a move asks of the ledger.
pub enum Ordered {
    Report(Seat, SignerReport),
    Handover(Seat),
}

fn view<'a>(stage: &'a Stage, protocol: &'a Protocol) -> View<'a> {
    View { genesis: &stage.genesis, me: stage.fill.home, protocol }
}

impl Members {
    /// Members whose first reports are on their way.
    pub fn new(stage: &Stage) -> Members {
        let member = |seat: Seat| {
            let mut running = Countersigner::new(stage.fill.home, seat, 0);
            let report = running.report(view(stage, &Protocol::default()), true);
            Member {
                disk: vec![running.memory()],
                running,
                report,
                signed: None,
                is_retired: false,
            }
        };
        let all = Seat::ALL.into_iter().take(COUNTERSIGNERS).map(member).collect();
        Members { all, at_open: Arc::default(), restarts: 0, losses: 0 }
    }

    pub fn note_open(&mut self, protocol: &Protocol) {
        self.at_open = Arc::new(protocol.clone());
    }

    /// The moves by which honest members help the fill to its end.
    pub fn helpful_moves(&self, faults: Faults) -> Vec<MemberMove> {
        let speak = |seat: Seat| match &self.all[seat.index()] {
            Member { is_retired: true, .. } => None,
            Member { report: Some(_), .. } => Some(MemberMove::Order(seat)),
            Member { report: None, .. } => Some(MemberMove::Report(seat)),
        };
        faults.honest_signers().filter_map(speak).collect()
    }

    pub fn harmful_moves(&self, faults: Faults) -> Vec<MemberMove> {
        let mut moves: Vec<_> =
            faults.liars.iter().map(|seat| MemberMove::Lie(Seat(*seat))).collect();
        for seat in faults.honest_signers() {
            let is_retired = self.all[seat.index()].is_retired;
            moves.extend(is_retired.then_some(MemberMove::Lie(seat)));
            moves.extend((self.restarts < faults.restarts).then_some(MemberMove::Restart(seat)));
            if self.losses < faults.losses && !is_retired {
                moves.extend([MemberMove::Wipe(seat), MemberMove::Replace(seat)]);
            }
        }
        moves
    }

    /// How many seats can no longer be counted on to renounce.
    pub fn faulty(&self, faults: Faults) -> usize {
        faults.liars.len() + usize::from(self.losses)
    }

    pub fn act(&mut self, stage: &Stage, now: &Protocol, action: MemberMove) -> Option<Ordered> {
        let fresh = |seat, name: u8| Countersigner::new(stage.fill.home, seat, name.into());
        match action {
            MemberMove::Report(seat) => {
                let member = &mut self.all[seat.index()];
                member.running.forget(view(stage, now));
                member.report = member.running.report(view(stage, now), true);
                member.disk = member.running.everything();
            }
            MemberMove::Order(seat) => {
                return Some(Ordered::Report(seat, self.all[seat.index()].report.take()?));
            }
            MemberMove::Restart(seat) => {
                self.restarts += 1;
                let member = &mut self.all[seat.index()];
                member.running = fresh(seat, 100 + self.restarts);
                member.disk.iter().for_each(|entry| member.running.recall(entry.clone()));
            }
            MemberMove::Wipe(seat) => {
                self.losses += 1;
                let member = &mut self.all[seat.index()];
                (member.running, member.disk) = (fresh(seat, self.losses), Vec::new());
            }
            MemberMove::Replace(seat) => {
                self.losses += 1;
                self.all[seat.index()].is_retired = true;
                return Some(Ordered::Handover(seat));
            }
            MemberMove::Lie(seat) => {
                let (renounced, shown) = (vec![stage.fill.sequence], Vec::new());
                let report = SignerReport { memory: 0, willing: true, renounced, shown };
                return Some(Ordered::Report(seat, report));
            }
        }
        None
    }

    /// Shows a member the maker group's `steps`, whatever its stream has delivered.
    pub fn show(
        &mut self,
        stage: &Stage,
        now: &Protocol,
        (seat, lag): (Seat, Lag),
        (maker, steps): (GroupId, Vec<Message>),
    ) {
        let single = |step| certificate(maker, stage.fill.home, step, true);
        let mut singles = steps.into_iter().map(single);
        let Some(mut extract) = singles.next() else { return };
        extract.records.extend((1..).zip(singles.map(|single| single.records[0].1.clone())));
        let ledger = if lag { &self.at_open } else { now };
        let member = &mut self.all[seat.index()];
        if let Some(foreseen) = member.running.foresee(view(stage, ledger), &extract).pop() {
            member.disk.push(member.running.hold(Arc::new(extract)));
            member.signed =
                Some(foreseen.outcome.map(|(terms, _)| terms.digest(stage.genesis.id())));
        }
    }

    /// The answer that a client may hold, counting the liars' signatures.
    pub fn certified(&self, faults: Faults) -> Option<Said> {
        let liars = faults.liars.len();
        let signed = || self.all.iter().filter_map(|member| member.signed);
        signed().find(|said| signed().filter(|other| other == said).count() + liars >= QUORUM)
    }
}
