//! A machine whose every record depends on all inputs before it.

use std::collections::BTreeSet;

use harbourline_types::codec::{self, DecodeError};
use harbourline_types::*;
use serde::{Deserialize, Serialize};

/// Every so many inputs set a timer, for this long.
pub const TIMER_EVERY: u64 = 16;
pub const TIMER: Millis = 300;

/// With this bug, a toy makes other records of input 3, though its state is the same.
pub const CHANCE: Bug = Some(u64::MAX);

/// The number of the input from which a member's machine goes its own way.
pub type Bug = Option<u64>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Toy {
    chain: [u8; 32],
    pub seen: BTreeSet<u64>,
    pub timers: BTreeSet<(Millis, u64)>,
    epoch: u32,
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

/// The number of the input that `record` answers.
pub fn answered(record: &Record) -> Option<u64> {
    if let Record::Acknowledged { id, closed: 0, .. } = record { Some(id.admit_by) } else { None }
}

impl Toy {
    fn say(&mut self, number: u64, closed: u32, output: &mut Output) {
        self.chain = Digest::of(&codec::encode(&(self.chain, number, output.time()))).0;
        self.chain[0] ^= u8::from(self.bug == Some(number));
        let mut owner = PublicKey(self.chain);
        owner.0[1] ^= u8::from(self.bug == CHANCE && number == 3);
        output.push(Record::Acknowledged { id: id(number), owner, closed });
    }

    fn approve(&mut self, approval: &Approval, output: &mut Output) {
        if approval.replacement.epoch == self.epoch + 1 && !self.approvals.contains(approval) {
            self.approvals.push(approval.clone());
            self.approvals.sort_by_key(|approval| approval.by);
        }
        if let [a, b, c] = &self.approvals[..] {
            let approvals = [a, b, c].map(|approval| (approval.by, approval.signature));
            output.push(Record::Handover(Box::new(Handover {
                replacement: a.replacement.clone(),
                approvals,
            })));
            self.approvals.clear();
            self.epoch += 1;
        }
    }
}

impl Machine for Toy {
    type Origin = Bug;

    fn new(&bug: &Bug) -> Toy {
        Toy { bug, ..Toy::default() }
    }

    fn apply<'a>(&mut self, inputs: impl Iterator<Item = (Seat, &'a Input)>, output: &mut Output) {
        for (_, input) in inputs {
            match input {
                Input::Read(read) if self.seen.insert(read.id.admit_by) => {
                    self.say(read.id.admit_by, 0, output);
                    if read.id.admit_by.is_multiple_of(TIMER_EVERY) {
                        self.timers.insert((output.time() + TIMER, read.id.admit_by));
                    }
                }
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

    fn variants(&self, _: Height, records: &[Record]) -> Vec<Variant> {
        let other = |(index, record): (usize, &Record)| match *record {
            Record::Acknowledged { id, mut owner, closed } if id.admit_by == 3 => {
                owner.0[1] ^= 1;
                Some(vec![(index, Record::Acknowledged { id, owner, closed })])
            }
            _ => None,
        };
        records.iter().enumerate().filter_map(other).collect()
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
