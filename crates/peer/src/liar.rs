//! A Byzantine broker and gateway, for test networks. It tampers with what an honest peer would
//! have sent. The replica tells its own lies about ordering.

use crate::misbehaviour::Misbehaviour;
use crate::wire::{PeerMessage, RepairMessage, decode_frame};
use harbourline_types::io::{Effect, Lie, Now};
use harbourline_types::{
    Action, ActionId, BrokerMessage, Bytes, Digest, Extract, GroupId, Input, MarketId, Micros,
    Millis, NetworkId, PeerId, Query, Read, Record, Request, Tag, codec, fixture::trader_key,
    limits,
};
use std::collections::VecDeque;
use std::sync::Arc;

/// How long a delaying liar holds each frame.
const DELAY: Micros = 400_000;
/// How many frames back a replaying liar reaches.
const REPLAY_DEPTH: usize = 256;
/// Useless reads that a flooding liar adds to each frame for another group.
const FLOOD: u64 = 200;
/// How often a bloating liar orders so many long reads, and so many full requests.
const BLOAT_EVERY: Micros = 1_000_000;
const BLOAT_READS: usize = 256;
const BLOAT_REQUESTS: usize = 40;

pub struct Liar {
    lie: Lie,
    held: VecDeque<(Micros, Effect)>,
    told: u64,
    bloat_at: Micros,
}

impl Liar {
    pub fn new(lie: Lie) -> Liar {
        Liar { lie, held: VecDeque::new(), told: 0, bloat_at: 0 }
    }
}

impl Misbehaviour for Liar {
    fn admit_by(&self, signed: Millis) -> Millis {
        if self.lie == Lie::StaleBook { Millis::MAX } else { signed }
    }

    fn next_wake(&self) -> Option<Micros> {
        self.held.front().map(|(due, _)| *due).filter(|_| self.lie == Lie::Delay)
    }

    fn tamper(&mut self, now: Micros, effects: &mut Vec<Effect>) {
        for effect in std::mem::take(effects) {
            match effect {
                Effect::Send { to, frame } => self.send(now, to, &frame, effects),
                Effect::Reply { session, frame } => {
                    let mut messages: Vec<BrokerMessage> =
                        codec::decode(&frame).unwrap_or_default();
                    messages.retain_mut(|message| match message {
                        BrokerMessage::Extracts(extracts)
                        | BrokerMessage::Fetched { extracts, .. } => self.spoil(extracts),
                        _ => true,
                    });
                    let frame = Bytes::from(codec::encode(&messages));
                    self.emit(now, || Effect::Reply { session, frame: frame.clone() }, effects);
                }
                other => effects.push(other),
            }
        }
        let due = |(at, _): &mut (Micros, Effect)| self.lie == Lie::Delay && *at <= now;
        while let Some((_, effect)) = self.held.pop_front_if(due) {
            effects.push(effect);
        }
    }

    /// What a bloating liar orders now: pages of the first test traders' orders, and actions that
    /// take five bytes each and are refused.
    fn bloat(&mut self, me: PeerId, network: &NetworkId, now: Now) -> Vec<Input> {
        if self.lie != Lie::Bloat || now.monotonic < self.bloat_at {
            return Vec::new();
        }
        self.bloat_at = now.monotonic + BLOAT_EVERY;
        let (owners, key) = ([0, 1, 2, 3].map(|n| trader_key(n).public()), trader_key(u64::MAX));
        let page = |owner| Query::OpenOrders { owner, after: None, limit: limits::MAX_PAGE };
        let pages = owners.into_iter().cycle().take(BLOAT_READS).map(page);
        let requests = (0..BLOAT_REQUESTS as u64).map(|n| {
            let nothing = Action::CancelAll { market: Some(MarketId::LAST) };
            let actions = (0..).zip(vec![nothing; limits::MAX_ACTIONS]).collect();
            let request = Request::new(key.public(), me.group(), now.wall + 5_000 + n, actions);
            Input::Request { request: request.sign(network, &key).into(), broker: me }
        });
        pages.map(|query| self.read(me.group(), query)).chain(requests).collect()
    }
}

