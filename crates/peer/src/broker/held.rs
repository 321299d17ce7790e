//! Bounds the memory of clients' fetches that are under way.

use crate::Map;
use harbourline_types::io::SessionId;

/// Bytes that any sessions may hold between them.
const COMMON: usize = 32 << 20;
/// Bytes that a session may hold whatever the others do.
const OWN: usize = 16 << 10;

#[derive(Default)]
pub struct Held {
    total: usize,
    by_session: Map<SessionId, usize>,
}

impl Held {
    /// Counts `bytes` against `session`; false if there is no room.
    pub fn take(&mut self, session: SessionId, bytes: usize) -> bool {
        let own = self.by_session.get(&session).copied().unwrap_or(0) + bytes;
        let has_room = self.total + bytes <= COMMON || own <= OWN;
        if has_room {
            self.total += bytes;
            self.by_session.insert(session, own);
        }
        has_room
    }

    pub fn release(&mut self, session: SessionId, bytes: usize) {
        self.total -= bytes;
        let less = |_: &_, own: usize| Some(own - bytes).filter(|left| *left > 0);
        self.by_session.entry(session).and_replace_entry_with(less);
    }
}
