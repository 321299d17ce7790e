//! A market's trades as anyone sees them: in pages, and as they come.
//!
//! Trades do not settle in order of time (S5), and a name can pass to a successor (L5). A cursor leads
//! to every later trade once, through both.

use crate::context::{Context, parse_some};
use crate::failure::{Failure, Result, bad};
use crate::markets::page_size;
use crate::shapes::{InMarket, Side, texts};
use crate::table::Stream;
use crate::units::Units;
use futures_util::future::{BoxFuture, pending};
use futures_util::{FutureExt, StreamExt, stream};
use harbourline_client::chain::{self, Delta, Link, Width, end_of};
use harbourline_client::{
    Error, Follower, Options, Progress, Reply, Unserved, Vigilance, identified_prints, rt,
};
use harbourline_types::limits::DELTAS_OF_A_MARKET;
use harbourline_types::{
    Feed, Fetch, Height, Lots, Millis, Query, Reading, RecordRef, Ticks, Topic, Watermark,
};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// A page of the last trades ends after this many of a market's changes, unless it goes by time.
const MOST_DELTAS: usize = 4096;
const DELTAS_AT_ONCE: u32 = 64;
/// How long a page waits for the base's clock to pass the trades that had settled before the call.
const CLOCKS_WITHIN: Duration = Duration::from_secs(3);
const OF_TRADES: Vigilance = Vigilance {
    check_gap: Duration::from_secs(2),
    pause: Duration::from_millis(400),
    backlog: 1024,
    widest: Width { links: 100_000, bytes: 64 << 20 },
};

given! {
    pub struct TapeQuery {
        pub market: String,
        /// The first from then on, by time and to the end of the last one's millisecond.
        pub since: Option<Millis>,
        /// The first after a `cursor` or a `sequence`, in the order of settling.
        pub after: Option<String>,
        /// An earlier page's `earlier`. With none of these three, it gives the last.
        pub before: Option<String>,
        /// Gives the last by their times, so that a page `since` the last of them skips none.
        pub by_time: Option<bool>,
        pub limit: Option<u32>,
    }

    pub struct TapeWatch {
        pub market: String,
        /// A `cursor`, a `sequence` or an error's `resume`. With none, it starts now.
        pub after: Option<String>,
    }
}

shown! {
    /// A trade as anyone sees it.
    pub struct PublicTrade {
        pub id: String,
        pub fill: String,
        pub market: String,
        /// The taker's.
        pub side: Side,
        pub price: String,
        pub amount: String,
        pub time: Millis,
        /// Where its certificate is, for `fetchFill`.
        pub place: String,
        /// Trades that were published together share one. It is text, since it may pass 2^53.
        pub sequence: String,
        /// Whether it is the last with its `sequence`, of those that a cursor leads to.
        pub ends_sequence: bool,
        pub cursor: String,
    }

    #[derive(Default)]
    pub struct Tape {
        /// Oldest first.
        pub trades: Vec<PublicTrade>,
        /// For `watchTrades`, to go on from when a page of the last trades was read.
        pub cursor: Option<String>,
        /// Asks for the page before. A market with many changes and few trades can give a short page.
        pub earlier: Option<String>,
        /// A page by time has no trade from then on, since an earlier one may yet settle.
        pub until: Option<Millis>,
        /// Whether some of the history that was asked for is no longer kept.
        pub is_pruned: bool,
        /// The same, if a member that is away may keep it.
        pub is_away: bool,
        pub in_doubt: Vec<String>,
    }

    pub struct LastTrade {
        pub trade: Option<PublicTrade>,
        /// With no trade, whether earlier history is no longer kept.
        pub is_pruned: bool,
        /// Undecided fills that may have come since.
        pub in_doubt: Vec<String>,
    }
}

/// The number of a change of the market, and of a trade in it.
type Place = (u64, u32);
const AFTER_ALL: u32 = u32::MAX;
const NOWHERE: Place = (u64::MAX, 0);

/// Leads to the trades that settled after `place`, less those up to `shown`, which a page by time had.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    place: Place,
    shown: Option<(Millis, Place)>,
}

