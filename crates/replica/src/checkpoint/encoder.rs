//! Turns a frozen state into a checkpoint's chunks.

use std::sync::Arc;

use bytes::Bytes;
use harbourline_types::{Committee, Digest};

use super::manifest::Manifest;
use crate::order::Position;

/// This member's own checkpoint, before it is certified. Its chunks are set aside on disk.
pub struct Draft {
    pub manifest: Manifest,
    pub committee: Arc<Committee>,
}

/// A frozen state that is encoded a step at a time, so that it never takes much of a core or of
/// memory, and other jobs can run between the steps.
pub struct Encoder {
    pub draft: Draft,
    /// Bytes encoded so far.
    pub size: u64,
    /// `None` once all is encoded.
    rest: Option<Box<dyn Iterator<Item = Bytes> + Send>>,
}

impl Encoder {
    pub fn new(
        snapshot: Box<dyn Iterator<Item = Bytes> + Send>,
        position: Position,
        committee: Arc<Committee>,
    ) -> Encoder {
        let manifest = Manifest { group: committee.group(), position, chunks: Vec::new() };
        Encoder { draft: Draft { manifest, committee }, size: 0, rest: Some(snapshot) }
    }

    /// The next chunks, up to the one that passes `bytes`.
    pub fn step(&mut self, bytes: u64) -> Vec<Bytes> {
        let (mut chunks, until) = (Vec::new(), self.size + bytes);
        while self.size <= until {
            let Some(chunk) = self.rest.as_mut().and_then(Iterator::next) else {
                self.rest = None;
                break;
            };
            self.draft.manifest.chunks.push(Digest::of(&chunk));
            self.size += chunk.len() as u64;
            chunks.push(chunk);
        }
        chunks
    }

    pub fn is_done(&self) -> bool {
        self.rest.is_none()
    }
}
