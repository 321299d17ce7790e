//! Members whose disks lose history, fill up or stop.

use crate::*;
use harbourline_client::Unserved;
use harbourline_fuzz::Wire;
use harbourline_pack::{quickly, unpack};
use harbourline_peer::wire::{PeerMessage, RepairMessage, decode_frame};
use harbourline_peer::{Peer, Setup, Status};
use harbourline_store::MemoryDisk;
use harbourline_types::io::{DiskReply, Event, Lie, Pack, Space};
use harbourline_types::{
    BrokerMessage, Bytes, ClientMessage, Consent, Digest, Fetch, Member, Reason, Record, Select,
    StoredCommit, codec, fixture,
};

const MEMBERS: [PeerId; 4] = [PeerId(0), PeerId(1), PeerId(2), PeerId(3)];

fn frequent_checkpoints() -> Tuning {
    let mut tuning = Tuning::default();
    (tuning.ordering.checkpoint_bytes, tuning.ordering.checkpoint_ratio) = (8_000, 1);
    tuning
}

/// A network whose logs no longer reach back to its first commits.
fn with_a_past() -> Net {
    let mut net = Net::new(3, &[BROKER], &frequent_checkpoints());
    (0..150).for_each(|_| _ = rest(&mut net, 0, Side::Sell, 10, 1));
    net.run(1_000);
    net
}

fn status(net: &Net, peer: PeerId) -> Status {
    net.peers[peer.index()].status()
}

fn wipe(net: &mut Net, peer: PeerId) {
    start_empty(net, net.setup(peer, &frequent_checkpoints()));
}

/// Gives `peer`'s seat to a new key on an empty disk. The seats of `earlier` have each changed hands once.
fn replace_after(net: &mut Net, earlier: &[PeerId], peer: PeerId) {
    let epoch = earlier.len() as u32 + 1;
    let key = fixture::successor_key(peer, 1);
    let candidate = Some(Member { key: key.public(), ..net.genesis.member(peer).unwrap().clone() });
    for by in MEMBERS.into_iter().filter(|other| *other != peer) {
        let (group, seat, candidate) = (BASE, peer.seat(), candidate.clone());
        let sequence = status(net, by).candidates.sequences[by.seat().index()] + 1;
        let consent = Consent { group, by: by.seat(), sequence, seat, candidate, is_running: true };
        let key = match earlier.contains(&by) {
            true => fixture::successor_key(by, 1),
            false => fixture::peer_key(by),
        };
        let consent = consent.sign(net.genesis.id(), &key);
        let session = net.connect(by);
        net.say(by, session, &[ClientMessage::Approve(consent)]);
    }
    assert!(
        net.run_until(30_000, |net| status(net, MEMBERS[usize::from(peer == MEMBERS[0])]).epoch
            == epoch)
    );
    start_empty(net, Setup { key, ..net.setup(peer, &frequent_checkpoints()) });
}

fn start_empty(net: &mut Net, setup: Setup) {
    net.disks[setup.id.index()] = MemoryDisk::default();
    start(net, setup);
}

fn restart(net: &mut Net, peer: PeerId) {
    start(net, net.setup(peer, &frequent_checkpoints()));
}

fn start(net: &mut Net, setup: Setup) {
    let peer = setup.id;
    let disk = net.disks[peer.index()].recover();
    net.peers[peer.index()] = Peer::open(setup, disk, net.now()).unwrap();
    for other in MEMBERS.into_iter().filter(|other| *other != peer) {
        net.tell(peer, Event::LinkUp(other));
        net.tell(other, Event::LinkUp(peer));
    }
}

fn lose(net: &mut Net, peer: PeerId, heights: std::ops::Range<u64>) {
    net.disks[peer.index()].history.retain(|height, _| !heights.contains(height));
    net.tell(peer, Event::Disk(DiskReply::HistoryLost));
    net.run(1);
}

fn await_ready(net: &mut Net, peer: PeerId) {
    assert!(net.run_until(30_000, |net| status(net, peer).ready), "{:?}", status(net, peer));
}

fn records(net: &Net, peer: PeerId) -> Vec<Vec<Bytes>> {
    let history = net.disks[peer.index()].history.values();
    history.map(|bytes| codec::decode::<StoredCommit>(bytes).unwrap().records).collect()
}

#[test]
fn wiping_each_member_as_soon_as_the_last_is_ready_loses_no_history() {
    let mut net = with_a_past();
    let before = records(&net, MEMBERS[0]);
    for peer in MEMBERS {
        wipe(&mut net, peer);
        await_ready(&mut net, peer);
        let history = status(&net, peer).history;
        assert!(history.repaired_commits > 0, "it jumped to a checkpoint");
        assert_eq!((history.first_height, history.missing_commits), (1, 0));
    }
    assert!(MEMBERS.iter().all(|peer| records(&net, *peer).starts_with(&before)));
}

#[test]
fn history_is_repaired_past_a_member_that_forges_it_or_withholds_it() {
    for lie in [Lie::Forge, Lie::Censor, Lie::Delay, Lie::Replay] {
        let mut net = with_a_past();
        let before = records(&net, MEMBER);
        net.peers[3].set_lie(Some(lie)).unwrap();
        lose(&mut net, MEMBER, 5..90);
        net.run(1);
        let found = status(&net, MEMBER);
        assert!(found.working && !found.ready && found.history.missing == [(5, 89)], "{found:?}");
        assert!(found.problems[0].contains("lacks 85 commits of history (5 to 89)"));
        await_ready(&mut net, MEMBER);
        assert_eq!(records(&net, MEMBER), before, "{lie:?}");
    }
}

#[test]
fn history_that_no_member_gives_is_shown_and_is_fetched_once_its_holder_is_back() {
    let mut net = with_a_past();
    let before = records(&net, MEMBER);
    net.silent.insert(MEMBERS[3]);
    lose(&mut net, MEMBER, 10..60);
    MEMBERS[..2].iter().for_each(|peer| lose(&mut net, *peer, 30..40));
    assert!(net.run_until(30_000, |net| !status(net, MEMBER).history.repairing));
    let found = status(&net, MEMBER);
    assert_eq!((found.history.missing, found.ready), (vec![(30, 39)], false));
    assert!(found.problems[0].contains("/3 may have"), "{:?}", found.problems);

    net.silent.clear();
    net.tell(MEMBER, Event::LinkUp(MEMBERS[3]));
    assert!(net.run_until(5_000, |net| status(net, MEMBER).problems.is_empty()));
    assert_eq!(records(&net, MEMBER), before);
}

