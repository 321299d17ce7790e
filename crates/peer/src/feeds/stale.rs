//! Refuses claims on offers that are gone, with their group's certificate and no commit (M5).
//!
//! The broker is the first line. The gateway and the paying group's member are the second, for a
//! broker that sees too few claims to follow the offers' group, or has yet to hear.

use crate::admission::quota::Traffic;
use crate::admission::spot_checks::SpotChecks;
use crate::feeds::tombstones::{Proofs, Tombstones};
use crate::history::record_cache::{Bundle, Source};
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::wire::PeerMessage;
use harbourline_types::{
    ActionId, Extract, Input, Micros, Millis, PeerId, Reason, Request, Verifier, io::Lie, limits,
};

/// What each record of a refusal costs against its receiver's rate, in actions.
const PROOF_COST: u64 = 2;

/// The client checks every proof. A peer checks some as it uses them, to find who passes on
/// forgeries.
fn spot_check(
    now: Micros,
    spot_checks: &mut SpotChecks,
    verifier: &mut Verifier,
) -> impl FnMut(PeerId, &Extract) -> bool {
    move |from, extract| {
        let sender = Asker::Peer(from);
        !spot_checks.must_check(now, sender) || {
            let valid = verifier.all_valid([extract]);
            spot_checks.checked(now, sender, valid);
            valid
        }
    }
}

impl Peer {
    /// Takes a request whose sender will accept such a refusal.
    pub(crate) fn receive_claim(&mut self, from: Asker, input: Input) {
        if let Err(reason) = self.screen(from, &input) {
            return self.turn_away(from, &input, reason);
        }
        if let Input::Request { request, .. } = &input {
            self.count_claims(from, &request.request);
            if let Some(proofs) = self.prove_stale(&request.request) {
                // A small sweep can call for hundreds of extracts.
                if !self.charge(from, Traffic::Inputs, proofs.len() as u64 * PROOF_COST) {
                    return self.turn_away(from, &input, Reason::RateLimited);
                }
                return self.refuse_stale(from, &request.request, &proofs);
            }
            self.refusable.extend(request.request.identified().map(|(id, _)| id).next());
        }
        self.unchecked.push((from, input));
    }

    /// The proof that no action of `request` can fill, if this peer has it.
    pub(crate) fn prove_stale(&mut self, request: &Request) -> Option<Proofs> {
        let mut lists = request.actions.iter().flat_map(|(_, action)| action.named_offers());
        let is_heard = lists.any(|offers| self.hears_of_gone(offers[0].group));
        // This liar refuses even the claim that filled the offer.
        let lies = self.liar.as_ref().is_some_and(|liar| liar.tells(Lie::StaleBook));
        let admit_by = if lies { Millis::MAX } else { request.admit_by };
        let passes = spot_check(self.now.monotonic, &mut self.spot_checks, self.replica.verifier());
        is_heard.then(|| self.tombstones.prove_stale(request, admit_by, passes))?
    }

    fn refuse_stale(&mut self, to: Asker, request: &Request, proofs: &Proofs) {
        let (now, ids) = (self.now.monotonic, request.identified().map(|(id, _)| id));
        let ids: Vec<_> = ids.collect();
        self.counters.stale_refused += ids.len() as u64;
        let fill = |bundle: &mut Bundle| proofs.iter().for_each(|(s, at)| bundle.add(s, *at));
        match to {
            Asker::Client(session) => {
                self.follow_for(to, request);
                self.outbox.reject(now, to, ids, Reason::OfferGone);
                self.outbox.sessions.bundle(session).map(fill);
            }
            Asker::Peer(peer) => {
                let mut bundle = Bundle::default();
                fill(&mut bundle);
                let refusal = PeerMessage::Stale { id: ids[0], proofs: bundle.take() };
                self.outbox.links.send(now, peer, Priority::Lazy, &refusal);
            }
        }
    }

    /// Handles the next hop's refusal of the request whose first action is `id`. One that proves
    /// nothing counts as a member that cannot serve, so the request goes by another route at once.
    pub(crate) fn stale_refused(&mut self, by: PeerId, id: ActionId, proofs: Vec<Extract>) {
        let (now, own) = (self.now.monotonic, self.id.group());
        let Some(askers) = self.watches.askers(&id).cloned() else { return };
        if ![id.group, own].contains(&by.group()) || proofs.len() > limits::MAX_NAMED_OFFERS {
            return;
        }
        for asker in askers.iter().filter(|_| by.group() != own) {
            if let Asker::Peer(mate) = *asker
                && mate.group() == own
            {
                let refusal = PeerMessage::Stale { id, proofs: proofs.clone() };
                self.outbox.links.send(now, mate, Priority::Lazy, &refusal);
            }
        }
        let Some(Input::Request { request, .. }) = self.routes.awaited(&id).cloned() else {
            return;
        };
        let mut shown = Tombstones::default();
        for extract in proofs {
            let records: Vec<_> = extract.decoded().collect();
            let records = records.iter().map(|(at, record)| (at.index, record));
            shown.keep(now, Some(by), &Source::part(extract), records);
        }
        let passes = spot_check(now, &mut self.spot_checks, self.replica.verifier());
        let Some(proofs) = shown.prove_stale(&request.request, id.admit_by, passes) else {
            return self.rejected(by, vec![id], Reason::CatchingUp);
        };
        self.routes.withdraw(&id);
        for client in askers.into_iter().filter(|asker| matches!(asker, Asker::Client(_))) {
            self.refuse_stale(client, &request.request, &proofs);
        }
    }
}
