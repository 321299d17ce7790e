//! Inputs that wait for this member's next block (G4).

use std::collections::VecDeque;

use harbourline_types::{Input, Micros, codec};

use super::share::{Fared, Share};
use crate::block::{MAX_INPUTS, MAX_PAYLOAD, MAX_SEALS};
use crate::{Backlog, Settings, SubmitError, Urgency};

/// A block takes no further request once its requests have this much work, which a commit can run at once (B1).
const MOST_WORK: usize = 7_800;
/// Streams may fill a block up to this many times its usual size. With their copies they take up to three times
/// the bytes of the requests behind them, and any that found no room would wait behind new orders (journal 1250).
const STREAM_FACTOR: usize = 8;

fn work_of(input: &Input) -> usize {
    if let Input::Request { request, .. } = input { 2 + request.request.actions.len() } else { 0 }
}

/// The inputs of one future block, encoded as they arrive.
#[derive(Debug, Default)]
pub struct Batch {
    pub inputs: Vec<Input>,
    pub payload: Vec<u8>,
    pub since: Micros,
    urgent: bool,
    /// The positions of the inputs that may pass a backlog, ascending.
    foremost: Vec<usize>,
    seals: usize,
    work: usize,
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

#[derive(Debug, Default)]
pub struct InputQueue {
    batches: VecDeque<Batch>,
    inputs: usize,
    bytes: usize,
    scratch: Vec<u8>,
    share: Share,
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
        if self.bytes >= settings.max_queue_bytes.saturating_mul(shares) {
            return Err(SubmitError::Full);
        }
        self.place(input, urgency, settings, now)
    }

    fn place(
        &mut self,
        input: Input,
        urgency: Urgency,
        settings: &Settings,
        since: Micros,
    ) -> Result<(), SubmitError> {
        self.scratch.clear();
        self.scratch = codec::encode_onto(&input, std::mem::take(&mut self.scratch));
        let size = self.scratch.len();
        if size > MAX_PAYLOAD {
            return Err(SubmitError::TooLarge);
        }
        let fits = |batch: &Batch, limit: usize| {
            batch.payload.len() < limit
                && batch.payload.len() + size <= MAX_PAYLOAD
                && batch.inputs.len() < MAX_INPUTS
                && batch.seals + input.seal_slots() <= MAX_SEALS
                && (work_of(&input) == 0 || batch.work < MOST_WORK)
        };
        let share = self.share.of(settings.block_bytes);
        let first_with_room = |limit| self.batches.iter().position(|batch| fits(batch, limit));
        let place = match urgency {
            // A fill has waited its turn once, as an order, and holds others' funds until it ends.
            _ if input.is_of_a_stream() => first_with_room(STREAM_FACTOR * settings.block_bytes),
            Urgency::Foremost => first_with_room(2 * share),
            _ => {
                (self.batches.len().checked_sub(1)).filter(|last| fits(&self.batches[*last], share))
            }
        };
        let batch = match place {
            Some(place) => &mut self.batches[place],
            None => self.batches.push_back_mut(Batch { since, ..Batch::default() }),
        };
        batch.seals += input.seal_slots();
        batch.work += work_of(&input);
        batch.foremost.extend((urgency == Urgency::Foremost).then_some(batch.inputs.len()));
        batch.inputs.push(input);
        batch.payload.extend_from_slice(&self.scratch);
        batch.urgent |= urgency != Urgency::Lazy;
        self.inputs += 1;
        self.bytes += size;
        Ok(())
    }

    /// Notes how an own block has `fared`. If that changes the share of requests in a block, those
    /// that wait are dealt anew.
    pub fn judge(&mut self, fared: Fared, settings: &Settings) {
        if !self.share.judge(fared) {
            return;
        }
        (self.inputs, self.bytes) = (0, 0);
        for Batch { inputs, since, urgent, foremost, .. } in std::mem::take(&mut self.batches) {
            let usual = if urgent { Urgency::Urgent } else { Urgency::Lazy };
            for (at, input) in inputs.into_iter().enumerate() {
                let urgency = foremost.binary_search(&at).map_or(usual, |_| Urgency::Foremost);
                // Each has been in a block's payload, so it is not too large.
                _ = self.place(input, urgency, settings, since);
            }
        }
    }

    /// Puts the inputs of a block that will never be ordered ahead of all others.
    pub fn requeue(&mut self, inputs: Vec<Input>, payload: &[u8], now: Micros) {
        if !inputs.is_empty() {
            self.inputs += inputs.len();
            self.bytes += payload.len();
            self.batches.push_front(Batch {
                seals: inputs.iter().map(Input::seal_slots).sum(),
                work: inputs.iter().map(work_of).sum(),
                inputs,
                payload: payload.to_vec(),
                since: now,
                urgent: true,
                foremost: Vec::new(),
            });
        }
    }

