//! Passes inputs on towards the group that must order them.

use crate::admission::intake::ids;
use crate::admission::quota::{only_cancels, weight};
use crate::member::priority::takes;
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::routing::pairing::next_hop;
use crate::sampling::Point;
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Input, PeerId, Reason, Seat};

/// The orders of a trader that sends more than this in a second are taken for quotes, unless they
/// can only take.
const QUOTER_RATE: u64 = 20;

impl Peer {
    /// Passes on a client's input as its broker, or a member's as the gateway.
    pub(crate) fn relay(&mut self, from: Asker, input: Input) {
        let (now, Some(group)) = (self.now.monotonic, self.destination(&input)) else { return };
        if !self.backpressure.allow(now, group, (from, only_cancels(&input)), weight(&input)) {
            return self.turn_away(from, &input, Reason::Overloaded);
        }
        let mut urgent = self.is_urgent(from, &input);
        if let Input::Request { request, .. } = &input {
            let used =
                self.trader_use.add(now, (from, request.request.signing_key()), weight(&input));
            if used > self.tuning.limits.trader_rate && matches!(from, Asker::Client(_)) {
                return self.turn_away(from, &input, Reason::RateLimited);
            }
            urgent &= used < QUOTER_RATE || request.request.actions.iter().any(|(_, a)| takes(a));
        }
        let ids = self.watch(from, &input);
        if matches!(from, Asker::Peer(_)) {
            return self.forward(PeerId::new(group, self.id.seat()), input, urgent);
        }
        self.counters.brokered += ids.len() as u64;
        for id in ids.iter().filter(|_| urgent) {
            self.sampler.brokered(now, id, Point::Received);
        }
        if let Some(first) = ids.first() {
            let route = self.routes.seat(now, group, &self.health);
            self.routes.sent(now, *first, input.clone(), urgent, route);
        }
        self.dispatch(input, urgent);
    }

    /// Sends a client's input by the current route to its group.
    fn dispatch(&mut self, input: Input, urgent: bool) {
        let Some(group) = self.destination(&input) else { return };
        let seat = self.routes.seat(self.now.monotonic, group, &self.health);
        let now = self.now.monotonic;
        if urgent && let Some(third) = self.routes.hedge(now, group, seat, &self.health) {
            self.send_by(third, group, input.clone(), urgent);
        }
        self.send_by(seat, group, input, urgent);
    }

    fn send_by(&mut self, seat: Seat, group: GroupId, input: Input, urgent: bool) {
        let next = next_hop(self.id, group, seat);
        if next == self.id {
            self.unchecked.push((Asker::Peer(self.id), input));
        } else {
            self.forward(next, input, urgent);
        }
    }

    fn forward(&mut self, to: PeerId, input: Input, urgent: bool) {
        if !self.may_send(to, &input) {
            self.counters.rejected += 1;
            return self.rejected(to, ids(&input), Reason::RateLimited);
        }
        let priority = if urgent { Priority::Urgent } else { Priority::Lazy };
        let is_refusable = !self.refusable.is_empty()
            && ids(&input).first().is_some_and(|id| self.refusable.remove(id));
        let message =
            if is_refusable { PeerMessage::Claim(input) } else { PeerMessage::Input(input) };
        self.outbox.links.send(self.now.monotonic, to, priority, &message);
        self.outbox.links.expect_answer(to);
    }

    /// Sends clients' inputs again, after their route has moved.
    pub(crate) fn send_again(&mut self, inputs: Vec<(Input, bool)>) {
        self.counters.resent += inputs.len() as u64;
        for (input, urgent) in inputs {
            if let Some(id) = ids(&input).first() {
                let route = self.routes.seat(self.now.monotonic, id.group, &self.health);
                self.routes.went_by(id, route);
            }
            self.dispatch(input, urgent);
        }
    }
}
