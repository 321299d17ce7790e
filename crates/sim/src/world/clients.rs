//! Runs the client core, and records what it was asked and what it verified.

use super::{Task, World, links::Node};
use crate::{
    Rng,
    plan::{Act, Call},
};
use anyhow::Result;
use harbourline_client::{
    Config, Core, Delay, Event, Options, Outcome, Output, Reader, Reply, SubmitError, Ticket,
    Trader,
};
use harbourline_types::{
    Action, ActionId, BrokerMessage, Genesis, GroupId, Micros, PeerId, Query, Reading, Reason,
    Request, codec, fixture::trader_key, io::Now,
};
use rand::{Rng as _, seq::IteratorRandom};
use std::{collections::BTreeMap, sync::Arc};

pub struct Client {
    core: Core,
    /// The session that its stamps name.
    pub session: u32,
    pub(super) poll_at: Micros,
    /// When it first had a lease on the roster (T3).
    pub leased_at: Option<Micros>,
    /// The ends of its reads, with the height of each reading.
    pub readings: BTreeMap<Ticket, Option<(u64, Reading)>>,
    pub proofs: BTreeMap<Ticket, Arc<harbourline_client::Proven>>,
    /// The reads that were refused as private.
    pub barred: Vec<Ticket>,
}

/// An action, and what became of it.
pub struct Sent {
    pub id: ActionId,
    pub act: Act,
    /// Its client's, which may since have been started afresh.
    pub session: u32,
    pub at: Micros,
    /// When it was called for, and a number that orders calls of one moment.
    pub called: (Micros, u64),
    pub ended: Option<(Micros, Outcome)>,
    /// Whether its caller was told of an overload.
    pub met_overload: bool,
}

impl Sent {
    /// Whether brokers had no room for it, for any cause.
    pub fn was_turned_away(&self) -> bool {
        self.met_overload || matches!(self.ended, Some((_, Outcome::NotSent(_))))
    }
}

impl Client {
    pub(super) fn new(genesis: &Arc<Genesis>, rng: &mut Rng) -> Client {
        let config = Config {
            brokers: genesis.peers().choose_multiple(rng, 2),
            roam: true,
            ..Config::default()
        };
        Client::with(genesis, config, rng)
    }

    pub(super) fn with(genesis: &Arc<Genesis>, config: Config, rng: &mut Rng) -> Client {
        let mut core = Core::new(genesis.clone(), config, rng.random());
        let session = core.stamp(Now::default(), GroupId(0)).session;
        // It is as old as the network, which has made no commit.
        genesis
            .groups()
            .for_each(|group| core.assume_citation(Now::default(), group, Default::default()));
        let (readings, proofs, barred) = Default::default();
        Client { core, session, poll_at: 0, leased_at: None, readings, proofs, barred }
    }
}

