//! A thread of the store, with a bounded queue of work.

use crate::error::{At, Result};
use harbourline_types::io::DiskReply;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Operations that may wait for one thread. Past that, the caller waits for the disk.
pub const QUEUE: usize = 2048;

/// Takes each reply, or the failure that ended a thread.
pub type Notify = Arc<dyn Fn(Result<DiskReply>) + Send + Sync>;

/// A thread and its queue.
pub struct Worker<T> {
    queue: SyncSender<T>,
    thread: JoinHandle<()>,
}

impl<T: Send + 'static> Worker<T> {
    /// A failure ends the thread, so nothing is confirmed after one (K4).
    pub fn spawn(
        name: &str,
        notify: &Notify,
        work: impl FnOnce(Receiver<T>, &Notify) -> Result<()> + Send + 'static,
    ) -> Result<Worker<T>> {
        let ((queue, inbox), notify) = (sync_channel(QUEUE), notify.clone());
        let run = move || work(inbox, &notify).unwrap_or_else(|error| notify(Err(error)));
        let thread = thread::Builder::new().name(name.into()).spawn(run).at(Path::new(name))?;
        Ok(Worker { queue, thread })
    }

    /// A thread that is gone has already reported why.
    pub fn send(&self, item: T) {
        drop(self.queue.send(item));
    }

    /// Drops `item` if the queue is full, and returns whether it did not.
    pub fn offer(&self, item: T) -> bool {
        self.queue.try_send(item).is_ok()
    }

    /// Ends the thread's nap, if it is taking one.
    pub fn wake(&self) {
        self.thread.thread().unpark();
    }

    /// Leaves the thread behind if it is stuck, as on an archive that hangs.
    pub fn finish_within(self, patience: Duration) {
        let deadline = Instant::now() + patience;
        while !self.thread.is_finished() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn finish(self) {
        drop(self.queue);
        self.thread.thread().unpark();
        self.thread.join().expect("the store's threads do not panic");
    }
}
