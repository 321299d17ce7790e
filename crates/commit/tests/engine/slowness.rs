//! A group that is slow, or that is heard late, is not taken for one that is gone (F4, F6, P1).

use crate::network::{Network, TICK};
use harbourline_commit::limits::{FAR_BEHIND_MS, UNREACHABLE_MS};
use harbourline_types::{Envelope, GroupId, Message, Millis, Reason, Step};

const SWEEP: &[(u16, u16)] = &[(0, 1), (0, 2), (0, 3)];

/// Seven groups that have traded over hops of 100 ms.
fn warm(seed: u64) -> Network {
    let mut network = Network::new(7, seed);
    (network.delay, network.jitter) = (90, 20);
    for _ in 0..10 {
        network.sweep(SWEEP);
        network.run(100);
    }
    network.run(2_000);
    network
}

fn reach(network: &Network, (from, to): (usize, u16)) -> Result<(), Reason> {
    network.ledgers[from].engine.admits(GroupId(to), network.now)
}

fn has_appealed(network: &Network) -> bool {
    (0..7).flat_map(|group| network.said(group)).any(|it| it.panel_step().is_some())
}

/// Queues build up until a hop takes `hop_ms`, and stay so for 5 s, while `trade` is called ten times a second.
fn congest(seed: u64, hop_ms: Millis, trade: fn(&mut Network)) -> Network {
    let mut network = warm(seed);
    for step in 0..80 {
        network.delay = hop_ms.min(100 + 50 * step);
        trade(&mut network);
        network.run(100);
        assert_eq!((reach(&network, (0, 1)), reach(&network, (1, 0))), (Ok(()), Ok(())));
    }
    network.heal_and_check();
    network
}

#[test]
fn slow_sweeps_end_with_no_appeal() {
    for (hop_ms, seed) in [700, 900, 1_200].into_iter().flat_map(|it| (0..4).map(move |n| (it, n)))
    {
        let network = congest(seed, hop_ms, |it| it.sweep(SWEEP));
        assert!(!has_appealed(&network), "at {hop_ms} ms a hop, with seed {seed}");
    }
}

#[test]
fn slow_orders_settle_with_no_appeal() {
    for hop_ms in [900, 1_300, 1_600] {
        let network = congest(0, hop_ms, |it| it.order(0, 1));
        assert_eq!((network.tally(0), has_appealed(&network)), ((90, 0), false), "{hop_ms} ms");
    }
}

#[test]
fn an_acknowledgement_that_overtakes_its_answer_starts_no_appeal() {
    let mut network = warm(0);
    network.order(0, 1);
    // The maker's Ready is on its way, and the home's will be late.
    network.run(150);
    network.lag = |it| if matches!(it, Message::Fill(_, Step::Ready(_))) { 3_200 } else { 0 };
    network.run(1_550);
    network.order(0, 1);
    network.run(1_600);
    network.lag = |_| 0;
    network.heal_and_check();
    assert!(!has_appealed(&network));
}

#[test]
fn a_sweeps_pair_waits_for_a_partner_that_waits_for_the_home() {
    let mut network = warm(0);
    network.sweep(&[(0, 1), (1, 2)]);
    let readys = |network: &Network| {
        let said = network.said(2).into_iter();
        said.filter(|it| matches!(it, Message::Fill(_, Step::Ready(_)))).count()
    };
    let before = readys(&network);
    while readys(&network) == before {
        network.tick();
    }
    network.cuts.insert((0, 2));
    network.run(1_300);
    network.heal_and_check();
    assert!(!has_appealed(&network));
}

#[test]
fn a_queue_makes_a_group_behind_and_sooner_so_for_a_sweep() {
    let mut network = warm(0);
    let mut first = [None; 2];
    for step in 0..60 {
        network.delay = 100 + 20 * step;
        network.order(0, 1);
        network.run(100);
        for (first, is_wide) in first.iter_mut().zip([true, false]) {
            let is_behind = network.ledgers[0].engine.is_behind(GroupId(1), is_wide, network.now);
            *first = first.or(is_behind.then_some(2 * network.delay));
        }
    }
    assert!(matches!(first, [Some(800..1_200), Some(1_850..2_500)]), "{first:?}");
}