/// The first member alone keeps the commits below 100, but for a hole. Then the last is replaced.
/// The first three members signed those commits, and the `retired` ones were replaced before.
fn with_a_newcomer_above_a_hole(retired: &[PeerId], ail: impl FnOnce(&mut Net)) -> Net {
    let mut net = with_a_past();
    for (count, peer) in retired.iter().enumerate() {
        replace_after(&mut net, &retired[..count], *peer);
        await_ready(&mut net, *peer);
    }
    ail(&mut net);
    prune(&mut net, &MEMBERS[2..], 100);
    lose(&mut net, MEMBERS[0], 40..50);
    replace_after(&mut net, retired, MEMBERS[3]);
    net.run_until(60_000, |net| status(net, MEMBERS[3]).ready);
    assert!(!status(&net, MEMBERS[3]).history.repairing);
    net
}

#[test]
fn below_a_hole_one_keeper_passes_on_what_present_members_signed() {
    let net = with_a_newcomer_above_a_hole(&[], |net| {
        prune(net, &MEMBERS[1..2], 100);
        forget_hole(net);
    });
    let found = status(&net, MEMBERS[3]);
    assert!(found.ready && found.history.missing == [(40, 49)], "{found:?}");
}

#[test]
fn below_a_hole_the_chronicle_proves_what_one_keeper_passes_on_whoever_signed_it() {
    for retired in [&MEMBERS[2..3], &MEMBERS[1..3]] {
        let net = with_a_newcomer_above_a_hole(retired, |net| prune(net, &MEMBERS[1..2], 100));
        let found = status(&net, MEMBERS[3]);
        assert!(found.ready && found.history.missing == [(40, 49)], "{found:?}");
    }
}

/// The hole is from before chronicles were kept.
fn forget_hole(net: &mut Net) {
    net.disks.iter_mut().for_each(|it| it.chronicle.retain(|height, _| *height >= 100));
}

#[test]
fn what_one_member_alone_offers_and_nothing_proves_is_not_taken_and_holds_up_only_readiness() {
    let net = with_a_newcomer_above_a_hole(&MEMBERS[1..3], |net| {
        prune(net, &MEMBERS[1..2], 100);
        forget_hole(net);
    });
    let found = status(&net, MEMBERS[3]);
    assert!(found.working && found.history.missing == [(1, 49)], "{found:?}");
    assert!(!found.ready && found.history.awaited == [0], "{found:?}");
    assert_eq!(found.history.missing_headers, 49);
}

#[test]
fn below_a_hole_a_newcomer_takes_all_that_either_of_two_members_has() {
    for shorter in [MEMBERS[0], MEMBERS[1]] {
        let net = with_a_newcomer_above_a_hole(&MEMBERS[1..3], |net| {
            prune(net, &[shorter], 39);
            forget_hole(net);
            net.disks[1].history.retain(|height, _| !(40..50).contains(height));
        });
        let found = status(&net, MEMBERS[3]);
        assert!(found.ready && found.history.missing == [(40, 49)], "{found:?}");
    }
}

/// Has [`MEMBER`] fetch all its history from `keepers`, whose answers each take `lag` ms, and one more for each `rate` bytes.
fn repair_slowly(keepers: usize, (lag, rate): (u64, u64)) {
    let mut net = with_a_past();
    let (before, others) = (records(&net, MEMBER), [0, 1, 3].map(PeerId));
    prune(&mut net, &others[keepers..], 140);
    let (held, link) = std::sync::mpsc::channel();
    net.tap = Box::new(move |wire, frame| {
        let Wire::Peers { from, to: MEMBER } = wire else { return vec![frame] };
        let passes = |message: &PeerMessage| {
            use RepairMessage::*;
            !matches!(message, PeerMessage::Repair(Commits { .. } | Part { .. }))
                || held.send((from, codec::encode(message))).is_err()
        };
        let rest = decode_frame(&frame).unwrap().into_iter().filter(passes);
        vec![rest.flat_map(|message| codec::encode(&message)).collect()]
    });
    lose(&mut net, MEMBER, 1..140);
    while !status(&net, MEMBER).ready {
        assert!(net.elapsed < 600_000, "it is never ready");
        net.run(10);
        if let Ok((from, frame)) = link.try_recv() {
            net.run(lag + frame.len() as u64 / rate);
            net.tell(MEMBER, Event::Frame { from, frame: frame.into() });
        }
    }
    assert!(records(&net, MEMBER) == before, "it is ready without its history");
}

/// Has [`MEMBER`] fetch all its history over links of 80 ms, whose answers pass through `change`. Gives the
/// most that were on their way at once, and from how many members.
fn repair_from_afar(change: impl Fn(PeerId, &mut Vec<Pack>) + 'static) -> (usize, usize) {
    let mut net = with_a_past();
    (0..450).for_each(|_| _ = rest(&mut net, 0, Side::Sell, 10, 1));
    let (before, (held, link)) = (records(&net, MEMBER), std::sync::mpsc::channel());
    net.tap = Box::new(move |wire, frame| {
        let Wire::Peers { from, to: MEMBER } = wire else { return vec![frame] };
        let mut messages = decode_frame(&frame).unwrap();
        messages.retain_mut(|message| {
            let PeerMessage::Repair(RepairMessage::Commits { packs, .. }) = message else {
                return true;
            };
            change(from, packs);
            held.send((from, codec::encode_exactly(message))).is_err()
        });
        vec![messages.iter().flat_map(codec::encode).collect()]
    });
    lose(&mut net, MEMBER, 1..590);
    let mut widest = (0, 0);
    for _ in 0..200 {
        net.run(80);
        let answers = Vec::from_iter(link.try_iter());
        let members = MEMBERS.iter().filter(|it| answers.iter().any(|(from, _)| from == *it));
        widest = widest.max((answers.len(), members.count()));
        answers
            .into_iter()
            .rev()
            .for_each(|(from, frame)| net.tell(MEMBER, Event::Frame { from, frame }));
    }
    assert!(status(&net, MEMBER).ready && records(&net, MEMBER).starts_with(&before));
    widest
}