impl std::str::FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Cursor, Self::Err> {
        let numbers = |text: &str| text.split('-').map(|it| it.parse().ok()).collect();
        let read = || {
            let (place, shown) = text.split_once('/').map_or((text, None), |it| (it.0, Some(it.1)));
            let place: Option<Vec<u64>> = numbers(place);
            let place = match place?[..] {
                [sequence] => (sequence, AFTER_ALL),
                [sequence, trade] => (sequence, trade.try_into().ok()?),
                _ => return None,
            };
            let Some(shown) = shown else { return Some(Cursor { place, shown: None }) };
            let [time, sequence, trade] = numbers(shown)?[..] else { return None };
            Some(Cursor { place, shown: Some((time, (sequence, trade.try_into().ok()?))) })
        };
        read().ok_or("that is no cursor or sequence of a market's trade")
    }
}

impl std::fmt::Display for Cursor {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.place {
            (sequence, AFTER_ALL) => write!(out, "{sequence}")?,
            (sequence, trade) => write!(out, "{sequence}-{trade}")?,
        }
        self.shown.map_or(Ok(()), |(time, (at, trade))| write!(out, "/{time}-{at}-{trade}"))
    }
}

impl Cursor {
    fn after(sequence: u64) -> Cursor {
        Cursor { place: (sequence, AFTER_ALL), shown: None }
    }

    /// The same, less the trade at `last` with this `time`, and all that are dated earlier.
    pub fn without_those_to(self, time: Millis, last: Cursor) -> Cursor {
        Cursor { shown: Some((time, last.place)), ..self }
    }

    /// The last change that lies wholly behind it.
    pub fn whole(&self) -> u64 {
        self.place.0.saturating_sub(u64::from(self.place.1 != AFTER_ALL))
    }

    /// The cursor that goes on from a trade, if this one leads to that.
    pub fn past(&self, time: Millis, place: Place) -> Option<Cursor> {
        (place > self.place && Some((time, place)) > self.shown)
            .then_some(Cursor { place, ..*self })
    }

    fn later(&self, mut rows: Vec<Row>) -> Vec<Row> {
        rows.retain_mut(|row| {
            self.past(row.trade.time, row.place)
                .map(|it| row.trade.cursor = it.to_string())
                .is_some()
        });
        rows.last_mut().into_iter().for_each(|it| it.trade.ends_sequence = true);
        rows
    }
}

/// The number before a chain's first link. Each market of one name has its own (L2).
fn origin(sequence: u64) -> u64 {
    sequence - sequence % DELTAS_OF_A_MARKET
}

fn topic(units: &Units) -> Topic {
    Topic { group: units.pair.base, feed: Feed::Market(units.id) }
}

pub struct Row {
    pub place: Place,
    pub price: Ticks,
    pub lots: Lots,
    pub trade: PublicTrade,
}

impl Row {
    pub fn rank(&self) -> (Millis, Place) {
        (self.trade.time, self.place)
    }
}

/// A delta's trades. One from before format 5 has the time of the commit in which it settled, and is
/// left out, as `cut` then says, if that is not served.
async fn rows(
    cx: &Context,
    units: &Units,
    delta: &Delta,
    cut: &mut Option<Unserved>,
) -> Result<Vec<Row>> {
    let (mut rows, sequence) = (Vec::<Row>::new(), delta.depth.sequence);
    for (position, (id, print)) in
        Vec::from_iter((0..).zip(identified_prints(units.id, &delta.depth.trades)))
    {
        let time = match print.time {
            Some(time) => time,
            None => match cx.time_of(print.record, false).await {
                Ok(time) => time,
                Err(Error::Unserved(why)) if why.ends_history() => {
                    *cut = Some(cut.filter(|it| *it == Unserved::Away).unwrap_or(why));
                    continue;
                }
                Err(error) => return Err(error.into()),
            },
        };
        let trade = PublicTrade {
            id: id.to_string(),
            fill: print.fill.to_string(),
            market: units.name.clone(),
            side: print.taker_side.into(),
            price: units.price.format(print.price),
            amount: units.size.format(print.lots),
            time,
            place: print.record.to_string(),
            sequence: sequence.to_string(),
            ends_sequence: false,
            cursor: format!("{sequence}-{position}"),
        };
        rows.push(Row { place: (sequence, position), price: print.price, lots: print.lots, trade });
    }
    rows.last_mut().into_iter().for_each(|it| it.trade.ends_sequence = true);
    Ok(rows)
}

/// Goes back through a market's changes.
pub struct Walk<'a> {
    cx: &'a Context,
    units: &'a Units,
    next: Option<RecordRef>,
    deltas: VecDeque<Delta>,
    /// How many the next fetch asks for.
    page: u32,
    /// The number of the change at `next`, and the group's time when the last was read.
    sequence: u64,
    read_at: Millis,
    pub in_doubt: Vec<String>,
    /// Why some of what was wanted is not served.
    pub cut: Option<Unserved>,
}

