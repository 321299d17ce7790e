//! A trader's statement: CSV that carries its own certificates.
//!
//! Every cell follows from the certificates in the last column. To verify a statement is to check
//! those, make the rows again and compare. Each asset's rows run without a gap up to a certified
//! closing balance, so none can be left out.

mod cells;
mod rows;
mod verify;

pub use verify::{StatementError, verify};

use crate::{AccountCommit, Certified, Client, Error};
use harbourline_types::{Account, Balance, Genesis, GroupId, Millis};
use std::io::Write;

/// One asset's part of a statement.
#[derive(Clone, Debug)]
pub struct AssetStatement {
    pub asset: GroupId,
    /// Oldest first and with no gap, up to the closing balance.
    pub commits: Vec<AccountCommit>,
    pub closing: Certified<Balance>,
}

impl AssetStatement {
    /// How many of the account's changes came before the first one here.
    pub fn omitted(&self) -> u64 {
        self.closing.value.sequence.saturating_sub(self.commits.len() as u64)
    }
}

/// An account's verified history.
#[derive(Clone, Debug)]
pub struct Statement {
    pub account: Account,
    pub assets: Vec<AssetStatement>,
}

impl Statement {
    pub fn write_csv(&self, genesis: &Genesis, out: impl Write) -> std::io::Result<()> {
        let mut writer = csv::Writer::from_writer(out);
        writer.write_record(rows::COLUMNS)?;
        for row in rows::of(genesis, self) {
            writer.write_record(row.cells())?;
        }
        writer.flush()
    }
}

/// Whether `file` starts with the header row of [`Statement::write_csv`].
pub fn starts_as_written(file: &[u8]) -> bool {
    file.starts_with(rows::COLUMNS.join(",").as_bytes())
}

impl Client {
    /// An account's history in `assets`, from the group time `since` up to the present.
    pub async fn statement(
        &self,
        account: Account,
        assets: &[GroupId],
        since: Millis,
    ) -> Result<Statement, Error> {
        let part = |client: Client, asset| async move {
            let closing = client.balance(asset, account).await?;
            let (mut commits, mut next) = (Vec::new(), Some(closing.value.height));
            while let Some(height) = next {
                let page = client.history(asset, account, Some(height), u32::MAX).await?;
                let is_wanted = |commit: &AccountCommit| commit.proven.header().time >= since;
                next = page.next.filter(|_| page.commits.iter().all(is_wanted));
                commits.extend(page.commits.into_iter().take_while(is_wanted));
            }
            commits.reverse();
            Ok(AssetStatement { asset, commits, closing })
        };
        let parts = self.in_each(assets, part).await.into_iter().map(|(_, part)| part);
        Ok(Statement { account, assets: parts.collect::<Result<_, Error>>()? })
    }
}