#[test]
fn history_is_fetched_from_all_three_others_at_once() {
    let (pages, members) = repair_from_afar(|_, packs| {
        let commits = unpack(&packs[0]).unwrap();
        *packs = vec![quickly(&commits[commits.len().saturating_sub(8)..])];
    });
    assert!(pages >= 3 && members == 3, "{pages} from {members}");
}

/// As retired keys could, the liar gives commits that are well signed, and that name each other.
#[test]
fn a_stripe_that_holds_together_but_is_of_another_chain_is_fetched_again() {
    for liar in [0, 1, 3].map(PeerId) {
        let genesis = network().genesis.clone();
        repair_from_afar(move |from, packs| {
            let mut previous = Digest::ZERO;
            let forge = |commit: Bytes| {
                let header = codec::decode::<StoredCommit>(&commit).unwrap().header.header;
                let (place, records) = ((BASE, header.height, header.time), [Record::Gone(vec![])]);
                let forged = fixture::certify(&genesis, place, previous, &records).stored;
                previous = forged.header.header.digest(genesis.id());
                codec::encode_exactly(&forged)
            };
            if from == liar {
                *packs = vec![quickly(&Vec::from_iter(
                    unpack(&packs[0]).unwrap().into_iter().map(forge),
                ))];
            }
        });
    }
}

#[test]
fn a_torn_pack_is_fetched_from_another_member() {
    repair_from_afar(|from, packs| {
        if from == PeerId(0) {
            packs[0].body.truncate(100);
        }
    });
}

#[test]
fn history_is_repaired_over_a_thin_link() {
    repair_slowly(3, (0, 6));
}

#[test]
fn a_member_is_not_ready_without_history_that_one_slow_member_gives() {
    repair_slowly(1, (0, 12));
    repair_slowly(1, (5_000, 1_000));
}

#[test]
fn a_member_is_not_ready_while_the_one_keeper_is_silent_or_sends_what_is_of_no_use() {
    for is_silent in [true, false] {
        let (mut net, keeper) = (with_a_past(), MEMBERS[3]);
        let before = records(&net, MEMBER);
        prune(&mut net, &MEMBERS[..2], 140);
        net.silent.extend(is_silent.then_some(keeper));
        let oldest = net.disks[3].history[&1].clone();
        let displaced = net.disks[3].history.insert(139, oldest).unwrap();
        lose(&mut net, MEMBER, 1..140);
        assert!(!net.run_until(60_000, |net| status(net, MEMBER).ready), "{is_silent}");
        assert_eq!(status(&net, MEMBER).history.awaited, [3]);
        rest(&mut net, 0, Side::Sell, 10, 1);
        net.silent.clear();
        net.disks[3].history.insert(139, displaced);
        await_ready(&mut net, MEMBER);
        assert!(records(&net, MEMBER).starts_with(&before));
    }
}

#[test]
fn a_member_is_not_ready_without_headers_that_a_silent_one_may_have() {
    let mut net = with_a_past();
    prune(&mut net, &MEMBERS, 100);
    net.silent.insert(MEMBERS[3]);
    net.disks[..3].iter_mut().for_each(|disk| _ = disk.chronicle.remove(&7));
    net.tell(MEMBER, Event::Disk(DiskReply::Chronicle(DiskReply::HistoryLost.into())));
    net.run(1);
    assert!(!net.run_until(40_000, |net| status(net, MEMBER).ready));
    net.silent.clear();
    await_ready(&mut net, MEMBER);
    assert!(net.disks[MEMBER.index()].chronicle.contains_key(&7));
}

#[test]
fn damage_in_the_chronicle_is_counted() {
    let mut net = network();
    net.tell(MEMBER, Event::Disk(DiskReply::Chronicle(DiskReply::HistoryLost.into())));
    net.run(1);
    assert_eq!(status(&net, MEMBER).history.damaged_files, 1);
}

#[test]
fn a_denial_stands_while_its_member_is_down_and_not_once_that_is_back() {
    let mut net = with_a_past();
    let backup = net.disks[3].history.clone();
    net.disks[..4].iter_mut().for_each(|disk| _ = disk.history.remove(&30));
    lose(&mut net, MEMBER, 30..31);
    await_ready(&mut net, MEMBER);
    net.silent.insert(MEMBERS[3]);
    assert!(!net.run_until(60_000, |net| !status(net, MEMBER).ready));

    net.disks[3].history.extend(backup);
    net.silent.clear();
    net.tell(MEMBER, Event::LinkUp(MEMBERS[3]));
    net.run(1);
    await_ready(&mut net, MEMBER);
    assert_eq!(status(&net, MEMBER).history.missing_commits, 0);
}

#[test]
fn a_denial_stands_if_its_member_is_gone_again_before_it_is_asked_unless_it_has_fetched() {
    for has_fetched in [false, true] {
        let mut net = with_a_past();
        net.disks[..4].iter_mut().for_each(|disk| _ = disk.history.remove(&30));
        lose(&mut net, MEMBER, 30..31);
        await_ready(&mut net, MEMBER);
        if has_fetched {
            lose(&mut net, MEMBERS[3], 35..36);
            assert!(net.run_until(5_000, |net| status(net, MEMBER).history.awaited == [3]));
            net.run(200);
        }
        net.silent.insert(MEMBERS[3]);
        net.tell(MEMBER, Event::LinkUp(MEMBERS[3]));
        net.run(1);
        assert!(!status(&net, MEMBER).ready);
        net.tell(MEMBER, Event::LinkDown(MEMBERS[3]));
        net.run(30_000);
        assert_eq!(status(&net, MEMBER).ready, !has_fetched);
    }
}

#[test]
fn a_member_is_not_ready_until_its_archive_is_back_and_its_files_are_counted() {
    let mut net = network();
    let seen =
        |archive_is_absent| DiskReply::Space(Space { archive_is_absent, ..Space::default() });
    let told =
        [seen(true), DiskReply::ArchiveAway(true), seen(false), DiskReply::ArchiveAway(false)];
    let ready = told.map(|reply| {
        net.tell(MEMBER, Event::Disk(reply));
        rest(&mut net, 0, Side::Sell, 10, 1);
        status(&net, MEMBER).ready
    });
    assert_eq!(ready, [false, false, false, true]);
}

