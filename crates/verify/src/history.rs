//! Checks that fetched history is what was asked for, with nothing left out.

use crate::{Proven, Signed, chain::Delta};
use harbourline_types::{
    Account, AccountChange, ActionId, CloseCause, Closed, Fetch, Reading, Record, RecordRef,
    Select, limits,
};
use std::collections::HashSet;
use std::sync::Arc;

/// The most of an account's commits to ask for at once. A member reads each from disk, and must
/// be done before the broker turns to another.
pub const ACCOUNT_PAGE: u32 = 64;

/// A verified answer to a read, a match or a fetch.
#[derive(Clone, Debug)]
pub enum Reply {
    /// The reading, and the extract that holds it.
    Reading(Reading, Arc<Proven>),
    /// An extract with every record asked for.
    Records(Arc<Proven>),
    /// One or more commits, whole or with just what mentions something, in order from the height asked for.
    Commits(Vec<Arc<Proven>>),
    /// One or more of an account's commits, newest first and with no gap.
    Account(Vec<AccountCommit>),
    /// One or more of a half-book's deltas, newest first and with no gap.
    Deltas(Vec<Delta>),
}

/// All that one commit says about one account.
#[derive(Clone, Debug)]
pub struct AccountCommit {
    /// The balance after the commit, and the link to the account's commit before.
    pub change: AccountChange,
    pub proven: Arc<Proven>,
}

impl AccountCommit {
    /// `None` unless `proven` holds the account's change and every record that the change counts.
    pub fn new(proven: Arc<Proven>, account: &Account) -> Option<AccountCommit> {
        let change = proven.records().iter().rev().find_map(|(_, record)| match record {
            Record::Account(change) if change.account == *account => Some(change.clone()),
            _ => None,
        })?;
        let commit = AccountCommit { change, proven };
        (commit.records().count() == commit.change.records as usize).then_some(commit)
    }

    /// The requests that its change names; `None` for one that is left out.
    fn named_requests(&self) -> impl Iterator<Item = Option<&Record>> {
        let (group, height) = (self.proven.header().group, self.proven.header().height);
        self.change
            .requests
            .iter()
            .map(move |&index| self.proven.get(RecordRef { group, height, index }))
    }

    /// Whether it has each request that its change names. An update of a stream need not.
    pub fn has_requests(&self) -> bool {
        self.named_requests().all(|record| record.is_some())
    }

    /// The actions of those requests. Some may have their records only in later commits.
    pub fn named_actions(&self) -> impl Iterator<Item = Signed> {
        self.named_requests().flatten().flat_map(Signed::all_in)
    }

    /// How many of the account's own actions here are without their signed requests, and not among
    /// `named`. Each was admitted before the commits at hand, or before format 5.
    pub fn unsigned(&self, named: &HashSet<ActionId>) -> usize {
        self.unsigned_actions(named).len()
    }

    pub(crate) fn unsigned_actions(&self, named: &HashSet<ActionId>) -> Vec<ActionId> {
        let (account, records) = (self.change.account, self.proven.records().iter());
        let signed = records.flat_map(|(_, record)| Signed::all_in(record));
        let signed: HashSet<_> = signed.map(|signed| signed.id).collect();
        let own_action = |(_, record): &(RecordRef, Record)| match *record {
            Record::Escrowed(ref receipt) => Some(receipt.id),
            Record::Transferred { id, from, .. } | Record::Trickled { id, from, .. } => {
                (from == account).then_some(id)
            }
            Record::Reduced(_) => record.subject(),
            Record::Noted { id, .. }
            | Record::Closed(Closed { cause: CloseCause::Cancel(id), .. }) => Some(id),
            _ => None,
        };
        self.records()
            .filter_map(own_action)
            .filter(|id| !signed.contains(id) && !named.contains(id))
            .collect()
    }

    /// The account's records other than its change, in order.
    pub fn records(&self) -> impl Iterator<Item = &(RecordRef, Record)> {
        self.proven.records().iter().filter(|(at, record)| {
            !matches!(record, Record::Account(_))
                && self.proven.concerns(*at, record, &self.change.account)
        })
    }
}

/// The ids of all the actions whose requests `commits` name.
pub fn named_in(commits: &[AccountCommit]) -> HashSet<ActionId> {
    commits.iter().flat_map(AccountCommit::named_actions).map(|signed| signed.id).collect()
}

/// The part of `extracts` that answers `fetch`, if any does.
pub fn reply_to(fetch: &Fetch, extracts: &[Arc<Proven>]) -> Option<Reply> {
    let group = fetch.group;
    let of_group = extracts.iter().filter(|proven| proven.header().group == group);
    let by_height: hashbrown::HashMap<_, _> = of_group.map(|p| (p.header().height, p)).collect();
    let at = |height| by_height.get(&height).copied().cloned();
    match &fetch.select {
        Select::Records(indices) => {
            let (proven, height) = (at(fetch.height)?, fetch.height);
            let held = |&index: &u32| proven.get(RecordRef { group, height, index }).is_some();
            indices.iter().all(held).then_some(Reply::Records(proven))
        }
        Select::Among(_) | Select::Public { .. } => at(fetch.height).map(Reply::Records),
        Select::Commits(most) => {
            let whole = |p: &Arc<Proven>| p.extract().is_whole();
            let run = (fetch.height..=u64::MAX).map_while(|height| at(height).filter(whole));
            let commits: Vec<_> = run.take(*most as usize).collect();
            match commits.is_empty() {
                true => at(fetch.height).filter(|it| is_part(it, 0)).map(Reply::Records),
                false => Some(Reply::Commits(commits)),
            }
        }
        Select::Part { first } => {
            at(fetch.height).filter(|it| is_part(it, *first)).map(Reply::Records)
        }
        Select::Account { account, commits } => {
            let commit = |height| {
                AccountCommit::new(at(height)?, account).filter(AccountCommit::has_requests)
            };
            let before = |later: &AccountCommit| {
                commit(Some(later.change.previous).filter(|h| *h < later.proven.header().height)?)
            };
            let chain = std::iter::successors(commit(fetch.height), before);
            let page: Vec<_> = chain.take(*commits as usize).collect();
            (!page.is_empty()).then_some(Reply::Account(page))
        }
        Select::Mentions { mention, .. } => {
            let has_it =
                |p: &&Arc<Proven>| p.records().iter().any(|(_, r)| r.mentions(group, *mention));
            let later = by_height.values().copied().filter(|p| p.header().height >= fetch.height);
            let mut commits: Vec<_> = later.filter(has_it).cloned().collect();
            commits.sort_by_key(|proven| proven.header().height);
            (!commits.is_empty()).then_some(Reply::Commits(commits))
        }
        Select::Deltas { market, newest, .. } => {
            let delta = |place: RecordRef| Delta::new(*market, place, &at(place.height)?);
            let before = |later: &Delta| delta(later.depth.previous.filter(|at| *at < later.at)?);
            let newest = delta(RecordRef { group, height: fetch.height, index: *newest });
            let page: Vec<_> = std::iter::successors(newest, before).collect();
            (!page.is_empty()).then_some(Reply::Deltas(page))
        }
    }
}

/// Whether `proven` has every record of the part of its commit that starts at `first`.
fn is_part(proven: &Proven, first: u32) -> bool {
    let records = &proven.extract().records;
    let bytes = records.iter().map(|(_, record)| record.len()).sum();
    let is_last = records.last().is_some_and(|(last, _)| last + 1 == proven.header().records);
    records.iter().zip(first..=u32::MAX).all(|((index, _), due)| *index == due)
        && (is_last || limits::is_full_part(records.len(), bytes))
}