impl<'a> Walk<'a> {
    pub async fn new(cx: &'a Context, units: &'a Units) -> Result<Walk<'a>> {
        let head = cx.client.head(topic(units)).await?;
        let (sequence, last) = end_of(&head.value).map_err(Error::from)?;
        let next = if let Some(chain::Cursor::Delta(at)) = last { Some(at) } else { None };
        let (in_doubt, read_at) = (texts(head.in_doubt()), head.proof.header().time);
        let (deltas, page) = (VecDeque::new(), DELTAS_AT_ONCE);
        Ok(Walk { cx, units, next, deltas, page, sequence, read_at, in_doubt, cut: None })
    }

    /// The next that was made at `from` or later.
    async fn delta(&mut self, from: Millis) -> Result<Option<Delta>> {
        let Some(at) = self.next else { return Ok(None) };
        if self.deltas.is_empty() {
            let (fetch, client) = (Fetch::deltas(self.units.id, at, self.page), &self.cx.client);
            self.page = DELTAS_AT_ONCE;
            match client.request(move |core, now| core.fetch(now, fetch, Options::default())).await
            {
                Ok(Reply::Deltas(deltas)) => self.deltas = deltas.into(),
                Ok(_) => return Err(Error::Nonsense.into()),
                Err(Error::Unserved(why)) if why.ends_history() => {
                    let is_needed = !client.is_before(at.group, at.height, from).await?;
                    (self.next, self.cut) = (None, is_needed.then_some(why).or(self.cut));
                    return Ok(None);
                }
                Err(error) => return Err(error.into()),
            }
        }
        let delta = self.deltas.pop_front_if(|it| it.time() >= from);
        if let Some(it) = &delta {
            (self.next, self.sequence) = (it.depth.previous, it.depth.sequence.saturating_sub(1));
        }
        Ok(delta)
    }

    /// The same one's trades.
    pub async fn next(&mut self, from: Millis) -> Result<Option<Vec<Row>>> {
        let Some(delta) = self.delta(from).await? else { return Ok(None) };
        rows(self.cx, self.units, &delta, &mut self.cut).await.map(Some)
    }

    fn page(self, rows: impl IntoIterator<Item = Row>) -> Tape {
        Tape {
            trades: rows.into_iter().map(|it| it.trade).collect(),
            is_pruned: self.cut == Some(Unserved::NoSuchHistory),
            is_away: self.cut == Some(Unserved::Away),
            in_doubt: self.in_doubt,
            ..Tape::default()
        }
    }
}

/// With `waits`, it is past every trade that had settled at first, unless it cannot soon be.
pub async fn watermark(cx: &Context, units: &Units, waits: bool) -> Result<Watermark> {
    let (deadline, mut owed) = (rt::Instant::now() + CLOCKS_WITHIN, None);
    loop {
        let read = cx.client.read(units.pair.base, Query::Watermark(Some(units.id))).await?;
        let may_wait = waits && read.in_doubt().is_empty();
        let Reading::Watermark(mark) = read.value else { return Err(Error::Nonsense.into()) };
        let behind = owed.get_or_insert(mark.latest()).checked_sub(mark.before);
        let left = deadline.saturating_duration_since(rt::Instant::now());
        match behind.map(Duration::from_millis).filter(|it| may_wait && *it < left) {
            Some(behind) => rt::sleep(behind).await,
            None => return Ok(mark),
        }
    }
}

/// The last to settle.
async fn latest(
    cx: &Context,
    units: &Units,
    before: Option<RecordRef>,
    (limit, most_deltas): (usize, usize),
) -> Result<Tape> {
    let (mut walk, mut found) = (Walk::new(cx, units).await?, Vec::new());
    let cursor = before.is_none().then(|| walk.sequence.to_string());
    walk.next = before.or(walk.next);
    for _ in 0..most_deltas {
        let Some(rows) = walk.next(0).await? else { break };
        found.extend(rows.into_iter().rev());
        if found.len() >= limit {
            break;
        }
    }
    let earlier = walk.next.map(|it| it.to_string());
    Ok(Tape { cursor, earlier, ..walk.page(found.into_iter().rev()) })
}

