//! An input's way in: limits, signatures, and then either the order or the next hop.

use crate::courier::on_a_fills_path;
use crate::links::Haste;
use crate::outbox::Asker;
use crate::peer::Peer;
use crate::quota::{Traffic, only_cancels, weight};
use crate::routes::ROUTES;
use crate::wire::PeerMessage;
use harbourline_replica::Urgency;
use harbourline_types::{
    Action, ActionId, GroupId, Input, Message, PeerId, Query, Read, Reason, Record, Request, Seat,
    TimeInForce, Verified, limits,
};
use std::collections::BTreeSet;

/// What a bad signature costs its sender, in actions, since it spoils a whole batch's check.
const FORGERY_COST: u64 = 100;

/// Inputs whose signatures are checked without waiting for more.
const FULL_BATCH: usize = 256;

/// How many times its usual cost a stream extract has when it is not new.
const REPEAT_FACTOR: u64 = 10;

/// A queue shorter than this is no overload, however old: the group is waiting out a fault.
const SHORT_QUEUE: usize = 256;

/// The pressure from which cancels pass the orders that wait.
const CANCELS_FIRST: u64 = 60;

/// The orders of a trader that sends more than this in a second are taken for quotes, unless they
/// can only take.
const QUOTER_RATE: u64 = 20;

/// Whether `action` can only take, and never rests.
fn takes(action: &Action) -> bool {
    match action {
        Action::Place(order) => matches!(order.tif, TimeInForce::Ioc | TimeInForce::Fok),
        other => matches!(other, Action::Take { .. } | Action::Sweep { .. }),
    }
}

/// The ids by which an input's answers are found.
fn ids(input: &Input) -> Vec<ActionId> {
    match input {
        Input::Request { request, .. } => request.request.identified().map(|(id, _)| id).collect(),
        Input::Read(read) => vec![read.id],
        Input::Match(hint) => vec![hint.id],
        Input::Stream(_) | Input::Approval(_) | Input::Revise => Vec::new(),
    }
}

