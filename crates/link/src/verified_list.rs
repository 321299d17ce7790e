//! The fingerprints of the saved files that this user has seen present members stand behind (T6).
//!
//! Such a file is genuine whoever holds its signers' keys later. The list is text, one to a line.

use harbourline_types::Digest;
use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};

/// Where the list that goes with a genesis file is kept.
pub fn beside(genesis_file: &Path) -> PathBuf {
    genesis_file.with_extension("verified.txt")
}

/// A list that is missing is an empty one.
pub fn has(path: &Path, fingerprint: Digest) -> io::Result<bool> {
    let wanted = fingerprint.to_string();
    let search = || {
        for line in BufReader::new(File::open(path)?).split(b'\n') {
            if line?.trim_ascii().ends_with(wanted.as_bytes()) {
                return Ok(true);
            }
        }
        io::Result::Ok(false)
    };
    match search() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map_err(|error| about(path, &error)),
    }
}

/// Appends in one write, so that many programs may do so at once. It does not search first, since
/// every saved certificate comes here.
pub fn add(path: &Path, fingerprint: Digest) -> io::Result<()> {
    let append = || {
        let mut file = OpenOptions::new().append(true).create(true).open(path)?;
        file.write_all(format!("{fingerprint}\n").as_bytes())?;
        file.sync_data()
    };
    append().map_err(|error| about(path, &error))
}

fn about(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[test]
fn a_torn_line_costs_no_other_entry() {
    let directory = tempfile::tempdir().unwrap();
    let path = beside(&directory.path().join("genesis.json"));
    let [first, torn, last] = [b"a", b"b", b"c"].map(|bytes| Digest::of(bytes));
    assert!(!has(&path, first).unwrap());
    std::fs::write(&path, format!("\u{feff}{first}\r\n{}", &torn.to_string()[..20])).unwrap();
    add(&path, last).unwrap();
    assert_eq!([first, torn, last].map(|each| has(&path, each).unwrap()), [true, false, true]);
}
