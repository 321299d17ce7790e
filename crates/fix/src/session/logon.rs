//! A Logon. Each of its fields that asks for something is honoured, or it is refused with that tag.

use super::{Pulse, Session};
use crate::framing::Frame;
use crate::message::{Defect, Flaw, Message};
use crate::outlet::Socket;
use crate::state::Change;
use crate::tags::*;
use std::time::{Duration, Instant};

const LONGEST_HEARTBEAT_S: u64 = 3600;
/// The least MaxMessageSize. Every message but market data fits in it.
const LEAST_MESSAGE_BYTES: u64 = 4096;

impl Session {
    /// Takes a new connection, whose Logon has the right CompIDs and password.
    pub fn connect(&mut self, logon: &Frame, socket: Socket) {
        self.wire.connect(socket);
        if let Err(flaw) = self.log_on(logon) {
            self.log_out(&format!("The Logon is refused. {flaw}"));
        }
    }

    fn log_on(&mut self, Frame { message: logon, flaw }: &Frame) -> Result<(), Flaw> {
        flaw.map_or(Ok(()), Err)?;
        let (sequence, seconds) = (logon.number(MSG_SEQ_NUM)?, logon.number(HEART_BT_INT)?);
        let if_given = |tag| logon.get(tag).map(|_| logon.number(tag)).transpose();
        let (expected, most_bytes) =
            (if_given(NEXT_EXPECTED_MSG_SEQ_NUM)?, if_given(MAX_MESSAGE_SIZE)?);
        let resets = logon.is_set(RESET_SEQ_NUM_FLAG);
        let next_out = if resets { 1 } else { self.wire.state.next_out };
        let rules = [
            (MSG_SEQ_NUM, sequence > 0),
            (HEART_BT_INT, seconds <= LONGEST_HEARTBEAT_S),
            (ENCRYPT_METHOD, logon.get(ENCRYPT_METHOD) == Some("0")),
            (TEST_MESSAGE_INDICATOR, self.is_test || !logon.is_set(TEST_MESSAGE_INDICATOR)),
            (NEXT_EXPECTED_MSG_SEQ_NUM, expected.is_none_or(|it| (1..=next_out).contains(&it))),
            (MAX_MESSAGE_SIZE, most_bytes.is_none_or(|most| most >= LEAST_MESSAGE_BYTES)),
        ];
        if let Some((tag, _)) = rules.into_iter().find(|(_, holds)| !holds) {
            return Err(Defect::OutOfRange.at(tag));
        }
        if resets {
            self.wire.change(Change::UnreadHeld);
            self.wire.change(Change::Reset);
        } else if sequence < self.wire.state.next_in {
            self.log_out_behind(sequence);
            return Ok(());
        }
        let interval = Duration::from_secs(seconds);
        self.pulse = Pulse { interval, heard_at: Instant::now(), tested_at: None };
        (self.queue, self.early_bytes, self.gap, self.reading) = Default::default();
        if let Some(expected) = expected {
            self.wire.change(Change::ReadBelow(expected));
        }
        self.wire.most_bytes = most_bytes;
        let reply = Message::new(LOGON).with(ENCRYPT_METHOD, 0).with(HEART_BT_INT, seconds);
        let reply = reply.with_any(RESET_SEQ_NUM_FLAG, resets.then_some('Y'));
        self.wire.send(reply);
        if !self.count(sequence) {
            self.line_up(sequence, None);
        }
        match expected.filter(|first| *first < next_out) {
            Some(first) => self.resend(first, 0),
            None => self.wire.catch_up(),
        }
        Ok(())
    }
}
