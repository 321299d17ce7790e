//! Inputs that are turned away, by this peer or by the next hop.

use crate::admission::intake::ids;
use crate::outbox::Asker;
use crate::peer::Peer;
use crate::routing::pairing::ROUTES;
use harbourline_types::{ActionId, Input, PeerId, Reason};

impl Peer {
    pub(crate) fn turn_away(&mut self, from: Asker, input: &Input, reason: Reason) {
        self.counters.rejected += 1;
        if !self.deserves_reply(from) {
            return;
        }
        let ids = ids(input);
        if !ids.is_empty() {
            self.outbox.reject(self.now.monotonic, from, ids, reason);
        }
    }

    /// Handles the next hop's refusal to order some inputs.
    pub(crate) fn rejected(&mut self, by: PeerId, ids: Vec<ActionId>, reason: Reason) {
        let (now, Some(first)) = (self.now.monotonic, ids.first().copied()) else { return };
        if self.genesis.asset(first.group).is_none()
            || ![first.group, self.id.group()].contains(&by.group())
        {
            return;
        }
        let is_ours = self.watches.askers(&first).is_some();
        if is_ours && matches!(reason, Reason::Overloaded | Reason::RateLimited) {
            self.backpressure.tighten(now, first.group);
        }
        if reason == Reason::CatchingUp && by.group() == first.group && self.depends_on(by) {
            self.detector.suspect(now, by);
        }
        // One member's word is not enough, since it may be behind or lying. But a member that
        // still answers other requests is believed when it says that it is overloaded.
        let tries = match reason {
            Reason::Overloaded if self.routes.is_answering(now, first.group) => 1,
            Reason::Overloaded => 2,
            _ => ROUTES as u8,
        };
        let again =
            self.routes.turned_away(now, &first, tries).map(|o| (o.input.clone(), o.urgent));
        let verifier = self.replica.verifier();
        let again = again.filter(|(input, _)| verifier.all_valid([input]));
        let askers = self.watches.askers(&first).cloned().unwrap_or_default();
        for asker in askers {
            let concerned = match asker {
                // A client would take that to be about its broker, and leave it.
                Asker::Client(_) => again.is_none() && reason != Reason::CatchingUp,
                Asker::Peer(peer) => peer.group() == self.id.group() && by.group() != peer.group(),
            };
            if concerned {
                self.outbox.reject(now, asker, ids.clone(), reason);
            }
        }
        if let Some(again) = again {
            if self.routes.seat(now, first.group, &self.health) == by.seat() {
                self.routes.fail(now, first.group, by.seat());
            }
            self.send_again(vec![again]);
        }
    }
}
