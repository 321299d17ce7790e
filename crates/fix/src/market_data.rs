//! Books, as a full refresh after each change.

use crate::calls::Line;
use crate::desk::Event;
use crate::message::{Flaw, Message};
use crate::tags::*;
use crate::terms::{Cause, Refusal, allow_only};
use crate::trading::Trading;
use crate::wire::Wire;
use harbourline_client::Book;
use harbourline_types::{Level, MarketId};
use std::cmp::Ordering;
use std::collections::{BTreeSet, HashMap};
use std::fmt::Display;
use tokio::task::JoinSet;

/// Requests that a session may have running.
const MOST_REQUESTS: usize = 256;
/// Levels of one side in a refresh. A request for more is rejected if the book has more.
const MOST_LEVELS: u32 = 10_000;
const FIELDS: [u32; 9] = [
    MD_REQ_ID,
    SUBSCRIPTION_REQUEST_TYPE,
    MARKET_DEPTH,
    MD_UPDATE_TYPE,
    AGGREGATED_BOOK,
    NO_MD_ENTRY_TYPES,
    MD_ENTRY_TYPE,
    NO_RELATED_SYM,
    SYMBOL,
];
/// Values of MDEntryType.
const BID: &str = "0";
const OFFER: &str = "1";
const TRADE: &str = "2";

/// The values of MDReqRejReason.
#[derive(Clone, Copy)]
enum Reason {
    Symbol = 0,
    Duplicate = 1,
    Bandwidth = 2,
    Depth = 5,
    UpdateType = 6,
    Aggregation = 7,
    EntryType = 8,
}

struct Rejection(Option<Reason>, String);

impl<E: std::error::Error> From<E> for Rejection {
    fn from(error: E) -> Rejection {
        Rejection(None, error.to_string())
    }
}

impl Rejection {
    fn message(self, name: &str) -> Message {
        (Message::new(MARKET_DATA_REQUEST_REJECT).with(MD_REQ_ID, name))
            .with_any(MD_REQ_REJ_REASON, self.0.map(|reason| reason as u8))
            .with(TEXT, self.1)
    }
}

fn require(holds: bool, reason: Option<Reason>, text: impl Display) -> Result<(), Rejection> {
    if holds { Ok(()) } else { Err(Rejection(reason, text.to_string())) }
}

#[derive(Default)]
pub struct Subscriptions {
    /// By MDReqID.
    running: HashMap<String, Running>,
    serial: u64,
}

struct Running {
    /// Tells a request from an earlier one with its MDReqID.
    serial: u64,
    /// The refreshes that it has yet to get, unless it is a subscription.
    owed: Option<usize>,
    _tasks: JoinSet<()>,
}

/// One market of a request.
struct Feed {
    line: Line,
    request: (String, u64),
    market: MarketId,
    /// One more than [`MOST_LEVELS`] at most.
    depth: u32,
    /// The MDEntryTypes.
    wanted: Vec<String>,
}

impl Subscriptions {
    pub fn request(
        &mut self,
        wire: &mut Wire,
        trading: &mut Trading,
        request: &Message,
    ) -> Result<(), Flaw> {
        let name = request.need(MD_REQ_ID)?;
        let result = if request.get(SUBSCRIPTION_REQUEST_TYPE) == Some("2") {
            require(self.running.remove(name).is_some(), None, "there is no such subscription")
        } else {
            request.need(SYMBOL)?;
            request.need(MD_ENTRY_TYPE)?;
            self.start(trading, request, name, request.number(MARKET_DEPTH)?)
        };
        result.unwrap_or_else(|rejection| wire.send(rejection.message(name)));
        Ok(())
    }

