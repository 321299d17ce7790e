//! A fill that the panel decides while its home is cut off.

use crate::shares::history;
use crate::*;
use harbourline_types::{Fetch, Record, RecordRef, Select, Step};

fn is_served(net: &mut Net, at: RecordRef) -> bool {
    let select = Select::Records(vec![at.index]);
    let fetch = Fetch { group: at.group, height: at.height, select };
    let ticket = net.client.fetch(net.now(), fetch, Options::default()).unwrap();
    matches!(net.reply(ticket), Some(Ok(Reply::Records(_))))
}

/// The client has one broker, as the HTTP API has, and that is in the group that settled.
#[test]
#[should_panic(expected = "only the cut-off group serves")]
fn known_issue_a_certificate_by_the_panel_needs_a_record_of_the_group_that_is_cut_off() {
    let mut net = Net::new(4, &[MEMBER], &Tuning::default());
    rest(&mut net, 0, Side::Sell, 10, 1);
    net.submit(1, order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc), Options::default());
    let is_grant = |(_, it): &(_, Record)| matches!(it.step(), Some((_, Step::Granted(_))));
    assert!(net.run_until(500, |net| history(net).iter().any(is_grant)));
    net.silent.extend((4..8).map(PeerId));
    net.run(6_000);
    let proof = history(&net).into_iter().find_map(|(at, record)| match record {
        Record::Filled(filled) if at.group == BASE => Some(filled.proof),
        _ => None,
    });
    let mut lacking = proof.expect("the panel has decided");
    lacking.retain(|at| !is_served(&mut net, *at));
    assert!(lacking.iter().all(|at| at.group == GroupId(1)));

    net.silent.clear();
    net.run(4_000);
    assert!(lacking.iter().all(|at| is_served(&mut net, *at)));
    assert!(lacking.is_empty(), "only the cut-off group serves {lacking:?}");
}
