//! Claims on offers that are gone (M5).

use crate::*;
use harbourline_fuzz::Wire;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::{
    BrokerMessage, Bytes, ClientMessage, Digest, Extract, Feed, GoneOffer, Reason, Record, Request,
    SignedRequest, SweepLeg, Topic, codec, fixture, io::Lie, remembering_signatures,
};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

const QUOTE: GroupId = GroupId(1);

fn take(offer: ActionId) -> Action {
    Action::Take { limit: limit(0, Side::Buy, 10, 1), offer, fee: None }
}

fn dead_offer(net: &mut Net) -> ActionId {
    let order = rest(net, 0, Side::Sell, 9, 1);
    act(net, 0, Action::Cancel { order });
    // The client tries another broker during the fence, and is then back at its own.
    net.run(300);
    order
}

fn signed(net: &Net, trader: u64, action: Action) -> Arc<SignedRequest> {
    let (key, admit_by) = (fixture::trader_key(trader), net.now().wall + 15_000);
    let actions = vec![(net.elapsed, action)];
    let request = fixture::stamped(Request::new(key.public(), QUOTE, admit_by, actions));
    request.sign(net.genesis.id(), &key).into()
}

/// Sends a claim that was signed elsewhere. The client neither seals it nor refuses it by itself.
fn send(net: &mut Net, trader: u64, action: Action, options: Options) -> ActionId {
    net.client.submit_signed(net.now(), signed(net, trader, action), options).unwrap()[0]
}

fn outcome(net: &mut Net, action: Action, options: Options) -> Outcome {
    let id = net.submit(1, action, options);
    net.outcome(id).expect("every action ends").1
}

fn is_gone(ended: Outcome) -> bool {
    match ended {
        Outcome::Answered(answer) => answer.refusal() == Some(Reason::OfferGone),
        other => matches!(other, Outcome::OfferGone(_)),
    }
}

fn is_early(net: &mut Net, action: Action, options: Options) -> bool {
    let id = send(net, 1, action, options);
    match net.outcome(id).expect("every action ends").1 {
        Outcome::OfferGone(_) => true,
        Outcome::Answered(_) => false,
        other => panic!("{other:?}"),
    }
}

/// Sends enough stale claims that the paying group follows [`BASE`], and then the broker.
fn warm(net: &mut Net) -> ActionId {
    let dead = dead_offer(net);
    (2..7).for_each(|trader| _ = send(net, trader, take(dead), Options::default()));
    net.run(300);
    assert!(is_early(net, take(dead), Options::default()));
    net.run(300);
    dead
}

fn heights(net: &Net) -> Vec<u64> {
    net.peers.iter().map(|peer| peer.status().height).collect()
}

/// Counts the peers' messages that `counts` picks.
fn count(net: &mut Net, counts: fn(&PeerMessage) -> bool) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let seen = total.clone();
    net.tap = Box::new(move |wire, frame| {
        if let Wire::Peers { .. } = wire {
            seen.set(
                seen.get() + decode_frame(&frame).unwrap().iter().filter(|m| counts(m)).count(),
            );
        }
        vec![frame]
    });
    total
}

fn is_about_gone(message: &PeerMessage) -> bool {
    let lists = |extract: &Extract| extract.decoded().any(|(_, r)| matches!(r, Record::Gone(_)));
    match message {
        PeerMessage::Subscribe(topics) => {
            topics.iter().any(|topic| matches!(topic.feed, Feed::Gone | Feed::GoneInRun))
        }
        PeerMessage::Extracts(extracts) => extracts.iter().any(lists),
        _ => false,
    }
}

#[test]
fn the_broker_refuses_plain_takes_and_sweeps_of_cancelled_and_filled_offers_with_no_commit() {
    let mut net = network();
    let cancelled = warm(&mut net);
    let [filled, live] = [8, 10].map(|price| rest(&mut net, 0, Side::Sell, price, 1));
    act(&mut net, 3, take(filled));
    net.run(600);
    let (before, options) = (heights(&net), Options::default());
    let passed_on = count(&mut net, |m| matches!(m, PeerMessage::Claim(_) | PeerMessage::Input(_)));
    let leg = |offers: &[_]| SweepLeg { limit: limit(0, Side::Buy, 10, 1), offers: offers.into() };
    let sweep = |legs: &[SweepLeg]| Action::Sweep { legs: legs.into(), fee: None };
    let doomed = sweep(&[leg(&[live]), leg(&[filled, cancelled])]);
    for action in [take(cancelled), take(filled), doomed] {
        assert!(is_early(&mut net, action, options));
    }
    assert_eq!((heights(&net), passed_on.get()), (before, 0));

    assert!(!is_early(&mut net, take(cancelled), Options { always_order: true, ..options }));
    assert_eq!(act(&mut net, 1, sweep(&[leg(&[cancelled, live])])).0.fills.len(), 1);
}

