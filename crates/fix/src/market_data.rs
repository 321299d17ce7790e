//! Books, as a full refresh after each change.

use crate::message::{BadField, Message};
use crate::session::{Event, Wire};
use crate::tags::*;
use crate::trading::Trading;
use harbourline_client::{Book, Client, Error};
use harbourline_types::{Genesis, Level, MarketId, limits::MAX_PAGE};
use std::collections::HashMap;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// Requests that a session may have running, and markets in each.
const MOST: usize = 256;

#[derive(Default)]
pub struct Subscriptions {
    /// By MDReqID. The number tells a request from an earlier one with that id.
    running: HashMap<String, (u64, JoinSet<()>)>,
    serial: u64,
}

/// One market of a request.
struct Feed {
    client: Client,
    events: mpsc::Sender<Event>,
    request: (String, u64),
    market: MarketId,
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
    ) -> Result<(), BadField> {
        let (name, kind) = (request.need(MD_REQ_ID)?, request.need(SUBSCRIPTION_REQUEST_TYPE)?);
        self.running.remove(name);
        if kind == "2" {
            return Ok(());
        }
        let depth = match request.number(MARKET_DEPTH)? {
            0 => MAX_PAGE,
            depth => MAX_PAGE.min(depth as u32),
        };
        request.need(SYMBOL)?;
        if let Err(error) = self.start(trading, request, (name, kind == "1"), depth) {
            wire.send(rejection(name, error));
        }
        Ok(())
    }

    fn start(
        &mut self,
        trading: &mut Trading,
        request: &Message,
        (name, goes_on): (&str, bool),
        depth: u32,
    ) -> anyhow::Result<()> {
        self.running.retain(|_, (_, tasks)| {
            while tasks.try_join_next().is_some() {}
            !tasks.is_empty()
        });
        anyhow::ensure!(
            self.running.len().max(request.all(SYMBOL).count()) < MOST,
            "too many markets"
        );
        anyhow::ensure!(request.get(MD_UPDATE_TYPE) != Some("1"), "only full refreshes are sent");
        let find = |symbol| trading.genesis.find_market(symbol).map(|(market, _)| market);
        let markets = request.all(SYMBOL).map(find).collect::<Result<Vec<_>, _>>()?;
        let wanted: Vec<_> = request.all(MD_ENTRY_TYPE).map(String::from).collect();
        let mut tasks = JoinSet::new();
        self.serial += 1;
        for market in markets {
            let (client, events) = (trading.client()?, trading.events.clone());
            let (request, wanted) = ((name.into(), self.serial), wanted.clone());
            tasks.spawn(Feed { client, events, request, market, depth, wanted }.run(goes_on));
        }
        self.running.insert(name.into(), (self.serial, tasks));
        Ok(())
    }

    /// What was on its way when a subscription ended is dropped.
    pub fn pass_on(&mut self, wire: &mut Wire, serial: Option<u64>, message: Message) {
        let name = message.get(MD_REQ_ID).unwrap_or_default();
        if serial.is_none() || self.running.get(name).map(|running| running.0) == serial {
            if message.kind == MARKET_DATA_REQUEST_REJECT {
                self.running.remove(name);
            }
            wire.send(message);
        }
    }

    pub fn clear(&mut self) {
        self.running.clear();
    }
}

impl Feed {
    /// A book that cannot be shown to be current ends its subscription, with a reject.
    async fn run(self, goes_on: bool) {
        let result = if goes_on { self.follow().await } else { self.read().await };
        if let Err(error) = result {
            self.post(None, rejection(&self.request.0, error)).await;
        }
    }

    async fn read(&self) -> Result<(), Error> {
        let book = self.client.book(self.market, self.depth).await?;
        self.post(None, self.refresh(self.client.genesis(), &book, &[])).await;
        Ok(())
    }

    async fn follow(&self) -> Result<(), Error> {
        let (mut watch, mut sides, mut shown) =
            (self.client.watch_book(self.market)?, Vec::new(), None);
        loop {
            let update = watch.next().await?;
            if !sides.contains(&update.side) {
                sides.push(update.side);
            }
            let trades =
                update.trades.iter().map(|trade| Level { price: trade.price, lots: trade.lots });
            let (book, trades) = (watch.book(self.depth as usize), trades.collect::<Vec<_>>());
            if sides.len() == 2 && (shown.as_ref() != Some(&book) || !trades.is_empty()) {
                let refresh = self.refresh(self.client.genesis(), &book, &trades);
                self.post(Some(self.request.1), refresh).await;
                shown = Some(book);
            }
        }
    }

    async fn post(&self, serial: Option<u64>, message: Message) {
        _ = self.events.send(Event::MarketData(serial, message)).await;
    }

    fn refresh(&self, genesis: &Genesis, book: &Book, trades: &[Level]) -> Message {
        let market = &genesis.markets[self.market.index()];
        let (scales, mut entries) = (genesis.scales(market), Vec::new());
        for (kind, levels) in [("0", &book.bids[..]), ("1", &book.asks), ("2", trades)] {
            let is_wanted = self.wanted.iter().any(|wanted| wanted == kind);
            entries.extend(levels.iter().filter(|_| is_wanted).map(|level| (kind, level)));
        }
        let start = Message::new(MARKET_DATA_SNAPSHOT)
            .with(MD_REQ_ID, &self.request.0)
            .with(SYMBOL, &market.name)
            .with(NO_MD_ENTRIES, entries.len());
        entries.into_iter().fold(start, |refresh, (kind, level)| {
            (refresh.with(MD_ENTRY_TYPE, kind))
                .with(MD_ENTRY_PX, scales.price.format(level.price))
                .with(MD_ENTRY_SIZE, scales.size.format(level.lots))
        })
    }
}

fn rejection(name: &str, why: impl std::fmt::Display) -> Message {
    Message::new(MARKET_DATA_REQUEST_REJECT).with(MD_REQ_ID, name).with(TEXT, why)
}
