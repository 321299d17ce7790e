//! What a broker does when the next hop turns a client's input away.

use super::Broker;
use super::private::is_private;
use crate::context::Context;
use crate::feeds::tombstones::Tombstones;
use crate::outbox::Asker;
use crate::outbox::bundle::Source;
use crate::routing::pairing::ROUTES;
use crate::shared::Shared;
use harbourline_types::{ActionId, Extract, Input, PeerId, Reason, Verifier};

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
        // One member's word is not enough, since it may be behind or lying. But a member that
        // still answers other requests is believed when it says that it is overloaded.
        let tries = match reason {
            Reason::Overloaded if shared.routing.table.is_answering(now, first.group) => 1,
            Reason::Overloaded => 2,
            _ => ROUTES as u8,
        };
        let is_denial = matches!(reason, Reason::Private | Reason::BadPass)
            && self.requests.awaited(first).is_some_and(|input| is_private(cx, input));
        if is_denial && self.try_another_gate(cx, shared, by, first) {
            return;
        }
        let again = self.requests.turned_away(now, first, tries);
        if let Some(again) = again.filter(|(input, _)| verifier.all_valid([input])) {
            if shared.routing.seat(now, first.group) == by.seat() {
                shared.routing.table.fail(now, first.group, by.seat());
            }
            return self.send_again(cx, shared, vec![again]);
        }
        // A client would take that one to be about its broker, and leave it.
        if reason != Reason::CatchingUp {
            for client in clients_of(shared, first) {
                cx.outbox.reject(now, client, ids.to_vec(), reason);
            }
        }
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
