//! Which cancel-all closed which orders. An account's history has only the closes, which name none. But
//! a cancel-all's `Stopped` record comes just before its first close, and its answer just after its last.

use crate::calls::{Line, RETRY_GAP};
use crate::following::is_pruned;
use crate::trading::News;
use harbourline_types::{ActionId, Record, RecordRef};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Streaks that are kept for one mass cancel: the first ones, and the latest.
const MOST_STREAKS: usize = 64;
/// Records that are looked at on each side of a streak. Orders that waited can end in between.
const REACH: u32 = 4 * STRIDE;
/// Where accounts are private, every other record is a salt (A9).
const STRIDE: u32 = 2;
/// After this the mass cancel is judged by the closes alone, since later orders wait for it.
const TIME_ALLOWED: Duration = Duration::from_secs(30);

/// Closes by a cancel-all that follow each other in one commit.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Streak {
    first: RecordRef,
    last_index: u32,
    count: u32,
}

/// What the records around a mass cancel's streaks say of it.
#[derive(Debug, PartialEq, Eq)]
pub enum Trace {
    /// It ran, and closed this many.
    Ran(u32),
    /// All those closes are other cancel-alls'.
    Others,
    Unknown,
}

pub fn add_close(streaks: &mut Vec<Streak>, at: RecordRef) {
    match streaks.last_mut() {
        Some(last) if last.after().take(STRIDE as usize).any(|next| next == at) => {
            (last.last_index, last.count) = (at.index, last.count + 1)
        }
        _ => {
            streaks.truncate(MOST_STREAKS - 1);
            streaks.push(Streak { first: at, last_index: at.index, count: 1 });
        }
    }
}

impl Streak {
    fn before(self) -> impl Iterator<Item = RecordRef> {
        let indices = self.first.index.saturating_sub(REACH)..self.first.index;
        indices.rev().map(move |index| RecordRef { index, ..self.first })
    }

    fn after(self) -> impl Iterator<Item = RecordRef> {
        let end = self.last_index + 1;
        (end..end + REACH).map(move |index| RecordRef { index, ..self.first })
    }
}

/// The first of `places` that begins or ends a stop.
async fn nearest<F: Future<Output = Option<Record>>>(
    places: impl Iterator<Item = RecordRef>,
    read: &impl Fn(RecordRef) -> F,
) -> Option<Record> {
    for at in places {
        if let found @ Some(
            Record::Stopped { .. } | Record::Acknowledged { .. } | Record::StopDone { .. },
        ) = read(at).await
        {
            return found;
        }
    }
    None
}

/// `read` gives a record, unless it is another account's or is not kept.
pub async fn trace<F: Future<Output = Option<Record>>>(
    own: ActionId,
    streaks: &[Streak],
    read: impl Fn(RecordRef) -> F,
) -> Trace {
    let (mut has_run, mut unclaimed) = (false, 0);
    for streak in streaks.iter().rev() {
        let is_anothers = match nearest(streak.after(), &read).await {
            Some(Record::Acknowledged { id, closed, .. } | Record::StopDone { id, closed, .. }) => {
                if id == own {
                    return Trace::Ran(closed);
                }
                closed >= streak.count
            }
            _ => false,
        };
        match nearest(streak.before(), &read).await {
            Some(Record::Stopped { by, .. }) if by == Some(own) => has_run = true,
            Some(Record::Stopped { .. }) => continue,
            _ if is_anothers => continue,
            _ => {}
        }
        unclaimed += streak.count;
    }
    match unclaimed {
        _ if has_run => Trace::Ran(unclaimed),
        0 if streaks.len() < MOST_STREAKS => Trace::Others,
        _ => Trace::Unknown,
    }
}

impl Line {
    pub async fn trace(self, (step, id): (u64, ActionId), streaks: Vec<Streak>) {
        let found = timeout(TIME_ALLOWED, trace(id, &streaks, |at| self.record(at))).await;
        self.tell(News::Traced(step, id, found.unwrap_or(Trace::Unknown))).await;
    }

    async fn record(&self, at: RecordRef) -> Option<Record> {
        loop {
            match self.client.record(at).await {
                Ok(record) => return Some(record.value),
                Err(error) if error.is_private() || is_pruned(&error) => return None,
                Err(_) => sleep(RETRY_GAP).await,
            }
        }
    }
}
