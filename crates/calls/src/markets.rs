//! What anyone may read: the network, its markets, their books, trades and candles.

use crate::context::{Context, LiveBook, lock, parse, parse_some};
use crate::failure::{Code, Failure, Result, bad};
use crate::shapes::{InAssets, InMarket, Nothing, Side, texts, word};
use crate::table::Stream;
use crate::units::Units;
use futures_util::{StreamExt, future::join_all, stream};
use harbourline_client::chain::{Cursor, Delta, Link, Width, end_of};
use harbourline_client::{
    Book, Error, Options, Progress, Reply, Unserved, Vigilance, identified_prints, rt,
};
use harbourline_types::{
    self as types, CandlesQuery, Feed, Fetch, GroupId, Millis, Query, Reading, RecordRef,
    SignedHeader, Topic, limits,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

const PAGE: u32 = 100;
/// A walk back through a market's changes ends its page after this many, unless it must reach a time.
const MOST_DELTAS: usize = 4096;
const DELTAS_AT_ONCE: u32 = 64;
const OF_TRADES: Vigilance = Vigilance {
    check_gap: Duration::from_secs(2),
    pause: Duration::from_millis(400),
    backlog: 1024,
    widest: Width { links: 100_000, bytes: 64 << 20 },
};

given! {
    pub struct BookQuery {
        pub market: String,
        /// Levels on each side; by default 100. A stream has at most 1,000.
        pub limit: Option<u32>,
    }

    pub struct BestQuery {
        pub market: String,
        /// The side of the order that would meet it.
        pub side: Side,
    }

    pub struct CandleQuery {
        pub market: String,
        /// Whole minutes, such as `1m`, `15m`, `4h` or `1d`; by default `1m`.
        pub timeframe: Option<String>,
        /// The first that start from then on. With none, the last.
        pub since: Option<Millis>,
        pub before: Option<Millis>,
        pub limit: Option<u32>,
    }

    pub struct TapeQuery {
        pub market: String,
        /// The first from then on, up to a time before which all have settled. With none, the last.
        pub since: Option<Millis>,
        /// An earlier page's `earlier`.
        pub before: Option<String>,
        pub limit: Option<u32>,
    }

    pub struct TapeWatch {
        pub market: String,
        /// A trade's or a page's `cursor`. With none, it starts now.
        pub after: Option<String>,
    }
}

shown! {
    pub struct Asset {
        pub symbol: String,
        pub decimals: u8,
        /// The issuer's account, from which deposits come and to which withdrawals go.
        pub reserve: Option<String>,
    }

    pub struct Market {
        pub name: String,
        pub base: String,
        pub quote: String,
        pub amount_step: String,
        pub price_step: String,
        #[cfg_attr(test, ts(type = "\"open\" | \"halted\" | \"unlisted\" | \"delisted\""))]
        pub state: String,
    }

    /// What this client knows so far.
    pub struct Network {
        pub id: String,
        pub name: String,
        pub is_test: bool,
        /// This client's account, with the capital letters that are its checksum.
        pub account: Option<String>,
        pub assets: Vec<Asset>,
        pub markets: Vec<Market>,
        /// The brokers that answer.
        pub brokers: Vec<String>,
    }

    pub struct Member {
        pub firm: String,
        pub key: String,
        /// Whether it is one of the three that signed this.
        pub has_signed: bool,
    }

    pub struct Vitals {
        pub height: u64,
        pub time: Millis,
        pub resting_offers: u64,
        pub open_fills: u64,
        pub in_doubt: Vec<String>,
        pub members: Vec<Member>,
    }

    pub struct Health {
        pub asset: String,
        /// `null` if no certified answer came.
        pub vitals: Option<Vitals>,
    }

    pub struct Level {
        pub price: String,
        pub amount: String,
        /// The amount at this price and all better ones.
        pub total: String,
    }

    pub struct OrderBook {
        pub market: String,
        /// Best first.
        pub bids: Vec<Level>,
        pub asks: Vec<Level>,
        /// False if it is crossed, but its halves may never have stood so together.
        pub is_consistent: bool,
        /// Undecided fills that may have taken some of it.
        pub in_doubt: Vec<String>,
    }

    pub struct Candle {
        pub start: Millis,
        pub open: String,
        pub high: String,
        pub low: String,
        pub close: String,
        /// In the base asset, and in the quote.
        pub volume: String,
        pub cost: String,
        pub trades: u64,
    }

    pub struct Candles {
        /// Oldest first. An interval with no trade has none.
        pub candles: Vec<Candle>,
        /// The group keeps none that starts before this.
        pub kept_from: Millis,
    }

    pub struct Ticker {
        pub market: String,
        pub last: Option<String>,
        pub bid: Option<String>,
        pub ask: Option<String>,
        /// The last 24 hours, if they had a trade.
        pub day: Option<Candle>,
        /// False if the group has kept candles for less than a day, so that `day` may lack trades.
        pub is_whole: bool,
    }

    /// A trade as anyone sees it.
    pub struct PublicTrade {
        pub id: String,
        pub market: String,
        /// The taker's.
        pub side: Side,
        pub price: String,
        pub amount: String,
        pub time: Millis,
        /// Where its certificate is, for `fetchFill`.
        pub place: String,
        pub cursor: String,
    }

    pub struct Tape {
        /// Oldest first.
        pub trades: Vec<PublicTrade>,
        /// For `watchTrades`, to go on from when the page was read.
        pub cursor: Option<String>,
        /// Asks for the page before. A market with many changes and few trades can give a short page.
        pub earlier: Option<String>,
        /// Whether what came before is not served.
        pub is_pruned: bool,
        pub in_doubt: Vec<String>,
    }
}

pub fn page_size(limit: Option<u32>) -> Result<u32> {
    let limit = Some(limit.unwrap_or(PAGE)).filter(|it| *it > 0);
    limit.ok_or_else(|| bad("a limit is at least 1"))
}

pub async fn fetch_network(cx: &Context, _: Nothing) -> Result<Network> {
    let genesis = &cx.genesis;
    let asset = |group| {
        let types::Asset { symbol, decimals, reserve, .. } = &genesis[group];
        Asset {
            symbol: symbol.clone(),
            decimals: *decimals,
            reserve: reserve.map(|it| it.checksummed()),
        }
    };
    let market = |id| {
        let units = cx.units(id).ok()?;
        Some(Market {
            name: units.name.clone(),
            base: cx.symbol(units.pair.base),
            quote: cx.symbol(units.pair.quote),
            amount_step: units.size.format(1),
            price_step: units.price.format(1),
            state: word(genesis.market_state(id)),
        })
    };
    Ok(Network {
        brokers: cx.client.answering_members().await.into_iter().map(|it| it.address).collect(),
        id: genesis.id().to_string(),
        name: genesis.name.clone(),
        is_test: genesis.test_network,
        account: cx.account().ok().map(|it| it.checksummed()),
        assets: genesis.groups().map(asset).collect(),
        markets: genesis.named_markets().into_iter().filter_map(market).collect(),
    })
}

/// A market is known if either of its groups has answered.
pub async fn load_markets(cx: &Context, nothing: Nothing) -> Result<Network> {
    let each = cx.client.learn_markets().await;
    match each.iter().all(|it| it.1.is_err()).then(|| each.into_iter().next()).flatten() {
        Some((_, Err(error))) => Err(error.into()),
        _ => fetch_network(cx, nothing).await,
    }
}

pub fn members(cx: &Context, signed: &SignedHeader) -> Vec<Member> {
    let holder = |seat: types::Seat| {
        let mut replacements = signed.lineage.iter().rev().map(|it| &it.replacement);
        let founder = &cx.genesis.asset(signed.header.group)?.members[seat.index()];
        let member = replacements.find(|it| it.seat == seat).map_or(founder, |it| &it.member);
        let has_signed = signed.signatures.iter().any(|it| it.0 == seat);
        Some(Member { firm: member.firm.clone(), key: member.key.to_string(), has_signed })
    };
    types::Seat::ALL.into_iter().filter_map(holder).collect()
}

pub async fn fetch_health(cx: &Context, InAssets { assets }: InAssets) -> Result<Vec<Health>> {
    let groups: Vec<GroupId> = match assets {
        Some(assets) => cx.assets(&assets).await?,
        None => cx.genesis.groups().collect(),
    };
    let read = |group| async move {
        let vitals = cx.client.health(group).await.ok().and_then(|read| {
            let Reading::Health { open_fills, in_doubt, resting_offers } = read.value else {
                return None;
            };
            let (header, members) =
                (read.proof.header(), members(cx, &read.proof.extract().header));
            let (height, time, in_doubt) = (header.height, header.time, texts(in_doubt));
            Some(Vitals { height, time, resting_offers, open_fills, in_doubt, members })
        });
        Health { asset: cx.symbol(group), vitals }
    };
    Ok(join_all(groups.into_iter().map(read)).await)
}

fn show_book(units: &Units, book: &Book, depth: usize) -> OrderBook {
    let half = |levels: &[types::Level]| {
        let running = levels.iter().take(depth).scan(0, |total: &mut u128, it| {
            *total += u128::from(it.lots);
            let (price, amount) = (units.price.format(it.price), units.size.format(it.lots));
            Some(Level { price, amount, total: units.size.format_wide(*total) })
        });
        running.collect()
    };
    let (market, in_doubt) = (units.name.clone(), texts(&book.in_doubt));
    OrderBook {
        market,
        bids: half(&book.bids),
        asks: half(&book.asks),
        is_consistent: !book.is_unconfirmed,
        in_doubt,
    }
}

pub async fn fetch_order_book(
    cx: &Context,
    BookQuery { market, limit }: BookQuery,
) -> Result<OrderBook> {
    let depth = page_size(limit)?;
    let read = |units: Arc<Units>| async move {
        Ok(show_book(&units, &cx.client.book(units.id, depth).await?, usize::MAX))
    };
    cx.by_market(&market, read).await
}

async fn best(cx: &Context, units: &Units, side: types::Side) -> Result<Option<String>> {
    let pages = cx.client.half_book(units.id, side, 1).await?;
    Ok(pages.first().and_then(|it| it.value.levels.first()).map(|it| units.price.format(it.price)))
}

pub async fn fetch_best_price(
    cx: &Context,
    BestQuery { market, side }: BestQuery,
) -> Result<Option<String>> {
    let side = types::Side::from(side).opposite();
    cx.by_market(&market, |units| async move { best(cx, &units, side).await }).await
}

/// A stream that was asked for by name would otherwise just fall silent.
async fn replaced(cx: &Context, units: &Units) -> Failure {
    cx.client.successor(units.id).await;
    Code::MarketReplaced.because(format!("{} has a successor; start the stream again", units.name))
}

pub async fn watch_order_book(
    cx: &Context,
    BookQuery { market, limit }: BookQuery,
) -> Result<Stream<OrderBook>> {
    let (depth, units) = (page_size(limit)? as usize, cx.look_up(&market, None).await?);
    let (mut watch, (sender, live)) = (cx.client.watch_book(units.id)?, watch::channel(None));
    let shared: Arc<LiveBook> = Arc::new(live.clone());
    lock(&cx.books).insert(units.id, Arc::downgrade(&shared));
    let (mut task, cx, of) = (rt::JoinSet::new(), cx.clone(), units.clone());
    task.spawn(async move {
        let follow = async {
            loop {
                match watch.next().await {
                    Ok(_) => sender.send_replace(Some(Ok(watch.book(limits::MAX_PAGE as usize)))),
                    Err(error) => break Failure::from(error),
                };
            }
        };
        let failure = tokio::select! { it = follow => it, it = replaced(&cx, &of) => it };
        sender.send_replace(Some(Err(failure)));
    });
    let next = move |(mut live, kept): (LiveBook, _)| {
        let units = units.clone();
        async move {
            live.changed().await.ok()?;
            let book = live.borrow_and_update().clone()?;
            Some((book.map(|it| show_book(&units, &it, depth)), (live, kept)))
        }
    };
    Ok(stream::unfold((live, (task, shared)), next).boxed())
}

fn show_candle(units: &Units, candle: &types::Candle) -> Candle {
    let [open, high, low, close] =
        [candle.open, candle.high, candle.low, candle.close].map(|it| units.price.format(it));
    let (volume, cost) = (units.size.format_wide(candle.lots), units.cost(candle.value));
    Candle { start: candle.start, open, high, low, close, volume, cost, trades: candle.trades }
}

pub async fn fetch_ticker(cx: &Context, InMarket { market }: InMarket) -> Result<Ticker> {
    let read = |units: Arc<Units>| async move {
        let ticker =
            async { Ok(cx.client.read(units.pair.base, Query::Ticker(units.id)).await?.value) };
        let (bid, ask) = (best(cx, &units, types::Side::Buy), best(cx, &units, types::Side::Sell));
        let (Reading::Ticker(ticker), bid, ask) = tokio::try_join!(ticker, bid, ask)? else {
            return Err(Error::Nonsense.into());
        };
        let (last, day) = (
            ticker.last.map(|it| units.price.format(it)),
            ticker.day.map(|it| show_candle(&units, &it)),
        );
        Ok(Ticker { market: units.name.clone(), last, bid, ask, day, is_whole: ticker.is_whole })
    };
    cx.by_market(&market, read).await
}

fn interval_of(timeframe: &str) -> Option<Millis> {
    let units = [("m", 1), ("h", 60), ("d", 1440), ("w", 7 * 1440)];
    let (count, minutes) =
        units.into_iter().find_map(|(unit, it)| Some((timeframe.strip_suffix(unit)?, it)))?;
    count.parse::<Millis>().ok()?.checked_mul(minutes * 60_000).filter(|it| *it > 0)
}

pub async fn fetch_ohlcv(cx: &Context, query: CandleQuery) -> Result<Candles> {
    let interval = interval_of(query.timeframe.as_deref().unwrap_or("1m"));
    let interval = interval.ok_or_else(|| bad("a timeframe is like 1m, 15m, 4h, 1d or 1w"))?;
    let (since, before, limit) = (query.since, query.before, page_size(query.limit)?);
    if limit > limits::MAX_PAGE {
        return Err(bad(format!("a page has at most {} candles", limits::MAX_PAGE)));
    }
    let read = |units: Arc<Units>| async move {
        let query =
            Query::Candles(CandlesQuery { market: units.id, interval, since, before, limit });
        let Reading::Candles(page) = cx.client.read(units.pair.base, query).await?.value else {
            return Err(Error::Nonsense.into());
        };
        let candles = page.candles.iter().map(|it| show_candle(&units, it)).collect();
        Ok(Candles { candles, kept_from: page.kept_from.min((1 << 53) - 1) })
    };
    cx.by_market(&query.market, read).await
}

fn trades_in(units: &Units, delta: &Delta) -> Vec<PublicTrade> {
    let show = |(position, (id, print)): (usize, (harbourline_client::TradeId, &types::Print))| {
        PublicTrade {
            id: id.to_string(),
            market: units.name.clone(),
            side: print.taker_side.into(),
            price: units.price.format(print.price),
            amount: units.size.format(print.lots),
            time: print.time.unwrap_or(delta.time()),
            place: print.record.to_string(),
            cursor: format!("{}.{}", delta.depth.sequence, position + 1),
        }
    };
    identified_prints(units.id, &delta.depth.trades).enumerate().map(show).collect()
}

fn topic(units: &Units) -> Topic {
    Topic { group: units.pair.base, feed: Feed::Market(units.id) }
}

async fn tape(cx: &Context, units: &Units, query: &TapeQuery, most_deltas: usize) -> Result<Tape> {
    let (limit, market) = (page_size(query.limit)? as usize, units.id);
    let mark = match (query.since, &query.before) {
        (Some(_), Some(_)) => return Err(bad("give since or before, not both")),
        (Some(_), None) => {
            match cx.client.read(units.pair.base, Query::Watermark(Some(market))).await?.value {
                Reading::Watermark(mark) => Some(mark),
                _ => return Err(Error::Nonsense.into()),
            }
        }
        _ => None,
    };
    let (mut next, mut cursor, mut in_doubt) =
        (parse_some::<RecordRef>(&query.before)?, None, Vec::new());
    if next.is_none() {
        let head = cx.client.head(topic(units)).await?;
        let (sequence, last) = end_of(&head.value).map_err(Error::from)?;
        next = if let Some(Cursor::Delta(at)) = last { Some(at) } else { None };
        (cursor, in_doubt) = (Some(format!("{}.0", sequence + 1)), texts(head.in_doubt()));
    }
    let from = query.since.zip(mark.as_ref()).map(|(since, mark)| mark.settled_from(since));
    let (mut trades, mut walked, mut is_pruned) = (Vec::new(), 0, false);
    'walk: while let Some(at) = next {
        let fetch = Fetch::deltas(market, at, DELTAS_AT_ONCE);
        let deltas = match cx
            .client
            .request(move |core, now| core.fetch(now, fetch, Options::default()))
            .await
        {
            Ok(Reply::Deltas(deltas)) => deltas,
            Ok(_) => return Err(Error::Nonsense.into()),
            Err(Error::Unserved(Unserved::NoSuchHistory)) => {
                let is_needed =
                    !cx.client.is_before(at.group, at.height, from.unwrap_or(0)).await?;
                (next, is_pruned) = (None, is_needed);
                break;
            }
            Err(error) => return Err(error.into()),
        };
        for delta in deltas {
            if from
                .map_or(trades.len() >= limit || walked >= most_deltas, |from| delta.time() < from)
            {
                break 'walk;
            }
            trades.extend(trades_in(units, &delta).into_iter().rev());
            (next, walked) = (delta.depth.previous, walked + 1);
        }
    }
    trades.reverse();
    if let Some((since, mark)) = query.since.zip(mark) {
        trades.retain(|it| (since..mark.before).contains(&it.time));
        trades.sort_by_key(|it| it.time);
        trades.truncate(limit);
        (next, cursor) = (None, None);
    }
    Ok(Tape { trades, cursor, earlier: next.map(|it| it.to_string()), is_pruned, in_doubt })
}

