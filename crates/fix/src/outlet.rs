//! The way from a session to its connection, with a count of the bytes that the socket has yet to take.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::timeout;

/// Reports get their numbers only while fewer bytes of them wait, so that a backlog stays in the journal.
const WINDOW: usize = 256 << 10;
/// Other messages cannot be put off. A client that leaves this many bytes unread is disconnected.
const MOST_UNSENT: usize = 32 << 20;
/// So is one that takes nothing for this long.
const PROGRESS_WITHIN: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Backlog {
    bytes: AtomicUsize,
    of_reports: AtomicUsize,
}

/// The connection closes when this and its runs are gone.
pub struct Socket {
    sender: mpsc::UnboundedSender<Frames>,
    backlog: Arc<Backlog>,
}

/// They count until they are dropped.
pub struct Frames {
    pub text: String,
    of_reports: usize,
    backlog: Arc<Backlog>,
}

/// Frames that wait for the journal.
pub struct Run {
    sender: mpsc::UnboundedSender<Frames>,
    pub frames: Frames,
}

pub struct Unsent(mpsc::UnboundedReceiver<Frames>);

pub fn open() -> (Socket, Unsent) {
    let (sender, unsent) = mpsc::unbounded_channel();
    (Socket { sender, backlog: Arc::default() }, Unsent(unsent))
}

impl Socket {
    pub fn takes_reports(&self) -> bool {
        self.backlog.of_reports.load(Relaxed) < WINDOW
    }

    pub fn is_overfull(&self) -> bool {
        self.backlog.bytes.load(Relaxed) > MOST_UNSENT
    }

    /// Adds a frame to the last of `runs`, or to a new one if that is for another connection.
    pub fn add(&self, runs: &mut Vec<Run>, frame: &str, is_report: bool) {
        let is_ours = |run: &mut Run| run.sender.same_channel(&self.sender);
        let mut run = runs.pop_if(is_ours).unwrap_or_else(|| Run {
            sender: self.sender.clone(),
            frames: Frames { text: String::new(), of_reports: 0, backlog: self.backlog.clone() },
        });
        let of_reports = if is_report { frame.len() } else { 0 };
        run.frames.text.push_str(frame);
        run.frames.of_reports += of_reports;
        self.backlog.bytes.fetch_add(frame.len(), Relaxed);
        self.backlog.of_reports.fetch_add(of_reports, Relaxed);
        runs.push(run);
    }
}

impl Run {
    /// If the connection has gone, its task tells the session.
    pub fn send(self) {
        drop(self.sender.send(self.frames));
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        self.backlog.bytes.fetch_sub(self.text.len(), Relaxed);
        self.backlog.of_reports.fetch_sub(self.of_reports, Relaxed);
    }
}

impl Unsent {
    /// Writes until the session lets go. It calls `has_room` when a full window opens again.
    pub async fn write_to(
        mut self,
        writer: &mut (impl AsyncWrite + Unpin),
        has_room: impl Fn(),
    ) -> io::Result<()> {
        while let Some(frames) = self.0.recv().await {
            let mut rest = frames.text.as_bytes();
            while !rest.is_empty() {
                let stuck = |_| io::Error::other("the client does not read");
                if timeout(PROGRESS_WITHIN, writer.write_buf(&mut rest)).await.map_err(stuck)?? == 0
                {
                    return Err(io::ErrorKind::WriteZero.into());
                }
            }
            let was_full = frames.backlog.of_reports.load(Relaxed) >= WINDOW;
            drop(frames);
            if was_full {
                has_room();
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncReadExt;

    #[tokio::test(start_paused = true)]
    async fn only_a_client_that_stops_reading_is_cut_off() {
        for (reads, is_whole) in [(100, true), (50, false)] {
            let ((socket, unsent), mut runs) = (open(), Vec::new());
            socket.add(&mut runs, &"x".repeat(1000), true);
            runs.into_iter().for_each(Run::send);
            drop(socket);
            let (mut near, mut far) = tokio::io::duplex(10);
            let client = async {
                for _ in 0..reads {
                    tokio::time::sleep(PROGRESS_WITHIN / 2).await;
                    far.read_exact(&mut [0; 10]).await.unwrap();
                }
            };
            let (written, ()) = tokio::join!(unsent.write_to(&mut near, || {}), client);
            assert_eq!(written.is_ok(), is_whole);
        }
    }
}
