//! An input's way in: limits and signatures, and then either the order or the next hop.

use crate::admission::quota::{Traffic, weight};
use crate::outbox::Asker;
use crate::peer::Peer;
use harbourline_types::{ActionId, GroupId, Input, Query, Read, Reason, Verified, limits};
use std::collections::BTreeSet;

/// What a bad signature costs its sender, in actions, since it spoils a whole batch's check.
const FORGERY_COST: u64 = 100;

/// Inputs whose signatures are checked without waiting for more.
const FULL_BATCH: usize = 256;

/// How many times its usual cost a stream extract has when it is not new.
const REPEAT_FACTOR: u64 = 10;

/// The ids by which an input's answers are found.
pub(crate) fn ids(input: &Input) -> Vec<ActionId> {
    match input {
        Input::Request { request, .. } => request.request.identified().map(|(id, _)| id).collect(),
        Input::Read(read) => vec![read.id],
        Input::Match(hint) => vec![hint.id],
        Input::Stream(_) | Input::Approval(_) | Input::Revise => Vec::new(),
    }
}

impl Peer {
    /// The group that must order `input`, if there is one.
    pub(crate) fn destination(&self, input: &Input) -> Option<GroupId> {
        let group = match input {
            Input::Request { request, .. } => request.request.group,
            Input::Stream(_) => self.id.group(),
            Input::Read(read) => read.id.group,
            Input::Match(hint) => hint.id.group,
            Input::Approval(approval) => approval.replacement.group,
            Input::Revise => return None,
        };
        self.genesis.asset(group).map(|_| group)
    }

    /// Takes an input, to be checked with the others of this turn.
    pub(crate) fn receive(&mut self, from: Asker, input: Input) {
        if let Err(reason) = self.screen(from, &input) {
            return self.turn_away(from, &input, reason);
        }
        if let Input::Request { request, .. } = &input {
            self.count_claims(from, &request.request);
        }
        self.unchecked.push((from, input));
    }

    pub(crate) fn screen(&mut self, from: Asker, input: &Input) -> Result<(), Reason> {
        let is_within_rate = match (from, input) {
            (Asker::Peer(peer), Input::Stream(extract)) => {
                match self.repeats.is_new(peer, &extract.header.header) {
                    true => self.charge(from, Traffic::Streams, weight(input)),
                    false => {
                        self.charge(from, Traffic::RepeatedStreams, REPEAT_FACTOR * weight(input))
                    }
                }
            }
            (Asker::Peer(peer), _) => self.charge_input(peer, input),
            _ => self.charge(from, Traffic::Inputs, weight(input)),
        };
        if !is_within_rate {
            return Err(Reason::RateLimited);
        }
        let destination = self.destination(input).ok_or(Reason::WrongGroup)?;
        match (from, input) {
            (_, Input::Request { request, .. }) if !request.request.within_limits() => {
                Err(Reason::Malformed)
            }
            // The ledger would not answer it, and the route would get the blame.
            (
                _,
                Input::Read(Read {
                    query: Query::Balances(accounts) | Query::Holdings(accounts),
                    ..
                }),
            ) if accounts.len() > limits::MAX_PAGE as usize => Err(Reason::Malformed),
            (Asker::Client(_), _) if !self.is_ready() => Err(Reason::CatchingUp),
            (Asker::Client(_), _) => Ok(()),
            // A peer speaks for its own group's brokers and streams only.
            (Asker::Peer(peer), Input::Request { broker, .. })
                if broker.group() != peer.group() =>
            {
                Err(Reason::Malformed)
            }
            (Asker::Peer(peer), Input::Stream(extract))
                if extract.header.header.group != peer.group() =>
            {
                Err(Reason::Malformed)
            }
            (Asker::Peer(peer), _) if ![peer.group(), destination].contains(&self.id.group()) => {
                Err(Reason::WrongGroup)
            }
            _ => Ok(()),
        }
    }

    /// Spends `cost` of the asker's rate; false if it has too little left.
    pub(crate) fn charge(&mut self, asker: Asker, traffic: Traffic, cost: u64) -> bool {
        let (now, limits) = (self.now.monotonic, &self.tuning.limits);
        match asker {
            Asker::Client(session) => (self.outbox.sessions.rate(session))
                .is_some_and(|rate| rate.take(now, cost, limits.session_rate)),
            Asker::Peer(peer) => {
                self.peer_rates[peer.index()][traffic as usize].take(now, cost, limits.peer_rate)
            }
        }
    }

    /// Checks this turn's inputs in one batch, and sends each on its way. Those that this peer
    /// only passes on get spot checks.
    pub(crate) fn admit_inputs(&mut self) {
        let now = self.now.monotonic;
        if !self.unchecked.is_empty() && self.unchecked.len() < FULL_BATCH {
            if now < self.next_check {
                return;
            }
            self.next_check = now + self.batching.check_gap();
        }
        while !self.unchecked.is_empty() {
            let (mut to_check, mut arrivals) = (Vec::new(), Vec::new());
            for (from, input) in std::mem::take(&mut self.unchecked) {
                let orders = self.orders(from, &input);
                if orders && !self.has_room_for(from, &input) {
                    self.turn_away(from, &input, Reason::Overloaded);
                } else if orders || self.spot_checks.must_check(now, from) {
                    to_check.push(input);
                    arrivals.push((from, None));
                } else {
                    arrivals.push((from, Some(input)));
                }
            }
            let checked = self.replica.verifier().verify_each(to_check);
            let senders = arrivals.iter().filter(|(_, trusted)| trusted.is_none());
            let forgers: BTreeSet<_> =
                senders.zip(&checked).filter(|(_, c)| c.is_err()).map(|(s, _)| s.0).collect();
            let mut checked = checked.into_iter();
            for (from, trusted) in arrivals {
                match trusted {
                    // The next hop would charge this peer for the forgeries that it let through.
                    Some(input) if forgers.contains(&from) => {
                        let verdict = self.replica.verifier().verify(input);
                        self.admit(from, verdict);
                    }
                    Some(input) => self.relay(from, input),
                    None => self.admit(from, checked.next().expect("one for each input checked")),
                }
            }
        }
        self.refusable.clear();
    }

    /// Whether this peer is the one to order `input`. A client's input first takes a route.
    fn orders(&self, from: Asker, input: &Input) -> bool {
        matches!(from, Asker::Peer(_)) && self.destination(input) == Some(self.id.group())
    }

    fn admit(&mut self, from: Asker, checked: Result<Verified<Input>, Input>) {
        self.spot_checks.checked(self.now.monotonic, from, checked.is_ok());
        match checked {
            Ok(input) if self.orders(from, &input) => self.order(from, input),
            Ok(input) => self.relay(from, input.into_inner()),
            Err(input) => {
                let is_stream = matches!(input, Input::Stream(_));
                let traffic = if is_stream { Traffic::Streams } else { Traffic::Inputs };
                self.charge(from, traffic, FORGERY_COST);
                if let (Asker::Peer(peer), true) = (from, is_stream) {
                    self.forged_by(peer);
                }
                self.turn_away(from, &input, Reason::BadSignature);
            }
        }
    }

    /// Notes that `from` waits for the answers to `input`, and gives their ids.
    pub(crate) fn watch(&mut self, from: Asker, input: &Input) -> Vec<ActionId> {
        let ids = ids(input);
        ids.iter().for_each(|id| self.watches.add(self.now.monotonic, *id, from));
        ids
    }
}