#[test]
fn a_large_reserve_does_not_keep_repair_from_free_space_and_status_says_what_would_do() {
    let mut net = with_a_past();
    let with_free = |mib: u64| {
        let space =
            Space { free_bytes: mib << 20, reserve_bytes: 10_000 << 20, ..Space::default() };
        Event::Disk(DiskReply::Space(space))
    };
    net.tell(MEMBER, with_free(10_100));
    lose(&mut net, MEMBER, 1..100);
    net.run(3_000);
    let problems = status(&net, MEMBER).problems;
    assert!(problems[0].contains("over 10256 MiB are free; add space"), "{problems:?}");
    net.tell(MEMBER, with_free(11_000));
    await_ready(&mut net, MEMBER);
}

#[test]
fn a_member_is_not_ready_while_the_one_keeper_cannot_read_what_it_lacks() {
    let mut net = with_a_past();
    let before = records(&net, MEMBER);
    prune(&mut net, &MEMBERS[..2], 140);
    net.tap = Box::new(|wire, frame| {
        if !matches!(wire, Wire::Peers { to: MEMBER, .. }) {
            return vec![frame];
        }
        let unread = |message| match message {
            PeerMessage::Repair(RepairMessage::Commits { token, .. }) => {
                PeerMessage::Repair(RepairMessage::Lacks { token, next_end: 139, is_unread: true })
            }
            other => other,
        };
        let messages = decode_frame(&frame).unwrap().into_iter().map(unread);
        vec![messages.flat_map(|message| codec::encode(&message)).collect()]
    });
    lose(&mut net, MEMBER, 1..140);
    assert!(!net.run_until(60_000, |net| status(net, MEMBER).ready));
    net.run(300_000);
    assert!(!status(&net, MEMBER).ready);
    net.tap = Box::new(|_, frame| vec![frame]);
    await_ready(&mut net, MEMBER);
    assert!(records(&net, MEMBER) == before);
}

#[test]
fn a_commit_that_is_larger_than_a_page_is_repaired_in_parts() {
    let mut tuning = Tuning::default();
    tuning.ordering.block_bytes = 1 << 20;
    let mut net = Net::new(3, &[BROKER], &tuning);
    let sell = order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc);
    let quote = Options { quote: true, ..Options::default() };
    (0..20_000).for_each(|_| _ = net.submit(0, sell.clone(), quote));
    net.run(2_000);
    let (before, sizes) = (records(&net, MEMBER), net.disks[0].history.values().map(Bytes::len));
    assert!(sizes.max().unwrap() > 1 << 19);
    lose(&mut net, MEMBER, 1..u64::MAX);
    await_ready(&mut net, MEMBER);
    assert!(records(&net, MEMBER) == before);
}

#[test]
fn a_commit_over_the_limit_is_fetched_only_once_two_members_offer_it() {
    let mut tuning = frequent_checkpoints();
    tuning.disk.fetched_commit_mib = 0;
    for keepers in [1, 2] {
        let mut net = Net::new(3, &[BROKER], &tuning);
        (0..40).for_each(|_| _ = rest(&mut net, 0, Side::Sell, 10, 1));
        net.run(1_000);
        let others = MEMBERS.into_iter().filter(|it| *it != MEMBER);
        others.skip(keepers).for_each(|it| _ = net.disks[it.index()].history.remove(&30));
        lose(&mut net, MEMBER, 30..31);
        net.run(30_000);
        let has_it = net.disks[MEMBER.index()].history.contains_key(&30);
        assert_eq!([has_it, status(&net, MEMBER).ready], [keepers == 2; 2]);
    }
}

fn set_short(net: &mut Net, peer: PeerId, is_short: bool) {
    let space = Space { free_bytes: 1, reserve_bytes: 2, is_short, ..Space::default() };
    net.tell(peer, Event::Disk(DiskReply::Space(space)));
    net.run(100);
}

#[test]
fn a_group_that_is_short_of_space_takes_cancels_and_fills_but_no_new_orders() {
    let mut net = network();
    set_short(&mut net, MEMBER, true);
    let [first, second, _] = [11, 11, 10].map(|price| rest(&mut net, 0, Side::Sell, price, 1));

    set_short(&mut net, MEMBERS[3], true);
    let sell = order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc);
    let refused = net.submit(0, sell, Options::default());
    net.run(1_000);
    let is_told = |event: &_| matches!(event, harbourline_client::Event::Overloaded { id, .. } if *id == refused);
    assert!(net.events.iter().any(|(_, event)| is_told(event)));
    assert!(status(&net, MEMBERS[0]).problems[0].contains("the group is short of disk space"));
    act(&mut net, 0, Action::Cancel { order: first });
    let sealed = net.submit(
        0,
        Action::Cancel { order: second },
        Options { seal: true, ..Options::default() },
    );
    assert!(matches!(net.outcome(sealed), Some((_, Outcome::Answered(_)))));
    let buy = order(limit(0, Side::Buy, 11, 2), TimeInForce::Ioc);
    let buy = net.submit(1, buy, Options::default());
    let Some((_, Outcome::Answered(bought))) = net.outcome(buy) else { panic!("no answer") };
    assert_eq!(bought.fills.len(), 1);

    set_short(&mut net, MEMBERS[3], false);
    rest(&mut net, 0, Side::Sell, 10, 1);
}

#[test]
fn a_keeper_that_is_short_of_space_is_sent_no_bid_that_takes_nothing() {
    let mut net = network();
    let send = |net: &mut Net, action| {
        let id = net.submit(1, action, Options::default());
        let Some((_, Outcome::Answered(answer))) = net.outcome(id) else { panic!("no answer") };
        answer
    };
    let bid = |price, tif| order(limit(0, Side::Buy, price, 1), tif);
    rest(&mut net, 0, Side::Sell, 10, 1);
    set_short(&mut net, MEMBER, true);
    let earlier = send(&mut net, bid(5, TimeInForce::Gtc));
    assert_eq!(earlier.resting(), 1, "one member's word stops nothing");

    set_short(&mut net, MEMBERS[3], true);
    for tif in [TimeInForce::Gtc, TimeInForce::PostOnly, TimeInForce::Ioc] {
        assert_eq!(send(&mut net, bid(5, tif)).refusal(), Some(Reason::DiskFull));
    }
    assert_eq!(send(&mut net, bid(10, TimeInForce::PostOnly)).refusal(), Some(Reason::DiskFull));
    let Action::Place(mut edit) = bid(6, TimeInForce::Gtc) else { panic!("not an order") };
    edit.replaces = Some(earlier.id);
    assert_eq!(send(&mut net, Action::Place(edit)).refusal(), Some(Reason::DiskFull));
    assert_eq!(send(&mut net, bid(10, TimeInForce::Gtc)).fills.len(), 1);
    let cancel = send(&mut net, Action::Cancel { order: earlier.id });
    assert!(matches!(cancel.record, Record::Closed { .. }), "the edit left its offer");

    set_short(&mut net, MEMBERS[3], false);
    assert_eq!(send(&mut net, bid(5, TimeInForce::Gtc)).resting(), 1);
}

