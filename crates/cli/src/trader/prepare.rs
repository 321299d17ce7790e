//! Builds the bytes to sign for the HTTP API, so that no broker has to be trusted with that.

use super::{options::Online, report::Report};
use anyhow::{Context, Result};
use clap::Args;
use harbourline_api::Draft;
use harbourline_types::{Millis, Stamp};
use std::path::PathBuf;

#[derive(Args)]
pub struct Prepare {
    /// A JSON file with the body of /v1/prepare
    file: PathBuf,
    /// The time of signing, in milliseconds since 1970; no peer is then asked [default: the group's certified time]
    #[arg(long, value_name = "MS")]
    time: Option<Millis>,
    #[command(flatten)]
    online: Online,
}

impl Prepare {
    pub async fn run(self) -> Result<()> {
        let read = || -> Result<Draft> {
            let text = std::fs::read_to_string(&self.file)?;
            Ok(serde_json::from_str(text.trim_start_matches('\u{feff}'))?)
        };
        let draft = read().with_context(|| format!("cannot read {}", self.file.display()))?;
        let genesis = self.online.offline.genesis()?;
        let stamp = match self.time {
            Some(time) => Stamp { time, session: rand::random(), sequence: 0 },
            None => self.online.connect()?.0.stamp(draft.group(&genesis)?).await?,
        };
        let prepared = draft.prepare(&genesis, stamp)?;
        self.online.print(Report::new(prepared.to_string(), prepared))
    }
}
