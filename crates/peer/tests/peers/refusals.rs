//! How many members it takes to turn a request away.

use crate::*;
use harbourline_client::Event;
use harbourline_fuzz::Wire;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::{Input, Reason, codec, fixture::trader_key};
use std::{cell::RefCell, rc::Rc};

/// Has `members` refuse trader 0's `action`, three times over, while they serve trader 1. Gives
/// whether its broker got it answered.
fn gets_past(members: &'static [PeerId], reason: Reason, action: Action) -> bool {
    let mut net = network();
    let refusals = Rc::new(RefCell::new(Vec::new()));
    let made = refusals.clone();
    net.tap = Box::new(move |wire, frame| {
        let Wire::Peers { from, to } = wire else { return vec![frame] };
        let mut kept = Vec::new();
        for message in decode_frame(&frame).unwrap() {
            match &message {
                PeerMessage::Input(Input::Request { request, .. })
                    if members.contains(&to) && request.request.owner == trader_key(0).public() =>
                {
                    let ids = request.request.identified().map(|(id, _)| id).collect();
                    let refusal = codec::encode(&PeerMessage::Rejected { ids, reason }).repeat(3);
                    made.borrow_mut().push((Wire::Peers { from: to, to: from }, refusal));
                }
                _ => kept = codec::encode_onto(&message, kept),
            }
        }
        vec![kept.into()]
    });
    rest(&mut net, 1, Side::Sell, 10, 1);
    let id = net.submit(0, action, Options::in_group(BASE));
    for _ in 0..200 {
        net.run(1);
        refusals.take().into_iter().for_each(|(wire, frame)| net.inject(wire, frame.into()));
    }
    let is_answer = |(_, event): &_| matches!(event, Event::Outcome { id: of, .. } if *of == id);
    net.events.iter().any(is_answer) && net.client.resent() == 0
}

#[test]
fn one_members_refusal_is_not_final_and_a_cancel_tries_every_route() {
    let sell = || order(limit(0, Side::Sell, 10, 1), TimeInForce::PostOnly);
    let renew = || Action::CancelAllAfter { after_ms: Some(5_000) };
    for reason in [Reason::Overloaded, Reason::RateLimited, Reason::DiskFull] {
        assert!(gets_past(&[MEMBER], reason, sell()), "{reason}");
    }
    let pairs: [&[_]; 2] = [&[MEMBER, PeerId(0)], &[MEMBER, PeerId(1)]];
    assert!(pairs.iter().all(|pair| gets_past(pair, Reason::Overloaded, renew())));
    assert!(
        pairs.iter().any(|pair| !gets_past(pair, Reason::Overloaded, sell())),
        "two are believed"
    );
}
