//! One replica, in seat 0, given blocks that are made by hand.

use std::sync::Arc;

use harbourline_store::MemoryDisk;
use harbourline_types::io::{DiskOp, DiskReply, Now};
use harbourline_types::*;

use super::SECOND;
use super::scenarios::{healthy, with_frequent_checkpoints};
use super::toy::{self, Toy};
use crate::block::{Entry, Halves, Head};
use crate::message::{Body, Broadcast, FetchResponse, Purpose, RecoveryResponse};
use crate::{
    Event, Evidence, Message, OpenError, Replica, Round, Seats, Settings, Setup, SubmitError,
    Urgency,
};

fn genesis() -> Arc<Genesis> {
    fixture::small_network(1, 1, 1).0
}

fn open(
    genesis: Arc<Genesis>,
    disk: &MemoryDisk,
    settings: Settings,
) -> Result<Replica<Toy>, OpenError> {
    let setup = Setup {
        genesis,
        peer: PeerId(0),
        key: fixture::peer_key(PeerId(0)),
        origin: None,
        settings,
    };
    Replica::open(setup, disk.recover(), Now::default())
}

#[derive(Clone)]
struct Made {
    head: Head,
    entry: Bytes,
}

fn block(round: Round, author: u8, parents: &[&Made], inputs: &[Input]) -> Made {
    let (network, mut links) = (*genesis().id(), [None; SEATS]);
    for Made { head, .. } in parents {
        links[head.author.index()] = Some((head.round, head.id(&network).digest));
    }
    let payload: Vec<u8> = inputs.iter().flat_map(codec::encode).collect();
    let head = Head {
        group: GroupId(0),
        epoch: 0,
        round,
        author: Seat(author),
        links,
        checked: Default::default(),
        clock: 0,
        complaints: Seats::NONE,
        wants_checkpoint: 0,
        work: crate::Work::new(!inputs.is_empty()),
        payload: Digest::of(&payload),
    };
    sign(head, &payload)
}

fn sign(head: Head, payload: &[u8]) -> Made {
    let signed =
        head.clone().sign(genesis().id(), &fixture::peer_key(PeerId(head.author.0.into())));
    Made { head, entry: Entry::Block(Box::new(signed)).encode(payload) }
}

struct Alone {
    replica: Replica<Toy>,
    now: Now,
    run: u64,
    /// The blocks that it has sent to seat 1.
    sent: Vec<Head>,
    disk_works: bool,
    kept: Vec<crate::Accusation>,
}

impl Alone {
    fn new() -> Alone {
        let replica = open(genesis(), &MemoryDisk::default(), Settings::default()).unwrap();
        let mut alone = Alone {
            replica,
            now: Now::default(),
            run: 0,
            sent: Vec::new(),
            disk_works: true,
            kept: Vec::new(),
        };
        alone.run();
        alone
    }

    fn run(&mut self) {
        for _ in 0..20 {
            self.now.monotonic += SECOND / 100;
            self.replica.tick(self.now);
            while let Some(event) = self.replica.poll_event() {
                match event {
                    Event::Disk(DiskOp::Sync(token)) if self.disk_works => {
                        self.replica.handle_disk(DiskReply::Synced(token), self.now);
                    }
                    Event::Disk(DiskOp::KeepEvidence { contents, .. }) => {
                        self.kept.push(serde_json::from_slice(&contents).unwrap());
                    }
                    Event::Send { to: Seat(1), message } => self.note(message.0),
                    _ => {}
                }
            }
        }
    }

    fn note(&mut self, body: Body) {
        match body {
            Body::Fetch(fetch) => self.run = fetch.run,
            Body::Broadcast(broadcast) => {
                for (entry, _) in broadcast.entries.iter().filter_map(Entry::parse) {
                    if let Entry::Block(signed) = entry {
                        self.sent.extend(Some(signed.head).filter(|head| head.author == Seat(0)));
                    }
                }
            }
            _ => {}
        }
    }

    fn give(&mut self, from: u8, blocks: &[&Made]) {
        let entries = blocks.iter().map(|made| made.entry.clone()).collect();
        self.replica.handle_message(
            Seat(from),
            Message(Body::Broadcast(Broadcast { entries, ..Broadcast::default() })),
            self.now,
        );
        self.run();
    }

    /// The other three answer its first request, with nothing.
    fn join(&mut self) {
        self.join_with(RecoveryResponse::default());
    }

