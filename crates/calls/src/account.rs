//! An account's balances, changes and trades.

use crate::base_start::{Backlog, backlog};
use crate::context::{Context, Moment, parse_some};
use crate::failure::{Code, Failure, Result, bad};
use crate::markets::page_size;
use crate::shapes::{ById, InAssets, texts};
use crate::table::Stream;
use crate::units::Trade;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use harbourline_client::{
    AccountCommit, AccountUpdate, Bookmark, Certified, Error, SettledTrade, Start, TradePage,
    Unserved,
};
use harbourline_types::{Atoms, FillId, GroupId, Height, Millis, Record};
use std::collections::BTreeMap;
use std::collections::HashMap;
use std::future::ready;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

given! {
    pub struct HistoryQuery {
        pub asset: String,
        /// An earlier page's `earlier`. With none, it starts at the present.
        pub before: Option<Height>,
        /// At most 64.
        pub limit: Option<u32>,
    }

    pub struct AccountWatch {
        pub asset: String,
        /// The last `sequence` that you have. With none, it starts now.
        pub after: Option<u64>,
    }

    pub struct TradeQuery {
        /// By default, all.
        pub market: Option<String>,
        /// The first from then on, to the end of the last one's millisecond. With neither this nor
        /// `after`, the last.
        pub since: Option<Millis>,
        /// An earlier page's or trade's `cursor`, or the `sequence` of a balance in the market's base.
        pub after: Option<String>,
        /// Gives the last by their times, so that a page `since` the last of them skips none.
        pub by_time: Option<bool>,
        pub limit: Option<u32>,
    }

    pub struct TradeWatch {
        pub market: String,
        /// A page's or a trade's `cursor`, an error's `resume`, or the base's `sequence`. With none, it starts now.
        pub after: Option<String>,
        /// In place of that, starts with the trades from then on.
        pub since: Option<Millis>,
    }
}

shown! {
    pub struct Balance {
        pub asset: String,
        pub free: String,
        /// Held by open orders.
        pub escrowed: String,
        pub total: String,
        /// The number of the account's last change in this asset.
        pub sequence: u64,
        pub time: Millis,
        /// Undecided fills that it leaves out. In a history, only the newest balance names them.
        pub in_doubt: Vec<String>,
    }

    pub struct Balances {
        /// By asset.
        pub assets: BTreeMap<String, Balance>,
        /// False if some fill may show in one asset and not yet in the other.
        pub is_consistent: bool,
        /// Undecided fills that it may leave out.
        pub in_doubt: Vec<String>,
        /// Assets that have joined, in which this key has no grant.
        pub left_out: Vec<String>,
    }

    pub struct Transfer {
        pub id: String,
        pub from: String,
        pub to: String,
        pub amount: String,
        pub memo: Option<String>,
    }

    /// What one commit did to an account.
    pub struct Change {
        pub balance: Balance,
        pub time: Millis,
        /// Those that it paid for in this asset. The other asset's change has no trade.
        pub trades: Vec<Trade>,
        pub transfers: Vec<Transfer>,
        /// The sum of a flood of tiny payments to it, which are not listed.
        pub pooled: Option<String>,
        /// The ids of the orders that it placed, filled, reduced or ended.
        pub orders: Vec<String>,
    }

    pub struct History {
        /// Newest first, with no gap.
        pub changes: Vec<Change>,
        /// Asks for the page before. `null` at the account's beginning.
        pub earlier: Option<Height>,
        pub in_doubt: Vec<String>,
    }

    pub struct Trades {
        /// Oldest first.
        pub trades: Vec<Trade>,
        /// Asks for every later trade once, at any time and through any broker.
        pub cursor: String,
        pub has_more: bool,
        /// A page by time has no trade from then on, since an earlier one may yet settle.
        pub until: Option<Millis>,
        /// Whether some of the history that was asked for is no longer kept.
        pub is_pruned: bool,
        /// For the last trades, whether a member that is away may keep earlier ones.
        pub is_away: bool,
        pub in_doubt: Vec<String>,
    }

}

