//! What a read or a fetch shows, so that custodians serve it (A2).

use super::Core;
use super::jobs::Job;
use crate::{Ticket, Trader};
use harbourline_types::{
    ActionId, Asked, Bearer, ClientMessage, Credentials, Digest, Domain, Extract, GroupId, Leave,
    Millis, NetworkId, Pass, PeerId, SEATLESS, Scope, Select, SignedRequest, Tag,
};
use std::sync::Arc;

/// A pass for one question lasts between one and two of these. The same question gets the same
/// pass meanwhile, whose signature peers check only once.
const PASS_SPAN_MS: Millis = 30_000;

/// Who asks about accounts.
#[derive(Clone, Debug)]
pub enum Reader {
    /// An owner, a key that it has granted, or an auditor. It signs each question for the one
    /// broker that carries it.
    Key(Trader),
    /// A pass that was signed elsewhere, for this client's one broker.
    Pass(Arc<Pass>),
}

impl Reader {
    /// It does not, if it has the pass of a call that does not need that.
    fn allows(&self, asked: Asked) -> bool {
        let Reader::Pass(pass) = self else { return true };
        pass.leave.scope.question().is_none_or(|question| question.needs(asked))
    }
}

/// All that a caller can show. With none of it, only what is public is served.
#[derive(Clone, Debug, Default)]
pub struct Access {
    pub reader: Option<Reader>,
    /// As in [`Credentials`].
    pub request: Option<Arc<SignedRequest>>,
    pub records: Vec<Extract>,
}

impl Trader {
    /// Lets `broker` read, until then, all that this key may. Whoever has the pass can use it there.
    /// `secret` must be random. A delegated key's pass is for its one account. It cites nothing, so it is
    /// no good for up to a day after [`crate::Client::withdraw_passes`]; [`crate::Client::pass`] is.
    /// Only that one can have a [`crate::Signer`] sign.
    pub fn pass(
        &self,
        network: &NetworkId,
        (broker, until): (PeerId, Millis),
        secret: Tag,
    ) -> Pass {
        self.pass_for(network, (broker, until), secret, Scope::Any)
    }

    /// The same, with the `scope` that the secret's lock gives.
    pub fn pass_for(
        &self,
        network: &NetworkId,
        (broker, until): (PeerId, Millis),
        secret: Tag,
        scope: impl FnOnce(Digest) -> Scope,
    ) -> Pass {
        let (key, account) = (self.public_key(), self.signer.map(|_| self.owner));
        let leave = Leave {
            key,
            account,
            broker,
            until,
            scope: scope(harbourline_types::pass_lock(broker, &secret)),
        };
        self.sign_leave(network, leave, Bearer::Secret(secret))
    }

    fn sign_leave(&self, network: &NetworkId, leave: Leave, bearer: Bearer) -> Pass {
        let signature = self.key.sign_if_here(&Domain::Pass.message(network, &leave));
        Pass { leave, signature, bearer }
    }
}

impl Core {
    /// Has a read or a fetch that was just asked for show `access`.
    pub fn show(&mut self, ticket: Ticket, access: &Access) {
        if let Some(job) = self.jobs.table.get_mut(&ticket.0) {
            job.access = self.genesis.guards_accounts().then(|| access.clone().into());
        }
    }

    /// Has `reader` ask for whatever else the outcome of an action needs, such as its owner's history.
    pub fn show_for(&mut self, id: &ActionId, reader: Option<&Reader>) {
        let pending = self.actions.get_mut(id).filter(|_| self.genesis.guards_accounts());
        let Some((pending, reader)) = pending.zip(reader) else { return };
        let earlier = pending.reader.replace(reader.clone());
        if pending.search().is_some() && earlier.is_none_or(|it| it.name() != reader.name()) {
            self.search_anew(*id);
        }
    }

    /// `message`, which is a copy of `job`, with what it must show on its way through `broker`.
    pub(super) fn dress(&self, job: &Job, broker: PeerId, message: ClientMessage) -> ClientMessage {
        let reader = job.access.as_ref().and_then(|access| access.reader.as_ref());
        match (message, &job.access) {
            (ClientMessage::Read(read), _)
                if self.genesis.guards_accounts() && !read.query.accounts().is_empty() =>
            {
                // A broker's client follows an account for other calls than this one.
                let following = Asked::Read(job.group, &read.query, true);
                let follows =
                    self.followed_by(job).is_some() && reader.is_none_or(|it| it.allows(following));
                let asked = Asked::Read(job.group, &read.query, follows);
                let pass = reader.and_then(|it| self.pass(it, (job.group, broker), asked, false));
                let pass = pass.map(Box::new);
                ClientMessage::ReadAs { read, pass, follows }
            }
            (ClientMessage::Fetch { token, fetch }, Some(access))
                if !matches!(fetch.select, Select::Deltas { .. } | Select::Public { .. }) =>
            {
                let names_owner = !matches!(fetch.select, Select::Account { .. });
                let to = (job.group, broker);
                let credentials = Credentials {
                    pass: reader
                        .and_then(|it| self.pass(it, to, Asked::Fetch(&fetch), names_owner)),
                    request: access.request.clone(),
                    records: access.records.clone(),
                };
                ClientMessage::FetchAs { token, fetch, credentials: credentials.into() }
            }
            (message, _) => message,
        }
    }

    /// The pass `names_owner` if the question itself does not say whose records are wanted.
    fn pass(
        &self,
        reader: &Reader,
        (group, broker): (GroupId, PeerId),
        asked: Asked,
        names_owner: bool,
    ) -> Option<Pass> {
        let until =
            (self.group_time(self.now, group) / PASS_SPAN_MS + 2).saturating_mul(PASS_SPAN_MS);
        let trader @ Trader { owner, signer, .. } = match reader {
            Reader::Key(trader) => trader,
            // What a call's pass does not cover, other credentials may open.
            Reader::Pass(pass) => {
                let carried = || pass.carried(self.genesis.id(), (broker, until), asked);
                return reader.allows(asked).then(carried);
            }
        };
        let account = signer.and(names_owner.then_some(*owner));
        let scope = Scope::One(asked.digest());
        let leave = Leave { key: signer.unwrap_or(*owner), account, broker, until, scope };
        Some(trader.sign_leave(self.genesis.id(), leave, Bearer::Named))
    }

    /// Whether a refusal of the job's pass may be down to a clock that this client has yet to set.
    /// If so it asks the time, and the job's next copy has a new pass.
    pub(super) fn mends_pass(&mut self, number: u64) -> bool {
        let Some(job) = self.jobs.table.get(&number) else { return false };
        let is_unset = !self.knows_time(self.now, job.group);
        let signs = |access: &Access| match &access.reader {
            // This client dates only the relay, so with a set clock the fault is the pass's own.
            Some(Reader::Pass(pass)) => pass.leave.broker == SEATLESS && is_unset,
            reader => reader.is_some(),
        };
        let (group, signs) = (job.group, job.access.as_deref().is_some_and(signs));
        if signs {
            self.sync_clock(group);
        }
        signs
    }
}