pub async fn fetch_trades(cx: &Context, query: TapeQuery) -> Result<Tape> {
    let query = &query;
    cx.by_market(&query.market, |units| async move { tape(cx, &units, query, MOST_DELTAS).await })
        .await
}

pub async fn fetch_last_trade(
    cx: &Context,
    InMarket { market }: InMarket,
) -> Result<Option<PublicTrade>> {
    let query = &TapeQuery { market, since: None, before: None, limit: Some(1) };
    let mut tape = cx
        .by_market(&query.market, |units| async move { tape(cx, &units, query, usize::MAX).await })
        .await?;
    if tape.trades.is_empty() && tape.is_pruned {
        return Err(Error::from(Unserved::NoSuchHistory).into());
    }
    Ok(tape.trades.pop())
}

pub async fn watch_trades(
    cx: &Context,
    TapeWatch { market, after }: TapeWatch,
) -> Result<Stream<PublicTrade>> {
    let units = cx.look_up(&market, None).await?;
    let mut follower = cx.client.follow(topic(&units), OF_TRADES).await?;
    let end = end_of(&cx.client.head(topic(&units)).await?.value).map_err(Error::from)?;
    let (first, seen): (u64, usize) = match after.as_ref().map(|it| it.split_once('.')) {
        Some(Some((sequence, seen))) => (parse(sequence)?, parse(seen)?),
        Some(None) => return Err(bad("after is no cursor of a trade")),
        None => (end.0 + 1, 0),
    };
    follower.start_after(first.saturating_sub(1), end).await?;
    let (cx, of) = (cx.clone(), units.clone());
    let links = stream::unfold(follower, |mut it| async { Some((it.next().await, it)) });
    let trades = links.flat_map(move |progress| {
        stream::iter(match progress {
            Ok(Progress::Link(Link::Delta(delta))) => {
                let skipped = if delta.depth.sequence == first { seen } else { 0 };
                trades_in(&units, &delta).into_iter().skip(skipped).map(Ok).collect()
            }
            Ok(_) => Vec::new(),
            Err(error) => vec![Err(error.into())],
        })
    });
    Ok(stream::select(trades, stream::once(async move { Err(replaced(&cx, &of).await) })).boxed())
}
