//! Which machine runs which peer.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{GROUP_SIZE, Lines, Setup, Timed, WARMUP};

/// The member of each group that only follows while the other three are well.
pub const RESTING_SEAT: usize = 3;

/// Reads the warm-up and the first actions after it. Returns those lines, and the traders that
/// send more than one in 25 of those actions.
pub fn big_traders(lines: &mut Lines) -> anyhow::Result<(Vec<Timed>, Vec<u32>)> {
    const SAMPLE: usize = 20_000;
    let (mut read, mut sampled, mut sent) = (Vec::new(), 0, BTreeMap::<u32, usize>::new());
    while sampled < SAMPLE
        && let Some(line) = lines.next().transpose()?
    {
        if line.tag.as_deref() != Some(WARMUP) {
            sampled += 1;
            line.op.trader().into_iter().for_each(|trader| *sent.entry(trader).or_default() += 1);
        }
        read.push(line);
    }
    let total: usize = sent.values().sum();
    let big = sent.into_iter().filter(|(_, count)| count * 25 > total).map(|(trader, _)| trader);
    Ok((read, big.collect()))
}

/// The machine of each peer. Machines get equal numbers of peers, and with four or more, none gets
/// two of a group. Within those rules the busiest peers get the quietest neighbours.
/// Machine `m` stands in site `m % sites`, and each group is spread over the sites.
/// `big_traders` each send a large share of all actions.
pub fn placement(setup: &Setup, big_traders: &[u32], machines: usize, sites: usize) -> Vec<usize> {
    let peers = setup.peers();
    let mut machine_of: Vec<usize> = (0..peers).map(|peer| peer % machines).collect();
    if machines < GROUP_SIZE {
        return machine_of;
    }
    let loads = expected_loads(setup, big_traders);
    let mut busiest_first: Vec<usize> = (0..peers).collect();
    busiest_first.sort_by_key(|&peer| Reverse(loads[peer]));
    let mut hosted: Vec<Vec<usize>> = vec![Vec::new(); machines];
    for peer in busiest_first {
        let has_room = |&machine: &usize| hosted[machine].len() * machines + machine < peers;
        let load = |machine: usize| hosted[machine].iter().map(|&peer| loads[peer]).sum::<u64>();
        let site = site_of(peer, sites);
        let best = (0..machines).filter(has_room).min_by_key(|&machine| {
            (has_group(&hosted[machine], peer), machine % sites != site, load(machine))
        });
        seat(&mut hosted, best.expect("there is a place for every peer"), peer);
    }
    for (machine, peers) in hosted.iter().enumerate() {
        peers.iter().for_each(|&peer| machine_of[peer] = machine);
    }
    machine_of
}

/// The site at which `peer` belongs. A group's working members are at different ones.
pub fn site_of(peer: usize, sites: usize) -> usize {
    let (group, member) = (peer / GROUP_SIZE, peer % GROUP_SIZE);
    (if member == RESTING_SEAT { group } else { member }) % sites
}

fn has_group(hosted: &[usize], peer: usize) -> bool {
    hosted.iter().any(|other| other / GROUP_SIZE == peer / GROUP_SIZE)
}

/// Fills a place on `machine` with `peer`, or if its group is there, with a peer that it displaces.
fn seat(hosted: &mut [Vec<usize>], machine: usize, mut peer: usize) {
    if has_group(&hosted[machine], peer) {
        // A machine without this group is full, so it has a group that `machine` lacks.
        let others = (0..hosted.len()).filter(|&other| !has_group(&hosted[other], peer));
        let places =
            others.flat_map(|other| (0..hosted[other].len()).map(move |place| (place, other)));
        let movable =
            places.filter(|&(place, other)| !has_group(&hosted[machine], hosted[other][place]));
        let (place, other) = movable.max().expect("some peer can move");
        std::mem::swap(&mut hosted[other][place], &mut peer);
    }
    hosted[machine].push(peer);
}

/// A guess: the more markets an asset is on, and then the earlier it is listed, the busier its
/// group. A little noise keeps groups from sharing the same machines.
fn expected_loads(setup: &Setup, big_traders: &[u32]) -> Vec<u64> {
    let mut markets = vec![0; setup.assets.len()];
    for asset in setup.markets.iter().flat_map(|market| [market.base, market.quote]) {
        markets[usize::from(asset)] += 1;
    }
    let mut ranking: Vec<usize> = (0..markets.len()).collect();
    ranking.sort_by_key(|&group| Reverse(markets[group]));
    let mut noise = ChaCha8Rng::seed_from_u64(0);
    let mut loads = vec![0; setup.peers()];
    for (rank, group) in (1..).zip(ranking) {
        for seat in 0..GROUP_SIZE {
            let (ledger, rounds) = (20_000 / rank, 1500);
            let load = if seat == RESTING_SEAT { ledger / 2 + rounds / 5 } else { ledger + rounds };
            loads[group * GROUP_SIZE + seat] = load + noise.random_range(0..200);
        }
    }
    for broker in big_traders.iter().map(|&trader| setup.broker_of(trader)) {
        let first = broker - broker % GROUP_SIZE;
        loads[broker] += 2000;
        loads[first..first + RESTING_SEAT].iter_mut().for_each(|gateway| *gateway += 500);
    }
    loads
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::generate::Generator;

    fn placed(assets: usize, machines: usize) -> Vec<usize> {
        let generator = Generator::new(&format!("assets={assets}").parse().unwrap()).unwrap();
        placement(generator.setup(), &[], machines, 1)
    }

    #[test]
    fn machines_get_equal_shares_and_never_two_of_a_group() {
        for (assets, machines) in
            (2..30).flat_map(|assets| (4..45).map(move |count| (assets, count)))
        {
            let placed = placed(assets, machines);
            for machine in 0..machines {
                let share = placed.iter().filter(|&&other| other == machine).count();
                assert!(
                    (placed.len() / machines..=placed.len().div_ceil(machines)).contains(&share)
                );
            }
            assert!(
                placed
                    .chunks(GROUP_SIZE)
                    .all(|group| BTreeSet::from_iter(group).len() == GROUP_SIZE)
            );
        }
    }

    #[test]
    fn every_group_has_a_working_member_in_each_of_three_sites() {
        let generator = Generator::new(&"assets=60".parse().unwrap()).unwrap();
        for group in placement(generator.setup(), &[], 40, 3).chunks(GROUP_SIZE) {
            assert_eq!([group[0] % 3, group[1] % 3, group[2] % 3], [0, 1, 2]);
        }
    }

    #[test]
    fn the_busiest_members_have_resting_neighbours_and_groups_are_mixed() {
        let placed = placed(60, 40);
        for peer in (GROUP_SIZE..240).filter(|&peer| placed[..RESTING_SEAT].contains(&placed[peer]))
        {
            assert_eq!(peer % GROUP_SIZE, RESTING_SEAT);
        }
        let sets: BTreeSet<_> = placed.chunks(GROUP_SIZE).map(BTreeSet::from_iter).collect();
        assert_eq!(sets.len(), 60);
    }
}
