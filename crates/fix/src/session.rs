//! One FIX session: logon, sequence numbers, resends and heartbeats.

use crate::config::SessionConfig;
use crate::journal::Journal;
use crate::market_data::Subscriptions;
use crate::message::{BadField, Message, time_text, wall_clock};
use crate::state::{Change, State};
use crate::tags::*;
use crate::trading::Trading;
use anyhow::Result;
use harbourline_client::{AccountCommit, Answer, Error};
use harbourline_types::{ActionId, GroupId, Millis};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// Events that share one write to the journal.
const BATCH: usize = 1024;
const TICK: Duration = Duration::from_millis(250);
const LONGEST_HEARTBEAT_S: u64 = 3600;

pub enum Event {
    /// A connection's number, its first message, and the way to write to it.
    Connected(u64, Message, mpsc::Sender<String>),
    Received(u64, Message),
    Closed(u64),
    Outcome(ActionId, Box<Result<Answer, Error>>),
    Commit(GroupId, AccountCommit),
    /// An update to the subscription with this number, or else a request's last word.
    MarketData(Option<u64>, Message),
    Failed(anyhow::Error),
}

struct Connection {
    number: u64,
    socket: mpsc::Sender<String>,
    interval: Duration,
    heard: Instant,
    spoke: Instant,
    is_tested: bool,
    /// The highest number seen beyond a gap that the client has been asked to fill.
    awaited: u64,
}

/// The numbered, durable half of a session, through which everything is sent.
pub struct Wire {
    pub state: State,
    changes: Vec<Change>,
    comp_ids: Message,
    connection: Option<Connection>,
    /// Frames that wait for the journal, each run with its socket.
    unsent: Vec<(mpsc::Sender<String>, String)>,
}

impl Wire {
    pub fn change(&mut self, change: Change) {
        self.changes.push(change.clone());
        self.state.apply(change);
    }

    /// Sends what must reach the client, now or when it is back.
    pub fn report(&mut self, report: Message) {
        if self.connection.is_none() {
            return self.change(Change::Held(report));
        }
        self.write(&report, self.state.next_out, None);
        self.change(Change::Sent(Some((wall_clock(), report))));
    }

    /// Sends what is of no use later.
    pub fn send(&mut self, message: Message) {
        if self.connection.is_some() {
            self.write(&message, self.state.next_out, None);
            self.change(Change::Sent(None));
        }
    }

    fn write(&mut self, message: &Message, number: u64, first_sent: Option<Millis>) {
        let Some(connection) = &mut self.connection else { return };
        let now = wall_clock();
        let header = (self.comp_ids.clone())
            .with(MSG_SEQ_NUM, number)
            .with(SENDING_TIME, time_text(now))
            .with_any(POSS_DUP_FLAG, first_sent.map(|_| 'Y'))
            .with_any(ORIG_SENDING_TIME, first_sent.map(|first| time_text(first.min(now))));
        let frame = message.frame(&header);
        match self.unsent.last_mut().filter(|run| run.0.same_channel(&connection.socket)) {
            Some((_, run)) => run.push_str(&frame),
            None => self.unsent.push((connection.socket.clone(), frame)),
        }
        connection.spoke = Instant::now();
    }

    /// Sends the reports from `first` to `last` again, and skips the rest.
    fn resend(&mut self, first: u64, last: u64) {
        let end = if last == 0 { self.state.next_out } else { self.state.next_out.min(last + 1) };
        let (kept, mut next) = (std::mem::take(&mut self.state.kept), first.min(end));
        let reports = kept.range(next..end).map(|(number, report)| (*number, Some(report)));
        for (number, report) in reports.chain([(end, None)]) {
            if next < number {
                let skip = Message::new(SEQUENCE_RESET).with(GAP_FILL_FLAG, 'Y');
                self.write(&skip.with(NEW_SEQ_NO, number), next, Some(wall_clock()));
            }
            report.iter().for_each(|(time, report)| self.write(report, number, Some(*time)));
            next = number + 1;
        }
        self.state.kept = kept;
    }
}

pub struct Session {
    wire: Wire,
    journal: Journal,
    config: SessionConfig,
    trading: Trading,
    subscriptions: Subscriptions,
    /// Whether the client has gone since orders were last cancelled for that. So it has at a start.
    has_left: bool,
}