    fn join_with(&mut self, recovery: RecoveryResponse) {
        for from in 1..4 {
            let (entries, endorsements) = Default::default();
            let response = FetchResponse {
                run: self.run,
                number: 1,
                purpose: Purpose::Everything,
                entries,
                endorsements,
                checkpoint_vote: None,
                time: None,
                complete: true,
                next_page: None,
                recovery: Some(recovery.clone().into()),
            };
            self.replica.handle_message(
                Seat(from),
                Message(Body::FetchResponse(response)),
                self.now,
            );
        }
        self.run();
    }
}

#[test]
fn g3_a_block_is_neither_sent_nor_counted_before_it_is_on_disk() {
    let mut alone = Alone::new();
    alone.disk_works = false;
    alone.join();
    let status = alone.replica.status();
    assert_eq!((status.counters.blocks_made, status.round, alone.sent.len()), (1, 0, 0));
    alone.replica.handle_disk(DiskReply::Synced(1), alone.now);
    alone.run();
    assert_eq!(alone.sent.len(), 1);
}

/// Rounds start again under new rules, so each member has signed these rounds before.
#[test]
fn v1_a_block_from_under_other_rules_is_not_taken_and_accuses_nobody() {
    let present = block(1, 1, &[], &[]);
    let earlier = crate::Work(present.head.work.0 - 2);
    let old = sign(Head { work: earlier, ..present.head.clone() }, &[]);
    let mut alone = Alone::new();
    alone.join();
    alone.give(1, &[&old, &present]);
    assert_eq!(alone.replica.status().evidence, []);

    let signed = |made: &Made| match postcard::from_bytes(&made.entry).unwrap() {
        Entry::Block(signed) => *signed,
        other => panic!("{other:?}"),
    };
    let evidence = Evidence::Equivocation([signed(&old), signed(&present)].into());
    let accusation = crate::Accusation { evidence, lineage: Vec::new(), inputs: Vec::new() };
    let culprit = accusation.culprit(&mut Verifier::new(genesis()));
    assert_eq!(culprit, Err(crate::Unproved::NoConflict));
}

#[test]
fn k2_a_member_believes_a_block_that_another_has_dropped_only_if_it_signed_it() {
    for (signer, signs_round_one) in [(0, false), (1, true)] {
        let key = fixture::peer_key(PeerId(signer));
        let yours = Some(block(1, 0, &[], &[toy::input(1)]).head.sign(genesis().id(), &key));
        let mut alone = Alone::new();
        alone.join_with(RecoveryResponse { yours, ..RecoveryResponse::default() });
        alone.give(1, &[1, 2, 3].map(|author| block(1, author, &[], &[])).each_ref());
        assert_eq!(alone.sent[0].round == 1, signs_round_one);
    }
}

/// The others went on with an equivocator in this member's place. The twin that it saw first makes a
/// conflict that only its own block of a round that it passed over could resolve.
#[test]
fn g3_a_returning_member_gets_past_an_equivocators_conflict() {
    let round = |round, parents: &[Made]| {
        [1, 2, 3].map(|author| block(round, author, &parents.iter().collect::<Vec<_>>(), &[]))
    };
    let first = round(1, &[]);
    let second = round(2, &first);
    let third = round(3, &second);
    let fourth = round(4, &third);
    let first_twin = block(1, 3, &[], &[toy::input(1)]);
    let second_twin = block(2, 3, &[&first[0], &first[1], &first_twin], &[]);

    let mut alone = Alone::new();
    alone.give(2, &[&first[0], &first[1], &first_twin, &second_twin]);
    alone.give(1, &[&first, &second, &third, &fourth].into_iter().flatten().collect::<Vec<_>>());
    assert_eq!(alone.replica.status().decided_round, 2);
    alone.join();
    assert_eq!(alone.sent[0].links, third[0].head.links);
    assert_eq!(alone.sent[1].round, 4);
}

/// Junk that its key once signed for a future round joins the DAG when that round is decided, since
/// its invented ancestors then no longer matter. The others refuse it, and all that builds on it.
#[test]
fn a_former_liar_builds_on_its_true_block_and_not_on_its_junk() {
    let after = |own: &Head, others: &[Made]| {
        let own = sign(own.clone(), &[]);
        let parents: Vec<_> = others.iter().chain([&own]).collect();
        [1, 2, 3].map(|author| block(own.head.round + 1, author, &parents, &[]))
    };
    let invented = [1, 2, 3].map(|author| block(1, author, &[], &[toy::input(7)]));
    let first = [1, 2, 3].map(|author| block(1, author, &[], &[]));

    let mut alone = Alone::new();
    alone.join();
    alone.give(1, &[&block(2, 0, &invented.each_ref(), &[])]);
    alone.give(1, &first.each_ref());
    let second = after(&alone.sent[0], &first);
    let third = after(&alone.sent[1], &second);
    alone.give(1, &second.iter().chain(&third).collect::<Vec<_>>());
    assert_eq!(alone.sent[2].links[0], third[0].head.links[0]);
}

