//! The files with which a data directory passes to a later format (V5).
//!
//! They lie in `upgrade/N/`, where N is that format. Later releases read them, so their names last.
//!
//! | Path | Holds |
//! |---|---|
//! | `program` | The staged program. |
//! | `time` | When to switch, in milliseconds since 1970. It is empty once that is withdrawn. |
//! | `checkpoints/` | This member's rows, as a checkpoint with no manifest, until format N takes them. |
//! | `signed` | The group's signed export. From then on the directory is format N's. |
//! | `whole` | Nothing. `harbourline-format-6` adds it to `signed`, and release 0.6.0 does not. |
//! | `before/` | The last format's log and checkpoints, until format N has a checkpoint of its own. |

use crate::checkpoint::{self, Checkpoints};
use crate::directory::Owner;
use crate::error::{At, Result};
use crate::{files, log};
use bytes::Bytes;
use harbourline_types::io::SavedCheckpoint;
use harbourline_types::{Export, Millis, Rules};
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

const PROGRAM: &str = "program";
const TIME: &str = "time";
const SIGNED: &str = "signed";
/// The copy of `signed` that the ledger rests on. It lies outside `upgrade/`, which operators tidy.
const BEGAN_WITH: &str = "began-with";
const WHOLE: &str = "whole";
const BEFORE: &str = "before";

/// The upgrade of one data directory to one format.
#[derive(Clone)]
pub struct Upgrade {
    data: PathBuf,
    directory: PathBuf,
    format: Rules,
}

impl Upgrade {
    pub fn to(data: &Path, format: Rules) -> Upgrade {
        let directory = data.join("upgrade").join(format.to_string());
        Upgrade { data: data.into(), directory, format }
    }

    /// The upgrade that a directory of `format` has been signed over to, or else the one to the latest
    /// format that has a folder here, or else the one to the next. So an export's format never goes down.
    pub fn after(data: &Path, format: Rules) -> Upgrade {
        let folders = fs::read_dir(data.join("upgrade")).into_iter().flatten().flatten();
        let named = folders.filter_map(|folder| folder.file_name().to_str()?.parse().ok());
        let later = named.map(Rules).filter(|named| *named > format);
        let upgrades = later.map(|later| Upgrade::to(data, later));
        let chosen = upgrades.max_by_key(|upgrade| (upgrade.is_signed(), upgrade.format));
        chosen.unwrap_or_else(|| Upgrade::to(data, Rules(format.0.saturating_add(1))))
    }

    /// The upgrade to this program's format.
    pub fn to_this(data: &Path) -> Upgrade {
        Upgrade::to(data, Rules::NEWEST)
    }

    pub fn format(&self) -> Rules {
        self.format
    }

    pub fn program(&self) -> PathBuf {
        self.directory.join(PROGRAM)
    }

    pub fn time(&self) -> Option<Millis> {
        fs::read_to_string(self.directory.join(TIME)).ok()?.trim().parse().ok()
    }

    /// Has the directory's own program export for this upgrade's format, unless a later one is named.
    pub fn name(&self) -> Result<()> {
        files::make_directory(&self.directory)
    }

    /// Copies `program` here, and keeps the copy only if `check` accepts it.
    pub fn stage<E: From<crate::StoreError>>(
        &self,
        program: &Path,
        time: Millis,
        check: impl FnOnce(&Path) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        self.name()?;
        let copy = self.directory.join("unchecked");
        let copy_and_check = || {
            let mut source = File::open(program).at(program)?;
            let write = |mut file: File| {
                std::io::copy(&mut source, &mut file)?;
                file.set_permissions(Permissions::from_mode(0o700))?;
                file.sync_all()
            };
            File::create(&copy).and_then(write).at(&copy)?;
            check(&copy)
        };
        copy_and_check().inspect_err(|_| drop(fs::remove_file(&copy)))?;
        files::rename(&copy, &self.program())?;
        Ok(files::replace(&self.directory.join(TIME), [Ok(format!("{time}\n"))])?)
    }