    fn start(
        &mut self,
        trading: &mut Trading,
        request: &Message,
        name: &str,
        depth: u64,
    ) -> Result<(), Rejection> {
        let is_new = !self.running.contains_key(name);
        require(
            is_new,
            Some(Reason::Duplicate),
            "that MDReqID is in use, and its request goes on",
        )?;
        require(self.running.len() < MOST_REQUESTS, Some(Reason::Bandwidth), "too many requests")?;
        allow_only(request, &[&FIELDS]).map_err(|refusal| Rejection(None, refusal.text))?;
        let is_full = request.get(MD_UPDATE_TYPE) != Some("1");
        require(is_full, Some(Reason::UpdateType), "only full refreshes are sent")?;
        let is_aggregated = request.get(AGGREGATED_BOOK) != Some("N");
        require(is_aggregated, Some(Reason::Aggregation), "a book has one entry for each price")?;
        let wanted: Vec<_> = request.all(MD_ENTRY_TYPE).map(String::from).collect();
        let are_known = wanted.iter().all(|kind| [BID, OFFER, TRADE].contains(&&**kind));
        require(are_known, Some(Reason::EntryType), "MDEntryType must be 0, 1 or 2")?;
        let find = |symbol| trading.genesis.find_market(symbol).map(|(market, _)| market);
        let markets = request.all(SYMBOL).map(find).collect::<Result<BTreeSet<_>, _>>();
        let markets = markets.map_err(|error| {
            let Refusal { cause, text } =
                trading.unless_unconfirmed(Cause::UnknownSymbol.because(error));
            Rejection(matches!(cause, Cause::UnknownSymbol).then_some(Reason::Symbol), text)
        })?;
        let line = trading.line().map_err(|error| Rejection(None, error.to_string()))?;
        let depth = u32::try_from(depth).ok().filter(|depth| (1..=MOST_LEVELS).contains(depth));
        let depth = depth.unwrap_or(MOST_LEVELS + 1);
        let goes_on = request.get(SUBSCRIPTION_REQUEST_TYPE) == Some("1");
        self.serial += 1;
        let (serial, owed) = (self.serial, (!goes_on).then_some(markets.len()));
        let feeds = markets.into_iter().map(|market| {
            let (line, request, wanted) = (line.clone(), (name.into(), serial), wanted.clone());
            Feed { line, request, market, depth, wanted }.run(goes_on)
        });
        self.running.insert(name.into(), Running { serial, owed, _tasks: feeds.collect() });
        Ok(())
    }

    /// What was on its way when a request ended is dropped.
    pub fn pass_on(&mut self, wire: &mut Wire, serial: u64, mut message: Message) {
        let name = &*message.get(MD_REQ_ID).unwrap_or_default().to_owned();
        if !wire.fits(&message) {
            let why = format!("tag {MAX_MESSAGE_SIZE}: a refresh is longer; ask for fewer levels");
            message = Rejection(Some(Reason::Depth), why).message(name);
        }
        let Some(running) = self.running.get_mut(name).filter(|it| it.serial == serial) else {
            return;
        };
        running.owed = running.owed.map(|owed| owed - 1);
        if running.owed == Some(0) || message.kind == MARKET_DATA_REQUEST_REJECT {
            self.running.remove(name);
        }
        wire.send(message);
    }

    pub fn clear(&mut self) {
        self.running.clear();
    }
}

impl Feed {
    /// What cannot be shown whole and current ends its request, with a reject.
    async fn run(self, goes_on: bool) {
        let result = tokio::select! {
            result = async { if goes_on { self.follow().await } else { self.read().await } } => result,
            _ = self.line.client.successor(self.market), if goes_on => {
                Err(Rejection(None, "the symbol has passed to a new market; subscribe again".into()))
            }
        };
        if let Err(rejection) = result {
            self.post(rejection.message(&self.request.0)).await;
        }
    }

    async fn read(&self) -> Result<(), Rejection> {
        let book = self.line.client.book(self.market, self.depth).await?;
        self.post(self.refresh(&book, &[])?).await;
        Ok(())
    }

    async fn follow(&self) -> Result<(), Rejection> {
        let mut watch = self.line.client.watch_book(self.market)?;
        let (mut sides, mut shown, mut trades) = (Vec::new(), None, Vec::new());
        loop {
            let update = watch.next().await?;
            if !sides.contains(&update.side) {
                sides.push(update.side);
            } else if update.is_snapshot {
                require(!self.wants(TRADE), None, "the feed fell behind, and trades were missed")?;
            }
            let new = update.trades.iter().filter(|_| self.wants(TRADE));
            trades.extend(new.map(|trade| Level { price: trade.price, lots: trade.lots }));
            let book = watch.book(self.depth as usize);
            if sides.len() == 2 && (shown.as_ref() != Some(&book) || !trades.is_empty()) {
                self.post(self.refresh(&book, &std::mem::take(&mut trades))?).await;
                shown = Some(book);
            }
        }
    }

