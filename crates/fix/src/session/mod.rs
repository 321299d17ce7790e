//! The session protocol: logon, sequence numbers, resends and heartbeats. It has no I/O.

use crate::framing::Frame;
use crate::message::{Defect, Flaw, Message, wall_clock};
use crate::state::Change;
use crate::tags::*;
use crate::wire::Wire;
use harbourline_console::remark;
use harbourline_types::Millis;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

mod logon;
mod reading;
#[cfg(test)]
pub mod tests;

/// How far a SendingTime may be from the gateway's clock.
const MOST_SKEW_MS: Millis = 120_000;
/// The weight of the messages that are kept beyond a gap. The client sends any more again with those that it lost.
const MOST_EARLY_BYTES: usize = 4 << 20;
/// A gap that has not shrunk for this long is asked for again.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

pub struct Session {
    pub wire: Wire,
    is_test: bool,
    /// The rest are about the present connection.
    pulse: Pulse,
    /// What has come and awaits its turn. `None` stands for one that could not wait, and is done.
    queue: BTreeMap<u64, Option<Frame>>,
    early_bytes: usize,
    gap: Option<Gap>,
    reading: reading::Reading,
}

struct Pulse {
    /// Zero if the client wants no heartbeats.
    interval: Duration,
    heard_at: Instant,
    tested_at: Option<Instant>,
}

/// A ResendRequest that is being served.
struct Gap {
    /// The number that showed the gap.
    end: u64,
    /// The number that was expected when the gap last shrank, and when that was.
    progress: (u64, Instant),
}

pub fn is_timely(message: &Message) -> bool {
    message.time(SENDING_TIME).is_none_or(|sent| sent.abs_diff(wall_clock()) <= MOST_SKEW_MS)
}

impl Session {
    /// `is_test` says that its orders go to a test network.
    pub fn new(wire: Wire, is_test: bool) -> Session {
        let pulse = Pulse { interval: Duration::ZERO, heard_at: Instant::now(), tested_at: None };
        let (queue, early_bytes, gap, reading) = Default::default();
        Session { wire, is_test, pulse, queue, early_bytes, gap, reading }
    }

    pub fn is_connected(&self) -> bool {
        self.wire.socket.is_some()
    }

    /// Takes a message from the client. [`Session::next_request`] then gives what is due.
    pub fn receive(&mut self, frame: Frame) {
        (self.pulse.heard_at, self.pulse.tested_at) = (Instant::now(), None);
        let message = &frame.message;
        let Ok(sequence) = message.number(MSG_SEQ_NUM) else {
            return self.log_out("MsgSeqNum is missing");
        };
        if let Some(defect) = self.fatal_defect(message) {
            self.wire.reject(message, defect.into());
            self.count(sequence);
            return self.log_out(defect.text());
        }
        let is_old = sequence < self.wire.state.next_in;
        let is_copy = message.is_set(POSS_DUP_FLAG);
        match &*message.kind {
            LOGON if message.is_set(RESET_SEQ_NUM_FLAG) && !is_copy => {
                if let Some(socket) = self.wire.socket.take() {
                    self.connect(&frame, socket);
                }
            }
            SEQUENCE_RESET if !message.is_set(GAP_FILL_FLAG) => self.serve(&frame),
            _ if is_old && is_copy => {
                if let Err(flaw) = check_copy(message) {
                    self.wire.reject(message, flaw);
                }
            }
            // Both sides may have a gap, so these two cannot wait for their turn.
            RESEND_REQUEST => {
                self.serve(&frame);
                self.line_up(sequence, None);
            }
            LOGOUT if !is_old => {
                self.count(sequence);
                self.wire.send(Message::new(LOGOUT));
                self.disconnect();
            }
            _ if is_old => self.log_out_behind(sequence),
            _ => self.line_up(sequence, Some(frame)),
        }
    }

    fn fatal_defect(&self, message: &Message) -> Option<Defect> {
        let differs = |tag, id: &str| message.get(tag).is_some_and(|given| given != id);
        let times = message.time(ORIG_SENDING_TIME).zip(message.time(SENDING_TIME));
        let is_before_first =
            message.is_set(POSS_DUP_FLAG) && times.is_some_and(|(first, again)| again < first);
        if differs(SENDER_COMP_ID, &self.wire.their_id)
            || differs(TARGET_COMP_ID, &self.wire.our_id)
        {
            return Some(Defect::CompId);
        }
        (is_before_first || !is_timely(message)).then_some(Defect::SendingTime)
    }

    /// Uses up a number, if it is the next.
    fn count(&mut self, sequence: u64) -> bool {
        let is_next = sequence == self.wire.state.next_in;
        if is_next {
            self.wire.change(Change::Expecting(sequence + 1));
        }
        is_next
    }

    /// Keeps a message for its turn. If it shows a gap, that is asked for once.
    fn line_up(&mut self, sequence: u64, frame: Option<Frame>) {
        let expected = self.wire.state.next_in;
        if sequence > expected && self.gap.as_ref().is_none_or(|gap| gap.end < expected) {
            self.ask_for_gap(sequence, Instant::now());
        }
        if sequence == expected || (sequence > expected && self.early_bytes < MOST_EARLY_BYTES) {
            self.early_bytes += weight(&frame);
            self.early_bytes -= self.queue.insert(sequence, frame).map_or(0, |old| weight(&old));
        }
    }

