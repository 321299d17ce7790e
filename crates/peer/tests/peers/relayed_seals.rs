//! Seals that a client passes on without being able to read them, as a broker's HTTP API does (A7).

use crate::*;
use harbourline_client::{Event, Sealer, Ticket};
use harbourline_types::fixture::trader_key;
use harbourline_types::{
    ClientMessage, Request, SecretKey, SignedRequest, SignedSeal, codec, fixture,
};
use std::collections::BTreeMap;
use std::sync::Arc;

const QUOTE: GroupId = GroupId(1);

/// A private network with an offer, and trader 1's signed order to buy some of it.
fn scene() -> (Net, Sealer, Arc<SignedRequest>) {
    let mut net = Net::guarded(3, &[BROKER], BTreeMap::new());
    rest(&mut net, 0, Side::Sell, 10, 9);
    net.run(500);
    let Reading::Locks(Some(locks)) = read(&mut net, QUOTE, Query::Locks) else { panic!() };
    let sealer = Sealer::new(*net.genesis.id(), *locks, &[7; 32]).unwrap();
    let (key, time) = (trader_key(1), net.now().wall);
    let buy = vec![(7, order(limit(0, Side::Buy, 10, 2), TimeInForce::Ioc))];
    let request = fixture::stamped(Request::new(key.public(), QUOTE, time + 9_000, buy));
    let signed = request.sign(net.genesis.id(), &key).into();
    (net, sealer, signed)
}

/// A stranger's seal that lists the ids of `signed`, and holds nothing.
fn junk(net: &Net, sealer: &Sealer, signed: &SignedRequest) -> Arc<SignedSeal> {
    let (mut seal, key) = (sealer.seal(signed).unwrap().seal, SecretKey::from_seed([3; 32]));
    (seal.sealer, seal.body) = (key.public(), vec![1; 256].into());
    SignedSeal { signature: key.sign(&seal.message(net.genesis.id())), seal }.into()
}

fn relay(net: &mut Net, seal: &Arc<SignedSeal>) -> Ticket {
    net.client.submit_sealed(net.now(), seal.clone(), Options::default()).unwrap()
}

fn expect_fill(net: &mut Net, signed: &SignedRequest) {
    let ended = net.outcome(signed.request.id_at(0));
    assert!(matches!(&ended, Some((_, Outcome::Answered(it))) if it.fills.len() == 1), "{ended:?}");
}

#[test]
fn a_seal_alone_gets_its_first_answer_again() {
    let (mut net, sealer, signed) = scene();
    let seal = sealer.seal(&signed).unwrap().into();
    // The second try finds its answer in memory, the third on disk, and the fourth is too late.
    for pause in [0, 10, 4_000, 6_000] {
        net.run(pause);
        act(&mut net, 2, order(limit(0, Side::Buy, 1, 1), TimeInForce::Gtc));
        net.events.clear();
        relay(&mut net, &seal);
        expect_fill(&mut net, &signed);
    }
}

#[test]
fn a_sealed_cancel_is_answered_though_it_runs_a_commit_after_it_is_opened() {
    let (mut net, ..) = scene();
    let options = Options { seal: true, ..Options::in_group(BASE) };
    let id = net.submit(0, Action::CancelAll { market: None }, options);
    assert!(matches!(net.outcome(id), Some((_, Outcome::Answered(_)))));
    assert_eq!(net.client.resent(), 0);
}

#[test]
fn junk_under_an_actions_id_neither_holds_that_id_nor_is_opened() {
    let (mut net, sealer, signed) = scene();
    let junk = junk(&net, &sealer, &signed);
    let mut strangers = vec![relay(&mut net, &junk)];
    relay(&mut net, &sealer.seal(&signed).unwrap().into());
    strangers.push(relay(&mut net, &junk));
    expect_fill(&mut net, &signed);
    let is_told = |(_, event): &_| matches!(event, Event::Opened { ticket, .. } if strangers.contains(ticket));
    assert!(!net.events.iter().any(is_told));

    net.run(4_000);
    net.events.clear();
    relay(&mut net, &junk);
    net.run(500);
    net.client.submit_signed(net.now(), signed.clone(), Options::default()).unwrap();
    expect_fill(&mut net, &signed);
}

#[test]
fn a_seal_pays_for_the_slots_that_it_claims() {
    let (mut net, sealer, signed) = scene();
    let (mut seal, key) =
        (junk(&net, &sealer, &signed).seal.clone(), SecretKey::from_seed([3; 32]));
    seal.form = harbourline_types::SealForm::Wrapped { slots: 255 };
    let seal = SignedSeal { signature: key.sign(&seal.message(net.genesis.id())), seal };
    let session = net.connect(BROKER);
    net.say(BROKER, session, &vec![ClientMessage::Sealed(seal.into()); 200]);
    net.run(1);
    assert_eq!(counter(&net, BROKER, "rejected"), 53);
}

#[test]
fn a_stranger_who_knows_an_id_overhears_nothing_at_any_broker() {
    let (mut net, sealer, signed) = scene();
    let forged = SignedRequest::new(signed.request.clone(), trader_key(2).sign(b""));
    let own =
        Request { owner: trader_key(2).public(), group: GroupId(2), ..signed.request.clone() };
    let own = Arc::new(own.sign(net.genesis.id(), &trader_key(2)));
    let lies = [
        ClientMessage::Relay(junk(&net, &sealer, &signed)),
        ClientMessage::Relay(sealer.seal(&forged).unwrap().into()),
        ClientMessage::Submit(forged.into()),
    ];
    for broker in net.genesis.clone().peers() {
        for lie in &lies {
            // So many true requests end the checks that a new session has.
            let session = net.connect(broker);
            net.say(broker, session, &vec![ClientMessage::Submit(own.clone()); 16]);
            net.run(20);
            net.say(broker, session, std::slice::from_ref(lie));
        }
    }
    net.run(100);
    net.client.submit_signed(net.now(), signed.clone(), Options::default()).unwrap();
    expect_fill(&mut net, &signed);
    net.run(300);
    let heard = codec::encode(&net.heard);
    assert!(!heard.windows(32).any(|some| some == signed.request.owner.0));
}