#[test]
fn junk_for_a_far_round_is_forgotten_before_that_round_comes() {
    const FAR: Round = 20;
    let mut alone = Alone::new();
    alone.join();
    let invented = [1, 2, 3].map(|author| block(FAR - 1, author, &[], &[toy::input(7)]));
    alone.give(3, &[&block(FAR, 3, &invented.each_ref(), &[])]);
    (0..3).for_each(|_| alone.run());

    let mut last: Vec<Made> = Vec::new();
    for round in 1..=FAR {
        let parents: Vec<_> = last.iter().collect();
        last = (1..4).map(|author| block(round, author, &parents, &[])).collect();
        last.iter().for_each(|made| alone.give(made.head.author.0, &[made]));
    }
    let status = alone.replica.status();
    assert_eq!((status.round, status.evidence), (FAR + 1, Vec::new()));
}

#[test]
fn a_member_that_keeps_sending_far_blocks_is_caught_and_one_with_a_backlog_is_not() {
    let mut alone = Alone::new();
    alone.join();
    let far = |author| {
        let parents = [1, 2, 3].map(|seat| block(999, seat, &[], &[]));
        (1_000..1_100).map(move |round| block(round, author, &parents.each_ref(), &[]))
    };
    alone.give(2, &far(2).take(60).collect::<Vec<_>>().iter().collect::<Vec<_>>());
    let (junk, mut last): (Vec<_>, Vec<Made>) = (far(3).map(|m| m.entry).collect(), Vec::new());
    for round in 1..=30 {
        let parents: Vec<_> = last.iter().collect();
        last = (1..4).map(|author| block(round, author, &parents, &[])).collect();
        for made in &last {
            let entries = junk.iter().chain([&last[2].entry]).cloned().collect();
            let broadcast = Message(Body::Broadcast(Broadcast { entries, ..Broadcast::default() }));
            alone.replica.handle_message(Seat(3), broadcast, alone.now);
            alone.give(made.head.author.0, &[made]);
        }
    }
    let caught = [1, 2, 3].map(|seat| alone.replica.last_caught(Seat(seat)).is_some());
    assert_eq!(caught, [false, false, true]);
}

#[test]
fn g1_a_block_with_a_forged_request_in_either_half_is_void() {
    let (owner, actions) =
        (fixture::trader_key(0).public(), vec![(1, Action::CancelAll { market: None })]);
    let request = Request::new(owner, GroupId(0), 0, actions);
    let request = Arc::new(request.sign(genesis().id(), &fixture::trader_key(1)));
    let forged = Input::Request { request, broker: PeerId(3) };
    for (author, place) in [(3, 0), (3, 1), (2, 0), (2, 1), (1, 0), (1, 1)] {
        let mut inputs = [toy::input(9), toy::input(9)];
        inputs[place] = forged.clone();
        let first =
            [1, 2, 3].map(|seat| block(1, seat, &[], if seat == author { &inputs } else { &[] }));
        // The forger declares its own block valid.
        let second = [1, 2, 3].map(|seat| {
            let mut head = block(2, seat, &first.each_ref(), &[]).head;
            head.checked[usize::from(seat)] = Halves::BOTH;
            sign(head, &[])
        });
        let mut alone = Alone::new();
        alone.give(1, &first.iter().chain(&second).collect::<Vec<_>>());
        alone.give(1, &[1, 2, 3].map(|seat| block(3, seat, &second.each_ref(), &[])).each_ref());
        let status = alone.replica.status();
        assert!(status.decided_round >= 1 && alone.replica.machine().seen.is_empty());
        assert!(matches!(status.evidence[..], [Evidence::InvalidInputs(_)]));

        let (proof, verifier) = (&mut alone.kept[0], alone.replica.verifier());
        let forger = fixture::peer_key(PeerId(author.into())).public();
        assert_eq!(proof.culprit(verifier).unwrap().key, forger);
        proof.inputs.clear();
        assert_eq!(proof.culprit(verifier), Err(crate::Unproved::OtherInputs));
        let honest = crate::SignedHead::of_entry(&second[0].entry).unwrap();
        proof.evidence = Evidence::InvalidInputs(honest.into());
        assert_eq!(proof.culprit(verifier), Err(crate::Unproved::ValidInputs));
    }
}

