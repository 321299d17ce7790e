//! Three members' signatures answer a taker, and the home keeps their word (N).

use super::*;
use harbourline_client::Facts;
use harbourline_fuzz::Wire;
use harbourline_peer::Peer;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::io::Event;
use harbourline_types::{
    Atoms, Input, Order, Reason, Seat, codec, countersigned_fill, fixture::trader_key,
};
use rand::SeedableRng;

/// Buys in market 0 are paid for in this group.
const HOME: GroupId = GroupId(1);
const SELLER: u64 = 0;
const BUYER: u64 = 1;

/// Every group takes itself for spread over sites, and starts new segments of its log often.
fn tuning() -> Tuning {
    let mut tuning = Tuning::default();
    (tuning.links.far_us, tuning.ordering.checkpoint_bytes) = (0, 4 << 10);
    tuning
}

fn buy(lots: Lots, tif: TimeInForce) -> Action {
    order(limit(0, Side::Buy, 100, lots), tif)
}

fn is_countersigned(answer: &Answer) -> bool {
    countersigned_fill(answer.at.height).is_some()
}

/// Ten lots are on offer, and the home's members have said that they will countersign.
fn market() -> Net {
    let mut net = Net::new(3, &[BROKER], &tuning());
    for _ in 0..10 {
        act(&mut net, BUYER, buy(1, TimeInForce::Ioc));
        net.run(50);
    }
    rest(&mut net, SELLER, Side::Sell, 100, 10);
    net.run(50);
    net
}

/// Has `change` replace or drop each message from the maker's group to the home.
fn intercept(net: &mut Net, change: fn(PeerMessage) -> Option<PeerMessage>) {
    net.tap = Box::new(move |wire, frame| match wire {
        Wire::Peers { from, to } if (from.group(), to.group()) == (BASE, HOME) => {
            let messages = decode_frame(&frame).unwrap().into_iter().filter_map(change);
            messages.map(|message| codec::encode(&message).into()).collect()
        }
        _ => vec![frame],
    });
}

/// The home's members see the maker's steps, but none is given them to order.
fn show_but_never_stream(message: PeerMessage) -> Option<PeerMessage> {
    Some(match message {
        PeerMessage::Input(Input::Stream(steps)) => PeerMessage::Steps(steps),
        other => other,
    })
}

/// The panel, which is all three groups, can then decide nothing with the home.
fn isolate_home(net: &mut Net) {
    net.tap = Box::new(|wire, frame| match wire {
        Wire::Peers { from, to } if (from.group() == HOME) != (to.group() == HOME) => Vec::new(),
        _ => vec![frame],
    });
}

fn cut_power_to_home(net: &mut Net) {
    let members = Seat::ALL.map(|seat| PeerId::new(HOME, seat));
    net.silent.extend(members);
    net.run(2);
    for id in members {
        let disk = &mut net.disks[id.index()];
        disk.crash(&mut rand_chacha::ChaCha8Rng::seed_from_u64(id.0.into()));
        let recovered = disk.recover();
        net.peers[id.index()] = Peer::open(net.setup(id, &tuning()), recovered, net.now()).unwrap();
        net.silent.remove(&id);
        members.into_iter().for_each(|other| net.tell(other, Event::LinkUp(id)));
    }
}

fn open_fills(net: &Net) -> u64 {
    net.peers[PeerId::new(HOME, Seat(0)).index()].status().open_fills
}

fn total(net: &mut Net, trader: u64) -> Atoms {
    match read(net, HOME, Query::Balances(vec![trader_key(trader).public()])) {
        Reading::Balances(all) => all[0].free + all[0].escrowed,
        other => panic!("{other:?}"),
    }
}

