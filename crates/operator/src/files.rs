//! Reading what people save, and writing without losing what is there.

use anyhow::{Context, Result, ensure};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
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

/// Which of this machine's users may read a file.
#[derive(Clone, Copy, PartialEq)]
pub enum Readers {
    Anyone,
    Owner,
}

/// Writes a new file, or keeps an identical one.
pub fn create(path: &Path, contents: &[u8], readers: Readers) -> Result<()> {
    ensure_free(path, contents)?;
    let mode = if readers == Readers::Owner { 0o600 } else { 0o666 };
    let write = || match path.exists() {
        true if readers == Readers::Anyone => Ok(()),
        true => fs::set_permissions(path, Permissions::from_mode(mode)),
        false => {
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
            file.write_all(contents).and_then(|()| file.sync_all())
        }
    };
    write().with_context(|| path.display().to_string())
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
