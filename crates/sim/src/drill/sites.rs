//! The same trade between sites, in several layouts. Clients are beside their brokers.

use super::*;

const HOP: Micros = 40 * MILLISECOND;

type Layout = fn(PeerId, PeerId) -> Micros;

fn room(_: PeerId, _: PeerId) -> Micros {
    MILLISECOND
}

/// Equal seats share a site, and the spares take the sites in turn.
fn by_seat(peer: PeerId) -> usize {
    (if peer.seat() == Seat(3) { peer.group().index() } else { peer.seat().index() }) % 3
}

pub fn even(a: PeerId, b: PeerId) -> Micros {
    if by_seat(a) == by_seat(b) { 0 } else { HOP }
}

/// Round trips of 20, 80 and 160 ms.
fn uneven(a: PeerId, b: PeerId) -> Micros {
    even(a, b) * [0, 1, 4, 8, 0][by_seat(a) + by_seat(b)] / 4
}

/// Each group starts one site further on.
fn staggered<const SITES: usize>(a: PeerId, b: PeerId) -> Micros {
    let site = |peer: PeerId| (peer.group().index() + peer.seat().index()) % SITES;
    if site(a) == site(b) { 0 } else { HOP }
}

/// The waits of the takers that are sent in the first 6 s of `faults`, over several seeds.
fn waits_in(distance: Layout, faults: &[Fault], seeds: u64) -> [u64; 3] {
    waits_from(distance, faults, seeds, 0)
}

/// The same, without those that are sent in the `first` part of that time.
fn waits_from(distance: Layout, faults: &[Fault], seeds: u64, first: Micros) -> [u64; 3] {
    const LASTING: Micros = 6 * SECOND;
    let conditions =
        Conditions { latency: 300, jitter: 1_000, sync_time: 1_000, checkpoint_bytes: 16 << 20 };
    let run = |seed| {
        let plan = Plan { distance, ..Plan::idle(seed, GROUPS, conditions) };
        trade_by(plan, faults.to_vec(), (LASTING, 0, ORDER_GAP))
    };
    // With these seeds, peers judge for themselves whether they are spread.
    let takers: Vec<_> = (4..4 + seeds).into_par_iter().flat_map(run).collect();
    assert!(takers.iter().all(|taker| taker.filled));
    waits(sent_in(&takers, BEGINS + first..BEGINS + LASTING))
}

#[test]
fn brokers_leave_a_member_that_drops_only_seals() {
    let tail = |faults: &[Fault]| waits_from(room, faults, 2, 4 * SECOND)[1];
    let (sound, lying) = (tail(&[]), tail(&[Fault::Lie(PeerId(1), Lie::DropSeals)]));
    assert!(2 * lying < 3 * sound, "{lying} ms, against {sound}");
}

#[test]
#[should_panic(expected = "ms, against")]
fn known_issue_until_brokers_have_left_it_a_member_that_drops_seals_doubles_the_tail() {
    let tails = tails_beside(&[Lie::DropSeals], room);
    assert!(2 * tails[1] < 3 * tails[0], "{} ms, against {}", tails[1], tails[0]);
}

/// See journal/bugs/hidden-blocks-stall-a-spread-group.md.
#[test]
#[should_panic(expected = "ms, against")]
fn known_issue_between_sites_a_member_that_begins_to_hide_its_blocks_doubles_the_longest_wait() {
    let longest = |faults: &[Fault]| waits_in(even, faults, 1)[2];
    let (sound, lying) = (longest(&[]), longest(&[Fault::Lie(PeerId(1), Lie::JumpTwice)]));
    assert!(2 * lying < 3 * sound, "{lying} ms, against {sound}");
}

#[test]
fn a_fill_takes_ten_hops_however_seats_are_dealt_to_three_sites() {
    for layout in [even, staggered::<3>] {
        let [median, ..] = waits_in(layout, &[], 2);
        assert!(median * MILLISECOND < 10 * HOP, "{median} ms");
    }
}

/// It did until members signed only decided headers (journal 590).
#[test]
#[should_panic(expected = "a fill takes over eight hops")]
fn known_issue_between_sites_a_fill_takes_more_than_eight_hops() {
    for layout in [even, staggered::<3>] {
        let [median, ..] = waits_in(layout, &[], 2);
        assert!(
            median * MILLISECOND < 8 * HOP + HOP / 4,
            "a fill takes over eight hops: {median} ms"
        );
    }
}

/// With a member at each site, every round would take 80 ms.
#[test]
fn at_uneven_distances_each_group_works_with_its_three_nearest_members() {
    let [median, p99, _] = waits_in(uneven, &[], 2);
    assert!(median < 3 * 80 && p99 < 7 * 80, "{median} and {p99} ms");
}

/// A taker's p99 with no liar, and with each of `lies` from a member of the busiest group.
fn tails_beside(lies: &[Lie], layout: Layout) -> Vec<u64> {
    let liars = lies.iter().map(|lie| vec![Fault::Lie(PeerId(1), *lie)]);
    let all = Vec::from_iter([Vec::new()].into_iter().chain(liars));
    all.par_iter().map(|faults| waits_in(layout, faults, 1)[1]).collect()
}

/// `cargo test -p harbourline-sim --lib -- --ignored --nocapture sites::figures`
#[test]
#[ignore = "prints the tables in the journal"]
fn figures_by_layout() {
    let layouts: [(_, Layout); 4] =
        [("even", even), ("uneven", uneven), ("three", staggered::<3>), ("five", staggered::<5>)];
    for (name, layout) in layouts {
        println!("{name}: {:?}", waits_in(layout, &[], 4));
    }
}

#[test]
#[ignore = "prints the tables in the journal"]
fn figures_by_fault() {
    for (name, faults) in faults()
        .into_iter()
        .filter(|(name, _)| !["wipe", "rollback", "Replay", "StaleBook"].contains(&name.as_str()))
    {
        println!("{name}: {:?}", waits_in(even, &faults, 4));
    }
}

#[test]
#[ignore = "prints the tables in the journal"]
fn figures_by_lie() {
    use Lie::*;
    let lies = [Equivocate, Censor, Delay, Forge, Replay, Flood, NoParts, FalseParts, DropSeals];
    println!("{lies:?}");
    [room, even].into_iter().for_each(|layout| println!("{:?}", tails_beside(&lies, layout)));
}

#[test]
#[ignore = "prints the tables in the journal"]
fn figures_by_slowness() {
    let peer = PeerId(1);
    let disks = [15, 30, 60, 200].map(|ms| vec![Fault::SlowDisk(peer, ms * MILLISECOND)]);
    let links = [30, 100, 250].map(|ms| vec![Fault::Slow(vec![peer], ms * MILLISECOND)]);
    for faults in [vec![], vec![Fault::Pause(vec![peer])]].into_iter().chain(disks).chain(links) {
        println!("{faults:?}: {:?}", waits_from(even, &faults, 4, 2 * SECOND));
    }
}
