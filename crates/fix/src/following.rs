//! The tasks that read an account's history for a session, from any distance behind.

use crate::calls::{Balance, Line, RETRY_GAP};
use crate::catch_up::{CatchUp, Link};
use crate::desk::Event;
use crate::message::wall_clock;
use crate::trading::News;
use anyhow::anyhow;
use harbourline_client::{ACCOUNT_PAGE, AccountCommit, Error, Unserved};
use harbourline_console::remark;
use harbourline_types::{GroupId, Height, Millis, Record, Trade};
use tokio::time::sleep;

/// That many tries in a row that end at history which cannot be had mean that it is pruned.
const MOST_DENIALS: u32 = 20;

impl Line {
    /// Passes on each of the account's changes once and in order, or else ends the session.
    pub async fn follow(self, asset: GroupId, after: u64) {
        let (mut denials, mut is_barred) = (0, false);
        let mut behind = CatchUp::after(after);
        while denials < MOST_DENIALS {
            let before = behind.after;
            let watching = async {
                self.catch_up(asset, &mut behind).await?;
                let mut watch =
                    self.client.watch_account(asset, self.account, Some(behind.after)).await?;
                loop {
                    let commit = watch.next().await?;
                    behind.after = commit.change.sequence;
                    self.pass_on(asset, commit).await;
                }
            };
            let Err::<std::convert::Infallible, Error>(error) = watching.await;
            if behind.after > before {
                (denials, is_barred) = (0, false);
            }
            if error.is_private() && !std::mem::replace(&mut is_barred, true) {
                remark!("Reports wait: {}", self.denial(asset));
            }
            denials += u32::from(is_pruned(&error) || matches!(error, Error::PastTheEnd { .. }));
            sleep(RETRY_GAP).await;
        }
        let (symbol, after) = (self.symbol(asset), behind.after);
        let error = anyhow!(
            "the account's {symbol} history after change {after} cannot be had, so fills would be lost"
        );
        _ = self.events.send(Event::Failed(error)).await;
    }

    /// A trade for an asset that is not yet known could not be reported.
    async fn pass_on(&self, asset: GroupId, commit: AccountCommit) {
        let is_strange = |it: &Trade| self.client.genesis().market(it.market).is_none();
        let names_news = |(_, record): &(_, Record)| matches!(record, Record::Filled(it) if it.terms.trades.iter().any(is_strange));
        while commit.records().any(names_news) {
            _ = self.client.learn_assets().await;
            sleep(RETRY_GAP).await;
        }
        self.tell(News::Commit(asset, commit)).await;
    }

    /// Passes on all changes up to the present. After an error it goes on from where it was.
    async fn catch_up(
        &self,
        asset: GroupId,
        behind: &mut CatchUp<AccountCommit>,
    ) -> Result<(), Error> {
        let head = self.client.balance(asset, self.account).await?.value;
        behind.aim_at((head.height, head.sequence));
        while let Some((height, most)) = behind.wanted() {
            for commit in behind.take(self.page(asset, height, most).await?) {
                self.pass_on(asset, commit).await;
            }
        }
        Ok(())
    }

    /// It is never empty.
    async fn page(
        &self,
        asset: GroupId,
        from: Height,
        most: u64,
    ) -> Result<Vec<AccountCommit>, Error> {
        let most = most.min(ACCOUNT_PAGE.into()) as u32;
        let page = self.client.history(asset, self.account, Some(from), most).await?.commits;
        Some(page).filter(|page| !page.is_empty()).ok_or(Error::Nonsense)
    }

    /// Finds where a drop copy starts that first ran at `since`, as soon as the asset can be read.
    pub async fn begin_copy(self, asset: GroupId, since: Millis) {
        let (mut was_denied, mut was_away) = (false, false);
        loop {
            match self.last_change_before(asset, since).await {
                Ok(after) => {
                    return self
                        .tell(News::Balance(asset, Balance::Known { after, free: 0 }))
                        .await;
                }
                Err(error) if error.is_private() && !std::mem::replace(&mut was_denied, true) => {
                    remark!("A drop copy waits: {}", self.denial(asset));
                }
                Err(Error::Unserved(why @ Unserved::Away))
                    if !std::mem::replace(&mut was_away, true) =>
                {
                    remark!("A drop copy of {} waits: {why}", self.symbol(asset));
                }
                Err(_) => {}
            }
            sleep(RETRY_GAP).await;
        }
    }

    /// The number of the account's last change before `since` by this machine's clock, or of the last
    /// that is no longer kept.
    async fn last_change_before(&self, asset: GroupId, since: Millis) -> Result<u64, Error> {
        let head = self.client.balance(asset, self.account).await?;
        // The read was made a moment ago, so this errs early.
        let ago = wall_clock().saturating_sub(since);
        let since = head.proof.header().time.saturating_sub(ago);
        let (mut height, mut sequence) = (head.value.height, head.value.sequence);
        while sequence > 0 {
            let page = match self.page(asset, height, sequence).await {
                Err(error) if is_pruned(&error) => {
                    let symbol = self.symbol(asset);
                    remark!(
                        "A drop copy of {symbol} starts after change {sequence}, which is no longer kept"
                    );
                    break;
                }
                Err(Error::Unserved(Unserved::Away))
                    if self.client.is_before(asset, height, since).await? =>
                {
                    break;
                }
                page => page?,
            };
            if let Some(earlier) = page.iter().find(|it| it.proven.header().time < since) {
                return Ok(earlier.change.sequence);
            }
            (height, sequence) = page.last().ok_or(Error::Nonsense)?.before();
        }
        Ok(sequence)
    }
}

pub fn is_pruned(error: &Error) -> bool {
    matches!(error, Error::Unserved(Unserved::NoSuchHistory))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mock::{LIMIT, Manner, Served};
    use harbourline_client::Trader;
    use harbourline_types::{Order, TimeInForce, fixture};

    #[tokio::test]
    async fn a_drop_copy_waits_for_history_that_is_away_only_if_that_may_be_from_its_time() {
        let served = Served::start(Manner::Honest).await;
        let (client, trader) = (served.client.clone(), Trader::new(fixture::trader_key(0)));
        let (asset, account) = (GroupId(1), trader.account());
        let old = client.place(&trader, Order::new(LIMIT, TimeInForce::Ioc)).await.unwrap();
        served.brokers().kept_from = old.at.height + 1;
        served.brokers().keeper_is_away = true;
        for _ in 0..20 {
            served.brokers().ledger.time += 1;
            client.balance(asset, account).await.unwrap();
        }
        let last = client.balance(asset, account).await.unwrap().value.sequence;
        assert!(last > 0);

        let line = Line { client, account, events: tokio::sync::mpsc::channel(1).0 };
        // A start that is not yet past counts as the time of the read, however slow this machine is.
        assert_eq!(line.last_change_before(asset, Millis::MAX).await.unwrap(), last);
        let earlier = line.last_change_before(asset, wall_clock() - 60_000).await;
        assert!(matches!(earlier, Err(Error::Unserved(Unserved::Away))), "{earlier:?}");
    }
}