async fn after(
    cx: &Context,
    units: &Units,
    (cursor, since): (Cursor, Millis),
    limit: usize,
) -> Result<Tape> {
    let from = if since > 0 { watermark(cx, units, false).await?.settled_from(since) } else { 0 };
    let (mut walk, mut found) = (Walk::new(cx, units).await?, VecDeque::new());
    while walk.sequence > cursor.whole()
        && let Some(rows) = walk.next(from).await?
    {
        let wanted = cursor.later(rows).into_iter().filter(|it| it.trade.time >= since);
        wanted.rev().for_each(|it| found.push_front(it));
        found.truncate(limit);
    }
    Ok(walk.page(found))
}

/// Keeps the oldest `limit` and the rest of the last one's millisecond. Gives the first of the others
/// to settle.
fn trim(rows: &mut Vec<Row>, limit: usize) -> Place {
    rows.sort_by_key(Row::rank);
    let Some(last) = rows.get(limit - 1).map(|it| it.trade.time) else { return NOWHERE };
    let kept = rows.partition_point(|it| it.trade.time <= last);
    rows.drain(kept..).map(|it| it.place).min().unwrap_or(NOWHERE)
}

async fn by_time(cx: &Context, units: &Units, since: Option<Millis>, limit: usize) -> Result<Tape> {
    let mark = watermark(cx, units, true).await?;
    let (mut walk, mut found) = (Walk::new(cx, units).await?, Vec::new());
    // `passed` is the first to settle of the trades that are too late for the page.
    let (mut from, mut passed, mut held) = (mark.settled_from(since.unwrap_or(0)), NOWHERE, limit);
    while let Some(rows) = walk.next(from).await? {
        let has_news = !rows.is_empty();
        for row in rows.into_iter().filter(|it| Some(it.trade.time) >= since) {
            if row.trade.time < mark.before {
                found.push(row)
            } else {
                passed = passed.min(row.place)
            }
        }
        if since.is_none() && has_news && found.len() >= limit {
            found.sort_by_key(Row::rank);
            found.drain(..found.len() - limit);
            from = mark.settled_from(found[0].trade.time);
        } else if found.len() > held.saturating_mul(2) {
            passed = passed.min(trim(&mut found, limit));
            held = found.len();
        }
    }
    passed = passed.min(trim(&mut found, limit));
    lead_to_later(&mut found, passed);
    Ok(Tape { until: Some(mark.before), ..walk.page(found) })
}

/// Makes each cursor lead to just the later trades, which need not have settled later.
fn lead_to_later(rows: &mut [Row], mut passed: Place) {
    let last_shown = rows.iter().scan((0, 0), |last, it| {
        *last = it.place.max(*last);
        Some(*last)
    });
    for (shown, row) in Vec::from_iter(last_shown).into_iter().zip(rows).rev() {
        let place = if row.place < passed { row.place } else { (passed.0 - 1, AFTER_ALL) };
        if (place, shown) != (row.place, row.place) {
            row.trade.cursor = Cursor { place, shown: Some(row.rank()) }.to_string();
        }
        passed = passed.min(row.place);
    }
}

/// The market that numbers its changes so, and those that have had its name since.
async fn markets_from(cx: &Context, name: &str, sequence: u64) -> Result<VecDeque<Arc<Units>>> {
    let mut markets = VecDeque::from(cx.namesakes(name).await?);
    if sequence == 0 {
        return Ok(markets);
    }
    for first in (0..markets.len()).rev() {
        if origin(Walk::new(cx, &markets[first]).await?.sequence) == origin(sequence) {
            return Ok(markets.split_off(first));
        }
    }
    Err(bad(format!("after is no cursor or sequence of {name}")))
}

pub async fn fetch_trades(cx: &Context, query: TapeQuery) -> Result<Tape> {
    let (limit, before) = (page_size(query.limit)? as usize, parse_some(&query.before)?);
    let mut cursor = parse_some::<Cursor>(&query.after)?;
    if query.since.is_none() && cursor.is_none() {
        let is_by_time = query.by_time == Some(true) && before.is_none();
        let read = |units: Arc<Units>| async move {
            match is_by_time {
                true => by_time(cx, &units, None, limit).await,
                false => latest(cx, &units, before, (limit, MOST_DELTAS)).await,
            }
        };
        return cx.by_market(&query.market, read).await;
    } else if before.is_some() {
        return Err(bad("give before by itself"));
    }
    let mut all = Tape::default();
    for units in markets_from(cx, &query.market, cursor.unwrap_or_default().place.0).await? {
        let left = limit - all.trades.len();
        let mut page = match cursor {
            Some(cursor) => after(cx, &units, (cursor, query.since.unwrap_or(0)), left).await?,
            None => by_time(cx, &units, query.since, left).await?,
        };
        all.trades.append(&mut page.trades);
        all = Tape { trades: all.trades, ..page };
        if all.trades.len() >= limit || all.is_pruned || all.is_away || !all.in_doubt.is_empty() {
            break;
        }
        cursor = cursor.map(|_| Cursor::default());
    }
    Ok(all)
}

