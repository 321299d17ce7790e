use super::*;
use harbourline_types::{
    Action, ActionId, Digest, GroupId, PeerId, Query, Read, Record, Request, Tag, fixture,
};

const MS: Micros = 1_000;

fn read(number: u8) -> Input {
    let id = ActionId { admit_by: 0, group: GroupId(0), tag: Tag([number; 16]) };
    Input::Read(Read { id, query: Query::Health })
}

fn request(actions: &[Action]) -> Input {
    let (key, actions) = (fixture::trader_key(0), (1..).zip(actions.iter().cloned()).collect());
    let request = Request::new(key.public(), GroupId(0), 1, actions);
    Input::Request { request: request.sign(&Digest::ZERO, &key).into(), broker: PeerId(0) }
}

fn cancel_of(number: u8) -> Action {
    Action::Cancel { order: ActionId { admit_by: 0, group: GroupId(0), tag: Tag([number; 16]) } }
}

fn stream() -> Input {
    let genesis = fixture::small_network(2, 1, 1).0;
    let records = [Record::Gone(Vec::new())];
    let commit = fixture::certify(&genesis, (GroupId(1), 1, 0), Digest::ZERO, &records);
    Input::Stream(commit.extract(&[0]))
}

/// A queue whose blocks have room for so many reads, with `inputs` that came at the time 0.
fn queue_of(reads: usize, inputs: impl IntoIterator<Item = Input>) -> InputQueue {
    let block_bytes = reads * codec::encode(&read(0)).len();
    let (mut queue, settings) =
        (InputQueue::default(), Settings { block_bytes, ..Default::default() });
    inputs.into_iter().for_each(|it| queue.push(it, Urgency::Urgent, &settings, 0).unwrap());
    queue
}

fn pop(queue: &mut InputQueue, now: Micros) -> Vec<Input> {
    let batch = queue.pop(now).unwrap_or_default();
    let encodings = Vec::from_iter(batch.inputs.iter().flat_map(codec::encode));
    assert_eq!(batch.payload, encodings);
    batch.inputs
}

#[test]
fn a_queue_that_is_full_of_requests_still_takes_streams_up_to_a_bound() {
    let (mut queue, settings) =
        (InputQueue::default(), Settings { max_queue_bytes: 10_000, ..Default::default() });
    for (input, bound) in [(read(0), 10_000), (stream(), 20_000)] {
        while queue.push(input.clone(), Urgency::Urgent, &settings, 0).is_ok() {}
        assert!((bound..bound + 1_000).contains(&queue.load.bytes), "{}", queue.load.bytes);
    }
}

#[test]
fn what_fits_in_one_block_keeps_its_order() {
    let inputs = [read(0), request(&[cancel_of(0)]), stream(), read(1), stream()];
    let mut queue = queue_of(1_000, inputs.clone());
    assert!(!queue.overflows());
    assert_eq!(pop(&mut queue, 0), inputs);
    assert_eq!((queue.backlog(0), queue.due(0)), (Backlog::default(), None));
}

#[test]
fn streams_of_several_times_a_blocks_size_pass_all_the_requests_that_wait() {
    let count = 4 * 64 * codec::encode(&read(0)).len() / codec::encode(&stream()).len();
    let streams = || std::iter::repeat_n(stream(), count);
    let mut queue = queue_of(64, (0..200).map(read).chain(streams()));
    assert!(pop(&mut queue, 0).into_iter().eq((0..64).map(read).chain(streams())));
    let rest = std::iter::from_fn(|| queue.pop(0)).flat_map(|batch| batch.inputs);
    assert!(rest.eq((64..200).map(read)));
}

#[test]
fn cancels_pass_a_backlog_in_their_own_order_and_cannot_shut_it_out() {
    let cancel = |number| request(&[cancel_of(number)]);
    let mut queue = queue_of(2, (0..5).map(read).chain((0..2).map(cancel)));
    assert_eq!(pop(&mut queue, 0), [read(0), read(1), cancel(0)]);
    assert_eq!(pop(&mut queue, 0), [read(2), read(3), cancel(1)]);
    assert_eq!(pop(&mut queue, 0), [read(4)]);
}

#[test]
fn a_cancel_all_keeps_its_place_behind_its_owners_orders() {
    let all = Action::CancelAll { market: None };
    let may_overtake = |input| lane_of(&input) == Kind::Cancel as usize;
    assert!(may_overtake(request(&[cancel_of(0), cancel_of(1)])));
    assert!(!may_overtake(request(std::slice::from_ref(&all))));
    assert!(!may_overtake(request(&[cancel_of(0), all])));
}

#[test]
fn a_closed_valve_holds_no_stream_and_nothing_for_long() {
    let mut queue = queue_of(1_000, (0..200).map(read).chain([stream()]));
    queue.judge((0, MS), true, 0);
    queue.judge((0, 400 * MS), true, 0);
    queue.valve.adjust(400 * MS, 300 * MS, 100 * MS);
    let first = pop(&mut queue, 400 * MS);
    assert!(first.len() < 10 && first.last() == Some(&stream()), "{}", first.len());
    assert!(queue.wait_of(400 * MS, Kind::Plain) > 400 * MS);
    assert_eq!(queue.wait_of(400 * MS, Kind::Cancel), 0);
    pop(&mut queue, LONGEST_HOLD);
    assert!(queue.is_empty());
}

#[test]
fn a_cancel_is_in_the_next_block_though_the_valve_holds_what_came_before_it() {
    let cancel = request(&[cancel_of(0)]);
    let mut queue = queue_of(1_000, (0..200).map(read).chain([cancel.clone()]));
    queue.judge((0, MS), true, 0);
    queue.judge((0, 400 * MS), true, 0);
    queue.valve.adjust(400 * MS, 300 * MS, 100 * MS);
    let first = pop(&mut queue, 400 * MS);
    assert!(first.len() < 10 && first.contains(&cancel), "{}", first.len());
}
