//! `harbourline pass`.

use super::options::{Online, duration};
use super::report::Report;
use anyhow::{Result, ensure};
use clap::Args;
use harbourline_client::time_text;
use harbourline_types::{GroupId, LONGEST_PASS_MS, Millis, Tag};
use serde_json::json;
use std::time::{Duration, SystemTime};

#[derive(Args)]
pub struct Pass {
    /// The broker whose HTTP API you call: its seat, such as BTC/0, or `broker` from its /v1/network
    #[arg(value_name = "BROKER")]
    at: String,
    /// How long it lasts, up to 23h. It cannot be withdrawn, except by revoking a granted key
    #[arg(long = "for", value_name = "DURATION", value_parser = duration, default_value = "1h")]
    lasts: Duration,
    #[command(flatten)]
    online: Online,
}

/// Leaves room for a clock that is ahead of the custodians'.
const LONGEST: Duration = Duration::from_millis(LONGEST_PASS_MS - 3_600_000);
const TIME_WITHIN: Duration = Duration::from_secs(5);

impl Pass {
    pub async fn run(self) -> Result<()> {
        ensure!(self.lasts <= LONGEST, "a pass lasts 23h at most");
        let (genesis, trader) = (self.online.offline.genesis()?, self.online.signer.trader()?);
        let numbered = genesis.peers().find(|peer| peer.to_string() == self.at);
        let broker =
            numbered.map_or_else(|| harbourline_node::parse_seat(&genesis, &self.at), Ok)?;
        let until = self.now(broker.group()).await? + self.lasts.as_millis() as Millis;
        let pass = trader.pass(genesis.id(), (broker, until), Tag(rand::random())).to_string();
        self.online.print(Report::new(&pass, json!({ "pass": pass, "until": time_text(until) })))
    }

    /// The network's time. A key that is kept off the network has only its own machine's.
    async fn now(&self, group: GroupId) -> Result<Millis> {
        let client = self.online.connect()?.0.with_timeout(TIME_WITHIN);
        client.time(group).await.or_else(|why| {
            eprintln!("warning: this pass goes by this machine's clock: {why}");
            Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as Millis)
        })
    }
}
