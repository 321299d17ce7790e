//! The numbered, durable half of a session, through which everything is sent.

use crate::framing::frame;
use crate::message::{Flaw, LONGEST_ECHO, Message, time_text, wall_clock};
use crate::outlet::{Run, Socket};
use crate::state::{Change, State};
use crate::tags::*;
use harbourline_types::Millis;
use std::ops::Range;
use std::time::Instant;

/// A Reject goes back along the route that its message came by.
const ROUTING: [[u32; 2]; 3] = [
    [ON_BEHALF_OF_COMP_ID, DELIVER_TO_COMP_ID],
    [ON_BEHALF_OF_SUB_ID, DELIVER_TO_SUB_ID],
    [ON_BEHALF_OF_LOCATION_ID, DELIVER_TO_LOCATION_ID],
];

pub struct Wire {
    pub state: State,
    /// Those that the journal has yet to get.
    pub changes: Vec<Change>,
    pub our_id: String,
    pub their_id: String,
    /// Set while the client is logged on.
    pub socket: Option<Socket>,
    pub spoke_at: Instant,
    /// The client's MaxMessageSize.
    pub most_bytes: Option<u64>,
    pub unsent: Vec<Run>,
    /// The numbers that the client has asked for again, and has yet to get.
    to_resend: Range<u64>,
}

impl Wire {
    pub fn new(state: State, (ours, theirs): (&str, &str)) -> Wire {
        let (changes, socket, most_bytes, unsent, to_resend) = Default::default();
        let (our_id, their_id, spoke_at) = (ours.into(), theirs.into(), Instant::now());
        Wire { state, changes, our_id, their_id, socket, spoke_at, most_bytes, unsent, to_resend }
    }

    pub fn connect(&mut self, socket: Socket) {
        (self.socket, self.to_resend) = (Some(socket), 0..0);
    }

    pub fn change(&mut self, change: Change) {
        self.changes.push(change.clone());
        self.state.apply(change);
    }

    /// An ExecID that no other report has.
    pub fn exec_id(&self) -> String {
        format!("X-{}", self.state.serial)
    }

    /// Sends what must reach the client, now or when it has read what came before.
    pub fn report(&mut self, report: Message) {
        if !(self.takes_reports() && self.state.held.is_empty() && self.to_resend.is_empty()) {
            return self.change(Change::Held(report));
        }
        self.write(&self.frame(&report, self.state.next_out, None), true);
        self.change(Change::Sent(Some((wall_clock(), report))));
    }

    /// Sends what is of no use later.
    pub fn send(&mut self, message: Message) {
        self.socket.take_if(|socket| socket.is_overfull());
        if self.socket.is_some() {
            self.write(&self.frame(&message, self.state.next_out, None), false);
            self.change(Change::Sent(None));
        }
    }

    /// Whether `message` is within the client's MaxMessageSize.
    pub fn fits(&self, message: &Message) -> bool {
        let length = || self.frame(message, self.state.next_out, None).len() as u64;
        self.most_bytes.is_none_or(|most| length() <= most)
    }

    pub fn reject(&mut self, message: &Message, flaw: Flaw) {
        let echo = |tag| message.get(tag).filter(|text| text.len() <= LONGEST_ECHO);
        let pairs = ROUTING.into_iter().flat_map(|[from, to]| [(from, to), (to, from)]);
        let reject = pairs
            .fold(Message::new(REJECT), |reject, (from, to)| reject.with_any(to, echo(from)))
            .with_any(REF_SEQ_NUM, message.number(MSG_SEQ_NUM).ok())
            .with(TEXT, flaw.defect.text())
            .with_any(REF_TAG_ID, flaw.tag)
            .with_any(REF_MSG_TYPE, echo(MSG_TYPE))
            .with(SESSION_REJECT_REASON, flaw.defect as u8);
        self.report(reject);
    }

    fn takes_reports(&self) -> bool {
        self.socket.as_ref().is_some_and(Socket::takes_reports)
    }

    fn frame(&self, message: &Message, number: u64, first_sent: Option<Millis>) -> String {
        let now = wall_clock();
        let header = Message::new("")
            .with(MSG_SEQ_NUM, number)
            .with_any(POSS_DUP_FLAG, first_sent.map(|_| 'Y'))
            .with(SENDER_COMP_ID, &self.our_id)
            .with(SENDING_TIME, time_text(now))
            .with(TARGET_COMP_ID, &self.their_id)
            .with_any(ORIG_SENDING_TIME, first_sent.map(|first| time_text(first.min(now))));
        frame(message, &header)
    }

    fn write(&mut self, frame: &str, is_report: bool) {
        let Some(socket) = &self.socket else { return };
        socket.add(&mut self.unsent, frame, is_report);
        self.spoke_at = Instant::now();
    }

    /// Sends the reports from `first` to `last` again, and skips the rest. It takes in any earlier
    /// request that is not yet served.
    pub fn resend(&mut self, first: u64, last: u64) {
        let end = if last == 0 { self.state.next_out } else { self.state.next_out.min(last + 1) };
        self.to_resend = match &self.to_resend {
            earlier if earlier.is_empty() => first..end,
            earlier => earlier.start.min(first)..earlier.end.max(end),
        };
        self.catch_up();
    }

    /// Sends what was asked for again, and then what was held, as far as the client has read.
    pub fn catch_up(&mut self) {
        while self.takes_reports() {
            if !self.to_resend.is_empty() {
                self.resend_next();
            } else if let Some(report) = self.state.held.front() {
                self.write(&self.frame(report, self.state.next_out, None), true);
                self.change(Change::Passed(wall_clock()));
            } else {
                return;
            }
        }
    }

    fn resend_next(&mut self) {
        let Range { start, end } = self.to_resend;
        let (frame, next) = match self.state.kept.range(start..end).next() {
            Some((number, (time, report))) if *number == start => {
                (self.frame(report, start, Some(*time)), start + 1)
            }
            later => {
                let next = later.map_or(end, |(number, _)| *number);
                let skip = Message::new(SEQUENCE_RESET).with(NEW_SEQ_NO, next);
                (self.frame(&skip.with(GAP_FILL_FLAG, 'Y'), start, Some(wall_clock())), next)
            }
        };
        self.write(&frame, true);
        self.to_resend.start = next;
    }
}
