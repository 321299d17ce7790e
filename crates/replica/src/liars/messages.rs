//! Ways for a member of a test network to misbehave. An honest replica runs underneath, and these
//! distort what it sends.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use harbourline_types::io::Lie;
use harbourline_types::{
    Action, Digest, Envelope, Input, Message, Micros, NetworkId, PeerId, Record, Request, SEATS,
    Seat, SecretKey, Signature, SignedRequest, Word, codec, fixture, merkle::Tree,
};

use super::Distortion;
use crate::block::{Entry, Head};
use crate::message::{Body, Broadcast, Fetch, Purpose, RESPONSE_BYTES, Standing};
use crate::order::{BlockRef, Frontier, Round, Seats};

/// The delays that a delaying member takes in turn, for a second each.
const DELAYS: [Micros; 5] = [15_000, 30_000, 0, 120_000, 900_000];
/// Messages that a replaying member remembers.
const MEMORY: usize = 64;
/// Junk that a flooding member adds to each message.
const FLOOD: u64 = 8;

pub struct Liar {
    lie: Lie,
    network: NetworkId,
    key: SecretKey,
    sent: u64,
    hidden_from: Seats,
    delayed: BTreeMap<(Micros, u64), (usize, Body)>,
    remembered: VecDeque<Body>,
}

impl Liar {
    pub fn new(lie: Lie, network: NetworkId, key: SecretKey) -> Liar {
        let (sent, hidden_from, delayed, remembered) = Default::default();
        Liar { lie, network, key, sent, hidden_from, delayed, remembered }
    }
}

impl Distortion for Liar {
    fn distort(&mut self, to: usize, body: Body, now: Micros) -> Vec<Body> {
        if self.hidden_from.contains(to) {
            return Vec::new();
        }
        self.sent += 1;
        match (self.lie, body) {
            (Lie::Equivocate, Body::Broadcast(broadcast)) => {
                vec![Body::Broadcast(self.equivocate(to, broadcast))]
            }
            (Lie::Forge, body) => vec![self.forge(body)],
            (Lie::Flood, Body::Broadcast(broadcast)) => self.flood(broadcast),
            (Lie::Replay, body) => self.replay(body),
            (Lie::Delay, body) => {
                let delay = DELAYS[(now / 1_000_000) as usize % DELAYS.len()];
                self.delayed.insert((now + delay, self.sent), (to, body));
                Vec::new()
            }
            (_, body) => vec![body],
        }
    }

    fn hide_from(&mut self, seats: Seats) {
        self.hidden_from = seats;
    }

    fn next_release(&self) -> Option<Micros> {
        self.delayed.keys().next().map(|(at, _)| *at)
    }

    fn release(&mut self, now: Micros) -> Option<(usize, Body)> {
        Some(self.delayed.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }

    /// An equivocator signs a commit in which each message has its number, and says nothing.
    fn falsify(&self, word: &mut Word) {
        let Some(body) = word.body.as_mut().filter(|_| self.lie == Lie::Equivocate) else { return };
        let hollow = |(to, sequence, ack)| {
            codec::encode(&Record::Sent(Envelope { to, sequence, ack, message: Message::Ack }))
                .into()
        };
        let numbers = body.records.iter().filter_map(|(_, it)| Envelope::numbers_in(it));
        let records: Vec<Bytes> = numbers.map(hollow).collect();
        (word.header.records, word.header.root) =
            (records.len() as u32, Tree::new(&records).root());
        (body.records, body.proof) = ((0..).zip(records).collect(), Vec::new());
        word.signature = self.key.sign(&word.header.message(&self.network));
    }

    /// A censor leaves out the next member's blocks whenever it has a quorum without them.
    fn censor(&self, me: usize, round: Round, links: &mut [Option<BlockRef>; SEATS]) {
        let victim = (me + 1) % SEATS;
        let is_parent = |seat: usize| links[seat].is_some_and(|link| link.round + 1 == round);
        if self.lie == Lie::Censor && Seats::ALL.without(victim).iter().all(is_parent) {
            links[victim] = None;
        }
    }
}

impl Liar {
    /// Signs an altered copy of a block. `payload` replaces its inputs.
    fn alter(
        &self,
        entry: &Bytes,
        payload: Option<&[u8]>,
        change: impl FnOnce(&mut Head),
    ) -> Bytes {
        let Some((Entry::Block(signed), original)) = Entry::parse(entry) else {
            return entry.clone();
        };
        let (mut head, payload) = (signed.head, payload.unwrap_or(&original));
        head.payload = Digest::of(payload);
        change(&mut head);
        Entry::Block(Box::new(head.sign(&self.network, &self.key))).encode(payload)
    }

