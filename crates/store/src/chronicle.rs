//! The header of every commit, which no retention deletes (K11). Its files are like history's.

use crate::error::Result;
use crate::history::{History, IsOwn, pack_down};
use bytes::Bytes;
use harbourline_types::codec::{self, Frame};
use harbourline_types::io::DiskReply;
use harbourline_types::{GroupId, Header, NetworkId};
use std::path::Path;
use std::sync::Arc;

const DIRECTORY: &str = "chronicle";

pub fn open(data: &Path) -> Result<History> {
    History::open_at(data.join(DIRECTORY), None)
}

/// The entry for an encoded commit, which begins with its header.
pub fn entry_of(commit: &[u8]) -> Option<Bytes> {
    Some(codec::encode(&Frame::new(commit).take::<Header>().ok()?).into())
}

/// Tells a block of this group's headers by its first two. Only their link shows the network.
pub fn is_own(network: NetworkId, group: GroupId) -> IsOwn {
    Arc::new(move |height, entries| {
        let mut headers = entries.iter().map(|entry| codec::decode::<Header>(entry).ok());
        let Some(first) = headers.next().flatten() else { return false };
        let follows = |next: Header| next.previous == first.digest(&network);
        (first.group, first.height) == (group, height)
            && headers.next().is_none_or(|next| next.is_some_and(follows))
    })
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
