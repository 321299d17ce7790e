//! A short run of a network of three groups with every kind of action, read and fetch.

use crate::Net;
use harbourline_client::Options;
use harbourline_types::{
    Action, Fee, Feed, Fetch, GroupId, Limit, Lots, MarketId, Order, Query, Rights, Select, Side,
    SweepLeg, Ticks, TimeInForce, Topic, fixture::trader_key,
};

pub fn limit(market: u64, side: Side, price: Ticks, lots: Lots) -> Limit {
    Limit { market: MarketId(market), side, price, lots }
}

pub fn order(limit: Limit, tif: TimeInForce) -> Action {
    Action::Place(Order::new(limit, tif))
}

/// Sends it all, and waits for nothing.
pub fn story(net: &mut Net) {
    use {Side::*, TimeInForce::*};
    let (group, market, plain) = (GroupId(0), MarketId(0), Options::in_group(GroupId(0)));
    let [account, key] = [0, 3].map(|trader| trader_key(trader).public());
    for feed in [Feed::Market(market), Feed::Account(account)] {
        net.client.subscribe(Topic { group, feed });
    }
    let [offer, other] = [0, 1].map(|m| net.submit(0, order(limit(m, Sell, 10, 50), Gtc), plain));
    let bid = net.submit(2, order(limit(2, Buy, 9, 50), PostOnly), plain);
    net.run(60);
    let (fee, expires_at) = (Some(Fee { to: key, ppm: 100 }), Some(net.now().wall + 300));
    let leg = |limit, offers| SweepLeg { limit, offers };
    let legs = vec![leg(limit(0, Buy, 10, 1), vec![offer]), leg(limit(2, Sell, 9, 1), vec![])];
    let replacement = Order::new(limit(1, Sell, 11, 5), Gtc);
    let actions = [
        (1, Action::Place(Order { fee, ..Order::new(limit(0, Buy, 10, 2), Ioc) })),
        (1, order(limit(1, Buy, 10, 2), Gtc)),
        (1, Action::Take { limit: limit(0, Buy, 10, 1), offer, fee }),
        (1, Action::Sweep { legs, fee }),
        (0, Action::Place(Order { expires_at, replaces: Some(other), ..replacement })),
        (2, Action::Reduce { order: bid, market: MarketId(2), lots: 40 }),
        (2, Action::Cancel { order: bid }),
        (0, Action::Transfer { to: key, amount: 5 }),
        (0, Action::GrantKey { key }),
        (0, Action::grant(key, Rights { fee, daily_limit: 5, expires_at, ..Rights::default() })),
        (0, Action::RevokeKey { key }),
        (2, Action::CancelAllAfter { after_ms: Some(200) }),
        (2, Action::CancelSessionAt { at: net.now().wall + 300 }),
        (3, Action::CancelAll { market: Some(market) }),
    ];
    for (trader, action) in actions {
        net.submit(trader, action, plain);
        net.run(10);
    }
    let queries = [
        Query::Health,
        Query::Grants(account),
        Query::Fate(offer),
        Query::Balances(vec![account]),
        Query::OpenOrders { owner: account, after: None, limit: 9 },
        Query::Book { market, after: None, levels: 9 },
    ];
    let selects = [
        Select::Records(vec![0]),
        Select::Commits(3),
        Select::Account { account, commits: 9 },
        Select::Deltas { market: harbourline_types::MarketId(0), newest: 1, commits: 9 },
    ];
    let now = net.now();
    let reads = queries.map(|query| net.client.read(now, group, query, plain));
    let fetches =
        selects.map(|select| net.client.fetch(now, Fetch { group, height: 1, select }, plain));
    let hint = net.client.match_offers(now, market, (bid, offer), plain);
    assert!(reads.iter().chain(&fetches).chain([&hint]).all(Result::is_ok));
    net.run(200);
}
