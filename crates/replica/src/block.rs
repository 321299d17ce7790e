//! Blocks and log entries, and their one encoding for the wire and the disk (G1).

use std::sync::Arc;

use bytes::Bytes;
use harbourline_types::{
    Committee, Digest, Domain, GroupId, Height, Input, Micros, Millis, NetworkId, Parts, PublicKey,
    Rules, SEATS, Seat, SecretKey, Signature, SignatureBatch, Signatures, codec,
};
use serde::{Deserialize, Serialize};

use crate::checkpoint::CheckpointVote;
use crate::order::{BlockRef, Role, Round, Seats, Vertex};
use crate::unseal::parts_in;

/// Bytes of inputs in one block.
pub const MAX_PAYLOAD: usize = 8 << 20;
/// Inputs in one block.
pub const MAX_INPUTS: usize = 16_384;
/// Slots for seals in one block, which bound the work that must run at once. So many of the smallest
/// fill the largest block that a member makes by default (journal 1052).
pub const MAX_SEALS: usize = 1024;

/// Rounds in an epoch: far above real use, and low enough that sums of rounds cannot overflow.
pub const MAX_ROUND: Round = 1 << 56;

/// A place in a group's life. Rounds start again in each epoch.
pub type EpochRound = (u32, Round);

/// Neither, either or both halves of a block's inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halves(u8);

impl Halves {
    pub(crate) const NONE: Halves = Halves(0);
    pub(crate) const EACH: [Halves; 2] = [Halves(1), Halves(2)];
    pub(crate) const BOTH: Halves = Halves(3);

    pub(crate) fn or(self, other: Halves) -> Halves {
        Halves((self.0 | other.0) & Self::BOTH.0)
    }

    pub(crate) fn without(self, other: Halves) -> Halves {
        Halves(self.0 & !other.0)
    }

    pub(crate) fn of<T>(self, items: &[T]) -> &[T] {
        let middle = items.len() / 2;
        let start = if self.0 & 1 == 0 { middle } else { 0 };
        &items[start..if self.0 & 2 == 0 { middle } else { items.len() }]
    }
}

/// From the lowest bit: whether a block's author wants it committed, since it has inputs or a timer
/// is due; four bits that name the rules, because rounds start again under new ones (V1);
/// whether the author would have the next round only vote; and the block's role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work(pub(crate) u8);

impl Work {
    const WANTED: u8 = 1;
    const RULES: u8 = 0b1_1110;
    const BARE_VOTES: u8 = 1 << 5;

    /// For a block that stands and votes.
    pub fn new(is_wanted: bool) -> Work {
        const { assert!(Rules::NEWEST.0 - 1 <= Work::RULES >> 1, "the rules need another bit") };
        Work((Rules::NEWEST.0 - 1) << 1 | u8::from(is_wanted))
    }

    pub(crate) fn with(self, role: Role, wants_bare_votes: bool) -> Work {
        Work(role.onto_byte(self.0) | if wants_bare_votes { Work::BARE_VOTES } else { 0 })
    }

    /// Whether its block was made under this program's rules.
    pub(crate) fn is_current(self) -> bool {
        self.0 & Work::RULES == Work::new(false).0
    }
}

/// All of a block but its inputs, which it names by their hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub group: GroupId,
    pub epoch: u32,
    pub round: Round,
    pub author: Seat,
    /// The latest earlier block of each member.
    pub links: [Option<(Round, Digest)>; SEATS],
    /// For each link, the halves of that block's inputs that the author knows to be valid.
    pub checked: [Halves; SEATS],
    /// The author's clock (G5).
    pub clock: Millis,
    /// Members that the author finds late (G2).
    pub complaints: Seats,
    /// The number of the checkpoint that the author asks for, or 0 (K3).
    pub wants_checkpoint: u64,
    pub work: Work,
    pub payload: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHead {
    pub head: Head,
    pub signature: Signature,
}

impl Head {
    pub fn has_work(&self) -> bool {
        self.work.0 & Work::WANTED != 0
    }

    pub fn role(&self) -> Role {
        Role::in_byte(self.work.0)
    }

    pub(crate) fn wants_bare_votes(&self) -> bool {
        self.work.0 & Work::BARE_VOTES != 0
    }

    /// The last round that its author had on disk when it sent this block (G3).
    pub fn synced(&self) -> EpochRound {
        (self.epoch, self.round - Round::from(self.role() == Role::Proposal))
    }

    fn message(&self, network: &NetworkId) -> Vec<u8> {
        Domain::Block.message(network, self)
    }

    pub(crate) fn sign(self, network: &NetworkId, key: &SecretKey) -> SignedHead {
        SignedHead { signature: key.sign(&self.message(network)), head: self }
    }

    pub(crate) fn at(&self) -> EpochRound {
        (self.epoch, self.round)
    }

    pub(crate) fn id(&self, network: &NetworkId) -> BlockRef {
        BlockRef {
            round: self.round,
            author: self.author.index(),
            digest: self.role().onto(Domain::Block.digest(network, self)),
        }
    }

    pub(crate) fn vertex(&self, network: &NetworkId) -> Vertex {
        let link = |author: usize| {
            self.links[author].map(|(round, digest)| BlockRef { round, author, digest })
        };
        Vertex { id: self.id(network), links: std::array::from_fn(link) }
    }
}

impl SignedHead {
    /// The head of an entry from a log or a message, unchecked, if it is a block.
    pub fn of_entry(entry: &Bytes) -> Option<SignedHead> {
        match Entry::parse(entry)?.0 {
            Entry::Block(signed) => Some(*signed),
            Entry::Certificate(..) | Entry::Signed(_) | Entry::Vote(..) => None,
        }
    }