#[test]
fn each_kind_of_taker_is_answered_ahead_and_the_commit_says_the_same() {
    let mut net = market();
    let gone = ActionId { admit_by: 1, ..made_up_id(1) };
    let take = Action::Take { limit: limit(0, Side::Buy, 100, 1), offer: gone, fee: None };
    let cases = [
        (buy(3, TimeInForce::Ioc), "filled"),
        (buy(20, TimeInForce::Fok), "refused"),
        (take, "refused"),
        (buy(9, TimeInForce::Gtc), "resting"),
        (buy(1, TimeInForce::Ioc), "unfilled"),
        (order(limit(0, Side::Buy, 200, 2), TimeInForce::Ioc), "cancelled"),
    ];
    // The last order meets its owner's offer on the way to another's.
    rest(&mut net, BUYER, Side::Sell, 150, 1);
    rest(&mut net, SELLER, Side::Sell, 200, 1);
    for (action, status) in cases {
        let options = Options { number: Some(net.elapsed), ..Options::default() };
        let options = Options { admit_by: Some(net.now().wall + 10_000), ..options };
        let mut answer = |options| {
            let id = net.submit(BUYER, action.clone(), options);
            let Some((_, Outcome::Answered(answer))) = net.outcome(id) else { panic!("{status}") };
            net.events.clear();
            answer
        };
        let (ahead, committed) = (answer(options), answer(Options { committed: true, ..options }));
        assert_eq!((is_countersigned(&ahead), is_countersigned(&committed)), (true, false));
        assert_eq!(ahead.facts.status(), status);
        assert_eq!(ahead.facts, Facts { time: ahead.facts.time, ..committed.facts });
        net.run(150);
    }
}

#[test]
fn a_group_in_one_room_countersigns_nothing() {
    let mut net = network();
    for _ in 0..10 {
        assert!(!is_countersigned(&act(&mut net, BUYER, buy(1, TimeInForce::Ioc)).0));
        net.run(50);
    }
    assert_eq!(counter(&net, PeerId::new(HOME, Seat(0)), "countersigned"), 0);
}

#[test]
fn a_taker_is_answered_by_the_commit_if_a_countersigner_is_down() {
    let mut net = market();
    net.silent.insert(PeerId::new(HOME, Seat(2)));
    let (answer, _) = act(&mut net, BUYER, buy(3, TimeInForce::Ioc));
    assert_eq!((is_countersigned(&answer), answer.facts.status()), (false, "filled"));
}

#[test]
fn what_follows_a_countersigned_answer_waits_until_the_home_has_settled() {
    let mut net = market();
    let before = total(&mut net, SELLER);
    intercept(&mut net, show_but_never_stream);
    let (answer, _) = act(&mut net, BUYER, buy(14, TimeInForce::Gtc));
    assert_eq!((is_countersigned(&answer), answer.resting()), (true, 4));
    let lower = Order::new(limit(0, Side::Buy, 90, 14), TimeInForce::Gtc);
    let replace = Action::Place(Order { replaces: Some(answer.id), ..lower });
    let replace = net.submit(BUYER, replace, Options::default());
    assert_eq!(total(&mut net, SELLER), before + 1_000);
    let Some((_, Outcome::Answered(replaced))) = net.outcome(replace) else { panic!() };
    assert_eq!(replaced.resting(), 4);
}

#[test]
fn a_countersigned_fill_settles_though_its_home_loses_power_and_every_other_group() {
    let mut net = market();
    let before = total(&mut net, BUYER);
    intercept(&mut net, show_but_never_stream);
    assert!(is_countersigned(&act(&mut net, BUYER, buy(3, TimeInForce::Ioc)).0));
    // These leave the steps behind in a segment of the log that a checkpoint covers.
    (0..40).for_each(|_| _ = rest(&mut net, SELLER, Side::Buy, 1, 1));
    assert_eq!(open_fills(&net), 1);
    isolate_home(&mut net);
    cut_power_to_home(&mut net);
    net.run(6_000);
    assert_eq!(open_fills(&net), 0);
    net.tap = Box::new(|_, frame| vec![frame]);
    assert_eq!(total(&mut net, BUYER), before - 300);
}

#[test]
fn a_fill_that_nobody_countersigned_is_given_up_after_a_restart_and_without_one_member() {
    let mut net = market();
    net.silent.extend(Seat::ALL.map(|seat| PeerId::new(BASE, seat)));
    let (began, id) =
        (net.elapsed, net.submit(BUYER, buy(3, TimeInForce::Ioc), Options::default()));
    assert!(net.run_until(500, |net| open_fills(net) == 1));
    cut_power_to_home(&mut net);
    net.silent.insert(PeerId::new(HOME, Seat(2)));
    let Some((at, Outcome::Answered(answer))) = net.outcome(id) else { panic!("no answer") };
    assert_eq!(answer.refusal(), Some(Reason::FillAborted));
    assert!(at - began < 10_000);
}
