//! Every balance of an asset at one time (A11).
//!
//! An account's balance then follows from its first later change, or from a later read if it has had
//! none. Whatever is left out can only lower the sum, so a sum that is the supply shows that nothing is.
//!
//! A trade counts at its own time, which both its groups share, and not when this one settled it. The
//! sum cannot show that one is left out, so the commits that could hold any are there whole.

use crate::{OwnTrade, Proven};
use harbourline_types::{
    Account, AccountChange, Atoms, FillStage, Genesis, GroupId, Height, Millis, Query, Reading,
    Record, RecordRef, Watermark,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct Export {
    pub asset: GroupId,
    pub time: Millis,
    /// The group's last commit by then.
    pub height: Height,
    /// Free plus escrowed, with no zeros. One is negative if its owner had passed on the proceeds of a
    /// trade that a partner's fast clock dated later.
    pub balances: BTreeMap<Account, i128>,
    /// Whether trades count at their own times. With no watermark they count when this group settled
    /// them. Anyone can take a watermark out, so a file without one proves nothing of `time`.
    pub dates_trades: bool,
    pub evidence: Vec<Arc<Proven>>,
    /// The last commit that shows a pool of which the evidence leaves open how much was paid by then.
    pub last_open_pool: Option<Height>,
}

/// What an account held from its change at `since` on, but for tiny payments that were yet to be pooled.
#[derive(Default)]
struct Held {
    since: Height,
    atoms: i128,
    pooled_later: Atoms,
    /// The commit that shows those.
    pooled_at: Height,
}

impl Export {
    /// What `evidence` proves. `None` unless it has the commits on both sides of `time`.
    pub fn of(genesis: &Genesis, time: Millis, evidence: Vec<Arc<Proven>>) -> Option<Export> {
        let headers = || evidence.iter().map(|it| it.header());
        let next = headers().filter(|it| it.time > time).min_by_key(|it| it.height)?;
        let (asset, height) = (next.group, next.height.checked_sub(1)?);
        let is_committed = headers().all(|it| it.group == asset && it.countersigned().is_none());
        (is_committed && (height == 0 || headers().any(|it| it.height == height))).then_some(())?;

        let later = evidence.iter().filter(|it| it.header().height > height);
        let all = later.flat_map(|it| before_changes(genesis, it).into_iter().chain(as_read(it)));
        let mut held = BTreeMap::from_iter(all.filter(|(_, held)| held.since <= height));
        split_pools(&mut held, height, &evidence)?;
        let last_open_pool =
            held.values().filter(|it| it.pooled_later > 0).map(|it| it.pooled_at).max();
        held.values().all(|it| it.atoms >= 0).then_some(())?;
        let mut balances = BTreeMap::from_iter(held.into_iter().map(|(key, it)| (key, it.atoms)));
        let marks = evidence.iter().filter(|it| it.header().height > height);
        let marks = marks.filter_map(|it| Some((it.header().height, watermark_past(it, time)?)));
        let mark = marks.min_by_key(|(at, _)| *at);
        if let Some((last, mark)) = mark {
            let commits = commits_around(&evidence, (height, last), mark.settled_from(time + 1))?;
            commits.into_iter().try_for_each(|it| redate(genesis, it, time, &mut balances))?;
        }
        balances.retain(|_, atoms| *atoms != 0);
        let dates_trades = mark.is_some();
        Some(Export { asset, time, height, balances, dates_trades, evidence, last_open_pool })
    }

    pub fn is_whole(&self, genesis: &Genesis) -> bool {
        self.balances.values().sum::<i128>() == i128::from(genesis[self.asset].supply)
    }
}

/// A word in `commit` that every trade up to `time` has settled in its group (S5).
pub fn watermark_past(commit: &Proven, time: Millis) -> Option<&Watermark> {
    let mut reads = commit.records().iter().filter_map(|(_, record)| record.reading());
    reads.find_map(|read| match (read.query, read.reading) {
        (Query::Watermark(None), Reading::Watermark(mark)) if mark.before > time => Some(mark),
        _ => None,
    })
}

/// The whole commits up to `last`, from the first that is after `height` or as late as `since`.
/// `None` if the evidence lacks one.
fn commits_around(
    evidence: &[Arc<Proven>],
    (height, last): (Height, Height),
    since: Millis,
) -> Option<Vec<&Proven>> {
    let by_height = |it: &Arc<Proven>| it.header().height;
    let early = evidence.iter().filter(|it| it.header().time < since).map(by_height);
    let first = early.max().unwrap_or(0).min(height) + 1;
    let whole = evidence.iter().filter(|it| it.extract().is_whole());
    let whole = BTreeMap::from_iter(whole.map(|it| (by_height(it), &**it)));
    (first..=last).map(|height| whole.get(&height).copied()).collect()
}

/// Moves each trade that `commit` settled to its own side of `time`.
fn redate(
    genesis: &Genesis,
    commit: &Proven,
    time: Millis,
    balances: &mut BTreeMap<Account, i128>,
) -> Option<()> {
    let is_counted = commit.header().time <= time;
    let is_astray = |trade: &OwnTrade| trade.time.is_some_and(|it| (it <= time) != is_counted);
    for (at, record) in commit.records().iter().filter(|it| matches!(it.1, Record::Filled(_))) {
        for account in concerned(commit, *at, record) {
            let atoms = traded(genesis, (at.group, account), record, is_astray)?;
            *balances.entry(account).or_default() += if is_counted { -atoms } else { atoms };
        }
    }
    Some(())
}

/// Credits each account with the part of its pool that had been paid by `height`: the payments shown
/// up to there, or all but the later ones if whole commits show that there were no others.
/// `None` if the payments exceed a pool.
fn split_pools(
    held: &mut BTreeMap<Account, Held>,
    height: Height,
    evidence: &[Arc<Proven>],
) -> Option<()> {
    let records = evidence.iter().flat_map(|it| it.records());
    let payments = records.filter_map(|(at, record)| match record {
        Record::Trickled { to, amount, .. } => Some((*at, (to, *amount))),
        _ => None,
    });
    for (at, (to, amount)) in BTreeMap::from_iter(payments) {
        let is_in_pool =
            |it: &&mut Held| it.since < at.height && at.height <= it.pooled_at.max(height);
        if let Some(held) = held.get_mut(to).filter(is_in_pool) {
            held.pooled_later = held.pooled_later.checked_sub(amount)?;
            held.atoms += if at.height <= height { i128::from(amount) } else { 0 };
        }
    }
    let whole = evidence.iter().filter(|it| it.extract().is_whole());
    let whole = BTreeSet::from_iter(whole.map(|it| it.header().height));
    let whole_to = (height + 1..=Height::MAX).take_while(|it| whole.contains(it)).last();
    for held in held.values_mut().filter(|it| Some(it.pooled_at) <= whole_to) {
        held.atoms += i128::from(std::mem::take(&mut held.pooled_later));
    }
    Some(())
}

/// Those in whose histories the record `at` of `commit` belongs.
pub fn concerned(commit: &Proven, at: RecordRef, record: &Record) -> BTreeSet<Account> {
    let mut all = BTreeSet::new();
    record.for_each_account(|account| _ = all.insert(*account));
    all.retain(|account| commit.concerns(at, record, account));
    all
}

fn as_read(extract: &Proven) -> Vec<(Account, Held)> {
    let mut all = Vec::new();
    for read in extract.records().iter().filter_map(|(_, record)| record.reading()) {
        if let (Query::Balances(accounts), Reading::Balances(found)) = (read.query, read.reading) {
            all.extend(accounts.iter().zip(found).map(|(account, it)| {
                let atoms = i128::from(it.free) + i128::from(it.escrowed);
                (*account, Held { since: it.height, atoms, ..Held::default() })
            }));
        }
    }
    all
}

/// Undoes each change of which `commit` has all the records.
fn before_changes(genesis: &Genesis, commit: &Proven) -> Vec<(Account, Held)> {
    let mut all = BTreeMap::<Account, (Held, u32, Option<&AccountChange>)>::new();
    for (at, record) in commit.records() {
        for account in concerned(commit, *at, record) {
            let (held, count, change) = all.entry(account).or_default();
            if let Record::Account(it) = record {
                held.atoms += i128::from(it.free) + i128::from(it.escrowed);
                (held.since, *change) = (it.previous, Some(it));
            } else if let Some(gain) = gain(genesis, (at.group, account), record) {
                (held.atoms, *count) = (held.atoms - gain, *count + 1);
            }
            if let Record::Pooled { amount, .. } = record {
                held.pooled_later = held.pooled_later.saturating_add(*amount);
                held.pooled_at = at.height;
            }
        }
    }
    all.retain(|_, (_, count, change)| change.is_some_and(|it| it.records == *count));
    all.into_iter().map(|(account, (held, ..))| (account, held)).collect()
}

/// What `record` adds to an account's total. `None` if it has a trade in an unknown market.
fn gain(genesis: &Genesis, (asset, account): (GroupId, Account), record: &Record) -> Option<i128> {
    let if_own =
        |whose: &Account, atoms: &Atoms| i128::from(*whose == account) * i128::from(*atoms);
    Some(match record {
        Record::Transferred { from, to, amount, .. } | Record::FeePaid { from, to, amount, .. } => {
            if_own(to, amount) - if_own(from, amount)
        }
        Record::Trickled { from, amount, .. } => -if_own(from, amount),
        Record::Pooled { owner, amount, .. } => if_own(owner, amount),
        _ => traded(genesis, (asset, account), record, |_| true)?,
    })
}

/// What those trades of `record` that are `picked` add to an account's total.
fn traded(
    genesis: &Genesis,
    (asset, account): (GroupId, Account),
    record: &Record,
    picked: impl Fn(&OwnTrade) -> bool,
) -> Option<i128> {
    let terms = match record {
        Record::Filled(filled) if filled.stage != FillStage::Certified => &filled.terms,
        _ => return Some(0),
    };
    terms.trades.iter().try_for_each(|it| genesis.market(it.market).map(drop))?;
    let half = |trade: OwnTrade| match genesis.pair(trade.id.market) {
        pair if pair.paying_group(trade.side) == asset => -i128::from(trade.paid),
        pair => pair.partner_of(asset).map_or(0, |_| trade.received.into()),
    };
    Some(OwnTrade::all_of(genesis, terms, account).filter(picked).map(half).sum())
}
