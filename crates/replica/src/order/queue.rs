//! Inputs that wait for this member's next block (G4).
//!
//! A block holds its inputs in the order of their arrival. Only when some must be left out does their kind
//! matter: work that has begun goes before new work, and takers before quotes.

use std::collections::VecDeque;

use harbourline_types::{Class, Input, Micros, codec};

use super::valve::{Kind, Valve};
use crate::block::{MAX_INPUTS, MAX_PAYLOAD, MAX_SEALS};
use crate::{Backlog, Settings, SubmitError, Urgency};

/// A block takes no further request once its requests have this much work, which a commit can run at once (B1).
const MOST_WORK: usize = 7_800;
/// A seal passes the plain inputs that came up to this long before it, so those are never shut out.
const HEAD_START: Micros = 500_000;
/// No new work is held for longer than this. It is signed, so refusing it would cost about as much as running it.
const LONGEST_HOLD: Micros = 600_000;
/// A stall of up to this long is a failover, and no sign of load.
const FAILOVER: Micros = 1_500_000;
/// While blocks are ordered within this time and so many round trips, they may be this many times as large,
/// so that their size does not limit a group that has cores to spare.
const QUICK: (Micros, u64) = (60_000, 4);
const QUICK_FACTOR: usize = 4;

/// The bytes of streams that a block may hold. Proofs make them larger than the requests behind them.
pub fn stream_share(block_bytes: usize) -> usize {
    8 * block_bytes
}

fn work_of(input: &Input) -> usize {
    if let Input::Request { request, .. } = input { 2 + request.request.actions.len() } else { 0 }
}

/// The lane of streams and members' own word, after one for each [`Kind`] of new work. A fill has waited its
/// turn once, and holds others' funds until it ends.
const BEGUN: usize = Kind::ALL.len();
const LANES: usize = BEGUN + 1;

fn hold_of(lane: usize) -> Micros {
    if lane == BEGUN { 0 } else { LONGEST_HOLD }
}

fn lane_of(input: &Input) -> usize {
    match input.class() {
        Class::Cancel => Kind::Cancel as usize,
        Class::Sealed => Kind::Sealed as usize,
        Class::Safeguard | Class::Passive | Class::Limit | Class::Taker | Class::Question => {
            Kind::Plain as usize
        }
        Class::Internal => BEGUN,
    }
}

/// The inputs of one block, and their encoding.
#[derive(Debug, Default)]
pub struct Batch {
    pub inputs: Vec<Input>,
    pub payload: Vec<u8>,
    pub since: Micros,
}

impl Batch {
    /// Adds the input that `take` gives, if there is room for one that is not very large.
    pub fn top_up(
        batch: Option<Batch>,
        now: Micros,
        take: impl FnOnce() -> Option<Input>,
    ) -> Option<Batch> {
        let has_room = |batch: &Batch| {
            batch.inputs.len() < MAX_INPUTS && batch.payload.len() < MAX_PAYLOAD / 2
        };
        let Some(input) = batch.as_ref().is_none_or(has_room).then(take).flatten() else {
            return batch;
        };
        let mut batch = batch.unwrap_or(Batch { since: now, ..Batch::default() });
        batch.payload = codec::encode_onto(&input, batch.payload);
        batch.inputs.push(input);
        Some(batch)
    }
}

#[derive(Debug)]
struct Waiting {
    input: Input,
    /// Its place among all kinds.
    number: u64,
    since: Micros,
    size: usize,
    is_urgent: bool,
}

/// What some inputs take of a block.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    inputs: usize,
    bytes: usize,
    seals: usize,
    work: usize,
    urgent: usize,
}

impl Load {
    fn change(&mut self, by: &Waiting, apply: fn(usize, usize) -> usize) {
        self.inputs = apply(self.inputs, 1);
        self.bytes = apply(self.bytes, by.size);
        self.seals = apply(self.seals, by.input.seal_slots());
        self.work = apply(self.work, work_of(&by.input));
        self.urgent = apply(self.urgent, by.is_urgent.into());
    }

    /// Whether the rules let a block with this load take `next` too.
    fn has_room_for(&self, next: &Waiting) -> bool {
        self.bytes + next.size <= MAX_PAYLOAD
            && self.inputs < MAX_INPUTS
            && self.seals + next.input.seal_slots() <= MAX_SEALS
            && (work_of(&next.input) == 0 || self.work < MOST_WORK)
    }
}

