//! An input's way in: limits first, and then signatures, in batches.

use super::Admission;
use super::quota::{Traffic, weight};
use crate::context::Context;
use crate::outbox::Asker;
use crate::routing::route_health::RouteHealth;
use harbourline_types::{
    ActionId, GroupId, Input, Membership, Micros, Query, Read, Reason, Verified, Verifier, limits,
};
use std::collections::BTreeSet;

/// What a bad signature costs its sender, in actions, since it spoils a whole batch's check.
const FORGERY_COST: u64 = 100;

/// A session that is past its rate may send one part in this many of it more, in protective requests.
const RESERVE_SHARE: u64 = 10;

/// How many times its usual cost a stream extract has when it is not new.
const REPEAT_FACTOR: u64 = 10;

/// The ids by which an input's answers are found.
pub fn ids(input: &Input) -> Vec<ActionId> {
    match input {
        Input::Request { request, .. } => request.ids().to_vec(),
        Input::Sealed { seal, .. } => seal.seal.ids.clone(),
        Input::Read(read) => vec![read.id],
        Input::Match(hint) => vec![hint.id],
        Input::Stream(_)
        | Input::Word(_)
        | Input::Approval(_)
        | Input::Membership(_)
        | Input::Revise
        | Input::Unsealing(_)
        | Input::Signer(_) => Vec::new(),
    }
}

/// The group that must order `input`, if there is one.
pub fn destination(cx: &Context, input: &Input) -> Option<GroupId> {
    let group = match input {
        Input::Request { request, .. } => request.request.group,
        Input::Sealed { seal, .. } => seal.seal.group,
        Input::Stream(_) | Input::Word(_) => cx.group(),
        Input::Read(read) => read.id.group,
        Input::Match(hint) => hint.id.group,
        Input::Membership(Membership::Consent(signed)) => signed.consent.group,
        Input::Membership(Membership::Motion(signed)) => signed.motion.group,
        // These are a member's own word, which it orders for nobody else.
        Input::Approval(_)
        | Input::Membership(_)
        | Input::Revise
        | Input::Signer(_)
        | Input::Unsealing(_) => {
            return None;
        }
    };
    cx.genesis.asset(group).map(|_| group)
}

/// Whether this peer is the one to order `input`. A client's input first takes a route.
pub fn is_ours_to_order(cx: &Context, from: Asker, input: &Input) -> bool {
    matches!(from, Asker::Peer(_)) && destination(cx, input) == Some(cx.group())
}

/// Whether `input` is a request whose signature is all that entitles its sender to the answers. An
/// id can be guessed, and its answers may reach this peer for someone else.
fn opens_private_answers(cx: &Context, input: &Input) -> bool {
    matches!(input, Input::Request { .. }) && cx.genesis.guards_accounts()
}

/// An input after the check of its batch.
pub enum Checked {
    ToOrder(Verified<Input>),
    /// It has had a spot check at most.
    ToPassOn(Input),
    Forged(Input),
}

impl Admission {
    /// Charges for `input`, and says why not if this peer will not take it from that sender.
    pub fn screen(
        &mut self,
        cx: &mut Context,
        health: &mut RouteHealth,
        from: Asker,
        input: &Input,
    ) -> Result<(), Reason> {
        let is_within_rate = match (from, input) {
            (Asker::Peer(peer), Input::Stream(extract)) => {
                match self.repeats.is_new(peer, &extract.header.header) {
                    true => self.charge(cx, from, Traffic::Streams, weight(input)),
                    false => self.charge(
                        cx,
                        from,
                        Traffic::RepeatedStreams,
                        REPEAT_FACTOR * weight(input),
                    ),
                }
            }
            (Asker::Peer(peer), Input::Word(word)) => {
                !cx.is_mate(peer) && self.words.admits(cx.now.monotonic, peer, word)
            }
            (Asker::Peer(peer), _) => self.charge_input(cx, health, peer, input),
            (Asker::Client(session), _) => {
                let (now, rate) = (cx.now.monotonic, cx.tuning.limits.session_rate / RESERVE_SHARE);
                self.charge(cx, from, Traffic::Inputs, weight(input))
                    || input.class().is_protective()
                        && (cx.outbox.sessions.reserve(session))
                            .is_some_and(|it| it.take(now, weight(input), rate))
            }
        };
        if !is_within_rate {
            return Err(Reason::RateLimited);
        }
        let destination = destination(cx, input).ok_or(Reason::WrongGroup)?;
        match (from, input) {
            (_, Input::Request { request, .. }) if !request.request.within_limits() => {
                Err(Reason::Malformed)
            }
            (_, Input::Sealed { seal, .. }) if !seal.seal.within_limits() => Err(Reason::Malformed),
            // The ledger would not answer it, and the route would get the blame.
            (
                _,
                Input::Read(Read {
                    query: Query::Balances(accounts) | Query::Holdings(accounts),
                    ..
                }),
            ) if accounts.len() > limits::MAX_PAGE as usize => Err(Reason::Malformed),
            (_, Input::Read(Read { query: Query::Handovers(known), .. }))
                if known.len() > 2 * cx.genesis.most_groups() =>
            {
                Err(Reason::Malformed)
            }
            (_, Input::Read(Read { query: Query::Newcomer(known), .. }))
                if known.len() > harbourline_types::MAX_NEWCOMERS =>
            {
                Err(Reason::Malformed)
            }
            (Asker::Client(_), _) => Ok(()),
            // A peer speaks for its own group's brokers and streams only.
            (Asker::Peer(peer), Input::Request { broker, .. } | Input::Sealed { broker, .. })
                if broker.group() != peer.group() =>
            {
                Err(Reason::Malformed)
            }
            (Asker::Peer(peer), Input::Stream(extract))
                if extract.header.header.group != peer.group() =>
            {
                Err(Reason::Malformed)
            }
            (Asker::Peer(peer), _) if ![peer.group(), destination].contains(&cx.group()) => {
                Err(Reason::WrongGroup)
            }
            _ => Ok(()),
        }
    }