impl Session {
    pub fn new(
        (ours, theirs): (&str, &str),
        config: SessionConfig,
        (state, journal): (State, Journal),
        trading: Trading,
    ) -> Session {
        let comp_ids = Message::new("").with(SENDER_COMP_ID, ours).with(TARGET_COMP_ID, theirs);
        let wire =
            Wire { state, changes: Vec::new(), comp_ids, connection: None, unsent: Vec::new() };
        Session {
            wire,
            journal,
            config,
            trading,
            subscriptions: Subscriptions::default(),
            has_left: true,
        }
    }

    pub async fn run(mut self, mut events: mpsc::Receiver<Event>) -> Result<()> {
        let (mut batch, mut ticks) = (Vec::new(), tokio::time::interval(TICK));
        self.trading.resume(&self.wire.state)?;
        loop {
            self.flush()?;
            tokio::select! {
                _ = events.recv_many(&mut batch, BATCH) => {}
                _ = ticks.tick() => {
                    self.trading.begin_copies(&mut self.wire).await;
                    self.cancel_if_left().await;
                }
            }
            for event in batch.drain(..) {
                self.handle(event).await?;
            }
            self.keep_alive();
        }
    }

    /// Nothing leaves, for the client or for the network, until the journal has its cause.
    fn flush(&mut self) -> Result<()> {
        let Wire { changes, state, .. } = &mut self.wire;
        if !changes.is_empty() {
            tokio::task::block_in_place(|| self.journal.append(changes, state))?;
            changes.clear();
        }
        self.trading.dispatch();
        for (socket, frames) in std::mem::take(&mut self.wire.unsent) {
            let is_current = |open: &Connection| open.socket.same_channel(&socket);
            if socket.try_send(frames).is_err()
                && self.wire.connection.as_ref().is_some_and(is_current)
            {
                self.disconnect();
            }
        }
        Ok(())
    }

    async fn handle(&mut self, event: Event) -> Result<()> {
        let current = self.wire.connection.as_ref().map(|connection| connection.number);
        match event {
            Event::Connected(number, logon, socket) if current.is_none() => {
                self.cancel_if_left().await;
                self.log_on(number, &logon, socket);
            }
            Event::Received(number, message) if current == Some(number) => {
                if let Err(BadField(tag)) = self.receive(&message).await {
                    self.reject(&message, tag);
                }
            }
            Event::Closed(number) if current == Some(number) => self.disconnect(),
            Event::Connected(..) | Event::Received(..) | Event::Closed(_) => {}
            Event::Outcome(id, outcome) => self.trading.take_outcome(&mut self.wire, id, *outcome),
            Event::Commit(asset, commit) => {
                self.trading.take_commit(&mut self.wire, asset, &commit)
            }
            Event::MarketData(number, message) => {
                self.subscriptions.pass_on(&mut self.wire, number, message)
            }
            Event::Failed(error) => return Err(error),
        }
        Ok(())
    }

    async fn cancel_if_left(&mut self) {
        if self.has_left && self.config.cancel_on_disconnect {
            self.has_left = !self.trading.cancel_open_orders(&mut self.wire).await;
        }
    }

    fn log_on(&mut self, number: u64, logon: &Message, socket: mpsc::Sender<String>) {
        let (Ok(sequence), Ok(seconds @ 1..=LONGEST_HEARTBEAT_S)) =
            (logon.number(MSG_SEQ_NUM), logon.number(HEART_BT_INT))
        else {
            return;
        };
        let (now, interval) = (Instant::now(), Duration::from_secs(seconds));
        let (heard, spoke, is_tested, awaited) = (now, now, false, 0);
        self.wire.connection =
            Some(Connection { number, socket, interval, heard, spoke, is_tested, awaited });
        let resets = logon.is_set(RESET_SEQ_NUM_FLAG);
        if resets {
            self.wire.change(Change::Reset);
        }
        if sequence < self.wire.state.next_in {
            return self.log_out_behind(sequence);
        }
        self.has_left = false;
        let reply = Message::new(LOGON).with(ENCRYPT_METHOD, 0).with(HEART_BT_INT, seconds);
        self.wire.send(reply.with_any(RESET_SEQ_NUM_FLAG, resets.then_some('Y')));
        self.take_in_turn(sequence);
        let held = self.wire.state.held.clone();
        self.wire.change(Change::Released);
        held.into_iter().for_each(|report| self.wire.report(report));
    }

