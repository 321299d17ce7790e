//! A file that is written in place, and says how far the log has reached (K2).
//!
//! A backup of hard links keeps the mark's old name, but shares this file's contents. So the log is seen to
//! be short if those links are put back into the old directories. Like the mark's name it needs no sync,
//! since an earlier value claims less.

use super::mark::Label;
use crate::directory::Owner;
use harbourline_types::{Digest, codec};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// It lies beside the log's directory.
pub const NAME: &str = "reached";

type Contents = (Owner, [u8; 8], [u8; 8]);

pub struct Reached {
    file: Option<File>,
    owner: Owner,
    log: u64,
}

impl Reached {
    /// It syncs this once, since the file may have named another log.
    pub fn open(directory: &Path, label: &Label, batches: u64) -> Reached {
        let file = crate::files::creating().open(directory.with_file_name(NAME));
        let reached = Reached { file: file.ok(), owner: label.owner, log: label.log };
        reached.write(batches);
        reached.file.iter().for_each(|file| drop(file.sync_data()));
        reached
    }

    /// This many batches have been synced. A failure leaves the mark to say so alone.
    pub fn write(&self, batches: u64) {
        let contents: Contents = (self.owner, self.log.to_le_bytes(), batches.to_le_bytes());
        let body = codec::encode(&contents);
        let bytes = [&Digest::of(&body).0, &body[..]].concat();
        self.file.iter().for_each(|file| drop(file.write_all_at(&bytes, 0)));
    }
}

/// Whether the log of `label` has had more than `batches`, or has since gone on under another number.
pub fn is_beyond(directory: &Path, label: &Label, batches: u64) -> bool {
    let bytes = fs::read(directory.with_file_name(NAME)).unwrap_or_default();
    super::mark::checked::<Contents>(&bytes).is_some_and(|(owner, log, reached)| {
        let [log, reached] = [log, reached].map(u64::from_le_bytes);
        let is_later = match log == label.log {
            true => reached > batches,
            false => !label.earlier.contains_key(&log),
        };
        owner == label.owner && is_later
    })
}