fn balance(
    cx: &Context,
    group: GroupId,
    [free, escrowed]: [Atoms; 2],
    (sequence, time): (u64, Millis),
    in_doubt: &[FillId],
) -> Balance {
    let scale = cx.genesis[group].scale();
    let total = scale.format_wide(u128::from(free) + u128::from(escrowed));
    Balance {
        asset: cx.symbol(group),
        free: scale.format(free),
        escrowed: scale.format(escrowed),
        total,
        sequence,
        time,
        in_doubt: texts(in_doubt),
    }
}

fn balance_read(cx: &Context, read: &Certified<harbourline_types::Balance>) -> Balance {
    let (it, header) = (read.value, read.proof.header());
    balance(cx, header.group, [it.free, it.escrowed], (it.sequence, header.time), &read.in_doubt())
}

fn balance_after(cx: &Context, commit: &AccountCommit, in_doubt: &[FillId]) -> Balance {
    let (it, header) = (&commit.change, commit.proven.header());
    balance(cx, header.group, [it.free, it.escrowed], (it.sequence, header.time), in_doubt)
}

pub async fn fetch_balance(cx: &Context, InAssets { assets }: InAssets) -> Result<Balances> {
    let (account, is_whole) = (cx.account()?, &AtomicBool::new(false));
    let read = |groups: Vec<_>| async move {
        let balances = cx.client.balances(&groups, account).await;
        is_whole.store(balances.is_whole, Relaxed);
        balances.each
    };
    let (each, left_out) = cx.read_each(&assets, read).await?;
    let in_doubt =
        std::collections::BTreeSet::from_iter(each.iter().flat_map(|it| it.1.in_doubt()));
    let shown = each.iter().map(|(group, read)| (cx.symbol(*group), balance_read(cx, read)));
    Ok(Balances {
        assets: shown.collect(),
        is_consistent: is_whole.load(Relaxed),
        in_doubt: texts(in_doubt),
        left_out,
    })
}

fn settled(cx: &Context, it: &SettledTrade) -> Result<Trade> {
    cx.trade(&it.trade, it.time, Some(it.at))
}

fn change(cx: &Context, commit: &AccountCommit, in_doubt: &[FillId]) -> Result<Change> {
    let header = commit.proven.header();
    let scale = cx.genesis[header.group].scale();
    let (mut transfers, mut pooled) = (Vec::new(), None);
    for (_, record) in commit.records() {
        match *record {
            Record::Transferred { id, from, to, amount, .. }
            | Record::Trickled { id, from, to, amount } => {
                let (id, from, to) = (id.to_string(), from.to_string(), to.to_string());
                let memo = record.memo().map(|it| it.to_string());
                transfers.push(Transfer { id, from, to, amount: scale.format(amount), memo });
            }
            Record::Pooled { amount, .. } => pooled = Some(scale.format(amount)),
            _ => {}
        }
    }
    Ok(Change {
        balance: balance_after(cx, commit, in_doubt),
        time: header.time,
        trades: commit
            .settled_trades(&cx.genesis)
            .iter()
            .map(|it| settled(cx, it))
            .collect::<Result<_>>()?,
        transfers,
        pooled,
        orders: texts(crate::lives::touched(&cx.genesis, commit)),
    })
}

pub async fn fetch_history(cx: &Context, query: HistoryQuery) -> Result<History> {
    let asset = cx.asset(&query.asset).await?;
    cx.client.catch_up().await;
    let page =
        cx.client.history(asset, cx.account()?, query.before, page_size(query.limit)?).await?;
    let mut doubts = &page.in_doubt[..];
    let changes = page.commits.iter().map(|it| change(cx, it, std::mem::take(&mut doubts)));
    let changes = changes.collect::<Result<_>>()?;
    Ok(History { changes, earlier: page.next, in_doubt: texts(page.in_doubt) })
}

/// The number of the account's last change before `began`.
pub async fn sequence_at(cx: &Context, asset: GroupId, began: &Moment) -> Result<u64> {
    let head = cx.client.balance(asset, cx.account()?).await?;
    let (known, time) = began.in_group(asset, head.proof.header().time);
    let (mut sequence, mut height) = (head.value.sequence, head.value.height);
    while height > known {
        let page = match cx.client.history(asset, cx.account()?, Some(height), 8).await {
            Err(Error::Unserved(why)) if why.ends_history() => break,
            page => page?,
        };
        for commit in page.commits {
            if height <= known || commit.proven.header().time < time {
                return Ok(sequence);
            }
            (sequence, height) = (commit.change.sequence.saturating_sub(1), commit.change.previous);
        }
    }
    Ok(sequence)
}