#[test]
fn a_group_does_not_count_its_own_stall_against_another() {
    let mut network = warm(0);
    network.cut_off(1);
    network.order(0, 1);
    network.run(100);
    network.ledgers[0].skew += 5_000;
    let reach = |it: &Network| it.ledgers[0].engine.admits(GroupId(1), it.now + 5_000);
    network.run(1_000);
    assert_eq!((reach(&network), has_appealed(&network)), (Ok(()), false));
    network.run(1_000);
    assert_eq!(reach(&network), Err(Reason::GroupUnreachable));
}

/// Group 1 says something new every 100 ms, and acknowledges nothing. It is heard either as it speaks, as when it is
/// deaf, or ever later, as when what it said before waits in a backlog of this group's.
#[test]
fn nor_its_own_backlog() {
    for (pace_ms, expected) in [(100, Err(Reason::GroupUnreachable)), (20, Ok(()))] {
        let mut network = Network::new(3, 0);
        network.cut_off(1);
        for step in 0..40 {
            network.order(0, 1);
            network.tick();
            let envelope = Envelope { to: GroupId(0), sequence: 0, ack: 1, message: Message::Ack };
            network.inject_at((GroupId(1), step * pace_ms), envelope);
            network.run(100 - TICK);
        }
        assert_eq!(reach(&network, (0, 1)), expected);
    }
}

/// Group 1 acknowledges one message a second of a backlog, as a slow group would, and never answers.
pub fn trickle(network: &mut Network, since: Millis) {
    let (ack, to) = ((network.now - since) / 1_000, GroupId(0));
    let ack = ack.min(network.ledgers[0].engine.acked(GroupId(1)) + 1);
    network.inject(GroupId(1), Envelope { to, sequence: 0, ack, message: Message::Ack });
}

/// Group 0 has timed its round trips to all but group 1, which has a backlog and is heard only by `trickle`.
pub fn with_a_backlog(groups: u16, delay: Millis) -> Network {
    let mut network = Network::new(groups, 0);
    network.delay = delay;
    network.cut_off(1);
    (2..groups).for_each(|maker| network.order(0, maker));
    network.run(2_000);
    (0..20).for_each(|_| network.ledgers[0].ping(network.now, [GroupId(1)].into_iter()));
    network
}

#[test]
fn a_partner_that_talks_and_stalls_holds_no_lock_for_ten_seconds() {
    for delay in [1, 100, 200, 300, 500] {
        for legs in [&[(0, 1)][..], &[(0, 1), (0, 2)], &[(2, 0), (0, 1)]] {
            let mut network = with_a_backlog(7, delay);
            let since = network.now;
            if legs.len() == 1 {
                network.order(0, 1)
            } else {
                network.sweep(legs)
            }
            network.tick();
            while network.ledgers.iter().any(|it| it.engine.open_fills() > 0) {
                assert!(network.now < since + 10_000, "{legs:?} at {delay} ms a hop");
                trickle(&mut network, since);
                network.tick();
            }
        }
    }
}

#[test]
fn nor_does_it_if_this_group_stalls_meanwhile() {
    let mut network = with_a_backlog(7, 100);
    let since = network.now;
    network.order(0, 1);
    network.tick();
    while network.ledgers[0].engine.open_fills() > 0 {
        if [1_000, 2_000, 3_000].contains(&(network.now - since)) {
            network.ledgers[0].skew += 1_500;
        }
        let age = network.now + network.ledgers[0].skew - since;
        assert!(age < 10_000, "the lock has lasted {age} ms");
        trickle(&mut network, since);
        network.tick();
    }
}

#[test]
fn no_trickle_keeps_a_group_in_reach() {
    let mut network = with_a_backlog(3, 1);
    let since = network.now;
    while reach(&network, (0, 1)).is_ok() {
        assert!(network.now <= since + FAR_BEHIND_MS);
        trickle(&mut network, since);
        network.tick();
    }
    assert!(network.now > since + 2 * UNREACHABLE_MS, "it was only slow until then");
}
