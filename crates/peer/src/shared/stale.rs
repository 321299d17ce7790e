//! Refuses claims on offers that are gone, with their group's certificate and no commit (M5).
//!
//! The broker is the first line. The gateway and the paying group's member are the second, for a
//! broker that sees too few claims to follow the offers' group, or has yet to hear. They cannot read a
//! sealed claim, so the member refuses that one once it is opened. Its broker then shows the proof to
//! the other brokers of its group, so that their claims on that offer cost no commit.

use super::Shared;
use crate::admission::quota::Traffic;
use crate::context::Context;
use crate::feeds::tombstones::Proofs;
use crate::outbox::Asker;
use crate::outbox::bundle::{Bundle, Source};
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use harbourline_types::{Extract, Input, Reason, Request, Verifier};
use std::sync::Arc;

/// What each record of a refusal costs against its receiver's rate, in actions.
const PROOF_COST: u64 = 2;
/// Sealed claims that are remembered until they are opened. Older ones get their ordinary answer.
const SEALED_CLAIMS: usize = 8_192;

impl Shared {
    /// Takes an input whose sender will accept such a refusal, and says whether it was refused.
    pub fn refuse_if_stale(
        &mut self,
        cx: &mut Context,
        verifier: &mut Verifier,
        from: Asker,
        input: &Input,
    ) -> bool {
        if let Input::Sealed { seal, .. } = input {
            let first = seal.seal.ids[0];
            self.admission.remarks.allow_refusal(Some(first));
            if first.group == cx.group() {
                self.sealed_claims
                    .with_room(|claims| claims.len() >= SEALED_CLAIMS)
                    .insert(first, from);
            }
        }
        let Input::Request { request, .. } = input else { return false };
        let Some(proofs) = self.prove_stale(cx, verifier, &request.request) else {
            let first = request.request.identified().map(|(id, _)| id).next();
            self.admission.remarks.allow_refusal(first);
            return false;
        };
        // A small sweep can call for hundreds of extracts.
        if self.admission.charge(cx, from, Traffic::Inputs, proofs.len() as u64 * PROOF_COST) {
            self.refuse_stale(cx, from, &request.request, &proofs);
        } else {
            self.turn_away(cx, from, input, Reason::RateLimited);
        }
        true
    }

    /// Takes a request that this member's group has admitted. If it came here sealed, its broker
    /// learns only now that it was stale, and can then refuse the next ones itself.
    pub fn opened(&mut self, cx: &mut Context, verifier: &mut Verifier, request: &Request) {
        if !request.only_names_offers() {
            return;
        }
        let Some((first, _)) = request.identified().next() else { return };
        let Some(from) = self.sealed_claims.iter_mut().find_map(|all| all.remove(&first)) else {
            return;
        };
        self.feeds.count_claims(cx, &mut self.routing, from, request);
        if let Some(proofs) = self.prove_stale(cx, verifier, request)
            && self.admission.charge(cx, from, Traffic::Inputs, proofs.len() as u64 * PROOF_COST)
        {
            self.refuse_stale(cx, from, request, &proofs);
        }
    }

    /// The proof that no action of `request` can fill, if this peer has it. The client checks every
    /// proof. A peer checks some as it uses them, to find who passes on forgeries.
    pub fn prove_stale(
        &mut self,
        cx: &Context,
        verifier: &mut Verifier,
        request: &Request,
    ) -> Option<Proofs> {
        let mut lists = request.actions.iter().flat_map(|(_, action)| action.named_offers());
        let is_heard =
            lists.any(|offers| self.feeds.may_know_gone(cx.now.monotonic, offers[0].group));
        // This liar refuses even the claim that filled the offer.
        let admit_by =
            cx.liar.as_ref().map_or(request.admit_by, |liar| liar.admit_by(request.admit_by));
        let passes = |from, extract: &Extract| {
            self.admission.spot_checks.passes(cx.now.monotonic, verifier, from, extract)
        };
        is_heard.then(|| self.feeds.tombstones.prove_stale(request, admit_by, passes))?
    }

    /// Whether `input` can never fill, by a proof that this peer has checked in full.
    pub fn is_surely_stale(
        &mut self,
        cx: &Context,
        verifier: &mut Verifier,
        input: &Input,
    ) -> bool {
        let Input::Request { request, .. } = input else { return false };
        self.prove_stale(cx, verifier, &request.request).is_some_and(|proofs| {
            let extracts = proofs.iter().map(|(source, index)| source.cut(&[*index]));
            extracts.collect::<Option<Vec<_>>>().is_some_and(|all| verifier.all_valid(&all))
        })
    }

    /// Passes on the proofs that this broker has only just had from the second line.
    fn show_to_mates(&mut self, cx: &mut Context, request: &Request, proofs: &Proofs) {
        let is_followed =
            |(source, _): &(Arc<Source>, u32)| self.feeds.hears_of_gone(source.header().group);
        if proofs.iter().all(is_followed)
            || self.feeds.tombstones.prove_stale(request, request.admit_by, |_, _| true).is_some()
        {
            return;
        }
        let mut bundle = Bundle::default();
        proofs.iter().for_each(|(source, index)| bundle.add(source, *index));
        cx.tell_group(Priority::Lazy, &PeerMessage::Extracts(bundle.take()));
    }

    pub fn refuse_stale(
        &mut self,
        cx: &mut Context,
        to: Asker,
        request: &Request,
        proofs: &Proofs,
    ) {
        let (now, ids) = (cx.now.monotonic, request.identified().map(|(id, _)| id));
        let ids: Vec<_> = ids.collect();
        cx.counters.stale_refused += ids.len() as u64;
        let fill = |bundle: &mut Bundle| proofs.iter().for_each(|(s, at)| bundle.add(s, *at));
        match to {
            Asker::Client(session) => {
                self.show_to_mates(cx, request, proofs);
                self.feeds.follow_for(cx, &mut self.routing, to, request);
                cx.outbox.reject(now, to, ids, Reason::OfferGone);
                cx.outbox.sessions.bundle(session).map(fill);
            }
            Asker::Peer(peer) => {
                let mut bundle = Bundle::default();
                fill(&mut bundle);
                let refusal = PeerMessage::Stale { id: ids[0], proofs: bundle.take() };
                cx.send(peer, Priority::Lazy, &refusal);
            }
        }
    }
}