impl World<'_> {
    /// The client's core and its clock. It is polled next.
    pub(super) fn client(&mut self, client: usize) -> (&mut Core, Now) {
        self.wake(Node::Client(client), self.now + 50);
        let now = self.clock(0, self.client_clock_error(client));
        (&mut self.clients[client].core, now)
    }

    pub(super) fn hear_broker(&mut self, client: usize, broker: PeerId, frame: &[u8]) {
        let (core, now) = self.client(client);
        core.handle_frame(now, broker, frame);
    }

    pub(super) fn lose_broker(&mut self, client: usize, broker: PeerId) {
        let (core, now) = self.client(client);
        core.handle_closed(now, broker);
    }

    /// Has the first client ask a group a question.
    pub fn read(&mut self, group: GroupId, query: Query) -> Result<Ticket> {
        let (core, now) = self.client(0);
        Ok(core.read(now, group, query, Options::default())?)
    }

    /// Whether a key with no standing grant signed it in a private network, and has been told that it may not read the answer.
    pub fn is_barred(&self, sent: &Sent) -> bool {
        let now = self.clock(0, self.client_clock_error(sent.act.client));
        !self.plan.network.genesis.test_network
            && sent.act.signer.is_some_and(|key| !self.is_granted(sent, key))
            && self.clients[sent.act.client].core.delay(now, sent.id) == Some(Delay::Private)
    }

    /// Whether, of the acknowledged changes to `key` in the account and group of `of`, the last is a grant.
    /// A revocation with no answer may have run.
    fn is_granted(&self, of: &Sent, key: u64) -> bool {
        let (key, mut last) = (trader_key(key).public(), None);
        for sent in &self.sent {
            let (Action::GrantKey { key: its } | Action::RevokeKey { key: its }) = sent.act.action
            else {
                continue;
            };
            if (its, sent.act.owner, sent.id.group) != (key, of.act.owner, of.id.group) {
                continue;
            }
            let is_grant = matches!(sent.act.action, Action::GrantKey { .. });
            match &sent.ended {
                Some((_, Outcome::Answered(answer))) if answer.refusal().is_none() => {
                    last = last.max(Some((answer.at, is_grant)));
                }
                Some((
                    _,
                    Outcome::Answered(_) | Outcome::NeverRan { .. } | Outcome::NotSent(_),
                )) => {}
                _ if is_grant => {}
                _ => return false,
            }
        }
        last.is_some_and(|(_, is_grant)| is_grant)
    }

    /// Drops the record of the oldest actions, as far as they have ended, and of the commits' times.
    pub fn forget_answers(&mut self) {
        self.processes.iter_mut().for_each(|process| process.committed_at.clear());
        let ended = self.sent.iter().take_while(|sent| sent.ended.is_some()).count();
        self.sent.drain(..ended);
        self.forgotten += ended;
    }

    pub(super) fn call(&mut self, call: Call) -> Result<()> {
        self.counter += 1;
        let (act, called, signed) = match call {
            Call::Act(act) if act.held_for > 0 => {
                self.hold_up(act);
                return Ok(());
            }
            Call::Act(act) => (act, (self.now, self.counter), None),
            Call::Held { act, called, signed } => (act, called, Some(signed)),
            Call::Match { market, buy, sell } => {
                let (core, now) = self.client(1);
                core.match_offers(now, market, (buy, sell), Options::default())?;
                return Ok(());
            }
        };
        if let (true, Action::Cancel { order }) = (act.is_makers, &act.action)
            && self.take_back(act.client, *order)
        {
            return Ok(());
        }
        let trader = match act.signer {
            Some(key) => Trader::delegated(trader_key(key), trader_key(act.owner).public()),
            None => Trader::new(trader_key(act.owner)),
        };
        let tag = (self.forgotten + self.sent.len()) as u64;
        let options = Options { tag, ..act.options(self.plan) };
        let (core, now) = self.client(act.client);
        let submitted = match signed {
            Some(signed) => core.submit_signed(now, signed, options).map(|ids| ids[0]),
            None => core.submit(now, &trader, act.action.clone(), options),
        };
        if let Ok(id) = &submitted {
            core.show_for(id, Some(&Reader::Key(trader)));
        }
        match submitted {
            Err(SubmitError::Duplicate) => {}
            id => {
                let (at, ended, met_overload) = (self.now, None, false);
                let session = self.clients[act.client].session;
                self.sent.push(Sent { id: id?, act, session, at, called, ended, met_overload })
            }
        }
        Ok(())
    }

    /// Withdraws `order` if it waits for room, and says whether it has never been sent.
    fn take_back(&mut self, client: usize, order: ActionId) -> bool {
        if let Some(tag) = self.clients[client].core.withdraw(order) {
            let outcome = Outcome::NotSent(Reason::CancelledFirst);
            self.record(client, Event::Outcome { id: order, tag, outcome });
        }
        let sent = self.sent.iter().rfind(|sent| sent.id == order);
        sent.is_some_and(|sent| matches!(sent.ended, Some((_, Outcome::NotSent(_)))))
    }

    /// Signs an action now, and sends it later.
    fn hold_up(&mut self, act: Act) {
        let (key, called) = (trader_key(act.owner), (self.now, self.counter));
        let request = act.request(self.plan);
        let (core, now) = self.client(act.client);
        let stamp = Some(core.stamp(now, act.id.group));
        let request = Request { stamp, seen: core.seen(&request), ..request };
        let signed = Arc::new(request.sign(self.plan.network.genesis.id(), &key));
        self.call_at(self.now + act.held_for, Call::Held { act, called, signed });
    }

    pub(super) fn poll_client(&mut self, index: usize) {
        let (node, now) = (Node::Client(index), self.clock(0, self.client_clock_error(index)));
        let (client, mut outputs) = (&mut self.clients[index], Vec::new());
        if client.poll_at != self.now {
            return;
        }
        client.core.poll(now, &mut outputs);
        client.leased_at = client.leased_at.or(client.core.witnesses().map(|_| self.now));
        if let Some(at) = client.core.next_wake() {
            self.wake(node, at);
        }
        for output in outputs {
            match output {
                Output::Connect { peer, member } => {
                    let broker = Node::Process(peer.index());
                    if member.key == self.processes[peer.index()].key.public() {
                        self.dial(node, broker);
                    } else if !self.retired_take_call(index, peer) {
                        self.greet_stranger(index, peer);
                        self.schedule(
                            self.now + crate::MILLISECOND,
                            Task::Disconnected(node, broker),
                        );
                    }
                }
                Output::Send { peer, frame } => {
                    self.retired_overhear(index, peer, &frame);
                    self.echo(&frame);
                    self.send(node, Node::Process(peer.index()), frame);
                }
                Output::Close(peer) => self.hang_up(node, Node::Process(peer.index())),
                Output::Event(event) => self.record(index, event),
            }
        }
    }

    /// A peer with another key than the client expects still shows it the handovers.
    fn greet_stranger(&mut self, client: usize, peer: PeerId) {
        let known = self.processes[peer.index()].committees.values();
        let lineages: Vec<_> =
            known.map(|each| BrokerMessage::Lineage(each.lineage().to_vec())).collect();
        let (core, now) = self.client(client);
        core.handle_stranger(now, &codec::encode(&lineages));
    }

    fn record(&mut self, client: usize, event: Event) {
        match event {
            Event::Outcome { id, tag, outcome } => {
                self.log(format_args!("{id} ends: {}", crate::check::describe(&outcome)));
                if let Outcome::Answered(answer) = &outcome
                    && self.plan.follows_up
                {
                    self.follow_up(client, answer);
                }
                let sent = &mut self.sent[tag as usize - self.forgotten];
                sent.met_overload |=
                    matches!(outcome, Outcome::NotSent(why) if why != Reason::GroupUnreachable);
                sent.ended = Some((self.now, outcome));
            }
            Event::Overloaded { tag, .. } => {
                self.sent[tag as usize - self.forgotten].met_overload = true;
            }
            Event::Reply { ticket, result, .. } => {
                if let Ok(Reply::Reading(_, proof)) = &result {
                    self.clients[client].proofs.insert(ticket, proof.clone());
                }
                if result.as_ref().is_err_and(|why| why.is_final()) {
                    self.clients[client].barred.push(ticket);
                }
                let reading = match result {
                    Ok(Reply::Reading(reading, proof)) => Some((proof.header().height, reading)),
                    _ => None,
                };
                self.clients[client].readings.insert(ticket, reading);
            }
            _ => {}
        }
    }
}
