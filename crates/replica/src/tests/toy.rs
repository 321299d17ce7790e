//! A machine whose every record depends on all inputs before it.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use harbourline_seal::Sealing;
use harbourline_types::codec::{self, DecodeError};
use harbourline_types::*;
use serde::{Deserialize, Serialize};

/// Every so many inputs set a timer, for this long.
pub const TIMER_EVERY: u64 = 16;
pub const TIMER: Millis = 300;

/// The number of the input from which a member's machine goes its own way.
pub type Bug = Option<u64>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Toy {
    chain: [u8; 32],
    pub seen: BTreeSet<u64>,
    pub timers: BTreeSet<(Millis, u64)>,
    lineage: Vec<Handover>,
    pub sealing: Sealing,
    approvals: Vec<Approval>,
    #[serde(skip)]
    bug: Bug,
}

fn id(number: u64) -> ActionId {
    ActionId { admit_by: number, group: GroupId(0), tag: Tag([0; 16]) }
}

pub fn input(number: u64) -> Input {
    Input::Read(Read { id: id(number), query: Query::Health })
}

/// An input from another group. Nothing answers it.
pub fn word(network: &NetworkId, number: u64) -> Input {
    let (group, root, previous) = (GroupId(0), Digest::ZERO, Digest::ZERO);
    let header =
        Header { group, epoch: 0, height: number + 1, time: 0, records: 1, root, previous };
    let signature = fixture::peer_key(PeerId(0)).sign(&header.message(network));
    let (lineage, by) = (Vec::new(), Seat(0));
    Input::Word(Word { header, lineage, by, signature, claim: 0, body: None }.into())
}

/// The number of the input that `record` answers.
pub fn answered(record: &Record) -> Option<u64> {
    if let Record::Acknowledged { id, closed: 0, .. } = record { Some(id.admit_by) } else { None }
}

/// The same for a word.
pub fn heard(record: &Record) -> Option<u64> {
    if let Record::Acknowledged { id, closed: 2, .. } = record { Some(id.admit_by) } else { None }
}

impl Toy {
    fn say(&mut self, number: u64, closed: u32, output: &mut Output) {
        self.chain = Digest::of(&codec::encode(&(self.chain, number, output.time()))).0;
        self.chain[0] ^= u8::from(self.bug == Some(number));
        output.push(Record::Acknowledged { id: id(number), owner: PublicKey(self.chain), closed });
    }

    fn approve(&mut self, approval: &Approval, output: &mut Output) {
        if approval.replacement.epoch == self.lineage.len() as u32 + 1
            && !self.approvals.contains(approval)
        {
            self.approvals.push(approval.clone());
            self.approvals.sort_by_key(|approval| approval.by);
        }
        if let [a, b, c] = &self.approvals[..] {
            let approvals = [a, b, c].map(|approval| (approval.by, approval.signature));
            let handover = Handover { replacement: a.replacement.clone(), approvals };
            output.push(Record::Handover(Box::new(handover.clone())));
            self.approvals.clear();
            self.lineage.push(handover);
        }
    }

    /// Follows the dealing, and takes each opened request for the input of its action's number.
    fn unseal(&mut self, inputs: &[(Seat, &Input)]) -> Vec<Input> {
        static GENESIS: LazyLock<Arc<Genesis>> =
            LazyLock::new(|| fixture::small_network(1, 1, 1).0);
        if !inputs.iter().any(|(_, input)| matches!(input, Input::Unsealing(_))) {
            return Vec::new();
        }
        let mut verifier = Verifier::new(GENESIS.clone());
        let committee = verifier.committee(GroupId(0), &self.lineage).unwrap();
        let due = self.sealing.sequence(&mut verifier, &committee, inputs);
        let opened = due.iter().filter_map(|(_, due)| match &**due {
            Input::Request { request, .. } => Some(input(request.request.actions[0].0)),
            _ => None,
        });
        opened.collect()
    }
}

impl Machine for Toy {
    type Origin = Bug;

    fn new(&bug: &Bug) -> Toy {
        Toy { bug, ..Toy::default() }
    }

    fn apply<'a>(&mut self, inputs: impl Iterator<Item = (Seat, &'a Input)>, output: &mut Output) {
        let inputs: Vec<_> = inputs.collect();
        for input in self.unseal(&inputs).iter().chain(inputs.iter().map(|(_, input)| *input)) {
            match input {
                Input::Read(read) if self.seen.insert(read.id.admit_by) => {
                    self.say(read.id.admit_by, 0, output);
                    if read.id.admit_by.is_multiple_of(TIMER_EVERY) {
                        self.timers.insert((output.time() + TIMER, read.id.admit_by));
                    }
                }
                Input::Word(word) => self.say(word.header.height - 1, 2, output),
                Input::Approval(approval) => self.approve(approval, output),
                Input::Request { .. } => panic!("the only requests in these tests are forged"),
                _ => {}
            }
        }
        while let Some(&(_, number)) = self.timers.first().filter(|(due, _)| *due <= output.time())
        {
            self.timers.pop_first();
            self.say(number, 1, output);
        }
    }

    fn next_timer(&self) -> Option<Millis> {
        self.timers.first().map(|(due, _)| *due)
    }

    fn snapshot(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        let chunks: Vec<_> = codec::encode(self).chunks(48).map(Bytes::copy_from_slice).collect();
        Box::new(chunks.into_iter())
    }

    fn restore(&bug: &Bug, chunks: &[Bytes]) -> Result<Toy, DecodeError> {
        Ok(Toy { bug, ..codec::decode(&chunks.concat())? })
    }
}
