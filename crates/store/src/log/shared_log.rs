//! Lets either the log's thread or the store's owner write the log, in the order given.

use super::{Excerpt, Log};
use crate::error::Result;
use harbourline_types::io::{DiskOp, DiskReply};
use std::time::{Duration, Instant};

/// A [`DiskOp::ReadLog`] that has had its turn, and need not hold up later syncs.
pub struct Reading {
    token: u64,
    excerpt: Excerpt,
    bytes: u32,
}

impl Reading {
    pub fn run(self) -> Result<DiskReply> {
        Ok(DiskReply::Log { token: self.token, entries: self.excerpt.read(self.bytes as usize)? })
    }
}

/// The log, and what a writer must know before it takes its turn.
pub struct SharedLog {
    /// `None` after a failure, so that nothing is confirmed after one (K4).
    log: Option<Log>,
    /// Lists of operations that have been run.
    pub done: u64,
    /// A moving mean, which one slow sync lifts at once.
    pub sync_time: Duration,
    /// An injected delay in each sync.
    pub extra: Duration,
}

impl SharedLog {
    pub fn new(log: Log) -> SharedLog {
        SharedLog { log: Some(log), done: 0, sync_time: Duration::ZERO, extra: Duration::ZERO }
    }

    /// Runs lists of operations. All their syncs share one write. Gives back their reads.
    pub fn run(
        &mut self,
        lists: impl IntoIterator<Item = Vec<DiskOp>>,
        mut reply: impl FnMut(DiskReply),
    ) -> Result<Vec<Reading>> {
        let Some(mut log) = self.log.take() else { return Ok(Vec::new()) };
        let (mut syncs, mut reads) = (Vec::new(), Vec::new());
        for op in lists.into_iter().inspect(|_| self.done += 1).flatten() {
            match op {
                DiskOp::Append(entry) => log.append(entry)?,
                DiskOp::Sync(token) => syncs.push(DiskReply::Synced(token)),
                DiskOp::Probe => {
                    log.dirty = true;
                    syncs.push(DiskReply::Probed);
                }
                DiskOp::StartSegment(segment) => log.start_segment(segment)?,
                DiskOp::Prune(below) => log.prune(below),
                DiskOp::ReadLog { token, segment, from, bytes } => {
                    reads.push((token, segment, from, bytes))
                }
                _ => unreachable!("only log operations are sent here"),
            }
        }
        if !syncs.is_empty() {
            let started = Instant::now();
            log.sync()?;
            std::thread::sleep(self.extra);
            self.sync_time = (self.sync_time * 7 + started.elapsed()) / 8;
            syncs.into_iter().for_each(&mut reply);
        }
        let find = |(token, segment, from, bytes)| {
            Ok(Reading { token, excerpt: log.find(segment, from)?, bytes })
        };
        let readings = reads.into_iter().map(find).collect::<Result<_>>()?;
        self.log = Some(log);
        Ok(readings)
    }

    /// Nothing is written or confirmed from now on.
    pub fn fail(&mut self) {
        self.log = None;
    }

    pub fn close(&mut self) -> Result<()> {
        self.log.take().map_or(Ok(()), Log::close)
    }
}