async fn updates(cx: &Context, asset: GroupId, after: u64) -> Result<Stream<AccountUpdate>> {
    let watch = cx.client.watch_account(asset, cx.account()?, Some(after)).await?;
    let updates = stream::unfold(watch, |mut it| async { Some((it.next_update().await, it)) });
    Ok(updates.map(|it| Ok(it?)).boxed())
}

/// A commit, with the undecided fills that the account's changes so far leave out.
pub type Commit = (AccountCommit, Vec<FillId>);

pub async fn commits(cx: &Context, asset: GroupId, after: u64) -> Result<Stream<Commit>> {
    let with_commit = |it: AccountUpdate| ready(Ok(it.commit.map(|commit| (commit, it.in_doubt))));
    Ok(updates(cx, asset, after).await?.try_filter_map(with_commit).boxed())
}

pub async fn watch_account(
    cx: &Context,
    AccountWatch { asset, after }: AccountWatch,
) -> Result<Stream<Change>> {
    let (began, asset) = (cx.moment().await?, cx.asset(&asset).await?);
    let after = match after {
        Some(after) => after,
        None => sequence_at(cx, asset, &began).await?,
    };
    let (commits, cx) = (commits(cx, asset, after).await?, cx.clone());
    Ok(commits.map(move |it| it.and_then(|(commit, doubts)| change(&cx, &commit, &doubts))).boxed())
}

pub async fn watch_balance(
    cx: &Context,
    AccountWatch { asset, after }: AccountWatch,
) -> Result<Stream<Balance>> {
    let group = cx.asset(&asset).await?;
    let read = cx.client.balance(group, cx.account()?).await?;
    let first = balance_read(cx, &read);
    let (updates, cx) = (updates(cx, group, after.unwrap_or(first.sequence)).await?, cx.clone());
    let mut last = first.clone();
    if after.is_some() {
        // The caller is not given this read, and so has yet to hear of its doubts.
        last.in_doubt.clear();
    }
    let later = updates.try_filter_map(move |AccountUpdate { commit, in_doubt }| {
        last = match commit {
            Some(commit) => balance_after(&cx, &commit, &in_doubt),
            None if texts(&in_doubt) == last.in_doubt => return ready(Ok(None)),
            None => Balance { in_doubt: texts(in_doubt), ..last.clone() },
        };
        ready(Ok(Some(last.clone())))
    });
    Ok(stream::iter(after.is_none().then_some(Ok(first))).chain(later).boxed())
}

/// The number of a change in the base asset, or a trade's place in one, if `after` is that.
fn in_base(after: &Option<String>) -> Option<crate::tape::Cursor> {
    after.as_ref()?.parse().ok()
}

/// A page with at least `limit` of the trades that are `wanted`, if there are so many. Trades in the
/// assets' other markets take up room too.
async fn page_of(
    cx: &Context,
    (assets, start): (&[GroupId], Start),
    limit: usize,
    is_wanted: &(impl Fn(&SettledTrade) -> bool + Sync),
) -> Result<TradePage> {
    let (account, mut most) = (cx.account()?, limit.saturating_add(1));
    loop {
        let page = cx.client.trades(account, assets, start.clone(), most).await?;
        let last = page.trades.iter().filter(|it| is_wanted(it)).nth(limit - 1);
        let is_enough = last
            .zip(page.trades.last())
            .is_some_and(|(last, end)| !matches!(start, Start::Since(_)) || last.time < end.time);
        if is_enough || page.trades.len() < most {
            return Ok(page);
        }
        most = most.saturating_mul(4);
    }
}

