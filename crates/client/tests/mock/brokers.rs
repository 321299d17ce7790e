//! Toy brokers in front of the toy groups, each honest or with one fault.

use super::ledger::Ledger;
use harbourline_types::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Manner {
    #[default]
    Honest,
    /// Refuses connections.
    Dead,
    /// Keeps its connections and says nothing.
    Paused,
    /// Answers pings, and drops all else.
    Censor,
    /// Passes requests on, and keeps the answers.
    Swallow,
    /// Holds everything that it sends for this long.
    Delay(Micros),
    /// Alters a byte of each answer.
    Forge,
    /// Sends answers without what they reference, and history with a record missing.
    Partial,
    Reject(Reason),
    /// Turns away all requests but cancels, as overloaded.
    Shed,
    /// Sends no feed.
    Stale,
    /// Sends a feed only from every third commit, and then twice.
    Gappy,
    /// Answers pings at once and all else after 0.2 s, and sends each link of a chain alone.
    Trickle,
    /// The same for history alone.
    Drip,
    /// Turns every read down.
    Deny,
    /// Has room for requests, and none for reads.
    ShedReads,
    /// Leaves the signed requests and the claims out of history.
    Thin,
    /// Adds the old readings to a search, and leaves out what came after the first.
    Rewind,
    /// Serves history as to a stranger, with no receipts.
    Anonymous,
    /// Says that every group is crowded, and answers each wish for room with this refusal, if any.
    Crowded(Option<Reason>),
}

pub struct Brokers {
    pub ledger: Ledger,
    pub manners: BTreeMap<PeerId, Manner>,
    /// The groups lose all input.
    pub outage: bool,
    /// Every request but a cancel is lost.
    pub loses_orders: bool,
    /// This group answers no read.
    pub silent: Option<GroupId>,
    /// Heights below this are no longer kept.
    pub kept_from: Height,
    /// Whether a member that is away may keep those.
    pub keeper_is_away: bool,
    /// What they refuse as private.
    pub bars: fn(&Select) -> bool,
    /// The inputs that the groups can take in one round.
    pub capacity: usize,
    /// The fetches that they serve between them in one round. They are too busy for more.
    pub fetch_room: usize,
    fetches: usize,
    /// Every copy of a request that each broker was sent.
    pub submitted: BTreeMap<PeerId, usize>,
    /// How many of them had no seal.
    pub plain: usize,
    /// The sealer of each seal that has come.
    pub sealers: Vec<PublicKey>,
    /// What the last of them cited.
    pub cited: Seen,
    queue: VecDeque<(PeerId, ClientMessage)>,
    topics: BTreeSet<(PeerId, Topic)>,
    out: Vec<(PeerId, BrokerMessage)>,
}

impl Brokers {
    pub fn new(ledger: Ledger) -> Brokers {
        let (manners, submitted, queue, topics, out) = Default::default();
        Brokers {
            ledger,
            manners,
            outage: false,
            loses_orders: false,
            silent: None,
            kept_from: 0,
            keeper_is_away: false,
            bars: |_| false,
            capacity: usize::MAX,
            fetch_room: usize::MAX,
            fetches: 0,
            plain: 0,
            sealers: Vec::new(),
            cited: Seen::default(),
            submitted,
            queue,
            topics,
            out,
        }
    }

    pub fn manner(&self, peer: PeerId) -> Manner {
        self.manners.get(&peer).copied().unwrap_or_default()
    }

    pub fn welcome(&mut self, peer: PeerId) {
        let network = *self.ledger.genesis.id();
        // The time here is only the broker's word, so every broker lies about it.
        self.out.push((
            peer,
            BrokerMessage::Welcome { network, peer, time: u64::MAX / 2, ready: true },
        ));
        self.tell_crowding(peer);
    }

    pub fn tell_crowding(&mut self, peer: PeerId) {
        if let Manner::Crowded(_) = self.manner(peer) {
            self.out.push((peer, BrokerMessage::Crowded(self.ledger.genesis.groups().collect())));
        }
    }

