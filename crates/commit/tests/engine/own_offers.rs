//! The home has its taker's own offers, each once, however it learns of the grant (O10).

use crate::network::{Network, TICK};
use harbourline_types::{ActionId, GroupId, Tag};

fn meeting_own_offers() -> Network {
    let mut network = Network::new(5, 0);
    let offer = |tag| ActionId { admit_by: 0, group: GroupId(1), tag: Tag([tag; 16]) };
    network.ledgers[1].own_offers = (0..3).map(offer).collect();
    network.order(0, 1);
    network
}

fn assert_all_listed(network: &Network) {
    let story = network.ledgers[0].stories.values().next().unwrap();
    assert_eq!((network.tally(0), &story.own_offers), ((1, 0), &network.ledgers[1].own_offers));
}

#[test]
fn an_order_that_meets_own_offers_takes_three_commits() {
    let mut network = meeting_own_offers();
    network.run(3 * TICK);
    assert_all_listed(&network);
}

#[test]
fn a_home_that_has_the_grant_from_the_panel_has_the_own_offers_too() {
    for notes_heard in 0..=3 {
        let mut network = meeting_own_offers();
        network.tick();
        network.cut_off(0);
        network.run(5_000);
        for note in network.envelopes(1).into_iter().take(notes_heard) {
            network.inject(GroupId(1), note);
        }
        network.cuts.clear();
        network.cut_off(1);
        network.run(5_000);
        assert_all_listed(&network);
        network.heal_and_check();
    }
}
