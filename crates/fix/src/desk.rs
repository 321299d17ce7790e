//! The task that runs one session. It takes events in batches, and syncs before anything leaves.

use crate::framing::Frame;
use crate::journal::Journal;
use crate::market_data::Subscriptions;
use crate::message::Message;
use crate::outlet::{Run, Socket};
use crate::session::Session;
use crate::tags::*;
use crate::terms::check_lengths;
use crate::trading::{News, Trading};
use anyhow::Result;
use harbourline_console::remark;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

/// Events that share one write to the journal, and one look at the steps that wait.
const BATCH: usize = 1024;
/// A batch grows with the steps, or answers would wait for many looks behind the client's requests.
const LONGEST_BATCH: usize = 8192;
const TICK: Duration = Duration::from_millis(250);
/// While a book is being read, a batch waits this long for the rest of a basket of market orders.
const GATHER: Duration = Duration::from_millis(5);

pub enum Event {
    /// A connection's number, its first message, and the way to write to it.
    Connected(u64, Frame, Socket),
    /// With its share of what a connection may have waiting.
    Received(u64, Frame, OwnedSemaphorePermit),
    /// The connection takes reports again.
    HasRoom,
    /// With the reason for a Logout, if it is the gateway that cannot go on with it.
    Closed(u64, Option<&'static str>),
    Network(Box<News>),
    /// An answer to the market data request with this number.
    MarketData(u64, Message),
    Failed(anyhow::Error),
    /// The gateway is ending.
    Stop,
}

pub struct Desk {
    session: Session,
    journal: Journal,
    trading: Trading,
    subscriptions: Subscriptions,
    /// The number of the connection that is logged on.
    connection: Option<u64>,
}

impl Desk {
    pub fn new((session, journal): (Session, Journal), trading: Trading) -> Desk {
        let (subscriptions, connection) = Default::default();
        Desk { session, journal, trading, subscriptions, connection }
    }

    /// Ends at [`Event::Stop`], or when the session cannot go on.
    pub async fn run(self, mut events: mpsc::Receiver<Event>) -> Result<()> {
        let ended = self.work(&mut events).await;
        // A connection writes out its last frames only while its events are taken.
        tokio::spawn(async move { while events.recv().await.is_some() {} });
        ended
    }

    async fn work(mut self, events: &mut mpsc::Receiver<Event>) -> Result<()> {
        let (mut batch, mut ticks) = (Vec::new(), tokio::time::interval(TICK));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        self.trading.resume(&self.session.wire.state)?;
        self.client_left();
        loop {
            let most = self.session.wire.state.steps.len().clamp(BATCH, LONGEST_BATCH);
            let is_tick = tokio::select! {
                _ = events.recv_many(&mut batch, most) => false,
                _ = ticks.tick() => true,
            };
            self.read_ahead(events, &mut batch, most).await;
            for event in batch.drain(..) {
                let is_last = matches!(event, Event::Stop);
                self.handle(event)?;
                if is_last {
                    return self.flush();
                }
            }
            if is_tick {
                self.session.tick(Instant::now());
                self.notice_disconnect();
                self.trading.tick(&mut self.session.wire);
                self.trading.follow_assets(&self.session.wire.state)?;
                self.trading.seek_markets(&self.session.wire.state)?;
                if self.connection.is_some() {
                    self.trading.renew_switch(&self.session.wire.state)?;
                }
            }
            self.session.wire.catch_up();
            self.trading.advance(&self.session.wire.state)?;
            if is_tick || self.trading.has_unsent() || !self.session.wire.unsent.is_empty() {
                self.flush()?;
            }
        }
    }

    /// Begins the reads for a batch's market orders, and adds what follows them closely to the batch.
    async fn read_ahead(
        &mut self,
        events: &mut mpsc::Receiver<Event>,
        batch: &mut Vec<Event>,
        most: usize,
    ) {
        fn request(event: &Event) -> Option<&Message> {
            if let Event::Received(_, frame, _) = event { Some(&frame.message) } else { None }
        }
        self.trading.begin_batch();
        let mut seen = 0;
        while self.trading.read_ahead(batch[seen..].iter().filter_map(request)) {
            seen = batch.len();
            tokio::time::sleep(GATHER).await;
            batch.extend(std::iter::from_fn(|| events.try_recv().ok()).take(most - seen));
        }
    }

    /// Nothing leaves, for the client or for the network, until the journal has its cause.
    fn flush(&mut self) -> Result<()> {
        let wire = &mut self.session.wire;
        if !wire.changes.is_empty() {
            tokio::task::block_in_place(|| self.journal.append(&wire.changes, &wire.state))?;
            wire.changes.clear();
        }
        self.trading.dispatch(&wire.state)?;
        wire.unsent.drain(..).for_each(Run::send);
        self.notice_disconnect();
        Ok(())
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Connected(number, logon, socket) if self.connection.is_none() => {
                self.connection = Some(number);
                self.trading.fresh.clear();
                self.session.connect(&logon, socket);
            }
            Event::Connected(..) => {
                remark!("{}: it is already logged on", self.session.wire.their_id)
            }
            Event::Received(number, frame, _share) if self.connection == Some(number) => {
                self.session.receive(frame)
            }
            Event::Closed(number, why) if self.connection == Some(number) => match why {
                Some(why) => self.session.log_out(why),
                None => self.session.disconnect(),
            },
            Event::Received(..) | Event::Closed(..) | Event::HasRoom => {}
            Event::Network(news) => self.trading.take(&mut self.session.wire, *news)?,
            Event::MarketData(number, message) => {
                self.subscriptions.pass_on(&mut self.session.wire, number, message)
            }
            Event::Failed(error) => return Err(error),
            Event::Stop => self.session.log_out("The gateway is stopping"),
        }
        while let Some(request) = self.session.next_request() {
            self.serve(&request);
        }
        self.notice_disconnect();
        Ok(())
    }

    fn serve(&mut self, request: &Message) {
        self.trading.look_up_symbols(request);
        let wire = &mut self.session.wire;
        self.trading.widen_mass_cancels(wire);
        let served = check_lengths(request).and_then(|()| match &*request.kind {
            BUSINESS_MESSAGE_REJECT => Ok(()),
            MARKET_DATA_REQUEST => self.subscriptions.request(wire, &mut self.trading, request),
            _ => self.trading.request(wire, request),
        });
        served.unwrap_or_else(|flaw| wire.reject(request, flaw));
    }

    fn notice_disconnect(&mut self) {
        if self.connection.take_if(|_| !self.session.is_connected()).is_some() {
            self.client_left();
        }
    }

    fn client_left(&mut self) {
        self.subscriptions.clear();
        if self.trading.switch.is_some() {
            self.trading.cancel_open_orders(&mut self.session.wire);
        }
    }
}
