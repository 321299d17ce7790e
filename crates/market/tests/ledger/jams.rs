//! A market between sites keeps serving its takers, and serves them again soon after an overload (C10, J9).

use crate::harness::{Conditions, Player};
use harbourline_trace::generate::Generator;
use harbourline_types::*;
use std::ops::Range;

/// Plays a load in a fenced market, whose links take 900 ms in the `slow` seconds. Gives how many takers
/// were sent from the second `from`, other than replacements, and how many of those the market failed.
fn unserved(
    load: &str,
    (link_ms, replaces_every): (Millis, u64),
    slow: Range<u64>,
    from: u64,
) -> (usize, usize) {
    let mut generator = Generator::new(&load.parse().unwrap()).unwrap();
    let mut setup = generator.setup().clone();
    setup.markets.iter_mut().for_each(|it| it.cancel_delay_ms = Some(FENCED));
    let conditions = Conditions { commit_ms: 40, seats: 4, history: false, ..Conditions::CALM };
    let (mut player, mut takers) = (Player::new(&setup, conditions, 1), Vec::new());
    player.replaces_every = replaces_every;
    for line in &mut generator {
        let second = line.at_us / 1_000_000;
        let least = if slow.contains(&second) { 900 } else { link_ms };
        player.net.conditions.delay_ms = (least, least + 40);
        let counts = second >= from && line.tag.as_ref().is_some_and(|it| it.starts_with("taker"));
        takers.extend(player.play(&line).filter(|id| counts && !player.replacements.contains(id)));
    }
    player.net.run_for(10_000);
    let has_failed = |id: &&ActionId| {
        use Reason::{Contended, FillAborted, GroupUnreachable, Overloaded};
        player.net.answers.get(*id).is_none_or(|(_, it)| {
            matches!(
                it,
                Record::Refused {
                    reason: Contended | FillAborted | GroupUnreachable | Overloaded,
                    ..
                }
            )
        })
    };
    (takers.len(), takers.iter().filter(has_failed).count())
}

#[test]
fn takers_are_served_again_within_ten_seconds_of_a_surge() {
    let load = "assets=2,traders=20000,rate=6000,fills=2400,seconds=28,resting=10000,surge,window-at=3,window=6";
    let (sent, failed) = unserved(load, (230, 0), 5..11, 21);
    assert!(sent > 10_000 && failed == 0, "{failed} of {sent} takers failed");
}

#[test]
fn replacements_that_cross_have_no_other_takers_refused() {
    let (sent, failed) =
        unserved("assets=2,traders=20000,rate=8000,seconds=10,resting=10000", (100, 1), 0..0, 0);
    assert!(sent > 5_000 && failed == 0, "{failed} of {sent} takers failed");
}