    fn wants(&self, kind: &str) -> bool {
        self.wanted.iter().any(|wanted| wanted == kind)
    }

    async fn post(&self, message: Message) {
        _ = self.line.events.send(Event::MarketData(self.request.1, message)).await;
    }

    fn refresh(&self, book: &Book, trades: &[Level]) -> Result<Message, Rejection> {
        let genesis = self.line.client.genesis();
        let market = genesis.pair(self.market);
        let (scales, mut entries) = (genesis.scales(market), Vec::new());
        for (kind, levels) in [(BID, &book.bids[..]), (OFFER, &book.asks), (TRADE, trades)] {
            let fits = !self.wants(kind) || kind == TRADE || levels.len() <= MOST_LEVELS as usize;
            let text = format!("the book has over {MOST_LEVELS} levels; ask for fewer");
            require(fits, Some(Reason::Depth), text)?;
            entries.extend(levels.iter().filter(|_| self.wants(kind)).map(|level| (kind, level)));
        }
        let start = Message::new(MARKET_DATA_SNAPSHOT)
            .with(MD_REQ_ID, &self.request.0)
            .with(SYMBOL, genesis.market_name(self.market).unwrap_or_default())
            .with(NO_MD_ENTRIES, entries.len());
        Ok(entries.into_iter().fold(start, |refresh, (kind, level)| {
            (refresh.with(MD_ENTRY_TYPE, kind))
                .with(MD_ENTRY_PX, scales.price.format(level.price))
                .with(MD_ENTRY_SIZE, scales.size.format(level.lots))
                .with_any(QUOTE_CONDITION, condition(book, kind, level))
        }))
    }
}

/// A level's QuoteCondition. It is not firm (I) while the book leaves out a fill that is in doubt (S2).
fn condition(book: &Book, kind: &str, level: &Level) -> Option<String> {
    let doubt = (kind != TRADE && !book.in_doubt.is_empty()).then_some("I");
    let marks = Vec::from_iter(meeting(book, kind, level).into_iter().chain(doubt));
    (!marks.is_empty()).then(|| marks.join(" "))
}

/// Each side is as of its own group's moment, so the two can seem locked (E) or crossed (F).
fn meeting(book: &Book, kind: &str, level: &Level) -> Option<&'static str> {
    let (bid, offer) = match kind {
        BID => (level, book.asks.first()?),
        OFFER => (book.bids.first()?, level),
        _ => return None,
    };
    match bid.price.cmp(&offer.price) {
        Ordering::Less => None,
        Ordering::Equal => Some("E"),
        Ordering::Greater => Some("F"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{FillId, GroupId};

    #[track_caller]
    fn assert_marks(in_doubt: Vec<FillId>, expected: [Option<&str>; 3]) {
        let levels = |prices: [u64; 3]| prices.map(|price| Level { price, lots: 1 }).to_vec();
        let (bids, asks) = (levels([11, 10, 9]), levels([10, 11, 12]));
        let book = Book { bids, asks, in_doubt, ..Book::default() };
        for (kind, side) in [(BID, &book.bids), (OFFER, &book.asks)] {
            let marks: Vec<_> = side.iter().map(|level| condition(&book, kind, level)).collect();
            assert_eq!(marks, expected.map(|mark| mark.map(String::from)));
        }
        assert_eq!(condition(&book, TRADE, &book.bids[0]), None);
    }

    #[test]
    fn levels_that_meet_the_other_side_are_marked() {
        assert_marks(Vec::new(), [Some("F"), Some("E"), None]);
    }

    #[test]
    fn a_book_that_leaves_out_a_fill_in_doubt_is_not_firm() {
        let fill = FillId { home: GroupId(0), sequence: 1 };
        assert_marks(vec![fill], [Some("F I"), Some("E I"), Some("I")]);
    }
}