    /// Spends `cost` of the asker's rate; false if it has too little left.
    pub fn charge(&mut self, cx: &mut Context, asker: Asker, traffic: Traffic, cost: u64) -> bool {
        let (now, limits) = (cx.now.monotonic, &cx.tuning.limits);
        match asker {
            Asker::Client(session) => match traffic {
                Traffic::Fetches => cx.outbox.sessions.fetch_rate(session),
                _ => cx.outbox.sessions.rate(session),
            }
            .is_some_and(|rate| rate.take(now, cost, limits.session_rate)),
            Asker::Peer(peer) => {
                self.peer_rates[peer.index()][traffic as usize].take(now, cost, limits.peer_rate)
            }
        }
    }

    /// Tells `from`, if it deserves to hear, that `input` goes no further.
    pub fn turn_away(
        &mut self,
        cx: &mut Context,
        health: &RouteHealth,
        from: Asker,
        input: &Input,
        reason: Reason,
    ) {
        if matches!(input, Input::Word(_)) {
            return;
        }
        cx.counters.rejected += 1;
        if !self.deserves_reply(cx.now.monotonic, health, from) {
            return;
        }
        let ids = ids(input);
        if !ids.is_empty() {
            cx.outbox.reject(cx.now.monotonic, from, ids, reason);
        }
    }

    /// Keeps `input` for the next batch.
    pub fn push(&mut self, from: Asker, input: Input) {
        self.unchecked.push((from, input));
    }

    pub fn next_wake(&self) -> Option<Micros> {
        let waits = [self.for_next_wave.next_wake(), self.lease_wait.next_wake()];
        self.unchecked.first().map(|_| 0).or(waits.into_iter().flatten().min())
    }

    pub fn take_batch(&mut self) -> Option<Vec<(Asker, Input)>> {
        Some(std::mem::take(&mut self.unchecked)).filter(|batch| !batch.is_empty())
    }

    /// Checks the signatures of `batch` all at once. What this peer only passes on gets spot
    /// checks.
    pub fn check(
        &mut self,
        cx: &mut Context,
        verifier: &mut Verifier,
        batch: Vec<(Asker, Input)>,
    ) -> Vec<(Asker, Checked)> {
        let (mut to_check, mut arrivals) = (Vec::new(), Vec::new());
        for (from, input) in batch {
            if is_ours_to_order(cx, from, &input)
                || opens_private_answers(cx, &input)
                || self.spot_checks.must_check(cx.now.monotonic, from)
            {
                to_check.push(input);
                arrivals.push((from, None));
            } else {
                arrivals.push((from, Some(input)));
            }
        }
        let checked = verifier.verify_each(to_check);
        let senders = arrivals.iter().filter(|(_, trusted)| trusted.is_none());
        let forgers: BTreeSet<_> =
            senders.zip(&checked).filter(|(_, c)| c.is_err()).map(|(s, _)| s.0).collect();
        let mut checked = checked.into_iter();
        let conclude = |(from, trusted)| {
            let verdict = match trusted {
                // The next hop would charge this peer for the forgeries that it let through.
                Some(input) if forgers.contains(&from) => verifier.verify(input),
                Some(input) => return (from, Checked::ToPassOn(input)),
                None => checked.next().expect("one for each input checked"),
            };
            (from, self.judge(cx, from, verdict))
        };
        arrivals.into_iter().map(conclude).collect()
    }

    fn judge(
        &mut self,
        cx: &mut Context,
        from: Asker,
        verdict: Result<Verified<Input>, Input>,
    ) -> Checked {
        self.spot_checks.checked(cx.now.monotonic, from, verdict.is_ok());
        match verdict {
            Ok(input) if is_ours_to_order(cx, from, &input) => Checked::ToOrder(input),
            Ok(input) => Checked::ToPassOn(input.into_inner()),
            Err(input) => {
                let is_stream = input.is_of_a_stream();
                let traffic = if is_stream { Traffic::Streams } else { Traffic::Inputs };
                self.charge(cx, from, traffic, FORGERY_COST);
                Checked::Forged(input)
            }
        }
    }
}
