//! `harbourline export`: every balance of an asset at one time (A11).

use super::files::{NewFile, conclude};
use super::options::{Online, time};
use super::report::Report;
use anyhow::{Context, Result, ensure};
use clap::Args;
use harbourline_client::{CheckedFile, Export, time_text};
use harbourline_types::{Account, Genesis, GroupId, Millis, OPENING_FILE, OpeningFile};
use std::path::{Path, PathBuf};

#[derive(Args)]
pub struct ExportBalances {
    /// The new CSV file
    file: PathBuf,
    /// Such as EUR
    #[arg(long, value_name = "SYMBOL")]
    asset: String,
    /// Such as 2027-01-31T17:00. It is in UTC unless it has an offset [default: now, or before
    /// any fill that is in doubt]
    #[arg(long, value_name = "TIME", value_parser = time)]
    at: Option<Millis>,
    /// Where to find accounts that have long been idle: opening balances, an earlier export, or any
    /// list [default: opening.bin beside the genesis file]
    #[arg(long, value_name = "FILE")]
    accounts: Vec<PathBuf>,
    #[command(flatten)]
    online: Online,
}

impl ExportBalances {
    pub async fn run(self) -> Result<()> {
        let ((client, genesis), file) =
            (self.online.connect().await?, NewFile::create(&self.file)?);
        let (asset, mut likely) = (client.find_asset(&self.asset).await?, Vec::new());
        for path in &self.accounts {
            likely.extend(accounts_in(path, &genesis, asset)?);
        }
        if self.accounts.is_empty() {
            let opening = self.online.offline.beside_genesis(OPENING_FILE);
            likely = accounts_in(&opening, &genesis, asset).unwrap_or_default();
        }
        let time = match self.at {
            Some(time) => time,
            None => client.watermark(asset).await?.value.before.saturating_sub(1),
        };
        let export = client.export((asset, time), likely.into_iter().collect()).await?;
        ensure!(
            export.is_whole(&genesis),
            "some of the supply is in accounts that no kept commit names; give --accounts with the \
             opening balances or an earlier export"
        );
        conclude(CheckedFile::export(export), Some(file), (&self.online, &client)).await
    }
}

fn accounts_in(path: &Path, genesis: &Genesis, asset: GroupId) -> Result<Vec<Account>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    if let Ok(opening) = OpeningFile::read(&bytes, genesis) {
        let grants = opening.balances(asset).into_iter().flat_map(|it| it.grants(asset));
        return Ok(grants.map(|(account, _)| *account).collect());
    }
    let words = bytes.split(|byte| !byte.is_ascii_hexdigit()).filter(|word| word.len() == 64);
    Ok(words.filter_map(|word| str::from_utf8(word).ok()?.parse().ok()).collect())
}

pub fn report(genesis: &Genesis, export: &Export) -> Report {
    let asset = &genesis[export.asset];
    let [commit, accounts] = [export.height, export.balances.len() as u64].map(|it| it.to_string());
    let total = asset.scale().format(asset.supply);
    let row = [asset.symbol.clone(), time_text(export.time), commit, accounts, total];
    let table = Report::table(["asset", "as_of", "commit", "accounts", "total"], [row].into_iter());
    let gaps = super::show::not_shown(Vec::new());
    super::show::verified(genesis).with("balances", table).with("not_shown", gaps)
}