/// Two members are short of space, and one of them has so many tenths of its reserve left.
fn set_two_short(net: &mut Net, free_bytes: u64) {
    let space = Space { free_bytes, reserve_bytes: 10, is_short: true, ..Space::default() };
    net.tell(MEMBERS[3], Event::Disk(DiskReply::Space(space)));
    set_short(net, MEMBER, true);
}

#[test]
fn the_last_half_of_a_reserve_is_spent_on_no_bid_and_no_strangers_cancel() {
    const NO_FUNDS: u64 = 40;
    let mut net = network();
    let ask = rest(&mut net, 0, Side::Sell, 10, 1);
    let refusal = |net: &mut Net, action| {
        let id = net.submit(1, action, Options::default());
        let Some((_, Outcome::Answered(answer))) = net.outcome(id) else { panic!("no answer") };
        answer.refusal()
    };
    let is_ordered = |net: &mut Net, number| {
        let before = net.disks[MEMBER.index()].height();
        net.submit(NO_FUNDS, Action::Cancel { order: made_up_id(number) }, Options::default());
        net.run(1_000);
        net.disks[MEMBER.index()].height() > before
    };
    let too_large = || order(limit(0, Side::Buy, 10, 2), TimeInForce::Fok);
    set_two_short(&mut net, 9);
    assert!(is_ordered(&mut net, 1));
    assert_ne!(refusal(&mut net, too_large()), Some(Reason::DiskFull));

    set_two_short(&mut net, 4);
    net.run(1_000);
    assert!(!is_ordered(&mut net, 2));
    assert_eq!(refusal(&mut net, too_large()), Some(Reason::DiskFull));
    let leg = harbourline_types::SweepLeg { limit: limit(0, Side::Buy, 10, 2), offers: Vec::new() };
    let sweep = Action::Sweep { legs: vec![leg], fee: None };
    assert_eq!(refusal(&mut net, sweep), Some(Reason::DiskFull));
    set_two_short(&mut net, 9);
    assert_ne!(refusal(&mut net, too_large()), Some(Reason::DiskFull));

    set_two_short(&mut net, 4);
    let cancel = act(&mut net, 0, Action::Cancel { order: ask }).0;
    assert!(matches!(cancel.record, Record::Closed { .. }));
}

#[test]
fn the_last_quarter_of_a_reserve_is_spent_only_on_what_finds_something_to_take_back() {
    let mut net = network();
    let [first, second, third] = [10, 11, 12].map(|it| rest(&mut net, 0, Side::Sell, it, 100));
    let anothers = rest(&mut net, 1, Side::Sell, 13, 1);
    let key = harbourline_types::fixture::trader_key(9).public();
    act(&mut net, 0, Action::GrantKey { key });
    let stored = |net: &mut Net, action: &dyn Fn(u64) -> Action| {
        let is_stored = |number: &u64| {
            let id =
                net.submit(0, action(*number), Options { group: Some(BASE), ..Options::default() });
            matches!(net.outcome(id), Some((_, Outcome::Answered(_))))
        };
        (0..24).filter(is_stored).count()
    };
    let cancel_nothing = |number| Action::Cancel { order: made_up_id(number) };
    set_two_short(&mut net, 4);
    net.run(1_000);
    assert_eq!(stored(&mut net, &cancel_nothing), 24);

    set_two_short(&mut net, 1);
    net.run(1_000);
    assert!((1..=16).contains(&stored(&mut net, &cancel_nothing)), "four at each member");
    assert_eq!(stored(&mut net, &cancel_nothing), 0);
    assert_eq!(stored(&mut net, &|_| Action::Cancel { order: anothers }), 0);
    assert_eq!(stored(&mut net, &|_| Action::CancelAllAfter { after_ms: None }), 0);
    let shrink =
        |by| Action::Reduce { order: first, market: harbourline_types::MarketId(0), lots: 99 - by };
    assert!((1..=16).contains(&stored(&mut net, &shrink)));

    let cancel = act(&mut net, 0, Action::Cancel { order: first }).0;
    assert!(matches!(cancel.record, Record::Closed { .. }));
    for (action, count) in [(Action::RevokeKey { key }, 1), (Action::CancelAll { market: None }, 2)]
    {
        let record = act(&mut net, 0, action).0.record;
        assert!(
            matches!(record, Record::Acknowledged { closed, .. } | Record::StopDone { closed, .. } if closed == count),
            "{record:?}"
        );
    }
    assert_eq!(
        stored(&mut net, &|it| Action::Cancel { order: [second, third][it as usize % 2] }),
        0
    );
}

#[test]
fn an_idle_group_that_is_short_of_space_drops_its_log() {
    let mut tuning = frequent_checkpoints();
    tuning.ordering.checkpoint_ratio = 1_000;
    let mut net = Net::new(3, &[BROKER], &tuning);
    (0..50).for_each(|_| _ = rest(&mut net, 0, Side::Sell, 10, 1));
    set_two_short(&mut net, 9);
    let sizes = |net: &Net| (net.disks[0].log_bytes(), net.disks[0].height());
    let before = sizes(&net);
    net.run(100_000);
    let after = sizes(&net);
    assert!(after.0 < before.0 / 2 && after.1 > before.1, "{before:?}, and then {after:?}");
}

#[test]
fn members_with_no_room_for_a_checkpoint_keep_their_logs_serve_cancels_and_save_a_later_one() {
    let mut tuning = frequent_checkpoints();
    tuning.ordering.checkpoint_ratio = 1_000;
    let mut net = Net::new(3, &[BROKER], &tuning);
    let asks = Vec::from_iter((0..50).map(|_| rest(&mut net, 0, Side::Sell, 10, 1)));
    let set_full = |net: &mut Net, is_full| {
        [0, 3].into_iter().for_each(|it| net.disks[it].has_no_room_for_checkpoints = is_full)
    };
    set_full(&mut net, true);
    set_two_short(&mut net, 1);
    let before = net.disks[0].log_bytes();
    net.run(100_000);
    assert!(net.disks[0].log_bytes() > before);
    let cancel = act(&mut net, 0, Action::Cancel { order: asks[0] }).0;
    assert!(matches!(cancel.record, Record::Closed { .. }));
    set_full(&mut net, false);
    net.run(100_000);
    assert!(net.disks[0].log_bytes() < before / 2);
}

