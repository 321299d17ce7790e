//! Counts operators' motions. The third for a measure carries it (L3).

use crate::exchange::Exchange;
use harbourline_types::{MAX_MOTIONS, Measure, Motion, Output, QUORUM, Record, Seat, SignedMotion};

impl Exchange {
    pub(crate) fn take_motion(&mut self, author: Seat, signed: &SignedMotion, out: &mut Output) {
        let Motion { by, sequence, .. } = signed.motion;
        let last = self.cx.listings.motions.sequences.get(by.index());
        if last.is_some_and(|last| sequence == last + 1) && self.members.may_check(author) {
            let committee = self.members.succession.committee(&self.cx.genesis, self.cx.group);
            if signed.is_by(self.cx.genesis.id(), committee) {
                self.count_motion(&signed.motion, out);
            }
        }
    }

    /// A motion that would change nothing only takes back its member's last on that matter.
    fn count_motion(&mut self, motion: &Motion, out: &mut Output) {
        let (Motion { by, measure, .. }, now) = (motion, self.cx.now);
        let would_change = self.would_change(measure);
        let motions = &mut self.cx.listings.motions;
        motions.sequences[by.index()] = motion.sequence;
        motions
            .standing
            .retain(|it| now < it.until && !(it.by == *by && measure.replaces(&it.measure)));
        if !would_change || motions.standing.iter().filter(|it| it.by == *by).count() >= MAX_MOTIONS
        {
            return;
        }
        motions.standing.push(motion.clone());
        if motions.supporters(measure, now).len() >= QUORUM {
            self.carry(measure, out);
            self.drop_spent_motions();
        }
    }

    /// So that none counts toward a later decision.
    pub(super) fn drop_spent_motions(&mut self) {
        let mut standing = std::mem::take(&mut self.cx.listings.motions.standing);
        standing.retain(|motion| self.would_change(&motion.measure));
        self.cx.listings.motions.standing = standing;
    }

    fn would_change(&self, measure: &Measure) -> bool {
        match measure {
            Measure::Market(market, change) => self.decision_after(*market, *change).is_some(),
            Measure::Admit(it) => self
                .cx
                .listings
                .admissions
                .check_approval(&self.cx.genesis, self.cx.group, it)
                .is_ok(),
        }
    }

    fn carry(&mut self, measure: &Measure, out: &mut Output) {
        match measure {
            Measure::Market(market, change) => self.carry_change(*market, *change, out),
            Measure::Admit(newcomer) => self.approve_newcomer(newcomer, out),
        }
    }

    /// A seat's new holder has its own motions to make. A handover is its commit's last record.
    pub(crate) fn forget_retired_motions(&mut self, out: &Output) {
        if let Some(Record::Handover(handover)) = out.records().last() {
            self.cx.listings.motions.standing.retain(|it| it.by != handover.replacement.seat);
        }
    }
}
