//! The numbered, durable half of a session, through which everything is sent.

use crate::framing::frame;
use crate::message::{Flaw, Message, time_text, wall_clock};
use crate::state::{Change, State};
use crate::tags::*;
use harbourline_types::Millis;
use std::time::Instant;
use tokio::sync::mpsc;

/// The way to write to a connection, which closes when the last of these is dropped.
pub type Socket = mpsc::Sender<String>;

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
    /// Frames that wait for the journal, each run with its socket.
    pub unsent: Vec<(Socket, String)>,
}

impl Wire {
    pub fn new(state: State, (ours, theirs): (&str, &str)) -> Wire {
        let (changes, socket, unsent) = Default::default();
        let (our_id, their_id, spoke_at) = (ours.into(), theirs.into(), Instant::now());
        Wire { state, changes, our_id, their_id, socket, spoke_at, unsent }
    }

    pub fn change(&mut self, change: Change) {
        self.changes.push(change.clone());
        self.state.apply(change);
    }

    /// An ExecID that no other report has.
    pub fn exec_id(&self) -> String {
        format!("X-{}", self.state.serial)
    }

    /// Sends what must reach the client, now or when it is back.
    pub fn report(&mut self, report: Message) {
        if self.socket.is_none() {
            return self.change(Change::Held(report));
        }
        self.write(&report, self.state.next_out, None);
        self.change(Change::Sent(Some((wall_clock(), report))));
    }

    /// Sends what is of no use later.
    pub fn send(&mut self, message: Message) {
        if self.socket.is_some() {
            self.write(&message, self.state.next_out, None);
            self.change(Change::Sent(None));
        }
    }

    pub fn reject(&mut self, message: &Message, flaw: Flaw) {
        let pairs = ROUTING.into_iter().flat_map(|[from, to]| [(from, to), (to, from)]);
        let reject = pairs
            .fold(Message::new(REJECT), |reject, (from, to)| reject.with_any(to, message.get(from)))
            .with_any(REF_SEQ_NUM, message.get(MSG_SEQ_NUM))
            .with(TEXT, flaw.defect.text())
            .with_any(REF_TAG_ID, flaw.tag)
            .with_any(REF_MSG_TYPE, message.get(MSG_TYPE))
            .with(SESSION_REJECT_REASON, flaw.defect as u8);
        self.report(reject);
    }

    fn write(&mut self, message: &Message, number: u64, first_sent: Option<Millis>) {
        let Some(socket) = &self.socket else { return };
        let now = wall_clock();
        let header = Message::new("")
            .with(MSG_SEQ_NUM, number)
            .with_any(POSS_DUP_FLAG, first_sent.map(|_| 'Y'))
            .with(SENDER_COMP_ID, &self.our_id)
            .with(SENDING_TIME, time_text(now))
            .with(TARGET_COMP_ID, &self.their_id)
            .with_any(ORIG_SENDING_TIME, first_sent.map(|first| time_text(first.min(now))));
        let frame = frame(message, &header);
        match self.unsent.last_mut().filter(|run| run.0.same_channel(socket)) {
            Some((_, run)) => run.push_str(&frame),
            None => self.unsent.push((socket.clone(), frame)),
        }
        self.spoke_at = Instant::now();
    }

    /// Sends the reports from `first` to `last` again, and skips the rest.
    pub fn resend(&mut self, first: u64, last: u64) {
        let end = if last == 0 { self.state.next_out } else { self.state.next_out.min(last + 1) };
        let (kept, mut next) = (std::mem::take(&mut self.state.kept), first.min(end));
        let reports = kept.range(next..end).map(|(number, report)| (*number, Some(report)));
        for (number, report) in reports.chain([(end, None)]) {
            if next < number {
                let skip = Message::new(SEQUENCE_RESET).with(NEW_SEQ_NO, number);
                self.write(&skip.with(GAP_FILL_FLAG, 'Y'), next, Some(wall_clock()));
            }
            report.iter().for_each(|(time, report)| self.write(report, number, Some(*time)));
            next = number + 1;
        }
        self.state.kept = kept;
    }
}