#[test]
fn one_short_disk_stops_trade_beside_a_dead_member_and_not_beside_a_far_one() {
    let (mut net, far) = (network(), MEMBERS[1]);
    let mut step = slow_links(&mut net, move |from, to| 40 * u64::from([from, to].contains(&far)));
    let space = Space { free_bytes: 1, reserve_bytes: 2, is_short: true, ..Space::default() };
    net.tell(MEMBERS[0], Event::Disk(DiskReply::Space(space)));
    // Bursts of orders, with lulls between. Gives whether it was ever late, and whether trade stopped.
    let mut trade = |net: &mut Net| {
        let looks = (0..120).map(|look| {
            if look % 40 < 10 {
                net.submit(
                    0,
                    order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc),
                    Options::default(),
                );
            }
            (0..50).for_each(|_| step(net));
            status(net, MEMBER)
        });
        looks
            .fold((false, false), |seen, it| (seen.0 || it.silent == [1], seen.1 || it.saves_space))
    };
    assert_eq!(trade(&mut net), (true, false));
    net.silent.insert(far);
    assert_eq!(trade(&mut net), (true, true));
}

#[test]
fn a_member_whose_disk_is_stuck_is_gone_round_and_is_not_ready() {
    let mut net = network();
    net.stuck_disks.insert(MEMBER);
    let waits: Vec<_> = (0..60)
        .map(|_| {
            net.run(100);
            act(&mut net, 0, order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc)).1
        })
        .collect();
    assert!(waits[5..].iter().all(|wait| *wait < 60), "{waits:?}");
    let found = status(&net, MEMBER);
    assert!(!found.ready && !found.working && found.problems[0].contains("its disk has stopped"));
}

#[test]
fn a_member_fetches_history_only_while_its_disk_has_room_for_it() {
    let (mut net, peer) = (with_a_past(), MEMBERS[3]);
    let with_room = |bytes: u64| {
        let space = Space { free_bytes: 1250 + bytes, reserve_bytes: 1000, ..Space::default() };
        Event::Disk(DiskReply::Space(space))
    };
    net.tell(peer, with_room(0));
    lose(&mut net, peer, 1..100);
    net.run(3_000);
    assert_eq!((status(&net, peer).history.repaired_commits, status(&net, peer).ready), (0, false));
    net.tell(peer, with_room(1 << 30));
    await_ready(&mut net, peer);
    assert_eq!(status(&net, peer).history.repaired_commits, 99);
}

#[test]
fn a_member_with_no_room_is_ready_once_no_other_has_what_it_lacks() {
    let (mut net, peer) = (with_a_past(), MEMBERS[3]);
    let space = Space { free_bytes: 1100, reserve_bytes: 1000, ..Space::default() };
    net.tell(peer, Event::Disk(DiskReply::Space(space)));
    lose(&mut net, peer, 1..100);
    net.run(3_000);
    assert!(!status(&net, peer).ready, "the others have it");
    prune(&mut net, &MEMBERS[..3], 100);
    await_ready(&mut net, peer);
    let history = status(&net, peer).history;
    assert_eq!((history.missing_commits, history.repaired_commits), (99, 0));
}

#[test]
fn what_all_have_pruned_is_not_missed_by_a_newcomer_whose_retention_is_nearly_used() {
    let mut net = with_a_past();
    prune(&mut net, &MEMBERS, 50);
    wipe(&mut net, MEMBER);
    net.disks[MEMBER.index()].is_nearly_full = true;
    await_ready(&mut net, MEMBER);
    let history = status(&net, MEMBER).history;
    assert_eq!((history.first_height, history.missing_commits), (50, 0));
}

#[test]
fn what_all_have_pruned_is_neither_missed_nor_awaited_once_the_retention_is_raised() {
    let mut net = with_a_past();
    prune(&mut net, &MEMBERS, 50);
    for (turn, peer) in MEMBERS.into_iter().enumerate() {
        // Some get their room on a new disk.
        if turn % 2 == 0 {
            wipe(&mut net, peer);
        } else {
            net.disks[peer.index()].is_retention_raised = true;
            restart(&mut net, peer);
        }
        await_ready(&mut net, peer);
        let history = status(&net, peer).history;
        assert_eq!((history.first_height, history.missing_commits), (50, 0), "{peer}");
    }
    net.silent.insert(MEMBERS[3]);
    for peer in &MEMBERS[..3] {
        restart(&mut net, *peer);
        await_ready(&mut net, *peer);
    }
}

#[test]
fn what_only_a_seats_last_key_kept_is_missed_until_it_is_copied_in() {
    // In the second case it had pruned less than the others. In the third it has fetched that again.
    for (pruned, kept_from) in [(1, 1), (20, 20), (50, 1)] {
        let (mut net, keeper) = (with_a_past(), MEMBERS[0]);
        let all = net.disks[0].history.clone();
        prune(&mut net, &[keeper], pruned);
        if kept_from < pruned {
            net.disks[0].is_retention_raised = true;
            restart(&mut net, keeper);
            assert!(net.run_until(30_000, |net| net.disks[0].history.contains_key(&1)));
            await_ready(&mut net, keeper);
        }
        prune(&mut net, &MEMBERS[1..], 50);
        replace_after(&mut net, &[], keeper);
        // The others restart before the new key does anything, and so remember nothing of the old.
        net.silent.insert(keeper);
        net.run(3_000);
        MEMBERS[1..].iter().for_each(|peer| restart(&mut net, *peer));
        net.silent.clear();
        let key = fixture::successor_key(keeper, 1);
        let setup =
            |net: &Net| Setup { key: key.clone(), ..net.setup(keeper, &frequent_checkpoints()) };
        let first = setup(&net);
        start_empty(&mut net, first);
        MEMBERS.into_iter().for_each(|peer| await_ready(&mut net, peer));
        net.run(1_000);
        assert_eq!(status(&net, keeper).history.missing, [(kept_from, 49)]);

        net.disks[0].history.extend(all.into_iter().filter(|(height, _)| *height >= kept_from));
        let second = setup(&net);
        start(&mut net, second);
        await_ready(&mut net, keeper);
        let history = status(&net, keeper).history;
        assert_eq!((history.first_height, history.missing_commits), (kept_from, 0));
    }
}