#[derive(Debug, Default)]
struct Lane {
    waiting: VecDeque<Waiting>,
    /// Their encodings, back to back.
    bytes: VecDeque<u8>,
}

#[derive(Debug, Default)]
pub struct InputQueue {
    lanes: [Lane; LANES],
    /// Those of blocks that will never be ordered, which go before all others.
    returned: VecDeque<Batch>,
    load: Load,
    arrived: u64,
    scratch: Vec<u8>,
    block_bytes: usize,
    is_quick: bool,
    popped_at: Micros,
    pub valve: Valve,
}

impl InputQueue {
    pub fn push(
        &mut self,
        input: Input,
        urgency: Urgency,
        settings: &Settings,
        now: Micros,
    ) -> Result<(), SubmitError> {
        // Requests cannot crowd out other groups' streams, which end fills and free their locks.
        let shares = if input.is_of_a_stream() { 2 } else { 1 };
        if self.load.bytes >= settings.max_queue_bytes.saturating_mul(shares) {
            return Err(SubmitError::Full);
        }
        self.scratch.clear();
        self.scratch = codec::encode_onto(&input, std::mem::take(&mut self.scratch));
        let size = self.scratch.len();
        if size > MAX_PAYLOAD {
            return Err(SubmitError::TooLarge);
        }
        (self.arrived, self.block_bytes) = (self.arrived + 1, settings.block_bytes);
        let (lane, is_urgent) = (&mut self.lanes[lane_of(&input)], urgency == Urgency::Urgent);
        let waiting = Waiting { input, number: self.arrived, since: now, size, is_urgent };
        self.load.change(&waiting, usize::wrapping_add);
        lane.waiting.push_back(waiting);
        lane.bytes.extend(&self.scratch);
        Ok(())
    }

    /// Notes that an own block has been ordered, or has yet to be, so long after it was `made`. The round
    /// trip to the others is `distance`.
    pub fn judge(&mut self, (made, now): (Micros, Micros), is_ordered: bool, distance: Micros) {
        let took = now - made;
        self.is_quick = took < QUICK.0 + QUICK.1 * distance && (is_ordered || self.is_quick);
        self.valve.note_commit(now, took, is_ordered);
    }

    pub fn stream_bytes(&self) -> usize {
        self.lanes[BEGUN].bytes.len()
    }

    /// Whether own blocks are ordered as soon as the distance allows.
    pub fn is_quick(&self) -> bool {
        self.is_quick
    }

    /// Puts the inputs of a block that will never be ordered ahead of all others.
    pub fn requeue(&mut self, inputs: Vec<Input>, payload: &[u8], now: Micros) {
        if !inputs.is_empty() {
            self.load.inputs += inputs.len();
            self.load.bytes += payload.len();
            self.returned.push_front(Batch { inputs, payload: payload.to_vec(), since: now });
        }
    }

    /// The bytes of new work that a block may hold, and again of cancels.
    fn share(&self) -> usize {
        self.block_bytes * if self.is_quick { QUICK_FACTOR } else { 1 }
    }

    /// What the next block takes of each lane.
    fn choose(&self, now: Micros) -> [Load; LANES] {
        let (mut taken, mut all) = ([Load::default(); LANES], Load::default());
        let allowances = Kind::ALL.map(|kind| self.valve.allowance(now, kind));
        let shares: [(&[usize], usize); 3] = [
            (&[BEGUN], stream_share(self.block_bytes)),
            (&[Kind::Cancel as usize], self.share()),
            (&[Kind::Sealed as usize, Kind::Plain as usize], self.share()),
        ];
        for (lanes, share) in shares {
            let most = all.bytes + share;
            while all.bytes < most {
                let next_of = |&at: &usize| {
                    let next = self.lanes[at].waiting.get(taken[at].inputs)?;
                    let may_pass = allowances.get(at).is_none_or(|it| taken[at].bytes < *it)
                        || now >= next.since + hold_of(at);
                    let yields = if at == Kind::Plain as usize { HEAD_START } else { 0 };
                    may_pass.then_some((next.since + yields, at, next))
                };
                let first = lanes.iter().filter_map(next_of).min_by_key(|(turn, ..)| *turn);
                let Some((_, at, next)) = first.filter(|it| all.has_room_for(it.2)) else { break };
                all.change(next, usize::wrapping_add);
                taken[at].change(next, usize::wrapping_add);
            }
        }
        taken
    }