/// What earlier searches have learnt, so that no change is fetched twice.
#[derive(Debug, Default)]
pub struct Search {
    found: Option<PublicTrade>,
    is_pruned: bool,
    newest: u64,
    /// Runs of changes after `found`, oldest first: each one's last, and the number before it.
    unsearched: Vec<((Option<RecordRef>, u64), u64)>,
}

async fn last_trade(cx: &Context, units: &Units) -> Result<LastTrade> {
    let mut walk = Walk::new(cx, units).await?;
    let search = &mut *units.last_trade.lock().await;
    if walk.sequence > search.newest {
        search.unsearched.push(((walk.next, walk.sequence), search.newest));
        search.newest = walk.sequence;
    }
    while let Some(((next, sequence), end)) = search.unsearched.last_mut() {
        if walk.next != *next {
            (walk.next, walk.sequence, walk.deltas) = (*next, *sequence, VecDeque::new());
        }
        let rows = if *sequence > *end { walk.next(0).await? } else { None };
        match (rows.map(|mut it| it.pop()), walk.cut) {
            (_, Some(Unserved::Away)) => return Err(Error::from(Unserved::Away).into()),
            (Some(None), None) => (*next, *sequence) = (walk.next, walk.sequence),
            (None, None) => drop(search.unsearched.pop()),
            (row, _) => {
                search.found = row.flatten().map(|it| it.trade);
                (search.is_pruned, search.unsearched) = (search.found.is_none(), Vec::new());
            }
        }
    }
    let (trade, is_pruned) = (search.found.clone(), search.is_pruned);
    Ok(LastTrade { trade, is_pruned, in_doubt: walk.in_doubt })
}

pub async fn fetch_last_trade(cx: &Context, InMarket { market }: InMarket) -> Result<LastTrade> {
    let search = cx.by_market(&market, |units| async move { last_trade(cx, &units).await });
    rt::timeout(cx.client.read_timeout(), search).await.unwrap_or_else(|_| {
        let why = "the search for the last trade has not ended; the next call goes on with it";
        Err(crate::failure::Code::Unavailable.because(why))
    })
}

/// Follows one market of a name, and then its successors.
struct Following {
    cx: Context,
    name: String,
    units: Arc<Units>,
    cursor: Cursor,
    follower: Option<Follower>,
    /// The last change that the market is known to have.
    end: u64,
    is_replaced: BoxFuture<'static, ()>,
    /// What had settled by this height is from before the watch, though it is published later.
    began_at: Height,
}

impl Following {
    async fn start(&mut self) -> Result<bool> {
        let client = &self.cx.client;
        let mut follower = client.follow(topic(&self.units), OF_TRADES).await?;
        let head = client.head(topic(&self.units)).await?;
        let end = end_of(&head.value).map_err(Error::from)?;
        self.cursor.place = self.cursor.place.max((origin(end.0), AFTER_ALL));
        self.end = end.0;
        follower.start_after(self.cursor.whole(), end).await?;
        let (client, market) = (client.clone(), self.units.id);
        self.is_replaced = match self.name.starts_with("id:") {
            true => pending().boxed(),
            false => async move { _ = client.successor(market).await }.boxed(),
        };
        self.follower = Some(follower);
        Ok(head.in_doubt().is_empty())
    }

    async fn next(&mut self) -> Result<Vec<Row>> {
        loop {
            let all = self.cx.known_namesakes(&self.name)?;
            let successor = all.into_iter().skip_while(|it| it.id != self.units.id).nth(1);
            // A market's last trades, even of fills that were in doubt, come before its successor's.
            if successor.is_some() && self.cursor.whole() >= self.end || self.follower.is_none() {
                let is_decided = self.start().await?;
                match successor.filter(|_| self.cursor.whole() >= self.end) {
                    Some(next) if is_decided => {
                        (self.units, self.cursor, self.follower) = (next, Cursor::default(), None);
                    }
                    Some(_) => rt::sleep(Duration::from_secs(1)).await,
                    None => {}
                }
                continue;
            }
            let Some(follower) = &mut self.follower else { continue };
            let progress = tokio::select! {
                progress = follower.next() => progress?,
                () = &mut self.is_replaced, if successor.is_none() => {
                    self.follower = None;
                    continue;
                }
            };
            if let Progress::Link(Link::Delta(delta)) = progress {
                let mut cut = None;
                let mut rows = rows(&self.cx, &self.units, &delta, &mut cut).await?;
                let prints = &delta.depth.trades;
                rows.retain(|it| prints[it.place.1 as usize].record.height > self.began_at);
                let rows = self.cursor.later(rows);
                if cut == Some(Unserved::Away) {
                    return Err(Error::from(Unserved::Away).into());
                }
                self.cursor.place = (delta.depth.sequence, AFTER_ALL);
                return Ok(rows);
            }
        }
    }
}

