//! What a file system says of its free space. Some, such as ramfs, report no size, and then all zeros.

use std::io;
use std::path::Path;

/// Bytes or inodes.
#[derive(Clone, Copy, Default)]
pub struct Room {
    pub total: u64,
    pub free: u64,
}

impl Room {
    /// The bytes and the inodes of the file system that holds `path`.
    pub fn at(path: &Path) -> io::Result<[Room; 2]> {
        let found = rustix::fs::statvfs(path)?;
        let [total, free] =
            [found.f_blocks, found.f_bavail].map(|blocks| blocks.saturating_mul(found.f_frsize));
        Ok([Room { total, free }, Room { total: found.f_files, free: found.f_favail }])
    }

    /// What is free, if the file system tells.
    pub fn left(self) -> Option<u64> {
        (self.total > 0).then_some(self.free)
    }

    /// The bytes to keep free: those `chosen`, or a quarter of the file system, up to 1 GiB.
    pub fn reserve(self, chosen: Option<u64>) -> u64 {
        chosen.unwrap_or((self.total / 4).min(1 << 30))
    }

    /// Whether `amount` may fit. Where nothing tells, the write will.
    pub fn may_hold(self, amount: u64) -> bool {
        self.left().is_none_or(|free| amount <= free)
    }
}

#[test]
fn a_file_system_that_reports_no_size_may_hold_anything() {
    let [room, _] = Room::at("/proc".as_ref()).unwrap();
    assert!(room.left().is_none() && room.may_hold(u64::MAX));
    assert!(!Room { total: 10, free: 0 }.may_hold(1));
}
