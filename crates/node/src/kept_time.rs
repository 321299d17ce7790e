//! Carries the time that a peer believes over a restart, for as long as its machine stays up (G5).
//!
//! Nobody can set the time since a boot. So a peer that knows how far ahead of that it was can tell a
//! long stop from a wrong clock, with no other group's word.

use harbourline_types::{Digest, Millis};
use rustix::time::{ClockId, clock_gettime};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A smaller change is not saved.
const DRIFT: Millis = 500;

pub struct KeptTime {
    path: PathBuf,
    boot_id: Option<String>,
    /// When the machine started, by the time that the peer believes.
    booted_at: Option<Millis>,
    looked_at: Option<Instant>,
}

fn uptime() -> Millis {
    Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default().as_millis() as Millis
}

/// The hash fails after damage, as after a boot.
fn line(boot_id: &str, booted_at: Millis) -> String {
    format!("{booted_at} {}\n", Digest::of(format!("{booted_at} {boot_id}").as_bytes()))
}

impl KeptTime {
    pub fn open(data: &Path) -> KeptTime {
        KeptTime::in_boot(data, fs::read_to_string(BOOT_ID).ok())
    }

    fn in_boot(data: &Path, boot_id: Option<String>) -> KeptTime {
        let path = data.join("clock");
        let booted_at = boot_id.as_ref().and_then(|boot_id| {
            let text = fs::read_to_string(&path).ok()?;
            text.split(' ').next()?.parse().ok().filter(|time| text == line(boot_id, *time))
        });
        KeptTime { path, boot_id, booted_at, looked_at: None }
    }

    pub fn now(&self) -> Option<Millis> {
        self.booted_at?.checked_add(uptime())
    }

    /// Saves what the peer has `believed`, if that has moved. The file only spares a wait, so it is not
    /// synced, and a failure is passed over.
    pub fn note(&mut self, believed: impl FnOnce() -> Option<Millis>, now: Instant) {
        if self.looked_at.is_some_and(|at| now < at + LOOK_EVERY) {
            return;
        }
        let (Some(time), Some(boot_id)) = (believed(), &self.boot_id) else { return };
        let booted_at = time.saturating_sub(uptime());
        self.looked_at = Some(now);
        if self.booted_at.is_none_or(|saved| saved.abs_diff(booted_at) > DRIFT) {
            self.booted_at = Some(booted_at);
            let (path, text) = (self.path.clone(), line(boot_id, booted_at));
            drop(std::thread::Builder::new().spawn(move || fs::write(path, text)));
        }
    }
}

#[test]
fn the_time_is_recalled_only_within_one_boot_and_from_a_whole_file() {
    let (data, whole) = (tempfile::tempdir().unwrap(), line("first", 5_000));
    let recalled = |(text, boot): (&str, &str)| {
        fs::write(data.path().join("clock"), text).unwrap();
        KeptTime::in_boot(data.path(), Some(boot.into())).booted_at
    };
    let cases = [(&*whole, "first"), (&whole, "second"), (&whole[1..], "first"), ("", "first")];
    assert_eq!(cases.map(recalled), [Some(5_000), None, None, None]);
}