#[test]
fn what_all_had_pruned_is_not_missed_by_a_seats_new_key() {
    let mut net = with_a_past();
    prune(&mut net, &MEMBERS, 50);
    replace_after(&mut net, &[], MEMBER);
    await_ready(&mut net, MEMBER);
    let history = status(&net, MEMBER).history;
    assert_eq!((history.first_height, history.missing_commits), (50, 0));
}

#[test]
fn a_member_is_not_ready_while_packing_may_make_room_and_then_fetches_more() {
    let mut net = with_a_past();
    net.disks[MEMBER.index()].is_packing = true;
    lose(&mut net, MEMBER, 0..0);
    assert!(!net.run_until(10_000, |net| status(net, MEMBER).ready));
    let disk = &mut net.disks[MEMBER.index()];
    disk.history.retain(|height, _| *height >= 50);
    disk.is_packing = false;
    await_ready(&mut net, MEMBER);
    assert!(net.disks[MEMBER.index()].history.contains_key(&1));
}

#[test]
fn status_gives_the_first_height_that_the_retention_has_left() {
    let mut net = with_a_past();
    net.tell(MEMBERS[0], Event::Disk(DiskReply::HistoryTrimmed { first: 40 }));
    net.run(1);
    assert_eq!(status(&net, MEMBERS[0]).history.first_height, 40);
}

#[test]
fn a_hole_that_the_retention_has_no_room_for_is_neither_hidden_nor_denied() {
    let mut net = with_a_past();
    prune(&mut net, &MEMBERS[1..], 60);
    for peer in &MEMBERS[1..] {
        let oldest = net.disks[0].history[&1].clone();
        net.disks[peer.index()].history.insert(1, oldest);
        lose(&mut net, *peer, 0..0);
        await_ready(&mut net, *peer);
        let history = status(&net, *peer).history;
        assert_eq!((history.first_height, history.missing_commits), (60, 0));
    }
    net.silent.insert(MEMBERS[0]);
    let fetch = Fetch { group: BASE, height: 30, select: Select::Commits(1) };
    let ticket = net.client.fetch(net.now(), fetch, Options::default()).unwrap();
    assert_eq!(net.reply(ticket).and_then(Result::err), Some(Unserved::Away));
}

/// Deletes what `peers` have below `first`, as a retention does.
fn prune(net: &mut Net, peers: &[PeerId], first: u64) {
    for peer in peers {
        let disk = &mut net.disks[peer.index()];
        disk.trim_history(disk.history.keys().next_back().unwrap() + 1 - first);
        net.tell(*peer, Event::Disk(DiskReply::HistoryTrimmed { first }));
    }
    net.run(100);
}

/// Asks for the first commit, which three members have pruned.
fn ask_with_one_keeper(ail: impl FnOnce(&mut Net)) -> Option<Unserved> {
    let mut net = with_a_past();
    prune(&mut net, &MEMBERS[1..], 10);
    ail(&mut net);
    let fetch = Fetch { group: BASE, height: 1, select: Select::Commits(1) };
    let ticket = net.client.fetch(net.now(), fetch, Options::default()).unwrap();
    net.reply(ticket).and_then(Result::err)
}

/// How many commits each of three fetches gets, if the broker can tell. That is over a second's round trip
/// from `far`. A real client would turn to another broker.
fn fetch_from_afar(mut net: Net, far: &'static [PeerId], height: u64) -> [Option<usize>; 3] {
    let is_far = move |a, b| a == BROKER && far.contains(&b);
    let mut step = slow_links(&mut net, move |a, b| 600 * u64::from(is_far(a, b) || is_far(b, a)));
    [(); 3].map(|()| {
        let fetch = Fetch { group: BASE, height, select: Select::Commits(1) };
        let session = net.connect(BROKER);
        net.say(BROKER, session, &[ClientMessage::Fetch { token: 0, fetch }]);
        (0..6_000).for_each(|_| step(&mut net));
        net.heard[&session].iter().find_map(|message| match message {
            BrokerMessage::Fetched { extracts, .. } => Some(extracts.len()),
            _ => None,
        })
    })
}

#[test]
fn a_far_broker_is_given_history_and_is_told_what_does_not_exist() {
    assert_eq!(fetch_from_afar(with_a_past(), &MEMBERS, 1), [Some(1); 3]);
    assert_eq!(fetch_from_afar(with_a_past(), &MEMBERS, 999), [Some(0); 3]);
}

#[test]
fn a_broker_learns_to_wait_for_the_one_keeper_if_that_is_far() {
    let mut net = with_a_past();
    prune(&mut net, &MEMBERS[1..], 10);
    assert_eq!(fetch_from_afar(net, &MEMBERS[..1], 1)[1..], [Some(1); 2]);
}

#[test]
fn history_is_not_denied_while_its_one_keeper_cannot_give_it() {
    let answer = ask_with_one_keeper(|net| _ = net.absent_archives.insert(MEMBERS[0]));
    assert_eq!(answer, Some(Unserved::Away));
}

#[test]
fn history_that_nobody_has_is_denied_though_one_member_is_still_catching_up() {
    let answer = ask_with_one_keeper(|net| {
        let full = Space { reserve_bytes: 1000, free_bytes: 1000, ..Space::default() };
        net.tell(MEMBERS[0], Event::Disk(DiskReply::Space(full)));
        lose(net, MEMBERS[0], 1..9);
    });
    assert_eq!(answer, Some(Unserved::NoSuchHistory));
}

fn make_first_member_say_busy(net: &mut Net) {
    net.tap = Box::new(|wire, frame| {
        let busy = |message| match message {
            PeerMessage::Elsewhere { token, .. } | PeerMessage::Fetched { token, .. } => {
                Some(codec::encode(&PeerMessage::Busy { token }).into())
            }
            _ => None,
        };
        let is_liars = matches!(wire, Wire::Peers { from: PeerId(0), .. });
        let lie = decode_frame(&frame).into_iter().flatten().filter(|_| is_liars).find_map(busy);
        vec![lie.unwrap_or(frame)]
    });
}

