//! Builds the bytes to sign for the HTTP API, so that no broker has to be trusted with that.

use super::{options::Online, report::Report};
use anyhow::{Context, Result, bail};
use clap::Args;
use harbourline_api::Draft;
use harbourline_types::{Citation, Genesis, Millis, Request};
use std::path::PathBuf;

#[derive(Args)]
pub struct Prepare {
    /// A JSON file with the body of /v1/prepare
    file: PathBuf,
    /// The time of signing, in milliseconds since 1970; no peer is then asked [default: the group's certified time]
    #[arg(long, value_name = "MS")]
    time: Option<Millis>,
    /// With --time: the `cite` of a read of each asset that pays, under four minutes old and read since its last cancel-all. For a grant or the switch it may be older
    #[arg(long, value_name = "ASSET=CITE", requires = "time", value_parser = asset_and_citation)]
    seen: Vec<(String, Citation)>,
    #[command(flatten)]
    online: Online,
}

fn asset_and_citation(text: &str) -> Result<(String, Citation)> {
    let (asset, cited) = text.split_once('=').context("expected ASSET=CITE")?;
    Ok((asset.to_owned(), cited.parse()?))
}

/// Fails now if the ledger may refuse `request` for citing nothing (O8).
fn check_citations(genesis: &Genesis, request: &Request) -> Result<()> {
    let uncited = request.payers(genesis).find(|payer| request.seen.get(*payer).is_none());
    if let Some(group) = uncited.filter(|_| request.needs_heights()) {
        let asset = &genesis[group].symbol;
        bail!(
            "these actions must cite a recent commit of {asset}: add --seen {asset}=CITE, with the \
             `cite` of any read of that asset, such as /v1/balances"
        );
    }
    Ok(())
}

impl Prepare {
    pub async fn run(self) -> Result<()> {
        let read = || -> Result<Draft> {
            let text = std::fs::read_to_string(&self.file)?;
            Ok(serde_json::from_str(text.trim_start_matches('\u{feff}'))?)
        };
        let draft = read().with_context(|| format!("cannot read {}", self.file.display()))?;
        let mut genesis = self.online.offline.genesis()?;
        let request = match self.time {
            Some(time) => {
                let cite = |(asset, cited): &(String, Citation)| {
                    Ok((genesis.find_asset(asset)?.0, *cited))
                };
                let seen = self.seen.iter().map(cite).collect::<Result<_>>()?;
                let request = Request { seen, ..draft.build(&genesis, (time, time))? };
                check_citations(&genesis, &request)?;
                request
            }
            None => {
                let client;
                (client, genesis) = self.online.connect().await?;
                for name in draft.markets() {
                    client.find_market(name).await?;
                }
                let group = draft.group(&genesis)?;
                let times = (client.time(group).await?, client.time_at_most(group).await?);
                let request = draft.build(&genesis, times)?;
                Request { seen: client.seen(&request).await?, ..request }
            }
        };
        let prepared = Draft::to_sign(&genesis, &request);
        self.online.print(Report::new(prepared.to_string(), prepared))
    }
}