#[test]
fn a_member_that_wastes_signature_checks_is_ignored_for_a_while() {
    let mut alone = Alone::new();
    let twins: Vec<_> = (0..1_000).map(|number| block(1, 3, &[], &[toy::input(number)])).collect();
    alone.give(3, &twins.iter().collect::<Vec<_>>());
    assert_eq!(alone.replica.status().counters.entries_refused, 201);
    alone.give(3, &[&twins[999]]);
    assert_eq!(alone.replica.status().counters.entries_refused, 202);
}

/// Why a replica does not get through its replay. It must not have reported a commit or spoken.
fn refusal(genesis: Arc<Genesis>, disk: &mut MemoryDisk) -> Option<String> {
    let mut replica = match open(genesis, disk, Settings::default()) {
        Ok(replica) => replica,
        Err(error) => return Some(error.to_string()),
    };
    for _ in 0..10 {
        replica.tick(Now::default());
        while let Some(event) = replica.poll_event() {
            match event {
                Event::Halt(reason) => return Some(reason),
                Event::Certified(_) | Event::Unrecorded(_) | Event::Send { .. } => return None,
                Event::Disk(op) => disk
                    .apply(op)
                    .into_iter()
                    .for_each(|reply| replica.handle_disk(reply, Now::default())),
                _ => {}
            }
        }
    }
    None
}

#[test]
fn another_networks_disk_is_refused() {
    for mut world in [healthy(), with_frequent_checkpoints()] {
        world.load(&[0], 100, SECOND);
        let disk = &mut world.processes[0].disk;
        let before = (disk.working_bytes(), disk.recover().damaged);
        let refusal = refusal(fixture::small_network(1, 2, 1).0, disk);
        assert_eq!(refusal, Some(OpenError::ForeignDisk.to_string()));
        assert_eq!((disk.working_bytes(), disk.recover().damaged), before);
    }
}

#[test]
fn k4_a_replay_that_departs_from_the_certified_ledger_halts() {
    let mut world = healthy();
    world.load(&[0], 100, SECOND);
    let disk = &mut world.processes[0].disk;
    assert_eq!(refusal(genesis(), &mut disk.clone()), None);
    // The replay trusts a block's inputs, so one that is altered changes the ledger.
    let first = codec::encode(&toy::input(3));
    let place = |entry: &[u8]| entry.windows(first.len()).position(|bytes| bytes == first);
    let entry = disk.segments.values_mut().flatten().find(|entry| place(entry).is_some()).unwrap();
    let at = place(entry).unwrap();
    let other = codec::encode(&toy::input(9_999));
    *entry = [&entry[..at], &other, &entry[at + first.len()..]].concat().into();
    assert!(refusal(genesis(), disk).unwrap().contains("another ledger"));
}

#[test]
fn a_full_queue_refuses() {
    let settings = Settings { max_queue_bytes: 1_000, ..Settings::default() };
    let mut replica = open(genesis(), &MemoryDisk::default(), settings).unwrap();
    let refusal = (0..100).find_map(|number| {
        let input = replica.verifier().verify(toy::input(number)).unwrap();
        replica.submit(input, Urgency::Lazy, Now::default()).err()
    });
    assert_eq!(refusal, Some(SubmitError::Full));
    assert!((1_000..1_100).contains(&replica.backlog().bytes));
}

/// Each round's first slot gets two votes, so that none is decided and the waits grow.
#[test]
fn g2_no_backlog_makes_a_member_wait_for_one_that_has_lied() {
    for has_lied in [false, true] {
        let mut alone = Alone::new();
        alone.join();
        let mut last = Vec::from_iter((1..4).map(|author| block(1, author, &[], &[])));
        if has_lied {
            alone.give(1, &[&last[0], &block(1, 1, &[], &[toy::input(1)])]);
        }
        for round in 2..=17 {
            alone.give(2, &Vec::from_iter(&last));
            alone.run();
            let own = alone.sent.iter().find(|head| head.round == round - 1).unwrap();
            last.push(sign(own.clone(), &[]));
            let first = Seat::wrapping(round as usize - 1);
            let make = |author| {
                let votes = |made: &&Made| author == 3 || made.head.author != first;
                block(round, author, &Vec::from_iter(last.iter().filter(votes)), &[])
            };
            last = (1..4).map(make).collect();
        }
        alone.give(2, &[&last[1], &last[2]]);
        assert_eq!(alone.replica.status().decided_round, 0);
        assert_eq!(alone.sent.iter().any(|head| head.round == 18), has_lied);
    }
}