pub async fn fetch_my_trades(cx: &Context, query: TradeQuery) -> Result<Trades> {
    let limit = page_size(query.limit)? as usize;
    if let Some(after) = in_base(&query.after) {
        let units =
            cx.some_market(&query.market).await?.ok_or_else(|| bad("a sequence needs a market"))?;
        let Backlog { mut trades, next, cut, .. } =
            backlog(cx, &units, after).await?.with_fees()?;
        trades.retain(|it| Some(it.time) >= query.since);
        let has_more = trades.len() > limit;
        trades.truncate(limit);
        let cursor = trades.last().filter(|_| has_more).and_then(|it| it.cursor.clone());
        let (is_pruned, is_away) =
            (cut == Some(Unserved::NoSuchHistory), cut == Some(Unserved::Away));
        let cursor = cursor.unwrap_or_else(|| next.to_string());
        return Ok(Trades {
            trades,
            cursor,
            has_more,
            until: None,
            is_pruned,
            is_away,
            in_doubt: Vec::new(),
        });
    }
    let start = match (query.since, parse_some(&query.after)?) {
        (None, None) => Start::Latest,
        (Some(since), None) => Start::Since(since),
        (_, Some(after)) => Start::After(after),
    };
    let (assets, name) = match cx.some_market(&query.market).await? {
        Some(it) => (vec![it.pair.base, it.pair.quote], Some(it.name.clone())),
        None => (readable(cx).await?, None),
    };
    let is_wanted = |it: &SettledTrade| {
        Some(it.time) >= query.since
            && name.as_ref().is_none_or(|name| cx.is_named(it.trade.id.market, name))
    };
    let (is_latest, mut is_by_time) =
        (matches!(start, Start::Latest), matches!(start, Start::Since(_)));
    let mut page = page_of(cx, (&assets, start), limit, &is_wanted).await?;
    let (is_pruned, is_away) = (!page.pruned.is_empty(), !page.away.is_empty());
    let is_cut = |asset| page.pruned.contains(asset) || page.away.contains(asset);
    if let (Some(units), None) = (cx.some_market(&query.market).await?, &query.after)
        && is_cut(&units.pair.quote)
        && !is_cut(&units.pair.base)
    {
        return from_the_base(cx, &units, (query.since, limit), &page).await;
    }
    if let Some(first) = page.trades.iter().map(|it| it.time).min()
        && is_latest
        && query.by_time == Some(true)
    {
        match cx.client.trades(cx.account()?, &assets, Start::Since(first), usize::MAX).await {
            Err(Error::Unserved(Unserved::Away)) => {}
            by_time => (page, is_by_time) = (by_time?, true),
        }
    }
    // Each trade's cursor is the page's, less the trades after it.
    let mut places = HashMap::<_, _>::from_iter(assets.iter().map(|it| (*it, page.next.get(*it))));
    let mut found = Vec::new();
    for it in page.trades.iter().rev() {
        let mut mark = Bookmark::default();
        mark.shown = if is_by_time { Some(it.rank()) } else { page.next.shown };
        places.iter().for_each(|(asset, place)| mark.set(*asset, place.0, place.1));
        found.extend(is_wanted(it).then_some((it, mark)));
        let own = (it.sequence, it.position);
        places.entry(it.at.group).and_modify(|place| *place = own.min(*place));
    }
    if is_latest {
        found.truncate(limit);
    }
    found.reverse();
    let (mut next, mut has_more) = (page.next.clone(), page.has_more);
    if let Some(last) = found.get(limit - 1).map(|it| it.0.time).filter(|_| !is_latest) {
        let kept = if is_by_time { found.partition_point(|it| it.0.time <= last) } else { limit };
        (next, has_more) = (found[kept - 1].1.clone(), has_more || found.len() > kept);
        found.truncate(kept);
    }
    let show = |(it, mark): (_, Bookmark)| {
        Ok(Trade { cursor: Some(mark.to_string()), ..settled(cx, it)? })
    };
    Ok(Trades {
        trades: found.into_iter().map(show).collect::<Result<_>>()?,
        cursor: next.to_string(),
        has_more,
        until: page.until,
        is_pruned,
        is_away,
        in_doubt: texts(&page.in_doubt),
    })
}

/// In place of a `page` that lacks purchases, since the quote's history ends before the base's.
async fn from_the_base(
    cx: &Context,
    units: &crate::units::Units,
    (since, limit): (Option<Millis>, usize),
    page: &TradePage,
) -> Result<Trades> {
    let start = "0".parse().map_err(|_| Error::Nonsense)?;
    let Backlog { mut trades, next, lacks_fees, .. } = backlog(cx, units, start).await?;
    let mut cursor = next.to_string();
    // Trades need not have settled in the order of their times, so a cursor must say both.
    if let Some(until) = page.until {
        let own = |trade: &Trade| in_base(&trade.cursor).unwrap_or(start);
        let first = trades.iter().take_while(|it| Some(it.time) < since).last().map_or(start, own);
        if trades.iter().any(|it| it.time >= until) {
            cursor = first.without_those_to(until, start).to_string();
        }
        for trade in &mut trades {
            trade.cursor = Some(first.without_those_to(trade.time, own(trade)).to_string());
        }
    }
    trades.retain(|it| Some(it.time) >= since && page.until.is_none_or(|end| it.time < end));
    trades.sort_by_key(|it| it.time);
    if since.is_none() {
        trades.drain(..trades.len().saturating_sub(limit));
    }
    let in_doubt = texts(&page.in_doubt);
    let (until, is_away) = (page.until, lacks_fees);
    Ok(Trades { trades, cursor, has_more: false, until, is_pruned: false, is_away, in_doubt })
}

