//! Tells a stream's new extracts from repeats.

use crate::Map;
use harbourline_types::{GroupId, Header, Height, Millis, PeerId};

/// A stream sender sends no extract that is older than this beside its group's newest.
const STREAM_AGE: Millis = 10_000;

/// Load never turns a stream away, and anyone can copy old extracts from history, so repeats get a
/// small rate of their own.
#[derive(Default)]
pub struct Repeats {
    heights: Map<PeerId, Height>,
    newest: Map<GroupId, Millis>,
}

impl Repeats {
    /// Notes a header that has been verified.
    pub fn saw(&mut self, header: &Header) {
        let newest = self.newest.entry(header.group).or_default();
        *newest = header.time.max(*newest);
    }

    /// Whether `sender` has gone on to a later commit, and a recent one.
    pub fn is_new(&mut self, sender: PeerId, header: &Header) -> bool {
        let (last, newest) =
            (self.heights.entry(sender).or_default(), self.newest.get(&header.group));
        let is_later = header.height > *last;
        *last = header.height.max(*last);
        is_later && newest.is_none_or(|newest| newest.saturating_sub(header.time) < STREAM_AGE)
    }
}
