//! The header of every commit, which no retention deletes (K11). Its files are like history's.

use crate::error::Result;
use crate::history::{History, pack_down};
use bytes::Bytes;
use harbourline_types::codec::{self, Frame};
use harbourline_types::io::DiskReply;
use harbourline_types::{Header, Height};
use std::path::Path;

const DIRECTORY: &str = "chronicle";

pub fn open(data: &Path) -> Result<History> {
    History::open_at(data.join(DIRECTORY), None)
}

/// The entry for an encoded commit, which begins with its header.
pub fn entry_of(commit: &[u8]) -> Option<Bytes> {
    Some(codec::encode(&Frame::new(commit).take::<Header>().ok()?).into())
}

/// Whether `entry` may stand at `height`. Its block's checksum covers the rest.
pub fn fits(height: Height, entry: &[u8]) -> bool {
    codec::decode::<Header>(entry).is_ok_and(|header| header.height == height)
}

/// Answers a `ReadHistoryDown`, which `read` puts to the chronicle or to history. History from before
/// the chronicle was kept is how that gets its older headers.
pub fn read_down<T>(
    (chronicle, history): (T, T),
    mut read: impl FnMut(T) -> DiskReply,
) -> DiskReply {
    let mut reply = read(chronicle);
    if let DiskReply::HistoryDown { packs: headers, next_end, is_unread, .. } = &mut reply
        && headers.is_empty()
        && let DiskReply::HistoryDown { packs, next_end: end, is_unread: has_failed, .. } =
            read(history)
    {
        let commits =
            packs.iter().map_while(harbourline_pack::unpack).flat_map(|it| it.into_iter().rev());
        headers.extend(pack_down(commits.map_while(|commit| entry_of(&commit)), u32::MAX));
        (*next_end, *is_unread) = (end.max(*next_end), *is_unread || has_failed);
    }
    DiskReply::Chronicle(reply.into())
}
