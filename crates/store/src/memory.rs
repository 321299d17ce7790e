//! A disk in memory, which loses at a crash what was not synced.

use crate::chronicle;
use harbourline_types::{
    Bytes, Height, for_each_mention_in,
    io::{DiskOp, DiskReply, Holdings, Recovered, SavedCheckpoint, up_to},
};
use rand::Rng;
use std::collections::BTreeMap;

/// Stands in for a [`crate::Store`] in tests and in the simulator.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    pub segments: BTreeMap<u64, Vec<Bytes>>,
    /// How many of the last segment's entries may not have reached the disk.
    unsynced: usize,
    /// The last two, oldest first.
    checkpoints: Vec<SavedCheckpoint>,
    /// Chunks of a checkpoint to come, each with its id.
    staged: Vec<(u64, Bytes)>,
    pub history: BTreeMap<Height, Bytes>,
    pub chronicle: BTreeMap<Height, Bytes>,
    /// History above this height may not have reached the disk.
    history_synced: Height,
    /// History below this height was deleted on purpose.
    pub trimmed_below: Height,
    /// Whether it wants that back.
    pub is_retention_raised: bool,
    written_off_below: Height,
    /// As [`Holdings::is_nearly_full`].
    pub is_nearly_full: bool,
    pub is_packing: bool,
    pub has_no_room_for_checkpoints: bool,
    damaged: bool,
    evidence: BTreeMap<String, Bytes>,
    /// The rows for the next format.
    pub export: Vec<Bytes>,
}

impl MemoryDisk {
    pub fn apply(&mut self, op: DiskOp) -> Option<DiskReply> {
        match op {
            DiskOp::Append(entry) => {
                self.segments.values_mut().next_back().expect("a segment was started").push(entry);
                self.unsynced += 1;
            }
            DiskOp::Sync(token) => {
                self.unsynced = 0;
                return Some(DiskReply::Synced(token));
            }
            DiskOp::Probe => return Some(DiskReply::Probed),
            DiskOp::StartSegment(number) => {
                assert!(self.segments.insert(number, Vec::new()).is_none(), "a segment is reused");
                self.unsynced = 0;
            }
            DiskOp::Prune(below) => self.segments.retain(|number, _| *number >= below),
            DiskOp::ReadLog { token, segment, from, bytes } => {
                let entries = self.segments.get(&segment).into_iter().flatten().skip(from as usize);
                return Some(DiskReply::Log { token, entries: up_to(bytes, entries.cloned()) });
            }
            DiskOp::SyncHistory(id) => {
                self.history_synced = self.height();
                return Some(DiskReply::HistorySynced(id));
            }
            DiskOp::SaveCheckpoint(checkpoint) => {
                let id = checkpoint.id;
                let newest = self.checkpoints.last();
                assert!(newest.is_none_or(|newest| newest.id < id), "checkpoints go back");
                self.checkpoints.drain(..self.checkpoints.len().saturating_sub(1));
                self.checkpoints.push(checkpoint);
                self.history_synced = self.height();
                return Some(DiskReply::CheckpointSaved(id));
            }
            DiskOp::SaveExport(chunks) => {
                self.export = chunks;
                return Some(DiskReply::ExportSaved);
            }
            DiskOp::StageChunk { id, chunk } => {
                self.staged.retain(|staged| staged.0 == id);
                self.staged.push((id, chunk));
            }
            DiskOp::SaveStaged { id, .. } if self.has_no_room_for_checkpoints => {
                self.staged.clear();
                return Some(DiskReply::CheckpointLeftOut(id));
            }
            DiskOp::SaveStaged { id, manifest, log_from } => {
                let chunks = self.staged.drain(..).filter(|s| s.0 == id).map(|s| s.1).collect();
                let checkpoint = SavedCheckpoint { id, manifest, chunks, log_from };
                return self.apply(DiskOp::SaveCheckpoint(checkpoint));
            }
            DiskOp::ReadChunk { token, checkpoint, index } => {
                let saved = self.checkpoints.iter().find(|saved| saved.id == checkpoint);
                let chunk = saved.and_then(|saved| saved.chunks.get(index as usize)).cloned();
                return Some(DiskReply::Chunk { token, chunk });
            }
            DiskOp::AppendHistory { height, commit } if height > self.height() => {
                self.chronicle.extend(chronicle::entry_of(&commit).map(|entry| (height, entry)));
                self.history.insert(height, commit);
            }
            DiskOp::AppendHistory { .. } | DiskOp::IndexHistory { .. } => {}
            DiskOp::KeepEvidence { name, contents } => _ = self.evidence.insert(name, contents),
            DiskOp::Doubt(doubt) => self.damaged = doubt,
            DiskOp::ReadHistory { token, from, commits, bytes } => {
                let found = (from..=Height::MAX)
                    .take(commits as usize)
                    .map_while(|at| self.history.get(&at));
                return Some(DiskReply::History { token, commits: up_to(bytes, found.cloned()) });
            }
            DiskOp::ReadMentions { token, mention, from, bytes } => {
                let found = self.history.range(from..).map(|(_, commit)| commit).filter(|commit| {
                    let mut is_found = false;
                    for_each_mention_in(commit, |other| is_found |= other == mention);
                    is_found
                });
                return Some(DiskReply::History { token, commits: up_to(bytes, found.cloned()) });
            }
            DiskOp::ReadHistoryDown { .. } => return Some(read_down(&self.history, op)),
            DiskOp::MendHistory { .. } | DiskOp::FindGaps { .. } => {
                let wanted_from = if self.is_retention_raised { 1 } else { self.trimmed_below };
                let notes = Holdings {
                    is_nearly_full: self.is_nearly_full,
                    is_packing: self.is_packing,
                    pruned_below: self.trimmed_below,
                    written_off_below: self.written_off_below,
                    ..Holdings::default()
                };
                return Some(mend(&mut self.history, (wanted_from.max(1), notes), op));
            }
            DiskOp::WriteOff(first) => self.written_off_below = first,
            DiskOp::Chronicle(op) if matches!(*op, DiskOp::ReadHistoryDown { .. }) => {
                let both = (&self.chronicle, &self.history);
                return Some(chronicle::read_down(both, |it| read_down(it, *op.clone())));
            }
            DiskOp::Chronicle(op) => {
                return Some(DiskReply::Chronicle(
                    mend(&mut self.chronicle, (1, Holdings::default()), *op).into(),
                ));
            }
        }
        None
    }