    /// The program stays, since the group may have begun without this member's word.
    pub fn withdraw(&self) -> Result<()> {
        files::make_directory(&self.directory)?;
        files::replace(&self.directory.join(TIME), [Ok("")])
    }

    /// Whether the operator has staged or withdrawn anything. Release 0.5.0 withdrew by deleting the time.
    pub fn has_word(&self) -> bool {
        [TIME, PROGRAM]
            .iter()
            .any(|name| !matches!(self.directory.join(name).try_exists(), Ok(false)))
    }

    pub(crate) fn save_rows(&self, owner: Owner, chunks: Vec<Bytes>) -> Result<()> {
        let (id, manifest) = (Export::checkpoint_for(self.format), Bytes::new());
        let (mut saved, ..) = Checkpoints::open(&self.directory, owner)?;
        saved.save(&SavedCheckpoint { id, manifest, chunks, log_from: 0 })
    }

    /// Whether the directory belongs to the next program. What release 0.6.0 has signed over is
    /// exported again, from the log that it has left.
    pub fn is_signed(&self) -> bool {
        let may_lack_panel =
            self.format > Rules(6) && crate::format_of(&self.data) == Some(Rules(6));
        self.directory.join(SIGNED).exists()
            && (!may_lack_panel || self.directory.join(WHOLE).exists())
    }

    /// `export` is empty if the member has only its mates' word that they have upgraded.
    pub fn sign_over(&self, export: &[u8]) -> Result<()> {
        files::make_directory(&self.directory)?;
        files::replace(&self.directory.join(SIGNED), [Ok(export)])
    }

    /// Sets the last format's log and checkpoints aside, and puts the rows in their place. It comes
    /// before the directory is labelled anew, and may be cut short at any step and run again.
    pub(crate) fn take_over(&self, data: &Path) -> Result<()> {
        let (signed, before) = (self.directory.join(SIGNED), self.directory.join(BEFORE));
        files::replace(&data.join(BEGAN_WITH), [fs::read(&signed).at(&signed)])?;
        files::make_directory(&before)?;
        for name in [log::DIRECTORY, checkpoint::DIRECTORY] {
            if !before.join(name).exists() {
                files::make_directory(&data.join(name))?;
                files::rename(&data.join(name), &before.join(name))?;
            }
        }
        files::sync_directory(data)?;
        let rows = self.directory.join(checkpoint::DIRECTORY);
        if rows.exists() {
            files::rename(&rows, &data.join(checkpoint::DIRECTORY))?;
        }
        Ok(())
    }

    /// Deletes the earlier formats' files, if checkpoint `id` is one that this format has made.
    /// A format that an earlier release only passed through has made none.
    pub(crate) fn tidy(&self, id: u64) -> Result<()> {
        for format in (1..=self.format.0).filter(|_| id > Export::checkpoint_for(self.format)) {
            let before = self.directory.with_file_name(format.to_string()).join(BEFORE);
            fs::remove_dir_all(&before).or_else(files::unless_gone).at(&before)?;
        }
        Ok(())
    }
}

/// The signed export with which the directory began this format, if it has upgraded. One that cannot be
/// read is empty, so rows that rest on it are fetched again.
pub(crate) fn began_with(data: &Path) -> Result<Option<Bytes>> {
    let path = data.join(BEGAN_WITH);
    let has_failed = |read: &std::io::Result<_>| read.as_ref().is_err_and(files::is_unreadable);
    match crate::unread::patiently(|| fs::read(&path), has_failed) {
        Ok(bytes) => Ok(Some(bytes.into())),
        Err(error) if files::is_unreadable(&error) => {
            tracing::warn!(%error, file = %path.display(), "the peer goes on without a file");
            Ok(Some(Bytes::new()))
        }
        Err(error) => files::unless_gone(error).map(|()| None).at(&path),
    }
}
