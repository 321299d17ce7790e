//! Tells a seal's senders what it held, hop by hop, and has them wait for that request's answers (A7).

use super::Shared;
use crate::Map;
use crate::context::Context;
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::routing::watches::of_opening;
use crate::wire::PeerMessage;
use harbourline_flow::warm;
use harbourline_types::{
    BrokerMessage, Digest, Input, PeerId, Record, SealForm, Seat, SignedRequest, Unsealing,
    Verifier,
};
use std::sync::Arc;

impl Shared {
    /// Opens the seals among a commit's `inputs` that were sent by way of this member. It must come
    /// before the commit's `records` are delivered.
    pub fn open_seals(
        &mut self,
        cx: &mut Context,
        verifier: &mut Verifier,
        inputs: &[(Seat, Input)],
        records: &[Record],
    ) {
        let Some((_, Input::Unsealing(Unsealing::Keys(keys)))) = inputs.last() else { return };
        let admitted = std::cell::LazyCell::new(|| {
            let requests = records.iter().filter_map(|record| match record {
                Record::Admitted(signed) => Some((&signed.signature, signed)),
                _ => None,
            });
            let mut admitted = Map::with_capacity_and_hasher(inputs.len(), Default::default());
            admitted.extend(requests);
            admitted
        });
        let seals = inputs.iter().filter_map(|(_, input)| match input {
            Input::Sealed { seal, .. } => Some(&**seal),
            _ => None,
        });
        seals.clone().for_each(warm);
        seals.clone().for_each(|signed| warm(&signed.seal.ids[..]));
        for signed in seals {
            let name = signed.seal.name();
            let is_awaited =
                |first| self.routing.watches.askers(&of_opening(first, &name)).is_some();
            let key = signed.seal.ids.first().is_some_and(is_awaited).then(|| keys.get(&name));
            let Some(key) = key.flatten() else { continue };
            let is_covered = matches!(signed.seal.form, SealForm::Covered { .. });
            // One signature is good for one message, so the ledger's request under it is this seal's.
            let is_its = |known: &&&Arc<SignedRequest>| {
                is_covered && known.request.signing_key() == signed.seal.signer()
            };
            if let Some(known) = admitted.get(&signed.signature).filter(is_its) {
                self.seal_opened(cx, cx.id, name, known);
            } else if let Some(request) = harbourline_seal::decrypt(&key.0, signed)
                && (is_covered
                    || admitted.get(&request.signature).is_some_and(|known| ***known == request)
                    || verifier.all_valid([&request]))
            {
                self.seal_opened(cx, cx.id, name, &request.into());
            }
        }
    }

    /// Takes the word of `by` that the seal called `name` held `signed`.
    pub fn seal_opened(
        &mut self,
        cx: &mut Context,
        by: PeerId,
        name: Digest,
        signed: &Arc<SignedRequest>,
    ) {
        let (now, request) = (cx.now.monotonic, &signed.request);
        if !request.within_limits() || !self.routing.may_answer_for(by, request.group) {
            return;
        }
        let ids = signed.ids();
        let askers = self.routing.watches.askers(&of_opening(&ids[0], &name));
        // What comes from another member of our group has reached its last hop.
        let onward = by == cx.id || !cx.is_mate(by);
        for asker in askers.cloned().unwrap_or_default() {
            ids.iter().for_each(|id| self.routing.watches.add(now, *id, asker));
            let request = signed.clone();
            match asker {
                Asker::Peer(peer) if onward && peer != cx.id => {
                    cx.send(peer, Priority::Idle, &PeerMessage::Opened { name, request });
                }
                Asker::Client(session) if cx.outbox.sessions.relays(session) => {
                    cx.outbox.sessions.send(session, BrokerMessage::Opened { name, request });
                }
                Asker::Peer(_) | Asker::Client(_) => {}
            }
        }
    }
}
