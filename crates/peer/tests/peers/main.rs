//! Whole peers and a real client, in simulated time, beside liars and strangers.

mod books;
mod disks;
mod floods;
mod history;
mod leases;
mod locks;
mod losses;
mod matchers;
mod omissions;
mod panel;
mod privacy;
mod refusals;
mod relayed_seals;
mod restarts;
mod shares;
mod stale;
mod stalls;
mod strangers;
mod vouching;

use harbourline_client::{Answer, Options, Outcome, Reply};
use harbourline_fuzz::{Net, limit, order};
use harbourline_peer::Tuning;
use harbourline_types::{
    Action, ActionId, GroupId, Lots, Millis, PeerId, Query, Read, Reading, Side, Tag, Ticks,
    TimeInForce,
};

/// Sells in market 0 rest in this group, and buys in the next.
const BASE: GroupId = GroupId(0);
/// A broker of group 2. Its route to [`BASE`] is through its gateway to the member.
const BROKER: PeerId = PeerId(8);
const GATEWAY: PeerId = PeerId(10);
const MEMBER: PeerId = PeerId(2);

fn network() -> Net {
    Net::new(3, &[BROKER], &Tuning::default())
}

/// Sends an action, and gives its answer and how long that took.
fn act(net: &mut Net, trader: u64, action: Action) -> (Answer, Millis) {
    let (sent, id) = (net.elapsed, net.submit(trader, action, Options::in_group(BASE)));
    match net.outcome(id) {
        Some((at, Outcome::Answered(answer))) => (*answer, at - sent),
        other => panic!("no answer: {other:?}"),
    }
}

fn rest(net: &mut Net, trader: u64, side: Side, price: Ticks, lots: Lots) -> ActionId {
    let (answer, _) = act(net, trader, order(limit(0, side, price, lots), TimeInForce::Gtc));
    assert_eq!(answer.resting(), lots);
    answer.id
}

fn read(net: &mut Net, group: GroupId, query: Query) -> Reading {
    let ticket = net.client.read(net.now(), group, query, Options::default()).unwrap();
    match net.reply(ticket) {
        Some(Ok(Reply::Reading(reading, _))) => reading,
        other => panic!("no reading: {other:?}"),
    }
}

/// Delays frames between peers by what `lag` gives for their sender and receiver, in milliseconds. The
/// network must then be run by what this returns, a millisecond at a call.
fn slow_links(
    net: &mut Net,
    lag: impl Fn(PeerId, PeerId) -> Millis + 'static,
) -> Box<dyn FnMut(&mut Net)> {
    let (held, link) = std::sync::mpsc::channel();
    net.tap = Box::new(move |wire, frame| match wire {
        harbourline_fuzz::Wire::Peers { from, to } if lag(from, to) > 0 => {
            held.send((lag(from, to), from, to, frame)).unwrap();
            Vec::new()
        }
        _ => vec![frame],
    });
    let mut under_way = Vec::new();
    Box::new(move |net| {
        net.run(1);
        let now = net.elapsed;
        under_way.extend(link.try_iter().map(|(lag, from, to, it)| (now + lag, from, to, it)));
        for (_, from, to, frame) in under_way.extract_if(.., |it| it.0 <= now) {
            net.tell(to, harbourline_types::io::Event::Frame { from, frame });
        }
    })
}

/// An id of [`BASE`] that nobody else uses.
fn made_up_id(number: u64) -> ActionId {
    ActionId { admit_by: number, group: BASE, tag: Tag([9; 16]) }
}

fn free_read(number: u64, query: Query) -> Read {
    Read { id: made_up_id(number), query }
}

fn counter(net: &Net, peer: PeerId, name: &str) -> u64 {
    net.peers[peer.index()].status().counters[name]
}
