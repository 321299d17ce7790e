//! Gathers the proof of every balance of an asset at one time (A11).

use super::past::if_served;
use super::{Client, Error};
use crate::{Export, Proven, Unserved, concerned};
use harbourline_types::limits::MAX_PAGE;
use harbourline_types::{
    Account, GroupId, Height, Millis, Query, Reading, Record, RecordRef, Verifier,
};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use tokio::time::{Instant, sleep};

/// So few that their certificate nearly fits one cell, and the read does not hold up a commit.
const ACCOUNTS_IN_A_READ: usize = 200;
const WRITTEN_WITHIN: std::time::Duration = std::time::Duration::from_secs(3);

struct Gathering<'a> {
    client: &'a Client,
    asset: GroupId,
    verifier: Verifier,
    evidence: Vec<Arc<Proven>>,
    /// The accounts whose balances that shows.
    shown: BTreeSet<Account>,
    /// The last commit by the time, and the last that has been read since.
    height: Height,
    reached: Height,
    written_by: Instant,
}

impl Client {
    /// Every balance of `asset` at the group time `time`. It reads each whole commit since, so the
    /// accounts must be public, or the key an auditor's.
    ///
    /// No ledger lists its accounts. Those that have been idle since are sought among `likely`, and
    /// then in earlier commits. If some are still missing, the result is not [`Export::is_whole`].
    pub async fn export(
        &self,
        (asset, time): (GroupId, Millis),
        mut likely: BTreeSet<Account>,
    ) -> Result<Export, Error> {
        let (height, present) = self.last_commit_by(asset, time).await?;
        let (verifier, (evidence, shown)) =
            (Verifier::new(self.genesis.clone()), Default::default());
        let mut it = Gathering {
            client: self,
            asset,
            verifier,
            evidence,
            shown,
            height,
            reached: height,
            written_by: Instant::now(),
        };
        it.read_up_to(present).await?;
        likely.extend(self.genesis[asset].reserve);
        let (mut earliest, mut span) = (height + 1, 1);
        loop {
            let from = earliest.saturating_sub(span).max(1);
            if if_served(it.read_earlier(from..earliest, &mut likely).await)?.is_some() {
                (earliest, span) = (from, 4 * (earliest - from));
            } else {
                span = (earliest - from) / 2;
            }
            it.read_balances(std::mem::take(&mut likely)).await?;
            // A trade's amounts need its market.
            self.all_assets().await?;
            let export = it.export(time)?;
            if export.is_whole(&self.genesis) || earliest == 1 {
                return Ok(export);
            } else if span == 0 {
                let Some(last) = export.last_open_pool else { return Ok(export) };
                it.keep_whole_up_to(last).await?;
                return it.export(time);
            }
        }
    }

    /// A member may be behind those that certified a commit, so no denial counts before `written_by`.
    async fn written_commits(
        &self,
        group: GroupId,
        heights: Range<Height>,
        written_by: Instant,
    ) -> Result<Vec<Arc<Proven>>, Error> {
        let most = (heights.end - heights.start).min(MAX_PAGE.into()) as u32;
        loop {
            match self.commits(group, heights.start, most).await {
                Err(Error::Unserved(why)) if why.ends_history() && Instant::now() < written_by => {
                    sleep(super::trade::POLL_GAP).await
                }
                found => return found,
            }
        }
    }

    /// Its height, and the present one. A commit that is no longer kept is taken for an early one.
    async fn last_commit_by(
        &self,
        group: GroupId,
        time: Millis,
    ) -> Result<(Height, Height), Error> {
        let present = *self.health(group).await?.proof.header();
        if present.time <= time {
            return Err(Error::TooEarly(present.time));
        }
        let written_by = Instant::now() + WRITTEN_WITHIN;
        let (mut early, mut late) = (0, present.height);
        while late - early > 1 {
            let middle = early.midpoint(late);
            let found =
                if_served(self.written_commits(group, middle..middle + 1, written_by).await)?
                    .unwrap_or_default();
            let is_late = found.iter().any(|it| it.header().time > time);
            *(if is_late { &mut late } else { &mut early }) = middle;
        }
        Ok((early, present.height))
    }
}

