//! Keeps a member in step with its group's handovers, whether its ledger has reached them or not (T7).

use std::sync::Arc;

use harbourline_types::{Committee, Kinship, Machine};

use super::Replica;
use crate::Event;

impl<M: Machine> Replica<M> {
    /// These are the group's members by the peer's roster.
    pub fn hear_of(&mut self, committee: Arc<Committee>) {
        if self.cx.mates.kinship(&committee) != Kinship::Known {
            self.cx.mates.set_present(committee);
            self.follow_handovers();
            self.cx.wake_now();
        }
    }

    /// Tells the driver whom to link with. What is known of a link goes with the key at its end.
    pub(super) fn follow_handovers(&mut self) {
        let Replica { cx, order, certifier, checkpoints, .. } = self;
        let own = order.committee();
        if own.epoch() > cx.mates.present().epoch() && cx.mates.kinship(own) == Kinship::Later {
            cx.mates.set_present(own.clone());
        }
        let reached = (order.position(), certifier.certified(), certifier.waiting_since());
        let needs_newcomer =
            checkpoints.offers.needs_newcomer(&cx.mates, reached, cx.now.monotonic);
        let unfinished = certifier.next_committee().unwrap_or(own);
        let Some(seats) = cx.mates.relink(unfinished, needs_newcomer) else {
            return;
        };
        cx.events.push_back(Event::Link(cx.mates.linked().clone()));
        for seat in seats.iter() {
            cx.forgive(seat);
            certifier.forget(seat);
            order.forget_link(seat);
        }
        if seats.count() > 0 {
            self.asker.begin_run(cx);
        }
    }

    /// Halts if the blocks have led to a handover that is a rival of a known one. This comes before
    /// its certificate is logged, since the peer obeys a handover that its own log has certified.
    pub(super) fn check_lineage(&mut self) {
        let (own, mates) = (self.order.committee(), &self.cx.mates);
        if !Arc::ptr_eq(own, mates.present()) && mates.kinship(own) == Kinship::Rival {
            self.cx.halt(
                "this peer's blocks lead to other members than its roster has, so retired keys have \
                 forged one or the other; check the members with their operators, then empty the \
                 data directory or delete the roster file"
                    .into(),
            );
        }
    }
}