pub async fn watch_trades(
    cx: &Context,
    TapeWatch { market: name, after }: TapeWatch,
) -> Result<Stream<PublicTrade>> {
    let began = cx.moment().await?;
    let mut began_at = 0;
    let (units, cursor) = match parse_some::<Cursor>(&after)? {
        Some(cursor) => (markets_from(cx, &name, cursor.place.0).await?[0].clone(), cursor),
        None => {
            let units = cx.look_up(&name, None).await?;
            let mut walk = Walk::new(cx, &units).await?;
            let (height, time) = began.in_group(units.pair.base, walk.read_at);
            (walk.page, began_at) = (4, height);
            while walk.next.is_some_and(|at| at.height > height)
                && walk.delta(time).await?.is_some()
            {}
            (units.clone(), Cursor::after(walk.sequence))
        }
    };
    let (cx, is_replaced) = (cx.clone(), pending().boxed());
    let mut following =
        Following { cx, name, units, cursor, follower: None, end: 0, is_replaced, began_at };
    let resuming = |it: &Following, failure: Failure| failure.resumed_at(it.cursor);
    following.start().await.map_err(|it| resuming(&following, it))?;
    let changes = stream::unfold(following, move |mut it| async move {
        let trades = match it.next().await {
            Ok(rows) => rows.into_iter().map(|row| Ok(row.trade)).collect(),
            Err(failure) => vec![Err(resuming(&it, failure))],
        };
        Some((stream::iter(trades), it))
    });
    Ok(changes.flatten().boxed())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(time: Millis, place: Place) -> Row {
        let (text, side) = (String::new, Side::Buy);
        let trade = PublicTrade {
            id: text(),
            fill: text(),
            market: text(),
            side,
            price: text(),
            amount: text(),
            time,
            place: text(),
            sequence: text(),
            ends_sequence: false,
            cursor: Cursor { place, shown: None }.to_string(),
        };
        Row { place, price: 1, lots: 1, trade }
    }

    #[test]
    fn a_page_by_time_ends_with_its_millisecond_and_each_cursor_leads_to_just_the_later_trades() {
        for seed in 0..300u64 {
            let time = |at: u64| (seed * 7919 + at * 104_729).pow(2) % 1009 % 6 + at / 2;
            let all =
                || Vec::from_iter((0..12).map(|at| row(time(at), (1 + at / 3, at as u32 % 3))));
            let (mut page, limit) = (all(), 1 + seed as usize % 12);
            let passed = trim(&mut page, limit);
            lead_to_later(&mut page, passed);
            let last = page[limit - 1].trade.time;
            assert_eq!(page.len(), all().iter().filter(|it| it.trade.time <= last).count());
            for shown in &page {
                let cursor: Cursor = shown.trade.cursor.parse().unwrap();
                let later = all().into_iter().filter(|it| it.rank() > shown.rank());
                assert!(later.map(|it| it.place).eq(cursor.later(all()).iter().map(|it| it.place)));
            }
        }
    }

    #[test]
    fn the_last_trade_that_a_cursor_leads_to_ends_its_sequence() {
        let mut published = vec![row(9, (1, 0)), row(5, (1, 1))];
        published[1].trade.ends_sequence = true;
        let cursor = Cursor { place: (0, AFTER_ALL), shown: Some(published[1].rank()) };
        let later = cursor.later(published);
        assert!(later.iter().map(|it| (it.place, it.trade.ends_sequence)).eq([((1, 0), true)]));
    }

    #[test]
    fn only_a_cursor_is_read_as_one() {
        for text in ["", "-1", "1-", "1-2-3", "1/2", "1-99999999999", "1/1-2-3/4", "x"] {
            assert!(text.parse::<Cursor>().is_err(), "{text}");
        }
    }
}
