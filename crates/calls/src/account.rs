//! An account's balances, changes and trades.

use crate::context::{Context, parse, parse_some};
use crate::failure::{Result, bad};
use crate::markets::page_size;
use crate::shapes::{ById, InAssets, texts};
use crate::table::Stream;
use crate::units::Trade;
use futures_util::{StreamExt, future::try_join_all, stream};
use harbourline_client::{AccountCommit, Bookmark, Error, SettledTrade, Start};
use harbourline_types::{Atoms, GroupId, Height, MarketId, Millis, Record};
use std::collections::BTreeMap;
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

    pub struct InAsset {
        pub asset: String,
    }

    pub struct TradeQuery {
        /// By default, all.
        pub market: Option<String>,
        /// The first from then on. With neither this nor `after`, the last.
        pub since: Option<Millis>,
        /// An earlier page's or trade's `cursor`.
        pub after: Option<String>,
        pub limit: Option<u32>,
    }

    pub struct TradeWatch {
        pub market: String,
        /// A page's or a trade's `cursor`. With none, it starts now.
        pub after: Option<String>,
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
        /// Whether some of the history that was asked for is not served.
        pub is_pruned: bool,
        pub in_doubt: Vec<String>,
    }

    pub struct StreamedTrade {
        #[serde(flatten)]
        pub trade: Trade,
        pub cursor: String,
    }
}