/// The same claim as the client sends it by default. Every peer on its way has the proof, and none can read it.
#[test]
#[should_panic(expected = "it costs commits")]
fn known_issue_a_sealed_take_of_an_offer_that_is_gone_costs_no_commit() {
    let mut net = network();
    warm(&mut net);
    let dead = dead_offer(&mut net);
    net.run(1_500);
    let before = heights(&net);
    let ended = outcome(&mut net, take(dead), Options::default());
    assert!(is_gone(ended));
    assert_eq!(heights(&net), before, "it costs commits");
}

#[test]
fn a_client_that_holds_the_proof_sends_nothing() {
    let mut net = network();
    let dead = warm(&mut net);
    assert!(is_early(&mut net, take(dead), Options::default()));
    let refused = counter(&net, BROKER, "stale_refused");
    assert!(matches!(outcome(&mut net, take(dead), Options::default()), Outcome::OfferGone(_)));
    assert_eq!(counter(&net, BROKER, "stale_refused"), refused);
    let ordered = Options { always_order: true, ..Options::default() };
    assert!(matches!(outcome(&mut net, take(dead), ordered), Outcome::Answered(_)));
}

#[test]
fn a_client_whose_sealed_claims_prove_stale_soon_refuses_them_itself() {
    for claimed in [[0, 1, 2], [3, 3, 3]] {
        let mut net = network();
        let dead = [(); 4].map(|()| dead_offer(&mut net));
        for offer in claimed {
            outcome(&mut net, take(dead[offer]), Options::default());
        }
        net.run(1_500);
        let before = counter(&net, BROKER, "brokered");
        assert!(matches!(
            outcome(&mut net, take(dead[3]), Options::default()),
            Outcome::OfferGone(_)
        ));
        assert_eq!(counter(&net, BROKER, "brokered"), before);
    }
}

#[test]
fn a_client_that_subscribes_over_and_over_draws_only_what_is_new() {
    let mut net = network();
    warm(&mut net);
    let (session, topic) = (net.connect(BROKER), Topic { group: BASE, feed: Feed::Gone });
    let again = [ClientMessage::Unsubscribe(topic), ClientMessage::Subscribe(topic)];
    // The broker's own subscription brings the last few seconds once.
    net.say(BROKER, session, &again);
    net.run(600);
    net.heard.clear();
    for _ in 0..100 {
        net.say(BROKER, session, &again);
        net.run(1);
    }
    let offer = dead_offer(&mut net);
    net.run(600);
    let mut listed = Vec::new();
    for message in &net.heard[&session] {
        let BrokerMessage::Extracts(extracts) = message else { continue };
        for (_, record) in extracts.iter().flat_map(Extract::decoded) {
            listed.extend(record.gone_offers(BASE).map(|gone| gone.offer));
        }
    }
    assert_eq!(listed, [offer]);
}

#[test]
fn in_a_large_network_a_relay_brings_the_broker_its_proofs() {
    // Groups 0 to 3 are one run, so 3 relays for the offers' group.
    let (broker, relay) = (PeerId(37), GroupId(3));
    let mut net = Net::new(10, &[broker], &Tuning::default());
    let older = warm(&mut net);
    let newer = dead_offer(&mut net);
    let senders = Rc::new(RefCell::new(std::collections::BTreeSet::new()));
    let seen = senders.clone();
    net.tap = Box::new(move |wire, frame| {
        if let Wire::Peers { from, to } = wire
            && to.group() == broker.group()
            && decode_frame(&frame).unwrap().iter().any(is_about_gone)
        {
            seen.borrow_mut().insert(from.group());
        }
        vec![frame]
    });
    net.run(900);
    assert_eq!(senders.take(), [relay, broker.group()].into());
    let before = counter(&net, broker, "brokered");
    assert!([older, newer].iter().all(|dead| is_early(&mut net, take(*dead), Options::default())));
    assert_eq!(counter(&net, broker, "brokered"), before);
}

#[test]
fn a_race_does_not_make_a_broker_follow() {
    let broker = PeerId(37);
    let mut net = Net::new(10, &[broker], &Tuning::default());
    let offer = rest(&mut net, 0, Side::Sell, 9, 1);
    let heard = Rc::new(Cell::new(false));
    let seen = heard.clone();
    net.tap = Box::new(move |wire, frame| {
        let is_ours = matches!(wire, Wire::Peers { to, .. } if to.group() == broker.group());
        seen.set(seen.get() || is_ours && decode_frame(&frame).unwrap().iter().any(is_about_gone));
        vec![frame]
    });
    (0..20).for_each(|_| _ = net.submit(1, take(offer), Options::default()));
    net.run(1_000);
    dead_offer(&mut net);
    net.run(1_000);
    assert!(!heard.get());
    warm(&mut net);
    assert!(heard.get(), "claims that prove stale do");
}

