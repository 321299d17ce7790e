//! Certified history: records, commits, fills' certificates, and the chains of accounts and claims.

use super::hub::ReplyResult;
use super::{Client, Error};
use crate::{ACCOUNT_PAGE, Certified, fetches};
use crate::{AccountCommit, Evidence, Fill, Options, Proven, Reply};
use harbourline_types::{
    Account, ActionId, Claimed, Fetch, GroupId, Height, Record, RecordRef, Select, Verifier,
};
use std::sync::Arc;
use tokio::sync::oneshot;

/// A part of an account's history in one asset, newest first and with no gap.
#[derive(Clone, Debug)]
pub struct HistoryPage {
    pub commits: Vec<AccountCommit>,
    /// Where the next page starts; `None` at the account's beginning.
    pub next: Option<Height>,
}

impl Client {
    async fn start_fetch(&self, fetch: Fetch) -> Result<oneshot::Receiver<ReplyResult>, Error> {
        self.ask(move |core, now| core.fetch(now, fetch, Options::default())).await
    }

    /// One record of history.
    pub async fn record(&self, at: RecordRef) -> Result<Certified<Record>, Error> {
        let proof = self.records(&[at]).await?.pop().ok_or(Error::Nonsense)?;
        Ok(Certified { value: proof.get(at).ok_or(Error::Nonsense)?.clone(), proof })
    }

    async fn records(&self, places: &[RecordRef]) -> Result<Vec<Arc<Proven>>, Error> {
        let (mut asked, mut found) = (Vec::new(), Vec::new());
        for fetch in fetches(places).collect::<Vec<_>>() {
            asked.push(self.start_fetch(fetch).await?);
        }
        for receiver in asked {
            let Reply::Records(proven) = self.reply(receiver).await? else {
                return Err(Error::Nonsense);
            };
            found.push(proven);
        }
        Ok(found)
    }

    /// The record `root` and all that it references.
    pub(super) async fn evidence(&self, root: RecordRef) -> Result<Evidence, Error> {
        let mut evidence = Evidence::default();
        loop {
            let missing =
                evidence.gather(root, &mut Verifier::new(self.genesis().clone()), |_| None);
            if missing.is_empty() {
                return Ok(evidence);
            }
            self.records(&missing).await?.into_iter().for_each(|proven| evidence.add(proven));
        }
    }

    /// The certificate behind a [`harbourline_types::Filled`] record from a history or a trade
    /// feed. `None` for any other record, and for one pair's settlement of a wider fill.
    pub async fn fill(&self, at: RecordRef) -> Result<Option<Fill>, Error> {
        Ok(Fill::assemble(&self.genesis, at, &self.evidence(at).await?))
    }

    /// One or more whole commits of a group, from the height `from` on.
    pub async fn commits(
        &self,
        group: GroupId,
        from: Height,
        most: u32,
    ) -> Result<Vec<Arc<Proven>>, Error> {
        let fetch = Fetch { group, height: from, select: Select::Commits(most.max(1)) };
        match self.reply(self.start_fetch(fetch).await?).await? {
            Reply::Commits(commits) => Ok(commits),
            _ => Err(Error::Nonsense),
        }
    }

    /// Up to `most` of an account's commits, back from `from` or else from the present.
    pub async fn history(
        &self,
        asset: GroupId,
        account: Account,
        from: Option<Height>,
        most: u32,
    ) -> Result<HistoryPage, Error> {
        let height = match from {
            Some(height) => height,
            None => self.balance(asset, account).await?.value.height,
        };
        if height == 0 {
            return Ok(HistoryPage { commits: Vec::new(), next: None });
        }
        let select = Select::Account { account, commits: most.clamp(1, ACCOUNT_PAGE) };
        let asked = self.start_fetch(Fetch { group: asset, height, select }).await?;
        let Reply::Account(commits) = self.reply(asked).await? else { return Err(Error::Nonsense) };
        let next = commits.last().map(|last| last.change.previous).filter(|height| *height > 0);
        Ok(HistoryPage { commits, next })
    }

    /// Up to `most` results of claims on an offer, newest first (C1). They go back from the
    /// record `from`, or else from the last claim if the offer is still open.
    pub async fn claims(
        &self,
        offer: ActionId,
        from: Option<RecordRef>,
        most: usize,
    ) -> Result<Vec<(RecordRef, Certified<Claimed>)>, Error> {
        let mut next = match from {
            Some(from) => Some(from),
            None => self.open_order(offer).await?.and_then(|order| order.last_claim),
        };
        let mut claims = Vec::new();
        while let Some(at) = next.filter(|_| claims.len() < most) {
            let Certified { value: Record::Claimed(value), proof } = self.record(at).await? else {
                break;
            };
            if value.offer != offer || at.group != offer.group {
                break;
            }
            next = value.previous.filter(|previous| *previous < at);
            claims.push((at, Certified { value, proof }));
        }
        Ok(claims)
    }
}