    async fn receive(&mut self, message: &Message) -> Result<(), BadField> {
        if let Some(connection) = &mut self.wire.connection {
            (connection.heard, connection.is_tested) = (Instant::now(), false);
        }
        let Ok(sequence) = message.number(MSG_SEQ_NUM) else {
            self.log_out("MsgSeqNum is missing");
            return Ok(());
        };
        if message.kind == SEQUENCE_RESET && !message.is_set(GAP_FILL_FLAG) {
            return self.skip_to(message);
        }
        if sequence < self.wire.state.next_in {
            if !message.is_set(POSS_DUP_FLAG) {
                self.log_out_behind(sequence);
            }
            return Ok(());
        }
        // Both sides may have a gap, so these two cannot wait for their turn.
        let is_in_turn = self.take_in_turn(sequence);
        match &*message.kind {
            RESEND_REQUEST => {
                self.resend(message.number(BEGIN_SEQ_NO)?, message.number(END_SEQ_NO)?)
            }
            LOGOUT => self.log_out("Goodbye"),
            _ if !is_in_turn => {}
            HEARTBEAT | REJECT | BUSINESS_MESSAGE_REJECT => {}
            TEST_REQUEST => self
                .wire
                .send(Message::new(HEARTBEAT).with(TEST_REQ_ID, message.need(TEST_REQ_ID)?)),
            SEQUENCE_RESET => self.skip_to(message)?,
            LOGON => self.log_out("Already logged on"),
            MARKET_DATA_REQUEST => {
                self.subscriptions.request(&mut self.wire, &mut self.trading, message)?
            }
            _ => self.trading.request(&mut self.wire, message).await?,
        }
        Ok(())
    }

    /// Counts a message that has the next number. Otherwise it asks, once, for all from there on.
    fn take_in_turn(&mut self, sequence: u64) -> bool {
        let expected = self.wire.state.next_in;
        if sequence == expected {
            self.wire.change(Change::Expecting(expected + 1));
        } else if let Some(connection) = &mut self.wire.connection
            && std::mem::replace(&mut connection.awaited, sequence) < expected
        {
            self.wire.send(
                Message::new(RESEND_REQUEST).with(BEGIN_SEQ_NO, expected).with(END_SEQ_NO, 0),
            );
        }
        sequence == expected
    }

    fn skip_to(&mut self, reset: &Message) -> Result<(), BadField> {
        let next = Some(reset.number(NEW_SEQ_NO)?).filter(|next| *next >= self.wire.state.next_in);
        self.wire.change(Change::Expecting(next.ok_or(BadField(NEW_SEQ_NO))?));
        Ok(())
    }

    fn resend(&mut self, first: u64, last: u64) {
        let dropped = self.wire.state.dropped;
        match first.max(1) {
            first if first > dropped => self.wire.resend(first, last),
            _ => self.log_out(&format!("Reports up to number {dropped} are no longer kept")),
        }
    }

    fn reject(&mut self, message: &Message, tag: u32) {
        let (reason, text) = if message.get(tag).is_some() { (5, "wrong") } else { (1, "missing") };
        let reject = Message::new(REJECT)
            .with_any(REF_SEQ_NUM, message.get(MSG_SEQ_NUM))
            .with(REF_TAG_ID, tag)
            .with(REF_MSG_TYPE, &message.kind)
            .with(SESSION_REJECT_REASON, reason);
        self.wire.report(reject.with(TEXT, format!("Tag {tag} is {text}")));
    }

    fn keep_alive(&mut self) {
        let Some(connection) = &mut self.wire.connection else { return };
        let (interval, silence) = (connection.interval, connection.heard.elapsed());
        if connection.is_tested && silence > interval * 5 / 2 {
            self.log_out("No heartbeat");
        } else if silence > interval * 3 / 2 && !std::mem::replace(&mut connection.is_tested, true)
        {
            self.wire.send(Message::new(TEST_REQUEST).with(TEST_REQ_ID, "TEST"));
        } else if connection.spoke.elapsed() >= interval {
            self.wire.send(Message::new(HEARTBEAT));
        }
    }

    fn log_out_behind(&mut self, sequence: u64) {
        let expected = self.wire.state.next_in;
        self.log_out(&format!("MsgSeqNum too low, expecting {expected} but received {sequence}"));
    }

    fn log_out(&mut self, why: &str) {
        self.wire.send(Message::new(LOGOUT).with(TEXT, why));
        self.disconnect();
    }

    fn disconnect(&mut self) {
        (self.wire.connection, self.has_left) = (None, true);
        self.subscriptions.clear();
    }
}