    pub fn pop(&mut self) -> Option<Batch> {
        let batch = self.batches.pop_front()?;
        self.inputs -= batch.inputs.len();
        self.bytes -= batch.payload.len();
        Some(batch)
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether more than a block's worth is waiting.
    pub fn overflows(&self) -> bool {
        self.batches.len() > 1
    }

    /// When the waiting inputs want a wave.
    pub fn due(&self, lazy_wait: Micros) -> Option<Micros> {
        let first = self.batches.front()?;
        Some(first.since + if first.urgent || self.overflows() { 0 } else { lazy_wait })
    }

    pub fn backlog(&self, now: Micros) -> Backlog {
        let age_micros = self.batches.front().map_or(0, |first| now.saturating_sub(first.since));
        let is_urgent = self.batches.front().is_some_and(|first| first.urgent);
        Backlog { inputs: self.inputs, bytes: self.bytes, age_micros, is_urgent }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{ActionId, Digest, GroupId, Query, Read, Record, Tag, fixture};

    fn input(number: u8) -> Input {
        let id = ActionId { admit_by: 0, group: GroupId(0), tag: Tag([number; 16]) };
        Input::Read(Read { id, query: Query::Health })
    }

    #[test]
    fn a_queue_that_is_full_of_requests_still_takes_streams_up_to_a_bound() {
        let genesis = fixture::small_network(2, 1, 1).0;
        let records = [Record::Gone(Vec::new())];
        let commit = fixture::certify(&genesis, (GroupId(1), 1, 0), Digest::ZERO, &records);
        let (mut queue, settings) =
            (InputQueue::default(), Settings { max_queue_bytes: 10_000, ..Default::default() });
        for (input, bound) in [(input(0), 10_000), (Input::Stream(commit.extract(&[0])), 20_000)] {
            while queue.push(input.clone(), Urgency::Urgent, &settings, 0).is_ok() {}
            assert!((bound..bound + 1_000).contains(&queue.bytes), "{}", queue.bytes);
        }
    }

    #[test]
    fn a_slow_block_cuts_the_requests_in_the_next_and_a_stream_still_passes_them_all() {
        let genesis = fixture::small_network(2, 1, 1).0;
        let records = [Record::Gone(Vec::new())];
        let commit = fixture::certify(&genesis, (GroupId(1), 1, 0), Digest::ZERO, &records);
        let stream = Input::Stream(commit.extract(&[0]));
        let block_bytes = 64 * codec::encode(&input(0)).len();
        let (mut queue, settings) =
            (InputQueue::default(), Settings { block_bytes, ..Default::default() });
        for input in (0..100).map(input) {
            queue.push(input, Urgency::Urgent, &settings, 0).unwrap();
        }
        queue.judge(Fared { made: 0, now: 3_000_000, is_ordered: false, distance: 0 }, &settings);
        queue.push(stream.clone(), Urgency::Lazy, &settings, 0).unwrap();
        assert_eq!(queue.backlog(3_000_000).age_micros, 3_000_000);
        assert!(queue.pop().unwrap().inputs.into_iter().eq((0..8).map(input).chain([stream])));
        let rest = std::iter::from_fn(|| queue.pop()).flat_map(|batch| batch.inputs);
        assert!(rest.eq((8..100).map(input)));
        assert_eq!(queue.backlog(0), Backlog::default());
    }

    #[test]
    fn streams_of_several_times_a_blocks_size_pass_all_the_requests_that_wait() {
        let genesis = fixture::small_network(2, 1, 1).0;
        let records = [Record::Gone(Vec::new())];
        let commit = fixture::certify(&genesis, (GroupId(1), 1, 0), Digest::ZERO, &records);
        let stream = Input::Stream(commit.extract(&[0]));
        let block_bytes = 64 * codec::encode(&input(0)).len();
        let count = 4 * block_bytes / codec::encode(&stream).len();
        let streams = || std::iter::repeat_n(stream.clone(), count);
        let (mut queue, settings) =
            (InputQueue::default(), Settings { block_bytes, ..Default::default() });
        for input in (0..250).map(input).chain(streams()) {
            queue.push(input, Urgency::Urgent, &settings, 0).unwrap();
        }
        assert!(queue.pop().unwrap().inputs.into_iter().eq((0..64).map(input).chain(streams())));
    }

    #[test]
    fn a_foremost_input_stays_in_the_next_block_when_its_share_is_cut() {
        let block_bytes = 64 * codec::encode(&input(0)).len();
        let (mut queue, settings) =
            (InputQueue::default(), Settings { block_bytes, ..Default::default() });
        for input in (0..100).map(input) {
            queue.push(input, Urgency::Urgent, &settings, 0).unwrap();
        }
        queue.push(input(100), Urgency::Foremost, &settings, 0).unwrap();
        queue.judge(Fared { made: 0, now: 3_000_000, is_ordered: false, distance: 0 }, &settings);
        assert!(queue.pop().unwrap().inputs.into_iter().eq((0..8).chain([100]).map(input)));
    }

    #[test]
    fn foremost_inputs_pass_a_backlog_in_their_own_order_and_cannot_shut_it_out() {
        let block_bytes = 2 * codec::encode(&input(0)).len();
        let (mut queue, settings) =
            (InputQueue::default(), Settings { block_bytes, ..Default::default() });
        for number in 0..8 {
            let urgency = if number < 5 { Urgency::Urgent } else { Urgency::Foremost };
            queue.push(input(number), urgency, &settings, 0).unwrap();
        }
        for expected in [&[0, 1, 5, 6][..], &[2, 3, 7], &[4]] {
            assert!(
                queue.pop().unwrap().inputs.into_iter().eq(expected.iter().copied().map(input))
            );
        }
    }
}