impl Peer {
    /// The group that must order `input`, if there is one.
    fn destination(&self, input: &Input) -> Option<GroupId> {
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
            (_, Input::Read(Read { query: Query::Balances(accounts), .. }))
                if accounts.len() > limits::MAX_PAGE as usize =>
            {
                Err(Reason::Malformed)
            }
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

    pub(crate) fn turn_away(&mut self, from: Asker, input: &Input, reason: Reason) {
        self.counters.rejected += 1;
        if !self.deserves_reply(from) {
            return;
        }
        let ids = ids(input);
        if !ids.is_empty() {
            self.outbox.reject(self.now.monotonic, from, ids, reason);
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
            self.next_check = now + self.tempo.check_gap();
        }
        while !self.unchecked.is_empty() {
            let (mut to_check, mut arrivals) = (Vec::new(), Vec::new());
            for (from, input) in std::mem::take(&mut self.unchecked) {
                let orders = self.orders(from, &input);
                if orders && !self.has_room_for(from, &input) {
                    self.turn_away(from, &input, Reason::Overloaded);
                } else if orders || self.trust.must_check(now, from) {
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
        self.trust.checked(self.now.monotonic, from, checked.is_ok());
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
    fn watch(&mut self, from: Asker, input: &Input) -> Vec<ActionId> {
        let ids = ids(input);
        ids.iter().for_each(|id| self.watches.add(self.now.monotonic, *id, from));
        ids
    }

    /// Passes on a client's input as its broker, or a member's as the gateway.
    fn relay(&mut self, from: Asker, input: Input) {
        let (now, Some(group)) = (self.now.monotonic, self.destination(&input)) else { return };
        if !self.brakes.allow(now, group, (from, only_cancels(&input)), weight(&input)) {
            return self.turn_away(from, &input, Reason::Overloaded);
        }
        let mut urgent = self.is_urgent(from, &input);
        if let Input::Request { request, .. } = &input {
            let used =
                self.trader_use.add(now, (from, request.request.signing_key()), weight(&input));
            if used > self.tuning.limits.trader_rate && matches!(from, Asker::Client(_)) {
                return self.turn_away(from, &input, Reason::RateLimited);
            }
            urgent &= used < QUOTER_RATE || request.request.actions.iter().any(|(_, a)| takes(a));
        }
        let ids = self.watch(from, &input);
        if matches!(from, Asker::Peer(_)) {
            return self.forward(PeerId::new(group, self.id.seat()), input, urgent);
        }
        self.counters.brokered += ids.len() as u64;
        if let Some(first) = ids.first() {
            let route = self.routes.seat(now, group, &self.detours);
            self.routes.sent(now, *first, input.clone(), urgent, route);
        }
        self.dispatch(input, urgent);
    }

    /// Whether a fill may be waiting on `input`.
    fn is_urgent(&mut self, from: Asker, input: &Input) -> bool {
        let extract = match input {
            Input::Stream(extract) => extract,
            Input::Request { request, .. } => {
                return self.may_fill(&request.request) && self.doom(&request.request).is_none();
            }
            Input::Read(_) | Input::Match(_) | Input::Approval(_) | Input::Revise => return true,
        };
        let (source, mut urgent, mut news) = (extract.header.header.group, false, false);
        for (_, record) in extract.decoded() {
            if let Record::Sent(envelope) = record {
                urgent |= on_a_fills_path(source, &envelope.message);
                news |= envelope.message != Message::Ack;
            }
        }
        if news && from == Asker::Peer(PeerId::new(source, self.id.seat())) {
            self.courier.heard(self.now.monotonic, source);
        }
        urgent
    }

    /// A member can see whether an order crosses. Others go by its kind.
    fn may_fill(&self, request: &Request) -> bool {
        if request.group == self.id.group() {
            return self.replica.is_executing() || self.replica.machine().would_claim(request);
        }
        let may_cross =
            |action: &Action| matches!(action, Action::Place(o) if o.tif == TimeInForce::Gtc);
        request.actions.iter().any(|(_, action)| takes(action) || may_cross(action))
    }

    /// Sends a client's input by the current route to its group.
    fn dispatch(&mut self, input: Input, urgent: bool) {
        let Some(group) = self.destination(&input) else { return };
        let seat = self.routes.seat(self.now.monotonic, group, &self.detours);
        let now = self.now.monotonic;
        if urgent && let Some(third) = self.routes.hedge(now, group, seat, &self.detours) {
            self.send_by(third, group, input.clone(), urgent);
        }
        self.send_by(seat, group, input, urgent);
    }

    fn send_by(&mut self, seat: Seat, group: GroupId, input: Input, urgent: bool) {
        let direct = seat == self.id.seat();
        let next = PeerId::new(if direct { group } else { self.id.group() }, seat);
        if next == self.id {
            self.unchecked.push((Asker::Peer(self.id), input));
        } else {
            self.forward(next, input, urgent);
        }
    }

    fn forward(&mut self, to: PeerId, input: Input, urgent: bool) {
        if !self.may_send(to, &input) {
            self.counters.rejected += 1;
            return self.rejected(to, ids(&input), Reason::RateLimited);
        }
        let haste = if urgent { Haste::Urgent } else { Haste::Lazy };
        let is_refusable = !self.refusable.is_empty()
            && ids(&input).first().is_some_and(|id| self.refusable.remove(id));
        let message =
            if is_refusable { PeerMessage::Claim(input) } else { PeerMessage::Input(input) };
        self.outbox.links.send(self.now.monotonic, to, haste, &message);
        self.outbox.links.expect_answer(to);
    }

    /// Admission comes before the check of signatures, so that a refusal costs next to nothing.
    /// Streams finish work that is already under way, so load never turns them away.
    fn has_room_for(&mut self, from: Asker, input: &Input) -> bool {
        let pressure = self.pressure();
        // The ledger is not waited for: while it is at work, everyone has the benefit of the doubt.
        let has_funds = |owner: &_| {
            let balance = || self.replica.machine().balance(owner);
            self.replica.is_executing() || balance().free > 0 || balance().escrowed > 0
        };
        matches!(input, Input::Stream(_))
            || self.admission.admits(self.now.monotonic, (from, input), pressure, has_funds)
    }

    fn pressure(&mut self) -> u64 {
        let backlog = self.replica.backlog();
        let wait = if backlog.inputs < SHORT_QUEUE { 0 } else { backlog.age_micros };
        self.admission.pressure(self.now.monotonic, wait, self.tuning.limits.overload_after_ms)
    }

    fn order(&mut self, from: Asker, input: Verified<Input>) {
        if from != Asker::Peer(self.id) {
            self.watch(from, &input);
        }
        let is_stream = matches!(*input, Input::Stream(_));
        if !self.replica.is_caught_up() || (!is_stream && self.is_cut_off()) {
            return self.turn_away(from, &input, Reason::CatchingUp);
        }
        // A fill has waited its turn once, as an order, and holds others' funds until it ends.
        let passes = self.replica.backlog().inputs >= SHORT_QUEUE
            && (is_stream || (only_cancels(&input) && self.pressure() >= CANCELS_FIRST));
        let urgency = match (self.is_urgent(from, &input), passes) {
            (_, true) => Urgency::Foremost,
            (true, false) => Urgency::Urgent,
            (false, false) => Urgency::Lazy,
        };
        if !self.has_revised
            && let Ok(mark) = self.replica.verifier().verify(Input::Revise)
        {
            self.has_revised = self.replica.submit(mark, urgency, self.now).is_ok();
        }
        let copy = (!is_stream).then(|| Input::clone(&input));
        if self.replica.submit(input, urgency, self.now).is_err()
            && let Some(input) = copy
        {
            self.turn_away(from, &input, Reason::Overloaded);
        }
    }

    /// Handles the next hop's refusal to order some inputs.
    pub(crate) fn rejected(&mut self, by: PeerId, ids: Vec<ActionId>, reason: Reason) {
        let (now, Some(first)) = (self.now.monotonic, ids.first().copied()) else { return };
        if self.genesis.asset(first.group).is_none()
            || ![first.group, self.id.group()].contains(&by.group())
        {
            return;
        }
        let is_ours = self.watches.askers(&first).is_some();
        if is_ours && matches!(reason, Reason::Overloaded | Reason::RateLimited) {
            self.brakes.tighten(now, first.group);
        }
        if reason == Reason::CatchingUp && by.group() == first.group && self.depends_on(by) {
            self.pulse.suspect(now, by);
        }
        // One member's word is not enough, since it may be behind or lying. But a member that
        // still answers other requests is believed when it says that it is overloaded.
        let tries = match reason {
            Reason::Overloaded if self.routes.is_answering(now, first.group) => 1,
            Reason::Overloaded => 2,
            _ => ROUTES as u8,
        };
        let again =
            self.routes.turned_away(now, &first, tries).map(|o| (o.input.clone(), o.urgent));
        let verifier = self.replica.verifier();
        let again = again.filter(|(input, _)| verifier.all_valid([input]));
        let askers = self.watches.askers(&first).cloned().unwrap_or_default();
        for asker in askers {
            let concerned = match asker {
                // A client would take that to be about its broker, and leave it.
                Asker::Client(_) => again.is_none() && reason != Reason::CatchingUp,
                Asker::Peer(peer) => peer.group() == self.id.group() && by.group() != peer.group(),
            };
            if concerned {
                self.outbox.reject(now, asker, ids.clone(), reason);
            }
        }
        if let Some(again) = again {
            if self.routes.seat(now, first.group, &self.detours) == by.seat() {
                self.routes.fail(now, first.group, by.seat());
            }
            self.send_again(vec![again]);
        }
    }

    /// Sends clients' inputs again, after their route has moved.
    pub(crate) fn send_again(&mut self, inputs: Vec<(Input, bool)>) {
        self.counters.resent += inputs.len() as u64;
        for (input, urgent) in inputs {
            if let Some(id) = ids(&input).first() {
                let route = self.routes.seat(self.now.monotonic, id.group, &self.detours);
                self.routes.went_by(id, route);
            }
            self.dispatch(input, urgent);
        }
    }
}
