//! Buys by one ioc order, in a market of any age. `scripts/check-library` compiles it outside the workspace.

use harbourline_client::{Client, Config, Trader};
use harbourline_types::{Genesis, Order, Side, TimeInForce};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, genesis, key, market, size, price] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: buy GENESIS KEY MARKET SIZE PRICE".into());
    };
    let genesis = Genesis::from_json(&std::fs::read_to_string(genesis)?)?;
    let trader = Trader::new(harbourline_link::keyfile::load(key.as_ref())?);

    let client = Client::connect(genesis.into(), Config::default())?;
    client.find_market(market).await?;
    let limit = client.genesis().parse_limit(market, Side::Buy, size, price)?;
    let answer = client.place(&trader, Order::new(limit, TimeInForce::Ioc)).await?;
    println!("{}: {:?}", answer.facts.status(), answer.facts.trades);
    Ok(())
}
