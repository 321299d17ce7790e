//! The streams as one format hands them to the next (V4), and the undecided fills of formats 4 and 5 (V7).
//!
//! Later releases read these types, so their encoding never changes.

mod crossing;
mod fill;

pub(crate) use crossing::Crossing;

use harbourline_types::{Digest, FillId, GroupId, Message, Millis, Open, RecordRef, Trade};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Whether a message counts whichever formats its sender and its receiver run.
pub(crate) fn outlasts_formats(message: &Message) -> bool {
    matches!(message, Message::Ack | Message::Listing(..) | Message::Newcomer(_))
}

/// How far the two streams with one group have come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamEnds {
    pub with: GroupId,
    /// The last message that it has acknowledged, and the last of its own that has been applied.
    pub acknowledged: u64,
    pub applied: u64,
    /// Its latest epoch, and the number of its last fill.
    pub epoch: u32,
    pub last_fill: u64,
}

/// A fill for which the group has locked all that it owes, and whose end it does not know.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CarriedFill {
    pub fill: FillId,
    pub open: Arc<Open>,
    pub opened_at: Millis,
    /// Those that it knows of, its own included.
    pub grants: Vec<(GroupId, Arc<[Trade]>)>,
    /// The one among all participants comes first, unless it has ended.
    pub agreements: Vec<Agreement>,
    /// Whether some pair has settled (F7).
    pub settled: bool,
}

/// What a group knows of one agreement that has yet to end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Agreement {
    /// The other group, if it is between two of a wider fill (F7).
    pub with: Option<GroupId>,
    /// The last word of each party that has spoken.
    pub words: Vec<(GroupId, Word)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Word {
    /// It has given up. Format 5 also wrote this for [`Word::Aborted`].
    No,
    Ready(Digest, RecordRef),
    /// It holds a certificate for these terms, in these records.
    Committed(Digest, Vec<RecordRef>),
    /// It has refused, or has told of an abort.
    Aborted,
}