#[test]
fn the_paying_group_refuses_a_plain_claim_for_a_broker_that_does_not_follow() {
    let mut net = network();
    let dead = warm(&mut net);
    // The first claims' fills leave acknowledgements to commit.
    net.run(1_500);
    let (broker, before) = (PeerId(9), heights(&net));
    let session = net.connect(broker);
    let signed = signed(&net, 1, take(dead));
    net.say(broker, session, &[ClientMessage::Claim(signed)]);
    net.run(100);
    let refused = |m: &_| matches!(m, BrokerMessage::Rejected { reason: Reason::OfferGone, .. });
    assert!(net.heard[&session].iter().any(refused));
    // The broker does not go on to try another route.
    net.run(3_000);
    assert_eq!((heights(&net), counter(&net, broker, "resent")), (before, 0));
}

#[test]
fn a_take_that_filled_gets_its_fill_again_once_the_offer_is_gone() {
    for liar in [None, Some(BROKER), Some(PeerId(4))] {
        take_twice(liar);
    }
}

/// A liar, as the broker or in the paying group, refuses every claim on an offer that is gone.
fn take_twice(liar: Option<PeerId>) {
    let mut net = network();
    liar.inspect(|liar| net.peers[liar.index()].set_lie(Some(Lie::StaleBook)).unwrap());
    warm(&mut net);
    let offer = rest(&mut net, 0, Side::Sell, 10, 1);
    let admit_by = Some(net.now().wall + 15_000);
    let same = Options { number: Some(1), admit_by, ..Options::default() };
    for _ in 0..2 {
        net.events.clear();
        let ended = outcome(&mut net, take(offer), same);
        assert!(
            matches!(&ended, Outcome::Answered(answer) if answer.fills.len() == 1),
            "{ended:?}"
        );
        net.run(600);
        assert!(is_early(&mut net, take(offer), Options::default()) || liar.is_some());
    }
}

#[test]
fn a_members_false_refusal_costs_no_timeout() {
    let wait_for_repeat = |lie| {
        let mut net = network();
        warm(&mut net);
        let offer = rest(&mut net, 0, Side::Sell, 10, 1);
        let request = signed(&net, 1, take(offer));
        let mut took = 0;
        for lie in [None, lie] {
            net.peers[4].set_lie(lie).unwrap();
            net.events.clear();
            let sent = net.elapsed;
            let ids = net.client.submit_signed(net.now(), request.clone(), Options::default());
            let (at, ended) = net.outcome(ids.unwrap()[0]).unwrap();
            assert!(matches!(ended, Outcome::Answered(_)), "{ended:?}");
            took = at - sent;
            net.run(600);
        }
        took
    };
    let (sound, lied_to) = (wait_for_repeat(None), wait_for_repeat(Some(Lie::StaleBook)));
    assert!(lied_to < 2 * sound, "{lied_to} ms against {sound}");
}

/// The broker lets a take fill, withholds the answer, and refuses it with what `proof` makes.
fn lie_about_a_fill(proof: impl Fn(&Net, GoneOffer) -> Vec<Extract>) {
    let mut net = network();
    let offer = rest(&mut net, 0, Side::Sell, 10, 1);
    let held = Rc::new(RefCell::new(Vec::new()));
    let kept = held.clone();
    net.tap = Box::new(move |wire, frame| match wire {
        Wire::FromBroker(_) => {
            kept.borrow_mut().push((wire, frame));
            Vec::new()
        }
        _ => vec![frame],
    });
    let id = net.submit(1, take(offer), Options::default());
    net.run(60);
    let refusal = BrokerMessage::Rejected { ids: vec![id], reason: Reason::OfferGone };
    let lie = vec![
        refusal,
        BrokerMessage::Extracts(proof(&net, GoneOffer { offer, named_until: id.admit_by })),
    ];
    net.inject(Wire::FromBroker(BROKER), Bytes::from(codec::encode(&lie)));
    net.run(5);
    net.tap = Box::new(|_, frame| vec![frame]);
    held.take().into_iter().for_each(|(wire, frame)| net.inject(wire, frame));
    let ended = net.outcome(id);
    assert!(matches!(&ended, Some((_, Outcome::Answered(a))) if a.fills.len() == 1), "{ended:?}");
}

fn signed_by(net: &Net, group: GroupId, gone: GoneOffer) -> Extract {
    let records = [Record::Gone(vec![gone])];
    fixture::certify(&net.genesis, (group, 900, 0), Digest::ZERO, &records).extract(&[0])
}

