//! The manual's example as a whole program, which `check-library` compiles outside the workspace.

use harbourline_client::{Client, Config, Trader};
use harbourline_types::{Genesis, Order, Side, TimeInForce};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let genesis = Genesis::from_json(&std::fs::read_to_string("genesis.json")?)?;
    let trader = Trader::new(harbourline_link::keyfile::load("trader.key".as_ref())?);
    let limit = genesis.parse_limit("BTC/EUR", Side::Buy, "0.004", "60100")?;

    let client = Client::connect(genesis.into(), Config::default())?;
    let answer = client.place(&trader, Order::new(limit, TimeInForce::Ioc)).await?;
    println!("{}: {:?}", answer.facts.status(), answer.facts.trades);
    Ok(())
}
