//! The Rust column of docs/calls.md. It takes one call a line from the programs in
//! `clients/*/bench`, and prints the milliseconds that each took.

use harbourline_client::{Client, Config, Options, Trader};
use harbourline_types::{Action, Genesis, GroupId, MarketId, Order, Side, TimeInForce};
use std::{error::Error, time::Instant};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

async fn call(client: &Client, trader: &Trader, groups: &[GroupId], line: &str) -> Outcome {
    let (account, base) = (trader.account(), groups[0]);
    match line.split(' ').collect::<Vec<_>>()[..] {
        ["act", group, action] => {
            let options = Options { group: Some(GroupId(group.parse()?)), ..Options::default() };
            client.act(trader, serde_json::from_str(action)?, options).await?;
        }
        ["balances"] => {
            client.balances(groups, account).await.into_iter().try_for_each(|r| r.1.map(drop))?
        }
        ["orders"] => {
            client.open_orders(groups, account).await.into_iter().try_for_each(|r| r.1.map(drop))?
        }
        ["book", depth] => drop(client.book(MarketId(0), depth.parse()?).await?),
        ["fate", id] => drop(client.fate(id.parse()?).await?),
        ["history"] => {
            let mut page = client.history(base, account, None, 1000).await?;
            while page.next.is_some() {
                page = client.history(base, account, page.next, 1000).await?;
            }
        }
        _ => return Err(format!("no such call: {line}").into()),
    }
    Ok(())
}

/// Places `order` again and again for `ms`, and gives each wait. A post-only one replaces the last.
async fn repeat(client: Client, trader: Trader, mut order: Order, ms: u128) -> Vec<f64> {
    let (began, mut waits) = (Instant::now(), Vec::new());
    while began.elapsed().as_millis() < ms {
        let asked = Instant::now();
        let answer = client.place(&trader, order.clone()).await.expect("the order is placed");
        waits.push(asked.elapsed().as_secs_f64() * 1e3);
        match order.tif {
            TimeInForce::PostOnly => order.replaces = Some(answer.id),
            _ => assert!(!answer.fills.is_empty(), "the order fills"),
        }
    }
    waits
}

/// An encoded order, or an ioc to buy.
fn order_of(client: &Client, words: &[&str]) -> Outcome<Order> {
    if let [market, size, price] = words {
        let limit = client.genesis().parse_limit(market, Side::Buy, size, price)?;
        return Ok(Order::new(limit, TimeInForce::Ioc));
    }
    let Action::Place(order) = serde_json::from_str(&words.concat())? else {
        return Err("only an order can be repeated".into());
    };
    Ok(order)
}

async fn waits(
    client: &Client,
    trader: &Trader,
    groups: &[GroupId],
    line: &str,
) -> Outcome<Vec<f64>> {
    let started = Instant::now();
    if let ["repeat", at_once, ms, ref what @ ..] = line.split(' ').collect::<Vec<_>>()[..] {
        let order = order_of(client, what)?;
        let (at_once, ms): (u32, _) = (at_once.parse()?, ms.parse()?);
        let lanes = (0..at_once).map(|_| repeat(client.clone(), trader.clone(), order.clone(), ms));
        return Ok(tokio::task::JoinSet::from_iter(lanes).join_all().await.concat());
    }
    call(client, trader, groups, line).await?;
    Ok(vec![started.elapsed().as_secs_f64() * 1e3])
}

fn main() -> Outcome {
    let [_, genesis, key] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: calls GENESIS KEY".into());
    };
    let genesis = Genesis::from_json(&std::fs::read_to_string(genesis)?)?;
    let groups: Vec<_> = genesis.groups().collect();
    let trader = Trader::new(harbourline_link::keyfile::load(key.as_ref())?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let client = Client::connect(genesis.into(), Config::default())?;
        // Input is read on another thread, so that the client keeps its sessions alive meanwhile.
        let read = || std::io::stdin().lines().next();
        while let Some(line) = tokio::task::spawn_blocking(read).await? {
            println!("{:?}", waits(&client, &trader, &groups, &line?).await?);
        }
        Ok(())
    })
}
