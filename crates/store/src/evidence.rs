//! Proof that members lied (K7), one file each. The peer never deletes one.

use crate::error::Result;
use crate::files;
use bytes::Bytes;
use std::fs;
use std::path::Path;

const DIRECTORY: &str = "evidence";

pub fn keep(data: &Path, name: &str, contents: &[u8]) -> Result<()> {
    let directory = data.join(DIRECTORY);
    files::make_directory(&directory)?;
    files::replace(&directory.join(name), [Ok(contents)])
}

/// The files that can be read, by name.
pub fn load(data: &Path) -> Vec<Bytes> {
    let entries = fs::read_dir(data.join(DIRECTORY)).into_iter().flatten().flatten();
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
    paths.sort();
    paths.iter().filter_map(|path| fs::read(path).ok()).map(Bytes::from).collect()
}
