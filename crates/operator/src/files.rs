//! Reading what people save, and writing without losing what is there.

use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

/// Gives a text file to `parse`, and names the file in any error.
pub fn parse<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let read = || parse(&encoding_rs::UTF_8.decode(&fs::read(path)?).0);
    read().with_context(|| path.display().to_string())
}

/// Fails if `path` exists with other contents.
pub fn ensure_free(path: &Path, contents: &[u8]) -> Result<()> {
    let free = !path.exists() || fs::read(path).is_ok_and(|old| old == contents);
    ensure!(free, "{} already exists with other contents; move it away first", path.display());
    Ok(())
}

/// Writes a new file, or leaves an identical one alone.
pub fn create(path: &Path, contents: &[u8]) -> Result<()> {
    ensure_free(path, contents)?;
    let write = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut file = File::create(path)?;
        file.write_all(contents).and_then(|()| file.sync_all())
    };
    if path.exists() { Ok(()) } else { write().with_context(|| path.display().to_string()) }
}

/// Joins lines that quote other people's text, which must not drive the terminal.
pub fn plain_text(lines: &[String]) -> String {
    lines.iter().map(|line| line.replace(char::is_control, "?") + "\n").collect()
}

/// Writes to standard output. A reader that has seen enough is no error.
pub fn print(text: &str) -> Result<()> {
    match writeln!(io::stdout(), "{}", text.trim_end()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
