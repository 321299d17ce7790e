//! How other threads reach the event loop.

use crate::admin::{Fault, Status};
use anyhow::{Context, Result};
use harbourline_peer::sampling::Sighting;
use harbourline_store::StoreError;
use harbourline_types::io::Event;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// The longest that a caller waits for the event loop.
const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) enum Message {
    Event(Event),
    DiskFailed(StoreError),
    Status(Sender<Status>),
    /// Whether all files of history were found.
    Counted(bool),
    Sightings(Sender<Vec<Sighting>>),
    Inject(Fault, Sender<Result<()>>),
    /// The operator has approved this seat's move.
    Seek(harbourline_types::PeerId, harbourline_types::Member),
    /// The time that is staged for the next format.
    Stage(Option<harbourline_types::Millis>),
    /// The group has upgraded, by this export if the mates still have it.
    LeftBehind(Vec<u8>),
    /// What a peer that had no roster goes by, now that other groups have confirmed its own.
    Members(Vec<harbourline_types::Roster>),
    Stop,
}

/// Reaches a running peer from any thread of its process.
#[derive(Clone)]
pub struct Handle {
    messages: Sender<Message>,
    waker: Arc<mio::Waker>,
}

impl Handle {
    pub(crate) fn new(waker: Arc<mio::Waker>) -> (Handle, Receiver<Message>) {
        let (messages, inbox) = mpsc::channel();
        (Handle { messages, waker }, inbox)
    }

    /// The peer's status. It blocks, briefly if the peer is healthy and for 5 s at most.
    pub fn status(&self) -> Result<Status> {
        self.ask(Message::Status)
    }

    /// Asks the peer to stop cleanly.
    pub fn stop(&self) {
        self.send(Message::Stop);
    }

    pub(crate) fn sightings(&self) -> Result<Vec<Sighting>> {
        self.ask(Message::Sightings)
    }

    pub(crate) fn inject(&self, fault: Fault) -> Result<()> {
        self.ask(|answer| Message::Inject(fault, answer))?
    }

    /// A peer that has stopped needs no messages.
    pub(crate) fn send(&self, message: Message) {
        drop(self.messages.send(message));
        drop(self.waker.wake());
    }

    fn ask<T>(&self, question: impl FnOnce(Sender<T>) -> Message) -> Result<T> {
        let (answer, answered) = mpsc::channel();
        self.send(question(answer));
        answered.recv_timeout(PATIENCE).context("the peer is not responding")
    }
}
