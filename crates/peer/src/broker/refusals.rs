//! What a broker does when the next hop turns a client's input away.

use super::private::{REFUSALS, is_private};
use super::requests::Outgoing;
use super::{Broker, other_route, send_by};
use crate::context::Context;
use crate::feeds::tombstones::Tombstones;
use crate::outbox::Asker;
use crate::outbox::bundle::Source;
use crate::routing::pairing::ROUTES;
use crate::shared::Shared;
use harbourline_types::{ActionId, Extract, Input, PeerId, Reason, Seat, Verifier};

fn clients_of(shared: &Shared, id: &ActionId) -> Vec<Asker> {
    let askers = shared.routing.watches.of_any(id);
    askers.filter(|asker| matches!(asker, Asker::Client(_))).collect()
}

impl Broker {
    /// Tries another route, or tells the clients that `by` has refused to order these actions.
    pub fn rejected(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        verifier: &mut Verifier,
        (by, reason): (PeerId, Reason),
        ids: &[ActionId],
    ) {
        let (now, Some(first)) = (cx.now.monotonic, ids.first()) else { return };
        let (group, clients) = (first.group, clients_of(shared, first));
        let by = shared.routing.health.route_of(by);
        // One route's word is not enough, however often it is said, since it may be behind or lying.
        match self.requests.route(first) {
            Some(seat) if seat != by => return,
            None if reason == Reason::Overloaded => return,
            _ => {}
        }
        let awaited = self.requests.awaited(first);
        let is_denial = matches!(reason, Reason::Private | Reason::BadPass)
            && awaited.is_some_and(|input| is_private(cx, input));
        let is_load = reason == Reason::Overloaded;
        if let Some(input) = awaited.filter(|_| is_load) {
            self.room.held(now, (group, by), input);
        }
        let tries = match is_load && !awaited.is_some_and(|input| input.class().is_protective()) {
            true => 2,
            false if is_denial => REFUSALS,
            false => ROUTES as u8,
        };
        let again = self.requests.turned_away(now, first, tries);
        if let Some(again) =
            again.filter(|(it, _)| is_denial || is_load || verifier.all_valid([it]))
        {
            // The route stays if any stranger could draw this refusal, or if it still serves others.
            let stays = is_denial || is_load && shared.routing.table.is_answering(now, group, by);
            if !stays && shared.routing.seat(now, group) == by {
                shared.routing.table.fail(now, group, by);
            }
            return match is_denial || is_load {
                true => self.send_round(cx, shared, (by, first), again),
                false => self.send_again(cx, shared, vec![again]),
            };
        }
        // A client would take that one to be about its broker, and leave it.
        if reason != Reason::CatchingUp {
            for client in clients {
                cx.outbox.reject(now, client, ids.to_vec(), reason);
            }
        }
    }

    /// Sends one input, whose first action is `first`, by the next open route after `refuser`.
    fn send_round(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        (refuser, first): (Seat, &ActionId),
        outgoing: Outgoing,
    ) {
        let seat = other_route(cx, shared, first.group, refuser);
        let Some(sealed) = self.seals.seal(&outgoing) else { return self.requests.withdraw(first) };
        self.requests.went_by(first, seat);
        send_by(cx, shared, (first.group, seat), (sealed, outgoing.1));
    }

    /// Passes on the `proofs` that the request whose first action is `id` can never fill (M5).
    /// False if a client waits for it, and they prove nothing.
    pub fn stale_refused(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        verifier: &mut Verifier,
        (by, id): (PeerId, ActionId),
        proofs: Vec<Extract>,
    ) -> bool {
        let Some(Input::Request { request, .. }) = self.requests.awaited(&id).cloned() else {
            return true;
        };
        let (now, mut shown) = (cx.now.monotonic, Tombstones::default());
        for extract in proofs {
            let records: Vec<_> = extract.decoded().collect();
            let records = records.iter().map(|(at, record)| (at.index, record));
            shown.keep(now, Some(by), &Source::part(extract), records);
        }
        let passes = |from, extract: &Extract| {
            shared.admission.spot_checks.passes(now, verifier, from, extract)
        };
        let Some(proofs) = shown.prove_stale(&request.request, id.admit_by, passes) else {
            return false;
        };
        self.requests.withdraw(&id);
        for client in clients_of(shared, &id) {
            shared.refuse_stale(cx, client, &request.request, &proofs);
        }
        true
    }
}