#[test]
fn a_lying_broker_cannot_pass_off_a_fill_as_a_refusal() {
    let unclaimed = |offer| GoneOffer { offer, named_until: 0 };
    lie_about_a_fill(|_, _| Vec::new());
    // What the offer's group truly says; another offer; another group's word; and a forgery.
    lie_about_a_fill(|net, truth| vec![signed_by(net, BASE, truth)]);
    lie_about_a_fill(|net, _| vec![signed_by(net, BASE, unclaimed(made_up_id(1)))]);
    lie_about_a_fill(|net, truth| vec![signed_by(net, GroupId(2), unclaimed(truth.offer))]);
    lie_about_a_fill(|net, truth| {
        let mut forged = signed_by(net, BASE, unclaimed(truth.offer));
        Arc::make_mut(&mut forged.header).header.time += 1;
        vec![forged]
    });
}

#[test]
fn a_lying_gateway_or_member_only_costs_time() {
    for (liar, lie) in [GATEWAY, MEMBER, PeerId(4)]
        .into_iter()
        .flat_map(|liar| [Lie::Forge, Lie::Censor, Lie::Replay].map(|lie| (liar, lie)))
    {
        let mut net = network();
        warm(&mut net);
        net.peers[liar.index()].set_lie(Some(lie)).unwrap();
        let (dead, live) = (dead_offer(&mut net), rest(&mut net, 0, Side::Sell, 10, 1));
        net.run(300);
        is_early(&mut net, take(dead), Options::default());
        assert_eq!(act(&mut net, 1, take(live)).0.fills.len(), 1, "{liar} {lie:?}");
    }
}

#[test]
fn nothing_is_sent_about_gone_offers_unless_claims_keep_coming() {
    let mut net = network();
    let sent = count(&mut net, is_about_gone);
    let dead = dead_offer(&mut net);
    assert!(!is_early(&mut net, take(dead), Options::default()));
    dead_offer(&mut net);
    net.run(2_000);
    assert_eq!(sent.get(), 0);
    warm(&mut net);
    assert!(sent.get() > 0);
    net.run(27_000);
    sent.set(0);
    dead_offer(&mut net);
    net.run(2_000);
    assert_eq!(sent.get(), 0);
}

type Sender = fn(&mut Net, u64, Action, Options) -> ActionId;

/// The p99 wait of 300 takers, each among so many stale claims. Simulated time has no cost for CPU.
fn p99(gaps: &[Millis], stale_claims: u64, claim: Sender, stale: Options) -> Millis {
    let mut net = network();
    rest(&mut net, 0, Side::Sell, 10, 1_000);
    let dead = dead_offer(&mut net);
    let buy = order(limit(0, Side::Buy, 10, 1), TimeInForce::Ioc);
    let (mut live, mut claims) = (Vec::new(), Vec::new());
    for &gap in gaps.iter().cycle().take(300) {
        live.push((net.elapsed, net.submit(1, buy.clone(), Options::default())));
        for step in 0..gap {
            claims.extend(
                (step < stale_claims).then(|| claim(&mut net, 2 + step % 2, take(dead), stale)),
            );
            net.run(1);
        }
    }
    assert!(claims.into_iter().all(|id| net.outcome(id).is_some_and(|(_, ended)| is_gone(ended))));
    let wait = |(sent, id)| match net.outcome(id) {
        Some((at, Outcome::Answered(answer))) if answer.fills.len() == 1 => at - sent,
        other => panic!("{other:?}"),
    };
    let mut waits: Vec<_> = live.into_iter().map(wait).collect();
    waits.sort_unstable();
    waits[296]
}

fn assert_little_slower(floods: &[(Sender, bool)]) {
    const UNEVEN: &[Millis] = &[10, 11, 12];
    // Alone at even gaps, takers would all keep the phase that the first had to the waves.
    let alone = remembering_signatures(|| p99(UNEVEN, 0, send, Options::default()));
    for &(claim, always_order) in floods {
        for gaps in [&[11], UNEVEN] {
            let options = Options { always_order, ..Options::default() };
            let among = remembering_signatures(|| p99(gaps, 10, claim, options));
            assert!(4 * among < 5 * alone, "stale claims raise the p99 from {alone} ms to {among}");
        }
    }
}

#[test]
fn ten_stale_claims_for_each_live_order_raise_its_p99_by_under_a_quarter() {
    assert_little_slower(&[(send, false)]);
}

#[test]
fn so_do_sealed_ones_that_must_all_be_ordered() {
    assert_little_slower(&[(Net::submit, true)]);
}

#[test]
fn so_do_plain_ones_that_must_be_ordered_and_sealed_ones_that_need_not() {
    assert_little_slower(&[(send, true), (Net::submit, false)]);
}
