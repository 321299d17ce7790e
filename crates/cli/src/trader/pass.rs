//! `harbourline pass`.

use super::options::{Online, duration};
use super::report::Report;
use anyhow::{Result, ensure};
use clap::Args;
use harbourline_client::{Error, time_text};
use harbourline_types::{GroupId, LONGEST_PASS_MS, Millis, SEATLESS, Tag};
use serde_json::json;
use std::time::{Duration, SystemTime};

#[derive(Args)]
pub struct Pass {
    /// The broker whose HTTP API you call: its seat, such as BTC/0, or `seatless`, or `broker` from its /v1/network
    #[arg(value_name = "BROKER")]
    at: String,
    /// How long it lasts, up to 23h. `key revoke` of the key that signs it, even your own, ends it sooner
    #[arg(long = "for", value_name = "DURATION", value_parser = duration, default_value = "1h")]
    lasts: Duration,
    #[command(flatten)]
    online: Online,
}

/// Leaves room for a clock that is ahead of the custodians'.
const LONGEST: Duration = Duration::from_millis(LONGEST_PASS_MS - 3_600_000);
const TIME_WITHIN: Duration = Duration::from_secs(5);
/// A group that takes longer is not cited, which matters only for a day after a withdrawal.
const HEIGHTS_WITHIN: Duration = Duration::from_secs(2);

impl Pass {
    pub async fn run(self) -> Result<()> {
        ensure!(self.lasts <= LONGEST, "a pass lasts 23h at most");
        let (genesis, trader) = (self.online.offline.genesis()?, self.online.signer.trader()?);
        let numbered = genesis.peers().chain([SEATLESS]).find(|peer| peer.to_string() == self.at);
        let numbered = numbered.or((self.at == "seatless").then_some(SEATLESS));
        let broker =
            numbered.map_or_else(|| harbourline_node::parse_seat(&genesis, &self.at), Ok)?;
        let client = self.online.connect().await?.0.with_timeout(TIME_WITHIN);
        let group = if broker == SEATLESS { GroupId(0) } else { broker.group() };
        let (time, secret) = (client.time(group).await, Tag(rand::random()));
        let now = time.as_ref().copied().or_else(own_time)?;
        let to @ (_, until) = (broker, now + self.lasts.as_millis() as Millis);
        let pass = match time {
            Ok(_) => client.with_timeout(HEIGHTS_WITHIN).pass(&trader, to, secret).await,
            Err(_) => trader.pass(genesis.id(), to, secret),
        };
        let pass = pass.to_string();
        self.online.print(Report::new(&pass, json!({ "pass": pass, "until": time_text(until) })))
    }
}

/// A key that is kept off the network has only its own machine's time.
fn own_time(why: &Error) -> Result<Millis> {
    eprintln!("warning: this pass goes by this machine's clock: {why}");
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as Millis)
}