    /// The last height in its history.
    pub fn height(&self) -> Height {
        self.history.keys().next_back().copied().unwrap_or(0)
    }

    /// Keeps only the last `commits` of its history, as a retention would.
    pub fn trim_history(&mut self, commits: u64) {
        self.trimmed_below = (self.height() + 1).saturating_sub(commits);
        self.history = self.history.split_off(&self.trimmed_below);
    }

    pub fn log_bytes(&self) -> usize {
        self.segments.values().flatten().map(Bytes::len).sum()
    }

    /// The bytes of the log and the checkpoints.
    pub fn working_bytes(&self) -> usize {
        let chunks = self.checkpoints.iter().flat_map(|saved| &saved.chunks);
        self.log_bytes() + chunks.map(Bytes::len).sum::<usize>()
    }

    /// Loses some or all of what was not synced.
    pub fn crash(&mut self, rng: &mut impl Rng) {
        self.staged.clear();
        let all = rng.random_bool(0.6);
        let mut lose = |at_risk: u64| if all { at_risk } else { rng.random_range(0..=at_risk) };
        if let Some(last) = self.segments.values_mut().next_back() {
            last.truncate(last.len() - lose(self.unsynced as u64) as usize);
        }
        let kept = self.height() - lose(self.height().saturating_sub(self.history_synced));
        self.history.split_off(&(kept + 1));
        self.chronicle.split_off(&(kept + 1));
        (self.unsynced, self.history_synced) = (0, self.height());
    }

    /// Spoils a checkpoint, or some entries of the log and the history.
    pub fn corrupt(&mut self, rng: &mut impl Rng) {
        self.damaged = true;
        if rng.random_bool(0.3) && self.checkpoints.pop().is_some() {
            return;
        }
        let share = if rng.random() { 0.02 } else { 0.3 };
        for entries in self.segments.values_mut() {
            entries.retain(|_| !rng.random_bool(share));
        }
        self.history.retain(|_, _| !rng.random_bool(share));
        self.chronicle.retain(|height, _| {
            *height < self.trimmed_below || self.history.contains_key(height) || height % 2 == 0
        });
    }

    pub fn recover(&self) -> Recovered {
        Recovered {
            export: None,
            checkpoint: self.checkpoints.last().cloned(),
            log: self.segments.iter().map(|(number, all)| (*number, all.len() as u32)).collect(),
            damaged: self.damaged,
            evidence: self.evidence.values().cloned().collect(),
            last_commit: self.history.values().next_back().cloned(),
        }
    }
}

fn read_down(kept: &BTreeMap<Height, Bytes>, op: DiskOp) -> DiskReply {
    let DiskOp::ReadHistoryDown { token, heights, bytes } = op else { unreachable!("{op:?}") };
    let below = kept.range(..heights.end.saturating_sub(1)).next_back();
    let next_end = below.map_or(0, |(height, _)| height + 1);
    let commits = heights.rev().map_while(|at| kept.get(&at).cloned());
    let packs = Vec::from_iter(crate::history::pack_down(commits, bytes));
    DiskReply::HistoryDown { token, packs, next_end, is_unread: false }
}

fn mend(
    kept: &mut BTreeMap<Height, Bytes>,
    (wanted_from, notes): (Height, Holdings),
    op: DiskOp,
) -> DiskReply {
    match op {
        DiskOp::MendHistory { first, packs } => {
            kept.extend((first..).zip(packs.iter().map_while(harbourline_pack::unpack).flatten()));
            DiskReply::Mended { has_room: true }
        }
        DiskOp::FindGaps { end } => {
            let held = kept.keys().map(|&height| height..height + 1);
            let Holdings { first, gaps, unwanted, .. } = Holdings::new(held, wanted_from..end);
            DiskReply::Gaps(Holdings { first, gaps, unwanted, ..notes })
        }
        _ => unreachable!("{op:?}"),
    }
}
