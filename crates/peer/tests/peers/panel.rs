//! A fill that the panel decides while its home is cut off.

use crate::shares::history;
use crate::*;
use harbourline_client::{Evidence, Fill};
use harbourline_types::{Fetch, Record, Select, Step, Verifier};

/// The client has one broker, as the HTTP API has, and that is in the group that settled.
#[test]
fn a_certificate_by_the_panel_needs_no_record_from_the_group_that_is_cut_off() {
    let mut net = Net::new(4, &[MEMBER], &Tuning::default());
    rest(&mut net, 0, Side::Sell, 10, 1);
    net.submit(1, order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc), Options::default());
    let is_grant = |(_, it): &(_, Record)| matches!(it.step(), Some((_, Step::Granted(_))));
    assert!(net.run_until(500, |net| history(net).iter().any(is_grant)));
    net.silent.extend((4..8).map(PeerId));
    net.run(6_000);
    let is_filled = |(_, it): &(_, Record)| matches!(it, Record::Filled(it) if it.is_by_panel());
    let (root, _) = history(&net).into_iter().find(is_filled).expect("the panel has decided");

    let (mut evidence, mut verifier) = (Evidence::default(), Verifier::new(net.genesis.clone()));
    while let Some(at) = evidence.gather(root, &mut verifier, |_| None).pop() {
        let select = Select::Records(vec![at.index]);
        let fetch = Fetch { group: at.group, height: at.height, select };
        let ticket = net.client.fetch(net.now(), fetch, Options::default()).unwrap();
        let Some(Ok(Reply::Records(proven))) = net.reply(ticket) else {
            panic!("nobody serves {at}");
        };
        evidence.add(proven);
    }
    assert!(Fill::assemble(&net.genesis, root, &evidence).is_some());
}
