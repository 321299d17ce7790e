//! The peer's state, and the turn in which it handles events and gives out effects.

use crate::courier::Courier;
use crate::detours::Detours;
use crate::fetches::Fetches;
use crate::floods::Conduct;
use crate::graveyard::Graveyard;
use crate::guard::{Brakes, Repeats};
use crate::history::{Searched, Searches};
use crate::liar::Liar;
use crate::links::{Haste, Links};
use crate::outbox::{Asker, Outbox};
use crate::pulse::Pulse;
use crate::quota::{Admission, HEADER_COST, Rates, Traffic, Usage};
use crate::routes::{Routes, usual_seat};
use crate::sessions::Sessions;
use crate::shelf::Shelf;
use crate::status::{Counters, Stages};
use crate::subscriptions::Upstream;
use crate::tempo::Tempo;
use crate::topics::Topics;
use crate::trust::Trust;
use crate::tuning::Tuning;
use crate::watches::Watches;
use crate::wire::PeerMessage;
use harbourline_market::{Exchange, Origin};
use harbourline_replica::{self as replica, Replica};
use harbourline_types::io::{DiskReply, Effect, Event, Lie, Now, Recovered, SessionId};
use harbourline_types::{
    ActionId, BrokerMessage, Bytes, ClientMessage, Digest, Extract, Genesis, GroupId, Handover,
    Input, Micros, Opening, PeerId, PublicKey, Reason, Seat, SecretKey, codec,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What a status costs against a session's rate, in actions.
const STATUS_COST: u64 = 3_000;

/// What a message about subscriptions or handovers costs against a peer's rate, in actions.
fn upkeep_cost(message: &PeerMessage) -> u64 {
    match message {
        PeerMessage::Subscribe(topics) => 4 + topics.len() as u64,
        PeerMessage::Lineage(lineage) => 4 + HEADER_COST * lineage.len() as u64,
        PeerMessage::Counterpart { .. } | PeerMessage::Warning { .. } => 100,
        _ => 4,
    }
}

fn answer_cost(extracts: &[Extract]) -> u64 {
    extracts.iter().map(|extract| HEADER_COST + extract.records.len() as u64 / 4).sum()
}

/// Who a peer is.
pub struct Setup {
    pub genesis: Arc<Genesis>,
    pub opening: Arc<Opening>,
    pub id: PeerId,
    pub key: SecretKey,
    pub tuning: Tuning,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OpenError(String);

#[derive(Debug, thiserror::Error)]
#[error("only a peer of a test network can be told to lie")]
pub struct NotATestNetwork;

/// One peer. A driver calls [`Peer::handle`] for all that has happened, then [`Peer::poll`], and
/// polls again at [`Peer::next_wake`].
pub struct Peer {
    pub(crate) id: PeerId,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) tuning: Tuning,
    pub(crate) now: Now,
    pub(crate) replica: Replica<Exchange>,
    /// What clients were last told of this peer's readiness.
    ready: bool,
    pub(crate) lineages: BTreeMap<GroupId, Vec<Handover>>,

    pub(crate) unchecked: Vec<(Asker, Input)>,
    /// The first actions of those whose senders will take an early refusal.
    pub(crate) refusable: BTreeSet<ActionId>,
    /// Whether this run of the peer has ordered [`Input::Revise`].
    pub(crate) has_revised: bool,
    /// The earliest time for a batch of them that is not full.
    pub(crate) next_check: Micros,
    pub(crate) trust: Trust,
    pub(crate) peer_rates: Vec<Rates>,
    pub(crate) conduct: Vec<Conduct>,
    /// By sender too, since anyone can send a trader's requests again.
    pub(crate) trader_use: Usage<(Asker, PublicKey)>,
    pub(crate) brakes: Brakes,
    pub(crate) repeats: Repeats,
    pub(crate) admission: Admission,

    pub(crate) pulse: Pulse,
    pub(crate) detours: Detours,
    /// The member that other groups were last warned of, and when.
    pub(crate) warned: Option<(Seat, Micros)>,
    pub(crate) routes: Routes,
    pub(crate) watches: Watches,
    pub(crate) shelf: Shelf,
    pub(crate) graveyard: Graveyard,
    pub(crate) courier: Courier,
    pub(crate) topics: Topics,
    pub(crate) upstream: Upstream,
    pub(crate) fetches: Fetches,
    pub(crate) searches: Searches,

    pub(crate) tempo: Tempo,
    pub(crate) outbox: Outbox,
    pub(crate) effects: Vec<Effect>,
    pub(crate) liar: Option<Liar>,
    pub(crate) counters: Counters,
    pub(crate) stages: Stages,
}

impl Peer {
    /// Starts a peer from what its disk holds.
    pub fn open(setup: Setup, disk: Recovered, now: Now) -> Result<Peer, OpenError> {
        let Setup { genesis, opening, id, key, tuning } = setup;
        if genesis.member(id).is_none() {
            return Err(OpenError(format!("this network has no peer {id}")));
        }
        let trust = Trust::new(Digest::of(&[&key.seed()[..], &now.wall.to_le_bytes()].concat()));
        let setup = replica::Setup {
            genesis: genesis.clone(),
            peer: id,
            key,
            origin: Origin { genesis: genesis.clone(), opening, group: id.group() },
            settings: tuning.ordering,
        };
        let replica = Replica::open(setup, disk, now).map_err(|e| OpenError(e.to_string()))?;
        let (peers, patience) = (genesis.peers().count(), tuning.links.least_patience_us);
        let mut peer = Peer {
            id,
            now,
            replica,
            ready: false,
            lineages: BTreeMap::new(),
            unchecked: Vec::new(),
            refusable: BTreeSet::new(),
            has_revised: false,
            next_check: 0,
            trust,
            tempo: Tempo::new(tuning.tempo),
            peer_rates: vec![Rates::default(); peers],
            conduct: vec![Conduct::default(); peers],
            brakes: Brakes::new(tuning.limits.peer_rate),
            repeats: Repeats::default(),
            trader_use: Usage::default(),
            admission: Admission::default(),
            pulse: Pulse::new(patience),
            detours: Detours::new(id.group(), genesis.assets.len()),
            warned: None,
            routes: Routes::new(id, genesis.groups(), patience),
            watches: Watches::default(),
            shelf: Shelf::default(),
            graveyard: Graveyard::default(),
            courier: Courier::new(id, patience),
            topics: Topics::default(),
            upstream: Upstream::default(),
            fetches: Fetches::default(),
            searches: Searches::default(),
            outbox: Outbox {
                links: Links::new(peers, tuning.links),
                sessions: Sessions::default(),
            },
            effects: Vec::new(),
            liar: None,
            counters: Counters::default(),
            stages: Stages::default(),
            genesis,
            tuning,
        };
        let lineage = peer.replica.committee().lineage().to_vec();
        peer.learn_lineage(&lineage);
        Ok(peer)
    }

    /// Makes this peer Byzantine, or honest again.
    pub fn set_lie(&mut self, lie: Option<Lie>) -> Result<(), NotATestNetwork> {
        if !self.genesis.test_network {
            return Err(NotATestNetwork);
        }
        self.replica.set_lie(lie);
        self.liar = lie.map(Liar::new);
        Ok(())
    }

    pub fn handle(&mut self, now: Now, event: Event) {
        self.now = now;
        match event {
            Event::Frame { from, frame } => self.frame(from, &frame),
            Event::LinkUp(peer) => self.link_up(peer),
            Event::LinkDown(peer) => self.link_down(peer),
            Event::SessionOpened(session) => {
                self.outbox.sessions.open(session);
                self.outbox.sessions.send(session, self.welcome());
                for lineage in self.lineages.values() {
                    self.outbox.sessions.send(session, BrokerMessage::Lineage(lineage.clone()));
                }
            }
            Event::SessionFrame { session, frame } => match codec::decode::<Vec<_>>(&frame) {
                Ok(messages) => messages.into_iter().for_each(|m| self.client_message(session, m)),
                Err(_) => self.dismiss(session, Reason::Malformed),
            },
            Event::SessionClosed(session) => {
                self.outbox.sessions.closed(session);
                self.trust.forget(Asker::Client(session));
                self.topics.remove_all(Asker::Client(session));
            }
            Event::Disk(DiskReply::History { token, commits }) => self.history_read(token, commits),
            Event::Disk(reply) => self.replica.handle_disk(reply, now),
            Event::Job(result) => match result.downcast::<Searched>() {
                Ok(searched) => self.history_searched(*searched),
                Err(result) => self.replica.handle_job(result, now),
            },
        }
    }

    fn link_up(&mut self, peer: PeerId) {
        if peer.group() == self.id.group() {
            self.replica.handle_link_up(peer.seat(), self.now);
            self.report_counterparts(peer);
        }
        if self.depends_on(peer) {
            self.pulse.link_up(self.now.monotonic, peer);
        }
        self.courier.link_up(self.now.monotonic, peer, &mut self.outbox.links);
        self.share_lineages(peer);
    }

    fn link_down(&mut self, peer: PeerId) {
        if self.depends_on(peer) {
            self.pulse.link_down(self.now.monotonic, peer);
        }
    }

    fn frame(&mut self, from: PeerId, frame: &[u8]) {
        let messages = self.open_frame(from, frame);
        // A member may take part in the order and still be of no use as a gateway.
        if messages.iter().any(|message| !matches!(message, PeerMessage::Replica(_))) {
            self.pulse.heard(self.now.monotonic, from);
        }
        let sender = Asker::Peer(from);
        for message in messages {
            match message {
                PeerMessage::Replica(message) if from.group() == self.id.group() => {
                    self.replica.handle_message(from.seat(), message, self.now);
                }
                PeerMessage::Replica(_) => self.counters.malformed += 1,
                PeerMessage::Input(input) => self.receive(sender, input),
                PeerMessage::Claim(input) => self.receive_claim(sender, input),
                PeerMessage::Extracts(extracts) | PeerMessage::Stale { proofs: extracts, .. }
                    if !self.charge(sender, Traffic::Answers, answer_cost(&extracts)) => {}
                PeerMessage::Extracts(extracts) => self.extracts_arrived(from, extracts),
                PeerMessage::Stale { id, proofs } => self.stale_refused(from, id, proofs),
                PeerMessage::Rejected { ids, reason } => self.rejected(from, ids, reason),
                PeerMessage::Fetch { token, fetch } => self.serve_fetch(from, token, fetch),
                PeerMessage::Fetched { token, extracts } => {
                    self.fetched(from, token, Some(extracts))
                }
                PeerMessage::Busy { token } => self.fetched(from, token, None),
                _ if !self.charge(sender, Traffic::Upkeep, upkeep_cost(&message)) => {}
                PeerMessage::Subscribe(topics) => self.subscribe(sender, topics),
                PeerMessage::Subscribed(group) => self.subscribed(from, group),
                PeerMessage::Lineage(lineage) => self.learn_lineage(&lineage),
                PeerMessage::Warning { member, holds } => self.warning_arrived(from, member, holds),
                PeerMessage::StandingIn
                    if self.depends_on(from) && from.group() != self.id.group() =>
                {
                    let (now, links) = (self.now.monotonic, &mut self.outbox.links);
                    self.courier.follow(now, from, &self.detours, links);
                }
                PeerMessage::StandingIn => self.counters.malformed += 1,
                PeerMessage::Ping(sent) => self.pinged(from, sent),
                PeerMessage::Pong { sent, ready } => {
                    self.pulse.ponged(self.now.monotonic, from, sent, ready);
                }
                PeerMessage::Counterpart { group, down } => {
                    self.counterpart_reported(from, group, down);
                }
            }
        }
    }

    fn client_message(&mut self, session: SessionId, message: ClientMessage) {
        let client = Asker::Client(session);
        let cost = if message == ClientMessage::Status { STATUS_COST } else { 20 };
        match message {
            _ if !self.outbox.sessions.is_open(session) => {}
            ClientMessage::Submit(request) => {
                self.receive(client, Input::Request { request, broker: self.id });
            }
            ClientMessage::Claim(request) => {
                self.receive_claim(client, Input::Request { request, broker: self.id });
            }
            ClientMessage::Read(read) => self.receive(client, Input::Read(read)),
            ClientMessage::Match(hint) => self.receive(client, Input::Match(hint)),
            ClientMessage::Approve(approval) => self.receive(client, Input::Approval(approval)),
            ClientMessage::Fetch { token, fetch } => self.fetch_for(session, token, fetch),
            ClientMessage::Unsubscribe(topic) => self.topics.remove(&topic, client),
            _ if !self.charge(client, Traffic::Upkeep, cost) => {
                self.dismiss(session, Reason::RateLimited)
            }
            ClientMessage::Subscribe(topic) => self.subscribe(client, vec![topic]),
            ClientMessage::Ping => self.outbox.sessions.send(session, self.welcome()),
            ClientMessage::Status => {
                let status = serde_json::to_string(&self.status()).unwrap_or_default();
                self.outbox.sessions.send(session, BrokerMessage::Status(status));
            }
        }
    }

    pub(crate) fn dismiss(&mut self, session: SessionId, reason: Reason) {
        self.outbox.sessions.dismiss(session, reason);
        self.topics.remove_all(Asker::Client(session));
    }

    fn welcome(&self) -> BrokerMessage {
        let (network, ready) = (*self.genesis.id(), self.is_ready());
        BrokerMessage::Welcome { network, peer: self.id, time: self.now.wall, ready }
    }

    /// Does all that is due, and adds what the driver must do to `effects`.
    pub fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) {
        self.now = now;
        loop {
            self.turn();
            let to_self = self.flush();
            if to_self.is_empty() {
                break;
            }
            to_self.iter().for_each(|frame| self.frame(self.id, frame));
        }
        if let Some(liar) = &mut self.liar {
            liar.tamper(now.monotonic, &mut self.effects);
        }
        effects.append(&mut self.effects);
    }

    fn turn(&mut self) {
        let now = self.now.monotonic;
        if self.replica.send_ahead(self.now) {
            return self.take_replica_events();
        }
        let overdue = self.routes.overdue(now, &mut self.detours);
        self.send_again(overdue);
        self.admit_inputs();
        if self.tempo.adjust(now, self.replica.round_trip(), self.replica.queueing_delay()) {
            let pacing = self.scale_waits(self.tuning.ordering.pacing);
            self.replica.set_pacing(self.tempo.pacing(pacing));
            self.outbox.links.set_gaps(self.tempo.link_gaps());
            let distance = self.replica.round_trip().saturating_sub(self.replica.queueing_delay());
            let is_spread = distance > self.tuning.links.far_us;
            self.routes.prefer(self.replica.nearest_regular().filter(|_| is_spread));
        }
        self.run_replica();
        self.take_pulse();
        self.warn_others();
        self.courier.tick(now, &self.detours, &mut self.outbox.links);
        self.renew_subscriptions();
        self.run_fetches();
        self.run_searches();
        if self.ready != self.is_ready() {
            self.ready = !self.ready;
            self.outbox.sessions.send_to_all(&self.welcome());
            self.open_usual_links();
        }
    }

    fn run_replica(&mut self) {
        self.replica.tick(self.now);
        self.note_silent_members();
        self.take_replica_events();
    }

    fn take_replica_events(&mut self) {
        while let Some(event) = self.replica.poll_event() {
            match event {
                replica::Event::Send { to, message } => {
                    let (to, message) =
                        (PeerId::new(self.id.group(), to), PeerMessage::Replica(message));
                    self.outbox.links.send(self.now.monotonic, to, Haste::Now, &message);
                }
                replica::Event::Disk(op) => self.effects.push(Effect::Disk(op)),
                replica::Event::Job(job) => self.effects.push(Effect::Job(job)),
                replica::Event::Execute(job) => self.effects.push(Effect::Execute(job)),
                replica::Event::Halt(why) => self.effects.push(Effect::Halt(why)),
                replica::Event::Certified(certified) => self.certified(certified),
                replica::Event::Reseat { .. } => {
                    let lineage = self.replica.committee().lineage().to_vec();
                    self.learn_lineage(&lineage);
                }
            }
        }
    }

    /// Connects to the counterparts that this peer is the gateway to, so that no order waits for
    /// a handshake.
    fn open_usual_links(&mut self) {
        let (ours, seat) = (self.id.group(), self.id.seat());
        for group in self.genesis.groups().filter(|g| *g != ours && usual_seat(ours, *g) == seat) {
            let nothing = PeerMessage::Subscribe(Vec::new());
            self.outbox.links.send(
                self.now.monotonic,
                PeerId::new(group, seat),
                Haste::Idle,
                &nothing,
            );
        }
    }

    /// Turns what is due into effects, and gives back the frames that this peer sent to itself.
    fn flush(&mut self) -> Vec<Bytes> {
        let mut to_self = Vec::new();
        self.outbox.links.flush(self.now.monotonic, |to, frame| {
            if to == self.id {
                return to_self.push(frame);
            }
            self.counters.frames += 1;
            self.counters.bytes += frame.len() as u64;
            self.effects.push(Effect::Send { to, frame });
        });
        self.outbox.sessions.flush(|effect| self.effects.push(effect));
        to_self
    }

    /// When to poll next if nothing happens before.
    pub fn next_wake(&self) -> Option<Micros> {
        let wakes = [
            self.replica.next_wake(),
            self.outbox.links.next_wake(),
            self.unchecked.first().map(|_| self.next_check),
            self.pulse.next_wake(),
            self.routes.next_wake(),
            self.courier.next_wake(),
            self.upstream.next_renewal,
            self.fetches.next_wake(),
            self.searches.next_wake(),
            self.liar.as_ref().and_then(Liar::next_wake),
        ];
        wakes.into_iter().flatten().min()
    }
}
