//! Real peers and one real client, in steps of a millisecond. Every frame, disk operation and job
//! takes one step.

use harbourline_client::{self as client, Config, Core, Options, Outcome, Output, Reply, Trader};
use harbourline_peer::{Peer, Setup, Tuning};
use harbourline_store::MemoryDisk;
use harbourline_types::io::{DiskOp, Effect, Event, Now, SessionId};
use harbourline_types::{
    Action, ActionId, BrokerMessage, Bytes, ClientMessage, Disclosure, Genesis, GenesisFile,
    Millis, Opening, PeerId, codec, fixture,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub const TRADERS: u32 = 4;
const EPOCH: Millis = 1_800_000_000_000;

/// Where a frame travels.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wire {
    Peers { from: PeerId, to: PeerId },
    ToBroker(PeerId),
    FromBroker(PeerId),
}

/// Sees each frame between peers or of the client, and gives the frames that arrive in its place.
type Tap = Box<dyn FnMut(Wire, Bytes) -> Vec<Bytes>>;

pub struct Net {
    pub genesis: Arc<Genesis>,
    pub opening: Arc<Opening>,
    pub peers: Vec<Peer>,
    pub disks: Vec<MemoryDisk>,
    /// Peers that do nothing, and lose what is sent to them.
    pub silent: BTreeSet<PeerId>,
    /// Peers whose syncs never end.
    pub stuck_disks: BTreeSet<PeerId>,
    /// Peers that cannot read their history just now.
    pub absent_archives: BTreeSet<PeerId>,
    /// Why peers have stopped themselves.
    pub halts: Vec<String>,
    pub client: Core,
    /// All that the client has reported, each with its time.
    pub events: Vec<(Millis, client::Event)>,
    /// What brokers have said in the sessions of [`Net::connect`].
    pub heard: BTreeMap<SessionId, Vec<BrokerMessage>>,
    pub tap: Tap,
    /// Since the start.
    pub elapsed: Millis,
    inboxes: Vec<Vec<Event>>,
    client_sessions: BTreeMap<PeerId, SessionId>,
    sessions: SessionId,
    disclosures: BTreeMap<PeerId, Disclosure>,
}

impl Net {
    /// A [`fixture::small_network`] that has started. The client turns to `brokers` first.
    pub fn new(groups: u16, brokers: &[PeerId], tuning: &Tuning) -> Net {
        let (genesis, opening) = fixture::small_network(groups, TRADERS, 1 << 40);
        let network = (fixture::with_handover_gap(&genesis, 0), opening);
        Net::start(network, brokers, tuning, BTreeMap::new())
    }

    /// The same, but not a test network, so accounts are private unless `disclosures` say otherwise.
    pub fn guarded(
        groups: u16,
        brokers: &[PeerId],
        disclosures: BTreeMap<PeerId, Disclosure>,
    ) -> Net {
        let (genesis, opening) = fixture::small_network(groups, TRADERS, 1 << 40);
        let file = GenesisFile { test_network: false, ..GenesisFile::clone(&genesis) };
        let genesis = Genesis::new(file).expect("the fixture is sound");
        Net::start((genesis.into(), opening), brokers, &Tuning::default(), disclosures)
    }

    fn start(
        (genesis, opening): (Arc<Genesis>, Arc<Opening>),
        brokers: &[PeerId],
        tuning: &Tuning,
        disclosures: BTreeMap<PeerId, Disclosure>,
    ) -> Net {
        let config = Config { brokers: brokers.to_vec(), roam: true, ..Config::default() };
        let mut client = Core::new(genesis.clone(), config, [7; 32]);
        // It is as old as the network, which has made no commit.
        genesis
            .groups()
            .for_each(|group| client.assume_citation(Now::default(), group, Default::default()));
        let mut net = Net {
            peers: Vec::new(),
            disks: genesis.peers().map(|_| MemoryDisk::default()).collect(),
            silent: BTreeSet::new(),
            stuck_disks: BTreeSet::new(),
            absent_archives: BTreeSet::new(),
            halts: Vec::new(),
            client,
            events: Vec::new(),
            heard: BTreeMap::new(),
            tap: Box::new(|_, frame| vec![frame]),
            elapsed: 0,
            inboxes: genesis.peers().map(|_| Vec::new()).collect(),
            client_sessions: BTreeMap::new(),
            sessions: 0,
            disclosures,
            genesis,
            opening,
        };
        for id in net.genesis.peers() {
            let peer = Peer::open(net.setup(id, tuning), Default::default(), net.now());
            net.peers.push(peer.expect("an empty disk is sound"));
        }
        assert!(net.run_until(5_000, |net| net.peers.iter().all(|peer| peer.status().working)));
        net.run(20);
        assert!(net.peers.iter().all(|peer| peer.status().ready));
        net
    }

    pub fn setup(&self, id: PeerId, tuning: &Tuning) -> Setup {
        let (genesis, opening) = (self.genesis.clone(), self.opening.clone());
        Setup {
            genesis,
            opening,
            id,
            key: fixture::peer_key(id),
            tuning: tuning.clone(),
            disclosure: self.disclosures.get(&id).cloned().unwrap_or_default(),
        }
    }

    pub fn now(&self) -> Now {
        Now { monotonic: self.elapsed * 1000, wall: EPOCH + self.elapsed }
    }

    /// Opens a session in which the test itself speaks.
    pub fn connect(&mut self, broker: PeerId) -> SessionId {
        self.sessions += 1;
        self.tell(broker, Event::SessionOpened(self.sessions));
        self.sessions
    }

    pub fn say(&mut self, broker: PeerId, session: SessionId, messages: &[ClientMessage]) {
        self.tell(broker, Event::SessionFrame { session, frame: codec::encode(messages).into() });
    }