impl Liar {
    fn send(&mut self, now: Micros, to: PeerId, frame: &[u8], effects: &mut Vec<Effect>) {
        let (mut ordering, mut rest) = (Vec::new(), Vec::new());
        for mut message in decode_frame(frame).unwrap_or_default() {
            if matches!(message, PeerMessage::Replica(_)) {
                ordering = codec::encode_onto(&message, ordering);
            } else if self.alter(&mut message) {
                rest = codec::encode_onto(&message, rest);
            }
        }
        if self.lie == Lie::Flood && ordering.is_empty() {
            for _ in 0..FLOOD {
                rest = codec::encode_onto(&self.useless_read(to), rest);
            }
        }
        if !ordering.is_empty() {
            effects.push(Effect::Send { to, frame: ordering.into() });
        }
        if !rest.is_empty() {
            let frame = Bytes::from(rest);
            self.emit(now, || Effect::Send { to, frame: frame.clone() }, effects);
        }
    }

    fn emit(&mut self, now: Micros, effect: impl Fn() -> Effect, effects: &mut Vec<Effect>) {
        match self.lie {
            Lie::Delay => self.held.push_back((now + DELAY, effect())),
            Lie::Replay => {
                effects.push(effect());
                self.held.push_back((now, effect()));
                if self.held.len() > REPLAY_DEPTH {
                    effects.extend(self.held.pop_front().map(|(_, old)| old));
                }
            }
            _ => effects.push(effect()),
        }
    }

    /// Changes `message`; false if it is to be dropped.
    fn alter(&mut self, message: &mut PeerMessage) -> bool {
        match message {
            PeerMessage::Extracts(extracts)
            | PeerMessage::Fetched { extracts, .. }
            | PeerMessage::Stale { proofs: extracts, .. } => self.spoil(extracts),
            PeerMessage::Input(Input::Request { request, .. })
            | PeerMessage::Claim(Input::Request { request, .. })
                if self.lie == Lie::Forge =>
            {
                Arc::make_mut(request).request.admit_by += 1;
                true
            }
            PeerMessage::Input(Input::Sealed { seal, .. }) if self.lie == Lie::Forge => {
                Arc::make_mut(seal).seal.body = Default::default();
                true
            }
            PeerMessage::Input(Input::Stream(extract)) if self.lie == Lie::Forge => {
                self.forge(extract);
                true
            }
            PeerMessage::Input(Input::Word(word)) if self.lie == Lie::Forge => {
                match word.body.as_mut().and_then(|body| body.records.first_mut()) {
                    Some((_, record)) => flip_last_bit(record),
                    None => word.signature.0[0] ^= 1,
                }
                true
            }
            PeerMessage::Repair(RepairMessage::Commits { packs, .. }) if self.lie == Lie::Forge => {
                if let Some(pack) = packs.last_mut() {
                    let mut commits = harbourline_pack::unpack(pack).unwrap_or_default();
                    commits.first_mut().into_iter().for_each(flip_last_bit);
                    *pack = harbourline_pack::quickly(&commits);
                }
                true
            }
            PeerMessage::Locks(_) if self.lie.is_insider() => false,
            _ => self.lie != Lie::Censor,
        }
    }

    /// Changes certified records on their way to a reader; false if none are to be sent.
    fn spoil(&mut self, extracts: &mut Vec<Extract>) -> bool {
        let is_depth = |(_, record)| matches!(record, Record::Depth(_));
        match self.lie {
            Lie::Censor => return false,
            Lie::Forge => extracts.iter_mut().for_each(|extract| self.forge(extract)),
            Lie::StaleBook => extracts.retain(|extract| !extract.decoded().any(is_depth)),
            _ => {}
        }
        true
    }

    /// Alters, in turn, a record under its true header and the header under its true signatures.
    fn forge(&mut self, extract: &mut Extract) {
        self.told += 1;
        match extract.records.first_mut() {
            Some((_, record)) if self.told.is_multiple_of(2) => flip_last_bit(record),
            _ => Arc::make_mut(&mut extract.header).header.time += 1,
        }
    }

    fn useless_read(&mut self, to: PeerId) -> PeerMessage {
        PeerMessage::Input(self.read(to.group(), Query::Health))
    }

    fn read(&mut self, group: GroupId, query: Query) -> Input {
        self.told += 1;
        let hash = Digest::of(&self.told.to_le_bytes());
        let tag = Tag(*hash.0.first_chunk().expect("a hash is longer than a tag"));
        Input::Read(Read { id: ActionId { admit_by: 0, group, tag }, query })
    }
}

fn flip_last_bit(original: &mut Bytes) {
    let mut bytes = original.to_vec();
    bytes.last_mut().into_iter().for_each(|last| *last ^= 1);
    *original = bytes.into();
}
