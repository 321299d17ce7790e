//! Fills in the signatures of keys that lie elsewhere.
//!
//! A request or a pass is made as usual, with a blank for its signature. Nothing with a blank leaves,
//! and one key's requests to one group leave in the order in which they were made.

use super::Core;
use super::jobs::{Body, Excuse, Purpose, Wait, Work};
use crate::{Outcome, Reader, Signed, Signer, Ticket, ToSign, Unserved};
use harbourline_types::{
    ClientMessage, Domain, GroupId, Pass, PeerId, PublicKey, Reason, Signature, SignedRequest,
    SignedSeal,
};
use hashbrown::HashMap;
use std::collections::VecDeque;
use std::sync::Arc;

/// A signature that the core waits for. Give the result to [`Core::handle_signature`].
pub struct Wanted {
    pub ticket: Ticket,
    pub signer: Arc<dyn Signer>,
    pub what: ToSign,
}

#[derive(Default)]
pub struct Signatures {
    wanted: Vec<Wanted>,
    awaited: HashMap<Ticket, Awaited>,
    /// The jobs that have a blank, or were made after one that has.
    lines: HashMap<(PublicKey, GroupId), VecDeque<(u64, Ticket)>>,
}

struct Awaited {
    key: PublicKey,
    message: Vec<u8>,
    job: u64,
    blank: Blank,
}

enum Blank {
    InRequest(GroupId),
    /// In a copy that goes on this connection.
    InPass {
        copy: Box<ClientMessage>,
        peer: PeerId,
        session: u32,
    },
}

fn pass_in(message: &mut ClientMessage) -> Option<&mut Pass> {
    match message {
        ClientMessage::ReadAs { pass, .. } => pass.as_deref_mut(),
        ClientMessage::FetchAs { credentials, .. } => credentials.pass.as_mut(),
        _ => None,
    }
}

impl Core {
    /// The signatures to ask for since the last call. Call it after each poll.
    pub fn take_wanted_signatures(&mut self) -> Vec<Wanted> {
        std::mem::take(&mut self.signatures.wanted)
    }

    fn want(&mut self, signer: Arc<dyn Signer>, actions: Vec<Signed>, awaited: Awaited) -> Ticket {
        let ticket = Ticket(self.jobs.take_number());
        let what = ToSign { message: awaited.message.clone(), actions };
        self.signatures.wanted.push(Wanted { ticket, signer, what });
        self.signatures.awaited.insert(ticket, awaited);
        ticket
    }

    /// Holds back a request that its author has just made, if that left a blank.
    pub(super) fn seek_signature(&mut self, number: u64) {
        let Some(job) = self.jobs.table.get_mut(&number) else { return };
        let signer = job.author.as_ref().and_then(|it| it.trader.key.signer());
        let (Some(signer), Some(it)) = (signer.cloned(), job.work.signed().cloned()) else {
            return;
        };
        job.wait = Wait::Signature;
        let (request, group) = (&it.request, job.group);
        let actions = (0..request.actions.len()).map(|at| Signed::at(request, at)).collect();
        let (key, message) = (request.signing_key(), request.message(self.genesis.id()));
        let awaited = Awaited { key, message, job: number, blank: Blank::InRequest(group) };
        let ticket = self.want(signer, actions, awaited);
        self.signatures.lines.entry((key, group)).or_default().push_back((number, ticket));
    }

    /// Sends a copy of a job, once any pass in it is signed. Returns the connection that it goes on.
    pub(super) fn send_copy(&mut self, job: u64, peer: PeerId, mut copy: ClientMessage) -> u32 {
        let signer = match self.jobs.table[&job].access.as_ref().and_then(|it| it.reader.as_ref()) {
            Some(Reader::Key(trader)) => trader.key.signer().cloned(),
            _ => None,
        };
        let Some((signer, pass)) = signer.zip(pass_in(&mut copy)) else {
            return self.pool.send(peer, copy);
        };
        let (key, message) = (pass.leave.key, Domain::Pass.message(self.genesis.id(), &pass.leave));
        let session = self.pool.get(peer).map_or(0, |broker| broker.session);
        let blank = Blank::InPass { copy: copy.into(), peer, session };
        self.want(signer, Vec::new(), Awaited { key, message, job, blank });
        session
    }

    /// Takes a signer's answer. Without a valid signature, the request or the caller's read ends unsent.
    pub fn handle_signature(&mut self, ticket: Ticket, signature: Option<Signature>) {
        let Some(Awaited { key, message, job, blank }) = self.signatures.awaited.remove(&ticket)
        else {
            return;
        };
        let signature = signature.filter(|it| key.verify(&message, it));
        match (blank, signature) {
            (Blank::InRequest(group), _) => {
                match signature {
                    Some(signature) => self.fill_request(job, signature),
                    None => self.drop_request(job),
                }
                self.release_line((key, group));
            }
            (Blank::InPass { mut copy, peer, session }, Some(signature)) => {
                pass_in(&mut copy).into_iter().for_each(|pass| pass.signature = signature);
                if self.jobs.table.contains_key(&job) && self.pool.holds(peer, session) {
                    self.pool.send(peer, *copy);
                }
            }
            (Blank::InPass { peer, .. }, None) => self.drop_pass(job, peer),
        }
    }

    fn fill_request(&mut self, number: u64, signature: Signature) {
        let Some(job) = self.jobs.table.get_mut(&number) else { return };
        let Work::Request { body: Body::Plain(signed) | Body::ToSeal(signed), open, .. } =
            &mut job.work
        else {
            return;
        };
        *signed = Arc::new(SignedRequest::new(signed.request.clone(), signature));
        if let Some(seal) = &mut job.first_seal {
            *seal = Arc::new(SignedSeal { seal: seal.seal.clone(), signature });
        }
        for (position, id) in signed.ids().iter().enumerate().filter(|it| open.contains(it.1)) {
            self.actions.entry(*id).and_modify(|it| it.sent_in(number, signed.clone(), position));
        }
    }

    fn drop_request(&mut self, number: u64) {
        let Some(job) = self.jobs.remove(number) else { return };
        let Work::Request { open, .. } = job.work else { return };
        for id in open {
            self.finish(id, Outcome::NotSent(Reason::BadSignature));
        }
    }

    /// The client's own reads ask the signer again with their next copy.
    fn drop_pass(&mut self, number: u64, peer: PeerId) {
        let Some(job) = self.jobs.table.get_mut(&number) else { return };
        if let Work::Read(_, Purpose::Caller(tag)) | Work::Fetch(_, Purpose::Caller(tag)) = job.work
        {
            self.reply(number, tag, Err(Unserved::Rejected(Reason::BadSignature)));
            self.jobs.remove(number);
        } else if let Some(attempt) = job.attempts.iter_mut().find(|it| it.peer == peer) {
            attempt.excuse = Some(Excuse::Misfit);
        }
    }

    fn release_line(&mut self, of: (PublicKey, GroupId)) {
        let Some(mut line) = self.signatures.lines.remove(&of) else { return };
        while let Some((number, _)) =
            line.pop_front_if(|(_, ticket)| !self.signatures.awaited.contains_key(ticket))
        {
            self.jobs.table.entry(number).and_modify(|job| job.wait = Wait::Broker);
            self.jobs.unplaced.push_back(number);
        }
        self.signatures.lines.extend((!line.is_empty()).then_some((of, line)));
    }
}