    pub fn tell(&mut self, peer: PeerId, event: Event) {
        self.inboxes[peer.index()].push(event);
    }

    /// Has the client send a trader's action.
    pub fn submit(&mut self, trader: u64, action: Action, options: Options) -> ActionId {
        let trader = Trader::new(fixture::trader_key(trader));
        self.client.submit(self.now(), &trader, action, options).expect("the action is well-formed")
    }

    /// Runs until the action has ended, for up to ten seconds, and gives the time of its end.
    pub fn outcome(&mut self, action: ActionId) -> Option<(Millis, Outcome)> {
        self.wait_for(|at, event| match event {
            client::Event::Outcome { id, outcome, .. } if *id == action => {
                Some((at, outcome.clone()))
            }
            _ => None,
        })
    }

    /// Runs until a read, match or fetch has ended, for up to ten seconds.
    pub fn reply(&mut self, to: client::Ticket) -> Option<Result<Reply, client::Unserved>> {
        self.wait_for(|_, event| match event {
            client::Event::Reply { ticket, result, .. } if *ticket == to => Some(result.clone()),
            _ => None,
        })
    }

    fn wait_for<T>(&mut self, pick: impl Fn(Millis, &client::Event) -> Option<T>) -> Option<T> {
        let find = |net: &Net| net.events.iter().find_map(|(at, event)| pick(*at, event));
        self.run_until(10_000, |net| find(net).is_some());
        find(self)
    }

    pub fn run(&mut self, steps: Millis) {
        (0..steps).for_each(|_| self.step());
    }

    /// Whether `done` came true within so many steps.
    pub fn run_until(&mut self, steps: Millis, done: impl Fn(&Net) -> bool) -> bool {
        (0..steps).any(|_| {
            let is_done = done(self);
            self.run(u64::from(!is_done));
            is_done
        })
    }

    fn step(&mut self) {
        self.elapsed += 1;
        let (now, mut all) = (self.now(), Vec::new());
        for (id, peer) in self.genesis.peers().zip(&mut self.peers) {
            let (inbox, mut effects) = (std::mem::take(&mut self.inboxes[id.index()]), Vec::new());
            let is_due = peer.next_wake().is_some_and(|at| at <= now.monotonic);
            if !self.silent.contains(&id) && (is_due || !inbox.is_empty() || self.elapsed == 1) {
                inbox.into_iter().for_each(|event| peer.handle(now, event));
                peer.poll(now, &mut effects);
            }
            all.extend(effects.into_iter().map(|effect| (id, effect)));
        }
        self.poll_client();
        all.into_iter().for_each(|(id, effect)| self.carry_out(id, effect));
    }

    fn poll_client(&mut self) {
        let mut outputs = Vec::new();
        self.client.poll(self.now(), &mut outputs);
        for output in outputs {
            match output {
                Output::Connect { peer, .. } => {
                    let session = self.connect(peer);
                    self.client_sessions.insert(peer, session);
                }
                Output::Send { peer, frame } => self.send(Wire::ToBroker(peer), frame),
                Output::Close(peer) => {
                    let session = self.client_sessions.remove(&peer);
                    session.into_iter().for_each(|id| self.tell(peer, Event::SessionClosed(id)));
                }
                Output::Event(event) => self.events.push((self.elapsed, event)),
            }
        }
    }

    fn carry_out(&mut self, id: PeerId, effect: Effect) {
        let is_clients = |session| self.client_sessions.get(&id) == Some(&session);
        match effect {
            Effect::Send { to, frame } => self.send(Wire::Peers { from: id, to }, frame),
            Effect::Reply { session, frame } if is_clients(session) => {
                self.send(Wire::FromBroker(id), frame);
            }
            Effect::Reply { session, frame } => {
                let messages: Vec<_> = codec::decode(&frame).expect("a broker's frame decodes");
                self.heard.entry(session).or_default().extend(messages);
            }
            Effect::Close(session) => {
                if is_clients(session) {
                    self.client_sessions.remove(&id);
                    self.client.handle_closed(self.now(), id);
                }
                self.tell(id, Event::SessionClosed(session));
            }
            Effect::Disk(DiskOp::Sync(_)) if self.stuck_disks.contains(&id) => {}
            Effect::Disk(DiskOp::ReadHistory { token, .. })
                if self.absent_archives.contains(&id) =>
            {
                self.tell(id, Event::Disk(harbourline_types::io::DiskReply::HistoryBusy { token }));
            }
            Effect::Disk(op) => {
                let reply = self.disks[id.index()].apply(op);
                reply.into_iter().for_each(|reply| self.tell(id, Event::Disk(reply)));
            }
            Effect::Job(job) | Effect::Execute(job) => self.tell(id, Event::Job(job())),
            Effect::Reseat { .. } | Effect::Rest { .. } => {}
            Effect::Halt(why) => {
                self.silent.insert(id);
                self.halts.push(format!("peer {id}: {why}"));
            }
        }
    }

    fn send(&mut self, wire: Wire, frame: Bytes) {
        (self.tap)(wire, frame).into_iter().for_each(|frame| self.inject(wire, frame));
    }

    /// Delivers `frame` as if it had been sent on `wire`.
    pub fn inject(&mut self, wire: Wire, frame: Bytes) {
        match wire {
            Wire::Peers { from, to } => self.tell(to, Event::Frame { from, frame }),
            Wire::FromBroker(broker) => self.client.handle_frame(self.now(), broker, &frame),
            Wire::ToBroker(broker) => {
                if let Some(&session) = self.client_sessions.get(&broker) {
                    self.tell(broker, Event::SessionFrame { session, frame });
                }
            }
        }
    }
}