    pub fn hear(&mut self, peer: PeerId, frame: &[u8]) {
        for message in codec::decode::<Vec<ClientMessage>>(frame).unwrap() {
            self.plain += usize::from(matches!(message, ClientMessage::Submit(_)));
            let message = match message {
                ClientMessage::Sealed(it) => {
                    self.sealers.push(it.seal.sealer);
                    let group = &mut self.ledger.locksmiths[it.seal.group.index()];
                    ClientMessage::Submit(group.open(&it).into())
                }
                ClientMessage::FetchAs { token, fetch, .. } => {
                    ClientMessage::Fetch { token, fetch }
                }
                plain => plain,
            };
            *self.submitted.entry(peer).or_default() +=
                usize::from(matches!(message, ClientMessage::Submit(_)));
            if let ClientMessage::Submit(signed) = &message {
                self.cited.clone_from(&signed.request.seen);
            }
            match (self.manner(peer), message) {
                (_, ClientMessage::Ping) => self.welcome(peer),
                (Manner::Paused | Manner::Censor | Manner::Dead, _) => {}
                (_, ClientMessage::Submit(it))
                    if self.loses_orders && !it.request.is_protective() => {}
                (Manner::Reject(reason), ClientMessage::Submit(signed)) => {
                    let ids = signed.request.identified().map(|(id, _)| id).collect();
                    self.out.push((peer, BrokerMessage::Rejected { ids, reason }));
                }
                (Manner::Shed, ClientMessage::Submit(it)) if !it.request.is_protective() => {
                    let (ids, reason) = (it.ids().to_vec(), Reason::Overloaded);
                    self.out.push((peer, BrokerMessage::Rejected { ids, reason }));
                }
                (manner, ClientMessage::WantRoom { token, .. }) => {
                    let refusal =
                        if let Manner::Crowded(refusal) = manner { refusal } else { None };
                    self.out.push((peer, BrokerMessage::Room { token, refusal }));
                }
                (manner @ (Manner::Deny | Manner::ShedReads), ClientMessage::Read(read)) => {
                    let is_cut_off = manner == Manner::Deny;
                    let reason =
                        if is_cut_off { Reason::GroupUnreachable } else { Reason::Overloaded };
                    self.out.push((peer, BrokerMessage::Rejected { ids: vec![read.id], reason }));
                }
                (_, ClientMessage::Locks) => {
                    let all = self.ledger.locksmiths.iter().map(|it| it.locks.clone());
                    self.out.push((peer, BrokerMessage::Locks(all.collect())));
                }
                (_, ClientMessage::Subscribe(topic)) => self.topics.extend([(peer, topic)]),
                (_, ClientMessage::Unsubscribe(topic)) => drop(self.topics.remove(&(peer, topic))),
                (_, ClientMessage::Fetch { token, fetch }) if (self.bars)(&fetch.select) => {
                    self.out.push((peer, BrokerMessage::Denied { token, reason: Reason::Private }));
                }
                (_, ClientMessage::Fetch { token, .. }) if self.fetches >= self.fetch_room => {
                    self.out.push((peer, BrokerMessage::Busy { token }));
                }
                (manner, ClientMessage::Fetch { token, fetch }) => {
                    self.fetches += 1;
                    let (group, top) = (fetch.group, fetch.height);
                    let mut places = self
                        .ledger
                        .fetch(fetch.clone())
                        .split_off(usize::from(manner == Manner::Partial));
                    if matches!(fetch.select, Select::Among(_)) && manner == Manner::Honest {
                        places.iter_mut().for_each(|at| *at = self.ledger.share_or_whole(*at));
                    }
                    let is_left_out = |at| {
                        matches!(self.ledger.record(at), Record::Admitted(_) | Record::Claimed(_))
                    };
                    places.retain(|at| manner != Manner::Thin || !is_left_out(*at));
                    let is_receipt = |at| matches!(self.ledger.record(at), Record::Escrowed(_));
                    places.retain(|at| manner != Manner::Anonymous || !is_receipt(*at));
                    if let (Manner::Rewind, Some(first)) = (manner, places.first().copied()) {
                        places.retain(|at| at.height == first.height);
                        let is_reading = |record: &Record| record.reading().is_some();
                        places.extend(self.ledger.select((group, first.height), is_reading));
                    }
                    let lowest = if matches!(manner, Manner::Trickle | Manner::Drip) {
                        top
                    } else {
                        self.kept_from
                    };
                    places.retain(|at| at.height >= lowest);
                    if self.keeper_is_away && fetch.height < self.kept_from && places.is_empty() {
                        self.out.push((peer, BrokerMessage::Away { token }));
                        continue;
                    }
                    self.out.push((
                        peer,
                        BrokerMessage::Fetched {
                            token,
                            extracts: self.ledger.extracts(places, false),
                        },
                    ));
                }
                (_, ClientMessage::Read(read)) if self.silent == Some(read.id.group) => {}
                (_, input) if !self.outage => self.queue.push_back((peer, input)),
                _ => {}
            }
        }
    }

    /// Runs one commit in each group with input. Returns what the brokers then say.
    pub fn round(&mut self) -> Vec<(PeerId, BrokerMessage)> {
        self.fetches = 0;
        let mut awaited = BTreeMap::<PeerId, Vec<RecordRef>>::new();
        for (peer, input) in self.queue.drain(..self.capacity.min(self.queue.len())) {
            awaited.entry(peer).or_default().extend(match input {
                ClientMessage::Submit(signed) => self.ledger.submit(&signed.request),
                ClientMessage::Read(read) => vec![self.ledger.read(read)],
                _ => Vec::new(),
            });
        }
        for commit in self.ledger.commit() {
            self.feed(commit);
        }
        for (peer, places) in awaited {
            let mut extracts = self.ledger.extracts(places, self.manner(peer) != Manner::Partial);
            if self.manner(peer) == Manner::Forge {
                let record = &mut extracts[0].records[0].1;
                *record = [&record[..record.len() - 1], &[7]].concat().into();
            }
            if self.manner(peer) != Manner::Swallow {
                self.out.push((peer, BrokerMessage::Extracts(extracts)));
            }
        }
        let mut out = std::mem::take(&mut self.out);
        out.retain(|(peer, _)| !matches!(self.manner(*peer), Manner::Paused | Manner::Dead));
        out
    }

    fn feed(&mut self, commit: (GroupId, Height)) {
        for &(peer, topic) in self.topics.iter().filter(|(_, topic)| topic.group == commit.0) {
            let places = self.ledger.select(commit, |record| match topic.feed {
                Feed::Gone | Feed::GoneInRun => matches!(record, Record::Gone(_)),
                Feed::Market(_) => matches!(record, Record::Depth(_)),
                Feed::Account(account) => record.concerns(&account),
            });
            let copies = match self.manner(peer) {
                Manner::Stale => 0,
                Manner::Gappy => 2 * usize::from(commit.1.is_multiple_of(3)),
                _ => 1,
            };
            let message = BrokerMessage::Extracts(self.ledger.extracts(places, false));
            self.out.extend(std::iter::repeat_n((peer, message), copies));
        }
    }
}