impl Gathering<'_> {
    fn export(&self, time: Millis) -> Result<Export, Error> {
        let export = Export::of(&self.client.genesis, time, self.evidence.clone());
        Ok(export.ok_or(Unserved::NoSuchHistory)?)
    }

    /// Tiny payments that are pruned are proved by their pool, less all that was paid since the time.
    async fn keep_whole_up_to(&mut self, last: Height) -> Result<(), Error> {
        let mut next = self.height + 1;
        while next <= last {
            for commit in self.page(next, last + 1).await? {
                next = commit.header().height + 1;
                self.evidence.push(commit);
            }
        }
        Ok(())
    }

    async fn page(&self, from: Height, end: Height) -> Result<Vec<Arc<Proven>>, Error> {
        self.client.written_commits(self.asset, from..end, self.written_by).await
    }

    /// The commits on both sides of the time are kept for their headers.
    fn keep(
        &mut self,
        commit: &Proven,
        is_needed: impl Fn(RecordRef, &Record) -> bool,
    ) -> Result<(), Error> {
        let is_edge = commit.header().height.wrapping_sub(self.height) <= 1;
        let any = commit.records().last().filter(|_| is_edge).map(|(at, _)| *at);
        if let Some(cut) = commit.cut(|at, record| Some(at) == any || is_needed(at, record)) {
            let verified = self.verifier.verify(cut).map_err(|_| Error::Nonsense)?;
            self.evidence.push(Proven::new(verified, self.client.genesis.id()));
        }
        Ok(())
    }

    /// Keeps each account's first change after the time.
    async fn read_up_to(&mut self, last: Height) -> Result<(), Error> {
        if self.reached < last {
            self.written_by = Instant::now() + WRITTEN_WITHIN;
        }
        while self.reached < last {
            for commit in self.page(self.reached + 1, last + 1).await? {
                let new = BTreeSet::from_iter(changed(&commit).filter(|it| self.shown.insert(*it)));
                self.keep(&commit, |at, record| !concerned(&commit, at, record).is_disjoint(&new))?;
                self.reached = commit.header().height;
            }
        }
        Ok(())
    }

    /// Notes who has acted, and keeps the tiny payments that may not yet have been pooled (O15).
    async fn read_earlier(
        &mut self,
        mut heights: Range<Height>,
        likely: &mut BTreeSet<Account>,
    ) -> Result<(), Error> {
        let payee =
            |it: &Record| if let Record::Trickled { to, .. } = it { Some(*to) } else { None };
        while !heights.is_empty() {
            for commit in self.page(heights.start, heights.end).await? {
                likely.extend(changed(&commit));
                likely.extend(commit.records().iter().filter_map(|(_, record)| payee(record)));
                self.keep(&commit, |_, record| payee(record).is_some())?;
                heights.start = commit.header().height + 1;
            }
        }
        Ok(())
    }

    async fn read_balances(&mut self, accounts: BTreeSet<Account>) -> Result<(), Error> {
        for some in Vec::from_iter(&accounts - &self.shown).chunks(ACCOUNTS_IN_A_READ) {
            let read = self.client.read(self.asset, Query::Balances(some.to_vec())).await?;
            let Reading::Balances(found) = read.value else { return Err(Error::Nonsense) };
            self.read_up_to(found.iter().map(|it| it.height).max().unwrap_or(0)).await?;
            self.shown.extend(some);
            self.evidence.push(read.proof);
        }
        Ok(())
    }
}

fn changed(commit: &Proven) -> impl Iterator<Item = Account> {
    commit.records().iter().filter_map(|(_, record)| match record {
        Record::Account(change) => Some(change.account),
        _ => None,
    })
}
