//! A key file holds the 64 hex digits of an Ed25519 seed. Only its owner may read it, and it is
//! never overwritten.

use harbourline_types::{NotASecret, SecretKey};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

/// Why a key file could not be used. It never quotes the file's contents.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("{0} already exists, and a key file is never overwritten")]
    Exists(PathBuf),
    #[error("other users can reach the key file {0}; run chmod 600 on it")]
    Exposed(PathBuf),
    #[error("{0} is not a key file: {1}")]
    Malformed(PathBuf, NotASecret),
    #[error("key file {0}: {1}")]
    Io(PathBuf, io::Error),
}

/// A new key from the operating system's randomness.
pub fn generate() -> io::Result<SecretKey> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(SecretKey::from_seed(seed))
}

/// Makes a new key and saves it at `path`.
pub fn create(path: &Path) -> Result<SecretKey, KeyFileError> {
    let key = generate().map_err(|error| KeyFileError::Io(path.into(), error))?;
    save(path, &key).map(|()| key)
}

/// Durably saves `key` at `path`, whole or not at all.
pub fn save(path: &Path, key: &SecretKey) -> Result<(), KeyFileError> {
    let write = || {
        let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        let directory = directory.unwrap_or(Path::new("."));
        // A temporary file is private from its creation.
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(file, "{}", hex::encode(key.seed()))?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
        File::open(directory)?.sync_all()
    };
    write().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => KeyFileError::Exists(path.into()),
        _ => KeyFileError::Io(path.into(), error),
    })
}

/// Reads the key at `path`.
pub fn load(path: &Path) -> Result<SecretKey, KeyFileError> {
    let io = |error| KeyFileError::Io(path.into(), error);
    let file = File::open(path).map_err(io)?;
    let mut bytes = Vec::new();
    (&file).take(1024).read_to_end(&mut bytes).map_err(io)?;
    let key = String::from_utf8_lossy(&bytes).parse();
    let key = key.map_err(|why| KeyFileError::Malformed(path.into(), why))?;
    if file.metadata().map_err(io)?.permissions().mode() & 0o077 != 0 {
        return Err(KeyFileError::Exposed(path.into()));
    }
    Ok(key)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_key_is_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key");
        let key = create(&path).unwrap();
        assert!(matches!(create(&path), Err(KeyFileError::Exists(_))));
        assert_eq!(load(&path).unwrap().public(), key.public());

        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(matches!(load(&path), Err(KeyFileError::Exposed(_))));
        fs::write(&path, "secret").unwrap();
        assert!(matches!(load(&path), Err(KeyFileError::Malformed(..))));
        fs::write(&path, key.public().to_string()).unwrap();
        assert!(matches!(load(&path), Err(KeyFileError::Malformed(_, NotASecret::Account))));
    }
}