    fn ask_for_gap(&mut self, end: u64, now: Instant) {
        let expected = self.wire.state.next_in;
        self.gap = Some(Gap { end, progress: (expected, now) });
        let request = Message::new(RESEND_REQUEST).with(BEGIN_SEQ_NO, expected);
        self.wire.send(request.with(END_SEQ_NO, 0));
    }

    /// The next sound application message, in the order of their numbers.
    pub fn next_request(&mut self) -> Option<Message> {
        while self.is_connected()
            && let Some(first) = self.queue.first_entry()
            && *first.key() <= self.wire.state.next_in
        {
            let (sequence, frame) = first.remove_entry();
            self.early_bytes -= weight(&frame);
            let is_next = self.count(sequence);
            let Some(frame) = frame.filter(|_| is_next) else { continue };
            let is_administrative = [HEARTBEAT, TEST_REQUEST, REJECT, SEQUENCE_RESET, LOGON]
                .contains(&&*frame.message.kind);
            if !is_administrative && check(&frame).is_ok() {
                return Some(frame.message);
            }
            self.serve(&frame);
        }
        None
    }

    /// Answers an administrative message, or rejects a flawed one of any type.
    fn serve(&mut self, frame: &Frame) {
        if let Err(flaw) = check(frame).and_then(|()| self.administer(&frame.message)) {
            self.wire.reject(&frame.message, flaw);
        }
    }

    fn administer(&mut self, message: &Message) -> Result<(), Flaw> {
        self.note_reading(message);
        match &*message.kind {
            TEST_REQUEST => {
                let id = message.need(TEST_REQ_ID)?;
                self.wire.send(Message::new(HEARTBEAT).with(TEST_REQ_ID, id));
            }
            RESEND_REQUEST => {
                let first = message.number(BEGIN_SEQ_NO)?.max(1);
                let last = message.number(END_SEQ_NO)?;
                if (1..first).contains(&last) {
                    return Err(Defect::OutOfRange.at(END_SEQ_NO));
                }
                self.resend(first, last);
            }
            SEQUENCE_RESET => match message.number(NEW_SEQ_NO)? {
                next if next < self.wire.state.next_in => return Err(Defect::OutOfRange.into()),
                next => self.wire.change(Change::Expecting(next)),
            },
            LOGON => self.log_out("Already logged on"),
            _ => {}
        }
        Ok(())
    }

    fn resend(&mut self, first: u64, last: u64) {
        match self.wire.state.dropped {
            dropped if first > dropped => self.wire.resend(first, last),
            dropped => self.log_out(&format!("Reports up to number {dropped} are no longer kept")),
        }
    }

    pub fn tick(&mut self, now: Instant) {
        if self.is_connected() {
            self.watch_gap(now);
            self.watch_reading(now);
            self.keep_alive(now);
        }
    }

    /// What was sent again may have been garbled too.
    fn watch_gap(&mut self, now: Instant) {
        let expected = self.wire.state.next_in;
        let Some(gap) = &mut self.gap else { return };
        let end = self.queue.last_key_value().map_or(gap.end, |(last, _)| gap.end.max(*last));
        if end < expected {
            self.gap = None;
        } else if gap.progress.0 < expected {
            gap.progress = (expected, now);
        } else if now >= gap.progress.1 + ASK_AGAIN_AFTER {
            self.ask_for_gap(end, now);
        }
    }

    fn keep_alive(&mut self, now: Instant) {
        let Pulse { interval, heard_at, tested_at } = self.pulse;
        match tested_at {
            _ if interval.is_zero() => {}
            Some(tested_at) if now >= tested_at + interval => {
                remark!("{}: no heartbeat came", self.wire.their_id);
                self.disconnect();
            }
            Some(_) => {}
            None if now >= heard_at + interval * 3 / 2 => {
                self.pulse.tested_at = Some(now);
                self.wire.send(Message::new(TEST_REQUEST).with(TEST_REQ_ID, "TEST"));
            }
            None if now >= self.wire.spoke_at + interval => self.wire.send(Message::new(HEARTBEAT)),
            None => {}
        }
    }

    fn log_out_behind(&mut self, sequence: u64) {
        let expected = self.wire.state.next_in;
        self.log_out(&format!("MsgSeqNum too low, expecting {expected} but received {sequence}"));
    }

    pub fn log_out(&mut self, why: &str) {
        self.wire.send(Message::new(LOGOUT).with(TEXT, why));
        self.disconnect();
    }

    pub fn disconnect(&mut self) {
        self.wire.socket = None;
    }
}

fn weight(place: &Option<Frame>) -> usize {
    size_of_val(place) + place.as_ref().map_or(0, |frame| frame.message.weight())
}

fn check(frame: &Frame) -> Result<(), Flaw> {
    frame.flaw.map_or_else(|| check_copy(&frame.message), Err)
}

/// What is sent again says when it was first sent, unless it only fills a gap.
fn check_copy(message: &Message) -> Result<(), Flaw> {
    if message.is_set(POSS_DUP_FLAG) && message.kind != SEQUENCE_RESET {
        message.need(ORIG_SENDING_TIME)?;
    }
    Ok(())
}
