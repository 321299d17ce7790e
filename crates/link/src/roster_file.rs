//! A roster on disk: the newcomers and handovers seen since the genesis file. They prove
//! themselves, so the file can be passed to someone whose genesis file has gone out of date.

use harbourline_types::{Genesis, KeptRoster, Kinship, Millis, NetworkId, Roster};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

const LONGEST_TURN: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(2);

/// Where the roster that goes with a genesis file is kept.
pub fn beside(genesis_file: &Path) -> PathBuf {
    genesis_file.with_extension("roster.json")
}

/// Where this user's roster of a network is kept, for a program that names no file.
pub fn of_user(network: &NetworkId) -> Option<PathBuf> {
    let named = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let named = named.filter(|directory| directory.is_absolute());
    let state = named.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
    Some(state.join("harbourline").join(format!("{network}.roster.json")))
}

/// Reads and verifies a roster, and teaches `genesis` its newcomers. A file that is missing, or is
/// another network's, is an empty one.
pub fn load(path: &Path, genesis: &Arc<Genesis>) -> io::Result<Roster> {
    Ok(load_dated(path, genesis)?.0)
}

/// As [`load`], for a server, which can learn it all again. A damaged file is renamed to `.damaged`,
/// and its fault is given beside an empty roster.
pub fn load_or_set_aside(
    path: &Path,
    genesis: &Arc<Genesis>,
) -> io::Result<(Roster, Option<io::Error>)> {
    match load(path, genesis) {
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
            // Another program may have done so, or the folder may be read-only.
            drop(fs::rename(path, path.with_added_extension("damaged")));
            Ok((Roster::default(), Some(error)))
        }
        loaded => Ok((loaded?, None)),
    }
}

/// As [`load`], with the time at which the roster was last confirmed.
pub fn load_dated(path: &Path, genesis: &Arc<Genesis>) -> io::Result<(Roster, Option<Millis>)> {
    let read = || {
        let text = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Default::default()),
            text => text?,
        };
        KeptRoster::read(&text, genesis)
    };
    read().map_err(|error| about(path, &error))
}

/// Durably adds what `roster` knows beyond the file. Many programs may do so at once.
pub fn save(path: &Path, genesis: &Arc<Genesis>, roster: &Roster) -> io::Result<()> {
    save_dated(path, genesis, (roster, None))
}

/// Makes a file with no handovers, unless there is one.
pub fn create(path: &Path, network: NetworkId) -> io::Result<()> {
    let draft = draft(path, &KeptRoster::empty(network))?;
    match draft.persist_noclobber(path) {
        Err(it) if it.error.kind() != ErrorKind::AlreadyExists => Err(about(path, &it.error)),
        _ => Ok(()),
    }
}

fn directory_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// A durable file beside `path`, that is ready to take its place.
fn draft(path: &Path, contents: &KeptRoster) -> io::Result<tempfile::NamedTempFile> {
    let mut draft = tempfile::NamedTempFile::new_in(directory_of(path))?;
    writeln!(draft, "{}", contents.to_json())?;
    draft.as_file().set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
    draft.as_file().sync_all().map(|()| draft)
}