    /// Whether the member of `committee` that it names signed it.
    pub fn verify(&self, network: &NetworkId, committee: &Committee) -> bool {
        self.key_in(committee).is_some_and(|key| self.is_by(network, &key))
    }

    fn key_in(&self, committee: &Committee) -> Option<PublicKey> {
        let is_theirs =
            (self.head.group, self.head.epoch) == (committee.group(), committee.epoch());
        committee.key(self.head.author).filter(|_| is_theirs)
    }

    /// Whether all of `heads` verify. Many cost a fifth as much together as one by one.
    pub(crate) fn verify_all(
        heads: &[&SignedHead],
        network: &NetworkId,
        committee: &Committee,
    ) -> bool {
        let mut batch = SignatureBatch::default();
        for signed in heads {
            let Some(key) = signed.key_in(committee) else { return false };
            batch.push(key, signed.head.message(network), signed.signature);
        }
        batch.verify()
    }

    pub(crate) fn is_by(&self, network: &NetworkId, key: &PublicKey) -> bool {
        key.verify(&self.head.message(network), &self.signature)
    }
}

/// Signed proof that a member broke the rules. Check each head with [`SignedHead::verify`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// Two blocks for one round.
    Equivocation(Box<[SignedHead; 2]>),
    /// A block with a forged or malformed input. Only the inputs show that, and they are kept on disk.
    InvalidInputs(Box<SignedHead>),
}

impl Evidence {
    pub fn culprit(&self) -> Seat {
        match self {
            Evidence::Equivocation(heads) => heads[0].head.author,
            Evidence::InvalidInputs(signed) => signed.head.author,
        }
    }
}

/// What the log holds and members pass on. A block's encoded inputs follow its entry.
#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    Block(Box<SignedHead>),
    Certificate(Height, Box<Signatures>),
    /// Only in a member's own log: it has learnt that it signed this round, and no later one (K2).
    Signed(EpochRound),
    /// Only in a member's own log: one more signature on its saved checkpoint (K3).
    Vote(Seat, CheckpointVote),
}

impl Entry {
    /// Splits untrusted bytes into an entry and its payload.
    pub fn parse(bytes: &Bytes) -> Option<(Entry, Bytes)> {
        let (entry, payload) = postcard::take_from_bytes(bytes).ok()?;
        let sound = match &entry {
            Entry::Block(signed) => {
                let head = &signed.head;
                head.author.index() < SEATS
                    && (1..MAX_ROUND).contains(&head.round)
                    && payload.len() <= if head.role() == Role::Pass { 0 } else { MAX_PAYLOAD }
                    && head.work.is_current()
            }
            Entry::Certificate(..) | Entry::Signed(_) | Entry::Vote(..) => payload.is_empty(),
        };
        sound.then(|| (entry, bytes.slice(bytes.len() - payload.len()..)))
    }

    pub fn encode(&self, payload: &[u8]) -> Bytes {
        let mut bytes = codec::encode_onto(self, Vec::with_capacity(320 + payload.len()));
        bytes.extend_from_slice(payload);
        bytes.into()
    }
}

/// A block in memory.
#[derive(Debug)]
pub struct Block {
    pub vertex: Vertex,
    pub signed: SignedHead,
    /// The whole entry, as it is sent and logged.
    pub bytes: Bytes,
    pub payload: Bytes,
    /// Filled when the block joins the DAG, and taken when it is ordered.
    pub inputs: Vec<Input>,
    /// The parts of seals among them. These stay even if it is void, since members learn that at
    /// different times (J3).
    pub parts: Vec<Arc<Parts>>,
    /// The halves of its inputs that are known to be valid.
    pub valid: Halves,
    pub seen_at: Micros,
}

impl AsRef<Vertex> for Block {
    fn as_ref(&self) -> &Vertex {
        &self.vertex
    }
}

impl Block {
    pub fn new(
        network: &NetworkId,
        signed: SignedHead,
        bytes: Bytes,
        payload: Bytes,
        seen_at: Micros,
    ) -> Block {
        let vertex = signed.head.vertex(network);
        let (inputs, parts) = Default::default();
        Block { vertex, signed, bytes, payload, inputs, parts, valid: Halves::NONE, seen_at }
    }

    pub fn id(&self) -> BlockRef {
        self.vertex.id
    }

    pub fn head(&self) -> &Head {
        &self.signed.head
    }

    /// Checks all but the inputs themselves.
    pub fn is_whole(&self) -> bool {
        self.vertex.is_well_formed() && Digest::of(&self.payload) == self.head().payload
    }

    /// Fills in the inputs. A payload that is malformed leaves the block void.
    pub fn unpack(&mut self) {
        self.fill(decode_inputs(&self.payload).unwrap_or_default());
    }

    pub fn fill(&mut self, inputs: Vec<Input>) {
        self.parts = inputs.iter().filter_map(parts_in).cloned().collect();
        self.inputs = inputs;
    }

    pub fn make_void(&mut self) {
        (self.inputs, self.valid) = (Vec::new(), Halves::NONE);
    }

    /// Whether an unpacked block that is not yet ordered has had its inputs struck out.
    pub fn is_void(&self) -> bool {
        self.inputs.is_empty() && !self.payload.is_empty()
    }
}

/// `None` if the payload is malformed.
pub fn decode_inputs(mut rest: &[u8]) -> Option<Vec<Input>> {
    let mut inputs = Vec::new();
    while !rest.is_empty() && inputs.len() < MAX_INPUTS {
        let (input, after) = postcard::take_from_bytes(rest).ok()?;
        inputs.push(input);
        rest = after;
    }
    (rest.is_empty() && inputs.iter().map(Input::seal_slots).sum::<usize>() <= MAX_SEALS)
        .then_some(inputs)
}