fn balance(cx: &Context, group: GroupId, [free, escrowed]: [Atoms; 2], sequence: u64) -> Balance {
    let scale = cx.genesis[group].scale();
    let total = scale.format_wide(u128::from(free) + u128::from(escrowed));
    Balance {
        asset: cx.symbol(group),
        free: scale.format(free),
        escrowed: scale.format(escrowed),
        total,
        sequence,
    }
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
    let shown = each.into_iter().map(|(group, read)| {
        let it = read.value;
        (cx.symbol(group), balance(cx, group, [it.free, it.escrowed], it.sequence))
    });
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

fn change(cx: &Context, commit: &AccountCommit) -> Result<Change> {
    let (header, change) = (commit.proven.header(), &commit.change);
    let scale = cx.genesis[header.group].scale();
    let (mut transfers, mut pooled) = (Vec::new(), None);
    for (_, record) in commit.records() {
        match *record {
            Record::Transferred { id, from, to, amount, .. }
            | Record::Trickled { id, from, to, amount } => {
                let (id, from, to) = (id.to_string(), from.checksummed(), to.checksummed());
                let memo = record.memo().map(|it| it.to_string());
                transfers.push(Transfer { id, from, to, amount: scale.format(amount), memo });
            }
            Record::Pooled { amount, .. } => pooled = Some(scale.format(amount)),
            _ => {}
        }
    }
    Ok(Change {
        balance: balance(cx, header.group, [change.free, change.escrowed], change.sequence),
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
    let asset = cx.client.find_asset(&query.asset).await?;
    cx.client.catch_up().await;
    let page =
        cx.client.history(asset, cx.account()?, query.before, page_size(query.limit)?).await?;
    let changes = page.commits.iter().map(|it| change(cx, it)).collect::<Result<_>>()?;
    Ok(History { changes, earlier: page.next, in_doubt: texts(page.in_doubt) })
}

pub async fn commits(
    cx: &Context,
    asset: GroupId,
    after: Option<u64>,
) -> Result<Stream<AccountCommit>> {
    let watch = cx.client.watch_account(asset, cx.account()?, after).await?;
    Ok(stream::unfold(watch, |mut it| async { Some((it.next().await.map_err(Into::into), it)) })
        .boxed())
}

pub async fn watch_account(
    cx: &Context,
    AccountWatch { asset, after }: AccountWatch,
) -> Result<Stream<Change>> {
    let (commits, cx) =
        (commits(cx, cx.client.find_asset(&asset).await?, after).await?, cx.clone());
    Ok(commits.map(move |commit| change(&cx, &commit?)).boxed())
}

pub async fn watch_balance(cx: &Context, InAsset { asset }: InAsset) -> Result<Stream<Balance>> {
    let group = cx.client.find_asset(&asset).await?;
    let now = cx.client.balance(group, cx.account()?).await?.value;
    let first = balance(cx, group, [now.free, now.escrowed], now.sequence);
    let (commits, cx) = (commits(cx, group, Some(now.sequence)).await?, cx.clone());
    let later = commits.map(move |commit| {
        let it = commit?.change;
        Ok(balance(&cx, group, [it.free, it.escrowed], it.sequence))
    });
    Ok(stream::iter([Ok(first)]).chain(later).boxed())
}

/// Trades in a market's predecessors count as its own.
fn is_in(cx: &Context, market: MarketId, name: Option<&str>) -> bool {
    name.is_none_or(|name| cx.genesis.market_name(market).as_deref() == Some(name))
}

pub async fn fetch_my_trades(cx: &Context, query: TradeQuery) -> Result<Trades> {
    let (account, limit) = (cx.account()?, page_size(query.limit)? as usize);
    let mut start = match (query.since, parse_some(&query.after)?) {
        (None, None) => Start::Latest,
        (Some(since), None) => Start::Since(since),
        (None, Some(after)) => Start::After(after),
        _ => return Err(bad("give since or after, not both")),
    };
    let (assets, name) = match &query.market {
        Some(name) => cx
            .market(name, None)
            .await
            .map(|it| (vec![it.pair.base, it.pair.quote], Some(it.name.clone())))?,
        None => (readable(cx).await?, None),
    };
    let (mut found, mut most, is_latest) = (Vec::new(), limit, matches!(start, Start::Latest));
    // Trades in the assets' other markets take up a page too.
    let page = loop {
        let page = cx.client.trades(account, &assets, start.clone(), most).await?;
        if is_latest {
            found.clear();
        }
        found
            .extend(page.trades.iter().filter(|it| is_in(cx, it.trade.id.market, name.as_deref())));
        if found.len() >= limit || page.trades.len() < most {
            break page;
        } else if is_latest {
            most *= 4;
        } else {
            (start, most) = (Start::After(page.next), limit - found.len());
        }
    };
    Ok(Trades {
        trades: found[found.len().saturating_sub(limit)..]
            .iter()
            .map(|it| settled(cx, it))
            .collect::<Result<_>>()?,
        cursor: page.next.to_string(),
        has_more: page.has_more,
        is_pruned: !page.pruned.is_empty() || !page.away.is_empty(),
        in_doubt: texts(page.in_doubt),
    })
}

/// Every asset, but for those that have joined and that this key may not read.
pub async fn readable(cx: &Context) -> Result<Vec<GroupId>> {
    let account = cx.account()?;
    let read = |groups: Vec<_>| async move { cx.client.trading_keys(&groups, account).await };
    Ok(cx.read_each(&None, read).await?.0.into_iter().map(|it| it.0).collect())
}

pub async fn watch_my_trades(
    cx: &Context,
    TradeWatch { market, after }: TradeWatch,
) -> Result<Stream<StreamedTrade>> {
    let (units, account) = (cx.market(&market, None).await?, cx.account()?);
    let (assets, given) = ([units.pair.base, units.pair.quote], parse_some::<Bookmark>(&after)?);
    let mut mark = given.clone().unwrap_or_default();
    if given.is_none() {
        for (asset, read) in cx.client.balances(&assets, account).await {
            mark.set(asset, read?.value.sequence + 1, 0);
        }
    }
    let each = assets.map(|asset| commits(cx, asset, Some(mark.get(asset).0.saturating_sub(1))));
    let (commits, cx) = (stream::select_all(try_join_all(each).await?), cx.clone());
    let trades = commits.flat_map(move |commit| {
        let trades = match commit {
            Ok(commit) => commit.settled_trades(&cx.genesis),
            Err(failure) => return stream::iter(vec![Err(failure)]),
        };
        let mut shown = Vec::new();
        for it in trades {
            let is_new =
                (it.sequence, it.position) >= mark.get(it.at.group) && Some(it.rank()) > mark.shown;
            if is_new && is_in(&cx, it.trade.id.market, Some(&units.name)) {
                mark.set(it.at.group, it.sequence, it.position + 1);
                shown.push(
                    settled(&cx, &it)
                        .map(|trade| StreamedTrade { trade, cursor: mark.to_string() }),
                );
            }
        }
        stream::iter(shown)
    });
    Ok(trades.boxed())
}

pub async fn fetch_order_trades(cx: &Context, ById { id }: ById) -> Result<Vec<Trade>> {
    let lives = crate::lives::find(cx, parse(&id)?).await?.ok_or(Error::NotOpen(parse(&id)?));
    lives?.trades().map(|it| settled(cx, it)).collect()
}
