//! How far the client has read. FIX acknowledges nothing, but a client answers a TestRequest only in
//! its turn, so that answer vouches for every message before it.

use super::Session;
use crate::message::Message;
use crate::state::Change;
use crate::tags::*;
use std::time::{Duration, Instant};

/// The client is asked this long after a report, so that one question covers many.
const ASK_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub enum Reading {
    #[default]
    Idle,
    /// A report has been sent since then.
    Behind(Instant),
    /// The TestRequest has this number and TestReqID.
    Asked(u64, String),
}

impl Session {
    pub(super) fn watch_reading(&mut self, now: Instant) {
        match self.reading {
            Reading::Idle if self.wire.state.unread().next().is_some() => {
                self.reading = Reading::Behind(now)
            }
            Reading::Behind(since) if now >= since + ASK_AFTER => {
                let id = format!("READ-{}", self.wire.state.serial);
                self.reading = Reading::Asked(self.wire.state.next_out, id.clone());
                self.wire.send(Message::new(TEST_REQUEST).with(TEST_REQ_ID, id));
            }
            _ => {}
        }
    }

    /// Takes an administrative message.
    pub(super) fn note_reading(&mut self, message: &Message) {
        let Reading::Asked(number, id) = &self.reading else { return };
        match &*message.kind {
            HEARTBEAT if message.get(TEST_REQ_ID) == Some(id) => {
                self.wire.change(Change::ReadBelow(*number))
            }
            // Either side skips the question or its answer when it fills a gap.
            RESEND_REQUEST | SEQUENCE_RESET => {}
            _ => return,
        }
        self.reading = Reading::Idle;
    }
}
