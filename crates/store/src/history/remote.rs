//! Reads the archive on a thread of its own, since a call to a network's file system may never return.

use super::catalog::ClosedFile;
use super::lookup::{Files, Stored};
use harbourline_types::Height;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

/// Past this the read fails, and so do all others until it has ended.
const PATIENCE: Duration = Duration::from_millis(1500);

pub struct Remote {
    asks: Sender<(ClosedFile, Height)>,
    runs: Receiver<Option<Stored>>,
    is_overdue: bool,
    /// What an overdue read brought, for whoever asks again.
    late: Option<Stored>,
}

impl Remote {
    /// If the thread cannot be started, every read fails.
    pub fn start() -> Remote {
        let ((asks, asked), (read, runs)) = (mpsc::channel(), mpsc::channel());
        let work = move || {
            let mut files = Files::default();
            asked.into_iter().try_for_each(|(file, height)| read.send(files.read(file, height)))
        };
        drop(std::thread::Builder::new().name("archive-reader".into()).spawn(work));
        Remote { asks, runs, is_overdue: false, late: None }
    }

    /// The block of `file` that has `height`.
    pub fn read(&mut self, file: ClosedFile, height: Height) -> Option<Stored> {
        if self.is_overdue {
            (self.late, self.is_overdue) = (self.runs.try_recv().ok()?, false);
        }
        if let Some(late) = self.late.take_if(|late| late.heights.contains(&height)) {
            return Some(late);
        }
        self.asks.send((file, height)).ok()?;
        let run = self.runs.recv_timeout(PATIENCE);
        self.is_overdue = matches!(run, Err(RecvTimeoutError::Timeout));
        run.ok().flatten()
    }
}