/// As [`save`], with the time at which the roster was last confirmed.
pub fn save_dated(
    path: &Path,
    genesis: &Arc<Genesis>,
    (roster, confirmed_at): (&Roster, Option<Millis>),
) -> io::Result<()> {
    // Whatever else the file has, this program has not confirmed.
    let known = KeptRoster::of(genesis, &Roster::default()).charters.len();
    let genesis = &Arc::new(Genesis::clone(genesis));
    let write = || {
        let directory = directory_of(path);
        fs::create_dir_all(directory)?;
        let (_turn, before) = (take_turn(path)?, fs::read(path).ok());
        let (stored, stored_at) = load_dated(path, genesis)?;
        let mut merged = stored.clone();
        let news = roster.lineages().filter(|each| stored.kinship(each) == Kinship::Later);
        news.for_each(|lineage| merged.set(lineage));
        let mut kept = KeptRoster::of(genesis, &merged);
        kept.confirmed_at = confirmed_at.filter(|_| kept.charters.len() == known).or(stored_at);
        let draft = draft(path, &kept)?;
        if fs::read(path).ok() != before {
            return Ok(false);
        }
        draft.persist(path)?;
        File::open(directory)?.sync_all().map(|()| true)
    };
    let as_stored = Arc::new(genesis.as_founded());
    let (stored, stored_at) = load_dated(path, &as_stored)?;
    let is_new = |group| genesis.charter(group).is_some() && as_stored.asset(group).is_none();
    let has_grown = genesis.groups().any(is_new)
        || roster.lineages().any(|each| stored.kinship(each) == Kinship::Later);
    let has_news = has_grown || confirmed_at.is_some_and(|at| Some(at) != stored_at);
    // It is merged again if another program has meanwhile written out of turn.
    while has_news && !write().map_err(|error| about(path, &error))? {}
    Ok(())
}

/// Takes the file's lock, or else goes on without it: its holder may be paused, and a cancel may be waiting.
fn take_turn(path: &Path) -> io::Result<File> {
    // Not the directory's own lock, which `dev` holds for as long as it runs.
    let (lock, began) = (File::create(path.with_extension("lock"))?, Instant::now());
    loop {
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) if began.elapsed() < LONGEST_TURN => sleep(LOOK_EVERY),
            Err(TryLockError::Error(error)) => return Err(error),
            _ => return Ok(lock),
        }
    }
}

fn about(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("roster file {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{GroupId, Seat, fixture};

    #[test]
    fn a_stored_lineage_is_only_ever_extended() {
        let (directory, genesis) =
            (tempfile::tempdir().unwrap(), fixture::small_network(2, 1, 1).0);
        let path = beside(&directory.path().join("genesis.json"));
        let after = |generation, seats: &[u8]| {
            let mut group = fixture::Succession::new(&genesis, GroupId(1));
            seats.iter().for_each(|seat| group.replace(Seat(*seat), generation));
            let mut roster = Roster::default();
            roster.set(group.lineage());
            roster
        };
        let held = File::open(directory.path()).unwrap();
        held.lock().unwrap();
        save_dated(&path, &genesis, (&Roster::default(), Some(7))).unwrap();
        for roster in [after(1, &[0]), after(1, &[0, 1]), after(1, &[0]), after(2, &[0, 1, 2])] {
            save(&path, &genesis, &roster).unwrap();
        }
        assert_eq!(load_dated(&path, &genesis).unwrap(), (after(1, &[0, 1]), Some(7)));

        fs::write(&path, fs::read_to_string(&path).unwrap().replace("peer", "beer")).unwrap();
        assert!(load(&path, &genesis).unwrap_err().to_string().contains("does not verify"));
    }

    #[test]
    fn a_program_that_is_paused_in_its_turn_keeps_no_other_from_saving() {
        let (folder, genesis) = (tempfile::tempdir().unwrap(), fixture::small_network(2, 1, 1).0);
        let path = folder.path().join("roster.json");
        let (_paused, (saved, saving)) = (take_turn(&path).unwrap(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            save_dated(&path, &genesis, (&Roster::default(), Some(7))).unwrap();
            saved.send(load_dated(&path, &genesis).unwrap().1)
        });
        assert_eq!(saving.recv_timeout(Duration::from_secs(60)), Ok(Some(7)));
    }
}

#[test]
fn a_damaged_file_keeps_no_server_down() {
    let (folder, genesis) =
        (tempfile::tempdir().unwrap(), harbourline_types::fixture::small_network(1, 1, 1).0);
    let path = folder.path().join("roster.json");
    for text in ["", "{\"network\": 7}"] {
        fs::write(&path, text).unwrap();
        assert!(load_or_set_aside(&path, &genesis).unwrap().1.is_some());
        assert!(load(&path, &genesis).is_ok() && path.with_added_extension("damaged").exists());
    }
}
