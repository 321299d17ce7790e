//! Times the commits while a million offers of one account, at one price, leave the book.
//!
//!     cargo run --release -p harbourline-market --example storms

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/ledger/harness/mod.rs"]
mod harness;

use harbourline_types::*;
use harness::{Conditions, Net};
use std::sync::Arc;

const OFFERS: u64 = 1_000_000;
const GROUP: GroupId = GroupId(0);

/// Sends one full request a millisecond, and returns the actions' ids.
fn send(net: &mut Net, actions: Vec<Action>) -> Vec<ActionId> {
    let mut ids = Vec::new();
    for batch in actions.chunks(limits::MAX_ACTIONS) {
        // A cancel-all spares the orders whose numbers are not below its own (O8).
        let first = net.now * limits::MAX_ACTIONS as u64;
        let (owner, actions) = (net.opening.accounts[0], (first..).zip(batch.to_vec()).collect());
        let request = fixture::stamped(Request::new(owner, GROUP, net.now + 10_000, actions));
        ids.extend(request.identified().map(|(id, _)| id));
        let request = Arc::new(SignedRequest::new(request, Signature([0; 64])));
        net.send(GROUP, Input::Request { request, broker: PeerId(0) });
        net.run_for(1);
    }
    ids
}

fn storm(name: &str, ttl: Option<Millis>, actions: impl FnOnce(Vec<ActionId>) -> Vec<Action>) {
    let conditions = Conditions { history: false, ..Conditions::CALM };
    let mut net = Net::new(fixture::small_network(2, 1, OFFERS * 10), conditions, 1);
    let limit = Limit { market: MarketId(0), side: Side::Sell, price: 100, lots: 1 };
    let order =
        Order { expires_at: ttl.map(|ttl| net.now + ttl), ..Order::new(limit, TimeInForce::Gtc) };
    let offers = send(&mut net, vec![Action::Place(order); OFFERS as usize]);
    net.run_for(1_000);
    assert_eq!(net.groups[0].exchange.counts().open_orders, OFFERS);
    net.groups[0].applied.clear();
    send(&mut net, actions(offers));
    let is_listed = |net: &Net| net.groups[0].exchange.levels(limit.market) > 0;
    while is_listed(&net) {
        net.run_for(1);
    }
    let withdrawn: std::time::Duration = net.groups[0].applied.iter().sum();
    net.run_for(5_000);
    assert_eq!(net.groups[0].exchange.counts().open_orders, 0);
    let commits = &net.groups[0].applied;
    let (each, most) =
        (commits.iter().sum::<std::time::Duration>() / OFFERS as u32, commits.iter().max());
    println!(
        "{name}: {each:.2?} an offer, {} commits of at most {:.2?}; out of the book after {withdrawn:.0?}",
        commits.len(),
        most.unwrap()
    );
}

fn main() {
    storm("expiry", Some(6_000), |_| Vec::new());
    storm("cancel-all", None, |_| vec![Action::CancelAll { market: None }]);
    storm("cancels in random order", None, |mut offers| {
        offers.sort_by_key(|offer| offer.tag);
        offers.into_iter().map(|order| Action::Cancel { order }).collect()
    });
}