/// Every asset, but for those that have joined and that this key may not read.
pub async fn readable(cx: &Context) -> Result<Vec<GroupId>> {
    let account = cx.account()?;
    let read = |groups: Vec<_>| async move { cx.client.trading_keys(&groups, account).await };
    Ok(cx.read_each(&None, read).await?.0.into_iter().map(|it| it.0).collect())
}

pub async fn watch_my_trades(cx: &Context, watch: TradeWatch) -> Result<Stream<Trade>> {
    let (began, units) = (cx.moment().await?, cx.market(&watch.market, None).await?);
    let (assets, since) =
        ([units.pair.base, units.pair.quote], watch.since.filter(|_| watch.after.is_none()));
    let mut earlier = Vec::new();
    let mut mark = match (&watch.after, since) {
        (Some(_), _) if let Some(after) = in_base(&watch.after) => {
            let Backlog { trades, next, cut, .. } =
                backlog(cx, &units, after).await?.with_fees()?;
            earlier = cut.map_or(Ok(trades), |why| Err(Error::from(why)))?;
            next
        }
        (Some(given), _) => crate::context::parse(given)?,
        (None, Some(since)) => {
            let page = cx.client.trades(cx.account()?, &assets, Start::Since(since), 0).await?;
            page.pruned
                .is_empty()
                .then_some(page.next)
                .ok_or(Error::from(Unserved::NoSuchHistory))?
        }
        (None, None) => {
            let (mut mark, each) =
                (Bookmark::default(), assets.map(|it| sequence_at(cx, it, &began)));
            for (asset, sequence) in assets.into_iter().zip(try_join_all(each).await?) {
                mark.set(asset, sequence + 1, 0);
            }
            mark
        }
    };
    let each = assets.map(|asset| commits(cx, asset, mark.get(asset).0.saturating_sub(1)));
    let each = try_join_all(each)
        .await
        .map_err(|it: Failure| if earlier.is_empty() { it.resumed_at(&mark) } else { it })?;
    let cx = cx.clone();
    let trades = stream::select_all(each).flat_map(move |commit| {
        let commit = match commit {
            Ok((commit, _)) => commit,
            Err(failure) => return stream::iter(vec![Err(failure.resumed_at(&mark))]),
        };
        let mut shown = Vec::new();
        for it in commit.settled_trades(&cx.genesis) {
            let is_new =
                (it.sequence, it.position) >= mark.get(it.at.group) && Some(it.rank()) > mark.shown;
            if is_new && Some(it.time) >= since && cx.is_named(it.trade.id.market, &units.name) {
                mark.set(it.at.group, it.sequence, it.position + 1);
                shown.push(
                    settled(&cx, &it).map(|it| Trade { cursor: Some(mark.to_string()), ..it }),
                );
            }
        }
        mark.set(commit.proven.header().group, commit.change.sequence + 1, 0);
        stream::iter(shown)
    });
    Ok(stream::iter(earlier).map(Ok).chain(trades).boxed())
}

pub async fn fetch_order_trades(cx: &Context, ById { id }: ById) -> Result<Vec<Trade>> {
    let id = cx.id(&id).await?;
    let mut life = crate::lives::find(cx, id).await?.ok_or(Error::NotOpen(id))?;
    life.check_trades(cx, id).await?;
    if !life.doubts().is_empty() {
        let fills = texts(life.doubts()).join(" ");
        let why = format!("{id} may also have traded in the fills in doubt {fills}");
        return Err(Code::Unavailable.because(why));
    }
    life.trades().map(|it| settled(cx, it)).collect()
}
