//! Other storage for older history, and telling it from the bare directory that it is mounted on.

use super::{ARCHIVE, DIRECTORY, EXTENSION, FILE_BYTES};
use crate::error::{At, Result, StoreError};
use crate::files;
use harbourline_types::PublicKey;
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// An empty file in a part, named by this and a key, says whose the part is.
const HELD_BY: &str = "held-by-";
/// This file in a part lists the other parts' files that it has had.
const INHERITED: &str = "inherited";

/// Other storage, for older history.
#[derive(Clone)]
pub struct Archive {
    /// It must exist. Each peer has a directory of its own in it.
    pub directory: PathBuf,
    /// How much of the newest history stays in the data directory, besides the open file.
    pub local_bytes: u64,
}

impl Archive {
    /// What an archive must have free to take another file.
    pub const ROOM: u64 = 2 * FILE_BYTES;

    /// The link to the archive in the data directory `data`, if it has one. It leads nowhere while the
    /// archive is not mounted.
    pub fn linked_from(data: &Path) -> Option<PathBuf> {
        Some(data.join(DIRECTORY).join(ARCHIVE)).filter(|link| link.is_symlink())
    }

    /// Points the data directory's link at the part of `archive` that is `owner`'s, or removes it.
    pub(crate) fn link(
        archive: Option<&Archive>,
        data: &Path,
        owner: &str,
        key: Option<PublicKey>,
    ) -> Result<()> {
        let link = data.join(DIRECTORY).join(ARCHIVE);
        files::make_directory(&data.join(DIRECTORY))?;
        let own = archive.map(|archive| archive.part(data, &link, owner, key)).transpose()?;
        if link.is_dir() && !link.is_symlink() {
            take_in(&link, &data.join(DIRECTORY))?;
        }
        if fs::read_link(&link).ok() == own {
            return Ok(());
        }
        fs::remove_file(&link).or_else(files::unless_gone).at(&link)?;
        own.map_or(Ok(()), |own| std::os::unix::fs::symlink(own, &link).at(&link))?;
        files::sync_directory(&data.join(DIRECTORY))
    }

    /// Makes `owner`'s part only on storage that is plainly other, and where it has never been.
    /// The first key in a seat has the seat's part, and any other has one beside it.
    fn part(
        &self,
        data: &Path,
        link: &Path,
        owner: &str,
        key: Option<PublicKey>,
    ) -> Result<PathBuf> {
        let directory = self.directory.canonicalize().at(&self.directory)?;
        let was_at = |part: &Path| fs::read_link(link).is_ok_and(|target| target == part);
        let (seats, key) = (directory.join(owner), key.map(|key| key.to_plain_hex()));
        let key = key.as_deref();
        let is_taken = key.is_some_and(|key| is_held_by_another(&seats, key));
        let beside = key.map(|key| directory.join(format!("{owner}-{key}")));
        let own = beside.filter(|it| is_taken || it.is_dir() || was_at(it)).unwrap_or(seats);
        let device = |path: &Path| fs::metadata(path).map(|found| found.dev()).at(path);
        let is_other = ![device(data)?, device(Path::new("/"))?].contains(&device(&directory)?);
        if !own.is_dir() && (was_at(&own) || !(is_other || is_taken)) {
            return Err(StoreError::NoArchive(own));
        }
        files::make_directory(&own)?;
        // A full archive must not keep the peer down.
        if let Some(sign) = key.map(|key| own.join(format!("{HELD_BY}{key}")))
            && !sign.exists()
            && let Err(error) =
                fs::write(&sign, []).at(&sign).and_then(|()| files::sync_directory(&own))
        {
            tracing::warn!(%error, "could not say in the archive whose part this is");
        }
        if let Err(error) = inherit(&directory, owner, &own) {
            tracing::warn!(%error, "could not link the history that this seat's other keys archived");
        }
        Ok(own)
    }
}

/// Links the files of the seat's other parts into `own`. They may be the only copy of that history,
/// and an outgoing key serves nothing. Either key can then delete its link without harm to the other.
/// Each is linked once, so what the operator, the retention or the scrubber has deleted stays so.
fn inherit(archive: &Path, owner: &str, own: &Path) -> Result<()> {
    let is_the_seats = |name: &str| {
        name.strip_prefix(owner).is_some_and(|rest| rest.is_empty() || rest.starts_with('-'))
    };
    let list = own.join(INHERITED);
    // With no list that can be read, all are linked, which loses nothing.
    let text = fs::read_to_string(&list).unwrap_or_default();
    let mut had: BTreeSet<_> = text.lines().map(str::to_owned).collect();
    let before = had.len();
    for entry in fs::read_dir(archive).at(archive)? {
        let entry = entry.at(archive)?;
        let part = entry.path();
        if part == own || !entry.file_name().to_str().is_some_and(is_the_seats) || !part.is_dir() {
            continue;
        }
        for name in files::names(&part, EXTENSION)? {
            let link = name.path(own, EXTENSION);
            let is_new = had.insert(name.path(Path::new(""), EXTENSION).display().to_string());
            if is_new && !link.exists() {
                let linked = fs::hard_link(name.path(&part, EXTENSION), &link);
                linked.or_else(files::unless_gone).at(&link)?;
            }
        }
    }
    if had.len() == before {
        return Ok(());
    }
    // The list must not outlast a link that it names.
    files::sync_directory(own)?;
    files::replace(&list, [Ok(Vec::from_iter(had).join("\n"))])
}

fn is_held_by_another(part: &Path, key: &str) -> bool {
    signs(part).any(|name| name != format!("{HELD_BY}{key}"))
}

/// The names of the files that say whose `part` is.
fn signs(part: &Path) -> impl Iterator<Item = String> {
    let entries = fs::read_dir(part).into_iter().flatten().map_while(|entry| entry.ok());
    entries.filter_map(|it| it.file_name().into_string().ok()).filter(|it| it.starts_with(HELD_BY))
}

/// A tool that follows links has left a `copy` of the archive in the link's place. It may be the only
/// one, so its files join the local `history`, from where they go to the archive as others do.
fn take_in(copy: &Path, history: &Path) -> Result<()> {
    for name in files::names(copy, EXTENSION)? {
        let local = name.path(history, EXTENSION);
        if !local.exists() {
            files::rename(&name.path(copy, EXTENSION), &local)?;
        }
    }
    signs(copy).try_for_each(|name| fs::remove_file(copy.join(name))).at(copy)?;
    fs::remove_file(copy.join(INHERITED)).or_else(files::unless_gone).at(copy)?;
    fs::remove_dir(copy).or_else(|_| files::set_aside(copy))
}

/// Whether the history in `directory` has an archive that is out of reach.
pub fn is_absent(directory: &Path) -> bool {
    let link = directory.join(ARCHIVE);
    link.is_symlink() && !link.is_dir()
}
