//! Gathers an account's history for its statement.

use super::{Client, Error};
use crate::AccountCommit;
use crate::statement::{AssetStatement, Statement};
use harbourline_types::{Account, GroupId, Millis};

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