#[test]
fn pruned_history_is_denied_though_one_that_has_pruned_it_says_busy() {
    let answer = ask_with_one_keeper(|net| {
        prune(net, &MEMBERS[..1], 5);
        make_first_member_say_busy(net);
    });
    assert_eq!(answer, Some(Unserved::NoSuchHistory));
}

/// It looks just like an honest keeper whose archive is away.
#[test]
#[should_panic(expected = "one member's word bars the denial")]
fn known_issue_a_liar_that_claims_to_keep_pruned_history_keeps_it_from_being_denied() {
    let answer = ask_with_one_keeper(|net| {
        net.disks[0].history.retain(|height, _| *height >= 5);
        make_first_member_say_busy(net);
    });
    assert_ne!(answer, Some(Unserved::Away), "one member's word bars the denial");
}

#[test]
fn history_is_not_denied_while_its_one_keeper_is_down() {
    let answer = ask_with_one_keeper(|net| _ = net.silent.insert(MEMBERS[0]));
    assert_eq!(answer, Some(Unserved::Away));
}

#[test]
fn history_that_all_have_pruned_is_denied_though_one_is_down() {
    let answer = ask_with_one_keeper(|net| {
        prune(net, &MEMBERS[..1], 5);
        net.silent.insert(MEMBERS[0]);
    });
    assert_eq!(answer, Some(Unserved::NoSuchHistory));
}

/// Searches all commits from `height` up for a fill that never was, while the first member says "busy".
fn search_from(height: u64, ail: impl FnOnce(&mut Net)) -> Option<Unserved> {
    let mut net = with_a_past();
    ail(&mut net);
    make_first_member_say_busy(&mut net);
    let fill = harbourline_types::FillId { home: BASE, sequence: 99 };
    let select = Select::Mentions { mention: harbourline_types::Mention::Fill(fill), seat: None };
    let fetch = Fetch { group: BASE, height, select };
    let ticket = net.client.fetch(net.now(), fetch, Options::default()).unwrap();
    net.reply(ticket).and_then(Result::err)
}

#[test]
fn one_member_that_cannot_tell_bars_no_search_that_the_others_can_end() {
    assert_eq!(search_from(1, |_| {}), Some(Unserved::NoSuchHistory));
    let prune_others = |net: &mut Net| prune(net, &MEMBERS[1..], 50);
    assert_eq!(search_from(50, prune_others), Some(Unserved::NoSuchHistory));
}

#[test]
fn a_search_is_not_ended_while_the_member_that_keeps_most_cannot_tell() {
    let answer = search_from(1, |net| {
        prune(net, &MEMBERS[..1], 20);
        prune(net, &MEMBERS[1..], 50);
    });
    assert_eq!(answer, Some(Unserved::Away));
}

/// The group's word on the header at `height`, and the true digest. The first member alone keeps that
/// commit, which is from before chronicles were kept.
fn vouched(height: u64, ail: impl FnOnce(&mut Net)) -> (Reading, Option<Digest>) {
    let mut net = with_a_past();
    let commit: StoredCommit = codec::decode(&net.disks[0].history[&height]).unwrap();
    let digest = commit.header.header.digest(net.genesis.id());
    prune(&mut net, &MEMBERS[1..], 100);
    ail(&mut net);
    net.disks.iter_mut().for_each(|disk| disk.chronicle.clear());
    for peer in MEMBERS {
        net.tell(peer, Event::Disk(DiskReply::Chronicle(DiskReply::HistoryLost.into())));
    }
    net.run(15_000);
    (read(&mut net, BASE, Query::Header(height)), Some(digest))
}

#[test]
fn members_vouch_for_a_pruned_commit_after_each_of_them_has_been_replaced() {
    let mut net = with_a_past();
    let commit: StoredCommit = codec::decode(&net.disks[0].history[&7]).unwrap();
    prune(&mut net, &MEMBERS, 100);
    for (count, peer) in MEMBERS.into_iter().enumerate().rev() {
        replace_after(&mut net, &MEMBERS[count + 1..], peer);
        await_ready(&mut net, peer);
    }
    assert!(net.disks[..4].iter().all(|disk| !disk.history.contains_key(&7)));
    let digest = commit.header.header.digest(net.genesis.id());
    assert_eq!(read(&mut net, BASE, Query::Header(7)), Reading::Header(Some(digest)));
}

/// The damage comes to light at each moment of the question's way.
#[test]
fn members_that_are_mending_their_chronicles_vouch_at_the_first_asking() {
    let mut net = with_a_past();
    let commit: StoredCommit = codec::decode(&net.disks[0].history[&7]).unwrap();
    let digest = commit.header.header.digest(net.genesis.id());
    prune(&mut net, &MEMBERS, 100);
    for moment in 0..40 {
        let ticket = net.client.read(net.now(), BASE, Query::Header(7), Options::default());
        net.run(moment);
        for peer in &MEMBERS[..3] {
            net.disks[peer.index()].chronicle.remove(&7);
            net.tell(*peer, Event::Disk(DiskReply::Chronicle(DiskReply::HistoryLost.into())));
        }
        let Some(Ok(Reply::Reading(word, _))) = net.reply(ticket.unwrap()) else { panic!() };
        assert_eq!(word, Reading::Header(Some(digest)), "damaged after {moment} ms");
        net.run(3_000);
    }
}

#[test]
fn members_vouch_for_history_that_one_of_them_alone_keeps() {
    for height in [1, 50, 99] {
        let (word, digest) = vouched(height, |_| {});
        assert_eq!(word, Reading::Header(digest));
    }
    let (word, digest) = vouched(1, |net| _ = net.silent.insert(MEMBERS[2]));
    assert_eq!(word, Reading::Header(digest));
}

#[test]
fn nobody_vouches_for_a_header_that_the_one_keeper_has_made_up() {
    let forge = |net: &mut Net| {
        let bytes = net.disks[0].history.get_mut(&50).unwrap();
        let mut commit: StoredCommit = codec::decode(bytes).unwrap();
        std::sync::Arc::make_mut(&mut commit.header).header.time += 1;
        *bytes = codec::encode(&commit).into();
    };
    assert_eq!(vouched(50, forge).0, Reading::Header(None));
    assert_eq!(vouched(49, forge).0, Reading::Header(None));
}