    pub fn pop(&mut self, now: Micros) -> Option<Batch> {
        if let Some(batch) = self.returned.pop_front() {
            self.load.inputs -= batch.inputs.len();
            self.load.bytes -= batch.payload.len();
            return Some(batch);
        }
        let taken = self.choose(now);
        let (mut counts, bytes) = (taken.map(|it| it.inputs), taken.map(|it| it.bytes));
        let inputs = Vec::with_capacity(counts.iter().sum());
        let mut batch =
            Batch { inputs, payload: Vec::with_capacity(bytes.iter().sum()), since: now };
        loop {
            let left = self.lanes.iter_mut().zip(&mut counts).filter(|(_, left)| **left > 0);
            let Some((lane, left)) = left.min_by_key(|(lane, _)| lane.waiting[0].number) else {
                break;
            };
            let next = lane.waiting.pop_front().expect("it has been counted");
            let (front, back) = lane.bytes.as_slices();
            let in_front = front.len().min(next.size);
            batch.payload.extend_from_slice(&front[..in_front]);
            batch.payload.extend_from_slice(&back[..next.size - in_front]);
            lane.bytes.drain(..next.size);
            self.load.change(&next, usize::wrapping_sub);
            (*left, batch.since) = (*left - 1, batch.since.min(next.since));
            batch.inputs.push(next.input);
        }
        self.valve.pass(now, Kind::ALL.map(|kind| bytes[kind as usize]), batch.payload.len());
        self.popped_at = now;
        Some(batch).filter(|batch| !batch.inputs.is_empty())
    }

    pub fn is_empty(&self) -> bool {
        self.load.inputs == 0
    }

    /// Whether more than a block's worth is waiting.
    pub fn overflows(&self) -> bool {
        let Load { inputs, bytes, seals, work, .. } = self.load;
        let is_large =
            bytes > self.share() || inputs > MAX_INPUTS || seals > MAX_SEALS || work > MOST_WORK;
        inputs > 1 && is_large
            || !self.returned.is_empty() && inputs > self.returned[0].inputs.len()
    }

    fn is_urgent(&self) -> bool {
        self.load.urgent > 0 || !self.returned.is_empty()
    }

    /// When the waiting inputs want a wave.
    pub fn due(&self, lazy_wait: Micros) -> Option<Micros> {
        let wait = if self.is_urgent() || self.overflows() { 0 } else { lazy_wait };
        let due = |(at, lane): (usize, &Lane)| {
            let first = lane.waiting.front()?;
            let opens = Kind::ALL.get(at).map_or(0, |kind| self.valve.opens_at(*kind));
            Some(opens.min(first.since + hold_of(at)).max(first.since + wait))
        };
        let returned = self.returned.front().map(|batch| batch.since);
        self.lanes.iter().enumerate().filter_map(due).chain(returned).min()
    }

    /// How long one more input of this `kind` would wait for a block, if the valve were to stay as it is.
    pub fn wait_of(&self, now: Micros, kind: Kind) -> Micros {
        let Lane { waiting, bytes } = &self.lanes[kind as usize];
        let as_of = self.popped_at.max(now.saturating_sub(FAILOVER));
        let left_for = waiting.front().map_or(0, |first| as_of.saturating_sub(first.since));
        left_for.max(self.valve.time_for(now, kind, bytes.len()))
    }

    pub fn backlog(&self, now: Micros) -> Backlog {
        let firsts = self.lanes.iter().filter_map(|lane| Some(lane.waiting.front()?.since));
        let oldest = firsts.chain(self.returned.iter().map(|batch| batch.since)).min();
        Backlog {
            inputs: self.load.inputs,
            bytes: self.load.bytes,
            age_micros: oldest.map_or(0, |since| now.saturating_sub(since)),
            is_urgent: self.is_urgent(),
        }
    }
}

#[cfg(test)]
mod tests;
