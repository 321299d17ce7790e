//! Passes on a request that was sealed elsewhere (A7).
//!
//! Anyone can put any id on a seal, so a seal holds none and is given no answer. It is sent until a
//! broker brings the signed request that it opened to. From then on it is that request.

use super::Core;
use super::jobs::{Body, Work};
use super::resolve::Pending;
use crate::{Event, Options, SubmitError, Ticket};
use harbourline_types::{Digest, SignedRequest, SignedSeal, io::Now};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Core {
    /// Sends a request that was sealed elsewhere. After [`Event::Opened`], each of its ids gets an
    /// outcome. A seal with nothing true in it is never opened, and is sent until [`Core::forget`].
    pub fn submit_sealed(
        &mut self,
        now: Now,
        signed: Arc<SignedSeal>,
        options: Options,
    ) -> Result<Ticket, SubmitError> {
        let (group, open) = (signed.seal.group, signed.seal.ids.clone());
        self.admit(now, group)?;
        if !signed.seal.within_limits() || BTreeSet::from_iter(&open).len() < open.len() {
            return Err(SubmitError::Malformed);
        } else if !self.verifier.all_valid([&*signed]) {
            return Err(SubmitError::BadSignature);
        } else if !self.is_current(group, signed.seal.epoch) {
            return Err(SubmitError::StaleLocks);
        }
        let (body, claimed, refusable) = (Body::Sealed(signed, options.tag), false, false);
        let ticket =
            self.jobs.add(group, Work::Request { body, open, claimed, refusable }, options.broker);
        self.jobs.table.entry(ticket.0).and_modify(|job| job.only_cancels = options.only_cancels);
        Ok(ticket)
    }

    /// Takes a broker's word that the seal called `name` held `signed`.
    pub(super) fn seal_opened(&mut self, name: Digest, signed: &Arc<SignedRequest>) {
        if !signed.request.within_limits() {
            return;
        }
        let ids: Vec<_> = signed.request.identified().map(|(id, _)| id).collect();
        let is_it = |number: &u64| {
            let relayed = self.jobs.table[number].work.relayed();
            relayed.is_some_and(|(seal, _)| seal.ids == ids && seal.name() == name)
        };
        let jobs: Vec<_> = self.jobs.seals_listing(ids[0]).filter(is_it).collect();
        if !jobs.is_empty() && self.verifier.all_valid([&**signed]) {
            jobs.into_iter().for_each(|number| self.become_request(number, signed));
        }
    }

    /// Makes the job of a seal into that of the request which it held. Actions that are under way
    /// already stay with their own job.
    fn become_request(&mut self, number: u64, signed: &Arc<SignedRequest>) {
        self.jobs.unlist_seal(number);
        let Some(job) = self.jobs.table.get_mut(&number) else { return };
        let Some((_, tag)) = job.work.relayed() else { return };
        let reader = job.access.take().and_then(|access| access.reader);
        let mut open = Vec::new();
        for (position, (id, _)) in signed.request.identified().enumerate() {
            let options = Options { tag, ..Options::default() };
            if let Ok(pending) = self.actions.try_insert(id, Pending::new(options, false)) {
                pending.sent_in(number, signed.clone(), position);
                open.push(id);
            }
        }
        let (body, is_needed) = (Body::Plain(signed.clone()), !open.is_empty());
        job.work = Work::Request { body, open, claimed: false, refusable: false };
        if !is_needed {
            self.jobs.remove(number);
        }
        signed.request.identified().for_each(|(id, _)| self.show_for(&id, reader.as_ref()));
        self.events.push(Event::Opened { ticket: Ticket(number), request: signed.clone() });
    }
}