    /// Splits the others in a different way each round: some get the true block, some a twin
    /// without inputs, some a twin with a wild clock that complains of everyone.
    fn equivocate(&self, to: usize, mut broadcast: Broadcast) -> Broadcast {
        for entry in &mut broadcast.entries {
            match Digest::of(entry).0[to] % 3 {
                0 => *entry = self.alter(entry, Some(&[]), |head| head.clock = 0),
                1 => {
                    *entry = self.alter(entry, None, |head| {
                        (head.clock, head.complaints) = (u64::MAX, Seats::ALL)
                    })
                }
                _ => {}
            }
        }
        broadcast
    }

    /// Bad header signatures, bad chunks, blocks with junk or forged inputs and blocks in others' names.
    fn forge(&self, mut body: Body) -> Body {
        let (entries, endorsements) = match &mut body {
            Body::Broadcast(broadcast) => (&mut broadcast.entries, &mut broadcast.endorsements),
            Body::FetchResponse(response) => (&mut response.entries, &mut response.endorsements),
            Body::Chunk { chunk, .. } => {
                *chunk = Some(Bytes::from_static(b"forged"));
                return body;
            }
            Body::Offer { offer, .. } => {
                offer.manifest.position.height += 1;
                return body;
            }
            _ => return body,
        };
        endorsements.iter_mut().for_each(|(_, signature)| *signature = Signature([7; 64]));
        if let Some(last) = entries.last().cloned() {
            if self.sent.is_multiple_of(7) {
                *entries = vec![self.alter(&last, Some(&[0xff; 40]), claim_work)];
            } else if let Some(theft) = theft(&last) {
                *entries = vec![self.alter(&last, Some(&theft), claim_work)];
            }
            entries.push(
                self.alter(&last, None, |head| {
                    head.author = Seat::wrapping(head.author.index() + 1)
                }),
            );
        }
        body
    }

    fn replay(&mut self, body: Body) -> Vec<Body> {
        self.remembered.push_back(body.clone());
        let old = if self.remembered.len() > MEMORY { self.remembered.pop_front() } else { None };
        [body.clone(), body].into_iter().chain(old).collect()
    }

    /// Adds blocks far in the future, signatures for heights to come, and costly requests.
    fn flood(&self, mut broadcast: Broadcast) -> Vec<Body> {
        if let Some(last) = broadcast.entries.last().cloned() {
            for ahead in (1..=FLOOD).map(|i| 100 + self.sent * FLOOD + i) {
                broadcast.entries.push(self.alter(&last, Some(&[]), |head| {
                    head.round += ahead;
                    head.links.iter_mut().flatten().for_each(|(round, _)| *round += ahead);
                }));
                broadcast.endorsements.push((ahead << 20, Signature([7; 64])));
            }
        }
        let (frontier, relay) = (Frontier::default(), Seats::ALL);
        let fetch = Fetch {
            run: 0,
            number: 0,
            bytes: RESPONSE_BYTES as u32,
            epoch: 0,
            frontier,
            certified: 0,
            page: Default::default(),
            have: Vec::new(),
            relay,
            purpose: Purpose::Everything,
            standing: Standing::Joined,
        };
        vec![
            Body::Broadcast(broadcast),
            Body::Fetch(fetch),
            Body::GetChunk { checkpoint: 1, index: 0 },
        ]
    }
}

/// For a block of every fifth round, a transfer from a test trader that it never signed.
fn theft(entry: &Bytes) -> Option<Vec<u8>> {
    let (Entry::Block(signed), _) = Entry::parse(entry)? else { return None };
    let Head { group, round, author, clock, .. } = signed.head;
    let [owner, to] = [1, 2].map(|trader| fixture::trader_key(trader).public());
    let actions = vec![(round, Action::Transfer { to, amount: 1 })];
    let request = Request::new(owner, group, clock.saturating_add(10_000), actions);
    let request = SignedRequest::new(request, signed.signature).into();
    let input = Input::Request { request, broker: PeerId::new(group, author) };
    round.is_multiple_of(5).then(|| codec::encode(&input))
}

fn claim_work(head: &mut Head) {
    head.work = crate::Work::new(true);
}
