//! Closes a WebSocket with a code and a reason (RFC 6455, 7.4).

use axum::extract::ws::{CloseFrame, Message, WebSocket, close_code};
use std::time::Duration;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

/// How long a reason is given to leave.
const LINGER: Duration = Duration::from_millis(500);

/// All the open sockets.
#[derive(Default)]
pub struct Sockets {
    open: TaskTracker,
    stopping: CancellationToken,
}

fn frame(code: u16, reason: impl ToString) -> CloseFrame {
    CloseFrame { code, reason: reason.to_string().into() }
}

impl Sockets {
    pub fn count_one(&self) -> TaskTrackerToken {
        self.open.token()
    }

    /// Waits until the broker stops.
    pub async fn stopping(&self) -> CloseFrame {
        self.stopping.cancelled().await;
        frame(close_code::AWAY, "this broker is stopping; resume at another")
    }

    pub async fn close_all(&self) {
        self.stopping.cancel();
        self.open.close();
        let _ = timeout(LINGER, self.open.wait()).await;
    }
}

pub fn for_silence(waited: Duration) -> CloseFrame {
    frame(close_code::POLICY, format!("no message or pong came for {} s", waited.as_secs()))
}

pub fn for_misuse() -> CloseFrame {
    frame(close_code::INVALID, "each message must be one binary frame of a client's session")
}

pub fn for_now() -> CloseFrame {
    frame(close_code::AGAIN, "the session has ended; open another, here or elsewhere")
}

/// `None` if the connection itself has failed. A message may have `most` bytes.
pub fn for_fault(error: axum::Error, most: usize) -> Option<CloseFrame> {
    use tungstenite::Error::{Capacity, Protocol, Utf8};
    match *error.into_inner().downcast().ok()? {
        Capacity(_) => Some(frame(close_code::SIZE, format!("a message has at most {most} bytes"))),
        Utf8(_) => Some(frame(close_code::INVALID, "a text message must be UTF-8")),
        Protocol(_) => Some(frame(close_code::PROTOCOL, "a frame broke the WebSocket protocol")),
        _ => None,
    }
}

pub async fn close(mut socket: WebSocket, reason: CloseFrame, open: TaskTrackerToken) {
    let said = socket.send(Message::Close(Some(reason))).await;
    drop(open);
    // Closing with unread bytes sends a reset, which could overtake the reason.
    if said.is_ok() {
        sleep(LINGER).await;
    }
}
