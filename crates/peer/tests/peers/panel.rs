//! A fill that the panel decides while its home is cut off.

use crate::shares::history;
use crate::*;
use harbourline_client::{Evidence, Fill};
use harbourline_types::{Fetch, Record, RecordRef, Select, Step, SweepLeg, Verifier};

/// The client has one broker, as the HTTP API has, and that is in the group that settled.
#[test]
fn a_certificate_by_the_panel_needs_no_record_from_the_group_that_is_cut_off() {
    let mut net = Net::new(4, &[MEMBER], &Tuning::default());
    rest(&mut net, 0, Side::Sell, 10, 1);
    net.submit(1, order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc), Options::default());
    let is_grant = |(_, it): &(_, Record)| matches!(it.step(), Some((_, Step::Granted(_))));
    assert!(net.run_until(500, |net| history(net).iter().any(is_grant)));
    assert_eq!(certificates_without(&mut net, GroupId(1)), [BASE]);
}

#[test]
fn nor_does_that_of_a_sweep_in_the_group_that_did_not_gather_the_votes() {
    let mut net = Net::new(5, &[MEMBER], &Tuning::default());
    rest(&mut net, 0, Side::Sell, 10, 1);
    act(&mut net, 2, order(limit(2, Side::Buy, 10, 1), TimeInForce::Gtc));
    let legs = [limit(0, Side::Buy, 10, 1), limit(2, Side::Sell, 10, 1)];
    let legs = legs.map(|limit| SweepLeg { limit, offers: Vec::new() }).into();
    net.submit(1, Action::Sweep { legs, fee: None }, Options::default());
    let gatherer = |net: &Net| {
        let is_gathered = |it: &Record| matches!(it.step(), Some((_, Step::Gathered(_))));
        history(net).iter().find(|(_, it)| is_gathered(it)).map(|(at, _)| at.group)
    };
    assert!(net.run_until(500, |net| gatherer(net).is_some()));
    let home = gatherer(&net).unwrap();
    assert_eq!(certificates_without(&mut net, home).len(), 2);
}

/// Cuts `home` off, and returns the groups whose records of the panel's decision give a certificate.
fn certificates_without(net: &mut Net, home: GroupId) -> Vec<GroupId> {
    net.silent.extend((4 * home.0..4 * home.0 + 4).map(PeerId));
    net.run(6_000);
    let is_filled = |(_, it): &(_, Record)| matches!(it, Record::Filled(it) if it.is_by_panel());
    let roots: Vec<_> = history(net).into_iter().filter(is_filled).map(|(at, _)| at).collect();
    roots.iter().for_each(|root| assert!(certificate(net, *root).is_some()));
    let mut groups: Vec<_> = roots.iter().map(|at| at.group).collect();
    groups.dedup();
    groups
}

/// As in the client, all that is asked for in one turn must come.
fn certificate(net: &mut Net, root: RecordRef) -> Option<Fill> {
    let (mut evidence, mut verifier) = (Evidence::default(), Verifier::new(net.genesis.clone()));
    while let missing @ [_, ..] = &evidence.gather(root, &mut verifier, |_| None)[..] {
        for at in missing {
            let select = Select::Records(vec![at.index]);
            let fetch = Fetch { group: at.group, height: at.height, select };
            let ticket = net.client.fetch(net.now(), fetch, Options::default()).unwrap();
            let Some(Ok(Reply::Records(proven))) = net.reply(ticket) else {
                panic!("nobody serves {at}");
            };
            evidence.add(proven);
        }
    }
    Fill::assemble(&net.genesis, root, &evidence)
}
