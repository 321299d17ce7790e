//! Holds each question about the peer's status until its files of history have been counted (K5). So
//! whoever deletes some, or swaps the archive, and then asks is never told `ready`.

use crate::admin::Status;
use crate::handle::{Handle, Message};
use harbourline_store::Inspector;
use harbourline_types::io::SessionId;
use std::io;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

/// A count that takes longer, as on an archive that hangs, has not found the files.
const PATIENCE: Duration = Duration::from_millis(900);

pub enum Asker {
    Thread(Sender<Status>),
    Session(SessionId),
}

pub struct Statuses {
    counter: Sender<()>,
    /// When the count that is under way is overdue.
    deadline: Option<Instant>,
    /// Who asked before it began, and who since.
    counted_for: Vec<Asker>,
    pub waiting: Vec<Asker>,
}

impl Statuses {
    pub fn new(mut inspector: Inspector, handle: Handle) -> io::Result<Statuses> {
        let (counter, calls) = mpsc::channel();
        let count = move |()| handle.send(Message::Counted(inspector.finds_all()));
        let thread = std::thread::Builder::new().name("inspector".into());
        thread.spawn(move || calls.into_iter().for_each(count))?;
        Ok(Statuses { counter, deadline: None, counted_for: Vec::new(), waiting: Vec::new() })
    }

    /// Starts a count if one is wanted. Gives those whose count was overdue when the inbox was last `read`.
    pub fn poll(&mut self, read: Instant) -> Vec<Asker> {
        match self.deadline {
            None if !self.waiting.is_empty() => {
                self.counted_for = std::mem::take(&mut self.waiting);
                self.deadline = Some(Instant::now() + PATIENCE);
                _ = self.counter.send(());
                Vec::new()
            }
            Some(at) if at <= read => {
                self.counted_for.drain(..).chain(self.waiting.drain(..)).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Gives those whom the count that has ended answers.
    pub fn counted(&mut self) -> Vec<Asker> {
        self.deadline = None;
        std::mem::take(&mut self.counted_for)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.deadline.filter(|_| !self.counted_for.is_empty())
    }
}
